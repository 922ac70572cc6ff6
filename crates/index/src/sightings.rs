//! What the matches of each trace have: their first or last start, or which of some values. A trace may lie in many sources, so each
//! gives its distinct [`Sighting`]s as keys of [`Counts`], which join them and cut them into pages by trace.

use std::sync::Arc;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use tidewrack_spans::TraceId;
use tidewrack_spans::query::Fields;

use crate::counts::{Counter, Key};
use crate::row::Row;
use crate::{Counts, Order};

/// Says that a trace has a match with a start time, or with the value of that index.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Sighting {
    /// The trace.
    pub trace: TraceId,
    /// The start or the index.
    pub number: u64,
}

impl Key for Sighting {}

/// Asks for the sightings from `first` on.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sightings {
    /// The least that is wanted.
    pub first: Sighting,
    /// What they tell.
    pub of: Sought,
}

/// What sightings tell.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sought {
    /// The start of a trace's first match in this order, in each source that has one.
    Start(Order),
    /// Which of these sorted values its matches have.
    Values(Arc<[(Dimension, String)]>),
}

/// What a span has a value of.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Dimension {
    /// Its service.
    Service,
    /// Its name.
    Name,
    /// Its status, by [`name`](tidewrack_spans::Status::name).
    Status,
    /// Some fields, whose values are keys as in [`Facets::values`](crate::Facets::values).
    Fields(Fields),
}

/// Makes one source's sightings.
pub(crate) struct Sighter<'a> {
    asked: &'a Sightings,
    /// They are counted only at the end, when each is known to be the first.
    starts: HashMap<TraceId, u64>,
    counter: Counter<Sighting>,
}

impl<'a> Sighter<'a> {
    pub fn new(asked: &'a Sightings, room: usize) -> Self {
        Sighter { asked, starts: HashMap::default(), counter: Counter::new(asked.first, room) }
    }

    /// The fields whose values it must be given.
    pub fn fields(&self) -> Vec<&'a Fields> {
        let Sought::Values(values) = &self.asked.of else { return Vec::new() };
        let each = values.chunk_by(|a, b| a.0 == b.0).map(|same| &same[0].0);
        each.filter_map(|dimension| if let Dimension::Fields(fields) = dimension { Some(fields) } else { None })
            .collect()
    }

    /// Takes what a match's row tells.
    pub fn add_row(&mut self, row: &Row) {
        let (trace, start) = (row.key.trace, row.key.start);
        if trace < self.asked.first.trace {
            return;
        }
        if let Sought::Start(order) = self.asked.of {
            let first = self.starts.entry(trace).or_insert(start);
            *first = if order == Order::Newest { start.max(*first) } else { start.min(*first) };
        } else {
            self.add_value(trace, &Dimension::Service, row.service);
            self.add_value(trace, &Dimension::Name, row.name);
            self.add_value(trace, &Dimension::Status, row.status.name());
        }
    }

    /// Returns about how many nanoseconds that took.
    pub fn add_value(&mut self, trace: TraceId, dimension: &Dimension, value: &str) -> usize {
        let Sought::Values(values) = &self.asked.of else { return 0 };
        let index = values.binary_search_by(|(of, text)| (of, text.as_str()).cmp(&(dimension, value)));
        100 + index.map_or(0, |index| self.counter.count(&Sighting { trace, number: index as u64 }))
    }

    pub fn memory(&self) -> usize {
        self.counter.memory() + 128 * self.starts.len()
    }

    pub fn finish(mut self) -> Counts<Sighting> {
        for (trace, number) in self.starts {
            self.counter.count(&Sighting { trace, number });
        }
        self.counter.finish()
    }
}
