//! Finds the part of the position stream that some rows hold, so that long lists are read only there.

use std::ops::Range;

use super::schedule::SHORT_LIST;
use super::{Effort, Gate, Reader};
use crate::Result;
use crate::budget::Claim;
use crate::recipe::{Owner, Run};
use crate::row::Row;
use crate::term::coalesce;
use crate::threshold::Threshold;

/// The most rows whose recipes are read for it.
pub(super) const MAX_ROWS: Threshold = Threshold::new(2048, 8);
/// The most runs that are worth sorting for it.
const MAX_RUNS: Threshold = Threshold::new(1 << 15, 16);

/// `listed` is about how many positions the search's lists have in all.
pub(super) async fn reach<R: Reader>(
    reader: &R,
    gate: &Gate<'_>,
    rows: &[Range<u32>],
    (listed, effort): (u64, Effort),
) -> Result<Vec<Range<u32>>> {
    let total = |ranges: &[Range<u32>]| ranges.iter().map(|range| range.len()).sum::<usize>();
    let zones = reader.zones(rows);
    let listed_there = listed * total(&zones) as u64 / u64::from(reader.positions().max(1));
    // Recipes cost a cold node a round or two. They pay much sooner for the few rows of one trace or rare term.
    let worth = if gate.filter.trace.is_some() || total(rows) <= 32 { reader.wave() } else { 5 * reader.wave() };
    if listed_there < worth || total(rows) > MAX_ROWS.get().min(reader.rows() as usize / 4) {
        return Ok(zones);
    }

    // Few of a block's rows are of one trace, which only they tell.
    let known = if gate.filter.trace.is_none() { Box::pin(reader.owners_of(rows)).await? } else { None };
    let owners = match known {
        Some(owners) if listed_there < price(reader.lacking_recipes(&owners)?, effort) => return Ok(zones),
        Some(owners) => owners,
        None => Box::pin(admitted_owners(reader, gate, &Vec::from_iter(rows.iter().cloned().flatten()))).await?,
    };
    let _claim = Claim::new(reader.io(), 2 * MAX_RUNS.get() * size_of::<Range<u32>>())?;
    let (mut ranges, mut is_whole) = (Vec::new(), true);
    let add = |_, _, runs: &[Run]| {
        if is_whole && ranges.len() + runs.len() > MAX_RUNS.get() {
            coalesce(&mut ranges, reader.hole());
            is_whole = ranges.len() + runs.len() <= MAX_RUNS.get() / 2;
        }
        ranges.extend(runs.iter().filter(|_| is_whole).map(|run| run.start..run.end()));
        Ok(())
    };
    Box::pin(reader.visit_recipes(&owners, add)).await?;
    coalesce(&mut ranges, reader.hole());
    Ok(if is_whole { ranges } else { zones })
}

/// How many positions of lists cost as much as so many bytes of recipes from the store. Scattered rows take a block of those each,
/// and then about as much of the lists. A page pays for the round too.
fn price(recipes: u64, effort: Effort) -> u64 {
    if recipes == 0 || effort == Effort::Exhaustive { recipes } else { recipes + SHORT_LIST.get() }
}

/// The spans among some rows that the gate admits, and their origins.
pub(super) async fn admitted_owners(reader: &impl Reader, gate: &Gate<'_>, rows: &[u32]) -> Result<Vec<Owner>> {
    let mut owners = Vec::new();
    let admit = |_, row: &Row| {
        if gate.admits(row) {
            owners.extend([Owner::Span(row.recipe), Owner::Origin(row.origin)]);
        }
    };
    reader.visit_rows(rows, admit).await?;
    owners.sort_unstable();
    owners.dedup();
    Ok(owners)
}
