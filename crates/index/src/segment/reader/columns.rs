//! A segment's columns.

use tidewrack_spans::query::SpanField;

use crate::budget::Claim;
use crate::column::{Buckets, Column, Intrinsic};
use crate::search::{Bits, Columns};
use crate::segment::SegmentReader;
use crate::{Io, Result};

impl<I: Io> Columns for SegmentReader<'_, I> {
    fn has_column(&self, field: Intrinsic) -> bool {
        match field {
            Intrinsic::Name | Intrinsic::Service | Intrinsic::Span(SpanField::Status) => self.has_columns(),
            Intrinsic::Span(SpanField::TraceId) => false,
            Intrinsic::Span(_) => self.has_computed(),
            Intrinsic::Call(_) => self.keeps_calls(),
        }
    }

    async fn column(&self, rows: &[u32], field: Intrinsic, claim: &mut Claim<'_, I>) -> Result<Column> {
        match field {
            _ if !self.has_column(field) => Column::of_rows(self, rows, field, claim).await,
            Intrinsic::Name | Intrinsic::Service | Intrinsic::Span(SpanField::Status) => {
                self.read_labels(rows, field, claim).await
            }
            Intrinsic::Span(_) | Intrinsic::Call(_) => self.read_computed(rows, field, claim).await,
        }
    }

    async fn unkept_calls(&self, rows: &Bits) -> Result<Bits> {
        self.find_unkept_calls(rows).await
    }

    async fn buckets(&self, rows: &[u32], interval: u64) -> Result<Buckets> {
        if self.has_columns() {
            self.read_starts(rows, interval).await
        } else {
            Buckets::of_rows(self, rows, interval).await
        }
    }
}
