//! Looks up the holders of no more of a wave's candidates than its page needs.
//!
//! A wave's lists reach far, since too short a wave costs a round. Cached holders cost only CPU, which is most
//! of a search's. So they are looked up for a few rows first, and for more only if those have too few matches.
//!
//! A phrase in a field, or one of over six words, needs holders that a large segment seldom has cached, and its candidates may
//! touch megabytes of them. So the row map names the first rows that may match, and their recipes settle them. Holders are read only
//! for the rest of the wave, if those rows don't fill the page.

use std::ops::Range;

use super::candidates::Candidates;
use super::plan::{PhrasePlan, Plan};
use super::subjects::RowSet;
use super::{Findings, Gate, Reader, split, stretch_of};
use crate::budget::Claim;
use crate::threshold::Threshold;
use crate::{Io, Order, Result};

/// A page is taken to need so many matches for each hit, since the gate may shut some out.
const MATCHES_PER_HIT: usize = 2;
/// The first rows are those that should have so many candidates for each hit.
const CANDIDATES_PER_HIT: u64 = 4;
/// How many times more rows the next step takes, at least and at most.
const GROWTH: (u64, u64) = (3, 12);
/// So many rows for each hit are settled in place of reading holders, and up to so many if they are among the first of the last number.
const DOUBTED: (usize, usize, u64) = (3, 10, 100);

/// The map is asked how many hold up to so many candidates, of so many phrases. That pays only where there are so many rows.
const GUESSED: u64 = 256;
const MOST_GUESSES: usize = 4;
const WIDE_WAVE: Threshold<u64> = Threshold::new(4096, 1);

/// The hits that are wanted.
#[derive(Debug, Clone, Copy)]
pub(super) struct Page {
    pub hits: usize,
    pub order: Order,
}

impl<I: Io> Findings<'_, I> {
    /// Notes the owners of all the wave's candidates, or cuts the scope down to the rows for which it has.
    pub(super) async fn add_for_page<R: Reader<Io = I>>(
        &mut self,
        reader: &R,
        (plan, gate): (&Plan, &Gate<'_>),
        mut found: Vec<((usize, &PhrasePlan), Candidates)>,
        Page { hits, order }: Page,
    ) -> Result<()> {
        let (rows, enough) = (count(&self.scope), hits.saturating_mul(MATCHES_PER_HIT));
        let candidates = found.iter().map(|(_, candidates)| candidates.whole.len()).max().unwrap_or(0) as u64;
        let memory = found
            .iter()
            .map(|(_, candidates)| size_of_val(&candidates.whole[..]) + size_of_val(&candidates.partial[..]));
        let _claim = Claim::new(reader.io(), memory.sum())?;
        let mut size = (rows.saturating_mul(CANDIDATES_PER_HIT).saturating_mul(hits as u64) / candidates.max(1))
            .max(enough as u64);
        let judges = || found.iter().map(|((leaf, phrase), own)| own.judge(*leaf, phrase));
        let (are_plain, are_doubted) =
            (judges().all(|judge| judge.plain_matches().is_some()), judges().any(|judge| judge.runs_decide_whole()));
        if let Some(slotted) =
            reader.slotted().filter(|_| are_plain && candidates <= GUESSED && rows >= WIDE_WAVE.get())
        {
            // A few positions of boilerplate may have most of the rows.
            let mut holders = 1;
            for (judge, _) in judges().zip(0..MOST_GUESSES) {
                holders = holders.max(slotted.guess_holders(judge.whole(), judge.fields()).await?);
            }
            let by_holders =
                u64::from(reader.rows()).saturating_mul(CANDIDATES_PER_HIT).saturating_mul(hits as u64) / holders;
            size = if holders >= WIDE_WAVE.get() { size.min(by_holders.max(enough as u64)) } else { size };
        }
        let zones = if size < rows / 2 || are_doubted { reader.zones(&self.scope) } else { Vec::new() };
        self.is_rough = are_doubted && reader.lacks_holders(&zones, false) && !reader.lacks_holders(&zones, true);
        // Most owners of a partial match don't hold the phrase, so those wait until the scope is cut.
        let mut partial = Vec::new();
        if self.is_rough {
            partial.extend(found.iter_mut().map(|(leaf, own)| (*leaf, own.take_partial())));
        }
        // Otherwise each step would take a round.
        let is_cached = size < rows / 2 && (self.is_rough || !reader.lacks_holders(&zones, are_plain));
        let mut is_filled = false;
        while is_cached && !is_filled && size < rows / 2 {
            let (first, _) = split(&self.scope, size, order);
            let zones = reader.zones(&first);
            if are_plain && reader.slotted().is_some() {
                // Boilerplate has most of a wave's rows, and finding those of slots costs more than looking it up again.
                self.focus = stretch_of(&first);
                self.add(reader, found.iter().map(|(leaf, all)| (*leaf, all.whole_within(&zones))).collect()).await?;
                self.focus = self.rows.clone();
            } else {
                self.add_within(reader, &mut found, &zones).await?;
            }
            let all = std::mem::replace(&mut self.scope, first);
            let possible = self.admissible(reader, (plan, gate)).await?;
            let matches =
                if self.is_rough { possible.count() * MATCHES_PER_HIT / DOUBTED.1 } else { possible.sure_count() };
            is_filled = matches >= enough;
            if !is_filled {
                self.scope = all;
                size *= ((2 * enough / matches.max(1)) as u64).clamp(GROWTH.0, GROWTH.1);
            }
        }
        if !is_filled {
            self.add(reader, found).await?;
        }
        if std::mem::take(&mut self.is_rough) {
            let possible = self.admissible(reader, (plan, gate)).await?.all;
            self.cut_to_doubted(possible, Page { hits, order });
            self.add_within(reader, &mut partial, &reader.zones(&self.scope)).await?;
        }
        for Candidates { whole, partial, .. } in self.leaves.iter_mut().map(|owners| &mut owners.candidates) {
            whole.sort();
            partial.sort_by_key(|partial| partial.anchor);
        }
        Ok(())
    }

    /// Takes out the candidates in some zones, and notes their owners.
    async fn add_within<R: Reader<Io = I>>(
        &mut self,
        reader: &R,
        found: &mut [((usize, &PhrasePlan), Candidates)],
        zones: &[Range<u32>],
    ) -> Result<()> {
        self.add(reader, found.iter_mut().map(|(leaf, rest)| (*leaf, rest.take_within(zones))).collect()).await
    }

    /// Cuts the scope down to the first rows that may match, if there are more than are worth settling one by one.
    fn cut_to_doubted(&mut self, mut possible: RowSet, Page { hits, order }: Page) {
        let first = possible.take(hits.saturating_mul(DOUBTED.1).saturating_add(1), order);
        // The rows of the scope that come before one.
        let before = |row: u32| {
            let (low, high) = if order == Order::Newest { (row + 1, u32::MAX) } else { (0, row) };
            self.scope.iter().map(|rows| u64::from(rows.end.min(high).saturating_sub(rows.start.max(low)))).sum::<u64>()
        };
        let near = first.partition_point(|&row| before(row) < DOUBTED.2.saturating_mul(hits as u64));
        let kept = near.clamp(hits.saturating_mul(DOUBTED.0), hits.saturating_mul(DOUBTED.1));
        if let Some(&left_out) = first.get(kept) {
            (self.scope, _) = split(&self.scope, before(left_out), order);
        }
    }
}

pub(super) fn count(rows: &[Range<u32>]) -> u64 {
    rows.iter().map(|range| range.len() as u64).sum()
}
