//! What a client's request may become once it is indexed. These limits apply once, where it comes in.

use super::{Invalid, MAX_REQUEST_BYTES, Span};

/// So many bytes of names are allowed in any case.
const FREE_NAMES: u64 = 16 << 20;
/// A resource up to this size may be shared by any number of scopes.
const FREE_RESOURCE_BYTES: usize = 1024;
/// What a node of the least memory limit can spare for one request. See `journal/bug-34-names-of-one-span.md`.
const MEMORY: u64 = 880 << 20;

/// What is left of the limits. Spans that were saved have none.
pub struct Allowance {
    /// The size of the request, had its UTF-8 been valid. A document in a file has none, since it is sent in parts.
    request: Option<usize>,
    expansion: u64,
}

impl Allowance {
    pub fn of_request(size: usize) -> Result<Allowance, Invalid> {
        let mut allowance = Allowance { request: Some(0), ..Allowance::of_document(size) };
        allowance.grow(size).map(|()| allowance)
    }

    pub fn of_document(size: usize) -> Allowance {
        Allowance { request: None, expansion: FREE_NAMES + 4 * size as u64 }
    }

    pub fn grow(&mut self, bytes: usize) -> Result<(), Invalid> {
        self.request = self.request.map(|size| size + bytes);
        if self.request > Some(MAX_REQUEST_BYTES) { Err(Invalid::TooLarge) } else { Ok(()) }
    }

    pub fn expand(&mut self, bytes: u64) -> Result<(), Invalid> {
        self.expansion = self.expansion.checked_sub(bytes).ok_or(Invalid::TooRepetitive)?;
        Ok(())
    }

    /// Counts a resource for one more scope.
    pub fn share(&mut self, resource: &[u8]) -> Result<(), Invalid> {
        self.expand(resource.len().saturating_sub(FREE_RESOURCE_BYTES) as u64)
    }

    /// A span and its resource are indexed in one go, which holds their names twice.
    pub fn admit(&self, span: &Span) -> Result<(), Invalid> {
        let own = span.body.len() + span.origin.resource.len();
        let beside = (3 * own + 2 * self.request.unwrap_or(own)) as u64;
        let most = FREE_NAMES.max(MEMORY.saturating_sub(beside) / 2);
        let names = u64::from(span.names) + u64::from(span.origin.names);
        if names > most { Err(Invalid::TooManyNames(most >> 20)) } else { Ok(()) }
    }
}
