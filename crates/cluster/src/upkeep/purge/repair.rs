//! Repairs a team whose operator gave up some of its extents.

use std::collections::{BTreeMap, BTreeSet};

use tidewrack_engine::Class;
use tidewrack_index::Mark;
use tidewrack_spans::SpanKey;

use crate::{
    base::fault::Outcome,
    duplicates::sealed_copies,
    ledger::{
        TeamCommand, TeamId,
        revision::{Revision, Subject},
    },
    upkeep::Upkeep,
};

const MARKS_PER_RECORD: usize = 4_096;

impl Upkeep {
    /// Once all that is left is sealed, brings back each copy whose replacement was lost.
    pub(super) async fn repair(&self, team: TeamId) -> Outcome<()> {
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
        let seen = Revision::of_repair(&view);
        let repaired = |marks, last| {
            self.ledger.propose_at(team, Subject::Repair(team), seen, TeamCommand::Repaired { marks, last })
        };
        for marks in void.chunks(MARKS_PER_RECORD) {
            repaired(marks.to_vec(), false).await?;
        }
        repaired(Vec::new(), true).await.map(drop)
    }
}
