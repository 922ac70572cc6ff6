//! Reads from the store: one flight for each run of pages, which everyone who needs those pages may join.
//!
//! A flight can be joined only once it has its slots, so nobody waits in another team's queue. It keeps trying for as
//! long as anyone waits for it, and each waiter has its own patience.
//!
//! The flights of scans and of prefetch are in the background, and so are a page's once it has asked for much. They wait for room on the
//! [`Link`], and are sent again only if they are stuck. No other read joins one, since it would take on that pace.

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
    link::Link,
    troubles::Troubles,
};
use crate::{
    Cause, Store, StoreError, Wait,
    account::{Account, Phase},
    budget::{Budget, Permit, Size},
    deadline::{LONGEST_ROUND, STALL},
    page::{PAGE, Run},
    pool::Pool,
    store::{MOST_DAMAGED, Turn},
};

/// A request takes one slot, and one more for each so many bytes, which bounds the bytes in flight too.
const BYTES_PER_SLOT: usize = 48 << 10;
/// A background read is stuck once it has taken so many times as long as nearly all do.
const STUCK: u32 = 3;
/// The most copies of one request in flight.
const MOST_COPIES: usize = 3;
/// A read that has failed so often may be of an object that the store can't give out.
const SUSPICIOUS: u32 = 5;
/// A longer read is not sent twice from the start: its bytes would cost more than its latency.
const LONGEST_COPIED: usize = 256 << 10;
/// A page may ask one node for so many bytes at once. More would fill its link, and hold up every message there.
const MOST_UNPACED: usize = 8 << 20;
/// A request this slow is sent again even if no hedge is allowed. The first tries are kept for as long as their reader waits, and
/// others are given up once they are twice as slow.
pub(crate) const STALLED: Duration = Duration::from_secs(1);
/// The most suspects that are remembered. Another read will find any other again.
const MOST_SUSPECTS: usize = 4096;
/// Dropping a request closes its connection, so a flight that nobody awaits gets this long to land.
const GRACE: Duration = Duration::from_millis(200);

/// Verified pages as stored, and the number of the first.
pub(super) type Landed = (u64, Bytes);
type Outcome = Option<Result<Landed, StoreError>>;
type Call = oneshot::Sender<watch::Receiver<Outcome>>;

/// The pages of a flight, or of a read that needs one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Key {
    id: u128,
    first: u64,
    end: u64,
    is_background: bool,
}

impl Key {
    /// Sorts before all that start at this page of its object.
    fn at(self, page: u64) -> Self {
        Self { id: self.id, first: page, end: 0, is_background: false }
    }

    fn serves(self, read: Key) -> bool {
        self.first <= read.first && read.end <= self.end && (read.is_background || !self.is_background)
    }
}

/// One of a flight's requests.
struct Try {
    cause: Cause,
    is_background: bool,
    is_copy: bool,
}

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
    /// By [`Uncopied`].
    pub uncopied: [AtomicU64; Uncopied::NAMES.len()],
}

/// Why a short page's read was sent only once.
#[derive(Clone, Copy)]
pub(crate) enum Uncopied {
    Long,
    /// Its endpoint is limited, has lately asked for less, or lags.
    Endpoint,
    Connections,
    Queue,
    Cpu,
    Slots,
    Allowance,
}

impl Uncopied {
    pub const NAMES: [&str; 7] = ["long", "endpoint", "connections", "queue", "cpu", "slots", "allowance"];
}

pub(crate) struct Flights {
    store: Store,
    pool: Option<Arc<Pool>>,
    pub slots: Arc<Budget>,
    pub counters: Counters,
    pub link: Link,
    airborne: Mutex<BTreeMap<Key, watch::Sender<Outcome>>>,
    /// The reads that wait for room, a turn or slots, each with a ticket.
    standing_by: Mutex<BTreeMap<(Key, u64), Call>>,
    tickets: AtomicU64,
    hedging: Mutex<Hedging>,
    pub allowance: Mutex<Allowance>,
    troubles: Mutex<Troubles>,
    suspects: Mutex<BTreeMap<u128, Range<u64>>>,
}

fn slots_for(run: &Run) -> usize {
    1 + run.stored_len() / BYTES_PER_SLOT
}

impl Flights {
    pub fn new(store: Store, pool: Option<Arc<Pool>>, slots: Size, cores: usize) -> Arc<Self> {
        let (counters, airborne, standing_by, tickets, troubles, suspects) = Default::default();
        let (slots, hedging) = (Budget::new(slots), Mutex::new(Hedging::new()));
        let allowance = Mutex::new(Allowance::new(cores));
        Arc::new(Self {
            store,
            link: Link::new(cores, pool.clone()),
            pool,
            slots,
            counters,
            airborne,
            standing_by,
            tickets,
            hedging,
            allowance,
            troubles,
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

    /// Why an object's reads that began at `since` may have got no answer.
    pub fn trouble(&self, id: u128, since: Instant) -> StoreError {
        self.troubles.lock().of(id, since)
    }

    /// Gets at least the pages of `run`. It waits until they come, or until the store says that they never will.
    pub async fn fetch(
        self: &Arc<Self>,
        account: &Arc<Account>,
        run: Run,
        is_urgent: bool,
    ) -> Result<Landed, StoreError> {
        let (cause, asked, mut _room) = (account.cause(), Instant::now(), None);
        let so_far = account.asked.fetch_add(run.stored_len(), Relaxed) + run.stored_len();
        let is_background = cause.is_background() || (cause == Cause::Page && so_far > MOST_UNPACED);
        let key = Key { id: run.id, first: run.pages.start, end: run.pages.end, is_background };
        let mut flight = match self.join(key) {
            Some(flight) => flight,
            None => tokio::select! {
                biased;
                leave = async {
                    if is_background {
                        _room = Some(self.link.enter(account, (run.stored_len(), so_far), || self.store.lag(run.id).is_some()).await);
                    }
                    let turn = self.turn(account, &run).await;
                    (turn, self.slots.acquire(account, slots_for(&run)).await)
                } => self.join(key).unwrap_or_else(|| self.launch(account.clone(), (key, run), cause, leave, is_urgent)),
                flight = self.stand_by(key) => flight,
            },
        };
        let (_served, step, let_go) = (account.enter(Phase::Served), account.trail.step(), Instant::now());
        let outcome = flight.wait_for(Option::is_some).await.ok().and_then(|outcome| outcome.clone());
        step.waited_for(Wait::Store);
        if self.store.throttle.limits(self.store.endpoint_of(key.id)) && self.store.is_pushing_back() {
            account.throttled();
        }
        // It was this node that slowed it, and not the store, for as long as the reads before it kept landing.
        if is_background && let_go.elapsed() <= LONGEST_ROUND && matches!(outcome, Some(Ok(_))) {
            let moving = self.troubles.lock().landing_since(Instant::now()).map_or(let_go, |since| since.min(let_go));
            account.held_back(asked.max(moving));
        }
        outcome.unwrap_or_else(|| Err(StoreError::stopping()))
    }

    async fn turn(&self, account: &Arc<Account>, run: &Run) -> Turn {
        self.store.throttle.turn(self.store.endpoint_of(run.id), account, slots_for(run)).await
    }

    fn is_limited(&self, run: &Run) -> bool {
        self.store.throttle.limits(self.store.endpoint_of(run.id))
    }

    fn takes_copies(&self, run: &Run) -> bool {
        self.store.throttle.takes_copies(self.store.endpoint_of(run.id))
    }

    /// Joins the first flight that is launched with these pages. It may well have landed before this read's turn comes.
    async fn stand_by(&self, key: Key) -> watch::Receiver<Outcome> {
        let (call, called) = oneshot::channel();
        let key = (key, self.tickets.fetch_add(1, Relaxed));
        self.standing_by.lock().insert(key, call);
        scopeguard::defer!(drop(self.standing_by.lock().remove(&key)));
        called.await.expect("a call is dropped only once it is made, or with this future")
    }

    fn join(&self, key: Key) -> Option<watch::Receiver<Outcome>> {
        let airborne = self.airborne.lock();
        let mut nearest = airborne.range(key.at(0)..key.at(key.first + 1)).rev().take(4);
        let (_, flight) = nearest.find(|(flight, _)| flight.serves(key))?;
        self.counters.shared.fetch_add(1, Relaxed);
        Some(flight.subscribe())
    }

    fn launch(
        self: &Arc<Self>,
        account: Arc<Account>,
        (key, run): (Key, Run),
        cause: Cause,
        (turn, slots): (Turn, Permit),
        is_urgent: bool,
    ) -> watch::Receiver<Outcome> {
        let (sender, receiver) = watch::channel(None);
        match self.airborne.lock().entry(key) {
            Entry::Occupied(rival) => return rival.get().subscribe(),
            Entry::Vacant(place) => _ = place.insert(sender.clone()),
        }
        let (first, last) = ((key.at(key.first), 0), (key.at(key.end), 0));
        for (_, call) in self.standing_by.lock().extract_if(first..last, |(read, _), _| key.serves(*read)) {
            self.counters.shared.fetch_add(1, Relaxed);
            call.send(sender.subscribe()).ok();
        }
        let (flights, payer) = (self.clone(), account.clone());
        let flight = async move {
            // This is decided only now, when the flights before it have taken their connections.
            let for_copy = (is_urgent && !key.is_background).then(|| flights.slots_for_copy(&account, &run, &slots));
            let withheld = |why: &Uncopied| _ = flights.counters.uncopied[*why as usize].fetch_add(1, Relaxed);
            let for_copy = for_copy.and_then(|slots| slots.inspect_err(withheld).ok());
            let first_turn = Mutex::new(Some(turn));
            let attempt = |patience, is_copy| {
                let sent = Try { cause, is_background: key.is_background, is_copy };
                flights.attempt(&account, &run, first_turn.lock().take(), patience, sent)
            };
            let mut copies = FuturesUnordered::new();
            tokio::select! {
                biased;
                outcome = flights.race(&run, &mut copies, attempt, (key.is_background, for_copy.is_some())) => {
                    flights.airborne.lock().remove(&key);
                    if outcome.is_ok() && sender.is_closed() {
                        account.note_unused_read(run.stored_len());
                    }
                    sender.send_replace(Some(outcome.map(|stored| (run.pages.start, stored))));
                    // The copies that lost land too, since a new connection costs a slow store more than an answer.
                    let _slots = for_copy.into_iter().chain([slots]).next();
                    // While the store limits reads, they may still be waiting for a turn that others need.
                    let patience = if flights.is_limited(&run) { GRACE } else { Duration::MAX };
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
    fn slots_for_copy(&self, account: &Arc<Account>, run: &Run, first: &Permit) -> Result<Permit, Uncopied> {
        if run.stored_len() > LONGEST_COPIED {
            return Err(Uncopied::Long);
        } else if !self.takes_copies(run) || self.store.lag(run.id).is_some() {
            return Err(Uncopied::Endpoint);
        } else if self.store.lacks_connections(run.id) {
            return Err(Uncopied::Connections);
        } else if self.hedging.lock().is_queuing() {
            return Err(Uncopied::Queue);
        } else if self.pool.iter().any(|pool| pool.is_late()) {
            return Err(Uncopied::Cpu);
        }
        let slots = self.slots.try_acquire(account, first.bytes()).ok_or(Uncopied::Slots)?;
        if !self.allowance.lock().copy() {
            return Err(Uncopied::Allowance);
        }
        self.counters.copies.fetch_add(1, Relaxed);
        account.record(|stats| stats.store_copies += 1);
        Ok(slots)
    }

    /// Ends once nobody waits for the flight, and nobody can start to.
    async fn abandoned(&self, key: Key, sender: &watch::Sender<Outcome>) {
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
        (is_background, is_copied): (bool, bool),
    ) -> Result<Bytes, StoreError> {
        self.allowance.lock().earn();
        let delay = self.hedging.lock().delay(run.stored_len()) + 2 * self.store.lag(run.id).unwrap_or_default();
        let stalled = (STALLED + transfer(run.stored_len())).max(2 * delay);
        let delay = if is_background { stalled.min(STUCK * delay) } else { delay };
        let (mut failures, mut damaged) = (scopeguard::guard(0, |failures| self.forget_failures(run, failures)), 0);
        copies.extend((0..=u8::from(is_copied)).map(|copy| attempt(STALL.max(2 * stalled), copy > 0)));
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
                            if *failures == SUSPICIOUS && !self.store.is_pushing_back() {
                                self.suspect(run);
                            }
                            self.troubles.lock().failed(run.id, cause);
                        }
                        Err(error) => {
                            self.suspect(run);
                            return Err(error);
                        }
                    }
                    self.counters.failures.fetch_add(1, Relaxed);
                    *failures += 1;
                    next = Instant::now() + self.store.backoff(run.id, *failures);
                    // Another copy will do until it is late, if the store has had too many.
                    if !copies.is_empty() && !self.takes_copies(run) {
                        next = next.max(sent + delay);
                    }
                    if next > Instant::now() || copies.len() + 1 >= MOST_COPIES {
                        continue;
                    }
                }
                () = sleep_until(next) => if !copies.is_empty() {
                    if copies.len() >= MOST_COPIES || !(sent.elapsed() >= stalled || self.may_hedge(run)) {
                        next = Instant::now() + delay;
                        continue;
                    }
                    self.counters.hedges.fetch_add(1, Relaxed);
                }
            }
            copies.push(attempt(stalled * (2 + (*failures).min(8)), !copies.is_empty()));
            sent = Instant::now();
            next = sent + delay;
        }
    }

    fn forget_failures(&self, run: &Run, failures: u32) {
        if failures > 0 {
            self.troubles.lock().forget(run.id);
        }
    }

    /// Whether an object's reads are being answered, and take turns because they would queue on the way.
    pub fn is_congested(&self, id: u128) -> bool {
        self.store.throttle.is_congested(self.store.endpoint_of(id)) || self.link.is_holding_back()
    }

    /// Whether a read that is late may be sent again now. If so, that is paid for.
    fn may_hedge(&self, run: &Run) -> bool {
        !self.is_limited(run) && !self.store.lacks_connections(run.id) && self.allowance.lock().hedge()
    }

    /// The same for a call, which may lead to reads of any endpoint.
    pub fn may_hedge_call(&self) -> bool {
        !self.store.throttle.limits_most() && self.allowance.lock().hedge_call()
    }

    pub fn are_slow(&self) -> bool {
        self.hedging.lock().is_slow() || self.store.has_lagging_endpoint()
    }

    async fn attempt(
        &self,
        account: &Arc<Account>,
        run: &Run,
        turn: Option<Turn>,
        patience: Duration,
        Try { cause, is_background, is_copy }: Try,
    ) -> Result<Bytes, StoreError> {
        let _turn = match turn {
            Some(turn) => turn,
            None => self.turn(account, run).await,
        };
        self.counters.requests.fetch_add(1, Relaxed);
        account.record(|stats| stats.store_requests += 1);
        let (start, sent) = (Instant::now(), self.link.send(cause, is_background));
        let reply = timeout(patience, self.store.get(run.id, run.stored(), cause, is_copy)).await;
        let stored = reply.map_err(|_| self.trouble(run.id, start))??;
        self.troubles.lock().landed(Instant::now());
        // An endpoint that lags says nothing about the others, or about the link.
        if self.store.lag(run.id).is_none() {
            let took = self.link.landed(sent, stored.len(), self.is_limited(run), self.store.throttle.own_delay());
            self.hedging.lock().observe(stored.len(), took);
        }
        account.record(|stats| stats.store_bytes += stored.len() as u64);
        account.attain(Duration::from_nanos(stored.len() as u64));
        if !run.verify(&stored) {
            self.counters.corrupt.fetch_add(1, Relaxed);
            return Err(run.damaged());
        }
        Ok(stored)
    }
}
