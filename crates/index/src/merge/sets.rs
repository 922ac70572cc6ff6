//! Makes the sets of rows of frequent terms, as their lists go by in the terms pass.
//!
//! Following one list through the holders takes a pass over all of them, so terms are followed a batch at a time, each
//! in one bit of a mask. The ends of all runs cut the stream into *stretches*. A term marks the stretches that it is in,
//! a run has the terms of its stretches, and a row has those of its runs.

use std::ops::Range;

use super::tables::Rest;
use crate::budget::Pace;
use crate::codec::{compress, corrupt};
use crate::prefetch::prefetch;
use crate::segment::{HolderWriter, SegmentWriter};
use crate::term::Term;
use crate::{Output, Result};

const LANES: usize = 2;
/// One bit for each term of a batch.
type Mask = [u64; LANES];

/// A term gets a set if it has a position for every so many rows. Rarer ones are quick to look up in the holders.
const ROWS_PER_POSITION: usize = 64;
/// And it must have one in so many of all positions, which bounds the number of sets when spans are few and large.
const MOST_SETS: usize = 1 << 18;
/// The masks may take so many times the length of the holders. An entry of five bytes or more adds at most two stretches.
const MASK_ROOM: usize = (2 * size_of::<Mask>()).div_ceil(5);
/// Runs that overlap without sharing their starts could make a batch take quadratic time. They may cover each stretch
/// this many times on average.
const MOST_OVERLAP: usize = 64;
const LEVEL: i32 = 1;

/// The memory that it needs apart from the sets, for a stream of this length, and holders of this one.
pub(super) fn memory(positions: u64, rows: usize, holders: usize) -> usize {
    (positions as usize / 32 + 1) * size_of::<Cell>() + 16 * rows + mask_room(rows, holders)
}

fn mask_room(rows: usize, holders: usize) -> usize {
    MASK_ROOM * holders + 2 * size_of::<Mask>() * rows
}

/// Of 32 positions, a bit for each at which a stretch starts, and how many start before them.
#[derive(Clone, Copy, Default)]
struct Cell {
    starts: u32,
    before: u32,
}

/// Numbers the stretches.
struct Cuts(Vec<Cell>);

impl Cuts {
    #[inline(always)]
    fn stretch(&self, position: u32) -> usize {
        // Only damaged inputs have positions past the end.
        let Cell { starts, before } = self.0[(position as usize / 32).min(self.0.len() - 1)];
        (before + (starts << (31 - position % 32)).count_ones()) as usize
    }
}

struct Set {
    term: Term,
    rows: u32,
    block: Box<[u8]>,
}

pub(super) struct SetBuilder<'a> {
    holders: &'a HolderWriter,
    /// The origin of each row.
    origins: &'a [u32],
    cuts: Cuts,
    stretches: Vec<Mask>,
    /// Of the rows, and after them of the origins.
    owners: Vec<Mask>,
    batch: Vec<Term>,
    /// The latest term, and its positions until they are enough for a set.
    term: Term,
    held: Vec<u32>,
    least: usize,
    sets: Vec<Set>,
    /// How many more bytes of sets it may hold.
    room: usize,
}

impl<'a> SetBuilder<'a> {
    /// A builder for a stream of this length, which may start with `room` bytes of sets. It is `None` if it would take more than
    /// [`memory`] allows for holders of `holders_len`, or too long.
    pub async fn new(
        rest: &'a Rest,
        positions: u32,
        holders_len: usize,
        room: usize,
    ) -> Result<Option<SetBuilder<'a>>> {
        let (holders, origins) = (&rest.holders, &rest.origins[..]);
        let (mut cells, mut pace) = (vec![Cell::default(); positions as usize / 32 + 1], Pace::default());
        for entry in holders.entries() {
            let entry = entry?;
            if entry.end() > positions {
                return Err(corrupt("a run is outside the text"));
            }
            [entry.start, entry.end()].into_iter().for_each(|cut| cells[cut as usize / 32].starts |= 1 << (cut % 32));
            pace.spent(20).await;
        }
        let mut cuts = 0;
        for cells in cells.chunks_mut(1 << 16) {
            for cell in &mut *cells {
                (cell.before, cuts) = (cuts, cuts + cell.starts.count_ones());
            }
            pace.spent(2 * cells.len()).await;
        }
        let owners = origins.len() + rest.origin_rows.len();
        let (stretches, cuts) = (cuts as usize + 1, Cuts(cells));
        if (stretches + owners) * size_of::<Mask>() > mask_room(origins.len(), holders_len) {
            return Ok(None);
        }
        let (mut covered, mut last) = (0, 0..0);
        for entry in holders.entries() {
            let entry = entry?;
            covered += unseen(&mut last, cuts.stretch(entry.start)..cuts.stretch(entry.end())).0.len();
            pace.spent(20).await;
        }
        Ok((covered <= MOST_OVERLAP * stretches).then(|| SetBuilder {
            holders,
            origins,
            cuts,
            stretches: vec![Mask::default(); stretches],
            owners: vec![Mask::default(); owners],
            batch: Vec::new(),
            term: Term::default(),
            held: Vec::new(),
            least: (origins.len() / ROWS_PER_POSITION).max(positions as usize / MOST_SETS).max(2),
            sets: Vec::new(),
            room,
        }))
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
            if self.batch.len() == 64 * LANES {
                self.end_batch().await?;
            }
            self.batch.push(*term);
            mark(&self.cuts, &self.held, self.batch.len() - 1, &mut self.stretches);
            self.held.resize(self.least, 0);
        }
        mark(&self.cuts, positions, self.batch.len() - 1, &mut self.stretches);
        Ok(())
    }

    async fn end_batch(&mut self) -> Result<()> {
        let (mut pace, mut last, mut terms) = (Pace::default(), 0..0, Mask::default());
        for entry in self.holders.entries() {
            let entry = entry?;
            let (more, goes_on) = unseen(&mut last, self.cuts.stretch(entry.start)..self.cuts.stretch(entry.end()));
            let mut nanos = 20 + more.len();
            terms = self.stretches[more].iter().fold(if goes_on { terms } else { Mask::default() }, union);
            for owner in entry.owners().take_while(|_| terms != Mask::default()) {
                let owner = &mut self.owners[owner as usize];
                (*owner, nanos) = (union(terms, owner), nanos + 5);
            }
            pace.spent(nanos).await;
        }
        for stretches in self.stretches.chunks_mut(1 << 16) {
            stretches.fill(Mask::default());
            pace.spent(4 * stretches.len()).await;
        }

        let (rows, of_origins) = self.owners.split_at_mut(self.origins.len());
        let set_len = rows.len().div_ceil(64) * size_of::<u64>();
        let (mut bitmaps, mut block) = (vec![0; 64 * set_len], Vec::new());
        for (lane, terms) in self.batch.chunks(64).enumerate() {
            for (word, (rows, origins)) in rows.chunks(64).zip(self.origins.chunks(64)).enumerate() {
                let mut square = [0; 64];
                for (bits, (row, &origin)) in square.iter_mut().zip(rows.iter().zip(origins)) {
                    *bits = row[lane] | of_origins[origin as usize][lane];
                }
                for (bitmap, bits) in bitmaps.chunks_exact_mut(set_len).zip(transposed(square)) {
                    bitmap.as_chunks_mut().0[word] = bits.to_le_bytes();
                }
                pace.spent(600).await;
            }
            for (term, bitmap) in terms.iter().zip(bitmaps.chunks_exact(set_len)) {
                block.clear();
                compress(bitmap, LEVEL, &mut block);
                if let Some(room) = self.room.checked_sub(block.len() + 2 * size_of::<Set>()) {
                    let rows = bitmap.as_chunks().0.iter().map(|&word| u64::from_le_bytes(word).count_ones()).sum();
                    self.sets.push(Set { term: *term, rows, block: block[..].into() });
                    self.room = room;
                }
                pace.spent(1000 + 5 * set_len).await;
            }
        }
        self.owners.fill(Mask::default());
        self.batch.clear();
        Ok(())
    }

    /// Writes the table.
    pub async fn finish(mut self, writer: &mut SegmentWriter<'_, impl Output>) -> Result<()> {
        self.end_batch().await?;
        for Set { term, rows, block } in self.sets {
            writer.tables.add_set(&term, rows, &block);
            writer.spent(100 + block.len() / 4).await?;
        }
        Ok(())
    }
}

/// The stretches of a run that the `last` one did not have, and whether it has all of that one's. A conversation's runs
/// start together and grow, so each adds little.
fn unseen(last: &mut Range<usize>, run: Range<usize>) -> (Range<usize>, bool) {
    let last = std::mem::replace(last, run.clone());
    if last.start == run.start && last.end <= run.end { (last.end..run.end, true) } else { (run, false) }
}

fn mark(cuts: &Cuts, positions: &[u32], term: usize, stretches: &mut [Mask]) {
    // Nearly every position misses the CPU's cache twice, so many are fetched before any is used.
    let mut found = [0; 256];
    for positions in positions.chunks(found.len()) {
        positions.iter().for_each(|&position| prefetch(&cuts.0, position as usize / 32));
        for (stretch, &position) in found.iter_mut().zip(positions) {
            *stretch = cuts.stretch(position);
            prefetch(stretches, *stretch);
        }
        found[..positions.len()].iter().for_each(|&stretch| stretches[stretch][term / 64] |= 1 << (term % 64));
    }
}

#[inline(always)]
fn union(a: Mask, b: &Mask) -> Mask {
    std::array::from_fn(|lane| a[lane] | b[lane])
}

/// Bit `j` of word `i` becomes bit `i` of word `j`, by swapping ever smaller squares.
fn transposed(mut words: [u64; 64]) -> [u64; 64] {
    let mut low_halves = u64::MAX;
    for size in [32, 16, 8, 4, 2, 1] {
        low_halves ^= low_halves << size;
        for both in words.chunks_exact_mut(2 * size) {
            let (upper, lower) = both.split_at_mut(size);
            for (upper, lower) in upper.iter_mut().zip(lower) {
                let differ = (*upper >> size ^ *lower) & low_halves;
                (*upper, *lower) = (*upper ^ differ << size, *lower ^ differ);
            }
        }
    }
    words
}
