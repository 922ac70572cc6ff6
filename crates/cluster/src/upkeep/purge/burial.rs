//! Finds the rows that marks and deletions name, and has the ledger add them to their segments' dead rows.

use std::{collections::BTreeMap, sync::Arc};

use futures::{StreamExt, stream};
use tidewrack_engine::Work;
use tidewrack_index::{Burial, Mark};
use tidewrack_spans::{TraceId, note};

use super::{
    reads::Reads,
    stuck::{Stuck, deleted},
};
use crate::{
    base::fault::{Fault, Outcome},
    ledger::{Bounds, Refusal, Sealed, TeamCommand, View, epoch::Epoch, policy::MOST_DEAD},
    upkeep::{
        Upkeep,
        suspects::{Step, Suspects},
    },
};

/// How many segments are asked in one round, and how many of them at once.
const ASKED: (usize, usize) = (256, 16);
/// Asking a segment about any number of traces costs about as much as looking so many up in a directory.
const LOOK_UPS_PER_SEGMENT: usize = 32;
/// How many marks without a copy one record removes, and how many such records a round has.
const ORPHANS: (usize, usize) = (4_096, 32);

/// How far a team's marks and deletions have got. A new leader starts afresh.
#[derive(Default)]
pub struct Progress {
    epoch: Epoch,
    /// By segment, the sequence number through which it has been asked about marks.
    marked_through: BTreeMap<u128, u64>,
    /// It stays put until the deletions up to it are buried. Otherwise new ones could keep any from ever finishing.
    goal: u64,
    pub suspects: Suspects,
}

impl Progress {
    /// An epoch may begin from a checkpoint that lacks the latest burials.
    pub fn keep_to(&mut self, view: &View) {
        if self.epoch != view.epoch() {
            *self = Progress { epoch: view.epoch(), ..Progress::default() };
        }
    }
}

/// Whether its record keeps sequence numbers that no cursor can need any more.
pub fn can_forget(view: &View, sealed: &Sealed) -> bool {
    (1..=view.settings.horizon).contains(&sealed.segment.dead.last_replaced()) && !sealed.damaged
}

/// As in a merge, a mark waits until its replacement is sealed, so that a repair can bring the old copy back.
/// A batch that was given up is in no extent any more, but it was never sealed.
fn buriable_through(view: &View) -> u64 {
    view.sealed_through().min(view.settings.lost.first().map_or(u64::MAX, |lost| lost - 1))
}

/// The marks of notes whose copies are gone, since every segment that could hold one has been `asked` about it. That is what becomes
/// of a note that expires before its replacement is sealed. A span's mark goes when the cutoff passes its start, but a note's is no time.
fn orphans(view: &View, asked: &BTreeMap<u128, u64>) -> Vec<Mark> {
    let through = buriable_through(view);
    let all = Bounds { starts: note::STARTS.into_inner(), saved: (0, through) };
    let asked_through = |sealed: &Sealed| match asked.get(&sealed.id()) {
        Some(&through) if sealed.segment.dead.rows() <= MOST_DEAD => through,
        _ => sealed.marked_through,
    };
    let segments = view.layout.segments.values().filter(|sealed| sealed.segment.last_start >= all.starts.0);
    let behind = Vec::from_iter(segments.map(|it| (it.bounds(), asked_through(it))).filter(|it| it.1 < through));
    let is_orphan = |mark: &Mark| {
        mark.replaced <= through
            && !view.settings.undecided.contains(&mark.replaced)
            && behind
                .iter()
                .all(|&(bounds, asked)| mark.replaced <= asked || !bounds.covers(mark.key.start, mark.saved))
    };
    view.fresh.marks_within(all).filter(is_orphan).take(ORPHANS.0 * ORPHANS.1).collect()
}

impl Upkeep {
    /// Buries the copies that marks name, and has segments forget what no cursor needs.
    pub(super) async fn bury_marks(
        &self,
        view: &View,
        progress: &mut Progress,
        reads: &Reads,
        work: &Work,
    ) -> Outcome<()> {
        progress.keep_to(view);
        let (through, busy, asked) = (buriable_through(view), view.busy(), &mut progress.marked_through);
        asked.retain(|id, _| view.layout.segments.contains_key(id));
        for marks in orphans(view, asked).chunks(ORPHANS.0).map(<[_]>::to_vec) {
            let remove = TeamCommand::Resolve { epoch: view.epoch(), marks, decided: Default::default() };
            self.ledger.propose(view.team, remove).await?;
        }
        // The rewrite that is due for one with too many dead rows will apply its marks.
        let is_free = |sealed: &&Arc<Sealed>| {
            !sealed.damaged && !busy.contains(&sealed.id()) && sealed.segment.dead.rows() <= MOST_DEAD
        };
        let marks = |sealed: &Sealed| {
            let since = asked.get(&sealed.id()).copied().unwrap_or(sealed.marked_through);
            let due = view.fresh.marks_within(sealed.bounds()).filter(move |mark| since < mark.replaced);
            due.filter(|mark| mark.replaced <= through && !view.settings.undecided.contains(&mark.replaced))
        };
        let due = view.layout.segments.values().filter(is_free).filter(|sealed| reads.may_ask(sealed.id()));
        let due = due.filter(|sealed| marks(sealed).next().is_some() || can_forget(view, sealed));
        let ask = async |sealed: Arc<Sealed>| {
            let mut outcome = Ok(());
            let (mut marks, mut sealed) = (marks(&sealed).peekable(), sealed);
            // Most of the marks may be those of other segments that overlap it.
            while let some = Arc::from_iter(marks.by_ref().take(MOST_DEAD as usize + 1))
                && (!some.is_empty() || can_forget(view, &sealed))
                && sealed.segment.dead.rows() <= MOST_DEAD
                && outcome.is_ok()
            {
                outcome = self.bury(view, &mut sealed, (some, Arc::default()), 0, reads, work).await;
            }
            (sealed.id(), outcome)
        };
        let due = Vec::from_iter(due.take(ASKED.0).cloned());
        let answers: Vec<_> = stream::iter(due).map(ask).buffer_unordered(ASKED.1).boxed().collect().await;
        let mut outcome = Ok(());
        for (id, answer) in answers {
            match answer {
                Ok(()) => drop(asked.insert(id, through)),
                Err(Fault::Moved(_) | Fault::Ledger(Refusal::Taken | Refusal::Gone)) => {}
                Err(fault) => outcome = Err(fault),
            }
        }
        outcome
    }

    /// A deletion is buried when, in one view, no extent is older than it and every segment has its trace only in dead rows.
    /// Every later segment is made of those, or of extents in which the ledger marked the trace's spans as never saved.
    pub(super) async fn bury_deletions(
        &self,
        view: &View,
        progress: &mut Progress,
        stuck: &Stuck,
        work: &Work,
    ) -> Outcome<()> {
        progress.keep_to(view);
        let (Progress { goal, suspects, .. }, before) = (progress, view.settings.buried_through);
        let reachable = view.fresh.extents.values().map(|extent| extent.deletions).min().unwrap_or(view.deletions);
        // A segment that is stuck may hold up the goal for good, and the others must not wait for it.
        if view.layout.segments.keys().any(|&id| stuck.has(id))
            || view.purging.values().all(|number| *number <= before || number > goal)
        {
            *goal = reachable;
        }
        let through = reachable.min(*goal);
        suspects.update(view.layout.segments.values().map(|sealed| (sealed.id(), sealed.purged_through.max(before))));
        if deleted(view, before, through).is_empty() {
            return Ok(());
        }
        let unfiltered = filter(view, suspects, through, &stuck.reads, work).await;
        let due = suspects.due(Step::Confirm, through).into_iter().chain(unfiltered);
        let due = due.filter(|&(id, _)| stuck.reads.may_ask(id)).take(ASKED.0).collect();
        self.confirm(view, suspects, (due, through), &stuck.reads, work).await?;
        if suspects.are_clean(through) {
            self.ledger.propose(view.team, TeamCommand::Buried { epoch: view.epoch(), through }).await?;
        }
        Ok(())
    }

    /// Asks some suspects themselves. One that fails is asked again later, and holds up no other.
    async fn confirm(
        &self,
        view: &View,
        suspects: &mut Suspects,
        (due, through): (BTreeMap<u128, u64>, u64),
        reads: &Reads,
        work: &Work,
    ) -> Outcome<()> {
        let Some(traces) = due.values().min().map(|&since| deleted(view, since, through)) else { return Ok(()) };
        let ask = async |(id, since): (u128, u64)| {
            (
                id,
                self.bury(
                    view,
                    &mut view.layout.segments[&id].clone(),
                    (Arc::default(), traces.clone()),
                    since,
                    reads,
                    work,
                )
                .await,
            )
        };
        let mut answers = stream::iter(due).map(ask).buffered(ASKED.1).boxed();
        let mut outcome = Ok(());
        while let Some((id, answer)) = answers.next().await {
            match answer {
                Ok(()) => suspects.learn(id, through, false),
                // Its rewrite will find out whether it is damaged.
                Err(Fault::Moved(_) | Fault::Corrupt(_)) => suspects.learn(id, through, true),
                // A job has it, whose output is asked in its place.
                Err(Fault::Ledger(Refusal::Taken | Refusal::Gone)) => {}
                Err(fault) => outcome = Err(fault),
            }
        }
        outcome
    }

    /// Buries what a segment has of some marks and traces, and changes `sealed` as the ledger does.
    async fn bury(
        &self,
        view: &View,
        sealed: &mut Arc<Sealed>,
        (marks, traces): (Arc<[Mark]>, Arc<[TraceId]>),
        clean_through: u64,
        reads: &Reads,
        work: &Work,
    ) -> Outcome<()> {
        let asked = sealed.clone();
        let find = move |io: Arc<_>| {
            let (sealed, marks, traces) = (asked.clone(), marks.clone(), traces.clone());
            async move { sealed.segment.burial(&*io, &marks, &traces).await }
        };
        let answer = reads.ask(sealed.id(), work, find).await;
        let burial: Burial =
            answer.ok_or_else(|| Fault::unavailable(format!("segment {:032x} was not read", sealed.id())))??;
        if burial.rows.rows() > 0 || can_forget(view, sealed) {
            let (epoch, segment) = (view.epoch(), sealed.segment.after(&burial, view.settings.horizon));
            self.ledger
                .propose(view.team, TeamCommand::Bury { epoch, segment: sealed.id(), burial, clean_through })
                .await?;
            Arc::make_mut(sealed).segment = segment.ok_or(Refusal::Gone)?;
        }
        Ok(())
    }
}

/// Rules segments out by their directories. Those that have none remain suspects. Returns those whose directory gives no answer
/// for now, as [`Suspects::due`] does.
async fn filter(view: &View, suspects: &mut Suspects, through: u64, reads: &Reads, work: &Work) -> Vec<(u128, u64)> {
    let (mut due, mut unfiltered) = (suspects.due(Step::Filter, through), Vec::new());
    for listing in view.layout.directories.values() {
        let of_listed: Vec<u64> = listing.segments.iter().filter_map(|id| due.get(id).copied()).collect();
        let Some(traces) = of_listed.iter().min().map(|&since| deleted(view, since, through)) else { continue };
        if traces.len() > LOOK_UPS_PER_SEGMENT * of_listed.len() {
            continue;
        }
        let asked = listing.clone();
        let look_up = move |io: Arc<_>| {
            let (listing, traces) = (asked.clone(), traces.clone());
            async move { listing.directory.with_traces(&*io, &traces).await }
        };
        let may_hold = match reads.ask(listing.directory.object.id, work, look_up).await {
            Some(Ok(may_hold)) => may_hold,
            Some(Err(_)) => continue,
            None => {
                unfiltered.extend(listing.segments.iter().filter_map(|id| due.remove_entry(id)));
                continue;
            }
        };
        for (id, may_hold) in listing.segments.iter().zip(may_hold).filter(|(id, _)| due.remove(id).is_some()) {
            suspects.learn(*id, through, may_hold);
        }
    }
    due.into_keys().for_each(|id| suspects.learn(id, through, true));
    unfiltered
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_whose_replacement_was_given_up_is_left_for_the_repair() {
        let mut view = View { sequence: 9, ..View::default() };
        assert_eq!(buriable_through(&view), 9);
        Arc::make_mut(&mut view.settings).lost.extend([7, 8]);
        assert_eq!(buriable_through(&view), 6);
    }
}
