//! Lists only as many nodes for writing and holding as the cluster's rate needs, so that each call and sync carries more.

use std::collections::BTreeMap;

use super::Demand;
use crate::{
    ledger::{
        TeamId,
        assignment::{ALL_TEAMS, Home},
    },
    members::Placement,
};

/// A node takes at most so many times what one writer takes of one team.
const FILL: f64 = 1.6;
/// One node in so many ingests at least.
const LEAST: usize = 3;
/// The list shrinks while it is longer than its need by one part in the first, and by one part in the second each round. So a rate
/// that is still rising finds all nodes there.
const SHRINKING: (usize, usize) = (7, 16);

/// The list, if it should change. An idle cluster has none, nor one in which it is not wanted.
pub fn next(placement: &Placement, demands: &BTreeMap<TeamId, Demand>, is_wanted: bool) -> Option<(TeamId, Home)> {
    let (roster, listed) = (&placement.roster, placement.roster.assignment.ingesters());
    let able = placement.common_order().filter(|node| node.up && roster.members[&node.addr].profile.roles.ingest);
    let mut nodes = Vec::from_iter(able.map(|node| node.addr.clone()));
    let (rate, had) = (demands.values().map(|demand| demand.rate).sum::<f64>(), listed.unwrap_or(&nodes).len());
    let needed = ((rate / FILL).ceil() as usize).max(nodes.len() / LEAST).max(placement.replicas + 1);
    let size = if had > needed + needed / SHRINKING.0 { had - had.div_ceil(SHRINKING.1) } else { had }.max(needed);
    nodes.truncate(if is_wanted && rate >= 1.0 && size < nodes.len() { size } else { 0 });
    nodes.sort_unstable();
    (listed.map_or(&[][..], Vec::as_slice) != nodes).then(|| Home::of_writers(ALL_TEAMS, nodes))
}
