//! Keeps a node from finishing a majority that it began with a member's previous life.
//!
//! A candidate or leader counts votes and acknowledgments in memory. If a recovering member can't hear it, it may
//! hold one that the member has forgotten. So the member fences off everyone it didn't hear, on everyone it did.
//! A fenced node is admitted again once it has said which term it is counting in, and then only for later terms.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::Addr;

/// It lives in memory only. A member that restarts inherits the fences of those that it surveys.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Fence {
    /// The nodes that aren't fenced off, or `None` for all.
    admitted: Option<BTreeSet<Addr>>,
    /// For each node that once was, the last term in which it must get no vote or acknowledgment.
    floors: BTreeMap<Addr, u64>,
    /// The same for all nodes. An override ends the terms up to its own with this.
    closed_through: u64,
    /// Counts the times that the fence was raised.
    generation: u64,
}

impl Fence {
    /// Fences off all but these nodes.
    pub fn raise(&mut self, heard: &BTreeSet<Addr>) {
        self.admitted.get_or_insert_with(|| heard.clone()).retain(|node| heard.contains(node));
        self.generation += 1;
    }

    /// Gives nobody a vote or an acknowledgment up to this term.
    pub fn close_through(&mut self, term: u64) {
        self.closed_through = self.closed_through.max(term);
    }

    /// Becomes at least as strict as another member's fence.
    pub fn inherit(&mut self, other: &Fence) {
        if let Some(admitted) = &other.admitted {
            self.raise(admitted);
        }
        self.close_through(other.closed_through);
        for (node, floor) in &other.floors {
            self.lift_floor(node, *floor);
        }
    }

    /// The term that this node's requests must be above, or `None` while it is fenced off.
    pub fn floor(&self, node: &Addr) -> Option<u64> {
        let admitted = self.admitted.as_ref().is_none_or(|admitted| admitted.contains(node));
        admitted.then(|| self.floors.get(node).copied().unwrap_or(0).max(self.closed_through))
    }

    pub fn generation(&self) -> u64 {
        self.generation
    }

    /// Admits a node that was asked for its own term at `generation`. An answer from before a fence says nothing.
    pub fn admit(&mut self, node: &Addr, own_term: u64, generation: u64) {
        if generation == self.generation
            && let Some(admitted) = &mut self.admitted
            && admitted.insert(node.clone())
        {
            self.lift_floor(node, own_term);
        }
    }

    fn lift_floor(&mut self, node: &Addr, term: u64) {
        if term > self.floors.get(node).copied().unwrap_or(0) {
            self.floors.insert(node.clone(), term);
        }
    }
}
