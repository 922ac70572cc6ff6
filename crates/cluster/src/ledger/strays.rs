//! Batches that holders have, and whose commits, if they had any, were lost with the end of a group's log.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidewrack_mesh::Addr;

/// The stray batches of one extent.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Strays {
    pub holders: Vec<Addr>,
    /// In order, and none is empty. Each comes with a sequence number that the team had reached before it was committed.
    pub runs: Vec<(Range<u32>, u64)>,
}
