//! Gets deleted traces out of storage, tries damaged segments again, and repairs a team whose operator gave up some
//! of its extents.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, stream};
use tidewrack_engine::{Class, Work};
use tidewrack_index::Mark;
use tidewrack_spans::{SpanKey, TraceId};
use tokio::time::{Instant, sleep};

use super::{
    Upkeep,
    collector::Cleared,
    suspects::{Step, Suspects},
};
use crate::{
    base::{
        fault::{Fault, Outcome},
        objects::{USUAL_MEMORY, metered},
    },
    duplicates::sealed_copies,
    ledger::{Inputs, TeamCommand, TeamId, View},
    worker::Assign,
};

const ROUND: Duration = Duration::from_secs(2);
/// A try that fails has read much of the object, and has the bucket swept.
const RETRY_DAMAGED: Duration = Duration::from_secs(300);
const REWRITES_PER_ROUND: usize = 32;
/// How many segments are asked in one round, so that other teams get their turn, and how many of them at once.
const CONFIRMATIONS: (usize, usize) = (256, 16);
/// Asking a segment about any number of traces costs about as much as looking so many up in a directory.
const LOOK_UPS_PER_SEGMENT: usize = 32;
const MARKS_PER_RECORD: usize = 4_096;

/// How far a team's deletions have got.
#[derive(Default)]
struct Progress {
    /// It stays put until the deletions up to it are cleared. Otherwise new ones could keep any from ever finishing.
    goal: u64,
    suspects: Suspects,
}

/// The traces of the deletions after `since` and up to `through`, sorted.
fn deleted(view: &View, since: u64, through: u64) -> Arc<[TraceId]> {
    view.purging.iter().filter(|&(_, &number)| since < number && number <= through).map(|(&trace, _)| trace).collect()
}

pub async fn purge(upkeep: Arc<Upkeep>, group: u32, cleared: Arc<Cleared>) {
    let (mut progress, mut retried) = (BTreeMap::new(), Instant::now());
    loop {
        if retried.elapsed() > RETRY_DAMAGED {
            for view in upkeep.ledger.led_views(group) {
                upkeep.retry_damaged(&view).await;
            }
            retried = Instant::now();
        }
        for view in upkeep.ledger.led_views(group) {
            let outcome = match (view.settings.lost.is_empty(), view.purging.is_empty()) {
                (false, _) => upkeep.repair(view.team).await,
                (true, false) => upkeep.purge(view.team, progress.entry(view.team).or_default(), &cleared).await,
                (true, true) => {
                    progress.remove(&view.team);
                    Ok(())
                }
            };
            if let Err(fault) = outcome {
                tracing::warn!(team = view.team, %fault, "purging or repairing failed, and will be tried again");
            }
        }
        sleep(ROUND).await;
    }
}

impl Upkeep {
    /// An operator may have put an object back. If so its segment can be rewritten, and the new one is not damaged.
    async fn retry_damaged(&self, view: &View) {
        for sealed in view.segments.values().filter(|sealed| sealed.damaged && view.settings.lost.is_empty()) {
            self.assign_merge(Assign::merge(view, Inputs::Segments(vec![sealed.id()]))).await.ok();
        }
    }

    /// A deletion is cleared when, in one view, no extent is older than it and no segment may hold its trace. Every later
    /// segment is made of those, or of extents in which the ledger marked the trace's spans as never saved. The
    /// collector then finishes it.
    async fn purge(&self, team: TeamId, progress: &mut Progress, cleared: &Cleared) -> Outcome<()> {
        let Progress { goal, suspects } = progress;
        let before = cleared.through(team);
        let view = self.views.latest(team).await?.view;
        let reachable = view.extents.values().map(|extent| extent.deletions).min().unwrap_or(view.deletions);
        // A damaged segment may hold up the goal for good, and the other segments must not wait for it.
        let damaged = view.segments.values().any(|sealed| sealed.damaged);
        if damaged || view.purging.values().all(|number| *number <= before || number > goal) {
            *goal = reachable;
        }
        let through = reachable.min(*goal);
        if deleted(&view, before, through).is_empty() {
            return Ok(());
        }
        suspects.update(view.segments.values().map(|sealed| (sealed.id(), sealed.purged_through)));
        let work = self.cx.engine.work(team, Class::Upkeep);
        filter(&view, suspects, through, &work).await?;
        let confirmed = confirm(&view, suspects, through, &work).await;
        if suspects.are_clean(through)
            && let Some(ledger) = self.ledger.groups.leading(self.ledger.group_of(team))
        {
            cleared.add(team, through, ledger.clock);
        }
        let (busy, holders) = (view.busy(), suspects.due(Step::Rewrite, through));
        let free = holders.into_keys().filter(|id| !busy.contains(id) && !view.segments[id].damaged);
        for id in free.take(REWRITES_PER_ROUND).collect::<Vec<_>>() {
            self.assign_merge(Assign::merge(&view, Inputs::Segments(vec![id]))).await.ok();
        }
        confirmed
    }

    /// Once all that is left is sealed, brings back each copy whose replacement was lost.
    async fn repair(&self, team: TeamId) -> Outcome<()> {
        let view = self.views.latest(team).await?.view;
        if view.sealed_through() < view.sequence || view.settings.lost.is_empty() {
            return Ok(());
        }
        let lost = &view.settings.lost;
        let marks = view.marks.iter().map(|(&(key, saved), &replaced)| Mark { key, saved, replaced });
        let doubtful: Vec<_> =
            marks.filter(|mark| lost.contains(&mark.saved) || lost.contains(&mark.replaced)).collect();
        let keys: BTreeSet<SpanKey> = doubtful.iter().map(|mark| mark.key).collect();
        let (work, mut newest) = (self.cx.engine.work(team, Class::Upkeep), BTreeMap::<SpanKey, u64>::new());
        for sealed in view.segments.values() {
            let starts = sealed.segment.first_start..=sealed.segment.last_start;
            let covered: Vec<_> = keys.iter().copied().filter(|key| starts.contains(&key.start)).collect();
            for keys in covered.chunks(MARKS_PER_RECORD) {
                let copies = keys.iter().zip(sealed_copies(sealed, keys.to_vec(), &work).await?);
                for (&key, saved) in copies.filter_map(|(key, copy)| Some((key, copy?.saved))) {
                    newest.entry(key).and_modify(|newest| *newest = saved.max(*newest)).or_insert(saved);
                }
            }
        }
        // A mark stays only if a newer copy survived.
        let void = |mark: &Mark| {
            let superseded = newest.get(&mark.key).is_some_and(|&newest| newest > mark.saved);
            !superseded || mark.saved == mark.replaced
        };
        let void: Vec<_> = doubtful.into_iter().filter(void).collect();
        for marks in void.chunks(MARKS_PER_RECORD) {
            self.ledger.propose(team, TeamCommand::Repaired { marks: marks.to_vec(), last: false }).await?;
        }
        self.ledger.propose(team, TeamCommand::Repaired { marks: Vec::new(), last: true }).await.map(drop)
    }
}

/// Rules segments out by their directories. Those that no directory answers for remain suspects.
async fn filter(view: &View, suspects: &mut Suspects, through: u64, work: &Work) -> Outcome<()> {
    let mut due = suspects.due(Step::Filter, through);
    for listing in view.directories.values() {
        let of_listed: Vec<u64> = listing.segments.iter().filter_map(|id| due.get(id).copied()).collect();
        let Some(traces) = of_listed.iter().min().map(|&since| deleted(view, since, through)) else { continue };
        if traces.len() > LOOK_UPS_PER_SEGMENT * of_listed.len() {
            continue;
        }
        let look_up = |io: Arc<_>| {
            let (listing, traces) = (listing.clone(), traces.clone());
            async move { listing.directory.with_traces(&*io, &traces).await }
        };
        let may_hold = match metered(work, USUAL_MEMORY, look_up).await {
            Err(Fault::Moved(_) | Fault::Corrupt(_)) => continue,
            outcome => outcome?,
        };
        for (id, may_hold) in listing.segments.iter().zip(may_hold).filter(|(id, _)| due.remove(id).is_some()) {
            suspects.learn(*id, through, may_hold);
        }
    }
    due.into_keys().for_each(|id| suspects.learn(id, through, true));
    Ok(())
}

/// Asks the suspects themselves. One that fails is asked again in the next round, and holds up no other.
async fn confirm(view: &View, suspects: &mut Suspects, through: u64, work: &Work) -> Outcome<()> {
    let due = suspects.due(Step::Confirm, through);
    let Some(traces) = due.values().min().map(|&since| deleted(view, since, through)) else { return Ok(()) };
    let ask = async |id: u128| {
        let holds = |io: Arc<_>| {
            let (sealed, traces) = (view.segments[&id].clone(), traces.clone());
            async move { Ok(sealed.segment.burial(&*io, &[], &traces).await?.rows.has_deleted()) }
        };
        (id, metered(work, USUAL_MEMORY, holds).await)
    };
    let mut answers = stream::iter(due.into_keys().take(CONFIRMATIONS.0)).map(ask).buffered(CONFIRMATIONS.1).boxed();
    let mut outcome = Ok(());
    while let Some((id, answer)) = answers.next().await {
        match answer {
            Ok(holds) => suspects.learn(id, through, holds),
            // Its rewrite will find out whether it is damaged.
            Err(Fault::Moved(_) | Fault::Corrupt(_)) => suspects.learn(id, through, true),
            Err(fault) => outcome = Err(fault),
        }
    }
    outcome
}
