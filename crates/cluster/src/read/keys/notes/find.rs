//! Finds the notes of one name, from their rows alone.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use futures::FutureExt;
use tidewrack_index::{Breakdown, Counts, Filter, ListedNote, NoteListing, NoteTable, Order};
use tidewrack_spans::{
    SpanId, SpanKey, TraceId,
    note::{Keys, POSITIONS, position},
    query::{Query, Traces},
};

use crate::{
    base::fault::Outcome,
    read::{
        attempt::Attempt,
        keys::matches::AT_ONCE,
        plan::{Plan, plain_search},
    },
};

/// The most notes that are asked for while each source may have as many.
pub const PAGE: usize = 8_192;
/// What a note takes beside its value.
pub const NOTE_BYTES: usize = size_of::<Note>();

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Note {
    pub trace: TraceId,
    /// Zero for the whole trace.
    pub span: SpanId,
    /// As JSON, if it is wanted.
    pub value: Box<str>,
}

impl Note {
    pub fn is_of_trace(&self) -> bool {
        self.span == SpanId::default()
    }

    pub fn bytes(&self) -> usize {
        NOTE_BYTES + self.value.len()
    }
}

/// Which notes to find. Those that were removed are left out.
#[derive(Clone, PartialEq)]
pub struct Wanted {
    pub name: String,
    pub query: Query,
    /// Any further condition.
    pub filter: Filter,
    pub with_values: bool,
}

impl Wanted {
    /// All of a name, with their values.
    pub fn values(name: &str) -> Self {
        Self { name: name.to_owned(), query: Query::And(Vec::new()), filter: Filter::default(), with_values: true }
    }

    /// Without those that have expired since an earlier page, unless the spans' `start` lets such in, as it does inside `TRACE`.
    pub fn unexpired(mut self, attempt: &Attempt, start: u64) -> Self {
        self.filter.start = attempt.later_cutoff.min(start);
        self
    }

    /// Only those that can give these spans their values: their own, and their traces'.
    pub fn of_spans(&self, spans: impl IntoIterator<Item = SpanKey>) -> Self {
        let keys = Keys::of(&self.name);
        let ids = spans.into_iter().flat_map(|key| [key.span, SpanId::default()].map(|id| (key.trace, keys.mixed(id))));
        let ids = BTreeSet::from_iter(ids);
        // Only a set of traces can rule segments out.
        let traces = Traces::Among(BTreeSet::from_iter(ids.iter().map(|&(trace, _)| trace)).into_iter().collect());
        self.among(Some(&Traces::Spans(ids.into_iter().collect()))).among(Some(&traces))
    }

    pub fn among(&self, traces: Option<&Traces>) -> Self {
        Self { query: among(traces, self.query.clone()), ..self.clone() }
    }
}

pub fn among<'a>(traces: impl IntoIterator<Item = &'a Traces>, query: Query) -> Query {
    Query::And(traces.into_iter().cloned().map(Query::InTraces).chain([query]).collect())
}

pub fn table(name: &str, notes: &[Note]) -> NoteTable {
    NoteTable::new(name, notes.iter().map(|note| (note.trace, note.span, &*note.value)))
}

impl Attempt {
    /// The notes that it `keeps` of the first of some positions, about as far as `most` bytes allow, and the position that is next.
    /// They are sorted, and each trace's are all there. So it gets no further if the first trace has more than that.
    pub(super) async fn find_notes(
        self: &Arc<Self>,
        wanted: &Wanted,
        (mut left, most): (Range<u64>, usize),
        keeps: &(dyn Fn(&Note) -> bool + Sync),
    ) -> Outcome<(Vec<Note>, u64)> {
        let (keys, mut room) = (Keys::of(&wanted.name), self.room());
        let least = (most / NOTE_BYTES + 1).min(PAGE) * size_of::<(ListedNote, u64)>();
        let (mut notes, mut bytes) = (Vec::<Note>::new(), 0);
        let (mut first, mut width, mut size) = (SpanKey::default(), u64::MAX, least);
        while !left.is_empty() && bytes <= most {
            // Every source would give a whole page. So positions are asked for in windows that have most of one in all.
            let window = left.start..left.start.saturating_add(width).min(left.end);
            let page = self.list_notes(wanted, (&window, first), size).await?;
            let (filled, (page, cut)) = (page.memory(), page.into_page());
            (first, left.start) = cut.map_or((first, window.end), |next| (next.key, position(&next.key.trace)));
            for (ListedNote { key, value }, _) in page {
                let note = Note { trace: key.trace, span: keys.mixed(key.span), value };
                notes.extend(Some(note).filter(keeps).inspect(|note| bytes += note.bytes()));
            }
            room.cover(2 * bytes)?;
            size = most.saturating_sub(bytes).min(self.room_for_keys() / AT_ONCE).max(least);
            width = (((left.start - window.start) as f64 * 0.75 * size as f64 / filled.max(1) as f64) as u64).max(1);
        }
        notes.truncate(notes.partition_point(|note| position(&note.trace) < left.start));
        notes.sort_unstable();
        Ok((notes, left.start))
    }

    /// Whether any trace or span has an annotation of this name.
    pub async fn has_note(self: &Arc<Self>, name: &str) -> Outcome<bool> {
        Ok(self.list_notes(&Wanted::values(name), (&POSITIONS, SpanKey::default()), 0).await?.keys() > 0)
    }

    /// The notes at some positions, from a key on, as far as `room` bytes allow. The first always fits.
    async fn list_notes(
        self: &Arc<Self>,
        wanted: &Wanted,
        (positions, first): (&Range<u64>, SpanKey),
        room: usize,
    ) -> Outcome<Counts<ListedNote>> {
        *self.has_read_notes.lock() = true;
        let (service, notes) = (Some(wanted.name.clone()), Some(Keys::of(&wanted.name).starts(positions)));
        let filter = Filter { service, notes, ..wanted.filter.clone() };
        let search = &plain_search(wanted.query.clone(), filter, Order::Oldest, 0);
        let notes = Some(NoteListing { first, with_values: wanted.with_values });
        let list = move |attempt: Arc<Self>| async move {
            let asked = Breakdown { notes, room, ..Breakdown::default() };
            Plan::new(&attempt, search.clone()).tally(Some(asked)).boxed().await
        };
        Ok(self.step(list).await?.1.notes)
    }
}
