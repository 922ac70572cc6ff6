//! The ledger, the replicated log, and a node's write, search and upkeep paths.
//!
//! The log keeps bytes and the ledger keeps order. A write is appended to extents on a majority of their replicas, and
//! becomes visible with one small ledger record; so a snapshot is one number. Span bodies in Raft groups would need one
//! replication path instead of two, but also resharding for hot teams and a consistent cut for every search.
//!
//! Time comes from Tokio's clock and everything else from [`Host`], so the whole crate runs in a seeded simulation.

mod admin;
mod admission;
mod api;
mod bucket;
mod clocks;
mod config;
mod delegate;
mod epochs;
mod fault;
mod growth;
mod headcount;
mod ledger;
mod ledger_memory;
mod members;
mod metrics;
mod node;
mod objects;
mod peer;
mod random;
mod read;
mod rescue;
mod restore;
mod sweeper;
mod tails;
mod upkeep;
mod views;
mod write;

pub use api::*;
pub use bucket::StartError;
pub use config::{Config, Host, Roles};
pub use node::Node;
#[doc(hidden)]
pub use peer::Service;
pub use read::TraceReader;
pub use restore::{Restore, restore};
pub use write::Packed;
