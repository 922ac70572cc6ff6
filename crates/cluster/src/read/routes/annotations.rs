//! Reads whole annotations from one snapshot, a page at a time. Their notes are read as the spans of a trace are.

use std::sync::Arc;

use tidewrack_engine::{Permit, Work};
use tidewrack_index::Filter;
use tidewrack_spans::{
    note::{Annotation, STARTS},
    query::{Query, Traces},
};

use super::{stream::Stream, trace::TraceReader};
use crate::{
    Caller, NoteRequest, Result,
    read::{Reading, keys::among},
};

/// Annotations, in the order of their [keys](Annotation::key).
pub struct NoteReader {
    notes: TraceReader,
    /// The unsealed ones are what differs from the bucket, and a removal does too.
    with_removals: bool,
}

impl Reading {
    /// See [`Node::read_annotations`](crate::Node::read_annotations).
    pub async fn read_annotations(
        self: &Arc<Self>,
        caller: &Caller,
        work: &Work,
        request: NoteRequest,
    ) -> Result<NoteReader> {
        let NoteRequest { traces, only_unsealed, at, after } = request;
        let attempt = self.attempt_to_stream(caller, work, at.as_deref(), only_unsealed).await?;
        let query = among(&traces.map(Traces::Among), Query::And(Vec::new()));
        let stream = Stream::new(attempt, query, Filter { notes: Some(STARTS), ..Filter::default() }, after);
        Ok(NoteReader { notes: TraceReader::new(stream), with_removals: only_unsealed })
    }
}

impl NoteReader {
    /// The next page, which may be empty, with memory for it and for one encoded copy. `None` after the last.
    #[crate::boxed]
    pub async fn next(&mut self) -> Result<Option<(Vec<Annotation>, Permit)>> {
        let Some(chunk) = self.notes.next().await? else { return Ok(None) };
        let annotations = chunk.spans.iter().map(Annotation::of_note);
        Ok(Some((annotations.filter(|it| self.with_removals || !it.value.is_null()).collect(), chunk.permit)))
    }

    /// How many of the rest a cutoff at this time would expire, without removals.
    #[crate::boxed]
    pub async fn count_before(&mut self, end: u64) -> Result<u64> {
        let mut count = 0;
        while let Some(chunk) = self.notes.next().await? {
            let expiring = chunk.spans.iter().filter(|note| note.time() < end);
            count += expiring.filter(|note| !Annotation::of_note(note).value.is_null()).count() as u64;
        }
        Ok(count)
    }

    /// See [`TraceReader::snapshot`].
    pub fn snapshot(&self) -> String {
        self.notes.snapshot()
    }
}
