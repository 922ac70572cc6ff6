//! One buffer that is read as JSON at the front and overwritten with protobuf behind.
//!
//! ```text
//! | protobuf so far | gap | JSON still to read |
//!                 write  read
//! ```
//!
//! Protobuf is the shorter of the two, so the gap grows, and a 256 MiB request needs no second buffer.

use std::ops::Range;

use crate::otlp::{Invalid, wire::Varint};

/// Strings are copied this many bytes at a time.
const BLOCK: usize = 16;
/// After this many bytes without an escape, a string is likely to go on that way.
const LONG_RUN: usize = 64;

pub struct Buffer {
    bytes: Vec<u8>,
    read: usize,
    write: usize,
    /// Bytes added to widen the gap, which offsets in error messages leave out.
    added: usize,
}

impl Buffer {
    pub fn new(bytes: Vec<u8>) -> Buffer {
        let read = if bytes.starts_with("\u{feff}".as_bytes()) { 3 } else { 0 };
        Buffer { bytes, read, write: 0, added: 0 }
    }

    /// How much JSON has been read.
    pub fn consumed(&self) -> usize {
        self.read - self.added
    }

    /// How much protobuf has been written.
    pub fn written(&self) -> usize {
        self.write
    }

    pub fn take_output(&mut self) -> Vec<u8> {
        let mut output = std::mem::take(&mut self.bytes);
        output.truncate(self.write);
        (self.read, self.write, self.added) = (0, 0, 0);
        output
    }

    #[cold]
    pub fn error(&self, problem: impl Into<String>) -> Invalid {
        Invalid::Json { problem: problem.into(), at: self.consumed() }
    }

    /// The next byte that is not white space.
    #[inline]
    pub fn peek(&mut self) -> Option<u8> {
        loop {
            match self.bytes.get(self.read) {
                Some(b' ' | b'\n' | b'\r' | b'\t') => self.read += 1,
                byte => return byte.copied(),
            }
        }
    }

    #[inline]
    pub fn eat(&mut self, byte: u8) -> bool {
        let found = self.peek() == Some(byte);
        self.read += usize::from(found);
        found
    }

    #[inline]
    pub fn expect(&mut self, byte: u8) -> Result<(), Invalid> {
        if self.eat(byte) { Ok(()) } else { Err(self.error(format!("expected `{}`", char::from(byte)))) }
    }

    /// Reads a number or a literal, unchecked. The range is good until the next write.
    pub fn word(&mut self) -> Range<usize> {
        let start = self.read;
        let in_word = |byte: &&u8| byte.is_ascii_alphanumeric() || matches!(byte, b'-' | b'+' | b'.');
        self.read += self.bytes[start..].iter().take_while(in_word).count();
        start..self.read
    }

    /// Reads a string into the gap. The range is good until the next write.
    #[inline]
    pub fn scratch_string(&mut self) -> Result<Range<usize>, Invalid> {
        let start = self.write;
        self.copy_string()?;
        Ok(start..std::mem::replace(&mut self.write, start))
    }

    pub fn slice(&self, range: Range<usize>) -> &[u8] {
        &self.bytes[range]
    }

    /// The output from `start` on.
    pub fn output_from(&mut self, start: usize) -> &mut [u8] {
        &mut self.bytes[start..self.write]
    }

    pub fn truncate(&mut self, len: usize) {
        self.write = len;
    }

    #[inline]
    pub fn put(&mut self, bytes: &[u8]) {
        self.make_room(bytes.len());
        self.bytes[self.write..self.write + bytes.len()].copy_from_slice(bytes);
        self.write += bytes.len();
    }

    /// Writes the length of the output after `start` into the byte before it, moving that output if one isn't enough.
    #[inline]
    pub fn close(&mut self, start: usize) {
        let len = self.write - start;
        if len < 0x80 {
            self.bytes[start - 1] = len as u8;
            return;
        }
        let prefix = Varint::new(len as u64);
        let more = prefix.len() - 1;
        self.make_room(more);
        self.bytes.copy_within(start..self.write, start + more);
        self.bytes[start - 1..start + more].copy_from_slice(&prefix);
        self.write += more;
    }

    #[inline]
    fn make_room(&mut self, bytes: usize) {
        if self.read - self.write < bytes {
            self.widen(bytes);
        }
    }

    /// Needed only by odd documents, such as a list of long strings with nothing between them. Widening in proportion
    /// keeps the moves few.
    #[cold]
    fn widen(&mut self, bytes: usize) {
        let more = bytes + self.bytes.len() / 256;
        self.bytes.reserve_exact(more);
        self.bytes.splice(self.read..self.read, std::iter::repeat_n(0, more));
        self.read += more;
        self.added += more;
    }

    /// Reads a string and appends it, decoded, to the output. Invalid UTF-8 is left for the protobuf reader to repair.
    pub fn copy_string(&mut self) -> Result<(), Invalid> {
        self.expect(b'"')?;
        // A whole block is stored even if only part of it counts. No escape decodes to more than its own length.
        self.make_room(BLOCK);
        let bytes = self.bytes.as_mut_slice();
        let (mut read, mut write) = (self.read, self.write);
        let outcome = loop {
            let run = copy_run(bytes, read, write);
            (read, write) = (read + run, write + run);
            match bytes[read..] {
                [b'"', ..] => break Ok(()),
                [b'\\', letter, ..] if SHORT_ESCAPES[usize::from(letter)] != 0 => {
                    bytes[write] = SHORT_ESCAPES[usize::from(letter)];
                    (read, write) = (read + 2, write + 1);
                }
                [] => break Err("a string has no closing quote"),
                _ => {
                    let Some((char, len)) = unicode_escape(&bytes[read..]) else { break Err("a bad escape") };
                    write += char.encode_utf8(&mut bytes[write..]).len();
                    read += len;
                }
            }
        };
        (self.read, self.write) = (read + usize::from(outcome.is_ok()), write);
        outcome.map_err(|problem| self.error(problem))
    }
}

/// Copies up to the next quote or backslash, or to the end, and returns how far that is.
#[inline(always)]
fn copy_run(bytes: &mut [u8], read: usize, write: usize) -> usize {
    let mut run = 0;
    // Escapes come every few bytes in embedded JSON, too often to call memchr and memmove for each run.
    while run < LONG_RUN
        && let Some(&block) = bytes[read + run..].first_chunk::<BLOCK>()
    {
        bytes[write + run..][..BLOCK].copy_from_slice(&block);
        let word = u128::from_le_bytes(block);
        let stops = u128::from(stops(word as u64)) | u128::from(stops((word >> 64) as u64)) << 64;
        if stops != 0 {
            return run + stops.trailing_zeros() as usize / 8;
        }
        run += BLOCK;
    }
    let rest = &bytes[read + run..];
    let more = memchr::memchr2(b'"', b'\\', rest).unwrap_or(rest.len());
    bytes.copy_within(read + run..read + run + more, write + run);
    run + more
}

/// A word whose lowest set bit is in the first byte that is a quote or a backslash.
#[inline(always)]
fn stops(word: u64) -> u64 {
    const ONES: u64 = u64::MAX / 0xff;
    let zero_bytes = |word: u64| word.wrapping_sub(ONES) & !word & (ONES * 0x80);
    zero_bytes(word ^ (ONES * u64::from(b'"'))) | zero_bytes(word ^ (ONES * u64::from(b'\\')))
}

/// What each two-character escape stands for; 0 for the others.
static SHORT_ESCAPES: [u8; 256] = {
    let (letters, meanings) = (b"\"\\/bfnrt", b"\"\\/\x08\x0c\n\r\t");
    let (mut table, mut i) = ([0; 256], 0);
    while i < letters.len() {
        table[letters[i] as usize] = meanings[i];
        i += 1;
    }
    table
};

/// The character of a `\uXXXX` escape or of a surrogate pair, and the escape's length.
fn unicode_escape(text: &[u8]) -> Option<(char, usize)> {
    let unit = |text: &[u8]| {
        let digits = text.strip_prefix(b"\\u")?.get(..4)?;
        digits.iter().try_fold(0, |unit, &digit| Some(unit << 4 | char::from(digit).to_digit(16)?))
    };
    let first = unit(text)?;
    if (0xd800..0xdc00).contains(&first)
        && let Some(second @ 0xdc00..0xe000) = unit(&text[6..])
    {
        return Some((char::from_u32(0x10000 + ((first - 0xd800) << 10) + second - 0xdc00)?, 12));
    }
    Some((char::from_u32(first).unwrap_or(char::REPLACEMENT_CHARACTER), 6))
}
