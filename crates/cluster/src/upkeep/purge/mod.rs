//! Gets replaced and deleted spans out of the way: first out of searches, as dead rows, and then out of the bucket.

mod allowance;
mod burial;
mod repair;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use tidewrack_engine::Class;
use tokio::time::{Instant, MissedTickBehavior, interval};

use self::{allowance::Allowance, burial::can_forget};
use super::{Upkeep, collector::Cleared, suspects::Step};
use crate::{
    base::fault::Outcome,
    ledger::{Inputs, MAX_PURGING, Sealed, TeamId, View},
};

const ROUND: Duration = Duration::from_secs(2);
/// A try that fails has read much of the object, and has the bucket swept.
const RETRY_DAMAGED: Duration = Duration::from_secs(300);
const REWRITES_PER_ROUND: usize = 32;

/// What a leader remembers of one team.
struct Team {
    burial: burial::Progress,
    allowance: Allowance,
    retried: Instant,
}

/// Each team takes its turns by itself, so that one whose reads hang delays no other.
pub async fn purge(upkeep: Arc<Upkeep>, group: u32, cleared: Arc<Cleared>) {
    // A team is `None` during its turn.
    let (mut teams, mut turns) = (BTreeMap::<TeamId, Option<Team>>::new(), FuturesUnordered::new());
    let turn = async |view: View, mut team: Team| {
        if let Err(fault) = upkeep.take_turn(&view, &mut team, &cleared).await {
            tracing::warn!(team = view.team, %fault, "purging or repairing failed, and will be tried again");
        }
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
                } else if let Some(team) = teams.entry(view.team).or_insert_with(|| Some(Team::new())).take() {
                    turns.push(turn(view, team));
                }
            },
            Some((id, team)) = turns.next() => drop(teams.insert(id, Some(team))),
        }
    }
}

impl Team {
    fn new() -> Team {
        Team { burial: Default::default(), allowance: Allowance::new(Instant::now()), retried: Instant::now() }
    }
}

impl Upkeep {
    /// `led` only says whether there is anything to do, since this node may have lost the lead unawares.
    async fn take_turn(&self, led: &View, team: &mut Team, cleared: &Cleared) -> Outcome<()> {
        let may_decide = !led.settings.undecided.is_empty() && !led.segments.values().any(|sealed| sealed.damaged);
        if !led.settings.lost.is_empty() || may_decide {
            return self.repair(led.team).await;
        }
        if team.retried.elapsed() > RETRY_DAMAGED {
            // An operator may have put an object back. If so its segment can be rewritten, and the new one is not damaged.
            for sealed in led.segments.values().filter(|sealed| sealed.damaged) {
                self.rewrite(led, sealed).await.ok();
            }
            team.retried = Instant::now();
        }
        let (work, latest) = (self.cx.engine.work(led.team, Class::Upkeep), async || self.views.latest(led.team).await);
        let mut outcome = Ok(());
        if !led.purging.is_empty() {
            outcome = self.bury_deletions(&latest().await?.view, &mut team.burial, &work).await;
            self.remove_deleted(&latest().await?.view, team, cleared).await;
        }
        if led.marks.len() > 0 || led.segments.values().any(|sealed| can_forget(led, sealed)) {
            self.bury_marks(&latest().await?.view, &mut team.burial, &work).await?;
        }
        outcome
    }

    /// Rewrites the segments that hold deleted traces, those of the oldest deletions first. A rewrite drops all that were deleted
    /// before it, so the longer a segment waits the fewer it needs. A deletion that is buried and in no segment any more is cleared, and
    /// the collector finishes it.
    async fn remove_deleted(&self, view: &View, team: &mut Team, cleared: &Cleared) {
        let segments = || view.segments.values();
        let holders = segments().filter(|sealed| sealed.segment.dead.has_deleted());
        let through = holders.map(|sealed| sealed.purged_through).fold(view.settings.buried_through, u64::min);
        let before = cleared.through(view.team);
        if view.purging.values().any(|&number| before < number && number <= through)
            && let Some(ledger) = self.ledger.groups.leading(self.ledger.group_of(view.team))
        {
            cleared.add(view.team, through, ledger.clock);
        }

        let (busy, unread) = (view.busy(), team.burial.suspects.due(Step::Rewrite, view.deletions));
        let may_hold = |sealed: &&Arc<Sealed>| sealed.segment.dead.has_deleted() || unread.contains_key(&sealed.id());
        let mut holders = Vec::from_iter(segments().filter(may_hold));
        holders.retain(|sealed| !busy.contains(&sealed.id()) && !sealed.damaged);
        holders.sort_by_key(|sealed| sealed.purged_through);
        team.allowance.earn(Instant::now(), segments().map(|sealed| sealed.segment.object.len).sum());
        // Waiting must not have further deletions refused.
        let is_urgent = view.purging.len() > MAX_PURGING / 2;
        for sealed in holders.into_iter().take(REWRITES_PER_ROUND) {
            if (is_urgent || team.allowance.has_any()) && self.rewrite(view, sealed).await.is_ok() {
                team.allowance.spend(sealed.segment.object.len);
            }
        }
    }

    async fn rewrite(&self, view: &View, sealed: &Sealed) -> Outcome<()> {
        self.assign_merge(view, Inputs::Segments(vec![sealed.id()])).await
    }
}
