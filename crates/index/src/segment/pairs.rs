//! Lists of pairs of frequent words, which a phrase reads in place of the words' own, far longer ones.
//!
//! A pair stands at the position of its second word, and is a term like any other. Only large segments have pairs, and
//! their footer ends by saying which:
//!
//! ```text
//! pairs = heavy:varint  words:bytes
//! words = up to 256, each padded with zeros to 16 bytes, commonest first; a word's index is its rank
//! term  = 1:u8  first rank:u8  second rank:u8  1:u8
//! ```
//!
//! Two of the words have a list, perhaps an empty one, if either's rank is below `heavy`.

use bytes::Bytes;

use super::footer::Footer;
use crate::Result;
use crate::codec::{Cursor, put_bytes, put_len};
use crate::search::List;
use crate::term::Term;

/// No token holds this byte, and all sort after it.
const MARK: u8 = 1;
/// A list that hides in a block is guessed to have at most this many positions.
const MOST_HIDDEN: u64 = 2000;

/// A word that can have pairs, padded with at least one zero.
pub(crate) type Word = [u8; 16];

pub(crate) fn word(term: &[u8]) -> Option<Word> {
    (term.len() < size_of::<Word>()).then(|| std::array::from_fn(|at| term.get(at).copied().unwrap_or(0)))
}

/// The term of two neighbouring words. Its last byte tells no two apart, so a block's shortened key is never a term.
pub(crate) fn term(first: u8, second: u8) -> Term {
    Term::stored(&[MARK, first, second, MARK])
}

/// Whether a term, or the start of one, is a pair's.
#[inline]
pub(crate) fn is_pair(term: &[u8]) -> bool {
    term.first() == Some(&MARK)
}

/// Which pairs a segment has lists of.
#[derive(Debug)]
pub(crate) struct Pairs {
    pub heavy: usize,
    pub words: Bytes,
}

impl Pairs {
    pub(super) fn write(&self, out: &mut Vec<u8>) {
        put_len(out, self.heavy);
        put_bytes(out, &self.words);
    }

    /// Reads them at `rest`, which is the end of `footer`.
    pub(super) fn read(footer: &Bytes, rest: &mut Cursor) -> Result<Pairs> {
        Ok(Pairs { heavy: rest.u32()? as usize, words: footer.slice_ref(rest.bytes()?) })
    }

    fn rank(&self, term: &Term) -> Option<u8> {
        let wanted = word(term.as_bytes())?;
        self.words.as_chunks().0.iter().position(|word| *word == wanted)?.try_into().ok()
    }
}

impl Footer {
    /// The list of the places where one word follows another, if there is one. The stream has this many positions.
    pub(super) fn pair(&self, first: &List, second: &List, positions: u32) -> Option<List> {
        let pairs = self.pairs.as_ref()?;
        let ranks = (pairs.rank(&first.term)?, pairs.rank(&second.term)?);
        if usize::from(ranks.0.min(ranks.1)) >= pairs.heavy {
            return None;
        }
        let by_chance = u64::from(first.count) * u64::from(second.count) / u64::from(positions.max(1));
        self.list_or(term(ranks.0, ranks.1), by_chance.min(MOST_HIDDEN))
    }
}
