//! Which words and grams are *heavy*: so frequent that they have a set and no list, and are split by the word before and the word after.
//!
//! ```text
//! vocabulary = words:bytes  gram*
//! words      = (head:8  check:8  class:2)*     in order of key
//! gram       = (class:2)*5, big-endian         in order, and filled with zeros; only those of two words or more
//! ```
//!
//! In a gram each word stands as its *class*. A heavy word has its own, in order of term. All others share 256, and their own lists
//! tell them apart. A gram is heavy only if its words are, and so is the gram without its last word.

use super::corrupt;
use super::key::Key;
use crate::Result;
use crate::codec::{Cursor, put_bytes};
use crate::directory::is_id;
use crate::term::{CONTEXT, Term};
use crate::threshold::Threshold;

pub(super) type Class = u16;

pub(super) const CLASS_BITS: u32 = 14;
/// The most words of a gram. One that has so many is never heavy.
pub(super) const LONGEST: usize = CONTEXT + 1;
/// The class of a position without a word, or with one that the column leaves out.
pub(super) const NO_WORD: Class = 0;
pub(super) const FIRST_HEAVY: Class = 257;
pub(super) const MOST_HEAVY_WORDS: usize = (1 << CLASS_BITS) - FIRST_HEAVY as usize;

/// A phrase with so many positions has a set, whatever its words. Any key with so many is tallied by side.
pub(super) const FREQUENT: Threshold = Threshold::new(1 << 10, 2);
/// A set of so many bytes is tallied by label.
pub(super) const LONG_SET: Threshold = Threshold::new(2 << 10, 2);

const WORD_LEN: usize = 18;
const GRAM_BITS: u32 = 28;

/// A heavy gram as it is stored. These order grams as a dictionary would.
pub(super) type Packed = [u8; 2 * (LONGEST - 1)];

pub(super) fn packed(classes: &[Class]) -> Packed {
    std::array::from_fn(|at| classes.get(at / 2).map_or(0, |class| class.to_be_bytes()[at % 2]))
}

/// The class of the heavy word with this place among them.
pub(super) fn heavy_class(place: usize) -> Class {
    FIRST_HEAVY + place as Class
}

/// Whether a column leaves a word out if it is rare. A long word without a digit is no id, and may well be asked for under `NOT`.
pub(super) fn may_be_left_out(term: &Term) -> bool {
    is_id(term.digest()) && term.as_bytes().iter().any(u8::is_ascii_digit)
}

/// It is searched in place.
#[derive(Debug, Clone, Copy)]
pub(super) struct Vocabulary<'a> {
    words: &'a [[u8; WORD_LEN]],
    grams: &'a [Packed],
}

impl<'a> Vocabulary<'a> {
    /// The words are in order of term, and the grams are [`packed`] and in order.
    pub fn write(words: &[Key], grams: &[Packed]) -> Vec<u8> {
        let with_class = |(place, key): (_, &Key)| [&key.to_bytes()[..], &heavy_class(place).to_le_bytes()].concat();
        let (mut words, mut bytes) = (Vec::from_iter(words.iter().enumerate().map(with_class)), Vec::new());
        words.sort_unstable();
        put_bytes(&mut bytes, &words.concat());
        bytes.extend_from_slice(grams.as_flattened());
        bytes
    }

    pub fn read(bytes: &'a [u8]) -> Result<Vocabulary<'a>> {
        let mut rest = Cursor(bytes);
        let words = rest.bytes()?.as_chunks().0;
        if words.len() > MOST_HEAVY_WORDS || rest.0.len() >> GRAM_BITS > 0 {
            return Err(corrupt("it has too many heavy words"));
        }
        Ok(Vocabulary { words, grams: rest.0.as_chunks().0 })
    }

    /// Every class is below this.
    pub fn classes(&self) -> usize {
        heavy_class(self.words.len()).into()
    }

    pub fn class(&self, word: Key) -> Class {
        let wanted = word.to_bytes();
        match self.words.binary_search_by(|word| word[..wanted.len()].cmp(&wanted)) {
            Ok(at) => Class::from_le_bytes([16, 17].map(|byte| self.words[at][byte])).min(self.classes() as Class - 1),
            Err(_) => 1 + word.stem() as Class % (FIRST_HEAVY - 1),
        }
    }

    /// Whether a gram's classes say just which words it has.
    pub fn is_exact(gram: &[Class]) -> bool {
        gram.iter().all(|&class| class >= FIRST_HEAVY)
    }

    pub fn is_heavy(&self, gram: &[Class]) -> bool {
        self.number(gram).is_some()
    }

    /// That of a heavy word or gram. They rise in the order of a dictionary.
    pub fn number(&self, gram: &[Class]) -> Option<u64> {
        let place = match gram.len() {
            _ if !Self::is_exact(gram) => return None,
            1 => 0,
            2..LONGEST => 1 + self.grams.binary_search(&packed(gram)).ok()?,
            _ => return None,
        };
        Some(u64::from(gram[0]) << GRAM_BITS | place as u64)
    }

    /// The key that stands for just these two or more words, if there is one.
    pub fn exact_gram(&self, gram: &[Class]) -> Option<Key> {
        ((2..=LONGEST).contains(&gram.len()) && Self::is_exact(gram)).then(|| self.gram(gram))?
    }

    /// The key of two or more words, if columns have one. They do if the words are heavy without the first or without the last.
    pub fn gram(&self, gram: &[Class]) -> Option<Key> {
        let (&last, start) = gram.split_last()?;
        let at_end = self.number(start).map(|heavy| Key::gram(heavy, true, last));
        at_end.or_else(|| Some(Key::gram(self.number(&gram[1..])?, false, gram[0])))
    }
}
