//! Appends parts to a team's open extent. Each record refers to the text of those before it, so they go one at a time.
//!
//! A part that finds its lane free goes on in the same turn of the CPU, and leaves the lane before it waits for the holders.

use std::sync::Arc;

use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use scopeguard::ScopeGuard;
use tidewrack_engine::Work;
use tidewrack_index::pause;
use tidewrack_spans::{SpanKey, otlp::Span};
use tokio::{runtime::Handle, sync::OwnedMutexGuard, time::Instant};

use super::{
    Writing,
    extent::{Claim, OwnExtent},
    limits::{LARGE_PART, REOPEN_PAUSE},
    replica::Replicating,
    split,
    writer::{Stages, Write},
};
use crate::{
    base::{
        cpu::step_unless,
        fault::{Fault, Outcome},
    },
    found::Note,
    ledger::Version,
    tails::Turn,
};

#[derive(Default)]
pub struct Lane {
    open: Arc<tokio::sync::Mutex<Option<Arc<OwnExtent>>>>,
    /// Why its last extent saved not even its first batch, and when it may open another. Each costs the ledger three
    /// records, so not every write may try one while the holders have no majority.
    failure: Mutex<Option<(Fault, Instant)>>,
}

/// A batch that a majority of its extent's holders has on disk.
pub struct Appended {
    pub extent: u64,
    pub batch: u32,
    /// In key order.
    pub spans: Vec<(SpanKey, Version)>,
    pub has_rival: bool,
    pub stages: Stages,
}

/// A part that has its lane, a place in the open extent and the memory for indexing.
struct Ready {
    open: OwnedMutexGuard<Option<Arc<OwnExtent>>>,
    claim: Claim,
    turn: Turn,
    spans: Arc<Vec<Span>>,
    note: Note,
    is_patient: bool,
    is_large: bool,
}

impl Lane {
    /// One failure is followed by a new extent at once, since its holders may be others.
    fn note_first_batch(&self, outcome: &Outcome<()>) {
        let mut failure = self.failure.lock();
        let pause = REOPEN_PAUSE * u32::from(failure.is_some());
        *failure = outcome.clone().err().map(|cause| (cause, Instant::now() + pause));
    }

    fn may_open(&self) -> Outcome<()> {
        self.failure.lock().clone().filter(|(_, until)| Instant::now() < *until).map_or(Ok(()), |(cause, _)| Err(cause))
    }
}

/// Runs a task as a part of its caller. If that leaves, the rest runs alone.
async fn to_its_end<T: 'static>(work: &Work, task: BoxFuture<'static, T>) -> T {
    let mut task = scopeguard::guard_on_success(task, |rest| {
        if Handle::try_current().is_ok() {
            work.detach(rest.map(drop).boxed());
        }
    });
    let output = task.as_mut().await;
    drop(ScopeGuard::into_inner(task));
    output
}

impl Writing {
    pub(super) async fn append(
        self: &Arc<Self>,
        write: &Write,
        spans: &Arc<Vec<Span>>,
        work: &Work,
    ) -> Outcome<Appended> {
        self.replica.admit(write.team)?;
        let (began, weight) = (Instant::now(), split::weight(spans));
        let lane = self.lanes.lock().entry((write.team, write.lane)).or_default().clone();
        let with_room = async {
            let open = work.turn(lane.open.clone().lock_owned()).await?;
            work.turn(self.tails.room_for(write.team)).await.map(|()| open)
        };
        let mut open = tokio::select! {
            biased;
            open = with_room => open?,
            () = self.tails.stalled_for(write.team), if !write.may_wait => return Err(Fault::NoRoom),
        };
        let waited = began.elapsed();
        open.iter().filter(|own| self.is_broken(own)).for_each(|own| self.retire(own));
        let claim = loop {
            match open.as_ref().and_then(|own| own.claim(write.staged)) {
                Some(claim) => break claim,
                None => {
                    lane.may_open()?;
                    *open = Some(self.open_extent(write.team).boxed().await?);
                }
            }
        };
        let opening = began.elapsed() - waited;
        let turn = self.tails.turn_to_grow(work, weight).await?;
        let stages = Stages { lane: began.elapsed() - opening, opening, ..Stages::default() };
        let Write { note, is_patient, .. } = *write;
        let part = Ready { open, claim, turn, spans: spans.clone(), note, is_patient, is_large: weight > LARGE_PART };
        // A batch that was begun must reach the tail and the holders: the batches after it refer to its text.
        to_its_end(work, self.clone().save_batch(lane, part, stages, work.clone()).boxed()).await
    }

    /// Waits for the tail and the holders both, so a committed batch is always searchable on its writer.
    async fn save_batch(
        self: Arc<Self>,
        lane: Arc<Lane>,
        part: Ready,
        stages: Stages,
        work: Work,
    ) -> Outcome<Appended> {
        let (mut appended, claim, replicating) =
            step_unless(part.is_large, &work, self.clone().add_batch(part, stages, work.clone())).await;
        let (added, outcome, own) = (Instant::now(), replicating.majority().await, claim.own.clone());
        claim.finish(outcome.is_ok().then_some(appended.batch));
        if appended.batch == 0 {
            lane.note_first_batch(&outcome);
        }
        appended.stages.replicating = added.elapsed();
        outcome.inspect_err(|_| self.retire(&own)).map(|()| appended)
    }

    /// Adds a part to the tail, puts its record on its way, and frees the lane. The tail is locked for writing only in
    /// short steps, so that its searches never wait for a large span.
    async fn add_batch(self: Arc<Self>, part: Ready, stages: Stages, work: Work) -> (Appended, Claim, Replicating) {
        let Ready { mut open, claim, turn, spans, note, is_patient, is_large } = part;
        let (own, held, began) = (claim.own.clone(), claim.held.clone(), Instant::now());
        let tail = &held.tail;
        let mut records = own.records.lock().await;
        if tail.read().await.batches() < *records {
            held.write().await.skip_to(*records);
        }
        let (prepared, draft) = tail.read().await.prepare(&spans).await;
        drop(spans);
        let has_rival = tail.read().await.has_other_version(&prepared).await;
        let spans = prepared.identities().map(|(key, end, digest)| (key, Version { end, digest })).collect();
        let batch = {
            let mut tail = held.write().await;
            tail.add(prepared);
            tail.batches() - 1
        };
        let (cut, writing, extent) = (Instant::now(), self.clone(), own.clone());
        *records = batch + 1;
        let replicate = async move {
            let record = draft.finish_with(&note.encode()).await;
            writing.replicate(extent, batch, record, writing.due(is_patient))
        };
        let index = async {
            while !held.write().await.index_some() {
                pause().await;
            }
        };
        let replicating = if is_large {
            futures::join!(work.run(replicate), index).0
        } else {
            let replicating = replicate.await;
            // On the event loop, this lets the record leave first.
            pause().await;
            index.await;
            replicating
        };
        let tail = tail.read().await;
        self.tails.weigh(&claim.held, &tail);
        if self.is_full(&own, &tail) {
            self.retire(&own);
            *open = None;
        }
        drop((open, turn));
        let stages = Stages { cutting: cut - began, indexing: cut.elapsed(), ..stages };
        (Appended { extent: own.id, batch, spans, has_rival, stages }, claim, replicating)
    }
}
