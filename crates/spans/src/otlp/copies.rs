//! Equal log records in one request, which are as many spans.

use std::collections::HashMap;

use bytes::Bytes;

use super::{Record, Span, log};
use crate::SpanId;

/// Numbers the equal records of a request, so that the same request always gives the same ids.
#[derive(Default)]
pub struct Copies(HashMap<u64, u32>);

impl Copies {
    /// The id of a record that follows those so far.
    pub(super) fn next(&mut self, record: &Record) -> SpanId {
        let earlier = self.0.entry(record.hash).or_default();
        record.id(std::mem::replace(earlier, *earlier + 1))
    }

    /// For a request that was read in parts: gives a record's span the id that it has in the whole.
    pub fn renumber(&mut self, span: &mut Span, record: &Record) {
        let id = self.next(record);
        if id != span.key.span {
            let mut body = span.body.to_vec();
            log::set_id(&mut body, id);
            (span.key.span, span.body) = (id, Bytes::from(body));
        }
    }
}

/// The records of a resource that has both scopes and instrumentation libraries. Its sender may have written each in both.
#[derive(Default)]
pub struct Mirrors(HashMap<u64, i32>);

impl Mirrors {
    /// Whether the other field has had this record more often.
    pub fn has_had(&mut self, record: &Record, in_library: bool) -> bool {
        let (lead, step) = (self.0.entry(record.hash).or_default(), if in_library { -1 } else { 1 });
        *lead += step;
        *lead * step <= 0
    }
}
