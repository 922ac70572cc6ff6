//! Grouped measures: what is asked, and the table that answers it.

use serde::{Deserialize, Serialize};
use tidewrack_index::{Dimension, Measured};
use tidewrack_spans::query::Fields;
pub use tidewrack_spans::query::{Measure, Statistic};

/// Asks for a row of measures for each group of matching spans.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Aggregate {
    /// What the spans are grouped by,
    pub by: Vec<By>,
    /// and last by their start time, in buckets of so many nanoseconds.
    pub interval: Option<u64>,
    /// At least one. Rows are in falling order of the first.
    pub measures: Vec<Measure>,
    /// The most rows to return.
    pub limit: usize,
    /// How many to skip before those.
    #[serde(with = "tidewrack_index::stored::since_7")]
    pub offset: u64,
}

/// A key of a group.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum By {
    /// The span's own values.
    Span(Dimension),
    /// Those that any span of its trace has.
    Trace(Fields),
}

impl By {
    /// Its fields, if it is about the span's own.
    pub fn own_fields(&self) -> Option<&Fields> {
        if let By::Span(Dimension::Fields(fields)) = self { Some(fields) } else { None }
    }
}

impl Aggregate {
    /// The fields of its keys that are about traces.
    pub fn keys_of_traces(&self) -> impl Iterator<Item = &Fields> {
        self.by.iter().filter_map(|by| if let By::Trace(fields) = by { Some(fields) } else { None })
    }

    /// Whether it has a form that the nodes of release 0.4.0 don't know.
    pub(super) fn needs_format_7(&self) -> bool {
        self.offset > 0 || self.measures.iter().any(|measure| measure.is_span() || *measure == Measure::Duration)
    }

    /// All the fields that it names.
    pub fn fields(&self) -> Vec<&Fields> {
        let measured = self.measures.iter().filter_map(Measure::fields);
        self.by.iter().filter_map(By::own_fields).chain(self.keys_of_traces()).chain(measured).collect()
    }
}

/// The answer to an [`Aggregate`].
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Aggregated {
    /// How many groups there are.
    pub groups: u64,
    /// The first of them.
    pub rows: Vec<AggregatedRow>,
}

/// One group.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct AggregatedRow {
    /// Its value for each key.
    pub by: Vec<Option<String>>,
    /// The start of its bucket.
    pub start: Option<u64>,
    /// One for each measure.
    pub values: Vec<Option<Measured>>,
}
