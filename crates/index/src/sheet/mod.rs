//! A segment's *sheet*: the short values of its commonest fields, in a column for each field and a *cell* for each row.
//!
//! A cell stands for all that a span and its resource have in the field, which is an [`entry`]. Each [`block`] of a column has its own
//! dictionary of entries, so it is read, merged and erased alone. A row whose cell doesn't tell is read as in a source without a sheet.
//! The rows' traces are stored as one more such column. See `journal/sheet.md`.

mod block;
pub(crate) mod entry;

use std::ops::{Range, RangeInclusive};

pub(crate) use self::block::{Block, BlockWriter, Dictionary, Entries};
use crate::segment::Table;
use crate::threshold::Threshold;

/// The row has no value,
pub(crate) const NONE: u32 = 0;
/// or has more than an entry holds,
pub(crate) const LONG: u32 = 1;
/// or comes from a segment that had no column for the field.
pub(crate) const UNKNOWN: u32 = 2;
/// Any other cell is this much more than the number of its entry.
pub(crate) const FIRST_ENTRY: u32 = 3;

pub(crate) const MOST_COLUMNS: Threshold = Threshold::new(256, 2);
pub(crate) const BLOCK_ROWS: Threshold<u32> = Threshold::new(32 << 10, 5);

/// What the footer says of a column.
#[derive(Debug, Clone)]
pub(crate) struct Heading {
    pub field: u32,
    /// The [`rank`] of the field's name. Columns are stored in its order, so a merge meets them in turn in all its inputs.
    pub rank: u32,
    pub blocks: Range<u32>,
    /// No number in its entries is outside these. `None` if they have none.
    pub bounds: Option<RangeInclusive<f64>>,
}

/// What the footer says of a block. Rows that a column has no block for have no value.
#[derive(Debug, Clone)]
pub(crate) struct Extent {
    pub table: Table,
    pub block: u32,
    pub rows: Range<u32>,
    pub bytes: u64,
    /// How many of its cells are not [`NONE`], and how many of those have no entry, or an abridged one.
    pub filled: u32,
    pub untold: u32,
}

/// The hash is part of the stored format.
pub(crate) fn rank(name: &str) -> u32 {
    xxhash_rust::xxh3::xxh3_64(name.as_bytes()) as u32
}

/// Chooses the fields that get columns, from each one's weight and number. Returns their ranks and numbers, in order.
pub(crate) fn choose(weights: impl Iterator<Item = (u64, u32)>, rank: impl Fn(u32) -> u32) -> Vec<(u32, u32)> {
    let (mut heaviest, most) = (Vec::new(), MOST_COLUMNS.get());
    let cut = |heaviest: &mut Vec<(u64, u32)>| {
        heaviest.sort_by_key(|&(weight, field)| (std::cmp::Reverse(weight), field));
        heaviest.truncate(most);
    };
    let mut least = 0;
    for (weight, field) in weights {
        heaviest.extend((weight > least).then_some((weight, field)));
        if heaviest.len() == 2 * most {
            cut(&mut heaviest);
            least = heaviest[most - 1].0;
        }
    }
    cut(&mut heaviest);
    let mut chosen = Vec::from_iter(heaviest.into_iter().map(|(_, field)| (rank(field), field)));
    chosen.sort_by_key(|&(rank, _)| rank);
    chosen.dedup_by_key(|&mut (rank, _)| rank);
    chosen
}
