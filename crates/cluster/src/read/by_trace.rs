//! Later pages of a search that shows each trace once. A trace's first match decides its page, so a page has the traces that
//! match past the cursor, without those that also match before it. No page lists the earlier ones again.

use std::collections::BTreeSet;

use tidewrack_index::{Filter, Hit, Order, Search};
use tidewrack_spans::query::{Query, Traces};

use super::{plan::Plan, snapshot::Snapshot};
use crate::base::fault::Outcome;

/// The fewest and the most new traces that are looked at in one round.
const CANDIDATES: (usize, usize) = (64, 16_384);

impl Snapshot {
    /// The page of a search that has no `TRACE(...)`, each hit with its source.
    pub(super) async fn page(&self, search: Search) -> Outcome<Vec<(u32, Hit)>> {
        let Some(mut after) = search.after.filter(|_| search.by_trace && search.limit > 0) else {
            return Plan::new(self, search).page().await;
        };
        let (order, mut page) = (search.order, Vec::new());
        // Traces that match at the cursor's very start time, but not past the cursor, come first in each round.
        let (mut wanted, mut tied) = ((search.limit + search.limit / 4).max(CANDIDATES.0), 1);
        loop {
            let (before, from) = split(&search.filter, order, after.start);
            let rest = Search { filter: from, after: None, limit: tied + wanted, ..search.clone() };
            let mut hits = Plan::new(self, rest).page().await?;
            let is_last = hits.len() < tied + wanted;
            hits.drain(..hits.partition_point(|(_, hit)| order.compare(&hit.key, &after).is_le()));
            match hits.last() {
                Some((_, last)) => after = last.key,
                None => tied = 2 * (tied + wanted),
            }
            let candidates = BTreeSet::from_iter(hits.iter().map(|(_, hit)| hit.key.trace));
            let among = Query::InTraces(Traces::Among(candidates.into_iter().collect()));
            let earlier = Search::new(Query::And(vec![among, search.query.clone()]), hits.len());
            let earlier = Plan::new(self, Search { filter: before, by_trace: true, ..earlier }).page().await?;
            let shown = BTreeSet::from_iter(earlier.iter().map(|(_, hit)| hit.key.trace));
            page.extend(hits.into_iter().filter(|(_, hit)| !shown.contains(&hit.key.trace)));
            if is_last || page.len() >= search.limit {
                page.truncate(search.limit);
                return Ok(page);
            }
            wanted = (4 * wanted).min(CANDIDATES.1);
        }
    }
}

/// Parts a filter's times into those that come before `start` in an order, and the rest.
fn split(filter: &Filter, order: Order, start: u64) -> (Filter, Filter) {
    let edge = if order == Order::Newest { start.checked_add(1) } else { Some(start) };
    let early = Filter { end: filter.end.into_iter().chain(edge).min(), ..filter.clone() };
    let late = match edge {
        Some(edge) => Filter { start: filter.start.max(edge), ..filter.clone() },
        None => Filter { start: u64::MAX, end: Some(u64::MAX), ..filter.clone() },
    };
    if order == Order::Newest { (late, early) } else { (early, late) }
}
