//! A log record as a span of no duration, under the span that it names.

use xxhash_rust::xxh3::{xxh3_64_with_seed, xxh3_128};

use super::{
    Origin, canonical,
    schema::{Kind, Message},
    span::combine,
    values::key_value,
    wire::{FIXED32, FIXED64, Fields, VARINT, Varint, child, children, field_len, offset, put_header},
};
use crate::SpanId;

const EVENT_NAME: &str = "event.name";

/// What an origin adds to the ids of its records.
pub fn seed(origin: &Origin) -> u64 {
    let hash = |message, bytes| xxh3_128(canonical::rewrite(message, bytes, &mut Vec::new()));
    combine(hash(Message::ResourceLogs, &origin.resource), hash(Message::ScopeLogs, &origin.scope)) as u64
}

/// What is known of a log record beside its span.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Record {
    /// Of the record and its origin. It must never change, or a record sent again would make a second span.
    pub(super) hash: u64,
}

impl Record {
    /// Its id, if so many equal ones come before it in its request.
    pub fn id(&self, earlier: u32) -> SpanId {
        SpanId(self.hash.wrapping_add(earlier.into()).max(1).to_be_bytes())
    }
}

/// The Span message for a LogRecord in normal form, with the id of the first of its kind.
pub fn as_span(record: &[u8], seed: u64) -> Result<(Vec<u8>, Record), &'static str> {
    let int = |number| Fields(record).find(|field| field.number == number).map_or(0, |field| field.int);
    let (trace, parent) = (child(record, 9), child(record, 10));
    if trace.iter().all(|&byte| byte == 0) {
        return Err("a log record names no trace");
    }
    let time = if int(1) == 0 { int(11) } else { int(1) };
    // The id comes first, so that its buffer is freed before the span's is made.
    let known = Record { hash: hash(record, seed) };

    let mut span = Vec::with_capacity(record.len() + 128);
    put_bytes(&mut span, 1, trace);
    put_bytes(&mut span, 2, &known.id(0).0);
    // The record is still worth having if what it names can't be a span.
    put_bytes(&mut span, 4, if parent.len() == 8 { parent } else { &[] });
    put_bytes(&mut span, 5, name(record));
    for start_and_end in [7, 8] {
        put(&mut span, start_and_end, FIXED64, &time.to_le_bytes());
    }
    children(record, 5).for_each(|body| put_attribute(&mut span, "body", &[], body));
    children(record, 6).for_each(|attribute| put_bytes(&mut span, 9, attribute));
    if name(record) != named_by_attribute(record) {
        put_text(&mut span, EVENT_NAME, own_name(record).unwrap_or_default());
    }
    put_text(&mut span, "severity_text", child(record, 3));
    if int(2) != 0 {
        put_attribute(&mut span, "severity_number", &Varint::tag(3, VARINT), &Varint::new(int(2)));
    }
    put(&mut span, 10, VARINT, &Varint::new(int(7)));
    put(&mut span, 16, FIXED32, &(int(8) as u32).to_le_bytes());
    Ok((span, known))
}

/// Changes the id of a span that [`as_span`] has made.
pub fn set_id(span: &mut [u8], id: SpanId) {
    let at = offset(span, child(span, 2));
    span[at..][..id.0.len()].copy_from_slice(&id.0);
}

/// The event's name, from wherever the sender's version of OTLP has it.
fn name(record: &[u8]) -> &[u8] {
    let names = [child(record, 12), named_by_attribute(record), child(record, 4)];
    names.into_iter().find(|name| !name.is_empty()).unwrap_or(b"log")
}

/// The name in a field of the record itself.
fn own_name(record: &[u8]) -> Option<&[u8]> {
    [child(record, 12), child(record, 4)].into_iter().find(|name| !name.is_empty())
}

fn named_by_attribute(record: &[u8]) -> &[u8] {
    let attribute = children(record, 6).map(key_value).find(|(key, _)| *key == EVENT_NAME);
    attribute.map_or(&[], |(_, value)| child(value, 1))
}

/// The order of fields, and whether empty ones are written, differ between encoders and don't count at any depth.
fn hash(record: &[u8], seed: u64) -> u64 {
    let (mut by_number, mut buffer) = ([0; 12], Vec::new());
    for field in Fields(record) {
        let Some(spec) = Message::LogRecord.field(field.number) else { continue };
        let Some(hash) = by_number.get_mut(field.number as usize - 1) else { continue };
        *hash = match spec.kind {
            Kind::Message(inner) => match canonical::rewrite(inner, field.bytes, &mut buffer) {
                [] => continue,
                bytes => xxh3_64_with_seed(bytes, *hash),
            },
            Kind::Id(_) if field.bytes.iter().all(|&byte| byte == 0) => continue,
            _ if field.int == 0 && field.bytes.is_empty() => continue,
            _ => xxh3_64_with_seed(field.bytes, *hash ^ field.int),
        };
    }
    xxh3_64_with_seed(by_number.map(u64::to_le_bytes).as_flattened(), seed)
}

/// A number, which like any encoder it leaves out if that is zero.
fn put(span: &mut Vec<u8>, number: u32, wire: u8, value: &[u8]) {
    if value.iter().any(|&byte| byte != 0) {
        span.extend_from_slice(&Varint::tag(number, wire));
        span.extend_from_slice(value);
    }
}

fn put_bytes(span: &mut Vec<u8>, number: u32, bytes: &[u8]) {
    if !bytes.is_empty() {
        put_header(span, number, bytes.len());
        span.extend_from_slice(bytes);
    }
}

/// An attribute, unless its text is empty.
fn put_text(span: &mut Vec<u8>, key: &str, text: &[u8]) {
    if !text.is_empty() {
        let mut header = Vec::new();
        put_header(&mut header, 1, text.len());
        put_attribute(span, key, &header, text);
    }
}

/// An attribute whose AnyValue is `head` followed by `rest`.
fn put_attribute(span: &mut Vec<u8>, key: &str, head: &[u8], rest: &[u8]) {
    let value_len = head.len() + rest.len();
    put_header(span, 9, field_len(key.len()) + field_len(value_len));
    put_bytes(span, 1, key.as_bytes());
    put_header(span, 2, value_len);
    span.extend_from_slice(head);
    span.extend_from_slice(rest);
}
