//! Tells which of some spans record a call that another of them records too.

use std::{cmp::Reverse, collections::HashMap, sync::LazyLock};

use tidewrack_index::{Hit, Scalar, Values, pause};
use tidewrack_spans::{SpanId, SpanKey, query::Fields};
use xxhash_rust::xxh3::xxh3_64;

/// What is read of each span, in the order in which [`Record::new`] takes it.
pub static FIELDS: LazyLock<[Fields; 7]> = LazyLock::new(|| {
    let [id, event, method] = ["gen_ai.response.id", "gcp.vertex.agent.event_id", "mcp.method.name"];
    ["call.model", "call.input_tokens", "call.output_tokens", "call.tool", id, event, method].map(Fields::unquoted)
});

/// A span is compared with so many of those that start next, and with as many that have its id.
const NEIGHBOURS: usize = 32;
/// A log record may follow its call by so many nanoseconds.
const LATEST_RECORD: u64 = 1_000_000_000;
/// So many spans of MCP may lie between two that record a tool's run.
const MOST_BETWEEN: usize = 3;

/// What a span says of its call. Most texts are hashed.
pub struct Record {
    pub key: SpanKey,
    end: u64,
    parent: Option<SpanId>,
    name: u64,
    model: Option<String>,
    tokens: [Option<i64>; 2],
    tool: Option<u64>,
    /// Those of the response, and of ADK's event.
    ids: [Option<u64>; 2],
    is_mcp: bool,
    /// Whether Anthropic's client made it. It does so for every request, whatever else records that.
    is_clients: bool,
    is_embedding: bool,
}

impl Record {
    /// With what it takes to pair it.
    pub const MEMORY: usize = 600;

    pub fn new(hit: &Hit, values: &Values) -> Record {
        let first = |at: usize| values.get(at)?.first();
        let text = |at| if let Scalar::Text(text) = first(at)? { Some(text).filter(|it| !it.is_empty()) } else { None };
        let hash = |at| text(at).map(|text| xxh3_64(text.as_bytes()));
        let is_instant = hit.end == hit.key.start;
        Record {
            key: SpanKey { start: hit.key.start.saturating_sub(u64::from(is_instant) * LATEST_RECORD), ..hit.key },
            // A span that is still running has no end.
            end: if hit.end < hit.key.start { u64::MAX } else { hit.end },
            parent: hit.parent,
            name: xxh3_64(hit.name.as_bytes()),
            model: text(0).map(|model| model[..model.floor_char_boundary(128)].to_owned()),
            tokens: [1, 2].map(|at| if let Scalar::Int(tokens) = first(at)? { Some(*tokens) } else { None }),
            tool: hash(3),
            ids: [hash(4), hash(5)],
            is_mcp: first(6).is_some(),
            is_clients: hit.name.starts_with("anthropic.") && hit.name.contains("messages."),
            is_embedding: hit.name.starts_with("embeddings ") || hit.name.starts_with("rerank "),
        }
    }

    /// A bit for each value that it has of a model's call.
    fn values(&self) -> u8 {
        let [input, output] = self.tokens.map(|tokens| u8::from(tokens.is_some()));
        4 * u8::from(self.model.is_some()) + 2 * input + output
    }

    fn is_child_of(&self, other: &Record) -> bool {
        self.parent == Some(other.key.span) && other.parent != Some(self.key.span)
    }

    /// The name of the model that answered mostly has a date added.
    fn has_model_of(&self, other: &Record) -> bool {
        self.model.as_ref().zip(other.model.as_ref()).is_some_and(|(a, b)| a.contains(b) || b.contains(a))
    }

    /// Whether it knows nothing of a response, and only stands around the span that does.
    fn wraps(&self, inner: &Record) -> bool {
        let is_request = inner.ids[0].is_some() || inner.is_clients || inner.is_embedding && inner.name == self.name;
        let is_empty = self.tokens == [None; 2] && self.ids == [None; 2];
        inner.is_child_of(self) && is_empty && is_request && self.has_model_of(inner)
    }

    fn has_response_of(&self, other: &Record) -> bool {
        let is_nested = self.is_child_of(other) || other.is_child_of(self);
        let outputs = self.tokens[1].zip(other.tokens[1]).map(|(a, b)| a == b);
        // One instrumentation records a call once. So equal ids there come from a server that gives out few.
        if outputs == Some(false) || self.name == other.name && !is_nested {
            return false;
        }
        let ids = (0..2).find_map(|at| Some(self.ids[at]? == other.ids[at]?));
        let has_id = self.ids != [None; 2] || other.ids != [None; 2];
        let is_linked = is_nested && has_id || self.is_clients != other.is_clients;
        ids.unwrap_or_else(|| is_linked && outputs.is_some() && self.has_model_of(other))
    }

    /// Of two spans with one response the fuller counts, and else the outer.
    fn repeats(&self, other: &Record) -> bool {
        let rank = |it: &Record| (it.values(), it.tokens[0], Reverse(it.key.start), it.end, it.key.span);
        let is_near = self.key.trace == other.key.trace && self.key.start <= other.end && other.key.start <= self.end;
        let adds_nothing = self.values() != 0 && self.values() & !other.values() == 0;
        is_near
            && adds_nothing
            && self.key.span != other.key.span
            && (self.wraps(other) || rank(self) < rank(other) && self.has_response_of(other))
    }
}

/// Sorts the records. For each it returns the index of one that counts in its place, if there is one.
pub async fn originals(records: &mut [Record]) -> Vec<Option<usize>> {
    records.sort_unstable_by_key(|it| (it.key.trace, it.key.start, it.key.span));
    let records = &*records;
    pause().await;
    let places =
        HashMap::<_, _>::from_iter(records.iter().enumerate().map(|(at, it)| ((it.key.trace, it.key.span), at)));
    let parent = |at: usize| places.get(&(records[at].key.trace, records[at].parent?)).copied();
    let mut by_id = Vec::from_iter(0..records.len());
    by_id.sort_by_key(|&at| (records[at].key.trace, records[at].ids[0]));
    let (mut originals, mut is_repeated) = (vec![None; records.len()], vec![false; records.len()]);
    for (at, record) in records.iter().enumerate() {
        if at.is_multiple_of(256) {
            pause().await;
        }
        let later =
            (at + 1..records.len()).take(NEIGHBOURS).take_while(|&it| records[it].key.trace == record.key.trace);
        let pairs = later.flat_map(|next| [(at, next), (by_id[at], by_id[next])]).chain(Some(at).zip(parent(at)));
        for (one, other) in pairs.flat_map(|(a, b)| [(a, b), (b, a)]) {
            if records[one].repeats(&records[other]) {
                originals[one] = Some(other);
            }
        }
        if record.is_mcp && record.tool.is_some() {
            let mut above = std::iter::successors(parent(at), |&at| parent(at)).take(MOST_BETWEEN + 1);
            // If an agent's tool asks the server twice, the tool has run twice.
            let is_same = |&it: &usize| {
                it != at && records[it].tool == record.tool && !is_repeated[it] && originals[it] != Some(at)
            };
            let original = above.find(|&it| records[it].tool.is_some()).filter(is_same);
            originals[at] = original.inspect(|&it| is_repeated[it] = true);
        }
    }
    originals
}
