//! The columns of the `@call` fields, and of those `@span` fields that the labels lack. Formats before 5 have none.
//!
//! ```text
//! calls block     = count:varint name:bytes*  grid of (twice the call's code, and 1 more for a root)
//! tokens block    = grid of (input, output)
//! durations block = grid of (nanoseconds; 0 if the span ends before it starts)
//! ```
//!
//! Codes and tokens are those of a [`CallEntry`], with the names of the block. The three tables' blocks hold the same rows. Rows don't have
//! their calls, so a merge reads those here. Calls that other [rules](CallReader::RULES) gave count as not kept. Release 0.3.0 wrote 0 for
//! the rules, and does not read that number.

use std::ops::Range;

use bytes::Bytes;
use tidewrack_spans::query::{CallField, CallReader, SpanField};

use super::grid::{Grid, write_grid};
use super::sheet::TraceWriter;
use super::{SegmentReader, SegmentWriter, Table};
use crate::budget::Claim;
use crate::call::{CallEntry, KeptCall};
use crate::codec::{Cursor, corrupt};
use crate::column::{Column, Intrinsic};
use crate::names::{NameList, Names};
use crate::row::Row;
use crate::search::{Bits, Opened};
use crate::threshold::Threshold;
use crate::{Io, Output, Result, Reuse};

const TABLES: [Table; 3] = [Table::Calls, Table::Tokens, Table::Durations];
const BLOCK_ROWS: Threshold = Threshold::new(8 << 10, 7);
/// A block has at most so many bytes of names. A call with a further one is not kept.
const BLOCK_NAMES: Threshold = Threshold::new(32 << 10, 8);

#[derive(Debug, Default)]
pub(super) struct ComputedWriter {
    names: Names,
    calls: Vec<[u64; 1]>,
    tokens: Vec<[u64; 2]>,
    durations: Vec<[u64; 1]>,
    blocks: Vec<Blocks>,
    traces: TraceWriter,
}

/// A block of each table.
#[derive(Debug)]
struct Blocks {
    rows: u32,
    unkept: u64,
    stored: [Vec<u8>; 3],
}

#[inline]
fn code_of(item: u64) -> u32 {
    (item / 2) as u32
}

impl ComputedWriter {
    /// The most that it holds for each row.
    pub const ROW_MEMORY: usize = Calls::ROW_MEMORY + 8 + TraceWriter::ROW_MEMORY;

    pub fn push(&mut self, row: &Row) {
        let has_room = self.names.list.bytes() < BLOCK_NAMES.get();
        let number = |name: &str| if has_room { Some(self.names.id(name)) } else { self.names.find(name) };
        let CallEntry { code, tokens } = CallEntry::new(row.call, number);
        self.calls.push([2 * u64::from(code) + u64::from(row.parent.is_none())]);
        self.tokens.push(tokens.map(u64::from));
        self.durations.push([row.end.saturating_sub(row.key.start)]);
        self.traces.push(&row.key.trace);
        if self.calls.len() >= BLOCK_ROWS.get() {
            self.end_block();
        }
    }

    fn end_block(&mut self) {
        let mut stored: [Vec<u8>; 3] = Default::default();
        let rows = self.calls.len() as u32;
        let unkept = self.calls.iter().filter(|[item]| code_of(*item) == CallEntry::NOT_KEPT).count() as u64;
        std::mem::take(&mut self.names).list.write(&mut stored[0]);
        write_grid(&std::mem::take(&mut self.calls), &mut stored[0]);
        write_grid(&std::mem::take(&mut self.tokens), &mut stored[1]);
        write_grid(&std::mem::take(&mut self.durations), &mut stored[2]);
        stored.iter_mut().for_each(Vec::shrink_to_fit);
        self.blocks.push(Blocks { rows, unkept, stored });
    }

    pub async fn write(mut self, writer: &mut SegmentWriter<'_, impl Output>) -> Result<()> {
        if !self.calls.is_empty() {
            self.end_block();
        }
        for (at, table) in TABLES.into_iter().enumerate() {
            let mut first = 0;
            for Blocks { rows, unkept, stored } in &self.blocks {
                let extra = if table == Table::Calls { [*unkept, CallReader::RULES.into()] } else { [0; 2] };
                writer.tables.add(table, first, extra, |out| out.extend_from_slice(&stored[at]));
                writer.spent(stored[at].len()).await?;
                first += rows;
            }
        }
        self.traces.write(writer).await
    }
}

fn open_calls(bytes: &[u8]) -> Result<(NameList, Grid<1>)> {
    let mut rest = Cursor(bytes);
    Ok((NameList::read(&mut rest)?, Grid::read(bytes, &mut rest)?))
}

/// The calls of all a segment's rows, for a merge.
pub(crate) struct Calls {
    /// The blocks of calls with those of their tokens, the open one last.
    blocks: Vec<[Bytes; 2]>,
    open: (NameList, Grid<1>, Grid<2>),
    next: u32,
}

impl Calls {
    /// The most that they take for each row: names, a code and tokens.
    pub const ROW_MEMORY: usize = 4 + 2 + 8;

    /// The two tables are neighbours, so that takes one request.
    pub async fn read(reader: &SegmentReader<'_, impl Io>) -> Result<Calls> {
        let (calls, tokens) = (reader.footer.index(Table::Calls), reader.footer.index(Table::Tokens));
        let mut blocks = Vec::new();
        if let Some(last) = calls.blocks().checked_sub(1).filter(|_| reader.keeps_calls()) {
            let range = Some(calls.place(0)?.start..tokens.place(last)?.end).filter(|range| !range.is_empty());
            let range = range.ok_or_else(|| corrupt("the tokens are out of place"))?;
            let all = match reader.resident(&range) {
                Some(all) => all,
                None => {
                    let read = reader.io.read(reader.segment.object, std::slice::from_ref(&range), Reuse::Never);
                    read.await?.pop().unwrap_or_default()
                }
            };
            let part = |place: Range<u64>| match place.start.checked_sub(range.start) {
                Some(start) if place.end <= range.end => {
                    Ok(all.slice(start as usize..(place.end - range.start) as usize))
                }
                _ => Err(corrupt("the tokens are out of place")),
            };
            for block in (0..=last).rev() {
                blocks.push([part(calls.place(block)?)?, part(tokens.place(block)?)?]);
            }
        }
        blocks.push(Default::default());
        Ok(Calls { blocks, open: (NameList::default(), Grid::EMPTY, Grid::EMPTY), next: 0 })
    }

    /// That of the next row, if it is kept.
    pub fn take(&mut self) -> Result<Option<KeptCall<'_>>> {
        if self.next >= self.open.1.rows() {
            self.blocks.pop();
            let Some([calls, tokens]) = self.blocks.last() else { return Ok(None) };
            let (names, grid) = open_calls(calls)?;
            (self.open, self.next) = ((names, grid, Grid::read(tokens, &mut Cursor(tokens))?), 0);
        }
        let (Some([calls, tokens]), (names, of_calls, of_tokens)) = (self.blocks.last(), &self.open) else {
            return Ok(None);
        };
        let code = code_of(of_calls.get(calls, self.next, 0));
        let tokens = [0, 1].map(|column| of_tokens.get(tokens, self.next, column) as u32);
        self.next += 1;
        Ok(CallEntry { code, tokens }.call(names))
    }
}

impl<I: Io> SegmentReader<'_, I> {
    pub(super) fn has_computed(&self) -> bool {
        self.footer.index(Table::Calls).blocks() > 0
    }

    pub(super) fn keeps_calls(&self) -> bool {
        self.has_computed() && self.footer.index(Table::Calls).second_extra(0) == u64::from(CallReader::RULES)
    }

    /// [`Columns::unkept_calls`](crate::search::Columns::unkept_calls). The footer says which blocks have any.
    pub(super) async fn find_unkept_calls(&self, rows: &Bits) -> Result<Bits> {
        if !self.keeps_calls() {
            return Ok(rows.clone());
        }
        let (index, mut unkept) = (self.footer.index(Table::Calls), Bits::with_size(self.rows()));
        let held = |block| index.keys(block, self.rows());
        let blocks = (0..index.blocks()).filter(|&block| index.first_extra(block) > 0 && rows.has_any_in(held(block)));
        let open = |block, bytes: &Bytes| {
            let ((_, grid), held) = (open_calls(bytes)?, held(block));
            let is_unkept = |row: u32| code_of(grid.get(bytes, row - held.start, 0)) == CallEntry::NOT_KEPT;
            rows.each_in(held.clone(), |row| _ = is_unkept(row) && unkept.insert(row));
            Ok(())
        };
        self.visit(Table::Calls, &Vec::from_iter(blocks), open).await?;
        Ok(unkept)
    }

    /// [`Columns::column`](crate::search::Columns::column) for a `@call` field, `@span.root` or `@span.duration_ms`.
    pub(super) async fn read_computed(
        &self,
        rows: &[u32],
        field: Intrinsic,
        claim: &mut Claim<'_, I>,
    ) -> Result<Column> {
        if field == Intrinsic::Span(SpanField::Duration) {
            let mut items = Vec::with_capacity(rows.len());
            let open = |bytes: &Bytes, first, rows: &[u32]| {
                Grid::<1>::read(bytes, &mut Cursor(bytes))?.gather(bytes, 0, (first, rows), &mut items, |item| item)
            };
            return self.visit_column(Table::Durations, rows, open).await.map(|()| Column::Durations(items));
        }
        let (mut items, mut texts) = (Vec::with_capacity(rows.len()), Names::default());
        if let Intrinsic::Call(field @ (CallField::InputTokens | CallField::OutputTokens)) = field {
            let column = usize::from(field == CallField::OutputTokens);
            let open = |bytes: &Bytes, first, rows: &[u32]| {
                let grid = Grid::<2>::read(bytes, &mut Cursor(bytes))?;
                grid.gather(bytes, column, (first, rows), &mut items, |item| item as u32)
            };
            return self.visit_column(Table::Tokens, rows, open).await.map(|()| Column::Tokens(items));
        }
        let is_root = field == Intrinsic::Span(SpanField::Root);
        ["false", "true"].into_iter().filter(|_| is_root).for_each(|text| _ = texts.push(text));
        let kind = usize::from(field == Intrinsic::Call(CallField::Tool));
        let open = |bytes: &Bytes, first, rows: &[u32]| {
            let (names, grid) = open_calls(bytes)?;
            if is_root {
                return grid.gather(bytes, 0, (first, rows), &mut items, |item| 1 + item as u32 % 2);
            }
            claim.grow(4 * names.memory())?;
            // Which rows have a value can't be predicted, so it is looked up without a branch.
            let mut of_codes = vec![[0; 2]; 1 + names.len() as usize];
            of_codes[1..].iter_mut().zip(names.iter()).for_each(|(pair, name)| pair[kind] = 1 + texts.id(name));
            let of_codes = of_codes.as_flattened();
            let of_item = move |item| of_codes.get(code_of(item) as usize).copied().unwrap_or(0);
            grid.gather(bytes, 0, (first, rows), &mut items, of_item)
        };
        self.visit_column(Table::Calls, rows, open).await?;
        Ok(Column::Texts(items, texts.list))
    }
}
