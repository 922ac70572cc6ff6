//! The spans that clients send, and the questions that they ask. Both are simple enough to answer by hand.

use std::sync::Arc;

use tidewrack_index::{Filter, Order};
use tidewrack_mesh::sim::Rng;
use tidewrack_spans::{
    SpanId, SpanKey, TraceId,
    otlp::{Origin, Span},
};

/// The wall clock when a simulation starts, in Unix nanoseconds.
pub const EPOCH: u64 = 1_800_000_000_000_000_000;
pub const YEAR: u64 = 365 * 86_400 * 1_000_000_000;
const COLOURS: [&str; 5] = ["red", "green", "blue", "black", "white"];
/// Traces from this number on hold one marker each.
const MARKERS: u64 = 1 << 40;

/// One version of a span.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Version {
    pub key: SpanKey,
    pub end: u64,
    /// Its name. Versions with one end differ only in this, so they match the same queries.
    pub name: u64,
}

pub fn trace(number: u64) -> TraceId {
    TraceId(u128::from(number).to_be_bytes())
}

fn field(out: &mut Vec<u8>, number: u8, bytes: &[u8]) {
    out.push(number << 3 | 2);
    // Postcard's integers are protobuf's.
    out.extend(postcard::to_stdvec(&bytes.len()).unwrap());
    out.extend(bytes);
}

impl Version {
    /// The first version of span `id`, which starts `start` nanoseconds after the epoch.
    pub fn new(trace_number: u64, id: u64, start: u64) -> Self {
        let key = SpanKey { start: EPOCH + start, trace: trace(trace_number), span: SpanId(id.to_be_bytes()) };
        Self { key, end: key.start + 1, name: 0 }
    }

    /// The same at another time, in Unix nanoseconds.
    pub fn starting(self, start: u64) -> Self {
        Self { key: SpanKey { start, ..self.key }, end: start + 1, ..self }
    }

    /// A span that only request `number` holds. A search that finds all markers thereby tells its snapshot.
    pub fn marker(number: u64, start: u64) -> Self {
        Self::new(MARKERS + number, 1, start)
    }

    pub fn is_marker(key: &SpanKey) -> bool {
        key.trace >= trace(MARKERS)
    }

    /// Words with a space at each end.
    pub fn text(&self) -> String {
        let id = u64::from_be_bytes(self.key.span.0);
        if Self::is_marker(&self.key) {
            return " marker ".into();
        }
        let mut rng = Rng::new(id << 20 ^ self.end);
        format!(" {} {} {} id{id} ", rng.pick(&COLOURS), rng.pick(&COLOURS), rng.pick(&COLOURS))
    }

    pub fn span(&self, origin: &Arc<Origin>) -> Span {
        let (mut body, mut attribute, mut value) = (Vec::new(), Vec::new(), Vec::new());
        field(&mut body, 1, &self.key.trace.0);
        field(&mut body, 2, &self.key.span.0);
        field(&mut body, 5, self.name.to_string().as_bytes());
        for (number, time) in [(7, self.key.start), (8, self.end)] {
            body.push(number << 3 | 1);
            body.extend(time.to_le_bytes());
        }
        field(&mut value, 1, self.text().as_bytes());
        field(&mut attribute, 1, b"text");
        field(&mut attribute, 2, &value);
        field(&mut body, 9, &attribute);
        Span::new(origin.clone(), body.into()).unwrap()
    }

    /// The same with a name of so many bytes.
    pub fn span_with_long_name(&self, origin: &Arc<Origin>, bytes: usize) -> Span {
        self.span_with_name(origin, &vec![b'x'; bytes])
    }

    pub fn span_with_name(&self, origin: &Arc<Origin>, name: &[u8]) -> Span {
        let mut body = self.span(origin).body.to_vec();
        field(&mut body, 5, name);
        Span::new(origin.clone(), body.into()).unwrap()
    }
}

/// A query that the model can answer without the product's parser or tokenizer.
#[derive(Debug, Clone, PartialEq)]
pub enum Words {
    Anything,
    Phrase(String),
    Either(&'static str, &'static str),
    Without(&'static str, &'static str),
}

impl Words {
    pub fn random(rng: &mut Rng, last_id: u64) -> Self {
        let (one, other) = (*rng.pick(&COLOURS), *rng.pick(&COLOURS));
        match rng.index(6) {
            0 => Self::Anything,
            1 => Self::Phrase(one.into()),
            2 => Self::Phrase(format!("{one} {other}")),
            3 => Self::Phrase(format!("id{}", rng.range(1..last_id + 2))),
            4 => Self::Either("marker", one),
            _ => Self::Without(one, other),
        }
    }

    pub fn syntax(&self) -> String {
        match self {
            Self::Anything => String::new(),
            Self::Phrase(words) => format!("\"{words}\""),
            Self::Either(one, other) => format!("{one} OR {other}"),
            Self::Without(one, other) => format!("{one} NOT {other}"),
        }
    }

    pub fn matches(&self, text: &str) -> bool {
        let has = |words: &str| text.contains(&format!(" {words} "));
        match self {
            Self::Anything => true,
            Self::Phrase(words) => has(words),
            Self::Either(one, other) => has(one) || has(other),
            Self::Without(one, other) => has(one) && !has(other),
        }
    }
}

/// A search, or the reading of a trace.
#[derive(Debug, Clone)]
pub struct Question {
    pub words: Words,
    /// Only the trace and the times are used.
    pub filter: Filter,
    pub order: Order,
    pub limit: usize,
    pub count: bool,
    pub snippets: bool,
    pub by_trace: bool,
}

impl Question {
    /// Every span, in one page.
    pub fn everything() -> Self {
        let (words, filter) = (Words::Anything, Filter::default());
        Self { words, filter, order: Order::Oldest, limit: 10_000, count: true, snippets: false, by_trace: false }
    }

    pub fn covers(&self, key: &SpanKey) -> bool {
        let Filter { start, end, trace, .. } = self.filter;
        (start..end.unwrap_or(u64::MAX)).contains(&key.start) && trace.is_none_or(|trace| trace == key.trace)
    }

    pub fn finds_every_marker(&self) -> bool {
        self.filter == Filter::default() && self.words.matches(" marker ")
    }
}
