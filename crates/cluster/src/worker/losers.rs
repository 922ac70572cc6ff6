//! A seal drops the copies that never stood. If what one lost to may be about to be given up, it first goes to the lost and found.
//!
//! There it counts as replayed and cleared. So it leaves once all that came before it is sealed, and is due if any batch is given up.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use tidewrack_engine::Class;
use tidewrack_spans::SpanKey;
use tokio::{
    sync::Semaphore,
    time::{sleep, timeout},
};

use super::Worker;
use crate::{
    base::fault::{Fault, Outcome},
    duplicates,
    found::{self, Committed, Sifted},
    ledger::{
        Extent, Inputs, Job, Leftovers, Outputs, Refusal, TeamCommand, TeamId, VOID, View,
        found::{Claim, Entry, FoundObject, Stage},
    },
    members::Uploaded,
    tails::{Holds, HoldsSound, stream},
};

/// Holders that take longer cost only a copy in vain.
const PATIENCE: Duration = Duration::from_secs(1);

impl Worker {
    /// For the seal of an extent, before its swap.
    pub(super) async fn keep_losers(&self, view: &View, seal: u64, id: u64) -> Outcome<()> {
        let (Some(extent), Some(seal)) = (view.extents.get(&id), view.jobs.get(&seal)) else { return Ok(()) };
        let has_losers =
            extent.saved.contains(&VOID) || view.marks_within(extent.bounds()).any(|mark| mark.saved == mark.replaced);
        if !has_losers || timeout(PATIENCE, self.are_others_held(view, id)).await == Ok(true) {
            return Ok(());
        }
        let (committed, me) = (Committed::of(view, &Sifted::default(), |_| u32::MAX), [self.cx.me.clone()]);
        let states = committed.batches(id, self.replica.journal.len(stream(view.team, id)));
        let losers = committed.losers(&found::with_notes(&self.cx, (view.team, id), states, &me).await?);
        // If that can't be told, as without a leaf, a copy in vain is the lesser harm.
        let deleted = self.deleted_among(view.team, &losers).boxed().await.unwrap_or_default();
        let losers = if deleted.is_empty() { losers } else { losers.leaving_out(&deleted) };
        if losers.spans == 0 {
            return Ok(());
        }
        // With the seal's ticket, the leader takes it for running as long as that is.
        let begin = TeamCommand::Begin(Job { inputs: Inputs::Found, ..seal.clone() });
        let job = loop {
            match self.ledger.propose_new(view.team, begin.clone()).await {
                Err(Fault::Ledger(Refusal::Taken)) => sleep(PATIENCE / 4).await,
                job => break job?,
            }
        };
        let (objects, _) = found::keep(&self.cx, (view.team, job), losers, |_| &me, &Semaphore::new(1)).boxed().await?;
        let cleared = |found: &Arc<FoundObject>| {
            let (entries, stage) = (vec![Entry::Cleared; found.entries.len()], Stage::Replayed(view.sequence));
            // Every cutoff of this epoch judges them, since a retention may be lifted before the loss.
            Arc::new(FoundObject { entries, stage, loss: view.epoch(), ..FoundObject::clone(found) })
        };
        let found = objects.iter().filter(|found| found.claim == Claim::Unproven).map(cleared).collect();
        let outputs = Outputs::Found { read: Vec::new(), found, has_strays: false };
        self.members.show(Uploaded::by(&outputs)).await?;
        let leftovers = Leftovers { has_orphans: true, ..Leftovers::default() };
        self.ledger.propose(view.team, TeamCommand::Finish { job, outputs, leftovers }).await.map(drop)
    }

    /// Spans that arrive for a deleted trace never stand either, and must not reach the bucket.
    async fn deleted_among(&self, team: TeamId, losers: &Sifted) -> Outcome<Vec<SpanKey>> {
        let work = self.cx.engine.work(team, Class::Upkeep);
        let mut keys = found::keys_in(&self.replica, &work, losers).await?;
        let deleted = duplicates::among(&self.ledger, &keys, &work).await?;
        keys.retain(|key| deleted.binary_search(&key.trace).is_ok());
        Ok(keys)
    }

    /// Whether most holders of each other extent say that they have it. Of those with the same holders, only the oldest is asked for.
    async fn are_others_held(&self, view: &View, own: u64) -> bool {
        let mut others = Vec::from_iter(view.extents.iter());
        others.retain(|(id, extent)| **id != own && extent.sequences().next().is_some());
        others.sort_by_key(|&(_, extent)| &extent.replicas);
        others.dedup_by_key(|&mut (_, extent)| &extent.replicas);
        for (&id, extent) in others {
            if !self.is_held(stream(view.team, id), extent).await {
                return false;
            }
        }
        true
    }

    /// One holder's word is not enough, since its copy may have rotted without any read having found that.
    async fn is_held(&self, stream: u128, extent: &Extent) -> bool {
        let mut asked = FuturesUnordered::new();
        for holder in &extent.replicas {
            asked.push(async move {
                match tidewrack_format::current() >= 6 {
                    _ if *holder == self.cx.me => Ok(self.replica.sound_len(stream)),
                    true => self.cx.call(holder, &HoldsSound(stream)).await,
                    false => self.cx.call(holder, &Holds(stream)).await,
                }
            });
        }
        let mut whole = 0;
        while whole <= extent.replicas.len() / 2 {
            let Some(reply) = asked.next().await else { return false };
            whole += usize::from(reply.is_ok_and(|held| held as usize >= extent.saved.len()));
        }
        true
    }
}
