//! What a directory knows about a segment, and how each fact is hashed. All of this is part of the stored format.

use tidewrack_spans::{
    SpanId, TraceId,
    text::{Token, token_hash},
};
use wide::{bytemuck::cast, i8x16, u64x2};

use super::{COMMON_WORDS, LONG_RUNS, ROW_BITS};
use crate::term::{MAX_TERM, Term};

/// An ASCII token of this length is like an id, whatever it holds.
const LONG: usize = 20;

/// One fact about a segment.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key {
    pub section: usize,
    pub hash: u64,
}

impl Key {
    /// That a column lists its spans' ids. No common word has an odd class.
    pub const LISTS_SPANS: u16 = 1;
    /// No column lists this class, so only one that is left out seems to hold it.
    pub const NEVER: u16 = 3;

    /// One token, or its term.
    #[inline]
    pub fn word(token: &[u8]) -> Key {
        let hash =
            if token.len() > MAX_TERM { token_hash(Term::of_token(token).as_bytes()) } else { token_hash(token) };
        Key { section: 0, hash }
    }

    /// Two or more neighbouring tokens, given by their digests.
    #[inline(always)]
    pub fn run(digests: &[u32]) -> Key {
        let hash = digests.iter().map(|&digest| digest.into()).reduce(chain).unwrap_or(0);
        Key { section: digests.len().saturating_sub(1), hash }
    }

    /// A long run of common words. It is hashed from its end, so that those that end at one token share the work.
    pub fn long_run(digests: &[u32]) -> Key {
        Key { section: LONG_RUNS, hash: digests.iter().rev().map(|&digest| digest.into()).reduce(chain).unwrap_or(0) }
    }

    /// That the words of a [`class`] are common. The whole of it is in its row, so it is never found by mistake.
    pub fn common(class: u16) -> Key {
        Key { section: COMMON_WORDS, hash: u64::from(class) << (64 - u16::BITS) }
    }

    pub fn trace(trace: TraceId) -> Key {
        Key { section: 0, hash: chain(token_hash(&trace.0), 1) }
    }

    pub fn span(span: SpanId) -> Key {
        Key { section: 0, hash: chain(token_hash(&span.0), 3) }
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
#[inline]
pub fn chain(before: u64, next: u64) -> u64 {
    (before.rotate_left(32) ^ next).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

/// What runs are made of: a hash of a token's length and first 15 bytes, with the lowest bit saying whether it is like
/// an id. A long token and its shortened term have the same.
#[inline(always)]
pub fn digest(token: Token) -> u32 {
    let (low, high, len) = (token.head as u64, (token.head >> 64) as u64 & u64::MAX >> 8, token.bytes.len().min(LONG));
    let product =
        u128::from(low ^ 0x243f_6a88_85a3_08d3) * u128::from((high | (len as u64) << 56) ^ 0x9319_8a2e_0370_7344);
    let hash = chain(0, product as u64 ^ (product >> 64) as u64);

    // The only ASCII in a token is digits and small letters, and all other bytes are negative.
    let bytes = cast::<_, i8x16>(u64x2::from_array([low, high]));
    let any = |lanes: i8x16| lanes.to_bitmask() != 0;
    let (ascii, letters) = (bytes.simd_gt(i8x16::splat(0)), bytes.simd_gt(i8x16::splat(b'9' as i8)));
    let is_code = any(ascii ^ letters) & (len + 2 * usize::from(any(letters)) >= 6);
    let is_id = if len == LONG { !any(bytes) } else { is_code };
    (hash >> 32) as u32 & !1 | u32::from(is_id)
}

/// Whether the token is left out of longer runs. Such a token is rare, so it prunes as well without them, and
/// each one would add nine keys that occur nowhere else.
#[inline]
pub fn is_id(digest: u32) -> bool {
    digest & 1 == 1
}

/// The words of one class are common together. No word shares its class with an id-like token.
#[inline]
pub fn class(digest: u32) -> u16 {
    digest as u16
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_are_told_from_words_and_a_term_has_the_digest_of_its_token() {
        let (ascii, cyrillic) = ("x".repeat(70), "ж".repeat(70));
        let ids = ["a1b2", "123456", "abcdefghijklmn5", "abcdefghijklmnopqrst", "é12345", &ascii];
        let words = ["a1b", "2026", "12345", "internationalization".split_at(19).0, "größer", "é123", &cyrillic];
        for token in ids.iter().chain(&words) {
            let of_token = digest(Token::new(token.as_bytes()));
            assert_eq!(is_id(of_token), ids.contains(token), "{token}");
            assert_eq!(digest(Token::new(Term::of_token(token.as_bytes()).as_bytes())), of_token);
        }
    }
}
