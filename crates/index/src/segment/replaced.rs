//! The rows that were replaced already when their segment was written. The footer has them, since every count needs them.
//!
//! ```text
//! replaced = nothing | 0:u8  (rows since the one before):varint* | 1:u8  a bit for each row, in little-endian words of 64
//! ```

use crate::Result;
use crate::codec::{Cursor, corrupt, put_varint};
use crate::search::Bits;

const LISTED: u8 = 0;
const BITMAP: u8 = 1;
/// With more rows than this in each word, a bitmap is quicker to apply than a list, and not much longer.
const MOST_LISTED: usize = 2;

pub(super) fn write(rows: &Bits) -> Vec<u8> {
    if rows.count() > MOST_LISTED * rows.0.len() {
        return [BITMAP].into_iter().chain(rows.0.iter().flat_map(|word| word.to_le_bytes())).collect();
    }
    let (mut out, mut before) = (Vec::from_iter((!rows.is_empty()).then_some(LISTED)), 0);
    rows.from(0).for_each(|row| put_varint(&mut out, row - std::mem::replace(&mut before, row)));
    out
}

/// The set that is stored, for a segment of so many rows.
pub(super) fn read(stored: &[u8], rows: u32) -> Result<Bits> {
    match stored {
        [] => Ok(Bits::default()),
        [BITMAP, words @ ..] => Ok(Bits::of_bytes(words)),
        [LISTED, gaps @ ..] => {
            let (mut bits, mut gaps, mut row) = (Bits::with_size(rows), Cursor(gaps), 0u32);
            while !gaps.is_empty() {
                row = row.wrapping_add(gaps.u32()?);
                bits.insert(row);
            }
            Ok(bits)
        }
        _ => Err(corrupt("unknown kind of set")),
    }
}
