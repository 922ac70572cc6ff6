//! The row map of a large segment, which takes a position to the rows and origins that hold it in any field.
//!
//! It says less than the holders, so it is smaller, and it is searched without being decompressed. That is what a count needs for a term
//! that is too rare to have a set. The stream is cut into *cells* wherever the owners change, and 32 cells make a *group*.
//!
//! ```text
//! block = grid of (a group's first position, where its bytes end)  group*
//! group = count:u8  cell*count  share*
//! cell  = (4 * length + the gap before it, up to 3):varint  [the rest of a longer gap:varint]
//! share = cells:4, a bit for each  (2 * step from the first owner before + 1 if it has more):varint  [more:bytes]
//! more  = delta:varint*
//! ```
//!
//! A *share* lists the owners that hold just the same cells of a group. Owners are numbered as in the holders.

use std::ops::Range;

use bytes::Bytes;

use super::grid::{Grid, partition_point, write_grid};
use super::holders::owners;
use super::{SegmentReader, Table, Tables};
use crate::codec::{Cursor, after_step, corrupt, put_bytes, put_varint, step};
use crate::{Io, Result};

pub(crate) const GROUP_CELLS: usize = u32::BITS as usize;
/// A block closes once its groups take this much.
pub(crate) const BLOCK: usize = 4 << 10;
const LONG_GAP: u32 = 3;

/// Appends a group that starts at `position`. Each owner comes after the cells that it holds, and those pairs are sorted.
pub(crate) fn write_group(mut position: u32, cells: &[Range<u32>], held: &[(u32, u32)], out: &mut Vec<u8>) {
    out.push(cells.len() as u8);
    for cell in cells {
        let gap = cell.start - std::mem::replace(&mut position, cell.end);
        put_varint(out, 4 * cell.len() as u64 + u64::from(gap.min(LONG_GAP)));
        gap.checked_sub(LONG_GAP).into_iter().for_each(|rest| put_varint(out, rest));
    }
    let mut shares = Vec::from_iter(held.chunk_by(|a, b| a.0 == b.0));
    shares.sort_unstable_by_key(|share| share[0].1);
    let (mut before, mut more) = (0, Vec::new());
    for share in shares {
        let (cells, first) = share[0];
        out.extend_from_slice(&cells.to_le_bytes());
        put_varint(out, 2 * u64::from(step(std::mem::replace(&mut before, first), first)) + u64::from(share.len() > 1));
        if share.len() > 1 {
            more.clear();
            share.windows(2).for_each(|pair| put_varint(&mut more, pair[1].1 - pair[0].1));
            put_bytes(out, &more);
        }
    }
}

/// A group whose cells have been read.
pub(crate) struct Group<'a>(Cursor<'a>);

impl<'a> Group<'a> {
    /// Reads a group that starts at `position`, and calls `each` with its cells.
    #[inline]
    pub fn read(bytes: &'a [u8], mut position: u32, mut each: impl FnMut(Range<u32>)) -> Result<Group<'a>> {
        let mut rest = Cursor(bytes);
        for _ in 0..rest.byte()? {
            let head = rest.u64()?;
            let gap =
                if head % 4 == u64::from(LONG_GAP) { rest.u32()?.wrapping_add(LONG_GAP) } else { head as u32 % 4 };
            let start = position.wrapping_add(gap);
            position = start.wrapping_add((head / 4) as u32);
            each(start..position);
        }
        Ok(Group(rest))
    }

    /// Calls `each` with the cells and the owners of each share.
    #[inline]
    pub fn shares(mut self, mut each: impl FnMut(u32, Share<'a>)) -> Result<()> {
        let mut first = 0;
        while !self.0.is_empty() {
            let (cells, head) = (u32::from_le_bytes(self.0.array()?), self.0.u64()?);
            first = after_step(first, (head / 2) as u32);
            each(cells, Share { first, more: if head % 2 == 1 { self.0.bytes()? } else { &[] } });
        }
        Ok(())
    }
}

pub(crate) struct Share<'a> {
    first: u32,
    more: &'a [u8],
}

impl Share<'_> {
    #[inline]
    pub fn owners(&self) -> impl Iterator<Item = u32> {
        owners(self.first, self.more)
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

    /// Calls `each` with every owner of some sorted positions, perhaps several times.
    pub(super) async fn visit_owners(&self, mut positions: &[u32], mut each: impl FnMut(u32) + Send) -> Result<()> {
        let index = self.footer.index(Table::RowMap);
        let (mut blocks, mut rest) = (Vec::new(), positions);
        while let Some(&position) = rest.first() {
            let block = index.find(position);
            blocks.push(block);
            rest = &rest[before(rest, index.keys(block, u32::MAX).end).max(1)..];
        }
        let open = |block, bytes: &Bytes| {
            let mut here =
                positions.split_off(..before(positions, index.keys(block, u32::MAX).end)).unwrap_or_default();
            let mut groups = Cursor(bytes);
            let grid = Grid::<2>::read(bytes, &mut groups)?;
            let (first_of, end_of) = (|at| grid.get(bytes, at, 0) as u32, |at| grid.get(bytes, at, 1) as usize);
            let mut nanos = 0;
            while let Some(&position) = here.first() {
                let at = partition_point(grid.rows(), |at| first_of(at) <= position).saturating_sub(1);
                let stored = groups.0.get(at.checked_sub(1).map_or(0, end_of)..end_of(at));
                let stored = stored.ok_or_else(|| corrupt("a group is outside its block"))?;
                let count = if at + 1 < grid.rows() { before(here, first_of(at + 1)).max(1) } else { here.len() };
                let (mut within, mut hit, mut bit) = (here.split_off(..count).unwrap_or_default(), 0, 1u32);
                let group = Group::read(stored, first_of(at), |cell| {
                    if within.first().is_some_and(|&position| position < cell.end) {
                        let passed = within.split_off(..before(within, cell.end)).unwrap_or_default();
                        hit |= if passed.last().is_some_and(|&last| last >= cell.start) { bit } else { 0 };
                    }
                    bit <<= 1;
                })?;
                group.shares(|cells, share| {
                    if cells & hit != 0 {
                        share.owners().for_each(&mut each);
                    }
                })?;
                nanos += 2 * stored.len();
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
