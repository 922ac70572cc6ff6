//! What one request has used, and how long it has waited.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::Notify,
    time::{Instant, timeout},
};

use crate::{
    Cause, Charge, Meter, Trail,
    costs::{Costs, Vain},
    deadline::{Deadline, WAIT_LIMIT, earned_by},
    fair::{Class, Flow, Tier},
    request::Request,
    shortage::Holding,
    thread_clock::ThreadClock,
};

/// Where each level of service ends. A cached top-20 stays in the first and a cold one in the first three.
const LEVELS: [Duration; 5] = [
    Duration::from_millis(2),
    Duration::from_millis(8),
    Duration::from_millis(32),
    Duration::from_millis(128),
    Duration::from_millis(512),
];

/// The [price](Flow::price) of searches. Ingest pays 1, since it can need half of a slow node. See `journal/scheduler.md`.
const SEARCH_PRICE: u8 = 3;
/// That of upkeep when it is in full debt, and when it is in none. Beside searches and ingest it gets between a fifth and
/// a sixty-fifth. See `journal/upkeep-priority.md`.
const UPKEEP_PRICE: (u8, u8) = (3, 48);
/// A job is in full debt once it has waited this long, and so many times the CPU that it has had. So a seal gives way
/// for about the length of a burst, and a long merge for a minute or two.
const UPKEEP_PATIENCE: (Duration, u32) = (Duration::from_secs(4), 3);

/// A slice with less CPU time earns only when it ends.
const LONG_SLICE: Duration = Duration::from_millis(20);

/// What a request cost.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stats {
    /// Time in which some of it waited for a turn while none of it was computing or reading.
    pub queued: Duration,
    /// CPU time, with that of its reads and calls.
    pub cpu: Duration,
    /// Requests sent to the store, with copies, hedges and retries.
    pub store_requests: u64,
    /// How many of them were second copies, sent together with the first.
    pub store_copies: u64,
    /// Reads of the store or the disk cache that brought their pages, each once however often it was sent.
    pub reads_landed: u64,
    /// Bytes received from the store.
    pub store_bytes: u64,
    /// The longest chain of reads from the store, each begun after the one before had ended.
    pub read_rounds: u32,
    /// What it has taken over from other requests, which is in none of the above. It travels apart, since 0.4.0 lacks it.
    #[serde(skip)]
    pub reused: Reused,
}

/// Results of segments that another request had worked out, and what that cost.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reused {
    /// How many.
    pub segments: u64,
    /// CPU time.
    pub cpu: Duration,
    /// Requests to the store.
    pub store_requests: u64,
    /// Bytes from the store.
    pub store_bytes: u64,
}

impl Reused {
    /// One result, for which a request's cost went from `before` to `after`.
    pub fn between(before: &Stats, after: &Stats) -> Self {
        let Stats { cpu, store_requests, store_bytes, .. } = after.since(*before);
        Self { segments: 1, cpu, store_requests, store_bytes }
    }
}

impl Stats {
    /// Adds a part that ran side by side with the rest: costs add up, while the longer wait and chain stand.
    pub fn add(&mut self, part: Stats) {
        self.queued = self.queued.max(part.queued);
        self.cpu += part.cpu;
        self.store_requests += part.store_requests;
        self.store_copies += part.store_copies;
        self.reads_landed += part.reads_landed;
        self.store_bytes += part.store_bytes;
        self.read_rounds = self.read_rounds.max(part.read_rounds);
        self.reused.segments += part.reused.segments;
        self.reused.cpu += part.reused.cpu;
        self.reused.store_requests += part.reused.store_requests;
        self.reused.store_bytes += part.reused.store_bytes;
    }

    /// The CPU time, requests and bytes that have been added since `earlier`.
    fn since(self, earlier: Stats) -> Stats {
        Stats {
            cpu: self.cpu - earlier.cpu,
            store_requests: self.store_requests - earlier.store_requests,
            store_bytes: self.store_bytes - earlier.store_bytes,
            ..Stats::default()
        }
    }
}

/// What a request has been through, for a node that is given a part of it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Past {
    /// Since it arrived.
    pub age: Duration,
    /// How much of that counts toward the limit on waiting for turns.
    pub waited: Duration,
    /// The age that its work has earned it.
    pub earned: Duration,
    /// Whether another node was given the part first. See [`Work::repeated`](crate::Work::repeated).
    pub is_repeated: bool,
    /// Whose turns it takes, if not those of the team that it reads. See [`Work::reading`](crate::Work::reading).
    pub payer: Option<u32>,
    /// Whether it is a try of a job. That has no limit on its length or its waits, and goes after its team's other scans. It travels apart.
    #[serde(skip)]
    pub is_job: bool,
}

impl Past {
    /// That of a request which has waited for no turn, and done no work.
    pub fn aged(age: Duration) -> Self {
        Self { age, ..Self::default() }
    }
}

/// What one piece of a request is doing.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Phase {
    Waiting,
    Served,
}

struct Tally {
    /// The costs are this node's. The time queued is that of the longest chain of waits through any nodes.
    local: Stats,
    /// What its parts cost on other nodes.
    remote: Stats,
    deadline: Deadline,
    /// Time queued before this node let the request in, here or elsewhere.
    outside: Duration,
    /// How many pieces are waiting, and the request's [unserved](Request::unserved) time when the first began to.
    waiting: u32,
    waiting_since: Duration,
    /// Time queued that no longer counts toward the limit.
    forgiven: Duration,
    /// What it had waited when a part of it was refused, if one was. Only its door goes by this, since a hedge may yet answer.
    refused_after: Option<Duration>,
    /// The pool's threads that are in a slice of it, and their CPU time when that last earned time.
    slices: Vec<(ThreadClock, Duration)>,
    request: Arc<Request>,
    /// Why it will have served nobody if it ends now, and what it had cost when it last delivered something.
    vain: Option<Vain>,
    delivered: Stats,
    /// Its reads that landed when nobody waited for them.
    unused: Stats,
}

impl Tally {
    fn count_waiting(&mut self, change: i32) {
        let unserved = self.request.unserved();
        self.local.queued = self.queued_at(unserved);
        (self.waiting, self.waiting_since) = (self.waiting.wrapping_add_signed(change), unserved);
    }

    fn queued_at(&self, unserved: Duration) -> Duration {
        self.local.queued + if self.waiting > 0 { unserved.saturating_sub(self.waiting_since) } else { Duration::ZERO }
    }

    fn queued(&self) -> Duration {
        if self.waiting > 0 { self.queued_at(self.request.unserved()) } else { self.local.queued }
    }

    fn waited(&self) -> Duration {
        if self.deadline.is_job { Duration::ZERO } else { self.queued().saturating_sub(self.forgiven) }
    }
}

pub(crate) struct Account {
    pub class: Class,
    pub team: u32,
    /// What it began as. A page is a scan once it is said to be, or has had far more service than a page needs.
    cause: Cause,
    is_scan: AtomicBool,
    is_long: AtomicBool,
    /// Whether it is upkeep that writes are about to wait for.
    pub is_pressing: AtomicBool,
    /// What it shares with the other parts of its request on this node.
    pub request: Arc<Request>,
    number: AtomicU64,
    /// Service had from all budgets, in nanoseconds of CPU or their like.
    attained: AtomicU64,
    /// The bytes that it has asked of the store from this node, whether or not they have come.
    pub asked: AtomicUsize,
    tally: Mutex<Tally>,
    /// Signals that waits on other nodes were added.
    delayed: Notify,
    /// For the largest results that it has put together.
    pub results: Mutex<Option<Charge>>,
    pub holding: Holding,
    /// Its team's, if it is a search.
    pub meter: OnceLock<Arc<Meter>>,
    pub trail: Trail,
    pub bill: Mutex<Option<Bill>>,
    /// Are told what it did in vain.
    pub costs: OnceLock<Arc<Costs>>,
}

/// Is told what a request has cost, once it has ended.
pub(crate) type Bill = Box<dyn FnOnce(Stats) + Send>;

impl Drop for Account {
    fn drop(&mut self) {
        let total = self.total();
        let Tally { vain, delivered, unused, .. } = *self.tally.get_mut();
        match (self.costs.get(), vain) {
            (Some(costs), Some(reason)) => costs.lost(reason).add(total.since(delivered)),
            (Some(costs), None) if unused.store_requests > 0 => costs.lost(Vain::Unused).add(unused),
            _ => {}
        }
        if let Some(bill) = self.bill.get_mut().take() {
            bill(total);
        }
    }
}

impl Account {
    pub fn new(cause: impl Into<Cause>, team: u32, number: u64) -> Arc<Self> {
        Self::within(Request::new(number as u32, None), cause.into(), team, number)
    }

    pub fn within(request: Arc<Request>, cause: Cause, team: u32, number: u64) -> Arc<Self> {
        let class = cause.class();
        let (local, remote, outside, waiting, waiting_since, forgiven, slices) = Default::default();
        let deadline = Deadline::new(class, Instant::now());
        let tally = Mutex::new(Tally {
            local,
            remote,
            deadline,
            outside,
            waiting,
            waiting_since,
            forgiven,
            refused_after: None,
            slices,
            request: request.clone(),
            vain: None,
            delivered: Stats::default(),
            unused: Stats::default(),
        });
        Arc::new(Self {
            class,
            team,
            cause,
            is_scan: false.into(),
            is_long: false.into(),
            is_pressing: false.into(),
            request,
            number: number.into(),
            attained: 0.into(),
            asked: 0.into(),
            tally,
            delayed: Notify::new(),
            results: Mutex::default(),
            holding: Holding::default(),
            meter: OnceLock::new(),
            trail: Trail::new(),
            bill: Mutex::default(),
            costs: OnceLock::new(),
        })
    }

    pub fn cause(&self) -> Cause {
        let is_scan = self.cause == Cause::Page && (self.is_scan.load(Relaxed) || self.is_long.load(Relaxed));
        if is_scan { Cause::Scan } else { self.cause }
    }

    pub fn tier(&self) -> Tier {
        if self.cause() == Cause::Scan { Tier::Scans } else { self.class.into() }
    }

    /// Makes a scan of a page. Anything else stays what it is.
    pub fn become_scan(&self) {
        self.is_scan.store(true, Relaxed);
    }

    pub fn flow(&self) -> Flow {
        let attained = Duration::from_nanos(self.attained.load(Relaxed));
        let level = LEVELS.iter().take_while(|end| attained >= **end).count() as u8;
        let (class, team, work) = (self.class, self.team, self.number.load(Relaxed));
        let is_scan = self.cause() == Cause::Scan;
        let flow = Flow { class, team, work, level, price: self.price(), is_seal: false, is_scan };
        if self.cause == Cause::Seal { flow.sealing() } else { flow }
    }

    /// Upkeep gets cheaper the longer it has been kept waiting, for the CPU, memory and the store alike.
    fn price(&self) -> u8 {
        match self.class {
            Class::Ingest => return 1,
            Class::Search => return SEARCH_PRICE,
            Class::Upkeep if self.is_pressing.load(Relaxed) => return 1,
            Class::Upkeep if self.cause == Cause::Prefetch => return UPKEEP_PRICE.1,
            Class::Upkeep => {}
        }
        let (tally, (least, most)) = (self.tally.lock(), UPKEEP_PRICE);
        let debt = tally.waited().div_duration_f32(UPKEEP_PATIENCE.0 + UPKEEP_PATIENCE.1 * tally.local.cpu);
        (f32::from(least) / debt).clamp(least.into(), most.into()) as u8
    }

    /// Moves the request down its team's order.
    pub fn attain(&self, service: Duration) {
        let before = Duration::from_nanos(self.attained.fetch_add(service.as_nanos() as u64, Relaxed));
        if before + service >= LEVELS[LEVELS.len() - 1] {
            self.is_long.store(true, Relaxed);
        }
    }

    pub fn forget_service(&self) {
        self.attained.store(0, Relaxed);
    }

    pub fn record(&self, change: impl FnOnce(&mut Stats)) {
        change(&mut self.tally.lock().local);
    }

    /// Runs a slice on a thread that has had so much CPU time. One giant word can take seconds without a pause.
    pub fn during_slice<T>(&self, clock: Option<ThreadClock>, cpu: Duration, slice: impl FnOnce() -> T) -> T {
        self.tally.lock().slices.extend(clock.map(|clock| (clock, cpu)));
        let output = slice();
        self.tally.lock().slices.retain(|&(other, _)| Some(other) != clock);
        output
    }

    /// Moves the deadline for the long slices that are under way. One that is blocked earns nothing.
    pub fn earn_by_slices(&self) {
        let Tally { slices, deadline, .. } = &mut *self.tally.lock();
        for (clock, counted) in slices {
            let cpu = clock.read().saturating_sub(*counted);
            if cpu >= LONG_SLICE {
                *counted += cpu;
                deadline.earn(earned_by(cpu, 0, 0), Instant::now());
            }
        }
    }

    /// Records a slice that held a thread for `wall`. On a starved machine that is far more than its CPU time.
    pub fn spend_cpu(&self, cpu: Duration, wall: Duration) {
        self.attain(cpu);
        self.owe_cpu(cpu);
        self.tally.lock().deadline.earn(earned_by(cpu, 0, 0).max(2 * wall), Instant::now());
    }

    /// Records CPU time that earns nothing, since trying a read again is no progress.
    pub fn owe_cpu(&self, cpu: Duration) {
        self.meter.get().inspect(|meter| meter.spent(cpu));
        self.request.cpu.fetch_add(cpu.as_nanos() as u64, Relaxed);
        self.tally.lock().local.cpu += cpu;
    }

    /// Says why its work is lost unless more follows, or that it is not.
    pub fn set_vain(&self, reason: Option<Vain>) {
        self.tally.lock().vain = reason;
    }

    pub fn note_unused_read(&self, bytes: usize) {
        self.tally.lock().unused.add(Stats { store_requests: 1, store_bytes: bytes as u64, ..Stats::default() });
    }

    /// Moves the deadline for reads that have landed, or bytes that are being moved.
    pub fn progress(&self, reads: u64, bytes: u64) {
        let mut tally = self.tally.lock();
        tally.local.reads_landed += reads;
        tally.deadline.moved(reads, bytes, Instant::now());
    }

    /// Notes that it reads a store which asks for less. Its waits are then no sign of a failure, and its reads are too dear to make again.
    pub fn throttled(&self) {
        self.tally.lock().deadline.make_heavy();
    }

    /// Moves the deadline for a read that this node has held back since `asked`.
    pub fn held_back(&self, asked: Instant) {
        let mut tally = self.tally.lock();
        let queued = tally.waited() + tally.local.cpu;
        tally.deadline.held_back(asked, queued, Instant::now());
    }

    /// Moves the deadline for a round trip that has brought what it was for.
    pub fn answered(&self, asked: Instant, rounds: u32) {
        let mut tally = self.tally.lock();
        let queued = tally.waited() + tally.local.cpu;
        tally.deadline.answered((asked, rounds), queued, Instant::now());
    }

    /// The part's time queued includes the [`Past`] that it was given, and overlaps whatever was queued here meanwhile.
    pub fn charge_remote(&self, part: Stats) {
        self.attain(part.cpu);
        let mut tally = self.tally.lock();
        let more = part.queued.saturating_sub(tally.waited());
        tally.local.queued += more;
        tally.remote.add(part);
        tally.deadline.earn(earned_by(part.cpu, part.reads_landed, part.store_bytes), Instant::now());
        drop(tally);
        if !more.is_zero() {
            self.delayed.notify_waiters();
        }
    }

    pub fn deadline(&self) -> Deadline {
        self.tally.lock().deadline
    }

    pub fn extend_to(&self, time: Instant) {
        self.tally.lock().deadline.extend_to(time, Instant::now());
    }

    pub fn received(&self, allowed: Duration) {
        let mut tally = self.tally.lock();
        let queued = tally.queued();
        tally.deadline.received(allowed, queued, Instant::now());
    }

    pub fn past(&self) -> Past {
        let tally = self.tally.lock();
        let (Deadline { arrived, is_job, .. }, earned) = (tally.deadline, tally.deadline.passed_on());
        Past { waited: tally.waited(), earned, is_job, ..Past::aged(arrived.elapsed()) }
    }

    pub fn inherit(&self, past: Past) {
        let mut tally = self.tally.lock();
        tally.deadline.arrived = tally.deadline.arrived.checked_sub(past.age).unwrap_or(tally.deadline.arrived);
        tally.deadline.at_door = tally.deadline.arrived.elapsed();
        tally.deadline.inherit(past.earned);
        tally.local.queued += past.waited;
        tally.outside += past.waited;
        if past.is_job {
            tally.deadline.is_job = true;
            self.attain(LEVELS[LEVELS.len() - 1]);
        }
        // The time that a request has earned is all that its parts learn of its work so far.
        self.is_long.fetch_or(tally.deadline.is_long(), Relaxed);
    }

    /// Counts one piece of the request as being in `phase` until the guard drops.
    pub fn enter(self: &Arc<Self>, phase: Phase) -> InPhase {
        self.count(phase, 1);
        InPhase { account: self.clone(), phase }
    }

    fn count(&self, phase: Phase, change: i32) {
        match phase {
            Phase::Waiting => self.tally.lock().count_waiting(change),
            Phase::Served => self.request.count_served(change),
        }
    }

    /// This node's part of the cost.
    pub fn local(&self) -> Stats {
        let tally = self.tally.lock();
        Stats { queued: tally.queued(), ..tally.local }
    }

    /// The cost on all nodes.
    pub fn total(&self) -> Stats {
        let mut total = self.local();
        total.add(self.tally.lock().remote);
        total
    }

    /// Notes that the request has passed the door.
    pub fn admitted(&self) {
        let mut tally = self.tally.lock();
        if self.class == Class::Ingest {
            // A write may wait there for most of its time. Its deadline alone bounds the sum.
            tally.local.queued = Duration::ZERO;
        }
        tally.outside = tally.queued();
    }

    pub fn queued_inside(&self) -> Duration {
        let tally = self.tally.lock();
        tally.queued().max(tally.refused_after.unwrap_or_default()).saturating_sub(tally.outside)
    }

    pub fn note_refusal(&self, waited: Duration) {
        let mut tally = self.tally.lock();
        tally.refused_after = tally.refused_after.max(Some(tally.forgiven + waited.min(WAIT_LIMIT)));
    }

    /// Whether it has run out of time for waiting, or a part of it was refused.
    pub fn is_refused(&self) -> bool {
        let tally = self.tally.lock();
        tally.refused_after.is_some() || tally.waited() >= WAIT_LIMIT
    }

    /// The time queued that counts toward the limit.
    pub fn waited(&self) -> Duration {
        self.tally.lock().waited()
    }

    /// Goes on as a request that has just arrived, and has this number.
    pub fn renew(&self, number: u64) {
        self.number.store(number, Relaxed);
        drop(self.results.lock().take());
        self.is_long.store(false, Relaxed);
        self.asked.store(0, Relaxed);
        self.forget_service();
        let (total, mut tally) = (self.total(), self.tally.lock());
        tally.delivered = total;
        (tally.forgiven, tally.deadline) = (tally.queued(), Deadline::new(self.class, Instant::now()));
    }

    /// Ends once the request has waited as long as it may. Upkeep may wait for ever.
    pub async fn overdue(&self) {
        if self.class == Class::Upkeep {
            return std::future::pending().await;
        }
        loop {
            let delayed = self.delayed.notified();
            let left = WAIT_LIMIT.saturating_sub(self.waited());
            if left.is_zero() {
                return;
            }
            _ = timeout(left.max(Duration::from_millis(10)), delayed).await;
        }
    }
}

pub(crate) struct InPhase {
    pub account: Arc<Account>,
    phase: Phase,
}

impl Drop for InPhase {
    fn drop(&mut self) {
        self.account.count(self.phase, -1);
    }
}
