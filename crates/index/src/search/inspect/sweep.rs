//! Decides a pattern for all rows of a wave at once, when trying them batch by batch would cost more.
//!
//! The source's text is swept, or only the pieces with the pattern's words if those are listed and rare. The [`Spots`] are then looked up as a
//! term's positions are. That leaves unsure only those who hold a doubt.

use std::ops::Range;
use std::sync::Arc;

use tidewrack_spans::query::Pattern;

use super::InspectPlan;
use super::spots::{self, Judge, Spots};
use crate::budget::Claim;
use crate::search::candidates::{Candidates, Proof};
use crate::search::first_rows::count;
use crate::search::plan::{Leaf, PhrasePlan, Plan};
use crate::search::subjects::RowSet;
use crate::search::{Findings, List, Reader, stretch_of};
use crate::term::{Term, coalesce};
use crate::threshold::Threshold;
use crate::{Io, Result};

/// Trying one row costs as much as sweeping the text of so many, and as reading so many bytes of a list of words.
const SWEPT_ROWS: Threshold<u64> = Threshold::new(16, 1);
const WORD_BYTES: u64 = 4 << 10;
/// A block of text costs as much as trying so many rows.
const BLOCK_ROWS: u64 = 4;

/// What a wave has swept for one leaf.
#[derive(Debug, Default)]
pub(in crate::search) struct Swept {
    /// Those in all the text of the wave's rows.
    pub spots: Option<Spots>,
    /// Set once the list of words has been read: the positions that it leaves, if they are few.
    places: Option<Option<Vec<Range<u32>>>>,
}

impl Plan {
    /// Its leaves that can be swept.
    pub fn patterns(&self) -> impl Iterator<Item = (usize, &InspectPlan, &Pattern)> {
        self.leaves.iter().enumerate().filter_map(|(index, leaf)| match leaf {
            Leaf::Inspect(plan, _) => Some((index, plan, plan.swept_pattern()?)),
            _ => None,
        })
    }
}

impl<'a, I: Io> Findings<'a, I> {
    /// Sweeps for the patterns that are worth it, if so many `rows` of those that are `left` would otherwise be settled.
    pub(in crate::search) async fn sweep<R: Reader<Io = I>>(
        &mut self,
        reader: &'a R,
        plan: &Plan,
        left: &RowSet,
        rows: usize,
    ) -> Result<()> {
        let (mut due, mut judges, mut ranges) = (Vec::new(), Vec::new(), Vec::new());
        let (mut claim, mut whole_values) = (Claim::empty(reader.io()), true);
        for (leaf, inspection, pattern) in plan.patterns() {
            let owners = &self.leaves[leaf];
            let stake = (owners.unsure_among(left).min(rows) + owners.maybe.origins.count()) as u64;
            if stake > 0
                && owners.swept.spots.is_none()
                && let Some((own, are_whole)) = self.worth_sweeping(reader, (leaf, pattern), stake).await?
                && let Some(judge) = Judge::new(reader.io(), pattern)
            {
                claim.reserve(&mut ranges, own.len())?;
                ranges.extend(own);
                whole_values &= are_whole;
                due.push((leaf, inspection));
                judges.push(judge);
            }
        }
        if due.is_empty() {
            return Ok(());
        }
        coalesce(&mut ranges, 0);
        let found = spots::find(reader, &mut judges, (&ranges, whole_values), &mut self.claim).await?;
        drop(judges);
        for ((leaf, inspection), spots) in due.into_iter().zip(found) {
            self.note_spots(reader, (leaf, inspection), &spots).await?;
            self.leaves[leaf].swept.spots = Some(spots);
        }
        Ok(())
    }

    /// Positions among which are a pattern's spots in the scope, if reading those costs less than trying so many owners. It also says whether
    /// they are all of the scope's text.
    async fn worth_sweeping<R: Reader<Io = I>>(
        &mut self,
        reader: &R,
        (leaf, pattern): (usize, &Pattern),
        owners: u64,
    ) -> Result<Option<(Vec<Range<u32>>, bool)>> {
        // Zones leave blank pieces out.
        let all = || Vec::from_iter(Some(0..reader.positions()));
        let zones = if pattern.needs_token() { reader.zones(&self.scope) } else { all() };
        let rows_there = u64::from(reader.rows()) * count(&zones) / u64::from(reader.positions().max(1));
        let (is_worth_all, swept) = (owners * SWEPT_ROWS.get() >= rows_there, &mut self.leaves[leaf].swept);
        let is_short = |len: u64| len <= owners.max(if is_worth_all { rows_there } else { 0 }) * WORD_BYTES;
        if let Some(words) =
            pattern.words().filter(|_| swept.places.is_none() && reader.words_len().is_some_and(is_short))
        {
            let mut places = reader.places_of(words, &mut self.claim).await?;
            let is_in_zone = |place: &Range<u32>| {
                let next = zones.get(zones.partition_point(|zone| zone.end <= place.start));
                next.is_some_and(|zone| zone.start < place.end)
            };
            places.iter_mut().for_each(|places| places.retain(is_in_zone));
            swept.places = Some(places);
        }
        let block = (reader.positions() / reader.text_blocks().max(1)).max(1);
        let blocks = |places: &[Range<u32>]| places.chunk_by(|a, b| a.start / block == b.start / block).count() as u64;
        let is_few = |places: &mut Vec<_>| is_worth_all || blocks(places) * BLOCK_ROWS <= owners;
        if let Some(places) = swept.places.as_mut().and_then(|places| places.take_if(is_few)) {
            return Ok(Some((places, false)));
        }
        Ok(is_worth_all.then_some((zones, true)))
    }

    /// Proves those who hold a sure spot, and rules out those who hold none.
    async fn note_spots<R: Reader<Io = I>>(
        &mut self,
        reader: &R,
        (leaf, inspection): (usize, &InspectPlan),
        spots: &Spots,
    ) -> Result<()> {
        let (term, at, union) = (Term::stored(b"*"), (u32::MAX, 0), Some(Arc::default()));
        let Some(phrase) = PhrasePlan::new(reader, &[List { term, count: 1, at, is_exact: true, union }]) else {
            return Ok(());
        };
        let phrase = PhrasePlan { fields: Some(inspection.by_pieces.clone()), ..phrase };
        let held = |doubt: &spots::Doubt| doubt.extent.clone().take(if doubt.is_pack { usize::MAX } else { 1 });
        let positions = spots.sure.len() + spots.doubts.iter().map(|doubt| held(doubt).len()).sum::<usize>();
        let _claim = Claim::new(reader.io(), 4 * positions + self.subjects() / 4)?;

        let focus = std::mem::replace(&mut self.focus, stretch_of(&self.scope));
        let (none, owners) = (self.no_subjects(), &mut self.leaves[leaf]);
        let mut unsure = std::mem::replace(&mut owners.maybe, none.clone());
        self.note_holders(reader, (leaf, &phrase), spots.sure.clone()).await?;
        if !spots.has_blank && inspection.whole.as_ref().is_some_and(|fields| fields.is_empty()) {
            let owners = &mut self.leaves[leaf];
            let proved = (std::mem::replace(&mut owners.sure, none), owners.shown.take());
            self.note_holders(reader, (leaf, &phrase), spots.doubts.iter().flat_map(held).collect()).await?;
            let owners = &mut self.leaves[leaf];
            owners.maybe.add(&owners.sure.rows.to_source(), &owners.sure.origins);
            unsure.keep(&owners.maybe);
            (owners.sure, owners.shown) = proved;
        }
        (self.leaves[leaf].maybe, self.focus) = (unsure, focus);
        self.is_whole()
    }

    async fn note_holders<R: Reader<Io = I>>(
        &mut self,
        reader: &R,
        (leaf, phrase): (usize, &PhrasePlan),
        whole: Vec<u32>,
    ) -> Result<()> {
        let candidates = Candidates { whole, partial: Vec::new(), proof: Proof::Postings };
        if candidates.is_empty() { Ok(()) } else { reader.holders(&[candidates.judge(leaf, phrase)], self).await }
    }
}
