//! Counts a wave's matches from bitmaps and columns. Only the rows that those say too little about are left to be read.

use super::findings::Possible;
use super::plan::Plan;
use super::{Bits, Findings, Gate, Reader, verify};
use crate::budget::Claim;
use crate::counts::FacetCounter;
use crate::recipe::Owner;
use crate::{Found, Order, Result, Search};

/// The most unsure rows that are settled together.
const BATCH: usize = 16 << 10;

/// What a source knows, without reading rows, of those that a gate admits. Rows in neither set are shut out.
#[derive(Debug, Default)]
pub(crate) struct Sifted {
    pub admitted: Bits,
    pub unknown: Bits,
}

/// The answer to a plain count of one set, if the source has it stored.
pub(super) async fn stored(
    reader: &impl Reader,
    search: &Search,
    gate: &Gate<'_>,
    plan: &Plan,
) -> Result<Option<Found>> {
    let is_plain = search.count && search.limit == 0 && search.facets.is_none();
    let Some(set) = plan.only_set().filter(|_| is_plain) else { return Ok(None) };
    Ok(reader.stored_count(set, gate).await?.map(|total| Found { total, ..Found::default() }))
}

/// Counts the matches whose rows need not be read, and leaves only the others `possible`.
pub(super) async fn unread<R: Reader>(
    reader: &R,
    (plan, gate): (&Plan, &Gate<'_>),
    findings: &mut Findings<'_, R::Io>,
    Possible { first, all: possible, sure }: &mut Possible,
    facets: Option<&mut FacetCounter>,
) -> Result<u64> {
    if possible.is_empty() {
        return Ok(0);
    }
    let _claim = Claim::new(reader.io(), reader.rows() as usize)?;
    let Some(Sifted { admitted, unknown }) = reader.sift(gate).await? else { return Ok(0) };
    let mut matches = admitted.within(&findings.rows);
    matches.keep(possible);
    possible.keep(&unknown.within(&findings.rows));

    let mut unsure = matches.clone();
    unsure.subtract(sure);
    while !unsure.is_empty() {
        let slots = unsure.take(BATCH, Order::Oldest);
        let _claim = Claim::new(reader.io(), 64 * slots.len())?;
        let recipes = reader.recipes_of(&Vec::from_iter(slots.iter().map(|slot| *first + slot))).await?;
        let owners: Vec<_> = slots.iter().copied().zip(recipes.into_iter().map(Owner::Span)).collect();
        Box::pin(verify::settle(reader, plan, findings, &owners)).await?;
        for slots in slots.chunk_by(|a, b| a / 64 == b / 64) {
            let index = slots[0] as usize / 64;
            sure.0[index] |= findings.truth(plan, index).sure & matches.word(index);
        }
    }
    matches.keep(sure);

    if let Some(facets) = facets {
        let left = Box::pin(reader.count_facets(*first, &matches, facets)).await?;
        matches.subtract(&left);
        possible.unite(&left);
    }
    Ok(matches.count() as u64)
}
