//! No segment suits a column yet, so no node makes or reads one.

use std::ops::RangeInclusive;

use tidewrack_spans::query::Query;

use super::{Volume, corrupt};
use crate::{Filter, Io, Output, Result, Segment, Visible};

/// One column that is to be counted.
pub struct Asked<'a> {
    /// Its number.
    pub column: usize,
    /// The segment that it was made of.
    pub segment: &'a Segment,
    /// Which of its spans count.
    pub visible: &'a Visible,
}

impl Volume {
    /// Whether a segment can have a column.
    pub fn suits(_: &Segment) -> bool {
        false
    }

    /// What making it takes.
    pub fn column_memory(_: &Segment) -> usize {
        0
    }

    /// Makes it.
    pub async fn column(_: &impl Io, _: &Segment, _: Option<&Volume>, _: u64, _: &mut impl Output) -> Result<Volume> {
        Err(corrupt("the segment suits no column"))
    }

    /// Whether a volume can ever count this.
    pub fn can_count(_: &Query, _: &Filter) -> bool {
        false
    }

    /// The matches of each column, if it can tell.
    pub async fn count(&self, _: &impl Io, _: &Query, _: &Filter, asked: &[Asked<'_>]) -> Result<Vec<Option<u64>>> {
        Ok(vec![None; asked.len()])
    }

    /// The fewest and the most matches of each column.
    pub async fn bounds(
        &self,
        _: &impl Io,
        _: &Query,
        _: &Filter,
        asked: &[Asked<'_>],
    ) -> Result<Vec<RangeInclusive<u64>>> {
        Ok(vec![0..=u64::MAX; asked.len()])
    }
}
