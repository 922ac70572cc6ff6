//! Has a call count once though two spans record it. One of them is then a *repeat*, and loses its `@call` fields.
//!
//! Two spans of a model's call overlap, and a tool's repeat is a span of MCP below it. So a source can judge most calls
//! [alone](tidewrack_spans::query::Traces::Repeats). It gives a [`CallSummary`] of each trace, and only where those of two sources meet does a
//! coordinator ask for [`CallRecord`]s. See `journal/repeats.md`.

mod record;
mod verdicts;

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use tidewrack_spans::TraceId;
use tidewrack_spans::query::Sides;

pub use self::record::CallRecord;
pub(crate) use self::record::{About, FIELDS, MCP_METHOD, reach};
pub use self::verdicts::{Verdict, verdicts};
use crate::Counts;
use crate::counts::Key;

/// What one source has of the calls of a trace.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CallSummary {
    /// The trace.
    pub trace: TraceId,
    /// The first and the last time that its models' calls reach, if it has any.
    pub models: Option<[u64; 2]>,
    /// Whether it has a tool's call,
    pub has_tools: bool,
    /// and a span of MCP with a parent, which may be in another source.
    pub has_mcp: bool,
    /// Whether it has a repeat, taken alone,
    pub has_repeats: bool,
    /// and two spans that are [in doubt](Verdict::is_in_doubt).
    pub has_doubts: bool,
}

impl Key for CallSummary {}

/// The calls of a trace that can't be judged in their sources alone.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallWindow {
    /// The trace.
    pub trace: TraceId,
    /// The models' calls that reach these times, and all that overlap those in turn.
    pub models: Option<RangeInclusive<u64>>,
    /// Whether all its tools' calls are meant too.
    pub tools: bool,
}

impl CallWindow {
    /// That of one trace's summaries, which are in order, if it needs one. Each comes with how many sources gave it.
    pub fn of(summaries: &[(CallSummary, u64)]) -> Option<CallWindow> {
        let each =
            || summaries.iter().flat_map(|&(summary, times)| std::iter::repeat_n(summary, times.min(2) as usize));
        let (mut models, mut reached) = (None::<RangeInclusive<u64>>, None);
        for [first, last] in each().filter_map(|summary| summary.models) {
            if let Some(both) = reached.filter(|&reached| first <= reached).map(|reached: u64| reached.min(last)) {
                models = Some(models.map_or(first..=both, |known| *known.start()..=both.max(*known.end())));
            }
            reached = reached.max(Some(last));
        }
        let tools = each().filter(|it| it.has_tools).count() > 1 && each().any(|it| it.has_mcp);
        let trace = summaries.first()?.0.trace;
        (tools || models.is_some()).then_some(CallWindow { trace, models, tools })
    }
}

/// What a source is to list of the calls among its matches. Each comes with the least that is wanted.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum CallListing {
    /// One for each trace that has calls of these sides.
    Summaries(Sides, CallSummary),
    /// Those of some windows, which are in order of trace.
    Records(Vec<CallWindow>, CallRecord),
}

/// The answer to a [`CallListing`].
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallFacets {
    /// Each with how many sources gave it.
    pub summaries: Counts<CallSummary>,
    /// Only the keys matter.
    pub records: Counts<CallRecord>,
}

impl CallFacets {
    pub(crate) fn add(&mut self, other: CallFacets) {
        self.summaries.add(other.summaries);
        self.records.add(other.records);
    }

    pub(crate) fn memory(&self) -> usize {
        self.summaries.memory() + self.records.memory()
    }
}
