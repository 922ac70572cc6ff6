//! The segments that a search has neither asked nor ruled out. They can be thousands, and a hundred directories answer
//! one by one, so no answer looks at another directory's segments, and taking some out moves none.

use super::{Matches, Source};

pub struct Unread {
    /// By edge, with those that have been taken out. A *place* is an index here.
    all: Vec<Source>,
    /// A bit for each that is left.
    left: Vec<u64>,
    /// For each directory, the places of its segments, and their columns.
    listed: Vec<Vec<(u32, u32)>>,
}

impl Unread {
    pub fn new(all: Vec<Source>) -> Self {
        let mut listed = Vec::new();
        for (source, place) in all.iter().zip(0..) {
            if let Some((directory, column)) = source.column {
                listed.resize_with(listed.len().max(directory as usize + 1), Vec::new);
                listed[directory as usize].push((place, column));
            }
        }
        let mut unread = Self { left: vec![u64::MAX; all.len() / 64 + 1], all, listed };
        unread.end_at(u64::MAX);
        unread
    }

    pub fn is_empty(&self) -> bool {
        self.left.iter().all(|&word| word == 0)
    }

    /// Those that are left, in order, with their places.
    pub fn iter(&self) -> impl Iterator<Item = (u32, &Source)> {
        let places = self.left.iter().zip(0..).flat_map(|(&word, at)| {
            let rests = std::iter::successors(Some(word), |rest| Some(rest & rest.wrapping_sub(1)));
            rests.take_while(|&rest| rest != 0).map(move |rest| 64 * at + rest.trailing_zeros())
        });
        places.map(|place| (place, &self.all[place as usize]))
    }

    /// Those of one directory that are left.
    pub fn of(&self, directory: u32) -> impl Iterator<Item = &Source> {
        let places = self.listed.get(directory as usize).into_iter().flatten().map(|&(place, _)| place as usize);
        places.filter(|place| self.left[place / 64] >> (place % 64) & 1 == 1).map(|place| &self.all[place])
    }

    /// Those too that have been taken out, each with its column.
    pub fn all_of(&self, directory: u32) -> impl Iterator<Item = (u32, &Source)> {
        let listed = self.listed.get(directory as usize).into_iter().flatten();
        listed.map(|&(place, column)| (column, &self.all[place as usize]))
    }

    /// The directories that have yet to answer for one that is left.
    pub fn directories(&self) -> impl Iterator<Item = u32> {
        (0..self.listed.len() as u32).filter(|&directory| self.of(directory).any(|it| it.column.is_some()))
    }

    /// Whether the one at a place is left, and no volume is being asked about it.
    pub fn is_ready(&self, place: u32) -> bool {
        self.left[place as usize / 64] >> (place % 64) & 1 == 1 && self.all[place as usize].matches != Matches::Awaited
    }

    pub fn take(&mut self, place: u32) -> Source {
        self.left[place as usize / 64] &= !(1 << (place % 64));
        self.all[place as usize]
    }

    /// Shows each of a directory's to `keep`, with its place and its column.
    pub fn retain_of(&mut self, directory: u32, mut keep: impl FnMut((u32, u32), &mut Source) -> bool) {
        for at in 0..self.listed.get(directory as usize).map_or(0, Vec::len) {
            let (place, column) = self.listed[directory as usize][at];
            self.retain_at(place, |source| keep((place, column), source));
        }
    }

    /// The same for the one at a place, if it is left.
    pub fn retain_at(&mut self, place: u32, keep: impl FnOnce(&mut Source) -> bool) {
        let (word, bit) = (&mut self.left[place as usize / 64], 1 << (place % 64));
        if *word & bit != 0 && !keep(&mut self.all[place as usize]) {
            *word &= !bit;
        }
    }

    /// Takes out those whose edges lie past a rank.
    pub fn end_at(&mut self, rank: u64) {
        let end = self.all.partition_point(|source| source.edge <= rank);
        self.left[end / 64] &= (1 << (end % 64)) - 1;
        self.left[end / 64 + 1..].fill(0);
    }
}
