//! The [plan](Plan)'s ranges in memory, in long pieces of whole pages.
//!
//! A read takes a slice of one and copies nothing. There are a hundredth as many as pages, so a change of the plan or a sweep holds
//! no lock for long, and the memory of one that is dropped can serve anything. Those of least worth give way first.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use bytes::Bytes;

use super::Plan;
use crate::{Map, PAGE};

/// The worth of a piece that has left the plan. It stays until anything needs its room, since its node may yet stand in for the owner.
const FORMER: u64 = 0;

/// One planned piece.
#[derive(Debug, Clone, PartialEq)]
pub(crate) struct Piece {
    pub team: u32,
    /// The object's id and length.
    pub object: (u128, u64),
    /// It starts with a page, and ends with one.
    pub range: Range<u64>,
    pub worth: u64,
}

type Rank = (u64, u128, u64, u64);

impl Piece {
    fn rank(&self) -> Rank {
        (self.worth, self.object.0, self.range.start, self.range.end)
    }

    pub fn len(&self) -> usize {
        (self.range.end - self.range.start) as usize
    }
}

#[derive(Default)]
pub(super) struct Pieces {
    /// Each object's, by their starts. Neighbours may share a page.
    held: Map<u128, Vec<(Piece, Bytes)>>,
    by_worth: BTreeSet<Rank>,
    /// Those for which there was no room, by their objects and ranges.
    absent: BTreeMap<(u128, u64, u64), Piece>,
    pub bytes: usize,
    /// Those of them that have left the plan.
    pub former_bytes: usize,
}

impl Pieces {
    fn find(&self, id: u128, range: &Range<u64>) -> Option<&(Piece, Bytes)> {
        let pieces = self.held.get(&id)?;
        let before = &pieces[..pieces.partition_point(|(piece, _)| piece.range.start <= range.start)];
        before.iter().rev().find(|(piece, _)| range.end <= piece.range.end && range.start <= range.end)
    }

    /// A range that lies within one piece.
    pub fn get(&self, id: u128, range: &Range<u64>) -> Option<Bytes> {
        let (Piece { range: whole, .. }, bytes) = self.find(id, range)?;
        Some(bytes.slice((range.start - whole.start) as usize..(range.end - whole.start) as usize))
    }

    pub fn page(&self, id: u128, page: u64) -> Option<Bytes> {
        let start = page.checked_mul(PAGE as u64)?;
        let (piece, bytes) = self.find(id, &(start..start + 1))?;
        let at = (start - piece.range.start) as usize;
        Some(bytes.slice(at..bytes.len().min(at + PAGE)))
    }

    /// Whether a piece would be within `room` once those of less worth have given way.
    pub fn has_room_for(&self, piece: &Piece, room: usize) -> bool {
        let mut lesser = self.by_worth.range(..(piece.worth, 0, 0, 0)).map(|(.., start, end)| (end - start) as usize);
        let mut excess = (self.bytes + piece.len()).saturating_sub(room);
        while excess > 0
            && let Some(len) = lesser.next()
        {
            excess = excess.saturating_sub(len);
        }
        excess == 0
    }

    /// Keeps a piece if there is room, or else notes that it is absent. Returns the bytes that have given way.
    pub fn offer(&mut self, piece: Piece, bytes: Option<Bytes>, room: usize) -> Vec<Bytes> {
        let (id, range) = (piece.object.0, piece.range.clone());
        let earlier = self.take(id, |other| other.range == range).pop();
        let Some(bytes) = earlier.map(|(_, bytes)| bytes).or(bytes).filter(|_| self.has_room_for(&piece, room)) else {
            self.absent.insert((id, range.start, range.end), piece);
            return Vec::new();
        };
        self.absent.remove(&(id, range.start, range.end));
        let dropped = self.shrink(room - piece.len());
        self.insert(piece, bytes);
        dropped
    }

    fn insert(&mut self, piece: Piece, bytes: Bytes) {
        self.bytes += piece.len();
        self.former_bytes += if piece.worth == FORMER { piece.len() } else { 0 };
        self.by_worth.insert(piece.rank());
        let pieces = self.held.entry(piece.object.0).or_default();
        pieces.insert(pieces.partition_point(|(other, _)| other.range.start <= piece.range.start), (piece, bytes));
    }

    fn take(&mut self, id: u128, test: impl Fn(&Piece) -> bool) -> Vec<(Piece, Bytes)> {
        let Some(pieces) = self.held.get_mut(&id) else { return Vec::new() };
        let taken = Vec::from_iter(pieces.extract_if(.., |(piece, _)| test(piece)));
        if pieces.is_empty() {
            self.held.remove(&id);
        }
        for (piece, _) in &taken {
            self.bytes -= piece.len();
            self.former_bytes -= if piece.worth == FORMER { piece.len() } else { 0 };
            self.by_worth.remove(&piece.rank());
        }
        taken
    }

    /// Takes out the least worthy until all are within `room`.
    pub fn shrink(&mut self, room: usize) -> Vec<Bytes> {
        let mut dropped = Vec::new();
        while let Some(&rank @ (worth, id, start, end)) = self.by_worth.first().filter(|_| self.bytes > room) {
            for (piece, bytes) in self.take(id, |piece| piece.rank() == rank) {
                self.absent.extend((worth > FORMER).then_some(((id, start, end), piece)));
                dropped.push(bytes);
            }
        }
        dropped
    }

    /// Makes those of an object's pieces that are no longer planned the next to go.
    pub fn release(&mut self, plan: &Plan, id: u128) {
        let has_left = |piece: &Piece| !plan.covers(id, &piece.range);
        self.absent.extract_if((id, 0, 0)..=(id, u64::MAX, u64::MAX), |_, piece| has_left(piece)).for_each(drop);
        for (piece, bytes) in self.take(id, has_left) {
            self.insert(Piece { worth: FORMER, ..piece }, bytes);
        }
    }

    /// Those that are planned and not here.
    pub fn absent(&self) -> Vec<Piece> {
        self.absent.values().cloned().collect()
    }

    pub fn objects(&self) -> impl Iterator<Item = u128> {
        self.held.keys().copied()
    }

    pub fn forget(&mut self, id: u128) -> Vec<Bytes> {
        self.absent.extract_if((id, 0, 0)..=(id, u64::MAX, u64::MAX), |_, _| true).for_each(drop);
        self.take(id, |_| true).into_iter().map(|(_, bytes)| bytes).collect()
    }
}
