//! Has a call count once though two spans record it. One of each pair is a *repeat*, and loses its `@call` fields.
//!
//! A search that names `@call` first finds out whether the traces that matter to it have any. Each source judges its own calls, and the
//! coordinator only those that meet another source's ([`across`]). The query then asks for the sources' repeats, with those corrections.
//!
//! | The search | The traces that matter |
//! |---|---|
//! | A page of spans that a repeat can only leave | Those of its hits |
//! | Any other | Those that may match, or all if they are many |
//!
//! See `journal/repeats.md`.

mod across;
mod by_reading;
mod rewriting;

use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use futures::FutureExt;
use tidewrack_index::{Breakdown, CallRecord, Filter, Grouping, Search, Values, verdicts};
use tidewrack_spans::{
    SpanKey, TraceId,
    query::{CallField, Fields, Pairing, Query, Sides, Traces},
};

pub use self::rewriting::is_of_call;
use self::rewriting::{in_traces, names_calls, not, only_loses, replaced, with_keys, without};
use super::{
    attempt::Attempt,
    keys::Matches,
    memory::{HIT_MEMORY, Room},
    scan::Keyed,
    wire::Hits,
};
use crate::{SearchRequest, base::fault::Outcome};

/// If more spans may match, their traces are not worth listing.
const MOST_LISTED: usize = 50_000;
/// The first page of spans that is read, and each later one.
const PAGES: (usize, usize) = (2_000, 8_000);
/// What a span adds to a query.
const SPAN_BYTES: usize = 48;

/// Some traces, which are sorted, or else all.
type Among = Option<Vec<TraceId>>;

fn query_of(among: &Among) -> Query {
    Query::And(among.iter().map(|traces| in_traces(traces.iter().copied())).collect())
}

/// What a request has found out about repeats.
pub struct Repeats<'a> {
    attempt: &'a Arc<Attempt>,
    /// The kinds of call that it asks about, and whether it has a `@call` field outside any `TRACE`.
    sides: Sides,
    is_of_matches: bool,
    /// The traces in which a source has a repeat of its own. `None` once they are too many to list.
    paired: Option<BTreeSet<TraceId>>,
    /// The spans that their sources alone judge wrongly, each with whether it is a repeat.
    corrected: BTreeMap<SpanKey, bool>,
    /// Those among the hits of a page.
    on_page: BTreeSet<SpanKey>,
    /// Whether a call may still count twice: two spans are in doubt, or there were more than could be judged or corrected.
    pub may_remain: bool,
    /// How many traces the query lists whose calls are being judged.
    traces: usize,
    /// How often the repeats stand in the query.
    uses: usize,
    room: Room<'a>,
}

impl<'a> Repeats<'a> {
    pub fn new(attempt: &'a Arc<Attempt>, request: &SearchRequest) -> Self {
        Self::of(attempt, &request.query, request.fields_beside_query().collect())
    }

    fn of(attempt: &'a Arc<Attempt>, query: &Query, fields: Vec<&Fields>) -> Self {
        let uses = Cell::new(1);
        without(query, &|| {
            uses.set(uses.get() + 1);
            Query::Or(Vec::new())
        });
        let named = Vec::from_iter(query.fields().iter().chain(&fields).filter_map(|it| it.base().call_field()));
        Repeats {
            attempt,
            sides: Sides {
                models: named.iter().any(|&it| it != CallField::Tool),
                tools: named.contains(&CallField::Tool),
            },
            is_of_matches: !named.is_empty()
                && (fields.into_iter().any(is_of_call) || names_calls(&query.within_spans())),
            paired: Some(BTreeSet::new()),
            corrected: BTreeMap::new(),
            on_page: BTreeSet::new(),
            may_remain: false,
            traces: 0,
            uses: uses.get(),
            room: attempt.room(),
        }
    }

    /// Finds those that lose some `@call` fields among a query's matches. Returns the query for the other matches too.
    pub async fn among(attempt: &'a Arc<Attempt>, query: Query, fields: Vec<&Fields>) -> Outcome<(Self, Query)> {
        let mut repeats = Self::of(attempt, &query, fields);
        if repeats.sides != Sides::default() {
            repeats.find_for(&Search::new(query.clone(), 0)).boxed().await?;
        }
        let others = if repeats.are_none() { query } else { Query::And(vec![query, not(repeats.query())]) };
        Ok((repeats, others))
    }

    /// Finds those that must be known before a search begins. Returns the search to make in its place, if there are any.
    pub async fn before(&mut self, search: &Search, request: &SearchRequest) -> Outcome<Option<Box<Search>>> {
        let is_page =
            !search.count && !search.by_trace && request.count_by == Default::default() && request.largest.is_none();
        let is_needed = names_calls(&search.query) && !(is_page && only_loses(&search.query));
        if !is_needed && !request.count_by.fields().into_iter().any(is_of_call) {
            return Ok(None);
        }
        self.find_for(search).boxed().await?;
        Ok((!self.are_none()).then(|| self.applied_to(search).into()))
    }

    async fn find_for(&mut self, search: &Search) -> Outcome<()> {
        let passing = |leaf: &Query, is_negated: bool| {
            let is_slow = leaf.may_read_all() && leaf.fields().iter().all(|it| it.note().is_none());
            // A repeat meets no condition on `@call` that its span does not.
            let narrows = !is_negated && names_calls(leaf);
            (is_slow && !narrows).then(|| if is_negated { Query::Or(Vec::new()) } else { Query::And(Vec::new()) })
        };
        let own = replaced(&search.query, false, &passing);
        let inner = search.query.trace_conditions().into_iter().flat_map(|condition| {
            let is_measured = condition.having().is_some_and(|having| having.fields().any(is_of_call));
            condition.queries().filter(move |it| is_measured || names_calls(it))
        });
        let inner = Vec::from_iter(inner.map(|it| replaced(it, false, &passing)));
        let Filter { start, end, trace, .. } = search.filter;
        // The calls that a `TRACE` asks about may be of any time.
        let filter = Filter { trace, ..if inner.is_empty() { self.around(start, end) } else { Filter::default() } };
        if !self.has_suspects(&None, &filter).await? {
            return Ok(());
        }
        let mut traces = self.traces_of(own.within_spans(), &search.filter).await?;
        if traces.is_none() && !self.is_of_matches {
            traces = self.traces_of(Query::Or(inner), &filter).await?;
        }
        self.find(traces, &filter).await
    }

    /// Judges the calls that some traces have in the times of a filter.
    async fn find(&mut self, among: Among, filter: &Filter) -> Outcome<()> {
        self.traces = among.as_ref().map_or(0, Vec::len);
        self.cover(0)?;
        if among.is_none() || self.traces > 0 {
            match tidewrack_format::current() {
                ..7 => self.find_by_reading(among, filter).boxed().await?,
                _ => self.find_across(&among, filter).boxed().await?,
            }
        }
        self.traces = 0;
        self.cover(0)
    }

    /// The traces of a query's matches, unless those are too many.
    async fn traces_of(&mut self, query: Query, filter: &Filter) -> Outcome<Among> {
        let Filter { start, end, trace, .. } = *filter;
        if query.leaves().next().is_none() && *filter == (Filter { start, end, trace, ..Filter::default() }) {
            return Ok(None);
        }
        let mut search = Box::new(Search { filter: filter.clone(), by_trace: true, ..Search::new(query, PAGES.0) });
        let (mut traces, most) = (BTreeSet::new(), self.attempt.room_for_part() / size_of::<TraceId>());
        if self.count(&search).await? > MOST_LISTED {
            return Ok(None);
        }
        loop {
            self.cover(search.limit * HIT_MEMORY + 64 * traces.len())?;
            let (hits, _) = self.read(&search, &[]).await?;
            traces.extend(hits.iter().map(|(_, hit)| hit.key.trace));
            if traces.len() > most || hits.len() < search.limit {
                return Ok((traces.len() <= most).then(|| traces.into_iter().collect()));
            }
            (search.after, search.limit) = (hits.last().map(|(_, hit)| hit.key), PAGES.1);
        }
    }

    /// Where the other spans of the calls in a range of time may start. A tool may ask its server at any time.
    fn around(&self, start: u64, end: Option<u64>) -> Filter {
        if self.sides.tools {
            return Filter::default();
        }
        let (start, end) =
            (start.saturating_sub(CallRecord::NEAR), end.and_then(|end| end.checked_add(CallRecord::NEAR)));
        Filter { start, end, ..Filter::default() }
    }

    async fn has_suspects(&self, among: &Among, filter: &Filter) -> Outcome<bool> {
        let query = Query::And(vec![query_of(among), CallRecord::suspects(self.sides)]);
        let (hits, _) = self.read(&Search { filter: filter.clone(), ..Search::new(query, 1) }, &[]).boxed().await?;
        Ok(!hits.is_empty())
    }

    async fn count(&self, search: &Search) -> Outcome<usize> {
        let (all, total) = (Search { after: None, by_trace: false, ..search.clone() }, Breakdown::default());
        let keyed = Keyed::new(self.attempt, &total);
        Ok(self.tally_among(Query::And(Vec::new()), &all, &total, &keyed).boxed().await? as usize)
    }

    /// The most records that leave room to read more.
    fn most_records(&self) -> usize {
        (self.room.most().saturating_sub(self.held()) / 2 / CallRecord::MEMORY).max(PAGES.0)
    }

    /// Judges some records, which are in order, and notes where their sources alone are wrong.
    async fn compare(&mut self, records: &[CallRecord]) {
        let most = self.most_bytes() / SPAN_BYTES;
        for (record, verdict) in records.iter().zip(verdicts(records).await) {
            self.may_remain |= verdict.is_in_doubt;
            if record.is_repeat_in_source {
                self.note_paired(record.trace);
            }
            if verdict.is_repeat != record.is_repeat_in_source {
                self.may_remain |= self.corrected.len() >= most;
                self.corrected.extend((self.corrected.len() < most).then_some((record.key(), verdict.is_repeat)));
            }
        }
    }

    fn note_paired(&mut self, trace: TraceId) {
        // The list only spares sources work.
        let most = (self.most_bytes() / 4 / size_of::<TraceId>()).min(PAGES.1);
        self.paired.iter_mut().for_each(|paired| _ = paired.insert(trace));
        self.paired.take_if(|paired| paired.len() > most);
    }

    /// What the query for the repeats may take.
    fn most_bytes(&self) -> usize {
        self.attempt.room_for_part() / self.uses
    }

    /// The bytes of its verdicts, and of the queries that list traces or spans.
    fn held(&self) -> usize {
        let (copies, listed) =
            (self.attempt.copies(), self.corrected.len() + self.paired.as_ref().map_or(0, BTreeSet::len));
        64 * self.on_page.len()
            + listed * SPAN_BYTES * (2 + self.uses * copies)
            + self.traces * size_of::<TraceId>() * copies
    }

    /// Covers what it holds, and so many bytes more.
    fn cover(&mut self, more: usize) -> Outcome<()> {
        self.room.cover(more + self.held())
    }

    /// A page, with its values in some fields.
    async fn read(&self, search: &Search, fields: &[Fields]) -> Outcome<(Hits, Vec<Values>)> {
        let matches = &Matches::new(self.attempt, search, false).boxed().await?;
        let read = move |attempt: Arc<Attempt>| async move {
            let hits = matches.page(&attempt).await?;
            attempt.values(fields, &hits).await.map(|values| (hits, values))
        };
        self.attempt.step(read).boxed().await
    }

    fn are_none(&self) -> bool {
        self.paired.as_ref().is_some_and(BTreeSet::is_empty) && self.corrected.is_empty()
    }

    /// A query for the repeats.
    fn query(&self) -> Query {
        let corrected = |is_repeat: bool| {
            let ids = self.corrected.iter().filter(move |(_, verdict)| **verdict == is_repeat).map(|(&id, _)| id);
            ids.clone().next().map(|_| with_keys(ids))
        };
        let among = self.paired.as_ref().map(|paired| Vec::from_iter(paired.iter().copied()));
        let own = among.as_ref().is_none_or(|among| !among.is_empty()).then(|| {
            let pairing =
                Pairing { sides: self.sides, from: self.attempt.cutoff(), among: among.clone().map(Arc::from) };
            let parts = [query_of(&among), Query::InTraces(Traces::Repeats(pairing.into()))];
            Query::And(parts.into_iter().chain(corrected(false).map(not)).collect())
        });
        match Vec::from_iter(own.into_iter().chain(corrected(true))) {
            mut only if only.len() == 1 => only.remove(0),
            either => Query::Or(either),
        }
    }

    /// The search in which no repeat meets a condition on `@call`.
    fn applied_to(&self, search: &Search) -> Search {
        let repeats = self.query();
        Search { query: without(&search.query, &|| repeats.clone()), ..search.clone() }
    }

    /// Judges a page that was found in a view. If that shows further repeats, it is found again without them.
    pub async fn settle(&mut self, view: &Arc<Attempt>, search: &Search, mut hits: Hits) -> Outcome<Hits> {
        let (is_mended, mut limit) =
            (names_calls(&search.query) && only_loses(&search.query) && !search.by_trace, search.limit);
        while self.sides != Sides::default() {
            let on_page = |found: &BTreeSet<_>| {
                hits.iter().take(search.limit).filter(|(_, hit)| found.contains(&hit.key)).count()
            };
            let known = on_page(&self.on_page);
            self.judge(&hits).boxed().await?;
            if on_page(&self.on_page) == known || !is_mended {
                break;
            }
            limit = (4 * limit).min(PAGES.1).max(search.limit);
            self.cover(limit * HIT_MEMORY)?;
            let further = Box::new(Search { limit, count: false, ..self.applied_to(search) });
            hits = async { Matches::new(view, &further, false).await?.page(view).await }.boxed().await?;
        }
        hits.truncate(search.limit);
        Ok(hits)
    }

    /// Finds the repeats among some hits.
    pub async fn judge(&mut self, hits: &Hits) -> Outcome<()> {
        let starts = || hits.iter().map(|(_, hit)| hit.key.start).filter(|_| self.sides != Sides::default());
        let Some((first, last)) = starts().min().zip(starts().max()) else { return Ok(()) };
        let traces = Some(BTreeSet::from_iter(hits.iter().map(|(_, hit)| hit.key.trace)).into_iter().collect());
        let around = self.around(first, Some(last));
        if self.has_suspects(&traces, &around).await? {
            self.find(traces, &around).await?;
        }
        if !self.are_none() {
            let query = Query::And(vec![with_keys(hits.iter().map(|(_, hit)| hit.key)), self.query()]);
            let filter = Filter { start: first, end: last.checked_add(1), ..Filter::default() };
            // In format 6 the query has all the spans that share an id.
            let search = Search { filter, ..Search::new(query, 2 * hits.len()) };
            self.cover(search.limit * HIT_MEMORY)?;
            let (repeats, _) = self.read(&search, &[]).await?;
            self.on_page.extend(repeats.iter().map(|(_, hit)| hit.key));
        }
        self.cover(hits.len() * HIT_MEMORY)
    }

    /// Takes the values of `@call` from the repeats on a page that has been settled.
    pub fn blank(&self, hits: &Hits, fields: &[Fields], values: &mut [Values]) {
        for (_, lists) in hits.iter().zip(values).filter(|((_, hit), _)| self.on_page.contains(&hit.key)) {
            lists.iter_mut().zip(fields).filter(|(_, fields)| is_of_call(fields)).for_each(|(list, _)| list.clear());
        }
    }

    /// Like [`Matches::tally`]. A repeat is still a span, so those are counted by themselves, with blanks in the place of `@call`.
    pub async fn tally(
        &self,
        matches: &Matches<'_>,
        search: &Search,
        asked: &Breakdown,
        into: &mut Keyed<'_>,
    ) -> Outcome<u64> {
        let blanked = Grouping::without_calls;
        if self.are_none() || asked.groups.keys().all(|grouping| blanked(grouping) == *grouping) {
            return Ok(matches.tally(asked, into).await?.0);
        }
        let total = self.tally_among(not(self.query()), search, asked, into).boxed().await?;
        let groups = asked.groups.iter().map(|(grouping, first)| (blanked(grouping), first.clone())).collect();
        let originals = BTreeMap::from_iter(asked.groups.keys().map(|grouping| (blanked(grouping), grouping)));
        into.groups = std::mem::take(&mut into.groups).into_iter().map(|(key, spill)| (blanked(&key), spill)).collect();
        let more = self.tally_among(self.query(), search, &Breakdown { groups, ..asked.clone() }, into).boxed().await?;
        let restored =
            std::mem::take(&mut into.groups).into_iter().map(|(key, spill)| (originals[&key].clone(), spill));
        into.groups = restored.collect();
        Ok(total + more)
    }

    async fn tally_among(&self, among: Query, search: &Search, asked: &Breakdown, into: &Keyed<'_>) -> Outcome<u64> {
        let search = Search { query: Query::And(vec![among, search.query.clone()]), ..search.clone() };
        Ok(Matches::new(self.attempt, &search, true).await?.tally(asked, into).await?.0)
    }
}
