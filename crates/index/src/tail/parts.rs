//! Finds the places where a value is taken apart, beyond those that [`cut`] chooses.

use std::ops::Range;

use tidewrack_spans::text::{Mode, cut};
use wide::u8x16;

use crate::term::CONTEXT;

/// A shorter JSON string is left where it is, and a shorter value is one piece.
pub(super) const LONG: usize = 256;
/// A head is at most this long.
const HEAD: usize = 96;
/// Starts like JSON and ends outside any string, so what follows it is cut as the middle of a JSON value.
const JSON_START: &str = "[\"\"";

/// Calls `each` with the quotes that open and close the strings of a JSON value, until it returns false.
#[inline]
fn quotes(json: &[u8], mut each: impl FnMut(usize) -> bool) {
    let equal = |block: &[u8; 64], byte: u8| {
        let lanes = block.as_chunks::<16>().0.iter().rev();
        lanes.fold(0, |mask, &lane| {
            mask << 16 | u64::from(u8x16::from_array(lane).simd_eq(u8x16::splat(byte)).to_bitmask())
        })
    };
    let (blocks, rest) = json.as_chunks::<64>();
    let mut last = [b' '; 64];
    last[..rest.len()].copy_from_slice(rest);
    let mut carry = 0;
    for (block, base) in blocks.iter().chain([&last]).zip((0..).step_by(64)) {
        // Subtracting a run of backslashes from the bit after it tells, by the parity of its start, whether it is odd.
        const ODD: u64 = 0xaaaa_aaaa_aaaa_aaaa;
        let backslashes = equal(block, b'\\') & !carry;
        let codes = (backslashes << 1 | ODD).wrapping_sub(backslashes) ^ ODD;
        let mut unescaped = equal(block, b'"') & !(codes ^ (backslashes | carry));
        carry = (codes & backslashes) >> 63;
        while unescaped != 0 {
            if !each(base + unescaped.trailing_zeros() as usize) {
                return;
            }
            unescaped &= unescaped - 1;
        }
    }
}

/// The long strings of a JSON value, each with its quotes.
pub(super) fn long_strings(json: &str) -> Vec<Range<usize>> {
    let (mut strings, mut open) = (Vec::new(), None);
    quotes(json.as_bytes(), |quote| {
        match open.take() {
            Some(open) if quote - open > LONG => strings.push(open..quote + 1),
            Some(_) => {}
            None => open = Some(quote),
        }
        true
    });
    strings
}

/// Cuts a part of a JSON value that starts outside any string. An empty part gives one empty piece.
pub(super) fn cut_json(part: &str, scratch: &mut String, pieces: &mut Vec<(Range<usize>, Mode)>) {
    if part.len() <= LONG {
        return pieces.push((0..part.len(), Mode::of_whole(JSON_START)));
    }
    scratch.clear();
    scratch.extend([JSON_START, part]);
    let skipped = JSON_START.len();
    cut(scratch, |piece, mode| pieces.push((piece.start.saturating_sub(skipped)..piece.end - skipped, mode)));
}

/// Splits a *head* of a few tokens off a value's first piece, if that is long.
///
/// A piece's identity includes the tokens before it, which differ between a value and its lifted copy. After a head
/// they are the same again, so only the head is stored twice.
pub(super) fn split_head(value: &str, is_json: bool, pieces: &mut Vec<(Range<usize>, Mode)>) {
    let Some((first, _)) = pieces.first_mut().filter(|(first, _)| first.len() > 2 * HEAD) else { return };
    let start = &value.as_bytes()[..HEAD];
    let is_word = |at: usize| start[at].is_ascii_alphanumeric();
    let starts_token = |&at: &usize| start[at] >= 0xe0 || is_word(at) && (at == 0 || !is_word(at - 1));
    let Some(last_token) = (0..HEAD).filter(starts_token).nth(CONTEXT - 1) else { return };
    let mut end = None;
    if is_json {
        let mut is_open = false;
        quotes(start, |quote| {
            is_open = !is_open;
            end = (!is_open && quote > last_token).then_some(quote + 1);
            end.is_none()
        });
    } else {
        // No token, colour code or combining sequence goes on past one of these.
        end = (last_token..HEAD).find(|&at| b" \n\t,\"/(".contains(&start[at])).map(|at| at + 1);
    }
    if let Some(end) = end {
        first.start = end;
        pieces.insert(0, (0..end, if is_json { Mode::of_whole(JSON_START) } else { Mode::PLAIN }));
    }
}
