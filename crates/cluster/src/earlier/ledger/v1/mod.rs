//! The ledger of release 0.1.0: its stored records, and the rules that its commands were logged under.
//!
//! A log says only what was asked. Which extent a number named, and which commit was refused, follows from the rules,
//! and each member replays from a snapshot of its own. So an old log is replayed here, and only the state that results
//! is converted (`convert.rs`). Nothing else in this folder may change.

mod convert;
mod records;
mod replay;
pub mod root;
#[cfg(test)]
mod tests;

pub use records::{Checkpoint, Ledger};
