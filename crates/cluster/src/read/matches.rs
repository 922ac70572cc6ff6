//! The matches of any query. A trace may lie in many sources, so each `TRACE(...)` is first replaced by the traces that
//! satisfy it, all on one snapshot.
//!
//! 1. Each side, the conditions and the rest of the query, is asked for its first few traces. The first side that has no
//!    more than those is the rarest, and the others are then searched only among its traces.
//! 2. If all are common, a page is mostly found among the first traces of the rest.
//! 3. Otherwise the conditions are searched in full. If their traces don't fit in memory, that is done in parts, each for the
//!    next range of trace ids.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream, stream::FuturesUnordered};
use tidewrack_index::{Breakdown, Facets, Filter, Hit, Order, Search};
use tidewrack_spans::{
    TraceId,
    query::{Condition, Query, Traces},
};

use super::{
    best::Best,
    gathered::{Room, hits_memory},
    plan::Plan,
    snapshot::Snapshot,
};
use crate::base::fault::Outcome;

/// How many traces each side is asked for, in turn.
const FEW: [usize; 2] = [64, 4096];
/// How many conditions are searched at once.
const AT_ONCE: usize = 4;
/// All copies of a part's traces take at most so many pages of keys.
const COPIED: usize = 5;

type Hits = Vec<(u32, Hit)>;

pub enum Matches<'a> {
    /// One search of the sources finds them all.
    Whole(Plan<'a>),
    /// Only a page was wanted, and it has been found.
    Page(Hits),
    Parts(Box<Parts<'a>>),
}

/// A search that is answered for one range of traces after another.
pub struct Parts<'a> {
    snapshot: &'a Snapshot,
    search: Search,
    /// Mostly it is the only one.
    first: Part<'a>,
}

struct Part<'a> {
    /// It has the search's matches in the range, and no conditions.
    plan: Plan<'a>,
    /// Where the next range starts.
    next: Option<TraceId>,
    _room: Room<'a>,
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
    pub async fn new(snapshot: &'a Snapshot, search: &Search, is_counted: bool) -> Outcome<Self> {
        if search.query.trace_conditions().is_empty() {
            return Ok(Self::Whole(Plan::new(snapshot, search.clone())));
        }
        Box::pin(Self::across_spans(snapshot, search.clone(), is_counted)).await
    }

    async fn across_spans(snapshot: &'a Snapshot, mut search: Search, is_counted: bool) -> Outcome<Self> {
        // Spans of pages before the cursor matter only to counts, and to a trace's first match.
        let mut filter = search.filter.clone();
        match (search.after.filter(|_| !is_counted && !search.by_trace), search.order) {
            (Some(after), Order::Newest) => filter.end = after.start.checked_add(1),
            (Some(after), Order::Oldest) => filter.start = after.start,
            (None, _) => {}
        }
        let mut turn = 0;
        while let Some(&few) = FEW.get(turn).filter(|_| !search.query.trace_conditions().is_empty()) {
            let firsts = match snapshot.race(&search, &filter, few).await? {
                Race::Rest(firsts) => firsts,
                Race::Condition(condition, traces) => {
                    search.query = search.query.with_traces(&|other| (*other == condition).then(|| traces.clone()));
                    continue;
                }
            };
            if firsts.len() < few {
                return Parts::of(snapshot, search, Some(traces_of(&firsts))).await;
            }
            if !is_counted {
                let page = Parts::of(snapshot, search.clone(), Some(traces_of(&firsts))).await?.page().await?;
                // Any match of another trace comes after the last of the firsts.
                let is_before = |(_, hit): &(u32, Hit)| search.order.compare(&hit.key, &firsts[few - 1].1.key).is_le();
                if page.len() == search.limit && page.iter().all(is_before) {
                    return Ok(Self::Page(page));
                }
            }
            turn += 1;
        }
        Parts::of(snapshot, search, None).await
    }

    /// The page of hits, each with its source.
    pub async fn page(&self) -> Outcome<Hits> {
        match self {
            Self::Whole(plan) => plan.page().await,
            Self::Page(hits) => Ok(hits.clone()),
            Self::Parts(parts) => Box::pin(parts.page()).await,
        }
    }

    /// The number of matching spans, and their facets.
    pub async fn tally(&self, facets: Option<Breakdown>) -> Outcome<(u64, Facets)> {
        match self {
            Self::Whole(plan) => plan.tally(facets).await,
            Self::Page(_) => unreachable!("a search that is counted is never cut down to its page"),
            Self::Parts(parts) => Box::pin(parts.tally(facets)).await,
        }
    }
}

impl<'a> Parts<'a> {
    /// It looks only `among` some traces, if they are given.
    async fn of(snapshot: &'a Snapshot, search: Search, among: Option<Traces>) -> Outcome<Matches<'a>> {
        let narrowed =
            |query: &Query| Query::And(among.iter().cloned().map(Query::InTraces).chain([query.clone()]).collect());
        let search = Search { query: narrowed(&search.query.map_conditions(&narrowed)), ..search };
        let first = snapshot.part(&search, TraceId::default()).await?;
        Ok(Matches::Parts(Box::new(Parts { snapshot, search, first })))
    }

    async fn page(&self) -> Outcome<Hits> {
        let (mut best, mut next) = (Best::new(&self.search), self.first.next.filter(|_| self.search.limit > 0));
        let mut room = Room::new(&self.snapshot.reading.cx.engine, &self.snapshot.work, self.search.limit);
        best.add(self.first.plan.page().await?);
        while let Some(first) = next {
            room.cover(hits_memory(best.kept()))?;
            let part = self.snapshot.part(&self.search, first).await?;
            best.add(part.plan.page().await?);
            next = part.next;
        }
        Ok(best.into_hits())
    }

    async fn tally(&self, asked: Option<Breakdown>) -> Outcome<(u64, Facets)> {
        let ((mut total, mut facets), mut next) = (self.first.plan.tally(asked.clone()).await?, self.first.next);
        let mut room = Room::new(&self.snapshot.reading.cx.engine, &self.snapshot.work, 0);
        while let Some(first) = next {
            room.cover(facets.memory())?;
            let part = self.snapshot.part(&self.search, first).await?;
            let (spans, more) = part.plan.tally(asked.clone()).await?;
            facets.add(more);
            (total, next) = (total + spans, part.next);
        }
        Ok((total, facets))
    }
}

impl Snapshot {
    /// Asks the sides of a search for their first `few` traces, until one has fewer.
    async fn race(&self, search: &Search, filter: &Filter, few: usize) -> Outcome<Race> {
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
                    if condition.then.is_some() {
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

    /// Finds the traces of each of a search's conditions from `first` on, as far as they fit in memory.
    async fn part(&self, search: &Search, first: TraceId) -> Outcome<Part<'_>> {
        let conditions = search.query.trace_conditions();
        let (mut room, keys) = (Room::new(&self.reading.cx.engine, &self.work, 0), self.room_for_keys());
        // Each other node is sent a copy of the traces for its tails, and one for its segments.
        let copies = 1 + 2 * self.placement.roster.members.len().saturating_sub(1);
        let keys = keys.min(COPIED * keys / copies);
        let each = keys / conditions.len().max(1);
        let searches = Vec::from_iter(conditions.iter().map(|condition| self.satisfying(condition, first, each)));
        let (mut searches, mut found, mut next) = (stream::iter(searches).buffered(AT_ONCE).boxed(), Vec::new(), None);
        while let Some((traces, cut)) = searches.try_next().await? {
            found.push(Arc::<[TraceId]>::from(traces));
            room.cover(found.iter().map(|traces| copies * size_of_val(&traces[..])).sum())?;
            next = next.into_iter().chain(cut).min();
        }
        let known = |condition: &Condition| {
            Some(Traces::Among(found[conditions.iter().position(|&other| other == condition)?].clone()))
        };
        let mut query = search.query.with_traces(&known);
        if first != TraceId::default() || next.is_some() {
            query = Query::And(vec![Query::InTraces(Traces::Between(first, next)), query]);
        }
        Ok(Part { plan: Plan::new(self, Search { query, ..search.clone() }), next, _room: room })
    }
}

fn traces_of(hits: &[(u32, Hit)]) -> Traces {
    let mut traces = Vec::from_iter(hits.iter().map(|(_, hit)| hit.key.trace));
    traces.sort_unstable();
    Traces::Among(traces.into())
}
