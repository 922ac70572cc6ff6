//! Many short values of one field in one piece, so that a long array of strings is few pieces.
//!
//! ```text
//! piece = (head text)*     the head is one character: twice the text's length, plus 1 in its second reading
//! ```
//!
//! Each value's tokens come after one that is no word, so no phrase runs from one value into the next.

use super::{Mode, Reading, Token, Tokenizer};

const SEPARATOR: &[u8] = b",";

/// Appends a value of at most 16 KiB to a piece whose mode is [`Mode::STRINGS`].
pub fn push_string(piece: &mut String, value: &str, reading: Reading) {
    piece.extend(char::from_u32(2 * value.len() as u32 + u32::from(reading == Reading::Second)));
    piece.push_str(value);
}

/// The values of such a piece, each with its mode.
pub fn strings(mut piece: &str) -> impl Iterator<Item = (&str, Mode)> {
    std::iter::from_fn(move || {
        let head = piece.chars().next()?;
        let (rest, len) = (&piece[head.len_utf8()..], head as usize / 2);
        let (value, rest) = rest.split_at_checked(len).unwrap_or((rest, ""));
        piece = rest;
        Some((value, Mode::of_whole(value).read_as(Reading::BOTH[head as usize % 2])))
    })
}

pub(super) fn tokens(tokenizer: &mut Tokenizer, piece: &str, each: &mut dyn FnMut(Token)) {
    for (value, mode) in strings(piece) {
        each(Token::new(SEPARATOR));
        tokenizer.text_tokens(value, mode, &mut *each);
    }
}
