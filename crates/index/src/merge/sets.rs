//! Makes the sets of rows of frequent terms, as their lists go by in the terms pass.
//!
//! A term marks the cells of the [`Map`] that it is in, and a row has the terms of the cells that it holds. Terms go through
//! the map a batch at a time, each in one bit of a mask.

mod squares;

use std::collections::VecDeque;

use self::squares::transposed;
pub(super) use self::squares::{Mover, SIDE};
use super::map::Map;
use super::tables::Rest;
use crate::budget::Pace;
use crate::prefetch::prefetch;
use crate::search::Bits;
use crate::segment::row_map::{GROUP_CELLS, Group};
use crate::segment::slots::map::Cells;
use crate::segment::{SegmentWriter, encode_set};
use crate::term::Term;
use crate::threshold::Threshold;
use crate::{Output, Result};

const LANES: usize = 8;
/// One bit for each term of a batch.
type Mask = [u64; LANES];

/// A term gets a set if it has a position for every so many rows. Rarer ones are quick to look up in the map.
const ROWS_PER_POSITION: usize = 64;
/// And it must have one in so many of all positions, which bounds the number of sets when spans are few and large.
const MOST_SETS: usize = 1 << 18;
/// The search for a position's cell starts from that of every so many positions.
const STRIDE: u32 = 256;

/// The memory for the map of a stream, and for the marks of a batch.
#[derive(Clone, Copy)]
pub(super) struct Room {
    pub positions: u64,
    pub map: usize,
    /// For the map and the marks together. Those of 64 terms take about half as much as the map does.
    both: usize,
}

impl Room {
    /// The map is usually shorter than the holders. Distinct short values make it three times as long, and long runs add a few cells.
    pub fn new(positions: u64, holders_len: usize) -> Room {
        let map = Threshold::new(4 * holders_len + positions as usize / 128 + (64 << 10), 4 * holders_len / 16).get();
        Room { positions, map, both: map + map / 2 }
    }

    /// All that the map and the sets need, apart from the finished sets.
    pub fn memory(&self, rows: usize) -> usize {
        let for_rows = (2 * Map::OWNER_MEMORY.max(size_of::<Mask>()) + 16) * rows;
        (self.positions / u64::from(STRIDE) + 1) as usize * size_of::<u32>() + for_rows + self.both
    }
}

/// The positions that a term needs for a set, in a stream of this length.
pub(super) fn least_positions(rest: &Rest, positions: u32) -> usize {
    (rest.origins.len() / ROWS_PER_POSITION).max(positions as usize / MOST_SETS).max(2)
}

struct Set {
    term: Term,
    rows: u32,
    block: Box<[u8]>,
}

pub(super) struct SetBuilder<'a> {
    rest: &'a Rest,
    map: &'a Map,
    /// For every [`STRIDE`] positions, the first cell that ends after the first of them.
    first_cells: Vec<u32>,
    /// For each term that a batch can have, a bit for each cell.
    marks: Vec<Vec<u64>>,
    /// Of the rows or slots, and after them of the origins.
    owners: Vec<Mask>,
    batch: Vec<Term>,
    /// The latest term, and its positions until they are enough for a set.
    term: Term,
    held: Vec<u32>,
    least: usize,
    sets: VecDeque<Set>,
    /// How many more bytes of sets it may hold.
    room: usize,
}

impl<'a> SetBuilder<'a> {
    /// A builder that may start with `room` bytes of sets. Without a map there are none.
    pub fn new(rest: &'a Rest, for_marks: Room, room: usize) -> Option<SetBuilder<'a>> {
        let (map, positions) = (rest.map.as_ref()?, for_marks.positions as u32);
        let mut first_cells = Vec::with_capacity((positions / STRIDE) as usize + 1);
        for (end, cell) in map.ends.iter().zip(0..) {
            first_cells.resize(end.div_ceil(STRIDE) as usize, cell);
        }
        let words = map.ends.len() / 64 + 1;
        let terms = for_marks.both.saturating_sub(map.memory()) / (words * size_of::<u64>());
        Some(SetBuilder {
            rest,
            map,
            first_cells,
            marks: vec![vec![0; words]; terms.clamp(64, 64 * LANES)],
            owners: vec![Mask::default(); rest.origins.len() + rest.origin_rows.len()],
            batch: Vec::new(),
            term: Term::default(),
            held: Vec::new(),
            least: least_positions(rest, positions),
            sets: VecDeque::new(),
            room,
        })
    }

    /// Lets the sets take memory that has come free.
    pub fn allow(&mut self, bytes: usize) {
        self.room = self.room.saturating_add(bytes);
    }

    /// Adds positions of a term. Terms come in order.
    #[inline]
    pub async fn push(&mut self, term: &Term, positions: &[u32]) -> Result<()> {
        if *term != self.term {
            self.term = *term;
            self.held.clear();
        }
        if self.held.len() < self.least {
            if self.held.len() + positions.len() < self.least {
                self.held.extend_from_slice(positions);
                return Ok(());
            }
            if self.batch.len() == self.marks.len() {
                self.end_batch().await?;
            }
            self.batch.push(*term);
            mark(self.map, &self.first_cells, &self.held, &mut self.marks[self.batch.len() - 1]);
            self.held.resize(self.least, 0);
        }
        mark(self.map, &self.first_cells, positions, &mut self.marks[self.batch.len() - 1]);
        Ok(())
    }

    /// Gives each owner the terms of its cells, and clears the marks.
    async fn hand_out(&mut self) -> Result<()> {
        let (mut pace, mut groups, mut open) = (Pace::default(), self.map.groups.iter(), Cells::new(0, &[]));
        for word in 0..self.map.ends.len().div_ceil(64) {
            let mut cells = [Mask::default(); 64];
            for (lane, marks) in self.marks[..self.batch.len()].chunks_mut(64).enumerate() {
                let square =
                    std::array::from_fn(|at| marks.get_mut(at).map_or(0, |own| std::mem::take(&mut own[word])));
                cells.iter_mut().zip(transposed(square)).for_each(|(cell, terms)| cell[lane] = terms);
            }
            let nanos = match self.rest.order {
                Some(_) => give_to_slots(&cells, (&mut open, &mut groups), &mut self.owners)?,
                None => give_to_rows(&cells, &mut groups, &mut self.owners)?,
            };
            pace.spent(2000 + nanos).await;
        }
        Ok(())
    }

    async fn end_batch(&mut self) -> Result<()> {
        self.hand_out().await?;
        let (Rest { origins, replaced, order, .. }, mut pace) = (self.rest, Pace::default());
        let (rows, of_origins) = self.owners.split_at_mut(origins.len());
        let set_len = rows.len().div_ceil(64) * size_of::<u64>();
        let (mut sets, mut block) = (vec![Bits::with_size(rows.len() as u32); 64], Vec::new());
        for (lane, terms) in self.batch.chunks(64).enumerate() {
            for (word, (rows, origins)) in rows.chunks(64).zip(origins.chunks(64)).enumerate() {
                let mut square = [0; 64];
                for (bits, (row, &origin)) in square.iter_mut().zip(rows.iter().zip(origins)) {
                    *bits = row[lane] | of_origins[origin as usize][lane];
                }
                sets.iter_mut().zip(transposed(square)).for_each(|(set, bits)| set.0[word] = bits);
                pace.spent(600).await;
            }
            for (term, set) in terms.iter().zip(&sets) {
                block.clear();
                encode_set(set, order.is_some(), &mut block);
                if let Some(room) = self.room.checked_sub(block.len() + 2 * size_of::<Set>()) {
                    let rows = set.count_outside(replaced) as u32;
                    self.sets.push_back(Set { term: *term, rows, block: block[..].into() });
                    self.room = room;
                }
                pace.spent(1000 + 5 * set_len).await;
            }
        }
        self.owners.fill(Mask::default());
        self.batch.clear();
        Ok(())
    }

    /// Once all terms were pushed, writes the sets of those before `end`, or all that are left.
    pub async fn write_until(&mut self, end: Option<&Term>, writer: &mut SegmentWriter<'_, impl Output>) -> Result<()> {
        if !self.batch.is_empty() {
            self.end_batch().await?;
        }
        let is_due = |set: &mut Set| end.is_none_or(|end| set.term.sort_key() < end.sort_key());
        while let Some(Set { term, rows, block }) = self.sets.pop_front_if(is_due) {
            writer.tables.add_set(&term, rows, &block);
            writer.spent(100 + block.len() / 4).await?;
        }
        Ok(())
    }
}

/// Gives the terms of the next cells of a map of slots to their owners. Returns about how many nanoseconds that took.
fn give_to_slots<'a>(
    cells: &[Mask],
    (open, groups): (&mut Cells<'a>, &mut impl Iterator<Item = (u32, &'a [u8])>),
    owners: &mut [Mask],
) -> Result<usize> {
    let mut nanos = 0;
    for terms in cells {
        while open.next_cell()?.is_none() {
            let Some((first, group)) = groups.next() else { return Ok(nanos) };
            *open = Cells::new(first, group);
        }
        open.shares(|share| match *terms == Mask::default() {
            true => Ok(()),
            false => share.runs(owners.len() as u32, |run| {
                nanos += 10 + run.len();
                owners[run.start as usize..run.end as usize].iter_mut().for_each(|own| *own = union(*terms, own));
            }),
        })?;
    }
    Ok(nanos)
}

/// The same for a map of rows.
fn give_to_rows<'a>(
    cells: &[Mask],
    groups: &mut impl Iterator<Item = (u32, &'a [u8])>,
    owners: &mut [Mask],
) -> Result<usize> {
    let mut nanos = 0;
    for (cells, (_, group)) in cells.as_chunks::<GROUP_CELLS>().0.iter().zip(groups) {
        Group::read(group)?.shares(|mut held, share| {
            let mut terms = Mask::default();
            while held != 0 {
                terms = union(terms, &cells[held.trailing_zeros() as usize]);
                held &= held - 1;
            }
            if terms != Mask::default() {
                share.owners().for_each(|at| owners[at as usize] = union(terms, &owners[at as usize]));
            }
        })?;
        nanos += 5 * group.len();
    }
    Ok(nanos)
}

/// Marks the cells of some positions.
fn mark(map: &Map, first_cells: &[u32], positions: &[u32], marks: &mut [u64]) {
    // So many ends are compared at once, which mostly leaves no branch to mispredict.
    const NEAR: usize = 4;
    // No cache holds the map, so many cells are fetched before any is used.
    let mut firsts = [0; 64];
    for positions in positions.chunks(firsts.len()) {
        for (first, &position) in firsts.iter_mut().zip(positions) {
            *first = first_cells.get((position / STRIDE) as usize).map_or(map.ends.len(), |&first| first as usize);
            prefetch(&map.ends, *first);
            prefetch(&map.starts, *first);
        }
        for (&first, &position) in firsts.iter().zip(positions) {
            let ends = &map.ends[first..];
            let passed = match ends.first_chunk::<NEAR>() {
                Some(near) if near[NEAR - 1] > position => near.iter().map(|&end| u32::from(end <= position)).sum(),
                _ => ends.iter().take_while(|&&end| end <= position).count() as u32,
            };
            let cell = first + passed as usize;
            marks[cell / 64] |= u64::from(map.starts.get(cell).is_some_and(|&start| start <= position)) << (cell % 64);
        }
    }
}

#[inline(always)]
fn union(a: Mask, b: &Mask) -> Mask {
    std::array::from_fn(|lane| a[lane] | b[lane])
}
