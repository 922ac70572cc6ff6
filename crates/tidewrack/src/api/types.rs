//! The JSON of the HTTP API. Doc comments here are also the descriptions in `/openapi.json` and in the MCP tools.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::{Value, value::RawValue};
use tidewrack_cluster::{Roles, Scope};
use tidewrack_index::Order;
use tidewrack_spans::Status;
use utoipa::{
    IntoParams, ToSchema,
    openapi::{Object, ObjectBuilder, Type},
};

use super::aggregate::{Aggregate, Table};

/// With this header a cluster that a restore has replaced still answers reads.
pub const RESCUE_HEADER: &str = "tidewrack-rescue";
/// In a request, the revision that its client has seen of what it changes. In a reply, the one to name next.
pub const REVISION_HEADER: &str = "tidewrack-revision";

fn one_of(words: &[&str], description: &str) -> Object {
    let schema = ObjectBuilder::new().schema_type(Type::String).enum_values(Some(words.iter().copied()));
    schema.description(Some(description)).build()
}

fn order_schema() -> Object {
    one_of(&["newest", "oldest"], "By start time, trace id and span id. The default is `newest`.")
}

fn status_schema() -> Object {
    one_of(&["unset", "ok", "error"], "The span's status code.")
}

fn scope_schema() -> Object {
    let meaning =
        "`read` searches, `annotate` also annotates, `write` sends spans, `full` does all that and deletes traces.";
    one_of(&["read", "annotate", "write", "full"], meaning)
}

/// The body of every refusal, except those of OTLP requests.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct ErrorReply {
    /// What went wrong.
    pub error: ErrorBody,
}

/// What went wrong.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct ErrorBody {
    /// A stable name for the kind of failure, such as `overloaded`.
    pub code: String,
    /// The cause, for people.
    pub message: String,
    /// If present, the request may succeed when sent again after this long.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retry_after_ms: Option<u64>,
}

/// A search. Every member is optional.
#[derive(Debug, Clone, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Search {
    /// Words, "quoted phrases", AND, OR, NOT, brackets, prefix*, @field:word, @field:=value, @field:>number, REGEX("pattern"), TRACE(query), TRACE(query THEN query) and TRACE(query BY key HAVING measure > number). Empty matches every span.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub q: Option<String>,
    /// With a key across teams: only these teams. The default is all that it covers.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub teams: Option<Vec<String>>,
    /// The most hits to return, up to 10,000. The default is 20.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub limit: Option<usize>,
    /// The order of hits.
    #[schema(schema_with = order_schema, required = false)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub order: Option<Order>,
    /// Orders the hits by their greatest number in this field, such as `@span.duration_ms` or `@call.input_tokens`, falling, and only ties by `order`. Spans without a number there don't match.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub largest: Option<String>,
    /// Whether to count all matches.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub count: Option<bool>,
    /// Whether hits get snippets. The default is true.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub snippets: Option<bool>,
    /// The earliest start time of a span: RFC 3339, or Unix nanoseconds as a string.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub start: Option<String>,
    /// Spans must start before this time: RFC 3339, or Unix nanoseconds as a string.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub end: Option<String>,
    /// Only spans of this trace (32 hex digits).
    #[serde(skip_serializing_if = "Option::is_none")]
    pub trace_id: Option<String>,
    /// Only spans with this id (16 hex digits).
    #[serde(skip_serializing_if = "Option::is_none")]
    pub span_id: Option<String>,
    /// Only spans with this status.
    #[schema(schema_with = status_schema, required = false)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub status: Option<Status>,
    /// Only spans with exactly this name.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub name: Option<String>,
    /// Only spans of exactly this service.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub service: Option<String>,
    /// Only spans that lasted at least this many milliseconds.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub min_duration_ms: Option<f64>,
    /// The previous page's `next_cursor`. Only `limit` and what is counted may change.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cursor: Option<String>,
    /// An earlier reply's `snapshot`, to search in place of the newest. It lasts ten minutes.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub at: Option<String>,
    /// An earlier reply's `snapshot`. Only spans that were saved after it can match, whatever their times.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub after: Option<String>,
    /// With `after`: if nothing matches, how long to wait for a match, up to 30,000 milliseconds.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub wait_ms: Option<u64>,
    /// `trace` gives one hit for each trace, makes `total` count traces, and adds `traces` to each value under `counts`.
    #[schema(inline)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub group_by: Option<GroupBy>,
    /// Counts matching spans by start time, in buckets of this many milliseconds.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub histogram_interval_ms: Option<u64>,
    /// Counts matching spans by each of these: `service`, `name`, `status`, or the values of a field, as in `@call.model`.
    #[schema(value_type = Option<Vec<String>>)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub count_by: Option<Vec<Dimension>>,
    /// Adds up the numbers that matching spans have in each of these fields, as in `@call.input_tokens`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sum: Option<Vec<String>>,
    /// Groups matching spans, and gives a row of exact measures for each group.
    #[schema(inline)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub aggregate: Option<Aggregate>,
    /// Adds the values of these fields to each hit. Their names have no `@`, as in `call.tool` or `input->amount`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fields: Option<Vec<String>>,
    // It is off because most programs have no use for it, and would wait up to 2 s. Turn it on where a person or a model
    // wrote the query. See `journal/hints.md`.
    /// Whether to try further searches for a hint. By default only sums and counts by a field do, briefly.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub hint: Option<bool>,
}

/// What one hit stands for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum GroupBy {
    /// A trace, shown by its first match in the order asked for.
    Trace,
}

/// Something that spans can be counted by.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Dimension {
    /// The resource's `service.name`.
    Service,
    /// The span's name.
    Name,
    /// The span's status code.
    Status,
    /// The values of the field of this name.
    Field(String),
}

impl TryFrom<String> for Dimension {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let known =
            [Self::Service, Self::Name, Self::Status].into_iter().find(|known| String::from(known.clone()) == text);
        let field =
            || text.strip_prefix('@').or(text.starts_with("~\"").then_some(&text)).map(|name| Self::Field(name.into()));
        known.or_else(field).ok_or("expected `service`, `name`, `status`, or a field such as `@call.model`")
    }
}

impl From<Dimension> for String {
    fn from(dimension: Dimension) -> String {
        match dimension {
            Dimension::Service => "service".into(),
            Dimension::Name => "name".into(),
            Dimension::Status => "status".into(),
            Dimension::Field(name) if name.starts_with("~\"") => name,
            Dimension::Field(name) => format!("@{name}"),
        }
    }
}

/// The answer to a search, all from one snapshot.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct SearchResults {
    /// The first matches, in order.
    pub hits: Vec<Hit>,
    /// The exact number of matching spans, or with `group_by` of traces, if `count` was true.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub total: Option<u64>,
    /// Leads to the next page, which may be empty. Null after the last one.
    pub next_cursor: Option<String>,
    /// Names what was searched, for a later search's `at` or `after`.
    #[serde(default)]
    #[schema(required)]
    pub snapshot: String,
    /// The query as it was understood.
    pub query: String,
    /// Fields that the request names and that none of the team's spans has.
    pub unknown_fields: Vec<String>,
    /// Why the search was probably not what was meant.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hint: Option<Hint>,
    /// The buckets that are not empty, oldest first, if `histogram_interval_ms` was given.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub histogram: Option<Vec<Bucket>>,
    /// The counts that `count_by` asked for.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(value_type = BTreeMap<String, Counts>)]
    pub counts: BTreeMap<Dimension, Counts>,
    /// The sums that `sum` asked for. One of integers is exact, however large. One that is not finite is a string.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(value_type = BTreeMap<String, Value>)]
    pub sums: BTreeMap<String, Box<RawValue>>,
    /// The table that `aggregate` asked for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub aggregate: Option<Table>,
    /// What the search cost.
    // It must stay the last, since a long reply has its end written again.
    pub stats: SearchStats,
}

/// Advice on a search.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Hint {
    /// Why, for people.
    pub message: String,
    /// The query to try. It is the same one if something else needs changing.
    pub q: String,
    /// Its trace, if the query was that trace's id.
    pub trace_id: Option<String>,
    /// That trace's team, if the key is across teams.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub team: Option<String>,
    /// The field that has the words, if the query looked for them in another.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub field: Option<String>,
}

/// A span without its attributes.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Hit {
    /// In a search with a key across teams: the span's team, which requests about its trace must name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub team: Option<String>,
    /// 32 hex digits.
    pub trace_id: String,
    /// 16 hex digits.
    pub span_id: String,
    /// Null for a root span.
    pub parent_span_id: Option<String>,
    /// The span's name.
    pub name: String,
    /// The resource's `service.name`.
    pub service: String,
    /// A decimal number.
    pub start_time_unix_nano: String,
    /// A decimal number.
    pub end_time_unix_nano: String,
    /// The span's status code.
    #[schema(schema_with = status_schema)]
    pub status: Status,
    /// In a search: up to three places where it matched.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub snippets: Option<Vec<Snippet>>,
    /// In a search: its values in each of the `fields` that were asked for.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub fields: BTreeMap<String, Vec<Value>>,
    /// The places among those, from 0, of NaN and infinities. They are doubles, though JSON has them as strings.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub non_finite: BTreeMap<String, Vec<usize>>,
    /// In an outline: its size as protobuf.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub size_bytes: Option<u64>,
}

/// Decoded text around a match.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Snippet {
    /// The field of the value.
    pub field: String,
    /// At most 400 characters, unless the match is longer.
    pub text: String,
}

/// One interval of a histogram.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Bucket {
    /// A multiple of the interval.
    pub start_time_unix_nano: String,
    /// Matching spans that start in it.
    pub count: u64,
}

/// Matching spans by one dimension.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Counts {
    /// The 1,000 commonest values, commonest first.
    pub values: Vec<Count>,
    /// The sum of the counts of all other values.
    pub other: u64,
}

/// How many matching spans have a value.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Count {
    /// The service, name or status, or a field's value as text.
    pub value: String,
    /// The number of spans.
    pub count: u64,
    /// The number of traces that those spans are in, if `group_by` was `trace`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub traces: Option<u64>,
}

/// What a search cost, on all nodes.
#[derive(Debug, Clone, Default, Serialize, Deserialize, ToSchema)]
pub struct SearchStats {
    /// From arrival to answer.
    pub took_ms: u64,
    /// Waiting for its turn.
    pub queued_ms: u64,
    /// On the CPU.
    pub cpu_ms: u64,
    /// The team's segments.
    pub segments: u64,
    /// Those that were searched.
    pub segments_read: u64,
    /// Requests to the object store.
    pub store_requests: u64,
    /// How many of them were second copies, sent to have the faster of two answers.
    pub store_copies: u64,
    /// Bytes read from the object store.
    pub store_bytes: u64,
    /// The longest chain of dependent reads.
    pub read_rounds: u64,
    /// What it took over from earlier tries of the same search. None of that is in the other costs.
    #[serde(default)]
    pub reused: ReusedWork,
    /// Calls to other nodes, apart from the barrier's.
    #[serde(default)]
    pub calls: u32,
    /// How many nodes they went to.
    #[serde(default)]
    pub nodes: u32,
    /// `took_ms`, by the stage that the answer was waiting for.
    #[serde(default)]
    pub stages_ms: SearchStages,
    /// The same time, by what held it up.
    #[serde(default)]
    pub waits_ms: SearchWaits,
}

/// Results of segments that a search did not have to work out again, and about what they had cost.
#[derive(Debug, Clone, Default, Serialize, Deserialize, ToSchema)]
pub struct ReusedWork {
    /// How many results.
    pub segments: u64,
    /// On the CPU.
    pub cpu_ms: u64,
    /// Requests to the object store.
    pub store_requests: u64,
    /// Bytes read from the object store.
    pub store_bytes: u64,
}

/// Milliseconds on a search's critical path, by stage.
#[derive(Debug, Clone, Default, Serialize, Deserialize, ToSchema)]
pub struct SearchStages {
    /// Waiting to be let in.
    pub door: f64,
    /// On the way to the node that coordinated it, and back.
    pub routing: f64,
    /// Making sure that it sees every acknowledged change.
    pub barrier: f64,
    /// Searching unsealed spans.
    pub tails: f64,
    /// Ruling segments out.
    pub directories: f64,
    /// Searching segments.
    pub segments: f64,
    /// Fetching the snippets and fields that hits did not come with.
    pub snippets: f64,
    /// Parsing, planning and merging.
    pub other: f64,
}

/// Milliseconds on a search's critical path, by cause, on whichever node they passed.
#[derive(Debug, Clone, Default, Serialize, Deserialize, ToSchema)]
pub struct SearchWaits {
    /// Reads from the object store.
    pub store: f64,
    /// The barrier and other messages between nodes, until their receivers had the CPU to take them up.
    pub transit: f64,
    /// Calls that failed or were late, until others took their place.
    pub retries: f64,
    /// The rest: computing, and waiting for a turn or a core.
    pub cpu: f64,
}

/// A team's field names.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct FieldList {
    /// In order.
    pub fields: Vec<String>,
}

/// How to read a trace.
#[derive(Debug, Clone, Default, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct TraceOptions {
    /// `outline` lists the spans without their attributes.
    #[param(inline)]
    pub view: Option<View>,
    /// Makes the outline a page of at most this many spans, from 1 to 10,000.
    pub limit: Option<usize>,
    /// The previous page's `next_cursor`.
    pub cursor: Option<String>,
}

/// A form of a trace other than OTLP.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum View {
    /// The spans without their attributes.
    Outline,
}

/// A trace's spans, or a page of them.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Outline {
    /// Oldest first.
    pub spans: Vec<Hit>,
    /// Leads to the next page, which may be empty. Null after the last one.
    pub next_cursor: Option<String>,
}

/// Which of a span's values to list.
#[derive(Debug, Clone, Default, Deserialize, ToSchema, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ValueListOptions {
    /// How many values to pass over.
    pub skip: Option<usize>,
    /// The previous reply's `next_cursor`. It takes the place of `skip`, and gets a 410 if the span has been replaced since.
    pub cursor: Option<String>,
    /// The most values to list, from 1 to 1,000. The default is 200.
    pub limit: Option<usize>,
    /// Chooses among spans with the same ids. The default is the one that started last.
    pub start_time_unix_nano: Option<String>,
}

/// The searchable values of a span, then those of its resource.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct ValueList {
    /// In the order that they were sent.
    pub values: Vec<ValueSummary>,
    /// The `skip` of the next page. Null after the last one.
    pub next_skip: Option<usize>,
    /// Leads there in this very copy of the span.
    pub next_cursor: Option<String>,
}

/// One value, in short.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct ValueSummary {
    /// Its field.
    pub field: String,
    /// Which of that field's values it is, from 0.
    pub index: usize,
    /// Its length as UTF-8.
    pub size_bytes: usize,
    /// Its first 200 bytes.
    pub preview: String,
}

/// Which part of which value to read.
#[derive(Debug, Clone, Default, Deserialize, ToSchema, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ValueOptions {
    /// The value's field, such as `output.value`.
    pub field: String,
    /// Which of that field's values, from 0.
    pub index: Option<usize>,
    /// The byte to start at.
    pub offset: Option<usize>,
    /// The previous reply's `next_cursor`. It takes the place of `offset`, and gets a 410 if the span has been replaced since.
    pub cursor: Option<String>,
    /// The most bytes to return, from 4 to 1,048,576. The default is 65,536.
    pub length: Option<usize>,
    /// Reads the value as snippets show it, with escapes decoded and colour codes dropped. Offsets are then in that text.
    pub decode: Option<bool>,
    /// Starts at the first occurrence of this exact text from `offset` on.
    pub find: Option<String>,
    /// Chooses among spans with the same ids. The default is the one that started last.
    pub start_time_unix_nano: Option<String>,
}

/// Part of a value, cut between characters.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct ValuePart {
    /// The part.
    pub text: String,
    /// The byte that it starts at.
    pub offset: usize,
    /// The length of the whole value.
    pub size_bytes: usize,
    /// Where the next part starts. Null at the value's end.
    pub next_offset: Option<usize>,
    /// Leads there in this very copy of the span.
    pub next_cursor: Option<String>,
}

/// What the deletion of a trace found.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Deletion {
    /// How many spans the trace had just before. Null if they could not be counted in time; it is deleted all the same.
    pub spans: Option<u64>,
}

/// A team to create.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewTeam {
    /// Its name.
    pub name: String,
}

/// A team that was just created.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct CreatedTeam {
    /// Its name.
    pub name: String,
    /// Its first key, of full scope. It can't be shown again.
    pub api_key: String,
    /// That key's id.
    pub key_id: String,
}

/// All teams.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct TeamList {
    /// By name.
    pub teams: Vec<TeamReport>,
}

/// A team's size and backlog.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct TeamReport {
    /// Its name.
    pub name: String,
    /// What a search for everything counts. It is an estimate while the team's data can't be read in time.
    pub spans: u64,
    /// Its segments.
    pub segments: u64,
    /// Those of them that a volume can count.
    #[serde(default)]
    pub segments_in_volumes: u64,
    /// The size of its segments, directories and volumes.
    pub stored_bytes: u64,
    /// The size of its volumes alone.
    #[serde(default)]
    pub volume_bytes: u64,
    /// The protobuf of all its saved requests, resent spans included. It never falls with deletion or retention.
    pub ingested_bytes: u64,
    /// Saved protobuf that is not yet sealed.
    pub unsealed_bytes: u64,
    /// Merges that are running or due.
    pub compactions_pending: u64,
    /// Stored bytes that an earlier release wrote, and that are still to be rewritten.
    pub upgrade_pending_bytes: u64,
    /// Deleted traces that have not yet left its segments.
    pub deletions_pending: u64,
    /// Its searches and reads of traces, refused ones included, since each running node started.
    pub searches: u64,
    /// Those that were refused for overload.
    pub refusals: u64,
    /// The CPU time of them all, on all nodes.
    pub search_cpu_ms: u64,
    /// Its spans and log records that were rejected since each running node started, by cause: `expired`, `invalid_id`, `no_trace`, `too_large` or `unreadable`.
    #[serde(default)]
    pub rejected: BTreeMap<String, u64>,
    /// Its objects that are missing or corrupt.
    pub damaged_objects: Vec<String>,
    /// Spans from before a loss that are kept in the bucket, and not saved.
    pub lost_and_found: u64,
    /// How long after its start a span is kept. Null is for ever.
    pub retention_seconds: Option<u64>,
    /// Its limit on spans. Null is none.
    pub ingest_bytes_per_s: Option<u64>,
    /// Its limit on reads. Null is none.
    pub search_cpu_ms_per_s: Option<u64>,
}

/// A team's retention.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Retention {
    /// How long after its start a span is kept. Null is for ever.
    // Naming a deserializer makes the member required, so that an empty body can't switch retention off.
    #[serde(deserialize_with = "Option::deserialize")]
    #[schema(required)]
    pub seconds: Option<u64>,
}

/// What a retention would remove at once.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct RetentionPreview {
    /// How many spans.
    pub spans: u64,
    /// How many annotations.
    #[serde(default)]
    pub annotations: u64,
    /// How many entries of the lost and found.
    #[serde(default)]
    pub listed: u64,
    /// The spans start before this time, and the annotations were saved before it.
    pub before_unix_nano: String,
}

/// A key to create.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewKey {
    /// What it may do.
    #[schema(schema_with = scope_schema)]
    pub scope: Scope,
}

/// An API key.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Key {
    /// Names it in rotations and revocations.
    pub id: String,
    /// What it may do.
    #[schema(schema_with = scope_schema)]
    pub scope: Scope,
    /// The bearer token, shown only when the key is made.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub api_key: Option<String>,
}

/// A team's keys.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct KeyList {
    /// Without their secrets.
    pub keys: Vec<Key>,
}

/// The whole cluster.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct ClusterReport {
    /// What its records in the bucket are filed under.
    #[serde(default)]
    pub cluster_id: String,
    /// The format that it stores and speaks.
    #[serde(default)]
    pub format: u8,
    /// Its members.
    pub nodes: Vec<NodeReport>,
    /// Whether any node has reached the bucket in the last 10 s.
    pub bucket_reachable: bool,
    /// What keeps deleted or expired spans in the bucket, if anything does. Deletions may stay pending meanwhile.
    pub erasure_refused: Option<String>,
    /// Saved protobuf that is not yet on object storage.
    pub unsealed_bytes: u64,
    /// Merges that are running or due.
    pub compactions_pending: u64,
    /// Stored bytes that an earlier release wrote, and that are still to be rewritten.
    pub upgrade_pending_bytes: u64,
    /// Its teams, by name.
    pub teams: BTreeMap<String, TeamReport>,
}

/// A member of the cluster.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct NodeReport {
    /// Where clients reach it.
    pub url: String,
    /// Whether it has reported lately.
    pub up: bool,
    /// Whether it can't reach the bucket or get CPU time, though others can. Its `/readyz` says more.
    pub sick: bool,
    /// Where other nodes reach it.
    pub address: String,
    /// Its failure domain.
    pub zone: String,
    /// Whether it takes each kind of work: `ledger`, `ingest`, `search` and `compact`.
    #[schema(value_type = BTreeMap<String, bool>)]
    pub roles: Roles,
    /// Whether its work is being moved to others.
    pub draining: bool,
    /// Whether it has reserved a stop.
    pub may_stop: bool,
    /// The latest format that its release knows, or 0 if it has not said.
    #[serde(default)]
    pub latest_format: u8,
}

/// The format to move a cluster on to.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Upgrade {
    /// No node's `latest_format` may be lower.
    pub format: u8,
}

/// The override for a majority that is lost for good.
#[derive(Debug, Clone, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct AcceptLoss {
    /// Without it nothing changes, and the report says what would be lost.
    pub confirm: bool,
    /// Ledger groups that go on even though their checkpoints are missing or corrupt, and may lose flushed spans.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub give_up_groups: Vec<u32>,
}

/// What the override loses.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct LossReport {
    /// For the operator.
    pub report: String,
}

/// The reply to a request that has nothing to tell.
#[derive(Debug, Clone, Serialize, Deserialize, ToSchema)]
pub struct Done {}
