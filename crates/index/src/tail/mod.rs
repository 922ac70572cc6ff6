//! The tail: an extent's spans in memory, searchable as they come.
//!
//! Appending does only what the log record needs: it cuts values and keeps the texts that are new. Indexing then
//! tokenizes those into the position stream, while the record replicates. There is no inverted index. The stream is a
//! flat array of term numbers, which a search scans and a seal sorts.

mod append;
mod dictionary;
mod index;
mod parts;
mod reader;
mod record;
mod scan;

use foldhash::HashMap;
use hashbrown::HashTable;
use tidewrack_spans::{SpanId, SpanKey, Status};

pub(crate) use self::dictionary::GAP;
pub(crate) use self::index::{Piece, Stream, TermIds};
pub(crate) use self::reader::TailReader;
use crate::budget::heap;
use crate::form::{Form, Style};
use crate::names::Names;
use crate::recipe::{Owner, Run};
use crate::row::Row;

/// The spans of one extent.
#[derive(Debug, Default)]
pub struct Tail {
    /// The bytes that each batch added.
    chunks: Vec<Vec<u8>>,
    chunk_bytes: usize,
    texts: Vec<Text>,
    /// The numbers of appended texts, by a hash of their bytes.
    known_texts: HashTable<(u32, u32)>,
    /// The texts of each long string, by a seeded hash of it. A string that is sent again is not cut again.
    remembered: HashMap<u128, Remembered>,
    remembered_texts: Vec<u32>,
    /// Origins by their digest.
    known_origins: HashMap<u128, u32>,
    hasher: foldhash::fast::RandomState,
    pub(crate) fields: Names,
    /// Span names and services.
    labels: Names,
    origins: Vec<OriginEntry>,
    spans: Vec<SpanEntry>,
    /// The values of the origins and spans that are not indexed yet.
    unindexed_origins: Unindexed,
    unindexed_spans: Unindexed,
    pub(crate) stream: Stream,
}

/// Distinct bytes: a piece without its context, or part of a skeleton.
#[derive(Debug, Clone, Copy)]
struct Text {
    chunk: u32,
    at: u32,
    len: u32,
    /// `None` for skeleton.
    form: Option<Form>,
}

#[derive(Debug, Clone, Copy)]
struct Remembered {
    at: u32,
    len: u32,
    /// Set for a JSON string that is lifted.
    style: Option<Style>,
}

#[derive(Debug, Clone, Copy)]
struct OriginEntry {
    service: u32,
}

#[derive(Debug, Clone, Copy)]
struct SpanEntry {
    key: SpanKey,
    end: u64,
    parent: Option<SpanId>,
    status: Status,
    name: u32,
    origin: u32,
    size: u32,
    batch: u32,
    digest: [u8; 16],
}

/// Texts with consecutive numbers that follow each other in a value.
#[derive(Debug, Clone, Copy)]
struct Texts {
    first: u32,
    count: u32,
    field: u32,
    opens: bool,
}

/// The values of several owners, one after another.
#[derive(Debug, Default)]
struct Unindexed {
    texts: Vec<Texts>,
    /// Where each owner's end.
    ends: Vec<usize>,
}

impl Unindexed {
    fn owners(&self, first: usize) -> impl Iterator<Item = &[Texts]> {
        (first..self.ends.len()).map(|at| &self.texts[at.checked_sub(1).map_or(0, |at| self.ends[at])..self.ends[at]])
    }
}

impl Tail {
    /// A tail without batches.
    pub fn new() -> Tail {
        Tail::default()
    }

    /// Whether every batch is ready for searching and sealing.
    pub fn is_indexed(&self) -> bool {
        self.stream.order.len() == self.spans.len()
    }

    /// How many batches it holds.
    pub fn batches(&self) -> u32 {
        self.chunks.len() as u32
    }

    /// How many copies of spans it holds.
    pub fn spans(&self) -> usize {
        self.spans.len()
    }

    /// The length of its distinct text, with what the spans hold apart from text.
    pub fn text_bytes(&self) -> usize {
        self.chunk_bytes
    }

    /// The memory that it holds.
    pub fn memory(&self) -> usize {
        let unindexed = [&self.unindexed_origins, &self.unindexed_spans];
        self.chunk_bytes
            + heap(&self.chunks)
            + heap(&self.texts)
            + self.known_texts.allocation_size()
            + self.known_origins.capacity() * size_of::<(u128, u32)>()
            + self.remembered.capacity() * size_of::<(u128, Remembered)>()
            + heap(&self.remembered_texts)
            + self.fields.memory()
            + self.labels.memory()
            + heap(&self.origins)
            + heap(&self.spans)
            + unindexed.iter().map(|values| heap(&values.texts) + heap(&values.ends)).sum::<usize>()
            + self.stream.memory()
    }

    /// A text's bytes, and its form unless it is skeleton.
    #[inline]
    pub(crate) fn text(&self, id: u32) -> (&[u8], Option<Form>) {
        let text = &self.texts[id as usize];
        (&self.chunks[text.chunk as usize][text.at as usize..][..text.len as usize], text.form)
    }

    pub(crate) fn largest_text(&self) -> usize {
        self.texts.iter().map(|text| text.len as usize).max().unwrap_or(0)
    }

    pub(crate) fn origins(&self) -> usize {
        self.origins.len()
    }

    /// The span that came `number`th, which is also the number of its recipe.
    #[inline]
    pub(crate) fn row(&self, number: u32, saved: &[u64]) -> Row<'_> {
        let span = &self.spans[number as usize];
        Row {
            key: span.key,
            end: span.end,
            parent: span.parent,
            status: span.status,
            name: self.labels.list.get(span.name),
            service: self.labels.list.get(self.origins[span.origin as usize].service),
            size: span.size.into(),
            digest: u128::from_le_bytes(span.digest),
            saved: saved.get(span.batch as usize).map_or(0, |&saved| saved),
            replaced: 0,
            recipe: number,
            origin: span.origin,
        }
    }

    /// An indexed owner's recipe.
    #[inline]
    pub(crate) fn recipe(&self, owner: Owner) -> &[Run] {
        match owner {
            Owner::Span(at) => self.stream.spans.get(at),
            Owner::Origin(at) => self.stream.origins.get(at),
        }
    }
}
