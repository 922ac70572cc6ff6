//! Sorts the rows of a batch into groups, by the numbers that stand for their keys.

use std::borrow::Cow;

use foldhash::HashMap;

use crate::budget::{Claim, Pace};
use crate::search::batches::Values;
use crate::{Io, Result};

/// The rows of each group, as indexes in their batch. Two groups may still have the same keys.
pub(super) struct Members {
    /// For each group, how many rows it has and where they start among the `sorted`. If those were not wanted, the second is one of its rows.
    groups: Vec<(u32, u32)>,
    sorted: Option<Vec<u32>>,
}

impl Members {
    /// With `are_listed` it has all the rows of each group, and else only one.
    pub async fn of(
        keys: &[&Values],
        (rows, are_listed): (usize, bool),
        claim: &mut Claim<'_, impl Io>,
        pace: &mut Pace,
    ) -> Result<Members> {
        let Some((items, size)) = combinations(keys, rows, claim, pace).await? else {
            claim.grow(4 * rows)?;
            return Ok(Members {
                groups: vec![(rows as u32, 0)],
                sorted: are_listed.then(|| (0..rows as u32).collect()),
            });
        };
        claim.grow(8 * size + 4 * rows)?;
        let mut groups = vec![(0, 0); size];
        items.iter().zip(0..).for_each(|(&item, at)| groups[item as usize] = (groups[item as usize].0 + 1, at));
        let sorted = are_listed.then(|| {
            let (mut sorted, mut end) = (vec![0; rows], 0);
            for (count, next) in &mut groups {
                end += *count;
                *next = end;
            }
            for (at, &item) in items.iter().enumerate().rev() {
                let (_, next) = &mut groups[item as usize];
                *next -= 1;
                sorted[*next as usize] = at as u32;
            }
            sorted
        });
        groups.retain(|&(count, _)| count > 0);
        pace.spent(5 * rows + 2 * size).await;
        Ok(Members { groups, sorted })
    }

    /// Each group's number of rows, and its rows in rising order or one of them.
    pub fn iter(&self) -> impl Iterator<Item = (u32, &[u32])> {
        self.groups.iter().map(|(count, at)| match &self.sorted {
            Some(sorted) => (*count, &sorted[*at as usize..][..*count as usize]),
            None => (*count, std::slice::from_ref(at)),
        })
    }
}

/// [`Values::items`] for some keys together, unless there are none.
async fn combinations<'v>(
    keys: &[&'v Values],
    rows: usize,
    claim: &mut Claim<'_, impl Io>,
    pace: &mut Pace,
) -> Result<Option<(Cow<'v, [u32]>, usize)>> {
    let mut keys = Vec::from_iter(keys.iter().filter_map(|values| values.items())).into_iter();
    let Some((first, mut size)) = keys.next() else { return Ok(None) };
    let mut items = Cow::from(first);
    for (more, factor) in keys {
        let pairs = items.to_mut().iter_mut().zip(more);
        if size * factor <= rows {
            pairs.for_each(|(item, more)| *item = *item * factor as u32 + more);
            size *= factor;
        } else {
            claim.cover(40 * rows)?;
            let mut known = HashMap::with_capacity_and_hasher((2 * size.max(factor)).min(rows), Default::default());
            for (item, &more) in pairs {
                let next = known.len() as u32;
                *item = *known.entry(u64::from(*item) << 32 | u64::from(more)).or_insert(next);
            }
            size = known.len();
        }
        pace.spent(8 * rows).await;
    }
    Ok(Some((items, size)))
}
