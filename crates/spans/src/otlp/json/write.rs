//! Writes spans as OTLP/JSON.

use std::collections::HashSet;

use base64::{Engine, prelude::BASE64_STANDARD};
use serde::Serialize;

use super::UNKNOWN_FIELDS;
use crate::otlp::{
    Span,
    allowance::{FREE_RESOURCE_BYTES, REPEATS},
    schema::{Kind, Message, Spec},
    span::{by_scope, same},
    wire::{Field, Fields, text},
};

/// Long strings are written this much at a time. A multiple of three, so that base64 needs no padding in between.
const PART: usize = 12 << 10;

/// Appends the elements of a `resourceSpans` array, with commas between them and no brackets, so that a trace can be
/// streamed in parts. Neighbours share their resource and scope. Unknown protobuf fields are left out.
pub fn write_json(spans: &[Span], out: &mut Vec<u8>) {
    out.reserve(spans.iter().map(|span| span.body.len() + span.body.len() / 4 + 256).sum());
    JsonWriter::new(spans).fill(out, usize::MAX);
}

/// Produces the output of [`write_json`] a part at a time, since it can be many times the size of the spans.
pub struct JsonWriter<'a> {
    /// What is left to write, the next last.
    stack: Vec<Todo<'a>>,
    /// Whether a comma must come before another member or element.
    comma: bool,
    /// The digests of the origins so far that have a large resource.
    origins: HashSet<u128>,
    keeps_unknown: bool,
}

enum Todo<'a> {
    /// Elements of `resourceSpans`, of `scopeSpans`, and of `spans`.
    Resources(&'a [Span]),
    Scopes(&'a [Span]),
    Spans(&'a [Span]),
    /// A member that is an array, up to its opening bracket.
    OpenArray(&'static str),
    /// An object's remaining members; `written` has a bit for each field number that is done.
    Members {
        message: Message,
        rest: &'a [u8],
        written: u32,
    },
    /// A repeated field's remaining elements, which need not be neighbours on the wire.
    Elements(&'static Spec, &'a [u8]),
    /// The remaining elements of [`UNKNOWN_FIELDS`].
    Unknown(Message, &'a [u8]),
    Text(&'a str),
    Base64(&'a [u8]),
    Hex(&'a [u8]),
    Close(u8),
}

impl<'a> JsonWriter<'a> {
    /// Starts on these spans.
    pub fn new(spans: &'a [Span]) -> JsonWriter<'a> {
        JsonWriter { stack: vec![Todo::Resources(spans)], comma: false, origins: HashSet::new(), keeps_unknown: false }
    }

    /// Whether to write unknown protobuf fields too, in a member that only [`JsonReader`](super::JsonReader) knows.
    pub fn keeping_unknown(self, keeps_unknown: bool) -> Self {
        JsonWriter { keeps_unknown, ..self }
    }

    /// Appends until `out` has `len` bytes or a little more. Returns whether anything is left.
    pub fn fill(&mut self, out: &mut Vec<u8>, len: usize) -> bool {
        while out.len() < len
            && let Some(todo) = self.stack.pop()
        {
            self.advance(todo, out);
        }
        !self.stack.is_empty()
    }

    fn advance(&mut self, todo: Todo<'a>, out: &mut Vec<u8>) {
        match todo {
            Todo::Resources(spans) => {
                let Some(run) = self.sharing_a_resource(spans) else { return };
                self.stack.push(Todo::Resources(&spans[run.len()..]));
                self.parent(Message::ResourceSpans, &run[0].origin.resource, "scopeSpans", Todo::Scopes(run), out);
            }
            Todo::Scopes(spans) => {
                let Some(run) = by_scope(spans).next() else { return };
                self.stack.push(Todo::Scopes(&spans[run.len()..]));
                self.parent(Message::ScopeSpans, &run[0].origin.scope, "spans", Todo::Spans(run), out);
            }
            Todo::Spans([span, rest @ ..]) => {
                self.stack.push(Todo::Spans(rest));
                self.object(Message::Span, &span.body, out);
            }
            Todo::OpenArray(name) => self.open_array(name, out),
            Todo::Members { message, rest, written } => self.member(message, rest, written, out),
            Todo::Elements(spec, rest) => {
                let mut fields = Fields(rest);
                let Some(element) = fields.find(|field| field.number == spec.number) else { return };
                self.stack.push(Todo::Elements(spec, fields.0));
                self.value(spec.kind, element, out);
            }
            Todo::Unknown(message, rest) => {
                let mut fields = Fields(rest);
                let Some(unknown) = fields.find(|field| message.lacks(field.number)) else { return };
                self.stack.push(Todo::Unknown(message, fields.0));
                self.enclose(b"\"\"", [Todo::Base64(unknown.raw)], out);
            }
            Todo::Spans([]) | Todo::Text("") | Todo::Base64([]) | Todo::Hex([]) => {}
            Todo::Text(text) => {
                let (part, rest) = text.split_at(text.floor_char_boundary(PART));
                self.stack.push(Todo::Text(rest));
                unquoted(part, out);
            }
            Todo::Base64(bytes) => {
                let (part, rest) = bytes.split_at(bytes.len().min(PART));
                self.stack.push(Todo::Base64(rest));
                out.extend_from_slice(BASE64_STANDARD.encode(part).as_bytes());
            }
            Todo::Hex(bytes) => {
                let (part, rest) = bytes.split_at(bytes.len().min(PART));
                self.stack.push(Todo::Hex(rest));
                out.extend_from_slice(hex::encode(part).as_bytes());
            }
            Todo::Close(byte) => {
                out.push(byte);
                self.comma = true;
            }
        }
    }

    /// The first spans. A large resource is written again after a few new scopes, or the output could not be posted: a request
    /// pays for each with its size.
    fn sharing_a_resource(&mut self, spans: &'a [Span]) -> Option<&'a [Span]> {
        let resource = &spans.first()?.origin.resource;
        let mut new = 0;
        let fits = |span: &&Span| {
            if !same(&span.origin.resource, resource) {
                return false;
            }
            if resource.len() <= FREE_RESOURCE_BYTES || self.origins.contains(&span.origin.digest()) {
                return true;
            }
            new += 1;
            new <= REPEATS && self.origins.insert(span.origin.digest())
        };
        Some(&spans[..spans.iter().take_while(fits).count()])
    }

    fn separate(&mut self, out: &mut Vec<u8>) {
        if std::mem::take(&mut self.comma) {
            out.push(b',');
        }
    }

    fn key(&mut self, name: &str, out: &mut Vec<u8>) {
        self.separate(out);
        out.push(b'"');
        out.extend_from_slice(name.as_bytes());
        out.extend_from_slice(b"\":");
    }

    fn open_array(&mut self, name: &str, out: &mut Vec<u8>) {
        self.key(name, out);
        out.push(b'[');
    }

    fn enclose<const N: usize>(&mut self, [open, close]: &[u8; 2], last_first: [Todo<'a>; N], out: &mut Vec<u8>) {
        self.separate(out);
        out.push(*open);
        self.stack.push(Todo::Close(*close));
        self.stack.extend(last_first);
    }

    fn object(&mut self, message: Message, rest: &'a [u8], out: &mut Vec<u8>) {
        self.enclose(b"{}", [], out);
        self.members(message, rest);
    }

    fn members(&mut self, message: Message, rest: &'a [u8]) {
        if self.keeps_unknown && Fields(rest).any(|field| message.lacks(field.number)) {
            self.stack.extend([Todo::Close(b']'), Todo::Unknown(message, rest), Todo::OpenArray(UNKNOWN_FIELDS)]);
        }
        self.stack.push(Todo::Members { message, rest, written: 0 });
    }

    /// An object with one more member: the array `name` of its children.
    fn parent(&mut self, message: Message, rest: &'a [u8], name: &'static str, children: Todo<'a>, out: &mut Vec<u8>) {
        self.enclose(b"{}", [Todo::Close(b']'), children, Todo::OpenArray(name)], out);
        self.members(message, rest);
    }

    fn member(&mut self, message: Message, rest: &'a [u8], written: u32, out: &mut Vec<u8>) {
        let mut fields = Fields(rest);
        let unwritten = |field: &Field| message.field(field.number).filter(|spec| written & 1 << spec.number == 0);
        let Some((spec, field)) = fields.find_map(|field| Some((unwritten(&field)?, field))) else { return };
        self.stack.push(Todo::Members { message, rest: fields.0, written: written | 1 << spec.number });
        if spec.repeated {
            self.open_array(spec.name, out);
            self.stack.extend([Todo::Close(b']'), Todo::Elements(spec, fields.0)]);
        } else {
            self.key(spec.name, out);
        }
        self.value(spec.kind, field, out);
    }

    fn value(&mut self, kind: Kind, field: Field<'a>, out: &mut Vec<u8>) {
        match kind {
            Kind::Message(message) => self.object(message, field.bytes, out),
            Kind::Text => self.enclose(b"\"\"", [Todo::Text(text(field.bytes))], out),
            Kind::Bytes => self.enclose(b"\"\"", [Todo::Base64(field.bytes)], out),
            Kind::Id(_) => self.enclose(b"\"\"", [Todo::Hex(field.bytes)], out),
            Kind::Bool => self.scalar(field.int != 0, false, out),
            Kind::Enum(_) => self.scalar(field.int as i32, false, out),
            Kind::Uint32 | Kind::Fixed32 => self.scalar(field.int as u32, false, out),
            Kind::Int64 => self.scalar(field.int as i64, true, out),
            Kind::Fixed64 => self.scalar(field.int, true, out),
            Kind::Double => match f64::from_bits(field.int) {
                f64::INFINITY => self.scalar("Infinity", true, out),
                f64::NEG_INFINITY => self.scalar("-Infinity", true, out),
                double if double.is_nan() => self.scalar("NaN", true, out),
                double => self.scalar(double, false, out),
            },
        }
    }

    fn scalar(&mut self, value: impl Serialize, quoted: bool, out: &mut Vec<u8>) {
        self.separate(out);
        out.extend(quoted.then_some(b'"'));
        unquoted(value, out);
        out.extend(quoted.then_some(b'"'));
        self.comma = true;
    }
}

/// Writes a scalar as JSON, leaving the quotes off a string.
fn unquoted(value: impl Serialize, out: &mut Vec<u8>) {
    struct NoQuotes;

    impl serde_json::ser::Formatter for NoQuotes {
        fn begin_string<W: ?Sized>(&mut self, _: &mut W) -> std::io::Result<()> {
            Ok(())
        }

        fn end_string<W: ?Sized>(&mut self, _: &mut W) -> std::io::Result<()> {
            Ok(())
        }
    }

    let mut serializer = serde_json::Serializer::with_formatter(out, NoQuotes);
    value.serialize(&mut serializer).expect("a scalar always serializes into a Vec");
}
