//! The records of format 1 that the ledger embeds, as release 0.1.0 stored them. Only their conversion may change.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::Object;

/// How many tokens before a piece belong to its identity.
pub(crate) const CONTEXT: u32 = 3;

/// The record of a segment.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Segment {
    /// Where it is stored.
    pub object: Object,
    spans: u32,
    standing: u32,
    input_bytes: u64,
    text_bytes: u64,
    first_start: u64,
    /// The latest start time.
    pub last_start: u64,
    first_saved: u64,
    last_saved: u64,
    last_replaced: u64,
    layout: Layout,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct Layout {
    hot_len: u64,
    footer_len: u32,
    fields_len: u32,
    names_len: u32,
    positions: u32,
    pieces: u32,
    largest_block: u32,
    resident_len: u64,
}

/// The record of a directory. Its object is never read: the filters are made again when their segments are rewritten.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Directory {
    /// Where it is stored.
    pub object: Object,
    version: u8,
    sections: Vec<Section>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
struct Section {
    bytes: Range<u64>,
    positions: u64,
    slot_bits: Vec<u8>,
    reach: u32,
    steps: Vec<(u64, u32)>,
}

impl From<&Segment> for crate::Segment {
    fn from(old: &Segment) -> Self {
        let Layout { hot_len, footer_len, fields_len, names_len, positions, pieces, largest_block, resident_len } =
            old.layout;
        Self {
            parts: crate::Parts::default(),
            format: 1,
            object: old.object,
            spans: old.spans,
            standing: old.standing,
            input_bytes: old.input_bytes,
            text_bytes: old.text_bytes,
            first_start: old.first_start,
            last_start: old.last_start,
            first_saved: old.first_saved,
            last_saved: old.last_saved,
            last_replaced: old.last_replaced,
            is_ahead: false,
            first_noted: None,
            last_noted: None,
            stretches: Vec::new(),
            dead: Default::default(),
            layout: crate::segment::Layout {
                fingerprints_at: 0,
                hot_len,
                hottest_len: hot_len,
                footer_len,
                fields_len,
                names_len,
                positions,
                pieces,
                largest_block,
                resident_len,
            },
        }
    }
}
