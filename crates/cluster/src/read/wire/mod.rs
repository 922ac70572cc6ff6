//! The messages between a coordinator and its searchers, and the operators that those name.

mod ask;
mod gathered;
mod operators;
mod response;
mod shared_traces;
mod target;

pub use self::{
    ask::{Ask, Question},
    gathered::{Gathered, keep_if_long, memory, origin_sizes},
    operators::{
        Bounds, Cost, Count, FieldNames, FirstWave, Kind, OfTails, Operation, Operator, Page, PageOfEach, Preview,
        Previewed, SHORT_PAGE, Snippets, Spans, ValuesOf, Visit, VolumeVisit, is_plain,
    },
    response::{Hits, Response, TailPage, encode_in_any_order},
    shared_traces::{Set, for_each_set},
    target::{Batches, Stored, Target, places},
};
