//! Tells what is new in each span of a trace, and when to show it.
//!
//! | A span's | is new |
//! |---|---|
//! | input, of a model | if it has a message for the n-th time, and the transcript has it fewer times. So is what follows an answer that nothing has followed yet |
//! | output, of a model or a tool | always, unless another span records the same call |
//! | input or output, of any other | as [`others`](super::others) says |

use std::collections::{HashMap, HashSet, VecDeque};

use tidewrack_index::pause;
use tidewrack_spans::{SpanId, Status, messages::Version, otlp::Span};

use super::{
    Entry, Kind, Piece,
    calls::{Calls, Input, RECENT, remember},
    gist,
    others::Others,
    said::{Said, Standing},
    shown::Shown,
    sides::{self, Actor},
};

/// The most bytes of log records that wait for their call's answer, and the most spans that are known to be inside a model's.
const MAX_HELD: usize = 1 << 20;
const MAX_INSIDE: usize = 1024;

/// The input of a call that is arriving as log records.
#[derive(Default)]
struct Records {
    call: Option<SpanId>,
    start: u64,
    given: Vec<Said>,
    /// How often each result is in the tools' messages at its end.
    results: HashMap<u64, u32>,
}

impl Records {
    fn add(&mut self, speaker: Kind, mut given: Vec<Said>) {
        if speaker == Kind::ToolResult {
            given.iter().for_each(|said| *self.results.entry(said.gist).or_default() += 1);
        } else {
            let mut results = std::mem::take(&mut self.results);
            // Those of Bedrock are followed by the user's message that they were taken from.
            let mut is_repeat =
                |gist| results.get_mut(&gist).filter(|left| **left > 0).map(|left| *left -= 1).is_some();
            given.retain(|said| !(speaker == Kind::User && is_repeat(said.gist)));
        }
        self.given.extend(given);
    }
}

#[derive(Default)]
pub struct History {
    text_bytes: usize,
    shown: Shown,
    calls: Calls,
    others: Others,
    records: Vec<Records>,
    held_bytes: usize,
    /// The last model's span that had an answer, and the spans in it. Tools that run there come before its answer.
    inside: HashSet<SpanId>,
    /// The last call that failed. The log records of its input come before its error.
    failed: Option<SpanId>,
    /// The name and end of the last tools that a server of MCP may record again.
    tools: VecDeque<(u64, u64)>,
}

/// A span that is still running has no end.
pub fn end_of(span: &Span) -> u64 {
    if span.end < span.key.start { u64::MAX } else { span.end }
}

impl History {
    pub fn new(text_bytes: usize) -> Self {
        History { text_bytes, ..History::default() }
    }

    pub fn memory(&self) -> usize {
        self.shown.memory() + self.others.memory() + 3 * self.held_bytes
    }

    /// Takes the span that starts next, and returns the entries that are now final, each with its gist.
    pub async fn add(&mut self, span: &Span) -> Vec<(Entry, u64)> {
        let sides = sides::of(span).await;
        let has_messages = sides.as_ref().is_none_or(|(_, both)| both.iter().any(|side| !side.pieces.is_empty()));
        self.advance(span.key.start).await;
        let is_model = matches!(sides, Some((Actor::Model, _)));
        self.others.enter(span, is_model || matches!(sides, Some((Actor::Tool { .. }, _))));
        let is_inside = span.parent.is_some_and(|parent| self.inside.contains(&parent));
        self.inside.extend((is_inside && self.inside.len() < MAX_INSIDE).then_some(span.key.span));
        let is_of_failed =
            matches!(sides, Some((Actor::Record(_), _))) && self.failed.is_some_and(|it| span.parent == Some(it));
        if !is_inside && !is_of_failed && has_messages {
            self.shown.release_answer();
        }
        match sides {
            Some((Actor::Model, _)) if !has_messages => self.calls.add_silent(span),
            Some((Actor::Model, both)) => self.model(span, both).await,
            Some((Actor::Record(speaker), [given, _])) => self.record(span, speaker, given).await,
            Some((Actor::Tool { name, is_mcp }, both)) => self.tool(span, gist::digest(&name), is_mcp, both).await,
            Some((actor, both)) => self.others.begin(span, actor, both, &mut self.shown).await,
            None => {
                self.flush().await;
                self.shown.show(Said::new(span, Piece::unread(span)));
            }
        }
        if span.status == Status::Error && is_model {
            self.failed = Some(span.key.span);
            self.shown.hold_answer(Said::error(span), end_of(span));
        } else if span.status == Status::Error {
            self.shown.wait(Said::error(span), end_of(span));
        }
        if self.held_bytes > MAX_HELD || self.records.len() > RECENT {
            self.flush().await;
        }
        self.shown.limit_memory();
        self.take(false)
    }

    /// The entries that are left at the end of the trace.
    pub async fn finish(&mut self) -> Vec<(Entry, u64)> {
        self.flush().await;
        self.advance(u64::MAX).await;
        self.take(true)
    }

    fn take(&mut self, is_at_end: bool) -> Vec<(Entry, u64)> {
        let said = std::iter::from_fn(|| self.shown.draft.pop(is_at_end));
        said.map(|said| (said.entry(self.text_bytes), said.gist)).collect()
    }

    /// Takes the outputs of the spans that have ended by a time. At one time, calls come first and errors last.
    async fn advance(&mut self, time: u64) {
        loop {
            let is_others = match (self.shown.due(time), self.others.due(time)) {
                (None, None) => return,
                (Some(due), Some(end)) => (end, false) < due,
                (due, _) => due.is_none(),
            };
            self.flush().await;
            if is_others { self.others.end(&mut self.shown).await } else { self.shown.show_due() }
        }
    }

    /// Takes the log records that wait for an answer.
    async fn flush(&mut self) {
        for Records { given, start, .. } in std::mem::take(&mut self.records) {
            self.shown.ask(given, start, Input::Shared).await;
        }
        self.held_bytes = 0;
    }

    async fn record(&mut self, span: &Span, speaker: Kind, given: Version) {
        let given = Said::all(span, given.pieces).await;
        self.held_bytes += given.iter().map(Said::weight).sum::<usize>();
        let at = self.records.iter().position(|it| it.call == span.parent).unwrap_or_else(|| {
            self.records.push(Records { call: span.parent, start: span.key.start, ..Records::default() });
            self.records.len() - 1
        });
        self.records[at].add(speaker, given);
    }

    async fn model(&mut self, span: &Span, [given, gave]: [Version; 2]) {
        let (mut given, mut gave) = (Said::all(span, given.pieces).await, Said::all(span, gave.pieces).await);
        if let Some(at) = self.records.iter().position(|it| it.call == span.parent && given.is_empty()) {
            given = self.records.remove(at).given;
        }
        if self.records.is_empty() {
            self.held_bytes = 0;
        }
        let input = self.calls.add(span, &given, &mut gave);
        self.shown.ask(given, span.key.start, input).await;
        if gave.is_empty() {
            return;
        }
        // A streamed answer may end after the tools that it calls have begun, so it does not wait.
        let has_calls = gave.iter().any(|said| said.kind() == Kind::ToolCall);
        let is_nested = self.inside.contains(&span.key.span) && self.shown.holds_answer();
        for (at, mut said) in gave.into_iter().enumerate() {
            if at % 64 == 63 {
                pause().await;
            }
            self.others.hear(&said);
            self.shown.answer(&said);
            if said.kind() == Kind::ToolCall {
                said.standing = Standing::Asked;
            }
            if has_calls || is_nested { self.shown.show(said) } else { self.shown.hold_answer(said, end_of(span)) }
        }
        if !is_nested {
            self.inside = [span.key.span].into();
        }
    }

    async fn tool(&mut self, span: &Span, name: u64, is_mcp: bool, [mut given, gave]: [Version; 2]) {
        let outer = self.tools.iter().position(|&(tool, end)| is_mcp && tool == name && span.key.start < end);
        if let Some(at) = outer {
            self.tools.remove(at);
            given.pieces.retain(|piece| !piece.text.is_empty());
            return self.others.begin(span, Actor::Other, [given, gave], &mut self.shown).await;
        }
        if !is_mcp {
            remember(&mut self.tools, (name, span.end));
        }
        self.flush().await;
        let mut is_late = false;
        for call in Said::all(span, given.pieces).await {
            is_late = self.shown.run(call);
        }
        for result in Said::all(span, gave.pieces).await {
            if !(is_late && self.shown.was_early(&result)) {
                self.shown.wait(result, end_of(span));
            }
        }
    }
}
