//! Answers by today's rules from a source of format 1, until that is rewritten.
//!
//! Its index lacks the words after escapes, those with `İ`, doubles, and the fields that have only doubles. Any condition on text may
//! be among those, so it is answered from the spans themselves. Where that would hold up the rewriting, it is refused.

use std::borrow::Cow;

use tidewrack_spans::query::{Fields, Query};

use crate::budget::Claim;
use crate::counts::Counter;
use crate::recipe::Owner;
use crate::row::Row;
use crate::search::{Gate, Reader, Whole};
use crate::{Counts, Error, Result, Search, Source};

/// A segment with more bytes of spans is not read through for one search.
const MOST_SCANNED: u64 = 64 << 20;

impl Source<'_> {
    /// The search as this source must be asked it.
    pub(crate) fn updated<'s>(&self, reader: &impl Reader, search: &'s Search) -> Result<Cow<'s, Search>> {
        match updated(reader, &search.query) {
            Cow::Owned(query) if query != search.query || query.has_pattern() => {
                // A single trace is found by its rows.
                search.filter.trace.map_or_else(|| self.check_scannable(), |_| Ok(()))?;
                Ok(Cow::Owned(Search { query, ..search.clone() }))
            }
            _ => Ok(Cow::Borrowed(search)),
        }
    }

    fn check_scannable(&self) -> Result<()> {
        match self {
            Source::Segment(segment) if segment.input_bytes > MOST_SCANNED => Err(Error::Unavailable(
                "this search needs spans from release 0.1.0 that are still being indexed anew, newest first; \
                 try again later, or give it a later start"
                    .into(),
            )),
            _ => Ok(()),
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
        self.check_scannable()?;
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
