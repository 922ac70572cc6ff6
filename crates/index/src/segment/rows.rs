//! The rows table, and the two small tables that are derived from it.
//!
//! ```text
//! rows block        = grid  traces:bytes  count:varint label:bytes*  (span id:8  parent:8  digest:16)*rows
//! row origins block = grid of (origin, recipe); format 1 has the origin alone
//! traces block      = grid of (hash of a trace id, a rows block that holds the trace), sorted
//! ```
//!
//! The grid of a rows block has the columns named below. Traces, names and services are stored once a block, and the
//! grid points into them. Since format 4 a [long service](super::services) may be in an earlier block.

use std::ops::Range;

use bytes::Bytes;
use foldhash::HashMap;
use tidewrack_spans::{SpanId, SpanKey, TraceId};

use super::columns::ColumnWriter;
use super::computed::ComputedWriter;
use super::footer::WITH_PARTS;
use super::grid::{Grid, write_grid, write_packed_if};
use super::services::{Place, ServiceWriter};
use super::{SegmentReader, SegmentWriter, SlotOrder, Table, Tables, replaced};
use crate::budget;
use crate::codec::{Cursor, corrupt, put_bytes};
use crate::names::{NameList, Names};
use crate::row::{Row, parent_of, status_code, status_of};
use crate::search::Bits;
use crate::threshold::Threshold;
use crate::{Error, Io, Output, Result};

const START: usize = 0;
const DURATION: usize = 1;
const TRACE: usize = 2;
const NAME: usize = 3;
const SERVICE: usize = 4;
const STATUS: usize = 5;
const SIZE: usize = 6;
const SAVED: usize = 7;
/// 0 if the copy stands, else how long after it was saved it was replaced.
const STOOD: usize = 8;
const RECIPE: usize = 9;
const ORIGIN: usize = 10;
const COLUMNS: usize = 11;

const IDS: usize = 32;
const BLOCK_ROWS: Threshold = Threshold::new(128, 4);
const BLOCK_LABEL_BYTES: usize = 16 << 10;
const ORIGIN_BLOCK_ROWS: Threshold = Threshold::new(2 << 10, 6);
const TRACE_BLOCK_ROWS: Threshold = Threshold::new(1024, 2);

pub(super) fn trace_hash(trace: &TraceId) -> u32 {
    xxhash_rust::xxh3::xxh3_64(&trace.0) as u32
}

/// Takes rows in order of key.
#[derive(Debug, Default)]
pub(crate) struct RowWriter {
    grid: Vec<[u64; COLUMNS]>,
    ids: Vec<u8>,
    traces: Vec<u8>,
    trace_numbers: HashMap<TraceId, u64>,
    labels: Names,
    /// Without the copies of long services.
    label_bytes: usize,
    services: ServiceWriter,
    origins: Vec<u32>,
    recipes: Vec<u32>,
    /// A trace's hash in the high half and a block in the low.
    trace_blocks: Vec<u64>,
    /// That of each row's trace.
    hashes: Vec<u32>,
    has_slots: bool,
    columns: ColumnWriter,
    computed: ComputedWriter,
    replaced: Bits,
}

impl RowWriter {
    /// The memory that it needs for each row.
    pub const ROW_MEMORY: usize = 2 * (4 + 4 + 4 + 8 + 8 + 2) + ComputedWriter::ROW_MEMORY;

    /// Whether the next row may come with an empty service if it has this origin.
    pub fn knows_service_of(&self, origin: u32) -> bool {
        self.services.knows(origin)
    }

    fn label(&mut self, label: &str) -> u64 {
        let known = self.labels.list.bytes();
        let number = self.labels.id(label);
        self.label_bytes += self.labels.list.bytes() - known;
        number.into()
    }

    pub fn push(&mut self, writer: &mut SegmentWriter<impl Output>, row: &Row) {
        let block = writer.tables.blocks(Table::Rows);
        let next_trace = self.trace_numbers.len() as u64;
        let trace = *self.trace_numbers.entry(row.key.trace).or_insert(next_trace);
        if trace == next_trace {
            self.traces.extend_from_slice(&row.key.trace.0);
            self.trace_blocks.push(u64::from(trace_hash(&row.key.trace)) << 32 | u64::from(block));
            writer.keys.add_trace(row.key.trace);
        }
        if writer.tables.segment.format >= WITH_PARTS {
            writer.keys.add_span(row.key.span);
        }
        let mut columns = [0; COLUMNS];
        columns[NAME] = self.label(row.name);
        let long_service = self.services.add(row, block, &mut self.labels);
        self.label_bytes += long_service.map_or(0, |(_, added)| added);
        columns[SERVICE] = long_service.map_or_else(|| self.label(row.service), |(column, _)| column);
        columns[START] = row.key.start;
        columns[DURATION] = row.end.wrapping_sub(row.key.start);
        columns[TRACE] = trace;
        columns[STATUS] = status_code(row.status).into();
        columns[SIZE] = row.size;
        columns[SAVED] = row.saved;
        columns[STOOD] = row.replaced.saturating_sub(row.saved);
        columns[RECIPE] = row.recipe.into();
        columns[ORIGIN] = row.origin.into();
        self.grid.push(columns);
        self.ids.extend_from_slice(&row.key.span.0);
        self.ids.extend_from_slice(&row.parent.unwrap_or_default().0);
        self.ids.extend_from_slice(&row.digest.to_le_bytes());
        self.columns.push(row, long_service.is_some());
        self.computed.push(row);
        if row.replaced != 0 {
            self.replaced.0.resize(self.origins.len() / 64 + 1, 0);
            self.replaced.insert(self.origins.len() as u32);
        }
        self.origins.push(row.origin);
        self.recipes.push(row.recipe);
        self.hashes.push(trace_hash(&row.key.trace));

        let segment = &mut writer.tables.segment;
        segment.spans += 1;
        segment.standing += u32::from(row.replaced == 0);
        segment.input_bytes = segment.input_bytes.saturating_add(row.size);
        (segment.first_start, segment.last_start) = (segment.first_start.min(row.key.start), row.key.start);
        (segment.first_saved, segment.last_saved) =
            (segment.first_saved.min(row.saved), segment.last_saved.max(row.saved));
        segment.last_replaced = segment.last_replaced.max(row.replaced);
        let is_note = row.is_note();
        if is_note != segment.has_notes() && segment.spans > 1 {
            segment.last_noted = Some(u64::MAX);
        }
        if is_note {
            segment.first_noted = Some(segment.first_noted.unwrap_or(u64::MAX).min(row.time()));
            segment.last_noted = segment.last_noted.max(Some(row.time().min(u64::MAX - 1)));
        }
        if self.grid.len() >= BLOCK_ROWS.get() || self.label_bytes >= BLOCK_LABEL_BYTES {
            self.end_block(&mut writer.tables);
        }
    }

    /// The origin of each row so far.
    pub fn origins(&self) -> &[u32] {
        &self.origins
    }

    /// The rows so far that are replaced.
    pub fn replaced(&self) -> &Bits {
        &self.replaced
    }

    /// Gives the rows their slots, once all have come: those `given` for each row, or else new ones.
    pub async fn number_slots(&mut self, given: Option<Vec<u32>>) -> SlotOrder {
        self.has_slots = true;
        let slots = match given {
            Some(slots) => slots,
            None => SlotOrder::sort(self.columns.labels(), &self.hashes).await,
        };
        SlotOrder::new(self.columns.labels(), slots)
    }

    /// Writes the open block, as must be done before any other table begins.
    pub fn end_block(&mut self, tables: &mut Tables) {
        let Some(first) = self.grid.first() else { return };
        let extras = [first[START], self.grid.iter().any(|row| row[STOOD] != 0).into()];
        tables.add(Table::Rows, (self.origins.len() - self.grid.len()) as u32, extras, |out| {
            write_grid(&self.grid, out);
            put_bytes(out, &self.traces);
            // A name can be as long as a span, and must not be moved again.
            out.reserve(self.labels.list.stored_len() + self.ids.len());
            self.labels.list.write(out);
            out.append(&mut self.ids);
        });
        self.grid.clear();
        self.traces.clear();
        self.trace_numbers.clear();
        self.services.end_block(self.labels.list.bytes());
        (self.labels, self.label_bytes) = (Names::default(), 0);
    }

    /// Writes the derived tables. Returns the first and last row of each of the origins.
    pub async fn finish(
        mut self,
        writer: &mut SegmentWriter<'_, impl Output>,
        origins: u32,
    ) -> Result<Vec<(u32, u32)>> {
        writer.tables.replaced = replaced::write(&self.replaced);
        let has_columns = self.has_slots || writer.tables.blocks(Table::Rows) > 1;
        if has_columns {
            self.columns.write_starts(writer).await?;
        }
        std::mem::take(&mut self.computed).write(writer).await?;
        let mut origin_rows = vec![(u32::MAX, 0); origins as usize];
        for (origins, first) in self.origins.chunks(ORIGIN_BLOCK_ROWS.get()).zip((0..).step_by(ORIGIN_BLOCK_ROWS.get()))
        {
            for (&origin, row) in origins.iter().zip(first..) {
                let rows = &mut origin_rows[origin as usize];
                *rows = (rows.0.min(row), row);
            }
            let grid: Vec<_> = origins
                .iter()
                .zip(&self.recipes[first as usize..])
                .map(|(&origin, &recipe)| [origin, recipe].map(u64::from))
                .collect();
            writer.tables.add(Table::RowOrigins, first, [0, 0], |out| write_packed_if(self.has_slots, &grid, out));
            writer.spent(5 * origins.len()).await?;
        }
        if has_columns {
            self.columns.write_labels(writer).await?;
        }

        budget::sort(&mut self.trace_blocks).await;
        let mut grid = Vec::new();
        let mut traces = self.trace_blocks.chunk_by(|a, b| a >> 32 == b >> 32).peekable();
        while let Some(blocks) = traces.next() {
            grid.extend(blocks.iter().map(|pair| [pair >> 32, pair & u64::from(u32::MAX)]));
            if grid.len() >= TRACE_BLOCK_ROWS.get() || traces.peek().is_none() {
                writer.tables.add(Table::Traces, grid[0][0] as u32, [0, 0], |out| write_grid(&grid, out));
                writer.spent(10 * std::mem::take(&mut grid).len()).await?;
            }
        }
        Ok(origin_rows)
    }
}

impl<I: Io> SegmentReader<'_, I> {
    /// Opens a block of rows, in which those that have died since count as replaced.
    pub fn row_block<B: AsRef<[u8]>>(&self, number: u32, bytes: B) -> Result<RowBlock<B>> {
        let (mut block, first) = (RowBlock::read(bytes)?, self.footer.index(Table::Rows).key(number));
        let dead = self.dead.get_or_init(|| self.segment.dead.iter().collect());
        let from = dead[dead.partition_point(|&(row, _)| row < first)..].iter();
        let within = from.map(|&(row, replaced)| (row.wrapping_sub(first), replaced));
        block.dead = within.take_while(|&(row, _)| row < block.rows()).collect();
        Ok(block)
    }

    /// Calls `each` with the origin and recipe of each of some rows, in order. In format 1 the recipe is always 0.
    pub(super) async fn visit_row_origins(
        &self,
        rows: &[Range<u32>],
        mut each: impl FnMut(u32, u32) + Send,
    ) -> Result<()> {
        let (index, mut left) = (self.footer.index(Table::RowOrigins), rows.iter().cloned().flatten().peekable());
        let open = |block, bytes: &Bytes| {
            let grid = Grid::<2>::read_some(bytes, &mut Cursor(bytes), if self.footer.version == 1 { 1 } else { 2 })?;
            let first = index.key(block);
            while let Some(row) = left.next_if(|row| row.wrapping_sub(first) < grid.rows()) {
                each(grid.get(bytes, row - first, 0) as u32, grid.get(bytes, row - first, 1) as u32);
            }
            Ok(())
        };
        self.visit(Table::RowOrigins, &index.covering(rows), open).await?;
        left.next().map_or(Ok(()), |_| Err(corrupt("a row is missing")))
    }
}

/// Where a rows block has all but its names. Its methods must be given the block again.
#[derive(Debug)]
pub(super) struct RowKeys {
    grid: Grid<COLUMNS>,
    traces: Range<usize>,
    ids_at: usize,
}

impl RowKeys {
    /// Leaves `rest` at the names.
    pub fn read(all: &[u8], rest: &mut Cursor) -> Result<Self> {
        let grid = Grid::read(all, rest)?;
        let traces_len = rest.bytes()?.len();
        let traces_end = all.len() - rest.0.len();
        let names_len = rest.0.len().checked_sub(grid.rows() as usize * IDS).ok_or_else(wrong_length)?;
        Ok(RowKeys { grid, traces: traces_end - traces_len..traces_end, ids_at: traces_end + names_len })
    }

    #[inline]
    fn ids<'a>(&self, all: &'a [u8], row: u32) -> Cursor<'a> {
        Cursor(all.get(self.ids_at + row as usize * IDS..).unwrap_or_default())
    }

    #[inline(always)]
    pub fn get(&self, all: &[u8], row: u32) -> Result<SpanKey> {
        let trace = all[self.traces.clone()].as_chunks().0.get(self.grid.get(all, row, TRACE) as usize);
        let trace = TraceId(*trace.ok_or_else(|| corrupt("unknown trace"))?);
        Ok(SpanKey { start: self.grid.get(all, row, START), trace, span: SpanId(self.ids(all, row).array()?) })
    }
}

fn wrong_length() -> Error {
    corrupt("a block of rows has the wrong length")
}

/// A rows block, opened.
#[derive(Debug)]
pub(crate) struct RowBlock<B> {
    bytes: B,
    keys: RowKeys,
    labels: NameList,
    /// Its part of the segment's dead rows.
    dead: Vec<(u32, u64)>,
}

impl<B: AsRef<[u8]>> RowBlock<B> {
    fn read(bytes: B) -> Result<Self> {
        let all = bytes.as_ref();
        let mut rest = Cursor(all);
        let (keys, labels) = (RowKeys::read(all, &mut rest)?, NameList::read(&mut rest)?);
        if keys.ids_at + rest.0.len() != all.len() {
            return Err(wrong_length());
        }
        Ok(RowBlock { bytes, keys, labels, dead: Vec::new() })
    }

    pub fn rows(&self) -> u32 {
        self.keys.grid.rows()
    }

    pub(super) fn labels_of(bytes: B) -> Result<NameList> {
        Ok(Self::read(bytes)?.labels)
    }

    /// Where a row's service is, if not here. [`Self::row`] then gives an empty one.
    #[inline]
    pub fn far_service(&self, row: u32) -> Option<Place> {
        Place::of_column(self.keys.grid.get(self.bytes.as_ref(), row, SERVICE))
    }

    #[inline]
    pub fn row(&self, row: u32) -> Result<Row<'_>> {
        let all = self.bytes.as_ref();
        let get = |column| self.keys.grid.get(all, row, column);
        let (key, mut ids) = (self.keys.get(all, row)?, self.keys.ids(all, row));
        ids.take(size_of::<SpanId>())?;
        let (saved, stood) = (get(SAVED), get(STOOD));
        let stored = (stood != 0).then(|| saved.saturating_add(stood));
        let later = self.dead.binary_search_by_key(&row, |&(row, _)| row).ok().map(|at| self.dead[at].1.max(saved));
        Ok(Row {
            key,
            end: key.start.wrapping_add(get(DURATION)),
            parent: parent_of(ids.array()?),
            status: status_of(get(STATUS))?,
            name: self.labels.get(get(NAME) as u32),
            service: u32::try_from(get(SERVICE)).map_or("", |label| self.labels.get(label)),
            size: get(SIZE),
            digest: u128::from_le_bytes(ids.array()?),
            saved,
            replaced: stored.into_iter().chain(later).min().unwrap_or(0),
            recipe: get(RECIPE) as u32,
            origin: get(ORIGIN) as u32,
            call: None,
        })
    }
}
