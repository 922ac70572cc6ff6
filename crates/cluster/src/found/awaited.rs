//! Keeps searches from answering without spans whose replay waits for a damaged object.

use tidewrack_engine::Work;
use tidewrack_index::Filter;
use tidewrack_spans::otlp::Span;

use super::object;
use crate::{
    base::fault::{Fault, Outcome},
    ledger::View,
};

/// Fails if such a span is within the filter's times and ids. Its other conditions don't count, since the span may replace a match.
pub async fn refuse_if_awaited(view: &View, filter: &Filter, work: &Work) -> Outcome<()> {
    for found in view.found.values().filter(|found| found.is_awaited()) {
        let first = filter.start.max(view.cutoff_of(found));
        // The starts of notes are no times.
        let last = if filter.notes.is_some() { u64::MAX } else { *filter.starts().end() };
        if found.starts.1 < first || found.starts.0 > last {
            continue;
        }
        let is_within = |span: &Span| {
            span.is_note() == filter.notes.is_some()
                && span.time() >= first
                && filter.starts().contains(&span.key.start)
                && filter.trace.is_none_or(|trace| trace == span.key.trace)
                && !view.purging.contains_key(&span.key.trace)
        };
        if !found.damaged {
            let (spans, _memory) = Box::pin(object::spans_of(found, work)).await?;
            if !spans.iter().zip(&found.entries).any(|(span, &entry)| found.awaits(entry) && is_within(span)) {
                continue;
            }
        }
        return Err(Fault::unavailable(
            "spans of that time wait in the lost and found; if the status names a missing or corrupt object, put it back, or discard them",
        ));
    }
    Ok(())
}
