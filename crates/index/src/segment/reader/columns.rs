//! A segment's columns.

use bytes::Bytes;
use tidewrack_spans::query::SpanField;

use crate::budget::Claim;
use crate::codec::Cursor;
use crate::column::{Buckets, Column, Intrinsic, starts_of_rows};
use crate::search::{Bits, Columns};
use crate::segment::grid::Grid;
use crate::segment::{SegmentReader, Table};
use crate::sheet::{Extent, Heading};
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

    async fn starts(&self, rows: &[u32]) -> Result<Vec<u64>> {
        if !self.has_columns() {
            return starts_of_rows(self, rows).await;
        }
        let mut starts = Vec::with_capacity(rows.len());
        let open = |bytes: &Bytes, first, rows: &[u32]| {
            Grid::<1>::read(bytes, &mut Cursor(bytes))?.gather(bytes, 0, (first, rows), &mut starts, |start| start)
        };
        self.visit_column(Table::Starts, rows, open).await.map(|()| starts)
    }

    fn headings(&self) -> Result<Vec<Heading>> {
        self.read_headings()
    }

    fn extents(&self, heading: Option<&Heading>) -> Result<Vec<Extent>> {
        self.read_extents(heading)
    }

    async fn cells(&self, extents: &[Extent], claim: &mut Claim<'_, I>) -> Result<Vec<Bytes>> {
        let table = extents.first().map_or(Table::Sheet, |extent| extent.table);
        self.blocks(table, &Vec::from_iter(extents.iter().map(|extent| extent.block)), claim).await
    }
}
