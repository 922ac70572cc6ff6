//! Log records that a holder keeps in memory for a moment, since it will soon need each once more.
//!
//! The journal's writes bypass the kernel's cache, so reading a record back would wait for the disk, and keep its syncs waiting.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::Instant;

/// A record's stream and batch.
type Name = (u128, u32);

pub struct Recent {
    longest: Duration,
    most_bytes: usize,
    kept: Mutex<Kept>,
}

#[derive(Default)]
struct Kept {
    records: BTreeMap<Name, Bytes>,
    bytes: usize,
    /// Oldest first, with those that have been taken.
    arrivals: VecDeque<(Instant, Name)>,
}

impl Kept {
    fn take(&mut self, name: Name) -> Option<Bytes> {
        self.records.remove(&name).inspect(|record| self.bytes -= record.len())
    }
}

impl Recent {
    pub fn new((longest, most_bytes): (Duration, usize)) -> Self {
        Self { longest, most_bytes, kept: Mutex::default() }
    }

    pub fn keep(&self, name: Name, record: Bytes) {
        let mut kept = self.kept.lock();
        kept.take(name);
        kept.bytes += record.len();
        kept.records.insert(name, record);
        kept.arrivals.push_back((Instant::now(), name));
        drop(kept);
        self.trim();
    }

    pub fn take(&self, name: Name) -> Option<Bytes> {
        self.kept.lock().take(name)
    }

    pub fn trim(&self) {
        let mut kept = self.kept.lock();
        while let is_full = kept.bytes > self.most_bytes
            && let Some((_, name)) = kept.arrivals.pop_front_if(|(at, _)| is_full || at.elapsed() > self.longest)
        {
            kept.take(name);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn records_that_nobody_asks_for_are_kept_within_bounds() {
    let (recent, record) = (Recent::new((Duration::from_secs(1), 16 << 20)), Bytes::from(vec![0; 1 << 20]));
    (0..40).for_each(|batch| recent.keep((1, batch / 2), record.clone()));
    assert_eq!(Vec::from_iter(recent.kept.lock().records.keys().map(|name| name.1)), Vec::from_iter(4..20));
    tokio::time::sleep(Duration::from_secs(2)).await;
    recent.trim();
    let kept = recent.kept.lock();
    assert_eq!((kept.records.len(), kept.bytes, kept.arrivals.len()), (0, 0, 0));
}
