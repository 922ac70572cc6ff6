//! What a source knows of a span without reading its text.

use tidewrack_spans::query::Header;
use tidewrack_spans::{SpanId, SpanKey, Status, note};

use crate::call::KeptCall;
use crate::codec::corrupt;
use crate::{Mark, Result};

/// One copy of a span.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Row<'a> {
    pub key: SpanKey,
    pub end: u64,
    pub parent: Option<SpanId>,
    pub status: Status,
    pub name: &'a str,
    pub service: &'a str,
    pub size: u64,
    pub digest: u128,
    /// 0 while its batch is not committed.
    pub saved: u64,
    /// 0 while it stands.
    pub replaced: u64,
    pub recipe: u32,
    pub origin: u32,
    /// `None` if it is not kept. A segment keeps it in columns, and so not here.
    pub call: Option<KeptCall<'a>>,
}

impl Row<'_> {
    pub fn header(&self) -> Header {
        Header { key: self.key, end: self.end, is_root: self.parent.is_none(), status: self.status }
    }

    #[inline]
    pub fn is_note(&self) -> bool {
        note::is_note(&self.key, self.end)
    }

    /// The time that retention goes by.
    #[inline]
    pub fn time(&self) -> u64 {
        note::time(&self.key, self.end, self.parent)
    }
}

/// The marks, among sorted ones, that are about one copy.
#[inline]
pub(crate) fn marks_of<'a>(marks: &'a [Mark], key: &SpanKey, saved: u64) -> impl Iterator<Item = &'a Mark> {
    let copy = (*key, saved);
    let first = marks.partition_point(|mark| (mark.key, mark.saved) < copy);
    marks[first..].iter().take_while(move |mark| (mark.key, mark.saved) == copy)
}

pub(crate) fn status_code(status: Status) -> u8 {
    match status {
        Status::Unset => 0,
        Status::Ok => 1,
        Status::Error => 2,
    }
}

pub(crate) fn status_of(code: u64) -> Result<Status> {
    match code {
        0 => Ok(Status::Unset),
        1 => Ok(Status::Ok),
        2 => Ok(Status::Error),
        _ => Err(corrupt("unknown status")),
    }
}

/// Stored parents are all zero for a root.
pub(crate) fn parent_of(bytes: [u8; 8]) -> Option<SpanId> {
    (bytes != [0; 8]).then_some(SpanId(bytes))
}
