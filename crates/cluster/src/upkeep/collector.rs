//! Has a group checkpointed to the bucket, and deletes the objects that the stored checkpoint no longer needs.
//!
//! An object is garbage when a committed state neither lists it nor has a job that could still commit it. That stays
//! true in every later state, so a leader that is deposed or slow still deletes only garbage. But it keeps what could
//! [stand in](super::successors) for a missing object.
//!
//! A deletion of a trace stays pending until the garbage that may hold the trace has been deleted too. That includes what
//! [`sweeps`] find, what a late upload has brought back, and the old versions that a bucket with versioning keeps.

mod sweeps;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use parking_lot::Mutex;
use tidewrack_spans::TraceId;
use tokio::time::sleep;

use self::sweeps::Sweeps;
use super::{
    Upkeep,
    deleter::{Deleter, Garbage},
    obstacles::Obstacles,
};
use crate::{
    Error,
    base::fault::{Fault, Outcome},
    ledger::{Ledger, RETIRED_MS, TeamCommand, TeamId, object_maker},
};

const ROUND: Duration = Duration::from_secs(5);
/// Replaced objects stay this long, so that searches under way rarely have to plan again.
const GRACE_MS: u64 = 15_000;
/// Or only this long, if a deletion waits for them: its trace is sent with every search meanwhile.
const PURGING_GRACE_MS: u64 = 2_000;
/// A deletion waits for a look at the bucket this long after an upload's outcome was left open. Later looks follow.
const SETTLED_AFTER: Duration = Duration::from_secs(20);
/// How often garbage that a late upload may bring back is deleted again.
const DELETE_AGAIN_MS: u64 = 15_000;

/// A team's deletions whose traces are left only in garbage.
#[derive(Clone)]
pub struct Clearance {
    pub through: u64,
    /// The traces that a segment may still hold, sorted.
    pub except: Arc<[TraceId]>,
    /// No job from this number on has written any of the traces.
    pub clean_from: u64,
    /// The group's clock when that was seen.
    pub at: u64,
}

/// Each team's clearances that the ledger has yet to hear of, oldest first.
#[derive(Default)]
pub struct Cleared(Mutex<BTreeMap<TeamId, Vec<Clearance>>>);

impl Cleared {
    pub fn add(&self, team: TeamId, clearance: Clearance) {
        self.0.lock().entry(team).or_default().push(clearance);
    }

    pub fn last(&self, team: TeamId) -> Option<Clearance> {
        self.0.lock().get(&team)?.last().cloned()
    }

    /// Each team's latest whose grace is over, and which passes a test.
    fn due(&self, now: u64, passes: impl Fn(TeamId, &Clearance) -> bool) -> BTreeMap<TeamId, Clearance> {
        let latest = |(&team, all): (&TeamId, &Vec<Clearance>)| {
            Some((team, all.iter().rfind(|it| it.at + PURGING_GRACE_MS <= now && passes(team, it))?.clone()))
        };
        self.0.lock().iter().filter_map(latest).collect()
    }

    fn forget(&self, team: TeamId, through_clock: u64) {
        let mut cleared = self.0.lock();
        cleared.entry(team).or_default().retain(|it| it.at > through_clock);
        cleared.retain(|_, all| !all.is_empty());
    }
}

/// What a leader remembers from round to round.
struct Collector {
    upkeep: Arc<Upkeep>,
    group: u32,
    /// Objects retired before this reading of the group's clock are deleted.
    collected: u64,
    /// The reading at which those that may return were last deleted again.
    deleted_again: u64,
    sweeps: Sweeps,
    cleared: Arc<Cleared>,
    /// For teams with deletions: their objects retired before this reading are deleted too.
    purged: BTreeMap<TeamId, u64>,
    deleter: Deleter,
    obstacles: Arc<Obstacles>,
}

pub async fn collect(upkeep: Arc<Upkeep>, group: u32, cleared: Arc<Cleared>, obstacles: Arc<Obstacles>) {
    let ((sweeps, purged), deleter) = (Default::default(), Deleter::new(upkeep.clone()));
    let mut collector =
        Collector { upkeep, group, collected: 0, deleted_again: 0, sweeps, cleared, purged, deleter, obstacles };
    loop {
        sleep(ROUND).await;
        if let Err(fault) = collector.round().await {
            tracing::warn!(group, %fault, "checkpointing or collecting failed, and will be tried again");
            collector.upkeep.bucket.failed_collections.inc();
        }
    }
}

impl Drop for Collector {
    fn drop(&mut self) {
        self.upkeep.bucket.unerased.lock().remove(&self.group);
    }
}

impl Collector {
    /// Tells the operator what keeps spans in the bucket. What the bucket has refused, a sweep asks for again.
    fn report_unerased(&mut self, ledger: &Ledger) {
        let refusal = self.sweeps.refusal.clone().or_else(|| self.deleter.refusal());
        if refusal.is_some() {
            self.sweeps.plan_retry();
        }
        self.report(refusal.or_else(|| self.deleter.failure()).or_else(|| self.obstacles.first(ledger)));
    }

    fn report(&self, cause: Option<String>) {
        let mut unerased = self.upkeep.bucket.unerased.lock();
        let before = unerased.remove(&self.group);
        if let Some(cause) = cause {
            if before.as_ref() != Some(&cause) {
                tracing::warn!(self.group, cause, "deleted or expired spans may stay in the bucket");
            }
            unerased.insert(self.group, cause);
        }
    }

    async fn round(&mut self) -> Outcome<()> {
        let Some(ledger) = self.upkeep.ledger.groups.leading(self.group) else { return Ok(()) };
        let may_delete = ledger.retired.back().is_some_and(|&(at, _)| at >= self.collected) || self.sweeps.is_running();
        let checkpointed = self.upkeep.checkpoint(self.group, &ledger, may_delete).await;
        if let Err(Fault::Final(Error::Damaged(cause))) = &checkpointed {
            self.report(Some(cause.clone()));
        }
        checkpointed?;
        self.deleter.note(&ledger);
        self.sweeps.plan(&ledger, self.collected + RETIRED_MS < ledger.clock);

        let (through, due) = (ledger.clock.saturating_sub(GRACE_MS), self.cleared.due(ledger.clock, |_, _| true));
        let mut purged = self.purged.clone();
        purged.extend(due.iter().map(|(&team, clearance)| (team, clearance.at + 1)));
        let is_before = |(at, id): &(u64, u128), all: u64, teams: &BTreeMap<TeamId, u64>| {
            *at < teams.get(&object_maker(*id).0).map_or(all, |&own| own.max(all))
        };
        let left = ledger.retired.iter().filter(|retired| !is_before(retired, self.collected, &self.purged));
        let (ripe, waiting): (Vec<_>, Vec<_>) = left.partition(|retired| is_before(retired, through, &purged));
        let waiting: BTreeSet<_> = waiting.into_iter().map(|&(_, id)| id).collect();

        let may_return = ledger.may_return.iter().filter(|(_, id)| ledger.is_garbage(*id) && !waiting.contains(id));
        let may_return = Vec::from_iter(may_return.map(|&(at, id)| (object_maker(id).0, at, id)));
        let is_time = self.deleted_again + DELETE_AGAIN_MS <= ledger.clock;
        let again =
            may_return.iter().filter(|(team, ..)| is_time || due.contains_key(team)).map(|&(_, at, id)| (id, at));
        let objects = BTreeMap::from_iter(again.chain(ripe.into_iter().map(|&(at, id)| (id, at))));
        let found = self.sweeps.take_found(&self.deleter);
        self.deleter.delete(objects.into_iter().map(|(id, at)| Garbage::Object(id, at)).chain(found).collect()).await;
        self.report_unerased(&ledger);
        purged.retain(|_, own| *own > through);
        (self.collected, self.purged) = (through, purged);
        if is_time {
            self.deleted_again = ledger.clock;
        }

        let behind = self.deleter.oldest_jobs();
        let is_settled = |team, &Clearance { through, at: cleared_at, clean_from, .. }: &Clearance| {
            let is_open = |at: u64| at <= cleared_at && ledger.clock < at + SETTLED_AFTER.as_millis() as u64;
            due.get(&team).is_some_and(|collected| cleared_at <= collected.at)
                && self.sweeps.have_covered(cleared_at)
                && !ledger.keeps_deleted(team, through)
                && behind.get(&team).is_none_or(|&job| job >= clean_from)
                && !may_return.iter().any(|&(other, at, _)| other == team && is_open(at))
        };
        let done = self.cleared.due(ledger.clock, is_settled);
        self.sweeps.begin(&self.upkeep, ledger, waiting);
        let finish = async |(team, Clearance { through, except, at, .. })| {
            self.upkeep.ledger.tend(team, TeamCommand::Purged { through, except: except.to_vec() }).await?;
            self.cleared.forget(team, at);
            Ok(())
        };
        join_all(done.into_iter().map(finish)).await.into_iter().collect()
    }
}
