//! Collects a segment's blocks, one table after another, and streams them out.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::footer::{IndexRows, TABLES, Table, WITH_PARTS, write_footer};
use super::grams::Grams;
use super::{FieldWriter, Layout, Part, Segment, WordWriter};
use crate::budget::Pace;
use crate::codec::compress;
use crate::directory::{Directory, Inheritance, Keys};
use crate::form::{Form, Role};
use crate::{Io, Keep, Object, Output, Result};

/// Bytes are handed to the output in parts of about this size.
const PART: usize = 1 << 20;
/// The zstd level of the tables that are compressed.
const LEVEL: i32 = 1;

/// The synchronous side of the writer, which the encoders of the tables add blocks to.
#[derive(Debug)]
pub(crate) struct Tables {
    pending: Vec<u8>,
    /// How much of the object came before `pending`.
    sent: u64,
    indexes: [IndexRows; TABLES],
    pub(super) term_keys: Vec<u8>,
    pub(super) replaced: Vec<u8>,
    pub grams: Option<Grams>,
    /// If the segment is to get a list of words.
    pub words: Option<WordWriter>,
    /// The content of each part for the footer. Only a segment of format 7 may have any.
    pub parts: BTreeMap<Part, Vec<u8>>,
    /// The record so far.
    pub(super) segment: Segment,
    hot_at: Option<u64>,
    /// Whether nothing may be sent, since what is being added will be moved.
    is_holding: bool,
    /// The work since the last pause.
    pub(super) nanos: usize,
}

impl Tables {
    /// The memory that it holds, apart from its largest block, for a segment of about this length.
    pub fn memory(object_len: u64) -> usize {
        3 * PART + object_len as usize / 64
    }

    /// Adds a block. A table's blocks come together, and those of the hot tables last.
    pub(super) fn add(&mut self, table: Table, key: u32, extras: [u64; 2], write: impl FnOnce(&mut Vec<u8>)) {
        let start = self.len();
        write(&mut self.pending);
        let end = self.len();
        let index = &mut self.indexes[table as usize];
        if index.blocks.is_empty() {
            index.offset = start;
        }
        index.blocks.push([key.into(), end - index.offset, extras[0], extras[1]]);
        if table.is_hot() {
            self.hot_at.get_or_insert(start);
        }
        if table != Table::Holders {
            self.note_size((end - start) as usize);
        }
    }

    /// Returns the block's stored length.
    pub(super) fn add_compressed(&mut self, table: Table, key: u32, raw: &[u8], level: Option<i32>) -> usize {
        let start = self.len();
        self.add(table, key, [raw.len() as u64, 0], |out| compress(raw, level.unwrap_or(LEVEL), out));
        self.note_size(raw.len());
        self.nanos += 3 * raw.len();
        (self.len() - start) as usize
    }

    /// Shows the list of words a piece of the next block of text.
    #[inline]
    pub(super) fn note_piece(&mut self, form: Form, tokens: u32, text: &[u8]) {
        let block = self.blocks(Table::Text);
        if let Some(words) = self.words.as_mut().filter(|_| tokens > 0 || form.role() == Role::StandIn) {
            words.add_piece(block, form, text);
        }
    }

    pub(super) fn note_size(&mut self, block: usize) {
        self.segment.layout.largest_block = self.segment.layout.largest_block.max(block as u32);
    }

    pub(super) fn blocks(&self, table: Table) -> u32 {
        self.indexes[table as usize].blocks.len() as u32
    }

    pub(super) fn len(&self) -> u64 {
        self.sent + self.pending.len() as u64
    }
}

/// Hot tables that wait for their place, and the offset that the index has for them meanwhile.
pub(crate) struct Held {
    made_at: u64,
    bytes: Bytes,
}

pub(crate) struct SegmentWriter<'a, O> {
    pub tables: Tables,
    pub keys: Keys,
    out: &'a mut O,
    pace: Pace,
}

impl<'a, O: Output> SegmentWriter<'a, O> {
    pub fn new(out: &'a mut O, keys: Keys, keep: &Keep) -> Self {
        let format = if keep.has_parts { WITH_PARTS } else { crate::FORMAT };
        let tables = Tables {
            pending: Vec::new(),
            sent: 0,
            indexes: Default::default(),
            term_keys: Vec::new(),
            replaced: Vec::new(),
            grams: None,
            words: None,
            parts: BTreeMap::new(),
            segment: Segment { format, ..Segment::placeholder(Object { id: 0, len: 0 }) },
            hot_at: None,
            is_holding: false,
            nanos: 0,
        };
        SegmentWriter { tables, keys, out, pace: Pace::default() }
    }

    /// Notes about this much work. If the time has come, sends the finished blocks on and pauses.
    #[inline]
    pub async fn spent(&mut self, nanos: usize) -> Result<()> {
        if self.tables.pending.len() >= PART && !self.tables.is_holding {
            self.send().await?;
            self.tables.pending.reserve(PART + PART / 8);
        }
        self.pace.spent(nanos + std::mem::take(&mut self.tables.nanos)).await;
        Ok(())
    }

    /// Keeps back the hot tables that are added until [`SegmentWriter::take_held`], so that they can be made before the
    /// last cold ones and still be stored after them. They will take about `len` bytes.
    pub async fn hold(&mut self, len: usize) -> Result<()> {
        self.send().await?;
        self.tables.pending.reserve(len);
        self.tables.is_holding = true;
        Ok(())
    }

    pub fn take_held(&mut self) -> Held {
        self.tables.is_holding = false;
        Held { made_at: self.tables.sent, bytes: std::mem::take(&mut self.tables.pending).into() }
    }

    /// Stores the tables that were held.
    pub async fn release(&mut self, mut held: Held) -> Result<()> {
        self.send().await?;
        let tables = &mut self.tables;
        tables.hot_at = Some(tables.sent);
        for table in Table::ALL.into_iter().filter(|table| table.is_hot()) {
            tables.indexes[table as usize].offset += tables.sent - held.made_at;
        }
        tables.sent += held.bytes.len() as u64;
        while !held.bytes.is_empty() {
            self.out.write(held.bytes.split_to(held.bytes.len().min(PART))).await?;
            self.pace.spent(PART / 2).await;
        }
        Ok(())
    }

    async fn send(&mut self) -> Result<()> {
        let part = std::mem::take(&mut self.tables.pending);
        self.tables.sent += part.len() as u64;
        self.out.write(part.into()).await
    }

    /// Ends the segment with its fields and footer.
    pub async fn finish(mut self, mut fields: FieldWriter, origins: u32) -> Result<Finished<'a, O>> {
        fields.flush(&mut self);
        let tables = &mut self.tables;
        let footer_at = tables.len();
        let rest = (&tables.term_keys[..], &tables.replaced[..], &tables.parts);
        write_footer((tables.segment.format, origins), &tables.indexes, rest, &mut tables.pending);
        tables.segment.parts = tables.parts.keys().copied().collect();
        tables.grams.iter().for_each(|grams| grams.write(&mut tables.pending));
        tables.segment.layout = Layout {
            hot_len: tables.len() - tables.hot_at.unwrap_or(footer_at),
            hottest_len: tables.len() - tables.indexes[Table::RowOrigins as usize].offset,
            footer_len: (tables.len() - footer_at) as u32,
            ..tables.segment.layout
        };
        self.send().await?;
        let segment = Segment { object: self.out.finish().await?, ..self.tables.segment };
        Ok(Finished { segment, keys: self.keys, out: self.out })
    }
}

/// A segment that is stored, and whose filter is still to be written to the same output.
pub(crate) struct Finished<'a, O> {
    pub segment: Segment,
    pub keys: Keys,
    out: &'a mut O,
}

impl<O: Output> Finished<'_, O> {
    pub async fn write_filter(self) -> Result<(Segment, Directory)> {
        Ok((self.segment, self.keys.write(self.out).await?))
    }

    pub async fn write_filter_with(self, io: &impl Io, from: &Inheritance<'_>) -> Result<(Segment, Directory)> {
        Ok((self.segment, self.keys.write_with(io, from, self.out).await?))
    }
}
