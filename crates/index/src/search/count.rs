//! Counts a wave's matches from bitmaps. Only the rows that those say too little about are left to be read.

use super::findings::Possible;
use super::plan::Plan;
use super::{Bits, Findings, Gate, Reader, Subject, by_slots, rare_part, verify};
use crate::budget::Claim;
use crate::progress::Sequence;
use crate::recipe::Owner;
use crate::threshold::Threshold;
use crate::{Found, Order, Result, Search};

/// The most unsure rows that are settled together.
const BATCH: Threshold = Threshold::new(16 << 10, 2);

/// What a source knows, without reading rows, of those that a gate admits. Rows in neither set are shut out.
#[derive(Debug, Default)]
pub(crate) struct Sifted {
    pub admitted: Bits,
    pub unknown: Bits,
}

/// The answer to a plain count, if the source has it stored or can find it in slots.
pub(super) async fn alone(
    reader: &impl Reader,
    search: &Search,
    gate: &Gate<'_>,
    plan: &Plan,
) -> Result<Option<Found>> {
    if !search.count || search.limit > 0 || search.facets.is_some() {
        return Ok(None);
    }
    let mut total = None;
    if let Some(set) = plan.only_set() {
        total = reader.stored_count(set, gate).await?;
    }
    if total.is_none() && reader.slotted().is_some() && rare_part(reader, plan, plan.positions()).is_none() {
        total = Box::pin(by_slots::matches(reader, plan, gate)).await?.map(|slots| slots.count() as u64);
    }
    Ok(total.map(|total| Found { total, ..Found::default() }))
}

/// Counts the matches whose rows need not be read, and leaves only the others `possible`. It adds them to `measured`.
pub(super) async fn unread<R: Reader>(
    reader: &R,
    (plan, gate): (&Plan, &Gate<'_>),
    findings: &mut Findings<'_, R::Io>,
    Possible { all: possible, sure }: &mut Possible,
    measured: Option<&mut Bits>,
) -> Result<u64> {
    if possible.is_empty() {
        return Ok(0);
    }
    let _claim = Claim::new(reader.io(), reader.rows() as usize)?;
    let Some(Sifted { admitted, unknown }) = reader.sift(gate).await? else { return Ok(0) };
    let mut matches = possible.clone();
    matches.keep(|word| admitted.word(word));
    possible.keep(|word| unknown.word(word));

    let mut unsure = matches.clone();
    unsure.keep(|word| !sure.word(word));
    let mut batches = Sequence::new(reader.io(), unsure.count());
    while !unsure.is_empty() {
        let rows = unsure.take(BATCH.get(), Order::Oldest);
        batches.begin(rows.len());
        let _claim = Claim::new(reader.io(), 64 * rows.len())?;
        let recipes = reader.recipes_of(&rows).await?.into_iter().map(Owner::Span);
        let owners = Vec::from_iter(rows.iter().copied().map(Subject::Row).zip(recipes));
        Box::pin(verify::settle(reader, plan, findings, &owners)).await?;
        findings.matching(plan, &rows).await?.into_iter().for_each(|row| _ = sure.insert(row));
        batches.end(rows.len());
    }
    matches.keep(|word| sure.word(word));

    measured.into_iter().for_each(|measured| measured.unite(&matches.to_source()));
    Ok(matches.count() as u64)
}
