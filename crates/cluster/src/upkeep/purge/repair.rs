//! Repairs a team whose operator gave up some of its extents.

use std::{collections::BTreeSet, sync::Arc};

use tidewrack_engine::{Class, Work};
use tidewrack_index::Mark;

use crate::{
    base::{
        fault::{Fault, Outcome},
        objects::{USUAL_MEMORY, metered},
    },
    duplicates::sealed_copies,
    ledger::{
        Sealed, TeamCommand, TeamId, View,
        revision::{Revision, Subject},
    },
    upkeep::Upkeep,
};

const MARKS_PER_RECORD: usize = 4_096;

/// What the segments say of one of the two copies that a mark names.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Evidence {
    Lost,
    /// A segment that may have it can't be read.
    Unknown,
    Kept,
}

/// Which copy a mark is asked about. A request may have been given up in part, so its number does not tell.
#[derive(Clone, Copy)]
enum Side {
    Marked,
    /// Or any later one.
    Replacement,
}

impl Upkeep {
    /// Once all that is left is sealed, removes each mark that has lost one of its copies. So a span whose replacement was lost is
    /// back. The team does not wait for marks that need a damaged segment: a later call decides those.
    pub(super) async fn repair(&self, team: TeamId) -> Outcome<()> {
        let view = self.views.latest(team).await?.view;
        let (is_waiting, before) = (!view.settings.lost.is_empty(), &view.settings.undecided);
        if is_waiting && view.sealed_through() < view.sequence {
            return Ok(());
        }
        let work = self.cx.engine.work(team, Class::Upkeep);
        let (void, undecided) = judge(&view, &(&view.settings.lost | before), &work).await?;
        if !is_waiting {
            let resolve = |marks, decided| TeamCommand::Resolve { epoch: view.epoch(), marks, decided };
            for marks in void.chunks(MARKS_PER_RECORD) {
                self.ledger.propose(team, resolve(marks.to_vec(), BTreeSet::new())).await?;
            }
            return self.ledger.propose(team, resolve(Vec::new(), before - &undecided)).await.map(drop);
        }
        let propose =
            |command| self.ledger.propose_at(team, Subject::Repair(team), Revision::of_repair(&view), command);
        for marks in void.chunks(MARKS_PER_RECORD) {
            propose(TeamCommand::Repaired { marks: marks.to_vec(), last: false }).await?;
        }
        if !undecided.is_empty() {
            propose(TeamCommand::Postpone { undecided }).await?;
        }
        propose(TeamCommand::Repaired { marks: Vec::new(), last: true }).await.map(drop)
    }
}

/// The marks that must go since these sequence numbers were given up, and those of the numbers that leave some in doubt.
async fn judge(view: &View, gone: &BTreeSet<u64>, work: &Work) -> Outcome<(Vec<Mark>, BTreeSet<u64>)> {
    let marks = view.fresh.marks.iter().map(|(&(key, saved), &replaced)| Mark { key, saved, replaced });
    let doubtful = marks.filter(|mark| gone.contains(&mark.saved) || gone.contains(&mark.replaced));
    // A copy that never stood has not been sealed.
    let (mut void, doubtful): (Vec<_>, Vec<_>) = doubtful.partition(|mark| mark.saved == mark.replaced);
    let mut undecided = BTreeSet::new();
    for marks in doubtful.chunks(MARKS_PER_RECORD) {
        let marked = look_for(Side::Marked, marks, view, gone, work).await?;
        let replacements = look_for(Side::Replacement, marks, view, gone, work).await?;
        for (mark, (marked, replacement)) in marks.iter().zip(marked.into_iter().zip(replacements)) {
            match marked.min(replacement) {
                Evidence::Lost => void.push(*mark),
                Evidence::Unknown => {
                    undecided.extend([mark.saved, mark.replaced].iter().filter(|at| gone.contains(at)))
                }
                Evidence::Kept => {}
            }
        }
    }
    Ok((void, undecided))
}

async fn look_for(
    side: Side,
    marks: &[Mark],
    view: &View,
    gone: &BTreeSet<u64>,
    work: &Work,
) -> Outcome<Vec<Evidence>> {
    let mut evidence = Vec::from_iter(marks.iter().map(|mark| match side {
        Side::Marked if gone.contains(&mark.saved) => Evidence::Lost,
        Side::Replacement if gone.contains(&mark.replaced) => Evidence::Lost,
        _ => Evidence::Kept,
    }));
    for sealed in view.layout.segments.values() {
        let (starts, (first, last)) = (sealed.segment.first_start..=sealed.segment.last_start, sealed.bounds().saved);
        let may_have = |mark: &Mark| match side {
            Side::Marked => (first..=last).contains(&mark.saved),
            Side::Replacement => mark.replaced <= last,
        };
        let open = marks.iter().zip(&mut evidence).filter(|(_, known)| **known != Evidence::Kept);
        let (asked, known): (Vec<Mark>, Vec<_>) =
            open.filter(|(mark, _)| starts.contains(&mark.key.start) && may_have(mark)).unzip();
        if asked.is_empty() {
            continue;
        }
        match has(sealed, side, asked.into(), work).await {
            Ok(has) => known.into_iter().zip(has).filter(|&(_, has)| has).for_each(|(it, _)| *it = Evidence::Kept),
            Err(Fault::Moved(_) | Fault::Corrupt(_)) => known.into_iter().for_each(|it| *it = Evidence::Unknown),
            Err(fault) => return Err(fault),
        }
    }
    Ok(evidence)
}

async fn has(sealed: &Arc<Sealed>, side: Side, marks: Arc<[Mark]>, work: &Work) -> Outcome<Vec<bool>> {
    if let Side::Replacement = side {
        let mut keys = Vec::from_iter(marks.iter().map(|mark| mark.key));
        keys.dedup();
        let newest = sealed_copies(sealed, keys.clone(), work).await?;
        let newest = |mark: &Mark| newest[keys.binary_search(&mark.key).ok()?];
        return Ok(marks.iter().map(|mark| newest(mark).is_some_and(|copy| copy.saved > mark.saved)).collect());
    }
    let find = |io: Arc<_>| {
        let (sealed, marks) = (sealed.clone(), marks.clone());
        async move { sealed.segment.burial(&*io, &marks, &[]).await }
    };
    let found = metered(work, USUAL_MEMORY, find).await?.marks;
    Ok(marks.iter().map(|mark| found.binary_search(mark).is_ok()).collect())
}
