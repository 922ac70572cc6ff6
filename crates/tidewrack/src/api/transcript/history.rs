//! Tells what is new in each span of a trace, and when to show it.
//!
//! | A span's | is new |
//! |---|---|
//! | input | if it has a message for the n-th time, and the transcript has it fewer times. So is what follows an answer that nothing has followed yet |
//! | output, of a model or a tool | always, unless another span records the same call |
//! | output, of an agent whose turn it is | always, unless a model has given it since, or an agent below it does |
//! | output, of any other | if the transcript still lacks it when the span ends |

use std::collections::{HashMap, HashSet, VecDeque};

use tidewrack_index::pause;
use tidewrack_spans::{SpanId, Status, otlp::Span};

use super::{
    Entry, Kind, gist,
    messages::Piece,
    shown::{Doubt, Said, Shown, Turn},
    sides::{self, Actor},
    texts::Version,
    turns::Turns,
    typed::{Read, Undecided},
};

/// So many of the last calls are compared with the next, and so many inputs are held back.
const RECENT: usize = 16;
/// The most bytes of one input that is held back, and the most spans that are known to be inside a model's.
const MAX_HELD: usize = 1 << 20;
const MAX_INSIDE: usize = 1024;

const MODEL_KEYS: [&str; 5] = [
    "gen_ai.response.model",
    "gen_ai.request.model",
    "llm.model_name",
    "langfuse.observation.model.name",
    "ai.model.id",
];

/// A model's call that had an answer.
struct Call {
    span: SpanId,
    name: u64,
    /// The digest of its instrumentation's name.
    scope: Option<u64>,
    times: (u64, u64),
    /// The last piece of its input, and the first ones of its answer.
    question: Option<u64>,
    answer: Vec<u64>,
    /// Whether that piece is a tool's result, which two spans may word differently.
    follows_result: bool,
    /// The digests of all its input, of its response's id and of its model's names.
    input: Option<u64>,
    id: Option<u64>,
    models: Vec<u64>,
}

impl Call {
    /// One instrumentation records a call once.
    fn has_other_scope_than(&self, other: &Call) -> bool {
        self.scope.zip(other.scope).is_some_and(|(own, other)| own != other)
    }

    /// Whether another instrumentation has recorded a call beside it, and nothing tells the two apart.
    fn has_request_of(&self, other: &Call) -> bool {
        let is_unnamed = self.models.is_empty() || other.models.is_empty();
        self.has_other_scope_than(other)
            && self.input.zip(other.input).is_none_or(|(own, other)| own == other)
            && (is_unnamed || self.models.iter().any(|model| other.models.contains(model)))
    }
}

/// The input of a span around others. The instructions of a model that gets it go before it.
struct Opening {
    given: Vec<Said>,
    /// Whether it starts a turn of the conversation, and is not only passed along.
    is_turn: bool,
}

/// The input of a call that is arriving as log records.
#[derive(Default)]
struct Records {
    call: Option<SpanId>,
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

pub struct History {
    text_bytes: usize,
    undecided: Undecided,
    shown: Shown,
    turns: Turns,
    openings: Vec<Opening>,
    records: Vec<Records>,
    held_bytes: usize,
    calls: VecDeque<Call>,
    /// Spans that only repeated the answer of one of those. Only their children are compared with them.
    repeats: VecDeque<Call>,
    /// The last of the calls, and the spans in it. Tools that run there come before its answer.
    inside: HashSet<SpanId>,
    /// The last call that failed. The log records of its input come before its error.
    failed: Option<SpanId>,
    /// The name and end of the last tools that a server of MCP may record again.
    tools: VecDeque<(u64, u64)>,
    /// Until then, a span around others has messages.
    wrapped_until: Option<u64>,
}

/// A span that is still running has no end.
pub fn end_of(span: &Span) -> u64 {
    if span.end < span.key.start { u64::MAX } else { span.end }
}

fn remember<T>(last: &mut VecDeque<T>, one: T) {
    last.truncate(RECENT);
    last.push_front(one);
}

impl History {
    pub fn new(text_bytes: usize) -> Self {
        let (shown, openings, records, held_bytes, calls, inside, tools, wrapped_until) = Default::default();
        History {
            text_bytes,
            undecided: Undecided::default(),
            shown,
            turns: Turns::default(),
            openings,
            records,
            held_bytes,
            calls,
            repeats: VecDeque::new(),
            inside,
            failed: None,
            tools,
            wrapped_until,
        }
    }

    pub fn memory(&self) -> usize {
        self.undecided.memory() + self.shown.memory() + self.turns.memory() + 3 * self.held_bytes
    }

    fn said(&self, span: &Span, piece: &Piece) -> Said {
        Said::new(Entry::new(span, piece, self.text_bytes), &piece.text)
    }

    async fn all_said(&self, span: &Span, pieces: Vec<Piece>) -> Vec<Said> {
        let mut all = Vec::new();
        for piece in pieces {
            if piece.text.len() > 4096 || all.len() % 64 == 63 {
                pause().await;
            }
            all.push(self.said(span, &piece));
        }
        all
    }

    /// Takes the span that starts next, and returns the entries that are now due.
    pub async fn add(&mut self, span: &Span) -> Vec<(Entry, u64)> {
        for (span, sides) in self.undecided.push(span, sides::of(span).await).await {
            self.take(&span, sides).await;
        }
        self.shown.take()
    }

    async fn take(&mut self, span: &Span, sides: Read) {
        let has_messages = sides.as_ref().is_none_or(|(_, both)| both.iter().any(|side| !side.pieces.is_empty()));
        self.advance(span.key.start).await;
        self.turns.enter(span);
        let is_inside = span.parent.is_some_and(|parent| self.inside.contains(&parent));
        self.inside.extend((is_inside && self.inside.len() < MAX_INSIDE).then_some(span.key.span));
        let error = (span.status == Status::Error).then(|| Said::error(span, self.text_bytes));
        let is_of_failed =
            matches!(sides, Some((Actor::Record(_), _))) && self.failed.is_some_and(|it| span.parent == Some(it));
        if !is_inside && !is_of_failed && has_messages {
            self.shown.release_answer();
        }
        let is_model = matches!(sides, Some((Actor::Model, _)));
        match sides {
            Some((Actor::Model, both)) => self.model(span, both).await,
            Some((Actor::Record(speaker), [given, _])) => self.record(span, speaker, given).await,
            Some((Actor::Tool { name, is_mcp }, both)) => self.tool(span, gist::digest(&name), is_mcp, both).await,
            Some((actor, both)) => self.wrapper(span, actor == Actor::Step, both).await,
            None => {
                self.flush().await;
                self.shown.show(self.said(span, &Piece::unread(span)));
            }
        }
        match error {
            Some(error) if is_model => {
                self.failed = Some(span.key.span);
                self.shown.hold_answer(error, end_of(span));
            }
            Some(error) => _ = self.shown.wait(error, end_of(span), None),
            None => {}
        }
        if self.held_bytes > MAX_HELD || self.openings.len() + self.records.len() > RECENT {
            self.flush().await;
        }
    }

    /// The entries that are left at the end of the trace.
    pub async fn finish(&mut self) -> Vec<(Entry, u64)> {
        for (span, sides) in self.undecided.take() {
            self.take(&span, sides).await;
        }
        self.flush().await;
        self.advance(u64::MAX).await;
        self.shown.take()
    }

    async fn advance(&mut self, time: u64) {
        if self.shown.is_due(time) {
            self.flush().await;
            self.shown.until(time);
        }
    }

    /// Takes the inputs that were held back.
    async fn flush(&mut self) {
        self.open().await;
        for Records { given, .. } in std::mem::take(&mut self.records) {
            self.shown.pass(given).await;
        }
        self.held_bytes = 0;
    }

    async fn open(&mut self) {
        for Opening { given, is_turn } in std::mem::take(&mut self.openings) {
            if is_turn { self.shown.begin_turn(given).await } else { self.shown.pass(given).await }
        }
    }

    async fn record(&mut self, span: &Span, speaker: Kind, given: Version) {
        let given = self.all_said(span, given.pieces).await;
        self.held_bytes += given.iter().map(Said::weight).sum::<usize>();
        let at = self.records.iter().position(|it| it.call == span.parent).unwrap_or_else(|| {
            self.records.push(Records { call: span.parent, ..Records::default() });
            self.records.len() - 1
        });
        self.records[at].add(speaker, given);
    }

    async fn model(&mut self, span: &Span, [given, gave]: [Version; 2]) {
        if given.pieces.is_empty() && gave.pieces.is_empty() {
            return;
        }
        let (mut given, mut gave) = (self.all_said(span, given.pieces).await, self.all_said(span, gave.pieces).await);
        if let Some(at) = self.records.iter().position(|it| it.call == span.parent && given.is_empty()) {
            given = self.records.remove(at).given;
        }
        let (name, times) = (gist::digest(span.name()), (span.key.start, end_of(span)));
        let (question, answer) = (given.last().map(|it| it.gist), gave.iter().take(256).map(|it| it.gist).collect());
        let input = given.iter().map(|it| it.gist).reduce(|all, next| all.wrapping_mul(31).wrapping_add(next));
        let id = span.attributes_among(&["gen_ai.response.id"]).find(|id| !id.is_empty()).map(gist::digest);
        let models = span.attributes_among(&MODEL_KEYS).take(MODEL_KEYS.len()).map(gist::digest).collect();
        let scope = span.origin.scope_texts().next().filter(|it| it.len() < 256).map(gist::digest);
        let follows_result = given.last().is_some_and(|said| said.kind() == Kind::ToolResult);
        let call =
            Call { span: span.key.span, name, scope, times, question, answer, follows_result, input, id, models };
        // One question may go to several models at once. What follows an answer belongs to that answer alone.
        let goes_on = given.iter().any(|said| said.is_models() || said.kind() == Kind::ToolResult);
        let (mut is_again, mut was_answered) = (false, false);
        for other in self.calls.iter().chain(self.repeats.iter().filter(|it| span.parent == Some(it.span))) {
            let (start, end) = other.times;
            let is_during = times.0 < end && end != u64::MAX && (times.1 <= end || times.0 < start.midpoint(end));
            let is_alike = question.zip(other.question).is_none_or(|(own, other)| own == other);
            let is_child = span.parent == Some(other.span);
            // Two instrumentations record one call.
            let is_same = call.id.zip(other.id).map_or(is_child || call.has_request_of(other), |(a, b)| a == b);
            let is_repeat = is_alike && is_same && (is_child || is_during && name != other.name);
            let is_reworded =
                is_same && is_child && follows_result && other.follows_result && call.answer == other.answer;
            was_answered |= is_reworded;
            let may_repeat =
                call.input == other.input || call.has_other_scope_than(other) && call.answer == other.answer;
            is_again |= is_repeat || is_alike && (is_child || is_during && (may_repeat || !goes_on));
            if is_repeat || is_reworded {
                gave.retain(|said| !other.answer.contains(&said.gist));
            }
        }
        // The model's input tells where an agent's first message stands among the others.
        self.openings.retain(|opening| {
            let [message] = &opening.given[..] else { return true };
            let same = given.iter_mut().find(|said| said.gist == message.gist).filter(|_| !self.shown.has(message));
            same.map(|same| same.take_span_of(message, &span.key.span.to_string())).is_none()
        });
        // An input that the model did not get stays before its instructions.
        let first = self.openings.iter().find_map(|opening| opening.given.last());
        if first.is_none_or(|message| given.iter().any(|said| said.gist == message.gist)) {
            let instructions = given.iter().take_while(|said| said.kind() == Kind::System);
            self.shown.pass(instructions.cloned().collect()).await;
        }
        if self.records.is_empty() {
            self.flush().await
        } else {
            self.open().await
        }
        if is_again {
            self.shown.pass(given).await
        } else {
            self.shown.ask(given, was_answered || !gave.is_empty()).await
        }
        if gave.is_empty() {
            if !call.answer.is_empty() {
                remember(&mut self.repeats, call);
            }
            return;
        }
        // A streamed answer may end after the tools that it calls have begun, so it does not wait.
        let has_calls = gave.iter().any(|said| said.kind() == Kind::ToolCall);
        let is_nested = self.inside.contains(&span.key.span) && self.shown.holds_answer();
        self.turns.answers_beside(span).for_each(|turn| self.shown.ignore_answer(turn));
        self.shown.answer(&gave);
        for said in gave {
            if has_calls || is_nested { self.shown.show(said) } else { self.shown.hold_answer(said, times.1) }
        }
        if !is_nested {
            self.inside = [span.key.span].into();
        }
        remember(&mut self.calls, call);
    }

    async fn tool(&mut self, span: &Span, name: u64, is_mcp: bool, [mut given, gave]: [Version; 2]) {
        self.turns.add(span, None, None);
        let outer = self.tools.iter().position(|&(tool, end)| is_mcp && tool == name && span.key.start < end);
        if let Some(at) = outer {
            self.tools.remove(at);
            given.pieces.retain(|piece| !piece.text.is_empty());
            let (given, gave) = (self.all_said(span, given.pieces).await, self.all_said(span, gave.pieces).await);
            self.shown.pass(given).await;
            self.doubt(span, gave, None, false);
            return;
        }
        if !is_mcp {
            remember(&mut self.tools, (name, span.end));
        }
        self.flush().await;
        let mut is_late = false;
        for call in self.all_said(span, given.pieces).await {
            is_late = self.shown.run(call);
        }
        for result in self.all_said(span, gave.pieces).await {
            if !(is_late && self.shown.was_early(&result)) {
                self.shown.wait(result, end_of(span), None);
            }
        }
    }

    async fn wrapper(&mut self, span: &Span, is_step: bool, [given, mut gave]: [Version; 2]) {
        if given.pieces.is_empty() && gave.pieces.is_empty() {
            return;
        }
        let is_inner = self.wrapped_until.is_some_and(|until| span.key.start.midpoint(span.end) <= until)
            || self.inside.contains(&span.key.span);
        self.wrapped_until = self.wrapped_until.max(Some(end_of(span)));
        let whole = |side: &Version| {
            let plain = side
                .pieces
                .first()
                .filter(|it| matches!(it.kind, Kind::User | Kind::Assistant) && side.pieces.len() == 1);
            side.typed
                .as_ref()
                .or(plain.map(|piece| &piece.text))
                .map(|text| gist::digest(gist::unwrapped(text).trim()))
        };
        let (input, output) = (whole(&given), whole(&gave));
        if is_step && is_inner && !gave.is_chat {
            // No model said it.
            let as_result = |piece: Piece| Piece::new(Kind::ToolResult, piece.text).named(span.name());
            gave.pieces = gave.pieces.into_iter().map(as_result).collect();
        }
        let given = self.all_said(span, given.pieces).await;
        let message = given.last().filter(|said| said.kind() == Kind::User);
        let is_turn = match message {
            _ if is_step || given.is_empty() => false,
            _ if !is_inner => true,
            Some(message) if !self.inside.contains(&span.key.span) && !self.turns.is_in_tool(span) => {
                self.is_said_anew(span, message)
            }
            _ => false,
        };
        // An inner span may return its input. Only one of a series of turns answers with what is at hand.
        let returns = |text| input == Some(text) || self.shown.is_at_hand(text) && !self.turns.is_of_series(span);
        let is_asked = is_turn && !(is_inner && output.is_some_and(returns));
        let message = message.map(|said| said.gist);
        // Only an inner step may work on any earlier answer. Elsewhere a user may have said the same.
        let is_known =
            |text| if is_inner && is_step { self.shown.has_text(text, false) } else { self.shown.is_at_hand(text) };
        if is_turn || !input.is_some_and(is_known) {
            self.held_bytes += given.iter().map(Said::weight).sum::<usize>();
            self.openings.push(Opening { given, is_turn });
        }
        let unless = output.map(|text| (text, is_asked && gave.typed.is_none()));
        let gave = self.all_said(span, gave.pieces).await;
        if let Some(answer) = gave.last().filter(|said| is_asked && said.kind() == Kind::Assistant) {
            self.turns.answers_above(span).for_each(|turn| self.shown.withdraw(turn, answer.text));
        }
        if message.is_some() && !gave.is_empty() {
            self.turns.answers(span);
        }
        let answer = self.doubt(span, gave, unless, is_asked);
        if let Some(message) = message {
            if is_turn {
                self.turns.begin(span, message);
            }
            self.turns.add(span, Some(message), answer);
        }
    }

    /// Whether an inner span's input starts a turn, rather than being a message, an answer or a result to work on.
    fn is_said_anew(&self, span: &Span, message: &Said) -> bool {
        let opened = self.openings.iter().map(|opening| &opening.given);
        let mut held = opened.chain(self.records.iter().map(|it| &it.given)).flatten();
        if self.shown.has(message) || held.any(|said| said.gist == message.gist) {
            !self.shown.is_last_answer(message.text) && self.turns.is_next(span, message.gist)
        } else {
            !self.shown.is_at_hand(message.text)
        }
    }

    /// Whether the output of a span around others is new is known only when they have all been read. Returns where its answer waits.
    fn doubt(&mut self, span: &Span, gave: Vec<Said>, unless: Option<(u64, bool)>, is_asked: bool) -> Option<Turn> {
        let answers =
            (is_asked && gave.iter().all(|said| said.kind() == Kind::Assistant)).then_some(self.shown.answers);
        let mut last = None;
        let mut seen = HashMap::<u64, u32>::new();
        for said in gave {
            let times = *seen.entry(said.gist).and_modify(|times| *times += 1).or_insert(1);
            last = Some(self.shown.wait(said, end_of(span), Some(Doubt { times, unless, answers })));
        }
        last.filter(|_| answers.is_some())
    }
}
