//! The root group's state and commands, as they were stored and applied.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewrack_mesh::{Addr, raft::Former};

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Profile {
    pub url: String,
    pub zone: String,
    pub roles: [bool; 4],
    pub cores: usize,
    pub boot: u64,
    pub resting: bool,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub enum Standing {
    #[default]
    Serving,
    Draining,
    Left,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Member {
    pub profile: Profile,
    pub up: bool,
    pub standing: Standing,
    pub changed: u64,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Roster {
    pub version: u64,
    pub members: BTreeMap<Addr, Member>,
    pub voters: Vec<Vec<Addr>>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Command {
    Liveness { seen_at: u64, nodes: Vec<(Addr, Option<Profile>)> },
    Standing(Addr, Standing),
    Voters { seen_at: u64, voters: Vec<Vec<Addr>> },
}

impl Former<crate::ledger::root::Roster> for Roster {
    type Command = Command;

    fn replay(&mut self, command: Command) {
        let changed = self.version + 1;
        match command {
            Command::Liveness { seen_at, .. } | Command::Voters { seen_at, .. } if seen_at != self.version => return,
            Command::Liveness { nodes, .. } => {
                for (addr, said) in nodes {
                    let Member { profile, mut standing, .. } = self.members.remove(&addr).unwrap_or_default();
                    let (boot, up, profile) = (profile.boot, said.is_some(), said.unwrap_or(profile));
                    if standing == Standing::Left && profile.boot != boot {
                        standing = Standing::Serving;
                    }
                    self.members.insert(addr, Member { profile, up, standing, changed });
                }
            }
            Command::Standing(addr, standing) => {
                self.members.entry(addr).and_modify(|member| (member.standing, member.changed) = (standing, changed));
            }
            Command::Voters { voters, .. } => self.voters = voters,
        }
        self.version = changed;
    }

    fn convert(&self) -> crate::ledger::root::Roster {
        self.into()
    }
}
