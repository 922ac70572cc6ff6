//! A second numbering of a large segment's rows, in which those that share text are neighbours. Its map and its sets are in *slots*.
//!
//! ```text
//! slots block     = grid of (each row's slot)
//! slot rows block = grid of (each slot's row)
//! part            = grid of (where a range of slots ends, its label)  grid of (a class's four fields)
//! ```
//!
//! A word stays in a conversation, so its slots are a few runs. Each [label](super::columns) is one run too, which makes a filter a mask.
//! No answer depends on the order.

mod admit;
pub(crate) mod map;
mod order;
mod set;

use std::ops::Range;

use bytes::Bytes;

pub(crate) use self::order::SlotOrder;
pub(crate) use self::set::{read_set, write_set};
use super::grid::Grid;
use super::{Part, SegmentReader, Table};
use crate::budget::Claim;
use crate::codec::{Cursor, corrupt};
use crate::search::{Bits, Opened};
use crate::{Io, Result};

/// A segment that has slots. It has as many as rows.
pub(crate) struct Slotted<'r, I: Io> {
    reader: &'r SegmentReader<'r, I>,
    part: &'r [u8],
}

impl<I: Io> Clone for Slotted<'_, I> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<I: Io> Copy for Slotted<'_, I> {}

impl<'r, I: Io> Slotted<'r, I> {
    pub(super) fn of(reader: &'r SegmentReader<'r, I>) -> Option<Self> {
        Some(Slotted { reader, part: reader.footer.part(Part::Slots)? })
    }

    pub fn has_map(self) -> bool {
        self.reader.has_row_map()
    }

    /// Whether that is among its essentials, in place of the holders.
    pub fn is_map_held(self) -> bool {
        self.reader.footer.is_led_by_map
    }

    /// The grids of the labels' ranges and of the classes.
    fn grids(self) -> Result<(Grid<2>, Grid<{ map::CLASS_FIELDS }>)> {
        let mut rest = Cursor(self.part);
        Ok((Grid::read(self.part, &mut rest)?, Grid::read(self.part, &mut rest)?))
    }

    /// Ranges that cover all slots, each with its label.
    pub fn labels(self) -> Result<Vec<(Range<u32>, u32)>> {
        let ((grid, _), mut end) = (self.grids()?, 0);
        let labels = Vec::from_iter((0..grid.rows()).map(|at| {
            let start = std::mem::replace(&mut end, grid.get(self.part, at, 0) as u32);
            (start..end, grid.get(self.part, at, 1) as u32)
        }));
        if end != self.reader.rows() || labels.iter().any(|(slots, _)| slots.is_empty()) {
            return Err(corrupt("the labels don't cover the slots"));
        }
        Ok(labels)
    }

    /// Calls `each` with some rows, rising, and their slots.
    pub async fn visit_slots(self, rows: &Bits, each: impl FnMut(u32, u32) + Send) -> Result<()> {
        self.visit(Table::Slots, rows, each).await
    }

    /// Calls `each` with some slots, rising, and their rows.
    pub async fn visit_rows(self, slots: &Bits, each: impl FnMut(u32, u32) + Send) -> Result<()> {
        self.visit(Table::SlotRows, slots, each).await
    }

    async fn visit(self, table: Table, members: &Bits, mut each: impl FnMut(u32, u32) + Send) -> Result<()> {
        let (index, all) = (self.reader.footer.index(table), self.reader.rows());
        let mut left = members.count_in(0..all);
        let open = |block, bytes: &Bytes| {
            let (grid, held, before) = (Grid::<1>::read(bytes, &mut Cursor(bytes))?, index.keys(block, all), left);
            members.each_in(held.start..held.end.min(held.start.saturating_add(grid.rows())), |member| {
                let other = grid.get(bytes, member - held.start, 0);
                if other < all.into() {
                    each(member, other as u32);
                    left = left.wrapping_sub(1);
                }
            });
            Ok(10 * before.wrapping_sub(left))
        };
        self.reader.visit_paced(table, &self.blocks(table, members), open).await?;
        if left == 0 { Ok(()) } else { Err(corrupt("a row has no slot")) }
    }

    fn blocks(self, table: Table, members: &Bits) -> Vec<u32> {
        let (index, mut blocks, mut from) = (self.reader.footer.index(table), Vec::new(), 0);
        while let Some(member) = members.first_in(from..self.reader.rows(), true) {
            blocks.push(index.find(member));
            from = index.keys(blocks[blocks.len() - 1], u32::MAX).end.max(member + 1);
        }
        blocks
    }

    /// Whether it is best to look some members up in their table, and not each of the numbers `within` in the other.
    fn is_best_from(self, table: Table, members: &Bits, within: &Range<u32>) -> Result<bool> {
        let (reader, other) = (self.reader, other_than(table));
        let own = || reader.lacks(table, &self.blocks(table, members));
        let others = || reader.lacks(other, &reader.footer.index(other).covering(std::slice::from_ref(within)));
        Ok(if members.count() < within.len() { !own()? || others()? } else { others()? && !own()? })
    }

    /// The slots of some rows.
    pub async fn slots_of(self, rows: &Bits) -> Result<Bits> {
        self.translate(Table::Slots, rows, 0..self.reader.rows()).await
    }

    /// The rows of some slots, as far as they are `within`.
    pub async fn rows_of(self, slots: &Bits, within: Range<u32>) -> Result<Bits> {
        self.translate(Table::SlotRows, slots, within).await
    }

    async fn translate(self, table: Table, members: &Bits, within: Range<u32>) -> Result<Bits> {
        let all = self.reader.rows();
        let _claim = Claim::new(self.reader.io, all as usize / 2)?;
        let (wanted, mut found) = (Bits::of_ranges(std::slice::from_ref(&within), all), Bits::with_size(all));
        let others = (2 * members.count() > all as usize).then(|| members.others(all));
        let fewer = others.as_ref().unwrap_or(members);
        if self.is_best_from(table, fewer, &within)? {
            self.visit(table, fewer, |_, other| _ = found.insert(other)).await?;
        } else {
            let add =
                |number: u32, member| found.0[number as usize / 64] |= u64::from(fewer.has(member)) << (number % 64);
            self.visit(other_than(table), &wanted, add).await?;
        }
        let mut found = if others.is_some() { found.others(all) } else { found };
        found.keep(&wanted);
        Ok(found)
    }

    /// Calls `each` with those of some slots whose rows are `within`, and with their rows, in no order.
    async fn visit_within(
        self,
        slots: &Bits,
        within: &Range<u32>,
        mut each: impl FnMut(u32, u32) + Send,
    ) -> Result<()> {
        if self.is_best_from(Table::SlotRows, slots, within)? {
            let each = |slot, row| {
                if within.contains(&row) {
                    each(slot, row);
                }
            };
            return self.visit_rows(slots, each).await;
        }
        let rows = Bits::of_ranges(std::slice::from_ref(within), self.reader.rows());
        let each = |row, slot| {
            if slots.has(slot) {
                each(slot, row);
            }
        };
        self.visit_slots(&rows, each).await
    }

    /// Brings what it takes to find slots among some rows into the cache, so that a cold search has no round for that alone.
    pub async fn ready(self, rows: &Range<u32>) -> Result<()> {
        let blocks = self.reader.footer.index(Table::Slots).covering(std::slice::from_ref(rows));
        if self.reader.lacks(Table::Slots, &blocks)? { self.reader.fetch(Table::Slots, &blocks).await } else { Ok(()) }
    }
}

fn other_than(table: Table) -> Table {
    if table == Table::Slots { Table::SlotRows } else { Table::Slots }
}
