//! Who holds each stretch of a tail's stream, so that a search looks at few recipes.

use crate::budget::heap;
use crate::recipe::{Owner, Run};
use crate::search::Bits;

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
    pub origins: Bits,
    /// How many spans and origins it is about. Later ones are left out.
    known: (u32, u32),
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

    /// The lists of those that may hold some anchors, which are best in order. Each is for [`Holding::add`].
    pub fn of(&self, anchors: impl Iterator<Item = u32>) -> impl Iterator<Item = &[u32]> {
        Holders::stretches(anchors).map(|stretch| self.list(stretch))
    }

    /// The numbers of those lists.
    pub fn stretches(anchors: impl Iterator<Item = u32>) -> impl Iterator<Item = u32> {
        let mut last = None;
        anchors.map(|anchor| anchor / STRETCH).filter(move |&at| last.replace(at) != Some(at))
    }

    pub fn list(&self, stretch: u32) -> &[u32] {
        self.by_stretch.get(stretch as usize).map_or(&[], Vec::as_slice)
    }
}

impl Holding {
    /// None of so many spans and origins.
    pub fn new(spans: usize, origins: u32) -> Holding {
        Holding {
            spans: vec![0; spans.div_ceil(64)],
            origins: Bits::with_size(origins),
            known: (spans as u32, origins),
        }
    }

    pub fn add(&mut self, list: &[u32]) {
        for &entry in list {
            match entry & IS_ORIGIN {
                0 if entry < self.known.0 => self.spans[entry as usize / 64] |= 1 << (entry % 64),
                IS_ORIGIN if entry & !IS_ORIGIN < self.known.1 => _ = self.origins.insert(entry & !IS_ORIGIN),
                _ => {}
            }
        }
    }

    #[inline]
    pub fn has(&self, span: u32) -> bool {
        self.spans[span as usize / 64] >> (span % 64) & 1 == 1
    }
}
