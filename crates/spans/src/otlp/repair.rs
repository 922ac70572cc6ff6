//! Rewrites a well-formed message in normal form, by protobuf's rules: the last scalar stands, the occurrences of a
//! message are merged, a oneof keeps its last member, and unknown fields are kept.

use super::{
    schema::{Kind, MAX_NUMBER, Message},
    wire::{BYTES, Field, Fields, Varint, put_header},
};

/// Calls its argument with each field of a message. The message may be made of several occurrences;
/// walking them again, and never collecting them, keeps memory constant.
type Walk<'a> = &'a dyn Fn(&mut dyn FnMut(Field));

pub fn repair(message: Message, bytes: &[u8], growth: usize) -> Vec<u8> {
    // Longer strings may need longer length prefixes.
    let mut out = Vec::with_capacity(bytes.len() + growth + growth / 8 + 64);
    rewrite(message, &|each| Fields(bytes).for_each(each), &mut out);
    out
}

fn rewrite(message: Message, walk: Walk, out: &mut Vec<u8>) {
    // For each singular field, the positions of the first and last occurrences that count.
    let mut standing = [None::<(usize, usize)>; MAX_NUMBER + 1];
    let mut position = 0;
    walk(&mut |field| {
        position += 1;
        if message.field(field.number).is_some() {
            let first = standing[field.number as usize].map_or(position, |(first, _)| first);
            if message == Message::AnyValue {
                standing.fill(None);
            }
            standing[field.number as usize] = Some((first, position));
        }
    });

    position = 0;
    walk(&mut |field| {
        position += 1;
        let Some(spec) = message.field(field.number) else { return out.extend_from_slice(field.raw) };
        let Some((first, last)) = standing[field.number as usize] else { return };
        match spec.kind {
            _ if !spec.repeated && position != last => {}
            Kind::Message(inner) if spec.repeated || first == last => {
                nested(inner, field.number, &|each| Fields(field.bytes).for_each(each), out);
            }
            Kind::Message(inner) => nested(inner, field.number, &|each| merged(walk, field.number, first, each), out),
            Kind::Text => {
                put_header(out, field.number, lossy(field.bytes).map(str::len).sum());
                lossy(field.bytes).for_each(|part| out.extend_from_slice(part.as_bytes()));
            }
            _ => out.extend_from_slice(field.raw),
        }
    });
}

/// Walks the fields inside every occurrence of field `number`, from position `first` on.
fn merged(walk: Walk, number: u32, first: usize, each: &mut dyn FnMut(Field)) {
    let mut position = 0;
    walk(&mut |field| {
        position += 1;
        if field.number == number && position >= first {
            Fields(field.bytes).for_each(&mut *each);
        }
    });
}

fn nested(message: Message, number: u32, walk: Walk, out: &mut Vec<u8>) {
    out.extend_from_slice(&Varint::tag(number, BYTES));
    let start = out.len();
    rewrite(message, walk, out);
    let len = Varint::new((out.len() - start) as u64);
    out.splice(start..start, len.iter().copied());
}

/// The text in parts, with U+FFFD for each invalid sequence. A surrogate written as three bytes, as Java and Python
/// can produce, is one such sequence.
pub fn lossy(bytes: &[u8]) -> impl Iterator<Item = &str> {
    let mut rest = bytes;
    std::iter::from_fn(move || {
        let chunk = rest.utf8_chunks().next()?;
        let (part, used) = match rest {
            _ if !chunk.valid().is_empty() => (chunk.valid(), chunk.valid().len()),
            [0xed, 0xa0..=0xbf, 0x80..=0xbf, ..] => ("\u{fffd}", 3),
            _ => ("\u{fffd}", chunk.invalid().len()),
        };
        rest = &rest[used..];
        Some(part)
    })
}
