//! Finds a term in the flat stream, with SIMD.

use wide::u32x4;

/// Terms that are compared before the first branch.
const STRIDE: usize = 32;

/// Appends the positions at which `id` stands, until there are `enough`. `terms` starts at position `first`.
pub(super) fn positions_of(id: u32, terms: &[u32], first: u32, enough: usize, out: &mut Vec<u32>) {
    let (strides, rest) = terms.as_chunks::<STRIDE>();
    let (wanted, mut position) = (u32x4::splat(id), first);
    for stride in strides {
        let equal = stride.as_chunks().0.iter().map(|&lanes| u32x4::from_array(lanes).simd_eq(wanted));
        if equal.clone().fold(u32x4::splat(0), |any, lanes| any | lanes).to_bitmask() != 0 {
            let mut mask = equal.rev().fold(0, |mask, lanes| mask << 4 | lanes.to_bitmask());
            while mask != 0 {
                out.push(position + mask.trailing_zeros());
                mask &= mask - 1;
            }
            if out.len() >= enough {
                return;
            }
        }
        position += STRIDE as u32;
    }
    out.extend(rest.iter().zip(position..).filter(|&(&term, _)| term == id).map(|(_, position)| position));
}
