//! The best hits found so far, and what they say about where better ones can still be.

use std::collections::HashSet;

use tidewrack_index::{Hit, Order, Search};
use tidewrack_spans::SpanKey;

/// Gathers hits, each with a note of where it came from.
pub struct Best<T> {
    order: Order,
    limit: usize,
    after: Option<SpanKey>,
    by_trace: bool,
    hits: Vec<(T, Hit)>,
}

impl<T> Best<T> {
    pub fn new(search: &Search) -> Self {
        let Search { order, limit, after, by_trace, .. } = *search;
        Self { order, limit, after, by_trace, hits: Vec::new() }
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

    /// How many hits the page still lacks.
    pub fn missing(&self) -> usize {
        self.limit - self.hits.len()
    }

    /// The last key of a full page, past which no hit will be needed.
    pub fn until(&self) -> Option<SpanKey> {
        self.hits.get(self.limit.checked_sub(1)?).map(|(_, hit)| hit.key)
    }

    /// Whether a source with this least and greatest start time can change the page.
    pub fn may_enter(&self, (first, last): (u64, u64)) -> bool {
        let (least, greatest) = match self.order {
            Order::Newest => (self.until(), self.after),
            Order::Oldest => (self.after, self.until()),
        };
        least.is_none_or(|key| last >= key.start) && greatest.is_none_or(|key| first <= key.start)
    }

    pub fn kept(&self) -> &[(T, Hit)] {
        &self.hits
    }

    pub fn into_hits(self) -> Vec<(T, Hit)> {
        self.hits
    }
}
