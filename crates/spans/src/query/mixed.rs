//! What an alias takes from *mixed* fields, whose names don't say what they hold.
//!
//! `content` is input in one event and output in the next. `input.value` is a tool's arguments only in a tool's span. A model's
//! answer has prose beside its calls. So these rules need the span itself. A writer applies them once, as [roles](super::roles), and a search only to spans that have none.

use super::calls::{Member, Role};
use super::fields::{Fields, Keys, is_input_or_output};
use super::kind::Kind;
use super::{Phrase, Query};
use crate::otlp::Span;

/// Where a GenAI event has its message. A log record's is its body.
pub(super) const EVENT_KEYS: &[&str] = &["body", "content", "message", "tool_calls", "gen_ai.event.content"];
/// These say what kind of work a span is.
pub(super) const KIND_KEYS: &[&str] = &[
    "openinference.span.kind",
    "traceloop.span.kind",
    "langfuse.observation.type",
    "gen_ai.operation.name",
    "mlflow.spanType",
];
/// These hold a model's answer in any span,
pub(super) const ANSWER_KEYS: &[&str] = &[
    "gen_ai.output.messages",
    "gen_ai.completion",
    "ai.response.toolCalls",
    "llm.function_call",
    "gcp.vertex.agent.llm_response",
];
/// and these only in a model's. In a chain's they repeat the whole conversation.
pub(super) const RESULT_KEYS: &[&str] =
    &["output.value", "traceloop.entity.output", "langfuse.observation.output", "mlflow.spanOutputs"];
/// A tool's name, if the span is a tool's.
pub(super) const ENTITY_NAME: &str = "traceloop.entity.name";

const CHOICE: &str = "gen_ai.choice";

/// A span that says several kinds is of the least, and one that says none counts as a model's.
pub(super) fn kind_of(span: &Span) -> Kind {
    span.attributes_among(KIND_KEYS).map(Kind::of_word).min().unwrap_or(Kind::Model)
}

/// How much of a value counts.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Share {
    All,
    /// The calls in its JSON, which its field may say is one.
    Calls {
        is_held: bool,
    },
}

/// Where a value of a span stands.
pub(super) struct Setting<'a> {
    pub field: &'a str,
    /// The name of its event, or else of its span, which may be a log record.
    pub event: &'a str,
    pub kind: Kind,
}

impl Setting<'_> {
    fn is_message(&self) -> bool {
        Keys::Events.contains(self.field)
    }

    fn is_input(&self) -> bool {
        let has_role = self.event.strip_prefix("gen_ai.").is_some_and(|rest| rest.ends_with(".message"));
        (has_role || self.event == "gen_ai.prompt") && self.is_message()
    }

    fn is_output(&self) -> bool {
        self.event == CHOICE && self.is_message()
    }

    pub(super) fn share(&self, fields: &Fields) -> Option<Share> {
        match fields.name() {
            "input" => self.is_input().then_some(Share::All),
            "output" => self.is_output().then_some(Share::All),
            _ => self.share_of_tool(fields.is_names()),
        }
    }

    fn share_of_tool(&self, only_names: bool) -> Option<Share> {
        let (field, is_tool) = (self.field, self.kind == Kind::Tool);
        let is_payload = || {
            self.event == "gen_ai.tool.message" && self.is_message()
                || is_tool && (is_input_or_output(field) || self.is_input() || self.is_output())
        };
        if is_tool && field == ENTITY_NAME || !only_names && is_payload() {
            return Some(Share::All);
        }
        let is_answer =
            !is_tool && ANSWER_KEYS.contains(&field) || self.kind == Kind::Model && RESULT_KEYS.contains(&field);
        match (is_answer || self.is_output()).then(|| Role::of_field(field))? {
            Role::Of(member) => (member == Member::Name || !only_names).then_some(Share::All),
            role => Some(Share::Calls { is_held: role == Role::Held }),
        }
    }
}

impl Fields {
    pub(super) fn may_take_from(&self, field: &str) -> bool {
        self.mixed().is_some_and(|keys| keys.contains(field))
    }

    /// What a span must match for its mixed fields to hold something. `within` gives the query for that in some fields.
    pub(super) fn guard(&self, within: impl Fn(Fields) -> Query) -> Query {
        let has = |keys, words: &[&str]| {
            let tokens = words.iter().map(|&word| word.to_owned()).collect();
            Query::Phrase(Phrase::new(Some(Fields::of_keys(keys)), tokens))
        };
        let both = |keys, sign| Query::And(vec![within(Fields::of_keys(keys)), sign]);
        let in_events = both(Keys::Events, has(Keys::EventNames, &["gen", "ai"]));
        match self.mixed() {
            Some(keys @ (Keys::ToolSpans | Keys::ToolSpanNames)) => Query::Or(vec![
                within(Fields::of_keys(Keys::Answers)),
                in_events,
                both(keys, Query::Or(vec![has(Keys::Kinds, &["tool"]), has(Keys::Kinds, &["toolcall"])])),
            ]),
            Some(Keys::Name) => within(Fields::of_keys(Keys::Name)),
            _ => in_events,
        }
    }
}
