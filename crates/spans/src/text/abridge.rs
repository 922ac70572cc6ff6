//! Makes short pieces of one that could not be cut: a huge token, or text whose escapes hide its structure.

use std::borrow::Cow;

use super::normal::normal;
use super::unicode::{Class, class};
use crate::query;

/// A piece ends at the first place from here on that is not inside a token.
const PIECE: usize = 1024;
/// How much is kept of each end of a longer token. Normalising can make a query's word three times as long, and folding
/// can make a token a third as long, so what is left is still longer than any word that can be searched for.
const TOKEN_END: usize = 5 * query::MAX_BYTES;

/// Decoded text, ready to be taken apart.
#[derive(Debug)]
pub struct Abridged(String);

impl Abridged {
    /// Whether one of its pieces is sure to have all of each token.
    pub fn is_whole(piece: &[u8]) -> bool {
        piece.len() < 2 * TOKEN_END
    }

    /// Takes the text of one piece as a person reads it.
    pub fn new(decoded: String) -> Abridged {
        Abridged(if let Cow::Owned(normal) = normal(&decoded) { normal } else { decoded })
    }

    /// Pieces of [`Mode::PLAIN`](super::Mode::PLAIN) in which every query has the matches that it has in the text.
    pub fn pieces(&self) -> impl Iterator<Item = Cow<'_, str>> {
        let is_word = |c: char| if c.is_ascii() { c.is_ascii_alphanumeric() } else { class(c) == Class::Word };
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            let least = rest.ceil_char_boundary(PIECE);
            let end = rest[least..].find(|c| !is_word(c)).map_or(rest.len(), |more| least + more);
            let whole;
            (whole, rest) = rest.split_at(end);
            let mut piece = Cow::Borrowed(whole);
            if end > least + 2 * TOKEN_END {
                let [head, tail] = [least + TOKEN_END, end - TOKEN_END].map(|at| whole.ceil_char_boundary(at));
                piece = [&whole[..head], &whole[tail..]].concat().into();
            }
            // The colour codes are gone already, and what is left must not be taken for one.
            let piece = if piece.contains('\x1b') { piece.replace('\x1b', " ").into() } else { piece };
            (end > 0).then_some(piece)
        })
    }
}
