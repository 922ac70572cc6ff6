//! The best hits found so far.

use std::collections::HashSet;

use tidewrack_index::{Hit, Order, Search};
use tidewrack_spans::SpanKey;

/// Gathers hits, each with a note of where it came from.
pub struct Best<T> {
    order: Order,
    limit: usize,
    by_trace: bool,
    hits: Vec<(T, Hit)>,
}

impl<T> Best<T> {
    pub fn new(search: &Search) -> Self {
        let Search { order, limit, by_trace, .. } = *search;
        Self { order, limit, by_trace, hits: Vec::new() }
    }

    pub fn add(&mut self, hits: impl IntoIterator<Item = (T, Hit)>) {
        let before = self.hits.len();
        self.hits.extend(hits);
        if self.hits.len() == before {
            return;
        }
        self.hits.sort_by(|a, b| self.order.compare(&a.1.key, &b.1.key));
        if self.by_trace {
            let mut seen = HashSet::new();
            self.hits.retain(|(_, hit)| seen.insert(hit.key.trace));
        }
        self.hits.truncate(self.limit);
    }

    /// The last key of a full page, past which no hit will be needed.
    pub fn until(&self) -> Option<SpanKey> {
        self.hits.get(self.limit.checked_sub(1)?).map(|(_, hit)| hit.key)
    }

    pub fn kept(&self) -> &[(T, Hit)] {
        &self.hits
    }

    pub fn into_hits(self) -> Vec<(T, Hit)> {
        self.hits
    }
}
