//! The root leader's duty of listing the nodes of each large team: its home of searchers, and its writers.
//!
//! Hashing evens out many small teams, but leaves some nodes with twice their share of the large ones. So groups' leaders
//! report what those demand, and the root leader lists their nodes. It starts from where a team is, and moves as little
//! as it can: a new writer stores its traces' text again, and a new searcher must fetch tables. The two lists are planned
//! apart, so that nothing which changes by the second moves a table. See `journal/homes.md` and `journal/one-plan.md`.

mod ingesters;
mod searchers;
#[cfg(test)]
mod tests;
mod writers;

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewrack_mesh::Addr;

pub use self::{ingesters::next as next_ingesters, searchers::next as next_searchers, writers::next as next_writers};
use super::placement::{Node, Placement};
use crate::{Roles, ledger::TeamId};

/// A team that fills less of a writer is not counted.
const LEAST_RATE: f64 = 0.01;
/// A team that has a list keeps it until it is this part of what gets one.
const KEPT: f64 = 1.0 / 3.0;

/// What a team needs, as its group's leader sees it.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Demand {
    pub writers: usize,
    /// How many writers its rate would fill.
    pub rate: f64,
    /// The most that it was in the last minutes.
    pub peak: f64,
    /// How many searchers its segments are enough for.
    pub bulk: f64,
    /// The home's next searchers, once they have their tables.
    pub warm: Option<Arc<[Addr]>>,
}

impl Demand {
    /// Whether the root leader should hear of it. A small team gets no list, but its writer has less room for the large ones.
    pub fn matters(&self) -> bool {
        self.bulk >= 1.0 || self.peak >= writers::LISTED || self.rate >= LEAST_RATE
    }
}

/// One kind of load on each node, against what the node can take. Nodes are indexes into [`Placement::serving`].
#[derive(Clone)]
struct Loads {
    capacity: Vec<f64>,
    loads: Vec<f64>,
}

impl Loads {
    /// A node can take as much as it has cores, times its `part`.
    fn new(placement: &Placement, part: impl Fn(&Node) -> f64) -> Self {
        let cores = |node: &Node| placement.roster.members[&node.addr].profile.cores.max(1) as f64;
        let capacity = Vec::from_iter(placement.serving.iter().map(|node| part(node) * cores(node)));
        Self { loads: vec![0.0; capacity.len()], capacity }
    }

    fn add(&mut self, nodes: &[usize], share: f64) {
        nodes.iter().for_each(|&node| self.loads[node] += share);
    }

    /// How full a node would be with more load.
    fn fullness(&self, node: usize, more: f64) -> f64 {
        if self.capacity[node] > 0.0 { (self.loads[node] + more) / self.capacity[node] } else { f64::MAX }
    }

    fn mean(&self) -> f64 {
        self.loads.iter().sum::<f64>() / self.capacity.iter().sum::<f64>()
    }

    /// Of some nodes, the one that would be least full with more load, if that is under a limit.
    fn emptiest(&self, nodes: impl IntoIterator<Item = usize>, more: f64, limit: f64) -> Option<usize> {
        let filled = nodes.into_iter().map(|node| (self.fullness(node, more), node));
        filled.min_by(|a, b| a.0.total_cmp(&b.0)).filter(|&(fullness, _)| fullness < limit).map(|(_, node)| node)
    }
}

/// The nodes that could join a list of `size`, in the team's order: those that are up, have the role, and whose zones have less
/// than their share of the list without `leaving`.
fn outsiders(
    placement: &Placement,
    (team, role): (TeamId, fn(Roles) -> bool),
    (listed, size): (&[usize], usize),
    leaving: Option<usize>,
) -> Vec<usize> {
    let serving = &placement.serving;
    let mut nodes = Vec::from_iter(placement.lasting(team, role));
    nodes.retain(|&node| serving[node].up && role(serving[node].roles));
    let (mut room, mut is_inside) = (vec![0; serving.len()], vec![false; serving.len()]);
    nodes.iter().for_each(|&node| room[serving[node].zone] += size.max(listed.len()) as isize);
    for &node in listed {
        is_inside[node] = true;
        room[serving[node].zone] -=
            isize::from(Some(node) != leaving && role(serving[node].roles)) * nodes.len() as isize;
    }
    nodes.retain(|&node| !is_inside[node] && room[serving[node].zone] > 0);
    nodes
}
