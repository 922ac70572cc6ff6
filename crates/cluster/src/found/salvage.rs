//! Reads the batches of an extent whose tail this node can't build, taking each record from any holder.

use std::collections::VecDeque;

use bytes::Bytes;
use tidewrack_engine::Work;
use tidewrack_index::{Salvage, Salvaged};
use tidewrack_mesh::Addr;

use crate::{base::fault::Outcome, tails::Replica};

/// Goes through one extent.
#[derive(Default)]
pub struct Salvager {
    salvage: Salvage,
    /// The first batch that it has not seen, and the records that were read from there on.
    next: u32,
    ahead: VecDeque<Bytes>,
}

impl Salvager {
    /// The spans of a batch after the last that was asked for, unless no holder can read it or it can't be decoded.
    pub async fn batch(
        &mut self,
        (replica, work): (&Replica, &Work),
        (stream, batch): (u128, u32),
        holders: &[Addr],
    ) -> Outcome<Option<Vec<Salvaged>>> {
        let mut spans = None;
        while self.next <= batch {
            if self.ahead.is_empty() {
                self.ahead = replica.read_anywhere(&replica.cx, stream, self.next, holders).await?.into();
            }
            spans = match self.ahead.pop_front() {
                Some(record) => self.record(work, record).await,
                None => None,
            };
            self.next += 1;
        }
        Ok(spans)
    }

    /// The spans of the next record that is left, unless it can't be decoded.
    pub async fn record(&mut self, work: &Work, record: Bytes) -> Option<Vec<Salvaged>> {
        let (mut salvage, spans);
        salvage = std::mem::take(&mut self.salvage);
        (spans, self.salvage) = work.run(async move { (salvage.read(&record).await, salvage) }).await;
        spans.ok()
    }

    pub fn memory(&self) -> usize {
        self.salvage.memory()
    }
}
