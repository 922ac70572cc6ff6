//! A request for a list of annotations.

use std::sync::Arc;

use tidewrack_spans::{SpanKey, TraceId};

/// Which annotations to read. The default is all that the team has now.
#[derive(Debug, Clone, Default)]
pub struct NoteRequest {
    /// Only those of these traces, which are sorted.
    pub traces: Option<Arc<[TraceId]>>,
    /// Only those that the bucket may lack, with removals.
    pub only_unsealed: bool,
    /// The [`SearchReply::snapshot`](super::SearchReply::snapshot) to read, in place of the newest.
    pub at: Option<String>,
    /// Only those with later keys.
    pub after: Option<SpanKey>,
}
