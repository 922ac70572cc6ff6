//! One search without `TRACE(...)` or annotations: which sources it needs, and then its [page](Plan::page) or its [count](Plan::tally).

mod by_trace;
mod count;
mod directories;
mod early_snippets;
mod failures;
mod fetch;
mod page;
mod standbys;
mod started;
mod tails;
mod waves;

use std::sync::Arc;

use tidewrack_index::{Filter, Order, Search};
use tidewrack_spans::query::Query;

use self::{directories::Directories, started::Started, waves::Waves};
use super::attempt::Attempt;

/// One search of one snapshot.
pub struct Plan<'a> {
    attempt: &'a Attempt,
    /// The same, if its view is not confirmed. Such a plan only starts calls, and gives no answer.
    early: Option<&'a Arc<Attempt>>,
    /// The search for its page alone.
    search: Arc<Search>,
    extents: Vec<u32>,
    segments: Vec<u32>,
    started: Arc<Started>,
    directories: Option<Box<Directories<'a>>>,
}

/// A search's page as it was [started](Started) on the last view, until its plan takes that over.
pub struct Early(Arc<Search>, Arc<Started>);

/// A search for the first `limit` matches and nothing else.
pub fn plain_search(query: Query, filter: Filter, order: Order, limit: usize) -> Search {
    Search { filter, order, ..Search::new(query, limit) }
}

impl<'a> Plan<'a> {
    pub fn new(attempt: &'a Attempt, search: Search) -> Self {
        Self::resuming(attempt, search, None)
    }

    /// The same, and it takes over what has been started, if that is the same search.
    pub fn resuming(attempt: &'a Attempt, search: Search, early: Option<Early>) -> Self {
        let filter = attempt.retained(&search.filter);
        let spacing = Waves::first_spacing(&search);
        let mut search = Search { filter, count: false, facets: None, spacing, ..search };
        // Only the cutoff may differ. A longer retention lowers it, and the tails' answers would then lack spans.
        let covers = |Early(early, _): &Early| {
            let start = std::mem::replace(&mut search.filter.start, early.filter.start);
            let is_same = search == **early;
            search.filter.start = start;
            is_same && early.filter.start <= start
        };
        let started = early.filter(covers).map_or_else(|| Arc::new(Started::now(attempt)), |Early(_, it)| it);
        let ((extents, segments), search) = (attempt.sources(&search.filter), Arc::new(search));
        let directories = Directories::new(attempt, &search, &started).map(Box::new);
        Self { attempt, early: None, search, extents, segments, started, directories }
    }
}
