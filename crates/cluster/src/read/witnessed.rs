//! What a cursor remembers of the traces that satisfy its `TRACE(...)` conditions.
//!
//! Every page finds those traces anew, but the spans that showed them to the first page may have expired since, and their rows
//! been dropped. So the cursor names the traces that owe their verdict to a span which may expire while it lasts.

use std::{borrow::Cow, collections::BTreeSet, sync::Arc, time::Duration};

use futures::FutureExt;
use serde::{Deserialize, Serialize};
use tidewrack_engine::Permit;
use tidewrack_index::{Filter, Order, Search};
use tidewrack_spans::{
    TraceId,
    query::{Condition, Query, Traces},
};
use tokio::time::timeout;

use super::{plan::Plan, shelves::Shelf, snapshot::Snapshot};
use crate::{Error, base::fault::Outcome};

const MINUTE: u64 = 60_000_000_000;
/// A page looks so far past the cutoff, once the cursor covers less than the second. A cutoff may move at twice real time.
const AHEAD: (u64, u64) = (25 * MINUTE, 20 * MINUTE);
/// A cursor names so many traces itself, or up to the second while the bucket takes no shelf.
const OWN: (usize, usize) = (24, 512);
/// Past so many, it looks less far ahead.
const MOST: usize = 64 << 10;
const AT_A_TIME: usize = 4_096;
/// How long a page waits for the bucket to take a shelf.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Witnessed {
    /// No verdict that it lacks rests on a span that starts before this. It is `None` before the first page.
    until: Option<u64>,
    /// No verdict that it has does.
    first: Option<u64>,
    /// How many of the traces belong to each condition, in turn.
    counts: Vec<usize>,
    own: Vec<TraceId>,
    /// Has the traces in place of `own`.
    shelf: Option<Shelf>,
}

impl Witnessed {
    /// The query that judges traces as the first page did, and the memory for it.
    pub async fn restore<'a>(
        &self,
        snapshot: &Snapshot,
        query: &'a Query,
    ) -> Outcome<(Cow<'a, Query>, Option<Permit>)> {
        let has_expired = |start: u64| start < snapshot.cutoff();
        if self.until.is_some_and(has_expired) {
            return Err(Error::CursorExpired.into());
        }
        if !self.first.is_some_and(has_expired) {
            return Ok((Cow::Borrowed(query), None));
        }
        // Each other node is sent copies.
        let copies = 2 * snapshot.placement.roster.members.len();
        let memory =
            snapshot.work.reserve(copies.min(32) * self.counts.iter().sum::<usize>() * size_of::<TraceId>()).await?;
        let (conditions, traces) = (query.trace_conditions(), self.traces(snapshot).await?);
        let known = |condition: &Condition| {
            let known = traces.get(conditions.iter().position(|&other| other == condition)?)?;
            (!known.is_empty()).then(|| Traces::Among(known[..].into()))
        };
        Ok((Cow::Owned(query.with_further_traces(&known)), Some(memory)))
    }

    async fn traces(&self, snapshot: &Snapshot) -> Outcome<Vec<Vec<TraceId>>> {
        let mut all = match self.shelf {
            Some(shelf) => Vec::from_iter(shelf.read(&snapshot.reading.cx).await?.iter()),
            None => self.own.clone(),
        }
        .into_iter();
        Ok(Vec::from_iter(self.counts.iter().map(|&count| Vec::from_iter(all.by_ref().take(count)))))
    }

    /// What the next page needs.
    pub async fn renewed(&self, snapshot: &Arc<Snapshot>, Search { query, filter, .. }: &Search) -> Outcome<Self> {
        let (conditions, cutoff) = (query.trace_conditions(), snapshot.cutoff());
        if conditions.is_empty() {
            return Ok(Self::default());
        }
        let (from, mut count) =
            (self.until.unwrap_or(0).max(cutoff).max(snapshot.first_start()), self.counts.iter().sum::<usize>());
        let unchanged = Self { until: Some(from), ..self.clone() };
        if snapshot.current.view.settings.retention.is_none() || from >= cutoff.saturating_add(AHEAD.1) || count >= MOST
        {
            return Ok(unchanged);
        }
        let _memory = snapshot.work.reserve(3 * MOST * size_of::<TraceId>()).await?;
        // Only the verdicts of traces that a page can list matter. Often those are few.
        let listable = snapshot.firsts(&query.within_spans(), filter.clone(), AT_A_TIME).await?;
        let among = listable.cut_at.is_none().then(|| Vec::from_iter(BTreeSet::from_iter(listable.traces)));
        let among = among.map(|traces| Query::InTraces(Traces::Among(traces.into())));
        let (mut until, mut first, mut news) = (cutoff.saturating_add(AHEAD.0), self.first, Vec::new());
        for condition in conditions {
            let mut found = Vec::new();
            for side in condition.queries() {
                let side = &Query::And(among.iter().chain([side]).cloned().collect());
                let filter = Filter { start: from, end: Some(until), ..Filter::default() };
                let firsts = snapshot.firsts(side, filter, MOST.saturating_sub(count + found.len()).max(1)).await?;
                first = first.into_iter().chain(firsts.start).min();
                until = firsts.cut_at.unwrap_or(until);
                found.extend(firsts.traces);
            }
            found.sort_unstable();
            found.dedup();
            if condition.then.is_some() && !found.is_empty() {
                let satisfying = snapshot.satisfying_among(condition, Traces::Among(found[..].into())).boxed().await?;
                found.retain(|trace| satisfying.contains(trace));
            }
            count += found.len();
            news.push(found);
        }
        if news.iter().all(Vec::is_empty) && self.shelf.is_none() {
            return Ok(Self { until: Some(until), ..unchanged });
        }
        // Few cursors ever read a shelf, so a page is not refused for want of one.
        let Ok(Ok(earlier)) = timeout(PATIENCE, self.traces(snapshot)).await else { return Ok(unchanged) };
        for (traces, earlier) in news.iter_mut().zip(earlier) {
            traces.extend(earlier);
            traces.sort_unstable();
            traces.dedup();
        }
        let counts = Vec::from_iter(news.iter().map(Vec::len));
        let all = Self { until: Some(until), first, counts, own: news.concat(), shelf: None };
        if all.own.len() <= OWN.0 {
            return Ok(all);
        }
        Ok(match timeout(PATIENCE, Shelf::write(&snapshot.reading.cx, &all.own, from)).await {
            Ok(Ok(shelf)) => Self { own: Vec::new(), shelf: Some(shelf), ..all },
            _ if all.own.len() <= OWN.1 => all,
            _ => unchanged,
        })
    }
}

/// The traces of a search's oldest matches.
#[derive(Default)]
struct Firsts {
    traces: Vec<TraceId>,
    /// Where the first match starts.
    start: Option<u64>,
    /// Where the matches of further traces may start, if there was no room for them.
    cut_at: Option<u64>,
}

impl Snapshot {
    /// None of its spans starts before this.
    fn first_start(&self) -> u64 {
        let view = &self.current.view;
        let extents = view.extents.values().map(|extent| extent.bounds());
        let all = view.segments.values().map(|sealed| sealed.bounds()).chain(extents);
        all.filter(|bounds| bounds.saved.0 <= self.sequence).map(|bounds| bounds.starts.0).min().unwrap_or(u64::MAX)
    }

    async fn firsts(self: &Arc<Self>, query: &Query, filter: Filter, most: usize) -> Outcome<Firsts> {
        let mut search = Search { filter, order: Order::Oldest, by_trace: true, ..Search::new(query.clone(), 0) };
        let mut firsts = Firsts::default();
        while firsts.traces.len() < most {
            search.limit = AT_A_TIME.min(most - firsts.traces.len());
            let asked = &search;
            let page = move |snapshot: Arc<Self>| async move {
                let hits = Plan::new(&snapshot, asked.clone()).page().await?;
                Ok(Vec::from_iter(hits.iter().map(|(_, hit)| hit.key)))
            };
            let keys = self.step(page).boxed().await?;
            firsts.start = firsts.start.or(keys.first().map(|key| key.start));
            firsts.traces.extend(keys.iter().map(|key| key.trace));
            search.after = keys.last().copied().filter(|_| keys.len() == search.limit);
            if search.after.is_none() {
                break;
            }
        }
        Ok(Firsts { cut_at: search.after.map(|key| key.start), ..firsts })
    }
}
