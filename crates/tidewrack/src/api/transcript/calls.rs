//! Tells whether a model's span records a call that an earlier span has recorded too.

use std::collections::VecDeque;

use tidewrack_spans::{SpanId, otlp::Span, query::is_same_model};

use super::{Kind, gist, history::end_of, said::Said, sides::MODEL_KEYS};

/// So many of the last calls are compared with the next.
pub const RECENT: usize = 16;

/// What a model's span says of itself.
#[derive(Clone)]
struct Request {
    span: SpanId,
    parent: Option<SpanId>,
    times: (u64, u64),
    /// The digests of its name, of its instrumentation's, and of its response's id.
    name: u64,
    scope: Option<u64>,
    id: Option<u64>,
    models: Vec<String>,
}

impl Request {
    fn of(span: &Span) -> Request {
        let model = |name: &str| name[..name.floor_char_boundary(128)].to_owned();
        Request {
            span: span.key.span,
            parent: span.parent,
            times: (span.key.start, end_of(span)),
            name: gist::digest(span.name()),
            scope: span.origin.scope_texts().next().filter(|it| it.len() < 256).map(gist::digest),
            id: span.attributes_among(&["gen_ai.response.id"]).find(|id| !id.is_empty()).map(gist::digest),
            models: span.attributes_among(&MODEL_KEYS).take(MODEL_KEYS.len()).map(model).collect(),
        }
    }

    /// One instrumentation records a call once.
    fn has_other_scope_than(&self, other: &Request) -> bool {
        self.scope.zip(other.scope).is_some_and(|(own, other)| own != other)
    }

    fn may_have_model_of(&self, other: &Request) -> bool {
        let is_others = |own: &String| other.models.iter().any(|other| is_same_model(own, other));
        self.models.is_empty() || other.models.is_empty() || self.models.iter().any(is_others)
    }

    fn is_during(&self, other: &Request) -> bool {
        let (start, end) = other.times;
        self.times.0 < end && end != u64::MAX && (self.times.1 <= end || self.times.0 < start.midpoint(end))
    }
}

/// A model's call that had an answer.
struct Call {
    request: Request,
    /// The gists of the last piece of its input, and of the first ones of its answer.
    question: Option<u64>,
    answer: Vec<u64>,
    /// Whether that piece is a tool's result, which two spans may word differently.
    follows_result: bool,
    /// The digest of all its input.
    input: Option<u64>,
}

impl Call {
    /// By their ids, or else because they are parent and child, or two instrumentations' records of one request.
    fn is_same_as(&self, other: &Call) -> bool {
        let (own, others) = (&self.request, &other.request);
        let has_request = || {
            own.has_other_scope_than(others)
                && self.input.zip(other.input).is_none_or(|(own, other)| own == other)
                && own.may_have_model_of(others)
        };
        own.id.zip(others.id).map_or_else(|| own.parent == Some(others.span) || has_request(), |(a, b)| a == b)
    }
}

/// How a model's input stands to those before it.
#[derive(PartialEq, Eq)]
pub enum Input {
    /// Another call has the same at the same time.
    Shared,
    Answered,
    /// Another try may have it again.
    Unanswered,
}

#[derive(Default)]
pub struct Calls {
    last: VecDeque<Call>,
    /// Spans that only repeated the answer of one of those. Only their children are compared with them.
    repeats: VecDeque<Call>,
    /// Spans without messages. A log record below one may have its answer.
    silent: VecDeque<Request>,
}

pub fn remember<T>(last: &mut VecDeque<T>, one: T) {
    last.truncate(RECENT);
    last.push_front(one);
}

impl Calls {
    pub fn add_silent(&mut self, span: &Span) {
        remember(&mut self.silent, Request::of(span));
    }

    /// Takes a model's span, and removes from its answer what another span has recorded of the same call.
    pub fn add(&mut self, span: &Span, given: &[Said], gave: &mut Vec<Said>) -> Input {
        let above = self.silent.iter().find(|it| span.parent == Some(it.span) && span.end == span.key.start);
        let call = Call {
            request: above.cloned().unwrap_or_else(|| Request::of(span)),
            question: given.last().map(|it| it.gist),
            answer: gave.iter().take(256).map(|it| it.gist).collect(),
            follows_result: given.last().is_some_and(|said| said.kind() == Kind::ToolResult),
            input: given.iter().map(|it| it.gist).reduce(|all, next| all.wrapping_mul(31).wrapping_add(next)),
        };
        // One question may go to several models at once. What follows an answer belongs to that answer alone.
        let goes_on = given.iter().any(|said| said.is_models() || said.kind() == Kind::ToolResult);
        let (own, mut is_shared, mut was_answered) = (&call.request, false, false);
        let is_parent = |other: &Call| own.parent == Some(other.request.span);
        for other in self.last.iter().chain(self.repeats.iter().filter(|it| is_parent(it))) {
            let (is_child, is_during) = (is_parent(other), own.is_during(&other.request));
            let is_alike = call.question.zip(other.question).is_none_or(|(own, other)| own == other);
            let is_same = (is_child || is_during && own.name != other.request.name) && call.is_same_as(other);
            let is_reworded =
                is_same && is_child && call.follows_result && other.follows_result && call.answer == other.answer;
            let may_repeat =
                call.input == other.input || own.has_other_scope_than(&other.request) && call.answer == other.answer;
            was_answered |= is_reworded;
            is_shared |= is_alike && (is_same || is_child || is_during && (may_repeat || !goes_on));
            if is_same && is_alike || is_reworded {
                gave.retain(|said| !other.answer.contains(&said.gist));
            }
        }
        if !call.answer.is_empty() {
            remember(if gave.is_empty() { &mut self.repeats } else { &mut self.last }, call);
        }
        match () {
            _ if is_shared => Input::Shared,
            _ if was_answered || !gave.is_empty() => Input::Answered,
            _ => Input::Unanswered,
        }
    }
}
