//! The row map of a large segment, which takes a position to the rows and origins that hold it in any field.
//!
//! It says less than the holders, so it is mostly smaller, and it is searched without being decompressed. That is all that most
//! searches need. The stream is cut into *cells* wherever the owners change, and 32 cells make a *group*.
//!
//! ```text
//! block = grid of (a group's first position, where its bytes end)  group*
//! group = cell*32  least owner:varint  share*
//! cell  = (8 * length + the gap before it):2
//! share = cells:4, a bit for each  owners:bytes, as varint deltas from the least on
//! ```
//!
//! A *share* lists the owners that hold just the same cells of a group. Owners are numbered as in the holders. Empty cells bridge long gaps.

use std::ops::Range;

use bytes::Bytes;

use super::grid::{Grid, partition_point, write_grid};
use super::holders::owners_after;
use super::{SegmentReader, Table, Tables};
use crate::codec::{Cursor, corrupt, put_bytes, put_varint};
use crate::threshold::Threshold;
use crate::{Io, Result};

pub(crate) const GROUP_CELLS: usize = u32::BITS as usize;
/// A block closes once its groups take this much.
pub(crate) const BLOCK: Threshold = Threshold::new(4 << 10, 90);
pub(crate) const LONGEST_GAP: u32 = 7;
pub(crate) const LONGEST_CELL: u32 = u16::MAX as u32 / (LONGEST_GAP + 1);

/// Appends a group. Each owner comes after the cells that it holds, and those pairs are sorted.
pub(crate) fn write_group(cells: [Range<u32>; GROUP_CELLS], held: &[(u32, u32)], out: &mut Vec<u8>) {
    let mut position = cells[0].start;
    for cell in cells {
        let gap = cell.start - std::mem::replace(&mut position, cell.end);
        out.extend_from_slice(&(((LONGEST_GAP + 1) * cell.len() as u32 + gap) as u16).to_le_bytes());
    }
    let (least, mut owners) = (held.iter().map(|&(_, owner)| owner).min().unwrap_or(0), Vec::new());
    put_varint(out, least);
    for share in held.chunk_by(|a, b| a.0 == b.0) {
        let mut before = least;
        owners.clear();
        share.iter().for_each(|&(_, owner)| put_varint(&mut owners, owner - std::mem::replace(&mut before, owner)));
        out.extend_from_slice(&share[0].0.to_le_bytes());
        put_bytes(out, &owners);
    }
}

/// A group, opened.
pub(crate) struct Group<'a> {
    cells: [u8; 2 * GROUP_CELLS],
    least: u32,
    shares: Cursor<'a>,
}

impl<'a> Group<'a> {
    #[inline]
    pub fn read(bytes: &'a [u8]) -> Result<Group<'a>> {
        let mut rest = Cursor(bytes);
        Ok(Group { cells: rest.array()?, least: rest.u32()?, shares: rest })
    }

    /// Where each cell starts and ends, from the group's first position. A group is far shorter than two to the 31, and
    /// signed numbers compare in SIMD lanes.
    #[inline]
    fn bounds(&self) -> [[i32; GROUP_CELLS]; 2] {
        let (mut starts, mut ends, mut end) = ([0; GROUP_CELLS], [0; GROUP_CELLS], 0);
        for (at, cell) in self.cells.as_chunks().0.iter().map(|&cell| u32::from(u16::from_le_bytes(cell))).enumerate() {
            starts[at] = end + (cell % (LONGEST_GAP + 1)) as i32;
            end = starts[at] + (cell / (LONGEST_GAP + 1)) as i32;
            ends[at] = end;
        }
        [starts, ends]
    }

    /// Calls `each` with the cells and the owners of each share.
    #[inline]
    pub fn shares(mut self, mut each: impl FnMut(u32, Share<'a>)) -> Result<()> {
        while !self.shares.is_empty() {
            let cells = u32::from_le_bytes(self.shares.array()?);
            each(cells, Share { least: self.least, deltas: self.shares.bytes()? });
        }
        Ok(())
    }
}

/// A bit for each cell that has one of some positions, if their group starts at `first`.
#[inline]
fn cells_of([starts, ends]: &[[i32; GROUP_CELLS]; 2], first: u32, positions: &[u32]) -> u32 {
    let offsets = positions.iter().map(|position| position.wrapping_sub(first).min(i32::MAX as u32) as i32);
    offsets.fold(0, |cells, offset| {
        let cell = ends.iter().map(|&end| u32::from(end <= offset)).sum::<u32>();
        cells | u32::from(starts[cell as usize % GROUP_CELLS] <= offset).unbounded_shl(cell)
    })
}

/// The sorted positions that were looked up in a group, and where a share's first cell with one of them starts.
pub(super) struct Held<'a>(&'a [u32], u32);

impl Held<'_> {
    /// The first of them that the share's owners hold. It may be in a lead.
    #[inline]
    pub fn first(&self) -> u32 {
        self.0.get(before(self.0, self.1)).copied().unwrap_or(self.1)
    }
}

pub(crate) struct Share<'a> {
    least: u32,
    deltas: &'a [u8],
}

impl Share<'_> {
    #[inline]
    pub fn owners(&self) -> impl Iterator<Item = u32> {
        owners_after(self.least, self.deltas)
    }
}

impl Tables {
    /// Adds a block of groups, each after its first position.
    pub fn add_groups(&mut self, groups: &[(u32, &[u8])]) {
        let mut end = 0;
        let grid = Vec::from_iter(groups.iter().map(|(position, bytes)| {
            end += bytes.len() as u64;
            [u64::from(*position), end]
        }));
        self.add(Table::RowMap, groups[0].0, [0, 0], |out| {
            write_grid(&grid, out);
            groups.iter().for_each(|(_, bytes)| out.extend_from_slice(bytes));
        });
    }
}

impl<I: Io> SegmentReader<'_, I> {
    pub(super) fn has_row_map(&self) -> bool {
        self.footer.index(Table::RowMap).blocks() > 0
    }

    /// The blocks that have some sorted positions.
    pub(super) fn map_blocks(&self, positions: &[u32]) -> Vec<u32> {
        let index = self.footer.index(Table::RowMap);
        let (mut blocks, mut rest, mut block) = (Vec::new(), positions, 0);
        while let Some(&position) = rest.first() {
            block = last_from(block..index.blocks(), |block| index.key(block) <= position);
            blocks.push(block);
            rest = &rest[before(rest, index.keys(block, u32::MAX).end).max(1)..];
        }
        blocks
    }

    /// Calls `each` with every share that holds one of those. An owner comes once for each group.
    pub(super) async fn visit_shares(
        &self,
        mut positions: &[u32],
        mut each: impl FnMut(Share, Held) + Send,
    ) -> Result<()> {
        let (index, blocks) = (self.footer.index(Table::RowMap), self.map_blocks(positions));
        let open = |block, bytes: &Bytes| {
            let mut here =
                positions.split_off(..before(positions, index.keys(block, u32::MAX).end)).unwrap_or_default();
            let mut groups = Cursor(bytes);
            let grid = Grid::<2>::read(bytes, &mut groups)?;
            let (first_of, end_of) = (|at| grid.get(bytes, at, 0) as u32, |at| grid.get(bytes, at, 1) as usize);
            let (mut nanos, mut at) = (0, 0);
            while let Some(&position) = here.first() {
                at = last_from(at..grid.rows(), |at| first_of(at) <= position);
                let stored = groups.0.get(at.checked_sub(1).map_or(0, end_of)..end_of(at));
                let stored = stored.ok_or_else(|| corrupt("a group is outside its block"))?;
                let count = if at + 1 < grid.rows() { before(here, first_of(at + 1)).max(1) } else { here.len() };
                let group = Group::read(stored)?;
                let (inside, bounds) = (here.split_off(..count).unwrap_or_default(), group.bounds());
                let hit = cells_of(&bounds, first_of(at), inside);
                group.shares(|cells, share| {
                    if cells & hit != 0 {
                        let start = bounds[0][(cells & hit).trailing_zeros() as usize % GROUP_CELLS];
                        each(share, Held(inside, first_of(at).wrapping_add_signed(start)));
                    }
                })?;
                nanos += stored.len() + 10 * count;
            }
            Ok(nanos)
        };
        self.visit_paced(Table::RowMap, &blocks, open).await
    }
}

/// How many sorted positions are before `end`. Mostly they are few.
#[inline]
fn before(positions: &[u32], end: u32) -> usize {
    const NEAR: usize = 8;
    match positions.first_chunk::<NEAR>() {
        Some(near) if near[NEAR - 1] >= end => near.iter().filter(|&&position| position < end).count(),
        _ => positions.partition_point(|&position| position < end),
    }
}

/// The last of some numbers that is `reached`, or else the first. Mostly it is one of the first few.
#[inline]
fn last_from(Range { mut start, end }: Range<u32>, reached: impl Fn(u32) -> bool) -> u32 {
    let mut step = 1;
    while start + step < end && reached(start + step) {
        (start, step) = (start + step, 2 * step);
    }
    start + partition_point(step.min(end - start).saturating_sub(1), |more| reached(start + more + 1))
}
