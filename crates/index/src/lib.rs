//! Tails, segments and directories: the formats, and the searches over them.

mod budget;
mod call;
mod codec;
mod column;
mod counts;
pub mod directory;
mod earlier;
mod form;
mod groups;
mod io;
mod keep;
mod leaders;
mod lift;
mod merge;
mod model;
mod names;
mod notes;
mod numbers;
mod prefetch;
mod progress;
mod radix;
mod recipe;
mod repeats;
mod row;
mod scalar;
mod seal;
mod search;
mod segment;
mod sheet;
mod sightings;
mod source;
mod sum;
mod tail;
mod term;
mod threshold;
pub mod volume;

pub use counts::{Amount, Breakdown, Counts, Facets, Key};
pub use earlier::{
    rewrite::{Rewrite, rewrite_memory},
    v1,
};
pub use groups::{Dimension, Group, GroupKey, Grouping, Groups};
pub use io::{Error, Io, Object, Output, Result, Reuse, pause};
pub use leaders::{Leaders, Rank, Ranking};
pub use merge::{
    filter, filter_memory, lean_merge_memory, merge, merge_memory, merge_memory_within, stack_memory, try_stack,
};
pub use model::{Filter, Found, Hit, Keep, Mark, Order, Place, Saved, Search, Snippet, Visible};
pub use notes::{ListedNote, NoteListing, NoteTable};
pub use numbers::{Measured, NumberList, Numbers, Sortable};
pub use progress::Progress;
pub use repeats::{CallFacets, CallListing, CallRecord, CallSummary, CallWindow, Verdict, verdicts};
pub use scalar::{Scalar, Values};
pub use seal::{seal, seal_memory};
pub use search::Preview;
pub use segment::{Burial, Dead, Essentials, Fingerprint, Part, Parts, Segment, Written};
pub use sightings::{Judged, Sighting, Sightings};
pub use source::Source;
pub use sum::Sum;
pub use tail::{Draft, Lend, Lender, Loan, Prepared, Salvage, Salvaged, Tail};
pub use threshold::with_shrunk_thresholds;
pub use tidewrack_format::stored;

/// The layout of directories and log records, and of segments until their cluster reaches [format 7](Keep::has_parts).
pub const FORMAT: u8 = 5;
