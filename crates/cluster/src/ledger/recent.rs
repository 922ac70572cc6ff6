//! The standing copy of every span saved above a team's floor, against which resends are settled.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
};

use serde::{Deserialize, Serialize};
use tidewrack_spans::SpanKey;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Copy, Part};

/// A part of this many spans is kept as the sorted list that it is, so committing it costs no insertions.
const RUN_SPANS: usize = 512;
/// So many runs share a filter, which spares nearly every key a look at theirs.
const BUNDLE: usize = 24;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Recent {
    few: Arc<BTreeMap<SpanKey, Copy>>,
    runs: Vec<Run>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
struct Run {
    saved: u64,
    part: Arc<Part>,
    /// In a flood of tiny spans every part overlaps hundreds of runs, and searching each for each span would hold up
    /// every team of the node.
    #[serde(skip)]
    filter: Arc<OnceLock<Filter>>,
    /// That of its bundle. The newest runs have none yet.
    #[serde(skip)]
    bundle: Option<Arc<Filter>>,
}

/// A Bloom filter of keys.
#[derive(Debug)]
struct Filter(Vec<u64>);

impl Filter {
    fn of(runs: &[Run]) -> Self {
        let words = (runs.iter().map(|run| run.part.spans.len()).sum::<usize>() / 4).next_power_of_two();
        let mut filter = vec![0; words];
        let probes = runs.iter().flat_map(|run| &run.part.spans).map(|(key, _)| probe(key));
        probes.for_each(|(word, bits)| filter[word & (words - 1)] |= bits);
        Self(filter)
    }

    fn passes(&self, (word, bits): (usize, u64)) -> bool {
        self.0[word & (self.0.len() - 1)] & bits == bits
    }
}

/// A key's word in any filter, and its bits there.
fn probe(key: &SpanKey) -> (usize, u64) {
    let hash = xxh3_64_with_seed(&key.span.0, xxh3_64_with_seed(&key.trace.0, key.start));
    ((hash >> 32) as usize, (0..4).fold(0, |bits, index| bits | 1 << (hash >> (6 * index) & 63)))
}

impl Recent {
    pub fn len(&self) -> usize {
        self.few.len() + self.runs.iter().map(|run| run.part.spans.len()).sum::<usize>()
    }

    /// For each span of the part, the newest copy here. Only copies that stood are kept, so that one stands.
    pub fn standing(&self, part: &Part) -> Vec<Option<Copy>> {
        let ends = |part: &Part| Some((part.spans.first()?.0, part.spans.last()?.0));
        let overlaps = |run: &&Run| ends(&run.part).zip(ends(part)).is_some_and(|(a, b)| a.0 <= b.1 && b.0 <= a.1);
        let mut newest: Vec<_> = part.spans.iter().map(|(key, _)| self.few.get(key).copied()).collect();
        let probes: Vec<_> = part.spans.iter().map(|(key, _)| probe(key)).enumerate().collect();
        let bundle = |run: &Run| run.bundle.as_ref().map(Arc::as_ptr);
        for runs in
            self.runs.chunk_by(|a, b| bundle(a) == bundle(b)).filter(|runs| runs.iter().any(|run| overlaps(&run)))
        {
            let passes = |probe| runs[0].bundle.as_ref().is_none_or(|filter| filter.passes(probe));
            let suspects: Vec<_> = probes.iter().filter(|(_, probe)| passes(*probe)).collect();
            for run in runs.iter().filter(overlaps) {
                let filter = run.filter.get_or_init(|| Filter::of(std::slice::from_ref(run)));
                for &&(at, _) in suspects.iter().filter(|(_, probe)| filter.passes(*probe)) {
                    if let Ok(found) = run.part.spans.binary_search_by_key(&part.spans[at].0, |(key, _)| *key)
                        && newest[at].is_none_or(|copy| copy.saved < run.saved)
                    {
                        newest[at] = Some(Copy { saved: run.saved, version: run.part.spans[found].1 });
                    }
                }
            }
        }
        newest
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
            let bundled = self.runs.partition_point(|run| run.bundle.is_some());
            for runs in self.runs[bundled..].chunks_exact_mut(BUNDLE) {
                let filter = Arc::new(Filter::of(runs));
                runs.iter_mut().for_each(|run| run.bundle = Some(filter.clone()));
            }
        } else {
            Arc::make_mut(&mut self.few)
                .extend(part.spans.iter().map(|&(key, version)| (key, Copy { saved, version })));
        }
    }

    pub fn forget_through(&mut self, floor: u64) {
        Arc::make_mut(&mut self.few).retain(|_, copy| copy.saved > floor);
        self.runs.retain(|run| run.saved > floor);
    }
}

#[cfg(test)]
mod tests {
    use tidewrack_spans::{SpanId, TraceId};

    use super::*;
    use crate::ledger::Version;

    /// Parts overlap in time. Each shares half of its keys with the next.
    fn part(number: u64) -> Part {
        let key = |id: u64| SpanKey { start: id % 97, trace: TraceId([1; 16]), span: SpanId(id.to_be_bytes()) };
        let ids = number * RUN_SPANS as u64 / 2..(number + 2) * RUN_SPANS as u64 / 2;
        let mut spans: Vec<_> = ids.map(|id| (key(id), Version { end: number, digest: Default::default() })).collect();
        spans.sort_by_key(|(key, _)| *key);
        Part { extent: 0, batch: 0, bytes: 0, spans, checked_through: 0, sealed: Vec::new() }
    }

    #[test]
    fn the_newest_copy_is_found_through_bundles_that_are_cut_short_or_rebuilt() {
        let (mut recent, mut model) = (Recent::default(), BTreeMap::new());
        for saved in 1..=5 * BUNDLE as u64 {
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
        assert!(recent.runs.iter().filter(|run| run.bundle.is_none()).count() < BUNDLE);
    }
}
