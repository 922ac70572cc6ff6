//! Conditions that no single source can decide. Each is replaced by the traces or spans that meet it, which may spill to disk.

mod having;
mod largest;
mod listed;
mod matches;
mod notes;
mod sequence;

pub use self::{
    listed::{Gaps, Listed},
    matches::Matches,
    notes::among,
};
