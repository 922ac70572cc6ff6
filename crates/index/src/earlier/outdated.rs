//! Answers by today's rules from a source of format 1, until that is rewritten.
//!
//! Its index lacks the words after escapes, those with `İ`, doubles, and the fields that have only doubles. Any condition on text may
//! be among those, so it is answered from the spans themselves.

use std::borrow::Cow;

use tidewrack_spans::query::{Fields, Query};

use crate::budget::Claim;
use crate::counts::Counter;
use crate::recipe::Owner;
use crate::row::Row;
use crate::search::{Gate, Reader, Whole};
use crate::{Counts, Result, Search, Source};

impl Source<'_> {
    /// The search as this source must be asked it.
    pub(crate) fn updated<'s>(&self, reader: &impl Reader, search: &'s Search) -> Cow<'s, Search> {
        match updated(reader, &search.query) {
            Cow::Owned(query) => Cow::Owned(Search { query, ..search.clone() }),
            Cow::Borrowed(_) => Cow::Borrowed(search),
        }
    }

    /// Like [`search::fields`](crate::search::fields).
    pub(crate) async fn outdated_fields(
        &self,
        reader: &impl Reader,
        gate: &Gate<'_>,
        first: &str,
        room: usize,
    ) -> Result<Counts<String>> {
        let (mut owners, _claim) = (Vec::new(), Claim::new(reader.io(), 80 * reader.rows() as usize)?);
        let note = |_, row: &Row| {
            owners
                .extend([Owner::Span(row.recipe), Owner::Origin(row.origin)].into_iter().filter(|_| gate.admits(row)));
        };
        reader.visit_rows(&Vec::from_iter(0..reader.rows()), note).await?;
        owners.sort_unstable();
        owners.dedup();
        let (mut names, mut claim) = (Counter::new(first.to_owned(), room), Claim::empty(reader.io()));
        let list = |_, _, field: &str, _: tidewrack_spans::otlp::Value| {
            claim.cover(names.memory() + field.len())?;
            Ok(names.count(field))
        };
        Whole::of(reader, &owners).await?.visit_named(reader, &[&Fields::all()], list).await?;
        Ok(names.finish())
    }
}

/// The query as a source must be asked it, for a search and for its snippets alike.
pub(crate) fn updated<'q>(reader: &impl Reader, query: &'q Query) -> Cow<'q, Query> {
    if reader.lists_numbers() { Cow::Borrowed(query) } else { Cow::Owned(query.without_index()) }
}
