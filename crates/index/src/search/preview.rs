//! A segment's page in two steps of one round each, so that only the hits that enter a team's page have their text read.
//!
//! The *preview* reads the lists, and says when the matches start. The page then follows the same plan, and so finds those lists cached.

use serde::{Deserialize, Serialize};

use super::findings::Possible;
use super::plan::Plan;
use super::probes::SHORT_PHRASE;
use super::{Findings, Gate, Reader, Subject, find};
use crate::segment::{SegmentReader, Table};
use crate::{Found, Io, Order, Result, Search, Segment, Source, Visible};

/// So many rows at the start of a search's times may lie outside them, since they share a block with some inside.
const UNTIMED: usize = 128;

/// What a segment's lists say of a page.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Preview {
    /// No match comes before this start time, in the order of results. `None` if there is no match.
    pub first: Option<u64>,
    /// For each of the first rows that are likely to match, a start time that it does not come after. Some may prove to be hidden.
    pub likely: Vec<u64>,
    /// What its lists take from the store if they are not cached: one for each request, and one for each 32 KB.
    pub cost: u32,
}

impl Preview {
    /// How many likely matches fill a page of `limit`, with some to spare.
    pub fn enough(limit: usize) -> usize {
        limit.saturating_add(limit.div_ceil(7))
    }
}

/// The same in rows.
#[derive(Default)]
pub(super) struct Foreseen {
    first: Option<u32>,
    likely: Vec<u32>,
}

impl Foreseen {
    /// Notes the first of a wave's possible matches, and returns their number.
    pub fn add<R: Reader>(
        &mut self,
        (search, plan): (&Search, &Plan),
        findings: &Findings<'_, R::Io>,
        mut possible: Possible,
    ) -> usize {
        // A passage's windows seldom agree by chance. A short phrase that is unsure has words that were not looked up at all.
        let is_doubted = |row: u32| {
            let mut short = plan.phrases().filter(|(_, phrase)| phrase.terms.len() <= SHORT_PHRASE);
            !possible.sure.has(row) && short.any(|(leaf, _)| findings.leaves[leaf].is_unsure(Subject::Row(row)))
        };
        let rows = possible.all.take(Preview::enough(search.limit).saturating_add(UNTIMED), search.order);
        self.first = self.first.or(rows.first().copied());
        self.likely.extend(rows.iter().filter(|&&row| !is_doubted(row)));
        rows.len()
    }
}

impl Segment {
    /// Reads what a page's search would before its first row. It ignores `until`.
    pub async fn preview(&self, io: &impl Io, search: &Search, visible: &Visible) -> Result<Preview> {
        let search = &Search { until: None, ..search.clone() };
        let (gate, mut foreseen) = (Gate::new(search, visible), Foreseen::default());
        if gate.shuts_out(self) {
            return Ok(Preview::default());
        }
        let reader = &SegmentReader::open(io, self).await?;
        reader.tally_lists();
        Box::pin(find(reader, &Source::Segment(self).updated(reader, search), &gate, Some(&mut foreseen))).await?;
        let index = reader.footer.index(Table::Rows);
        let starts = |row: u32| {
            let block = index.find(row);
            let last = if block + 1 < index.blocks() { index.first_extra(block + 1) } else { self.last_start };
            if search.order == Order::Newest {
                (last, index.first_extra(block))
            } else {
                (index.first_extra(block), last)
            }
        };
        let is_timely = |(near, far): &(u64, u64)| gate.times.contains(near) && gate.times.contains(far);
        let likely = foreseen.likely.into_iter().map(starts).filter(is_timely).map(|(_, far)| far);
        let likely = likely.take(Preview::enough(search.limit)).collect();
        Ok(Preview { first: foreseen.first.map(|row| starts(row).0), likely, cost: reader.cost_of_lists()? })
    }

    /// The same as [`Source::search`], but its `until` has no say in which lists are read. So they are those of its [preview](Self::preview).
    /// If snippets are wanted, the hits of a short page come with them.
    pub async fn search_previewed(&self, io: &impl Io, search: &Search, visible: &Visible) -> Result<Found> {
        let whole = &Search { until: None, ..search.clone() };
        if Gate::new(search, visible).shuts_out(self) {
            return Ok(Found::default());
        }
        let (reader, gate) = (&SegmentReader::open(io, self).await?, Gate::new(whole, visible));
        reader.want_hits();
        Box::pin(super::search(reader, &Source::Segment(self).updated(reader, search), &gate)).await
    }
}
