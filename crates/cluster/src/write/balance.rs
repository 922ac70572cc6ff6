//! Evens out the writers' load. Hashing alone leaves the busiest of many at twice the mean, and machines differ too.
//!
//! Every node compares its own load with the mean that heartbeats bring back. One that is well above it asks the ledger
//! to steer one team away, and that team's next node in rank takes over.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tidewrack_engine::Class;
use tokio::time::{Instant, sleep};

use crate::{
    ledger::{TeamCommand, TeamId},
    members::Placement,
    node::Core,
};

const ROUND: Duration = Duration::from_secs(3);
/// Below this load there is room to spare. Sealing, merging and the network add about three times as much again.
const BUSY: u32 = 100;

/// What leading a commit counts as. It is spent on messages, which the CPU pool doesn't see.
const COMMIT_COST: Duration = Duration::from_micros(200);

/// Loads are thousandths of a node's cores that taking writes uses.
#[derive(Default)]
pub struct Balance {
    pub own: AtomicU32,
    pub mean: AtomicU32,
    /// Each team's bytes, of which older ones count less.
    written: Mutex<BTreeMap<TeamId, u64>>,
}

impl Balance {
    pub fn wrote(&self, team: TeamId, bytes: usize) {
        *self.written.lock().entry(team).or_default() += bytes as u64;
    }

    /// Whether this node is busy, and more than `percent` above the mean.
    pub fn is_above_mean(&self, percent: u32) -> bool {
        let (own, mean) = (self.own.load(Ordering::Relaxed), self.mean.load(Ordering::Relaxed));
        own > BUSY && mean > 0 && 100 * own > (100 + percent) * mean
    }

    /// Picks the largest team that this node can lose without falling below the mean.
    fn shed(&self) -> Option<TeamId> {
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
}

impl Core {
    /// How many requests each group that this node leads has ever committed.
    fn commits_led(&self) -> BTreeMap<u32, u64> {
        let commits = |group| Some((group, self.ledgers.leading(group)?.views().map(|(view, _)| view.sequence).sum()));
        (0..self.charter.groups).filter_map(commits).collect()
    }
}

pub async fn balance(core: Arc<Core>) {
    let balance = &core.writing.balance;
    loop {
        let (began, spent, led) = (Instant::now(), core.engine.cpu_spent(Class::Ingest), core.commits_led());
        sleep(ROUND).await;
        let commits: u64 = core.commits_led().iter().filter_map(|(group, now)| now.checked_sub(*led.get(group)?)).sum();
        let leading = COMMIT_COST * commits.min(1 << 20) as u32;
        let share = (core.engine.cpu_spent(Class::Ingest) - spent + leading).div_duration_f64(began.elapsed());
        let latest = (1_000.0 * share / core.config.cores as f64) as u32;
        balance.own.store((2 * balance.own.load(Ordering::Relaxed) + latest) / 3, Ordering::Relaxed);
        if let Some(team) = balance.is_above_mean(20).then(|| balance.shed()).flatten() {
            core.metrics.sheds.inc();
            core.propose(team, TeamCommand::Avoid { writer: Placement::hash(&core.me) }).await.ok();
        }
        balance.written.lock().retain(|_, bytes| {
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
        let balance = Balance { own: 300.into(), mean: 200.into(), ..Balance::default() };
        [(1, 600), (2, 300), (3, 100)].into_iter().for_each(|(team, bytes)| balance.wrote(team, bytes));
        assert!(balance.is_above_mean(20));
        assert_eq!(balance.shed(), Some(2));
        assert!(!balance.is_above_mean(20));
    }
}
