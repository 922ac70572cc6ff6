//! Keeps blocks of fingerprints in memory, apart from the cache of pages, so that no flood of searches makes writes wait
//! for the store.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use bytes::Bytes;
use parking_lot::Mutex;
use quick_cache::{Weighter, unsync::Cache};
use tidewrack_engine::Charge;
use tidewrack_index::{self as index, Io, Object, Reuse};

use crate::base::objects::Reader;

/// What a block takes beside its bytes.
const BLOCK_COST: usize = 128;
/// Only a stretch of start times that has many spans has a block of this length.
const FULL_BLOCK: usize = 4 << 10;

pub struct Fingerprints {
    /// By segment and offset.
    blocks: Mutex<Cache<(u128, u64), Bytes, ByCost>>,
    /// The segments of which a write had to wait for a full block, and whether all theirs are yet to be loaded.
    missed: Mutex<BTreeMap<u128, bool>>,
    charge: Charge,
}

#[derive(Clone)]
struct ByCost;

impl Weighter<(u128, u64), Bytes> for ByCost {
    fn weight(&self, _: &(u128, u64), block: &Bytes) -> u64 {
        (block.len() + BLOCK_COST) as u64
    }
}

pub fn cost(range: &Range<u64>) -> usize {
    (range.end - range.start) as usize + BLOCK_COST
}

impl Fingerprints {
    pub fn new(budget: usize, charge: Charge) -> Self {
        let blocks = Mutex::new(Cache::with_weighter(budget as u64, ByCost));
        Self { blocks, missed: Mutex::default(), charge }
    }

    pub fn get(&self, segment: u128, range: &Range<u64>) -> Option<Bytes> {
        self.blocks.lock().get(&(segment, range.start)).cloned()
    }

    pub fn memory(&self) -> usize {
        self.blocks.lock().weight() as usize
    }

    /// Whether a write has waited for the store to read from a segment, and it has not been loaded whole since.
    pub fn is_wanted(&self, segment: u128) -> bool {
        self.missed.lock().get(&segment) == Some(&true)
    }

    /// The wanted segments that pass a test, whose blocks are now all to be loaded. That is done once, in case the caches can't keep them.
    pub fn take_wanted(&self, test: impl Fn(u128) -> bool) -> BTreeSet<u128> {
        let mut missed = self.missed.lock();
        let among = missed.iter_mut().filter(|(id, _)| test(**id));
        among.filter_map(|(&id, is_wanted)| std::mem::take(is_wanted).then_some(id)).collect()
    }

    /// Drops the blocks of all other segments.
    pub fn retain(&self, keep: impl Fn(u128) -> bool) {
        self.blocks.lock().retain(|&(segment, _), _| keep(segment));
        self.missed.lock().retain(|&segment, _| keep(segment));
        self.charge.set(self.memory());
    }
}

/// Reads through the blocks that are kept. Without a reader it needs no reservation, and fails if one is missing.
pub struct Cached<'a> {
    pub kept: &'a Fingerprints,
    pub reader: Option<Arc<Reader>>,
    /// Whether a write waits for it.
    pub is_urgent: bool,
}

impl Io for Cached<'_> {
    async fn read(&self, object: Object, ranges: &[Range<u64>], reuse: Reuse) -> index::Result<Vec<Bytes>> {
        let Self { kept, reader, is_urgent } = self;
        let mut blocks: Vec<_> = ranges.iter().map(|range| kept.get(object.id, range)).collect();
        let missing = ranges.iter().zip(&mut blocks).filter(|(_, block)| block.is_none());
        let (missing, places): (Vec<_>, Vec<_>) = missing.map(|(range, place)| (range.clone(), place)).unzip();
        if !missing.is_empty() {
            let reader = reader.as_ref().ok_or_else(|| index::Error::Unavailable("not in memory".into()))?;
            let is_full = |range: &Range<u64>| range.end - range.start >= FULL_BLOCK as u64;
            if *is_urgent && missing.iter().any(|range| is_full(range) && reader.lacks(object, range)) {
                kept.missed.lock().entry(object.id).or_insert(true);
            }
            for ((range, place), read) in missing.iter().zip(places).zip(reader.read(object, &missing, reuse).await?) {
                // What was read may be part of a larger buffer.
                let block = place.insert(Bytes::copy_from_slice(&read));
                kept.blocks.lock().insert((object.id, range.start), block.clone());
            }
            kept.charge.set(kept.memory());
        }
        Ok(blocks.into_iter().flatten().collect())
    }

    fn lacks(&self, object: Object, range: &Range<u64>) -> bool {
        self.kept.get(object.id, range).is_none()
    }

    fn claim(&self, bytes: usize) -> index::Result<()> {
        self.reader.as_ref().map_or(Ok(()), |reader| reader.claim(bytes))
    }

    fn release(&self, bytes: usize) {
        self.reader.iter().for_each(|reader| reader.release(bytes));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn it_stays_within_its_budget_and_keeps_what_is_used() {
        let charge = crate::test_engine().charge(tidewrack_engine::Share::Ledger, 0);
        let (kept, range) = (Fingerprints::new(100_000, charge), 0..4_096);
        for segment in 0..1_000 {
            kept.blocks.lock().insert((segment, 0), vec![0; 4_096].into());
            assert!(kept.get(0, &range).is_some() && kept.memory() <= 100_000);
        }
        assert_eq!((0..1_000).filter_map(|segment| kept.get(segment, &range)).count(), 100_000 / cost(&range));
        kept.retain(|segment| segment == 0);
        assert_eq!(kept.memory(), cost(&range));
    }
}
