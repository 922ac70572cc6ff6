//! The traces that have matches, and when the first or last of those starts. A trace may lie in many sources, so each
//! gives them as keys of [`Counts`](crate::Counts), which join them and cut them into pages by trace.

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use tidewrack_spans::TraceId;

use crate::counts::{Counter, Key, weight};
use crate::row::Row;
use crate::{Breakdown, Counts, Facets, ListedNote, Order};

/// Says that a trace has a match with a start time.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Sighting {
    /// The trace.
    pub trace: TraceId,
    /// The start.
    pub start: u64,
}

impl Key for Sighting {}

/// Asks for the sightings from `first` on.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sightings {
    /// The least that is wanted.
    pub first: Sighting,
    /// Each source tells a trace's first match in this order.
    pub order: Order,
}

/// Makes one source's counts by trace, its sightings and its list of notes, which all take the matches' rows.
pub(crate) struct Sighter<'a> {
    asked: &'a Breakdown,
    traces: Option<Counter<TraceId>>,
    /// They are counted only at the end, when each is known to be the first.
    starts: HashMap<TraceId, u64>,
    notes: Vec<(ListedNote, u64)>,
    note_bytes: usize,
}

impl<'a> Sighter<'a> {
    /// `None` if none is asked for.
    pub fn new(asked: &'a Breakdown) -> Option<Self> {
        let traces = asked.trace.map(|first| Counter::new(first, asked.room));
        let is_asked = traces.is_some() || asked.sightings.is_some() || asked.notes.is_some();
        is_asked.then(|| Sighter { asked, traces, starts: HashMap::default(), notes: Vec::new(), note_bytes: 0 })
    }

    /// Whether it has a page of notes, and the first of the next.
    pub fn is_full(&self) -> bool {
        self.notes.len() > 1 && self.note_bytes > self.asked.room
    }

    /// Takes a match, and returns about how many nanoseconds that took.
    pub fn add(&mut self, row: &Row) -> usize {
        let (trace, start) = (row.key.trace, row.key.start);
        if let Some(Sightings { order, .. }) = self.asked.sightings.filter(|asked| trace >= asked.first.trace) {
            let first = self.starts.entry(trace).or_insert(start);
            *first = if order == Order::Newest { start.max(*first) } else { start.min(*first) };
        }
        if let Some(asked) = self.asked.notes.filter(|it| row.key >= it.first && row.name != "null" && !self.is_full())
        {
            let note = ListedNote { key: row.key, value: if asked.with_values { row.name } else { "" }.into() };
            self.note_bytes += weight(&note, &1_u64);
            self.notes.push((note, 1));
        }
        self.traces.as_mut().map_or(0, |traces| traces.count(&trace))
    }

    pub fn memory(&self) -> usize {
        self.traces.as_ref().map_or(0, Counter::memory) + 128 * self.starts.len() + 3 * self.note_bytes
    }

    pub fn finish(self, facets: &mut Facets) {
        facets.notes = if self.notes.is_empty() { Counts::default() } else { Counts::of(self.notes, self.asked.room) };
        facets.trace = self.traces.map(Counter::finish).unwrap_or_default();
        if let Some(Sightings { first, .. }) = self.asked.sightings {
            let mut counter = Counter::new(first, self.asked.room);
            self.starts.into_iter().for_each(|(trace, start)| _ = counter.count(&Sighting { trace, start }));
            facets.sightings = counter.finish();
        }
    }
}
