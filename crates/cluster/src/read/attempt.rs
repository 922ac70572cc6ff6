//! One request's reading of a snapshot, and planning it again when data has moved.

use std::{collections::BTreeSet, ops::Deref, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tidewrack_engine::{LONGEST_READ, Late, Stage, Stats, Wait, Work};
use tidewrack_index::Filter;
use tokio::time::{Instant, sleep, timeout_at};

use super::{
    Reading,
    memory::{Room, Scratch},
    snapshot::Snapshot,
};
use crate::{
    Caller, Error,
    base::fault::{Fault, Outcome},
    ledger::holds::Cutoffs,
    members::Placement,
    views::{Current, Searchers},
};

/// Planning again stops after this long, unless the team's layout keeps changing.
const PATIENCE: Duration = Duration::from_millis(1_500);
const REPLANS: usize = 8;
/// A read that has lost so much time by starting again might have kept to its limit otherwise.
const SETBACK: Duration = Duration::from_secs(2);
/// It gives up so long before that limit, at which the node that took the request would call it too long for good.
const LAST_WORD: Duration = Duration::from_millis(500);

/// A [`Snapshot`] with the request that reads it. Data that has moved takes a new attempt, in a later view.
pub struct Attempt {
    pub snapshot: Snapshot,
    pub reading: Arc<Reading>,
    pub work: Work,
    caller: Caller,
    pub placement: Arc<Placement>,
    /// Picks among the owners of a large segment.
    pub turn: u64,
    /// Whether the request has read notes, so that their expiry matters to it.
    pub has_read_notes: Arc<Mutex<bool>>,
    /// The segments that were searched.
    pub read: Mutex<BTreeSet<u32>>,
    /// The tails for which another holder is asked before their late writer.
    pub passed_on: Mutex<BTreeSet<u32>>,
    /// What other nodes have spent.
    pub remote: Arc<Mutex<Stats>>,
    /// For what its scans can't hold in memory.
    pub scratch: Scratch,
    /// The same spans in a later view, once a [step](Self::step) has found that they have moved.
    newer: Mutex<Option<Arc<Attempt>>>,
}

impl Deref for Attempt {
    type Target = Snapshot;

    fn deref(&self) -> &Snapshot {
        &self.snapshot
    }
}

/// The team's spans as of one sequence number, without what one view hides as deleted or expired, and where that view
/// has them. A later view does as well, if it hides no more.
///
/// Sources are numbered: the catalog's segments first, then the extents.
impl Reading {
    /// A new temporary file.
    pub fn scratch(&self) -> Scratch {
        Scratch::new(&self.cx.config.scratch, &self.spilled, &self.cx.space)
    }
}

impl Attempt {
    /// Takes the newest snapshot, or an earlier one that a cursor names.
    pub async fn take(reading: &Arc<Reading>, caller: &Caller, work: &Work, sequence: Option<u64>) -> Outcome<Self> {
        let step = work.trail().step();
        let mut current = reading.views.view_for(caller).await?;
        step.was(Stage::Barrier);
        step.waited_for(Wait::Transit);
        // A rescue can't wait for the bucket.
        if !caller.rescuing
            && let Some(oldest) = work.within(reading.views.expiry.oldest_overdue(&current.view)).await??
        {
            current = work.within(reading.views.caught_up(caller.team, oldest)).await??;
        }
        Ok(Self::of(reading, caller, work, Snapshot::new(current, sequence)?))
    }

    /// On the last view that this node had, if the caller's key was valid then.
    pub fn unconfirmed(reading: &Arc<Reading>, caller: &Caller, work: &Work) -> Option<Self> {
        let mut last = Snapshot::new(reading.views.last_for(caller)?, None).ok()?;
        last.is_confirmed = false;
        Some(Self::of(reading, caller, work, last))
    }

    fn of(reading: &Arc<Reading>, caller: &Caller, work: &Work, snapshot: Snapshot) -> Self {
        Self {
            snapshot,
            reading: reading.clone(),
            work: work.clone(),
            caller: *caller,
            placement: reading.members.placement(),
            turn: reading.cx.random.number(),
            has_read_notes: Arc::default(),
            read: Mutex::default(),
            passed_on: Mutex::default(),
            remote: Arc::default(),
            scratch: reading.scratch(),
            newer: Mutex::default(),
        }
    }

    /// Another of the same request, on other spans of the same view.
    fn on(&self, snapshot: Snapshot) -> Self {
        Self {
            snapshot,
            reading: self.reading.clone(),
            work: self.work.clone(),
            placement: self.placement.clone(),
            has_read_notes: self.has_read_notes.clone(),
            read: Mutex::default(),
            passed_on: Mutex::default(),
            remote: self.remote.clone(),
            scratch: self.reading.scratch(),
            newer: Mutex::default(),
            ..*self
        }
    }

    /// Only the spans that are unsealed, or whose seals a restore may lack. They can be read without the bucket. If it is
    /// planned again, the segments that may hold them are read too, and have others.
    pub async fn unsealed(self) -> Outcome<Self> {
        let part = self.reading.views.unsealed_part(&self.current.view).await?;
        Ok(Self { snapshot: self.snapshot.unsealed(part), ..self })
    }

    /// See [`Snapshot::divided`].
    pub fn divided(&self, bytes: u64) -> Vec<Self> {
        self.snapshot.divided(bytes).into_iter().map(|part| self.on(part)).collect()
    }

    /// See [`Snapshot::by_cutoffs`].
    pub fn by_cutoffs(&self, cutoffs: Cutoffs) -> Self {
        self.on(self.snapshot.by_cutoffs(cutoffs))
    }

    /// Whether all is still there that the request could have read from a `start` on.
    pub fn has_all_from(&self, earlier: &Self, start: u64) -> bool {
        self.has_all_of(earlier, start, *earlier.has_read_notes.lock())
    }

    /// Takes a snapshot and reads it, again whenever data has moved meanwhile.
    pub async fn read<T, F: Future<Output = Outcome<T>>>(
        reading: &Arc<Reading>,
        caller: &Caller,
        work: &Work,
        sequence: Option<u64>,
        read: impl Fn(Arc<Self>) -> F,
    ) -> Outcome<T> {
        Self::take(reading, caller, work, sequence).await?.read_with(sequence.is_none(), read).await
    }

    /// The same for one that has been taken. If it `may_move_on`, it need not keep its sequence number.
    pub async fn read_with<T, F: Future<Output = Outcome<T>>>(
        self,
        may_move_on: bool,
        read: impl Fn(Arc<Self>) -> F,
    ) -> Outcome<T> {
        let (mut snapshot, began) = (Arc::new(self), Instant::now());
        for replans in 0.. {
            let outcome = match replans > 0 && began.elapsed() >= SETBACK && !snapshot.work.past().is_job {
                true => Box::pin(after_setback(&snapshot.work, read(snapshot.clone()))).await,
                false => read(snapshot.clone()).await,
            };
            match outcome {
                Err(fault) if may_move_on => snapshot = Arc::new(snapshot.start_again(fault, replans).await?),
                Err(fault) => snapshot = Arc::new(snapshot.replan(fault, replans).await?),
                done => return done,
            }
        }
        unreachable!("replanning gives up")
    }

    /// Takes one step of a long read. If data has moved, only this step is taken again, and later ones start from the new view.
    /// So what it returns must not name sources.
    pub async fn step<T, F: Future<Output = Outcome<T>>>(
        self: &Arc<Self>,
        step: impl Fn(Arc<Self>) -> F,
    ) -> Outcome<T> {
        for replans in 0.. {
            let latest = self.newer.lock().clone().unwrap_or_else(|| self.clone());
            let fault = match step(latest.clone()).await {
                Err(fault) => fault,
                done => return done,
            };
            // If the earlier steps have counted spans that are now gone, the whole read has to start again.
            let newer = latest.replan(fault.clone(), replans).await?;
            let snapshot = newer.snapshot.back_to(self, *self.has_read_notes.lock()).ok_or(fault)?;
            *self.newer.lock() = Some(Arc::new(Self { snapshot, ..newer }));
        }
        unreachable!("replanning gives up")
    }

    /// Like [`Self::replan`], for a read that has given out nothing yet. An old sequence number without what was deleted
    /// or has expired since is a state that the team never had, so the snapshot then moves on as a whole.
    pub async fn start_again(&self, fault: Fault, replans: usize) -> Outcome<Self> {
        let mut newer = self.replan(fault, replans).await?;
        if !newer.has_all_from(self, 0) {
            newer.snapshot.sequence = newer.current.view.sequence;
        }
        Ok(newer)
    }

    /// Called with the fault of a read. If the data may only have moved, it returns the same sequence number in a newer
    /// view, which hides what was deleted or has expired since.
    pub async fn replan(&self, fault: Fault, replans: usize) -> Outcome<Self> {
        if !matches!(fault, Fault::Moved(_)) || replans >= REPLANS {
            return Err(self.lasting(fault).await);
        }
        self.reading.cx.metrics.replans.inc();
        let newer = Self::take(&self.reading, &self.caller, &self.work, Some(self.sequence)).await?;
        if newer.current.view.layout.version == self.current.view.layout.version {
            if self.work.arrived().elapsed() > PATIENCE {
                return Err(self.lasting(fault).await);
            }
            sleep(Duration::from_millis(100)).await;
        }
        // With the same turn it asks the same searchers, who have kept what they have found.
        let (snapshot, turn) = (newer.snapshot.in_place_of(self), self.turn);
        Ok(Self { snapshot, turn, remote: self.remote.clone(), has_read_notes: self.has_read_notes.clone(), ..newer })
    }

    /// A segment that is gone or corrupt, though the team still has it, is not worth asking for again.
    async fn lasting(&self, fault: Fault) -> Fault {
        let (Fault::Moved(cause) | Fault::Corrupt(cause)) = &fault else { return fault };
        let Ok(Current { view, .. }) = self.reading.views.latest(self.caller.team).await else { return fault };
        match fault.objects().into_iter().any(|id| view.layout.segments.contains_key(&id)) {
            true => Error::Damaged(format!("{cause}; an operator must put it back into the bucket")).into(),
            false => fault,
        }
    }

    /// The team's searchers, of which the fit ones may be asked.
    pub fn searchers(&self) -> Arc<Searchers> {
        self.current.catalog().searchers(&self.reading.members, &self.placement)
    }

    /// The memory for one page of keys. A search holds a few at a time, and so does each searcher for it.
    pub fn room_for_keys(&self) -> usize {
        self.reading.cx.engine.shares().search / 10
    }

    /// What the request has cost on all nodes.
    pub fn stats(&self) -> Stats {
        let mut stats = Stats { queued: self.work.past().waited, ..self.work.stats() };
        stats.add(*self.remote.lock());
        stats
    }

    /// An empty one for its request.
    pub fn room(&self) -> Room<'_> {
        Room::new(&self.reading.cx.engine, &self.work, 0)
    }

    /// Fails if its sources lack spans of the lost and found that are yet to be saved.
    pub async fn refuse_if_awaited(&self, filter: &Filter) -> Outcome<()> {
        crate::found::refuse_if_awaited(&self.current.view, filter, &self.work).await
    }
}

/// Runs a read that has started again. If it then takes too long, that says nothing about another try.
async fn after_setback<T>(work: &Work, read: impl Future<Output = Outcome<T>>) -> Outcome<T> {
    let mut read = std::pin::pin!(read);
    // A read in several parts has a new limit for each.
    while let Some(end) = Some(work.arrived() + LONGEST_READ - LAST_WORD).filter(|&end| end > Instant::now()) {
        match timeout_at(end, &mut read).await {
            Ok(Err(fault)) if fault == Late::TooLong(LONGEST_READ).into() => break,
            Ok(outcome) => return outcome,
            Err(_) => {}
        }
    }
    Err(Fault::unavailable("the search had to start again, since spans were deleted or expired, and ran out of time"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_read_that_started_again_is_not_refused_for_good_for_its_length() {
        let work = crate::test_engine().work(1, tidewrack_engine::Class::Search);
        let is_passing = |outcome: Outcome<()>| matches!(outcome, Err(Fault::Final(Error::Unavailable(_))));
        assert!(is_passing(after_setback(&work, async { Err(Late::TooLong(LONGEST_READ).into()) }).await));
        assert!(!is_passing(after_setback(&work, async { Err(Late::TooLarge.into()) }).await));
        assert!(is_passing(after_setback(&work, std::future::pending()).await));
        assert!(work.arrived().elapsed() < LONGEST_READ);
    }
}
