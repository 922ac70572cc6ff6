//! What callers ask of a tail or segment, and what they get back.

use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewrack_spans::query::Query;
use tidewrack_spans::{SpanId, SpanKey, Status, TraceId};

use crate::row::Row;
use crate::{Breakdown, Facets, NoteTable};

/// Says that one copy of a span was replaced. A mark that matches no copy is ignored.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Mark {
    /// The span.
    pub key: SpanKey,
    /// The sequence number that saved the copy.
    pub saved: u64,
    /// The copy is invisible to this snapshot and later ones. If it equals `saved`, the copy never stood.
    pub replaced: u64,
}

/// Which copies a search may see.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Visible {
    /// Copies saved after this sequence number are hidden.
    pub snapshot: u64,
    /// Replacements that the source may not know of, sorted.
    pub marks: Vec<Mark>,
    /// Traces hidden at any snapshot, sorted. All of a search's sources share them.
    pub deleted: Arc<[TraceId]>,
}

/// The order of hits, by [`SpanKey`].
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Order {
    /// Descending.
    #[default]
    Newest,
    /// Ascending.
    Oldest,
}

impl Order {
    /// Compares two keys, so that the one that is listed first is the lesser.
    pub fn compare(self, a: &SpanKey, b: &SpanKey) -> std::cmp::Ordering {
        match self {
            Order::Newest => b.cmp(a),
            Order::Oldest => a.cmp(b),
        }
    }
}

/// Conditions on a span apart from its text. The default lets every span through.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Filter {
    /// The earliest start time.
    pub start: u64,
    /// The start time that is the first too late.
    pub end: Option<u64>,
    /// Only this trace.
    pub trace: Option<TraceId>,
    /// Only this span id.
    pub span: Option<SpanId>,
    /// Only this status.
    pub status: Option<Status>,
    /// Only this span name.
    pub name: Option<String>,
    /// Only this service.
    pub service: Option<String>,
    /// The least end time minus start time.
    pub min_duration_ns: u64,
    /// Only copies that were saved after this sequence number.
    pub saved_after: u64,
    /// In place of spans, the [notes](tidewrack_spans::note) with these starts. `start` is then the earliest time that one was saved.
    pub notes: Option<RangeInclusive<u64>>,
}

impl Filter {
    /// The starts that it lets through. There may be none.
    pub fn starts(&self) -> RangeInclusive<u64> {
        match (&self.notes, self.end) {
            (Some(starts), _) => starts.clone(),
            (None, Some(0)) => RangeInclusive::new(1, 0),
            (None, end) => self.start..=end.map_or(u64::MAX, |end| end - 1),
        }
    }
}

/// A search of one source.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Search {
    /// The condition on text.
    pub query: Query,
    /// The other conditions.
    pub filter: Filter,
    /// The order of hits.
    pub order: Order,
    /// The most hits wanted.
    pub limit: usize,
    /// Hits come strictly after this key in `order`. The total and the facets ignore it.
    pub after: Option<SpanKey>,
    /// A hint: hits past this key in `order` are not needed.
    pub until: Option<SpanKey>,
    /// A hint: other sources had about one match in this many spans, or fewer. 0 if nothing is known.
    pub spacing: u32,
    /// A hint: the snippets of the hits will be wanted.
    pub snippets: bool,
    /// Whether to count all matching spans.
    pub count: bool,
    /// Asks for facets.
    pub facets: Option<Breakdown>,
    /// Gives each trace's first match in `order` as the hits, ignoring `after`.
    pub by_trace: bool,
    /// The annotations that the facets name, as far as matches can have them.
    pub notes: Vec<Arc<NoteTable>>,
}

impl Search {
    /// The newest `limit` matches, and nothing more.
    pub fn new(query: Query, limit: usize) -> Search {
        Search {
            query,
            filter: Filter::default(),
            order: Order::Newest,
            limit,
            after: None,
            until: None,
            spacing: 0,
            snippets: false,
            count: false,
            facets: None,
            by_trace: false,
            notes: Vec::new(),
        }
    }
}

/// Where a hit is in the source that found it, and where in its text the query matched.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    pub(crate) recipe: u32,
    pub(crate) origin: u32,
    pub(crate) witnesses: Vec<Witness>,
}

impl Place {
    /// The spans of one source have the same resource and scope if this is equal.
    pub fn origin(&self) -> u32 {
        self.origin
    }
}

/// Where a phrase matched.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Witness {
    /// Its index among the query's positive phrases.
    pub phrase: u32,
    /// Whether the value is the resource's.
    pub in_origin: bool,
    /// The position of its last token.
    pub last: u32,
    /// The run that holds that token; `None` for any that holds the whole match.
    pub run: Option<u32>,
}

impl Witness {
    /// A hit shows at most this many phrases.
    pub const MOST: usize = 3;
}

/// A matching span.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hit {
    /// Its identity.
    pub key: SpanKey,
    /// End time in Unix nanoseconds.
    pub end: u64,
    /// Its parent, unless it is a root.
    pub parent: Option<SpanId>,
    /// Its name.
    pub name: String,
    /// Its resource's `service.name`.
    pub service: String,
    /// Its status code.
    pub status: Status,
    /// Its length as protobuf, without resource and scope.
    pub size: u64,
    /// What to hand back to the same source for snippets or the span itself.
    pub place: Place,
    /// Its snippets, if the search had their text at hand.
    pub snippets: Option<Vec<Snippet>>,
}

impl Hit {
    pub(crate) fn of(row: &Row, witnesses: Vec<Witness>) -> Hit {
        let Row { key, end, parent, status, size, recipe, origin, .. } = *row;
        let (name, service, place) = (row.name.to_owned(), row.service.to_owned(), Place { recipe, origin, witnesses });
        Hit { key, end, parent, name, service, status, size, place, snippets: None }
    }
}

/// One source's answer to a search.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Found {
    /// The first matches, in the order asked.
    pub hits: Vec<Hit>,
    /// How many spans match, if a count was asked for.
    pub total: u64,
    /// Their breakdown, if it was asked for.
    pub facets: Facets,
}

/// Decoded text around a match.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snippet {
    /// The field whose value holds it.
    pub field: String,
    /// The text.
    pub text: String,
}

/// What decides whether a resent span replaces a stored copy.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Saved {
    /// The copy's end time.
    pub end: u64,
    /// The sequence number that saved it.
    pub saved: u64,
    /// Its [`digest`](tidewrack_spans::otlp::Span::digest).
    pub digest: u128,
}

/// What a seal or merge keeps. A dropped copy takes with it all text that only it used.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keep {
    /// Replacements to write into the output. Copies that never stood are dropped.
    pub marks: Vec<Mark>,
    /// Traces to drop.
    pub deleted: Vec<TraceId>,
    /// Copies replaced at or below this sequence number are dropped.
    pub horizon: u64,
    /// Spans that start before this time are dropped.
    pub retain_from: u64,
    /// As (sequence number, time): so are copies that were saved up to that number and start before that time.
    pub former_cutoffs: Vec<(u64, u64)>,
    /// Spans that start after this time are sealed apart from the rest. They are the newest of all, so a search for
    /// the newest matches would otherwise have to read every segment that has one.
    pub ahead_after: u64,
    /// The most copies in one sealed segment.
    pub max_spans: u32,
    /// The memory that a merge may use if it helps. See [`merge_memory_within`](crate::merge_memory_within).
    pub memory: usize,
    /// The most bytes that a merge spends on lists of grams, and then on sets of rows. `None` follows the size of the segment, and is
    /// what [`merge_memory`](crate::merge_memory) allows for. Only tests and measurements set it: without the lists a merge takes half
    /// the time, and a rare phrase reads ten times the bytes. See `journal/merge-cost.md`.
    pub gram_bytes: Option<usize>,
    /// The filters of a merge's inputs, by the id of each one's object. With them it need not find their runs again.
    pub filters: Vec<(u128, crate::directory::Directory)>,
    /// A large segment of the team. Merges that are given the same one rank much the same words, so a later one can take over their grams.
    pub lexicon: Option<crate::Segment>,
    /// Whether the output will soon be merged again, so that its filter should be fit to inherit.
    pub is_interim: bool,
    /// Whether a merge makes no new grams, and makes its filter as coarse as [`Self::memory`] requires. The output gives the same
    /// answers, more slowly. See [`lean_merge_memory`](crate::lean_merge_memory).
    pub is_lean: bool,
    /// Whether the cluster has reached format 7, whose segments have [parts](crate::Part).
    pub has_parts: bool,
    /// The [secret](crate::Part::Secret) of a merge's output. It must be new, and be kept nowhere else.
    pub secret: Option<[u8; 16]>,
}

impl Default for Keep {
    /// Keeps everything, in one segment.
    fn default() -> Keep {
        Keep {
            marks: Vec::new(),
            deleted: Vec::new(),
            horizon: 0,
            retain_from: 0,
            former_cutoffs: Vec::new(),
            ahead_after: u64::MAX,
            max_spans: u32::MAX,
            memory: usize::MAX,
            gram_bytes: None,
            filters: Vec::new(),
            lexicon: None,
            is_interim: false,
            is_lean: false,
            has_parts: true,
            secret: None,
        }
    }
}
