//! Numbers the output's fields. The names of the input that has most are never all in memory: they come last, and are
//! read a second time to be written.

use super::census::Kept;
use super::feed::{Feed, Inputs};
use crate::budget::Pace;
use crate::codec::{corrupt, decompress};
use crate::names::Names;
use crate::search::Opened;
use crate::segment::{FieldWriter, SegmentWriter, Table, read_names};
use crate::{Io, Output, Result, Segment};

const UNUSED: u32 = u32::MAX;

/// A field's new number, and whether it is used.
const FIELD_MEMORY: usize = 8;
/// A segment's record has only the length of its names, which says little about their number if they are long. So a
/// merge is planned for no more fields than this, and claims for the rest once it has seen its inputs' footers.
const PLANNED_FIELDS: usize = 6 << 20;

/// The memory that the fields of these inputs take. All but a few names are stored in four bytes or more.
pub(super) fn memory(inputs: &[Segment]) -> usize {
    let lens = || inputs.iter().map(|input| input.layout.names_len as usize);
    let all: usize = lens().sum();
    FIELD_MEMORY * (all / 4).min(PLANNED_FIELDS) + 7 * (all - lens().max().unwrap_or(0))
}

/// What they take beyond that.
pub(super) fn unplanned_memory<I: Io>(opened: &Inputs<'_, I>) -> usize {
    let indexes = opened.readers.iter().map(|reader| reader.footer.index(Table::Fields));
    let fields: usize = indexes.map(|index| index.key(index.blocks().saturating_sub(1)) as usize).sum();
    FIELD_MEMORY * fields.saturating_sub(PLANNED_FIELDS)
}

pub(super) struct FieldMap {
    /// For each input, the new number of each of its fields.
    numbers: Vec<Vec<u32>>,
    /// Those of all inputs but the last.
    names: Names,
    last: usize,
}

/// Streams an input's names, a block at a time.
struct NameFeed<'a, I: Io> {
    feed: Feed<'a, I>,
    raw: Vec<u8>,
}

impl<I: Io> NameFeed<'_, I> {
    /// Calls `each` with the next block's fields. Returns false at the end.
    async fn next(&mut self, each: impl FnMut(u32, &str) -> Result<()>) -> Result<bool> {
        let Some((block, frame)) = self.feed.next().await? else { return Ok(false) };
        let index = self.feed.reader.footer.index(Table::Fields);
        self.raw.clear();
        decompress(&frame, index.raw_len(block)?, &mut self.raw)?;
        read_names(&self.raw, index.key(block), each).map(|()| true)
    }
}

impl FieldMap {
    pub async fn new<I: Io>(opened: &Inputs<'_, I>, kept: &[Kept]) -> Result<FieldMap> {
        let mut feeds: Vec<_> = opened.feeds(Table::Fields).await?.into_iter().enumerate().collect();
        feeds.sort_by_key(|(_, feed)| feed.reader.segment.layout.names_len);
        let last = feeds.last().map_or(0, |(input, _)| *input);
        let (mut numbers, mut names, mut pace) = (vec![Vec::new(); feeds.len()], Names::default(), Pace::default());
        for (input, feed) in feeds {
            let index = feed.reader.footer.index(Table::Fields);
            let in_earlier_blocks =
                index.key(index.blocks().saturating_sub(1)).min(feed.reader.segment.layout.names_len);
            numbers[input].reserve_exact(in_earlier_blocks as usize * 9 / 8);
            let (mut feed, mut later) = (NameFeed { feed: feed.in_turn(), raw: Vec::new() }, names.list.len()..);
            let mut number = |field, name: &str| {
                numbers[input].push(match kept[input].uses_field(field) {
                    false => UNUSED,
                    true if input == last => names.find(name).or_else(|| later.next()).unwrap_or(UNUSED),
                    true => names.id(name),
                });
                Ok(())
            };
            while feed.next(&mut number).await? {
                pace.spent(10 * feed.raw.len()).await;
            }
        }
        Ok(FieldMap { numbers, names, last })
    }

    #[inline]
    pub fn renumber(&self, input: usize, field: u32) -> Result<u32> {
        let number = self.numbers[input].get(field as usize).filter(|&&number| number != UNUSED);
        number.copied().ok_or_else(|| corrupt("a run has an unknown field"))
    }

    /// The new number of each of an input's fields. Those that are dropped have none of the output's.
    pub fn of_input(&self, input: usize) -> &[u32] {
        &self.numbers[input]
    }

    pub async fn write<I: Io>(
        self,
        opened: &Inputs<'_, I>,
        writer: &mut SegmentWriter<'_, impl Output>,
    ) -> Result<FieldWriter> {
        let mut feed = NameFeed { feed: opened.feed(self.last, Table::Fields).await?.in_turn(), raw: Vec::new() };
        writer.tables.note_roles(opened.readers.iter().all(Opened::has_roles));
        let mut fields = FieldWriter::default();
        for name in self.names.list.iter() {
            fields.push(writer, name);
            writer.spent(0).await?;
        }
        let is_new = |field| self.renumber(self.last, field).is_ok_and(|number| number >= self.names.list.len());
        loop {
            let push = |field, name: &str| {
                if is_new(field) {
                    fields.push(writer, name);
                }
                Ok(())
            };
            if !feed.next(push).await? {
                return Ok(fields);
            }
            writer.spent(2 * feed.raw.len()).await?;
        }
    }
}
