//! Chooses where to cut long running text.
//!
//! Of the safe places in a window, the one whose preceding bytes have the greatest hash wins. Two copies of a text
//! that start out with different windows soon pick the same place, and agree from then on. Unlike a threshold on the
//! hash, this needs no guess at how dense the safe places are.

use std::ops::Range;

use super::block::{Block, Carry, Positions};
use super::escape::{backslashes_before, escape_at};
use super::unicode::starts_afresh;

/// How many bytes before a place [`weight`] reads.
pub(super) const CONTEXT: usize = 16;

/// The hash of the bytes just before `at`.
#[inline(always)]
pub(super) fn weight(bytes: &[u8], at: usize) -> u32 {
    let context = bytes[..at].last_chunk::<CONTEXT>().map_or(0, |chunk| u128::from_le_bytes(*chunk));
    let mixed = (context as u64).wrapping_mul(0x9E37_79B9_7F4A_7C15).rotate_left(29) ^ (context >> 64) as u64;
    (mixed.wrapping_mul(0xD6E8_FEB8_6659_FD93) >> 32) as u32
}

/// The best place to cut in `window`, in text that is unescaped `levels` times. Line ends come first: they are few,
/// so cheap to weigh, and phrases seldom cross them.
pub(super) fn best(text: &str, window: Range<usize>, levels: u8) -> Option<usize> {
    let bytes = &text.as_bytes()[..window.end];
    let after_separators = Positions::new(bytes, window.start, Block::common_separators).map(|at| at + 1);
    heaviest(bytes, after_line_ends(bytes, window.start, levels))
        .or_else(|| heaviest(bytes, after_separators))
        .or_else(|| heaviest(bytes, window.filter(|&at| is_safe(text, at, levels))))
}

#[inline(always)]
fn heaviest(bytes: &[u8], places: impl Iterator<Item = usize>) -> Option<usize> {
    let packed = places.fold(0, |best, at| best.max(u128::from(weight(bytes, at)) << 64 | at as u128));
    Some(packed as usize).filter(|&at| at > 0)
}

#[inline(always)]
fn after_line_ends(bytes: &[u8], from: usize, levels: u8) -> impl Iterator<Item = usize> {
    let mut carry = Carry::default();
    let ends = Positions::new(bytes, from, move |block| match levels {
        0 => block.equal(b'\n'),
        _ => block.equal(b'n') & carry.following(block.equal(b'\\')).0,
    });
    ends.filter(move |&at| levels == 0 || is_one_escape(backslashes_before(bytes, at), levels)).map(|at| at + 1)
}

/// Whether this many backslashes and the letter after them are one escape and no more: each level halves the run.
#[inline(always)]
fn is_one_escape(backslashes: usize, levels: u8) -> bool {
    backslashes.is_power_of_two() && backslashes < 1 << levels
}

/// The slow test, for text without the common separators.
fn is_safe(text: &str, at: usize, levels: u8) -> bool {
    let bytes = text.as_bytes();
    let before = bytes[at - 1];
    // Left out: what escapes and colour codes are made of, and what composes with a mark.
    if before.is_ascii() && !before.is_ascii_alphanumeric() && !b"\\\x1B[;:?<=>".contains(&before) {
        return true;
    }
    match bytes[at] {
        b'\\' if before != b'\\' => {
            let run = bytes[at..].iter().take_while(|&&byte| byte == b'\\').count();
            is_one_escape(run, levels) && starts_afresh(escape_at(bytes, at + run - 1).0)
        }
        0xE0.. => text[at..].chars().next().is_some_and(starts_afresh),
        _ => false,
    }
}
