//! Rice coding of a strictly rising list of positions, in frames that can be decoded alone.
//!
//! ```text
//! frame = first position (u56), number of further positions (u16), chunks, zeros up to 1,024 bytes
//! chunk = k (6 bits), the low k bits of each of up to 32 gaps, then the rest of each gap in unary (zeros, then a one)
//! ```
//!
//! Everything is little-endian, and a gap is the number of positions skipped. Each chunk has its own `k`, so the dense
//! row of a key that every segment holds costs two or three bits a segment where a lone key costs ten.

use std::ops::Range;

use super::corrupt;
use crate::Result;

/// The length of every frame but the last.
pub const FRAME: usize = 1024;
/// Positions are below two to this power, so that the low bits of any gap can be fetched with one load.
pub const POSITION_BITS: u32 = 56;

const HEADER: usize = 9;
const CHUNK: usize = 32;
const K_BITS: usize = 6;
/// The unary parts are read as two words of so many bits.
const UNARY_WORD: usize = 56;
/// A frame with room after it, so that whole words can be loaded and stored near its end.
type Padded = [u8; FRAME + 16];

/// Turns positions into frames.
pub struct Encoder {
    frame: Padded,
    /// Bits used in `frame`, or 0 if none is open.
    used: usize,
    count: u16,
    last: u64,
}

impl Encoder {
    pub fn new() -> Encoder {
        Encoder { frame: [0; _], used: 0, count: 0, last: 0 }
    }

    /// Codes positions, which must rise strictly from call to call too, and appends the frames that fill up to `out`.
    ///
    /// A chunk never spans calls. So unless these are the `last`, it may leave a few at the end, for the caller to
    /// pass again. It returns how many it took.
    pub fn encode(&mut self, positions: &[u64], last: bool, out: &mut Vec<u8>) -> usize {
        let mut rest = positions;
        while let Some(&first) = rest.first().filter(|_| last || rest.len() >= CHUNK) {
            if self.used == 0 {
                self.frame[..8].copy_from_slice(&first.to_le_bytes());
                (self.used, self.count, self.last) = (8 * HEADER, 0, first);
                rest = &rest[1..];
                continue;
            }
            let taken = self.chunk(&rest[..rest.len().min(CHUNK)]);
            rest = &rest[taken..];
            if taken < CHUNK && !rest.is_empty() {
                self.close(FRAME, out);
            }
        }
        if last && self.used > 0 {
            self.close(self.used.div_ceil(8), out);
        }
        positions.len() - rest.len()
    }

    fn close(&mut self, len: usize, out: &mut Vec<u8>) {
        self.frame[7..HEADER].copy_from_slice(&self.count.to_le_bytes());
        out.extend_from_slice(&self.frame[..len]);
        self.frame.fill(0);
        self.used = 0;
    }

    /// Writes as many of the positions as the frame has room for, and returns their number.
    fn chunk(&mut self, mut positions: &[u64]) -> usize {
        let k = loop {
            let Some(&end) = positions.last() else { return 0 };
            let count = positions.len() as u64;
            let skipped = end - self.last - count;
            // With this k the unary parts total under three bits a gap, so a reader finds them in two words.
            let k = (skipped / count).max(1).ilog2();
            let at_most = K_BITS as u64 + count * u64::from(k + 1) + (skipped >> k);
            if self.used + at_most as usize <= 8 * FRAME {
                break k;
            }
            positions = &positions[..positions.len() - 1];
        };
        let mut bits = BitWriter::resume(&mut self.frame, self.used);
        bits.put(k.into(), K_BITS as u32);
        let mut gaps = [0; CHUNK];
        gaps[0] = positions[0] - self.last - 1;
        gaps[1..].iter_mut().zip(positions.windows(2)).for_each(|(gap, pair)| *gap = pair[1] - pair[0] - 1);
        let (gaps, mask) = (&gaps[..positions.len()], (1 << k) - 1);
        match gaps.as_chunks() {
            (fours, []) if 4 * k <= 56 => {
                for [a, b, c, d] in fours.iter().map(|four| four.map(|gap| gap & mask)) {
                    bits.put((a | b << k) | (c | d << k) << (2 * k), 4 * k);
                }
            }
            _ => gaps.iter().for_each(|gap| bits.put(gap & mask, k)),
        }
        // Nearly always the unary parts of half a chunk fit one word.
        for gaps in gaps.chunks(CHUNK / 2) {
            let (mut unary, mut len) = (0u64, 0);
            for gap in gaps {
                len += (gap >> k) as u32;
                unary |= 1u64.wrapping_shl(len);
                len += 1;
            }
            if len <= 56 {
                bits.put(unary, len);
            } else {
                for zeros in gaps.iter().map(|gap| (gap >> k) as u32) {
                    bits.put(0, zeros / 2);
                    bits.put(1 << zeros.div_ceil(2), zeros.div_ceil(2) + 1);
                }
            }
        }
        self.last = positions[positions.len() - 1];
        self.used = 8 * bits.at + bits.held as usize;
        self.count += positions.len() as u16;
        positions.len()
    }
}

struct BitWriter<'a> {
    frame: &'a mut Padded,
    at: usize,
    word: u64,
    held: u32,
}

impl BitWriter<'_> {
    fn resume(frame: &mut Padded, used: usize) -> BitWriter<'_> {
        BitWriter { at: used / 8, word: frame[used / 8].into(), held: used as u32 % 8, frame }
    }

    /// Appends up to 56 bits.
    #[inline(always)]
    fn put(&mut self, value: u64, bits: u32) {
        self.word |= value << self.held;
        self.held += bits;
        self.frame[self.at..self.at + 8].copy_from_slice(&self.word.to_le_bytes());
        self.at += self.held as usize / 8;
        self.word >>= self.held & !7;
        self.held %= 8;
    }
}

/// The first position in a frame, or past every position if the frame is too short to have one.
pub fn first(frame: &[u8]) -> u64 {
    frame.first_chunk().map_or(u64::MAX, |bytes| u64::from_le_bytes(*bytes) & ((1 << POSITION_BITS) - 1))
}

/// Appends the positions in one frame to `out`. They rise strictly, whatever the bytes.
pub fn decode(frame: &[u8], out: &mut Vec<u64>) -> Result<()> {
    decode_chunks::<false>(frame, &(0..u64::MAX), out)
}

/// The same, but of a chunk that has no `wanted` position it only adds up the gaps. A key's row is in one chunk of about 25.
pub fn decode_near(frame: &[u8], wanted: &Range<u64>, out: &mut Vec<u64>) -> Result<()> {
    decode_chunks::<true>(frame, wanted, out)
}

fn decode_chunks<const SKIPS: bool>(frame: &[u8], wanted: &Range<u64>, out: &mut Vec<u64>) -> Result<()> {
    if !(HEADER..=FRAME).contains(&frame.len()) {
        return Err(corrupt("a frame is cut short"));
    }
    let mut padded: Padded = [0; _];
    padded[..frame.len()].copy_from_slice(frame);
    let word = |bit: usize| {
        padded[(bit / 8).min(FRAME + 8)..].first_chunk().map_or(0, |bytes| u64::from_le_bytes(*bytes)) >> (bit % 8)
    };
    let mut position = first(frame);
    out.push(position);
    let mut left = usize::from(u16::from_le_bytes([frame[7], frame[8]]));
    let mut at = 8 * HEADER;
    while left > 0 && position < wanted.end {
        let count = left.min(CHUNK);
        let k = word(at) as usize % (1 << K_BITS);
        let (lows, highs) = (at + K_BITS, at + K_BITS + count * k);
        if k >= POSITION_BITS as usize || highs >= 8 * frame.len() {
            return Err(corrupt("a chunk overruns its frame"));
        }
        let unary = |base: usize| word(highs + base) & ((1 << UNARY_WORD) - 1);
        let end = || {
            let bits = bits_with_ones([0, UNARY_WORD].map(unary), count)?;
            Some((bits, position + count as u64 + sum_of_lows(word, lows, k, count) + (((bits - count) as u64) << k)))
        };
        let mut unary_bits = 0;
        if let Some(end) =
            (SKIPS && position < wanted.start).then(end).flatten().filter(|&(_, last)| last < wanted.start)
        {
            (unary_bits, position) = end;
        } else {
            // Each one of the unary parts has so many zeros before it in all, which is the sum of the gaps' high parts.
            let (mut zeros, mut found) = ([0; CHUNK], 0);
            for base in [0, UNARY_WORD] {
                let mut unary = unary(base);
                while unary != 0 && found < count {
                    unary_bits = base + unary.trailing_zeros() as usize + 1;
                    unary &= unary - 1;
                    zeros[found % CHUNK] = (unary_bits - 1 - found) as u64;
                    found += 1;
                }
            }
            if found < count {
                return Err(corrupt("a gap has no end"));
            }
            let (mut bit, mask, mut without_highs) = (lows, (1 << k) - 1, position);
            out.extend(zeros[..count].iter().map(|zeros| {
                without_highs += (word(bit) & mask) + 1;
                bit += k;
                without_highs + (zeros << k)
            }));
            position = out[out.len() - 1];
        }
        if position >> POSITION_BITS != 0 {
            return Err(corrupt("a gap is too long"));
        }
        at = highs + unary_bits;
        left -= count;
    }
    Ok(())
}

/// The fewest bits of two unary words that have `count` ones.
#[inline]
fn bits_with_ones([mut low, mut high]: [u64; 2], count: usize) -> Option<usize> {
    let ones = low.count_ones() as usize;
    if ones >= count {
        (count..ones).for_each(|_| low ^= 1 << low.ilog2());
        return Some(low.ilog2() as usize + 1);
    }
    (ones + 1..count).for_each(|_| high &= high.wrapping_sub(1));
    (high != 0).then(|| UNARY_WORD + high.trailing_zeros() as usize + 1)
}

/// The sum of `count` numbers of `k` bits, from the bit `first` on.
#[inline]
fn sum_of_lows(word: impl Fn(usize) -> u64, first: usize, k: usize, count: usize) -> u64 {
    let mask = (1 << k) - 1;
    if count < CHUNK || !(4..=14).contains(&k) {
        return (0..count).map(|at| word(first + at * k) & mask).sum();
    }
    // A word has four of them. They are added in two lanes of twice their width, each of which has room for sixteen.
    let lanes = mask | mask << (2 * k);
    let fours = (0..CHUNK / 4).map(|at| word(first + 4 * at * k));
    let sums: u64 = fours.map(|four| (four & lanes) + (four >> k & lanes)).sum();
    (sums & ((1 << (2 * k)) - 1)) + (sums >> (2 * k))
}
