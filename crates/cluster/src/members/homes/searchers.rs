//! Sizes the large teams' homes by their bytes, and evens those out by the nodes' cores.
//!
//! Rates, weights and health have no part in it: they change in a second, and tables take minutes to follow.

use std::collections::BTreeMap;

use tidewrack_mesh::Addr;

use super::{Demand, KEPT, Loads, outsiders};
use crate::{
    ledger::{TeamId, assignment::Home},
    members::{Placement, placement::SMALLEST_HOME, seats::same},
};

/// A home has up to this many times the nodes that its team's bytes would fill. The largest teams are the busiest too, and each
/// of their counts is as slow as a searcher's share is large.
const SPREAD: f64 = 6.0;
/// A count asks all of a home's nodes, and waits for the slowest.
const LARGEST_HOME: usize = 128;
/// A home grows or shrinks only when the less of its size and its need is under this part of the other.
const RESIZE: f64 = 0.8;
/// No place moves until one could go to a node that then has under the first part of its former node's load. Then all move that meet
/// the second. So the teams must grow by much, and unevenly, before any moves again.
const MARGINS: (f64, f64) = (0.7, 0.9);
/// The moves of one round look at each place this often at most.
const PASSES: usize = 8;

struct Team {
    id: TeamId,
    nodes: Vec<usize>,
    bulk: f64,
    /// The searchers that have their tables, and whether others are fetching theirs.
    warm: Vec<Addr>,
    is_warming: bool,
}

impl Team {
    fn new(placement: &Placement, id: TeamId, demand: &Demand) -> Self {
        let next = placement.next_searchers(id);
        let warm = next.clone().filter(|next| demand.warm.as_ref().is_some_and(|warm| same(warm, next)));
        let is_warming = next.is_some() && warm.is_none();
        let warm = warm.unwrap_or_else(|| placement.searchers(id));
        Self { id, nodes: placement.home(id).collect(), bulk: demand.bulk, warm, is_warming }
    }

    fn share(&self) -> f64 {
        self.bulk / self.nodes.len() as f64
    }

    fn outsiders(&self, placement: &Placement, size: usize, leaving: Option<usize>) -> Vec<usize> {
        outsiders(placement, (self.id, |roles| roles.search), (&self.nodes, size), leaving)
    }

    fn resize(&mut self, placement: &Placement, loads: &mut Loads, size: usize) {
        loads.add(&self.nodes, -self.share());
        let had = self.nodes.len();
        while (had < SMALLEST_HOME || (had as f64) < RESIZE * size as f64)
            && self.nodes.len() < size
            && let Some(node) = loads.emptiest(self.outsiders(placement, size, None), self.bulk / size as f64, f64::MAX)
        {
            self.nodes.push(node);
        }
        if (size as f64) < RESIZE * had as f64 {
            let mut leaving = self.nodes.clone();
            leaving.sort_by(|&a, &b| loads.fullness(b, 0.0).total_cmp(&loads.fullness(a, 0.0)));
            // The others keep their order, since the last are the coordinators.
            self.nodes.retain(|node| !leaving[..had - size].contains(node));
        }
        loads.add(&self.nodes, self.share());
    }
}

/// The homes that should change, given the demands of all groups. A node stays a searcher until it is `gone`, since its caches
/// may return.
pub fn next(
    placement: &Placement,
    demands: &BTreeMap<TeamId, Demand>,
    gone: impl Fn(&Addr) -> bool,
) -> Vec<(TeamId, Home)> {
    let listed = |team| placement.roster.assignment.home(team);
    let (large, small): (Vec<_>, Vec<_>) =
        demands.iter().partition(|&(&team, demand)| demand.bulk >= if listed(team).is_some() { KEPT } else { 1.0 });
    let mut teams = Vec::from_iter(large.into_iter().map(|(&id, demand)| Team::new(placement, id, demand)));
    teams.retain(|team| !team.nodes.is_empty());
    teams.sort_by(|a, b| b.bulk.total_cmp(&a.bulk));
    let mut loads = Loads::new(placement, |node| if gone(&node.addr) { 0.0 } else { 1.0 });
    teams.iter().for_each(|team| loads.add(&team.nodes, team.share()));
    let searchers = placement.serving.iter().filter(|node| node.roles.search).count() as f64;
    let per_node = (teams.iter().map(|team| team.bulk).sum::<f64>() / searchers / SPREAD).max(1.0);
    teams.retain(|team| !team.is_warming);
    for team in &mut teams {
        let size = (team.bulk / per_node).ceil() as usize;
        team.resize(placement, &mut loads, size.clamp(SMALLEST_HOME, LARGEST_HOME));
    }
    if move_places(placement, &mut teams, &mut loads, MARGINS.0) {
        _ = (0..PASSES).all(|_| move_places(placement, &mut teams, &mut loads, MARGINS.1));
    }
    let homes = teams.into_iter().map(|team| {
        let nodes = placement.addresses(team.nodes.into_iter());
        (team.id, Home { until_warm: Some(team.warm).filter(|warm| !same(warm, &nodes)), nodes })
    });
    let left = small.into_iter().filter_map(|(&team, _)| listed(team).map(|_| (team, Home::default())));
    homes.filter(|(team, home)| listed(*team) != Some(home)).chain(left).collect()
}

/// Moves each place that can go to a node which then has under `margin` of the first one's load. Returns whether any has moved.
fn move_places(placement: &Placement, teams: &mut [Team], loads: &mut Loads, margin: f64) -> bool {
    let heirs = || (0..placement.serving.len()).filter(|&node| placement.serving[node].roles.search);
    let least = heirs().map(|node| loads.fullness(node, 0.0)).fold(f64::MAX, f64::min);
    let (mean, mut has_moved) = (loads.mean(), false);
    for team in teams {
        for at in 0..team.nodes.len() {
            let (node, share) = (team.nodes[at], team.share());
            let fullness = loads.fullness(node, 0.0);
            if fullness > mean
                && margin * fullness > least
                && let Some(heir) = loads.emptiest(team.outsiders(placement, 0, Some(node)), share, margin * fullness)
            {
                loads.add(&[node], -share);
                loads.add(&[heir], share);
                (team.nodes[at], has_moved) = (heir, true);
            }
        }
    }
    has_moved
}
