//! The API's requests and replies, written from its documentation.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::tables::{Aggregate, Table};

/// A team and its API key.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Team {
    /// Its name.
    pub name: String,
    /// Its bearer token.
    pub api_key: String,
}

/// The order of hits.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Order {
    /// Latest start first.
    Newest,
    /// Earliest start first.
    Oldest,
}

/// The body of `POST /v1/search`.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct Search {
    /// The query.
    pub q: String,
    /// The most hits to return.
    pub limit: usize,
    /// Their order.
    pub order: Order,
    /// Whether to count every match.
    pub count: bool,
    /// The `@field` whose greatest numbers come first.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub largest: Option<String>,
    /// Whether hits get snippets.
    pub snippets: bool,
    /// The earliest start, in Unix nanoseconds.
    #[serde(skip_serializing_if = "Option::is_none", serialize_with = "any_as_text")]
    pub start: Option<u64>,
    /// The first start that is too late.
    #[serde(skip_serializing_if = "Option::is_none", serialize_with = "any_as_text")]
    pub end: Option<u64>,
    /// Only this trace, in hex.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub trace_id: Option<String>,
    /// Only spans with this status.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub status: Option<&'static str>,
    /// Only spans of this service.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub service: Option<String>,
    /// Only spans at least this long.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub min_duration_ms: Option<u64>,
    /// `"trace"` for one hit a trace.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub group_by: Option<&'static str>,
    /// Counts matching spans by start time, in buckets this long.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub histogram_interval_ms: Option<u64>,
    /// Counts matching spans by `service`, `name`, `status` or an `@field`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub count_by: Vec<String>,
    /// Adds up the numbers of each `@field`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub sum: Vec<String>,
    /// Asks for a table of measures.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub aggregate: Option<Aggregate>,
    /// The fields whose values each hit comes with.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub fields: Vec<String>,
    /// Where the previous page ended.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cursor: Option<String>,
    /// The snapshot to search.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub at: Option<Snapshot>,
    /// Only spans that this snapshot lacks.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub after: Option<Snapshot>,
    /// How long to wait for such a span.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub wait_ms: Option<u64>,
    /// Only these of a key's teams.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub teams: Option<Vec<String>>,
}

/// A snapshot of a team whose spans are sent in the order of their ends.
#[derive(Debug, Clone, PartialEq, Serialize)]
#[serde(transparent)]
pub struct Snapshot {
    /// What a reply called it.
    pub token: String,
    /// The end and the id of its last span.
    #[serde(skip)]
    pub last: (u64, String),
}

impl Snapshot {
    /// One whose last span is not known.
    pub fn named(token: String) -> Snapshot {
        Snapshot { token, last: Default::default() }
    }

    /// Whether it has a span.
    pub fn has(&self, hit: &Hit) -> bool {
        (hit.end_time_unix_nano, &hit.span_id) <= (self.last.0, &self.last.1)
    }
}

impl Search {
    /// The newest 20 matches, with snippets.
    pub fn new(q: impl Into<String>) -> Search {
        Search {
            q: q.into(),
            limit: 20,
            order: Order::Newest,
            count: false,
            snippets: true,
            start: None,
            end: None,
            trace_id: None,
            status: None,
            service: None,
            min_duration_ms: None,
            group_by: None,
            histogram_interval_ms: None,
            count_by: Vec::new(),
            sum: Vec::new(),
            aggregate: None,
            largest: None,
            fields: Vec::new(),
            cursor: None,
            at: None,
            after: None,
            wait_ms: None,
            teams: None,
        }
    }

    /// The same search with a histogram, and counts by service, name and status.
    pub fn with_facets(self) -> Search {
        Search {
            histogram_interval_ms: Some(3_600_000),
            count_by: ["service", "name", "status"].map(String::from).into(),
            ..self
        }
    }

    /// A search with the same answer, for a flood that repeats its searches. A node keeps a count's work for its retries,
    /// so each count gets an end of its own, which is later than any span.
    pub fn anew(&self) -> Search {
        static LATE_END: AtomicU64 = AtomicU64::new(1 << 62);
        Search { end: self.end.or_else(|| self.count.then(|| LATE_END.fetch_add(1, Relaxed))), ..self.clone() }
    }

    /// Only the number of matches.
    pub fn count(q: impl Into<String>) -> Search {
        Search { limit: 0, count: true, snippets: false, ..Search::new(q) }
    }
}

fn as_text<S: Serializer>(time: &u64, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(time)
}

fn any_as_text<S: Serializer>(time: &Option<u64>, serializer: S) -> Result<S::Ok, S::Error> {
    time.map(|time| time.to_string()).serialize(serializer)
}

fn from_text<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
}

/// The answer to a search.
#[derive(Debug, Clone, Default, Deserialize)]
pub struct Reply {
    /// The first matches, in order.
    pub hits: Vec<Hit>,
    /// The number of matches, if asked for.
    pub total: Option<u64>,
    /// Leads to the next page.
    pub next_cursor: Option<String>,
    /// Names what was searched.
    #[serde(default)]
    pub snapshot: String,
    /// What the search cost.
    pub stats: Stats,
    /// The buckets that are not empty, oldest first, if asked for.
    #[serde(default)]
    pub histogram: Vec<Bucket>,
    /// The counts that `count_by` asked for.
    #[serde(default)]
    pub counts: BTreeMap<String, Counts>,
    /// The sums that `sum` asked for.
    #[serde(default)]
    pub sums: BTreeMap<String, serde_json::Value>,
    /// The table that `aggregate` asked for.
    pub aggregate: Option<Table>,
}

/// Matching spans that start in one interval.
#[derive(Debug, Clone, PartialEq, Deserialize)]
pub struct Bucket {
    /// The interval's start.
    #[serde(deserialize_with = "from_text")]
    pub start_time_unix_nano: u64,
    /// How many.
    pub count: u64,
}

/// Matching spans by service, name or status.
#[derive(Debug, Clone, Deserialize)]
pub struct Counts {
    /// The commonest values.
    pub values: Vec<Count>,
    /// Spans with any other value.
    pub other: u64,
}

/// Matching spans with one value.
#[derive(Debug, Clone, Deserialize)]
pub struct Count {
    /// The value.
    pub value: String,
    /// How many.
    pub count: u64,
    /// How many traces they are in, if the search is by trace.
    pub traces: Option<u64>,
}

/// One matching span.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Hit {
    /// Whose it is, if the key is one across teams.
    pub team: Option<String>,
    /// In hex.
    pub trace_id: String,
    /// In hex.
    pub span_id: String,
    /// In hex.
    pub parent_span_id: Option<String>,
    /// The span's name.
    pub name: String,
    /// Its resource's `service.name`.
    pub service: String,
    /// Its start.
    #[serde(serialize_with = "as_text", deserialize_with = "from_text")]
    pub start_time_unix_nano: u64,
    /// Its end.
    #[serde(serialize_with = "as_text", deserialize_with = "from_text")]
    pub end_time_unix_nano: u64,
    /// `unset`, `ok` or `error`.
    pub status: String,
    /// Text around its matches.
    #[serde(default)]
    pub snippets: Vec<Snippet>,
    /// Its values in the fields that were asked for.
    #[serde(default)]
    pub fields: BTreeMap<String, Vec<serde_json::Value>>,
}

/// Decoded text around a match.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Snippet {
    /// The field that it comes from.
    pub field: String,
    /// The text.
    pub text: String,
}

/// A search's cost, as the cluster reports it.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Stats {
    /// From arrival to answer.
    pub took_ms: f64,
    /// Waiting for its turn.
    pub queued_ms: f64,
    /// CPU time on all nodes.
    pub cpu_ms: f64,
    /// The team's segments.
    pub segments: u64,
    /// Those that were searched.
    pub segments_read: u64,
    /// Requests to the object store.
    pub store_requests: u64,
    /// Those of them that were second copies of a read. Older releases don't say.
    #[serde(default)]
    pub store_copies: u64,
    /// Bytes read from it.
    pub store_bytes: u64,
    /// Dependent rounds of reads.
    pub read_rounds: u64,
    /// Calls to other nodes. Older releases give neither this nor what follows.
    #[serde(default)]
    pub calls: u32,
    /// How many nodes they went to.
    #[serde(default)]
    pub nodes: u32,
    /// Its critical path, by stage.
    pub stages_ms: Option<Stages>,
    /// The same by cause.
    pub waits_ms: Option<Waits>,
    /// What it took over from earlier tries of the same search. None of that is in the figures above.
    #[serde(default)]
    pub reused: Reused,
}

impl Stats {
    /// All that the answer needed: what it spent itself, and what it took over.
    pub fn with_reused(self) -> Stats {
        let Reused { cpu_ms, store_requests, store_bytes } = self.reused;
        Stats {
            cpu_ms: self.cpu_ms + cpu_ms,
            store_requests: self.store_requests + store_requests,
            store_bytes: self.store_bytes + store_bytes,
            ..self
        }
    }
}

/// The cost of the work that an answer took over.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Reused {
    cpu_ms: f64,
    store_requests: u64,
    store_bytes: u64,
}

/// The milliseconds of a search's critical path in each stage.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Stages {
    door: f64,
    routing: f64,
    barrier: f64,
    tails: f64,
    directories: f64,
    segments: f64,
    snippets: f64,
    other: f64,
}

impl Stages {
    /// In the order of a search.
    pub fn each(self) -> [f64; 8] {
        [self.door, self.routing, self.barrier, self.tails, self.directories, self.segments, self.snippets, self.other]
    }
}

/// The milliseconds of a search's critical path for each cause.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Waits {
    store: f64,
    transit: f64,
    retries: f64,
    cpu: f64,
}

impl Waits {
    /// The store, transit, retries and CPU.
    pub fn each(self) -> [f64; 4] {
        [self.store, self.transit, self.retries, self.cpu]
    }
}

/// The reply of `GET /v1/admin/status`.
#[derive(Debug, Clone, Default, Deserialize)]
pub struct Status {
    /// Saved, and not yet on object storage.
    pub unsealed_bytes: u64,
    /// Merges that are running or due.
    pub compactions_pending: u64,
    /// By name.
    pub teams: BTreeMap<String, TeamStatus>,
}

impl Status {
    /// The sums over all teams.
    pub fn sum(&self) -> TeamStatus {
        self.teams.values().fold(TeamStatus::default(), |sum, team| TeamStatus {
            spans: sum.spans + team.spans,
            segments: sum.segments + team.segments,
            segments_in_volumes: sum.segments_in_volumes + team.segments_in_volumes,
            stored_bytes: sum.stored_bytes + team.stored_bytes,
            deletions_pending: sum.deletions_pending + team.deletions_pending,
        })
    }
}

/// One team's size.
#[derive(Debug, Clone, Copy, Default, Deserialize)]
pub struct TeamStatus {
    /// Saved spans.
    pub spans: u64,
    /// Its segments.
    pub segments: u64,
    /// Those of them that have a column. Older releases don't say.
    #[serde(default)]
    pub segments_in_volumes: u64,
    /// Its bytes on object storage.
    pub stored_bytes: u64,
    /// Deleted traces that are still in a segment.
    pub deletions_pending: u64,
}

/// Why one attempt at a request gave no answer.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// A 429 or a 503.
    #[error("{status}: {message}")]
    Refused {
        /// The HTTP status.
        status: u16,
        /// The server's hint.
        retry_after: Duration,
        /// The reply's body.
        message: String,
    },
    /// Any other status but success, or a body that can't be read. Not worth sending again.
    #[error("{status}: {message}")]
    Rejected {
        /// The HTTP status.
        status: u16,
        /// The reply's body, or what is wrong with it.
        message: String,
    },
    /// No connection, a broken one, or no reply in time. A write may have been saved.
    #[error("no reply: {0}")]
    Broken(String),
}

/// The outcome of a request, after any retries.
#[derive(Debug, Clone)]
pub struct Tried<T> {
    /// The answer, or the last failure.
    pub result: Result<T, Failure>,
    /// Requests sent.
    pub attempts: u32,
    /// Those that got a 429 or a 503.
    pub refusals: u32,
    /// The status and body of the first of those.
    pub first_refusal: Option<String>,
}

/// A page of a transcript.
#[derive(Debug, Deserialize)]
pub struct Transcript {
    /// In the order that they happened.
    pub entries: Vec<Entry>,
    /// Leads to the next page.
    pub next_cursor: Option<String>,
}

/// A message, a tool's call or result, or a span's failure.
#[derive(Debug, Deserialize)]
pub struct Entry {
    /// The span that it first appears in.
    pub span_id: String,
    /// Who said it, or what else it is.
    pub kind: String,
    /// The tool, or the span that failed.
    #[serde(default)]
    pub name: String,
    /// What was said.
    pub text: String,
}
