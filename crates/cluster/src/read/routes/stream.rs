//! Keeps a reply that is given out in pieces to one snapshot, or else fails it.
//!
//! If data moves between two pieces, the rest is read in a newer view, which lacks what was deleted or has expired since. Under one
//! sequence number spans can only leave. So the rest is whole just if it has as many spans as it had, and the stream counts them.

use std::sync::Arc;

use futures::FutureExt;
use tidewrack_engine::Work;
use tidewrack_index::{Filter, Order, Search};
use tidewrack_spans::{SpanKey, query::Query};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Caller, Result,
    base::fault::{Fault, Outcome},
    read::{
        Reading,
        attempt::Attempt,
        memory::hits_memory,
        plan::{Plan, plain_search},
        snapshot::Snapshot,
        wire::Hits,
    },
};

/// Spans that are located at a time, unless their names are too long for that.
pub const PAGE: usize = 8_192;
/// After a page that takes less memory, the next may be longer.
const PAGE_BYTES: usize = 4 << 20;
/// How often it tries to count its spans.
const COUNTS: usize = 3;

/// The matches of a search in one snapshot, oldest first.
pub struct Stream {
    attempt: Arc<Attempt>,
    search: Search,
    /// The spans that have been located, and those that have been given out.
    located: Progress,
    given: Progress,
    is_all_located: bool,
    /// How many spans it has in all. If they are more than a page, they are counted beside the first pieces.
    total: Option<u64>,
    counting: Option<AbortOnDropHandle<Outcome<u64>>>,
    counts: usize,
    /// Spans have been deleted or have expired since the first were given out, and perhaps some of the rest.
    is_doubted: bool,
    /// Keeps the snapshot readable, from the first piece to the last.
    prolonging: Option<AbortOnDropHandle<()>>,
}

#[derive(Clone, Copy, Default)]
struct Progress {
    spans: u64,
    last: Option<SpanKey>,
}

impl Progress {
    fn add(&mut self, spans: usize, last: Option<SpanKey>) {
        *self = Self { spans: self.spans + spans as u64, last: last.or(self.last) };
    }
}

impl Reading {
    /// The newest snapshot, or the one that a client names, for a stream. That may outlast the request's place at the door.
    pub(super) async fn attempt_to_stream(
        self: &Arc<Self>,
        caller: &Caller,
        work: &Work,
        at: Option<&str>,
        only_unsealed: bool,
    ) -> Result<Attempt> {
        let sequence = at.map(|at| self.sequence_at(caller, at)).transpose()?;
        let attempt = async {
            let attempt = Attempt::take(self, caller, &work.without_place(), sequence).await?;
            if only_unsealed { attempt.unsealed().await } else { Ok(attempt) }
        };
        Ok(work.within(attempt).await??)
    }
}

impl Stream {
    /// It starts `after` a key, if one is given.
    pub fn new(attempt: Attempt, query: Query, filter: Filter, after: Option<SpanKey>) -> Self {
        *attempt.has_read_notes.lock() |= filter.notes.is_some();
        Self {
            attempt: Arc::new(attempt),
            search: Search { after, ..plain_search(query, filter, Order::Oldest, PAGE) },
            located: Progress::default(),
            given: Progress::default(),
            is_all_located: false,
            total: None,
            counting: None,
            counts: 0,
            is_doubted: false,
            prolonging: None,
        }
    }

    /// Has its first piece be just its last span, or the last that starts at a time. No other may be asked for.
    pub fn skip_to_last(&mut self, start: Option<u64>) {
        let (filter, end) = (self.search.filter.clone(), start.and_then(|start| start.checked_add(1)));
        let filter = Filter { start: start.unwrap_or(0), end, ..filter };
        (self.search, self.total) = (plain_search(Query::And(Vec::new()), filter, Order::Newest, 1), Some(1));
    }

    /// Becomes another stream of the same sequence number, which stays readable meanwhile.
    pub fn go_on_with(&mut self, next: Self) {
        *self = Self { prolonging: self.prolonging.take(), ..next };
    }

    /// Where the spans that it locates are.
    pub fn attempt(&self) -> &Arc<Attempt> {
        &self.attempt
    }

    pub fn is_all_located(&self) -> bool {
        self.is_all_located
    }

    /// Comes before each piece.
    pub fn resume(&self) -> Work {
        if self.given.last.is_some() {
            // The time that the client took over the last piece is not the cluster's.
            self.attempt.work.delivered();
        }
        self.attempt.work.clone()
    }

    /// Finds the next page of spans.
    pub async fn locate(&mut self) -> Outcome<Hits> {
        if self.is_doubted {
            self.check_rest().boxed().await?;
        }
        let (hits, limit) = self.attempt.fitting_page(self.search_from(self.located)).boxed().await?;
        self.located.add(hits.len(), hits.last().map(|(_, hit)| hit.key));
        self.is_all_located = hits.len() < limit;
        if self.is_all_located {
            (self.total, self.counting) = (Some(self.located.spans), None);
        }
        let may_grow = self.search.order == Order::Oldest && hits_memory(&hits) < PAGE_BYTES;
        self.search.limit = if may_grow { PAGE.min(2 * limit) } else { limit };
        Ok(hits)
    }

    /// Comes after each piece, which has so many spans up to a key.
    pub fn give(&mut self, (spans, last): (usize, Option<SpanKey>), has_more: bool) {
        self.given.add(spans, last);
        let Attempt { reading, work, snapshot: Snapshot { current, sequence, .. }, .. } = &*self.attempt;
        let prolong = || spawn(reading.views.clone().prolong(current.view.team, *sequence));
        self.prolonging = has_more.then(|| self.prolonging.take().unwrap_or_else(prolong));
        work.delivered();
        if let Some(counting) = self.counting.take_if(|counting| counting.is_finished()) {
            self.total = tokio::task::unconstrained(counting).now_or_never().and_then(|ended| ended.ok()?.ok());
        }
        if self.total.is_none() && self.counting.is_none() && self.counts < COUNTS {
            // By a later try, spans that were given out may have left.
            let from = if self.counts == 0 { Progress::default() } else { self.given };
            let (attempt, search, work) = (self.attempt.clone(), self.search_from(from), work.clone());
            let total = async move { Ok(from.spans + count(&attempt, search).await?) };
            self.counting = Some(spawn(async move { work.run(total).await }));
            self.counts += 1;
        }
    }

    /// Locates again what has not been given out.
    pub fn go_back(&mut self) {
        (self.located, self.is_all_located) = (self.given, false);
    }

    /// The same in a newer view, if the fault may only be that data has moved.
    pub async fn recover(&mut self, fault: Fault, replans: usize) -> Outcome<()> {
        self.go_back();
        let old = &*self.attempt;
        let mut newer = match self.given.last {
            None if !old.is_named => old.start_again(fault, replans).await?,
            _ => old.replan(fault, replans).await?,
        };
        if let Some(last) = self.given.last
            && !newer.has_all_from(old, if self.search.filter.notes.is_some() { 0 } else { last.start })
        {
            (newer.snapshot, self.is_doubted) = (newer.snapshot.reaching_back_to(old), true);
        }
        if self.given.last.is_none() {
            self.total = None;
        }
        // The seals of unsealed spans may have been merged with earlier ones.
        (self.search.filter.saved_after, newer.snapshot.numbers_batches) = (newer.saved_after, newer.saved_after > 0);
        self.attempt = Arc::new(newer);
        Ok(())
    }

    fn search_from(&self, progress: Progress) -> Search {
        Search { after: progress.last.or(self.search.after), ..self.search.clone() }
    }

    async fn check_rest(&mut self) -> Outcome<()> {
        if let Some(counting) = self.counting.take() {
            self.total = counting.await.ok().and_then(Outcome::ok);
        }
        let rest = count(&self.attempt, self.search_from(self.given)).await?;
        if self.total != Some(self.given.spans + rest) || self.attempt.may_have_others() {
            return Err(Fault::unavailable("a part of what was being read has been deleted or has expired"));
        }
        self.is_doubted = false;
        Ok(())
    }
}

fn spawn<T: Send + 'static>(task: impl Future<Output = T> + Send + 'static) -> AbortOnDropHandle<T> {
    AbortOnDropHandle::new(tokio::spawn(task))
}

/// How many matches come `after` the search's key. A count can be bounded only by starts, so those with the key's own are listed.
async fn count(attempt: &Attempt, mut search: Search) -> Outcome<u64> {
    let (whole, mut spans) = (search.filter.clone(), 0);
    let starting = |first: u64, last: u64| match whole.notes {
        Some(_) => Filter { notes: Some(first..=last), ..whole.clone() },
        None => Filter { start: first, end: last.checked_add(1), ..whole.clone() },
    };
    if let Some(SpanKey { start, .. }) = search.after {
        search.filter = starting(start, start);
        while search.after.is_some() {
            let (hits, limit) = attempt.fitting_page(search.clone()).boxed().await?;
            spans += hits.len() as u64;
            search.after = hits.last().filter(|_| hits.len() == limit).map(|(_, hit)| hit.key);
        }
        let last = *whole.starts().end();
        if start >= last {
            return Ok(spans);
        }
        search.filter = starting(start + 1, last);
    }
    Ok(spans + Plan::new(attempt, search).tally(None).boxed().await?.0)
}
