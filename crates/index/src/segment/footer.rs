//! The footer: an index of every table's blocks, searched in place.
//!
//! ```text
//! footer = version:u8  origins:varint  tables:varint  (offset:varint  grid)*tables  term keys:bytes  replaced:bytes  parts  [grams]
//! ```
//!
//! A table's grid has a row for each block: its key, where it ends, and two more numbers.
//!
//! | table | key | first extra | second extra |
//! |---|---|---|---|
//! | text | first position | uncompressed length | |
//! | terms | first position, if its first list goes on from the block before | end of its term key | length of its first list, roughly; 0 in a large segment |
//! | origins, recipes | first number | uncompressed length | |
//! | rows | first row | first start time | 1 if it holds a replaced copy |
//! | row origins | first row | | |
//! | traces | first trace hash | | |
//! | holders | first position | first row that holds a run | last such row |
//! | fields | first number | uncompressed length | |
//! | sets | length of its term | end of its term among the keys | its number of standing rows |
//! | starts | first row | first start time | last start time |
//! | labels | first row | | |
//! | row map | first position | | |
//! | calls | first row | how many of its calls are not kept | the version of the rules that gave them |
//! | tokens, durations, slots | first row | | |
//! | slot rows | first slot | | |
//! | sheet, trace numbers | first row | how many of its rows have a value | how many of those have no entry |
//! | words | its kind | uncompressed length | |
//!
//! Before format 7 it has no [parts](super::parts), and the version says how many tables there are. Format 5, which clusters of format 6 write too,
//! ends with the durations. Formats 3 and 4 end with the row map. Format 2 has neither the tables after the sets nor the replaced rows, and counts all the rows of a set. Format 1 has no sets.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;

use super::grams::Grams;
use super::grid::{Grid, partition_point, write_packed_if};
use super::parts::{Part, read_parts, write_parts};
use crate::Result;
use crate::codec::{Cursor, MAX_RAW_BYTES, check_version, corrupt, put_bytes, put_varint};

/// The version of a footer with parts.
pub(super) const WITH_PARTS: u8 = 7;
/// How many tables one without has.
const PLAIN_TABLES: usize = Table::Durations as usize + 1;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Table {
    Text,
    Terms,
    Fingerprints,
    Origins,
    Rows,
    RowOrigins,
    Traces,
    Recipes,
    Holders,
    Fields,
    Sets,
    Starts,
    Labels,
    RowMap,
    Calls,
    Tokens,
    Durations,
    Slots,
    SlotRows,
    Sheet,
    TraceNumbers,
    Words,
}

pub(super) const TABLES: usize = Table::Words as usize + 1;

impl Table {
    pub const ALL: [Table; TABLES] = [
        Table::Text,
        Table::Terms,
        Table::Fingerprints,
        Table::Origins,
        Table::Rows,
        Table::RowOrigins,
        Table::Traces,
        Table::Recipes,
        Table::Holders,
        Table::Fields,
        Table::Sets,
        Table::Starts,
        Table::Labels,
        Table::RowMap,
        Table::Calls,
        Table::Tokens,
        Table::Durations,
        Table::Slots,
        Table::SlotRows,
        Table::Sheet,
        Table::TraceNumbers,
        Table::Words,
    ];

    pub fn is_hot(self) -> bool {
        !matches!(self, Table::Text | Table::Terms | Table::Fingerprints | Table::Sets | Table::Words)
    }
}

/// A table's index while it is written.
#[derive(Debug, Default)]
pub(super) struct IndexRows {
    pub offset: u64,
    pub blocks: Vec<[u64; 4]>,
}

pub(super) fn write_footer(
    (version, origins): (u8, u32),
    tables: &[IndexRows; TABLES],
    (term_keys, replaced, parts): (&[u8], &[u8], &BTreeMap<Part, Vec<u8>>),
    out: &mut Vec<u8>,
) {
    let has_parts = version >= WITH_PARTS;
    let (tables, others) = tables.split_at(if has_parts { TABLES } else { PLAIN_TABLES });
    assert!(others.iter().all(|table| table.blocks.is_empty()), "only format 7 has those tables");
    assert!(has_parts || parts.is_empty(), "only format 7 has parts");
    out.push(version);
    put_varint(out, origins);
    if has_parts {
        put_varint(out, tables.len() as u64);
    }
    for table in tables {
        put_varint(out, table.offset);
        write_packed_if(has_parts, &table.blocks, out);
    }
    put_bytes(out, term_keys);
    put_bytes(out, replaced);
    if has_parts {
        write_parts(parts, out);
    }
}

#[derive(Debug)]
pub(crate) struct Footer {
    bytes: Bytes,
    pub(super) version: u8,
    pub origins: u32,
    tables: Vec<(u64, Grid<4>)>,
    term_keys: Range<usize>,
    /// As [`super::replaced`] stores them, from format 3 on.
    pub(super) replaced: Option<Bytes>,
    parts: Vec<(u8, Bytes)>,
    pub(super) grams: Option<Grams>,
    /// Whether the row map is held in place of the holders. Distinct short values can make it the longer of the two.
    pub(super) is_led_by_map: bool,
    object_len: u64,
}

impl Footer {
    pub(super) fn read(bytes: Bytes, object_len: u64) -> Result<Footer> {
        let mut rest = Cursor(&bytes);
        let version = rest.byte()?;
        check_version("a segment", version, WITH_PARTS)?;
        let origins = rest.u32()?;
        let mut tables = Vec::with_capacity(TABLES);
        let stored = match version {
            1 => Table::Sets as usize,
            2 => Table::Starts as usize,
            3 | 4 => Table::Calls as usize,
            ..WITH_PARTS => PLAIN_TABLES,
            _ => rest.u32()? as usize,
        };
        for _ in 0..stored {
            tables.push((rest.u64()?, Grid::read(&bytes, &mut rest)?));
        }
        tables.resize(TABLES, (0, Grid::EMPTY));
        let keys_len = rest.bytes()?.len();
        let keys_end = bytes.len() - rest.0.len();
        let replaced = if version > 2 { Some(bytes.slice_ref(rest.bytes()?)) } else { None };
        let parts = if version >= WITH_PARTS { read_parts(&bytes, &mut rest)? } else { Vec::new() };
        let grams = (!rest.is_empty()).then(|| Grams::read(&bytes, &mut rest)).transpose()?;
        if !rest.is_empty() {
            return Err(corrupt("a footer is too long"));
        }
        let term_keys = keys_end - keys_len..keys_end;
        let footer = Footer {
            bytes,
            version,
            origins,
            tables,
            term_keys,
            replaced,
            parts,
            grams,
            is_led_by_map: false,
            object_len,
        };
        let [map, holders] = [Table::RowMap, Table::Holders].map(|table| footer.index(table).extent());
        Ok(Footer { is_led_by_map: !map.is_empty() && map.end - map.start <= holders.end - holders.start, ..footer })
    }

    #[inline]
    pub fn index(&self, table: Table) -> Index<'_> {
        let (offset, grid) = &self.tables[table as usize];
        Index { bytes: &self.bytes, grid, offset: *offset, object_len: self.object_len }
    }

    /// The content of a part, if the segment has it.
    pub fn part(&self, part: Part) -> Option<&Bytes> {
        self.parts.iter().find(|(number, _)| *number == part as u8).map(|(_, content)| content)
    }

    /// A term that is above all in earlier blocks of terms, and not above this block's first.
    #[inline]
    pub(super) fn term_key(&self, block: u32) -> &[u8] {
        let index = self.index(Table::Terms);
        let start = block.checked_sub(1).map_or(0, |before| index.first_extra(before));
        self.keys(start..index.first_extra(block))
    }

    #[inline]
    pub(super) fn keys(&self, range: Range<u64>) -> &[u8] {
        self.bytes[self.term_keys.clone()].get(range.start as usize..range.end as usize).unwrap_or_default()
    }
}

/// The index of one table.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Index<'a> {
    bytes: &'a [u8],
    grid: &'a Grid<4>,
    offset: u64,
    object_len: u64,
}

impl Index<'_> {
    #[inline]
    pub fn blocks(&self) -> u32 {
        self.grid.rows()
    }

    #[inline]
    pub fn key(&self, block: u32) -> u32 {
        self.grid.get(self.bytes, block, 0) as u32
    }

    /// From a block's key to the next one's, or else to `end`.
    #[inline]
    pub fn keys(&self, block: u32, end: u32) -> Range<u32> {
        self.key(block)..if block + 1 < self.blocks() { self.key(block + 1) } else { end }
    }

    #[inline]
    pub fn first_extra(&self, block: u32) -> u64 {
        self.grid.get(self.bytes, block, 2)
    }

    #[inline]
    pub fn second_extra(&self, block: u32) -> u64 {
        self.grid.get(self.bytes, block, 3)
    }

    /// Calls `each` with every block and its second extra. That is several times quicker than asking for each.
    #[inline]
    pub fn each_second_extra(&self, each: impl FnMut(u32, u64)) {
        self.grid.each(self.bytes, 3, each);
    }

    /// The length of a compressed block's content.
    pub fn raw_len(&self, block: u32) -> Result<usize> {
        usize::try_from(self.first_extra(block))
            .ok()
            .filter(|&len| len <= MAX_RAW_BYTES)
            .ok_or_else(|| corrupt("a block is too long"))
    }

    /// Where a block is in the object.
    #[inline]
    pub fn place(&self, block: u32) -> Result<Range<u64>> {
        let end_of = |block| self.offset.saturating_add(self.grid.get(self.bytes, block, 1));
        let place = block.checked_sub(1).map_or(self.offset, end_of)..end_of(block);
        if block >= self.blocks() || place.is_empty() || place.end > self.object_len {
            return Err(corrupt("a block is outside its segment"));
        }
        Ok(place)
    }

    /// Where the whole table is. That is empty if it has no blocks, or if they are outside the object.
    pub fn extent(&self) -> Range<u64> {
        self.place(self.blocks().saturating_sub(1)).map_or(0..0, |last| self.offset..last.end)
    }

    /// The last block whose key is not above `key`, or else the first.
    #[inline]
    pub fn find(&self, key: u32) -> u32 {
        partition_point(self.blocks(), |block| self.key(block) <= key).saturating_sub(1)
    }

    /// The blocks that hold any of these sorted keys, in order.
    pub fn covering(&self, ranges: &[Range<u32>]) -> Vec<u32> {
        let mut blocks: Vec<u32> = Vec::new();
        for range in ranges.iter().filter(|range| !range.is_empty()) {
            let first = self.find(range.start).max(blocks.last().map_or(0, |last| last + 1));
            blocks.extend(first..=self.find(range.end - 1));
        }
        blocks
    }
}
