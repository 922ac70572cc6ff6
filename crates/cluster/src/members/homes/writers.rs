//! Evens out the fast teams' writers, by their rates and the nodes' weights.

use std::collections::BTreeMap;

use tidewrack_mesh::Addr;

use super::{Demand, KEPT, Loads, outsiders};
use crate::{
    ledger::{TeamId, assignment::Home},
    members::Placement,
};

/// A team's writers are listed if it has a home, or its peak fills this much of one.
pub const LISTED: f64 = 1.0 / 6.0;
/// A place moves only to a node that then has less than this part of the first one's load. So rates that waver move nothing.
const MARGIN: f64 = 0.8;
/// A team's commits cost its group's leader this part of what its writers do. Every write and search of the group waits for that node.
const LEADING: f64 = 1.0 / 12.0;

struct Team {
    id: TeamId,
    writers: Vec<usize>,
    /// The load of each.
    share: f64,
}

impl Team {
    /// The same, if it is over half a writer.
    fn large_share(&self) -> f64 {
        if self.share > 0.5 { self.share } else { 0.0 }
    }
}

/// The lists of writers that should change, given who leads each team's group.
pub fn next<'a>(
    placement: &Placement,
    demands: &BTreeMap<TeamId, Demand>,
    leader_of: impl Fn(TeamId) -> Option<&'a Addr>,
) -> Vec<(TeamId, Home)> {
    let (assignment, serving) = (&placement.roster.assignment, &placement.serving);
    let mut all = Loads::new(placement, |node| if node.up && node.roles.ingest { node.weight.into() } else { 0.0 });
    let (mut large, mut teams, mut changes) = (all.clone(), Vec::new(), Vec::new());
    for (&id, demand) in demands {
        let fit = placement.ranked(id, |roles| roles.ingest).filter(|&node| serving[node].is_fit());
        let writers = Vec::from_iter(fit.take(demand.writers.max(1)));
        let team = Team { id, share: demand.rate.min(serving.len() as f64) / writers.len() as f64, writers };
        all.add(&team.writers, team.share);
        let leader = leader_of(id).and_then(|leader| placement.index(leader));
        for loads in [&mut all, &mut large] {
            loads.add(leader.as_slice(), LEADING * team.share * team.writers.len() as f64);
        }
        let is_listed = assignment.writers(id).is_some();
        if assignment.home(id).is_some() || demand.peak >= if is_listed { KEPT * LISTED } else { LISTED } {
            large.add(&team.writers, team.large_share());
            teams.push(team);
        } else if is_listed {
            changes.push(Home::of_writers(id, Vec::new()));
        }
    }
    teams.sort_by(|a, b| demands[&b.id].peak.total_cmp(&demands[&a.id].peak));
    for mut team in teams {
        move_writers(placement, &mut team, &mut all, &mut large);
        let writers = placement.addresses(team.writers.into_iter());
        if !writers.is_empty() && assignment.writers(team.id) != Some(&writers) {
            changes.push(Home::of_writers(team.id, writers));
        }
    }
    changes
}

/// A writer gives its place to a node of the home if it can, so that the team's searches meet fewer nodes.
fn move_writers(placement: &Placement, team: &mut Team, all: &mut Loads, large: &mut Loads) {
    let (serving, mean) = (&placement.serving, all.mean());
    for at in 0..team.writers.len() {
        let writer = team.writers[at];
        // No node may have room for a large share until its small ones have made way.
        let is_stuck = team.large_share() > 0.0 && MARGIN * large.fullness(writer, 0.0) > mean;
        let loads = if is_stuck { &*large } else { &*all };
        if loads.fullness(writer, 0.0) <= mean {
            continue;
        }
        let best = |mut nodes: Vec<usize>| {
            nodes.retain(|node| serving[*node].is_fit() && serving[*node].roles.ingest && !team.writers.contains(node));
            loads.emptiest(nodes, team.share, MARGIN * loads.fullness(writer, 0.0))
        };
        let outside = || outsiders(placement, (team.id, |roles| roles.ingest), (&team.writers, 0), Some(writer));
        if let Some(heir) = best(placement.home(team.id).collect()).or_else(|| best(outside())) {
            team.writers[at] = heir;
            for (loads, share) in [(&mut *all, team.share), (&mut *large, team.large_share())] {
                loads.add(&[writer], -share);
                loads.add(&[heir], share);
            }
        }
    }
}
