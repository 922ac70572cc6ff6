//! The requests, replies and errors of [`Node`](crate::Node)'s public methods.

mod across;
mod aggregate;
mod arrival;
mod config;
mod found;
mod job;
mod limits;
mod nodes;
mod notes;
mod seen;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

pub(crate) use across::{Access, NamedTeam};
pub use across::{AcrossKeyStatus, Covered};
pub use aggregate::{Aggregate, Aggregated, AggregatedRow, By, Measure, Statistic};
pub use arrival::Arrival;
pub use config::{Config, Host, Roles, Shelving};
pub use found::{Handled, Listed, ListedSpan, Reason, Selection};
pub use job::{JobState, JobStatus, MOST_JOBS};
pub use limits::{Limit, TeamLimits};
pub use nodes::Nodes;
pub use notes::NoteRequest;
pub use seen::Seen;
use serde::{Deserialize, Serialize};
use tidewrack_engine::{Late, Overloaded, Past, Permit, Stats};
use tidewrack_index::{Dimension, Filter, Hit, Order, Snippet, Sortable, Sum, Values};
use tidewrack_spans::{
    otlp::Span,
    query::{Fields, Query},
};

/// Why a request was not served.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum Error {
    /// The request is wrong.
    #[error("{0}")]
    Invalid(String),
    /// The API key is unknown or revoked, or its scope does not cover the request.
    #[error("{0}")]
    Unauthorized(String),
    /// There is no such team, key or node.
    #[error("{0}")]
    NotFound(String),
    /// The name is taken.
    #[error("{0}")]
    Conflict(String),
    /// The snapshot that the request names is gone.
    #[error("the snapshot is gone; start again from the first page, without `cursor`, `at` and `after`")]
    CursorExpired,
    /// Refused for now; worth sending again after this long.
    #[error("overloaded")]
    Overloaded(Duration),
    /// The team has used up one of its limits for this long.
    #[error("the team is over its limit {0}; wait and try again, or ask the operator to raise it")]
    Limited(Limit, Duration),
    /// No majority, or needed data is out of reach.
    #[error("{0}")]
    Unavailable(String),
    /// Needed data is missing or corrupt in the bucket, until an operator puts it back.
    #[error("{0}")]
    Damaged(String),
    /// The request has not [seen](Seen) this revision of what it would change.
    #[error("what the request changes is at another revision than the one that it names; nothing was changed")]
    Stale(u64),
}

/// Why a cluster refuses reads once a restore has replaced it, unless the caller is [rescuing](Caller::rescuing) its spans.
pub const SUPERSEDED: &str = "this cluster has lost its bucket to another, so its answers would be out of date; \
                              `/readyz` says what to do";

impl Error {
    /// For a queue or a budget that is full, and does not know for how long.
    pub(crate) const BUSY: Self = Self::Overloaded(Duration::from_secs(1));
}

/// The result of a request.
pub type Result<T> = std::result::Result<T, Error>;

impl From<Overloaded> for Error {
    fn from(refusal: Overloaded) -> Self {
        Self::Overloaded(refusal.retry_after)
    }
}

impl Error {
    /// Whether it can be for the memory of a page's hits, so that a page of fewer may succeed.
    pub fn may_be_for_size(&self) -> bool {
        *self == Self::BUSY || matches!(self, Self::Invalid(_))
    }
}

impl From<Late> for Error {
    fn from(late: Late) -> Self {
        match late {
            Late::Overloaded(refusal) => refusal.into(),
            Late::TooLarge | Late::TooLong(tidewrack_engine::LONGEST_READ) => Self::Invalid(late.to_string()),
            Late::Stalled | Late::TooLong(_) => Self::Unavailable(late.to_string()),
        }
    }
}

/// What an API key may do.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Scope {
    /// Search and read traces.
    Read,
    /// Send spans.
    Write,
    /// Both, and annotate and delete traces.
    #[default]
    Full,
    /// Search and read traces, and annotate them.
    Annotate,
}

/// Which of a team's copies a write leaves standing, unless it has a later end for them.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Keep {
    /// Every one.
    All,
    /// Those that were saved since the last restore or accepted loss. Such a write is a *rescue*. If it names a
    /// [revision](Caller::seen), it replaces what rescues had saved by then.
    SinceRestore,
}

/// The holder of an API key. The ledger checks the key again at every use, so a revocation takes effect at once.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Caller {
    /// The team's number, which is its account in the engine.
    pub team: u32,
    pub(crate) key: [u8; 32],
    pub(crate) access: Access,
    /// What the request went through before this node's door: looking up the key, or all it did on another node.
    pub(crate) past: Past,
    /// Its write leaves out the spans that would replace such copies.
    #[serde(skip)]
    pub keeps: Option<Keep>,
    /// It wants what this cluster has, even if a restore has put another in its place.
    pub rescuing: bool,
    /// A sequence number of the team. Its spans are [refused](Error::Stale) if one would replace a later copy with the same end.
    #[serde(skip)]
    pub seen: Option<u64>,
    /// When its request reached this node. It replaces no copy with the same end that may be much later.
    #[serde(skip)]
    pub arrived: Option<Arrival>,
    /// Whether its spans may wait a little, to be logged together with others. See [`crate::Connection::is_patient`].
    #[serde(skip)]
    pub is_patient: bool,
}

/// One search.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct SearchRequest {
    /// The text to match.
    pub query: Query,
    /// Conditions on a span's ids, times and status.
    pub filter: Filter,
    /// The order of hits.
    pub order: Order,
    /// The most hits to return.
    pub limit: usize,
    /// Whether to count all matches.
    pub count: bool,
    /// Whether hits get snippets.
    pub snippets: bool,
    /// What to count matching spans by.
    pub count_by: CountBy,
    /// The fields whose values each hit comes with.
    pub fields: Vec<Fields>,
    /// One hit for each trace, and a total of traces.
    pub by_trace: bool,
    /// Where the previous page ended.
    pub cursor: Option<String>,
    /// The [`SearchReply::snapshot`] to search, in place of the newest.
    pub at: Option<String>,
    /// Only spans whose standing copies were saved after this one.
    pub after: Option<String>,
    /// Orders the hits by their greatest number in these fields, falling, and only ties by `order`. Spans without one don't match.
    #[serde(with = "tidewrack_index::stored::since_7")]
    pub largest: Option<Fields>,
}

/// A page of more hits than this is scheduled as a scan.
pub(crate) const LONG_PAGE: usize = 200;

impl SearchRequest {
    /// One for nothing but the number of spans that pass a filter.
    pub fn counting(filter: Filter) -> Self {
        Self {
            query: Query::And(Vec::new()),
            filter,
            order: Order::Newest,
            limit: 0,
            count: true,
            snippets: false,
            count_by: CountBy::default(),
            fields: Vec::new(),
            by_trace: false,
            cursor: None,
            at: None,
            after: None,
            largest: None,
        }
    }

    /// Those that it lists, counts, measures or orders by.
    pub fn fields_beside_query(&self) -> impl Iterator<Item = &Fields> {
        self.fields.iter().chain(self.count_by.fields()).chain(&self.largest)
    }

    /// Whether it has a form that the nodes of release 0.4.0 don't know.
    fn needs_format_7(&self) -> bool {
        let mut fields = self.query.fields().into_iter().chain(self.fields_beside_query());
        fields.any(|it| it.is_of_messages() || it.pattern().is_some())
            || self.largest.is_some()
            || self.count_by.aggregate.as_ref().is_some_and(Aggregate::needs_format_7)
            || self.query.trace_conditions().iter().any(|condition| condition.having().is_some())
    }

    /// Refuses such a form until the cluster's format is raised.
    pub(crate) fn check_format(&self) -> Result<()> {
        if tidewrack_format::current() < 7 && self.needs_format_7() {
            let advice = "this search needs format 7; an operator raises the format with `tidewrack upgrade`";
            return Err(Error::Conflict(advice.into()));
        }
        Ok(())
    }

    /// Whether it can't stop at the first few hits, and so belongs at the engine's door for scans.
    pub fn is_scan(&self) -> bool {
        self.count
            || self.count_by != CountBy::default()
            || self.by_trace
            || self.largest.is_some()
            || self.limit > LONG_PAGE
            || self.query.may_read_all()
            || !self.query.trace_conditions().is_empty()
    }
}

/// What to count matching spans by. The default is nothing.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CountBy {
    /// Start time, in buckets of this many nanoseconds.
    pub interval: Option<u64>,
    /// The values of each of these.
    pub values: BTreeSet<Dimension>,
    /// Not counted by, but added up.
    pub sums: BTreeSet<Fields>,
    /// Several keys together, with measures.
    pub aggregate: Option<Aggregate>,
}

impl CountBy {
    /// The fields among its [`values`](CountBy::values).
    pub fn counted(&self) -> impl Iterator<Item = &Fields> {
        self.values.iter().filter_map(|by| if let Dimension::Fields(fields) = by { Some(fields) } else { None })
    }

    /// All the fields that it names.
    pub fn fields(&self) -> Vec<&Fields> {
        self.counted().chain(&self.sums).chain(self.aggregate.iter().flat_map(Aggregate::fields)).collect()
    }
}

/// The counts of a search. Those that it did not ask for are empty.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Totals {
    /// Matching spans, or their traces.
    pub total: u64,
    /// Spans by the start of their bucket, in order.
    pub time: Vec<(u64, u64)>,
    /// Spans by their values.
    pub values: BTreeMap<Dimension, Commonest>,
    /// The sums of fields. One that no match has may be missing.
    pub sums: BTreeMap<Fields, Sum>,
    /// The table of measures.
    pub aggregated: Aggregated,
}

/// Counts of spans by some value.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Commonest {
    /// The commonest values, by falling count and then in order.
    pub values: Vec<(String, u64)>,
    /// For each of them, the traces that its spans are in. Empty unless the search is by trace.
    pub traces: Vec<u64>,
    /// The spans with any other.
    pub other: u64,
}

/// The answer to a search.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct SearchReply {
    /// The hits in order, each with its snippets.
    pub hits: Vec<(Hit, Vec<Snippet>)>,
    /// For each hit, its values in the fields that were asked for. Empty if none was.
    pub values: Vec<Values>,
    /// With [`SearchRequest::largest`], each hit's number.
    #[serde(with = "tidewrack_index::stored::since_7")]
    pub numbers: Vec<Sortable>,
    /// The exact number of matches, if asked for.
    pub total: Option<u64>,
    /// The counts that were asked for.
    pub counts: Totals,
    /// Leads to the next page, if there may be one.
    pub next_cursor: Option<String>,
    /// Names the snapshot that was searched.
    pub snapshot: String,
    /// Fields that the request names and that none of the team's spans has.
    pub unknown_fields: Vec<String>,
    /// Whether two spans record some of the calls, and those were too many to compare them all.
    #[serde(with = "tidewrack_index::stored::since_6")]
    pub may_repeat_calls: bool,
    /// The team's segments.
    pub segments: u64,
    /// Those that were searched.
    pub segments_read: u64,
    /// What the search cost, on all nodes.
    pub stats: Stats,
}

/// Consecutive spans of a trace.
pub struct TraceChunk {
    /// The spans, oldest first.
    pub spans: Vec<Span>,
    /// Covers the spans and one encoded copy of them.
    pub permit: Permit,
}

/// A team, as operators see it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TeamStatus {
    /// The number that its keys and the audit lines have.
    pub number: u32,
    /// What it has asked of the nodes that answered, since each of them started.
    pub demand: tidewrack_engine::Demand,
    /// Its name.
    pub name: String,
    /// What a search for everything counts. It is an estimate while the team's data can't be read in time.
    pub spans: u64,
    /// Its segments.
    pub segments: u64,
    /// The size of its objects.
    pub stored_bytes: u64,
    /// The protobuf of all its saved requests, resent spans included.
    pub ingested_bytes: u64,
    /// Saved protobuf that is not yet sealed.
    pub unsealed_bytes: u64,
    /// Merges that are running or due.
    pub compactions_pending: u64,
    /// Stored bytes that an earlier release wrote, and that are still to be rewritten.
    pub upgrade_pending_bytes: u64,
    /// Deleted traces that have not yet left its segments.
    pub deletions_pending: u64,
    /// Names of its objects that are missing or corrupt.
    pub damaged_objects: Vec<String>,
    /// Spans from before a loss that are kept in the bucket, and not saved.
    pub lost_and_found: u64,
    /// How long after its start a span is kept.
    pub retention: Option<Duration>,
    /// What it may use.
    pub limits: TeamLimits,
    /// Those of its segments that have a column in a volume.
    #[serde(with = "tidewrack_index::stored::since_7")]
    pub segments_in_volumes: u64,
    /// The part of `stored_bytes` that its volumes take.
    #[serde(with = "tidewrack_index::stored::since_7")]
    pub volume_bytes: u64,
}

/// An API key, without its secret.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyStatus {
    /// Names the key in revocations.
    pub id: String,
    /// What it may do.
    pub scope: Scope,
}

/// A key that was just made. Its secret is not stored, and can't be shown again.
#[derive(Debug, Clone)]
pub struct NewKey {
    /// Names the key in revocations.
    pub id: String,
    /// The bearer token.
    pub api_key: String,
    /// What it may do.
    pub scope: Scope,
}

/// A node, as operators see it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// Where clients reach it.
    pub url: String,
    /// Where other nodes reach it.
    pub address: String,
    /// Its failure domain.
    pub zone: String,
    /// The work that it takes.
    pub roles: Roles,
    /// Whether it has reported lately.
    pub up: bool,
    /// Whether it can't reach the bucket or get CPU time, though others can.
    pub sick: bool,
    /// Whether its work is being moved to others.
    pub draining: bool,
    /// Whether it has reserved a stop.
    pub may_stop: bool,
    /// The latest format that its build knows, or 0 if it has not said.
    pub latest_format: u8,
}

/// The whole cluster.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterStatus {
    /// Its members.
    pub nodes: Vec<NodeStatus>,
    /// Its teams, by name.
    pub teams: Vec<TeamStatus>,
    /// Whether any node has reached the bucket lately.
    pub bucket_reachable: bool,
    /// Why the bucket keeps old versions of deleted objects, and what to do about it.
    pub erasure_refused: Option<String>,
    /// The id that its records in the bucket have.
    pub id: u64,
    /// The format that it stores and speaks.
    pub format: u8,
}
