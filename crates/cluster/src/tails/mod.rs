//! The searchable form of unsealed extents, in memory.
//!
//! The writer builds a tail as it goes. Any holder can build it again from its journal, so apart from the open ones
//! tails are a cache, and are dropped when memory is short.

mod copy;
mod giants;
mod growth;
mod pinned;
mod recent;
mod replays;
mod replica;
mod sealing;
mod share;
mod standby;

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

pub use copy::{Holds, HoldsSound, Records};
use growth::Growth;
pub use growth::{NAMES_PER_BYTE, Turn};
use parking_lot::Mutex;
pub use pinned::{InUse, Lender, Pinned};
use prometheus_client::metrics::gauge::Gauge;
pub use recent::Recent;
use replays::Replays;
pub use replica::Replica;
use standby::Standbys;
pub use standby::succession;
use tidewrack_engine::{Charge, Engine, Overloaded, Share, Work};
use tidewrack_index::Tail;
use tokio::{
    sync::{Notify, RwLock},
    time::{Instant, sleep, timeout},
};

use crate::ledger::TeamId;

/// Nothing signals that a tail has become spare by its age.
const SPARE_POLL: Duration = Duration::from_millis(100);
/// When no seal has ended for this long, sealing is stuck, and retired tails may be dropped from memory.
pub const SEAL_PATIENCE: Duration = Duration::from_secs(20);

/// A busy writer is often full until the seal that is under way ends. One that stays so for this long is stalled.
const STALLED: Duration = Duration::from_millis(600);

/// Names an extent in the journal and among the tails.
pub fn stream(team: TeamId, extent: u64) -> u128 {
    u128::from(team) << 64 | u128::from(extent)
}

pub fn team_of(stream: u128) -> TeamId {
    (stream >> 64) as TeamId
}

pub struct SharedTail {
    pub tail: Arc<RwLock<Tail>>,
    memory: Charge,
    /// How many batches it had when it was last weighed. Its lock is held for all of a replay's round.
    batches: AtomicU32,
    /// Whether its replay is waiting for a turn, or to index a giant text.
    waiting: AtomicBool,
    /// Each search that waits for it holds a clone.
    searches: Arc<()>,
    /// The text in the last round of a replay, which may have been dropped before it had indexed all of that.
    round_text: AtomicUsize,
    /// Whether it is kept for another node, which answers for it while it can.
    is_standby: AtomicBool,
    /// How often a replay that failed has emptied it. This changes only under its write lock.
    emptied: AtomicU32,
}

impl SharedTail {
    fn is_wanted(&self) -> bool {
        Arc::strong_count(&self.searches) > 1
    }
}

struct Entry {
    held: Arc<SharedTail>,
    used: Instant,
    /// When it may be dropped to make room. An open extent's never may.
    spare_from: Option<Instant>,
    /// Whether its seal is computing, or waits for its turn to.
    needs_cpu: bool,
}

pub struct Tails {
    engine: Engine,
    gauge: Gauge,
    pub budget: usize,
    entries: Mutex<BTreeMap<u128, Entry>>,
    freed: Notify,
    /// Since when every write has found them full.
    full_since: Mutex<Option<Instant>>,
    /// A tail is no longer in use. That is far too frequent to wake writes for.
    released: Arc<Notify>,
    replays: Replays,
    growth: Growth,
    pub standbys: Standbys,
}

impl Tails {
    pub fn new(engine: &Engine, gauge: Gauge) -> Self {
        let budget = engine.shares().tails;
        Self {
            engine: engine.clone(),
            gauge,
            budget,
            entries: Mutex::default(),
            freed: Notify::new(),
            full_since: Mutex::default(),
            released: Arc::default(),
            replays: Replays::new(budget),
            growth: Growth::new(engine),
            standbys: Standbys::new(budget),
        }
    }

    /// What all tails take, those too that were dropped but are still in use.
    pub fn memory(&self) -> usize {
        self.engine.charged(Share::Tails)
    }

    /// What tails may take for a while: those of quiet teams, and those that are in use.
    fn ceiling(&self) -> usize {
        self.budget + self.budget / 2
    }

    /// An extent's tail, which is empty if the node had none. An `open` one stays until [`Self::spare`].
    pub fn entry(&self, stream: u128, open: bool) -> Arc<SharedTail> {
        let (mut entries, now) = (self.entries.lock(), Instant::now());
        let empty = || SharedTail {
            tail: Arc::default(),
            memory: self.engine.charge(Share::Tails, 0),
            batches: 0.into(),
            waiting: false.into(),
            searches: Arc::default(),
            round_text: 0.into(),
            is_standby: false.into(),
            emptied: 0.into(),
        };
        let entry = entries.entry(stream).or_insert_with(|| Entry {
            held: Arc::new(empty()),
            used: now,
            spare_from: Some(now),
            needs_cpu: false,
        });
        entry.used = now;
        entry.spare_from = entry.spare_from.filter(|_| !open);
        entry.held.clone()
    }

    /// Lets a tail be dropped after a while, which is long enough to seal it unless something is stuck.
    pub fn spare(&self, stream: u128, after: Duration) {
        if let Some(entry) = self.entries.lock().get_mut(&stream) {
            entry.spare_from = Some(Instant::now() + after);
        }
        self.freed.notify_waiters();
    }

    /// Keeps a tail for longer, unless it is spare already. Searches rebuild any number of those, whatever the budget.
    fn prolong(&self, stream: u128, by: Duration) {
        let (mut entries, now) = (self.entries.lock(), Instant::now());
        if let Some(at) = entries.get_mut(&stream).and_then(|entry| entry.spare_from.as_mut()).filter(|at| **at > now) {
            *at = now + by;
        }
    }

    /// Keeps a retired extent's tail for its seal. Dropping it from a queue that moves would only add a rebuild.
    pub fn keep_for_seal(&self, team: TeamId, extent: u64) {
        self.prolong(stream(team, extent), SEAL_PATIENCE);
    }

    /// Whether an extent's tail is in memory, and will stay there for its seal.
    pub fn is_kept(&self, team: TeamId, extent: u64) -> bool {
        let entries = self.entries.lock();
        entries.get(&stream(team, extent)).is_some_and(|entry| entry.spare_from.is_none_or(|at| at > Instant::now()))
    }

    pub fn remove(&self, stream: u128) {
        self.entries.lock().remove(&stream);
        self.freed.notify_waiters();
        self.released.notify_waiters();
    }

    /// About how many of an extent's batches are in memory.
    fn batches_of(&self, stream: u128) -> u32 {
        self.entries.lock().get(&stream).map_or(0, |entry| entry.held.batches.load(Relaxed))
    }

    pub fn streams(&self) -> Vec<u128> {
        self.entries.lock().keys().copied().collect()
    }

    fn is_giant(&self, entry: &Entry) -> bool {
        entry.held.memory.bytes() > self.growth.giant_memory()
    }

    /// Drops spare tails while all take over `most`, least lately used first. Returns the memory of each team's tails.
    fn drop_spare(&self, most: usize) -> BTreeMap<TeamId, usize> {
        let (mut entries, now) = (self.entries.lock(), Instant::now());
        let memory = |entry: &Entry| entry.held.memory.bytes();
        let mut total: usize = entries.values().map(memory).sum();
        while total > most {
            let unused = |held: &Arc<SharedTail>| Arc::strong_count(held) == 1 && Arc::strong_count(&held.tail) == 1;
            let spare =
                entries.iter().filter(|(_, entry)| entry.spare_from.is_some_and(|at| at <= now) && unused(&entry.held));
            let Some((&stream, _)) = spare.min_by_key(|(_, entry)| entry.used) else { break };
            total -= entries.remove(&stream).as_ref().map_or(0, memory);
        }
        let mut teams = BTreeMap::new();
        entries.iter().for_each(|(&stream, entry)| *teams.entry(team_of(stream)).or_default() += memory(entry));
        teams
    }

    /// Records a tail's size after it grew.
    pub fn weigh(&self, held: &SharedTail, tail: &Tail) {
        held.memory.set(tail.memory());
        held.batches.store(tail.indexed_batches(), Relaxed);
        self.gauge.set(self.memory() as i64);
        if self.memory() > self.budget {
            self.trim();
        }
    }

    pub fn trim(&self) -> BTreeMap<TeamId, usize> {
        let teams = self.drop_spare(self.budget);
        self.gauge.set(self.memory() as i64);
        teams
    }

    /// Whether the team may add to its tails. Past the budget only those with less than their share may, unless the excess is
    /// of rebuilt tails that are in use, as while a backlog is sealed.
    fn has_room_for(&self, team: TeamId) -> bool {
        let teams = if self.memory() > self.budget { self.trim() } else { BTreeMap::new() };
        let (own, total) = (teams.get(&team).copied().unwrap_or(0), teams.values().sum::<usize>());
        let is_full = total > self.budget && total > self.limit_for_writes();
        let mut full_since = self.full_since.lock();
        *full_since = is_full.then(|| full_since.unwrap_or_else(Instant::now));
        drop(full_since);
        !is_full
            || (total < self.ceiling() && (own <= self.budget / 4 / teams.len() || self.kept(|_| true) <= self.budget))
            || self.is_bystander(team, 0)
    }

    /// Whether the team may add so much text because what fills the memory is others' giant tails, or those that only their
    /// readers keep. Their own turns bound those, and a seal has its tail in use for as long as the bucket takes.
    fn is_bystander(&self, team: TeamId, text: usize) -> bool {
        let (teams, growth) = (self.trim(), text * Tail::GROWTH);
        let (own, share) = (teams.get(&team).copied().unwrap_or(0), self.budget / teams.len().max(1));
        let kept = self.kept(|entry| !self.is_giant(entry));
        // A node that is short as a whole has room only for trifles.
        let is_modest = own + growth <= share / 4 || (own <= share && self.engine.spare_memory() > growth);
        is_modest && kept + growth <= self.budget && !self.growth.is_giant(text)
    }

    /// The memory of those tails that pass a test, and are open or wait for their seals.
    fn kept(&self, test: impl Fn(&Entry) -> bool) -> usize {
        let is_kept = |entry: &&Entry| entry.spare_from.is_none_or(|at| at > Instant::now()) && test(entry);
        self.entries.lock().values().filter(is_kept).map(|entry| entry.held.memory.bytes()).sum()
    }

    /// Waits until the team may add to its tails.
    pub async fn room_for(&self, team: TeamId) {
        loop {
            let freed = self.freed.notified();
            if self.has_room_for(team) {
                return;
            }
            timeout(SPARE_POLL, freed).await.ok();
        }
    }

    /// Ends once it may not, and sealing has not kept up for a while.
    pub async fn stalled_for(&self, team: TeamId) {
        while self.has_room_for(team) || self.full_since.lock().is_none_or(|since| since.elapsed() < STALLED) {
            sleep(SPARE_POLL).await;
        }
    }

    /// Waits for the turn to index a part. Otherwise any number of parts could find the same room, and all grow into it.
    pub async fn turn_to_grow(&self, work: &Work, bytes: usize) -> Result<Turn, Overloaded> {
        let turn = self.growth.turn(work, bytes).await?;
        work.turn(self.below_ceiling(|| self.is_bystander(work.team(), bytes))).await?;
        Ok(turn)
    }

    /// A tail that is in use can't be dropped, and one search may use all of a team's. Open ones stop short of this.
    async fn below_ceiling(&self, or_else: impl Fn() -> bool) {
        let is_full = |bytes: usize| bytes > self.ceiling();
        loop {
            let released = self.released.notified();
            if !is_full(self.memory()) || !is_full(self.trim().values().sum()) || or_else() {
                return;
            }
            timeout(SPARE_POLL, released).await.ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tidewrack_engine::Class;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn tails_that_are_giant_or_only_in_use_stop_no_small_write_of_another_team() {
        let engine = crate::test_engine();
        let budget = engine.shares().tails;
        let may_write = |(each, open), team, text| {
            let (tails, work) = (Tails::new(&engine, Gauge::default()), engine.work(team, Class::Ingest));
            let _in_use = Vec::from_iter((0..2 * budget / each).map(|n| {
                let held = tails.entry(stream(1 + n as u32 % 2, n as u64), open);
                held.memory.set(each);
                held
            }));
            tails.has_room_for(team) && tails.turn_to_grow(&work, text).now_or_never().is_some()
        };
        for full in [(budget, true), (budget, false), (budget / 4, false)] {
            assert!(may_write(full, 3, 100_000), "{full:?}");
            assert!(!may_write(full, 1, 100) && !may_write(full, 3, budget / 8), "{full:?}");
        }
        assert!(!may_write((budget / 4, true), 3, 100), "nothing else bounds the tails that writes fill");
    }

    #[tokio::test(start_paused = true)]
    async fn a_backlog_that_is_being_sealed_takes_no_room_from_writes() {
        let tails = Tails::new(&crate::test_engine(), Gauge::default());
        let [written, _rebuilt] = [(1, true, 8), (2, false, 4)].map(|(extent, open, tenths)| {
            let held = tails.entry(stream(1, extent), open);
            held.memory.set(tails.budget / 10 * tenths);
            held
        });
        assert!(tails.has_room_for(1));
        written.memory.set(tails.budget + 1);
        assert!(!tails.has_room_for(1));
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_tail_that_is_being_kept_is_kept_longer() {
        let (tails, patience) = (Tails::new(&crate::test_engine(), Gauge::default()), Duration::from_secs(20));
        for (stream, open) in [(1, true), (2, true), (3, false)] {
            tails.entry(stream, open).memory.set(2 * tails.budget);
        }
        tails.spare(2, patience);
        sleep(patience / 2).await;
        (1..=3).for_each(|stream| tails.prolong(stream, patience));
        for left in [&[1, 2][..], &[1]] {
            sleep(patience * 3 / 4).await;
            tails.trim();
            assert_eq!(tails.streams(), left);
        }
    }
}
