//! A team's lost and found, as operators see it.

use serde::{Deserialize, Serialize};
use tidewrack_spans::{SpanId, SpanKey, TraceId, otlp::Span};

/// Why a span from before a loss was listed, and not saved.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Reason {
    /// Another version with the same end stands, or the span was once past the retention, and nothing proves that it came later.
    Conflict,
    /// The ledger's remaining logs show that its request was never committed.
    Uncommitted,
    /// A part of its request is on no remaining node.
    Incomplete,
    /// Its request was refused, or named a revision and has no receipt to show that it was not.
    Refused,
    /// Its request's key had been revoked.
    Revoked,
    /// Its check for other copies needs an object that is missing or corrupt.
    Unchecked,
    /// It lacks what it shared with a damaged log record, or its own can't be turned into spans and is kept as it is.
    Unreadable,
}

/// Which listed spans are meant. The default is all.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Selection {
    /// Only those of this trace.
    pub trace: Option<TraceId>,
    /// Only those with this id.
    pub span: Option<SpanId>,
    /// Only the one with this [version](ListedSpan::version).
    pub version: Option<u128>,
    /// Only those that are listed for this reason.
    pub reason: Option<Reason>,
    /// Only those after the page that gave this.
    pub cursor: Option<u128>,
}

/// One version of a span in the lost and found.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ListedSpan {
    /// Its identity.
    pub key: SpanKey,
    /// End time in Unix nanoseconds.
    pub end: u64,
    /// Its name.
    pub name: String,
    /// The digest of its content.
    pub version: u128,
    /// Why it is listed.
    pub reason: Reason,
    /// All of it, if the selection names its version, or it is an annotation.
    pub whole: Option<Span>,
}

/// A page of a team's lost and found.
#[derive(Debug, Clone, Default)]
pub struct Listed {
    /// The spans.
    pub spans: Vec<ListedSpan>,
    /// The objects whose spans can't be told, since they are raw, missing or corrupt, each with its number of entries.
    pub unreadable: Vec<(u128, u64)>,
    /// Leads to the next page, if there may be one.
    pub next_cursor: Option<u128>,
}

/// What an import or a discard has done with a page.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Handled {
    /// The spans that are no longer listed.
    pub cleared: u64,
    /// The selected spans that still are.
    pub left: u64,
    /// Leads to the next page, if there may be one.
    pub next_cursor: Option<u128>,
}
