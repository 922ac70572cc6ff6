//! The matches of any query. A trace may lie in many sources, so each `TRACE(...)` is first replaced by the traces that
//! satisfy it, all on one snapshot.
//!
//! 1. Each side, the conditions and the rest of the query, is asked for its first few traces. The first side that has no
//!    more than those is the rarest, and the others are then searched only among its traces.
//! 2. If all are common, a page is mostly found among the first traces of the rest.
//! 3. Otherwise the conditions are scanned in full, once each. If their traces don't fit in memory, the search is answered
//!    in parts, each for the next range of trace ids.
//!
//! Conditions on annotations are [replaced](super::notes) before all that, in much the same way.

use std::sync::Arc;

use futures::{
    FutureExt, StreamExt, TryStreamExt,
    stream::{self, FuturesUnordered},
};
use tidewrack_index::{Breakdown, Facets, Filter, Hit, Order, Search};
use tidewrack_spans::{
    TraceId,
    query::{Condition, Further, Query, Traces},
};

use super::notes::Noted;
use crate::{
    base::fault::Outcome,
    read::{
        attempt::Attempt,
        memory::{Best, Merged, Room, Spill, hits_memory},
        plan::{Early, Plan},
        scan::{Keyed, Scan},
        wire::Hits,
    },
};

/// How many traces each side is asked for, in turn.
pub const FEW: [usize; 2] = [64, 4096];
/// A trace among the first costs about as much as scanning so many stored spans, since all its matching rows are read.
const SPANS_FOR_TRACE: u64 = 200;
/// How many conditions are searched at once.
pub const AT_ONCE: usize = 4;
/// All copies of a part's traces take at most so many pages of keys.
const COPIED: usize = 2;
/// A part has at least so many traces, however many nodes get a copy.
const FEWEST_TRACES: usize = 4096;

pub enum Matches<'a> {
    /// One search of the sources finds them all.
    Whole(&'a Arc<Attempt>, &'a Search, Plan<'a>),
    /// Only a page was wanted, and it has been found.
    Page(Hits),
    Parts(Box<Parts<'a>>),
    Noted(Box<Noted<'a>>),
}

/// A search that is answered for one range of traces after another. Mostly there is only one.
pub struct Parts<'a> {
    attempt: &'a Arc<Attempt>,
    search: Search,
    /// The traces of each of its conditions.
    traces: Vec<Spill<'a, TraceId>>,
}

/// Goes through the parts.
struct Ranges<'a> {
    parts: &'a Parts<'a>,
    traces: Vec<Merged<'a, TraceId>>,
    /// Where the next one starts.
    next: Option<TraceId>,
    room: Room<'a>,
}

/// What the first traces of each side showed.
enum Race {
    /// A condition has only these.
    Condition(Condition, Traces),
    /// The first matches of the rest, one for each trace.
    Rest(Hits),
}

impl<'a> Matches<'a> {
    /// `is_counted` says whether [`Matches::tally`] will be called.
    pub async fn new(attempt: &'a Arc<Attempt>, search: &'a Search, is_counted: bool) -> Outcome<Self> {
        Self::resuming(attempt, search, is_counted, None).await
    }

    /// The same for a search whose page may have been started.
    pub async fn resuming(
        attempt: &'a Arc<Attempt>,
        search: &'a Search,
        is_counted: bool,
        early: Option<Early>,
    ) -> Outcome<Self> {
        if search.query.has_notes() {
            return Noted::matches(attempt, search, is_counted).boxed().await;
        }
        if search.query.trace_conditions().is_empty() {
            return Ok(Self::Whole(attempt, search, Plan::resuming(attempt, search.clone(), early)));
        }
        Self::across_spans(attempt, search.clone(), is_counted).boxed().await
    }

    async fn across_spans(attempt: &'a Arc<Attempt>, mut search: Search, is_counted: bool) -> Outcome<Self> {
        let (filter, mut turn) = (unread(&search, is_counted), 0);
        while let Some(&few) = FEW.get(turn).filter(|_| !search.query.trace_conditions().is_empty()) {
            if is_counted && turn > 0 && attempt.stored_spans() < SPANS_FOR_TRACE * few as u64 {
                break;
            }
            let firsts = match attempt.race(&search, &filter, few).await? {
                Race::Rest(firsts) => firsts,
                Race::Condition(condition, traces) => {
                    search.query = search.query.with_traces(&|other| (*other == condition).then(|| traces.clone()));
                    continue;
                }
            };
            if firsts.len() < few {
                return Parts::of(attempt, search, Some(traces_of(&firsts))).await;
            }
            if !is_counted {
                let page = Parts::of(attempt, search.clone(), Some(traces_of(&firsts))).await?.page(attempt).await?;
                if is_whole(&page, &search, &firsts) {
                    return Ok(Self::Page(page));
                }
            }
            turn += 1;
        }
        Parts::of(attempt, search, None).await
    }

    /// The page of hits, each with its source. All but [`Matches::Page`] may be given a later view than they were made in.
    pub async fn page(&self, attempt: &Arc<Attempt>) -> Outcome<Hits> {
        match self {
            Self::Whole(own, search, _) if search.by_trace || !Arc::ptr_eq(own, attempt) => {
                attempt.page((*search).clone()).boxed().await
            }
            Self::Whole(.., plan) => plan.page().await,
            Self::Page(hits) => Ok(hits.clone()),
            Self::Parts(parts) => parts.page(attempt).boxed().await,
            Self::Noted(noted) => noted.page(attempt).await,
        }
    }

    /// The number of matching spans, and those of their facets that don't go `into` the keyed counts.
    pub async fn tally(&self, asked: &Breakdown, into: &Keyed<'_>) -> Outcome<(u64, Facets)> {
        match self {
            Self::Whole(attempt, search, plan) => {
                Scan { attempt, search, into }.run_with_notes(Some(plan), asked).await
            }
            Self::Page(_) => unreachable!("a search that is counted is never cut down to its page"),
            Self::Parts(parts) => Box::pin(parts.tally(asked, into)).await,
            Self::Noted(noted) => noted.tally(asked, into).await,
        }
    }
}

impl<'a> Parts<'a> {
    /// It looks only `among` some traces, if they are given.
    async fn of(attempt: &'a Arc<Attempt>, search: Search, among: Option<Traces>) -> Outcome<Matches<'a>> {
        let narrowed =
            |query: &Query| Query::And(among.iter().cloned().map(Query::InTraces).chain([query.clone()]).collect());
        let search = Search { query: narrowed(&search.query), ..search };
        // Conditions on all traces may each take all the room for keys.
        let at_once = if among.is_some() { AT_ONCE } else { 2 };
        // The query keeps its conditions as they are. They are compared with each other, which their traces would make slow.
        let scan = async |condition: &Condition| attempt.satisfying(&condition.map(narrowed)).await;
        let scans = Vec::from_iter(search.query.trace_conditions().into_iter().map(scan));
        let traces = stream::iter(scans).buffered(at_once).boxed().try_collect().await?;
        Ok(Matches::Parts(Box::new(Parts { attempt, search, traces })))
    }

    async fn ranges(&self) -> Outcome<Ranges<'_>> {
        let (mut traces, room) = (Vec::new(), self.attempt.room());
        for spill in &self.traces {
            traces.push(spill.merged().await?);
        }
        Ok(Ranges { parts: self, traces, next: Some(TraceId::default()), room })
    }

    async fn page(&self, attempt: &Attempt) -> Outcome<Hits> {
        if self.search.limit == 0 {
            return Ok(Vec::new());
        }
        let (mut best, mut ranges) = (Best::new(&self.search), self.ranges().await?);
        let mut room = Room::new(&attempt.reading.cx.engine, &attempt.work, self.search.limit);
        while let Some(part) = ranges.next().await? {
            room.cover(hits_memory(best.kept()))?;
            best.add(attempt.page(part).await?);
        }
        Ok(best.into_hits())
    }

    async fn tally(&self, asked: &Breakdown, into: &Keyed<'_>) -> Outcome<(u64, Facets)> {
        let (mut total, mut facets, mut ranges) = (0, Facets::default(), self.ranges().await?);
        while let Some(search) = &ranges.next().await? {
            let (spans, more) = Scan { attempt: self.attempt, search, into }.run_with_notes(None, asked).await?;
            total += spans;
            facets.add(more);
        }
        Ok((total, facets))
    }
}

impl Ranges<'_> {
    /// The search for the matches in the next range, without conditions.
    async fn next(&mut self) -> Outcome<Option<Search>> {
        let (Parts { attempt, search, .. }, Some(first)) = (self.parts, self.next) else { return Ok(None) };
        let (copies, most) = (attempt.copies(), attempt.room_for_part() / size_of::<TraceId>());
        let (mut found, mut count) = (vec![Vec::new(); self.traces.len()], 0);
        loop {
            self.next = self.traces.iter().filter_map(Merged::peek).min().copied();
            let Some(least) = self.next.filter(|_| count < most) else { break };
            for (traces, found) in self.traces.iter_mut().zip(&mut found) {
                if traces.peek() == Some(&least) {
                    traces.next().await?;
                    found.push(least);
                    count += 1;
                }
            }
        }
        self.room.cover(copies * count * size_of::<TraceId>())?;
        let (conditions, found) = (search.query.trace_conditions(), Vec::from_iter(found.into_iter().map(Arc::from)));
        let known = |condition: &Condition| {
            Some(Traces::Among(Arc::clone(&found[conditions.iter().position(|&other| other == condition)?])))
        };
        let mut query = search.query.with_traces(&known);
        if first != TraceId::default() || self.next.is_some() {
            query = Query::And(vec![Query::InTraces(Traces::Between(first, self.next)), query]);
        }
        Ok(Some(Search { query, ..search.clone() }))
    }
}

impl Attempt {
    /// How often a part's traces are in memory. Each other node is sent a copy for its tails, and one for its segments.
    pub fn copies(&self) -> usize {
        1 + 2 * self.placement.roster.members.len().saturating_sub(1)
    }

    /// The bytes that one of those copies may take.
    pub fn room_for_part(&self) -> usize {
        (COPIED * self.room_for_keys() / self.copies()).max(FEWEST_TRACES * size_of::<TraceId>())
    }

    /// Asks the sides of a search for their first `few` traces, until one has fewer.
    async fn race(self: &Arc<Self>, search: &Search, filter: &Filter, few: usize) -> Outcome<Race> {
        let firsts = |side: Option<(Condition, Query)>| {
            let (condition, query, filter) = match side {
                Some((condition, query)) => (Some(condition), query, Filter::default()),
                None => (None, search.query.within_spans(), filter.clone()),
            };
            let search = Search { filter, order: search.order, by_trace: true, ..Search::new(query, few) };
            async move { Outcome::Ok((condition, Plan::new(self, search).page().await?)) }
        };
        let conditions = Some(search.query.trace_conditions()).filter(|conditions| conditions.len() <= AT_ONCE);
        let conditions = conditions.into_iter().flatten();
        let sides = conditions.flat_map(|it| it.queries().map(|query| Some((it.clone(), query.clone()))));
        let sides = Vec::from_iter(sides.chain([None])).into_iter();
        let (mut sides, mut rest) = (sides.map(firsts).collect::<FuturesUnordered<_>>(), Vec::new());
        while let Some(side) = sides.try_next().await? {
            match side {
                (Some(condition), hits) if hits.len() < few => {
                    drop(sides);
                    let mut traces = traces_of(&hits);
                    if condition.further != Further::Nothing {
                        traces = Box::pin(self.satisfying_among(&condition, traces)).await?;
                    }
                    return Ok(Race::Condition(condition, traces));
                }
                (Some(_), _) => {}
                (None, hits) if hits.len() < few => return Ok(Race::Rest(hits)),
                (None, hits) => rest = hits,
            }
        }
        Ok(Race::Rest(rest))
    }
}

/// A search's filter, without the pages before its cursor. Those matter only to counts, and to a trace's first match.
pub fn unread(search: &Search, is_counted: bool) -> Filter {
    let mut filter = search.filter.clone();
    match (search.after.filter(|_| !is_counted && !search.by_trace), search.order) {
        (Some(after), Order::Newest) => filter.end = after.start.checked_add(1),
        (Some(after), Order::Oldest) => filter.start = after.start,
        (None, _) => {}
    }
    filter
}

/// Whether the page of the traces that have the first possible matches is that of all. Any match of another comes after the last of those.
pub fn is_whole(page: &Hits, search: &Search, firsts: &Hits) -> bool {
    let is_before =
        |hit: &Hit| firsts.last().is_some_and(|(_, last)| search.order.compare(&hit.key, &last.key).is_le());
    page.len() == search.limit && page.iter().all(|(_, hit)| is_before(hit))
}

pub fn traces_of(hits: &[(u32, Hit)]) -> Traces {
    let mut traces = Vec::from_iter(hits.iter().map(|(_, hit)| hit.key.trace));
    traces.sort_unstable();
    Traces::Among(traces.into())
}
