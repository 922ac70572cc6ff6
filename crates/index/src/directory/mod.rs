//! Directories: which segments may match a query, in one round of reads.
//!
//! A directory has one column for each of its segments, and a new segment's filter is a directory of one column. It
//! never rules out a segment that matches; it sometimes keeps one that doesn't.
//!
//! # Format, version 3
//!
//! ```text
//! whole   = "TWDIR" 0 0 version, then six sections: the runs of 1, 2, 3 and 4 neighbouring tokens, the long runs,
//!           and the common words
//! section = frames of 1,024 bytes (the last may be shorter), which list the set bits of one very sparse bitmap,
//!           and after a long section its guide
//! ```
//!
//! Trace ids and field names count as runs of one token. A large segment holds nearly every short run of common words, so
//! those get longer keys: a *long run* is four to six words that are all common in its segment. Which words those are is
//! stored exactly, by their class, so a column says both whether it would list a long run and whether it does.
//!
//! A section's bitmap has 2^[`ROW_BITS`] rows. Each column owns a run of slots in every row, a power of two that grows
//! with its number of keys, so segments of any sizes can share a directory and keep their own error rates. A key's
//! hash picks the row with its top bits and a slot in each column with the next ones. The bit's *position* is
//! `row * width + slot`, so everything about one key lies together, and merging needs no keys, only positions.
//! A column may also be left out of a section, and then passes for holding all of its keys.
//!
//! A long directory is cut into [`parts`]. The [`Directory`] value, which the ledger holds, has each column's number of slots and a
//! [`spline`] that predicts a position's frame to within a stated reach. A [`guide`] narrows that, if it is
//! cached. [`frame`] gives the coding of positions, and [`key`] what is hashed. Version 2 has one part and no guides.

pub mod alias;
mod common;
mod frame;
mod guide;
mod inherit;
mod key;
mod key_set;
mod keys;
mod look;
mod merge;
mod parts;
mod plan;
mod section;
mod spline;
mod telling;
#[cfg(test)]
mod tests;

use std::ops::RangeInclusive;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub(crate) use self::key::is_id;
use self::section::Section;
pub use self::{
    inherit::Inheritance,
    keys::{Detail, Keys},
    merge::Part,
    plan::Lookup,
};
use crate::threshold::Threshold;
use crate::{Error, Object, Result, codec::check_version};

const VERSION: u8 = crate::FORMAT;
const HEADER: Bytes = Bytes::from_static(&[b'T', b'W', b'D', b'I', b'R', 0, 0, VERSION]);

/// Every section has two to this power of rows.
const ROW_BITS: u32 = 23;

/// Up to this many, section `n` holds the runs of `n + 1` tokens.
const SHORT_RUNS: usize = 4;
/// The section of long runs, and their lengths.
const LONG_RUNS: usize = SHORT_RUNS;
const LONG: RangeInclusive<usize> = SHORT_RUNS..=6;
/// The section of the common words' classes.
const COMMON_WORDS: usize = LONG_RUNS + 1;
const SECTIONS: usize = COMMON_WORDS + 1;

/// A shorter directory is soon made again, and a page is more than a thousandth of a section of it.
const OUTLIVES_DAMAGE: Threshold<u64> = Threshold::new(256 << 20, 0);
const MOST_LOST_ROWS: u64 = 1 << (ROW_BITS - 7);

/// About the most keys that are looked up in one round of reads.
const KEYS_PER_ROUND: usize = 256;

/// The filters of some segments, transposed so that one range read answers for a key across all of them.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Directory {
    /// Where it is stored, or its first part. Its id is the directory's.
    pub object: Object,
    version: u8,
    sections: Vec<Section>,
    /// The other parts.
    #[serde(with = "crate::stored::since_3")]
    pub further: Vec<Object>,
}

impl Directory {
    /// One that was just written, as one object.
    fn new(object: Object, sections: Vec<Section>) -> Directory {
        Directory { object, version: VERSION, sections, further: Vec::new() }
    }

    /// The number of segments that it describes.
    pub fn columns(&self) -> usize {
        self.sections.first().map_or(0, Section::columns)
    }

    /// Where the section of single words ends, which comes first.
    pub fn words_end(&self) -> u64 {
        section::end(self.sections.get(..1).unwrap_or_default())
    }

    /// Whether it is long enough that a damaged page is better left alone. The keys there then rule nothing out, in it
    /// and in what it is merged into.
    pub fn outlives_damage(&self) -> bool {
        self.stored() >= OUTLIVES_DAMAGE.get()
    }

    /// Whether so many of its keys were lost to damage that it should be made again.
    pub fn has_lost_too_much(&self) -> bool {
        self.sections.iter().any(|section| section.lost_rows() > MOST_LOST_ROWS)
    }

    /// Makes sure that arithmetic on the layout can neither overflow nor leave the object.
    fn check(&self) -> Result<()> {
        check_version("a directory", self.version, VERSION)?;
        let stored = self.stored();
        let sound = |section: &Section| section.columns() == self.columns() && section.is_sound(stored);
        if self.sections.len() == SECTIONS && self.sections.iter().all(sound) {
            Ok(())
        } else {
            Err(corrupt("its layout is impossible"))
        }
    }
}

fn corrupt(cause: &str) -> Error {
    Error::Corrupt(format!("directory: {cause}"))
}
