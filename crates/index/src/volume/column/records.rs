//! Makes the cells of one word or gram.

use std::ops::Range;

use super::cells::Cells;
use super::survey::least_heavy;
use crate::budget::{Claim, Pace};
use crate::codec::put_len;
use crate::search::Bits;
use crate::segment::slots::write_set;
use crate::volume::cipher::Cipher;
use crate::volume::key::{Key, Tier};
use crate::volume::list::write_list;
use crate::volume::vocabulary::{FREQUENT, LONG_SET};
use crate::{Io, Result};

/// A vocabulary no longer fits once one position in so many is in a list that is [`OVERLONG`] times as long as makes a word heavy.
const MISFIT: usize = 8;
const OVERLONG: usize = 4;

/// What is stored of it.
#[derive(Debug, Clone, Copy)]
pub(super) struct Kept {
    pub has_list: bool,
    pub has_set: bool,
    /// Whether no list has its positions, alone or with others.
    pub is_heavy: bool,
    /// Whether another vocabulary could split it.
    pub may_be_heavy: bool,
}

/// What a segment's sets are counted by.
pub(super) struct Tallied {
    /// The slots that were not replaced when it was written, unless those are all.
    pub standing: Option<Bits>,
    pub labels: Vec<Range<u32>>,
    /// As in [`Sides`](super::sides::Sides).
    pub tiers: Vec<Option<Tier>>,
}

pub(super) struct Recorder<'a, I: Io> {
    cipher: &'a Cipher,
    cells: Cells<'a, I>,
    tallied: Tallied,
    set: Bits,
    tally: Vec<u8>,
    bytes: Vec<u8>,
    records: Vec<(Key, Range<usize>)>,
    claim: Claim<'a, I>,
    /// What it takes without a list.
    least_memory: usize,
    pace: Pace,
    /// A list is overlong with so many positions. All those have so many together.
    overlong: (usize, usize),
}

impl<'a, I: Io> Recorder<'a, I> {
    pub fn new(cipher: &'a Cipher, cells: Cells<'a, I>, tallied: Tallied, positions: u32) -> Self {
        let (set, tally, bytes, records, pace) = Default::default();
        let (claim, overlong) = (Claim::empty(cells.io), (OVERLONG * least_heavy(positions), 0));
        let least_memory = 2 * tallied.labels.last().map_or(0, |last| last.end as usize);
        Recorder { cipher, cells, tallied, set, tally, bytes, records, claim, least_memory, pace, overlong }
    }

    /// Whether a vocabulary of its own would give a stream of this length much shorter lists.
    pub fn is_misfit(&self, positions: u32) -> bool {
        self.overlong.1 > positions as usize / MISFIT
    }

    /// The encrypted cells of what ends at some positions, in order of key.
    pub async fn records(
        &mut self,
        key: Key,
        positions: &[u32],
        kept: Kept,
    ) -> Result<impl Iterator<Item = (Key, &[u8])>> {
        self.bytes.clear();
        self.records.clear();
        self.claim.cover(self.least_memory + if kept.has_list { 12 * positions.len() } else { 0 })?;
        if kept.has_list {
            self.overlong.1 +=
                if kept.may_be_heavy && positions.len() >= self.overlong.0 { positions.len() } else { 0 };
            write_list(positions, &mut self.bytes);
            self.close(key.at(if kept.has_set { Tier::Spare } else { Tier::List }));
        }
        if kept.has_set {
            Box::pin(self.add_sets(key, positions, kept.is_heavy)).await;
            self.records.sort_unstable_by_key(|&(key, _)| key);
        }
        self.pace.spent(100 + 3 * self.bytes.len()).await;
        Ok(self.records.iter().map(|(key, place)| (*key, &self.bytes[place.clone()])))
    }

    async fn add_sets(&mut self, key: Key, positions: &[u32], is_heavy: bool) {
        let (has_sides, known) = (is_heavy || positions.len() >= FREQUENT.get(), self.bytes.len());
        self.cells.mark(positions, has_sides, &mut self.pace).await;
        self.cells.take(0, &mut self.set, &mut self.pace).await;
        write_set(&self.set, &mut self.bytes);
        let len = self.bytes.len() - known;
        self.close(key.at(Tier::Set));
        let size = self.keep_standing();
        put_len(&mut self.bytes, size);
        self.close(key.at(Tier::Size));
        if len >= LONG_SET.get() && len >= 2 * self.tallied.labels.len() {
            self.tallied.labels.iter().for_each(|slots| put_len(&mut self.bytes, self.set.count_in(slots.clone())));
            self.close(key.at(Tier::ByLabel));
        }
        self.pace.spent(5 * self.set.0.len()).await;
        for side in 0..if has_sides { self.tallied.tiers.len() } else { 0 } {
            let tier = self.tallied.tiers[side].filter(|_| is_heavy);
            let size = if tier.is_none() && self.tallied.standing.is_none() {
                self.cells.count(1 + side, &mut self.set, &mut self.pace).await
            } else {
                self.cells.take(1 + side, &mut self.set, &mut self.pace).await;
                if let Some(tier) = tier.filter(|_| !self.set.is_empty()) {
                    write_set(&self.set, &mut self.bytes);
                    self.close(key.at(tier));
                }
                self.keep_standing()
            };
            put_len(&mut self.tally, size);
            self.pace.spent(self.set.0.len()).await;
        }
        if !self.tally.is_empty() {
            self.bytes.append(&mut self.tally);
            self.close(key.at(Tier::BySide));
        }
    }

    /// Returns how many they are.
    fn keep_standing(&mut self) -> usize {
        self.tallied.standing.iter().for_each(|standing| self.set.keep(standing));
        self.set.count()
    }

    /// Makes a cell of the bytes after the last.
    fn close(&mut self, key: Key) {
        let place = self.records.last().map_or(0, |(_, last)| last.end)..self.bytes.len();
        self.cipher.apply(key, &mut self.bytes[place.clone()]);
        self.records.push((key, place));
    }
}
