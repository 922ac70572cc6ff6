//! The one way to read spans, wherever they are.

use tidewrack_spans::otlp::Span;
use tidewrack_spans::query::{Fields, Query};

use crate::earlier::{outdated, rewrite};
use crate::search::{self, Gate, Postings};
use crate::segment::SegmentReader;
use crate::tail::TailReader;
use crate::{
    Counts, Found, Io, Keep, Lend, Output, Place, Result, Rewrite, Search, Segment, Snippet, Values, Visible, Written,
    pause,
};

/// Something that holds spans.
#[derive(Debug, Clone, Copy)]
pub enum Source<'a> {
    /// An extent in memory. It must hold, indexed, every batch that `saved` calls committed.
    Tail {
        /// Its spans.
        tail: &'a dyn Lend,
        /// Each batch's sequence number; 0, or past the end, if the batch is not committed.
        saved: &'a [u64],
    },
    /// A segment on object storage.
    Segment(&'a Segment),
}

/// Evaluates `$body` with `$reader` bound to the reader of either kind of source.
///
/// The state of an operation is many KB. Unboxed, each future around it would copy all that as it starts.
macro_rules! with_reader {
    ($source:expr, $io:expr, |$reader:ident| $body:expr) => {
        match *$source {
            Source::Tail { tail, saved } => {
                Box::pin(async {
                    let $reader = &TailReader::open($io, tail, saved)?;
                    $body
                })
                .await
            }
            Source::Segment(segment) => {
                Box::pin(async {
                    let $reader = &SegmentReader::open($io, segment).await?;
                    $body
                })
                .await
            }
        }
    };
}

impl Source<'_> {
    /// Finds the visible spans that match.
    pub async fn search(&self, io: &impl Io, search: &Search, visible: &Visible) -> Result<Found> {
        let gate = Gate::new(search, visible);
        if matches!(self, Source::Segment(segment) if gate.shuts_out(segment)) {
            return Ok(Found::default());
        }
        if let Source::Tail { tail, saved } = self {
            tail.tail().check_holds(saved)?;
            if !tail.tail().has(search.filter.notes.is_some()) {
                return Ok(Found::default());
            }
            if let Some(hits) = tail.tail().search_directly(saved, search, &gate) {
                return Ok(Found { hits, ..Found::default() });
            }
            pause().await;
        }
        with_reader!(self, io, |reader| search::search(reader, &self.updated(reader, search), &gate).await)
    }

    /// The snippets of each place. The places come from a search of this source with the same query.
    pub async fn snippets(&self, io: &impl Io, query: &Query, places: &[Place]) -> Result<Vec<Vec<Snippet>>> {
        if places.iter().all(|place| place.witnesses.is_empty()) {
            return Ok(vec![Vec::new(); places.len()]);
        }
        with_reader!(self, io, |reader| search::snippets(reader, &outdated::updated(reader, query), places).await)
    }

    /// The spans at places that a search of this source gave, byte for byte.
    pub async fn spans(&self, io: &impl Io, places: &[Place]) -> Result<Vec<Span>> {
        with_reader!(self, io, |reader| search::spans(reader, places).await)
    }

    /// What the spans at such places have in some fields.
    pub async fn values(&self, io: &impl Io, fields: &[Fields], places: &[Place]) -> Result<Vec<Values>> {
        with_reader!(self, io, |reader| search::values(reader, fields, places).await)
    }

    /// The field names of the visible spans that start at `from` or later: those from `first` on, as far as
    /// `room` bytes allow.
    pub async fn fields(
        &self,
        io: &impl Io,
        visible: &Visible,
        from: u64,
        first: &str,
        room: usize,
    ) -> Result<Counts<String>> {
        let mut everything = Search::new(Query::And(Vec::new()), usize::MAX);
        everything.filter.start = from;
        let gate = Gate::new(&everything, visible);
        with_reader!(self, io, |reader| match reader.lists_numbers() {
            true => search::fields(reader, &gate, first, room).await,
            false => Box::pin(self.outdated_fields(reader, &gate, first, room)).await,
        })
    }

    /// Indexes anew what `keep` keeps of its spans, and writes that as segments of today's format. `memory` comes from
    /// [`rewrite_memory`](crate::rewrite_memory), and decides how many they are.
    pub async fn rewrite(&self, io: &impl Io, keep: &Keep, memory: usize, out: &mut impl Output) -> Result<Written> {
        self.begin_rewrite(io, keep, memory, out).await?.finish(out).await
    }

    /// The part of [`Self::rewrite`] that needs the source. A tail can be dropped before its largest span is indexed again.
    pub async fn begin_rewrite<'a, I: Io>(
        &self,
        io: &'a I,
        keep: &Keep,
        memory: usize,
        out: &mut impl Output,
    ) -> Result<Rewrite<'a, I>> {
        let is_in_memory = matches!(self, Source::Tail { .. });
        with_reader!(self, io, |reader| rewrite::begin((reader, is_in_memory), io, keep, memory, out).await)
    }
}
