//! Keeps a node within its memory when the reservations are wrong.
//!
//! Reservations are estimates, and what they forget goes free. So the process's real size has the last word. What the
//! reservations don't explain is charged like any other use, which shrinks the cache and holds new work back. If that is
//! not enough, the requests that [hold](crate::heap) most beyond their reservations are stopped.
//! See `journal/counted-memory.md`.

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    pin::Pin,
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    task::{Context, Poll},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::{Charge, Class, Engine, account::Account, heap::Held};

/// A request that holds less is never stopped, so ordinary ones cost no bookkeeping.
const NOTABLE: usize = 256 << 10;
/// What a stopped request holds counts as free for this long. After that it is taken to be stuck.
const UNWINDING: Duration = Duration::from_millis(100);

/// One request's memory on this node.
#[derive(Default)]
pub(crate) struct Holding {
    held: Arc<Held>,
    /// What its permits cover.
    pub reserved: AtomicUsize,
    is_listed: AtomicBool,
    /// When it was stopped, and whether it could never fit.
    stopped: OnceLock<(Instant, bool)>,
    stopping: Notify,
}

impl Holding {
    /// Ends once the request has been stopped, and says whether it could never fit.
    pub async fn stopped(&self) -> bool {
        loop {
            let stopping = self.stopping.notified();
            if let Some(&(_, is_hopeless)) = self.stopped.get() {
                return is_hopeless;
            }
            stopping.await;
        }
    }
}

pub(crate) struct Shortage {
    /// The requests that have held a notable amount.
    listed: Mutex<Vec<Weak<Account>>>,
    unreserved: Charge,
}

impl Shortage {
    pub fn new(unreserved: Charge) -> Self {
        Self { listed: Mutex::default(), unreserved }
    }

    #[cold]
    fn list(&self, account: &Arc<Account>) {
        let mut listed = self.listed.lock();
        if listed.len() == listed.capacity() {
            listed.retain(|account| account.strong_count() > 0);
        }
        listed.push(Arc::downgrade(account));
    }
}

pin_project_lite::pin_project! {
    /// A future whose allocations count as a request's.
    pub(crate) struct Counted<F> {
        #[pin]
        future: F,
        account: Arc<Account>,
        shortage: Arc<Shortage>,
    }
}

impl<F> Counted<F> {
    pub fn new(engine: &Engine, account: &Arc<Account>, future: F) -> Self {
        Self { future, account: account.clone(), shortage: engine.0.memory.shortage.clone() }
    }
}

impl<F: Future> Future for Counted<F> {
    type Output = F::Output;

    fn poll(self: Pin<&mut Self>, context: &mut Context) -> Poll<F::Output> {
        let this = self.project();
        let Holding { held, reserved, is_listed, .. } = &this.account.holding;
        let polled = held.count(|| this.future.poll(context));
        if held.bytes().max(reserved.load(Relaxed)) > NOTABLE && !is_listed.swap(true, Relaxed) {
            this.shortage.list(this.account);
        }
        polled
    }
}

/// A look at the process's resident memory, in bytes.
#[derive(Debug, Clone, Copy)]
pub struct Resident {
    /// Its size.
    pub bytes: usize,
    /// Whether the allocator has just given back all that it could, so that all of it is in use.
    pub is_in_use: bool,
    /// Above this requests are stopped, unless one is alone.
    pub tight: usize,
    /// Above this any request is.
    pub brink: usize,
}

/// A request that could be stopped, and what that would gain.
#[derive(Debug, Clone, Copy)]
struct Candidate {
    team: u32,
    arrived: tokio::time::Instant,
    bytes: usize,
}

/// Which of them to stop, to gain `needed` bytes. Stopping ends once those left have less than `slight` in all.
///
/// The team that holds most goes first, and its largest requests. But its oldest goes last, or a flood of equal ones
/// might never see one finish. If `spares_one`, a request is not stopped for its own sake.
fn choose(candidates: &[Candidate], mut needed: usize, slight: usize, spares_one: bool) -> Vec<usize> {
    let mut teams = BTreeMap::<u32, (usize, usize)>::new();
    for (at, candidate) in candidates.iter().enumerate() {
        let (bytes, oldest) = teams.entry(candidate.team).or_insert((0, at));
        *bytes += candidate.bytes;
        *oldest = if candidate.arrived < candidates[*oldest].arrived { at } else { *oldest };
    }
    let mut order = Vec::from_iter(0..candidates.len());
    order.sort_by_key(|&at| {
        let Candidate { team, bytes, .. } = candidates[at];
        (Reverse(teams[&team].0), team, teams[&team].1 == at, Reverse(bytes))
    });
    let mut left: usize = candidates.iter().map(|candidate| candidate.bytes).sum();
    let mut is_stopped = |at: usize| {
        let (before, was_needed) = (left, needed > 0);
        (left, needed) = (left - candidates[at].bytes, needed.saturating_sub(candidates[at].bytes));
        was_needed && if spares_one { left } else { before } >= slight
    };
    order.into_iter().take_while(|&at| is_stopped(at)).collect()
}

impl Engine {
    /// How much more could be reserved or charged before new work has to wait.
    pub fn spare_memory(&self) -> usize {
        let total = self.0.memory.total();
        total.limit.saturating_sub(total.used)
    }

    /// Makes room if the process is too large. It should be called every few milliseconds while that is near.
    pub fn keep_within(&self, resident: Resident) {
        let (shares, shortage) = (self.shares(), &self.0.memory.shortage);
        let spare_cache = self.0.reader.memory.bytes().saturating_sub(shares.cache);
        let (charged, is_tight) = (shortage.unreserved.bytes(), resident.is_in_use && resident.bytes > resident.tight);
        // The shares leave a ninth as much again for code, stacks and connections.
        let explained = self.accounted().saturating_sub(charged) + shares.all / 9;
        let unexplained = resident.bytes.saturating_sub(explained);
        shortage.unreserved.set(if is_tight { unexplained } else { unexplained.min(charged) });

        let in_use = resident.bytes.saturating_sub(spare_cache);
        if is_tight && in_use > resident.tight {
            self.stop_requests(in_use - resident.tight + shares.all / 16, in_use > resident.brink);
        }
    }

    fn stop_requests(&self, mut needed: usize, is_at_brink: bool) {
        let listed: Vec<_> = self.0.memory.shortage.listed.lock().iter().filter_map(Weak::upgrade).collect();
        let (mut accounts, mut candidates) = (Vec::new(), Vec::new());
        for account in listed.iter().filter(|account| account.class != Class::Upkeep) {
            let (held, reserved) = (account.holding.held.bytes(), account.holding.reserved.load(Relaxed));
            // Until the brink, a request that keeps to its reservations is safe.
            let bytes = if is_at_brink { held.max(reserved) } else { held.saturating_sub(reserved) };
            match account.holding.stopped.get() {
                Some((at, _)) if at.elapsed() < UNWINDING => needed = needed.saturating_sub(bytes),
                None if bytes > NOTABLE => {
                    accounts.push(account);
                    candidates.push(Candidate { team: account.team, arrived: account.deadline().arrived, bytes });
                }
                _ => {}
            }
        }
        let (shares, all) = (self.shares(), candidates.iter().map(|candidate| candidate.bytes).sum::<usize>());
        let slight = shares.all / 32;
        for at in choose(&candidates, needed, slight, !is_at_brink) {
            let (account, Candidate { team, bytes, .. }) = (accounts[at], candidates[at]);
            let is_hopeless = account.class == Class::Search && bytes > shares.all / 3 * 2 && all - bytes < slight;
            tracing::debug!(team, bytes, is_hopeless, "stopping a request for want of memory");
            account.holding.stopped.get_or_init(|| (Instant::now(), is_hopeless));
            account.holding.stopping.notify_waiters();
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::{Late, Limits, Share, Store, Work};

    const MIB: usize = 1 << 20;

    fn engine() -> Engine {
        let limits = Limits { memory: 1 << 30, cores: 2, disk_cache: None, memory_cache: None, inline: true, seed: 1 };
        Engine::new(limits, Store::new(vec![Arc::new(object_store::memory::InMemory::new())])).expect("a runtime")
    }

    fn look(engine: &Engine, mib: usize, is_in_use: bool) {
        engine.keep_within(Resident { bytes: mib * MIB, is_in_use, tight: 896 * MIB, brink: 960 * MIB });
    }

    /// A search that has allocated so many MiB, untouched, without a word to the engine.
    async fn holding(engine: &Engine, team: u32, mib: usize) -> (Work, Vec<u8>) {
        tokio::time::sleep(Duration::from_millis(1)).await;
        let work = engine.work(team, Class::Search);
        let bytes = work.run(async move { Vec::with_capacity(mib * MIB) }).await;
        (work, bytes)
    }

    fn fate((work, _): &(Work, Vec<u8>)) -> Option<Late> {
        work.within(std::future::pending::<()>()).now_or_never()?.err()
    }

    #[tokio::test(start_paused = true)]
    async fn the_largest_teams_largest_requests_are_stopped_but_not_its_oldest() {
        let (engine, mut requests) = (engine(), Vec::new());
        for (team, mib) in [(1, 90), (1, 40), (1, 50), (1, 10), (2, 100), (3, 300)] {
            requests.push(holding(&engine, team, mib).await);
        }
        let _covered = requests[5].0.reserve_from(Share::Ingest, 300 * MIB).await;
        for (mib, is_in_use, stopped) in [(890, true, vec![]), (1_000, false, vec![]), (900, true, vec![1, 2])] {
            look(&engine, mib, is_in_use);
            assert_eq!(Vec::from_iter((0..6).filter(|&at| fate(&requests[at]).is_some())), stopped);
        }
        assert!(matches!(fate(&requests[1]), Some(Late::Overloaded(_))));
    }

    #[tokio::test(start_paused = true)]
    async fn a_lone_request_may_go_to_the_brink_and_is_then_told_not_to_retry() {
        let engine = engine();
        let (hog, quiet) = (holding(&engine, 1, 850).await, holding(&engine, 2, 1).await);
        look(&engine, 950, true);
        assert_eq!((fate(&hog), fate(&quiet)), (None, None));
        look(&engine, 970, true);
        assert_eq!((fate(&hog), fate(&quiet)), (Some(Late::TooLarge), None));
    }

    #[tokio::test(start_paused = true)]
    async fn memory_that_nobody_reserved_holds_new_work_back_until_it_is_freed() {
        let engine = engine();
        let is_granted = || engine.work(1, Class::Ingest).reserve(200 * MIB).now_or_never().is_some();
        for (mib, is_in_use, granted) in
            [(1_000, false, true), (900, true, false), (890, false, false), (300, false, true)]
        {
            look(&engine, mib, is_in_use);
            assert_eq!(is_granted(), granted, "at {mib} MiB");
        }
    }
}
