//! What a directory knows about a segment, and how each fact is hashed. All of this is part of the stored format.

use tidewrack_spans::{TraceId, text::token_hash};

use super::ROW_BITS;

/// One fact about a segment.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key {
    pub section: usize,
    pub hash: u64,
}

impl Key {
    /// Neighbouring tokens, given by their digests.
    pub fn run(digests: &[u64]) -> Key {
        Key { section: digests.len().saturating_sub(1), hash: digests.iter().copied().reduce(chain).unwrap_or(0) }
    }

    pub fn trace(trace: TraceId) -> Key {
        Key { section: 0, hash: chain(token_hash(&trace.0), 1) }
    }

    pub fn field(name: &str) -> Key {
        Key { section: 0, hash: chain(token_hash(name.as_bytes()), 2) }
    }

    pub fn row(self) -> u64 {
        self.hash >> (64 - ROW_BITS)
    }

    /// The key's slot in a column that has `2^slot_bits` of them.
    pub fn slot(self, slot_bits: u8) -> u64 {
        (self.hash << ROW_BITS >> 1) >> (63 - slot_bits)
    }
}

/// Hashes a sequence. The inputs are hashes already and only the top bits are used, so one multiplication is enough.
pub fn chain(before: u64, next: u64) -> u64 {
    (before.rotate_left(29) ^ next).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

/// A token's hash, with the lowest bit saying whether it is like an id.
pub fn digest(token: &[u8]) -> u64 {
    token_hash(token) & !1 | u64::from(looks_like_id(token))
}

/// Whether the token is left out of longer runs. Such a token is rare, so it prunes as well without them, and
/// each one would add nine keys that occur nowhere else.
pub fn is_id(digest: u64) -> bool {
    digest & 1 == 1
}

fn looks_like_id(token: &[u8]) -> bool {
    match token.len() {
        0..4 => false,
        4..6 => token.iter().any(u8::is_ascii_digit) && token.iter().any(u8::is_ascii_alphabetic),
        6..20 => token.iter().any(u8::is_ascii_digit),
        _ => token.is_ascii(),
    }
}
