//! Who holds each stretch of a tail's stream, so that a search looks at few recipes.

use crate::budget::heap;
use crate::recipe::{Owner, Run};

/// The positions of a stretch. One is then held by about fifteen spans of typical traces.
const STRETCH: u32 = 1 << 10;
const IS_ORIGIN: u32 = 1 << 31;

#[derive(Debug, Default)]
pub(super) struct Holders {
    by_stretch: Vec<Vec<u32>>,
    /// The memory of those lists.
    bytes: usize,
}

/// The owners that may hold some anchors.
pub(super) struct Holding {
    /// A bit for each span, by its number.
    pub spans: Vec<u64>,
    /// In no order, and some more than once.
    pub origins: Vec<u32>,
    /// How many entries were read for it.
    pub read: usize,
}

impl Holders {
    pub fn memory(&self) -> usize {
        heap(&self.by_stretch) + self.bytes
    }

    /// Adds an owner's whole recipe.
    pub fn add(&mut self, owner: Owner, runs: &[Run]) {
        let entry = match owner {
            Owner::Span(number) => number,
            Owner::Origin(number) => number | IS_ORIGIN,
        };
        for run in runs.iter().filter(|run| run.len > 0) {
            let (first, last) = ((run.start / STRETCH) as usize, ((run.end() - 1) / STRETCH) as usize);
            if last >= self.by_stretch.len() {
                self.by_stretch.resize_with(last + 1, Vec::new);
            }
            for list in self.by_stretch[first..=last].iter_mut().filter(|list| list.last() != Some(&entry)) {
                self.bytes -= heap(list);
                list.push(entry);
                self.bytes += heap(list);
            }
        }
    }

    /// Those of some anchors, which are best in order, among so many spans.
    pub fn of(&self, anchors: impl Iterator<Item = u32>, spans: usize) -> Holding {
        let mut holding = Holding { spans: vec![0; spans.div_ceil(64)], origins: Vec::new(), read: 0 };
        let mut last = None;
        for stretch in anchors.map(|anchor| anchor / STRETCH).filter(|&at| last.replace(at) != Some(at)) {
            let list = self.by_stretch.get(stretch as usize).map_or(&[][..], Vec::as_slice);
            holding.read += list.len();
            for &entry in list {
                match entry & IS_ORIGIN {
                    0 => holding.spans[entry as usize / 64] |= 1 << (entry % 64),
                    _ => holding.origins.push(entry & !IS_ORIGIN),
                }
            }
        }
        holding
    }
}

impl Holding {
    #[inline]
    pub fn has(&self, span: u32) -> bool {
        self.spans[span as usize / 64] >> (span % 64) & 1 == 1
    }
}
