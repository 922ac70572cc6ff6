//! The text table: pieces in order of position.
//!
//! ```text
//! block  = zstd(headers:bytes  the pieces' text, end to end)  [zstd(the text of the framed pieces, end to end)]
//! header = lead  (form + 65,536 if it is framed):varint  tokens:varint  length:varint
//! lead   = (2 * terms + 1 if it starts with a gap):u8  term:bytes*
//! ```
//!
//! Nothing in a block says where it stands in the stream, so a merge can copy it as it is. The second frame comes from
//! the log in the same way.

use std::ops::Range;

use super::{Table, Tables};
use crate::Result;
use crate::codec::{Cursor, compress, corrupt, decompress, first_frame, put_bytes, put_len, put_varint};
use crate::form::Form;
use crate::term::{Lead, MAX_POSITIONS};
use crate::threshold::Threshold;

/// A block is closed once it is this long. A snippet decompresses one or two.
const BLOCK: Threshold = Threshold::new(48 << 10, 200);
/// Text that compresses well is also quick to compress and decompress. Its blocks may be longer, as far as it takes to
/// store this much in each.
const STORED_BLOCK: usize = 16 << 10;
const LONGEST_BLOCK: Threshold = Threshold::new(128 << 10, 400);
/// The zstd level of usual blocks, and of those that are half as long again.
const LEVELS: [i32; 2] = [1, 3];

/// Added to the form of a piece whose text is in its block's second frame.
const FRAMED: u32 = 1 << u16::BITS;

/// A piece to be written.
pub(crate) struct NewPiece<'a> {
    pub lead: Lead,
    pub form: Form,
    pub tokens: u32,
    pub text: &'a [u8],
}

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

    pub fn push(&mut self, tables: &mut Tables, piece: &NewPiece) {
        // A huge piece gets a block to itself, so that its neighbours' snippets don't read it.
        if piece.text.len() > 2 * BLOCK.get() {
            self.flush(tables);
        }
        self.add(tables, piece, false);
        if self.headers.len() + self.text.len() >= self.fitting.min(LONGEST_BLOCK.get()).max(BLOCK.get()) {
            self.flush(tables);
        }
    }

    /// Ends a block with these pieces. `frame` holds the text of those that are marked true.
    pub fn push_framed<'a>(
        &mut self,
        tables: &mut Tables,
        pieces: impl Iterator<Item = (NewPiece<'a>, bool)>,
        frame: &[u8],
    ) {
        if self.headers.len() + self.text.len() >= BLOCK.get() / 2 {
            self.flush(tables);
        }
        let mut framed_len = 0;
        for (piece, is_framed) in pieces {
            self.add(tables, &piece, is_framed);
            framed_len += if is_framed { piece.text.len() } else { 0 };
        }
        let start = self.close();
        let len = self.raw.len() + framed_len;
        tables.add(Table::Text, start, [len as u64, 0], |out| {
            compress(&self.raw, LEVELS[0], out);
            out.extend_from_slice(frame);
        });
        tables.note_size(len);
    }

    fn add(&mut self, tables: &mut Tables, piece: &NewPiece, is_framed: bool) {
        tables.note_piece(piece.form, piece.tokens, piece.text);
        piece.lead.write(&mut self.headers);
        put_varint(&mut self.headers, u32::from(piece.form.0) + u32::from(is_framed) * FRAMED);
        put_varint(&mut self.headers, piece.tokens);
        put_len(&mut self.headers, piece.text.len());
        if !is_framed {
            self.text.extend_from_slice(piece.text);
        }
        self.advance(tables, piece.lead.positions() + piece.tokens.max(1), 1, piece.text.len());
    }

    /// Moves the open block to `raw`, and returns its first position.
    fn close(&mut self) -> u32 {
        self.raw.clear();
        put_bytes(&mut self.raw, &self.headers);
        self.raw.append(&mut self.text);
        self.headers.clear();
        std::mem::replace(&mut self.block_start, self.position)
    }

    /// Whether a block with this much in it is worth keeping as it is. If so, closes the open block to make way.
    pub fn makes_way_for(&mut self, tables: &mut Tables, raw_len: usize) -> bool {
        let open = self.headers.len() + self.text.len();
        let worth = raw_len >= BLOCK.get() / 2 && (open == 0 || open >= BLOCK.get() / 4);
        if worth {
            self.flush(tables);
        }
        worth
    }

    /// Adds another segment's block, after [`TextWriter::makes_way_for`] agreed.
    pub fn copy(&mut self, tables: &mut Tables, frame: &[u8], block: &TextBlock, pieces: &[StoredPiece]) {
        pieces.iter().for_each(|piece| tables.note_piece(piece.form, piece.tokens, piece.text));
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
            let start = self.close();
            let level = LEVELS[usize::from(self.fitting >= BLOCK.get() + BLOCK.get() / 2)];
            let stored = tables.add_compressed(Table::Text, start, &self.raw, Some(level));
            self.fitting = STORED_BLOCK * self.raw.len() / stored;
            [&mut self.raw, &mut self.text]
                .into_iter()
                .filter(|buffer| buffer.capacity() > 8 * BLOCK.get())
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

    /// Whether it overlaps any of some rising ranges, of which it drops those that end before it.
    #[inline]
    pub fn overlaps_next(&self, ranges: &mut &[Range<u32>]) -> bool {
        *ranges = &ranges[ranges.iter().take_while(|range| range.end <= self.start).count()..];
        ranges.first().is_some_and(|range| range.start < self.extent().end)
    }

    pub fn lead(&self) -> Result<Lead> {
        Lead::read(&mut Cursor(self.lead))
    }
}

/// A block, decompressed.
#[derive(Debug, Default)]
pub(crate) struct TextBlock {
    raw: Vec<u8>,
    /// How much of it is the first frame's.
    first_len: usize,
    start: u32,
}

impl TextBlock {
    /// Replaces the content with that of a block whose first position is `start`.
    pub fn load(&mut self, stored: &[u8], raw_len: usize, start: u32) -> Result<()> {
        self.raw.clear();
        self.raw.reserve(raw_len.min(2 * LONGEST_BLOCK.get()));
        (self.start, self.first_len) = (start, 0);
        let (first, first_len) = first_frame(stored)?;
        let (first_len, second) = (first_len.min(raw_len), &stored[first.len()..]);
        decompress(first, first_len, &mut self.raw)?;
        self.first_len = first_len;
        if first_len < raw_len { decompress(second, raw_len - first_len, &mut self.raw) } else { Ok(()) }
    }

    pub fn len(&self) -> usize {
        self.raw.len()
    }

    pub fn pieces(&self) -> Result<Vec<StoredPiece<'_>>> {
        let (first, second) = self.raw.split_at(self.first_len);
        let (mut text, mut framed) = (Cursor(first), Cursor(second));
        let mut headers = Cursor(text.bytes()?);
        let (mut pieces, mut position) = (Vec::new(), self.start);
        while !headers.is_empty() {
            let (lead, lead_positions) = Lead::skip(&mut headers)?;
            let (form, tokens, len) = (headers.u32()?, headers.u32()?, headers.u32()?);
            let start = position.saturating_add(lead_positions);
            position = start.saturating_add(tokens.max(1));
            if position >= MAX_POSITIONS || tokens > len {
                return Err(corrupt("a piece has too many tokens"));
            }
            let text = if form & FRAMED == 0 { &mut text } else { &mut framed }.take(len as usize)?;
            pieces.push(StoredPiece { lead, start, tokens, form: Form(form as u16), text });
        }
        Ok(pieces)
    }
}
