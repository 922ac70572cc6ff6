//! How the root leader has shared out the work: the homes of the large teams, the writers of the fast ones, and the weights of the slow nodes.
//!
//! It is part of the root group's state, but has a version of its own. It changes often and only steers work, so it must not
//! outdate the commands that name a version of the roster.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use tidewrack_mesh::Addr;

use super::{TeamId, epoch};

/// The weight of a node that takes its whole share of work.
pub const FULL_WEIGHT: u8 = 16;

/// The nodes that ingest are listed like the writers of this team.
pub const ALL_TEAMS: TeamId = 1 << 31;

/// The nodes that search for a team.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Home {
    /// The last are its coordinators. There are none once the team is small again.
    pub nodes: Vec<Addr>,
    /// After a change, the searchers that go on serving until the new ones have fetched their segments' tables.
    pub until_warm: Option<Vec<Addr>>,
}

impl Home {
    /// A team's writers are listed like the home of the team with the opposite bits, which release 0.4.0 passes over. That release
    /// has the first of the home write. Should a team have that number, the two only steer each other's work.
    pub fn of_writers(team: TeamId, nodes: Vec<Addr>) -> (TeamId, Self) {
        (!team, Self { nodes, until_warm: None })
    }
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Assignment {
    pub version: u64,
    /// Each with the version of its last change.
    homes: Arc<BTreeMap<TeamId, (Arc<Home>, u64)>>,
    /// Only those under [`FULL_WEIGHT`].
    pub weights: Arc<BTreeMap<Addr, u8>>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Reassignment {
    /// The homes that change.
    Homes(Vec<(TeamId, Home)>),
    /// All weights under [`FULL_WEIGHT`].
    Weights(BTreeMap<Addr, u8>),
}

impl Assignment {
    pub fn home(&self, team: TeamId) -> Option<&Home> {
        self.homes.get(&team).map(|(home, _)| &**home).filter(|home| !home.nodes.is_empty())
    }

    /// See [`Home::of_writers`].
    pub fn writers(&self, team: TeamId) -> Option<&Vec<Addr>> {
        self.home(!team).map(|home| &home.nodes)
    }

    /// The only nodes that should write and hold, unless that is all with the role.
    pub fn ingesters(&self) -> Option<&Vec<Addr>> {
        self.writers(ALL_TEAMS)
    }

    /// Whether the team has a home or listed writers.
    pub fn lists(&self, team: TeamId) -> bool {
        self.home(team).is_some() || self.writers(team).is_some()
    }

    pub fn has_same_homes(&self, other: &Self) -> bool {
        self.homes == other.homes
    }

    pub fn weight(&self, node: &Addr) -> u8 {
        self.weights.get(node).copied().unwrap_or(FULL_WEIGHT)
    }

    pub fn apply(&mut self, change: Reassignment, epoch: epoch::Epoch) {
        epoch::advance(&mut self.version, epoch);
        match change {
            Reassignment::Homes(homes) => Arc::make_mut(&mut self.homes)
                .extend(homes.into_iter().map(|(team, home)| (team, (Arc::new(home), self.version)))),
            Reassignment::Weights(weights) => self.weights = Arc::new(weights),
        }
    }

    /// Whether this grew out of that version. If not, that comes from a log whose end was given up.
    fn follows(&self, version: u64) -> bool {
        version <= self.version && epoch::of(version) == epoch::of(self.version)
    }

    /// What one who has `version` lacks, if anything.
    pub fn since(&self, version: u64) -> Option<Self> {
        let changed = self.homes.iter().filter(|(_, (_, changed))| *changed > version || !self.follows(version));
        (version != self.version).then(|| Self {
            homes: Arc::new(changed.map(|(&team, home)| (team, home.clone())).collect()),
            ..self.clone()
        })
    }

    /// Takes in the result of [`Self::since`].
    pub fn absorb(&mut self, news: Self) {
        if !news.follows(self.version) {
            self.homes = Arc::default();
        }
        Arc::make_mut(&mut self.homes).extend(Arc::unwrap_or_clone(news.homes));
        (self.version, self.weights) = (news.version, news.weights);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with_home(mut assignment: Assignment, team: TeamId, epoch: epoch::Epoch) -> Assignment {
        assignment.apply(Reassignment::Homes(vec![(team, Home { nodes: vec!["a".into()], until_warm: None })]), epoch);
        assignment
    }

    #[test]
    fn news_has_only_what_changed_unless_the_log_was_cut_short() {
        let first = with_home(Assignment::default(), 1, 0);
        let (second, after_a_loss) = (with_home(first.clone(), 2, 0), with_home(first.clone(), 3, 1));
        assert_eq!(second.since(first.version).unwrap().homes.len(), 1);
        assert_eq!(second.since(second.version), None);
        for (mut copy, leaders) in [(first.clone(), &second), (second.clone(), &first), (second.clone(), &after_a_loss)]
        {
            copy.absorb(leaders.since(copy.version).unwrap());
            assert_eq!(copy, *leaders);
        }
    }
}
