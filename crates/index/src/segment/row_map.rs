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
//! A segment with slots has the same blocks, with [other groups](super::slots::map).

use std::ops::Range;

use bytes::Bytes;

use super::grid::{Grid, partition_point, write_grid};
use super::holders::owners_after;
use super::{SegmentReader, SegmentWriter, Table};
use crate::budget::Pace;
use crate::codec::{Cursor, corrupt, put_bytes, put_varint};
use crate::prefetch::prefetch_all;
use crate::threshold::Threshold;
use crate::{Io, Output, Result, Reuse};

pub(crate) const GROUP_CELLS: usize = u32::BITS as usize;
/// A block closes once its groups take this much.
const BLOCK: Threshold = Threshold::new(4 << 10, 90);
/// How many blocks are searched together if the map is in one piece, and about how long the grid of one is.
const BATCH: usize = 8;
const GRID: usize = 256;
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

/// A map's groups, in memory.
#[derive(Default)]
pub(crate) struct Groups {
    /// The open group goes on to their end.
    pub bytes: Vec<u8>,
    /// Each group's first position, and where its bytes start.
    starts: Vec<(u32, u32)>,
}

impl Groups {
    pub fn len(&self) -> usize {
        self.starts.len()
    }

    pub fn is_empty(&self) -> bool {
        self.starts.is_empty()
    }

    pub fn memory(&self) -> usize {
        self.bytes.len() + size_of_val(&self.starts[..])
    }

    /// Begins one at this position.
    pub fn open(&mut self, first: u32) {
        self.starts.push((first, self.bytes.len() as u32));
    }

    /// Each one's first position and bytes.
    pub fn iter(&self) -> impl Iterator<Item = (u32, &[u8])> {
        let ends = self.starts.iter().skip(1).map(|&(_, start)| start as usize).chain([self.bytes.len()]);
        self.starts.iter().zip(ends).map(|(&(first, start), end)| (first, &self.bytes[start as usize..end]))
    }

    /// Writes the table.
    pub async fn write(&self, writer: &mut SegmentWriter<'_, impl Output>) -> Result<()> {
        let (mut groups, mut grid, mut written, mut len) = (self.iter().peekable(), Vec::new(), 0, 0);
        while let Some((first, bytes)) = groups.next() {
            len += bytes.len();
            grid.push([first.into(), len as u64]);
            if groups.peek().is_none_or(|(_, next)| len + next.len() > BLOCK.get()) {
                writer.tables.add(Table::RowMap, grid[0][0] as u32, [0, 0], |out| {
                    write_grid(&grid, out);
                    out.extend_from_slice(&self.bytes[written..][..len]);
                });
                grid.clear();
                written += len;
                writer.spent(std::mem::take(&mut len)).await?;
            }
        }
        Ok(())
    }
}

/// A block, opened.
pub(super) struct Block<'a> {
    bytes: &'a [u8],
    grid: Grid<2>,
    groups: &'a [u8],
}

impl<'a> Block<'a> {
    #[inline]
    pub fn read(bytes: &'a [u8]) -> Result<Block<'a>> {
        let mut rest = Cursor(bytes);
        Ok(Block { bytes, grid: Grid::read(bytes, &mut rest)?, groups: rest.0 })
    }

    #[inline]
    pub fn groups(&self) -> u32 {
        self.grid.rows()
    }

    /// A group's first position.
    #[inline]
    pub fn first_of(&self, at: u32) -> u32 {
        self.grid.get(self.bytes, at, 0) as u32
    }

    #[inline]
    pub fn group(&self, at: u32) -> Result<&'a [u8]> {
        let end_of = |at| self.grid.get(self.bytes, at, 1) as usize;
        self.groups
            .get(at.checked_sub(1).map_or(0, end_of)..end_of(at))
            .ok_or_else(|| corrupt("a group is outside its block"))
    }

    /// Calls `each` with the first position and the bytes of every group that may have some sorted positions, and with those.
    #[inline]
    fn find<'p>(
        &self,
        mut positions: &'p [u32],
        mut each: impl FnMut(u32, &'a [u8], &'p [u32]) -> Result<()>,
    ) -> Result<()> {
        let mut at = 0;
        while let Some(&position) = positions.first() {
            at = last_from(at..self.groups(), |at| self.first_of(at) <= position);
            let count =
                if at + 1 < self.groups() { before(positions, self.first_of(at + 1)).max(1) } else { positions.len() };
            each(self.first_of(at), self.group(at)?, positions.split_off(..count).unwrap_or_default())?;
        }
        Ok(())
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

    /// Calls `each` with the first position and the bytes of every group that may have some of those, and with them. It returns its nanoseconds.
    pub(super) async fn visit_groups(
        &self,
        mut positions: &[u32],
        mut each: impl FnMut(u32, &[u8], &[u32]) -> Result<usize> + Send,
    ) -> Result<()> {
        let (index, blocks) = (self.footer.index(Table::RowMap), self.map_blocks(positions));
        let mut split =
            |block| positions.split_off(..before(positions, index.keys(block, u32::MAX).end)).unwrap_or_default();
        let extent = index.extent();
        let Some(map) =
            (blocks.len() > 1).then(|| self.io.in_memory(self.segment.object, &extent, Reuse::Whole)).flatten()
        else {
            let open = |block, bytes: &Bytes| {
                let mut nanos = 0;
                Block::read(bytes)?.find(split(block), |first, group, here| {
                    each(first, group, here).map(|spent| nanos += spent + 10 * here.len())
                })?;
                Ok(nanos)
            };
            return self.visit_paced(Table::RowMap, &blocks, open).await;
        };
        // A look-up misses the CPU's cache for its block's grid, and then for its group. Those of a batch miss it together.
        let (mut opened, mut groups, mut pace) = (Vec::with_capacity(BATCH), Vec::new(), Pace::default());
        for blocks in blocks.chunks(BATCH) {
            for &block in blocks {
                let place = index.place(block)?;
                let bytes = map.get((place.start - extent.start) as usize..(place.end - extent.start) as usize);
                let bytes = bytes.ok_or_else(|| corrupt("a block is outside its map"))?;
                prefetch_all(&bytes[..bytes.len().min(GRID)]);
                opened.push((bytes, split(block)));
            }
            for (bytes, here) in opened.drain(..) {
                Block::read(bytes)?.find(here, |first, group, here| {
                    prefetch_all(&group[..group.len().min(GRID)]);
                    groups.push((first, group, here));
                    Ok(())
                })?;
            }
            for (first, group, here) in groups.drain(..) {
                pace.spent(100 + 10 * here.len() + each(first, group, here)?).await;
            }
        }
        Ok(())
    }

    /// Calls `each` with every share that holds one of them, in a map of rows. An owner comes once for each group.
    pub(super) async fn visit_shares(&self, positions: &[u32], mut each: impl FnMut(Share, Held) + Send) -> Result<()> {
        let look = |first: u32, stored: &[u8], inside: &[u32]| {
            let group = Group::read(stored)?;
            let bounds = group.bounds();
            let hit = cells_of(&bounds, first, inside);
            group.shares(|cells, share| {
                if cells & hit != 0 {
                    let start = bounds[0][(cells & hit).trailing_zeros() as usize % GROUP_CELLS];
                    each(share, Held(inside, first.wrapping_add_signed(start)));
                }
            })?;
            Ok(stored.len())
        };
        self.visit_groups(positions, look).await
    }
}

/// How many sorted positions are before `end`. Mostly they are few.
#[inline]
pub(super) fn before(positions: &[u32], end: u32) -> usize {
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
