//! The standing copy of every span saved above a team's floor, against which resends are settled.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use tidewrack_spans::SpanKey;

use super::{Copy, Part};

/// A part of this many spans is kept as the sorted list that it is, so committing it costs no insertions.
const RUN_SPANS: usize = 512;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Recent {
    few: Arc<BTreeMap<SpanKey, Copy>>,
    runs: Vec<(u64, Arc<Part>)>,
}

impl Recent {
    pub fn len(&self) -> usize {
        self.few.len() + self.runs.iter().map(|(_, run)| run.spans.len()).sum::<usize>()
    }

    /// For each span of the part, the newest copy here. Only copies that stood are kept, so that one stands.
    pub fn standing<'a>(&'a self, part: &'a Part) -> impl Iterator<Item = Option<Copy>> + 'a {
        let ends = |part: &Part| Some((part.spans.first()?.0, part.spans.last()?.0));
        let overlaps = |run: &Part| ends(run).zip(ends(part)).is_some_and(|(a, b)| a.0 <= b.1 && b.0 <= a.1);
        let near: Vec<_> = self.runs.iter().filter(|(_, run)| overlaps(run)).collect();
        part.spans.iter().map(move |(key, _)| {
            let in_runs = near.iter().filter_map(|(saved, run)| {
                let found = run.spans.binary_search_by_key(key, |(key, _)| *key).ok()?;
                Some(Copy { saved: *saved, version: run.spans[found].1 })
            });
            in_runs.chain(self.few.get(key).copied()).max_by_key(|copy| copy.saved)
        })
    }

    /// Records the spans of a part that stood.
    pub fn add(&mut self, saved: u64, mut part: Arc<Part>, stood: &[bool]) {
        if stood.contains(&false) {
            let mut stood = stood.iter();
            Arc::make_mut(&mut part).spans.retain(|_| stood.next() == Some(&true));
        }
        if part.spans.len() >= RUN_SPANS {
            self.runs.push((saved, part));
        } else {
            Arc::make_mut(&mut self.few)
                .extend(part.spans.iter().map(|&(key, version)| (key, Copy { saved, version })));
        }
    }

    pub fn forget_through(&mut self, floor: u64) {
        Arc::make_mut(&mut self.few).retain(|_, copy| copy.saved > floor);
        self.runs.retain(|&(saved, _)| saved > floor);
    }
}
