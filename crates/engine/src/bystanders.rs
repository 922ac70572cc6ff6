//! The teams that search beside a flood, and how much it slows them.
//!
//! A late runtime shows that a node is busy, and not that anyone minds. So each team's searches are compared with what
//! they take while the node is calm, and a flood is [made to rest](crate::restraint) only as far as the slow ones ask for it.
//! It is searches that count and not seconds, so a team that seldom searches is spared too.

use std::time::Duration;

use tokio::time::Instant;

use crate::{Map, restraint::MOST_REST};

/// A team that has searched this lately is likely to do so again.
pub(crate) const LATELY: Duration = Duration::from_secs(10);
/// What its searches usually take is kept for so long.
const REMEMBERED: Duration = Duration::from_secs(3_600);
/// About what a search takes that needs no read, for a team that has made none on a calm node.
const FIRST_USUAL: Duration = Duration::from_millis(3);
/// The part by which each search on a calm node moves the usual time. The first few move it further.
const LEAST_PULL: f64 = 0.03;
/// A search asks for a unit of rest for each doubling of its time beyond what is [allowed](Load::allowed), and gives one back
/// for each halving, up to so many.
const MOST_DOUBLINGS: f64 = 1.0;
/// So much is not granted, since a few searches in a row are slow on any node.
const BORNE: f64 = 2.5;

struct Team {
    searched: Instant,
    /// When this node last answered a client of it.
    answered: Option<Instant>,
    /// About the median on a calm node, and of how many.
    usual: (Duration, u32),
    asked: f64,
}

/// It has no clock of its own.
#[derive(Default)]
pub(crate) struct Bystanders {
    teams: Map<u32, Team>,
}

/// What the teams beside a flood need.
#[derive(Clone, Copy, Default)]
pub(crate) struct Need {
    /// The most rest that any of them asks for, for each unit of CPU.
    pub rest: f64,
    /// Whether one has only parts of its searches here, or other reads, so that this node can't tell how it fares.
    pub is_unsure: bool,
}

/// How it stands with a node's busiest teams.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Load {
    Calm,
    /// They dominate the node, and get all that they ask.
    Busy,
    /// They are held back, and many of their writes are refused for it.
    Refused,
    /// They are held back, which costs them only time or searches.
    HeldBack,
}

impl Load {
    /// How many times the usual other teams' searches may take. The promise is twice, and a margin must be worth its cost.
    fn allowed(self) -> f64 {
        match self {
            Load::Calm | Load::Busy => 2.0,
            Load::Refused => 1.6,
            Load::HeldBack => 1.3,
        }
    }
}

impl Bystanders {
    /// Notes a client's search, or a part of one.
    pub fn searched(&mut self, team: u32, now: Instant) {
        let new = Team { searched: now, answered: None, usual: (FIRST_USUAL, 0), asked: 0.0 };
        self.teams.entry(team).or_insert(new).searched = now;
    }

    /// Notes the answer to a client's search, with its whole time and its CPU time unless it waited for the store.
    pub fn answered(&mut self, team: u32, times: Option<(Duration, Duration)>, load: Load, now: Instant) {
        let Some(team) = self.teams.get_mut(&team) else { return };
        team.answered = Some(now);
        let (Some((took, cpu)), (usual, count)) = (times, &mut team.usual) else { return };
        if load != Load::Calm {
            let allowed = cpu.max(*usual).mul_f64(load.allowed());
            let step = took.div_duration_f64(allowed).log2().clamp(-MOST_DOUBLINGS, MOST_DOUBLINGS);
            team.asked = (team.asked + step).clamp(0.0, BORNE + MOST_REST);
        } else {
            *count = count.saturating_add(1);
            let pull = 1.0 + LEAST_PULL.max(1.0 / (f64::from(*count) + 1.0));
            (*usual, team.asked) = (took.clamp(usual.div_f64(pull), usual.mul_f64(pull)), 0.0);
        }
    }

    /// What those of the teams need that have searched lately, if any has.
    pub fn need(&self, is_among: impl Fn(u32) -> bool, now: Instant) -> Option<Need> {
        let need = |team: &Team| Need {
            rest: (team.asked - BORNE).max(0.0),
            is_unsure: team.answered.is_none_or(|at| now - at >= LATELY),
        };
        let both = |a: Need, b: Need| Need { rest: a.rest.max(b.rest), is_unsure: a.is_unsure || b.is_unsure };
        self.recent(is_among, now).map(need).reduce(both)
    }

    /// Whether any of the teams has searched lately.
    pub fn has(&self, is_among: impl Fn(u32) -> bool, now: Instant) -> bool {
        self.recent(is_among, now).next().is_some()
    }

    pub fn forget_the_gone(&mut self, now: Instant) {
        self.teams.retain(|_, team| now - team.searched < REMEMBERED);
    }

    fn recent(&self, is_among: impl Fn(u32) -> bool, now: Instant) -> impl Iterator<Item = &Team> {
        self.teams.iter().filter(move |(id, team)| is_among(**id) && now - team.searched < LATELY).map(|(_, team)| team)
    }
}
