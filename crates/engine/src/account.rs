//! What one request has used, and how long it has waited.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::Notify,
    time::{Instant, timeout},
};

use crate::fair::{Class, Flow};

/// The longest that a search or an ingest request waits for its turns, in all. The promise is 2 s; timers run late.
pub(crate) const WAIT_LIMIT: Duration = Duration::from_millis(1900);

/// By this age a request has given up on data that doesn't come, so that it can be refused within 5 s.
const GIVING_UP: Duration = Duration::from_millis(4500);
/// With less than this left, one slow read is no reason to give up: the request may have much real work.
const LEAST_PATIENCE: Duration = Duration::from_secs(1);
/// Past this age a refusal would be late anyway, so nothing is gained by haste.
const LAST_REFUSAL: Duration = Duration::from_millis(4900);

/// Where each level of service ends. A cached top-20 stays in the first and a cold one in the first three.
const LEVELS: [Duration; 5] = [
    Duration::from_millis(2),
    Duration::from_millis(8),
    Duration::from_millis(32),
    Duration::from_millis(128),
    Duration::from_millis(512),
];

/// What a request cost.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stats {
    /// Time in which some of it waited for a turn while none of it was computing or reading.
    pub queued: Duration,
    /// CPU time on the pool.
    pub cpu: Duration,
    /// Requests sent to the store, with hedges and retries.
    pub store_requests: u64,
    /// Bytes received from the store.
    pub store_bytes: u64,
    /// The longest chain of reads from the store, each begun after the one before had ended.
    pub read_rounds: u32,
}

impl Stats {
    /// Adds a part that ran side by side with the rest: costs add up, while the longer wait and chain stand.
    pub fn add(&mut self, part: Stats) {
        self.queued = self.queued.max(part.queued);
        self.cpu += part.cpu;
        self.store_requests += part.store_requests;
        self.store_bytes += part.store_bytes;
        self.read_rounds = self.read_rounds.max(part.read_rounds);
    }
}

/// What a request has been through, for a node that is given a part of it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Past {
    /// Since it arrived.
    pub age: Duration,
    /// How much of that counts toward the limit on waiting for turns.
    pub waited: Duration,
}

impl Past {
    /// That of a request which has waited for no turn.
    pub fn aged(age: Duration) -> Self {
        Self { age, waited: Duration::ZERO }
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
    arrived: Instant,
    /// Time queued before this node let the request in, here or elsewhere.
    outside: Duration,
    /// How many pieces are in each phase.
    pieces: [u32; 2],
    stalled_since: Option<Instant>,
    /// Time queued that no longer counts toward the limit.
    forgiven: Duration,
}

impl Tally {
    fn count(&mut self, phase: Phase, change: i32) {
        self.pieces[phase as usize] = self.pieces[phase as usize].wrapping_add_signed(change);
        let stalled = self.pieces[Phase::Waiting as usize] > 0 && self.pieces[Phase::Served as usize] == 0;
        if stalled {
            self.stalled_since.get_or_insert_with(Instant::now);
        } else if let Some(since) = self.stalled_since.take() {
            self.local.queued += since.elapsed();
        }
    }

    fn queued(&self) -> Duration {
        self.local.queued + self.stalled_since.map_or(Duration::ZERO, |since| since.elapsed())
    }

    fn waited(&self) -> Duration {
        self.queued().saturating_sub(self.forgiven)
    }
}

pub(crate) struct Account {
    pub class: Class,
    pub team: u32,
    number: AtomicU64,
    /// Service had from all budgets, in nanoseconds of CPU or their like.
    attained: AtomicU64,
    tally: Mutex<Tally>,
    /// Signals that waits on other nodes were added.
    delayed: Notify,
}

impl Account {
    pub fn new(class: Class, team: u32, number: u64) -> Arc<Self> {
        let (local, outside, pieces, stalled_since, forgiven) = Default::default();
        let tally = Mutex::new(Tally { local, arrived: Instant::now(), outside, pieces, stalled_since, forgiven });
        Arc::new(Self { class, team, number: number.into(), attained: 0.into(), tally, delayed: Notify::new() })
    }

    pub fn flow(&self) -> Flow {
        let attained = Duration::from_nanos(self.attained.load(Relaxed));
        let level = LEVELS.iter().take_while(|end| attained >= **end).count() as u8;
        Flow { class: self.class, team: self.team, work: self.number.load(Relaxed), level }
    }

    /// Moves the request down its team's order.
    pub fn attain(&self, service: Duration) {
        self.attained.fetch_add(service.as_nanos() as u64, Relaxed);
    }

    pub fn forget_service(&self) {
        self.attained.store(0, Relaxed);
    }

    pub fn record(&self, change: impl FnOnce(&mut Stats)) {
        change(&mut self.tally.lock().local);
    }

    pub fn spend_cpu(&self, cpu: Duration) {
        self.attain(cpu);
        self.record(|stats| stats.cpu += cpu);
    }

    /// The part's time queued includes the [`Past`] that it was given, and overlaps whatever was queued here meanwhile.
    pub fn charge_remote(&self, part: Stats) {
        self.attain(part.cpu);
        let mut tally = self.tally.lock();
        let more = part.queued.saturating_sub(tally.waited());
        tally.local.queued += more;
        drop(tally);
        if !more.is_zero() {
            self.delayed.notify_waiters();
        }
    }

    pub fn arrived(&self) -> Instant {
        self.tally.lock().arrived
    }

    pub fn past(&self) -> Past {
        let tally = self.tally.lock();
        Past { age: tally.arrived.elapsed(), waited: tally.waited() }
    }

    pub fn inherit(&self, past: Past) {
        let mut tally = self.tally.lock();
        tally.arrived = tally.arrived.checked_sub(past.age).unwrap_or(tally.arrived);
        tally.local.queued += past.waited;
        tally.outside += past.waited;
    }

    /// How long to wait for data that doesn't come: `usual`, unless the request's other waits have left less.
    pub fn patience(&self, usual: Duration) -> Duration {
        let left = GIVING_UP.saturating_sub(self.arrived().elapsed());
        if left < LEAST_PATIENCE { usual } else { left.min(usual) }
    }

    /// For a read that begins too late for [`Self::patience`] to refuse it in time: when to start watching the whole
    /// store for a `silence` that would.
    pub fn last_look(&self, silence: impl FnOnce() -> Duration) -> Option<(Instant, Duration)> {
        let (arrived, now) = (self.arrived(), Instant::now());
        let silence = (self.class != Class::Upkeep && now + LEAST_PATIENCE > arrived + GIVING_UP).then(silence)?;
        let from = now.max(arrived + GIVING_UP.saturating_sub(silence));
        (from + silence <= arrived + LAST_REFUSAL).then_some((from, silence))
    }

    /// Counts one piece of the request as being in `phase` until the guard drops.
    pub fn enter(self: &Arc<Self>, phase: Phase) -> InPhase {
        self.tally.lock().count(phase, 1);
        InPhase { account: self.clone(), phase }
    }

    /// This node's part of the cost.
    pub fn local(&self) -> Stats {
        let tally = self.tally.lock();
        Stats { queued: tally.queued(), ..tally.local }
    }

    /// Notes that the request has passed the door.
    pub fn admitted(&self) {
        let mut tally = self.tally.lock();
        tally.outside = tally.queued();
    }

    pub fn queued_inside(&self) -> Duration {
        let tally = self.tally.lock();
        tally.queued().saturating_sub(tally.outside)
    }

    /// The time queued that counts toward the limit.
    pub fn waited(&self) -> Duration {
        self.tally.lock().waited()
    }

    /// Goes on as a request that has just arrived, and has this number.
    pub fn renew(&self, number: u64) {
        self.number.store(number, Relaxed);
        self.forget_service();
        let mut tally = self.tally.lock();
        (tally.forgiven, tally.arrived) = (tally.queued(), Instant::now());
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
        self.account.tally.lock().count(self.phase, -1);
    }
}
