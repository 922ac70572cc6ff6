//! The one pass that validates a message and finds out whether it is in normal form.

use super::{
    Invalid, MAX_NESTING,
    schema::{Kind, Message},
    wire::Fields,
};

/// What checking found out about a well-formed message.
#[derive(Default)]
pub struct Report {
    /// It is not in normal form.
    pub needs_repair: bool,
    /// How many bytes longer its strings get when invalid UTF-8 is replaced.
    pub growth: usize,
    /// Roughly how many bytes of field names its nested values have beyond those that were sent.
    pub expansion: u64,
    /// The same for the names that the index would store, once they are repaired.
    pub names: u64,
    /// How many keys with values it has, at any depth.
    pub keys: u32,
}

pub fn check(message: Message, bytes: &[u8]) -> Result<Report, Invalid> {
    let mut report = Report::default();
    report.message(message, bytes, 0)?;
    Ok(report)
}

/// An entry of a list has a field name of its own, which the index stores. An element of an array shares its name,
/// which is only compared, so it weighs far less.
const ENTRY_WEIGHT: u64 = 64;

/// A log record is compressed in frames that hold few copies of a longer key. So its names may take their memory once more
/// there and on their way to the replicas, and count twice.
const LONG_KEY: u64 = 64 << 10;

/// The values in a message, which repeat any key above it.
#[derive(Default)]
struct Nested {
    entries: u64,
    elements: u64,
}

/// Passes over an array's leading booleans, integers and doubles, and counts them. One array may have millions, as of token ids, and
/// a span is checked in one step. Whatever is encoded in another way is left to the general check.
fn skip_scalars(array: &mut &[u8]) -> u64 {
    let (bytes, mut at, mut count) = (*array, 0, 0);
    // An element is its tag and its length, and then its value's tag and that value.
    while at + 3 < bytes.len() && bytes[at] == 0x0a {
        let (len, tag) = (bytes[at + 1] as usize, bytes[at + 2]);
        let (end, mut last) = (at + 2 + len, at + 3);
        if len > 10 || end > bytes.len() {
            break;
        }
        while last + 1 < end && bytes[last] >= 0x80 {
            last += 1;
        }
        let is_varint = (tag == 0x10 || tag == 0x18) && last + 1 == end && bytes[last] < 0x80;
        if !(is_varint || tag == 0x21 && len == 9) {
            break;
        }
        (at, count) = (end, count + 1);
    }
    *array = &bytes[at..];
    count
}

impl Report {
    fn message(&mut self, message: Message, bytes: &[u8], depth: u32) -> Result<Nested, Invalid> {
        if message == Message::AnyValue && depth > MAX_NESTING {
            return Err(Invalid::TooDeep);
        }
        let depth = depth + u32::from(message.nests());
        let (mut seen, mut nested, mut key_len, mut repaired_len) = (0u32, Nested::default(), 0, 0);
        let mut fields = Fields(bytes);
        if message == Message::Array && depth <= MAX_NESTING {
            nested.elements = skip_scalars(&mut fields.0);
        }
        while let Some(field) = fields.try_next()? {
            let Some(spec) = message.field(field.number) else { continue };
            if field.wire != spec.kind.wire() {
                return Err(Invalid::Protobuf("a field has the wrong wire type"));
            }
            if !spec.repeated {
                let bit = if message == Message::AnyValue { 1 } else { 1 << field.number };
                self.needs_repair |= seen & bit != 0;
                seen |= bit;
            }
            match spec.kind {
                Kind::Message(inner) => {
                    let Nested { entries, elements } = self.message(inner, field.bytes, depth)?;
                    nested = Nested { entries: nested.entries + entries, elements: nested.elements + elements };
                }
                Kind::Text => {
                    repaired_len = self.text(field.bytes) as u64;
                    key_len = field.bytes.len() as u64;
                }
                _ => {}
            }
            match message {
                Message::Array => nested.elements += 1,
                Message::KeyValueList => nested.entries += 1,
                _ => {}
            }
        }
        if message == Message::KeyValue {
            let has_value = seen & 1 << 2 != 0;
            self.keys = self.keys.saturating_add(u32::from(has_value));
            let weight = nested.entries * ENTRY_WEIGHT + nested.elements;
            let each = if repaired_len > LONG_KEY { 2 * repaired_len } else { repaired_len };
            self.names = self.names.saturating_add(each.saturating_mul(nested.entries));
            self.expansion = self.expansion.saturating_add(key_len.saturating_mul(weight) / ENTRY_WEIGHT);
        }
        Ok(nested)
    }

    /// Returns its length as UTF-8.
    #[inline]
    fn text(&mut self, bytes: &[u8]) -> usize {
        // Keys and most values are too short for SIMD to pay.
        if (bytes.len() < 64 && bytes.is_ascii()) || simdutf8::basic::from_utf8(bytes).is_ok() {
            return bytes.len();
        }
        self.needs_repair = true;
        let repaired: usize = super::repair::lossy(bytes).map(str::len).sum();
        self.growth += repaired.saturating_sub(bytes.len());
        repaired
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_whole_and_valid_scalars_are_skipped() {
        let mut skipped = 0;
        for (len, tag, more) in
            (0..13).flat_map(|len| (0..=255).flat_map(move |tag| (0..12).map(move |n| (len, tag, n))))
        {
            let element = [&[0x0a, len, tag][..], &[0xff; 12][..more], &[1]].concat();
            let mut rest = &element[..];
            if skip_scalars(&mut rest) == 1 {
                assert_eq!(element.len() - rest.len(), 2 + len as usize);
                let report = check(Message::AnyValue, &element[2..][..len as usize]).unwrap();
                assert!(!report.needs_repair, "{element:?}");
                skipped += 1;
            } else {
                assert_eq!(rest, element);
            }
        }
        // Booleans and integers of nine lengths, and doubles that are followed by 0 to 4 bytes.
        assert_eq!(skipped, 2 * 9 + 5);
    }
}
