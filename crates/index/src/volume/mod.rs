//! Volumes: the lists and sets of up to 64 segments, key by key, so that a count reads a few long ranges.
//!
//! A volume is a copy. Its segments stay whole, so it can be lost, dropped or made again, and no answer changes. It has a *column* for
//! each segment. A column is first made as a volume of its own, and columns are then [transposed](Part).
//!
//! ```text
//! volume = part*  index        each is an object
//! part   = block*              of records, each a key and a cell for every column that has it   (table.rs, key.rs)
//! index  = leaf*  opening      where each block is                                               (guide.rs)
//! ```
//!
//! Its keys are words, and grams of up to six. Frequent ones are split until their lists are short ([`vocabulary`]), and most have
//! their slots as a set, which is tallied by label and by [side]. A passage of shared text is found from two [windows](window), and any other from the
//! lists of all its tokens and from [links](link). Every cell is encrypted with its
//! segment's secret ([`cipher`]), so a [`count`] needs that from the segment's footer, and for lists its map.
//!
//! `journal/volumes.md` has the reasons and the measurements.

pub mod alias;
mod cipher;
mod column;
mod count;
mod guide;
mod key;
mod link;
mod list;
mod side;
mod table;
#[cfg(test)]
mod tests;
mod transpose;
mod vocabulary;
mod window;

use std::ops::Range;

use serde::{Deserialize, Serialize};

pub use self::count::Asked;
pub use self::transpose::Part;
use crate::{Error, Object};

/// The most columns of a volume.
pub const MOST_COLUMNS: usize = 64;

const VERSION: u8 = 7;

/// What the ledger knows of a volume. It also lists the segment of each column.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Volume {
    /// All that a searcher should hold of it. Its id is the volume's.
    pub index: Object,
    /// Its records, end to end.
    pub parts: Vec<Object>,
    /// A hash of its heavy words and grams. Only volumes with the same one are transposed together.
    pub vocabulary: u64,
    /// Whether it is a column whose segment has other frequent words than those. The team's next column should then find its own.
    pub is_misfit: bool,
    columns: u8,
    opening: u32,
}

impl Volume {
    /// How many segments it stands for.
    pub fn columns(&self) -> usize {
        self.columns.into()
    }

    /// Its index, and then its parts.
    pub fn objects(&self) -> impl Iterator<Item = Object> + '_ {
        std::iter::once(self.index).chain(self.parts.iter().copied())
    }

    /// The length of them all.
    pub fn stored(&self) -> u64 {
        self.objects().map(|object| object.len).sum()
    }

    /// The end of its index, which every use of it reads first, [whole](crate::Reuse::Whole).
    pub fn opening(&self) -> Range<u64> {
        self.index.len.saturating_sub(self.opening.into())..self.index.len
    }

    /// A record that describes no objects, for tests of what keeps such records.
    pub fn placeholder(index: Object, parts: Vec<Object>, columns: usize, vocabulary: u64) -> Volume {
        Volume { index, parts, vocabulary, is_misfit: false, columns: columns as u8, opening: 0 }
    }
}

#[cold]
fn corrupt(cause: &str) -> Error {
    Error::Corrupt(format!("volume: {cause}"))
}
