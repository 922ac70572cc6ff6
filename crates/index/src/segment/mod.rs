//! Immutable segments on object storage.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::Object;

/// What the ledger knows of a segment.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    /// Where it is stored.
    pub object: Object,
    /// How many copies of spans it holds.
    pub spans: u32,
    /// How many of them were not replaced when it was written.
    pub standing: u32,
    /// Their length as protobuf.
    pub input_bytes: u64,
    /// The length of its distinct text.
    pub text_bytes: u64,
    /// The earliest start time.
    pub first_start: u64,
    /// The latest start time.
    pub last_start: u64,
    /// The least sequence number that saved a copy.
    pub first_saved: u64,
    /// The greatest sequence number that saved a copy.
    pub last_saved: u64,
    /// The greatest sequence number that replaced a copy, or 0.
    pub last_replaced: u64,
    pub(crate) tables_at: u64,
}

impl Segment {
    /// The footer and tables, which every search needs and a searcher therefore prefetches.
    pub fn hot(&self) -> Range<u64> {
        self.tables_at..self.object.len
    }
}
