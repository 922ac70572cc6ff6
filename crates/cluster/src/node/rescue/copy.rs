//! Copies the doubtful spans and the [losers](found::Committed) to the bucket, before any group goes on and so lets their holders drop them.

use futures::{FutureExt, future::try_join_all};
use tokio::sync::Semaphore;

use super::{Parts, look::Plan};
use crate::{
    base::fault::Outcome,
    found,
    ledger::epoch::{self, Epoch},
};

/// For each node that answers.
const EXTENTS_AT_ONCE: usize = 2;

impl Parts {
    /// Adds the objects to the groups' holdings. Returns how many batches no holder can read.
    pub(super) async fn copy_doubtful(&self, plan: &mut Plan, epoch: Epoch, nodes: usize) -> Outcome<u32> {
        let (job, turns, mut copies) = (epoch::job_before(epoch), Semaphore::new(EXTENTS_AT_ONCE * nodes), Vec::new());
        for (&team, sifted) in plan.doubtful.iter().chain(&plan.losers) {
            let held = &plan.groups[self.ledger.group_of(team) as usize].holdings.extents;
            let holders_of = move |extent| &held[&(team, extent)].1[..];
            copies.push(found::keep(&self.cx, (team, job), sifted.clone(), holders_of, &turns).boxed());
        }
        let (kept, mut unreadable) = (try_join_all(copies).await?, 0);
        for ((&team, _), (objects, lost)) in plan.doubtful.iter().chain(&plan.losers).zip(kept) {
            plan.groups[self.ledger.group_of(team) as usize].holdings.found.entry(team).or_default().extend(objects);
            unreadable += lost as u32;
        }
        for (&team, sifted) in &plan.doubtful {
            let holdings = &mut plan.groups[self.ledger.group_of(team) as usize].holdings;
            for (&extent, wanted) in &sifted.wanted {
                holdings.copied.insert((team, extent), wanted.iter().map(|it| it.batch).collect());
            }
        }
        Ok(unreadable)
    }
}
