//! The call of a model or a tool that a span stands for, in whichever convention it follows.
//!
//! SDKs repeat a call's model and tokens on the spans around it and on its log records. A call must count once, and here a span is
//! judged alone, since its trace may lie in other sources or not have arrived. So the span's kind decides. What only two spans together
//! can tell is left to the search. The reason for each rule is in `journal/computed-fields.md`.

use std::borrow::Cow;

use super::computed::CallField;
use super::json::text;
use super::kind::{Kind, may_be_call};
use super::usage::Usage;
use crate::Status;
use crate::otlp::{Part, Span, Value};

/// What an attribute tells.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Topic {
    Kind,
    /// The model that answered,
    Answered,
    /// and the one that was asked for, or either.
    Asked,
    InputTokens,
    OutputTokens,
    Tool,
    /// The name of any kind of work, and so of the tool in a tool's span.
    Entity,
    /// A span of no duration that has it is a log record.
    Record,
    /// Which of Logfire's records it is.
    Logfire,
    /// It comes from Google's ADK.
    Adk,
    /// It follows the GenAI conventions from before the provider had this name,
    System,
    /// or this one.
    Provider,
    /// Logfire's name for the span, before its values are filled in,
    Template,
    /// and one of those values.
    Name,
    /// Whether the answer came from the SDK's own cache.
    Cached,
    /// Why a tool was put off.
    Deferral,
}

/// The keys for each topic, in the order of the topics. The first key that has a usable value counts.
const KEYS: [(Topic, &[&str]); 16] = [
    (
        Topic::Kind,
        // A framework's own word goes before GenAI's, which it may have fewer of: LangSmith calls a prompt template `chat`.
        &[
            "langsmith.span.kind",
            "ai.operationId",
            "openinference.span.kind",
            "mlflow.spanType",
            "gen_ai.operation.name",
            "langfuse.observation.type",
            "traceloop.span.kind",
            "llm.request.type",
        ],
    ),
    (Topic::Answered, &["gen_ai.response.model", "ai.response.model", "llm.response.model_name", "llm.response.model"]),
    (
        Topic::Asked,
        &[
            "llm.model_name",
            "langfuse.observation.model.name",
            "mlflow.llm.model",
            "gen_ai.request.model",
            "ai.model.id",
            "llm.request.model_name",
            "llm.request.model",
            "embedding.model_name",
            "reranker.model_name",
            "model",
        ],
    ),
    (
        Topic::InputTokens,
        &[
            "gen_ai.usage.input_tokens",
            "gen_ai.usage.prompt_tokens",
            "llm.token_count.prompt",
            "llm.usage.prompt_tokens",
            "ai.usage.inputTokens",
            "ai.usage.promptTokens",
            "ai.usage.tokens",
        ],
    ),
    (
        Topic::OutputTokens,
        &[
            "gen_ai.usage.output_tokens",
            "gen_ai.usage.completion_tokens",
            "llm.token_count.completion",
            "llm.usage.completion_tokens",
            "ai.usage.outputTokens",
            "ai.usage.completionTokens",
        ],
    ),
    (Topic::Tool, &["gen_ai.tool.name", "tool.name", "ai.toolCall.name"]),
    (Topic::Entity, &["traceloop.entity.name"]),
    (Topic::Record, &["event.name", "body", "severity_text", "severity_number"]),
    (Topic::Logfire, &["logfire.span_type"]),
    (Topic::Adk, &["gcp.vertex.agent.event_id"]),
    (Topic::System, &["gen_ai.system"]),
    (Topic::Provider, &["gen_ai.provider.name"]),
    (Topic::Template, &["logfire.msg_template"]),
    (Topic::Name, &["name"]),
    (Topic::Cached, &["litellm.cache_hit"]),
    (Topic::Deferral, &["pydantic_ai.tool.deferral.name"]),
];

/// The keys of the kind whose words each SDK may add to.
const OPEN_KINDS: [&str; 2] = ["gen_ai.operation.name", "llm.request.type"];

/// How the names start of spans that may declare no kind, and only wrap calls.
const WRAPPERS: &[&str] = &[
    "ai.generateText",
    "ai.streamText",
    "ai.generateObject",
    "ai.streamObject",
    "ai.embed",
    "ai.embedMany",
    "ai.rerank",
    "agent run",
    "invoke_agent",
    "invoke_workflow",
    "create_agent",
];
/// The methods of LlamaIndex's models that make no request beside that of another method.
const HELPERS: &[&str] = &[
    "predict",
    "stream",
    "predict_and_call",
    "structured_predict",
    "stream_structured_predict",
    "apredict",
    "astream",
    "apredict_and_call",
    "astructured_predict",
    "astream_structured_predict",
    "_prepare_chat_with_tools",
    "_get_query_embedding",
    "_get_text_embedding",
    "_get_text_embeddings",
    "_aget_query_embedding",
    "_aget_text_embedding",
    "_aget_text_embeddings",
];
/// Logfire's template for a tool of the OpenAI Agents SDK,
const FUNCTION: &str = "Function: {name}";
/// and the start of that for the record that has the tokens of a stream.
const STREAMED: &str = "streaming response from ";
/// The GenAI event that has the attributes of its span again.
const DETAILS: &str = "gen_ai.client.inference.operation.details";
/// What ADK calls the tool of a span that only joins the results of several.
const MERGED: &str = "(merged tools)";

/// The values of a span's `@call` fields. A model's span has no tool, a tool's has nothing else, and most have nothing.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Call<'a> {
    /// The model that answered, or else the one that was asked for.
    pub model: Option<Cow<'a, str>>,
    /// The tokens that it was given,
    pub input_tokens: Option<i64>,
    /// and those that it gave.
    pub output_tokens: Option<i64>,
    /// The tool that the span ran.
    pub tool: Option<Cow<'a, str>>,
}

/// Derives a span's [`Call`] from its values, for whoever goes through those anyway.
#[derive(Default)]
pub struct CallReader<'a> {
    /// For each topic the best value so far, after the rank of its key.
    best: [Option<(usize, Value<'a>)>; KEYS.len()],
    usage: Usage<'a>,
}

/// The topic of a field and its rank there.
fn topic_of(field: &str) -> Option<(Topic, usize)> {
    let listed = KEYS.iter().find_map(|(topic, keys)| Some((*topic, keys.iter().position(|key| *key == field)?)));
    listed.or(field.starts_with("body.").then_some((Topic::Record, 0)))
}

/// Whether the text of a field can change a span's call.
pub(super) fn is_read(field: &str) -> bool {
    topic_of(field).is_some_and(|(topic, _)| topic != Topic::Record) || Usage::reads(field)
}

impl CallField {
    /// Whether it is a field without one of which a span has no such value.
    pub(super) fn needs(self, field: &str) -> bool {
        let topics: &[Topic] = match self {
            CallField::Model => &[Topic::Answered, Topic::Asked],
            CallField::InputTokens => &[Topic::InputTokens],
            CallField::OutputTokens => &[Topic::OutputTokens],
            CallField::Tool => &[Topic::Tool, Topic::Kind, Topic::Template],
        };
        let is_count = matches!(self, CallField::InputTokens | CallField::OutputTokens);
        topic_of(field).is_some_and(|(topic, _)| topics.contains(&topic)) || is_count && Usage::reads(field)
    }
}

/// Whether a field may have the name of the tool that a span ran.
pub(super) fn may_name_tool(field: &str) -> bool {
    matches!(topic_of(field), Some((Topic::Tool | Topic::Entity | Topic::Name, _)))
}

fn starts_with(name: &str, words: &str) -> bool {
    name.strip_prefix(words).is_some_and(|rest| rest.is_empty() || rest.starts_with(' '))
}

fn is_wrapper(name: &str) -> bool {
    WRAPPERS.iter().any(|start| starts_with(name, start))
}

/// Whether a name is that of a class, a dot and one of the [`HELPERS`].
fn is_helper(name: &str) -> bool {
    let method = name.split_once('.').filter(|(class, _)| class.starts_with(|c: char| c.is_ascii_uppercase()));
    method.is_some_and(|(_, method)| HELPERS.contains(&method))
}

/// What a text says, unless that is nothing. MLflow sends every value as JSON, and so in quotes.
fn said(value: Value<'_>) -> Option<Cow<'_, str>> {
    let Value::Text { text: sent, .. } = value else { return None };
    let is_quoted =
        sent.starts_with('"') && sent.ends_with('"') && serde_json::from_str::<serde::de::IgnoredAny>(sent).is_ok();
    Some(if is_quoted { text(sent) } else { sent.into() }).filter(|said| !said.is_empty())
}

/// An integer, a whole double or a string of digits.
pub(super) fn count(value: Value) -> Option<i64> {
    match value {
        Value::Int(int) => Some(int),
        Value::Double(double) => (double.fract() == 0.0 && double.abs() < i64::MAX as f64).then_some(double as i64),
        _ => said(value).filter(|digits| digits.bytes().all(|byte| byte.is_ascii_digit()))?.parse().ok(),
    }
}

impl<'a> CallReader<'a> {
    /// The version of the rules. Raise it with any change to what a span gives, since what was stored under another is not trusted.
    pub const RULES: u8 = 1;

    /// Whether a field can change a call. The values of others need not be added.
    pub fn reads(field: &str) -> bool {
        topic_of(field).is_some() || Usage::reads(field)
    }

    /// Takes the span's next value, or only the first of an array. [`CallReader::step`] must end before the one after it.
    pub fn add(&mut self, part: Part, field: &str, value: Value<'a>) {
        if part == Part::Attributes {
            topic_of(field).into_iter().for_each(|place| self.offer(place, value));
            self.usage.add(field, value);
        }
    }

    /// Reads on in the last value. Returns about how many nanoseconds that took, or `None` at its end.
    pub fn step(&mut self) -> Option<usize> {
        self.usage.step()
    }

    pub(super) fn memory(&self) -> usize {
        self.usage.memory()
    }

    fn offer(&mut self, (topic, rank): (Topic, usize), value: Value<'a>) {
        let best = &mut self.best[topic as usize];
        if best.is_some_and(|(known, _)| known <= rank) {
            return;
        }
        let usable = match topic {
            Topic::InputTokens | Topic::OutputTokens => count(value).map(Value::Int),
            Topic::Kind => said(value).filter(|kind| !kind.eq_ignore_ascii_case("unknown")).map(|_| value),
            Topic::Record | Topic::Adk | Topic::System | Topic::Provider | Topic::Cached => Some(value),
            _ => said(value).map(|_| value),
        };
        *best = usable.map(|value| (rank, value)).or(*best);
    }

    fn has(&self, topic: Topic) -> bool {
        self.best[topic as usize].is_some()
    }

    fn text(&self, topic: Topic) -> Option<Cow<'a, str>> {
        said(self.best[topic as usize]?.1)
    }

    /// The tokens of the input and of the output.
    fn tokens(&self) -> [Option<i64>; 2] {
        let own = |topic: Topic| count(self.best[topic as usize]?.1);
        [own(Topic::InputTokens).or(self.usage.tokens(0)), own(Topic::OutputTokens).or(self.usage.tokens(1))]
    }

    /// Whether the span got a model's answer from a cache, and so made no call.
    pub fn is_cached(&self) -> bool {
        self.best[Topic::Cached as usize].is_some_and(|(_, value)| value == Value::Bool(true))
            || self.text(Topic::Cached).is_some_and(|text| text.eq_ignore_ascii_case("true"))
    }

    /// The call of the span whose values it has all been given.
    pub fn finish(&self, span: &'a Span) -> Call<'a> {
        let (name, [input_tokens, output_tokens]) = (span.name(), self.tokens());
        let used = Call { input_tokens, output_tokens, ..Call::default() };
        let template = self.text(Topic::Template);
        if self.text(Topic::Logfire).as_deref() == Some("log")
            && template.as_deref().unwrap_or(name).starts_with(STREAMED)
        {
            return used;
        }
        match self.kind(span) {
            Kind::Model if !self.is_cached() => {
                Call { model: self.text(Topic::Answered).or_else(|| self.text(Topic::Asked)), ..used }
            }
            Kind::Tool if self.text(Topic::Deferral).as_deref() != Some("ApprovalRequired") => {
                let filled_in = || self.text(Topic::Name).filter(|_| self.is_function());
                let tool = self.text(Topic::Tool).or_else(|| self.text(Topic::Entity)).or_else(filled_in);
                let tool = tool.unwrap_or(name.strip_prefix("execute_tool ").unwrap_or(name).into());
                Call { tool: Some(tool).filter(|tool| !tool.is_empty() && tool != MERGED), ..Call::default() }
            }
            _ => Call::default(),
        }
    }

    fn is_function(&self) -> bool {
        self.text(Topic::Template).as_deref() == Some(FUNCTION) && self.has(Topic::Name)
    }

    /// What a span is that declares a word as its kind.
    fn declared(&self, word: &str, name: &str, has_tokens: bool) -> Kind {
        let key = self.best[Topic::Kind as usize].map_or("", |(rank, _)| KEYS[Topic::Kind as usize].1[rank]);
        let is_answered = has_tokens && self.has(Topic::Answered);
        match Kind::of_word(word) {
            Kind::Model if key == "openinference.span.kind" && !has_tokens && is_helper(name) => Kind::Other,
            Kind::Other if OPEN_KINDS.contains(&key) && is_answered && may_be_call(word) && !is_wrapper(name) => {
                Kind::Model
            }
            kind => kind,
        }
    }

    fn kind(&self, span: &Span) -> Kind {
        let (name, is_instant) = (span.name(), span.end == span.key.start);
        let is_record = name == DETAILS
            || self.text(Topic::Logfire).is_some_and(|record| record != "span")
            || is_instant && (self.has(Topic::Record) || name == "log" || name.starts_with("gen_ai."));
        // ADK's first schema has each call on `call_llm`, and in later versions again on a span inside that. One that may be
        // of the second schema, where it stands alone, is left to the search.
        let is_repeated = self.has(Topic::Adk)
            && self.has(Topic::System)
            && !self.has(Topic::Provider)
            && !self.has(Topic::Answered)
            && span.status != Status::Error
            && starts_with(name, "generate_content");
        if is_record || is_repeated {
            return Kind::Other;
        }
        let has_tokens = self.tokens() != [None; 2];
        if let Some(word) = self.text(Topic::Kind) {
            return self.declared(&word, name, has_tokens);
        }
        // Any span may be labelled with the model that its agent asks for.
        let shows_call = has_tokens
            || Kind::of_word(name.split(' ').next().unwrap_or_default()) == Kind::Model
            || self.has(Topic::Adk);
        if is_wrapper(name) {
            Kind::Other
        } else if self.has(Topic::Answered) || self.has(Topic::Asked) && shows_call {
            Kind::Model
        } else if self.has(Topic::Tool) || self.is_function() {
            Kind::Tool
        } else {
            Kind::Other
        }
    }
}
