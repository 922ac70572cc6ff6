//! Keeps a search by trace, oldest first, from listing a trace again once its first match has expired.
//!
//! A trace has been listed if it matches at a time that a page has covered. The ledger [holds](crate::ledger::holds) the expired
//! spans of those times, so a later page can still look. It must leave out the times that expired before any page reached them,
//! since a trace that matched only there has yet to be shown.

use std::{collections::BTreeSet, sync::Arc};

use serde::{Deserialize, Serialize};
use tidewrack_index::{Filter, Hit, Order, Search};
use tidewrack_spans::{
    SpanKey, TraceId,
    query::{Query, Traces},
};

use super::matches::Matches;
use crate::{base::fault::Outcome, read::attempt::Attempt};

/// Spans that expired before a page reached them.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Gap {
    /// The start time and the trace of the last hit before it.
    after: (u64, TraceId),
    /// The cutoff that the next page started at.
    end: u64,
}

/// The gaps between a cursor's pages, in order. A cutoff moves about once a second, which bounds them.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Gaps(Vec<Gap>);

impl Gaps {
    /// With that before a page that follows a hit, and has this cutoff.
    pub fn before_page(mut self, after: Option<SpanKey>, cutoff: u64) -> Self {
        match (after.filter(|after| after.start < cutoff), self.0.last_mut()) {
            // Across teams, the hit may be another team's.
            (Some(after), Some(last)) if after.start < last.end => last.end = last.end.max(cutoff),
            (Some(after), _) => self.0.push(Gap { after: (after.start, after.trace), end: cutoff }),
            (None, _) => {}
        }
        self
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// Makes one of the last two, between which no trace was listed.
    pub fn join_last(&mut self) {
        if let [.., earlier, last] = &mut self.0[..] {
            earlier.end = last.end;
            self.0.pop();
        }
    }

    fn around(&self, key: &SpanKey) -> Option<&Gap> {
        self.0.iter().find(|gap| (key.start, key.trace) > gap.after && key.start < gap.end)
    }
}

/// What earlier pages have covered, of the times that have expired since the first.
pub struct Listed<'a> {
    pub gaps: &'a Gaps,
    /// The request's own filter, and the present cutoff.
    pub filter: &'a Filter,
    pub cutoff: u64,
}

impl Listed<'_> {
    /// Leaves out the hits whose traces match there. The snapshot must have the first page's cutoffs.
    pub async fn remove_from(&self, held: &Arc<Attempt>, query: &Query, hits: &mut Vec<(u32, Hit)>) -> Outcome<()> {
        let last_gap = self.gaps.0.last().filter(|gap| gap.end == self.cutoff);
        let end = last_gap.map_or(self.cutoff, |gap| gap.after.0 + 1);
        let mut doubtful = BTreeSet::from_iter(hits.iter().map(|(_, hit)| hit.key.trace));
        let (mut start, mut listed) = (self.filter.start, BTreeSet::new());
        // A trace whose first match is in a gap may have another after it.
        while start < end && !doubtful.is_empty() {
            let limit = doubtful.len();
            let among = Query::InTraces(Traces::Among(std::mem::take(&mut doubtful).into_iter().collect()));
            let search = Search {
                filter: Filter { start, end: Some(end), ..self.filter.clone() },
                order: Order::Oldest,
                by_trace: true,
                ..Search::new(Query::And(vec![among, query.clone()]), limit)
            };
            start = end;
            for (_, first) in Matches::new(held, &search, false).await?.page(held).await? {
                match self.gaps.around(&first.key) {
                    Some(gap) => {
                        start = start.min(gap.end);
                        doubtful.insert(first.key.trace);
                    }
                    None => _ = listed.insert(first.key.trace),
                }
            }
        }
        hits.retain(|(_, hit)| !listed.contains(&hit.key.trace));
        Ok(())
    }
}
