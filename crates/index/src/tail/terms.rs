//! The term at each position of a tail's stream.
//!
//! It is kept in groups of one size. Growing then copies nothing, and the next tail can use the memory of the last.

use std::ops::Range;

use crate::budget::heap;

/// The positions of a group.
pub(super) const GROUP: usize = 1 << 18;
/// Room for the piece that fills a group.
const SPARE: usize = 4 << 10;

#[derive(Debug, Default)]
pub(crate) struct Terms {
    full: Vec<Vec<u32>>,
    /// The positions after them. Call [`Terms::close_groups`] after adding to it.
    pub(super) open: Vec<u32>,
}

impl Terms {
    pub fn len(&self) -> usize {
        self.open_from() + self.open.len()
    }

    pub(super) fn open_from(&self) -> usize {
        self.full.len() * GROUP
    }

    pub(super) fn memory(&self) -> usize {
        heap(&self.full) + self.full.len() * (GROUP + SPARE) * size_of::<u32>() + heap(&self.open)
    }

    pub(super) fn close_groups(&mut self) {
        if self.open.len() < GROUP {
            return;
        }
        let mut first = std::mem::replace(&mut self.open, Vec::with_capacity(GROUP + SPARE));
        let (later, rest) = first[GROUP..].as_chunks::<GROUP>();
        let later: Vec<_> = later.iter().map(|group| group.to_vec()).collect();
        self.open.extend_from_slice(rest);
        first.truncate(GROUP);
        first.shrink_to(GROUP + SPARE);
        self.full.push(first);
        self.full.extend(later);
    }

    #[inline]
    fn group(&self, number: usize) -> &[u32] {
        self.full.get(number).unwrap_or(&self.open)
    }

    #[inline]
    pub fn get(&self, position: u32) -> Option<u32> {
        let position = position as usize;
        (position < self.len()).then(|| self.group(position / GROUP)[position % GROUP])
    }

    /// The terms at those of the positions that it has, in parts, each after its first position.
    #[inline]
    pub fn parts(&self, positions: Range<u32>) -> impl Iterator<Item = (u32, &[u32])> {
        let (mut start, end) = (positions.start as usize, self.len().min(positions.end as usize));
        std::iter::from_fn(move || {
            let (first, len) = (start, end.saturating_sub(start).min(GROUP - start % GROUP));
            start += len;
            (len > 0).then(|| (first as u32, &self.group(first / GROUP)[first % GROUP..][..len]))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn positions_keep_their_terms_however_the_groups_fill() {
        let mut terms = Terms::default();
        for added in [5, GROUP - 5, 0, GROUP - 1, 2, 3 * GROUP + 7] {
            let first = terms.len() as u32;
            terms.open.extend(first..first + added as u32);
            terms.close_groups();
            let len = terms.len() as u32;
            assert_eq!([len - 1, len].map(|position| terms.get(position)), [Some(len - 1), None]);
            for wanted in [0..len + 9, 3..len - 1, len + 1..len + 2] {
                assert!(terms.parts(wanted.clone()).all(|(first, part)| part[0] == first));
                let found = terms.parts(wanted.clone()).flat_map(|(_, part)| part).copied();
                assert!(found.eq(wanted.start..wanted.end.min(len)));
            }
        }
    }
}
