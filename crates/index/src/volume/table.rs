//! A volume's records, which take a key and a column to some bytes.
//!
//! ```text
//! block  = record*
//! record = step from the head before it, or 0:varint  [check:8]  body:bytes
//! body   = cell*
//! cell   = (2 * length + 1 if it skips columns):varint  [how many:u8]  content
//! list   = (step from the first head before:varint  (2 * length + 1 if it has only that head):varint)*     for a part's blocks
//! ```

use std::ops::Range;

use bytes::Bytes;
use futures::future::try_join_all;

use super::key::Key;
use super::{Volume, corrupt};
use crate::codec::{Cursor, put_len, put_varint};
use crate::threshold::Threshold;
use crate::{Io, Object, Output, Result, Reuse};

/// Only a block with one head is much longer.
const BLOCK: Threshold = Threshold::new(16 << 10, 24);
/// How much is written at a time.
pub(super) const WRITE: usize = 1 << 20;

/// Where some records are.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct Block {
    /// The head of the first.
    pub first: u64,
    /// Whether all have that head.
    pub is_single: bool,
    /// Counted through all parts.
    pub place: Range<u64>,
}

impl Block {
    /// What stands before a list's first block, if that has at least this head and starts here.
    pub fn before(first: u64, start: u64) -> Block {
        Block { first, is_single: false, place: start..start }
    }

    pub fn len(&self) -> u64 {
        self.place.end - self.place.start
    }

    /// Reads the block after this one from a list.
    #[inline]
    pub fn next(&self, list: &mut Cursor) -> Result<Block> {
        let (first, len) = (self.first.saturating_add(list.u64()?), list.u64()?);
        Ok(Block { first, is_single: len % 2 == 1, place: self.place.end..self.place.end.saturating_add(len / 2) })
    }

    /// Adds it to a list, after a block with this first head.
    pub fn write(&self, before: u64, list: &mut Vec<u8>) {
        put_varint(list, self.first - before);
        put_varint(list, 2 * self.len() + u64::from(self.is_single));
    }
}

impl Volume {
    /// Reads some blocks, which are in order, in one round.
    pub(super) async fn read(&self, io: &impl Io, mut blocks: &[Block], reuse: Reuse) -> Result<Vec<Bytes>> {
        let (mut reads, mut end) = (Vec::new(), 0u64);
        for &part in &self.parts {
            let start = end;
            end = end.saturating_add(part.len);
            let is_inside = |block: &&Block| start <= block.place.start && block.place.end <= end;
            let own = blocks.split_off(..blocks.iter().take_while(is_inside).count()).unwrap_or_default();
            reads.extend((!own.is_empty()).then(|| read_part(io, (part, start), own, reuse)));
        }
        if !blocks.is_empty() {
            return Err(corrupt("a block is outside its part"));
        }
        Ok(try_join_all(reads).await?.into_iter().flatten().collect())
    }
}

async fn read_part(io: &impl Io, (part, start): (Object, u64), blocks: &[Block], reuse: Reuse) -> Result<Vec<Bytes>> {
    let neighbours = Vec::from_iter(blocks.chunk_by(|a, b| a.place.end == b.place.start));
    let range = |blocks: &&[Block]| blocks[0].place.start - start..blocks[blocks.len() - 1].place.end - start;
    let ranges = Vec::from_iter(neighbours.iter().map(range));
    let mut found = Vec::with_capacity(blocks.len());
    for (mut bytes, blocks) in io.read(part, &ranges, reuse).await?.into_iter().zip(neighbours) {
        found.extend(blocks.iter().map(|block| bytes.split_to(block.len() as usize)));
    }
    Ok(found)
}

/// Goes through a block's records.
#[derive(Debug, Default)]
pub(super) struct Records {
    pub block: Bytes,
    used: usize,
    head: u64,
}

impl Records {
    pub fn new(first: u64, block: Bytes) -> Records {
        Records { block, used: 0, head: first }
    }

    /// The next one's key, and where in the block its body is.
    #[inline]
    pub fn next(&mut self) -> Result<Option<(Key, Range<usize>)>> {
        let mut rest = Cursor(&self.block[self.used..]);
        if rest.is_empty() {
            return Ok(None);
        }
        self.head = self.head.saturating_add(rest.u64()?);
        let check = if Key::has_check(self.head) { u64::from_le_bytes(rest.array()?) } else { 0 };
        let len = rest.bytes()?.len();
        self.used = self.block.len() - rest.0.len();
        Ok(Some((Key { head: self.head, check }, self.used - len..self.used)))
    }

    /// Notes where in the block each column's cell of a body is. It is empty if the column has none.
    #[inline]
    pub fn find_cells(&self, body: Range<usize>, cells: &mut [Range<usize>]) -> Result<()> {
        cells.fill(0..0);
        let (mut rest, mut column) = (Cursor(&self.block[body.clone()]), 0);
        while !rest.is_empty() {
            let head = rest.u64()?;
            column += if head % 2 == 1 { usize::from(rest.byte()?) } else { 0 };
            let len = rest.take((head / 2) as usize)?.len();
            let end = body.end - rest.0.len();
            *cells.get_mut(column).ok_or_else(|| corrupt("a record has too many cells"))? = end - len..end;
            column += 1;
        }
        Ok(())
    }
}

/// The cells that are not empty, each with its head and the columns that it skips.
#[inline]
fn with_heads<'a>(cells: impl Iterator<Item = &'a [u8]>) -> impl Iterator<Item = (usize, u8, &'a [u8])> {
    let mut next = 0;
    cells.zip(0u8..).filter(|(cell, _)| !cell.is_empty()).map(move |(cell, column)| {
        let skipped = column - std::mem::replace(&mut next, column + 1);
        (2 * cell.len() + usize::from(skipped > 0), skipped, cell)
    })
}

/// The length of the body with a cell, perhaps an empty one, for each column.
#[inline]
pub(super) fn body_len<'a>(cells: impl Iterator<Item = &'a [u8]>) -> usize {
    with_heads(cells).map(|(head, _, cell)| 1 + head.ilog2() as usize / 7 + head % 2 + cell.len()).sum()
}

#[inline]
pub(super) fn put_body<'a>(cells: impl Iterator<Item = &'a [u8]>, out: &mut Vec<u8>) {
    for (head, skipped, cell) in with_heads(cells) {
        put_len(out, head);
        out.extend((skipped > 0).then_some(skipped));
        out.extend_from_slice(cell);
    }
}

/// Cuts a part's records into blocks. A new one cuts the same from the start of any block on.
pub(super) struct Cutter {
    limit: u64,
    open: Block,
    head: u64,
    list: Vec<u8>,
    listed: u64,
}

impl Cutter {
    pub fn new() -> Cutter {
        Cutter { limit: BLOCK.get() as u64, open: Block::before(0, 0), head: 0, list: Vec::new(), listed: 0 }
    }

    /// Appends what stands before a record's body.
    #[inline]
    pub fn add(&mut self, key: Key, body_len: usize, out: &mut Vec<u8>) {
        if self.open.len() == 0 || (key.head != self.head && self.open.len() + body_len as u64 > self.limit) {
            self.close();
            (self.open, self.head) = (Block::before(key.head, 0), key.head);
        }
        let start = out.len();
        put_varint(out, key.head - std::mem::replace(&mut self.head, key.head));
        if Key::has_check(key.head) {
            out.extend_from_slice(&key.check.to_le_bytes());
        }
        put_len(out, body_len);
        self.open.is_single = key.head == self.open.first;
        self.open.place.end += (out.len() - start + body_len) as u64;
    }

    fn close(&mut self) {
        if self.open.len() > 0 {
            self.open.write(std::mem::replace(&mut self.listed, self.open.first), &mut self.list);
        }
    }

    /// The list of the blocks.
    pub fn finish(mut self) -> Vec<u8> {
        self.close();
        self.list
    }
}

/// Writes a part.
pub(super) struct PartWriter {
    cutter: Cutter,
    pending: Vec<u8>,
}

impl PartWriter {
    pub fn new() -> PartWriter {
        PartWriter { cutter: Cutter::new(), pending: Vec::new() }
    }

    /// Adds a record, unless all its cells are empty. Keys come in order.
    #[inline]
    pub fn add<'a>(&mut self, key: Key, cells: impl Iterator<Item = &'a [u8]> + Clone) {
        let len = body_len(cells.clone());
        if len > 0 {
            self.cutter.add(key, len, &mut self.pending);
            put_body(cells, &mut self.pending);
        }
    }

    /// About what it holds.
    pub fn memory(&self) -> usize {
        self.pending.capacity() + self.cutter.list.capacity()
    }

    /// Passes on what has been added, if that is much.
    #[inline]
    pub async fn flush(&mut self, out: &mut impl Output) -> Result<()> {
        if self.pending.len() >= WRITE {
            out.write(std::mem::replace(&mut self.pending, Vec::with_capacity(WRITE + WRITE / 4)).into()).await?;
        }
        Ok(())
    }

    /// Its object and the list of its blocks, unless it has no record.
    pub async fn finish(self, out: &mut impl Output) -> Result<Option<(Object, Vec<u8>)>> {
        let list = self.cutter.finish();
        if list.is_empty() {
            return Ok(None);
        }
        out.write(self.pending.into()).await?;
        Ok(Some((out.finish().await?, list)))
    }
}
