//! What a client's request may become once it is indexed. These limits apply once, where it comes in.

use super::{Invalid, MAX_REQUEST_BYTES, Signal, Span, check::check, schema::Message, wire::put_header};

/// So many bytes of names are allowed in any case.
const FREE_NAMES: u64 = 16 << 20;
/// A resource up to this size may be shared by any number of scopes.
pub const FREE_RESOURCE_BYTES: usize = 1024;
/// How many bytes of names and shared resources each byte of a request pays for.
pub const REPEATS: usize = 4;
/// What a node of the least memory limit can spare for one request. See `journal/bugs/bug-34-names-of-one-span.md`.
const MEMORY: u64 = 880 << 20;
/// What indexing takes for each key, beside its name. See `journal/bugs/bug-376-span-that-can-never-be-indexed.md`.
const KEY_BYTES: u64 = 36;

/// What is left of the limits. Spans that were saved have none, nor has a file, which is sent in parts.
pub struct Allowance {
    /// The size of the request, had its UTF-8 been valid.
    request: usize,
    expansion: u64,
}

impl Allowance {
    pub fn of_request(size: usize) -> Result<Allowance, Invalid> {
        let mut allowance = Allowance { request: 0, expansion: FREE_NAMES + (REPEATS * size) as u64 };
        allowance.grow(size).map(|()| allowance)
    }

    pub fn grow(&mut self, bytes: usize) -> Result<(), Invalid> {
        self.request += bytes;
        if self.request > MAX_REQUEST_BYTES { Err(Invalid::TooLarge) } else { Ok(()) }
    }

    pub fn expand(&mut self, bytes: u64) -> Result<(), Invalid> {
        self.expansion = self.expansion.checked_sub(bytes).ok_or(Invalid::TooRepetitive)?;
        Ok(())
    }

    /// Counts a resource for one more distinct scope.
    pub fn share(&mut self, resource: &[u8]) -> Result<(), Invalid> {
        self.expand(resource.len().saturating_sub(FREE_RESOURCE_BYTES) as u64)
    }

    /// A span and its resource are indexed in one go, which holds their names twice. `keys` are those of the span itself.
    pub fn admit(&self, span: &Span, keys: u32) -> Result<(), Invalid> {
        let own = span.body.len() + span.origin.resource.len();
        let alone = 5 * own as u64 + KEY_BYTES * (u64::from(keys) + u64::from(span.origin.keys));
        let beside = alone.max((3 * own + 2 * self.request) as u64);
        let most = FREE_NAMES.max(MEMORY.saturating_sub(beside) / 2);
        let names = u64::from(span.names) + u64::from(span.origin.names);
        if names > most { Err(Invalid::TooManyNames(most >> 20)) } else { Ok(()) }
    }
}

/// What to append to a request of this span alone, if its names needed a larger request to be let in: a group without
/// spans, which stands in for its former neighbours. For logs, the span's body is its record.
pub fn padding(signal: Signal, span: &Span) -> Vec<u8> {
    let item = if signal == Signal::Logs { Message::LogRecord } else { Message::Span };
    let Span { body, origin, .. } = span;
    let parts = [(item, body), (Message::ResourceSpans, &origin.resource), (Message::ScopeSpans, &origin.scope)];
    let names: u64 = parts.iter().flat_map(|(message, bytes)| check(*message, bytes)).map(|it| it.expansion).sum();
    let len = (names.saturating_sub(FREE_NAMES) as usize).div_ceil(REPEATS).saturating_sub(body.len());
    let (mut schema_url, mut group) = (Vec::new(), Vec::new());
    if (1..MAX_REQUEST_BYTES).contains(&len) {
        put_header(&mut schema_url, 3, len);
        put_header(&mut group, 1, schema_url.len() + len);
        group.extend(schema_url);
        group.resize(group.len() + len, b' ');
    }
    group
}
