//! The cells of some consecutive rows, with the entries that they stand for.
//!
//! ```text
//! block   = half(entries)  half(cells)
//! half    = 0  content:bytes  |  (the content's length):varint  zstd(content):bytes
//! entries = count:varint  length:varint*count  their bytes, end to end
//! cells   = (width:u8  128 cells of so many bits)*
//! ```
//!
//! A half is compressed only if that spares a third of it. So a dense column is only unpacked, and a sparse one is short.

use std::borrow::Cow;
use std::hash::BuildHasher;
use std::ops::Range;

use bitpacking::{BitPacker, BitPacker4x};
use foldhash::fast::RandomState;
use hashbrown::HashTable;

use super::{BLOCK_ROWS, FIRST_ENTRY, LONG, NONE, entry};
use crate::budget::{Claim, heap};
use crate::codec::{Cursor, compress, corrupt, decompress, put_bytes, put_len};
use crate::search::Bits;
use crate::{Io, Result};

const CHUNK: usize = BitPacker4x::BLOCK_LEN;
/// A shorter half is not worth a try.
const COMPRESSIBLE: usize = 64;
const LEVEL: i32 = 1;
/// No half is longer.
const LONGEST_HALF: usize = 128 * BLOCK_ROWS.usual as usize;

/// Strings of bytes, numbered in the order they came.
#[derive(Debug, Default)]
pub(crate) struct Entries {
    bytes: Vec<u8>,
    ends: Vec<u32>,
}

impl Entries {
    pub fn len(&self) -> u32 {
        self.ends.len() as u32
    }

    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    #[inline]
    pub fn get(&self, number: u32) -> &[u8] {
        let start = number.checked_sub(1).map_or(0, |before| self.ends[before as usize]);
        &self.bytes[start as usize..self.ends[number as usize] as usize]
    }

    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        (0..self.len()).map(|number| self.get(number))
    }

    /// Returns its number.
    #[inline]
    pub fn push(&mut self, entry: &[u8]) -> u32 {
        self.bytes.extend_from_slice(entry);
        self.ends.push(self.bytes.len() as u32);
        self.len() - 1
    }

    fn read(mut bytes: Vec<u8>) -> Result<Entries> {
        let (mut rest, mut end) = (Cursor(&bytes), 0_u32);
        let count = rest.count()?;
        let mut ends = Vec::with_capacity(count);
        for _ in 0..count {
            end = end.saturating_add(rest.u32()?);
            ends.push(end);
        }
        if rest.0.len() != end as usize {
            return Err(corrupt("a column's entries have the wrong length"));
        }
        bytes.drain(..bytes.len() - end as usize);
        Ok(Entries { bytes, ends })
    }
}

/// [`Entries`] that give the same bytes the same number.
#[derive(Debug, Default)]
pub(crate) struct Dictionary {
    pub entries: Entries,
    numbers: HashTable<u32>,
    hasher: RandomState,
}

impl Dictionary {
    /// `None` if it is new, and would take the entries past `room` bytes.
    #[inline]
    pub fn number_within(&mut self, entry: &[u8], room: usize) -> Option<u32> {
        let Dictionary { entries, numbers, hasher } = self;
        let hash = hasher.hash_one(entry);
        if let Some(&known) = numbers.find(hash, |&number| entries.get(number) == entry) {
            return Some(known);
        }
        let number = (entries.bytes() + entry.len() <= room).then(|| entries.push(entry))?;
        numbers.insert_unique(hash, number, |&number| hasher.hash_one(entries.get(number)));
        Some(number)
    }

    /// Spares its table growing step by step to so many more entries.
    pub fn expect(&mut self, more: usize) {
        let Dictionary { entries, numbers, hasher } = self;
        numbers.reserve(more, |&number| hasher.hash_one(entries.get(number)));
    }

    pub fn memory(&self) -> usize {
        heap(&self.entries.bytes) + heap(&self.entries.ends) + self.numbers.allocation_size()
    }
}

/// A block while it is made.
#[derive(Debug, Default)]
pub(crate) struct BlockWriter {
    pub cells: Vec<u32>,
    dictionary: Dictionary,
    room: usize,
}

impl BlockWriter {
    /// It starts with so many empty cells, and takes so many bytes of entries.
    pub fn new(rows: usize, room: usize) -> BlockWriter {
        BlockWriter { cells: vec![NONE; rows], dictionary: Dictionary::default(), room }
    }

    /// The cell that stands for an entry.
    #[inline]
    pub fn cell(&mut self, entry: &[u8]) -> u32 {
        self.dictionary.number_within(entry, self.room).map_or(LONG, |number| FIRST_ENTRY + number)
    }

    pub fn entries(&self) -> &Entries {
        &self.dictionary.entries
    }

    /// Its [`filled`](super::Extent::filled) and [`untold`](super::Extent::untold) cells.
    pub fn census(&self) -> [u32; 2] {
        let count = |of: Range<u32>| self.cells.iter().map(|cell| u32::from(of.contains(cell))).sum();
        let is_abridged =
            |cell: &&u32| cell.checked_sub(FIRST_ENTRY).is_some_and(|it| entry::is_abridged(self.entries().get(it)));
        let has_any = self.entries().iter().any(entry::is_abridged);
        let abridged = if has_any { self.cells.iter().filter(is_abridged).count() as u32 } else { 0 };
        [count(LONG..u32::MAX), count(LONG..FIRST_ENTRY) + abridged]
    }

    /// Leaves it only with which rows have a value.
    pub fn forget_entries(&mut self) {
        self.dictionary = Dictionary::default();
        self.cells.iter_mut().filter(|cell| **cell >= FIRST_ENTRY).for_each(|cell| *cell = LONG);
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        let entries = self.entries();
        let mut half = Vec::with_capacity(5 + 2 * entries.ends.len() + entries.bytes());
        put_len(&mut half, entries.ends.len());
        entries.iter().for_each(|entry| put_len(&mut half, entry.len()));
        half.extend_from_slice(&entries.bytes);
        write_half(&half, out);

        half.clear();
        let (packer, mut packed) = (BitPacker4x::new(), [0; 4 * CHUNK]);
        for cells in self.cells.chunks(CHUNK) {
            let mut chunk = [NONE; CHUNK];
            chunk[..cells.len()].copy_from_slice(cells);
            let width = packer.num_bits(&chunk);
            let len = packer.compress(&chunk, &mut packed, width);
            half.push(width);
            half.extend_from_slice(&packed[..len]);
        }
        write_half(&half, out);
    }
}

fn write_half(content: &[u8], out: &mut Vec<u8>) {
    let mut frame = Vec::new();
    if content.len() >= COMPRESSIBLE || content.ends_with(&[0; 16]) {
        compress(content, LEVEL, &mut frame);
    }
    let is_compressed = (1..2 * content.len() / 3).contains(&frame.len());
    put_len(out, if is_compressed { content.len() } else { 0 });
    put_bytes(out, if is_compressed { &frame } else { content });
}

/// A half as it is stored, after the length of its content if it is compressed.
#[derive(Debug, Clone, Copy)]
struct Half<'a>(usize, &'a [u8]);

impl<'a> Half<'a> {
    fn read(rest: &mut Cursor<'a>) -> Result<Half<'a>> {
        let half = Half(rest.u32()? as usize, rest.bytes()?);
        if half.len() > LONGEST_HALF { Err(corrupt("a column's block is too long")) } else { Ok(half) }
    }

    fn len(self) -> usize {
        self.0.max(self.1.len())
    }

    fn content(self) -> Result<Cow<'a, [u8]>> {
        let mut content = Vec::new();
        match self {
            Half(0, plain) => Ok(plain.into()),
            Half(len, frame) => decompress(frame, len, &mut content).map(|()| content.into()),
        }
    }
}

/// A block, opened.
#[derive(Debug, Default)]
pub(crate) struct Block {
    pub rows: Range<u32>,
    pub entries: Entries,
    /// Empty until they are [unpacked](Block::unpack).
    cells: Vec<u32>,
}

impl Block {
    /// Reads the entries alone. `claim` grows by all that the block will take.
    pub fn open(stored: &[u8], rows: Range<u32>, claim: Option<&mut Claim<impl Io>>) -> Result<Block> {
        let mut rest = Cursor(stored);
        let (entries, cells) = (Half::read(&mut rest)?, Half::read(&mut rest)?);
        if let Some(claim) = claim {
            claim.grow(entries.len() + cells.len() + 4 * (entries.len().min(rows.len()) + rows.len() + CHUNK))?;
        }
        Ok(Block { rows, entries: Entries::read(entries.content()?.into_owned())?, cells: Vec::new() })
    }

    /// Reads the cells from the same bytes, unless it has.
    pub fn unpack(&mut self, stored: &[u8]) -> Result<()> {
        if !self.cells.is_empty() {
            return Ok(());
        }
        let mut rest = Cursor(stored);
        let packed = Half::read(&mut rest).and_then(|_| Half::read(&mut rest))?.content()?;
        let (mut packed, packer) = (Cursor(&packed), BitPacker4x::new());
        let mut cells = vec![NONE; self.rows.len().next_multiple_of(CHUNK)];
        for chunk in cells.chunks_mut(CHUNK) {
            let width =
                Some(packed.byte()?).filter(|&width| width <= 32).ok_or_else(|| corrupt("a cell is too wide"))?;
            packer.decompress(packed.take(BitPacker4x::compressed_block_size(width))?, chunk, width);
        }
        if cells.iter().fold(0, |most, &cell| most.max(cell)) >= self.kinds() as u32 {
            return Err(corrupt("a cell has no entry"));
        }
        cells.truncate(self.rows.len());
        self.cells = cells;
        Ok(())
    }

    /// One more than the greatest that a cell may be.
    pub fn kinds(&self) -> usize {
        (FIRST_ENTRY + self.entries.len()) as usize
    }

    /// That of one of its rows.
    #[inline]
    pub fn cell(&self, row: u32) -> u32 {
        self.cells[(row - self.rows.start) as usize]
    }

    /// Copies those of some of its rows, which are rising.
    #[inline]
    pub fn gather(&self, rows: &[u32], out: &mut [u32]) {
        match rows.first().zip(rows.last()) {
            Some((first, last)) if (last - first) as usize + 1 == rows.len() => {
                out.copy_from_slice(&self.cells[(first - self.rows.start) as usize..][..rows.len()]);
            }
            _ => out.iter_mut().zip(rows).for_each(|(out, &row)| *out = self.cell(row)),
        }
    }

    /// Adds the rows whose cells pass to a set.
    #[inline]
    pub fn mark(&self, rows: &mut Bits, passes: impl Fn(u32) -> bool) {
        let (first, shift) = (self.rows.start as usize / 64, self.rows.start % 64);
        for (at, cells) in (first..).zip(self.cells.chunks(64)) {
            let mut flags = [0; 64];
            flags.iter_mut().zip(cells).for_each(|(flag, &cell)| *flag = u8::from(passes(cell)));
            // The product gathers the lowest bit of each of eight bytes in its top byte.
            let bits = |eight: &[u8; 8]| u64::from_le_bytes(*eight).wrapping_mul(0x0102_0408_1020_4080) >> 56;
            let word = flags.as_chunks().0.iter().rev().fold(0, |word, eight| word << 8 | bits(eight));
            rows.0[at] |= word << shift;
            rows.0.get_mut(at + 1).into_iter().for_each(|next| *next |= word.unbounded_shr(64 - shift));
        }
    }
}
