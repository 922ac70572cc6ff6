//! Fills a team's [lost and found](crate::ledger::found) after a loss, and keeps it free of what must be erased.
//!
//! The holders' records have `notes`. From those, `sift` gives each span its claim, `expiry` its cutoff, and `keep` has the holders
//! copy the spans to the bucket, in the format of `object`.

mod expiry;
mod keep;
mod losers;
mod notes;
pub mod object;
mod sift;
#[cfg(test)]
mod tests;
mod tidy;
#[path = "../earlier/found/v4.rs"]
mod v4;

pub use expiry::Terms;
pub use keep::{Keep, keep};
pub use losers::Losers;
pub use notes::{Note, Notes, Request, read_notes, tag};
pub use sift::{Doubtful, Evidence, Sifted, State, doubtful, sift};
pub use tidy::tidy;
pub use v4::move_strays;
