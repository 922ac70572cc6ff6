//! How a value becomes pieces, and a piece becomes tokens.
//!
//! Agents send the whole conversation again with every model call, so the index stores and tokenizes each distinct
//! piece of text once. [`cut`] therefore sees every ingested byte and only looks for places to cut, while the
//! [`Tokenizer`] sees new pieces alone. One law ties them together:
//!
//! > The tokens of a value's pieces, concatenated, are the tokens of the whole value.
//!
//! It holds for either [`Reading`] of the value.
//!
//! The matching rules themselves are in `docs/query-language.md`. Tokens, [`Mode`] and [`token_hash`] are part of the
//! stored format. So are the kinds of places at which [`cut`] may cut, but not which it takes: changing that costs only some sharing.

mod abridge;
mod block;
mod cut;
mod decode;
mod escape;
mod long;
mod mode;
mod normal;
mod number;
mod seam;
mod snippet;
mod split;
mod strings;
mod token;
mod unicode;

pub use abridge::Abridged;
pub use cut::cut;
pub(crate) use escape::{closing_quote, unescape};
pub use mode::{Mode, Reading};
pub(crate) use number::Key;
pub use number::{Number, Tag};
pub(crate) use snippet::{around, likely_phrases};
pub use snippet::{first_match, snippet};
pub use strings::{push_string, strings};
pub use token::{Token, Tokens};
pub(crate) use unicode::{is_stable_letter, joins_words, starts_afresh};

/// Turns pieces into tokens or display text. It holds only buffers, so keep one and use it again.
#[derive(Debug, Default)]
pub struct Tokenizer {
    decoder: decode::Decoder,
    splitter: split::Splitter,
    decoded: String,
}

impl Tokenizer {
    /// A tokenizer with empty buffers.
    pub fn new() -> Tokenizer {
        Tokenizer::default()
    }

    /// Calls `each` with every token of the piece, in order, as case-folded UTF-8.
    pub fn tokens(&mut self, piece: &str, mode: Mode, mut each: impl FnMut(&[u8])) {
        self.tokens_with_heads(piece, mode, |token| each(token.bytes));
    }

    /// Like [`Tokenizer::tokens`], for callers that hash or compare every token.
    #[inline]
    pub fn tokens_with_heads(&mut self, piece: &str, mode: Mode, mut each: impl FnMut(Token)) {
        self.batches(piece, mode, &mut |tokens| tokens.iter().for_each(&mut each));
    }

    /// The same, up to a few thousand at a time.
    pub fn batches(&mut self, piece: &str, mode: Mode, each: &mut dyn FnMut(Tokens)) {
        self.last_batches(piece, mode, None, each);
    }

    /// The same, but if only so many of the last are `wanted`, it may leave out any before those.
    pub fn last_batches(&mut self, piece: &str, mode: Mode, wanted: Option<usize>, each: &mut dyn FnMut(Tokens)) {
        let mut split = |text| self.splitter.batches(wanted.map_or(text, |wanted| split::end_of(text, wanted)), each);
        match mode {
            Mode::NUMBERS => number::tokens(piece, &mut |token| Tokens::give(token.bytes, each)),
            Mode::STRINGS => strings::tokens(self, piece, each),
            _ if decode::is_verbatim(piece, mode) => split(piece),
            _ => {
                self.decoded.clear();
                self.decoder.decode(piece, mode, &mut self.decoded);
                split(&self.decoded);
            }
        }
    }

    /// Appends the piece as a person reads it: escapes decoded and colour codes dropped.
    pub fn decode(&mut self, piece: &str, mode: Mode, out: &mut String) {
        self.decoder.decode(piece, mode, out);
    }

    /// Whether the piece may have other tokens in the second reading of its value than in the first.
    pub fn is_ambiguous(&mut self, piece: &str, mode: Mode) -> bool {
        self.decoder.is_ambiguous(piece, mode, &mut self.decoded)
    }

    /// The tokens of a piece, as strings.
    pub fn words(&mut self, piece: &str, mode: Mode) -> Vec<String> {
        let mut words = Vec::new();
        self.tokens(piece, mode, |token| words.push(String::from_utf8_lossy(token).into_owned()));
        words
    }
}

/// The stable hash of a token. Stored filters depend on it.
#[inline]
pub fn token_hash(token: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(token)
}
