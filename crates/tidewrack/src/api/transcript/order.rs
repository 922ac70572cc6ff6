//! Orders spans that start at the same time, as many do where a clock has only milliseconds.

use tidewrack_spans::otlp::{Origin, Span};

/// No more spans than so many are ordered together,
const MAX_SPANS: usize = 64;
/// and no more bytes of them are kept.
pub const MAX_BYTES: usize = 4 << 20;
/// A longer scope is not kept.
const MAX_SCOPE: usize = 512;

/// The spans that have started last.
#[derive(Default)]
pub struct Ties(Vec<Span>);

impl Ties {
    pub fn memory(&self) -> usize {
        self.0.iter().map(|span| span.body.len()).sum()
    }

    /// Takes the next span, and returns those whose order is now known.
    pub fn push(&mut self, span: &Span) -> Vec<Span> {
        let is_tied = self.0.first().is_some_and(|first| first.key.start == span.key.start);
        let mut known = if is_tied { Vec::new() } else { self.take() };
        if self.0.len() >= MAX_SPANS || self.memory() + span.body.len() > MAX_BYTES {
            self.0.push(span.clone());
            known.extend(self.take());
        } else {
            // It must not keep its chunk in memory.
            let mut origin = Origin::default();
            if span.origin.scope.len() <= MAX_SCOPE {
                origin.scope = span.origin.scope.to_vec().into();
            }
            self.0.push(Span { body: span.body.to_vec().into(), origin: origin.into(), ..*span });
        }
        known
    }

    /// Those around others come first, from the outside in. The rest follow in the order of their ends.
    pub fn take(&mut self) -> Vec<Span> {
        let mut spans = std::mem::take(&mut self.0);
        let parents = Vec::from_iter(spans.iter().filter_map(|span| span.parent));
        spans.sort_by_key(|span| if parents.contains(&span.key.span) { (false, !span.end) } else { (true, span.end) });
        spans
    }
}
