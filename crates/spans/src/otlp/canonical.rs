//! A message as the usual encoders write it, however it was written: with its fields in order of number, numbers in their
//! shortest form, and no defaults, empty messages or unknown fields. JSON and protobuf then give the same hash.

use super::{
    schema::{Kind, Message},
    wire::{BYTES, FIXED32, Field, Fields, VARINT, Varint},
};

/// Rewrites a message in normal form into `out`, in place of what that held. The result is never longer.
pub fn rewrite<'a>(message: Message, bytes: &[u8], out: &'a mut Vec<u8>) -> &'a [u8] {
    out.clear();
    out.reserve_exact(bytes.len());
    put_message(message, bytes, out);
    out
}

fn put_message(message: Message, bytes: &[u8], out: &mut Vec<u8>) {
    if Fields(bytes).is_sorted_by_key(|field| field.number) {
        return Fields(bytes).for_each(|field| put_field(message, &field, out));
    }
    for spec in message.fields() {
        Fields(bytes).filter(|field| field.number == spec.number).for_each(|field| put_field(message, &field, out));
    }
}

fn put_field(message: Message, field: &Field, out: &mut Vec<u8>) {
    let Some(spec) = message.field(field.number) else { return };
    let start = out.len();
    out.extend_from_slice(&Varint::tag(spec.number, field.wire));
    let int = match spec.kind {
        Kind::Bool => u64::from(field.int != 0),
        // JSON has only one NaN.
        Kind::Double if f64::from_bits(field.int).is_nan() => 0x7ff8 << 48,
        _ => field.int,
    };
    let mut payload = 0;
    match field.wire {
        BYTES => payload = put_payload(spec.kind, field.bytes, out),
        VARINT => out.extend_from_slice(&Varint::new(int)),
        FIXED32 => out.extend_from_slice(&int.to_le_bytes()[..4]),
        _ => out.extend_from_slice(&int.to_le_bytes()),
    }
    // An element of a list, or the member of a oneof, says something by being there.
    if int == 0 && payload == 0 && !spec.repeated && message != Message::AnyValue {
        out.truncate(start);
    }
}

/// Appends a length and what it measures, and returns the length. That is corrected afterwards if the message has
/// shrunk, since measuring first would read a value once more for each level that it is nested in.
fn put_payload(kind: Kind, bytes: &[u8], out: &mut Vec<u8>) -> usize {
    let header = out.len();
    out.extend_from_slice(&Varint::new(bytes.len() as u64));
    let start = out.len();
    match kind {
        Kind::Message(inner) => put_message(inner, bytes, out),
        _ => out.extend_from_slice(bytes),
    }
    let len = out.len() - start;
    if len != bytes.len() {
        out.splice(header..start, Varint::new(len as u64).iter().copied());
    }
    len
}
