//! Has a group checkpointed to the bucket, and deletes the objects that the stored checkpoint no longer needs.
//!
//! An object is garbage when a committed state neither lists it nor has a job that could still commit it. That stays
//! true in every later state, so a leader that is deposed or slow still deletes only garbage.
//!
//! A deletion of a trace stays pending until the garbage that may hold the trace has been deleted too.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{
    TryStreamExt,
    future::{join_all, ready},
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{Upkeep, deleter::Deleter};
use crate::{
    base::fault::Outcome,
    ledger::{RETIRED_MS, TeamCommand, TeamId, object_maker},
};

const ROUND: Duration = Duration::from_secs(5);
/// Replaced objects stay this long, so that searches under way rarely have to plan again.
const GRACE_MS: u64 = 15_000;
/// Or only this long, if a deletion waits for them: its trace is sent with every search meanwhile.
const PURGING_GRACE_MS: u64 = 2_000;
/// The bucket is swept this long after a job was given up, when its uploads have probably ended; and now and then anyway.
const SWEEP_AFTER: (Duration, Duration) = (Duration::from_secs(20), Duration::from_secs(3_600));

/// Deletions whose traces are left only in garbage: a team's up to a number, with the group's clock when that was seen.
#[derive(Default)]
pub struct Cleared(Mutex<BTreeMap<(TeamId, u64), u64>>);

impl Cleared {
    pub fn add(&self, team: TeamId, through: u64, clock: u64) {
        self.0.lock().insert((team, through), clock);
    }

    pub fn through(&self, team: TeamId) -> u64 {
        self.0.lock().range((team, 0)..=(team, u64::MAX)).next_back().map_or(0, |(&(_, through), _)| through)
    }

    /// Each team's latest whose grace is over, as (number, clock).
    fn due(&self, now: u64) -> BTreeMap<TeamId, (u64, u64)> {
        let cleared = self.0.lock();
        let due = cleared.iter().filter(|&(_, &at)| at + PURGING_GRACE_MS <= now);
        due.map(|(&(team, through), &at)| (team, (through, at))).collect()
    }

    fn forget(&self, team: TeamId, through: u64) {
        self.0.lock().retain(|&(other, number), _| other != team || number > through);
    }
}

/// What a leader remembers from round to round.
struct Collector {
    upkeep: Arc<Upkeep>,
    group: u32,
    /// Objects retired before this reading of the group's clock are deleted.
    collected: u64,
    abandoned: u64,
    sweeps: Vec<Instant>,
    /// Whether the bucket may have garbage that only a sweep can find.
    unswept: bool,
    cleared: Arc<Cleared>,
    /// For teams with deletions: their objects retired before this reading are deleted too.
    purged: BTreeMap<TeamId, u64>,
    deleter: Deleter,
}

pub async fn collect(upkeep: Arc<Upkeep>, group: u32, cleared: Arc<Cleared>) {
    let ((sweeps, purged), deleter) = (Default::default(), Deleter::new(upkeep.clone()));
    let mut collector =
        Collector { upkeep, group, collected: 0, abandoned: u64::MAX, sweeps, unswept: true, cleared, purged, deleter };
    loop {
        sleep(ROUND).await;
        if let Err(fault) = collector.round().await {
            tracing::warn!(group, %fault, "checkpointing or collecting failed, and will be tried again");
        }
    }
}

impl Collector {
    async fn round(&mut self) -> Outcome<()> {
        let Some(ledger) = self.upkeep.ledger.groups.leading(self.group) else { return Ok(()) };
        let now = Instant::now();
        if std::mem::replace(&mut self.abandoned, ledger.abandoned) != ledger.abandoned {
            // The second is for a worker that was only paused, and uploads late.
            self.sweeps.truncate(1);
            self.sweeps.extend([now + SWEEP_AFTER.0, now + 10 * SWEEP_AFTER.0]);
            self.sweeps.sort();
            self.unswept = true;
        }
        self.unswept |= self.collected + RETIRED_MS < ledger.clock;
        self.upkeep.checkpoint(self.group, &ledger).await?;

        let (through, due) = (ledger.clock.saturating_sub(GRACE_MS), self.cleared.due(ledger.clock));
        let mut purged = self.purged.clone();
        purged.extend(due.iter().map(|(&team, &(_, at))| (team, at + 1)));
        let is_before = |(at, id): &(u64, u128), all: u64, teams: &BTreeMap<TeamId, u64>| {
            *at < teams.get(&object_maker(*id).0).map_or(all, |&own| own.max(all))
        };
        let left = ledger.retired.iter().filter(|retired| !is_before(retired, self.collected, &self.purged));
        let (ripe, waiting): (Vec<_>, Vec<_>) = left.partition(|retired| is_before(retired, through, &purged));
        self.deleter.delete(ripe.into_iter().map(|&(_, id)| id).collect()).await;
        purged.retain(|_, own| *own > through);
        (self.collected, self.purged) = (through, purged);

        if self.sweeps.first().is_some_and(|&due| due <= now) || (self.unswept && !due.is_empty()) {
            let waiting: BTreeSet<_> = waiting.into_iter().map(|&(_, id)| id).collect();
            let orphan = |id: &u128| ledger.is_garbage(*id) && !waiting.contains(id);
            if ledger.has_had_teams() {
                let listed = self.upkeep.cx.engine.store().list();
                let orphans = listed.try_filter(|id| ready(orphan(id))).try_collect().await?;
                self.deleter.delete(orphans).await;
            }
            self.sweeps.retain(|&due| due > now);
            self.sweeps.extend(self.sweeps.is_empty().then_some(now + SWEEP_AFTER.1));
            self.unswept = false;
        }
        let finish = async |(team, (through, _))| {
            if !self.deleter.is_behind(team) {
                self.upkeep.ledger.tend(team, TeamCommand::Purged { through }).await?;
                self.cleared.forget(team, through);
            }
            Ok(())
        };
        join_all(due.into_iter().map(finish)).await.into_iter().collect()
    }
}
