//! Completes or mends this node's copy of an extent, each record from any holder that can read it.
//!
//! Only a majority is sure to have a record. Once one of those has lost its disk, the last that has it may be unable to
//! seal it, such as for want of the bucket. Then another node has to.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tidewrack_engine::Share;
use tidewrack_mesh::{Addr, Lane};

use super::Replica;
use crate::base::{
    Context,
    fault::{Fault, Outcome},
    peer::{Call, Service, frame},
};

/// One reply has this much, or else a single record.
const REPLY_BYTES: usize = 2 << 20;

#[derive(Serialize, Deserialize)]
pub enum Records {
    /// Asks a holder for some of an extent's records. The reply has their lengths, and their bytes as its payload.
    Read { stream: u128, from: u32 },
    /// Has a node [complete](Replica::complete) its own copy. The reply is empty.
    Complete { stream: u128, batches: u32, holders: Vec<Addr> },
}

impl Call for Records {
    const SERVICE: Service = Service::Records;
    const LANE: Lane = Lane::Bulk;
    type Server = Replica;
    type Reply = Vec<usize>;

    async fn serve(self, replica: Arc<Replica>, _: Bytes) -> Outcome<(Self::Reply, Vec<u8>)> {
        let records = match self {
            Self::Read { stream, from } => replica.journal.read(stream, from, REPLY_BYTES).await.unwrap_or_default(),
            Self::Complete { stream, batches, .. } if replica.journal.len(stream) >= batches => Vec::new(),
            Self::Complete { stream, batches, holders } => {
                let _turn = replica.copying.lock().await;
                replica.complete(&replica.cx, stream, batches, &holders).await?;
                Vec::new()
            }
        };
        Ok((records.iter().map(Bytes::len).collect(), records.concat()))
    }
}

impl Replica {
    /// Returns once the journal has the first `batches` of an extent.
    pub async fn complete(&self, cx: &Context, stream: u128, batches: u32, holders: &[Addr]) -> Outcome<()> {
        while let from = self.journal.len(stream)
            && from < batches
        {
            let records = self.read_anywhere(cx, stream, from, holders).await?;
            if records.is_empty() {
                return Err(Fault::elsewhere("no holder has the whole extent"));
            }
            try_join_all((from..).zip(records).map(|(batch, record)| self.journal.append(stream, batch, record)))
                .await?;
        }
        Ok(())
    }

    /// Some records from `from` on, or none if no holder can read the first. It fails if one that does not answer may have it.
    pub async fn read_anywhere(&self, cx: &Context, stream: u128, from: u32, holders: &[Addr]) -> Outcome<Vec<Bytes>> {
        let own = self.journal.read(stream, from, REPLY_BYTES).await.unwrap_or_default();
        if !own.is_empty() {
            return Ok(own.into_iter().map(|record| cx.counted(record)).collect());
        }
        let (mut others, mut outcome) = (Vec::from_iter(holders.iter().filter(|it| **it != cx.me)), Ok(Vec::new()));
        others.sort_by_key(|holder| cx.network.suspect(holder));
        for holder in others {
            match cx.send::<Records>(holder, frame(&Records::Read { stream, from }, Vec::new())).await {
                Ok((lengths, _)) if lengths.is_empty() => {}
                Ok((lengths, payload)) if lengths.iter().sum::<usize>() == payload.len() => {
                    let mut payload = cx.counted(payload);
                    return Ok(lengths.into_iter().map(|len| payload.split_to(len)).collect());
                }
                _ => outcome = Err(Fault::elsewhere("no holder that answers has the whole extent")),
            }
        }
        outcome
    }

    /// Reads a stretch of a stream back. Returns how many records from `from` on are sound, and their bytes.
    pub async fn read_back(&self, stream: u128, from: u32) -> (u32, usize) {
        let first = self.journal.record_lengths(stream, from).first().copied().unwrap_or(0);
        let _memory = self.cx.engine.charge(Share::Calls, first + REPLY_BYTES);
        let records = self.journal.read(stream, from, REPLY_BYTES).await.unwrap_or_default();
        (records.len() as u32, records.iter().map(Bytes::len).sum())
    }

    /// How many of a stream's records come before the first whose last read failed.
    pub fn sound_len(&self, stream: u128) -> u32 {
        let unreadable = self.journal.unreadable().into_iter().filter(|&(of, _)| of == stream);
        unreadable.map(|(_, batch)| batch).fold(self.journal.len(stream), u32::min)
    }

    /// Reads all of a stream. Returns its end, and the batches before that which neither the journal nor a tail can give.
    pub async fn holes(&self, stream: u128) -> (u32, BTreeSet<u32>) {
        let (end, mut holes, mut from) = (self.journal.end(stream), BTreeSet::new(), 0);
        while from < end {
            let (sound, _) = self.read_back(stream, from).await;
            holes.extend((sound == 0).then_some(from));
            from += sound.max(1);
        }
        if !holes.is_empty() {
            holes = holes.split_off(&self.tails.entry(stream, false).tail.read().await.indexed_batches());
        }
        (end, holes)
    }
}

/// Asks how many batches of an extent a holder has.
#[derive(Serialize, Deserialize)]
pub struct Holds(pub u128);

impl Call for Holds {
    const SERVICE: Service = Service::Holds;
    type Server = Replica;
    type Reply = u32;

    async fn serve(self, replica: Arc<Replica>, _: Bytes) -> Outcome<(u32, Vec<u8>)> {
        Ok((replica.journal.len(self.0), Vec::new()))
    }
}

/// The same up to the first that it knows to be damaged. From format 6 on.
#[derive(Serialize, Deserialize)]
pub struct HoldsSound(pub u128);

impl Call for HoldsSound {
    const SERVICE: Service = Service::HoldsSound;
    type Server = Replica;
    type Reply = u32;

    async fn serve(self, replica: Arc<Replica>, _: Bytes) -> Outcome<(u32, Vec<u8>)> {
        Ok((replica.sound_len(self.0), Vec::new()))
    }
}
