//! Tells which of some spans record a call that another of them records too.

use std::{cmp::Reverse, collections::HashMap, sync::LazyLock};

use tidewrack_index::{Hit, Scalar, Values, pause};
use tidewrack_spans::{
    SpanId, SpanKey, Status, TraceId,
    query::{Fields, is_same_model},
};
use xxhash_rust::xxh3::xxh3_64;

/// What is read of each span, in the order in which [`Record::new`] takes it.
pub static FIELDS: LazyLock<[Fields; 8]> = LazyLock::new(|| {
    let [id, event, method] = ["gen_ai.response.id", "gcp.vertex.agent.event_id", "mcp.method.name"];
    ["call.model", "call.input_tokens", "call.output_tokens", "call.tool", id, event, method, "rpc.service"]
        .map(Fields::unquoted)
});

/// The names of OpenInference's spans for the requests of providers' clients: OpenAI's chats, those of others, and embeddings.
pub const REQUESTS: [&[&str]; 3] = [
    &["ChatCompletion", "Response"],
    &[
        "messages.create",
        "messages.parse",
        "messages.stream",
        "beta.messages.create",
        "beta.messages.parse",
        "beta.messages.stream",
        "GenerateContent",
        "GenerateContentStream",
        "AsyncGenerateContent",
        "AsyncGenerateContentStream",
        "bedrock.converse",
        "bedrock.converse_stream",
        "bedrock.invoke_model",
        "bedrock.invoke_model_with_response_stream",
    ],
    &["CreateEmbeddings", "EmbedContent", "AsyncEmbedContent"],
];
/// The `rpc.service` of OpenTelemetry's spans for the requests of Bedrock's client.
pub const BEDROCK: &str = "Bedrock Runtime";

/// Who records every request of a provider's client, whatever else does.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Client {
    Anthropic,
    OpenInference,
    /// The same, for embeddings. They have no tokens of output.
    Embedder,
    Botocore,
}

impl Client {
    fn of(name: &str, service: Option<&str>) -> Option<Client> {
        match REQUESTS.iter().position(|names| names.contains(&name)) {
            Some(2) => Some(Client::Embedder),
            Some(_) => Some(Client::OpenInference),
            None if name.starts_with("anthropic.") && name.contains("messages.") => Some(Client::Anthropic),
            None => (service == Some(BEDROCK)).then_some(Client::Botocore),
        }
    }
}

/// A span is compared with so many of those that start next, and with as many that have its id.
const NEIGHBOURS: usize = 32;
/// A log record may follow its call by so many nanoseconds.
const LATEST_RECORD: u64 = 1_000_000_000;
/// Two spans of a model's call start within so many nanoseconds.
pub const NEAR: u64 = 600_000_000_000;
/// The most spans that record one response.
const MOST_OF_CALL: usize = 8;
/// So many spans of MCP may lie between two that record a tool's run.
pub const MOST_BETWEEN: usize = 3;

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
    has_failed: bool,
    client: Option<Client>,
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
            has_failed: hit.status == Status::Error,
            client: Client::of(&hit.name, text(7).map(|it| &**it)),
            is_embedding: hit.name.starts_with("embeddings ") || hit.name.starts_with("rerank "),
        }
    }

    /// If it tells of a model's call: the latest start of a span that overlaps it.
    pub fn reach(&self) -> Option<u64> {
        (self.values() != 0).then(|| self.end.min(self.key.start.saturating_add(NEAR)).saturating_add(LATEST_RECORD))
    }

    /// Its parent, if a tool that MCP records again may be there or further up.
    pub fn leads_to(&self) -> Option<(TraceId, SpanId)> {
        self.parent.filter(|_| self.is_mcp || self.tool.is_none()).map(|parent| (self.key.trace, parent))
    }

    /// A bit for each value that it has of a model's call.
    fn values(&self) -> u8 {
        let [input, output] = self.tokens.map(|tokens| u8::from(tokens.is_some()));
        4 * u8::from(self.model.is_some()) + 2 * input + output
    }

    fn is_child_of(&self, other: &Record) -> bool {
        self.parent == Some(other.key.span) && other.parent != Some(self.key.span)
    }

    fn has_model_of(&self, other: &Record) -> bool {
        self.model.as_ref().zip(other.model.as_ref()).is_some_and(|(a, b)| is_same_model(a, b))
    }

    /// An alias may stand for a name with any ending.
    fn may_have_model_of(&self, other: &Record) -> bool {
        self.model.as_ref().zip(other.model.as_ref()).is_some_and(|(a, b)| a.contains(b) || b.contains(a))
    }

    fn overlaps(&self, other: &Record) -> bool {
        let (own, others) = (self.key, other.key);
        let is_near = own.start.abs_diff(others.start) < NEAR - LATEST_RECORD;
        own.trace == others.trace
            && own.span != others.span
            && is_near
            && own.start <= other.end
            && others.start <= self.end
    }

    /// Whether it knows nothing of a response.
    fn is_empty(&self) -> bool {
        self.tokens == [None; 2] && self.ids == [None; 2]
    }

    /// Whether it only stands around the span that knows the response.
    fn wraps(&self, inner: &Record) -> bool {
        let is_request =
            inner.ids[0].is_some() || inner.client.is_some() || inner.is_embedding && inner.name == self.name;
        inner.is_child_of(self) && self.is_empty() && is_request && self.has_model_of(inner) && self.overlaps(inner)
    }

    fn is_nested_with(&self, other: &Record) -> bool {
        self.is_child_of(other) || other.is_child_of(self)
    }

    /// `None` unless both have one.
    fn has_id_of(&self, other: &Record) -> Option<bool> {
        (0..2).find_map(|at| Some(self.ids[at]? == other.ids[at]?))
    }

    /// Whether the counts of the input, and of the output, are equal.
    fn has_tokens_of(&self, other: &Record) -> [Option<bool>; 2] {
        [0, 1].map(|at| Some(self.tokens[at]? == other.tokens[at]?))
    }

    /// Whether the two must count apart, whatever a third span has in common with both.
    fn excludes(&self, other: &Record) -> bool {
        let (id, is_nested) = (self.has_id_of(other), self.is_nested_with(other));
        id == Some(false)
            || self.has_tokens_of(other)[1] == Some(false)
            // One instrumentation records a call once. So equal ids there come from a server that gives out few.
            || self.name == other.name && !is_nested
            || id.is_none() && self.parent == other.parent
    }

    fn has_response_of(&self, other: &Record) -> bool {
        let is_child = |child: &Record, parent: &Record| {
            let has_id = child.ids != [None; 2] || parent.ids != [None; 2];
            let is_equal = match child.has_tokens_of(parent) {
                [Some(true), Some(true)] => has_id || child.client.is_some(),
                [Some(true), None] => child.client == Some(Client::Embedder),
                [None, Some(true)] => has_id,
                _ => false,
            };
            // The span of a stream's request ends before the response is known.
            let is_answered = parent.ids[0].is_some() || child.client.is_some() && parent.tokens[1].is_some();
            let only_asks = child.is_empty() && !child.has_failed && is_answered;
            child.is_child_of(parent) && (is_equal || only_asks) && child.has_model_of(parent)
        };
        self.overlaps(other) && self.has_id_of(other).unwrap_or_else(|| is_child(self, other) || is_child(other, self))
    }

    /// Whether the two may well be one call, though no id can tell.
    fn resembles(&self, other: &Record) -> bool {
        let has_id = self.ids != [None; 2] || other.ids != [None; 2];
        let is_nested = self.is_nested_with(other);
        let only_names_differ = is_nested && (self.is_empty() || other.is_empty()) && !self.has_model_of(other);
        (self.client != other.client || has_id && is_nested)
            && self.overlaps(other)
            && self.has_id_of(other).is_none()
            && (self.tokens[1] == other.tokens[1] || only_names_differ)
            && self.may_have_model_of(other)
    }
}

/// What is known of a record.
pub struct Verdict {
    /// The index of one that counts in its place.
    pub original: Option<usize>,
    /// Whether it counts beside another that may be the same call.
    pub is_in_doubt: bool,
    /// Whether it and another could be one call, if there were no third.
    pub is_related: bool,
}

/// The records of each response.
struct Responses {
    /// For each record, its index in `members`.
    of: Vec<usize>,
    members: Vec<Vec<usize>>,
    are_related: Vec<bool>,
}

impl Responses {
    fn relate(&mut self, one: usize, other: usize) {
        (self.are_related[one], self.are_related[other]) = (true, true);
    }

    fn join(&mut self, records: &[Record], one: usize, other: usize) {
        if !records[one].has_response_of(&records[other]) || records[one].excludes(&records[other]) {
            return;
        }
        self.relate(one, other);
        let (from, to) = (self.of[one], self.of[other]);
        let (own, others) = (&self.members[from], &self.members[to]);
        if from != to
            && own.len() + others.len() <= MOST_OF_CALL
            && !own.iter().any(|&a| others.iter().any(|&b| records[a].excludes(&records[b])))
        {
            for at in std::mem::take(&mut self.members[from]) {
                self.of[at] = to;
                self.members[to].push(at);
            }
        }
    }
}

async fn pace(at: usize) {
    if at.is_multiple_of(256) {
        pause().await;
    }
}

/// Sorts the records, and judges each.
pub async fn verdicts(records: &mut [Record]) -> Vec<Verdict> {
    records.sort_unstable_by_key(|it| (it.key.trace, it.key.start, it.key.span));
    let (records, len) = (&*records, records.len());
    pause().await;
    let places =
        HashMap::<_, _>::from_iter(records.iter().enumerate().map(|(at, it)| ((it.key.trace, it.key.span), at)));
    let parent = |at: usize| places.get(&(records[at].key.trace, records[at].parent?)).copied();
    let later = |at: usize| {
        let next = records[at + 1..].iter().take(NEIGHBOURS);
        at + 1..at + 1 + next.take_while(|it| it.key.trace == records[at].key.trace).count()
    };
    let mut by_id = Vec::from_iter(0..len);
    by_id.sort_by_key(|&at| (records[at].key.trace, records[at].ids[0]));
    let (mut originals, mut is_repeated) = (vec![None; len], vec![false; len]);
    let members = (0..len).map(|at| vec![at]).collect();
    let mut responses = Responses { of: (0..len).collect(), members, are_related: vec![false; len] };
    // Parent and child go first, since ids may be shared.
    for (at, record) in records.iter().enumerate() {
        pace(at).await;
        match parent(at) {
            Some(outer) if records[outer].wraps(record) => {
                originals[outer] = Some(at);
                responses.relate(at, outer);
            }
            Some(outer) => responses.join(records, at, outer),
            None => {}
        }
    }
    for (at, &with_id) in by_id.iter().enumerate() {
        pace(at).await;
        for next in later(at) {
            responses.join(records, at, next);
            responses.join(records, with_id, by_id[next]);
        }
    }
    for (at, record) in records.iter().enumerate() {
        pace(at).await;
        // The fullest counts, and else the outermost.
        let best = responses.members[responses.of[at]].iter().copied().max_by_key(|&member| {
            let it = &records[member];
            (it.values(), !it.is_empty(), it.tokens[0], Reverse(it.key.start), it.end, it.key.span)
        });
        let has_all = |&it: &usize| it != at && record.values() != 0 && record.values() & !records[it].values() == 0;
        originals[at] = originals[at].or(best.filter(has_all));
        if record.is_mcp && record.tool.is_some() {
            let mut above = std::iter::successors(parent(at), |&at| parent(at)).take(MOST_BETWEEN + 1);
            let nearest = above.find(|&it| records[it].tool.is_some());
            let same = nearest.filter(|&it| it != at && records[it].tool == record.tool);
            same.into_iter().for_each(|it| responses.relate(at, it));
            // If an agent's tool asks the server twice, the tool has run twice.
            let original = same.filter(|&it| !is_repeated[it] && originals[it] != Some(at));
            originals[at] = original.inspect(|&it| is_repeated[it] = true);
        }
    }
    let mut are_in_doubt = vec![false; len];
    for (at, record) in records.iter().enumerate() {
        pace(at).await;
        for other in later(at).chain(parent(at)) {
            if record.resembles(&records[other]) {
                responses.relate(at, other);
                if originals[at].or(originals[other]).is_none() {
                    (are_in_doubt[at], are_in_doubt[other]) = (true, true);
                }
            }
        }
    }
    let verdict = |at: usize| Verdict {
        original: originals[at],
        is_in_doubt: are_in_doubt[at],
        is_related: responses.are_related[at],
    };
    (0..len).map(verdict).collect()
}
