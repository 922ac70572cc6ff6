//! What a cursor remembers of the traces that its pages have listed, oldest first.
//!
//! A later page leaves out the traces that match before its cursor. Those matches are the first to expire, and their rows
//! are then dropped. So the cursor names the listed traces that go on past it: a few itself, and the rest on [`Shelf`]s.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tidewrack_engine::Permit;
use tidewrack_index::{Filter, Hit, Order, Search};
use tidewrack_spans::{
    TraceId,
    query::{Query, Traces},
};
use tokio::time::timeout;

use super::{
    plan::Plan,
    shelves::{Ids, Shelf},
    snapshot::Snapshot,
};
use crate::{
    Error,
    base::{
        Context,
        fault::{Fault, Outcome},
    },
};

/// A cursor names so many traces itself, and without asking whether they go on.
const FEW: usize = 24;
/// It names up to so many while the bucket takes no shelf. That is half of a request's body.
const MOST: usize = 2_048;
/// How long a page waits for the bucket to take one.
const PATIENCE: Duration = Duration::from_secs(2);
/// Shelves are joined into ones of up to so many traces.
const JOINED: usize = 64 << 10;
const READ_AT_ONCE: usize = 16;

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Listed {
    /// Listed traces that may have matches past the cursor, in order.
    open: Vec<TraceId>,
    /// Where the first hit of those started, or earlier.
    named: Option<u64>,
    /// More of them, those of the earliest pages first.
    shelves: Vec<Shelf>,
    /// Where the first hit started whose trace is open too, but is named nowhere.
    unnamed: Option<u64>,
}

/// The listed traces that a search of one snapshot may find again.
pub struct Repeats<'a> {
    open: &'a [TraceId],
    shelved: Vec<Ids>,
    /// How many more hits than its page has a search should ask for at a time.
    pub spare: usize,
    _memory: Option<Permit>,
}

impl Repeats<'_> {
    pub fn has(&self, hit: &Hit) -> bool {
        self.open.binary_search(&hit.key.trace).is_ok() || self.shelved.iter().any(|ids| ids.has(&hit.key.trace))
    }
}

impl Listed {
    /// Reads only the shelves with a hit that has expired.
    pub async fn repeats(&self, snapshot: &Snapshot) -> Outcome<Repeats<'_>> {
        let has_expired = |start: u64| start < snapshot.cutoff();
        if self.unnamed.is_some_and(has_expired) {
            return Err(Error::CursorExpired.into());
        }
        let needed = Vec::from_iter(self.shelves.iter().copied().filter(|shelf| has_expired(shelf.first)));
        let traces: usize = needed.iter().map(|shelf| shelf.traces).sum();
        let _memory =
            if traces > MOST { Some(snapshot.work.reserve(traces * size_of::<TraceId>()).await?) } else { None };
        let reads = stream::iter(needed).map(|shelf| shelf.read(&snapshot.reading.cx));
        let shelved = reads.buffered(READ_AT_ONCE).boxed().try_collect().await?;
        let spare = MOST.min(traces + if self.named.is_some_and(has_expired) { self.open.len() } else { 0 });
        Ok(Repeats { open: &self.open, shelved, spare, _memory })
    }

    /// The same without the names that it has itself, if they are many.
    pub fn shortened(&self) -> Option<Self> {
        (self.open.len() > FEW).then(|| Self { unnamed: self.named, shelves: self.shelves.clone(), ..Self::default() })
    }

    /// What is listed after one more page.
    pub async fn after(mut self, snapshot: &Arc<Snapshot>, search: &Search, mut page: Vec<&Hit>) -> Outcome<Self> {
        let Some(last) = page.last().map(|hit| hit.key.start).filter(|_| self.unnamed.is_none()) else {
            return Ok(self);
        };
        if self.open.len() + page.len() > FEW {
            let mut traces = Vec::from_iter(self.open.iter().copied().chain(page.iter().map(|hit| hit.key.trace)));
            traces.sort_unstable();
            let among = Query::InTraces(Traces::Among(traces[..].into()));
            let search = &Search {
                filter: Filter { start: last, ..search.filter.clone() },
                order: Order::Oldest,
                by_trace: true,
                ..Search::new(Query::And(vec![among, search.query.within_spans()]), traces.len())
            };
            let going_on = move |snapshot: Arc<Snapshot>| async move {
                let hits = Plan::new(&snapshot, search.clone()).page().await?;
                Ok(Vec::from_iter(hits.iter().map(|(_, hit)| hit.key.trace)))
            };
            let mut going_on = snapshot.step(going_on).await?;
            going_on.sort_unstable();
            self.open.retain(|trace| going_on.binary_search(trace).is_ok());
            page.retain(|hit| going_on.binary_search(&hit.key.trace).is_ok());
        }
        self.named = self.named.filter(|_| !self.open.is_empty()).or(page.first().map(|hit| hit.key.start));
        self.open.extend(page.iter().map(|hit| hit.key.trace));
        self.open.sort_unstable();
        let Some(first) = self.named.filter(|_| self.open.len() > FEW) else { return Ok(self) };
        // Few cursors ever read a shelf, so a page is refused for want of one only if its cursor would not last.
        let shelved = timeout(PATIENCE, self.shelved(&snapshot.reading.cx, first).boxed()).await;
        Ok(match shelved {
            Ok(Ok(shelved)) => shelved,
            _ if self.open.len() <= MOST => self,
            _ if snapshot.current.view.settings.retention.is_some() => {
                return Err(Fault::unavailable("the bucket does not take the traces that this cursor must remember"));
            }
            _ => self.shortened().unwrap_or(self),
        })
    }

    /// The same with its own names on a shelf. That takes in the last ones unless they are much longer, so there are few.
    async fn shelved(&self, cx: &Context, mut first: u64) -> Outcome<Self> {
        let (mut shelves, mut traces) = (self.shelves.clone(), self.open.clone());
        let mut count = traces.len();
        let mut reads = Vec::new();
        while let Some(last) = shelves.pop_if(|last| last.traces <= 2 * count && last.traces + count <= JOINED) {
            (first, count) = (last.first, count + last.traces);
            reads.push(last.read(cx));
        }
        match futures::future::try_join_all(reads).await {
            Ok(joined) => traces.extend(joined.iter().flat_map(Ids::iter)),
            // The cursor has outlasted its promise, and goes on until it would need them.
            Err(Fault::Final(Error::CursorExpired)) => {
                return Ok(Self { shelves, unnamed: Some(first), ..Self::default() });
            }
            Err(fault) => return Err(fault),
        }
        traces.sort();
        shelves.push(Shelf::write(cx, &traces, first).await?);
        Ok(Self { shelves, ..Self::default() })
    }
}
