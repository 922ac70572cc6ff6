//! Writes spans as OTLP/JSON.

use base64::{Engine, prelude::BASE64_STANDARD};
use serde::Serialize;

use crate::otlp::{
    MAX_NESTING, Span,
    schema::{Kind, Message},
    span::{by_resource, by_scope},
    wire::{Field, Fields, text},
};

/// Appends the elements of a `resourceSpans` array, with commas between them and no brackets, so that a trace can be
/// streamed in parts. Neighbours share their resource and scope. Unknown protobuf fields have no JSON form.
pub fn write_json(spans: &[Span], out: &mut Vec<u8>) {
    out.reserve(spans.iter().map(|span| span.body.len() + span.body.len() / 4 + 256).sum());
    separated(by_resource(spans), out, |group, out| {
        parent(Message::ResourceSpans, &group[0].origin.resource, "scopeSpans", out, |out| {
            separated(by_scope(group), out, |scope, out| {
                parent(Message::ScopeSpans, &scope[0].origin.scope, "spans", out, |out| {
                    separated(scope.iter(), out, |span, out| object(Message::Span, &span.body, 0, out));
                });
            });
        });
    });
}

fn separated<T>(items: impl Iterator<Item = T>, out: &mut Vec<u8>, mut write: impl FnMut(T, &mut Vec<u8>)) {
    for (index, item) in items.enumerate() {
        if index > 0 {
            out.push(b',');
        }
        write(item, out);
    }
}

/// An object with one more member: an array, whose elements `children` writes.
fn parent(message: Message, bytes: &[u8], name: &str, out: &mut Vec<u8>, children: impl FnOnce(&mut Vec<u8>)) {
    object(message, bytes, 0, out);
    out.pop();
    key(name, out);
    out.push(b'[');
    children(out);
    out.extend_from_slice(b"]}");
}

fn key(name: &str, out: &mut Vec<u8>) {
    if out.last() != Some(&b'{') {
        out.push(b',');
    }
    out.push(b'"');
    out.extend_from_slice(name.as_bytes());
    out.extend_from_slice(b"\":");
}

fn object(message: Message, bytes: &[u8], depth: u32, out: &mut Vec<u8>) {
    let depth = depth + u32::from(message.nests());
    let (mut fields, mut written) = (Fields(if depth > MAX_NESTING + 1 { &[] } else { bytes }), 0u32);
    out.push(b'{');
    while let Some(field) = fields.next() {
        let Some(spec) = message.field(field.number).filter(|spec| written & 1 << spec.number == 0) else { continue };
        written |= 1 << spec.number;
        key(spec.name, out);
        if spec.repeated {
            // The elements need not be neighbours on the wire.
            let later = Fields(fields.0).filter(|later| later.number == field.number);
            out.push(b'[');
            separated([field].into_iter().chain(later), out, |element, out| value(spec.kind, element, depth, out));
            out.push(b']');
        } else {
            value(spec.kind, field, depth, out);
        }
    }
    out.push(b'}');
}

fn value(kind: Kind, field: Field, depth: u32, out: &mut Vec<u8>) {
    match kind {
        Kind::Message(message) => object(message, field.bytes, depth, out),
        Kind::Text => plain(text(field.bytes), out),
        Kind::Bytes => quoted(out, |out| out.extend_from_slice(BASE64_STANDARD.encode(field.bytes).as_bytes())),
        Kind::Id(_) => quoted(out, |out| out.extend_from_slice(hex::encode(field.bytes).as_bytes())),
        Kind::Bool => plain(field.int != 0, out),
        Kind::Enum(_) => plain(field.int as i32, out),
        Kind::Uint32 | Kind::Fixed32 => plain(field.int as u32, out),
        Kind::Int64 => quoted(out, |out| plain(field.int as i64, out)),
        Kind::Fixed64 => quoted(out, |out| plain(field.int, out)),
        Kind::Double => match f64::from_bits(field.int) {
            f64::INFINITY => plain("Infinity", out),
            f64::NEG_INFINITY => plain("-Infinity", out),
            double if double.is_nan() => plain("NaN", out),
            double => plain(double, out),
        },
    }
}

fn plain(value: impl Serialize, out: &mut Vec<u8>) {
    serde_json::to_writer(out, &value).expect("a scalar always serializes into a Vec");
}

fn quoted(out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
    out.push(b'"');
    write(out);
    out.push(b'"');
}
