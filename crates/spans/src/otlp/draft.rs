//! Makes a span that no client has sent.

use std::sync::Arc;

use bytes::Bytes;

use super::{
    Invalid, Origin, Span, Value,
    log::{put, put_attribute, put_bytes},
    span::Normal,
    wire::{BYTES, FIXED64, VARINT, Varint},
};
use crate::{SpanId, SpanKey, Status};

/// The parts of a span.
pub(crate) struct Draft<'a> {
    pub key: SpanKey,
    pub end: u64,
    pub parent: SpanId,
    pub name: &'a str,
    pub status: Status,
    pub attributes: Vec<(&'a str, Value<'a>)>,
}

impl Draft<'_> {
    pub fn finish(self, origin: Arc<Origin>) -> Result<Span, Invalid> {
        let (mut span, mut status) = (Vec::new(), Vec::new());
        put_bytes(&mut span, 1, &self.key.trace.0);
        put_bytes(&mut span, 2, &self.key.span.0);
        put_bytes(&mut span, 4, &self.parent.0);
        put_bytes(&mut span, 5, self.name.as_bytes());
        put(&mut span, 7, FIXED64, &self.key.start.to_le_bytes());
        put(&mut span, 8, FIXED64, &self.end.to_le_bytes());
        for (key, value) in self.attributes {
            let (number, wire, rest) = match value {
                Value::Text { text, .. } => (1, BYTES, [&Varint::new(text.len() as u64), text.as_bytes()].concat()),
                Value::Bool(bool) => (2, VARINT, vec![bool.into()]),
                Value::Int(int) => (3, VARINT, Varint::new(int as u64).to_vec()),
                Value::Double(double) => (4, FIXED64, double.to_le_bytes().to_vec()),
                Value::Omitted => continue,
            };
            put_attribute(&mut span, key, &Varint::tag(number, wire), &rest);
        }
        put(&mut status, 3, VARINT, &[self.status as u8]);
        put_bytes(&mut span, 15, &status);
        Span::new(origin, span.into_boxed_slice().into())
    }
}

impl Origin {
    /// One with nothing but a `service.name`.
    pub(crate) fn of_service(name: &str) -> Origin {
        let field = |number, bytes: &[u8]| {
            let mut message = Vec::new();
            put_bytes(&mut message, number, bytes);
            message
        };
        let attribute = [field(1, b"service.name"), field(2, &field(1, name.as_bytes()))].concat();
        Origin::checked(Normal { bytes: field(1, &field(1, &attribute)).into(), ..Normal::default() }, Bytes::new())
    }
}
