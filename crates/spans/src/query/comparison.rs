//! The condition on a number, such as `@field:>500`.

use std::cmp::Ordering;
use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{Fields, Phrase, Query};
use crate::text::{Key, Number, Tag};

/// Some integer or double of these fields compares so with a number.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Comparison {
    /// The fields that the value may belong to.
    pub fields: Fields,
    /// Whether the value is above the number, rather than below it.
    pub is_above: bool,
    /// Whether it may also be equal.
    pub or_equal: bool,
    /// The number as it was typed.
    pub number: String,
}

impl Comparison {
    /// The keys of the numbers that satisfy it, as a range of their bytes.
    pub fn keys(&self) -> Range<Vec<u8>> {
        let Some((nearest, side)) = Key::nearest(&self.number) else { return Range::default() };
        let (own, all) = (nearest.alone(), Key::all());
        let is_nearest_below = match side {
            Ordering::Equal => self.is_above != self.or_equal,
            side => side.is_gt(),
        };
        let border = if is_nearest_below { own.end } else { own.start };
        if self.is_above { border..all.end } else { all.start..border }
    }

    /// Their tokens in fields that have some sorted tags, as ranges in order.
    pub fn tokens(&self, tags: &[Tag]) -> Vec<Range<Vec<u8>>> {
        let keys = self.keys();
        let tagged = tags.iter().map(|tag| tag.apply(&keys.start)..tag.apply(&keys.end));
        [keys.clone()].into_iter().chain(tagged).collect()
    }

    /// The phrase that a span holds if it has [`Number::UNLISTED`] doubles in these fields.
    pub fn unlisted(&self) -> Phrase {
        Phrase::new(Some(self.fields.clone()), vec![Number::UNLISTED.to_owned()])
    }
}

impl Query {
    /// The condition that some fields have an integer or a double.
    pub fn has_number(fields: Fields) -> Query {
        Query::Compares(Comparison { fields, is_above: true, or_equal: true, number: "-1e999".into() }).or_inspection()
    }
}

impl fmt::Display for Comparison {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (side, equal) = (if self.is_above { ">" } else { "<" }, if self.or_equal { "=" } else { "" });
        write!(f, "{}{side}{equal}{}", self.fields, self.number)
    }
}
