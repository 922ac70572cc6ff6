//! Decompression in short steps, within memory that is reserved for it.
//!
//! The size of the output is unknown, and what a header says of it can't be trusted. A usual request is decompressed
//! once, into a buffer that grows. Past [`ONE_PASS_BYTES`], or when memory is short, the rest is only counted; then
//! the exact amount is reserved and the work is done again. So a bomb is refused without ever being held.

use std::io::{self, BufRead, Cursor, Read};

use flate2::bufread::{DeflateDecoder, MultiGzDecoder, ZlibDecoder};
use tidewrack_engine::{Permit, Work};
use tidewrack_index::pause;
use tidewrack_spans::otlp::{Invalid, MAX_REQUEST_BYTES};
use zstd::zstd_safe::{DCtx, InBuffer, OutBuffer, get_error_name};

use super::memory_for;
use crate::api::error::{Error, Result};

pub const ONE_PASS_BYTES: usize = 32 << 20;
/// Under a millisecond of work.
const STEP: usize = 256 << 10;
/// The second pass frees its input whenever it has read this much.
const SPENT_INPUT: usize = 32 << 20;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Compression {
    Gzip,
    Deflate,
    Zstd,
}

impl Compression {
    pub const NAMES: &str = "gzip, deflate, zstd";

    /// By its name in HTTP or gRPC. The outer `None` is an unknown name.
    pub fn named(name: &[u8]) -> Option<Option<Compression>> {
        match &name.trim_ascii().to_ascii_lowercase()[..] {
            b"" | b"identity" => Some(None),
            b"gzip" | b"x-gzip" => Some(Some(Compression::Gzip)),
            b"deflate" => Some(Some(Compression::Deflate)),
            b"zstd" => Some(Some(Compression::Zstd)),
            _ => None,
        }
    }
}

/// `hold` covers the input, and afterwards the output.
pub async fn decompress(compression: Compression, input: Vec<u8>, work: &Work, hold: &mut Permit) -> Result<Vec<u8>> {
    let input_len = input.len();
    let mut decoder = Decoder::new(compression, input);
    let (mut output, mut len, mut keeping) = (Vec::with_capacity((8 * input_len).min(ONE_PASS_BYTES)), 0, true);
    loop {
        let before = output.len();
        let done = decoder.step(&mut output)?;
        len += output.len() - before;
        if len > MAX_REQUEST_BYTES {
            return Err(Invalid::TooLarge.into());
        }
        let fixed = input_len + decoder.window(len);
        keeping = keeping && len <= ONE_PASS_BYTES && hold.try_ensure(fixed + len);
        if !keeping {
            output.clear();
            output.shrink_to(STEP);
            hold.shrink_to(fixed + STEP);
            hold.ensure(work, fixed + STEP, fixed).await?;
        }
        match done {
            true if keeping => {
                // Room that was never written to may still be resident, from the allocator's earlier use of it.
                output.shrink_to(len + (1 << 20));
                return Ok(output);
            }
            true => break,
            false => pause().await,
        }
    }

    let window = decoder.window(len);
    let mut decoder = Decoder::new(compression, decoder.input().take());
    let peak = window + (len.max(input_len) + input_len.min(SPENT_INPUT)).min(len + input_len);
    hold.ensure(work, peak.max(memory_for(len)), input_len).await?;
    output = Vec::with_capacity(len + STEP);
    while !decoder.step(&mut output)? {
        decoder.input().free_spent();
        pause().await;
    }
    Ok(output)
}

enum Decoder {
    Gzip(MultiGzDecoder<Input>),
    Zlib(ZlibDecoder<Input>),
    /// `deflate` means zlib, but some clients leave off its header.
    Raw(DeflateDecoder<Input>),
    Zstd {
        context: DCtx<'static>,
        input: Input,
        in_frame: bool,
    },
}

impl Decoder {
    fn new(compression: Compression, bytes: Vec<u8>) -> Decoder {
        let zlib = matches!(bytes[..], [a, b, ..] if a & 0x0f == 8 && u16::from_be_bytes([a, b]) % 31 == 0);
        let input = Input { bytes: Cursor::new(bytes), allowance: STEP };
        match compression {
            Compression::Gzip => Decoder::Gzip(MultiGzDecoder::new(input)),
            Compression::Deflate if zlib => Decoder::Zlib(ZlibDecoder::new(input)),
            Compression::Deflate => Decoder::Raw(DeflateDecoder::new(input)),
            Compression::Zstd => Decoder::Zstd { context: DCtx::create(), input, in_frame: false },
        }
    }

    fn input(&mut self) -> &mut Input {
        match self {
            Decoder::Gzip(decoder) => decoder.get_mut(),
            Decoder::Zlib(decoder) => decoder.get_mut(),
            Decoder::Raw(decoder) => decoder.get_mut(),
            Decoder::Zstd { input, .. } => input,
        }
    }

    /// The decoder's own memory after this much output. A zstd window can be 128 MiB, but fills only with the output.
    fn window(&self, output: usize) -> usize {
        match self {
            Decoder::Zstd { context, .. } => context.sizeof().min(output + STEP),
            _ => 64 << 10,
        }
    }

    /// Appends at most [`STEP`] bytes, from at most as many. Returns whether that was the end.
    fn step(&mut self, output: &mut Vec<u8>) -> Result<bool> {
        self.input().allowance = STEP;
        match self.take(STEP as u64).read_to_end(output) {
            Ok(len) if len < STEP && !self.input().is_spent() => {
                Err(Error::invalid("the body goes on after the end of its deflate stream; send each stream alone"))
            }
            Ok(len) => Ok(len < STEP),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(false),
            Err(error) => Err(Error::invalid(format!("the body can't be decompressed: {error}"))),
        }
    }
}

impl Read for Decoder {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self {
            Decoder::Gzip(decoder) => decoder.read(buffer),
            Decoder::Zlib(decoder) => decoder.read(buffer),
            Decoder::Raw(decoder) => decoder.read(buffer),
            // The library's own reader would hide the context, and so the size of its window.
            Decoder::Zstd { context, input, in_frame } => loop {
                let (mut from, mut to) = (InBuffer::around(input.fill_buf()?), OutBuffer::around(&mut *buffer));
                if from.src.is_empty() && !*in_frame {
                    return Ok(0);
                }
                let hint = context.decompress_stream(&mut to, &mut from);
                *in_frame = hint.map_err(|code| io::Error::other(get_error_name(code)))? > 0;
                let (used, ended) = (from.pos(), from.src.is_empty());
                input.consume(used);
                match to.pos() {
                    0 if ended && *in_frame => return Err(io::ErrorKind::UnexpectedEof.into()),
                    0 => {}
                    len => return Ok(len),
                }
            },
        }
    }
}

/// Compressed bytes. Reading past the allowance is `WouldBlock`, so that a step ends even if it has no output.
struct Input {
    bytes: Cursor<Vec<u8>>,
    allowance: usize,
}

impl Input {
    fn take(&mut self) -> Vec<u8> {
        std::mem::take(self.bytes.get_mut())
    }

    fn is_spent(&self) -> bool {
        self.bytes.position() == self.bytes.get_ref().len() as u64
    }

    fn free_spent(&mut self) {
        let spent = self.bytes.position() as usize;
        if spent >= SPENT_INPUT {
            self.bytes.set_position(0);
            self.bytes.get_mut().drain(..spent);
            self.bytes.get_mut().shrink_to_fit();
        }
    }
}

impl BufRead for Input {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.allowance == 0 {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        self.bytes.fill_buf().map(|rest| &rest[..rest.len().min(self.allowance)])
    }

    fn consume(&mut self, len: usize) {
        self.allowance -= len;
        self.bytes.consume(len);
    }
}

impl Read for Input {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let len = self.fill_buf()?.read(buffer)?;
        self.consume(len);
        Ok(len)
    }
}

#[cfg(test)]
mod tests {
    use flate2::read::{DeflateEncoder, GzEncoder, ZlibEncoder};

    use super::*;

    fn all(mut reader: impl Read) -> Vec<u8> {
        let mut bytes = Vec::new();
        reader.read_to_end(&mut bytes).unwrap();
        bytes
    }

    fn forms(text: &[u8], level: u32) -> [(Compression, Vec<u8>); 4] {
        let level = flate2::Compression::new(level);
        [
            (Compression::Gzip, all(GzEncoder::new(text, level))),
            (Compression::Deflate, all(ZlibEncoder::new(text, level))),
            (Compression::Deflate, all(DeflateEncoder::new(text, level))),
            (Compression::Zstd, zstd::encode_all(text, 1).unwrap()),
        ]
    }

    /// The output, and the number of steps.
    fn run(compression: Compression, input: Vec<u8>) -> Result<(Vec<u8>, usize)> {
        let (mut decoder, mut output, mut steps) = (Decoder::new(compression, input), Vec::new(), 1);
        while !decoder.step(&mut output)? {
            steps += 1;
        }
        Ok((output, steps))
    }

    #[test]
    fn every_form_survives_a_step_ending_anywhere_near_its_end() {
        let mut noise = vec![0; STEP + 2];
        blake3::Hasher::new().finalize_xof().fill(&mut noise);
        for len in [0, 1].into_iter().chain(STEP - 64..STEP + 2) {
            for (compression, input) in forms(&noise[..len], 0) {
                assert!(run(compression, input).unwrap().0 == noise[..len], "{compression:?} of {len}");
            }
        }
    }

    #[test]
    fn a_stream_that_is_cut_short_is_an_error() {
        for (compression, input) in forms(&b"connection reset by peer ".repeat(100), 6) {
            for len in 1..input.len() {
                assert!(run(compression, input[..len].to_vec()).is_err(), "{compression:?} cut at {len}");
            }
        }
    }

    #[test]
    fn a_second_stream_is_read_or_refused() {
        for (compression, input) in forms(b"twice ", 6) {
            let output = run(compression, input.repeat(2)).ok().map(|(output, _)| output);
            assert_eq!(output, (compression != Compression::Deflate).then(|| b"twice twice ".to_vec()));
        }
    }

    #[test]
    fn members_without_output_still_end_steps() {
        let ([gzip, .., zstd], [last_gzip, .., last_zstd]) = (forms(b"", 6), forms(b"end", 6));
        for ((compression, empty), (_, last)) in [(gzip, last_gzip), (zstd, last_zstd)] {
            let (output, steps) = run(compression, [empty.repeat(3 * STEP / empty.len()), last].concat()).unwrap();
            assert_eq!((&output[..], steps >= 3), (&b"end"[..], true));
        }
    }
}
