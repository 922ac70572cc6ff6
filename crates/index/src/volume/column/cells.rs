//! A segment's map, opened whole, so that lists become sets quickly.
//!
//! The sets of a key are *planes* of one bitmap: first who holds it anywhere, and then who does in each [side](super::sides).

use std::ops::Range;

use foldhash::HashMap;

use super::owners::Owners;
use super::sides::Sides;
use crate::budget::{Claim, Pace};
use crate::codec::corrupt;
use crate::prefetch::prefetch;
use crate::search::{Bits, Opened};
use crate::segment::{SegmentReader, Slotted};
use crate::term::coalesce;
use crate::{Io, Result};

/// One position in so many has its cell noted.
const STRIDE: u32 = 256;
/// How many positions are looked up together. Each step misses the CPU's cache, so all are fetched before any is used.
const BATCH: usize = 64;
/// A position's cell is mostly one of so many from the noted one on, and has at most so many runs.
const NEAR: usize = 3;
const COPIED: usize = 8;
/// So many classes have their sides remembered.
const MOST_CLASSES: usize = 1 << 14;

/// Positions with the same owners, where the runs of those start, and where those of the first plane end.
#[derive(Clone, Copy)]
struct Cell {
    start: u32,
    end: u32,
    runs: u32,
    plain: u32,
}

pub(super) struct Cells<'a, I: Io> {
    pub io: &'a I,
    /// The last [`NEAR`] are past all positions, and the last [`COPIED`] runs are of none.
    cells: Vec<Cell>,
    runs: Vec<Range<u32>>,
    /// For every [`STRIDE`]th position, the first cell that ends after it.
    firsts: Vec<u32>,
    slots: u32,
    /// The runs of slots that have each origin.
    heirs: Vec<Vec<Range<u32>>>,
    /// The words of one plane.
    width: usize,
    planes: Bits,
    _claim: Claim<'a, I>,
}

impl<'a, I: Io> Cells<'a, I> {
    pub async fn read(
        (reader, slotted): (&SegmentReader<'a, I>, Slotted<'_, I>),
        owners: &Owners<'_, I>,
        sides: &Sides,
    ) -> Result<Self> {
        let (positions, slots) = (reader.positions(), reader.rows());
        let plane = (slots + owners.slots.len() as u32 + 1).next_multiple_of(64);
        let planes = plane * (1 + sides.tiers.len() as u32);
        let for_heirs = 8 * slots as usize + 32 * owners.slots.len();
        let mut claim = Claim::new(reader.io, positions as usize / 32 + for_heirs + planes as usize / 8)?;
        let (mut cells, mut runs, mut own, mut known) =
            (Vec::<Cell>::new(), Vec::new(), Vec::new(), HashMap::default());
        let planes_of = |fields: [u32; 4]| {
            (known.len() == MOST_CLASSES).then(|| known.clear());
            *known.entry(fields).or_insert_with(|| sides.of(&fields) << 1 | 1)
        };
        let add = |cell: Range<u32>, held: &[(u32, Range<u32>)]| {
            own.clear();
            for (mut planes, run) in held.iter().cloned() {
                claim.reserve(&mut own, planes.count_ones() as usize)?;
                while planes != 0 {
                    let first = planes.trailing_zeros() * plane;
                    own.push(first + run.start..first + run.end);
                    planes &= planes - 1;
                }
            }
            coalesce(&mut own, 0);
            match cells.last_mut() {
                Some(last) if last.end > cell.start || cell.end > positions => return Err(corrupt("cells overlap")),
                Some(last) if last.end == cell.start && runs[last.runs as usize..] == own => last.end = cell.end,
                _ => {
                    claim.reserve(&mut cells, 1 + NEAR)?;
                    claim.reserve(&mut runs, own.len() + COPIED)?;
                    let (first, plain) = (runs.len() as u32, own.partition_point(|run| run.start < plane) as u32);
                    cells.push(Cell { start: cell.start, end: cell.end, runs: first, plain: first + plain });
                    runs.extend_from_slice(&own);
                }
            }
            Ok(())
        };
        slotted.visit_cells(std::slice::from_ref(&(0..positions)), planes_of, add).await?;
        cells
            .extend([Cell { start: u32::MAX, end: u32::MAX, runs: runs.len() as u32, plain: runs.len() as u32 }; NEAR]);
        runs.resize(runs.len() + COPIED, 0..0);
        let mut firsts = Vec::with_capacity(positions.div_ceil(STRIDE) as usize);
        for (cell, number) in cells.iter().zip(0..) {
            firsts.resize(cell.end.min(positions).div_ceil(STRIDE) as usize, number);
        }
        let (heirs, width, planes) = (owners.slots.clone(), plane as usize / 64, Bits::with_size(planes + 1));
        Ok(Cells { io: reader.io, cells, runs, firsts, slots, heirs, width, planes, _claim: claim })
    }

    /// Each cell's positions, and the runs of its owners.
    pub fn iter(&self) -> impl Iterator<Item = (Range<u32>, &[Range<u32>])> {
        let own = self.cells[..self.cells.len() - NEAR].iter();
        own.map(|cell| (cell.start..cell.end, &self.runs[cell.runs as usize..cell.plain as usize]))
    }

    /// Finds who holds one of some sorted positions, anywhere and perhaps in each side. Each of those planes must then be [taken](Self::take).
    pub async fn mark(&mut self, positions: &[u32], has_sides: bool, pace: &mut Pace) {
        let mut done = usize::MAX;
        for positions in positions.chunks(BATCH) {
            pace.spent(self.mark_batch(positions, has_sides, &mut done)).await;
        }
    }

    /// Moves a plane's slots, and those of its origins, to a set.
    pub async fn take(&mut self, plane: usize, set: &mut Bits, pace: &mut Pace) {
        let own = &mut self.planes.0[plane * self.width..][..self.width];
        set.0.clear();
        set.0.extend_from_slice(own);
        own.fill(0);
        for origin in set.some_from(self.slots, usize::MAX) {
            let heirs = &self.heirs[(origin - self.slots) as usize];
            heirs.iter().for_each(|run| set.fill(run.clone()));
            pace.spent(5 * heirs.len()).await;
        }
        set.cut(self.slots);
    }

    /// Empties a plane, and says how many slots it had.
    pub async fn count(&mut self, plane: usize, scratch: &mut Bits, pace: &mut Pace) -> usize {
        let (first, end) = ((64 * plane * self.width) as u32, (64 * (plane + 1) * self.width) as u32);
        if self.planes.has_any_in(first + self.slots..end) {
            self.take(plane, scratch, pace).await;
            return scratch.count();
        }
        let count = self.planes.count_in(first..end);
        (count > 0).then(|| self.planes.0[plane * self.width..][..self.width].fill(0));
        count
    }

    /// Adds the owners of a batch, unless they are those of the cell that was `done` last. Returns about how many nanoseconds that took.
    fn mark_batch(&mut self, positions: &[u32], has_sides: bool, done: &mut usize) -> usize {
        let (mut found, mut count, cells) = ([0; BATCH], 0, &self.cells[..]);
        positions.iter().for_each(|&position| prefetch(&self.firsts, (position / STRIDE) as usize));
        for (cell, &position) in found.iter_mut().zip(positions) {
            *cell = self.firsts[(position / STRIDE) as usize] as usize;
            prefetch(cells, *cell);
            prefetch(cells, *cell + NEAR);
        }
        for (at, &position) in positions.iter().enumerate() {
            let is_before = |cell: &&Cell| cell.end <= position;
            let mut cell = found[at] + cells[found[at]..][..NEAR].iter().filter(is_before).count();
            if cells[cell].end <= position {
                cell += cells[cell..].iter().take_while(is_before).count();
            }
            prefetch(&self.runs, cells[cell].runs as usize);
            prefetch(&self.runs, cells[cell].runs as usize + COPIED - 1);
            found[count] = cell;
            let is_new = (cell != *done) & (cells[cell].start <= position);
            (*done, count) = (if is_new { cell } else { *done }, count + usize::from(is_new));
        }
        // A loop over each cell's runs would be mispredicted at its end, so they are first laid end to end.
        let (mut laid, mut len, mut nanos) = ([[0; 2]; COPIED * BATCH], 0, 8 * positions.len());
        for &cell in &found[..count] {
            let first = cells[cell].runs as usize;
            let own = if has_sides { cells[cell + 1].runs } else { cells[cell].plain } as usize - first;
            let copied = self.runs[first..][..COPIED].iter().map(|run| [run.start, run.end]);
            laid[len..][..COPIED].iter_mut().zip(copied).for_each(|(to, run)| *to = run);
            len += own.min(COPIED);
            if own > COPIED {
                nanos += self.runs[first + COPIED..first + own]
                    .iter()
                    .map(|run| fill(&mut self.planes, run.clone()))
                    .sum::<usize>();
            }
        }
        nanos + laid[..len].iter().map(|&[start, end]| fill(&mut self.planes, start..end)).sum::<usize>()
    }
}

/// Adds a run, which mostly takes no branch. The planes have a word to spare. Returns about how many nanoseconds that took.
#[inline(always)]
fn fill(planes: &mut Bits, run: Range<u32>) -> usize {
    let (len, word, shift) = (run.end - run.start, run.start as usize / 64, run.start % 64);
    if len > 64 {
        planes.fill(run);
        return 10 + len as usize / 128;
    }
    let (bits, words) = (u64::MAX >> (64 - len), &mut planes.0[word..word + 2]);
    words[0] |= bits << shift;
    words[1] |= bits >> 1 >> (63 - shift);
    2
}
