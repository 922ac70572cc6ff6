//! A node's access to the ledger.

pub mod memory;
