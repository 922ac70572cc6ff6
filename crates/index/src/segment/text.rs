//! The text table: pieces in order of position.
//!
//! ```text
//! block  = zstd(headers:bytes  the pieces' text, end to end)
//! header = lead  form:varint  tokens:varint  length:varint
//! lead   = (2 * terms + 1 if it starts with a gap):u8  term:bytes*
//! ```
//!
//! Nothing in a block says where it stands in the stream, so a merge can copy it as it is.

use std::ops::Range;

use super::{Table, Tables};
use crate::Result;
use crate::codec::{Cursor, corrupt, decompress, put_bytes, put_len, put_varint};
use crate::form::Form;
use crate::term::{Lead, MAX_POSITIONS};

/// A block is closed once it is this long. A snippet decompresses one or two.
const BLOCK: usize = 48 << 10;
/// Text that compresses well is also quick to compress and decompress. Its blocks may be longer, as far as it takes to
/// store this much in each.
const STORED_BLOCK: usize = 16 << 10;
const LONGEST_BLOCK: usize = 128 << 10;
/// The zstd level of usual blocks, and of those that are half as long again.
const LEVELS: [i32; 2] = [1, 3];

#[derive(Debug, Default)]
pub(crate) struct TextWriter {
    headers: Vec<u8>,
    text: Vec<u8>,
    raw: Vec<u8>,
    block_start: u32,
    position: u32,
    /// How much text like that of the last block would be stored in [`STORED_BLOCK`] bytes.
    fitting: usize,
}

impl TextWriter {
    /// Where the next piece's lead will start.
    pub fn position(&self) -> u32 {
        self.position
    }

    pub fn push(&mut self, tables: &mut Tables, lead: &Lead, form: Form, tokens: u32, text: &[u8]) {
        // A huge piece gets a block to itself, so that its neighbours' snippets don't read it.
        if text.len() > 2 * BLOCK {
            self.flush(tables);
        }
        lead.write(&mut self.headers);
        put_varint(&mut self.headers, form.0);
        put_varint(&mut self.headers, tokens);
        put_len(&mut self.headers, text.len());
        self.text.extend_from_slice(text);
        self.advance(tables, lead.positions() + tokens.max(1), 1, text.len());
        if self.headers.len() + self.text.len() >= self.fitting.clamp(BLOCK, LONGEST_BLOCK) {
            self.flush(tables);
        }
    }

    /// Whether a block with this much in it is worth keeping as it is. If so, closes the open block to make way.
    pub fn makes_way_for(&mut self, tables: &mut Tables, raw_len: usize) -> bool {
        let open = self.headers.len() + self.text.len();
        let worth = raw_len >= BLOCK / 2 && (open == 0 || open >= BLOCK / 4);
        if worth {
            self.flush(tables);
        }
        worth
    }

    /// Adds another segment's block, after [`TextWriter::makes_way_for`] agreed.
    pub fn copy(&mut self, tables: &mut Tables, frame: &[u8], block: &TextBlock, pieces: &[StoredPiece]) {
        tables.add(Table::Text, self.position, [block.raw.len() as u64, 0], |out| out.extend_from_slice(frame));
        tables.note_size(block.raw.len());
        let positions = pieces.last().map_or(0, |last| last.extent().end - block.start);
        self.advance(tables, positions, pieces.len() as u32, pieces.iter().map(|piece| piece.text.len()).sum());
        self.block_start = self.position;
    }

    fn advance(&mut self, tables: &mut Tables, positions: u32, pieces: u32, text_bytes: usize) {
        self.position = self.position.saturating_add(positions);
        tables.segment.text_bytes += text_bytes as u64;
        tables.segment.layout.pieces += pieces;
        tables.segment.layout.positions = self.position;
    }

    pub fn flush(&mut self, tables: &mut Tables) {
        if !self.headers.is_empty() {
            self.raw.clear();
            put_bytes(&mut self.raw, &self.headers);
            self.raw.append(&mut self.text);
            let level = LEVELS[usize::from(self.fitting >= BLOCK + BLOCK / 2)];
            let stored = tables.add_compressed(Table::Text, self.block_start, &self.raw, Some(level));
            self.fitting = STORED_BLOCK * self.raw.len() / stored;
            self.headers.clear();
            self.block_start = self.position;
            [&mut self.raw, &mut self.text]
                .into_iter()
                .filter(|buffer| buffer.capacity() > 8 * BLOCK)
                .for_each(|buffer| *buffer = Vec::new());
        }
    }
}

#[derive(Debug, Clone, Copy)]
pub(crate) struct StoredPiece<'a> {
    /// Its lead, as stored.
    lead: &'a [u8],
    /// The position of its first token.
    pub start: u32,
    pub tokens: u32,
    pub form: Form,
    pub text: &'a [u8],
}

impl StoredPiece<'_> {
    /// The positions that it takes, without its lead.
    pub fn extent(&self) -> Range<u32> {
        self.start..self.start + self.tokens.max(1)
    }

    pub fn lead(&self) -> Result<Lead> {
        Lead::read(&mut Cursor(self.lead))
    }
}

/// A block, decompressed.
#[derive(Debug, Default)]
pub(crate) struct TextBlock {
    raw: Vec<u8>,
    start: u32,
}

impl TextBlock {
    /// Replaces the content with that of a block whose first position is `start`.
    pub fn load(&mut self, frame: &[u8], raw_len: usize, start: u32) -> Result<()> {
        self.raw.clear();
        self.start = start;
        decompress(frame, raw_len, &mut self.raw)
    }

    pub fn len(&self) -> usize {
        self.raw.len()
    }

    pub fn pieces(&self) -> Result<Vec<StoredPiece<'_>>> {
        let mut text = Cursor(&self.raw);
        let mut headers = Cursor(text.bytes()?);
        let (mut pieces, mut position) = (Vec::new(), self.start);
        while !headers.is_empty() {
            let (lead, lead_positions) = Lead::skip(&mut headers)?;
            let (form, tokens, len) = (Form(headers.u32()? as u16), headers.u32()?, headers.u32()?);
            let start = position.saturating_add(lead_positions);
            position = start.saturating_add(tokens.max(1));
            if position >= MAX_POSITIONS || tokens > len {
                return Err(corrupt("a piece has too many tokens"));
            }
            pieces.push(StoredPiece { lead, start, tokens, form, text: text.take(len as usize)? });
        }
        Ok(pieces)
    }
}
