//! Evens out the writers' load. Hashing alone leaves the busiest of many at twice the mean, and machines differ too.
//!
//! Every node compares its own load with the mean that heartbeats bring back. One that is well above it asks the ledger
//! to steer one team away, and that team's next node in rank takes over.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use tidewrack_engine::Class;
use tokio::time::{Instant, sleep};

use super::Writing;
use crate::{ledger::TeamCommand, members::Placement};

const ROUND: Duration = Duration::from_secs(3);

/// What leading a commit counts as. It is spent on messages, which the CPU pool doesn't see.
const COMMIT_COST: Duration = Duration::from_micros(200);

impl Writing {
    /// How many requests each group that this node leads has ever committed.
    fn commits_led(&self) -> BTreeMap<u32, u64> {
        let commits =
            |group| Some((group, self.ledger.groups.leading(group)?.views().map(|(view, _)| view.sequence).sum()));
        (0..self.ledger.group_count).filter_map(commits).collect()
    }
}

pub async fn balance(writing: Arc<Writing>) {
    let load = &writing.members.load;
    loop {
        let (began, spent, led) = (Instant::now(), writing.cx.engine.cpu_spent(Class::Ingest), writing.commits_led());
        sleep(ROUND).await;
        let commits: u64 =
            writing.commits_led().iter().filter_map(|(group, now)| now.checked_sub(*led.get(group)?)).sum();
        let leading = COMMIT_COST * commits.min(1 << 20) as u32;
        let share = (writing.cx.engine.cpu_spent(Class::Ingest) - spent + leading).div_duration_f64(began.elapsed());
        let latest = (1_000.0 * share / writing.cx.config.cores as f64) as u32;
        load.own.store((2 * load.own.load(Ordering::Relaxed) + latest) / 3, Ordering::Relaxed);
        if let Some(team) = load.is_above_mean(20).then(|| load.shed()).flatten() {
            writing.cx.metrics.sheds.inc();
            writing.ledger.propose(team, TeamCommand::Avoid { writer: Placement::hash(&writing.cx.me) }).await.ok();
        }
        load.decay();
    }
}
