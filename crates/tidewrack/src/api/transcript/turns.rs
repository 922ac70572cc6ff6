//! Tells whether a span inside another starts a turn of a conversation, or only passes a message along.

use std::collections::{HashMap, HashSet};

use tidewrack_spans::{SpanId, otlp::Span};

use super::{gist, history::end_of, shown::Turn};

/// Past so many spans it starts afresh.
const MAX_SPANS: usize = 20_000;
/// So many of the spans with a message above one are looked at, and so many beside it.
const MAX_DEPTH: usize = 32;

/// A span that was given a user's message, or a tool's.
struct Agent {
    above: Option<usize>,
    /// The gist of that message.
    message: Option<u64>,
    /// Where its answer waits.
    answer: Option<Turn>,
}

#[derive(Default)]
pub struct Turns {
    agents: Vec<Agent>,
    /// For each span, the nearest of those at or above it.
    nearest: HashMap<SpanId, usize>,
    /// The one that has no parent. It is above those whose parents are missing too.
    root: Option<usize>,
    /// The name of each span that has answered a message, after the agent above it.
    names: HashSet<(Option<usize>, u64)>,
    /// The messages that have started turns, each with the end of its last one, and the last of them.
    messages: HashMap<u64, u64>,
    latest: Option<u64>,
}

impl Turns {
    pub fn memory(&self) -> usize {
        200 * self.agents.len() + 40 * self.nearest.len()
    }

    /// Comes first for each span.
    pub fn enter(&mut self, span: &Span) {
        if self.nearest.len().max(self.agents.len()) > MAX_SPANS {
            *self = Turns::default();
        }
        self.root.take_if(|_| span.parent.is_none());
        self.nearest.extend(self.above(span).map(|agent| (span.key.span, agent)));
    }

    fn above(&self, span: &Span) -> Option<usize> {
        self.nearest.get(&span.parent?).copied().or(self.root)
    }

    /// An agent, and those above it.
    fn line(&self, first: Option<usize>) -> impl Iterator<Item = usize> {
        std::iter::successors(first, |&at| self.agents[at].above).take(MAX_DEPTH)
    }

    fn ancestors(&self, span: &Span) -> impl Iterator<Item = &Agent> {
        self.line(self.above(span)).map(|at| &self.agents[at])
    }

    /// Turns may be numbered.
    fn name(&self, span: &Span) -> (Option<usize>, u64) {
        let name = String::from_iter(span.name().chars().take(256).filter(|it| !it.is_ascii_digit()));
        (self.above(span), gist::digest(&name))
    }

    /// Notes a span with its message. One without is a tool's.
    pub fn add(&mut self, span: &Span, message: Option<u64>, answer: Option<Turn>) {
        self.agents.push(Agent { above: self.above(span), message, answer });
        self.nearest.insert(span.key.span, self.agents.len() - 1);
        if span.parent.is_none() {
            self.root = Some(self.agents.len() - 1);
        }
    }

    /// Notes that it starts a turn.
    pub fn begin(&mut self, span: &Span, message: u64) {
        self.messages.insert(message, end_of(span));
        self.latest = Some(message);
    }

    /// Notes that it answers its message.
    pub fn answers(&mut self, span: &Span) {
        self.names.insert(self.name(span));
    }

    /// Whether a span like it has answered before.
    pub fn is_of_series(&self, span: &Span) -> bool {
        self.names.contains(&self.name(span))
    }

    pub fn is_in_tool(&self, span: &Span) -> bool {
        self.ancestors(span).any(|agent| agent.message.is_none())
    }

    /// Whether a span's message is said anew though it is known: its own turn is over, and another has begun or a span like it has answered.
    pub fn is_next(&self, span: &Span, message: u64) -> bool {
        let is_current = || self.latest == Some(message) || self.ancestors(span).any(|it| it.message == Some(message));
        let is_over = self.messages.get(&message).is_some_and(|&end| end <= span.key.start);
        is_over && (self.is_of_series(span) || !is_current())
    }

    /// Where the answers of the last agents wait that a model's span does not work for: they are neither above nor below its own
    /// agent, and were asked something else.
    pub fn answers_beside(&self, span: &Span) -> impl Iterator<Item = Turn> {
        let own = self.above(span).filter(|&at| self.agents[at].message.is_some());
        let is_beside = move |&at: &usize| {
            own.is_some_and(|own| self.line(Some(at)).all(|above| above != own))
                && self.ancestors(span).all(|agent| agent.message != self.agents[at].message)
        };
        (0..self.agents.len()).rev().take(MAX_DEPTH).filter(is_beside).filter_map(|at| self.agents[at].answer)
    }

    /// Where the answers of the spans above one wait.
    pub fn answers_above(&self, span: &Span) -> impl Iterator<Item = Turn> {
        self.ancestors(span).filter_map(|agent| agent.answer)
    }
}
