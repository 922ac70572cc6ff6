//! Fills a team's [lost and found](crate::ledger::found) after a loss, and keeps it free of what must be erased.
//!
//! The holders' records have `notes`. From those, `sift` gives each span its claim, `expiry` its cutoff, and `keep` has the holders
//! copy the spans to the bucket, in the format of `object`.

mod awaited;
mod committed;
mod expiry;
mod keep;
mod notes;
pub mod object;
mod salvage;
mod sift;
#[cfg(test)]
mod tests;
mod tidy;
#[path = "../earlier/found/v4.rs"]
mod v4;

pub use awaited::refuse_if_awaited;
pub use committed::Committed;
pub use expiry::Terms;
pub use keep::{Keep, keep, keys_in};
pub use notes::{Note, Notes, Request, tag, with_notes};
pub use sift::{Doubtful, Evidence, Sifted, State, doubtful, sift};
pub use tidy::tidy;
pub use v4::move_strays;
