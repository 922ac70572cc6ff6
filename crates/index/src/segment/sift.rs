//! Applies a gate to all of a segment's rows at once, from what the record, the footer and the small tables say.

use std::ops::Range;

use tidewrack_spans::query::SpanField;

use super::{Segment, SegmentReader, Table, replaced};
use crate::budget::{Claim, Pace};
use crate::column::{Column, Intrinsic};
use crate::search::{Bits, Columns, Gate, Opened, Rows, Sifted};
use crate::threshold::Threshold;
use crate::{Filter, Io, Mark, Result};

/// So many rows are read in place of a column that would take a round.
pub(super) const FEW_ROWS: Threshold = Threshold::new(32, 0);
/// The durations of so many rows are read together.
const DURATIONS: Threshold = Threshold::new(1 << 18, 5);

impl Segment {
    /// Whether a gate admits just the rows that stood when it was written, apart from deleted traces.
    pub(crate) fn admits_standing(&self, gate: &Gate) -> bool {
        self.can_sift(gate)
            && !gate.asks_for_labels()
            && [self.first_start, self.last_start].iter().all(|start| gate.times.contains(start))
            && self.last_replaced <= gate.visible.snapshot
            && self.dead.rows() == 0
            && self.marks_in_force(gate).next().is_none()
    }

    fn can_sift(&self, gate: &Gate) -> bool {
        matches!(gate.filter, Filter { trace: None, span: None, min_duration_ns: 0, notes: None, .. })
            && self.first_saved > gate.filter.saved_after
            && self.last_saved <= gate.visible.snapshot
    }

    /// The marks that may hide one of its rows from the gate's snapshot.
    fn marks_in_force<'g>(&self, gate: &'g Gate) -> impl Iterator<Item = &'g Mark> {
        let marks = &gate.visible.marks;
        let from = &marks[marks.partition_point(|mark| mark.key.start < self.first_start)..];
        let in_time = from.iter().take_while(|mark| mark.key.start <= self.last_start);
        in_time.filter(|mark| {
            (self.first_saved..=self.last_saved).contains(&mark.saved) && mark.replaced <= gate.visible.snapshot
        })
    }
}

impl<I: Io> SegmentReader<'_, I> {
    /// `None` if every row must be read to tell.
    pub(super) async fn sift_rows(&self, gate: &Gate<'_>) -> Result<Option<Sifted>> {
        if gate.asks_for_labels() && !self.has_columns() {
            return Ok(None);
        }
        let mut sifted = self.sift_unlabelled(gate).await?;
        match (sifted.as_mut().filter(|_| gate.asks_for_labels()), self.slotted()) {
            (Some(sifted), Some(slotted)) => Box::pin(slotted.sift_rows(gate, sifted)).await?,
            (Some(sifted), None) => Box::pin(self.sift_labels(gate, sifted)).await?,
            (None, _) => {}
        }
        Ok(sifted)
    }

    /// [`Rows::thin`].
    pub(super) async fn thin_rows(&self, gate: &Gate<'_>, rows: &mut Bits) -> Result<()> {
        let is_worth = |table, rows: &Bits| {
            let (index, few) = (self.footer.index(table), rows.some_from(0, FEW_ROWS.get() + 1));
            let mut blocks = Vec::from_iter(few.iter().map(|&row| index.find(row)));
            blocks.dedup();
            Ok::<_, crate::Error>(index.blocks() > 0 && (few.len() > FEW_ROWS.get() || !self.lacks(table, &blocks)?))
        };
        if gate.asks_for_labels() && is_worth(Table::Labels, rows)? {
            let mut sifted = Sifted { admitted: std::mem::take(rows), unknown: Bits::with_size(self.rows()) };
            self.sift_labels(gate, &mut sifted).await?;
            sifted.admitted.unite(&sifted.unknown);
            *rows = sifted.admitted;
        }
        if gate.filter.min_duration_ns > 0 && is_worth(Table::Durations, rows)? {
            self.keep_lasting(gate.filter.min_duration_ns, rows).await?;
        }
        Ok(())
    }

    /// Keeps the rows that last at least so many nanoseconds, by their column.
    pub(super) async fn keep_lasting(&self, least: u64, rows: &mut Bits) -> Result<()> {
        let (mut first, mut claim) = (0, Claim::empty(self.io));
        while let some = rows.some_from(first, DURATIONS.get())
            && let Some(last) = some.last()
        {
            first = last + 1;
            claim.cover(12 * some.len())?;
            if let Column::Durations(all) = self.column(&some, Intrinsic::Span(SpanField::Duration), &mut claim).await?
            {
                some.iter().zip(all).filter(|&(_, nanos)| nanos < least).for_each(|(&row, _)| rows.remove(row));
            }
        }
        Ok(())
    }

    /// The same, as if the gate asked for no labels.
    pub(super) async fn sift_unlabelled(&self, gate: &Gate<'_>) -> Result<Option<Sifted>> {
        if !self.segment.can_sift(gate) {
            return Ok(None);
        }
        let (index, all, snapshot) = (self.footer.index(Table::Rows), 0..self.rows(), gate.visible.snapshot);
        let rows_of = |blocks: Range<u32>| self.first_row(blocks.start)..self.first_row(blocks.end);
        let (in_time, mut unknown, mut pace) =
            (self.row_blocks(&gate.times), Bits::with_size(all.end), Pace::default());
        if in_time.is_empty() {
            return Ok(Some(Sifted::default()));
        }
        if *gate.times.start() > self.segment.first_start {
            unknown.fill(rows_of(in_time.start..in_time.start + 1));
        }
        if *gate.times.end() < self.segment.last_start {
            unknown.fill(rows_of(in_time.end - 1..in_time.end));
        }
        for mark in self.segment.marks_in_force(gate) {
            unknown.fill(rows_of(self.row_blocks(&(mark.key.start..=mark.key.start))));
            pace.spent(200).await;
        }
        if !gate.visible.deleted.is_empty() {
            let Some(near) = self.rows_near(&gate.visible.deleted).await? else { return Ok(None) };
            near.into_iter().for_each(|rows| unknown.fill(rows));
        }
        let mut admitted = Bits::of_ranges(&[rows_of(in_time)], all.end);
        match &self.footer.replaced {
            Some(rows) if self.segment.last_replaced <= snapshot => admitted.subtract(&replaced::read(rows, all.end)?),
            Some(rows) => unknown.unite(&replaced::read(rows, all.end)?),
            None if self.segment.last_replaced == 0 => {}
            None => {
                let with_replaced = (0..index.blocks()).filter(|&block| index.second_extra(block) != 0);
                with_replaced.for_each(|block| unknown.fill(rows_of(block..block + 1)));
            }
        }
        self.segment
            .dead
            .iter()
            .filter(|&(_, replaced)| replaced <= snapshot)
            .for_each(|(row, _)| admitted.remove(row));
        unknown.keep(&admitted);
        admitted.subtract(&unknown);
        Ok(Some(Sifted { admitted, unknown }))
    }

    /// Whether a gate admits just the rows that the sizes of the sets count.
    pub async fn admits_counted(&self, gate: &Gate<'_>) -> Result<bool> {
        let deleted = &gate.visible.deleted;
        Ok(self.segment.admits_standing(gate)
            && (self.segment.last_replaced == 0 || self.footer.replaced.is_some())
            && (deleted.is_empty() || self.rows_near(deleted).await?.is_some_and(|rows| rows.is_empty())))
    }

    /// The first row of a block, or the number of rows for one past the last.
    pub(super) fn first_row(&self, block: u32) -> u32 {
        let index = self.footer.index(Table::Rows);
        if block < index.blocks() { index.key(block).min(self.rows()) } else { self.rows() }
    }
}
