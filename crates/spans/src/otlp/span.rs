//! A span, and the resource and scope that it came with.

use std::{
    ops::Range,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_128;

use super::{
    Invalid,
    check::{Report, check},
    repair::repair,
    schema::Message,
    values::{Value, Values, key_value},
    wire::{Fields, child, children, offset, text},
};
use crate::{SpanId, SpanKey, Status, TraceId};

/// What a request says once for many spans. Don't change the fields: parts derived from them are cached.
#[derive(Debug, Clone, Default)]
pub struct Origin {
    /// The ResourceSpans message without its `scope_spans`.
    pub resource: Bytes,
    /// The ScopeSpans message without its `spans`.
    pub scope: Bytes,
    /// Like [`Span::names`].
    pub names: u32,
    pub(super) keys: u32,
    service: Range<usize>,
    digest: OnceLock<u128>,
}

impl Origin {
    /// Checks both messages, and puts them in normal form if they aren't.
    pub fn new(resource: Bytes, scope: Bytes) -> Result<Origin, Invalid> {
        let resource = Normal::of(Message::ResourceSpans, resource)?;
        Ok(Origin::checked(resource, Normal::of(Message::ScopeSpans, scope)?.bytes))
    }

    /// An origin to read values from, which was checked when it was saved. Checking a large one again would be one long step.
    /// Invalid bytes give wrong values, and do no other harm.
    pub fn saved(resource: Bytes) -> Origin {
        Origin::checked(Normal { bytes: resource, ..Normal::default() }, Bytes::new())
    }

    pub(super) fn checked(Normal { bytes: resource, names, keys }: Normal, scope: Bytes) -> Origin {
        let services = children(child(&resource, 1), 1).map(key_value).filter(|(key, _)| *key == "service.name");
        let name = services.filter_map(|(_, value)| children(value, 1).next()).next();
        let service = name.map_or(0..0, |name| offset(&resource, name)..offset(&resource, name) + name.len());
        Origin { resource, scope, names, keys, service, digest: OnceLock::new() }
    }

    /// The resource's first `service.name` that is a string; empty without one.
    pub fn service(&self) -> &str {
        text(self.resource.get(self.service.clone()).unwrap_or_default())
    }

    /// Calls `each` with the field and value of every resource attribute, in order of offset.
    pub fn values<'a>(&'a self, each: impl FnMut(&str, Value<'a>)) {
        self.value_reader().for_each(each);
    }

    /// The same values, one at a time.
    pub fn value_reader(&self) -> Values<'_> {
        Values::of_resource(&self.resource)
    }

    /// The scope's name and version, and the key and any string of each of its attributes. No search sees them.
    pub fn scope_texts(&self) -> impl Iterator<Item = &str> {
        let scope = child(&self.scope, 1);
        let attributes = children(scope, 3).map(key_value).flat_map(|(key, value)| [key, text(child(value, 1))]);
        [1, 2].map(|number| text(child(scope, number))).into_iter().chain(attributes)
    }

    /// A stable hash of both messages, computed once.
    pub fn digest(&self) -> u128 {
        *self.digest.get_or_init(|| combine(xxh3_128(&self.resource), xxh3_128(&self.scope)))
    }
}

impl PartialEq for Origin {
    fn eq(&self, other: &Origin) -> bool {
        same(&self.resource, &other.resource) && same(&self.scope, &other.scope)
    }
}

impl Eq for Origin {}

/// One span as it was sent, with the few fields that everything needs read out.
#[derive(Debug, Clone)]
pub struct Span {
    /// Its identity.
    pub key: SpanKey,
    /// End time in Unix nanoseconds.
    pub end: u64,
    /// `None` if the parent id is empty or all zero.
    pub parent: Option<SpanId>,
    /// Its status code.
    pub status: Status,
    /// Its resource and scope.
    pub origin: Arc<Origin>,
    /// The Span message in normal form: a slice of the request, unless that needed repair.
    pub body: Bytes,
    /// About how many bytes the `outer.inner` names of its nested values add to it in the index.
    pub names: u32,
}

impl PartialEq for Span {
    fn eq(&self, other: &Span) -> bool {
        self.body == other.body && self.origin == other.origin
    }
}

impl Eq for Span {}

impl Span {
    /// Checks a Span message, and puts it in normal form if it isn't.
    pub fn new(origin: Arc<Origin>, body: Bytes) -> Result<Span, Invalid> {
        Span::checked(origin, Normal::of(Message::Span, body)?).map_err(|cause| Invalid::Span(cause.into()))
    }

    /// A span to read values from, like [`Origin::saved`]. It has no origin.
    pub fn saved(body: Bytes) -> Result<Span, Invalid> {
        Span::checked(Arc::default(), Normal { bytes: body, ..Normal::default() })
            .map_err(|cause| Invalid::Span(cause.into()))
    }

    /// The error is the cause for OTLP partial success.
    pub(super) fn checked(
        origin: Arc<Origin>,
        Normal { bytes: body, names, .. }: Normal,
    ) -> Result<Span, &'static str> {
        let (mut trace, mut span, mut parent): (&[u8], &[u8], &[u8]) = (&[], &[], &[]);
        let (mut start, mut end, mut code) = (0, 0, 0);
        for field in Fields(&body) {
            match field.number {
                1 => trace = field.bytes,
                2 => span = field.bytes,
                4 => parent = field.bytes,
                7 => start = field.int,
                8 => end = field.int,
                15 => code = Fields(field.bytes).find(|part| part.number == 3).map_or(0, |part| part.int as i32),
                _ => {}
            }
        }
        let trace = TraceId(trace.try_into().map_err(|_| "a trace id is not 16 bytes long")?);
        let span = SpanId(span.try_into().map_err(|_| "a span id is not 8 bytes long")?);
        if trace == TraceId::default() {
            return Err("a trace id is all zero");
        }
        if span == SpanId::default() {
            return Err("a span id is all zero");
        }
        let parent = match parent {
            [] | [0, 0, 0, 0, 0, 0, 0, 0] => None,
            id => Some(SpanId(id.try_into().map_err(|_| "a parent span id is not 8 bytes long")?)),
        };
        let status = match code {
            1 => Status::Ok,
            2 => Status::Error,
            _ => Status::Unset,
        };
        Ok(Span { key: SpanKey { start, trace, span }, end, parent, status, origin, body, names })
    }

    /// Its name.
    pub fn name(&self) -> &str {
        text(child(&self.body, 5))
    }

    /// The texts of its attributes with any of these keys.
    pub fn attributes_among<'a>(&'a self, keys: &'a [&str]) -> impl Iterator<Item = &'a str> {
        let is_wanted = |entry: &&[u8]| {
            let own = child(entry, 1);
            keys.iter().any(|key| key.as_bytes() == own)
        };
        children(&self.body, 9).filter(is_wanted).filter_map(|entry| children(child(entry, 2), 1).next()).map(text)
    }

    /// A stable hash of the body and the origin. It is part of the stored format.
    pub fn digest(&self) -> u128 {
        combine(xxh3_128(&self.body), self.origin.digest())
    }

    /// Calls `each` with every field and value of the span itself, in order of offset. The resource's are in
    /// [`Origin::values`].
    pub fn values<'a>(&'a self, each: impl FnMut(&str, Value<'a>)) {
        self.value_reader().for_each(each);
    }

    /// The same values, one at a time.
    pub fn value_reader(&self) -> Values<'_> {
        Values::of_span(&self.body)
    }

    /// Calls `each` with the values that a person is shown: those that were sent, with the resource's last.
    pub fn shown_values<'a>(&'a self, mut each: impl FnMut(&str, Value<'a>)) {
        self.values(|field, value| {
            if value != Value::Omitted {
                each(field, value);
            }
        });
        self.origin.values(each);
    }
}

/// A message in normal form.
#[derive(Clone, Default)]
pub(super) struct Normal {
    pub bytes: Bytes,
    /// See [`Span::names`].
    pub names: u32,
    pub keys: u32,
}

impl Normal {
    pub fn new(bytes: Bytes, report: &Report) -> Normal {
        Normal { bytes, names: report.names.try_into().unwrap_or(u32::MAX), keys: report.keys }
    }

    fn of(message: Message, bytes: Bytes) -> Result<Normal, Invalid> {
        let report = check(message, &bytes)?;
        Ok(Normal::new(
            if report.needs_repair { repair(message, &bytes, report.growth).into() } else { bytes },
            &report,
        ))
    }
}

pub(super) fn combine(first: u128, second: u128) -> u128 {
    xxh3_128([first.to_le_bytes(), second.to_le_bytes()].as_flattened())
}

/// Equality that doesn't read shared bytes, which may be many.
pub(super) fn same(a: &[u8], b: &[u8]) -> bool {
    std::ptr::eq(a, b) || a == b
}

/// Runs of neighbouring spans with one resource.
pub(super) fn by_resource(spans: &[Span]) -> impl Iterator<Item = &[Span]> {
    spans.chunk_by(|a, b| same(&a.origin.resource, &b.origin.resource))
}

/// Runs of neighbouring spans with one scope.
pub(super) fn by_scope(spans: &[Span]) -> impl Iterator<Item = &[Span]> {
    spans.chunk_by(|a, b| same(&a.origin.scope, &b.origin.scope))
}
