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

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Recent {
    few: Arc<BTreeMap<SpanKey, Copy>>,
    runs: Vec<Run>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
struct Run {
    saved: u64,
    part: Arc<Part>,
    /// A Bloom filter of its keys. In a flood of tiny spans every part overlaps a hundred runs, and searching each for
    /// each span would hold up the whole group.
    #[serde(skip)]
    filter: Arc<OnceLock<Vec<u64>>>,
}

impl Run {
    fn filter(&self) -> &[u64] {
        self.filter.get_or_init(|| {
            let words = (self.part.spans.len() / 4).next_power_of_two();
            let mut filter = vec![0; words];
            self.part
                .spans
                .iter()
                .map(|(key, _)| probe(key))
                .for_each(|(word, bits)| filter[word & (words - 1)] |= bits);
            filter
        })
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
        let probes: Vec<_> = part.spans.iter().map(|(key, _)| probe(key)).collect();
        for run in self.runs.iter().filter(overlaps) {
            let filter = run.filter();
            let suspects =
                probes.iter().enumerate().filter(|(_, (word, bits))| filter[word & (filter.len() - 1)] & bits == *bits);
            for (at, _) in suspects {
                if let Ok(found) = run.part.spans.binary_search_by_key(&part.spans[at].0, |(key, _)| *key)
                    && newest[at].is_none_or(|copy| copy.saved < run.saved)
                {
                    newest[at] = Some(Copy { saved: run.saved, version: run.part.spans[found].1 });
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
            self.runs.push(Run { saved, part, filter: Arc::default() });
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
