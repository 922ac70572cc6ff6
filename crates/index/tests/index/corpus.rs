//! Spans for tests: built by hand, or drawn from a seed so that phrases often meet seams.

use fastrand::Rng;
use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceRequest;
use opentelemetry_proto::tonic::common::v1::{AnyValue, ArrayValue, InstrumentationScope, KeyValue, any_value::Value};
use opentelemetry_proto::tonic::resource::v1::Resource;
use opentelemetry_proto::tonic::trace::v1 as proto;
use prost::Message;
use tidewrack_index::{Keep, Segment, Tail, seal};
use tidewrack_spans::otlp::{self, Span};

use crate::shelf::Shelf;

pub fn attribute(key: &str, value: Value) -> KeyValue {
    KeyValue { key: key.into(), value: Some(AnyValue { value: Some(value) }), ..KeyValue::default() }
}

pub fn text(key: &str, text: impl Into<String>) -> KeyValue {
    attribute(key, Value::StringValue(text.into()))
}

/// A span whose ids and times all follow from two numbers.
pub fn draft(trace: u64, start: u64, attributes: Vec<KeyValue>) -> proto::Span {
    proto::Span {
        trace_id: (u128::from(trace) + 1).to_be_bytes().into(),
        span_id: (start.wrapping_mul(31) | 1).to_be_bytes().into(),
        name: "step".into(),
        start_time_unix_nano: start,
        end_time_unix_nano: start.saturating_add(5),
        attributes,
        ..proto::Span::default()
    }
}

pub fn with_resource(attributes: Vec<KeyValue>, spans: Vec<proto::Span>) -> Vec<Span> {
    let scope = Some(InstrumentationScope { name: "tests".into(), ..InstrumentationScope::default() });
    let resource_spans = proto::ResourceSpans {
        resource: Some(Resource { attributes, ..Resource::default() }),
        scope_spans: vec![proto::ScopeSpans { scope, spans, ..proto::ScopeSpans::default() }],
        ..proto::ResourceSpans::default()
    };
    let request = ExportTraceServiceRequest { resource_spans: vec![resource_spans] };
    otlp::parse(request.encode_to_vec().into()).unwrap().spans
}

pub fn spans(drafts: Vec<proto::Span>) -> Vec<Span> {
    with_resource(vec![text("service.name", "agent")], drafts)
}

/// An indexed tail of these batches, and their records.
pub fn tail_of(shelf: &Shelf, batches: &[Vec<Span>]) -> (Tail, Vec<bytes::Bytes>) {
    let mut tail = Tail::with_roles();
    let mut records = Vec::new();
    for batch in batches {
        records.push(shelf.run(tail.append(batch)));
        shelf.run(tail.index());
    }
    (tail, records)
}

/// A segment of one batch.
pub fn sealed(shelf: &Shelf, batch: Vec<Span>, saved: u64) -> Segment {
    let (tail, _) = tail_of(shelf, &[batch]);
    shelf.run(seal(&tail, &[saved], &Keep::default(), &mut shelf.output())).unwrap().segments.remove(0).0
}

pub const FIELDS: [&str; 4] = ["input.value", "output.value", "note", "tags"];

/// Draws values from a few fragments of a few words. So the same pieces recur after the same and after other words,
/// and most near misses of a phrase exist somewhere.
pub struct Author {
    pub rng: Rng,
    words: Vec<String>,
    fragments: Vec<String>,
    conversations: Vec<Vec<String>>,
    resources: Vec<Vec<KeyValue>>,
}

impl Author {
    pub fn new(seed: u64) -> Author {
        let mut rng = Rng::with_seed(seed);
        let long = "x".repeat(40);
        let odd =
            ["Straße", "你", "好", "7", "true", "prefixed", "prefixed1", "prefixed12", &long, &format!("{long}y")];
        let plain = (0..[2, 3, 8, 200][rng.usize(..4)]).map(|number| format!("w{number}"));
        let words = plain.chain(odd.iter().filter(|_| rng.bool()).map(|&word| word.to_owned())).collect();
        let mut author =
            Author { rng, words, fragments: Vec::new(), conversations: vec![Vec::new(); 3], resources: Vec::new() };
        author.fragments = (0..author.rng.usize(3..16)).map(|_| author.fragment()).collect();
        for service in ["alpha", "beta w1", "alpha"] {
            let resource = vec![text("service.name", service), text("note", author.value())];
            author.resources.push(resource);
        }
        author.resources.push(Vec::new());
        author
    }

    pub fn word(&mut self) -> String {
        self.words[self.rng.usize(..self.words.len())].clone()
    }

    fn prose(&mut self, words: usize) -> String {
        let gaps = [" ", " ", " ", ", ", "\n", "\\n", "\"", "-", "\u{1b}[31m "];
        (0..words).map(|_| self.word() + gaps[self.rng.usize(..gaps.len())]).collect()
    }

    fn fragment(&mut self) -> String {
        let words = self.rng.usize(..4);
        match self.rng.u8(..8) {
            // Long enough to be a piece, with fewer tokens than a context, or none.
            0..=2 => self.prose(words) + &"-".repeat(self.rng.usize(130..200)),
            3 => self.prose(1 + words).repeat(self.rng.usize(30..500)),
            4 => self.prose(300 * words),
            5 => "=. ".repeat(1200),
            _ => self.prose(40 + 10 * words),
        }
    }

    fn message(&mut self) -> String {
        if self.rng.u8(..8) == 0 {
            self.fragment()
        } else {
            self.fragments[self.rng.usize(..self.fragments.len())].clone()
        }
    }

    pub fn value(&mut self) -> String {
        let count = self.rng.usize(..7);
        let messages: Vec<String> = (0..count).map(|_| self.message()).collect();
        match self.rng.u8(..10) {
            0 => self.prose(count),
            1 => self.message(),
            2 => messages.concat(),
            3 => json_array(&[json_array(&messages), self.message()]),
            4 => {
                let whole = json_array(&messages);
                whole[..whole.floor_char_boundary(self.rng.usize(..=whole.len()))].to_owned()
            }
            5 => json_array(&messages),
            6 => self.odd_json(&messages),
            _ => {
                let (which, message) = (self.rng.usize(..self.conversations.len()), self.message());
                let conversation = &mut self.conversations[which];
                conversation.drain(..conversation.len().saturating_sub(8));
                conversation.push(message);
                json_array(conversation)
            }
        }
    }

    /// JSON as various encoders write it, and as none does, nested up to and past the depth that is decoded.
    fn odd_json(&mut self, messages: &[String]) -> String {
        let mut json = json_array(messages);
        for _ in 0..self.rng.usize(..6) {
            let (from, to) = [
                ("你", "\\u4f60"),
                ("ß", "\\u00df"),
                ("-w", "\\u003cw"),
                ("\\\\", "\\u005c"),
                ("w1", "\\x771"),
                (", ", "\\/"),
            ][self.rng.usize(..6)];
            if self.rng.u8(..3) == 0 {
                json = json.replace(from, to);
            }
            if self.rng.bool() && json.len() < 20_000 {
                json = json_array(&[json]);
            }
        }
        json
    }

    fn number(&mut self) -> Value {
        match self.rng.u8(..20) {
            0 => Value::DoubleValue(f64::NAN),
            1..8 => Value::DoubleValue(f64::from(self.rng.i8(-16..16)) / 2.0),
            _ => Value::IntValue(self.rng.i64(-7..8)),
        }
    }

    fn attribute(&mut self) -> KeyValue {
        let key = FIELDS[self.rng.usize(..FIELDS.len())];
        match self.rng.u8(..15) {
            0 | 12 => attribute(key, self.number()),
            13 => {
                let values = (0..self.rng.usize(..150)).map(|_| AnyValue { value: Some(self.number()) }).collect();
                attribute(key, Value::ArrayValue(ArrayValue { values }))
            }
            14 => text(
                ["status.message", key][self.rng.usize(..2)],
                ["7", "-7", "7 ", "", "-", "7.0"][self.rng.usize(..6)],
            ),
            1 => attribute(key, Value::BoolValue(self.rng.bool())),
            2 => attribute("blob", Value::BytesValue(self.prose(9).into())),
            3 => {
                let values = (0..3).map(|_| AnyValue { value: Some(Value::StringValue(self.value())) }).collect();
                attribute(key, Value::ArrayValue(ArrayValue { values }))
            }
            4 => text(&format!("rare.{}", self.rng.u8(..20)), ""),
            _ => text(key, self.value()),
        }
    }

    /// Spans with distinct keys that start within `times`. Other batches may have the same keys.
    pub fn batch(&mut self, times: std::ops::Range<u64>, most: usize) -> Vec<Span> {
        let mut batch: Vec<Span> = Vec::new();
        for _ in 0..self.rng.usize(..=most) {
            let attributes = (0..self.rng.usize(..4)).map(|_| self.attribute()).collect();
            let mut draft = draft(self.rng.u64(..5), self.rng.u64(times.clone()), attributes);
            draft.name = self.prose(self.rng.clone().usize(..3));
            draft.end_time_unix_nano = (draft.start_time_unix_nano + self.rng.u64(..30)).saturating_sub(3);
            draft.parent_span_id = if self.rng.bool() { vec![7; 8] } else { Vec::new() };
            draft.status = self.rng.bool().then(|| proto::Status { code: self.rng.i32(0..3), message: self.word() });
            let resource = self.resources[self.rng.usize(..self.resources.len())].clone();
            let span = with_resource(resource, vec![draft]).remove(0);
            if batch.iter().all(|other| other.key != span.key) {
                batch.push(span);
            }
        }
        batch
    }
}

pub fn json_array(strings: &[String]) -> String {
    let escape = |text: &String| {
        text.replace('\\', "\\\\").replace('"', "\\\"").replace('\n', "\\n").replace('\u{1b}', "\\u001b")
    };
    format!("[{}]", strings.iter().map(|text| format!("\"{}\"", escape(text))).collect::<Vec<_>>().join(","))
}

/// Words at random, which compress about as well as real text.
pub fn prose(seed: u64, bytes: usize) -> String {
    let (mut rng, mut prose) = (fastrand::Rng::with_seed(seed), String::new());
    while prose.len() < bytes {
        prose += &format!("w{}{}", rng.u32(..5000), [" ", " ", " ", "\n", "\" ", " é "][rng.usize(..6)]);
    }
    prose
}
