//! The searchable values of a span and of its resource.

use std::{borrow::Cow, sync::OnceLock};

use super::{
    MAX_NESTING,
    wire::{BYTES, Fields, child, offset, text},
};
use crate::text::Number;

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
    /// In place of an offset, for a string inside a value's JSON that has had the escapes of that level decoded.
    pub(crate) const UNESCAPED: usize = usize::MAX;

    /// The integer or double.
    pub fn number(self) -> Option<Number> {
        match self {
            Value::Int(int) => Some(Number::Int(int)),
            Value::Double(double) => Some(Number::Double(double)),
            _ => None,
        }
    }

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

impl From<Number> for Value<'_> {
    fn from(number: Number) -> Self {
        match number {
            Number::Int(int) => Value::Int(int),
            Number::Double(double) => Value::Double(double),
        }
    }
}

/// The field of a span's status message. Most spans have none, so that is not even a [`Value::Omitted`], unless an
/// attribute has the same key. Instead, a span without any value of this field counts as having an empty one.
pub const STATUS_MESSAGE: &str = "status.message";

/// Where in a span a value is. The values of one part have the same order in protobuf and in JSON.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Part {
    /// The span's name.
    Name,
    /// Its status message.
    Status,
    /// Its own attributes.
    Attributes,
    /// Its events' names.
    EventNames,
    /// Its events' attributes.
    Events,
    /// Its links' attributes.
    Links,
    /// Its resource's attributes.
    Resource,
}

impl Part {
    /// How many there are.
    pub const COUNT: usize = Part::Resource as usize + 1;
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

/// What a message that is being read is.
#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Span,
    Resource,
    Event,
    Link,
    Status,
    Any,
    Array,
    List,
}

/// The field of the values inside a message.
#[derive(Clone, Copy)]
enum Name<'a> {
    Key(&'a str),
    /// So much of the path.
    Path(usize),
}

struct Open<'a> {
    kind: Kind,
    rest: Fields<'a>,
    name: Name<'a>,
    /// How many arrays and lists it is in.
    depth: u32,
    /// Whether a span or an event has had its name.
    is_named: bool,
}

/// The values of a span or a resource, in order of offset. A span can have millions, so the reader may stop between any two.
pub struct Values<'a> {
    whole: &'a [u8],
    /// Outermost first.
    open: Vec<Open<'a>>,
    /// The field name inside a key-value list. Other values borrow theirs.
    path: String,
    path_changed: bool,
    /// The field of the last value, and whether it may differ from that of the one before.
    name: Name<'a>,
    is_new: bool,
    /// The last event that was entered, and its name once that has been asked for.
    event: (&'a [u8], OnceLock<&'a str>),
    has_message: bool,
    /// Whether any value had the field of the status message.
    in_message_field: bool,
}

impl<'a> Values<'a> {
    pub(super) fn of_span(body: &'a [u8]) -> Self {
        Values::new(body, Kind::Span, body)
    }

    pub(super) fn of_resource(resource_spans: &'a [u8]) -> Self {
        Values::new(resource_spans, Kind::Resource, child(resource_spans, 1))
    }

    fn new(whole: &'a [u8], kind: Kind, message: &'a [u8]) -> Self {
        let mut open = Vec::with_capacity(4);
        open.push(Open { kind, rest: Fields(message), name: Name::Key(""), depth: 0, is_named: false });
        Values {
            whole,
            open,
            path: String::new(),
            path_changed: true,
            name: Name::Key(""),
            is_new: true,
            event: Default::default(),
            has_message: kind != Kind::Span,
            in_message_field: false,
        }
    }

    /// The next value.
    #[inline]
    pub fn next_value(&mut self) -> Option<Value<'a>> {
        let (name, value) = self.advance().or_else(|| {
            let is_omitted = self.in_message_field && !std::mem::replace(&mut self.has_message, true);
            is_omitted.then_some((Name::Key(STATUS_MESSAGE), Value::Omitted))
        })?;
        self.is_new = std::mem::take(&mut self.path_changed)
            || match (std::mem::replace(&mut self.name, name), name) {
                (Name::Key(last), Name::Key(key)) => !std::ptr::eq(last, key),
                (Name::Path(last), Name::Path(len)) => last != len,
                _ => true,
            };
        self.name = name;
        self.in_message_field |= self.field() == STATUS_MESSAGE;
        Some(value)
    }

    fn field(&self) -> &str {
        match self.name {
            Name::Key(key) => key,
            Name::Path(len) => &self.path[..len],
        }
    }

    /// The field of the last value, unless it is known to be that of the one before. A key can be long, and an array too.
    #[inline]
    pub fn new_field(&self) -> Option<&str> {
        self.is_new.then(|| self.field())
    }

    /// The part that the last value is in.
    #[inline]
    pub fn part(&self) -> Part {
        match &self.open[..] {
            [Open { kind: Kind::Resource, .. }, ..] => Part::Resource,
            [_, Open { kind: Kind::Any, .. }, ..] => Part::Attributes,
            [_, Open { kind: Kind::Event, .. }, _, ..] => Part::Events,
            [_, Open { kind: Kind::Link, .. }, ..] => Part::Links,
            _ => match self.field() {
                "name" => Part::Name,
                STATUS_MESSAGE => Part::Status,
                _ => Part::EventNames,
            },
        }
    }

    /// The name of the span's event that the last value is in, if it is in one.
    pub fn event_name(&self) -> Option<&'a str> {
        let (event, name) = &self.event;
        (self.open.get(1)?.kind == Kind::Event).then(|| *name.get_or_init(|| text(child(event, 2))))
    }

    pub(super) fn for_each(mut self, mut each: impl FnMut(&str, Value<'a>)) {
        while let Some(value) = self.next_value() {
            each(self.field(), value);
        }
    }

    #[inline]
    fn advance(&mut self) -> Option<(Name<'a>, Value<'a>)> {
        loop {
            let top = self.open.last_mut()?;
            let (kind, name, depth) = (top.kind, top.name, top.depth);
            let own_name = Name::Key(if kind == Kind::Span { "name" } else { "event.name" });
            let Some(field) = top.rest.next() else {
                if !self.open.pop()?.is_named && matches!(kind, Kind::Span | Kind::Event) {
                    return Some((own_name, Value::Omitted));
                }
                continue;
            };
            let as_text = || Value::Text { text: text(field.bytes), at: offset(self.whole, field.bytes) };
            let (kind, message, name, depth) = match (kind, field.number) {
                (Kind::Span, 5) | (Kind::Event, 2) => {
                    top.is_named = true;
                    return Some((own_name, as_text()));
                }
                (Kind::Status, 2) => {
                    self.has_message = true;
                    return Some((Name::Key(STATUS_MESSAGE), as_text()));
                }
                (Kind::Any, 1) if field.wire == BYTES => return Some((name, as_text())),
                (Kind::Any, 2) => return Some((name, Value::Bool(field.int != 0))),
                (Kind::Any, 3) => return Some((name, Value::Int(field.int as i64))),
                (Kind::Any, 4) => return Some((name, Value::Double(f64::from_bits(field.int)))),
                (Kind::Any, 5) if depth < MAX_NESTING => (Kind::Array, field.bytes, name, depth + 1),
                (Kind::Any, 6) if depth < MAX_NESTING => (Kind::List, field.bytes, name, depth + 1),
                (Kind::Array, 1) => (Kind::Any, field.bytes, name, depth),
                (Kind::Span, 11) => {
                    self.event = (field.bytes, OnceLock::new());
                    (Kind::Event, field.bytes, name, 0)
                }
                (Kind::Span, 13) => (Kind::Link, field.bytes, name, 0),
                (Kind::Span, 15) => (Kind::Status, field.bytes, name, 0),
                (Kind::Span, 9) | (Kind::Event, 3) | (Kind::Link, 4) | (Kind::Resource, 1) => {
                    let (key, value) = key_value(field.bytes);
                    (Kind::Any, value, Name::Key(key), 0)
                }
                (Kind::List, 1) => {
                    match name {
                        Name::Key(key) => key.clone_into(&mut self.path),
                        Name::Path(len) => self.path.truncate(len),
                    }
                    top.name = Name::Path(self.path.len());
                    let (inner, value) = key_value(field.bytes);
                    self.path.extend([".", inner]);
                    self.path_changed = true;
                    (Kind::Any, value, Name::Path(self.path.len()), depth)
                }
                _ => continue,
            };
            self.open.push(Open { kind, rest: Fields(message), name, depth, is_named: false });
        }
    }
}
