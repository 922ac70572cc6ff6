//! Says when a search was probably not what its author meant.
//!
//! | `hint` in the request | Further searches are made for |
//! |---|---|
//! | true | [`empty`] results, and [`totals`] that leave something out or have it [`twice`], and runs without [`roots`] |
//! | absent | sums and counts by a field, for about as long as those took |
//! | false | nothing |
//!
//! What is [`evident`] from the request and its reply is always said. Unless `hint` is false, so is a [`shadowed`] attribute.

mod empty;
mod evident;
mod guessed;
mod roots;
mod shadowed;
mod totals;
mod twice;

use std::time::Duration;

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesOrdered};
use tidewrack_cluster::{SearchReply, SearchRequest};
use tidewrack_engine::Work;
use tidewrack_index::Filter;
use tidewrack_spans::query::Query;
use tokio::time::{Instant, timeout_at};

pub use self::twice::uncompared_calls;
use super::{
    extract::Team,
    types::{Hint, SearchResults},
};

/// A hint that takes longer to try is not given.
const PATIENCE: Duration = Duration::from_secs(2);
/// One that was not asked for has as long as its search took, and at least this.
const LEAST_PATIENCE: Duration = Duration::from_millis(250);

/// A first page, and what it answers.
pub struct Answered<'a> {
    pub team: &'a Team,
    pub work: &'a Work,
    /// The query as it was typed.
    pub text: &'a str,
    /// The request's `hint`.
    pub asked: Option<bool>,
    pub request: &'a SearchRequest,
    pub results: &'a SearchResults,
}

/// Gives a hint if further searches bear it out.
type Trial<'a> = BoxFuture<'a, Option<Hint>>;

fn hint(message: impl Into<String>, q: &str) -> Hint {
    Hint { message: message.into(), q: q.to_owned(), trace_id: None, team: None, field: None }
}

fn suggestion(cause: &str, q: &str) -> Hint {
    hint(format!("{cause} Search for: {q}"), q)
}

impl Answered<'_> {
    /// The first hint that applies.
    pub async fn hint(&self) -> Option<Hint> {
        let asked = self.asked;
        if let Some(hint) = self.certain() {
            return Some(hint);
        }
        if asked != Some(false)
            && let Ok(Some(hint)) = timeout_at(self.until(PATIENCE), Box::pin(self.shadowed())).await
        {
            return Some(hint);
        }
        let has_totals = self.request.count_by.fields().iter().any(|field| field.span_field().is_none());
        let is_total = has_totals && !self.request.query.may_read_all();
        let unasked = Duration::from_millis(self.results.stats.took_ms).clamp(LEAST_PATIENCE, PATIENCE);
        let patience = match asked {
            Some(is_asked) => is_asked.then_some(PATIENCE),
            None => is_total.then_some(unasked),
        };
        let found = match patience {
            Some(patience) => Box::pin(self.first_borne_out(patience)).await.or_else(|| self.untried(false)),
            None if asked.is_none() => {
                let streamed = timeout_at(self.until(unasked), Box::pin(self.streamed_tokens())).await;
                streamed.ok().flatten().or_else(|| self.untried(true))
            }
            None => self.untried(false),
        };
        let found = if found.is_some() { found } else { self.punctuation(asked == Some(true)).await };
        if asked == Some(false) { found } else { found.or_else(|| self.counted_by_alias()) }
    }

    /// The answer is ready, and must not miss its deadline for a hint's sake.
    fn until(&self, patience: Duration) -> Instant {
        let now = Instant::now();
        now + patience.min(self.work.deadline().saturating_duration_since(now) / 2)
    }

    async fn first_borne_out(&self, patience: Duration) -> Option<Hint> {
        let until = self.until(patience);
        let trials = self.trials_of_totals().into_iter().chain([self.rootless().boxed()]).chain(self.trials_of_empty());
        let mut trials = FuturesOrdered::from_iter(trials.map(|trial| timeout_at(until, trial)));
        loop {
            if let Ok(Some(hint)) = trials.next().await? {
                return Some(hint);
            }
        }
    }

    /// `None` if the request asked for neither hits nor a total.
    fn has_hits(&self) -> Option<bool> {
        let has_page = (self.request.limit > 0).then_some(!self.results.hits.is_empty());
        has_page.or(self.results.total.map(|total| total > 0))
    }

    fn is_empty(&self) -> bool {
        self.has_hits() == Some(false)
    }

    /// A search for the first match within a filter.
    fn trial(&self, query: Query, filter: &Filter) -> SearchRequest {
        let (query, at) = (filter.with_implied(query), self.request.at.clone());
        SearchRequest { query, at, limit: 1, count: false, ..SearchRequest::counting(filter.clone()) }
    }

    /// `None` if it fails.
    async fn run(&self, trial: SearchRequest) -> Option<SearchReply> {
        Some(Box::pin(self.team.search(self.work, trial)).await.ok()?.0)
    }

    async fn finds(&self, query: Query, filter: &Filter) -> Option<bool> {
        Some(!self.run(self.trial(query, filter)).await?.hits.is_empty())
    }

    /// Whether another query has a match within the request's filters.
    async fn tried(&self, q: &str) -> Option<bool> {
        self.finds(Query::parse(q).ok()?, &self.request.filter).await
    }
}

/// The conditions that are outside any `NOT`, those in a `TRACE` too.
fn wanted(query: &Query) -> Vec<&Query> {
    match query {
        Query::And(parts) | Query::Or(parts) => parts.iter().flat_map(wanted).collect(),
        Query::Trace(condition) => condition.queries().flat_map(wanted).collect(),
        Query::Not(_) => Vec::new(),
        leaf => vec![leaf],
    }
}

/// The query with another condition in place of one of those.
fn replaced(query: &Query, old: &Query, new: &Query) -> Query {
    let inner = |part: &Query| replaced(part, old, new);
    match query {
        _ if query == old => new.clone(),
        Query::And(parts) => Query::And(parts.iter().map(inner).collect()),
        Query::Or(parts) => Query::Or(parts.iter().map(inner).collect()),
        Query::Trace(condition) => Query::Trace(Box::new(condition.map(&inner))),
        _ => query.clone(),
    }
}
