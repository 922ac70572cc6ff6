//! Later pages of a search that shows each trace once. A trace's first match decides its page, so a page has the traces that
//! match past the cursor, without those that also match before it. No page lists the earlier ones again.

use std::collections::BTreeSet;

use tidewrack_index::{Filter, Order, Search};
use tidewrack_spans::{
    SpanKey, TraceId,
    query::{Query, Traces},
};

use super::Plan;
use crate::{
    base::fault::Outcome,
    read::{attempt::Attempt, wire::Hits},
};

/// The fewest and the most new traces that are looked at in one round.
const CANDIDATES: (usize, usize) = (64, 16_384);

impl Attempt {
    /// The page of a search that has no `TRACE(...)`, each hit with its source.
    pub async fn page(&self, search: Search) -> Outcome<Hits> {
        let Some(mut after) = search.after.filter(|_| search.by_trace && search.limit > 0) else {
            return Plan::new(self, search).page().await;
        };
        let (mut page, mut wanted) = (Vec::new(), (search.limit + search.limit / 4).max(CANDIDATES.0));
        loop {
            let [before, at, through, past] = split(&search.filter, search.order, after.start);
            // At the cursor's very start time, traces come in the order of their ids.
            let beyond = match search.order {
                Order::Oldest => Traces::Between(after.trace, None),
                Order::Newest => Traces::Between(TraceId::default(), Some(after.trace)),
            };
            let tied = Query::And(vec![Query::InTraces(beyond), search.query.clone()]);
            let round = |query, filter| Search { query, filter, after: None, limit: wanted, ..search.clone() };
            let (tied, later) = futures::try_join!(
                self.first_matches(round(tied, at), before),
                self.first_matches(round(search.query.clone(), past), through)
            )?;
            page.extend(tied.0.into_iter().filter(|(_, hit)| hit.key.trace != after.trace));
            if tied.1.is_none() {
                page.extend(later.0);
            }
            match tied.1.or(later.1).filter(|_| page.len() < search.limit) {
                Some(last) => after = last,
                None => {
                    page.truncate(search.limit);
                    return Ok(page);
                }
            }
            wanted = (4 * wanted).min(CANDIDATES.1);
        }
    }

    /// The hits of a search whose traces have no match at `earlier` times, and the last of all if there may be more.
    async fn first_matches(&self, search: Search, earlier: Filter) -> Outcome<(Hits, Option<SpanKey>)> {
        let mut hits = Plan::new(self, search.clone()).page().await?;
        let last = hits.last().filter(|_| hits.len() == search.limit).map(|(_, hit)| hit.key);
        let candidates = BTreeSet::from_iter(hits.iter().map(|(_, hit)| hit.key.trace));
        if !candidates.is_empty() {
            let among = Query::InTraces(Traces::Among(candidates.into_iter().collect()));
            let again = Search::new(Query::And(vec![among, search.query]), hits.len());
            let shown = Plan::new(self, Search { filter: earlier, by_trace: true, ..again }).page().await?;
            let shown = BTreeSet::from_iter(shown.iter().map(|(_, hit)| hit.key.trace));
            hits.retain(|(_, hit)| !shown.contains(&hit.key.trace));
        }
        Ok((hits, last))
    }
}

/// A filter's times that come before `start` in an order, at it, not after it, and after it.
fn split(filter: &Filter, order: Order, start: u64) -> [Filter; 4] {
    let within = |first: Option<u64>, end: Option<u64>| match first {
        Some(first) => {
            Filter { start: filter.start.max(first), end: filter.end.into_iter().chain(end).min(), ..filter.clone() }
        }
        None => Filter { end: Some(0), ..filter.clone() },
    };
    let (this, next) = (Some(start), start.checked_add(1));
    match order {
        Order::Oldest => [within(Some(0), this), within(this, next), within(Some(0), next), within(next, None)],
        Order::Newest => [within(next, None), within(this, next), within(this, None), within(Some(0), this)],
    }
}
