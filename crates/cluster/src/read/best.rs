//! The best hits found so far, and what they say about where better ones can still be.

use std::{cmp::Ordering, collections::HashSet};

use tidewrack_index::{Hit, Order, Search};
use tidewrack_spans::SpanKey;

/// Gathers hits, each with a note of where it came from.
pub struct Best<T> {
    order: Order,
    limit: usize,
    after: Option<SpanKey>,
    by_trace: bool,
    /// Whether hits past the page must be kept too.
    keep_all: bool,
    hits: Vec<(T, Hit)>,
}

impl<T> Best<T> {
    pub fn new(search: &Search) -> Self {
        let Search { order, limit, after, by_trace, count, .. } = *search;
        // A trace's first match decides its page, and a source that is not read yet may hold an earlier one.
        let keep_all = by_trace && (after.is_some() || count);
        Self { order, limit, after, by_trace, keep_all, hits: Vec::new() }
    }

    fn compare(order: Order, a: &SpanKey, b: &SpanKey) -> Ordering {
        if order == Order::Newest { b.cmp(a) } else { a.cmp(b) }
    }

    pub fn add(&mut self, hits: impl IntoIterator<Item = (T, Hit)>) {
        let before = self.hits.len();
        self.hits.extend(hits);
        if self.hits.len() == before {
            return;
        }
        self.hits.sort_by(|a, b| Self::compare(self.order, &a.1.key, &b.1.key));
        if self.by_trace {
            let mut seen = HashSet::new();
            self.hits.retain(|(_, hit)| seen.insert(hit.key.trace));
        }
        if !self.keep_all {
            self.hits.truncate(self.limit);
        }
    }

    fn page_start(&self) -> usize {
        let passed = |after| self.hits.partition_point(|(_, hit)| Self::compare(self.order, &hit.key, &after).is_le());
        self.after.map_or(0, passed)
    }

    /// How many hits the page still lacks.
    pub fn missing(&self) -> usize {
        self.limit.saturating_sub(self.hits.len() - self.page_start())
    }

    /// The last key of a full page.
    fn threshold(&self) -> Option<SpanKey> {
        self.hits.get((self.page_start() + self.limit).checked_sub(1)?).map(|(_, hit)| hit.key)
    }

    /// A key past which no hit will be needed, whatever else is found.
    pub fn until(&self) -> Option<SpanKey> {
        self.threshold().filter(|_| !self.keep_all)
    }

    /// Whether a source with this least and greatest start time can change the page.
    pub fn may_enter(&self, (first, last): (u64, u64)) -> bool {
        let after = self.after.filter(|_| !self.by_trace);
        let (least, greatest) = match self.order {
            Order::Newest => (self.threshold(), after),
            Order::Oldest => (after, self.threshold()),
        };
        least.is_none_or(|key| last >= key.start) && greatest.is_none_or(|key| first <= key.start)
    }

    pub fn kept(&self) -> &[(T, Hit)] {
        &self.hits
    }

    /// Everything that was kept.
    pub fn into_all(self) -> Vec<(T, Hit)> {
        self.hits
    }

    pub fn into_page(self) -> Vec<(T, Hit)> {
        let start = self.page_start();
        self.hits.into_iter().skip(start).take(self.limit).collect()
    }
}
