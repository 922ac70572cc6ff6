//! A log record as a span of no duration, under the span that it names.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    Origin,
    values::key_value,
    wire::{FIXED32, FIXED64, Fields, VARINT, Varint, child, children, field_len, put_header},
};

/// The Span message for a LogRecord in normal form.
pub fn as_span(record: &[u8], origin: &Origin) -> Result<Vec<u8>, &'static str> {
    let int = |number| Fields(record).find(|field| field.number == number).map_or(0, |field| field.int);
    let (trace, parent) = (child(record, 9), child(record, 10));
    if trace.iter().all(|&byte| byte == 0) {
        return Err("a log record names no trace");
    }
    let time = if int(1) == 0 { int(11) } else { int(1) };

    let mut span = Vec::with_capacity(record.len() + 128);
    put_bytes(&mut span, 1, trace);
    put_bytes(&mut span, 2, &id(record, origin));
    put_bytes(&mut span, 4, parent);
    put_bytes(&mut span, 5, name(record));
    for start_and_end in [7, 8] {
        put(&mut span, start_and_end, FIXED64, &time.to_le_bytes());
    }
    children(record, 5).for_each(|body| put_attribute(&mut span, "body", &[], body));
    children(record, 6).for_each(|attribute| put_bytes(&mut span, 9, attribute));
    if let text @ [_, ..] = child(record, 3) {
        let mut header = Vec::new();
        put_header(&mut header, 1, text.len());
        put_attribute(&mut span, "severity_text", &header, text);
    }
    if int(2) != 0 {
        put_attribute(&mut span, "severity_number", &Varint::tag(3, VARINT), &Varint::new(int(2)));
    }
    put(&mut span, 10, VARINT, &Varint::new(int(7)));
    put(&mut span, 16, FIXED32, &(int(8) as u32).to_le_bytes());
    Ok(span)
}

/// The event's name, from wherever the sender's version of OTLP has it.
fn name(record: &[u8]) -> &[u8] {
    let attribute = children(record, 6).map(key_value).find(|(key, _)| *key == "event.name");
    let names = [child(record, 12), attribute.map_or(&[][..], |(_, value)| child(value, 1)), child(record, 4)];
    names.into_iter().find(|name| !name.is_empty()).unwrap_or(b"log")
}

/// A hash of the record and its origin. It must never change, or a record sent again would make a second span.
/// The order of the record's fields, and whether empty ones are written, differ between encoders and don't count.
fn id(record: &[u8], origin: &Origin) -> [u8; 8] {
    let mut by_number = [0; 12];
    for field in Fields(record).filter(|field| field.int != 0 || !field.bytes.is_empty()) {
        if let Some(hash) = by_number.get_mut(field.number as usize - 1) {
            *hash = xxh3_64_with_seed(field.bytes, *hash ^ field.int);
        }
    }
    let hash = xxh3_64_with_seed(by_number.map(u64::to_le_bytes).as_flattened(), origin.digest() as u64);
    hash.max(1).to_be_bytes()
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

/// An attribute whose AnyValue is `head` followed by `rest`.
fn put_attribute(span: &mut Vec<u8>, key: &str, head: &[u8], rest: &[u8]) {
    let value_len = head.len() + rest.len();
    put_header(span, 9, field_len(key.len()) + field_len(value_len));
    put_bytes(span, 1, key.as_bytes());
    put_header(span, 2, value_len);
    span.extend_from_slice(head);
    span.extend_from_slice(rest);
}
