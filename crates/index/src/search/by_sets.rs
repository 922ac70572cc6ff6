//! Finds the few rows that a page of frequent words can have, from their sets.
//!
//! A page follows a word's positions, since its snippets need them. If another word excludes nearly all of those, as in
//! boilerplate, that takes 200 times as long as a count. See `journal/counts-at-full-size.md`.

use std::ops::Range;

use super::plan::{Leaf, Plan};
use super::subjects::RowSet;
use super::{Bits, Effort, Reader, stretch_of};
use crate::Result;
use crate::budget::{Claim, Pace};

/// A wider query would take too long for one step.
const MOST_LEAVES: usize = 16;

/// Reads some sets in one round, with what it takes to find their rows `within`.
async fn read<R: Reader>(
    reader: &R,
    sets: &[u32],
    within: &Range<u32>,
    claim: &mut Claim<'_, R::Io>,
) -> Result<Vec<Bits>> {
    match reader.slotted().filter(|_| !sets.is_empty()) {
        Some(slotted) => Ok(futures::try_join!(reader.sets(sets, claim), Box::pin(slotted.ready(within)))?.0),
        None => reader.sets(sets, claim).await,
    }
}

/// The rows of some sets, at least those `within`. They are added to `claim`.
pub(super) async fn rows<R: Reader>(
    reader: &R,
    sets: &[u32],
    within: &Range<u32>,
    claim: &mut Claim<'_, R::Io>,
) -> Result<Vec<Bits>> {
    let (mut sets, mut pace) = (read(reader, sets, within, claim).await?, Pace::default());
    if let Some(slotted) = reader.slotted() {
        for set in &mut sets {
            *set = Box::pin(slotted.rows_of(set, within.clone())).await?;
            pace.spent(reader.rows() as usize / 16 + 2 * within.len()).await;
        }
    }
    Ok(sets)
}

/// Whether a page reads its phrases' sets with its first lists. What a `NOT` excludes often goes together with the rest.
pub(super) fn are_early(plan: &Plan) -> bool {
    plan.leaves.len() <= MOST_LEAVES && plan.excludes_a_set()
}

/// Brings those into the cache, so that [`narrow`] takes no round.
pub(super) async fn ready(reader: &impl Reader, plan: &Plan, effort: Effort) -> Result<()> {
    if effort != Effort::Exhaustive && are_early(plan) {
        let sets = Vec::from_iter(plan.phrases().filter_map(|(_, phrase)| phrase.set));
        Box::pin(reader.sets(&sets, &mut Claim::empty(reader.io()))).await?;
    }
    Ok(())
}

/// Cuts a scope down to the rows that the sets leave. Unless a mask has cut it before, that takes two sets, and they must leave at most `few`.
/// Returns whether it did, with a set for each leaf that no column has decided.
pub(super) async fn narrow(
    reader: &impl Reader,
    plan: &Plan,
    scope: &mut Vec<Range<u32>>,
    few: Option<u64>,
) -> Result<bool> {
    let set_of = |leaf: &Leaf| match leaf {
        Leaf::Set(set) => Some(*set),
        Leaf::Phrase(phrase) => phrase.set,
        _ => None,
    };
    let (leaves, sets): (Vec<usize>, Vec<u32>) =
        (0..).zip(&plan.leaves).filter_map(|(at, leaf)| Some((at, set_of(leaf)?))).unzip();
    if (sets.len() < 2 && few.is_some())
        || plan.leaves.len() > MOST_LEAVES
        || plan.phrases().all(|(_, phrase)| phrase.set.is_none())
    {
        return Ok(false);
    }
    let (mut claim, within) = (Claim::new(reader.io(), reader.rows() as usize / 2)?, stretch_of(scope));
    let sets = read(reader, &sets, &within, &mut claim).await?;
    let all = Vec::from_iter(Some(0..reader.rows()));
    let mut members = plan.left_by(&all, |leaf| sets.get(leaves.binary_search(&leaf).ok()?)).to_source();
    if let Some(slotted) = reader.slotted() {
        members = slotted.rows_of(&members, within).await?;
    }
    let mut left = RowSet::of_ranges(scope);
    left.keep(|word| members.word(word));
    if few.is_some_and(|few| left.count() as u64 > few) {
        return Ok(false);
    }
    *scope = left.ranges();
    Ok(plan
        .leaves
        .iter()
        .all(|leaf| set_of(leaf).is_some() || matches!(leaf, Leaf::Column(_) | Leaf::Row(_) | Leaf::Rows(_))))
}
