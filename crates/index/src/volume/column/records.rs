//! Makes the cells of one word or gram.

use std::ops::Range;

use super::cells::Cells;
use super::shared::Shared;
use super::survey::least_heavy;
use crate::budget::{Claim, Pace};
use crate::codec::put_len;
use crate::search::Bits;
use crate::segment::slots::write_set;
use crate::volume::cipher::Cipher;
use crate::volume::key::{Key, Tier};
use crate::volume::list::write_list;
use crate::{Io, Result};

/// A vocabulary no longer fits once one position in so many is in a list that is [`OVERLONG`] times as long as makes a word heavy.
const MISFIT: usize = 8;
const OVERLONG: usize = 4;

/// What is stored of it.
#[derive(Debug, Clone, Copy)]
pub(super) struct Kept {
    pub has_list: bool,
    pub has_set: bool,
    /// Whether another vocabulary could split it.
    pub may_be_heavy: bool,
}

pub(super) struct Recorder<'a, I: Io> {
    cipher: &'a Cipher,
    cells: Cells<'a, I>,
    shared: Shared<'a, I>,
    few: Vec<u32>,
    bytes: Vec<u8>,
    records: Vec<(Key, Range<usize>)>,
    claim: Claim<'a, I>,
    standing: Bits,
    pace: Pace,
    /// A list is overlong with so many positions. All those have so many together.
    overlong: (usize, usize),
}

impl<'a, I: Io> Recorder<'a, I> {
    pub fn new(cipher: &'a Cipher, cells: Cells<'a, I>, shared: Shared<'a, I>, standing: Bits, positions: u32) -> Self {
        let (few, bytes, records, pace) = Default::default();
        let (claim, overlong) = (Claim::empty(cells.io), (OVERLONG * least_heavy(positions), 0));
        Recorder { cipher, cells, shared, few, bytes, records, claim, standing, pace, overlong }
    }

    /// Whether a vocabulary of its own would give a stream of this length much shorter lists.
    pub fn is_misfit(&self, positions: u32) -> bool {
        self.overlong.1 > positions as usize / MISFIT
    }

    pub fn is_any_shared(&self, positions: &[u32]) -> bool {
        positions.iter().any(|&position| self.shared.has(position))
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
        self.few.clear();
        self.claim
            .cover(4 * size_of_val(&self.standing.0[..]) + if kept.has_list { 16 * positions.len() } else { 0 })?;
        if kept.has_list {
            self.few.extend(positions.iter().filter(|&&position| self.shared.has(position)));
            if !self.few.is_empty() {
                write_list(&self.few, &mut self.bytes);
                self.close(key.at(Tier::Shared));
            }
        }
        if kept.has_set {
            let mut set = self.cells.slots(positions, &mut self.pace).await;
            write_set(&set, &mut self.bytes);
            self.close(key.at(Tier::Set));
            set.keep(&self.standing);
            put_len(&mut self.bytes, set.count());
            self.close(key.at(Tier::Size));
        }
        if kept.has_list {
            self.overlong.1 +=
                if kept.may_be_heavy && positions.len() >= self.overlong.0 { positions.len() } else { 0 };
            write_list(positions, &mut self.bytes);
            self.close(key.at(if kept.has_set { Tier::Spare } else { Tier::List }));
        }
        let for_set = if kept.has_set { 5 * self.standing.0.len() } else { 0 };
        self.pace.spent(100 + 3 * self.bytes.len() + for_set).await;
        Ok(self.records.iter().map(|(key, place)| (*key, &self.bytes[place.clone()])))
    }

    /// Makes a cell of the bytes after the last.
    fn close(&mut self, key: Key) {
        let place = self.records.last().map_or(0, |(_, last)| last.end)..self.bytes.len();
        self.cipher.apply(key, &mut self.bytes[place.clone()]);
        self.records.push((key, place));
    }
}
