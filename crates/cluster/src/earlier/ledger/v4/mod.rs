//! Format 4's recovery after a loss, for the logs and checkpoints that have one unfinished.
//!
//! That release listed the unlisted batches as *strays*, which stayed in their holders' journals until it had saved them again.
//! Today's code lists none. It replays the commands that a log has of them, and moves what is left to the
//! [lost and found](super::found).

mod commands;
mod records;

pub use records::*;
