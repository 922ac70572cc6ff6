//! The standing copy of every span saved above a team's floor, against which resends are settled.

mod latest;

use std::sync::{Arc, OnceLock};

use fastbloom::AtomicBloomFilter;
use serde::{Deserialize, Serialize};
use tidewrack_spans::SpanKey;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::latest::Latest;
use super::{Copy, Part};

/// A part of this many spans is kept as the sorted list that it is, so committing it costs no insertions.
const RUN_SPANS: usize = 512;
/// The fewest keys that a bundle has room for.
const BUNDLE_KEYS: usize = 16 << 10;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Recent {
    few: Latest,
    runs: Vec<Run>,
    /// How many more keys the newest bundle has room for.
    #[serde(skip)]
    room: usize,
}

/// In a flood of tiny spans every part overlaps hundreds of runs, and searching each for each span would hold up every
/// team of the node. So runs are bundled under one filter, and only a key that passes it meets their own.
#[derive(Debug, Clone, Serialize, Deserialize)]
struct Run {
    saved: u64,
    part: Arc<Part>,
    #[serde(skip)]
    filter: Arc<OnceLock<Filter>>,
    /// Runs that come from a snapshot have none until the next is added.
    #[serde(skip)]
    bundle: Option<Arc<Filter>>,
}

/// A Bloom filter of keys. Copies of the ledger share one while it fills, since a key too many changes no answer.
#[derive(Debug)]
struct Filter(AtomicBloomFilter);

/// A key's hash for any filter.
type Probe = u64;

impl Filter {
    /// Few hashes and many bits, since each hash misses the processor's cache.
    fn new(keys: usize) -> Self {
        Self(AtomicBloomFilter::with_num_bits(32 * keys.max(2)).seed(&0).hashes(3))
    }

    fn add(&self, part: &Part) {
        part.spans.iter().for_each(|(key, _)| _ = self.0.insert_hash(probe(key)));
    }

    fn passes(&self, probe: Probe) -> bool {
        self.0.contains_hash(probe)
    }
}

pub fn probe(key: &SpanKey) -> Probe {
    xxh3_64_with_seed(&key.span.0, xxh3_64_with_seed(&key.trace.0, key.start))
}

impl Run {
    fn find(&self, key: &SpanKey, probe: Probe) -> Option<Copy> {
        let filter = self.filter.get_or_init(|| {
            let filter = Filter::new(self.part.spans.len() / 2);
            filter.add(&self.part);
            filter
        });
        let found = filter.passes(probe).then(|| self.part.spans.binary_search_by_key(key, |(key, _)| *key))?;
        Some(Copy { saved: self.saved, version: self.part.spans[found.ok()?].1 })
    }
}

impl Recent {
    pub fn len(&self) -> usize {
        self.few.len() + self.runs.iter().map(|run| run.part.spans.len()).sum::<usize>()
    }

    /// For each span of the part, the newest copy here. Only copies that stood are kept, so that one stands.
    pub fn standing(&self, part: &Part) -> Vec<Option<Copy>> {
        let ends = |part: &Part| Some((part.spans.first()?.0, part.spans.last()?.0));
        let overlaps = |run: &&Run| ends(&run.part).zip(ends(part)).is_some_and(|(a, b)| a.0 <= b.1 && b.0 <= a.1);
        let near: Vec<_> = self.runs.iter().rev().filter(overlaps).collect();
        let bundle = |run: &Run| run.bundle.as_ref().map(Arc::as_ptr);
        let bundles: Vec<_> = near.chunk_by(|a, b| bundle(a) == bundle(b)).collect();
        let newest = |(key, _): &(SpanKey, _)| {
            let probe = probe(key);
            let suspects = bundles.iter().filter(|runs| runs[0].bundle.as_ref().is_none_or(|it| it.passes(probe)));
            let in_runs = suspects.flat_map(|runs| *runs).find_map(|run| run.find(key, probe));
            self.few.get(key).into_iter().chain(in_runs).max_by_key(|copy| copy.saved)
        };
        self.few.expect(part.spans.iter().map(|(key, _)| key));
        part.spans.iter().map(newest).collect()
    }

    /// All of them, in no order.
    pub fn copies(&self) -> impl Iterator<Item = (SpanKey, Copy)> {
        let runs = self.runs.iter().flat_map(|Run { saved, part, .. }| {
            part.spans.iter().map(|&(key, version)| (key, Copy { saved: *saved, version }))
        });
        self.few.iter().copied().chain(runs)
    }

    /// Records one copy, unless a newer one is here.
    pub fn insert(&mut self, key: SpanKey, copy: Copy) {
        if self.few.get(&key).is_none_or(|other| other.saved < copy.saved) {
            self.few.insert(key, copy);
        }
    }

    /// Records the spans of a part that stood.
    pub fn add(&mut self, saved: u64, mut part: Arc<Part>, stood: &[bool]) {
        if stood.contains(&false) || !part.sealed.is_empty() {
            let (part, mut stood) = (Arc::make_mut(&mut part), stood.iter());
            part.spans.retain(|_| stood.next() == Some(&true));
            part.spans.shrink_to_fit();
            part.sealed = Vec::new();
        }
        if part.spans.len() >= RUN_SPANS {
            self.runs.push(Run { saved, part, filter: Arc::default(), bundle: None });
            for at in self.runs.partition_point(|run| run.bundle.is_some())..self.runs.len() {
                self.bundle(at);
            }
        } else {
            part.spans.iter().for_each(|&(key, version)| self.few.insert(key, Copy { saved, version }));
        }
    }

    /// Puts a run in the bundle of the one before it, or in a new one. That has room for half of all that is held,
    /// so a key meets only a few.
    fn bundle(&mut self, at: usize) {
        let keys = self.runs[at].part.spans.len();
        let open = self.runs[..at].last().and_then(|run| run.bundle.clone()).filter(|_| keys <= self.room);
        let bundle = open.unwrap_or_else(|| {
            self.room = (self.len() / 2).max(keys).max(BUNDLE_KEYS).next_power_of_two();
            Arc::new(Filter::new(self.room))
        });
        bundle.add(&self.runs[at].part);
        self.room -= keys;
        self.runs[at].bundle = Some(bundle);
    }

    pub fn forget_through(&mut self, floor: u64) {
        self.few.forget_through(floor);
        self.runs.retain(|run| run.saved > floor);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use tidewrack_spans::{SpanId, TraceId};

    use super::*;
    use crate::ledger::Version;

    /// Parts overlap in time. Each shares half of its keys with the next.
    fn part(number: u64) -> Part {
        let key = |id: u64| SpanKey { start: id % 97, trace: TraceId([1; 16]), span: SpanId(id.to_be_bytes()) };
        let ids = number * RUN_SPANS as u64 / 2..(number + 2) * RUN_SPANS as u64 / 2;
        let mut spans: Vec<_> = ids.map(|id| (key(id), Version { end: number, digest: Default::default() })).collect();
        spans.sort_by_key(|(key, _)| *key);
        Part { spans, ..Part::default() }
    }

    #[test]
    fn the_newest_copy_is_found_through_bundles_that_are_cut_short_or_rebuilt() {
        let (mut recent, mut model) = (Recent::default(), BTreeMap::new());
        for saved in 1..=(6 * BUNDLE_KEYS / RUN_SPANS) as u64 {
            recent.add(saved, Arc::new(part(saved)), &[true; RUN_SPANS]);
            model.extend(part(saved).spans.into_iter().map(|(key, version)| (key, Copy { saved, version })));
            if saved % 37 == 0 {
                recent.forget_through(saved / 2);
                model.retain(|_, copy| copy.saved > saved / 2);
            }
            if saved % 50 == 0 {
                recent = postcard::from_bytes(&postcard::to_stdvec(&recent).unwrap()).unwrap();
            }
            for asked in [1, saved / 2, saved * 3 / 4, saved + 1].map(part) {
                let expected: Vec<_> = asked.spans.iter().map(|(key, _)| model.get(key).copied()).collect();
                assert!(recent.standing(&asked) == expected, "after {saved}");
            }
        }
        let bundles: BTreeSet<_> = recent.runs.iter().map(|run| run.bundle.as_ref().map(Arc::as_ptr)).collect();
        assert!((2..5).contains(&bundles.len()) && !bundles.contains(&None), "{bundles:?}");
    }
}
