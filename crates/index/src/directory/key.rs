//! What a directory knows about a segment, and how each fact is hashed. All of this is part of the stored format.

use tidewrack_spans::{TraceId, text::token_hash};

use super::ROW_BITS;

/// The section that a key belongs to.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    /// Tokens, trace ids and field names.
    Word,
    /// Two neighbouring tokens.
    Pair,
    /// Three neighbouring tokens.
    Triple,
}

/// One fact about a segment.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key {
    pub kind: Kind,
    pub hash: u64,
}

impl Key {
    pub fn word(digest: u64) -> Key {
        Key { kind: Kind::Word, hash: digest }
    }

    pub fn pair(first: u64, second: u64) -> Key {
        Key { kind: Kind::Pair, hash: chain(first, second) }
    }

    pub fn triple(first: u64, second: u64, third: u64) -> Key {
        Key { kind: Kind::Triple, hash: chain(chain(first, second), third) }
    }

    pub fn trace(trace: TraceId) -> Key {
        Key::word(chain(token_hash(&trace.0), 1))
    }

    pub fn field(name: &str) -> Key {
        Key::word(chain(token_hash(name.as_bytes()), 2))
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
fn chain(before: u64, next: u64) -> u64 {
    (before.rotate_left(29) ^ next).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

/// A token's hash, with the lowest bit saying whether it is like an id.
pub fn digest(token: &[u8]) -> u64 {
    token_hash(token) & !1 | u64::from(looks_like_id(token))
}

/// Whether the token is left out of pairs and triples. Such a token is rare, so it prunes as well without them, and
/// each one would add five keys that occur nowhere else.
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
