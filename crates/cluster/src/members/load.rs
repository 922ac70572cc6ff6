//! How busy this node is with writes, beside the mean that heartbeats bring back.

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicU32, Ordering},
};

use parking_lot::Mutex;

use crate::ledger::TeamId;

/// Below this load there is room to spare. Sealing, merging and the network add about three times as much again.
const BUSY: u32 = 100;

/// Loads are thousandths of a node's cores that taking writes uses.
#[derive(Default)]
pub struct Load {
    pub own: AtomicU32,
    pub mean: AtomicU32,
    /// Each team's bytes, of which older ones count less.
    written: Mutex<BTreeMap<TeamId, u64>>,
}

impl Load {
    pub fn wrote(&self, team: TeamId, bytes: usize) {
        *self.written.lock().entry(team).or_default() += bytes as u64;
    }

    /// Whether this node is busy, and more than `percent` above the mean.
    pub fn is_above_mean(&self, percent: u32) -> bool {
        let (own, mean) = (self.own.load(Ordering::Relaxed), self.mean.load(Ordering::Relaxed));
        own > BUSY && mean > 0 && 100 * own > (100 + percent) * mean
    }

    /// Picks the largest team that this node can lose without falling below the mean.
    pub fn shed(&self) -> Option<TeamId> {
        let (own, mean) = (self.own.load(Ordering::Relaxed), self.mean.load(Ordering::Relaxed));
        let mut written = self.written.lock();
        let total: u64 = written.values().sum();
        let excess = total * u64::from(own.saturating_sub(mean)) / u64::from(own.max(1));
        let fitting = written.iter().filter(|&(_, &bytes)| bytes <= excess + excess / 4 && bytes > total / 50);
        let (&team, &bytes) = fitting.max_by_key(|&(_, &bytes)| bytes)?;
        written.remove(&team);
        self.own.store(own - (u64::from(own) * bytes / total) as u32, Ordering::Relaxed);
        Some(team)
    }

    /// Makes what was written so far count for less.
    pub fn decay(&self) {
        self.written.lock().retain(|_, bytes| {
            *bytes = *bytes * 2 / 3;
            *bytes > 0
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_writer_sheds_the_largest_team_that_leaves_it_near_the_mean() {
        let load = Load { own: 300.into(), mean: 200.into(), ..Load::default() };
        [(1, 600), (2, 300), (3, 100)].into_iter().for_each(|(team, bytes)| load.wrote(team, bytes));
        assert!(load.is_above_mean(20));
        assert_eq!(load.shed(), Some(2));
        assert!(!load.is_above_mean(20));
    }
}
