//! A segment's map, opened whole, so that lists become sets quickly.

use std::ops::Range;

use super::owners::Owners;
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

/// Positions with the same owners, and where the runs of those start.
#[derive(Clone, Copy)]
struct Cell {
    start: u32,
    end: u32,
    runs: u32,
}

pub(super) struct Cells<'a, I: Io> {
    pub io: &'a I,
    /// The last is past all positions.
    cells: Vec<Cell>,
    runs: Vec<Range<u32>>,
    /// For every [`STRIDE`]th position, the first cell that ends after it.
    firsts: Vec<u32>,
    slots: u32,
    /// The runs of slots that have each origin.
    heirs: Vec<Vec<Range<u32>>>,
    _claim: Claim<'a, I>,
}

impl<'a, I: Io> Cells<'a, I> {
    pub async fn read(reader: &SegmentReader<'a, I>, slotted: Slotted<'_, I>, owners: &Owners<'_, I>) -> Result<Self> {
        let (positions, slots) = (reader.positions(), reader.rows());
        let mut claim = Claim::new(reader.io, positions as usize / 32 + 8 * slots as usize + 32 * owners.slots.len())?;
        let (mut cells, mut runs, mut own) = (Vec::<Cell>::new(), Vec::new(), Vec::new());
        let add = |cell: Range<u32>, held: &[Range<u32>]| {
            own.clear();
            own.extend_from_slice(held);
            coalesce(&mut own, 0);
            match cells.last_mut() {
                Some(last) if last.end > cell.start || cell.end > positions => return Err(corrupt("cells overlap")),
                Some(last) if last.end == cell.start && runs[last.runs as usize..] == own => last.end = cell.end,
                _ => {
                    claim.reserve(&mut cells, 2)?;
                    claim.reserve(&mut runs, own.len())?;
                    cells.push(Cell { start: cell.start, end: cell.end, runs: runs.len() as u32 });
                    runs.extend_from_slice(&own);
                }
            }
            Ok(())
        };
        slotted.visit_cells(std::slice::from_ref(&(0..positions)), add).await?;
        cells.push(Cell { start: u32::MAX, end: u32::MAX, runs: runs.len() as u32 });
        let mut firsts = Vec::with_capacity(positions.div_ceil(STRIDE) as usize);
        for (cell, number) in cells.iter().zip(0..) {
            firsts.resize(cell.end.min(positions).div_ceil(STRIDE) as usize, number);
        }
        Ok(Cells { io: reader.io, cells, runs, firsts, slots, heirs: owners.slots.clone(), _claim: claim })
    }

    #[inline]
    fn runs_of(&self, cell: usize) -> &[Range<u32>] {
        &self.runs[self.cells[cell].runs as usize..self.cells[cell + 1].runs as usize]
    }

    /// Each cell's positions, and the runs of its owners.
    pub fn iter(&self) -> impl Iterator<Item = (Range<u32>, &[Range<u32>])> {
        (0..self.cells.len() - 1).map(|at| (self.cells[at].start..self.cells[at].end, self.runs_of(at)))
    }

    /// The slots that hold one of some sorted positions, or whose origins do.
    pub async fn slots(&self, positions: &[u32], pace: &mut Pace) -> Bits {
        let (mut owners, mut done) = (Bits::with_size(self.slots + self.heirs.len() as u32), usize::MAX);
        for positions in positions.chunks(BATCH) {
            pace.spent(self.mark(positions, &mut done, &mut owners)).await;
        }
        for origin in owners.some_from(self.slots, usize::MAX) {
            let heirs = &self.heirs[(origin - self.slots) as usize];
            heirs.iter().for_each(|run| owners.fill(run.clone()));
            pace.spent(5 * heirs.len()).await;
        }
        owners.cut(self.slots);
        owners
    }

    /// Adds the owners of a batch, unless they are those of the cell that was `done` last. Returns about how many nanoseconds that took.
    fn mark(&self, positions: &[u32], done: &mut usize, owners: &mut Bits) -> usize {
        let (mut found, mut count, mut runs) = ([0; BATCH], 0, 0);
        positions.iter().for_each(|&position| prefetch(&self.firsts, (position / STRIDE) as usize));
        for (cell, &position) in found.iter_mut().zip(positions) {
            *cell = self.firsts[(position / STRIDE) as usize] as usize;
            prefetch(&self.cells, *cell);
        }
        for (at, &position) in positions.iter().enumerate() {
            let cell = found[at] + self.cells[found[at]..].iter().take_while(|cell| cell.end <= position).count();
            if cell != *done && self.cells[cell].start <= position {
                (found[count], *done, count) = (cell, cell, count + 1);
                prefetch(&self.runs, self.cells[cell].runs as usize);
            }
        }
        for run in found[..count].iter().flat_map(|&cell| self.runs_of(cell)) {
            owners.fill(run.clone());
            runs += 1 + run.len() / 512;
        }
        8 * positions.len() + 4 * runs
    }
}
