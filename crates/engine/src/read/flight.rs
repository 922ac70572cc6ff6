//! Reads from the store: one flight for each run of pages, which everyone who needs those pages may join.
//!
//! A flight can be joined only once it has its slots, so nobody waits in another team's queue. It keeps trying for as
//! long as anyone waits for it, and each waiter has its own patience.
//!
//! The link and the event loop take bytes in order of arrival, so fair turns at the slots don't keep a count's reads from
//! delaying a page's. While pages are reading, other searches therefore have only so many bytes in flight.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::{
    sync::{oneshot, watch},
    time::{Instant, sleep, sleep_until, timeout},
};

use super::{
    allowance::Allowance,
    hedge::{Hedging, transfer},
};
use crate::{
    Class, Store, StoreError, Wait,
    account::{Account, Phase},
    budget::{Budget, Permit, Size},
    page::{PAGE, Run},
    pool::Pool,
    store::{MOST_DAMAGED, Turn},
};

/// A request takes one slot, and one more for each so many bytes, which bounds the bytes in flight too.
const BYTES_PER_SLOT: usize = 48 << 10;
/// What other searches have in flight beside pages, for each core. An event loop takes that in within 20 ms, and at usual
/// latencies it brings 130 MB/s. See `journal/counts-at-full-size.md`.
const BYTES_BESIDE_PAGES: usize = 8 << 20;
/// The most copies of one request in flight.
const MOST_COPIES: usize = 3;
/// A read that has failed so often may be of an object that the store can't give out.
const SUSPICIOUS: u32 = 5;
/// A longer read is not sent twice from the start: its bytes would cost more than its latency.
const LONGEST_COPIED: usize = 256 << 10;
/// A request this slow is sent again even if no hedge is allowed, and one twice as slow is given up.
pub(crate) const STALLED: Duration = Duration::from_secs(1);
/// The most suspects that are remembered. Another read will find any other again.
const MOST_SUSPECTS: usize = 4096;
/// Dropping a request closes its connection, so a flight that nobody awaits gets this long to land.
const GRACE: Duration = Duration::from_millis(200);

/// Verified pages as stored, and the number of the first.
pub(super) type Landed = (u64, Bytes);
type Outcome = Option<Result<Landed, StoreError>>;
type Call = oneshot::Sender<watch::Receiver<Outcome>>;

/// An object that a read found missing or damaged. It may only have been replaced, or the store may have been wrong.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Suspect {
    /// The object.
    pub id: u128,
    /// What could not be read of it.
    pub range: Range<u64>,
}

#[derive(Default)]
pub(crate) struct Counters {
    pub requests: AtomicU64,
    pub copies: AtomicU64,
    pub hedges: AtomicU64,
    pub failures: AtomicU64,
    pub corrupt: AtomicU64,
    pub shared: AtomicU64,
}

pub(crate) struct Flights {
    store: Store,
    pool: Option<Arc<Pool>>,
    pub slots: Arc<Budget>,
    pub counters: Counters,
    beside_pages: Arc<Budget>,
    /// When a page last asked for a read.
    last_urgent: Mutex<Option<Instant>>,
    /// When a read that had waited for room beside pages last got it.
    last_let_go: Mutex<Option<Instant>>,
    /// By object, first page and end.
    airborne: Mutex<BTreeMap<(u128, u64, u64), watch::Sender<Outcome>>>,
    /// The reads that wait for a turn or for slots: the same, and a ticket.
    standing_by: Mutex<BTreeMap<(u128, u64, u64, u64), Call>>,
    tickets: AtomicU64,
    hedging: Mutex<Hedging>,
    pub allowance: Mutex<Allowance>,
    last_failure: Mutex<Option<(Instant, String)>>,
    suspects: Mutex<BTreeMap<u128, Range<u64>>>,
}

fn slots_for(run: &Run) -> usize {
    1 + run.stored_len() / BYTES_PER_SLOT
}

fn is_recent(time: &Mutex<Option<Instant>>) -> bool {
    time.lock().is_some_and(|time| time.elapsed() < STALLED)
}

impl Flights {
    pub fn new(store: Store, pool: Option<Arc<Pool>>, slots: Size, cores: usize) -> Arc<Self> {
        let (counters, airborne, standing_by, tickets, last_failure, suspects) = Default::default();
        let (slots, hedging) = (Budget::new(slots), Mutex::new(Hedging::new()));
        let allowance = Mutex::new(Allowance::new(cores));
        Arc::new(Self {
            store,
            pool,
            slots,
            counters,
            beside_pages: Budget::new(Size {
                main: BYTES_BESIDE_PAGES * cores,
                headroom: 0,
                light: 0,
                heavy: usize::MAX,
            }),
            last_urgent: Mutex::default(),
            last_let_go: Mutex::default(),
            airborne,
            standing_by,
            tickets,
            hedging,
            allowance,
            last_failure,
            suspects,
        })
    }

    pub fn take_suspects(&self) -> Vec<Suspect> {
        std::mem::take(&mut *self.suspects.lock()).into_iter().map(|(id, range)| Suspect { id, range }).collect()
    }

    fn suspect(&self, run: &Run) {
        let mut suspects = self.suspects.lock();
        if suspects.len() < MOST_SUSPECTS {
            suspects.insert(run.id, run.pages.start * PAGE as u64..run.len.min(run.pages.end * PAGE as u64));
        }
    }

    /// Why reads begun at `since` may have got no answer.
    pub fn trouble(&self, since: Instant) -> StoreError {
        match &*self.last_failure.lock() {
            Some((at, cause)) if *at >= since => StoreError::Unavailable(cause.clone()),
            _ => StoreError::Unavailable("the object store did not answer in time".into()),
        }
    }

    /// Gets at least the pages of `run`. It waits until they come, or until the store says that they never will.
    pub async fn fetch(
        self: &Arc<Self>,
        account: &Arc<Account>,
        run: Run,
        is_urgent: bool,
    ) -> Result<Landed, StoreError> {
        let mut _room = None;
        let mut flight = match self.join(&run) {
            Some(flight) => flight,
            None => tokio::select! {
                biased;
                leave = async {
                    _room = self.make_way_for_pages(account, &run, is_urgent).await;
                    let turn = self.store.throttle.turn(account, slots_for(&run), is_urgent).await;
                    (turn, self.slots.acquire(account, slots_for(&run)).await)
                } => self.join(&run).unwrap_or_else(|| self.launch(account.clone(), run, leave, is_urgent)),
                flight = self.stand_by(&run) => flight,
            },
        };
        let (_served, step) = (account.enter(Phase::Served), account.trail.step());
        let outcome = flight.wait_for(Option::is_some).await.ok().and_then(|outcome| outcome.clone());
        step.waited_for(Wait::Store);
        outcome.unwrap_or_else(|| Err(StoreError::stopping()))
    }

    /// This counts as waiting for the store and not for a turn, so it narrows no door.
    async fn make_way_for_pages(&self, account: &Arc<Account>, run: &Run, is_urgent: bool) -> Option<Permit> {
        if is_urgent {
            *self.last_urgent.lock() = Some(Instant::now());
        }
        if is_urgent || account.class != Class::Search || !is_recent(&self.last_urgent) {
            return None;
        }
        if let Some(room) = self.beside_pages.try_acquire(account, run.stored_len()) {
            return Some(room);
        }
        let (_served, step) = (account.enter(Phase::Served), account.trail.step());
        let room = self.beside_pages.acquire(account, run.stored_len()).await;
        step.waited_for(Wait::Store);
        *self.last_let_go.lock() = Some(Instant::now());
        Some(room)
    }

    /// Joins the first flight that is launched with these pages. It may well have landed before this read's turn comes.
    async fn stand_by(&self, run: &Run) -> watch::Receiver<Outcome> {
        let (call, called) = oneshot::channel();
        let key = (run.id, run.pages.start, run.pages.end, self.tickets.fetch_add(1, Relaxed));
        self.standing_by.lock().insert(key, call);
        scopeguard::defer!(drop(self.standing_by.lock().remove(&key)));
        called.await.expect("a call is dropped only once it is made, or with this future")
    }

    fn join(&self, run: &Run) -> Option<watch::Receiver<Outcome>> {
        let airborne = self.airborne.lock();
        let mut nearest = airborne.range((run.id, 0, 0)..=(run.id, run.pages.start, u64::MAX)).rev().take(4);
        let (_, flight) = nearest.find(|((_, _, end), _)| *end >= run.pages.end)?;
        self.counters.shared.fetch_add(1, Relaxed);
        Some(flight.subscribe())
    }

    fn launch(
        self: &Arc<Self>,
        account: Arc<Account>,
        run: Run,
        (turn, slots): (Turn, Permit),
        is_urgent: bool,
    ) -> watch::Receiver<Outcome> {
        let key = (run.id, run.pages.start, run.pages.end);
        let (sender, receiver) = watch::channel(None);
        match self.airborne.lock().entry(key) {
            Entry::Occupied(rival) => return rival.get().subscribe(),
            Entry::Vacant(place) => _ = place.insert(sender.clone()),
        }
        let (first, last) = ((run.id, run.pages.start, 0, 0), (run.id, run.pages.end, 0, 0));
        for (_, call) in self.standing_by.lock().extract_if(first..last, |key, _| key.2 <= run.pages.end) {
            self.counters.shared.fetch_add(1, Relaxed);
            call.send(sender.subscribe()).ok();
        }
        let (flights, for_copy) =
            (self.clone(), is_urgent.then(|| self.slots_for_copy(&account, &run, &slots)).flatten());
        let payer = account.clone();
        let flight = async move {
            let first_turn = Mutex::new(Some(turn));
            let attempt = |patience, is_copy| {
                flights.attempt(&account, &run, first_turn.lock().take(), patience, (is_urgent, is_copy))
            };
            let mut copies = FuturesUnordered::new();
            tokio::select! {
                biased;
                outcome = flights.race(&run, &mut copies, attempt, for_copy.is_some()) => {
                    flights.airborne.lock().remove(&key);
                    if outcome.is_ok() && sender.is_closed() {
                        account.note_unused_read(run.stored_len());
                    }
                    sender.send_replace(Some(outcome.map(|stored| (run.pages.start, stored))));
                    // The copies that lost land too, since a new connection costs a slow store more than an answer.
                    let _slots = for_copy.into_iter().chain([slots]).next();
                    // While the store limits reads, they may still be waiting for a turn that others need.
                    let patience = if flights.store.throttle.is_on() { GRACE } else { Duration::MAX };
                    timeout(patience, copies.count()).await.ok();
                }
                () = flights.abandoned(key, &sender) => {}
            }
        };
        tokio::spawn(Pool::charging(self.pool.clone(), payer, Box::pin(flight)));
        receiver
    }

    /// A round of reads ends with its slowest, and the faster of two copies is seldom slow (`journal/hedging.md`). A copy
    /// takes only slots that are free.
    fn slots_for_copy(&self, account: &Arc<Account>, run: &Run, first: &Permit) -> Option<Permit> {
        if run.stored_len() > LONGEST_COPIED || self.store.throttle.is_on() || self.hedging.lock().is_queuing() {
            return None;
        }
        let slots = self.slots.try_acquire(account, first.bytes()).filter(|_| self.allowance.lock().copy())?;
        self.counters.copies.fetch_add(1, Relaxed);
        account.record(|stats| stats.store_copies += 1);
        Some(slots)
    }

    /// Ends once nobody waits for the flight, and nobody can start to.
    async fn abandoned(&self, key: (u128, u64, u64), sender: &watch::Sender<Outcome>) {
        loop {
            sender.closed().await;
            sleep(GRACE).await;
            let mut airborne = self.airborne.lock();
            if sender.is_closed() {
                airborne.remove(&key);
                return;
            }
        }
    }

    /// Sends the request, and again whenever it fails or is slow, until one copy brings undamaged pages.
    async fn race<F: Future<Output = Result<Bytes, StoreError>>>(
        &self,
        run: &Run,
        copies: &mut FuturesUnordered<F>,
        attempt: impl Fn(Duration, bool) -> F,
        is_copied: bool,
    ) -> Result<Bytes, StoreError> {
        self.allowance.lock().earn();
        let delay = self.hedging.lock().delay(run.stored_len());
        let stalled = (STALLED + transfer(run.stored_len())).max(2 * delay);
        let (mut failures, mut damaged) = (0, 0);
        copies.extend((0..=u8::from(is_copied)).map(|copy| attempt(2 * stalled, copy > 0)));
        let mut sent = Instant::now();
        let mut next = sent + delay;
        loop {
            tokio::select! {
                biased;
                Some(result) = copies.next() => {
                    match result {
                        Ok(stored) => return Ok(stored),
                        Err(StoreError::Corrupt(_)) if damaged + 1 < MOST_DAMAGED => damaged += 1,
                        Err(StoreError::Unavailable(cause)) => {
                            // A second look would add to the load of a store that asks for less.
                            if failures == SUSPICIOUS && !self.store.is_pushing_back() {
                                self.suspect(run);
                            }
                            *self.last_failure.lock() = Some((Instant::now(), cause));
                        }
                        Err(error) => {
                            self.suspect(run);
                            return Err(error);
                        }
                    }
                    self.counters.failures.fetch_add(1, Relaxed);
                    failures += 1;
                    next = Instant::now() + self.store.backoff(run.id, failures);
                    if next > Instant::now() || copies.len() + 1 >= MOST_COPIES {
                        continue;
                    }
                }
                () = sleep_until(next) => if !copies.is_empty() {
                    if copies.len() >= MOST_COPIES || !(sent.elapsed() >= stalled || self.may_hedge()) {
                        next = Instant::now() + delay;
                        continue;
                    }
                    self.counters.hedges.fetch_add(1, Relaxed);
                }
            }
            copies.push(attempt(stalled * (2 + failures.min(8)), !copies.is_empty()));
            sent = Instant::now();
            next = sent + delay;
        }
    }

    /// Whether reads are being answered, and take turns because they would queue on the way.
    pub fn is_congested(&self) -> bool {
        self.store.throttle.is_congested() || is_recent(&self.last_let_go)
    }

    /// Whether a request that is late may be sent again now. If so, that is paid for.
    pub fn may_hedge(&self) -> bool {
        !self.store.throttle.is_on() && self.allowance.lock().hedge()
    }

    pub fn are_slow(&self) -> bool {
        self.hedging.lock().is_slow()
    }

    async fn attempt(
        &self,
        account: &Arc<Account>,
        run: &Run,
        turn: Option<Turn>,
        patience: Duration,
        (is_urgent, is_copy): (bool, bool),
    ) -> Result<Bytes, StoreError> {
        let _turn = match turn {
            Some(turn) => turn,
            None => self.store.throttle.turn(account, slots_for(run), is_urgent).await,
        };
        self.counters.requests.fetch_add(1, Relaxed);
        account.record(|stats| stats.store_requests += 1);
        let start = Instant::now();
        let traffic = if is_copy { &self.store.costs.copies } else { self.store.costs.of(account.cause()) };
        let reply = timeout(patience, self.store.get(run.id, run.stored(), traffic)).await;
        let stored = reply.map_err(|_| self.trouble(start))??;
        self.hedging.lock().observe(stored.len(), start.elapsed());
        account.record(|stats| stats.store_bytes += stored.len() as u64);
        account.attain(Duration::from_nanos(stored.len() as u64));
        if !run.verify(&stored) {
            self.counters.corrupt.fetch_add(1, Relaxed);
            return Err(run.damaged());
        }
        Ok(stored)
    }
}
