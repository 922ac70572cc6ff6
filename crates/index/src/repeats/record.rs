//! What one span says of its call, and what two such records say of each other.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use serde::{Deserialize, Serialize};
use tidewrack_spans::otlp::Value;
use tidewrack_spans::query::{Fields, Query, Sides, Test, is_same_model};
use tidewrack_spans::{SpanId, SpanKey, Status, TraceId};
use xxhash_rust::xxh3::xxh3_64;

use crate::counts::Key;
use crate::row::Row;
use crate::{Hit, Scalar, Values};

/// What is read of each span, in the order in which [`About::records`] takes it.
pub(crate) static FIELDS: LazyLock<[Fields; 8]> = LazyLock::new(|| {
    let [id, event, method] = ["gen_ai.response.id", "gcp.vertex.agent.event_id", MCP_METHOD];
    ["call.model", "call.input_tokens", "call.output_tokens", "call.tool", id, event, method, "rpc.service"]
        .map(Fields::unquoted)
});

/// The field that the spans of MCP have.
pub(crate) const MCP_METHOD: &str = "mcp.method.name";
/// The test of it that those of a tool's run pass.
static CALLS_TOOL: LazyLock<Test> = LazyLock::new(|| match Query::parse("tools_call") {
    Ok(Query::Phrase(phrase)) => Test::Phrase(phrase),
    _ => unreachable!("it is a phrase"),
});

/// The names of OpenInference's spans for the requests of providers' clients: OpenAI's chats, those of others, and embeddings.
const REQUESTS: [&[&str]; 3] = [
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
const BEDROCK: &str = "Bedrock Runtime";

/// Who records every request of a provider's client, whatever else does.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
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

/// A log record may follow its call by so many nanoseconds.
const LATEST_RECORD: u64 = 1_000_000_000;

/// The times in which a model's call with this start and duration may overlap another span of itself. It has no duration while it runs.
pub(crate) fn reach(start: u64, duration: u64) -> [u64; 2] {
    match duration {
        0 => [start.saturating_sub(LATEST_RECORD), start.saturating_add(CallRecord::NEAR)],
        _ => [start, start.saturating_add(duration.min(CallRecord::NEAR))],
    }
}

/// What a record takes from its span apart from its values.
pub(crate) struct About<'a> {
    key: SpanKey,
    end: u64,
    parent: Option<SpanId>,
    name: &'a str,
    status: Status,
}

impl<'a> About<'a> {
    pub fn of(&Row { key, end, parent, name, status, .. }: &Row<'a>) -> Self {
        About { key, end, parent, name, status }
    }

    /// The span's record as a model's call, and as a tool's, if it is such. It has this text in each of the [`FIELDS`].
    pub fn records(&self, values: [Option<&str>; 8]) -> [Option<CallRecord>; 2] {
        let About { key, end, parent, name, status } = *self;
        let [model, input, output, tool, response, event, method, service] = values;
        let hash = |text: Option<&str>| text.filter(|it| !it.is_empty()).map(|text| xxh3_64(text.as_bytes()));
        let bare = || CallRecord {
            trace: key.trace,
            start: key.start.saturating_sub(u64::from(end == key.start) * LATEST_RECORD),
            span: key.span,
            own_start: key.start,
            // A span that is still running has no end.
            end: if end < key.start { u64::MAX } else { end },
            parent,
            ..CallRecord::default()
        };
        let of_model = || CallRecord {
            name: xxh3_64(name.as_bytes()),
            model: model.map(|model| model[..model.floor_char_boundary(128)].to_owned()),
            tokens: [input, output].map(|tokens| tokens?.parse().ok()),
            ids: [response, event].map(hash),
            has_failed: status == Status::Error,
            client: Client::of(name, service),
            is_embedding: name.starts_with("embeddings ") || name.starts_with("rerank "),
            ..bare()
        };
        let of_tool = || CallRecord { is_of_tool: true, tool: hash(tool), is_mcp: method.is_some(), ..bare() };
        let calls_tool =
            || method.is_some_and(|text| text == "tools/call" || CALLS_TOOL.accepts(Value::Text { text, at: 0 }));
        [model.or(output).map(|_| of_model()), (tool.is_some() || calls_tool()).then(of_tool)]
    }
}

/// What a span says of its call. Most texts are hashed. A trace's records sort together: those of models, and then those of tools.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CallRecord {
    /// The span's trace.
    pub trace: TraceId,
    pub(crate) is_of_tool: bool,
    pub(super) start: u64,
    pub(super) span: SpanId,
    /// The span's start, which that of an instant's record is before.
    own_start: u64,
    pub(super) end: u64,
    pub(crate) parent: Option<SpanId>,
    name: u64,
    model: Option<String>,
    pub(super) tokens: [Option<i64>; 2],
    pub(super) tool: Option<u64>,
    /// Those of the response, and of ADK's event.
    pub(super) ids: [Option<u64>; 2],
    pub(crate) is_mcp: bool,
    has_failed: bool,
    client: Option<Client>,
    is_embedding: bool,
    /// Whether it is a repeat, if its source is taken alone.
    pub is_repeat_in_source: bool,
}

impl Key for CallRecord {
    fn heap(&self) -> usize {
        self.model.as_ref().map_or(0, |model| model.len() + 16)
    }
}

impl CallRecord {
    /// With what it takes to pair it.
    pub const MEMORY: usize = 600;
    /// Two spans of a model's call start within so many nanoseconds.
    pub const NEAR: u64 = 600_000_000_000;

    /// The span above it, if it is one of MCP.
    pub fn caller(&self) -> Option<SpanId> {
        self.parent.filter(|_| self.is_of_tool && self.is_mcp)
    }

    /// Whether it can bear on a verdict, given all the [callers](CallRecord::caller) of its trace.
    pub fn matters(&self, callers: &BTreeSet<SpanId>) -> bool {
        !self.is_of_tool || self.is_mcp || callers.contains(&self.span)
    }

    /// What [`CallRecord::of_hit`] needs the values of.
    pub fn fields() -> &'static [Fields] {
        &*FIELDS
    }

    /// A span's records of some sides.
    pub fn of_hit(hit: &Hit, values: &Values, sides: Sides) -> impl Iterator<Item = CallRecord> + use<> {
        let text = |scalar: &Scalar| match scalar {
            Scalar::Text(text) => text.clone(),
            Scalar::Int(int) => int.to_string(),
            Scalar::Double(double) => format!("{double:?}"),
            Scalar::Bool(bool) => bool.to_string(),
        };
        let least: [_; 8] = std::array::from_fn(|at| values.get(at)?.iter().map(text).min());
        let about = About { key: hit.key, end: hit.end, parent: hit.parent, name: &hit.name, status: hit.status };
        let [model, tool] = about.records(least.each_ref().map(Option::as_deref));
        model.filter(|_| sides.models).into_iter().chain(tool.filter(|_| sides.tools))
    }

    /// A query for the spans that have such records.
    pub fn spans(sides: Sides) -> Query {
        let models = ["@call.model:*", "@call.output_tokens:*"].map(String::from);
        any_of(sides, models, ["@call.tool:*".into(), format!("@{MCP_METHOD}:tools_call")])
    }

    /// One that a span of every pair matches, and that the index settles. Most teams have no such span.
    pub fn suspects(sides: Sides) -> Query {
        let others = ["@name:anthropic @name:messages", "@name:embeddings", "@name:rerank"];
        let ids = [4, 5].map(|at| format!("@{}:*", FIELDS[at].name()));
        // Their words are common, and a column has the names.
        let clients = REQUESTS.concat().into_iter().map(|name| format!("@name:=\"{name}\""));
        let models = clients.chain(ids).chain(others.map(String::from)).chain([format!("@rpc.service:\"{BEDROCK}\"")]);
        any_of(sides, models, [format!("@{MCP_METHOD}:*")])
    }

    /// Its span's.
    pub fn key(&self) -> SpanKey {
        SpanKey { start: self.own_start, trace: self.trace, span: self.span }
    }

    /// A bit for each value that it has of a model's call.
    pub(super) fn values(&self) -> u8 {
        let [input, output] = self.tokens.map(|tokens| u8::from(tokens.is_some()));
        4 * u8::from(self.model.is_some()) + 2 * input + output
    }

    fn is_child_of(&self, other: &CallRecord) -> bool {
        self.parent == Some(other.span) && other.parent != Some(self.span)
    }

    fn has_model_of(&self, other: &CallRecord) -> bool {
        self.model.as_ref().zip(other.model.as_ref()).is_some_and(|(a, b)| is_same_model(a, b))
    }

    /// An alias may stand for a name with any ending.
    fn may_have_model_of(&self, other: &CallRecord) -> bool {
        self.model.as_ref().zip(other.model.as_ref()).is_some_and(|(a, b)| a.contains(b) || b.contains(a))
    }

    pub(super) fn overlaps(&self, other: &CallRecord) -> bool {
        let is_near = self.start.abs_diff(other.start) < Self::NEAR - LATEST_RECORD;
        self.span != other.span && is_near && self.start <= other.end && other.start <= self.end
    }

    /// Whether it knows nothing of a response.
    pub(super) fn is_empty(&self) -> bool {
        self.tokens == [None; 2] && self.ids == [None; 2]
    }

    /// Whether it only stands around the span that knows the response.
    pub(super) fn wraps(&self, inner: &CallRecord) -> bool {
        let is_request =
            inner.ids[0].is_some() || inner.client.is_some() || inner.is_embedding && inner.name == self.name;
        inner.is_child_of(self) && self.is_empty() && is_request && self.has_model_of(inner) && self.overlaps(inner)
    }

    fn is_nested_with(&self, other: &CallRecord) -> bool {
        self.is_child_of(other) || other.is_child_of(self)
    }

    /// `None` unless both have one.
    fn has_id_of(&self, other: &CallRecord) -> Option<bool> {
        (0..2).find_map(|at| Some(self.ids[at]? == other.ids[at]?))
    }

    /// Whether the counts of the input, and of the output, are equal.
    fn has_tokens_of(&self, other: &CallRecord) -> [Option<bool>; 2] {
        [0, 1].map(|at| Some(self.tokens[at]? == other.tokens[at]?))
    }

    /// Whether the two must count apart, whatever a third span has in common with both.
    pub(super) fn excludes(&self, other: &CallRecord) -> bool {
        let (id, is_nested) = (self.has_id_of(other), self.is_nested_with(other));
        id == Some(false)
            || self.has_tokens_of(other)[1] == Some(false)
            // One instrumentation records a call once. So equal ids there come from a server that gives out few.
            || self.name == other.name && !is_nested
            || id.is_none() && self.parent == other.parent
    }

    pub(super) fn has_response_of(&self, other: &CallRecord) -> bool {
        let is_child = |child: &CallRecord, parent: &CallRecord| {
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
    pub(super) fn resembles(&self, other: &CallRecord) -> bool {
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

/// The `OR` of the queries for some sides.
fn any_of(sides: Sides, models: impl IntoIterator<Item = String>, tools: impl IntoIterator<Item = String>) -> Query {
    let texts = models.into_iter().filter(|_| sides.models).chain(tools.into_iter().filter(|_| sides.tools));
    Query::Or(texts.map(|text| Query::parse(&text).expect("the query is valid").with_mixed_fields()).collect())
}
