//! The columns that a histogram and the counts by name, service and status read in place of rows.
//!
//! ```text
//! starts block = grid of (start time)
//! labels block = grid of (label)             0 if only its row tells, else one more than its place in the legend
//! legend       = count:varint name:bytes*  grid of (name, service, status)       the last block of the labels
//! ```
//!
//! A *label* is a name, a service and a status together. Most segments have under 256, so it takes a byte a row. Rows are in order
//! of time, so only a block of starts in which a histogram's interval ends is read. A segment with one block of rows has no
//! columns, nor has one of format 2.

use bytes::Bytes;
use foldhash::HashMap;
use tidewrack_spans::Status;

use super::grid::{Grid, write_grid};
use super::{SegmentReader, SegmentWriter, Table};
use crate::budget::Claim;
use crate::codec::{Cursor, corrupt};
use crate::column::{Buckets, Column, Intrinsic};
use crate::names::{NameList, Names};
use crate::row::{Row, status_code, status_of};
use crate::search::{Bits, Gate, Opened, Sifted};
use crate::threshold::Threshold;
use crate::{Io, Output, Result};

const BLOCK_STARTS: Threshold = Threshold::new(1 << 10, 5);
const BLOCK_LABELS: Threshold = Threshold::new(8 << 10, 9);
/// Every count by label reads the whole legend, so it has at most so many labels, and so many bytes of names.
const LEGEND: (usize, usize) = (4_000, 48 << 10);
/// A longer name is unlikely to recur, and is not given room there.
const LONGEST_NAME: usize = 256;
pub(super) const UNLISTED: u16 = 0;

#[derive(Debug, Default)]
pub(super) struct ColumnWriter {
    starts: Vec<u64>,
    labels: Vec<u16>,
    names: Names,
    legend: Vec<[u64; 3]>,
    known: HashMap<[u64; 3], u16>,
}

impl ColumnWriter {
    pub fn push(&mut self, row: &Row, has_long_service: bool) {
        let label = if has_long_service { UNLISTED } else { self.label(row).unwrap_or(UNLISTED) };
        self.labels.push(label);
        self.starts.push(row.key.start);
    }

    /// That of each row.
    pub fn labels(&self) -> &[u16] {
        &self.labels
    }

    fn label(&mut self, row: &Row) -> Option<u16> {
        let has_room = self.legend.len() < Threshold::new(LEGEND.0, 1).get() && self.names.list.bytes() < LEGEND.1;
        let mut number = |name: &str| match name.len() {
            ..=LONGEST_NAME if has_room => Some(self.names.id(name)),
            ..=LONGEST_NAME => self.names.find(name),
            _ => None,
        };
        let label = [number(row.name)?.into(), number(row.service)?.into(), status_code(row.status).into()];
        self.known.get(&label).copied().or_else(|| {
            has_room.then(|| {
                self.legend.push(label);
                *self.known.entry(label).or_insert(self.legend.len() as u16)
            })
        })
    }

    pub async fn write_starts(&self, writer: &mut SegmentWriter<'_, impl Output>) -> Result<()> {
        for (starts, first) in self.starts.chunks(BLOCK_STARTS.get()).zip((0..).step_by(BLOCK_STARTS.get())) {
            let extremes = [starts[0], starts[starts.len() - 1]];
            writer.tables.add(Table::Starts, first, extremes, |out| write_grid(starts.as_chunks::<1>().0, out));
            writer.spent(5 * starts.len()).await?;
        }
        Ok(())
    }

    pub async fn write_labels(&self, writer: &mut SegmentWriter<'_, impl Output>) -> Result<()> {
        for (labels, first) in self.labels.chunks(BLOCK_LABELS.get()).zip((0..).step_by(BLOCK_LABELS.get())) {
            let grid = Vec::from_iter(labels.iter().map(|&label| [label.into()]));
            writer.tables.add(Table::Labels, first, [0, 0], |out| write_grid(&grid, out));
            writer.spent(5 * labels.len()).await?;
        }
        writer.tables.add(Table::Labels, self.labels.len() as u32, [0, 0], |out| {
            self.names.list.write(out);
            write_grid(&self.legend, out);
        });
        Ok(())
    }
}

/// The legend, opened.
struct Legend {
    bytes: Bytes,
    names: NameList,
    grid: Grid<3>,
}

impl Legend {
    fn read(bytes: Bytes) -> Result<Legend> {
        let mut rest = Cursor(&bytes);
        let (names, grid) = (NameList::read(&mut rest)?, Grid::read(&bytes, &mut rest)?);
        Ok(Legend { bytes, names, grid })
    }

    /// The name, service and status of each label from 1 on.
    fn labels(&self) -> impl Iterator<Item = Result<(&str, &str, Status)>> {
        (0..self.grid.rows()).map(|row| {
            let [name, service, status] = [0, 1, 2].map(|column| self.grid.get(&self.bytes, row, column));
            Ok((self.names.get(name as u32), self.names.get(service as u32), status_of(status)?))
        })
    }
}

impl<I: Io> SegmentReader<'_, I> {
    pub(super) fn has_columns(&self) -> bool {
        self.footer.index(Table::Labels).blocks() > 0
    }

    /// Calls `each` with some rows and their labels, and returns the legend. That all takes one round.
    async fn visit_labels(
        &self,
        rows: &Bits,
        claim: &mut Claim<'_, I>,
        mut each: impl FnMut(u32, usize) + Send,
    ) -> Result<Legend> {
        let index = self.footer.index(Table::Labels);
        let (held, last) = (|block| index.keys(block, self.rows()), index.blocks().saturating_sub(1));
        let blocks = Vec::from_iter((0..last).filter(|&block| rows.has_any_in(held(block))));
        let open = |block, bytes: &Bytes| {
            let (grid, held) = (Grid::<1>::read(bytes, &mut Cursor(bytes))?, held(block));
            match grid.as_bytes(bytes, 0).filter(|(_, labels)| labels.len() == held.len()) {
                Some((base, labels)) => rows.each_in(held.clone(), |row| {
                    each(row, (base as usize).wrapping_add(labels[(row - held.start) as usize].into()))
                }),
                None => rows.each_in(held.clone(), |row| each(row, grid.get(bytes, row - held.start, 0) as usize)),
            }
            Ok(())
        };
        let last = [last];
        let (mut legend, ()) =
            futures::try_join!(self.blocks(Table::Labels, &last, claim), self.visit(Table::Labels, &blocks, open))?;
        let legend = legend.pop().unwrap_or_default();
        claim.grow(10 * legend.len())?;
        Legend::read(legend)
    }

    /// For each label from 1 on, whether a gate asks for it.
    pub(super) async fn wanted_labels(&self, gate: &Gate<'_>) -> Result<Vec<bool>> {
        let (mut claim, none) = (Claim::empty(self.io), Bits::default());
        let legend = self.visit_labels(&none, &mut claim, |_, _| {}).await?;
        legend
            .labels()
            .map(|label| label.map(|(name, service, status)| gate.admits_label(name, service, status)))
            .collect()
    }

    /// Shuts out the admitted rows whose labels a gate does not ask for.
    pub(super) async fn sift_labels(&self, gate: &Gate<'_>, Sifted { admitted, unknown }: &mut Sifted) -> Result<()> {
        let (is_wanted, mut claim) = (self.wanted_labels(gate).await?, Claim::empty(self.io));
        let asked = std::mem::replace(admitted, Bits::with_size(self.rows()));
        let sift = |row, label: usize| match is_wanted.get(label.wrapping_sub(1)) {
            Some(true) => _ = admitted.insert(row),
            Some(false) => {}
            None => _ = unknown.insert(row),
        };
        self.visit_labels(&asked, &mut claim, sift).await.map(drop)
    }

    /// The blocks of a column that hold some rising rows, each with those rows.
    fn blocks_of<'r>(&self, table: Table, mut rows: &'r [u32]) -> Result<Vec<(u32, &'r [u32])>> {
        let (index, mut blocks) = (self.footer.index(table), Vec::new());
        while let Some(row) = rows.first() {
            let block = index.find(*row);
            let held = Some(index.keys(block, self.rows())).filter(|held| held.contains(row));
            let end = held.ok_or_else(|| corrupt("a row is missing"))?.end;
            let within;
            (within, rows) = rows.split_at(rows.partition_point(|&row| row < end));
            blocks.push((block, within));
        }
        Ok(blocks)
    }

    /// Calls `each` with those blocks, their first rows, and the rows that they hold.
    pub(super) async fn visit_column(
        &self,
        table: Table,
        rows: &[u32],
        mut each: impl FnMut(&Bytes, u32, &[u32]) -> Result<()> + Send,
    ) -> Result<()> {
        let (blocks, rows): (Vec<_>, Vec<_>) = self.blocks_of(table, rows)?.into_iter().unzip();
        let (index, mut rows) = (self.footer.index(table), rows.into_iter());
        self.visit(table, &blocks, |block, bytes| each(bytes, index.key(block), rows.next().unwrap_or_default())).await
    }

    /// [`Columns::column`](crate::search::Columns::column) for the name, the service or the status.
    pub(super) async fn read_labels(&self, rows: &[u32], field: Intrinsic, claim: &mut Claim<'_, I>) -> Result<Column> {
        let (mut items, none) = (Vec::with_capacity(rows.len()), Bits::default());
        let open = |bytes: &Bytes, first, rows: &[u32]| {
            Grid::<1>::read(bytes, &mut Cursor(bytes))?.gather(bytes, 0, (first, rows), &mut items, |item| item as u32)
        };
        let (legend, ()) = futures::try_join!(
            self.visit_labels(&none, claim, |_, _| {}),
            self.visit_column(Table::Labels, rows, open)
        )?;
        let (mut texts, mut of_labels) = (Names::default(), vec![0]);
        for label in legend.labels() {
            let (name, service, status) = label?;
            of_labels.push(
                1 + texts.id(match field {
                    Intrinsic::Name => name,
                    Intrinsic::Service => service,
                    _ => status.name(),
                }),
            );
        }
        items.iter_mut().for_each(|item| *item = of_labels.get(*item as usize).copied().unwrap_or(0));
        let mut texts = texts.list;
        if items.contains(&0) {
            let unlisted = Vec::from_iter(rows.iter().zip(&items).filter(|(_, item)| **item == 0).map(|(row, _)| *row));
            if let Column::Texts(more, names) = Box::pin(Column::of_rows(self, &unlisted, field, claim)).await? {
                items
                    .iter_mut()
                    .filter(|item| **item == 0)
                    .zip(more)
                    .for_each(|(item, more)| *item = texts.len() + more);
                texts.append(names);
            }
        }
        Ok(Column::Texts(items, texts))
    }

    /// [`Columns::buckets`](crate::search::Columns::buckets).
    pub(super) async fn read_starts(&self, rows: &[u32], interval: u64) -> Result<Buckets> {
        let (index, mut buckets) = (self.footer.index(Table::Starts), Buckets::new(interval));
        let (blocks, mut claim) = (self.blocks_of(Table::Starts, rows)?, Claim::empty(self.io));
        let is_divided = |&block: &u32| !buckets.are_together(index.first_extra(block), index.second_extra(block));
        let divided = Vec::from_iter(blocks.iter().map(|&(block, _)| block).filter(is_divided));
        let read = self.blocks(Table::Starts, &divided, &mut claim).await?;
        for (block, rows) in blocks {
            let Ok(at) = divided.binary_search(&block) else {
                buckets.add(index.first_extra(block), rows.len());
                continue;
            };
            let (grid, first) = (Grid::<1>::read(&read[at], &mut Cursor(&read[at]))?, index.key(block));
            rows.iter().for_each(|row| buckets.add(grid.get(&read[at], row - first, 0), 1));
        }
        Ok(buckets)
    }
}
