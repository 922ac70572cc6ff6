//! `POST /v1/search` and `GET /v1/fields`.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, Instant},
};

use axum::{body::Body, response::Response};
use chrono::NaiveDate;
use serde_json::{Value, value::RawValue};
use tidewrack_cluster::{Commonest, CountBy, FieldCursor, SearchReply, SearchRequest};
use tidewrack_engine::{Charge, Share, Work};
use tidewrack_index::{self as index, Filter, Scalar};
use tidewrack_spans::{
    otlp,
    query::{self, Fields, Query},
};
use utoipa_axum::{router::OpenApiRouter, routes};

use super::{
    Api,
    aggregate::{Aggregate, Table},
    audit,
    error::{Error, Result},
    extract::{IsExport, Team, json_object, parse, small_body},
    extracted, follow,
    hints::{Answered, uncompared_calls},
    log::clipped,
    reply::{self, JSON, Parts},
    stats,
    teams::Teams,
    types::{Bucket, Count, Counts, Dimension, FieldList, Hit, Search, SearchResults, Snippet},
};

pub const PATH: &str = "/v1/search";
pub const MAX_LIMIT: usize = 10_000;
pub const DEFAULT_LIMIT: usize = 20;
/// The most names in each of `fields`, `count_by` and `sum`.
const MAX_FIELDS: usize = 16;
/// A longer query, or one with a pattern to compile, is parsed on the CPU pool, after the door, so that refusing it costs little.
pub const SHORT_QUERY: usize = 128;
/// A hit's memory, or its JSON, apart from its names and snippets.
const HIT_BYTES: usize = 384;

pub fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new().routes(routes!(search)).routes(routes!(list_fields))
}

/// Searches the team's spans.
#[utoipa::path(post, path = PATH, request_body = Search, responses((status = OK, body = SearchResults)))]
async fn search(Teams(mut team): Teams, IsExport(is_export): IsExport, body: Body) -> Result<Response> {
    let search = team.read_json(small_body(body).await?, async |body| json_object(&body).map(compact)).await?;
    if is_export && search.cursor.is_none() {
        audit::export(&team.caller);
    }
    let (work, results) = run(&team, search).await?;
    let size = size(&results);
    if size <= reply::SMALL {
        return reply::encode(&work, size, results).await.map(reply::json);
    }
    // Encoding may cost more than the search did, so the stats, which come last, are written again.
    let (mut stats, before) = (results.stats.clone(), work.total().cpu);
    let mut json = reply::encode(&work, size, results).await?;
    json.truncate(json.len() - reply::json_len(&stats) - "}".len());
    let encoding = work.total().cpu.saturating_sub(before);
    stats.cpu_ms += stats::whole_millis(encoding);
    team.bill.tell(encoding);
    let end = serde_json::to_string(&stats).map_err(Error::unavailable)? + "}";
    team.notes.edit().stats = Some(stats);
    Ok(reply::joined_json([json, end.into()]))
}

/// Lists the field names of the team's spans.
#[utoipa::path(get, path = "/v1/fields", responses((status = OK, body = FieldList)))]
async fn list_fields(Teams(team): Teams) -> Result<Response> {
    let work = team.admit_read(true).await?;
    let (fields, next) = team.fields(&work, FieldCursor::default()).await?;
    if next.is_none() {
        return reply::encode(&work, names_size(&fields), FieldList { fields }).await.map(reply::json);
    }
    Ok(reply::streamed(work.clone(), JSON, |parts| all_fields(team, work, (fields, next), parts)))
}

fn names_size(names: &[String]) -> usize {
    names.iter().map(|name| name.len() + size_of::<String>()).sum()
}

async fn all_fields(team: Team, work: Work, mut page: (Vec<String>, Option<FieldCursor>), parts: Parts) -> Result<()> {
    let mut before: &[u8] = br#"{"fields":["#;
    loop {
        if !page.0.is_empty() {
            let array = reply::encode(&work, names_size(&page.0), page.0).await?;
            parts.send(std::mem::replace(&mut before, b",")).await?;
            parts.send(array.slice(1..array.len() - 1)).await?;
        }
        let Some(cursor) = page.1 else { return parts.send("]}").await };
        work.delivered();
        page = team.fields(&work, cursor).await?;
    }
}

/// The same search without repeats in `count_by`, where nothing else limits them.
pub fn compact(mut search: Search) -> Search {
    search.count_by = search.count_by.map(|all| BTreeSet::from_iter(all).into_iter().collect());
    search
}

/// Answers a search, after waiting for a match if it asks for that.
pub async fn run(team: &Team, search: Search) -> Result<(Work, SearchResults)> {
    // A snapshot that is given does not change.
    match search.wait_ms.filter(|&wait| wait > 0 && search.cursor.is_none() && search.at.is_none()) {
        Some(wait) => Box::pin(follow::run(team, search, Duration::from_millis(wait))).await,
        None => run_once(team, search).await,
    }
}

/// Checks a search, takes it through the door and answers it.
pub async fn run_once(team: &Team, mut search: Search) -> Result<(Work, SearchResults)> {
    let arrived = Instant::now();
    team.notes.edit().query = Some(clipped(search.q.as_deref().unwrap_or_default()));
    let (text, mut request) = (search.q.take().unwrap_or_default(), request(&search)?);
    // A query that is over the limit is refused without being read.
    let costly =
        (SHORT_QUERY..=query::MAX_BYTES).contains(&text.len()) || text.contains("REGEX(") || text.contains("~\"");
    if !costly {
        request.query = Query::parse(&text).map_err(Error::invalid)?;
    }
    let work = team
        .admit_read(
            request.is_scan()
                || costly && ["REGEX(", "TRACE(", "@call.", "@note.", "->"].iter().any(|sign| text.contains(sign)),
        )
        .await?;
    let mut _patterns = None;
    if costly {
        let compiling = work.run(compiled(text.clone(), team.node().engine().charge(Share::Search, 0)));
        (request.query, _patterns) =
            team.within(&work, compiling).await.map(|(query, charge)| (query, Some(charge)))?;
    }
    let extractions = Box::pin(extracted::compile(team, &work, extracted::of(&request))).await?;
    let query = request.query.to_string();
    // A hint's searches are of all that the snapshot has.
    let is_first =
        search.cursor.is_none() && search.after.is_none() && (search.at.is_none() || search.hint == Some(true));
    let to_hint = (is_first && extractions.is_none()).then(|| request.clone());
    request.query = request.filter.with_implied(request.query);
    // Planning and merging are most of a cheap search, so they too are charged to the team, and the door sees them.
    let (own, inner, is_light) = (team.clone(), work.clone(), request.is_light() && !team.caller.is_across());
    let answer = async move {
        let mut team = own;
        team.cover(&inner, search.teams.as_deref()).await?;
        let (reply, teams) = team.search(&inner, request).await?;
        let (searched, before) = (reply.stats.cpu, inner.total());
        let mut results = results(reply, &search, query, (&inner, arrived));
        results.hits.iter_mut().zip(teams).for_each(|(hit, team)| hit.team = Some(team));
        if let Some(request) = to_hint.filter(|_| results.hint.is_none()) {
            let answered = Answered {
                team: &team,
                work: &inner,
                text: &text,
                asked: search.hint,
                request: &request,
                results: &results,
            };
            results.hint = answered.hint().await;
            stats::prolong(&mut results.stats, arrived.elapsed());
        }
        // A turn is charged when it ends, which may be after the caller has its result.
        index::pause().await;
        Result::Ok((results, searched, before))
    };
    // The search's own check would need a turn on the pool first.
    let answer = async { if is_light { work.step(answer).await } else { work.run(answer).await } };
    let (mut results, searched, before) = team.within(&work, answer).await?;
    team.bill.tell(stats::complete(&mut results.stats, searched, (&before, &work.total())));
    team.notes.edit().stats = Some(results.stats.clone());
    Ok((work, results))
}

/// Parses a query, and compiles its patterns a step at a time. The charge grows to cover them.
pub async fn compiled(text: String, charge: Charge) -> Result<(Query, Charge)> {
    let query = Query::parse(&text).map_err(Error::invalid)?;
    for step in query.compile() {
        charge.set(charge.bytes() + step.map_err(Error::invalid)?);
        index::pause().await;
    }
    Ok((query, charge))
}

/// All of a search but its query.
pub fn request(search: &Search) -> Result<SearchRequest> {
    let limit = search.limit.unwrap_or(DEFAULT_LIMIT);
    if limit > MAX_LIMIT {
        return Err(Error::invalid("limit is from 0 to 10,000"));
    }
    if search.wait_ms > Some(follow::MAX_WAIT_MS) {
        return Err(Error::invalid("wait_ms is from 0 to 30,000"));
    }
    if search.wait_ms > Some(0) && search.after.is_none() {
        return Err(Error::invalid("wait_ms goes with after, which takes the `snapshot` of an earlier reply"));
    }
    let min_duration_ms = search.min_duration_ms.unwrap_or(0.0);
    if min_duration_ms < 0.0 {
        return Err(Error::invalid("min_duration_ms can't be negative"));
    }
    if search.histogram_interval_ms == Some(0) {
        return Err(Error::invalid("histogram_interval_ms is at least 1"));
    }
    let counted = search.count_by.iter().flatten().filter_map(|dimension| match dimension {
        Dimension::Field(name) => Some(name.as_str()),
        _ => None,
    });
    let summed: Option<Vec<&str>> = search.sum.iter().flatten().map(|field| field.strip_prefix('@')).collect();
    let summed = summed.ok_or_else(|| Error::invalid("sum takes fields with their @, such as `@call.input_tokens`"))?;
    if [&search.name, &search.service].into_iter().flatten().any(|text| text.len() > query::MAX_BYTES) {
        return Err(Error::invalid("name and service are at most 16 KiB"));
    }
    fields::<Vec<_>>("count_by", counted)?;
    let count_by = CountBy {
        interval: search.histogram_interval_ms.map(|ms| ms.saturating_mul(1_000_000)),
        values: search.count_by.iter().flatten().map(|by| dimension("count_by", by)).collect::<Result<_>>()?,
        aggregate: search.aggregate.as_ref().map(Aggregate::parse).transpose()?,
        sums: fields("sum", summed.into_iter())?,
    };
    count_by.sums.iter().try_for_each(|it| it.clone().for_numbers().map(drop)).map_err(Error::invalid)?;
    let start = search.start.as_deref().map_or(Ok(0), |start| time("start", start))?;
    let end = search.end.as_deref().map(|end| time("end", end)).transpose()?;
    // Spans have unsigned 64-bit times. An end past them all bounds nothing, and a start past them all leaves nothing.
    let (start, end) = match u64::try_from(start.max(0)) {
        Ok(start) => (start, end.and_then(|end| u64::try_from(end.max(0)).ok())),
        Err(_) => (u64::MAX, Some(u64::MAX)),
    };
    let filter = Filter {
        start,
        end,
        trace: search.trace_id.as_deref().map(parse).transpose()?,
        span: search.span_id.as_deref().map(parse).transpose()?,
        status: search.status,
        name: search.name.clone(),
        service: search.service.clone(),
        min_duration_ns: (min_duration_ms * 1e6).round() as u64,
        ..Filter::default()
    };
    Ok(SearchRequest {
        query: Query::And(Vec::new()),
        filter,
        order: search.order.unwrap_or_default(),
        limit,
        count: search.count.unwrap_or(false),
        snippets: search.snippets.unwrap_or(true),
        count_by,
        fields: fields("fields", search.fields.iter().flatten().map(String::as_str))?,
        by_trace: search.group_by.is_some(),
        cursor: search.cursor.clone(),
        at: search.at.clone(),
        after: search.after.clone(),
        largest: search.largest.as_deref().map(|it| largest(it)?.for_numbers().map_err(Error::invalid)).transpose()?,
    })
}

fn largest(text: &str) -> Result<Fields> {
    let name = text.strip_prefix('@').filter(|name| (1..=query::MAX_BYTES).contains(&name.len()));
    field(
        "largest",
        name.ok_or_else(|| {
            Error::invalid("largest takes one field of up to 16 KiB with its @, such as `@span.duration_ms`")
        })?,
    )
}

fn fields<'a, T: FromIterator<Fields>>(member: &str, names: impl Iterator<Item = &'a str> + Clone) -> Result<T> {
    if names.clone().count() > MAX_FIELDS || names.clone().map(str::len).sum::<usize>() > query::MAX_BYTES {
        return Err(Error::invalid(format!("{member} takes up to {MAX_FIELDS} fields, with 16 KiB of names in all")));
    }
    names.map(|name| field(member, name)).collect()
}

pub fn field(member: &str, name: &str) -> Result<Fields> {
    Fields::parse(name).map_err(|error| Error::invalid(format!("{member}: {error}")))
}

pub fn dimension(member: &str, named: &Dimension) -> Result<index::Dimension> {
    Ok(match named {
        Dimension::Service => index::Dimension::Service,
        Dimension::Name => index::Dimension::Name,
        Dimension::Status => index::Dimension::status(),
        Dimension::Field(name) => index::Dimension::Fields(field(member, name)?),
    })
}

/// The day that some digits start with, if they are as many as a year, a month or a day has, or a time with a fraction of a second.
/// As nanoseconds they would be in 1970, or past all spans.
fn date_without_dashes(text: &str) -> Option<NaiveDate> {
    let day = match text.len() {
        _ if !text.starts_with("20") || !text.bytes().all(|byte| byte.is_ascii_digit()) => return None,
        4 if text != "2000" => format!("{text}0101"),
        6 => format!("{text}01"),
        8 | 17 | 20 | 23 => text[..8].to_owned(),
        _ => return None,
    };
    NaiveDate::parse_from_str(&day, "%Y%m%d").ok()
}

/// Unix nanoseconds, from their decimal text or from RFC 3339.
fn time(member: &str, text: &str) -> Result<i128> {
    // Such a number is a date in seconds, milliseconds or microseconds. In nanoseconds it would be early in 1970.
    if text.parse().is_ok_and(|time: u64| (10_u64.pow(9)..10_u64.pow(16)).contains(&time)) {
        return Err(Error::invalid(format!(
            "{member} is {text}, which is probably not in nanoseconds; give Unix nanoseconds (19 digits), or RFC 3339, such as 2027-01-01T00:00:00Z"
        )));
    }
    if let Some(date) = date_without_dashes(text) {
        return Err(Error::invalid(format!(
            "{member} is {text}, which looks like a date; give RFC 3339, such as {date}T00:00:00Z, or 0{text} for so many nanoseconds"
        )));
    }
    let rfc_3339 = || chrono::DateTime::parse_from_rfc3339(text).ok();
    let nanoseconds = |time: chrono::DateTime<_>| {
        i128::from(time.timestamp()) * 1_000_000_000 + i128::from(time.timestamp_subsec_nanos())
    };
    text.parse().ok().or_else(|| rfc_3339().map(nanoseconds)).ok_or_else(|| {
        Error::invalid(format!("{member} is RFC 3339, such as 2027-01-01T00:00:00Z, or a string of Unix nanoseconds"))
    })
}

/// A reply in the form that its search asks for.
pub fn results(reply: SearchReply, search: &Search, query: String, (work, arrived): (&Work, Instant)) -> SearchResults {
    let mut totals = reply.counts;
    let aggregate = search.aggregate.as_ref().map(|_| Table::of(std::mem::take(&mut totals.aggregated)));
    let bucket = |(start, count): &(u64, u64)| Bucket { start_time_unix_nano: start.to_string(), count: *count };
    let histogram = search.histogram_interval_ms.map(|_| totals.time.iter().map(bucket).collect());
    let by = counts(search.count_by.as_deref().unwrap_or_default(), std::mem::take(&mut totals.values));
    let sum = |field: &String| {
        let sum = totals.sums.get(&Fields::parse(field.strip_prefix('@')?).ok()?).cloned().unwrap_or_default();
        Some((field.clone(), RawValue::from_string(sum.to_json()).ok()?))
    };
    let mut values = reply.values.into_iter();
    let with_snippets = |(found, snippets): (index::Hit, Vec<index::Snippet>)| {
        let snippets = snippets.into_iter().map(|index::Snippet { field, text }| Snippet { field, text });
        let mut hit = Hit { snippets: Some(snippets.collect()), ..hit(found) };
        let lists = values.next().into_iter().flatten();
        search.fields.iter().flatten().zip(lists).for_each(|(field, list)| hit.set(field, list));
        hit
    };
    SearchResults {
        hits: reply.hits.into_iter().map(with_snippets).collect(),
        total: reply.total,
        next_cursor: reply.next_cursor,
        snapshot: reply.snapshot,
        hint: reply.may_repeat_calls.then(|| uncompared_calls(&query)),
        query,
        unknown_fields: reply.unknown_fields,
        histogram,
        counts: by,
        aggregate,
        sums: search.sum.iter().flatten().filter_map(sum).collect(),
        stats: stats::of(&reply.stats, &work.trail().path(), (reply.segments, reply.segments_read), arrived.elapsed()),
    }
}

impl Hit {
    /// Gives it its values in a field.
    pub fn set(&mut self, field: &str, values: Vec<Scalar>) {
        let is_non_finite = |&at: &usize| matches!(values[at], Scalar::Double(double) if !double.is_finite());
        let places = Vec::from_iter((0..values.len()).filter(is_non_finite));
        self.non_finite.extend((!places.is_empty()).then(|| (field.to_owned(), places)));
        self.fields.insert(field.to_owned(), values.into_iter().map(json).collect());
    }
}

fn json(scalar: Scalar) -> Value {
    match scalar {
        Scalar::Text(text) => text.into(),
        Scalar::Int(int) => int.into(),
        Scalar::Double(double) if double.is_finite() => double.into(),
        Scalar::Double(double) => otlp::Value::Double(double).to_text().into(),
        Scalar::Bool(bool) => bool.into(),
    }
}

fn counts(names: &[Dimension], mut found: BTreeMap<index::Dimension, Commonest>) -> BTreeMap<Dimension, Counts> {
    let meant = Vec::from_iter(names.iter().map(|named| dimension("count_by", named).ok()));
    let of = |(at, named): (usize, &Dimension)| {
        // With and without quotes, two names may mean the same fields. Only then are their values copied.
        let is_needed_again = meant[at + 1..].contains(&meant[at]);
        let take = |it| if is_needed_again { found.get(it).cloned() } else { found.remove(it) };
        let Commonest { values, traces, other } = meant[at].as_ref().and_then(take).unwrap_or_default();
        let mut traces = traces.into_iter();
        let values = values.into_iter().map(|(value, count)| Count { value, count, traces: traces.next() });
        (named.clone(), Counts { values: values.collect(), other })
    };
    names.iter().enumerate().map(of).collect()
}

/// Folds all values after the first `keep` into `other`.
pub fn keep_commonest(counts: &mut Counts, keep: usize) {
    counts.other += counts.values.drain(keep.min(counts.values.len())..).map(|value| value.count).sum::<u64>();
}

/// A hit with neither snippets nor size.
pub fn hit(hit: index::Hit) -> Hit {
    Hit {
        team: None,
        trace_id: hit.key.trace.to_string(),
        span_id: hit.key.span.to_string(),
        parent_span_id: hit.parent.map(|parent| parent.to_string()),
        name: hit.name,
        service: hit.service,
        start_time_unix_nano: hit.key.start.to_string(),
        end_time_unix_nano: hit.end.to_string(),
        status: hit.status,
        snippets: None,
        fields: BTreeMap::new(),
        non_finite: BTreeMap::new(),
        size_bytes: None,
    }
}

/// About how much memory an answer takes.
pub fn size(results: &SearchResults) -> usize {
    let counted = results.counts.values().flat_map(|counts| &counts.values).map(|count| count.value.len() + 64);
    let buckets = results.histogram.as_ref().map_or(0, Vec::len);
    let size = hits_size(&results.hits) + counted.sum::<usize>() + 64 * buckets + 4 * results.query.len();
    size + results.aggregate.as_ref().map_or(0, Table::size)
}

/// About how much memory hits take.
pub fn hits_size(hits: &[Hit]) -> usize {
    let snippets = |hit: &Hit| hit.snippets.iter().flatten().map(|s| s.field.len() + s.text.len() + 48).sum::<usize>();
    let values = |list: &[Value]| list.iter().map(|value| 32 + value.as_str().map_or(0, str::len)).sum::<usize>();
    let fields = |hit: &Hit| hit.fields.iter().map(|(name, list)| 48 + name.len() + values(list)).sum::<usize>();
    hits.iter().map(|hit| HIT_BYTES + hit.name.len() + hit.service.len() + snippets(hit) + fields(hit)).sum()
}
