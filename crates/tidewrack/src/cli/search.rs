//! `tidewrack search` and `tidewrack fields`.

use std::{collections::BTreeMap, time::Duration};

use anyhow::Result;
use chrono::{DateTime, SecondsFormat};
use reqwest::StatusCode;
use tidewrack_index::Order;
use tidewrack_spans::{Status, query::Query, text::first_match};

use super::{
    client::{AsTeam, Client, status_of},
    lists::{self, Names},
    pages::Pages,
    printed::Printed,
    terminal::{self, Style, count, line, note, print},
};
use crate::api::{
    aggregate::{Aggregate, Table},
    types::{Dimension, FieldList, GroupBy, Hit, Search, SearchResults},
};

/// How much of a snippet is shown on each side of the match, in characters.
const CONTEXT: usize = 70;
/// Proxies often give up on a reply after 30 s.
const WAIT_MS: u64 = 25_000;

#[derive(Debug, clap::Args)]
#[command(after_help = "The shell removes one layer of quotes, so write a phrase as '\"connection reset\"'.")]
pub struct Args {
    #[command(flatten)]
    filters: Filters,
    /// The most hits to show; 0 only counts, and over 10,000 they are fetched in pages of one snapshot [default: 20, or 0 beside a table]
    #[arg(long, short = 'n')]
    limit: Option<usize>,
    /// With a key across teams: search only these [default: all that it covers]
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    teams: Option<Vec<String>>,
    /// `newest` or `oldest` first
    #[arg(long, default_value = "newest", value_parser = super::word::<Order>)]
    order: Order,
    /// Show the spans with the greatest numbers in this field first, such as `@span.duration_ms`. Spans without one don't match
    #[arg(long, value_name = "@FIELD")]
    largest: Option<Box<str>>,
    /// Count all matches
    #[arg(long, short)]
    count: bool,
    /// Count matching spans by `service`, `name`, `status` or the values of a field, such as `@call.model`, or a pattern's matches in them, as in `'@output~"(\w+Error): "'`
    #[arg(long, value_name = "WHAT", value_parser = lists::names)]
    count_by: Vec<Names>,
    /// Add up the numbers of a field in all matching spans, such as `@call.input_tokens`
    #[arg(long, value_name = "@FIELD", value_delimiter = ',')]
    sum: Vec<String>,
    #[command(flatten)]
    table: Option<TableArgs>,
    /// Show each hit's values of these fields, such as `call.model` or `'input->amount'`
    #[arg(long, value_name = "FIELD", value_parser = lists::names)]
    fields: Vec<Names>,
    /// Count matching spans by start time, in intervals this long, such as 1h
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    histogram: Option<Duration>,
    /// Show one hit for each trace, and count traces too
    #[arg(long)]
    by_trace: bool,
    /// Leave out the text around matches
    #[arg(long)]
    no_snippets: bool,
    /// Wait for matching spans that are saved from now on, whatever their times, and show each when it is saved or replaced
    #[arg(long, short, conflicts_with_all = ["count", "count_by", "sum", "TableArgs", "histogram", "order", "largest", "at"])]
    follow: bool,
    /// Go on from this `next_cursor` of an earlier line of JSON, with the same query and --after
    #[arg(long, requires_all = ["follow", "after"], allow_hyphen_values = true)]
    cursor: Option<String>,
    /// Search this `snapshot` of an earlier reply in JSON
    #[arg(long, value_name = "SNAPSHOT")]
    at: Option<String>,
    /// Print each reply as a line of JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    team: AsTeam,
}

/// A table of measures.
#[derive(Debug, clap::Args)]
struct TableArgs {
    /// Show a table with a row for each combination of these: `name`, `service`, a field such as `@call.model`, or `'TRACE(@field)'`
    #[arg(long, value_name = "KEY", value_parser = lists::names)]
    by: Option<Vec<Names>>,
    /// The table's columns, of which the first orders it: `spans`, `traces`, `duration_ms`, `first`, `last`, or distinct, sum, min, max, avg or a percentile of a field, as in `'p95(@span.duration_ms)'`
    #[arg(long, value_name = "MEASURE", value_parser = lists::names)]
    measure: Option<Vec<Names>>,
    /// Give the table rows for each interval of start times this long, such as 1d
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    interval: Option<Duration>,
    /// The most rows in the table [default: 100]
    #[arg(long)]
    rows: Option<usize>,
    /// Skip so many rows of the table. With --at, that pages through one table
    #[arg(long, value_name = "ROWS")]
    offset: Option<u64>,
}

fn milliseconds(interval: Duration) -> u64 {
    interval.as_millis().try_into().unwrap_or(u64::MAX)
}

/// Which spans match.
#[derive(Debug, clap::Args)]
pub struct Filters {
    /// Words, "phrases", AND, OR, NOT, brackets, prefix*, @field:word, @field:=value, @field:>number, @field:*, @field->json.path:word, REGEX("pattern"), TRACE(query), TRACE(query THEN query) and TRACE(query BY key HAVING measure > number). Empty matches every span. Every span also has @span.team, @span.status, @span.duration_ms, @span.root and @span.trace_id, and a call has @call.model, @call.input_tokens and @call.output_tokens, or @call.tool. A model's call has its new messages in @said.KIND and all its prompt in @seen.KIND, as in @said.tool_result:timeout. An annotation is @note.NAME
    query: Vec<String>,
    /// Only spans that started within this time, such as 90m
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration, conflicts_with = "start")]
    since: Option<Duration>,
    /// Only spans that start at or after this time: RFC 3339, or Unix nanoseconds
    #[arg(long)]
    start: Option<String>,
    /// Only spans that start before this time
    #[arg(long)]
    end: Option<String>,
    /// Only spans of this trace
    #[arg(long, value_name = "ID")]
    trace_id: Option<String>,
    /// Only spans whose status is `unset`, `ok` or `error`
    #[arg(long, value_parser = super::word::<Status>)]
    status: Option<Status>,
    /// Only spans with exactly this name
    #[arg(long)]
    name: Option<String>,
    /// Only spans of exactly this service
    #[arg(long)]
    service: Option<String>,
    /// Only spans that lasted at least this long, such as 500ms
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    min_duration: Option<Duration>,
    /// Only spans that were saved after this `snapshot` of an earlier reply in JSON
    #[arg(long, value_name = "SNAPSHOT")]
    after: Option<String>,
}

impl Filters {
    pub fn search(self) -> Search {
        let since = self.since.map(|ago| super::process::now().saturating_sub(ago));
        Search {
            q: Some(self.query.join(" ")),
            start: since.map(|start| start.as_nanos().to_string()).or(self.start),
            end: self.end,
            trace_id: self.trace_id,
            status: self.status,
            name: self.name,
            service: self.service,
            min_duration_ms: self.min_duration.map(|time| time.as_secs_f64() * 1e3),
            after: self.after,
            ..Search::default()
        }
    }
}

/// The search that some options ask for, and the client for it.
async fn prepared(args: Args) -> Result<(Client, Search)> {
    let aggregate = args.table.map(|TableArgs { by, measure, interval, rows, offset }| Aggregate {
        by: by.map(lists::joined),
        interval_ms: interval.map(milliseconds),
        measures: measure.map(lists::joined),
        limit: rows,
        offset,
    });
    let limit = args.limit.unwrap_or(if aggregate.is_some() { 0 } else { 20 });
    // The number that orders a hit is shown with it.
    let ordering = args.largest.as_deref().and_then(|field| field.strip_prefix('@')).map(String::from);
    let mut fields = lists::joined(args.fields);
    fields.extend(ordering.filter(|field| !args.json && !fields.contains(field)));
    let count_by: Result<_, _> = lists::joined(args.count_by).into_iter().map(Dimension::try_from).collect();
    let search = Search {
        teams: args.teams,
        largest: args.largest.map(String::from),
        limit: Some(limit),
        order: Some(args.order),
        count: Some(args.count || limit == 0),
        snippets: Some(!args.no_snippets),
        group_by: args.by_trace.then_some(GroupBy::Trace),
        sum: Some(args.sum),
        fields: Some(fields),
        hint: Some(true),
        count_by: Some(count_by.map_err(|why| anyhow::anyhow!("--count-by: {why}"))?),
        histogram_interval_ms: args.histogram.map(milliseconds),
        aggregate,
        at: args.at,
        cursor: args.cursor,
        ..args.filters.search()
    };
    Ok((args.team.connect(false).await?, search))
}

pub async fn run(args: Args) -> Result<()> {
    let Args { follow: is_following, limit, json, .. } = args;
    let (client, mut search) = prepared(args).await?;
    match (is_following, search.limit.take()) {
        (true, _) => follow(&client, search, limit.unwrap_or(usize::MAX), json).await,
        (false, limit) => show(&client, search, limit.unwrap_or(0), json).await,
    }
}

impl Args {
    /// The client, the search, and whether JSON is wanted.
    pub async fn for_job(self) -> Result<(Client, Search, bool)> {
        anyhow::ensure!(!self.follow, "a job searches one snapshot, so it can't follow");
        let json = self.json;
        prepared(self).await.map(|(client, search)| (client, search, json))
    }
}

/// Prints an answer that has come in one page.
pub fn print_results(search: &Search, page: &SearchResults) -> Result<()> {
    let (query, mut warnings) = (Query::parse(search.q.as_deref().unwrap_or_default())?, Warnings::default());
    warnings.take(page);
    page.hits.iter().try_for_each(|hit| print_hit(hit, &query))?;
    search.aggregate.iter().zip(&page.aggregate).try_for_each(print_table)?;
    summarise(page, warnings, page.hits.len(), search.group_by.map_or("span", |_| "trace"))
}

/// Prints new hits as they come, until there have been `left`.
async fn follow(client: &Client, mut search: Search, mut left: usize, json: bool) -> Result<()> {
    let query = Query::parse(search.q.as_deref().unwrap_or_default())?;
    if search.after.is_none() {
        let nothing = Search { q: None, limit: Some(0), count: None, hint: None, ..search.clone() };
        search.after = Some(client.post::<SearchResults>(&["search"], &nothing).await?.snapshot);
    }
    (search.order, search.wait_ms) = (Some(Order::Oldest), Some(WAIT_MS));
    note(&format!("Waiting for spans after the snapshot {}.", search.after.as_deref().unwrap_or_default()));
    let (mut warnings, mut printed, mut last_cursor) = (Warnings::default(), Printed::default(), None);
    while left > 0 {
        let mut pages = Pages::new(client, search.clone(), if printed.is_read_again() { usize::MAX } else { left });
        let mut is_first = search.cursor.take().is_none();
        while left > 0 && !pages.are_all_read() {
            let mut page = match pages.next(|request| request).await {
                // Whatever reads the output may have taken longer than a cursor lasts.
                Err(error) if status_of(&error) == Some(StatusCode::GONE) && printed.break_off() => break,
                page => page?,
            };
            printed.sift(client, &search, &mut page).await?;
            let (is_cut, own_cursor) =
                (page.hits.len() > left, std::mem::replace(&mut last_cursor, page.next_cursor.clone()));
            page.hits.truncate(left);
            left -= page.hits.len();
            // Only a line without a cursor says that its snapshot is done with.
            if is_cut {
                page.next_cursor = own_cursor;
            } else if json && left == 0 && page.next_cursor.is_some() && pages.is_nothing_left().await? {
                page.next_cursor = None;
            }
            let is_idle = std::mem::take(&mut is_first) && page.hits.is_empty() && !printed.is_read_again();
            // That nothing has come yet needs no advice.
            page.hint.take_if(|_| is_idle);
            warnings.take(&page);
            warnings.tell();
            match json && !is_idle {
                true => terminal::print_text(&serde_json::to_string(&page)?)?,
                false => page.hits.iter().try_for_each(|hit| print_hit(hit, &query))?,
            }
            if pages.are_all_read() {
                (search.after, printed) = (Some(page.snapshot), Printed::default());
            }
        }
    }
    Ok(())
}

/// Prints the first `limit` hits.
pub async fn show(client: &Client, search: Search, limit: usize, json: bool) -> Result<()> {
    let query = Query::parse(search.q.as_deref().unwrap_or_default())?;
    let noun = search.group_by.map_or("span", |_| "trace");
    let aggregate = search.aggregate.clone();
    let (mut pages, mut shown) = (Pages::new(client, search, limit), 0);
    let mut warnings = Warnings::default();
    loop {
        let page = pages.next(|request| request).await?;
        warnings.take(&page);
        shown += page.hits.len();
        if json {
            terminal::print_text(&serde_json::to_string(&page)?)?;
        } else {
            page.hits.iter().try_for_each(|hit| print_hit(hit, &query))?;
        }
        if pages.are_all_read() {
            aggregate.iter().zip(&page.aggregate).filter(|_| !json).try_for_each(print_table)?;
            return if json { Ok(()) } else { summarise(&page, warnings, shown, noun) };
        }
    }
}

fn print_hit(hit: &Hit, query: &Query) -> Result<()> {
    print(&format!("{}  {}", instant(&hit.start_time_unix_nano), headline(hit)))?;
    let team = hit.team.as_ref().map(|team| format!("  team {}", line(team))).unwrap_or_default();
    print(&Style::Faint.paint(&format!("{team}  trace {}  span {}", hit.trace_id, hit.span_id)))?;
    for (field, values) in &hit.fields {
        let values = Vec::from_iter(values.iter().map(ToString::to_string)).join(", ");
        print(&format!("  {} = {}", Style::Faint.paint(field), line(&values)))?;
    }
    for snippet in hit.snippets.iter().flatten() {
        print(&format!("  {}: {}", Style::Faint.paint(&snippet.field), highlight(&snippet.text, query)))?;
    }
    print("")
}

/// A span's name, service, duration and failure.
pub fn headline(hit: &Hit) -> String {
    let took = Duration::from_nanos(nanos(&hit.end_time_unix_nano).saturating_sub(nanos(&hit.start_time_unix_nano)));
    let failed = if hit.status == Status::Error { Style::Bad.paint("  error") } else { String::new() };
    format!("{}  {}  {}{failed}", Style::Strong.paint(&hit.name), line(&hit.service), terminal::duration(took))
}

pub fn nanos(decimal: &str) -> u64 {
    decimal.parse().unwrap_or(0)
}

pub fn instant(unix_nanos: &str) -> String {
    (DateTime::UNIX_EPOCH + Duration::from_nanos(nanos(unix_nanos))).to_rfc3339_opts(SecondsFormat::Millis, true)
}

/// The snippet on one line, trimmed to the surroundings of its first match.
fn highlight(text: &str, query: &Query) -> String {
    let text = Vec::from_iter(text.split_whitespace()).join(" ");
    let places = query.positive_phrases().into_iter().filter_map(|phrase| first_match(&text, phrase));
    let places = places.chain(query.shown_inspections().into_iter().filter_map(|it| it.test.first_match(&text)));
    let Some(found) = places.min_by_key(|place| place.start) else { return line(&text) };
    let (before, after) = (&text[..found.start], &text[found.end..]);
    let before =
        before.char_indices().nth_back(CONTEXT).map_or(before.to_owned(), |(at, _)| format!("…{}", &before[at..]));
    let after = after.char_indices().nth(CONTEXT).map_or(after.to_owned(), |(at, _)| format!("{}…", &after[..at]));
    line(&before) + &Style::Match.paint(&text[found]) + &line(&after)
}

/// What any of a search's pages warn of.
#[derive(Default)]
pub struct Warnings {
    all: Vec<String>,
    told: usize,
}

impl Warnings {
    pub fn take(&mut self, page: &SearchResults) {
        let unknown = |field| format!("No span of this team has the field {field}; `tidewrack fields` lists them.");
        for warning in page.unknown_fields.iter().map(unknown).chain(page.hint.iter().map(|hint| line(&hint.message))) {
            if !self.all.contains(&warning) {
                self.all.push(warning);
            }
        }
    }

    /// Prints each once.
    pub fn tell(&mut self) {
        self.all[std::mem::replace(&mut self.told, self.all.len())..].iter().for_each(|warning| note(warning));
    }
}

/// A measure's JSON, as a table shows it.
fn cell(json: &str) -> String {
    match serde_json::from_str::<BTreeMap<&str, &str>>(json) {
        Ok(span) => {
            let member = |name| span.get(name).copied().unwrap_or_default();
            format!("{} {} {}", instant(member("start_time_unix_nano")), member("trace_id"), member("span_id"))
        }
        Err(_) => json.trim_matches('"').replace("null", "-"),
    }
}

fn print_table((asked, table): (&Aggregate, &Table)) -> Result<()> {
    let keys = asked.by.iter().flatten().map(String::as_str);
    let header = Vec::from_iter(keys.chain(asked.interval_ms.map(|_| "from")).chain(asked.measures()));
    let rows = table.rows.iter().map(|row| {
        let keys = row.by.iter().map(|key| key.as_deref().unwrap_or("(none)").to_owned());
        let values = row.values.iter().map(|value| cell(value.get()));
        Vec::from_iter(keys.chain(row.start_time_unix_nano.as_deref().map(instant)).chain(values))
    });
    terminal::table_of(&header, rows)?;
    let skipped =
        asked.offset.filter(|&rows| rows > 0).map(|rows| format!(", after the first {rows}")).unwrap_or_default();
    print(&format!("{} of {}{skipped}", table.rows.len(), count(table.groups, "group")))?;
    print("")
}

fn summarise(page: &SearchResults, mut warnings: Warnings, shown: usize, noun: &str) -> Result<()> {
    if let Some(buckets) = &page.histogram {
        let rows = buckets.iter().map(|bucket| [bucket.count.to_string(), instant(&bucket.start_time_unix_nano)]);
        terminal::table(["SPANS", "FROM"], rows)?;
        print("")?;
    }
    for (dimension, counts) in &page.counts {
        let rows = counts.values.iter().map(|row| (row.count, row.traces, row.value.clone()));
        let rows = rows.chain((counts.other > 0).then(|| (counts.other, None, "(others)".to_owned())));
        let name = String::from(dimension.clone());
        let heading = if name.starts_with(['@', '~']) { line(&name) } else { name.to_uppercase() };
        if counts.values.iter().any(|row| row.traces.is_some()) {
            let text = |traces: Option<u64>| traces.map(|traces| traces.to_string()).unwrap_or_default();
            let rows = rows.map(|(spans, traces, value)| [spans.to_string(), text(traces), value]);
            terminal::table(["SPANS", "TRACES", &heading], rows)?;
        } else {
            terminal::table(["SPANS", &heading], rows.map(|(spans, _, value)| [spans.to_string(), value]))?;
        }
        print("")?;
    }
    if !page.sums.is_empty() {
        terminal::table(["SUM", "FIELD"], page.sums.iter().map(|(field, sum)| [sum.get().to_owned(), field.clone()]))?;
        print("")?;
    }
    warnings.tell();
    let found = match (page.total, &page.next_cursor) {
        (Some(total), _) => format!("{shown} of {}", count(total, noun)),
        (None, Some(_)) => format!("The first {}", count(shown as u64, noun)),
        (None, None) => count(shown as u64, noun),
    };
    let matching = if page.query.is_empty() { String::new() } else { format!(" matching {}", line(&page.query)) };
    let stats = &page.stats;
    print(&format!(
        "{found}{matching} ({} ms, {} of {} read)",
        stats.took_ms,
        stats.segments_read,
        count(stats.segments, "segment")
    ))
}

#[derive(Debug, clap::Args)]
pub struct FieldsArgs {
    #[command(flatten)]
    team: AsTeam,
}

pub async fn fields(args: FieldsArgs) -> Result<()> {
    let list: FieldList = args.team.connect(false).await?.get(&["fields"]).await?;
    list.fields.iter().try_for_each(|field| print(&line(field)))
}
