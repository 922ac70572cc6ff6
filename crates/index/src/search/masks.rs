//! Starts a narrowed search from its smaller side.
//!
//! Labels and columns say which rows may match before any list is read. If the lists are short, they are read as for a plain search, in
//! waves that are as much wider as those rows are scarce. If they are long, those rows become the scope, and the lists are read only near them.

use std::ops::Range;

use super::first_rows::count;
use super::plan::{Leaf, Plan, Truth};
use super::subjects::RowSet;
use super::{Bits, Gate, Reader, Sifted, stretch_of};
use crate::Result;
use crate::budget::Claim;
use crate::threshold::Threshold;

/// Rows are a scope of their own if they are one in so many, or fewer.
const SCARCE: Threshold<u64> = Threshold::new(8, 1);
/// A least duration is taken to leave one row in so many.
const LONG_SPANS: u64 = 32;

/// What filters and columns leave of a scope.
#[derive(Debug, Clone, Copy)]
pub(super) struct Left {
    /// About one in so many of its rows.
    pub one_in: u64,
    /// Whether it was cut down to those that labels and columns leave.
    pub is_cut: bool,
}

/// The slots that a gate's labels may admit, if it asks for any and the source knows.
pub(super) async fn labelled(reader: &impl Reader, gate: &Gate<'_>) -> Result<Option<Bits>> {
    let Some(slotted) = reader.slotted().filter(|_| gate.asks_for_labels()) else { return Ok(None) };
    let Sifted { mut admitted, unknown } = Box::pin(slotted.sift_labels(gate)).await?;
    admitted.unite(&unknown);
    Ok(Some(admitted))
}

/// Cuts a scope down to the rows that may match, if that spares reading long lists. `labelled` is what [`labelled`] gave.
pub(super) async fn apply<R: Reader>(
    reader: &R,
    (plan, gate): (&Plan, &Gate<'_>),
    labelled: Option<&Bits>,
    scope: &mut Vec<Range<u32>>,
) -> Result<Left> {
    let by_duration = if gate.filter.min_duration_ns > 0 { LONG_SPANS } else { 1 };
    if labelled.is_none() && !has_masks(plan) {
        return Ok(Left { one_in: by_duration, is_cut: false });
    }
    let _claim = Claim::new(reader.io(), 2 * reader.rows() as usize)?;
    let (all, mut left) = (count(scope), left_by_columns(plan, scope));
    let by_labels = labelled.map_or(1, |slots| u64::from(reader.rows()) / slots.count().max(1) as u64);
    let one_in = by_labels.saturating_mul(all / left.count().max(1) as u64).max(1);
    if !left.is_empty() && (one_in < SCARCE.get() || plan.positions() <= 2 * reader.wave()) {
        return Ok(Left { one_in: one_in.saturating_mul(by_duration), is_cut: false });
    }
    if let Some((slotted, slots)) = reader.slotted().zip(labelled).filter(|_| !left.is_empty()) {
        let rows = Box::pin(slotted.rows_of(slots, stretch_of(scope))).await?;
        left.keep(|word| rows.word(word));
    }
    *scope = left.ranges();
    Ok(Left { one_in: by_duration, is_cut: true })
}

/// The slots among which are all that labels and columns leave of a scope, if the source has slots and they are scarce or known at once.
/// They are added to `claim`.
pub(super) async fn wanted<R: Reader>(
    reader: &R,
    (plan, gate): (&Plan, &Gate<'_>),
    scope: &[Range<u32>],
    claim: &mut Claim<'_, R::Io>,
) -> Result<Option<Bits>> {
    let Some(slotted) = reader.slotted().filter(|_| gate.asks_for_labels() || has_masks(plan)) else { return Ok(None) };
    claim.grow(reader.rows() as usize / 2)?;
    match Some(left_by_columns(plan, scope))
        .filter(|left| SCARCE.get() * left.count() as u64 <= stretch_of(scope).len() as u64)
    {
        Some(left) => Box::pin(slotted.slots_of(&left.to_source())).await.map(Some),
        None => labelled(reader, gate).await,
    }
}

fn has_masks(plan: &Plan) -> bool {
    plan.leaves.iter().any(|leaf| truth(leaf, 0).is_some())
}

fn left_by_columns(plan: &Plan, scope: &[Range<u32>]) -> RowSet {
    let (mut left, unknown) = (RowSet::of_ranges(scope), Truth { sure: 0, possible: u64::MAX });
    if has_masks(plan) {
        left.keep(|word| plan.evaluate(&|leaf| truth(&plan.leaves[leaf], word).unwrap_or(unknown)).possible);
    }
    left
}

/// What a leaf says of the rows of a word, if a column has told.
fn truth(leaf: &Leaf, word: usize) -> Option<Truth> {
    match leaf {
        Leaf::Column(rows) => Some(Truth { sure: rows.word(word), possible: rows.word(word) }),
        Leaf::Row(plan) => plan.sifted.as_deref().map(|Sifted { admitted, unknown }| Truth {
            sure: admitted.word(word),
            possible: admitted.word(word) | unknown.word(word),
        }),
        _ => None,
    }
}
