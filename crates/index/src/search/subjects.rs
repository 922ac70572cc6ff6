//! Sets of a wave's rows and origins.
//!
//! A row has one number, which is its source's. A set takes room only for a stretch of rows, but where that starts is private
//! to it. So sets of different stretches can be combined, and nothing outside this file counts rows from anywhere but 0.

use std::ops::Range;

use super::bits::{Bits, Wide};
use crate::Order;

/// Whom a finding is about.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Subject {
    Row(u32),
    Origin(u32),
}

/// Rows outside its stretch are never in it. A *word* `n` has the rows from `64 * n` on.
#[derive(Debug, Clone, Default)]
pub(super) struct RowSet {
    stretch: Range<u32>,
    /// Counted from the start of the stretch's first word.
    bits: Bits,
}

impl RowSet {
    pub fn empty(stretch: &Range<u32>) -> RowSet {
        RowSet { stretch: stretch.clone(), bits: Bits::with_size(stretch.end - stretch.start / 64 * 64) }
    }

    /// The rows of some sorted ranges.
    pub fn of_ranges(ranges: &[Range<u32>]) -> RowSet {
        let mut set = RowSet::empty(&stretch_of(ranges));
        let base = set.base();
        ranges.iter().for_each(|range| set.bits.fill(range.start - base..range.end - base));
        set
    }

    /// Its rows, in a set of all of the source's.
    pub fn to_source(&self) -> Bits {
        Bits(std::iter::repeat_n(0, self.first_word()).chain(self.bits.0.iter().copied()).collect())
    }

    #[inline]
    fn base(&self) -> u32 {
        self.stretch.start / 64 * 64
    }

    #[inline]
    fn first_word(&self) -> usize {
        self.stretch.start as usize / 64
    }

    /// The words that it has room for.
    pub fn words(&self) -> Range<usize> {
        self.first_word()..self.first_word() + self.bits.0.len()
    }

    #[inline]
    pub fn word(&self, word: usize) -> u64 {
        self.bits.word(word.wrapping_sub(self.first_word()))
    }

    /// The words from this one on.
    #[inline]
    pub fn wide(&self, word: usize) -> Wide {
        self.bits.wide(word.wrapping_sub(self.first_word()))
    }

    #[inline]
    pub fn has(&self, row: u32) -> bool {
        self.word(row as usize / 64) >> (row % 64) & 1 == 1
    }

    /// Returns whether the row is new.
    #[inline]
    pub fn insert(&mut self, row: u32) -> bool {
        self.stretch.contains(&row) && self.bits.insert(row - self.base())
    }

    #[inline]
    pub fn remove(&mut self, row: u32) {
        if self.stretch.contains(&row) {
            self.bits.remove(row - self.base());
        }
    }

    /// Keeps only these rows of a word.
    #[inline]
    pub fn keep_in(&mut self, word: usize, rows: u64) {
        let at = word.wrapping_sub(self.first_word());
        self.bits.0.get_mut(at).into_iter().for_each(|own| *own &= rows);
    }

    /// Keeps the rows that `other` gives for each word.
    #[inline]
    pub fn keep(&mut self, other: impl Fn(usize) -> u64) {
        self.words().zip(&mut self.bits.0).for_each(|(word, own)| *own &= other(word));
    }

    /// Adds the rows that `other` gives for each word, as far as they are in its stretch.
    #[inline]
    pub fn unite(&mut self, other: impl Fn(usize) -> u64) {
        self.words().zip(&mut self.bits.0).for_each(|(word, own)| *own |= other(word));
        self.keep_in(self.first_word(), u64::MAX << (self.stretch.start % 64));
        self.keep_in(self.stretch.end as usize / 64, !(u64::MAX << (self.stretch.end % 64)));
    }

    pub fn is_empty(&self) -> bool {
        self.bits.is_empty()
    }

    pub fn count(&self) -> usize {
        self.bits.count()
    }

    /// How many of its rows `other` gives too.
    #[inline]
    pub fn count_among(&self, other: impl Fn(usize) -> u64) -> usize {
        self.words().zip(&self.bits.0).map(|(word, own)| (own & other(word)).count_ones() as usize).sum()
    }

    /// Ascending.
    pub fn iter(&self) -> impl Iterator<Item = u32> {
        self.bits.from(0).map(|at| self.base() + at)
    }

    pub fn ranges(&self) -> Vec<Range<u32>> {
        self.bits.runs().map(|run| self.base() + run.start..self.base() + run.end).collect()
    }

    /// Removes and returns up to `count` rows that come first in `order`.
    pub fn take(&mut self, count: usize, order: Order) -> Vec<u32> {
        let base = self.base();
        self.bits.take(count, order).into_iter().map(|at| base + at).collect()
    }
}

/// From the first row of some sorted ranges to the last.
pub(crate) fn stretch_of(ranges: &[Range<u32>]) -> Range<u32> {
    ranges.first().zip(ranges.last()).map_or(0..0, |(first, last)| first.start..last.end)
}

/// A set of rows and origins. The default has no room, and costs nothing.
#[derive(Debug, Clone, Default)]
pub(crate) struct Subjects {
    pub(super) rows: RowSet,
    pub(super) origins: Bits,
}

impl Subjects {
    pub(super) fn empty(stretch: &Range<u32>, origins: u32) -> Subjects {
        Subjects { rows: RowSet::empty(stretch), origins: Bits::with_size(origins) }
    }

    #[inline]
    pub fn has(&self, subject: Subject) -> bool {
        match subject {
            Subject::Row(row) => self.rows.has(row),
            Subject::Origin(origin) => self.origins.has(origin),
        }
    }

    /// Returns whether the subject is new. One that it has no room for is ignored.
    #[inline]
    pub fn insert(&mut self, subject: Subject) -> bool {
        match subject {
            Subject::Row(row) => self.rows.insert(row),
            Subject::Origin(origin) => self.origins.insert(origin),
        }
    }

    #[inline]
    pub fn remove(&mut self, subject: Subject) {
        match subject {
            Subject::Row(row) => self.rows.remove(row),
            Subject::Origin(origin) => self.origins.remove(origin),
        }
    }

    /// Adds sets of all of a source's rows and origins.
    pub fn add(&mut self, rows: &Bits, origins: &Bits) {
        self.rows.unite(|word| rows.word(word));
        self.origins.unite(origins);
    }

    pub fn is_empty(&self) -> bool {
        self.rows.is_empty() && self.origins.is_empty()
    }

    pub fn keep(&mut self, other: &Subjects) {
        self.rows.keep(|word| other.rows.word(word));
        self.origins.keep(&other.origins);
    }

    /// How many of them another set lacks.
    pub fn count_outside(&self, other: &Subjects) -> usize {
        self.rows.count_among(|word| !other.rows.word(word)) + self.origins.count_outside(&other.origins)
    }
}

/// A number for each subject of a wave, which is 0 at first. The default has no room.
#[derive(Debug, Default)]
pub(super) struct BySubject {
    stretch: Range<u32>,
    numbers: Vec<u32>,
}

impl BySubject {
    pub fn new(stretch: &Range<u32>, origins: u32) -> BySubject {
        BySubject { stretch: stretch.clone(), numbers: vec![0; stretch.len() + origins as usize] }
    }

    pub fn has_room(&self) -> bool {
        !self.numbers.is_empty()
    }

    #[inline]
    fn index(&self, subject: Subject) -> Option<usize> {
        match subject {
            Subject::Row(row) => self.stretch.contains(&row).then(|| (row - self.stretch.start) as usize),
            Subject::Origin(origin) => Some(self.stretch.len() + origin as usize),
        }
    }

    #[inline]
    pub fn get(&self, subject: Subject) -> Option<u32> {
        self.numbers.get(self.index(subject)?).copied()
    }

    #[inline]
    pub fn get_mut(&mut self, subject: Subject) -> Option<&mut u32> {
        self.index(subject).and_then(|index| self.numbers.get_mut(index))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::{collection::vec, prelude::*};

    use super::*;

    fn set() -> impl Strategy<Value = (Range<u32>, Vec<u32>)> {
        ((0..1500u32, 0..1500u32).prop_map(|(start, len)| start..start + len), vec(0..3100u32, 0..2000))
    }

    fn made((stretch, rows): &(Range<u32>, Vec<u32>)) -> (RowSet, BTreeSet<u32>) {
        let mut set = RowSet::empty(stretch);
        rows.iter().for_each(|&row| _ = set.insert(row));
        (set, rows.iter().copied().filter(|row| stretch.contains(row)).collect())
    }

    proptest! {
        #[test]
        fn sets_of_different_stretches_agree_on_which_row_is_which(first in set(), second in set()) {
            let ((one, ones), (other, others)) = (made(&first), made(&second));
            let (mut both, mut either) = (one.clone(), one.clone());
            both.keep(|word| other.word(word));
            either.unite(|word| other.word(word));
            prop_assert!(both.iter().eq(&ones & &others));
            prop_assert!(either.iter().eq((&ones | &others).into_iter().filter(|row| first.0.contains(row))));
            prop_assert_eq!(one.count_among(|word| other.word(word)), both.count());
            prop_assert!(RowSet::of_ranges(&one.ranges()).iter().eq(one.to_source().from(0)));
            prop_assert!((0..50).all(|word| one.wide(word).0 == std::array::from_fn(|at| one.word(word + at))));
            prop_assert!(both.take(5, Order::Newest).into_iter().eq((&ones & &others).into_iter().rev().take(5)));
        }
    }
}
