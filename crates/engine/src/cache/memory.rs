//! Pages in memory.
//!
//! A page read once waits in a probation queue, and moves to the protected queue only if it is read again, so a scan
//! displaces little but itself. The pages of the [plan](Plan) have a queue of their own, which gives way only when the plan has
//! over three quarters of the cache. The cache grows into memory that the budgets are not using, and gives it back before a
//! reservation returns. Up to half of it holds long footers in one piece.

use std::{
    collections::{BTreeSet, HashSet, VecDeque},
    hash::BuildHasher,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use foldhash::fast::FixedState;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{HOG_SHARE, Plan, STALE_AFTER, whole::Wholes};
use crate::{Map, PAGE, Reuse, page::pages_of};

const SHARDS: usize = 16;
/// What a page takes, with its entries in the map and a queue.
const PAGE_COST: usize = PAGE + 240;
const PROBATION: usize = 0;
const PROTECTED: usize = 1;
const PLANNED: usize = 2;

type Key = (u128, u64);

struct Entry {
    payload: Bytes,
    team: u32,
    queue: usize,
    /// How many more times it is passed over for eviction.
    chances: u8,
    used: Instant,
}

#[derive(Default)]
struct Queue {
    /// Oldest first.
    keys: VecDeque<Key>,
    len: usize,
    by_team: Map<u32, usize>,
}

impl Queue {
    fn add(&mut self, key: Key, team: u32) {
        self.keys.push_back(key);
        self.len += 1;
        *self.by_team.entry(team).or_default() += 1;
    }

    fn subtract(&mut self, team: u32) {
        self.len -= 1;
        match self.by_team.get_mut(&team) {
            Some(pages) if *pages > 1 => *pages -= 1,
            _ => _ = self.by_team.remove(&team),
        }
    }

    fn is_hog(&self, team: u32) -> bool {
        self.by_team.get(&team).is_some_and(|pages| pages * HOG_SHARE > self.len)
    }
}

#[derive(Default)]
struct Shard {
    entries: Map<Key, Entry>,
    queues: [Queue; 3],
}

fn is_planned(plan: &Plan, (id, page): Key) -> bool {
    plan.has(id, page..page + 1)
}

impl Shard {
    fn unplanned(&self) -> usize {
        self.entries.len() - self.queues[PLANNED].len
    }

    /// Takes out one page, of the plan or not, to make room for `team` if there is one. Each pass uses up a chance, or passes over a
    /// page while a hog has others in the same queue, so it ends.
    fn evict(&mut self, plan: &Plan, of_plan: bool, team: Option<u32>, now: Instant) -> Option<Bytes> {
        loop {
            let from = match self.queues.each_ref().map(|queue| queue.len) {
                _ if of_plan => PLANNED,
                [probation, protected, _] if 3 * probation >= protected => PROBATION,
                _ => PROTECTED,
            };
            let queue = &mut self.queues[from];
            let key = queue.keys.pop_front()?;
            let entry = self.entries.get_mut(&key)?;
            // It may have been read before it was planned.
            let is_misplaced = from != PLANNED && is_planned(plan, key);
            if entry.chances > 0 || is_misplaced {
                entry.chances = entry.chances.saturating_sub(1);
                entry.queue = if is_misplaced { PLANNED } else { from.max(PROTECTED) };
                queue.subtract(entry.team);
                self.queues[entry.queue].add(key, entry.team);
            } else if team.is_some_and(|team| queue.is_hog(team))
                && !queue.is_hog(entry.team)
                && now.saturating_duration_since(entry.used) < STALE_AFTER
            {
                queue.keys.push_back(key);
            } else {
                queue.subtract(entry.team);
                return self.entries.remove(&key).map(|entry| entry.payload);
            }
        }
    }

    /// Takes out pages that are not planned until at most so many are left, and returns the last.
    fn trim(&mut self, plan: &Plan, most: usize, team: Option<u32>, now: Instant) -> Option<Bytes> {
        let mut last = None;
        while self.unplanned() > most {
            last = self.evict(plan, false, team, now);
        }
        last
    }

    /// Makes the pages of these objects that are no longer planned the next to go.
    fn release(&mut self, plan: &Plan, objects: &BTreeSet<u128>) {
        let [probation, _, planned] = &mut self.queues;
        let mut keys = std::mem::take(&mut planned.keys);
        keys.retain(|&key| {
            let is_released = objects.contains(&key.0) && !is_planned(plan, key);
            if is_released && let Some(entry) = self.entries.get_mut(&key) {
                (entry.queue, entry.chances) = (PROBATION, 0);
                planned.subtract(entry.team);
                probation.add(key, entry.team);
                probation.keys.rotate_right(1);
            }
            !is_released
        });
        planned.keys = keys;
    }

    fn forget(&mut self, objects: &BTreeSet<u128>) {
        for (_, entry) in self.entries.extract_if(|(id, _), _| objects.contains(id)) {
            self.queues[entry.queue].subtract(entry.team);
        }
        self.queues.iter_mut().for_each(|queue| queue.keys.retain(|(id, _)| !objects.contains(id)));
    }
}

pub(crate) struct MemoryCache {
    shards: [Mutex<Shard>; SHARDS],
    own: usize,
    lendable: usize,
    most: usize,
    /// What the budgets of memory have granted.
    reserved: AtomicUsize,
    pages: AtomicUsize,
    planned_pages: AtomicUsize,
    plan: Arc<Plan>,
    /// The ranges in one piece that are not planned, and those that are.
    wholes: Mutex<[Wholes; 2]>,
    whole_bytes: [AtomicUsize; 2],
}

impl MemoryCache {
    /// A cache of `own` bytes, and as much of `lendable` as is not reserved, up to `most` in all.
    pub fn new(own: usize, lendable: usize, most: usize, plan: Arc<Plan>) -> Self {
        Self {
            shards: Default::default(),
            own,
            lendable,
            most,
            reserved: AtomicUsize::new(0),
            pages: AtomicUsize::new(0),
            planned_pages: AtomicUsize::new(0),
            wholes: Mutex::default(),
            whole_bytes: Default::default(),
            plan,
        }
    }

    pub fn capacity(&self) -> usize {
        self.most.min(self.own + self.lendable.saturating_sub(self.reserved.load(Relaxed)))
    }

    /// It counts on half of what it may borrow, and on what pages take beside their bytes.
    pub fn room_for_plan(&self) -> u64 {
        self.most.min(self.own + self.lendable / 2) as u64 / 8 * 5
    }

    pub fn bytes(&self) -> usize {
        self.pages.load(Relaxed) * PAGE_COST + self.whole_bytes().iter().sum::<usize>()
    }

    fn whole_bytes(&self) -> [usize; 2] {
        self.whole_bytes.each_ref().map(|bytes| bytes.load(Relaxed))
    }

    /// How many planned pages it may have while others need room.
    fn planned_room(&self) -> usize {
        (self.capacity() / 4 * 3).saturating_sub(self.whole_bytes()[1]) / PAGE_COST
    }

    /// How many other pages each shard may have.
    fn shard_room(&self) -> usize {
        let pages = self.capacity().saturating_sub(self.whole_bytes().iter().sum()) / PAGE_COST;
        pages.saturating_sub(self.planned_pages.load(Relaxed)) / SHARDS
    }

    /// For ranges in one piece that are not planned, and for those that are.
    fn whole_rooms(&self) -> [usize; 2] {
        let (capacity, [_, planned]) = (self.capacity(), self.whole_bytes());
        let unplanned = capacity.saturating_sub(self.plan.bytes() as usize).max(capacity / 4);
        [(unplanned / 2).min((capacity / 2).saturating_sub(planned)), capacity / 2]
    }

    fn change_wholes(&self, change: impl FnOnce(&mut [Wholes; 2])) {
        let mut wholes = self.wholes.lock();
        change(&mut wholes);
        self.whole_bytes.iter().zip(&*wholes).for_each(|(bytes, wholes)| bytes.store(wholes.bytes, Relaxed));
    }

    pub fn whole(&self, id: u128, range: &Range<u64>, now: Instant) -> Option<Bytes> {
        self.wholes.lock().iter_mut().rev().find_map(|wholes| wholes.get(id, range, now))
    }

    pub fn has_whole(&self, id: u128, range: &Range<u64>) -> bool {
        self.wholes.lock().iter().any(|wholes| wholes.has(id, range))
    }

    /// Whether a range would be kept whole, with room left for the cache to shrink.
    pub fn has_room_for_whole(&self, id: u128, range: &Range<u64>) -> bool {
        let kind = usize::from(self.plan.has(id, pages_of(range)));
        self.whole_bytes()[kind] + (range.end - range.start) as usize <= self.whole_rooms()[kind] / 5 * 4
    }

    pub fn offer_whole(&self, id: u128, start: u64, bytes: Bytes, now: Instant) {
        let kind = usize::from(self.plan.has(id, pages_of(&(start..start + bytes.len() as u64))));
        let room = self.whole_rooms()[kind];
        self.change_wholes(|wholes| wholes[kind].offer(id, start, bytes, room, now));
        self.trim_wholes();
        self.shrink();
    }

    fn trim_wholes(&self) {
        for kind in [1, 0] {
            let room = self.whole_rooms()[kind];
            self.change_wholes(|wholes| wholes[kind].shrink(room, |_| true));
        }
    }

    /// Sorts what it has anew after a change of the plan, in which these objects have lost ranges.
    pub fn follow_plan(&self, shrunk: &BTreeSet<u128>) {
        let is_planned = |id, range| self.plan.has(id, pages_of(&range));
        self.change_wholes(|[others, planned]| {
            others.give(planned, is_planned);
            planned.give(others, |id, range| shrunk.contains(&id) && !is_planned(id, range));
        });
        self.trim_wholes();
        if !shrunk.is_empty() {
            self.shards.iter().for_each(|shard| self.change(shard, |shard| shard.release(&self.plan, shrunk)));
        }
    }

    fn shard(&self, key: &Key) -> &Mutex<Shard> {
        // The maps use this hasher's lowest and highest bits.
        &self.shards[(FixedState::default().hash_one(key) >> 32) as usize % SHARDS]
    }

    fn change(&self, shard: &Mutex<Shard>, change: impl FnOnce(&mut Shard)) {
        let mut shard = shard.lock();
        let (pages, planned) = (shard.entries.len(), shard.queues[PLANNED].len);
        change(&mut shard);
        self.pages.fetch_add(shard.entries.len().wrapping_sub(pages), Relaxed);
        self.planned_pages.fetch_add(shard.queues[PLANNED].len.wrapping_sub(planned), Relaxed);
    }

    /// Shows the page to `read`, if it is here.
    pub fn with(&self, key: Key, reuse: Reuse, now: Instant, read: impl FnOnce(&Bytes)) -> bool {
        let mut shard = self.shard(&key).lock();
        let Some(entry) = shard.entries.get_mut(&key) else { return false };
        match reuse {
            Reuse::Whole | Reuse::Always => (entry.chances, entry.used) = (3, now),
            Reuse::Maybe => (entry.chances, entry.used) = (entry.chances.max(1), now),
            Reuse::Ahead | Reuse::Never => {}
        }
        read(&entry.payload);
        true
    }

    pub fn insert(&self, key: Key, payload: &[u8], team: u32, reuse: Reuse, now: Instant) {
        let (queue, chances) = match reuse {
            Reuse::Never => return,
            Reuse::Whole | Reuse::Always => (PROTECTED, 2),
            Reuse::Ahead | Reuse::Maybe => (PROBATION, 0),
        };
        let queue = if is_planned(&self.plan, key) { PLANNED } else { queue };
        let room = self.shard_room();
        let replaces_planned = queue == PLANNED && self.planned_pages.load(Relaxed) >= self.planned_room();
        // A plan that is on disk may be larger than memory, and its worthiest pages came first.
        if (replaces_planned && reuse == Reuse::Ahead) || (queue != PLANNED && room == 0) {
            return;
        }
        self.change(self.shard(&key), |shard| {
            if shard.entries.contains_key(&key) {
                return;
            }
            let evicted = match replaces_planned {
                true => shard.evict(&self.plan, true, Some(team), now),
                false => shard.trim(&self.plan, room - usize::from(queue != PLANNED), Some(team), now),
            };
            let payload =
                match evicted.filter(|buffer| buffer.len() == payload.len()).and_then(|it| it.try_into_mut().ok()) {
                    Some(mut buffer) => {
                        buffer.copy_from_slice(payload);
                        buffer.freeze()
                    }
                    None => Bytes::copy_from_slice(payload),
                };
            shard.queues[queue].add(key, team);
            if queue == PLANNED && reuse == Reuse::Ahead {
                // What is fetched later is worth less, so it goes first.
                shard.queues[queue].keys.rotate_right(1);
            }
            shard.entries.insert(key, Entry { payload, team, queue, chances, used: now });
        });
        self.shrink();
    }

    /// The objects that have a page here.
    pub fn objects(&self) -> BTreeSet<u128> {
        let mut objects = HashSet::with_hasher(FixedState::default());
        self.shards.iter().for_each(|shard| objects.extend(shard.lock().entries.keys().map(|&(id, _)| id)));
        objects.into_iter().chain(self.wholes.lock().iter().flat_map(Wholes::objects)).collect()
    }

    /// Drops every page of these objects.
    pub fn forget(&self, objects: &BTreeSet<u128>) {
        self.shards.iter().for_each(|shard| self.change(shard, |shard| shard.forget(objects)));
        self.change_wholes(|wholes| wholes.iter_mut().for_each(|wholes| wholes.forget(objects)));
    }

    /// Notes a reservation, and frees what the cache had borrowed of it.
    pub fn give_way(&self, bytes: usize) {
        self.reserved.fetch_add(bytes, Relaxed);
        self.shrink();
    }

    fn shrink(&self) {
        if self.bytes() <= self.capacity() {
            return;
        }
        self.trim_wholes();
        let (now, is_over) = (Instant::now(), || self.planned_pages.load(Relaxed) > self.planned_room());
        for shard in self.shards.iter().cycle().take_while(|_| is_over()) {
            self.change(shard, |shard| _ = shard.evict(&self.plan, true, None, now));
        }
        for shard in &self.shards {
            self.change(shard, |shard| _ = shard.trim(&self.plan, self.shard_room(), None, now));
        }
    }

    /// Notes the end of a reservation.
    pub fn lend(&self, bytes: usize) {
        self.reserved.fetch_sub(bytes, Relaxed);
    }
}
