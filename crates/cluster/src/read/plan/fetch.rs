//! Fetches what a page shows of its hits.

use std::collections::BTreeMap;

use tidewrack_index::{Hit, Snippet, Values};
use tidewrack_spans::query::{Fields, Query};

use crate::{
    base::fault::{Fault, Outcome},
    read::{
        attempt::Attempt,
        wire::{Snippets, ValuesOf},
    },
};

/// Gives out each source's answers about its hits, one after another.
fn by_source<T>(answers: Vec<(u32, Vec<T>)>) -> impl FnMut(u32) -> Option<T> {
    let mut answers: BTreeMap<_, _> = answers.into_iter().map(|(source, each)| (source, each.into_iter())).collect();
    move |source| answers.get_mut(&source)?.next()
}

impl Attempt {
    /// Fetches the snippets that the hits didn't come with.
    pub async fn with_snippets(&self, query: &Query, hits: Vec<(u32, Hit)>) -> Outcome<Vec<(Hit, Vec<Snippet>)>> {
        let lacking: Vec<_> = hits.iter().filter(|(_, hit)| hit.snippets.is_none()).collect();
        let snippets = self.scatter_hits(Snippets(query.clone()), &lacking).await?;
        let mut by_source = by_source(snippets);
        let with_snippets = |(source, mut hit): (u32, Hit)| {
            let snippets = hit.snippets.take().or_else(|| by_source(source));
            Ok((hit, snippets.ok_or_else(Fault::garbled)?))
        };
        hits.into_iter().map(with_snippets).collect()
    }

    pub async fn values(&self, fields: &[Fields], hits: &[(u32, Hit)]) -> Outcome<Vec<Values>> {
        if fields.is_empty() {
            return Ok(Vec::new());
        }
        let values = Box::pin(self.scatter_hits(ValuesOf(fields.to_vec()), &Vec::from_iter(hits))).await?;
        let mut by_source = by_source(values);
        hits.iter().map(|(source, _)| by_source(*source).ok_or_else(Fault::garbled)).collect()
    }
}
