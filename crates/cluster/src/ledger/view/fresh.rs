//! What commits have added, and no job has yet put into a segment.

use tidewrack_index::Mark;
use tidewrack_spans::SpanKey;

use super::{Bounds, Content, Extents, Swap};
use crate::ledger::paged::Paged;

/// A team's unsealed extents, and its marks. Cloning it is cheap.
#[derive(Debug, Clone, Default, PartialEq)]
pub struct Fresh {
    pub extents: Extents,
    /// Replacements that the segment or extent holding the copy does not carry yet, as (key, saved) to replaced.
    pub marks: Paged<(SpanKey, u64), u64>,
}

impl Fresh {
    pub(super) fn commit(&mut self, sequence: u64, batches: &[(u64, u32, Content)], marks: &[Mark]) {
        for &(extent, batch, content) in batches {
            self.extents.commit(extent, batch as usize, sequence, content);
        }
        marks.iter().for_each(|mark| self.marks.insert((mark.key, mark.saved), mark.replaced));
    }

    pub(super) fn swap(&mut self, swap: &Swap) {
        if let Some(extent) = swap.extent {
            self.extents.remove(&extent);
        }
        swap.marks.iter().for_each(|mark| self.marks.remove(&(mark.key, mark.saved)));
    }

    /// The marks that may name a copy within these bounds, in order.
    pub fn marks_within(&self, bounds: Bounds) -> impl Iterator<Item = Mark> + '_ {
        let first = SpanKey { start: bounds.starts.0, ..SpanKey::default() };
        self.marks
            .starting_at(&(first, 0))
            .take_while(move |((key, _), _)| key.start <= bounds.starts.1)
            .filter(move |((_, saved), _)| (bounds.saved.0..=bounds.saved.1).contains(saved))
            .map(|&((key, saved), replaced)| Mark { key, saved, replaced })
    }
}
