//! The ranges that the node has decided to hold. The caches evict them for nothing that a search reads.

use std::{collections::BTreeSet, ops::Range};

use parking_lot::RwLock;

use crate::{Map, PAGE, page::pages_of};

#[derive(Default)]
pub(crate) struct Plan(RwLock<Objects>);

#[derive(Default)]
struct Objects {
    ranges: Map<u128, Vec<Range<u64>>>,
    bytes: u64,
}

/// The room that some ranges take, which is whole pages.
pub fn room_taken(ranges: &[Range<u64>]) -> u64 {
    ranges.iter().map(pages_of).map(|pages| pages.end.saturating_sub(pages.start) * PAGE as u64).sum()
}

impl Plan {
    /// Replaces the ranges of some objects, and returns the objects that have lost one.
    pub fn change(&self, changes: Vec<(u128, Vec<Range<u64>>)>) -> BTreeSet<u128> {
        let (mut objects, mut shrunk) = (self.0.write(), BTreeSet::new());
        for (id, ranges) in changes {
            let before = objects.ranges.remove(&id).unwrap_or_default();
            objects.bytes = objects.bytes + room_taken(&ranges) - room_taken(&before);
            shrunk.extend(before.iter().any(|range| !ranges.contains(range)).then_some(id));
            objects.ranges.extend((!ranges.is_empty()).then_some((id, ranges)));
        }
        shrunk
    }

    pub fn bytes(&self) -> u64 {
        self.0.read().bytes
    }

    /// Whether it has any of these pages.
    pub fn has(&self, id: u128, pages: Range<u64>) -> bool {
        let meets = |planned: Range<u64>| planned.start < pages.end && pages.start < planned.end;
        self.0.read().ranges.get(&id).is_some_and(|ranges| ranges.iter().map(pages_of).any(meets))
    }

    /// Whether it has all pages of a range.
    pub fn covers(&self, id: u128, range: &Range<u64>) -> bool {
        let (pages, objects) = (pages_of(range), self.0.read());
        let covers = |planned: Range<u64>| planned.start <= pages.start && pages.end <= planned.end;
        objects.ranges.get(&id).is_some_and(|ranges| ranges.iter().map(pages_of).any(covers))
    }

    pub fn ranges(&self) -> Vec<(u128, Range<u64>)> {
        let objects = self.0.read();
        objects.ranges.iter().flat_map(|(&id, ranges)| ranges.iter().map(move |range| (id, range.clone()))).collect()
    }
}
