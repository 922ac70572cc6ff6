//! Moves the strays of an [unfinished recovery of format 4](crate::ledger::v4) to the lost and found.

use tokio::sync::Semaphore;

use super::{
    keep::keep,
    notes::read_notes,
    sift::{Candidate, choose, standing},
};
use crate::{
    base::{Context, fault::Outcome},
    ledger::{Outputs, View},
    tails,
};

/// A job's work. It also takes the strays that were saved again, since their holders let go of all.
pub async fn move_strays(cx: &Context, view: &View, job: u64) -> Outcome<Outputs> {
    let (team, all, mut batches) = (view.team, &view.settings.originals.all, Vec::new());
    for (&extent, strays) in all.iter() {
        let numbers = strays.each(extent).map(|stray| stray.batch).collect();
        let mut noted = read_notes(cx, tails::stream(team, extent), numbers, &strays.holders).await?;
        for stray in strays.each(extent) {
            batches.extend(noted.remove(&stray.batch).map(|noted| (stray, noted.spans)));
        }
    }
    batches.sort_by_key(|(stray, _)| (stray.extent, stray.batch));
    let candidates = batches.into_iter().map(|(stray, spans)| {
        let (rank, claim) = standing(stray.turn);
        Candidate {
            place: (stray.extent, stray.batch),
            spans,
            limits: Default::default(),
            rank,
            claim,
            expiry: Default::default(),
        }
    });
    let sifted = choose(candidates.collect());
    let (found, _) = keep(cx, (team, job), sifted, |extent| &all[&extent].holders, &Semaphore::new(1)).await?;
    Ok(Outputs::Found { read: Vec::new(), found, has_strays: true })
}
