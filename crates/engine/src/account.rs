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
use tokio::time::{Instant, sleep};

use crate::fair::{Class, Flow};

/// The longest that a search or an ingest request waits for its turns, in all. The promise is 2 s; timers run late.
pub(crate) const WAIT_LIMIT: Duration = Duration::from_millis(1900);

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

/// What one piece of a request is doing.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Phase {
    Waiting,
    Served,
}

#[derive(Default)]
struct Tally {
    local: Stats,
    remote: Stats,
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
}

pub(crate) struct Account {
    pub class: Class,
    pub team: u32,
    number: u64,
    /// Service had from all budgets, in nanoseconds of CPU or their like.
    attained: AtomicU64,
    tally: Mutex<Tally>,
}

impl Account {
    pub fn new(class: Class, team: u32, number: u64) -> Arc<Self> {
        Arc::new(Self { class, team, number, attained: AtomicU64::new(0), tally: Mutex::default() })
    }

    pub fn flow(&self) -> Flow {
        let attained = Duration::from_nanos(self.attained.load(Relaxed));
        let level = LEVELS.iter().take_while(|end| attained >= **end).count() as u8;
        Flow { class: self.class, team: self.team, work: self.number, level }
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

    pub fn charge_remote(&self, part: Stats) {
        self.attain(part.cpu);
        self.tally.lock().remote.add(part);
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

    /// Other nodes' part of the cost.
    pub fn remote(&self) -> Stats {
        self.tally.lock().remote
    }

    /// The time queued that counts toward the limit.
    pub fn waited(&self) -> Duration {
        let tally = self.tally.lock();
        tally.queued().saturating_sub(tally.forgiven)
    }

    pub fn forgive_waits(&self) {
        let mut tally = self.tally.lock();
        tally.forgiven = tally.queued();
    }

    /// Ends once the request has waited as long as it may. Upkeep may wait for ever.
    pub async fn overdue(&self) {
        if self.class == Class::Upkeep {
            return std::future::pending().await;
        }
        loop {
            let left = WAIT_LIMIT.saturating_sub(self.waited());
            if left.is_zero() {
                return;
            }
            sleep(left.max(Duration::from_millis(10))).await;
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
