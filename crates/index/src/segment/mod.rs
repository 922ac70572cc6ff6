//! Immutable segments on object storage.
//!
//! ```text
//! cold   text          each distinct piece once, in zstd blocks          (text.rs)
//!        terms         (term, positions), sorted               (terms.rs, grams.rs)
//!        words         its tokens again, whole and without positions     (words.rs)
//!        sets          the rows of frequent terms, in a large segment    (sets.rs)
//!        fingerprints  of the spans' keys, by start time                 (identity.rs)
//! hot    origins       their recipes                                     (recipes.rs)
//!        rows          one for each copy of a span, in order of key      (rows.rs)
//!        sheet         each row's short values, in a column for each field (sheet.rs)
//!        recipes       the spans' recipes, a trace's together            (recipes.rs)
//!        row map       who holds each position, in a large segment       (row_map.rs)
//!        starts        each row's start time again                       (columns.rs)
//!        calls, tokens and durations, for each row                       (computed.rs)
//!        trace numbers each row's trace again, in a column               (sheet.rs)
//!        row origins   each row's origin and recipe again, in columns; the hottest tables start here
//!        labels        each row's name, service and status again         (columns.rs)
//!        traces        which row blocks hold a trace
//!        slots, and slot rows: another order of the rows, for a map and sets (slots/)
//!        holders       runs in order of position, with who holds each    (holders.rs)
//!        fields        their names                                       (fields.rs)
//!        footer        the version, and an index of every table's blocks (footer.rs)
//! ```
//!
//! Every table is a sequence of blocks that can be read alone. The [`Segment`] record says where the footer is, so
//! opening takes one read. It also has the segment's one mutable part, its [`Dead`] rows. Checksums are the business of whatever implements [`Io`].
//! A searcher holds only the segment's [`Essentials`].

mod ahead;
mod alias;
mod columns;
mod computed;
mod dead;
mod essentials;
mod fields;
mod footer;
pub(crate) mod frame;
pub(crate) mod grams;
mod grid;
mod holders;
mod identity;
mod open;
mod owners;
mod parts;
mod pieces;
mod reader;
mod recipes;
mod replaced;
pub(crate) mod row_map;
mod rows;
mod services;
mod sets;
mod sheet;
mod sift;
pub(crate) mod slots;
mod stretch;
mod sweep;
mod terms;
mod text;
mod union;
mod words;
mod writer;

use std::ops::Range;

use serde::{Deserialize, Serialize};

pub(crate) use self::computed::Calls;
pub use self::dead::{Burial, Dead};
pub use self::essentials::Essentials;
pub(crate) use self::fields::{FieldWriter, read_names};
pub(crate) use self::footer::Table;
pub(crate) use self::grid::partition_point;
pub(crate) use self::holders::{Entry, HolderWriter};
pub use self::identity::Fingerprint;
use self::open::SMALL_TABLES;
pub(crate) use self::open::SegmentReader;
pub use self::parts::{Part, Parts};
pub(crate) use self::recipes::RecipeWriter;
pub(crate) use self::rows::{RowBlock, RowWriter};
pub(crate) use self::services::FarServices;
pub(crate) use self::sets::encode_set;
pub(crate) use self::sheet::SheetWriter;
pub(crate) use self::slots::{SlotOrder, Slotted};
pub(crate) use self::terms::{Entries, TermWriter, decode_positions};
pub(crate) use self::text::{NewPiece, StoredPiece, TextBlock, TextWriter};
pub(crate) use self::words::WordWriter;
pub(crate) use self::writer::{SegmentWriter, Tables};
use crate::directory::Directory;
use crate::{Io, Mark, Object, Result};

/// What the ledger knows of a segment.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    /// The format that it was written in: 7, [`FORMAT`](crate::FORMAT) or an earlier one.
    pub format: u8,
    /// Where it is stored.
    pub object: Object,
    /// How many copies of spans it holds.
    pub spans: u32,
    /// How many of them are not known to be replaced or deleted.
    pub standing: u32,
    /// Their length as protobuf.
    pub input_bytes: u64,
    /// The length of its distinct text.
    pub text_bytes: u64,
    /// The earliest start time.
    pub first_start: u64,
    /// The latest start time.
    pub last_start: u64,
    /// The least sequence number that saved a copy.
    pub first_saved: u64,
    /// The greatest sequence number that saved a copy.
    pub last_saved: u64,
    /// The greatest sequence number that replaced a copy, or 0.
    pub last_replaced: u64,
    /// Whether its spans were sealed apart, since they were dated well [ahead](crate::Keep) of the clock, or far from the others.
    pub is_ahead: bool,
    /// In order. Format 1 has none.
    pub(crate) stretches: Vec<stretch::Stretch>,
    pub(crate) layout: Layout,
    /// The copies that were replaced or deleted after it was written. Searches hide them, and merges apply them.
    #[serde(with = "crate::stored::since_3")]
    pub dead: Dead,
    /// If it holds [notes](tidewrack_spans::note), and so no spans, the earliest time that one was saved.
    #[serde(with = "crate::stored::since_5")]
    pub first_noted: Option<u64>,
    /// And the latest, unless it was written in format 5. It is `u64::MAX` if the segment [hides spans](Self::hides_spans).
    #[serde(with = "crate::stored::since_6")]
    pub last_noted: Option<u64>,
    /// Those that its footer lists.
    #[serde(with = "crate::stored::since_7")]
    pub parts: Parts,
}

/// Where to start reading a segment, and the sizes that bound the memory of merging it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Layout {
    pub fingerprints_at: u64,
    pub hot_len: u64,
    pub hottest_len: u64,
    pub footer_len: u32,
    /// The length of the table before the footer, and of the names in it.
    pub fields_len: u32,
    pub names_len: u32,
    pub positions: u32,
    pub pieces: u32,
    /// The longest block, uncompressed.
    pub largest_block: u32,
    /// The length of the holders, uncompressed.
    pub resident_len: u64,
}

impl Segment {
    /// Whether it was indexed by the rules of format 1. Then it can be searched and rewritten, but not merged.
    pub fn is_outdated(&self) -> bool {
        self.format == 1
    }

    /// Whether it holds notes, and not spans.
    pub fn has_notes(&self) -> bool {
        self.first_noted.is_some()
    }

    /// Whether it is known to hold spans among its notes, as release 0.3.0 took some for those. A [rewrite](crate::Source::rewrite)
    /// parts them.
    pub fn hides_spans(&self) -> bool {
        self.last_noted == Some(u64::MAX)
    }

    /// The earliest of its times that retention goes by.
    pub fn first_time(&self) -> u64 {
        self.first_noted.unwrap_or(self.first_start)
    }

    /// None of them is later than this.
    pub fn last_time(&self) -> u64 {
        self.last_noted.unwrap_or(self.last_start)
    }

    /// The footer, and the tables that are not cold.
    pub fn hot(&self) -> Range<u64> {
        self.object.len.saturating_sub(self.layout.hot_len)..self.object.len
    }

    /// The end of those. Without a row map, these are its [essentials](Segment::essentials).
    pub fn hottest(&self) -> Range<u64> {
        let Layout { hot_len, hottest_len, .. } = self.layout;
        self.object.len.saturating_sub(if hot_len <= SMALL_TABLES.get() { hot_len } else { hottest_len })
            ..self.object.len
    }

    /// The stored length of each table that it has, in their order in the object, and last of the footer.
    pub async fn table_sizes(&self, io: &impl Io) -> Result<Vec<(String, u64)>> {
        let reader = SegmentReader::open(io, self).await?;
        let mut sizes = Vec::new();
        let mut tables = Table::ALL;
        tables.sort_by_key(|&table| reader.footer.index(table).extent().start);
        for table in tables {
            let Range { start, end } = reader.footer.index(table).extent();
            sizes.extend((start < end).then(|| (format!("{table:?}").to_lowercase(), end - start)));
        }
        sizes.push(("footer".to_owned(), self.layout.footer_len.into()));
        Ok(sizes)
    }

    /// Its [secret](Part::Secret), if it has one.
    pub async fn secret(&self, io: &impl Io) -> Result<Option<bytes::Bytes>> {
        Ok(SegmentReader::open(io, self).await?.footer.part(Part::Secret).cloned())
    }

    /// A record that describes no object, for tests of what keeps such records. Set its public fields as needed.
    pub fn placeholder(object: Object) -> Segment {
        Segment {
            format: crate::FORMAT,
            object,
            spans: 0,
            standing: 0,
            input_bytes: 0,
            text_bytes: 0,
            first_start: u64::MAX,
            last_start: 0,
            first_saved: u64::MAX,
            last_saved: 0,
            last_replaced: 0,
            is_ahead: false,
            stretches: Vec::new(),
            layout: Layout::default(),
            dead: Dead::default(),
            first_noted: None,
            last_noted: None,
            parts: Parts::default(),
        }
    }
}

/// What a seal or a merge made.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Written {
    /// Each segment with its filter; none if nothing was left to keep.
    pub segments: Vec<(Segment, Directory)>,
    /// The marks that matched a copy, sorted.
    pub applied: Vec<Mark>,
}
