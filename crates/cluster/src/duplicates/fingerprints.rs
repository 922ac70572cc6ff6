//! Keeps blocks of fingerprints in memory, apart from the cache of pages, so that no flood of searches makes writes wait
//! for the store.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;
use tidewrack_engine::Charge;
use tidewrack_index::{self as index, Io, Object, Reuse};

use crate::base::objects::Reader;

/// What a block takes beside its bytes.
const BLOCK_COST: usize = 128;

/// Blocks in two generations. Those not used during one are dropped at the end of the next.
#[derive(Default)]
pub struct Fingerprints {
    pub budget: usize,
    generations: Mutex<[Generation; 2]>,
    charge: Option<Charge>,
}

#[derive(Default)]
struct Generation {
    /// By segment and offset.
    blocks: BTreeMap<(u128, u64), Bytes>,
    bytes: usize,
}

pub fn cost(range: &Range<u64>) -> usize {
    (range.end - range.start) as usize + BLOCK_COST
}

impl Fingerprints {
    pub fn new(budget: usize, charge: Charge) -> Self {
        Self { budget, generations: Mutex::default(), charge: Some(charge) }
    }

    pub fn get(&self, segment: u128, range: &Range<u64>) -> Option<Bytes> {
        let (generations, key) = (&mut *self.generations.lock(), (segment, range.start));
        if let Some(block) = generations[0].blocks.get(&key) {
            return Some(block.clone());
        }
        let block = generations[1].blocks.remove(&key)?;
        generations[1].bytes -= cost(range);
        self.insert(generations, key, block.clone());
        Some(block)
    }

    fn insert(&self, [young, old]: &mut [Generation; 2], key: (u128, u64), block: Bytes) {
        let cost = block.len() + BLOCK_COST;
        if young.bytes + cost > self.budget / 2 {
            *old = std::mem::take(young);
        }
        if young.blocks.insert(key, block).is_none() {
            young.bytes += cost;
        }
    }

    pub fn memory(&self) -> usize {
        self.generations.lock().iter().map(|generation| generation.bytes).sum()
    }

    fn weigh(&self) {
        self.charge.iter().for_each(|charge| charge.set(self.memory()));
    }

    /// Drops the blocks of all other segments.
    pub fn retain(&self, keep: impl Fn(u128) -> bool) {
        for Generation { blocks, bytes } in &mut *self.generations.lock() {
            let mut last = None;
            blocks.retain(|&(segment, _), block| {
                let known = last.filter(|&(known, _)| known == segment);
                let (_, stays) = *last.insert(known.unwrap_or_else(|| (segment, keep(segment))));
                *bytes -= if stays { 0 } else { block.len() + BLOCK_COST };
                stays
            });
        }
        self.weigh();
    }
}

/// Reads through the blocks that are kept. Without a reader it needs no reservation, and fails if one is missing.
pub struct Cached<'a>(pub &'a Fingerprints, pub Option<Arc<Reader>>);

impl Io for Cached<'_> {
    async fn read(&self, object: Object, ranges: &[Range<u64>], reuse: Reuse) -> index::Result<Vec<Bytes>> {
        let Self(kept, reader) = self;
        let mut blocks: Vec<_> = ranges.iter().map(|range| kept.get(object.id, range)).collect();
        let missing = ranges.iter().zip(&mut blocks).filter(|(_, block)| block.is_none());
        let (missing, places): (Vec<_>, Vec<_>) = missing.map(|(range, place)| (range.clone(), place)).unzip();
        if !missing.is_empty() {
            let reader = reader.as_ref().ok_or_else(|| index::Error::Unavailable("not in memory".into()))?;
            for ((range, place), read) in missing.iter().zip(places).zip(reader.read(object, &missing, reuse).await?) {
                // What was read may be part of a larger buffer.
                let block = place.insert(Bytes::copy_from_slice(&read));
                kept.insert(&mut kept.generations.lock(), (object.id, range.start), block.clone());
            }
            kept.weigh();
        }
        Ok(blocks.into_iter().flatten().collect())
    }

    fn lacks(&self, object: Object, range: &Range<u64>) -> bool {
        self.0.get(object.id, range).is_none()
    }

    fn claim(&self, bytes: usize) -> index::Result<()> {
        self.1.as_ref().map_or(Ok(()), |reader| reader.claim(bytes))
    }

    fn release(&self, bytes: usize) {
        self.1.iter().for_each(|reader| reader.release(bytes));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_stays_within_its_budget_and_keeps_what_is_used() {
        let (kept, range) = (Fingerprints { budget: 100_000, ..Fingerprints::default() }, 0..4_096);
        for segment in 0..1_000 {
            kept.insert(&mut kept.generations.lock(), (segment, 0), vec![0; 4_096].into());
            assert!(kept.get(0, &range).is_some() && kept.memory() <= kept.budget);
        }
        assert!(kept.get(1, &range).is_none());
        kept.retain(|segment| segment == 0);
        assert_eq!(kept.memory(), cost(&range));
    }
}
