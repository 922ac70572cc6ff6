//! The searchable values of a span and of its resource.

use std::borrow::Cow;

use super::{
    MAX_NESTING,
    wire::{BYTES, Fields, child, children, offset, text},
};

/// A value that searches can match. Bytes are only stored, so they never appear.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Value<'a> {
    /// A string, which may be empty.
    Text {
        /// The string.
        text: &'a str,
        /// Its offset in the span's `body`, or in the origin's `resource`.
        at: usize,
    },
    /// An integer.
    Int(i64),
    /// A boolean.
    Bool(bool),
    /// A double. It has no words.
    Double(f64),
    /// A name or status message that protobuf left out because it is empty. It is searched, but not shown.
    Omitted,
}

impl<'a> Value<'a> {
    /// The string, or else the value as OTLP JSON spells it.
    pub fn to_text(self) -> Cow<'a, str> {
        match self {
            Value::Text { text, .. } => text.into(),
            Value::Omitted => "".into(),
            Value::Int(int) => int.to_string().into(),
            Value::Bool(bool) => bool.to_string().into(),
            Value::Double(double) => format!("{double:?}").replace("inf", "Infinity").into(),
        }
    }
}

/// The field of a span's status message. Most spans have none, so that is not even a [`Value::Omitted`], unless an
/// attribute has the same key. Instead, a span without any value of this field counts as having an empty one.
pub const STATUS_MESSAGE: &str = "status.message";

pub(super) fn of_span<'a>(body: &'a [u8], mut each: impl FnMut(&str, Value<'a>)) {
    let mut in_message_field = 0;
    let counting = |field: &str, value| {
        in_message_field += usize::from(field == STATUS_MESSAGE);
        each(field, value);
    };
    let mut walk = Walk { whole: body, path: String::new(), each: counting };
    let (mut has_name, mut has_message) = (false, false);
    for field in Fields(body) {
        match field.number {
            5 => {
                has_name = true;
                walk.text("name", field.bytes);
            }
            9 => walk.attribute(field.bytes),
            11 => walk.event(field.bytes),
            13 => children(field.bytes, 4).for_each(|attribute| walk.attribute(attribute)),
            15 => children(field.bytes, 2).for_each(|message| {
                has_message = true;
                walk.text(STATUS_MESSAGE, message);
            }),
            _ => {}
        }
    }
    if !has_name {
        each("name", Value::Omitted);
    }
    if !has_message && in_message_field > 0 {
        each(STATUS_MESSAGE, Value::Omitted);
    }
}

pub(super) fn of_resource<'a>(resource_spans: &'a [u8], each: impl FnMut(&str, Value<'a>)) {
    let mut walk = Walk { whole: resource_spans, path: String::new(), each };
    children(child(resource_spans, 1), 1).for_each(|attribute| walk.attribute(attribute));
}

/// The key and the AnyValue of a KeyValue.
#[inline]
pub(super) fn key_value(entry: &[u8]) -> (&str, &[u8]) {
    let (mut key, mut value): (&[u8], &[u8]) = (&[], &[]);
    for field in Fields(entry) {
        match field.number {
            1 => key = field.bytes,
            2 => value = field.bytes,
            _ => {}
        }
    }
    (text(key), value)
}

struct Walk<'a, F> {
    whole: &'a [u8],
    /// The field name inside a key-value list. Other values borrow theirs.
    path: String,
    each: F,
}

impl<'a, F: FnMut(&str, Value<'a>)> Walk<'a, F> {
    fn text(&mut self, field: &str, bytes: &'a [u8]) {
        (self.each)(field, Value::Text { text: text(bytes), at: offset(self.whole, bytes) });
    }

    fn event(&mut self, event: &'a [u8]) {
        let mut has_name = false;
        for part in Fields(event) {
            has_name |= part.number == 2;
            match part.number {
                2 => self.text("event.name", part.bytes),
                3 => self.attribute(part.bytes),
                _ => {}
            }
        }
        if !has_name {
            (self.each)("event.name", Value::Omitted);
        }
    }

    fn attribute(&mut self, entry: &'a [u8]) {
        let (key, value) = key_value(entry);
        self.any(Some(key), value, 0);
    }

    /// The field is `key`, or `self.path` without one.
    fn any(&mut self, key: Option<&str>, any: &'a [u8], depth: u32) {
        for field in Fields(any) {
            let value = match field.number {
                1 if field.wire == BYTES => {
                    Value::Text { text: text(field.bytes), at: offset(self.whole, field.bytes) }
                }
                2 => Value::Bool(field.int != 0),
                3 => Value::Int(field.int as i64),
                4 => Value::Double(f64::from_bits(field.int)),
                5 if depth < MAX_NESTING => {
                    children(field.bytes, 1).for_each(|element| self.any(key, element, depth + 1));
                    continue;
                }
                6 if depth < MAX_NESTING => {
                    self.list(key, field.bytes, depth + 1);
                    continue;
                }
                _ => continue,
            };
            (self.each)(key.unwrap_or(&self.path), value);
        }
    }

    fn list(&mut self, key: Option<&str>, list: &'a [u8], depth: u32) {
        for (index, entry) in children(list, 1).enumerate() {
            if let (0, Some(key)) = (index, key) {
                key.clone_into(&mut self.path);
            }
            let (outer, (inner, value)) = (self.path.len(), key_value(entry));
            self.path.push('.');
            self.path.push_str(inner);
            self.any(None, value, depth);
            self.path.truncate(outer);
        }
    }
}
