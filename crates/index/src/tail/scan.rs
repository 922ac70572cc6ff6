//! Finds a term in the flat stream.

/// Compared without branches, which the compiler turns into SIMD on every target.
const STRIDE: usize = 64;

/// Appends the positions at which `id` stands, until there are `enough`. `terms` starts at position `first`.
pub(super) fn positions_of(id: u32, terms: &[u32], first: u32, enough: usize, out: &mut Vec<u32>) {
    let (strides, rest) = terms.as_chunks::<STRIDE>();
    let mut position = first;
    for stride in strides {
        if stride.iter().fold(false, |found, &term| found | (term == id)) {
            let mut mask = stride.iter().enumerate().fold(0, |mask, (at, &term)| mask | u64::from(term == id) << at);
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
