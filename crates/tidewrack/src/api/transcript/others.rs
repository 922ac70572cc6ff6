//! What the spans add that are no call of a model or a tool: agents, functions and a framework's steps.
//!
//! Such a span is a *turn* if it brings a message, and is not just handed one to work on. A turn adds its message, and its answer
//! unless a span in it gives that. Any other adds only what the transcript lacks. What the next model gets is left to that model's input.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use tidewrack_index::pause;
use tidewrack_spans::{SpanId, messages::Version, otlp::Span, query::json};

use super::{
    Kind, Piece, gist,
    history::end_of,
    object::{is_empty, is_json},
    said::{Said, Standing},
    shown::Shown,
    sides::Actor,
};

/// Past so many spans that have not ended, or so many bytes of their outputs, the first to end is taken to have ended.
const MAX_OPEN: usize = 1024;
const MAX_BYTES: usize = 8 << 20;
/// The places of so many spans are kept, and so many turns above each.
const MAX_PLACES: usize = 20_000;
const MAX_DEPTH: usize = 32;
/// An output with more members is not just the last answer.
const MAX_MEMBERS: usize = 16;

/// Where a span stands in its trace.
#[derive(Clone, Default, PartialEq)]
struct Place {
    /// The turns at or above it, from the outermost.
    turns: Arc<[SpanId]>,
    is_in_call: bool,
}

/// A span that has not ended.
struct Open {
    parent: Option<SpanId>,
    start: u64,
    end: u64,
    place: Place,
    is_turn: bool,
    /// Whether it stands inside another span with messages.
    is_inner: bool,
    is_agent: bool,
    /// The digests of its input's text and of its output's, each both whole and as its last message.
    input: Option<u64>,
    message: Option<u64>,
    output: [u64; 2],
    /// Whether its answer is left out.
    is_answered: bool,
    gave: Vec<Said>,
    /// Its output as one text, if the messages in that may have been typed.
    whole: Option<Said>,
    bytes: usize,
}

#[derive(Default)]
pub struct Others {
    /// In the reverse of the order in which they end. At one time, a span ends before those that began earlier, but after its siblings.
    open: Vec<Open>,
    bytes: usize,
    /// That of the span without a parent, which is above those whose parents are missing too.
    root: Place,
    /// Those that differ from it.
    places: HashMap<SpanId, Place>,
    /// The digests of the names of the spans that have answered a user, and of the last such message.
    answerers: HashSet<u64>,
    last_message: Option<u64>,
}

/// Turns may be numbered.
fn name_of(span: &Span) -> u64 {
    gist::digest(String::from_iter(span.name().chars().take(256).filter(|it| !it.is_ascii_digit())))
}

fn whole(span: &Span, side: &mut Version, kind: Kind) -> Option<Said> {
    side.typed.take().map(|text| Said::new(span, Piece::new(kind, text)))
}

impl Others {
    pub fn memory(&self) -> usize {
        self.bytes + 100 * self.places.len() + 30 * self.answerers.len()
    }

    fn place(&self, span: Option<SpanId>) -> &Place {
        span.and_then(|span| self.places.get(&span)).unwrap_or(&self.root)
    }

    fn put(&mut self, span: &Span, place: Place) {
        if self.places.len().max(self.answerers.len()) > MAX_PLACES {
            (self.places, self.answerers) = Default::default();
        }
        if span.parent.is_none() {
            self.root = place;
        } else if place != self.root {
            self.places.insert(span.key.span, place);
        }
    }

    /// Comes first for each span.
    pub fn enter(&mut self, span: &Span, is_call: bool) {
        let above = span.parent.map(|parent| self.place(Some(parent)).clone()).unwrap_or_default();
        self.put(span, Place { is_in_call: is_call || above.is_in_call, ..above });
    }

    /// Notes an answer, which the turns above and below its span need not give again.
    pub fn hear(&mut self, said: &Said) {
        if said.kind() != Kind::Assistant || self.open.is_empty() {
            return;
        }
        let (own, text) = (self.place(Some(said.span)).turns.clone(), said.text());
        for open in self.open.iter_mut().filter(|open| open.output.contains(&text)) {
            open.is_answered |= own.starts_with(&open.place.turns) || open.place.turns.starts_with(&own);
        }
    }

    /// Takes a span's input, and keeps its output until it ends. A step speaks with nobody.
    pub async fn begin(&mut self, span: &Span, actor: Actor, [mut given, mut gave]: [Version; 2], shown: &mut Shown) {
        if given.pieces.is_empty() && gave.pieces.is_empty() {
            return;
        }
        let (end, name, mut place) = (end_of(span), name_of(span), self.place(Some(span.key.span)).clone());
        // Clocks differ, so a span is inside those that last until its middle.
        let around = &self.open[..self.open.partition_point(|open| open.end >= span.key.start.midpoint(span.end))];
        let is_inner = !around.is_empty() || place.is_in_call;
        let (is_step, may_be_helper) = (actor == Actor::Step, is_inner || shown.has_model() && actor != Actor::Agent);

        let (typed, is_chat) = (whole(span, &mut given, Kind::User), given.is_chat);
        let given = Said::all(span, given.pieces).await;
        let message = given.last().filter(|said| said.kind() == Kind::User).map(Said::text);
        let input = typed.as_ref().map(Said::text).or(message);
        let is_passed_on = around.iter().any(|open| {
            input.is_some() && open.input == input || given.len() == 1 && message.is_some() && open.message == message
        });
        // Only one of a series of turns has the last message or the last answer again.
        let is_of_series = self.answerers.contains(&name);
        let is_new = |text| {
            !may_be_helper || !shown.exchange.is_at_hand(text) || is_of_series && self.last_message == Some(text)
        };
        let is_turn = !is_step && !is_passed_on && !place.is_in_call && message.is_some_and(is_new);

        if is_step && is_inner && !gave.is_chat {
            // No model said it.
            let as_result = |piece: Piece| Piece::new(Kind::ToolResult, piece.text).named(span.name());
            gave.pieces = gave.pieces.into_iter().map(as_result).collect();
        }
        let whole = whole(span, &mut gave, Kind::Assistant);
        let gave = Said::all(span, gave.pieces).await;
        let last = gave.last().map(Said::text).unwrap_or_default();
        let output = [whole.as_ref().map_or(last, Said::text), last];
        let is_answered = may_be_helper && (input == Some(output[0]) || !is_of_series && shown.is_last_answer(last));
        if (is_turn || is_passed_on && !is_step) && !gave.is_empty() && input != Some(output[0]) {
            self.answerers.insert(name);
            self.last_message = message;
        }
        if is_turn {
            place.turns = place.turns.iter().copied().chain([span.key.span]).take(MAX_DEPTH).collect();
            self.put(span, place.clone());
        }

        let is_data = typed.is_some() || !is_chat && given.iter().all(|said| is_json(&said.piece.text));
        let state = Standing::State { until: end, message: given.last().map_or(0, |said| said.gist) };
        let given = own_input(given, typed, is_inner, shown);
        shown.give(given, if is_data { state } else { Standing::Input }, is_turn).await;
        let bytes = 200 + gave.iter().chain(&whole).map(Said::weight).sum::<usize>();
        self.bytes += bytes;
        let (start, is_agent) = (span.key.start, actor == Actor::Agent);
        let is_sooner = |open: &Open| open.end < end || open.parent == span.parent || open.start >= start;
        let later = self.open.partition_point(|open| open.end > end);
        let at = later + self.open[later..].iter().take_while(|open| !is_sooner(open)).count();
        let open = Open {
            parent: span.parent,
            start,
            end,
            place,
            is_turn,
            is_inner,
            is_agent,
            input,
            message,
            output,
            is_answered,
            gave,
            whole,
            bytes,
        };
        self.open.insert(at, open);
    }

    /// The end of the next span that has ended by a time.
    pub fn due(&self, time: u64) -> Option<u64> {
        let is_full = self.open.len() > MAX_OPEN || self.bytes > MAX_BYTES;
        self.open.last().map(|open| open.end).filter(|&end| end <= time || is_full)
    }

    /// Takes the output of that span.
    pub async fn end(&mut self, shown: &mut Shown) {
        let Some(open) = self.open.pop() else { return };
        self.bytes -= open.bytes;
        let (is_echo, mut gave) = (open.input == Some(open.output[0]), open.gave);
        if let Some(whole) = open.whole {
            if open.is_inner && !open.is_turn && !open.is_agent {
                return;
            }
            gave = if is_echo { vec![whole] } else { own_output(gave, whole, shown) };
        }
        if gave.len() > 1 && gave.iter().any(|said| said.kind() != Kind::Assistant) || gave.iter().any(is_call) {
            gave.last().into_iter().for_each(|said| self.hear(said));
            return shown.pass_output(gave).await;
        }
        let is_own_answer = open.is_turn && !open.is_answered;
        for (at, mut said) in gave.into_iter().enumerate() {
            if at % 64 == 63 {
                pause().await;
            }
            let is_new = if open.is_turn { is_own_answer } else { !shown.exchange.has(said.text()) };
            if is_new && !wraps_last_answer(&said.piece.text, shown) {
                // A function that returns its input may only have checked it for a model.
                said.standing =
                    if is_own_answer && (open.is_agent || !is_echo) { Standing::Final } else { Standing::Output };
                self.hear(&said);
                shown.answer(&said);
                shown.show(said);
            }
        }
    }
}

fn is_call(said: &Said) -> bool {
    said.kind() == Kind::ToolCall
}

/// Whether it is an object that has the last answer as a member, and beside that only what is empty or at hand.
fn wraps_last_answer(text: &str, shown: &Shown) -> bool {
    if !text.starts_with('{') || !is_json(text) || json::items(text).nth(2 * MAX_MEMBERS).is_some() {
        return false;
    }
    let values = json::items(text).skip(1).step_by(2).filter(|value| !is_empty(value));
    let texts = Vec::from_iter(values.map(gist::of_text));
    texts.iter().any(|&text| shown.is_last_answer(text)) && texts.iter().all(|&text| shown.exchange.is_at_hand(text))
}

/// What to take of an input that is `typed` as a whole, if someone may have typed it. It can't bring another speaker.
fn own_input(mut given: Vec<Said>, typed: Option<Said>, is_inner: bool, shown: &Shown) -> Vec<Said> {
    let Some(whole) = typed else { return given };
    if shown.exchange.has(whole.text()) || given.iter().any(|said| said.kind() != Kind::User && !shown.has(said)) {
        return Vec::from_iter(Some(whole).filter(|_| !is_inner));
    }
    given.retain(|said| said.kind() == Kind::User);
    given
}

/// The same, of an output. It may be the whole conversation, of which only the end can be new.
fn own_output(mut gave: Vec<Said>, whole: Said, shown: &Shown) -> Vec<Said> {
    if gave.iter().any(|said| said.kind() != Kind::Assistant) {
        gave.drain(..shown.known_part(&gave));
    }
    let has_others = gave.iter().any(|said| matches!(said.kind(), Kind::System | Kind::User));
    if has_others || shown.exchange.has(whole.text()) { vec![whole] } else { gave }
}
