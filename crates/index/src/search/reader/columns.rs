//! What a source knows of many rows at once.

use bytes::Bytes;

use super::Rows;
use crate::Result;
use crate::budget::Claim;
use crate::column::{Buckets, Column, Intrinsic, starts_of_rows};
use crate::search::Bits;
use crate::sheet::{Extent, Heading};

/// Fields that are read for many rows together. A source that has no column of one reads the rows.
pub(crate) trait Columns: Rows {
    /// Whether [`Columns::column`] is so cheap that a condition is best decided for all rows at once.
    fn has_column(&self, field: Intrinsic) -> bool;

    /// What some rising rows have in a field. Its texts are added to `claim`.
    fn column(
        &self,
        rows: &[u32],
        field: Intrinsic,
        claim: &mut Claim<'_, Self::Io>,
    ) -> impl Future<Output = Result<Column>> + Send {
        Column::of_rows(self, rows, field, claim)
    }

    /// Those of some rows whose `@call` fields only their spans tell.
    fn unkept_calls(&self, rows: &Bits) -> impl Future<Output = Result<Bits>> + Send;

    /// The intervals in which some rising rows start.
    fn buckets(&self, rows: &[u32], interval: u64) -> impl Future<Output = Result<Buckets>> + Send {
        Buckets::of_rows(self, rows, interval)
    }

    /// When they start.
    fn starts(&self, rows: &[u32]) -> impl Future<Output = Result<Vec<u64>>> + Send {
        starts_of_rows(self, rows)
    }

    /// The columns of its [sheet](crate::sheet), if it has one.
    fn headings(&self) -> Result<Vec<Heading>> {
        Ok(Vec::new())
    }

    /// The blocks of one of those, or else of the rows' traces, if it has them as a column.
    fn extents(&self, _heading: Option<&Heading>) -> Result<Vec<Extent>> {
        Ok(Vec::new())
    }

    /// Reads some of those blocks in one round, and adds them to `claim`. They are of one table.
    fn cells(
        &self,
        _extents: &[Extent],
        _claim: &mut Claim<'_, Self::Io>,
    ) -> impl Future<Output = Result<Vec<Bytes>>> + Send {
        async { Ok(Vec::new()) }
    }
}
