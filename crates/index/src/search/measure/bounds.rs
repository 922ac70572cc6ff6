//! Reads what it takes to tell when each group of a batch begins and ends.

use tidewrack_spans::SpanKey;
use tidewrack_spans::query::SpanField;

use super::members::Members;
use crate::budget::{Claim, Pace, sort};
use crate::column::{Column, Intrinsic};
use crate::search::Reader;
use crate::search::traces::keys_of;
use crate::{Group, Grouping, Result};

/// So many rows are visited between two chances to pause.
const STEP: usize = 4096;

#[derive(Default)]
pub(super) struct Bounds {
    /// The indexes of the rows that are the first or the last of a group, in order, and their keys.
    outer: Vec<u32>,
    keys: Vec<SpanKey>,
    /// For each row.
    starts: Vec<u64>,
    ends: Vec<u64>,
}

impl Bounds {
    /// As far as a grouping asks for them.
    pub async fn read<R: Reader>(
        reader: &R,
        grouping: &Grouping,
        (rows, members): (&[u32], &Members),
        claim: &mut Claim<'_, R::Io>,
    ) -> Result<Bounds> {
        let mut bounds = Bounds::default();
        claim.grow(32 * rows.len())?;
        if grouping.has_ends {
            bounds.outer.extend(members.iter().flat_map(|(_, own)| [own[0], own[own.len() - 1]]));
            sort(&mut bounds.outer).await;
            bounds.outer.dedup();
            let outer = Vec::from_iter(bounds.outer.iter().map(|&at| rows[at as usize]));
            bounds.keys = keys_of(reader, &outer, claim).await?;
        }
        if grouping.has_times {
            let durations = reader.column(rows, Intrinsic::Span(SpanField::Duration), claim);
            let (starts, Column::Durations(mut ends)) = futures::try_join!(reader.starts(rows), durations)? else {
                unreachable!("it is their column")
            };
            // One without a duration may end before it starts.
            let (instants, mut pace) = (Vec::from_iter((0..rows.len()).filter(|&at| ends[at] == 0)), Pace::default());
            ends.iter_mut().zip(&starts).for_each(|(end, start)| *end = end.saturating_add(*start));
            for instants in instants.chunks(STEP) {
                let (own, mut places) = (Vec::from_iter(instants.iter().map(|&at| rows[at])), instants.iter());
                reader.visit_rows(&own, |_, row| places.next().into_iter().for_each(|&at| ends[at] = row.end)).await?;
                pace.spent(100 * own.len()).await;
            }
            (bounds.starts, bounds.ends) = (starts, ends);
        }
        Ok(bounds)
    }

    /// Gives them to the group of some rows.
    #[inline]
    pub fn fill(&self, rows: &[u32], group: &mut Group) {
        let outer = [rows[0], rows[rows.len() - 1]];
        if !self.keys.is_empty() {
            **group.ends.get_or_insert_default() = outer.map(|at| self.keys[self.outer.partition_point(|&it| it < at)]);
        }
        if !self.starts.is_empty() {
            let latest = rows.iter().map(|&at| self.ends[at as usize]).max();
            group.times = latest.map(|end| [self.starts[outer[0] as usize], end]);
        }
    }
}
