//! Terms, and the stream of positions that they are indexed in.
//!
//! A source lays the tokens of its distinct pieces end to end. Each piece is preceded by the [`CONTEXT`] tokens that
//! stand before it in its values, so the same bytes after other words are another piece. Mostly the piece before it
//! in the stream ends in just those tokens, and nothing is added. Otherwise the piece has a [`Lead`]: an empty
//! position and the context again. A piece without tokens is *blank* and takes one empty position. With a context of
//! three:
//!
//! ```text
//! values:  "a b c d | e f"    "x b c d | g"    "y c z | e f"
//! stream:  _ a b c d e f      _ x b c d g      _ y c z e f
//! ```

use std::ops::Range;

use tidewrack_spans::query::Phrase;
use tidewrack_spans::text::Token;

use crate::Result;
use crate::codec::{Cursor, corrupt, put_bytes};
use crate::directory::Keys;

/// How many tokens before a piece belong to its identity. Phrases one longer than this are exact from postings.
pub(crate) const CONTEXT: usize = 5;
const _: () = assert!(CONTEXT >= Keys::CONTEXT, "filters need the runs of tokens that cross a seam");

/// Positions are 32 bits; the margin lets a phrase's length be added to any of them.
pub(crate) const MAX_POSITIONS: u32 = u32::MAX - (1 << 20);

/// The longest term.
pub(crate) const MAX_TERM: usize = 32;
/// The most bytes that a stored term shares with the one before it.
pub(crate) const MAX_SHARED: usize = 7;
const KEPT_PREFIX: usize = MAX_TERM - 17;
/// Never part of UTF-8, so a shortened term equals no whole token.
const SHORTENED: u8 = 0xff;
/// How many of its bytes the [stem](Term::stem) of noise has. Among a billion such tokens, one in a thousand shares them.
const STEM: usize = 8;

/// A token as the index knows it: itself, or if it is long, its start and 128 bits of BLAKE3.
///
/// That keeps terms ordered by prefix, and keeps a 20 MB token out of dictionaries and footers.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Term {
    /// Padded with zeros, so that arrays compare as the terms do.
    bytes: [u8; MAX_TERM],
    len: u8,
}

impl Term {
    pub fn of_token(token: &[u8]) -> Term {
        if token.len() <= MAX_TERM {
            return Term::stored(token);
        }
        let mut term = Term { bytes: [SHORTENED; MAX_TERM], len: MAX_TERM as u8 };
        term.bytes[..KEPT_PREFIX].copy_from_slice(&token[..KEPT_PREFIX]);
        term.bytes[KEPT_PREFIX + 1..].copy_from_slice(&blake3::hash(token).as_bytes()[..16]);
        term
    }

    /// Like [`Term::of_token`], and quicker.
    #[inline]
    pub fn of(token: Token) -> Term {
        if token.bytes.len() > size_of_val(&token.head) {
            return Term::of_token(token.bytes);
        }
        let mut term = Term { bytes: [0; MAX_TERM], len: token.bytes.len() as u8 };
        term.bytes[..size_of_val(&token.head)].copy_from_slice(&token.head.to_le_bytes());
        term
    }

    /// A term from its stored bytes.
    #[inline]
    pub fn stored(bytes: &[u8]) -> Term {
        Term::default().with_suffix(0, bytes)
    }

    /// The first `shared` bytes of this term, followed by `suffix`.
    #[inline]
    pub fn with_suffix(&self, shared: usize, suffix: &[u8]) -> Term {
        let shared = shared.min(MAX_SHARED);
        let len = (shared + suffix.len()).min(MAX_TERM);
        let mut term = Term { bytes: [0; MAX_TERM], len: len as u8 };
        term.bytes[..8].copy_from_slice(&(self.prefix() & !(u64::MAX >> (8 * shared))).to_be_bytes());
        term.bytes[shared..len].copy_from_slice(&suffix[..len - shared]);
        term
    }

    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes[..usize::from(self.len)]
    }

    /// What a segment with [noise](crate::Part::Noise) lists it under, if it is noise.
    #[inline]
    pub fn stem(&self) -> Option<Term> {
        is_noise(self.token()).then(|| stem_of(&self.bytes))?
    }

    /// Whether it spells all of its token. This is not for a stem.
    #[inline]
    pub fn is_whole(&self) -> bool {
        self.bytes[KEPT_PREFIX] != SHORTENED
    }

    /// The first eight bytes, as a number that orders terms as far as they decide.
    #[inline]
    pub fn prefix(&self) -> u64 {
        u64::from_be_bytes(*self.bytes.first_chunk().unwrap_or(&[0; 8]))
    }

    /// Orders as the term does, and compares faster.
    #[inline]
    pub fn sort_key(&self) -> (u128, u128) {
        let halves = self.bytes.as_chunks().0;
        (u128::from_be_bytes(halves[0]), u128::from_be_bytes(halves[1]))
    }

    #[inline]
    pub fn token(&self) -> Token<'_> {
        Token::starting(&self.bytes, self.len.into())
    }

    #[inline]
    pub fn digest(&self) -> u32 {
        Keys::digest(self.token())
    }
}

/// Whether a token, or its term, is like most of base64: it is long, and starts with ASCII that has a digit and a letter past `f`.
#[inline]
pub(crate) fn is_noise(token: Token) -> bool {
    let start = &token.head.to_le_bytes()[..KEPT_PREFIX];
    let any = |test: fn(u8) -> bool| start.iter().fold(false, |any, &byte| any | test(byte));
    token.bytes.len() > KEPT_PREFIX
        && !any(|byte| !byte.is_ascii_alphanumeric()) & any(|byte| byte <= b'9') & any(|byte| byte > b'f')
}

/// The stem of any noise that starts with these bytes, if they are more than it has.
#[inline]
fn stem_of(bytes: &[u8]) -> Option<Term> {
    let mut stem: [u8; STEM + 1] = *bytes.first_chunk()?;
    stem[STEM] = SHORTENED;
    stem[..STEM].iter().all(u8::is_ascii_alphanumeric).then(|| Term::stored(&stem))
}

/// Whether a stored term is the stem of some noise.
#[inline]
pub(crate) fn is_stem(term: &[u8]) -> bool {
    term.len() == STEM + 1 && term[STEM] == SHORTENED && stem_of(term).is_some()
}

/// The tokens whose bytes lie in some ranges, which are in order. Either all of those are short, or it is all tokens that start
/// with some bytes.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct TermRange {
    tokens: Vec<Range<Vec<u8>>>,
    /// Those bytes, if they are more than a shortened term keeps.
    long_prefix: Option<Vec<u8>>,
    /// The stem of any noise among them, if it does not tell which that is.
    stem: Option<Term>,
}

impl TermRange {
    pub fn new(tokens: Vec<Range<Vec<u8>>>) -> TermRange {
        TermRange { tokens, long_prefix: None, stem: None }
    }

    /// What a phrase's last token may be, if it is a prefix.
    pub fn of_prefix(phrase: &Phrase) -> Option<TermRange> {
        let prefix = phrase.tokens.last().filter(|_| phrase.is_prefix)?.as_bytes();
        let long_prefix = (prefix.len() > KEPT_PREFIX).then(|| prefix.to_vec());
        Some(TermRange { tokens: vec![prefix.to_vec()..past(prefix)], long_prefix, stem: stem_of(prefix) })
    }

    /// Ranges that hold all their terms, in order.
    pub fn terms(&self, has_stems: bool) -> Vec<Range<Vec<u8>>> {
        let mut terms = match &self.long_prefix {
            Some(prefix) => vec![prefix.clone()..past(&prefix[..KEPT_PREFIX])],
            None => self.tokens.clone(),
        };
        let stem = self.stem.as_ref().filter(|_| has_stems).map(Term::as_bytes);
        terms.extend(stem.map(|stem| stem.to_vec()..[stem, &[0]].concat()));
        terms
    }

    #[inline]
    pub fn has_token(&self, token: &[u8]) -> bool {
        let next = self.tokens.get(self.tokens.partition_point(|range| &range.end[..] <= token));
        next.is_some_and(|range| &range.start[..] <= token)
    }

    /// `None` if the term was shortened, and keeps too little to tell.
    #[inline]
    pub fn has_term(&self, term: &[u8]) -> Option<bool> {
        if self.stem.as_ref().is_some_and(|stem| stem.as_bytes() == term) {
            return None;
        }
        let prefix = self.long_prefix.as_ref().filter(|_| term.get(KEPT_PREFIX) == Some(&SHORTENED));
        prefix.is_none_or(|prefix| !prefix.starts_with(&term[..KEPT_PREFIX])).then(|| self.has_token(term))
    }
}

/// The least bytes after all that start with some of UTF-8.
fn past(prefix: &[u8]) -> Vec<u8> {
    let mut past = prefix.to_vec();
    past.last_mut().into_iter().for_each(|last| *last += 1);
    past
}

/// What stands in the stream between a piece and the one before it.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Lead {
    /// Whether it starts with an empty position, which ends the context that the stream had.
    pub gap: bool,
    pub words: Context,
}

impl Lead {
    pub fn positions(&self) -> u32 {
        u32::from(self.gap) + self.words.as_slice().len() as u32
    }

    /// Writes a byte of flags, then each term after its length.
    pub fn write(&self, out: &mut Vec<u8>) {
        out.push((self.words.len as u8) << 1 | u8::from(self.gap));
        for word in self.words.as_slice() {
            put_bytes(out, word.as_bytes());
        }
    }

    /// Takes a stored lead's bytes, and says how many positions it has.
    #[inline]
    pub fn skip<'a>(bytes: &mut Cursor<'a>) -> Result<(&'a [u8], u32)> {
        let all = bytes.0;
        let flags = bytes.byte()?;
        for _ in 0..flags >> 1 {
            bytes.bytes()?;
        }
        Ok((&all[..all.len() - bytes.0.len()], u32::from(flags >> 1) + u32::from(flags & 1)))
    }

    pub fn read(bytes: &mut Cursor) -> Result<Lead> {
        let flags = bytes.byte()?;
        if usize::from(flags >> 1) > CONTEXT {
            return Err(corrupt("a piece has too much context"));
        }
        let mut words = Context::default();
        for _ in 0..flags >> 1 {
            words.push(Term::stored(bytes.bytes()?));
        }
        Ok(Lead { gap: flags & 1 == 1, words })
    }
}

/// The last words before some point of a value.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Context {
    words: [Term; CONTEXT],
    len: usize,
}

impl Context {
    pub fn as_slice(&self) -> &[Term] {
        &self.words[..self.len]
    }

    pub fn push(&mut self, word: Term) {
        if self.len == CONTEXT {
            self.words.copy_within(1.., 0);
            self.len -= 1;
        }
        self.words[self.len] = word;
        self.len += 1;
    }
}

/// Sorts ranges, and joins those that overlap or are at most `gap` apart.
pub(crate) fn coalesce(ranges: &mut Vec<Range<u32>>, gap: u32) {
    ranges.retain(|range| !range.is_empty());
    ranges.sort_unstable_by_key(|range| range.start);
    ranges.dedup_by(|next, kept| {
        let joins = next.start <= kept.end.saturating_add(gap);
        if joins {
            kept.end = kept.end.max(next.end);
        }
        joins
    });
}

/// Splits ranges into groups that each cover at most `size` positions.
pub(crate) fn groups(ranges: Vec<Range<u32>>, size: u32) -> Vec<Vec<Range<u32>>> {
    let (mut groups, mut room) = (Vec::<Vec<_>>::new(), 0);
    for mut range in ranges {
        while !range.is_empty() {
            if room == 0 {
                groups.push(Vec::new());
                room = size.max(1);
            }
            let taken = room.min(range.end - range.start);
            groups.last_mut().into_iter().for_each(|group| group.push(range.start..range.start + taken));
            range.start += taken;
            room -= taken;
        }
    }
    groups
}
