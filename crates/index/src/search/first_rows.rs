//! Looks up the holders of no more of a wave's candidates than its page needs.
//!
//! A wave's lists reach far, since too short a wave costs a round. Cached holders cost only CPU, which is most
//! of a search's. So they are looked up for a few rows first, and for more only if those have too few matches.

use std::ops::Range;

use super::candidates::Candidates;
use super::plan::{PhrasePlan, Plan};
use super::{Findings, Reader, split};
use crate::budget::Claim;
use crate::{Io, Order, Result};

/// A page is taken to need so many matches for each hit, since the gate may shut some out.
const MATCHES_PER_HIT: usize = 2;
/// The first rows are those that should have so many candidates for each hit.
const CANDIDATES_PER_HIT: u64 = 4;
/// How many times more rows the next step takes, at least and at most.
const GROWTH: (u64, u64) = (3, 12);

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
        plan: &Plan,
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
        let mut is_filled = false;
        // Otherwise each step would take a round.
        let are_plain = found.iter().all(|((leaf, phrase), own)| own.judge(*leaf, phrase).plain_matches().is_some());
        let is_cached = size < rows / 2 && !reader.lacks_holders(&reader.zones(&self.scope), are_plain);
        while is_cached && !is_filled && size < rows / 2 {
            let (first, _) = split(&self.scope, size, order);
            let zones = reader.zones(&first);
            self.add(reader, found.iter_mut().map(|(leaf, rest)| (*leaf, rest.take_within(&zones))).collect()).await?;
            let all = std::mem::replace(&mut self.scope, first);
            let matches = self.possible(plan).await.sure.count();
            is_filled = matches >= enough;
            if !is_filled {
                self.scope = all;
                size *= ((2 * enough / matches.max(1)) as u64).clamp(GROWTH.0, GROWTH.1);
            }
        }
        if !is_filled {
            self.add(reader, found).await?;
        }
        for Candidates { whole, partial, .. } in self.leaves.iter_mut().map(|owners| &mut owners.candidates) {
            whole.sort();
            partial.sort_by_key(|partial| partial.anchor);
        }
        Ok(())
    }
}

pub(super) fn count(rows: &[Range<u32>]) -> u64 {
    rows.iter().map(|range| range.len() as u64).sum()
}
