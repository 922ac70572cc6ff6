//! The fields that are computed for a span, and not sent with it.

use serde::{Deserialize, Serialize};

use super::call::Call;
use super::picker::Held;
use super::said::Messages;
use crate::otlp::{Span, Value};
use crate::{SpanKey, Status};

/// `@span.*`, `@call.*`, `@note.*`, `@said` or `@seen`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(super) enum Computed {
    Span(SpanField),
    Call(CallField),
    Note,
    /// `@span.team`. No source knows it, so a search [settles](super::Query::in_team) it before it asks them.
    Team,
    Messages(Messages),
}

/// What is known of a span without its values.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum SpanField {
    /// `@span.status`
    Status,
    /// `@span.duration_ms`
    Duration,
    /// `@span.root`
    Root,
    /// `@span.trace_id`
    TraceId,
}

/// A part of a span's [`Call`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum CallField {
    /// `@call.model`
    Model,
    /// `@call.input_tokens`
    InputTokens,
    /// `@call.output_tokens`
    OutputTokens,
    /// `@call.tool`
    Tool,
}

/// What stands before an annotation's name in that of its field.
pub(super) const NOTE: &str = "note.";

const NAMED: [(&str, Computed); 9] = [
    ("span.team", Computed::Team),
    ("span.status", Computed::Span(SpanField::Status)),
    ("span.duration_ms", Computed::Span(SpanField::Duration)),
    ("span.root", Computed::Span(SpanField::Root)),
    ("span.trace_id", Computed::Span(SpanField::TraceId)),
    ("call.model", Computed::Call(CallField::Model)),
    ("call.input_tokens", Computed::Call(CallField::InputTokens)),
    ("call.output_tokens", Computed::Call(CallField::OutputTokens)),
    ("call.tool", Computed::Call(CallField::Tool)),
];

impl Computed {
    pub fn named(name: &str) -> Option<Computed> {
        let note = name.strip_prefix(NOTE).is_some_and(crate::note::is_name).then_some(Computed::Note);
        let messages = || Messages::named(name)?.map(Computed::Messages);
        NAMED.iter().find(|(own, _)| *own == name).map(|&(_, computed)| computed).or(note).or_else(messages)
    }
}

/// All that the `@span` fields are computed from. An index has it in each row.
#[derive(Debug, Clone, Copy)]
pub struct Header {
    /// The span's identity.
    pub key: SpanKey,
    /// Its end time in Unix nanoseconds.
    pub end: u64,
    /// Whether it has no parent.
    pub is_root: bool,
    /// Its status code.
    pub status: Status,
}

impl Header {
    pub(super) fn of(span: &Span) -> Header {
        Header { key: span.key, end: span.end, is_root: span.parent.is_none(), status: span.status }
    }
}

impl SpanField {
    /// A duration as `@span.duration_ms` has it.
    #[inline]
    pub fn milliseconds(nanoseconds: u64) -> f64 {
        nanoseconds as f64 / 1e6
    }

    /// Its one value.
    pub fn of(self, Header { key, end, is_root, status }: Header) -> Held<'static> {
        match self {
            SpanField::Status => Held::of_member(status.name().into()),
            SpanField::Duration => Held::Value(Value::Double(Self::milliseconds(end.saturating_sub(key.start)))),
            SpanField::Root => Held::Value(Value::Bool(is_root)),
            SpanField::TraceId => Held::Text(key.trace.to_string()),
        }
    }
}

impl CallField {
    pub(super) fn of<'a>(self, call: &Call<'a>) -> Option<Held<'a>> {
        let count = |tokens| Held::Value(Value::Int(tokens));
        match self {
            CallField::Model => call.model.clone().map(Held::of_member),
            CallField::InputTokens => call.input_tokens.map(count),
            CallField::OutputTokens => call.output_tokens.map(count),
            CallField::Tool => call.tool.clone().map(Held::of_member),
        }
    }
}
