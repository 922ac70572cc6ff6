//! Has a call count once though two spans record it. No source can tell that, since the two may lie in different ones.
//!
//! A search that names `@call` therefore reads the calls around the spans that may be such, and finds the [`pairs`]. One of each is a
//! *repeat*, and loses its `@call` fields. Sources are told only by the query, in terms that every release knows.
//!
//! | The search | The spans that are judged |
//! |---|---|
//! | A page of spans that a repeat can only leave | Its hits |
//! | Any other | The newest [`SUSPECTS`] that may match, and then the other calls that may, up to [`MOST_JUDGED`]. If there are more, only for as long as they have pairs |
//!
//! See `journal/bugs/bug-358-calls-recorded-twice.md`.

mod alone;
mod pairs;

use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    sync::{Arc, LazyLock},
};

use futures::FutureExt;
use tidewrack_index::{Breakdown, Dimension, Filter, Grouping, Scalar, Search, Values};
use tidewrack_spans::{
    SpanId, SpanKey, TraceId,
    query::{CallField, Condition, Fields, Query, Traces},
};

use self::pairs::{NEAR, Record, Verdict};
use super::{
    attempt::Attempt,
    keys::Matches,
    memory::{HIT_MEMORY, Room},
    scan::Keyed,
    wire::Hits,
};
use crate::{SearchRequest, base::fault::Outcome};

/// The most matches that a count judges, and the most spans that are compared at once.
const MOST_JUDGED: usize = 50_000;
/// The most spans that are read around those of a page or a count.
const MOST_READ: usize = 500_000;
/// Tools are read by their names if they have at most so many.
const MOST_NAMES: usize = 32;
/// The first page of spans that is read for that, and each later one.
const PAGES: (usize, usize) = (2_000, 8_000);
/// What a repeat adds to a query.
const REPEAT_BYTES: usize = 40;

/// The inner span of ADK's first schema, and the only one of its second with the stable conventions.
const ADK: &str = "@name:generate_content @gcp.vertex.agent.event_id:* @gen_ai.system:* NOT @gen_ai.provider.name:*";
/// Further suspects for models: the kinds of spans that record a client's requests without an id. Many teams have no other calls, and
/// then no pairs unless those are nested.
static REQUESTS: LazyLock<[String; 4]> = LazyLock::new(|| {
    let any = |names: &[&str], sign: &str| {
        Vec::from_iter(names.iter().map(|name| format!("@name{sign}\"{name}\""))).join(" OR ")
    };
    let [openai, others, embeddings] = pairs::REQUESTS;
    // The index settles a phrase, where an equality reads each span. But `Response` is a word of many names.
    [any(openai, ":="), any(others, ":"), any(embeddings, ":"), format!("@rpc.service:\"{}\"", pairs::BEDROCK)]
});
/// So many of the newest of them are looked at for that.
const NESTING_SAMPLE: usize = 64;
/// One span of each pair matches one of these: for models, and for tools. An SDK that records twice does so for each call, so the
/// newest spans of a kind show it. Those that are known for it stand apart, or others could crowd them out.
const SUSPECTS: [&[&str]; 2] = [
    &[
        ADK,
        "@name:anthropic_messages",
        "@name:openai_response",
        "@gen_ai.operation.name:* (@name:embeddings OR @name:rerank)",
        "@gen_ai.response.id:*",
    ],
    &["@mcp.method.name:tools_call"],
];
/// Both match this, and so do the spans between them.
const RELATIVES: [&str; 2] = ["@call.model:* OR @call.output_tokens:*", "@call.tool:* OR @mcp.method.name:tools_call"];
const BETWEEN_TOOLS: &str = "@mcp.method.name:tools_call NOT @call.tool:*";

fn any_of<'a>(queries: impl IntoIterator<Item = &'a str>) -> Query {
    let parsed = |text| Query::parse(text).expect("the query is valid").with_mixed_fields();
    Query::Or(queries.into_iter().map(parsed).collect())
}

fn not(query: Query) -> Query {
    Query::Not(Box::new(query))
}

pub fn is_of_call(fields: &Fields) -> bool {
    fields.base().call_field().is_some()
}

fn names_calls(query: &Query) -> bool {
    query.fields().into_iter().any(is_of_call)
}

/// The query with each leaf changed, those in a `TRACE` too. `by` is told whether the leaf is negated.
fn replaced(query: &Query, is_negated: bool, by: &impl Fn(&Query, bool) -> Option<Query>) -> Query {
    let inner = |part: &Query| replaced(part, is_negated, by);
    match query {
        Query::Not(part) => not(replaced(part, !is_negated, by)),
        Query::And(parts) => Query::And(parts.iter().map(inner).collect()),
        Query::Or(parts) => Query::Or(parts.iter().map(inner).collect()),
        Query::Trace(condition) => Query::Trace(Box::new(condition.map(&inner))),
        leaf => by(leaf, is_negated).unwrap_or_else(|| leaf.clone()),
    }
}

/// Whether the only effect of a repeat is that it may no longer match.
fn only_loses(query: &Query) -> bool {
    match query {
        Query::And(parts) | Query::Or(parts) => parts.iter().all(only_loses),
        Query::Not(_) | Query::Trace(_) => !names_calls(query),
        _ => true,
    }
}

/// Whether only a span with `@call` fields can match.
fn needs_call(query: &Query) -> bool {
    match query {
        Query::And(parts) => parts.iter().any(needs_call),
        Query::Or(parts) => parts.iter().all(needs_call),
        Query::Not(_) | Query::Trace(_) => false,
        leaf => names_calls(leaf),
    }
}

/// The query in which no repeat meets a condition on `@call`. Their list is long, so it stands there as seldom as it can.
fn without(query: &Query, repeats: &impl Fn() -> Query) -> Query {
    let inner = |part: &Query| without(part, repeats);
    let conditions = query.fields().into_iter().filter(|it| is_of_call(it)).count();
    let is_of_span = !query.trace_conditions().into_iter().flat_map(Condition::queries).any(names_calls);
    let of_others = || Query::And(vec![query.clone(), not(repeats())]);
    match query {
        _ if conditions == 0 => query.clone(),
        _ if is_of_span && needs_call(query) => of_others(),
        Query::Not(part) => not(inner(part)),
        Query::Trace(condition) => Query::Trace(Box::new(condition.map(&inner))),
        Query::And(parts) | Query::Or(parts) if is_of_span && parts.iter().filter(|it| names_calls(it)).count() > 1 => {
            let blank = replaced(query, false, &|leaf, _| names_calls(leaf).then(|| Query::Or(Vec::new())));
            Query::Or(vec![of_others(), Query::And(vec![repeats(), blank])])
        }
        Query::And(parts) => Query::And(parts.iter().map(inner).collect()),
        Query::Or(parts) => Query::Or(parts.iter().map(inner).collect()),
        _ => of_others(),
    }
}

fn id(key: &SpanKey) -> (TraceId, SpanId) {
    (key.trace, key.span)
}

fn starts(keys: &[SpanKey]) -> Option<RangeInclusive<u64>> {
    Some(keys.iter().map(|key| key.start).min()?..=keys.iter().map(|key| key.start).max()?)
}

/// A query for the spans with some ids.
fn with_ids(ids: impl Iterator<Item = (TraceId, SpanId)> + Clone) -> Query {
    // Only a set of traces can rule segments out.
    let traces = in_traces(ids.clone().map(|(trace, _)| trace));
    Query::And(vec![traces, Query::InTraces(Traces::Spans(BTreeSet::from_iter(ids).into_iter().collect()))])
}

fn in_traces(traces: impl IntoIterator<Item = TraceId>) -> Query {
    Query::InTraces(Traces::Among(BTreeSet::from_iter(traces).into_iter().collect()))
}

/// What a request has found out about repeats.
pub struct Repeats<'a> {
    attempt: &'a Arc<Attempt>,
    /// Those indexes of [`SUSPECTS`] and [`RELATIVES`] that it asks about.
    sides: BTreeSet<usize>,
    /// Each with whether it is one of a pair.
    judged: BTreeMap<(TraceId, SpanId), bool>,
    found: BTreeSet<(TraceId, SpanId)>,
    /// Whether a call may still count twice: two spans are in doubt, or there were more spans than could be judged.
    pub may_remain: bool,
    /// How many hits have been judged, and how many spans were read for that.
    hits: usize,
    records: usize,
    /// How many traces the query lists whose matches are being judged.
    traces: usize,
    /// How often the repeats stand in the query.
    uses: usize,
    room: Room<'a>,
}

impl<'a> Repeats<'a> {
    pub fn new(attempt: &'a Arc<Attempt>, request: &SearchRequest) -> Self {
        Self::of(attempt, &request.query, request.fields.iter().chain(request.count_by.fields()).collect())
    }

    fn of(attempt: &'a Arc<Attempt>, query: &Query, fields: Vec<&Fields>) -> Self {
        let uses = Cell::new(1);
        without(query, &|| {
            uses.set(uses.get() + 1);
            Query::Or(Vec::new())
        });
        let named = query.fields().into_iter().chain(fields);
        let sides = named.filter_map(|it| Some(usize::from(it.base().call_field()? == CallField::Tool))).collect();
        let room = attempt.room();
        let (judged, found, may_remain, hits, records) = Default::default();
        Repeats { attempt, sides, judged, found, may_remain, hits, records, traces: 0, uses: uses.get(), room }
    }

    /// Finds those that lose some `@call` fields among a query's matches. Returns the query for the other matches too.
    pub async fn among(attempt: &'a Arc<Attempt>, query: Query, fields: Vec<&Fields>) -> Outcome<(Self, Query)> {
        let mut repeats = Self::of(attempt, &query, fields);
        if !repeats.sides.is_empty() {
            repeats.find_for(&Search::new(query.clone(), 0)).boxed().await?;
        }
        let others = if repeats.found.is_empty() { query } else { Query::And(vec![query, not(repeats.query())]) };
        Ok((repeats, others))
    }

    /// Finds those that must be known before a search begins. Returns the search to make in its place, if there are any.
    pub async fn before(&mut self, search: &Search, request: &SearchRequest) -> Outcome<Option<Box<Search>>> {
        let is_page = !search.count && !search.by_trace && request.count_by == Default::default();
        let is_needed = names_calls(&search.query) && !(is_page && only_loses(&search.query));
        if !is_needed && !request.count_by.fields().into_iter().any(is_of_call) {
            return Ok(None);
        }
        self.find_for(search).boxed().await?;
        Ok((!self.found.is_empty()).then(|| self.applied_to(search).into()))
    }

    async fn find_for(&mut self, search: &Search) -> Outcome<()> {
        let passing = |leaf: &Query, is_negated: bool| {
            let is_slow = leaf.may_read_all() && leaf.fields().iter().all(|it| it.note().is_none());
            // A repeat meets no condition on `@call` that its span does not.
            let narrows = !is_negated && names_calls(leaf);
            (is_slow && !narrows).then(|| if is_negated { Query::Or(Vec::new()) } else { Query::And(Vec::new()) })
        };
        let own = replaced(&search.query, false, &passing);
        // The suspect of a pair may be the span that does not match.
        let Filter { start, end, trace, .. } = search.filter;
        if self.has_suspects(Query::And(Vec::new()), &Filter { trace, ..self.around(start, end) }).await? {
            self.find_among(&own, &search.filter).await?;
        }
        let inner = search.query.trace_conditions().into_iter().flat_map(Condition::queries);
        let inner = Vec::from_iter(inner.filter(|it| names_calls(it)).map(|it| replaced(it, false, &passing)));
        let always = Filter { trace, ..Filter::default() };
        if !inner.is_empty() && self.has_suspects(Query::And(Vec::new()), &always).await? {
            // The calls that a `TRACE` asks about may be of any time, but only those in the matches' traces matter.
            let traces = self.traces_of(own.within_spans(), &search.filter).await?;
            let are_known = traces.is_some();
            let query = Query::And(traces.into_iter().chain([Query::Or(inner)]).collect());
            let meanwhile = Filter { start, end, ..always.clone() };
            if !are_known && meanwhile != always {
                self.find_among(&query, &meanwhile).await?;
            }
            self.find_among(&query, &always).await?;
        }
        self.traces = 0;
        self.cover(0)
    }

    async fn find_among(&mut self, query: &Query, filter: &Filter) -> Outcome<()> {
        let mut kinds = Vec::from_iter(self.requests());
        kinds.extend(self.suspects());
        kinds.extend(self.sides.iter().map(|&side| RELATIVES[side]));
        for kind in kinds {
            let query = Query::And(vec![any_of([kind]), query.clone()]);
            let is_whole = self.walk(Search { filter: filter.clone(), ..Search::new(query, PAGES.0) }).boxed().await?;
            self.may_remain |= !is_whole;
        }
        Ok(())
    }

    /// A query for the traces of another's matches, unless those are too many.
    async fn traces_of(&mut self, query: Query, filter: &Filter) -> Outcome<Option<Query>> {
        let mut search = Box::new(Search { filter: filter.clone(), by_trace: true, ..Search::new(query, PAGES.0) });
        let (mut traces, most) = (BTreeSet::new(), self.attempt.room_for_part() / size_of::<TraceId>());
        loop {
            self.cover(search.limit * HIT_MEMORY + 64 * traces.len())?;
            let (hits, _) = self.read(&search, &[]).await?;
            traces.extend(hits.iter().map(|(_, hit)| hit.key.trace));
            let is_last = hits.len() < search.limit;
            if traces.len() > most || !is_last && search.after.is_none() && self.count(&search).await? > MOST_JUDGED {
                return Ok(None);
            }
            if is_last {
                self.traces = traces.len();
                return Ok(Some(in_traces(traces)));
            }
            (search.after, search.limit) = (hits.last().map(|(_, hit)| hit.key), PAGES.1);
        }
    }

    /// Where the other spans of the calls in a range of time may start. A tool may ask its server at any time.
    fn around(&self, start: u64, end: Option<u64>) -> Filter {
        if self.sides.contains(&1) {
            return Filter::default();
        }
        Filter {
            start: start.saturating_sub(NEAR),
            end: end.and_then(|end| end.checked_add(NEAR)),
            ..Filter::default()
        }
    }

    fn suspects(&self) -> Vec<&'static str> {
        self.sides.iter().flat_map(|&side| SUSPECTS[side]).copied().collect()
    }

    fn requests(&self) -> impl Iterator<Item = &'static str> + use<> {
        self.sides.contains(&0).then_some(&*REQUESTS).into_iter().flatten().map(String::as_str)
    }

    /// A query for the calls of the kinds that it asks about.
    fn of_sides(&self) -> Query {
        any_of(self.sides.iter().map(|&side| RELATIVES[side]))
    }

    async fn has_suspects(&self, among: Query, filter: &Filter) -> Outcome<bool> {
        let newest = |kind: Query, limit| {
            let search = Search { filter: filter.clone(), ..Search::new(Query::And(vec![among.clone(), kind]), limit) };
            async move { Outcome::Ok(self.read(&search, &[]).await?.0) }.boxed()
        };
        let (suspects, requests) = (any_of(self.suspects()), any_of(self.requests()));
        if newest(Query::Or(vec![suspects.clone(), requests.clone()]), 1).await?.is_empty() {
            return Ok(false);
        }
        let others = Query::And(vec![any_of([RELATIVES[0]]), not(requests.clone())]);
        if !newest(suspects, 1).await?.is_empty() || !newest(others, 1).await?.is_empty() {
            return Ok(true);
        }
        let sample = newest(requests, NESTING_SAMPLE).await?;
        let ids = BTreeSet::from_iter(sample.iter().map(|(_, hit)| id(&hit.key)));
        Ok(sample.iter().any(|(_, hit)| hit.parent.is_some_and(|parent| ids.contains(&(hit.key.trace, parent)))))
    }

    /// Judges a search's pages: all of them, or if they are too many, until one has no pair. Returns false if it has met a pair, and had to stop.
    async fn walk(&mut self, mut search: Search) -> Outcome<bool> {
        let mut are_few = false;
        loop {
            self.cover(search.limit * HIT_MEMORY)?;
            let (hits, _) = self.read(&search, &[]).await?;
            if !self.judge(&hits).await? {
                return Ok(false);
            }
            let has_pairs = hits.iter().any(|(_, hit)| self.judged.get(&id(&hit.key)) == Some(&true));
            if hits.len() < search.limit {
                return Ok(true);
            }
            if !has_pairs && !are_few {
                are_few = self.count(&search).await? <= MOST_JUDGED;
                if !are_few {
                    // Each earlier page has had pairs.
                    return Ok(search.after.is_none());
                }
            }
            if self.hits > MOST_JUDGED && !are_few {
                return Ok(false);
            }
            (search.after, search.limit) = (hits.last().map(|(_, hit)| hit.key), PAGES.1);
        }
    }

    async fn count(&self, search: &Search) -> Outcome<usize> {
        let (all, total) = (Search { after: None, by_trace: false, ..search.clone() }, Breakdown::default());
        let keyed = Keyed::new(self.attempt, &total);
        Ok(self.tally_among(Query::And(Vec::new()), &all, &total, &keyed).boxed().await? as usize)
    }

    /// Finds the repeats among some hits, for as many at a time as there is room for the calls around them. Returns false if those
    /// were too many.
    async fn judge(&mut self, hits: &Hits) -> Outcome<bool> {
        let mut new =
            Vec::from_iter(hits.iter().map(|(_, hit)| hit.key).filter(|key| !self.judged.contains_key(&id(key))));
        new.sort_unstable_by_key(|key| (key.trace, key.start));
        let has_tools = self.sides.contains(&1);
        let (mut parts, mut is_whole, mut is_first) = (vec![new], true, true);
        while let Some(keys) = parts.pop() {
            let Some(mut search) = self.relatives(&keys).await? else { continue };
            if self.records > MOST_READ {
                return Ok(false);
            }
            let mut records = Vec::new();
            let mut is_read = self.read_on(&mut search, &mut records, hits.len()).await?;
            let mut total = if is_read { 0 } else { self.count(&search).await? };
            let most = self.most_records(hits.len());
            if std::mem::take(&mut is_first) && total > most {
                drop(records);
                parts.push(self.rule_out(&keys, hits.len(), total).boxed().await?);
                continue;
            }
            if total > most
                && let Some(named) = self.with_tools_of(&keys).await?
            {
                (search.query, search.after) = (Query::And(vec![search.query, named]), None);
                records.clear();
                total = self.count(&search).await?;
            }
            let groups = Vec::from_iter(
                keys.chunk_by(|a, b| a.trace == b.trace && (has_tools || a.start / NEAR == b.start / NEAR)),
            );
            if total > most && groups.len() > 1 {
                parts.extend(groups.chunks(groups.len().div_ceil(total.div_ceil(most / 2))).map(<[_]>::concat));
                continue;
            }
            is_read = is_read || self.read_all(&mut search, &mut records, hits.len()).await?;
            is_whole &= self.compare(&keys, records).await && is_read;
        }
        self.cover(hits.len() * HIT_MEMORY).map(|()| is_whole)
    }

    /// A search for the calls around some spans, if there may be pairs among them.
    async fn relatives(&self, keys: &[SpanKey]) -> Outcome<Option<Box<Search>>> {
        let Some(starts) = starts(keys) else { return Ok(None) };
        let filter = self.around(*starts.start(), Some(*starts.end()));
        let traces = in_traces(keys.iter().map(|key| key.trace));
        if !self.has_suspects(traces.clone(), &filter).await? {
            return Ok(None);
        }
        let query = Query::And(vec![traces, self.of_sides()]);
        Ok(Some(Box::new(Search { filter, ..Search::new(query, (8 * keys.len()).clamp(256, PAGES.1)) })))
    }

    /// A query that leaves out the tools that none of some spans ran, if their names are few and plain.
    async fn with_tools_of(&self, keys: &[SpanKey]) -> Outcome<Option<Query>> {
        if !self.sides.contains(&1) {
            return Ok(None);
        }
        let search = Search::new(with_ids(keys.iter().map(id)), keys.len() + 1);
        let (hits, values) = self.read(&search, &[Fields::unquoted("call.tool")]).await?;
        let is_plain =
            |name: &str| name.len() < 128 && name.chars().all(|it| it.is_alphanumeric() || "_-./: ".contains(it));
        let condition = |value: &Scalar| match value {
            Scalar::Text(name) if is_plain(name) && !name.is_empty() => Some(format!("@call.tool:=\"{name}\"")),
            _ => None,
        };
        let named: Option<BTreeSet<_>> = values.iter().flatten().flatten().map(condition).collect();
        let others = [BETWEEN_TOOLS].into_iter().chain(self.sides.contains(&0).then_some(RELATIVES[0]));
        let named = named.filter(|named| named.len() <= MOST_NAMES && hits.len() < search.limit);
        Ok(named.map(|named| any_of(named.iter().map(String::as_str).chain(others))))
    }

    /// The most records that leave room to read a further page, beside so many hits.
    fn most_records(&self, hits: usize) -> usize {
        let taken = self.held() + (hits + PAGES.1) * HIT_MEMORY + PAGES.1 * Record::MEMORY;
        (self.room.most().saturating_sub(taken) / Record::MEMORY).clamp(PAGES.0, MOST_JUDGED)
    }

    /// Reads a search's next page into records, beside so many hits. Returns whether it was the last.
    async fn read_on(&mut self, search: &mut Search, records: &mut Vec<Record>, hits: usize) -> Outcome<bool> {
        self.cover((hits + search.limit) * HIT_MEMORY + (records.len() + search.limit) * Record::MEMORY)?;
        let (page, values) = self.read(search, &*pairs::FIELDS).await?;
        records.extend(page.iter().zip(&values).map(|((_, hit), values)| Record::new(hit, values)));
        self.records += page.len();
        let is_last = page.len() < search.limit;
        (search.after, search.limit) = (page.last().map(|(_, hit)| hit.key), PAGES.1);
        Ok(is_last)
    }

    /// Reads on for as long as there is room. Returns whether that was all.
    async fn read_all(&mut self, search: &mut Search, records: &mut Vec<Record>, hits: usize) -> Outcome<bool> {
        while records.len() <= self.most_records(hits) {
            if self.read_on(search, records, hits).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Notes the verdicts on some hits. Returns false if they have more repeats than a query can list.
    async fn compare(&mut self, keys: &[SpanKey], mut records: Vec<Record>) -> bool {
        let (most, starts) = (self.attempt.room_for_part() / REPEAT_BYTES / self.uses, starts(keys));
        let (hits, verdicts) = (BTreeSet::from_iter(keys.iter().map(id)), pairs::verdicts(&mut records).await);
        // Those on the other calls are kept while there is room, since later pages may have them.
        let repeats = verdicts.iter().filter(|it| it.original.is_some()).count();
        let keeps_all = self.judged.len() + records.len() <= MOST_JUDGED && self.found.len() + repeats <= most / 2;
        let mut is_whole = true;
        for (record, Verdict { original, is_in_doubt, .. }) in records.iter().zip(verdicts) {
            let (own, original) = (id(&record.key), original.map(|at| id(&records[at].key)));
            let is_hit = hits.contains(&own);
            (self.hits, self.may_remain) = (self.hits + usize::from(is_hit), self.may_remain || is_in_doubt);
            match original {
                Some(original) if is_hit || keeps_all || hits.contains(&original) => {
                    self.judged.insert(own, true);
                    // Its original may be a repeat of a third, and is then still to be judged.
                    self.judged.extend((keeps_all || hits.contains(&original)).then_some((original, true)));
                    is_whole &= self.found.len() < most;
                    self.found.extend((self.found.len() < most).then_some(own));
                }
                // The other span of one at the edge may not have been read.
                None if is_hit || keeps_all && starts.as_ref().is_some_and(|it| it.contains(&record.key.start)) => {
                    self.judged.entry(own).or_default();
                }
                _ => {}
            }
        }
        is_whole
    }

    /// The bytes of its verdicts, and of the queries that list the repeats.
    fn held(&self) -> usize {
        let copies = self.attempt.copies();
        let traces = self.traces * size_of::<TraceId>() * copies;
        64 * self.judged.len() + self.found.len() * REPEAT_BYTES * (1 + self.uses * copies) + traces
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

    /// A query for the repeats.
    fn query(&self) -> Query {
        with_ids(self.found.iter().copied())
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
        while !self.sides.is_empty() {
            let on_page = |found: &BTreeSet<_>| {
                hits.iter().take(search.limit).filter(|(_, hit)| found.contains(&id(&hit.key))).count()
            };
            let known = on_page(&self.found);
            let is_whole = self.judge(&hits).boxed().await?;
            self.may_remain |= !is_whole;
            if on_page(&self.found) == known || !is_mended {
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

    /// Takes the values of `@call` from the repeats on a page that has been settled.
    pub fn blank(&self, hits: &Hits, fields: &[Fields], values: &mut [Values]) {
        for (_, lists) in hits.iter().zip(values).filter(|((_, hit), _)| self.found.contains(&id(&hit.key))) {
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
        if self.found.is_empty() || asked.groups.keys().all(|grouping| blanked(grouping) == *grouping) {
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

/// The grouping that gives a span's groups as if it had no `@call` fields.
fn blanked(grouping: &Grouping) -> Grouping {
    let mut grouping = grouping.clone();
    let keys =
        grouping.by.iter_mut().filter_map(|by| if let Dimension::Fields(fields) = by { Some(fields) } else { None });
    for fields in keys.chain(grouping.numbers.iter_mut().map(|(fields, _)| fields)).filter(|it| is_of_call(it)) {
        *fields = fields.blank();
    }
    grouping
}

#[cfg(test)]
mod tests {
    use super::*;

    /// An equality reads each span that meets it, which may be all of a team's calls.
    #[test]
    fn the_index_settles_which_calls_are_of_other_clients_than_openais() {
        let query = any_of(REQUESTS[1..].iter().map(String::as_str));
        assert_eq!(query.leaves().count(), pairs::REQUESTS[1..].concat().len() + 1);
        assert!(query.leaves().all(|leaf| matches!(leaf, Query::Phrase(_))), "{query}");
    }
}
