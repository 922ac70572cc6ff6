//! Fetches the snippets of a page's hits while other segments are still being searched.
//!
//! A segment that had its hits' rows cached has not read their text. Left to the end, that would be a round more.

use std::collections::{BTreeMap, BTreeSet};

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use tidewrack_index::{Hit, Search, Snippet};
use tidewrack_spans::SpanKey;

use crate::read::{
    attempt::Attempt,
    wire::{SHORT_PAGE, Snippets},
};

/// Some hits, and the snippets of each. If the fetch failed there are none, and the page will ask for them again.
type Fetched = (Vec<SpanKey>, Vec<Vec<Snippet>>);

pub struct EarlySnippets<'a> {
    attempt: &'a Attempt,
    search: &'a Search,
    under_way: FuturesUnordered<BoxFuture<'a, Fetched>>,
    awaited: BTreeSet<SpanKey>,
    answered: BTreeMap<SpanKey, Option<Vec<Snippet>>>,
}

impl<'a> EarlySnippets<'a> {
    pub fn new(attempt: &'a Attempt, search: &'a Search) -> Self {
        let (under_way, awaited, answered) = Default::default();
        Self { attempt, search, under_way, awaited, answered }
    }

    /// Starts on the hits that have entered the page since the last call, among its `first` so many. Those of tails need no round, and can wait.
    pub fn fetch(&mut self, page: &[(u32, Hit)], first: usize) {
        if !self.search.snippets || self.search.limit > SHORT_PAGE {
            return;
        }
        self.answered.retain(|key, _| page.iter().any(|(_, hit)| hit.key == *key));
        let mut by_segment = BTreeMap::<u32, Vec<_>>::new();
        for (source, hit) in
            page.iter().take(first).filter(|(source, hit)| hit.snippets.is_none() && *source < self.attempt.segments())
        {
            if !self.answered.contains_key(&hit.key) && self.awaited.insert(hit.key) {
                by_segment.entry(*source).or_default().push((*source, hit.clone()));
            }
        }
        for hits in by_segment.into_values() {
            let (attempt, operator) = (self.attempt, Snippets(self.search.query.clone()));
            let fetch = async move {
                let fetched = attempt.scatter_hits(operator, &Vec::from_iter(&hits)).await;
                let snippets = fetched.ok().and_then(|mut of_sources| of_sources.pop());
                (hits.iter().map(|(_, hit)| hit.key).collect(), snippets.map(|(_, each)| each).unwrap_or_default())
            };
            self.under_way.push(fetch.boxed());
        }
    }

    /// Ends when the next fetch does, or at once with `None` if there is none.
    pub async fn next(&mut self) -> Option<()> {
        let (keys, snippets) = self.under_way.next().await?;
        let mut snippets = snippets.into_iter();
        for key in keys {
            self.awaited.remove(&key);
            self.answered.insert(key, snippets.next());
        }
        Some(())
    }

    /// Gives the final page the snippets that were fetched for it, or are about to be.
    pub async fn finish(mut self, mut page: Vec<(u32, Hit)>) -> Vec<(u32, Hit)> {
        if page.iter().any(|(_, hit)| self.awaited.contains(&hit.key)) {
            self.fetch(&page, page.len());
        }
        while page.iter().any(|(_, hit)| self.awaited.contains(&hit.key)) && self.next().await.is_some() {}
        for (_, hit) in &mut page {
            hit.snippets = hit.snippets.take().or_else(|| self.answered.remove(&hit.key)?);
        }
        page
    }
}
