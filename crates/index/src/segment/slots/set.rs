//! Stores a set of slots.
//!
//! ```text
//! set = 1:u8  zstd(a bit for each slot, in little-endian words of 64)
//!     | 2:u8  runs:varint  (gaps:frame  lengths:frame)*  (gap:varint  length:varint)*      128 runs to a pair of frames
//! ```
//!
//! Each gap but the first, and each length, is stored less one. Gaps are much the longer, so they pack better apart.

use crate::Result;
use crate::codec::{Cursor, compress, corrupt, put_len, put_varints};
use crate::radix::read_marks;
use crate::search::Bits;
use crate::segment::frame::{self, FRAME, Frame};

const BITMAP: u8 = 1;
const RUNS: u8 = 2;
/// With more edges than this in a word, a bitmap is about as short and quicker to read.
const MOST_EDGES: usize = 8;
const LEVEL: i32 = 1;

/// `set` has room for just the slots that it will be read for.
pub(crate) fn write_set(set: &Bits, out: &mut Vec<u8>) {
    let mut carry = 0;
    let edges =
        Bits(set.0.iter().map(|&word| word ^ (word << 1 | std::mem::replace(&mut carry, word >> 63))).collect());
    let count = edges.count();
    if count > MOST_EDGES * set.0.len() {
        out.push(BITMAP);
        return compress(&set.to_bytes(), LEVEL, out);
    }
    let (marks, mut edges) = (edges, Vec::with_capacity(count + 8));
    edges.resize(count, 0);
    read_marks(&marks.0, &mut edges);
    edges.extend((edges.len() % 2 == 1).then_some(64 * set.0.len() as u32));
    out.push(RUNS);
    put_len(out, edges.len() / 2);
    let ((frames, rest), mut next) = (edges.as_chunks::<{ 2 * FRAME }>(), 0);
    let mut step = |&edge: &u32| edge - std::mem::replace(&mut next, edge + 1);
    for edges in frames {
        let (mut sums, mut frames) = ([0; 2], [[0; FRAME]; 2]);
        for (at, step) in edges.iter().map(&mut step).enumerate() {
            sums[at % 2] += step;
            frames[at % 2][at / 2] = sums[at % 2];
        }
        frames.iter().for_each(|sums| frame::pack(0, sums, out));
    }
    put_varints(out, rest.iter().map(step));
}

/// The set that is stored, for a segment of so many slots.
pub(crate) fn read_set(stored: &[u8], slots: u32) -> Result<Bits> {
    let mut rest = Cursor(stored);
    let mut set = match rest.byte()? {
        RUNS => read_runs(rest, slots)?,
        BITMAP => Bits::of_compressed(rest.0, slots)?,
        _ => return Err(corrupt("unknown kind of set")),
    };
    set.cut(slots);
    Ok(set)
}

fn read_runs(mut rest: Cursor, slots: u32) -> Result<Bits> {
    // Edges past the end go to a word more.
    let (runs, last) = (rest.u32()? as usize, slots.div_ceil(64) as usize);
    let (mut words, mut word, mut at, mut next) = (vec![0u64; last + 1], 0, 0, 0u32);
    // The open word is kept apart, since a load that waits for the store before it takes longer than all the rest.
    let mut flip = |step: u32| {
        let edge = next.wrapping_add(step);
        let own = (edge as usize / 64).min(last);
        word = std::hint::select_unpredictable(own == at, word, 0) ^ u64::MAX << (edge % 64);
        (words[own], at, next) = (word, own, edge.wrapping_add(1));
    };
    let (mut gaps, mut lengths) = (Frame::new(), Frame::new());
    for _ in 0..runs / FRAME {
        gaps.load(&mut rest)?;
        lengths.load(&mut rest)?;
        for (&gap, &length) in gaps.deltas().iter().zip(lengths.deltas()) {
            flip(gap);
            flip(length);
        }
    }
    for _ in 0..2 * (runs % FRAME) {
        flip(rest.u32()?);
    }
    // A word is turned over if an odd number of edges are before it.
    let mut before = 0;
    words.truncate(last);
    for word in &mut words {
        let own = *word;
        *word ^= before;
        before ^= (own >> 63).wrapping_neg();
    }
    Ok(Bits(words))
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    proptest! {
        #[test]
        fn a_set_of_any_density_is_read_as_it_was_written(
            slots in prop_oneof![1..5000u32, Just(4096)],
            runs in vec((0..5000u32, prop_oneof![1..3u32, 1..40u32]), 0..900),
        ) {
            let set = Bits::of_ranges(&Vec::from_iter(runs.iter().map(|&(start, len)| start..start + len)), slots);
            for set in [set.others(slots), set] {
                let mut stored = Vec::new();
                write_set(&set, &mut stored);
                prop_assert_eq!(read_set(&stored, slots).unwrap().0, set.0);
            }
        }
    }
}
