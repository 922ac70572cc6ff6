//! The root group's state machine: the roster of members, and where the groups should live.
//!
//! A node's copy only steers its work, so a stale one costs time. Each team group judges holders by its own
//! [`Rule`](super::rule::Rule).

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use tidewrack_mesh::{Addr, raft::Machine};

use super::{
    assignment::{Assignment, Reassignment},
    epoch::{self, Epoch},
};
use crate::Roles;

/// The roster remembers this many members that have left and are down, and up to twice as many.
const DEPARTED_KEPT: usize = 32;

/// What a node says about itself.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Profile {
    pub url: String,
    pub zone: String,
    pub roles: Roles,
    pub cores: usize,
    /// The most that one merge may take there, or 0 if it has not said.
    pub merge_memory: usize,
    /// New at every start.
    pub boot: u64,
    /// Only formats before 5 set it.
    pub resting: bool,
    /// It can't reach the bucket or use its disk, though others can.
    pub sick: bool,
    /// The latest format that its build knows.
    #[serde(with = "tidewrack_index::stored::since_5")]
    pub format: u8,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    #[default]
    Serving,
    /// On its way out, unless it starts again.
    Draining,
    /// No longer a member, unless it starts again.
    Left,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Member {
    pub profile: Profile,
    pub up: bool,
    pub standing: Standing,
    /// The roster version of its last change.
    pub changed: u64,
}

impl Member {
    /// Whether new work may go to it.
    pub fn takes_work(&self) -> bool {
        self.up && self.standing == Standing::Serving
    }

    fn has_departed(&self) -> bool {
        !self.up && self.standing == Standing::Left
    }
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Roster {
    pub version: u64,
    pub members: Arc<BTreeMap<Addr, Member>>,
    /// The voters that each team group should have, and then the root group's.
    pub voters: Arc<Vec<Vec<Addr>>>,
    /// Only replies to heartbeats carry it.
    #[serde(with = "tidewrack_index::stored::since_5")]
    pub assignment: Assignment,
    /// Members that had left and were down by this version are no longer listed.
    #[serde(with = "tidewrack_index::stored::since_5")]
    pub forgotten: u64,
    /// The members that were told that they may stop, each with the boot of the run that this was for. Who was told is under
    /// [a key of its own](owner_key), which release 0.3.0 passes over.
    #[serde(with = "tidewrack_index::stored::since_5")]
    pub stops: Arc<BTreeMap<Addr, u64>>,
    /// The format that the bucket's charter was last raised to, if it ever was.
    #[serde(with = "tidewrack_index::stored::since_5")]
    pub format: u8,
    /// Tells apart the clusters that have gone on from copies of one bucket. It is 0 until one is founded, restored or has accepted a
    /// loss in format 6.
    #[serde(with = "tidewrack_index::stored::since_6")]
    pub branch: u64,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum RootCommand {
    /// Nodes that were heard from, and nodes that were not, as seen at a roster version.
    Liveness {
        seen_at: u64,
        nodes: Vec<(Addr, Option<Profile>)>,
        /// Whether a node that has started again serves even if it was still draining.
        #[serde(with = "tidewrack_index::stored::since_4")]
        ends_drains: bool,
    },
    /// Starts draining a node, unless fewer than `least` others would be left at work. This and the next are only in logs
    /// of formats 2 and 3.
    Drain {
        node: Addr,
        least: usize,
    },
    Drained(Addr),
    /// An operator has accepted that the log may have lost its end, and that these nodes are gone.
    Leap {
        epoch: Epoch,
        lost: Vec<Addr>,
        /// The voters that the team groups were left with.
        voters: Vec<Vec<Addr>>,
        /// The roster version that it was decided on, unless it is forced into the log.
        #[serde(with = "tidewrack_index::stored::since_4")]
        seen_at: Option<u64>,
        /// These serve again, though they were being drained or had left.
        #[serde(with = "tidewrack_index::stored::since_4")]
        recalled: Vec<Addr>,
        /// The new [`Roster::branch`].
        #[serde(with = "tidewrack_index::stored::since_6")]
        branch: u64,
    },
    Voters {
        seen_at: u64,
        voters: Vec<Vec<Addr>>,
    },
    /// Takes some nodes a step toward leaving.
    Stand {
        seen_at: u64,
        node: Addr,
        standing: Standing,
        #[serde(with = "tidewrack_index::stored::since_5")]
        others: Vec<Addr>,
    },
    Reassign {
        /// The version of the assignment that it was decided on.
        seen_at: u64,
        change: Reassignment,
    },
    /// Raises [`Roster::forgotten`].
    Forget {
        seen_at: u64,
        through: u64,
    },
    /// Replaces [`Roster::stops`].
    ReserveStops {
        seen_at: u64,
        runs: BTreeMap<Addr, u64>,
    },
    /// The bucket's charter has this format.
    Raise(u8),
}

/// No address has a space.
fn owner_key(node: &Addr) -> Addr {
    format!("{node} for").into()
}

impl Roster {
    pub fn founding(founders: &[Addr], groups: u32) -> Self {
        let voters = vec![founders.to_vec(); groups as usize + 1];
        let members = founders.iter().map(|founder| (founder.clone(), Member { changed: 1, ..Member::default() }));
        Self { version: 1, members: Arc::new(members.collect()), voters: Arc::new(voters), ..Self::default() }
    }

    /// Whether the member's present run has reserved a stop. Only the root group's own roster knows.
    pub fn may_stop(&self, node: &Addr) -> bool {
        self.members.get(node).is_some_and(|member| self.stops.get(node) == Some(&member.profile.boot))
    }

    /// The request that has reserved the member's stop, if it had an id.
    pub fn stop_owner(&self, node: &Addr) -> Option<u64> {
        self.stops.get(&owner_key(node)).copied().filter(|_| self.may_stop(node))
    }

    /// The command that leaves exactly these members' stops reserved, each for its owner, unless the roster has changed.
    pub fn reserving<'a>(&self, stops: impl Iterator<Item = (&'a Addr, Option<u64>)>) -> RootCommand {
        let mut runs = BTreeMap::new();
        for (node, owner) in stops {
            runs.insert(node.clone(), self.members[node].profile.boot);
            runs.extend(owner.map(|owner| (owner_key(node), owner)));
        }
        RootCommand::ReserveStops { seen_at: self.version, runs }
    }

    /// The version at which a member last changed.
    pub fn last_change(&self) -> u64 {
        self.members.values().map(|member| member.changed).fold(self.forgotten, u64::max)
    }

    /// The version through which departed members should be forgotten, if there are too many.
    pub fn forgettable(&self) -> Option<u64> {
        let mut changes = Vec::from_iter(self.members.values().filter(|it| it.has_departed()).map(|it| it.changed));
        changes.sort_unstable();
        (changes.len() > 2 * DEPARTED_KEPT).then(|| changes[changes.len() - DEPARTED_KEPT - 1])
    }

    fn forget(&mut self, through: u64) {
        self.forgotten = through;
        Arc::make_mut(&mut self.members).retain(|_, member| !member.has_departed() || member.changed > through);
    }

    /// What one who has `version` lacks, if anything. A version from a log whose end was given up gets everything, and so
    /// does one that may list a forgotten member as present.
    pub fn since(&self, version: u64) -> Option<Self> {
        let needs_all = !(self.forgotten..=self.version).contains(&version);
        let changed = self.members.iter().filter(|(_, member)| member.changed > version || needs_all);
        (version != self.version).then(|| Self {
            members: Arc::new(changed.map(|(addr, member)| (addr.clone(), member.clone())).collect()),
            ..self.answer(&())
        })
    }

    /// Takes in the result of [`Self::since`].
    pub fn absorb(&mut self, news: Self) {
        // Such news lists every member, and may lack some that this roster has.
        if epoch::of(news.version) > epoch::of(self.version) || !(news.forgotten..=news.version).contains(&self.version)
        {
            self.members = Arc::default();
        }
        Arc::make_mut(&mut self.members).extend(Arc::unwrap_or_clone(news.members));
        (self.version, self.voters) = (news.version, news.voters);
        self.forget(news.forgotten);
    }

    /// Moves a member on, if it stands where it is expected to.
    fn pass(&mut self, node: &Addr, from: Standing, to: Standing) {
        if let Some(member) = Arc::make_mut(&mut self.members).get_mut(node).filter(|member| member.standing == from) {
            (member.standing, member.changed) = (to, self.version + 1);
        }
    }
}

impl Machine for Roster {
    type Command = RootCommand;
    /// Whether it was carried out.
    type Outcome = bool;
    type Query = ();
    type Answer = Self;
    type Former = super::v1::root::Roster;

    fn apply(&mut self, command: RootCommand) -> bool {
        let mut version = self.version + 1;
        match command {
            RootCommand::Liveness { seen_at, nodes, ends_drains } if seen_at == self.version => {
                for (addr, profile) in nodes {
                    let member = Arc::make_mut(&mut self.members).entry(addr).or_default();
                    (member.up, member.changed) = (profile.is_some(), version);
                    if let Some(profile) = profile {
                        if (ends_drains || member.standing == Standing::Left) && profile.boot != member.profile.boot {
                            member.standing = Standing::Serving;
                        }
                        member.profile = profile;
                    }
                }
            }
            RootCommand::Drain { node, least } => {
                let others = self
                    .members
                    .iter()
                    .filter(|(other, member)| **other != node && member.takes_work() && !member.profile.sick);
                let serving = self.members.get(&node).is_some_and(|member| member.standing == Standing::Serving);
                if serving && others.count() < least {
                    return false;
                }
                self.pass(&node, Standing::Serving, Standing::Draining);
            }
            RootCommand::Drained(node) => self.pass(&node, Standing::Draining, Standing::Left),
            RootCommand::Leap { epoch, lost, voters, seen_at, recalled, branch }
                if epoch > epoch::of(self.version) && seen_at.is_none_or(|seen| seen == self.version) =>
            {
                epoch::advance(&mut version, epoch);
                self.branch = branch;
                for (node, member) in Arc::make_mut(&mut self.members) {
                    member.changed = version;
                    if lost.contains(node) {
                        member.standing = Standing::Left;
                    } else if recalled.contains(node) {
                        member.standing = Standing::Serving;
                    }
                }
                let listed = Arc::make_mut(&mut self.voters);
                listed.iter_mut().zip(voters).for_each(|(listed, left)| *listed = left);
            }
            RootCommand::Voters { seen_at, voters } if seen_at == self.version => self.voters = Arc::new(voters),
            RootCommand::ReserveStops { seen_at, runs } if seen_at == self.version => self.stops = Arc::new(runs),
            RootCommand::Stand { seen_at, node, standing, others } if seen_at == self.version => {
                for node in others.into_iter().chain([node]) {
                    let member = Arc::make_mut(&mut self.members).entry(node);
                    member.and_modify(|member| (member.standing, member.changed) = (standing, version));
                }
            }
            RootCommand::Reassign { seen_at, change } if seen_at == self.assignment.version => {
                self.assignment.apply(change, epoch::of(self.version));
                return true;
            }
            RootCommand::Forget { seen_at, through } if seen_at == self.version => self.forget(through),
            RootCommand::Raise(format) if format > self.format => self.format = format,
            RootCommand::Liveness { .. }
            | RootCommand::Raise(_)
            | RootCommand::Forget { .. }
            | RootCommand::Reassign { .. }
            | RootCommand::Voters { .. }
            | RootCommand::Stand { .. }
            | RootCommand::ReserveStops { .. }
            | RootCommand::Leap { .. } => return false,
        }
        self.version = version;
        true
    }

    fn answer(&self, (): &()) -> Self {
        Self { assignment: Assignment::default(), ..self.clone() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn departed_members_are_forgotten_by_copies_of_any_age() {
        let (mut roster, mut copies) = (Roster::founding(&["seed".into()], 1), Vec::new());
        for node in (0..200).map(|node| Addr::from(format!("n{node}"))) {
            for profile in [Some(Profile::default()), None] {
                let (nodes, standing) = (vec![(node.clone(), profile)], Standing::Left);
                roster.apply(RootCommand::Liveness { seen_at: roster.version, nodes, ends_drains: true });
                copies.push(roster.clone());
                roster.apply(RootCommand::Stand {
                    seen_at: roster.version,
                    node: node.clone(),
                    standing,
                    others: Vec::new(),
                });
            }
            if let Some(through) = roster.forgettable() {
                assert!(roster.apply(RootCommand::Forget { seen_at: roster.version, through }));
            }
            assert!(roster.members.len() <= 1 + 2 * DEPARTED_KEPT && roster.members.contains_key(&node));
        }
        for mut copy in copies {
            copy.absorb(roster.since(copy.version).unwrap());
            assert_eq!(copy, roster);
        }
    }
}
