//! What a volume's records are found by. All of this is part of the stored format.
//!
//! ```text
//! head = section:2 bits  stem:58  tier:4
//! stem = for a word, the start of its hash
//!      | for a gram, the number of the heavy gram that it extends:43  1 if at the end:1  the class that it adds:14
//!      | for links and windows, a hash of six classes
//!      | for a frequent phrase, the start of a hash of its words' keys
//! ```
//!
//! No key spells a word, so none has to be erased.

use xxhash_rust::xxh3::xxh3_64;

use super::vocabulary::{CLASS_BITS, Class};
use crate::term::{CONTEXT, Term};

const SECTION_SHIFT: u32 = 62;
const TIER_BITS: u32 = 4;
const WORDS: u64 = 0;
const GRAMS: u64 = 1;
const LINKS: u64 = 2;
const PHRASES: u64 = 3;

/// What a word or gram has in a column. Those that a count needs together are neighbours, so one range has them.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Tier {
    /// The slots that hold it.
    Set,
    /// How many of those stood when the segment was written: in each range of labels, if the set is long;
    ByLabel,
    /// in each [side](super::side), if it is frequent;
    BySide,
    /// and in all.
    Size,
    /// Its positions, if it has no set.
    List,
    /// Its positions, if it has a set and is not heavy.
    Spare,
    /// The slots that hold it in an alias, if it is heavy.
    Input,
    Output,
    Tool,
    /// What six classes have in place of all that.
    Links,
    Window,
}

/// Records are in order of key.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Key {
    pub head: u64,
    /// The rest of a word's or a phrase's hash. Other keys have none.
    pub check: u64,
}

impl Key {
    /// Above every record's.
    pub const END: Key = Key { head: u64::MAX, check: 0 };
    /// Of the record of each column's sides.
    pub const SIDES: Key = Key { head: PHRASES << SECTION_SHIFT, check: 0 };

    fn new(section: u64, stem: u64, check: u64) -> Key {
        Key { head: section << SECTION_SHIFT | stem << TIER_BITS & !(u64::MAX << SECTION_SHIFT), check }
    }

    fn hashed(section: u64, bytes: &[u8]) -> Key {
        let hash = blake3::hash(bytes);
        let halves = hash.as_bytes().as_chunks().0;
        Key::new(section, u64::from_le_bytes(halves[0]), u64::from_le_bytes(halves[1]))
    }

    pub fn word(term: &Term) -> Key {
        Key::hashed(WORDS, term.as_bytes())
    }

    pub fn phrase(words: impl Iterator<Item = Key>) -> Key {
        Key::hashed(PHRASES, Vec::from_iter(words.map(Key::to_bytes)).as_flattened())
    }

    /// The name of a side.
    pub fn side(bytes: &[u8]) -> Key {
        Key::hashed(PHRASES, bytes)
    }

    /// They order keys as the keys do.
    pub fn to_bytes(self) -> [u8; 16] {
        (u128::from(self.head) << 64 | u128::from(self.check)).to_be_bytes()
    }

    /// The gram that has one more word than the heavy one with this [number](super::vocabulary::Vocabulary::number), before it or at its end.
    pub fn gram(heavy: u64, is_at_end: bool, class: Class) -> Key {
        Key::new(GRAMS, (heavy << 1 | u64::from(is_at_end)) << CLASS_BITS | u64::from(class), 0)
    }

    /// The links to the last of some words.
    pub fn links(window: &[Class; CONTEXT + 1]) -> Key {
        Key::new(LINKS, xxh3_64(window.map(Class::to_le_bytes).as_flattened()), 0).at(Tier::Links)
    }

    #[inline]
    pub fn at(self, tier: Tier) -> Key {
        Key { head: Key::first_tier(self.head) | tier as u64, ..self }
    }

    /// Some bits of a word's hash.
    pub fn stem(self) -> u64 {
        self.head >> TIER_BITS
    }

    /// Whether the key with this head is a hash of 128 bits.
    #[inline]
    pub fn has_check(head: u64) -> bool {
        matches!(head >> SECTION_SHIFT, WORDS | PHRASES)
    }

    /// The head of the first tier of the same stem.
    #[inline]
    pub fn first_tier(head: u64) -> u64 {
        head >> TIER_BITS << TIER_BITS
    }
}
