//! Gets replaced and deleted spans out of the way: first out of searches, as dead rows, and then out of the bucket.

mod allowance;
mod burial;
mod found;
mod reads;
mod repair;
mod stuck;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use tidewrack_engine::{Class, Work};
use tokio::time::{Instant, MissedTickBehavior, interval};

pub use self::found::forgo_copies;
use self::{allowance::Allowance, burial::can_forget, stuck::Stuck};
use super::{
    Upkeep,
    collector::{Clearance, Cleared},
    obstacles::{Duty, Obstacles},
    suspects::Step,
};
use crate::{
    base::fault::Outcome,
    ledger::{Inputs, MAX_PURGING, Sealed, TeamId, View, epoch},
};

const ROUND: Duration = Duration::from_secs(2);
const REWRITES_PER_ROUND: usize = 32;

/// What a leader remembers of one team.
struct Team {
    burial: burial::Progress,
    allowance: Allowance,
    stuck: Stuck,
    /// When its lost and found may next be looked after.
    found_due: Instant,
    /// For some counts of its deletions, a job's number from which on no job has written their traces.
    clean_from: BTreeMap<u64, u64>,
    /// A segment that fails, and that a deletion waits for.
    obstacle: Option<u128>,
}

/// Each team takes its turns by itself, so that one whose reads hang delays no other.
pub async fn purge(upkeep: Arc<Upkeep>, group: u32, cleared: Arc<Cleared>, obstacles: Arc<Obstacles>) {
    // A team is `None` during its turn.
    let (mut teams, mut turns) = (BTreeMap::<TeamId, Option<Team>>::new(), FuturesUnordered::new());
    let turn = async |view: View, mut team: Team| {
        if let Err(fault) = upkeep.take_turn(&view, &mut team, &cleared).await {
            tracing::warn!(team = view.team, %fault, "purging or repairing failed, and will be tried again");
        }
        obstacles.set(Duty::Purge, view.team, team.obstacle.filter(|_| !view.purging.is_empty()));
        (view.team, team)
    };
    let mut rounds = interval(ROUND);
    rounds.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            biased;
            _ = rounds.tick() => for view in upkeep.ledger.led_views(group) {
                if view.settings.deleted {
                    teams.remove(&view.team);
                } else if let Some(team) = teams.entry(view.team).or_insert_with(|| Some(Team::new(&view))).take() {
                    turns.push(turn(view, team));
                }
            },
            Some((id, team)) = turns.next() => drop(teams.insert(id, Some(team))),
        }
    }
}

impl Team {
    fn new(view: &View) -> Team {
        let now = Instant::now();
        Team {
            burial: Default::default(),
            allowance: Allowance::new(now),
            stuck: Stuck::new(view),
            found_due: now,
            clean_from: BTreeMap::new(),
            obstacle: None,
        }
    }

    /// A job drops the traces that were deleted before it began. Only format 4's strays are moved as they are.
    fn note_deletions(&mut self, view: &View) {
        self.clean_from.retain(|_, job| epoch::of(*job) == view.epoch());
        if view.settings.awaits_strays() {
            self.clean_from.clear();
        } else {
            self.clean_from.entry(view.deletions).or_insert(view.next_id);
        }
    }
}

impl Upkeep {
    /// `led` only says whether there is anything to do, since this node may have lost the lead unawares.
    async fn take_turn(&self, led: &View, team: &mut Team, cleared: &Cleared) -> Outcome<()> {
        let may_decide =
            !led.settings.undecided.is_empty() && !led.layout.segments.values().any(|sealed| sealed.damaged);
        if !led.settings.lost.is_empty() || may_decide {
            return self.repair(led.team).await;
        }
        self.look_after_found(led, &mut team.found_due).await;
        team.stuck.update(led);
        // An operator may have put an object back. If so its segment can be rewritten, and the new one is not damaged.
        for sealed in led.layout.segments.values().filter(|sealed| sealed.damaged) {
            if !team.stuck.is_resting(sealed.id()) {
                self.rewrite(led, sealed, team).await.ok();
            }
        }
        let (work, latest) = (self.cx.engine.work(led.team, Class::Upkeep), async || self.views.latest(led.team).await);
        let mut outcome = Ok(());
        if !led.purging.is_empty() {
            outcome = self.bury_deletions(&latest().await?.view, &mut team.burial, &team.stuck, &work).await;
            let view = latest().await?.view;
            team.burial.keep_to(&view);
            team.note_deletions(&view);
            self.remove_deleted(&view, team).await;
            self.clear(&view, team, cleared, &work).await;
        }
        if led.fresh.marks.len() > 0 || led.layout.segments.values().any(|sealed| can_forget(led, sealed)) {
            self.bury_marks(&latest().await?.view, &mut team.burial, &team.stuck.reads, &work).await?;
        }
        outcome
    }

    /// Rewrites the segments that hold deleted traces, those of the oldest deletions first. A rewrite drops all that were deleted
    /// before it, so the longer a segment waits the fewer it needs. Those that have failed come last, and only a first try is charged.
    async fn remove_deleted(&self, view: &View, team: &mut Team) {
        let segments = || view.layout.segments.values();
        let (busy, unread) = (view.busy(), team.burial.suspects.due(Step::Rewrite, view.deletions));
        let may_hold = |sealed: &&Arc<Sealed>| sealed.segment.dead.has_deleted() || unread.contains_key(&sealed.id());
        let mut holders = Vec::from_iter(segments().filter(may_hold));
        holders.retain(|sealed| !busy.contains(&sealed.id()) && !sealed.damaged && !team.stuck.is_resting(sealed.id()));
        holders.sort_by_key(|sealed| (team.stuck.has(sealed.id()), sealed.purged_through));
        team.allowance.earn(Instant::now(), segments().map(|sealed| sealed.segment.object.len).sum());
        // Waiting must not have further deletions refused.
        let is_urgent = view.purging.len() > MAX_PURGING / 2;
        for sealed in holders.into_iter().take(REWRITES_PER_ROUND) {
            if team.stuck.has_failed(sealed.id()) {
                self.rewrite(view, sealed, team).await.ok();
            } else if (is_urgent || team.allowance.has_any()) && self.rewrite(view, sealed, team).await.is_ok() {
                team.allowance.spend(sealed.segment.object.len);
            }
        }
    }

    /// Hands the deletions whose traces are in no extent or segment to the collector. They go in order, except that a segment
    /// that is stuck keeps back only those that it may hold.
    async fn clear(&self, view: &View, team: &mut Team, cleared: &Cleared, work: &Work) {
        let (buried, suspects) = (view.settings.buried_through, &team.burial.suspects);
        let clean_through = |sealed: &Sealed| match sealed.segment.dead.has_deleted() {
            true => sealed.purged_through,
            false => sealed.purged_through.max(buried).max(suspects.clean_through(sealed.id())),
        };
        let (stuck, others): (Vec<_>, Vec<_>) =
            view.layout.segments.values().partition(|sealed| team.stuck.has(sealed.id()));
        let found = view.found.values().map(|found| found.purged_through);
        let sealed = view
            .fresh
            .extents
            .values()
            .map(|extent| extent.deletions)
            .chain(found)
            .fold(view.strays_purged_through(), u64::min);
        let through = others.into_iter().map(|sealed| clean_through(sealed)).fold(sealed, u64::min);
        let mut except = BTreeSet::new();
        team.obstacle = None;
        for sealed in stuck {
            let held = team.stuck.held_by(view, sealed.id(), (clean_through(sealed), through), work).await;
            if !held.is_empty() && team.stuck.has_failed(sealed.id()) {
                team.obstacle = Some(sealed.id());
            }
            except.extend(held);
        }
        team.clean_from = team.clean_from.split_off(&through);
        let clean_from = team.clean_from.values().next().copied().unwrap_or(u64::MAX);
        let last = cleared.last(view.team);
        let is_new = |(trace, &number): (_, &u64)| {
            let is_known = |last: &Clearance| number <= last.through && last.except.binary_search(trace).is_err();
            number <= through && !except.contains(trace) && !last.as_ref().is_some_and(is_known)
        };
        if view.purging.iter().any(is_new)
            && let Some(ledger) = self.ledger.groups.leading(self.ledger.group_of(view.team))
        {
            cleared.add(
                view.team,
                Clearance { through, except: except.into_iter().collect(), clean_from, at: ledger.clock },
            );
        }
    }

    async fn rewrite(&self, view: &View, sealed: &Sealed, team: &mut Team) -> Outcome<()> {
        self.assign_merge(view, Inputs::Segments(vec![sealed.id()])).await?;
        team.stuck.tried(sealed);
        Ok(())
    }
}
