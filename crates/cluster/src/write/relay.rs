//! Has a holder pass records on to another of its zone, so that each crosses between two zones once.
//!
//! The writer only names records that the first has confirmed, and gets the second's own answer. If anything is amiss, it sends
//! them itself. So no copy rests on this. See `journal/traffic-of-writes.md`.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewrack_mesh::Addr;
use tokio::time::Instant;

use super::{Writing, limits::LEISURE, replica::Append};
use crate::base::{
    fault::{Fault, Outcome},
    peer::{Call, Service},
};

/// A holder keeps records for this for so long, and so many bytes of them.
const KEPT: (Duration, usize) = (LEISURE.saturating_mul(4), 16 << 20);

/// A record's stream and batch.
type Name = (u128, u32);

/// The records that a holder may be asked to pass on.
#[derive(Default)]
pub struct Relayable(Mutex<Kept>);

#[derive(Default)]
struct Kept {
    records: BTreeMap<Name, Bytes>,
    bytes: usize,
    /// Oldest first, with those that have been passed on.
    arrivals: VecDeque<(Instant, Name)>,
}

impl Kept {
    fn take(&mut self, name: Name) -> Option<Bytes> {
        self.records.remove(&name).inspect(|record| self.bytes -= record.len())
    }
}

impl Relayable {
    pub fn keep(&self, name: Name, record: Bytes) {
        let mut kept = self.0.lock();
        kept.take(name);
        kept.bytes += record.len();
        kept.records.insert(name, record);
        kept.arrivals.push_back((Instant::now(), name));
        drop(kept);
        self.trim();
    }

    pub fn trim(&self) {
        let mut kept = self.0.lock();
        while let is_full = kept.bytes > KEPT.1
            && let Some((_, name)) = kept.arrivals.pop_front_if(|(at, _)| is_full || at.elapsed() > KEPT.0)
        {
            kept.take(name);
        }
    }
}

/// Asks a holder to make this call to another, with its own copies of the records.
#[derive(Serialize, Deserialize)]
pub struct Relay(pub Addr, pub Append);

impl Call for Relay {
    const SERVICE: Service = Service::Relay;
    type Server = Writing;
    type Reply = <Append as Call>::Reply;

    async fn serve(self, writing: Arc<Writing>, _: Bytes) -> Outcome<(Self::Reply, Vec<u8>)> {
        let Self(to, append) = self;
        let take = |&(stream, batch, len, _): &(u128, u32, usize, bool)| {
            writing.relayable.0.lock().take((stream, batch)).filter(|record| record.len() == len)
        };
        let records = append.records.iter().map(take).collect::<Option<Vec<_>>>();
        let records = records.ok_or_else(|| Fault::elsewhere("a record is no longer in memory"))?;
        let message = writing.cx.counted(append.with(&records));
        drop(records);
        Ok((writing.cx.send::<Append>(&to, message).await?.0, Vec::new()))
    }
}

#[tokio::test(start_paused = true)]
async fn records_that_nobody_asks_for_are_kept_within_bounds() {
    let (relayable, record) = (Relayable::default(), Bytes::from(vec![0; 1 << 20]));
    (0..40).for_each(|batch| relayable.keep((1, batch / 2), record.clone()));
    assert_eq!(Vec::from_iter(relayable.0.lock().records.keys().map(|name| name.1)), Vec::from_iter(4..20));
    tokio::time::sleep(2 * KEPT.0).await;
    relayable.trim();
    let kept = relayable.0.lock();
    assert_eq!((kept.records.len(), kept.bytes, kept.arrivals.len()), (0, 0, 0));
}
