//! The ledger, the replicated log, and a node's write, search and upkeep paths.
//!
//! The log keeps bytes and the ledger keeps order. A write is appended to extents on a majority of their replicas, and
//! becomes visible with one small ledger record; so a snapshot is one number. Span bodies in Raft groups would need one
//! replication path instead of two, but also resharding for hot teams and a consistent cut for every search.
//!
//! Time comes from Tokio's clock and everything else from [`Host`], so the whole crate runs in a seeded simulation.
//!
//! `earlier/` has the code for the formats of earlier releases. Its files need the private items of the parts that their
//! folders are named after, so they are modules of those parts.

// Proving that a search is `Send` goes through its query into the regex crate.
#![recursion_limit = "256"]

mod api;
mod base;
mod bucket;
mod duplicates;
mod found;
mod ledger;
mod ledger_client;
mod members;
mod node;
mod read;
mod tables;
mod tails;
mod upkeep;
mod views;
mod worker;
mod write;

pub use api::*;
#[doc(hidden)]
pub use base::peer::Service;
pub use bucket::{
    StartError,
    backup::{
        Backup, backup, backup_as,
        source::Source as BackupSource,
        transfer::{Copiers, Transfer, Transferred},
    },
    restore::{Restore, Share, check_share, nodes_without_roll_call, restore, restore_asking, undo_restore},
    stock,
};
pub use node::{Advance, Node};
pub use read::{FieldCursor, NoteReader, TraceReader};
use tidewrack_boxed::boxed;
pub use write::{Codec, Connection, Packed};

/// The engine of the smallest node, with no threads and an empty store.
#[cfg(test)]
fn test_engine() -> tidewrack_engine::Engine {
    test_engine_on(std::sync::Arc::default())
}

#[cfg(test)]
fn test_engine_on(objects: std::sync::Arc<object_store::memory::InMemory>) -> tidewrack_engine::Engine {
    use tidewrack_engine::{Engine, Limits, Store};
    let limits = Limits { memory: 1 << 30, cores: 1, disk_cache: None, memory_cache: None, inline: true, seed: 0 };
    Engine::new(limits, Store::new(vec![objects])).unwrap()
}
