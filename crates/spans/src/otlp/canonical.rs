//! Hashes a message as the usual encoders write it, however it was written: with its fields in order of number, numbers in their
//! shortest form, and no defaults, empty messages or unknown fields. JSON and protobuf then give the same hash.

use xxhash_rust::xxh3::Xxh3;

use super::{
    schema::{Kind, Message, Spec},
    wire::{BYTES, Field, Fields, VARINT, Varint},
};

/// The hasher, after it has taken a message in normal form.
pub fn hash(message: Message, bytes: &[u8], mut hasher: Xxh3) -> Xxh3 {
    write(message, bytes, &mut hasher);
    hasher
}

/// The length of what is hashed.
pub fn len(message: Message, bytes: &[u8]) -> usize {
    let known = Fields(bytes).filter_map(|field| written(message, message.field(field.number)?, &field));
    known.map(|(head, payload)| head.len + payload).sum()
}

fn write(message: Message, bytes: &[u8], hasher: &mut Xxh3) {
    for spec in message.fields() {
        for field in Fields(bytes).filter(|field| field.number == spec.number) {
            let Some((head, _)) = written(message, spec, &field) else { continue };
            hasher.update(&head.bytes[..head.len]);
            match spec.kind {
                Kind::Message(inner) => write(inner, field.bytes, hasher),
                _ => hasher.update(field.bytes),
            }
        }
    }
}

/// A field's tag, and its number or its length.
#[derive(Default)]
struct Head {
    bytes: [u8; 12],
    len: usize,
}

impl Head {
    fn push(&mut self, bytes: &[u8]) {
        self.bytes[self.len..][..bytes.len()].copy_from_slice(bytes);
        self.len += bytes.len();
    }
}

/// A field's head and the length of what follows that, unless it is left out.
fn written(message: Message, spec: &Spec, field: &Field) -> Option<(Head, usize)> {
    let (int, payload) = match spec.kind {
        Kind::Message(inner) => (0, len(inner, field.bytes)),
        Kind::Bool => (u64::from(field.int != 0), 0),
        // JSON has only one NaN.
        Kind::Double if f64::from_bits(field.int).is_nan() => (0x7ff8 << 48, 0),
        _ => (field.int, field.bytes.len()),
    };
    // An element of a list, or the member of a oneof, says something by being there.
    if int == 0 && payload == 0 && !spec.repeated && message != Message::AnyValue {
        return None;
    }
    let mut head = Head::default();
    head.push(&Varint::tag(spec.number, field.wire));
    match field.wire {
        BYTES => head.push(&Varint::new(payload as u64)),
        VARINT => head.push(&Varint::new(int)),
        _ => head.push(&int.to_le_bytes()[..if spec.kind == Kind::Fixed32 { 4 } else { 8 }]),
    }
    Some((head, payload))
}
