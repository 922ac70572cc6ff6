//! What a cursor remembers of the traces that its pages have listed, oldest first.
//!
//! A later page leaves out the traces that match before its cursor. Those matches are the first to expire, and their rows
//! are then dropped. So the cursor names the listed traces that go on past it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewrack_index::{Filter, Hit, Order, Search};
use tidewrack_spans::{
    TraceId,
    query::{Query, Traces},
};

use super::{plan::Plan, snapshot::Snapshot};
use crate::{Error, base::fault::Outcome};

/// A cursor names so many traces whatever the retention, and without asking whether they go on.
const FEW: usize = 24;
/// It names up to so many of those whose hits may expire while it lasts. That is half of a request's body.
const MOST: usize = 2_048;
/// How far a cutoff moves while a cursor lasts, at twice real time.
const REACH: u64 = 22 * 60 * 1_000_000_000;

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Listed {
    /// Listed traces that may have matches past the cursor, in order.
    open: Vec<TraceId>,
    /// Where the first hit of those started, or earlier.
    named: Option<u64>,
    /// Where the first hit started whose trace is open too, but found no room.
    unnamed: Option<u64>,
}

impl Listed {
    /// How many of the traces that a search finds in this snapshot may have been listed already.
    pub fn repeats(&self, snapshot: &Snapshot) -> Outcome<usize> {
        match snapshot.cutoff() {
            cutoff if self.unnamed.is_some_and(|start| start < cutoff) => Err(Error::CursorExpired.into()),
            0 => Ok(0),
            _ => Ok(self.open.len()),
        }
    }

    /// The same without its names, if they are many.
    pub fn shortened(&self) -> Option<Self> {
        (self.open.len() > FEW).then(|| Self { unnamed: self.named, ..Self::default() })
    }

    pub fn has(&self, hit: &Hit) -> bool {
        self.open.binary_search(&hit.key.trace).is_ok()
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
        let cutoff = snapshot.cutoff();
        self.named = self.named.filter(|_| !self.open.is_empty()).or(page.first().map(|hit| hit.key.start));
        for hit in page {
            let may_expire = cutoff > 0 && hit.key.start < cutoff.saturating_add(REACH);
            if self.open.len() >= if may_expire { MOST } else { FEW } {
                self.unnamed = Some(hit.key.start);
                break;
            }
            self.open.push(hit.key.trace);
        }
        self.open.sort_unstable();
        Ok(self)
    }
}
