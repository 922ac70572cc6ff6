//! The traces that have matches, and when the first or last of those starts. A trace may lie in many sources, so each
//! gives them as keys of [`Counts`](crate::Counts), which join them and cut them into pages by trace.

use serde::{Deserialize, Serialize};
use tidewrack_spans::TraceId;

use crate::Order;
use crate::counts::Key;

/// Says that a trace has a match with a start time.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Sighting {
    /// The trace.
    pub trace: TraceId,
    /// The start.
    pub start: u64,
}

impl Key for Sighting {}

/// What a trace counts for in a source that has judged a `HAVING` on its own part of it. The sum of two is neither.
#[derive(Debug, Clone, Copy)]
pub enum Judged {
    /// No group of that part meets it.
    Fails = 2,
    /// One does.
    Holds = 3,
}

/// Asks for the sightings from `first` on.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sightings {
    /// The least that is wanted.
    pub first: Sighting,
    /// Each source tells a trace's first match in this order.
    pub order: Order,
}
