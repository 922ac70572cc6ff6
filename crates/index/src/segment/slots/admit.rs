//! Applies a gate to a set of slots.

use std::ops::Range;

use super::Slotted;
use crate::budget::Claim;
use crate::row::Row;
use crate::search::{Bits, Gate, Opened, Rows, Sifted};
use crate::segment::sift::FEW_ROWS;
use crate::threshold::Threshold;
use crate::{Filter, Io, Result};

/// The most rows that are read together.
const BATCH: Threshold = Threshold::new(16 << 10, 3);

impl<I: Io> Slotted<'_, I> {
    /// The [labels' ranges](Self::labels), each with whether a gate asks for its label, unless only its rows tell.
    pub async fn sift_ranges(self, gate: &Gate<'_>) -> Result<Vec<(Range<u32>, Option<bool>)>> {
        let is_wanted = self.reader.wanted_labels(gate).await?;
        let judge = |(slots, label): (_, u32)| (slots, is_wanted.get((label as usize).wrapping_sub(1)).copied());
        Ok(self.labels()?.into_iter().map(judge).collect())
    }

    /// What the labels say of the slots that a gate admits.
    pub async fn sift_labels(self, gate: &Gate<'_>) -> Result<Sifted> {
        let none = Bits::with_size(self.reader.rows());
        let mut sifted = Sifted { admitted: none.clone(), unknown: none };
        for (slots, is_wanted) in self.sift_ranges(gate).await? {
            match is_wanted {
                Some(true) => sifted.admitted.fill(slots),
                Some(false) => {}
                None => sifted.unknown.fill(slots),
            }
        }
        Ok(sifted)
    }

    /// Shuts out the admitted rows whose labels a gate does not ask for.
    pub(in crate::segment) async fn sift_rows(
        self,
        gate: &Gate<'_>,
        Sifted { admitted, unknown }: &mut Sifted,
    ) -> Result<()> {
        let (all, _claim) = (0..self.reader.rows(), Claim::new(self.reader.io, self.reader.rows() as usize / 2)?);
        let slots = self.sift_labels(gate).await?;
        let mut unlisted = self.rows_of(&slots.unknown, all.clone()).await?;
        unlisted.keep(admitted);
        unknown.unite(&unlisted);
        admitted.keep(&self.rows_of(&slots.admitted, all).await?);
        Ok(())
    }

    /// Keeps the slots that a gate admits. It reads only the rows that the small tables say too little about.
    pub async fn admit(self, gate: &Gate<'_>, slots: &mut Bits) -> Result<()> {
        let (reader, all) = (self.reader, self.reader.rows());
        if slots.is_empty() || (reader.segment.last_replaced == 0 && reader.admits_counted(gate).await?) {
            return Ok(());
        }
        let (mut claim, mut doubted) = (Claim::new(reader.io, all as usize)?, Bits::with_size(all));
        if gate.asks_for_labels() {
            let Sifted { admitted, mut unknown } = self.sift_labels(gate).await?;
            unknown.keep(slots);
            slots.keep(&admitted);
            slots.unite(&unknown);
            self.visit_rows(&unknown, |_, row| _ = doubted.insert(row)).await?;
        }
        if slots.is_empty() {
            return Ok(());
        }
        let (mut filter, least) = (None, gate.filter.min_duration_ns);
        if least > 0 && reader.has_computed() && slots.count() > FEW_ROWS.get() {
            let mut rows = self.rows_of(slots, 0..all).await?;
            reader.keep_lasting(least, &mut rows).await?;
            *slots = self.slots_of(&rows).await?;
            filter = Some(Filter { min_duration_ns: 0, ..gate.filter.clone() });
        }
        let gate = &Gate { filter: filter.as_ref().unwrap_or(gate.filter), times: gate.times.clone(), ..*gate };
        let all_unknown = || Sifted { admitted: Bits::default(), unknown: Bits::default().others(all) };
        let Sifted { admitted, unknown } = reader.sift_unlabelled(gate).await?.unwrap_or_else(all_unknown);
        let (open, members) = (admitted.others(all), slots.clone());
        let mut judge = |slot, row| {
            if members.has(slot) && open.has(row) {
                if unknown.has(row) { _ = doubted.insert(row) } else { slots.remove(slot) }
            }
        };
        if members.count() < open.count() {
            self.visit_rows(&members, judge).await?;
        } else {
            self.visit_slots(&open, |row, slot| judge(slot, row)).await?;
        }

        let mut first = 0;
        while let rows = doubted.some_from(first, BATCH.get())
            && let Some(last) = rows.last()
        {
            first = last + 1;
            claim.cover(all as usize + size_of_val(&rows[..]))?;
            let clear = |number, row: &Row| {
                if gate.admits(row) {
                    doubted.remove(number);
                }
            };
            reader.visit_rows(&rows, clear).await?;
        }
        self.visit_slots(&doubted, |_, slot| slots.remove(slot)).await
    }
}
