//! What keeps a group's deleted or expired spans in the bucket, for the status report.

use std::collections::BTreeMap;

use parking_lot::Mutex;

use crate::ledger::{Ledger, TeamId};

/// Which of a leader's duties has met it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Duty {
    Purge,
    Merges,
}

/// For each duty and team, a segment that it can't get rid of.
#[derive(Default)]
pub struct Obstacles(Mutex<BTreeMap<(Duty, TeamId), u128>>);

impl Obstacles {
    pub fn set(&self, duty: Duty, team: TeamId, segment: Option<u128>) {
        match segment {
            Some(id) => self.0.lock().insert((duty, team), id),
            None => self.0.lock().remove(&(duty, team)),
        };
    }

    pub fn first(&self, ledger: &Ledger) -> Option<String> {
        self.0.lock().retain(|_, id| !ledger.is_garbage(*id));
        self.0.lock().values().next().map(|id| format!("segment {id:032x} can't be read or rewritten"))
    }
}
