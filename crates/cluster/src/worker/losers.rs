//! A seal drops the copies that never stood. If what one lost to is unsealed, and so may yet be given up, it first goes to the lost and found.
//!
//! There it counts as replayed and cleared. So it leaves once all that came before it is sealed, and is due if any batch is given up.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use tidewrack_engine::{Class, Share};
use tidewrack_index::Tail;
use tidewrack_spans::SpanKey;
use tokio::{
    sync::Semaphore,
    time::{sleep, timeout},
};

use super::{Worker, outage::LARGE_BYTES};
use crate::{
    Error,
    base::fault::{Fault, Outcome},
    duplicates,
    found::{self, Committed, Sifted},
    ledger::{
        Answer, Extent, Inputs, Job, Leftovers, Outputs, Part, Query, Refusal, TeamCommand, TeamId, VOID, Version,
        View,
        found::{Claim, Entry, FoundObject, Stage},
    },
    members::Uploaded,
    tails::{HoldsSound, stream},
};

/// Holders that take longer cost only a copy in vain.
const PATIENCE: Duration = Duration::from_secs(1);
/// The ledger looks so many spans up in about a millisecond.
const ASKED_AT_ONCE: usize = 4_096;

/// The team's other extents in which some span stood.
fn others(view: &View, own: u64) -> impl Iterator<Item = (&u64, &Arc<Extent>)> {
    view.fresh.extents.iter().filter(move |(id, extent)| **id != own && extent.sequences().next().is_some())
}

impl Worker {
    /// For the seal of an extent, before its swap.
    pub(super) async fn keep_losers(&self, view: &View, seal: u64, id: u64) -> Outcome<()> {
        let (Some(extent), Some(seal)) = (view.fresh.extents.get(&id), view.jobs.get(&seal)) else { return Ok(()) };
        let has_losers = extent.saved.contains(&VOID)
            || view.fresh.marks_within(extent.bounds()).any(|mark| mark.saved == mark.replaced);
        if !has_losers || others(view, id).next().is_none() {
            return Ok(());
        }
        // A seal without spans has not needed the records, and must not wait for them.
        let complete =
            self.replica.complete(&self.cx, stream(view.team, id), extent.saved.len() as u32, &extent.replicas);
        timeout(PATIENCE, complete).await.ok();
        let are_held = timeout(PATIENCE, self.are_others_held(view, id)).await == Ok(true);
        let outdone =
            if are_held { self.beaten(view, id, u64::gt).boxed().await?.unwrap_or_default() } else { Vec::new() };
        if are_held && outdone.is_empty() {
            return Ok(());
        }
        let (committed, me) = (Committed::of(view, &Sifted::default(), |_| u32::MAX), [self.cx.me.clone()]);
        let states = committed.batches(id, self.replica.journal.len(stream(view.team, id)));
        let losers = committed.losers(&found::with_notes(&self.cx, (view.team, id), states, &me).await?);
        let (losers, purged_through) = if are_held {
            (losers.only(&outdone), view.deletions)
        } else if let Ok(deleted) = self.deleted_among(view.team, &losers).boxed().await {
            (losers.leaving_out(&deleted), 0)
        } else {
            // That can't be told without a leaf. If neither can this, a copy in vain is the lesser harm.
            match self.beaten(view, id, u64::ge).boxed().await? {
                Some(beaten) => (losers.only(&beaten), view.deletions),
                None => (losers, 0),
            }
        };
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
        // An extent of losers alone has not waited for the bucket so far.
        self.await_bucket_if_large(extent.content.bytes).await?;
        let own = Semaphore::new(1);
        let turns = if extent.content.bytes > LARGE_BYTES { &self.loser_slot } else { &own };
        let (objects, unread) = found::keep(&self.cx, (view.team, job), losers, |_| &me, turns).boxed().await?;
        let cleared = |found: &Arc<FoundObject>| {
            let (entries, stage) = (vec![Entry::Cleared; found.entries.len()], Stage::Replayed(view.sequence));
            // A retention may be lifted before the loss, so every cutoff from now on judges them.
            let (loss, judged_at) = (view.epoch(), view.sequence);
            Arc::new(FoundObject { entries, stage, loss, judged_at, purged_through, ..FoundObject::clone(found) })
        };
        let found = Vec::from_iter(objects.iter().filter(|found| found.claim == Claim::Unproven).map(cleared));
        // The copy does not tell which uploads were repeated.
        let may_return = found.iter().map(|found| found.object.id).collect();
        let leftovers = Leftovers { has_orphans: unread > 0 || found.len() < objects.len(), may_return };
        let outputs = Outputs::Found { read: Vec::new(), found, has_strays: false };
        self.members.show(Uploaded::by(&outputs)).await?;
        self.ledger.propose(view.team, TeamCommand::Finish { job, outputs, leftovers, keeper: None }).await.map(drop)
    }

    /// The keys of an extent's losers whose standing copy is in another extent, with an end that `beats` theirs. It leaves out
    /// deleted traces, and resends of what stood in this extent. `None` if the ledger can't tell.
    async fn beaten(&self, view: &View, id: u64, beats: fn(&u64, &u64) -> bool) -> Outcome<Option<Vec<SpanKey>>> {
        let (extent, mut beaten) = (&view.fresh.extents[&id], BTreeSet::new());
        let marked = view.fresh.marks_within(extent.bounds()).filter(|mark| mark.saved == mark.replaced);
        let marked = BTreeSet::from_iter(marked.map(|mark| mark.saved));
        let has_lost = |key: SpanKey, saved| saved == VOID || view.fresh.marks.get(&(key, saved)) == Some(saved);
        let (batches, mut losers) = (Vec::from_iter((0..).zip(extent.saved.iter().copied())), Vec::new());
        let mut due = Vec::from_iter(batches.iter().filter(|it| it.1 == VOID || marked.contains(&it.1)));
        while let Some(&(batch, saved)) = due.pop() {
            let spans = self.identities(view.team, (id, batch)).await;
            losers.extend(spans.into_iter().filter(|&(key, _)| has_lost(key, saved)));
            while losers.len() >= ASKED_AT_ONCE || (due.is_empty() && !losers.is_empty()) {
                let mut spans = losers.split_off(losers.len().saturating_sub(ASKED_AT_ONCE));
                spans.sort_unstable_by_key(|&(key, _)| key);
                let Some(ends) = self.ends_elsewhere(view.team, id, spans.clone()).await? else { return Ok(None) };
                let lost =
                    spans.into_iter().zip(ends).filter(|((_, own), end)| end.is_some_and(|it| beats(&it, &own.end)));
                beaten.extend(lost.map(|((key, version), _)| (key, version.digest)));
            }
        }
        for (batch, saved) in batches.into_iter().filter(|&(_, saved)| saved != 0 && saved != VOID) {
            if beaten.is_empty() {
                break;
            }
            let spans = self.identities(view.team, (id, batch)).await;
            for (key, version) in spans.into_iter().filter(|&(key, _)| !has_lost(key, saved)) {
                beaten.remove(&(key, version.digest));
            }
        }
        Ok(Some(beaten.into_iter().map(|(key, _)| key).collect()))
    }

    /// Those of a batch's spans, if this node can read its record.
    async fn identities(&self, team: TeamId, (id, batch): (u64, u32)) -> Vec<(SpanKey, Version)> {
        let Some(record) = self.replica.record(stream(team, id), batch).await else { return Vec::new() };
        // Its entries are unpacked, and their names and values read.
        let _memory = self.cx.engine.charge(Share::Calls, record.len() + 3 * Tail::entry_bytes(&record));
        let read = async move { Tail::identities_of(&record).await.unwrap_or_default() };
        let spans = self.cx.engine.sealing(team).run(read).await;
        spans.into_iter().map(|(key, end, digest)| (key, Version { end, digest })).collect()
    }

    /// The seal's work is worth keeping through a change of leader.
    async fn ends_elsewhere(
        &self,
        team: TeamId,
        extent: u64,
        spans: Vec<(SpanKey, Version)>,
    ) -> Outcome<Option<Vec<Option<u64>>>> {
        let (sealed, deleted) = Default::default();
        let part = Arc::new(Part {
            extent,
            batch: 0,
            bytes: 0,
            spans,
            checked_through: 0,
            checked_from: 0,
            checked_in: 0,
            sealed,
            deleted,
        });
        loop {
            match self.ledger.query(self.ledger.group_of(team), Query::EndsElsewhere { team, part: part.clone() }).await
            {
                Ok(Answer::EndsElsewhere(ends)) => return Ok(Some(ends)),
                Ok(_) => return Err(Fault::garbled()),
                Err(Fault::Ledger(Refusal::Repairing)) => return Ok(None),
                Err(Fault::Final(Error::Unavailable(_))) => sleep(PATIENCE / 4).await,
                Err(fault) => return Err(fault),
            }
        }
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
        let mut others = Vec::from_iter(others(view, own));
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
                if *holder == self.cx.me {
                    Ok(self.replica.sound_len(stream))
                } else {
                    self.cx.call(holder, &HoldsSound(stream)).await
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
