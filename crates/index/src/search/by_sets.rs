//! Finds the few rows that a page of frequent words can have, from their sets.
//!
//! A page follows a word's positions, since its snippets need them. If another word excludes nearly all of those, as in
//! boilerplate, that takes 200 times as long as a count. See `journal/counts-at-full-size.md`.

use std::ops::Range;

use super::Reader;
use super::plan::{Leaf, Plan};
use crate::Result;
use crate::budget::Claim;

/// A wider query would take too long for one step.
const MOST_LEAVES: usize = 16;

/// Cuts a scope down to the rows that the sets leave, if those are at most `few`.
pub(super) async fn narrow(reader: &impl Reader, plan: &Plan, scope: &mut Vec<Range<u32>>, few: u64) -> Result<()> {
    let set_of = |leaf: &Leaf| match leaf {
        Leaf::Set(set) => Some(*set),
        Leaf::Phrase(phrase) => phrase.set,
        _ => None,
    };
    let (leaves, sets): (Vec<usize>, Vec<u32>) =
        (0..).zip(&plan.leaves).filter_map(|(at, leaf)| Some((at, set_of(leaf)?))).unzip();
    if sets.len() < 2 || plan.leaves.len() > MOST_LEAVES || plan.phrases().all(|(_, phrase)| phrase.set.is_none()) {
        return Ok(());
    }
    let mut claim = Claim::new(reader.io(), reader.rows() as usize / 8)?;
    let sets = reader.sets(&sets, &mut claim).await?;
    let left = plan.left_by(scope, |leaf| sets.get(leaves.binary_search(&leaf).ok()?));
    if left.count() as u64 <= few {
        *scope = left.ranges();
    }
    Ok(())
}
