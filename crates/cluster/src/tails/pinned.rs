//! A tail that is in use, and how its readers share its lock with its writer.

use std::{
    future::poll_fn,
    ops::Deref,
    pin::pin,
    sync::{Arc, atomic::Ordering},
    task::Poll,
    time::Duration,
};

use parking_lot::Mutex;
use scopeguard::{ScopeGuard, guard};
use tidewrack_index::{Error, Result, Tail};
use tokio::{
    sync::{Notify, OwnedRwLockReadGuard, OwnedRwLockWriteGuard, oneshot},
    time::sleep,
};

use super::{SharedTail, Tails, stream};
use crate::ledger::TeamId;

/// How long the lock is kept for one that has waited for it, and now waits for the CPU.
const KEPT: Duration = Duration::from_millis(2);
/// A writer that has come too late so often keeps its place, or a flood of searches could shut it out.
const WRITERS_TRIES: usize = 3;

pub type Lender = tidewrack_index::Lender<OwnedRwLockReadGuard<Tail>>;

impl SharedTail {
    /// Waits for the read lock.
    pub(super) async fn read(&self) -> OwnedRwLockReadGuard<Tail> {
        loop {
            if let Ok(tail) = self.tail.clone().try_read_owned() {
                return tail;
            }
            if let Some(tail) = if_in_time(self.tail.clone().read_owned()).await {
                return tail;
            }
        }
    }

    /// Waits for the write lock. Pages have the CPU before writes, and must not find it held by one that waits for its turn.
    pub async fn write(&self) -> OwnedRwLockWriteGuard<Tail> {
        for _ in 0..WRITERS_TRIES {
            if let Ok(tail) = self.tail.clone().try_write_owned() {
                return tail;
            }
            if let Some(tail) = if_in_time(self.tail.clone().write_owned()).await {
                return tail;
            }
        }
        self.tail.clone().write_owned().await
    }
}

/// Tokio gives a lock to a waiter whenever that may next run, and on the pool that can be seconds later, with all others behind it.
/// So a task of its own waits, and lets go if the caller doesn't come.
async fn if_in_time<G: Send + 'static>(lock: impl Future<Output = G> + Send + 'static) -> Option<G> {
    let (offer, offered) = oneshot::channel();
    tokio::spawn(async move {
        let kept = Arc::new(Mutex::new(Some(lock.await)));
        if offer.send(Arc::downgrade(&kept)).is_ok() {
            sleep(KEPT).await;
        }
    });
    offered.await.ok()?.upgrade()?.lock().take()
}

/// How many tails that could be dropped a search pins before it knows that it needs them.
const NEWEST_SPARE: usize = 2;

impl Tails {
    /// A team's tails as they are, with their extents' numbers, newest first. Standbys and one that is being rebuilt are left out. So are all but
    /// the newest spare ones: an outage of the bucket leaves hundreds, and searches that overlap would keep them from being dropped.
    pub async fn in_memory(&self, team: TeamId) -> Vec<(u64, Pinned)> {
        self.standbys.note_search(team);
        let own =
            |(&stream, entry): (&u128, &super::Entry)| (stream as u64, entry.held.clone(), entry.spare_from.is_none());
        let mut own =
            Vec::from_iter(self.entries.lock().range(stream(team, 0)..=stream(team, u64::MAX)).rev().map(own));
        let mut spare = 0..NEWEST_SPARE;
        own.retain(|(_, held, is_open)| {
            *is_open || (!held.is_standby.load(Ordering::Relaxed) && spare.next().is_some())
        });
        let mut tails = Vec::with_capacity(own.len());
        for (extent, held, is_open) in own {
            let tail = if is_open { Some(held.read().await) } else { held.tail.clone().try_read_owned().ok() };
            if let Some(batches) = tail.map(|tail| tail.indexed_batches()).filter(|&batches| batches > 0) {
                tails.push((extent, Pinned::new(held, batches, self.released.clone())));
            }
        }
        tails
    }
}

/// A tail that can't be dropped while this is held. It still takes writes.
pub struct Pinned {
    held: Arc<SharedTail>,
    batches: u32,
    emptied: u32,
    /// Dropped after the tail.
    _release: ScopeGuard<Arc<Notify>, fn(Arc<Notify>)>,
}

impl Pinned {
    pub(super) fn new(held: Arc<SharedTail>, batches: u32, released: Arc<Notify>) -> Self {
        let emptied = held.emptied.load(Ordering::Relaxed);
        Self { held, batches, emptied, _release: guard(released, |all| all.notify_waiters()) }
    }

    /// How many batches it has at least.
    pub fn batches(&self) -> u32 {
        self.batches
    }

    async fn read(&self) -> Result<OwnedRwLockReadGuard<Tail>> {
        let tail = self.held.read().await;
        let is_whole =
            self.held.emptied.load(Ordering::Relaxed) == self.emptied && tail.indexed_batches() >= self.batches;
        if is_whole { Ok(tail) } else { Err(Error::Unavailable("an extent could not be rebuilt".into())) }
    }

    /// Runs an operation that has its tail from `lender`. However long that takes, a write waits for one step of it at most.
    pub async fn lend<T>(&self, lender: &Lender, operation: impl Future<Output = Result<T>>) -> Result<T> {
        let mut operation = pin!(operation);
        loop {
            let mut tail = Some(self.read().await?);
            // The poll after a step comes when the operation has been woken.
            let step = poll_fn(|context| match tail.take() {
                Some(tail) => lender.during(tail, || operation.as_mut().poll(context)).map(Some),
                None => Poll::Ready(None),
            });
            if let Some(outcome) = step.await {
                return outcome;
            }
        }
    }

    /// Keeps writes out from now on.
    pub(super) async fn hold(self) -> Result<InUse> {
        Ok(InUse { tail: self.read().await?, _pinned: self })
    }
}

/// A tail that can't be dropped or added to while this is held.
pub struct InUse {
    tail: OwnedRwLockReadGuard<Tail>,
    _pinned: Pinned,
}

impl Deref for InUse {
    type Target = Tail;

    fn deref(&self) -> &Tail {
        &self.tail
    }
}

#[cfg(test)]
mod tests {
    use futures::poll;
    use prometheus_client::metrics::gauge::Gauge;
    use tokio::time::timeout;

    use super::*;
    use crate::tails::Tails;

    #[tokio::test(start_paused = true)]
    async fn a_search_that_gets_no_cpu_keeps_no_write_waiting() {
        let held = Tails::new(&crate::test_engine(), Gauge::default()).entry(1, true);
        let (pinned, lender) = (Pinned::new(held.clone(), 0, Arc::default()), Lender::default());
        let mut search = pin!(pinned.lend(&lender, std::future::pending::<Result<()>>()));
        for _ in 0..3 {
            assert!(poll!(&mut search).is_pending());
            let write = held.tail.try_write().expect("the search is between two steps");
            assert!(poll!(&mut search).is_pending());
            tokio::task::yield_now().await;
            drop(write);
            assert!(timeout(2 * KEPT, held.tail.write()).await.is_ok(), "the search has not come for its turn");
        }
        held.emptied.fetch_add(1, Ordering::Relaxed);
        assert!(matches!(search.await, Err(Error::Unavailable(_))));
    }

    #[tokio::test(start_paused = true)]
    async fn a_write_that_gets_no_cpu_keeps_no_search_waiting_and_is_not_shut_out() {
        let held = Tails::new(&crate::test_engine(), Gauge::default()).entry(1, true);
        let (mut step, mut write) = (held.read().await, pin!(held.write()));
        for _ in 0..WRITERS_TRIES {
            assert!(poll!(&mut write).is_pending());
            tokio::task::yield_now().await;
            drop(step);
            step = timeout(2 * KEPT, held.read()).await.expect("the write has not come for its turn");
        }
        assert!(poll!(&mut write).is_pending());
        drop(step);
        assert!(held.tail.try_read().is_err() && poll!(&mut write).is_ready());
    }
}
