//! Varints, compression, and a reader that turns bad bytes into errors.

use std::cell::RefCell;

use zstd::bulk::{Compressor, Decompressor};

use crate::{Error, Result};

/// No block or record is longer than this. It is above the largest request, so only garbage meets it.
pub(crate) const MAX_RAW_BYTES: usize = 1 << 30;

#[cold]
pub(crate) fn corrupt(what: &str) -> Error {
    Error::Corrupt(what.to_owned())
}

/// Refuses a version that this build does not read.
pub(crate) fn check_version(what: &str, found: u8, known: u8) -> Result<()> {
    if !(1..=known).contains(&found) {
        let cause = format!("{what} has format {found}, and this build reads only up to {known}; run a later release");
        return Err(Error::UnknownFormat(cause));
    }
    Ok(())
}

#[inline]
pub(crate) fn put_varint(out: &mut Vec<u8>, value: impl Into<u64>) {
    let mut value = value.into();
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}

/// A varint as a little-endian word, and its length. It takes no branch, for lengths that can't be predicted.
#[inline(always)]
pub(crate) fn varint_word(value: u32) -> (u64, usize) {
    let more = (value | 1).ilog2() / 7;
    let spread = (0..5).fold(0, |word, at| word | (u64::from(value) << at & 0x7f << (8 * at)));
    (spread | 0x8080_8080 >> (32 - 8 * more), 1 + more as usize)
}

/// The varint of up to five bytes that a word starts with, and its length. That is above five if it has more.
#[inline(always)]
pub(crate) fn varint_in(word: u64) -> (u64, usize) {
    let ends = !word & 0x8080_8080_8080_8080;
    let word = word & (ends ^ ends.wrapping_sub(1));
    ((0..5).fold(0, |value, at| value | (word >> at & 0x7f << (7 * at))), ends.trailing_zeros() as usize / 8 + 1)
}

/// The eight bytes from `at` on as a little-endian word, with zeros past the end.
#[inline(always)]
pub(crate) fn word_at(bytes: &[u8], at: usize) -> u64 {
    match (bytes[at..].first_chunk(), bytes.last_chunk()) {
        (Some(word), _) => u64::from_le_bytes(*word),
        (None, Some(last)) => u64::from_le_bytes(*last).unbounded_shr(8 * (at + 8 - bytes.len()) as u32),
        (None, None) => bytes[at..].iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)),
    }
}

/// Appends numbers of such lengths.
#[inline]
pub(crate) fn put_varints(out: &mut Vec<u8>, values: impl ExactSizeIterator<Item = u32>) {
    let mut end = out.len();
    out.resize(end + 5 * values.len() + 3, 0);
    let bytes = &mut out[..];
    for (word, len) in values.map(varint_word) {
        bytes[end..end + 8].copy_from_slice(&word.to_le_bytes());
        end += len;
    }
    out.truncate(end);
}

#[inline]
pub(crate) fn put_len(out: &mut Vec<u8>, len: usize) {
    put_varint(out, len as u64);
}

/// Writes bytes after their length.
pub(crate) fn put_bytes(out: &mut Vec<u8>, bytes: &[u8]) {
    put_len(out, bytes.len());
    out.extend_from_slice(bytes);
}

/// The step between two numbers, small whichever way it goes.
#[inline]
pub(crate) fn step(from: u32, to: u32) -> u32 {
    let difference = to.wrapping_sub(from) as i32;
    ((difference << 1) ^ (difference >> 31)) as u32
}

/// Undoes [`step`].
#[inline]
pub(crate) fn after_step(from: u32, step: u32) -> u32 {
    from.wrapping_add((step >> 1) ^ (step & 1).wrapping_neg())
}

pub(crate) fn utf8(bytes: &[u8]) -> Result<&str> {
    simdutf8::basic::from_utf8(bytes).map_err(|_| corrupt("text is not UTF-8"))
}

/// Reads stored bytes from the front.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Cursor<'a>(pub &'a [u8]);

impl<'a> Cursor<'a> {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub fn take(&mut self, len: usize) -> Result<&'a [u8]> {
        self.0.split_off(..len).ok_or_else(|| corrupt("cut short"))
    }

    #[inline]
    pub fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        let (array, rest) = self.0.split_first_chunk().ok_or_else(|| corrupt("cut short"))?;
        self.0 = rest;
        Ok(*array)
    }

    #[inline]
    pub fn byte(&mut self) -> Result<u8> {
        self.array().map(|[byte]| byte)
    }

    #[inline(always)]
    pub fn u64(&mut self) -> Result<u64> {
        if let [byte @ ..0x80, rest @ ..] = self.0 {
            self.0 = rest;
            return Ok(u64::from(*byte));
        }
        // Without a branch for each byte, which would often be mispredicted.
        if let Some((value, len @ ..=5)) = self.0.first_chunk().map(|word| varint_in(u64::from_le_bytes(*word))) {
            self.0 = &self.0[len..];
            return Ok(value);
        }
        self.long_u64()
    }

    #[inline(never)]
    fn long_u64(&mut self) -> Result<u64> {
        let mut value = 0;
        for shift in (0..64).step_by(7) {
            let byte = self.byte()?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(value);
            }
        }
        Err(corrupt("a varint does not end"))
    }

    #[inline(always)]
    pub fn u32(&mut self) -> Result<u32> {
        u32::try_from(self.u64()?).map_err(|_| corrupt("a number is too large"))
    }

    /// The number of items to come. Each takes at least a byte, which bounds what garbage can make us allocate.
    #[inline]
    pub fn count(&mut self) -> Result<usize> {
        let count = self.u64()?;
        if count > self.0.len() as u64 { Err(corrupt("a count is too large")) } else { Ok(count as usize) }
    }

    /// Reads what [`put_bytes`] wrote.
    #[inline]
    pub fn bytes(&mut self) -> Result<&'a [u8]> {
        let len = self.count()?;
        self.take(len)
    }
}

thread_local! {
    // Making a context costs more than using it on a block.
    static COMPRESSOR: RefCell<Compressor<'static>> = RefCell::default();
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// Appends `raw` as one zstd frame.
pub(crate) fn compress(raw: &[u8], level: i32, out: &mut Vec<u8>) {
    out.reserve(zstd::zstd_safe::compress_bound(raw.len()));
    let mut end = std::io::Cursor::new(out);
    end.set_position(end.get_ref().len() as u64);
    COMPRESSOR
        .with_borrow_mut(|zstd| zstd.set_compression_level(level).and_then(|()| zstd.compress_to_buffer(raw, &mut end)))
        .expect("the buffer holds zstd's worst case");
}

/// The zstd frame that some bytes start with, and the length that it states for its content.
pub(crate) fn first_frame(bytes: &[u8]) -> Result<(&[u8], usize)> {
    let frame = zstd::zstd_safe::find_frame_compressed_size(bytes).ok().and_then(|len| bytes.get(..len));
    let stated = zstd::zstd_safe::get_frame_content_size(bytes).ok().flatten();
    frame.zip(stated.map(|len| len as usize)).ok_or_else(|| corrupt("a block does not decompress"))
}

/// Appends the content of a zstd frame, which must be `len` bytes.
pub(crate) fn decompress(frame: &[u8], len: usize, out: &mut Vec<u8>) -> Result<()> {
    let stated = zstd::zstd_safe::get_frame_content_size(frame).ok().flatten();
    if len > MAX_RAW_BYTES || stated != Some(len as u64) {
        return Err(corrupt("a compressed block has the wrong length"));
    }
    out.reserve(len);
    let mut end = std::io::Cursor::new(out);
    end.set_position(end.get_ref().len() as u64);
    match DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress_to_buffer(frame, &mut end)) {
        Ok(written) if written == len => Ok(()),
        _ => Err(corrupt("a block does not decompress")),
    }
}
