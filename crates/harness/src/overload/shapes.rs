//! Spans of odd shapes, which are valid and which one team can send.

use std::sync::Arc;

use opentelemetry_proto::tonic::common::v1::{ArrayValue, KeyValueList};

use crate::commands::ingest::lone_span;
use crate::generate::EPOCH;
use crate::otlp::{AnyValue, Event, Origin, Record, Value, attribute, text};
use crate::rng::Rng;

/// Every odd span has this phrase in its `output.value`.
pub const PHRASE: &str = "an odd span";
/// The first day of 2100, in Unix nanoseconds.
pub const YEAR_2100: u64 = 4_102_444_800_000_000_000;

/// What there is too much of.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Oddity {
    /// Attribute keys, as a flattened map with ids gives.
    Keys,
    /// Entries of one nested map, which are keys too.
    Map,
    /// Elements of one array: short strings, integers and doubles.
    Array,
    /// Words of one value, all distinct.
    Words,
    /// Letters of one word.
    Word,
    /// Escapes in JSON inside JSON.
    Escapes,
    /// Events of one span.
    Events,
    /// Names and services.
    Names,
    /// Bytes of the name and the resource of a few spans.
    LongNames,
    /// Traces.
    Traces,
    /// Spans of one trace.
    Trace,
    /// Spread in start times: unset, in the far future, and anywhere between.
    Times,
}

/// Five random letters and digits.
pub fn word(rng: &mut Rng) -> String {
    (0..5).map(|_| char::from(*rng.pick(b"abcdefghijklmnopqrstuvwxyz0123456789"))).collect()
}

fn span(rng: &mut Rng, index: usize) -> Record {
    lone_span(rng, EPOCH + index as u64 * 1_000, PHRASE.to_owned())
}

/// A query for any of as many terms in one field as fit the limits. Every odd span has some of the terms.
pub fn many_terms(field: &str, rng: &mut Rng) -> String {
    let term = |index| format!("@{field}:{}", if index % 100 == 0 { "odd".to_owned() } else { word(rng) });
    Vec::from_iter((0..(16_000 / (field.len() + 11)).min(1_000)).map(term)).join(" OR ")
}

impl Oddity {
    /// Spans of about `bytes` in all, as protobuf.
    pub fn spans(self, bytes: usize, rng: &mut Rng) -> Vec<Record> {
        let mut one = span(rng, 0);
        let (origin, trace) = (one.origin.clone(), one.span.trace_id.clone());
        let many = |rng: &mut Rng, each: usize, change: &dyn Fn(&mut Record, &mut Rng)| {
            let make = |index| {
                let mut record = Record { origin: origin.clone(), ..span(rng, index) };
                change(&mut record, rng);
                record
            };
            (0..(bytes / each).max(1)).map(make).collect()
        };
        let key = |rng: &mut Rng| text(format!("llm.input_messages.{:012x}.id", rng.bits() >> 16), "odd");
        let value = match self {
            Oddity::Keys => return many(rng, 4_500, &|it, rng| it.span.attributes.extend((0..100).map(|_| key(rng)))),
            Oddity::Names => {
                return many(rng, 150, &|it, rng| (it.span.name, it.origin) = (word(rng), Origin::service(&word(rng))));
            }
            Oddity::LongNames => {
                let long = |rng: &mut Rng| format!("{} ", word(rng)).repeat(bytes / 60);
                let service = Origin::service(&long(rng));
                return many(rng, bytes / 9, &|it, rng| (it.span.name, it.origin) = (long(rng), service.clone()));
            }
            Oddity::Traces => return many(rng, 100, &|_, _| ()),
            Oddity::Trace => return many(rng, 100, &|it, _| it.span.trace_id.clone_from(&trace)),
            Oddity::Times => {
                return many(rng, 100, &|it, rng| {
                    let times = [0, 1, YEAR_2100, u64::MAX, rng.bits(), rng.bits(), it.span.start_time_unix_nano];
                    (it.span.start_time_unix_nano, it.span.end_time_unix_nano) = (*rng.pick(&times), *rng.pick(&times));
                });
            }
            Oddity::Events => {
                one.span.events = (0..bytes / 10).map(|_| Event { name: word(rng), ..Event::default() }).collect();
                return vec![one];
            }
            Oddity::Map => Value::KvlistValue(KeyValueList { values: (0..bytes / 45).map(|_| key(rng)).collect() }),
            Oddity::Array => {
                let element = |index| match index * 3 / (bytes / 9) {
                    0 => Value::StringValue(word(rng)),
                    1 => Value::IntValue(rng.below(1 << 20) as i64),
                    _ => Value::DoubleValue(rng.unit()),
                };
                let values = (0..bytes / 9).map(element).map(|value| AnyValue { value: Some(value) }).collect();
                Value::ArrayValue(ArrayValue { values })
            }
            Oddity::Words => Value::StringValue((0..bytes / 6).map(|_| word(rng) + " ").collect()),
            Oddity::Word => Value::StringValue((0..bytes / 5).map(|_| word(rng)).collect()),
            Oddity::Escapes => {
                let quoted: String = (0..bytes / 20).map(|_| format!(r#"\\n{}\\u4f60\\\""#, word(rng))).collect();
                Value::StringValue(format!(r#"{{"call": "{{\"text\": \"{quoted}\"}}"}}"#))
            }
        };
        one.span.attributes.push(attribute("input.value", value));
        vec![Record { origin: Arc::clone(&origin), ..one }]
    }
}
