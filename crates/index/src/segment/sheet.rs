//! Stores a [sheet](crate::sheet), and the rows' traces in the same form.
//!
//! ```text
//! part    = (the rows of a block):varint  count:varint  heading*
//! heading = field:varint  rank:4  blocks:varint  (0 | 1  least:8  most:8)
//! ```
//!
//! The table has the columns' blocks in the order of their headings. The entries of the trace numbers are the traces' ids.

use std::ops::Range;

use tidewrack_spans::TraceId;

use super::footer::WITH_PARTS;
use super::{Part, SegmentReader, SegmentWriter, Table, Tables};
use crate::codec::{Cursor, corrupt, put_len, put_varint};
use crate::search::Opened;
use crate::sheet::{BLOCK_ROWS, BlockWriter, Extent, Heading, entry};
use crate::{Io, Output, Result};

/// Every block may have so many bytes of entries, and so many more for each row.
const FREE_ROOM: (usize, usize) = (4 << 10, 4);
/// One of ids may have up to so many more for each row, and all columns together the second number. Those are stored as text too.
const DEAR_ROOM: (usize, usize) = (60, 256);

/// Takes columns in order of rank.
#[derive(Debug)]
pub(crate) struct SheetWriter {
    rows: u32,
    block_rows: u32,
    headings: Vec<Heading>,
    dear_room: usize,
}

impl SheetWriter {
    /// The most that it and the [`TraceWriter`] take for their open blocks, in a segment with so many rows.
    pub fn memory(rows: usize) -> usize {
        (5 * (FREE_ROOM.1 + DEAR_ROOM.0) + 64) * rows.min(BLOCK_ROWS.usual as usize)
    }

    /// The most that one block of such a segment takes once it is opened.
    pub fn block_memory(rows: usize) -> usize {
        FREE_ROOM.0 + (FREE_ROOM.1 + DEAR_ROOM.0 + 16) * rows.min(BLOCK_ROWS.usual as usize)
    }

    /// For the rows that have been written. `None` if such a segment has no sheet.
    pub fn new(tables: &Tables) -> Option<SheetWriter> {
        let (rows, block_rows) = (tables.segment.spans, BLOCK_ROWS.get());
        let sheet = SheetWriter { rows, block_rows, headings: Vec::new(), dear_room: DEAR_ROOM.1 * rows as usize };
        (tables.segment.format >= WITH_PARTS && !tables.segment.has_notes()).then_some(sheet)
    }

    /// Begins a column. Returns the rows of each of its blocks.
    pub fn begin(&mut self, rank: u32, field: u32) -> impl Iterator<Item = Range<u32>> + use<> {
        let first = self.headings.last().map_or(0, |last| last.blocks.end);
        self.headings.push(Heading { field, rank, blocks: first..first, bounds: None });
        let SheetWriter { rows, block_rows, .. } = *self;
        (0..rows).step_by(block_rows as usize).map(move |first| first..rows.min(first + block_rows))
    }

    pub fn block(&self, rows: &Range<u32>) -> BlockWriter {
        BlockWriter::new(rows.len(), free_room(rows.len()) + self.dear_room.min(DEAR_ROOM.0 * rows.len()))
    }

    /// Adds the block that starts with this row to the column that has begun.
    pub fn add(&mut self, first: u32, block: &BlockWriter, tables: &mut Tables) -> Result<()> {
        let census = block.census();
        let Some(heading) = self.headings.last_mut().filter(|_| census[0] > 0) else { return Ok(()) };
        let (entries, bounds) = (block.entries(), &mut heading.bounds);
        for entry in entries.iter() {
            entry::each_number(entry, |number| {
                let nearest = entry::nearest(number);
                let (least, most) = bounds.take().map_or((nearest, nearest), |known| known.into_inner());
                *bounds = Some(least.min(nearest)..=most.max(nearest));
            })?;
        }
        heading.blocks.end += 1;
        self.dear_room = self.dear_room.saturating_sub(entries.bytes().saturating_sub(free_room(block.cells.len())));
        tables.add(Table::Sheet, first, census.map(u64::from), |out| block.write(out));
        tables.nanos += 3000 + 4 * block.cells.len() + 5 * entries.bytes();
        Ok(())
    }

    /// `number` gives the segment's number for each field that a column was begun with.
    pub fn finish(self, mut number: impl FnMut(u32) -> u32, tables: &mut Tables) {
        let mut part = Vec::new();
        put_varint(&mut part, self.block_rows);
        put_len(&mut part, self.headings.len());
        for Heading { field, rank, blocks, bounds } in self.headings {
            put_varint(&mut part, number(field));
            part.extend(rank.to_le_bytes());
            put_len(&mut part, blocks.len());
            part.push(bounds.is_some().into());
            part.extend(bounds.into_iter().flat_map(|it| [*it.start(), *it.end()]).flat_map(f64::to_le_bytes));
        }
        tables.parts.insert(Part::Sheet, part);
    }
}

fn free_room(rows: usize) -> usize {
    FREE_ROOM.0 + FREE_ROOM.1 * rows
}

/// Takes the trace of each row.
#[derive(Debug, Default)]
pub(super) struct TraceWriter {
    open: BlockWriter,
    /// Each with its number of rows.
    blocks: Vec<(u32, Vec<u8>)>,
}

impl TraceWriter {
    /// The most that its finished blocks take for each row.
    pub const ROW_MEMORY: usize = size_of::<TraceId>() + 4;

    pub fn push(&mut self, trace: &TraceId) {
        if self.open.cells.is_empty() {
            self.open = BlockWriter::new(0, usize::MAX);
        }
        let cell = self.open.cell(&trace.0);
        self.open.cells.push(cell);
        if self.open.cells.len() >= BLOCK_ROWS.get() as usize {
            self.end_block();
        }
    }

    fn end_block(&mut self) {
        let (block, mut stored) = (std::mem::take(&mut self.open), Vec::new());
        block.write(&mut stored);
        stored.shrink_to_fit();
        self.blocks.push((block.cells.len() as u32, stored));
    }

    /// One block of rows tells its traces as soon.
    pub async fn write(mut self, writer: &mut SegmentWriter<'_, impl Output>) -> Result<()> {
        if writer.tables.segment.format < WITH_PARTS || writer.tables.blocks(Table::Rows) <= 1 {
            return Ok(());
        }
        if !self.open.cells.is_empty() {
            self.end_block();
        }
        let mut first = 0;
        for (rows, stored) in self.blocks {
            writer.tables.add(Table::TraceNumbers, first, [rows.into(), 0], |out| out.extend_from_slice(&stored));
            writer.spent(stored.len()).await?;
            first += rows;
        }
        Ok(())
    }
}

impl<I: Io> SegmentReader<'_, I> {
    /// [`Columns::headings`](crate::search::Columns::headings).
    pub(super) fn read_headings(&self) -> Result<Vec<Heading>> {
        let Some(mut rest) = self.footer.part(Part::Sheet).map(|part| Cursor(part)) else { return Ok(Vec::new()) };
        let (_block_rows, count, mut end) = (rest.u32()?, rest.count()?, 0_u32);
        let read = |_| {
            let (field, rank, first) = (rest.u32()?, u32::from_le_bytes(rest.array()?), end);
            end = end.saturating_add(rest.u32()?);
            let has_numbers = rest.byte()? != 0;
            let mut bound = || rest.array().map(f64::from_le_bytes);
            let bounds = if has_numbers { Some(bound()?..=bound()?) } else { None };
            Ok(Heading { field, rank, blocks: first..end, bounds })
        };
        (0..count).map(read).collect()
    }

    /// [`Columns::extents`](crate::search::Columns::extents).
    pub(super) fn read_extents(&self, heading: Option<&Heading>) -> Result<Vec<Extent>> {
        let table = if heading.is_some() { Table::Sheet } else { Table::TraceNumbers };
        let (index, mut end) = (self.footer.index(table), 0);
        let block_rows = self.footer.part(Part::Sheet).map_or(Ok(0), |part| Cursor(part).u32())?;
        let extent = |block| {
            let (place, first) = (index.place(block)?, index.key(block));
            let (filled, untold) = (index.first_extra(block) as u32, index.second_extra(block) as u32);
            let len = if heading.is_some() { block_rows } else { filled };
            let rows = first..self.rows().min(first.saturating_add(len));
            if rows.is_empty() || first < std::mem::replace(&mut end, rows.end) || len > BLOCK_ROWS.usual {
                return Err(corrupt("a column's blocks are out of order"));
            }
            Ok(Extent { table, block, rows, bytes: place.end - place.start, filled, untold })
        };
        heading.map_or(0..index.blocks(), |heading| heading.blocks.clone()).map(extent).collect()
    }
}
