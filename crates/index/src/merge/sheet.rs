//! Makes a merged segment's [sheet](crate::sheet) from those of its inputs, and reads no text.
//!
//! A block gets only the entries that its rows use, so nothing is left of a dropped row.

use std::collections::BTreeMap;
use std::iter::Peekable;
use std::ops::Range;
use std::vec::IntoIter;

use super::feed::{Feed, Inputs};
use super::fields::FieldMap;
use crate::budget::Claim;
use crate::codec::corrupt;
use crate::search::Columns;
use crate::segment::{SegmentWriter, SheetWriter, Table};
use crate::sheet::{self, Block, BlockWriter, Extent, FIRST_ENTRY, Heading, NONE, UNKNOWN};
use crate::{Io, Output, Part, Result, Segment};

/// The memory that it takes.
pub(super) fn memory(inputs: &[Segment]) -> usize {
    let rows = inputs.iter().map(|input| input.spans as usize).sum();
    let with_sheets = inputs.iter().filter(|input| input.parts.has(Part::Sheet));
    let opened = with_sheets.map(|input| SheetWriter::block_memory(input.spans as usize));
    SheetWriter::memory(rows) + opened.sum::<usize>()
}

/// The input of each of the output's rows, and its row there.
pub(super) struct Lineage {
    pub rows: Vec<(u32, u32)>,
    taken: Vec<u32>,
}

impl Lineage {
    pub fn new(inputs: usize, rows: u32) -> Lineage {
        Lineage { rows: Vec::with_capacity(rows as usize), taken: vec![0; inputs] }
    }

    /// Notes that the next row of an input has been written, or dropped.
    #[inline]
    pub fn note(&mut self, input: usize, is_kept: bool) {
        self.rows.extend(is_kept.then_some((input as u32, self.taken[input])));
        self.taken[input] += 1;
    }
}

/// Goes through one input's sheet.
struct Input<'a, I: Io> {
    feed: Feed<'a, I>,
    /// By the output's number of each field that it has and that gets a column: its own column, if it has one.
    headings: BTreeMap<u32, Option<Heading>>,
    /// The blocks of the present column that are still to come.
    extents: Peekable<IntoIter<Extent>>,
    /// The cell of its rows that are in no block.
    otherwise: u32,
    block: Block,
    /// For each of that block's cells, the one in the output's open block, or [`NONE`] if it has none yet.
    moved: Vec<u32>,
    /// Rows before this one need no further block.
    ready_until: u32,
}

impl<I: Io> Input<'_, I> {
    fn begin(&mut self, field: u32) -> Result<()> {
        let heading = self.headings.get(&field);
        let extents = heading.and_then(Option::as_ref).map(|heading| self.feed.reader.extents(Some(heading)));
        self.extents = extents.transpose()?.unwrap_or_default().into_iter().peekable();
        self.otherwise = if matches!(heading, Some(None)) { UNKNOWN } else { NONE };
        (self.block, self.ready_until) = (Block::default(), 0);
        Ok(())
    }

    /// Opens the block that has a row, if there is one. Returns about how many nanoseconds that took.
    async fn reach(&mut self, row: u32) -> Result<usize> {
        while self.extents.next_if(|extent| extent.rows.end <= row).is_some() {}
        let Some(extent) = self.extents.next_if(|extent| extent.rows.start <= row) else {
            self.ready_until = self.extents.peek().map_or(u32::MAX, |next| next.rows.start);
            return Ok(0);
        };
        let stored = loop {
            match self.feed.next().await? {
                Some((block, stored)) if block == extent.block => break stored,
                Some(_) => {}
                None => return Err(corrupt("a sheet's columns are out of order")),
            }
        };
        self.ready_until = extent.rows.end;
        self.block = Block::open(&stored, extent.rows, None::<&mut Claim<I>>)?;
        self.block.unpack(&stored)?;
        self.moved = vec![NONE; self.block.kinds()];
        Ok(1000 + self.block.rows.len() + 5 * stored.len())
    }

    /// The output's cell for a row that it has reached.
    #[inline]
    fn cell(&mut self, row: u32, out: &mut BlockWriter) -> u32 {
        let cell = if self.block.rows.contains(&row) { self.block.cell(row) } else { self.otherwise };
        let Some(entry) = cell.checked_sub(FIRST_ENTRY) else { return cell };
        let moved = &mut self.moved[cell as usize];
        if *moved == NONE {
            *moved = out.cell(self.block.entries.get(entry));
        }
        *moved
    }
}

/// Writes the sheet of the rows that have been written, if any input has one.
pub(super) async fn write<I: Io>(
    opened: &Inputs<'_, I>,
    (fields, lineage): (&FieldMap, &Lineage),
    writer: &mut SegmentWriter<'_, impl Output>,
) -> Result<()> {
    let has_sheet = opened.readers.iter().any(|reader| reader.footer.part(Part::Sheet).is_some());
    let Some(mut sheet) = SheetWriter::new(&writer.tables).filter(|_| has_sheet) else { return Ok(()) };
    let (chosen, mut inputs) = open(opened, fields, writer).await?;
    for (rank, field) in chosen {
        inputs.iter_mut().try_for_each(|input| input.begin(field))?;
        for range in sheet.begin(rank, field) {
            let mut block = sheet.block(&range);
            inputs.iter_mut().for_each(|input| input.moved.fill(NONE));
            let Range { start, end } = range;
            for (at, &(input, row)) in lineage.rows[start as usize..end as usize].iter().enumerate() {
                let input = &mut inputs[input as usize];
                if row >= input.ready_until {
                    let nanos = input.reach(row).await?;
                    writer.spent(nanos).await?;
                }
                block.cells[at] = input.cell(row, &mut block);
            }
            sheet.add(start, &block, &mut writer.tables)?;
            writer.spent(3 * block.cells.len() + 40 * block.entries().len() as usize).await?;
        }
    }
    sheet.finish(|field| field, &mut writer.tables);
    Ok(())
}

/// The rank and the number of each field that gets a column, and the inputs.
async fn open<'a, I: Io>(
    opened: &'a Inputs<'_, I>,
    fields: &FieldMap,
    writer: &mut SegmentWriter<'_, impl Output>,
) -> Result<(Vec<(u32, u32)>, Vec<Input<'a, I>>)> {
    // By field, its weight and its rank.
    let mut known = BTreeMap::<u32, (u64, u32)>::new();
    for (input, reader) in opened.readers.iter().enumerate() {
        for heading in reader.headings()? {
            if let Ok(field) = fields.renumber(input, heading.field) {
                let filled = reader.extents(Some(&heading))?.iter().map(|it| u64::from(it.filled)).sum::<u64>();
                known.entry(field).or_insert((0, heading.rank)).0 += filled;
            }
            writer.spent(500).await?;
        }
    }
    let chosen = sheet::choose(known.iter().map(|(&field, &(weight, _))| (weight, field)), |field| known[&field].1);
    let is_chosen = foldhash::HashSet::from_iter(chosen.iter().map(|&(_, field)| field));
    let mut inputs = Vec::new();
    for (input, feed) in opened.feeds(Table::Sheet).await?.into_iter().enumerate() {
        let mut headings = BTreeMap::new();
        for fields in fields.of_input(input).chunks(1 << 16) {
            headings.extend(fields.iter().filter(|field| is_chosen.contains(field)).map(|&field| (field, None)));
            writer.spent(5 * fields.len()).await?;
        }
        for heading in feed.reader.headings()? {
            if let Some(own) = fields.renumber(input, heading.field).ok().and_then(|field| headings.get_mut(&field)) {
                *own = Some(heading);
            }
        }
        let (block, moved, extents) = (Block::default(), Vec::new(), Vec::new().into_iter().peekable());
        inputs.push(Input { feed, headings, extents, otherwise: NONE, block, moved, ready_until: 0 });
    }
    Ok((chosen, inputs))
}
