//! Keeps a request's results within its memory, and on disk beyond that.

mod best;
mod distinct;
mod measuring;
mod rank;
mod room;
mod spill;

pub use self::{
    best::Best,
    measuring::Measuring,
    room::{COVERED, HIT_MEMORY, Room, hits_memory, snippets_memory, values_memory},
    spill::{Block, Merged, Runs, Scratch, Spill},
};
