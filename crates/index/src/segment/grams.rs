//! Lists of *grams*, which are pairs and triples of frequent words. A phrase reads them in place of the words' own, far
//! longer ones.
//!
//! A gram stands at the position of its last word, and is a term like any other. Only large segments have grams, and
//! their footer ends by saying which:
//!
//! ```text
//! grams  = heavy:varint  words:bytes  [0:u8, if there are no triples]
//! words  = up to 256, each padded with zeros to 16 bytes; a word's index is its rank, and a rank without one is all zeros
//! pair   = 1:u8  first rank:u8  second rank:u8  1:u8
//! triple = 1:u8  second rank:u8  third rank:u8  2:u8  first rank:u8  1:u8
//! ```
//!
//! Any three of the words have a list, perhaps an empty one. So do two, if either's rank is below `heavy`, as all are
//! from format 3 on. Format 1 has no triples, nor has an interim segment before format 7. From then on new ranks follow the order of
//! the words' bytes, so that the grams of any two segments sort alike.

use bytes::Bytes;

use super::footer::Footer;
use crate::Result;
use crate::codec::{Cursor, put_bytes, put_len};
use crate::search::List;
use crate::term::Term;

/// The most words of a gram.
pub(crate) const LONGEST: usize = 3;
/// No token holds this byte, and all sort after it.
const MARK: u8 = 1;
/// A list that hides in a block is guessed to have at most this many positions.
const MOST_HIDDEN: u64 = 2000;

/// A word that can have grams, padded with at least one zero.
pub(crate) type Word = [u8; 16];

pub(crate) fn word(term: &[u8]) -> Option<Word> {
    (term.len() < size_of::<Word>()).then(|| std::array::from_fn(|at| term.get(at).copied().unwrap_or(0)))
}

/// The term of two neighbouring words. Its last byte tells no two apart, so a block's shortened key is never a term.
pub(crate) fn pair(first: u8, second: u8) -> Term {
    Term::stored(&[MARK, first, second, MARK])
}

/// The same for three. It sorts between the pair of its last two words and the next pair.
pub(crate) fn triple(first: u8, second: u8, third: u8) -> Term {
    Term::stored(&[MARK, second, third, MARK + 1, first, MARK])
}

/// Whether a term, or the start of one, is a gram's.
#[inline]
pub(crate) fn is_gram(term: &[u8]) -> bool {
    term.first() == Some(&MARK)
}

/// The ranks of a gram's words, in no order. Any other term has none.
#[inline]
pub(crate) fn ranks(term: &Term) -> impl Iterator<Item = u8> {
    let gram = if is_gram(term.as_bytes()) { term.as_bytes() } else { &[] };
    [1, 2, 4].into_iter().map_while(|at| gram.get(at).copied())
}

/// The same gram with other ranks, if each of its words gets one.
#[inline]
pub(crate) fn with_ranks(gram: &Term, new: impl Fn(u8) -> Option<u8>) -> Option<Term> {
    match *gram.as_bytes() {
        [_, first, second, _] => Some(pair(new(first)?, new(second)?)),
        [_, second, third, _, first, _] => Some(triple(new(first)?, new(second)?, new(third)?)),
        _ => None,
    }
}

/// Which grams a segment has lists of.
#[derive(Debug)]
pub(crate) struct Grams {
    pub heavy: usize,
    pub words: Bytes,
    pub has_triples: bool,
}

impl Grams {
    pub(super) fn write(&self, out: &mut Vec<u8>) {
        put_len(out, self.heavy);
        put_bytes(out, &self.words);
        out.extend((!self.has_triples).then_some(0));
    }

    /// Reads them at `rest`, which is the end of `footer`.
    pub(super) fn read(footer: &Bytes, rest: &mut Cursor) -> Result<Grams> {
        let (heavy, words) = (rest.u32()? as usize, footer.slice_ref(rest.bytes()?));
        Ok(Grams { heavy, words, has_triples: rest.is_empty() || rest.byte()? != 0 })
    }

    /// Each word with its rank.
    pub fn ranked(&self) -> impl Iterator<Item = (u8, Word)> {
        (0..u8::MAX).zip(self.words.as_chunks().0.iter().copied()).filter(|(_, word)| *word != Word::default())
    }

    fn rank(&self, list: &List) -> Option<u8> {
        self.rank_of(&word(list.term.as_bytes())?)
    }

    pub fn rank_of(&self, wanted: &Word) -> Option<u8> {
        let wanted = u128::from_le_bytes(*wanted);
        self.words.as_chunks().0.iter().position(|&word| u128::from_le_bytes(word) == wanted)?.try_into().ok()
    }
}

impl Footer {
    pub fn grams(&self) -> Option<&Grams> {
        self.grams.as_ref()
    }

    /// The term of some neighbouring words if they are a gram, and whether it has a list.
    pub(super) fn gram(&self, words: &[List]) -> Option<(Term, bool)> {
        let grams = self.grams.as_ref()?;
        match words {
            [first, second] => {
                let (first, second) = (grams.rank(first)?, grams.rank(second)?);
                Some((pair(first, second), usize::from(first.min(second)) < grams.heavy))
            }
            [first, second, third] => {
                let term = triple(grams.rank(first)?, grams.rank(second)?, grams.rank(third)?);
                Some((term, self.version > 1 && grams.has_triples))
            }
            _ => None,
        }
    }

    /// The list of the places where some words follow each other, if there is one. The stream has this many positions.
    pub(super) fn gram_list(&self, words: &[List], positions: u32) -> Option<List> {
        let (term, _) = self.gram(words).filter(|&(_, has_list)| has_list)?;
        let positions = u64::from(positions.max(1));
        let by_chance = words.iter().fold(positions, |left, word| left.saturating_mul(word.count.into()) / positions);
        self.list_or(term, by_chance.min(MOST_HIDDEN))
    }
}
