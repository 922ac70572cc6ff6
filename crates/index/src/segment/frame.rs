//! Packs 128 positions.
//!
//! ```text
//! frame = low:u8  high:u8  the low bits of each delta, packed in 4 lanes  [mask:16  the high bits of the masked]
//! ```
//!
//! Words come in bursts, so a frame's deltas are mostly small with a few large, and packing all at the width of the
//! largest loses even to varints. Here the large ones are marked in a mask, and keep their high bits apart.

use bitpacking::{BitPacker, BitPacker4x};
use wide::i8x16;

use crate::Result;
use crate::codec::{Cursor, corrupt};

pub(crate) const FRAME: usize = BitPacker4x::BLOCK_LEN;

/// Appends the frame of some positions that come after `before`.
pub(crate) fn pack(before: u32, positions: &[u32; FRAME], out: &mut Vec<u8>) {
    let mut deltas = [positions[0].wrapping_sub(before); FRAME];
    for at in 1..FRAME {
        deltas[at] = positions[at].wrapping_sub(positions[at - 1]);
    }
    let width = u32::BITS - deltas.iter().fold(1, |bits, delta| bits | delta).leading_zeros();
    // A float's exponent tells a number's width. Without the bit below its highest, it is not rounded up to the next.
    let widths =
        deltas.map(|delta| ((((delta & !(delta >> 1)) as i32 as f32).to_bits() >> 23) as i16 - 126).clamp(0, 32) as i8);
    let wider = |bits: u32| {
        widths.as_chunks().0.iter().map(move |&lanes| i8x16::from_array(lanes).simd_gt(i8x16::splat(bits as i8)))
    };
    // Counting is done in SIMD lanes, and the cost has one minimum, which is seldom far below the full width.
    let (mut low, mut least) = (width, FRAME as u32 * width);
    for bits in (0..width).rev() {
        let large: u32 = {
            let lanes = wider(bits).fold(i8x16::splat(0), |counts, is_wider| counts - is_wider).to_array();
            let counts = u128::from_le_bytes(lanes.map(|count| count as u8));
            ((counts as u64 + (counts >> 64) as u64).wrapping_mul(u64::MAX / 0xff) >> 56) as u32
        };
        let cost = FRAME as u32 * (bits + 1) + large * (width - bits);
        if cost < least {
            (low, least) = (bits, cost);
        } else if cost > least + FRAME as u32 {
            break;
        }
    }
    let high = width - low;
    out.extend_from_slice(&[low as u8, high as u8]);

    let lows = deltas.map(|delta| delta & u32::MAX.unbounded_shr(32 - low));
    let at = out.len();
    out.resize(at + BitPacker4x::compressed_block_size(low as u8), 0);
    BitPacker4x::new().compress(&lows, &mut out[at..], low as u8);
    if high > 0 {
        let mask = wider(low).rev().fold(0, |mask, is_wider| mask << 16 | u128::from(is_wider.to_bitmask()));
        let masks = [mask as u64, (mask >> 64) as u64];
        masks.iter().for_each(|mask| out.extend_from_slice(&mask.to_le_bytes()));
        let (mut highs, mut pending, mut bits) = ([0; 4 * FRAME + 8], 0, 0);
        each_marked(masks, |at| {
            pending |= u64::from(deltas[at] >> low) << (bits % 8);
            highs[bits / 8..][..8].copy_from_slice(&pending.to_le_bytes());
            pending >>= (bits % 8 + high as usize) / 8 * 8;
            bits += high as usize;
        });
        out.extend_from_slice(&highs[..bits.div_ceil(8)]);
    }
}

/// A frame that is being read. Its buffers serve one frame after another.
pub(crate) struct Frame {
    /// The low bits of each delta, until they become the positions.
    values: [u32; FRAME],
    low: u8,
    high: usize,
    masks: [u64; 2],
    highs: [u8; 4 * FRAME + 8],
}

impl Frame {
    pub fn new() -> Frame {
        Frame { values: [0; FRAME], low: 0, high: 0, masks: [0; 2], highs: [0; 4 * FRAME + 8] }
    }

    /// Takes the next frame.
    #[inline]
    pub fn load(&mut self, bytes: &mut Cursor) -> Result<()> {
        let [low, high] = bytes.array()?;
        if !(1..=32).contains(&low.saturating_add(high)) {
            return Err(corrupt("a frame has an impossible width"));
        }
        BitPacker4x::new().decompress(bytes.take(BitPacker4x::compressed_block_size(low))?, &mut self.values, low);
        (self.low, self.high, self.masks) = (low, high.into(), [0; 2]);
        if high > 0 {
            self.masks = [bytes.array()?, bytes.array()?].map(u64::from_le_bytes);
            let len = (self.marked() * self.high).div_ceil(8);
            self.highs[..len].copy_from_slice(bytes.take(len)?);
        }
        Ok(())
    }

    #[inline]
    fn marked(&self) -> usize {
        (self.masks[0].count_ones() + self.masks[1].count_ones()) as usize
    }

    /// The high bits of the marked delta with this index, not yet shifted.
    #[inline]
    fn high_bits(&self, index: usize) -> u32 {
        let bits = index * self.high;
        let word = self.highs[bits / 8 % (4 * FRAME)..].first_chunk().map_or(0, |word| u64::from_le_bytes(*word));
        (word >> (bits % 8) & !(u64::MAX << self.high)) as u32
    }

    /// Its last position, if it comes after `before`. That takes a third of the time of all.
    #[inline]
    pub fn last(&self, before: u32) -> u32 {
        let highs = (0..self.marked()).map(|index| self.high_bits(index)).fold(0, u32::wrapping_add);
        self.values.iter().copied().fold(before, u32::wrapping_add).wrapping_add(highs.unbounded_shl(self.low.into()))
    }

    /// The steps from each position to the next. This uses the frame up.
    #[inline]
    pub fn deltas(&mut self) -> &[u32; FRAME] {
        let mut index = 0;
        each_marked(self.masks, |at| {
            self.values[at] |= self.high_bits(index) << self.low;
            index += 1;
        });
        &self.values
    }

    /// Its positions, if they come after `before`. This uses it up too.
    #[inline]
    pub fn positions(&mut self, mut before: u32) -> &[u32; FRAME] {
        self.deltas();
        for value in &mut self.values {
            before = before.wrapping_add(*value);
            *value = before;
        }
        &self.values
    }
}

#[inline]
fn each_marked(masks: [u64; 2], mut each: impl FnMut(usize)) {
    for (mut mask, first) in masks.into_iter().zip([0, 64]) {
        while mask != 0 {
            each(first + mask.trailing_zeros() as usize % 64);
            mask &= mask - 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn any_deltas_come_back(before: u32, usual in 0..32u32, deltas in prop::collection::vec((any::<u32>(), 0..300u32), FRAME)) {
            let (mut positions, mut last) = ([0; FRAME], before);
            for (position, (delta, shift)) in positions.iter_mut().zip(deltas) {
                last = last.wrapping_add(delta >> if shift < 32 { shift } else { usual });
                *position = last;
            }
            let (mut bytes, mut frame) = (Vec::new(), Frame::new());
            pack(before, &positions, &mut bytes);
            let mut rest = Cursor(&bytes);
            frame.load(&mut rest).unwrap();
            prop_assert_eq!(frame.last(before), last);
            prop_assert_eq!(frame.positions(before), &positions);
            prop_assert!(rest.is_empty());
        }
    }
}
