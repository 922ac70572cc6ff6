//! Stores a set of slots.
//!
//! ```text
//! set = 0:u8  count:varint  frame*  delta:varint*      the slots at which its runs start and end, 128 to a frame
//!     | 1:u8  zstd(a bit for each slot, in little-endian words of 64)
//! ```

use crate::Result;
use crate::codec::{Cursor, compress, corrupt, put_len, put_varints};
use crate::search::Bits;
use crate::segment::frame::{self, FRAME, Frame};

const EDGES: u8 = 0;
const BITMAP: u8 = 1;
/// With more edges than this in a word, a bitmap is about as short and quicker to read.
const MOST_EDGES: usize = 8;
const LEVEL: i32 = 1;

/// `set` has room for just the slots that it will be read for.
pub(crate) fn write_set(set: &Bits, out: &mut Vec<u8>) {
    let mut carry = 0;
    let edges =
        Bits(set.0.iter().map(|&word| word ^ (word << 1 | std::mem::replace(&mut carry, word >> 63))).collect());
    if edges.count() > MOST_EDGES * set.0.len() {
        out.push(BITMAP);
        return compress(&set.to_bytes(), LEVEL, out);
    }
    let edges = edges.some_from(0, usize::MAX);
    out.push(EDGES);
    put_len(out, edges.len());
    let ((frames, rest), mut last) = (edges.as_chunks::<FRAME>(), 0);
    frames.iter().for_each(|edges| frame::pack(std::mem::replace(&mut last, edges[FRAME - 1]), edges, out));
    put_varints(out, rest.iter().map(|&edge| edge - std::mem::replace(&mut last, edge)));
}

/// The set that is stored, for a segment of so many slots.
pub(crate) fn read_set(stored: &[u8], slots: u32) -> Result<Bits> {
    let mut rest = Cursor(stored);
    let mut set = match rest.byte()? {
        EDGES => read_edges(rest, slots)?,
        BITMAP => Bits::of_compressed(rest.0, slots)?,
        _ => return Err(corrupt("unknown kind of set")),
    };
    set.cut(slots);
    Ok(set)
}

fn read_edges(mut rest: Cursor, slots: u32) -> Result<Bits> {
    let (count, mut set, mut frame, mut last) = (rest.u32()? as usize, Bits::with_size(slots), Frame::new(), 0);
    let mut flip = |edge: u32| set.0.get_mut(edge as usize / 64).into_iter().for_each(|word| *word ^= 1 << (edge % 64));
    for _ in 0..count / FRAME {
        frame.load(&mut rest)?;
        let edges = frame.positions(last);
        edges.iter().copied().for_each(&mut flip);
        last = edges[FRAME - 1];
    }
    for _ in 0..count % FRAME {
        last = last.wrapping_add(rest.u32()?);
        flip(last);
    }
    // A slot is in the set if an odd number of edges are at or before it.
    let mut before = 0;
    for word in &mut set.0 {
        *word = [1, 2, 4, 8, 16, 32].into_iter().fold(*word, |word, shift| word ^ word << shift) ^ before;
        before = (*word >> 63).wrapping_neg();
    }
    Ok(set)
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
