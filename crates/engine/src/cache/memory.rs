//! What is cached in memory: the plan's [pieces](Pieces), and in the rest of the room whatever searches have read.
//!
//! A page read once waits in a probation queue, and moves to the protected queue only if it is read again, so a scan
//! displaces little but itself. Up to half of that room holds long footers in one piece. The cache grows into memory that the
//! budgets are not using, and gives it back before a reservation returns.

use std::{
    cmp::Reverse,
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
use parking_lot::{Mutex, RwLock};
use tokio::time::Instant;

use super::{HOG_SHARE, Piece, Plan, STALE_AFTER, pieces::Pieces, whole::Wholes};
use crate::{Map, PAGE, Reuse};

const SHARDS: usize = 16;
/// What a page takes, with its entries in the map and a queue.
const PAGE_COST: usize = PAGE + 240;
const PROBATION: usize = 0;
const PROTECTED: usize = 1;
/// Pieces are taken in while they leave the first part of the cache to other reads, and stay while they leave the second.
const LEFT_BY_PIECES: (usize, usize) = (8, 16);
/// The peak of the reservations loses one part in so many at each [look](MemoryCache::absent).
const PEAK_FADES: usize = 8;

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
    queues: [Queue; 2],
}

impl Shard {
    /// Takes out one page, to make room for `team` if there is one. Each pass uses up a chance, or passes over a page while a hog
    /// has others in the same queue, so it ends.
    fn evict(&mut self, team: Option<u32>, now: Instant) -> Option<Bytes> {
        loop {
            let from = if 3 * self.queues[PROBATION].len >= self.queues[PROTECTED].len { PROBATION } else { PROTECTED };
            let queue = &mut self.queues[from];
            let key = queue.keys.pop_front()?;
            let entry = self.entries.get_mut(&key)?;
            if entry.chances > 0 {
                (entry.chances, entry.queue) = (entry.chances - 1, PROTECTED);
                queue.subtract(entry.team);
                self.queues[PROTECTED].add(key, entry.team);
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

    /// Takes out pages until at most so many are left, and returns the last.
    fn trim(&mut self, most: usize, team: Option<u32>, now: Instant) -> Option<Bytes> {
        let mut last = None;
        while self.entries.len() > most {
            last = self.evict(team, now);
        }
        last
    }

    fn forget(&mut self, objects: &BTreeSet<u128>) {
        let before = self.entries.len();
        for (_, entry) in self.entries.extract_if(|(id, _), _| objects.contains(id)) {
            self.queues[entry.queue].subtract(entry.team);
        }
        if self.entries.len() < before {
            self.queues.iter_mut().for_each(|queue| queue.keys.retain(|(id, _)| !objects.contains(id)));
        }
    }
}

pub(crate) struct MemoryCache {
    shards: [Mutex<Shard>; SHARDS],
    own: usize,
    lendable: usize,
    most: usize,
    /// What the budgets of memory have granted.
    reserved: AtomicUsize,
    /// The most that they have lately.
    peak: AtomicUsize,
    pages: AtomicUsize,
    plan: Arc<Plan>,
    pieces: RwLock<Pieces>,
    /// Those of the pieces that are planned, and of those that were.
    piece_bytes: AtomicUsize,
    former_bytes: AtomicUsize,
    wholes: Mutex<Wholes>,
    whole_bytes: AtomicUsize,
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
            peak: AtomicUsize::new(0),
            pieces: RwLock::default(),
            piece_bytes: AtomicUsize::new(0),
            former_bytes: AtomicUsize::new(0),
            wholes: Mutex::default(),
            whole_bytes: Default::default(),
            plan,
        }
    }

    pub fn capacity(&self) -> usize {
        self.capacity_beside(self.reserved.load(Relaxed))
    }

    fn capacity_beside(&self, reserved: usize) -> usize {
        self.most.min(self.own + self.lendable.saturating_sub(reserved))
    }

    /// It counts on half of what it may borrow, and leaves room for what searches read.
    pub fn room_for_plan(&self) -> u64 {
        self.most.min(self.own + self.lendable / 2) as u64 / 8 * 5
    }

    pub fn bytes(&self) -> usize {
        self.pages.load(Relaxed) * PAGE_COST
            + self.whole_bytes.load(Relaxed)
            + self.piece_bytes()
            + self.former_bytes.load(Relaxed)
    }

    pub fn piece_bytes(&self) -> usize {
        self.piece_bytes.load(Relaxed)
    }

    /// How many pages each shard may have.
    fn shard_room(&self) -> usize {
        self.capacity().saturating_sub(self.piece_bytes() + self.whole_bytes.load(Relaxed)) / PAGE_COST / SHARDS
    }

    fn whole_room(&self) -> usize {
        self.capacity().saturating_sub(self.piece_bytes()) / 2
    }

    fn piece_room(&self, reserved: &AtomicUsize) -> usize {
        let capacity = self.capacity_beside(reserved.load(Relaxed));
        capacity - capacity / LEFT_BY_PIECES.0
    }

    fn change_wholes(&self, change: impl FnOnce(&mut Wholes)) {
        let mut wholes = self.wholes.lock();
        change(&mut wholes);
        self.whole_bytes.store(wholes.bytes, Relaxed);
    }

    /// What the change takes out is freed once readers can go on.
    fn change_pieces<T>(&self, change: impl FnOnce(&mut Pieces) -> T) {
        let mut pieces = self.pieces.write();
        let _taken = change(&mut pieces);
        self.piece_bytes.store(pieces.bytes - pieces.former_bytes, Relaxed);
        self.former_bytes.store(pieces.former_bytes, Relaxed);
        drop(pieces);
    }

    /// A range that lies within one of the plan's pieces.
    pub fn planned(&self, id: u128, range: &Range<u64>) -> Option<Bytes> {
        self.pieces.read().get(id, range)
    }

    pub fn has_room_for(&self, piece: &Piece) -> bool {
        self.pieces.read().has_room_for(piece, self.piece_room(&self.reserved))
    }

    /// Keeps a piece while it is planned and worth its room. Without its bytes, it only learns of it.
    pub fn offer_piece(&self, piece: Piece, bytes: Option<Bytes>) {
        let (id, room) = (piece.object.0, self.piece_room(&self.reserved));
        self.change_pieces(|pieces| self.plan.covers(id, &piece.range).then(|| pieces.offer(piece, bytes, room)));
        self.shrink();
    }

    /// The worthiest of the pieces that had no room, as far as the last minute's
    /// reservations would have left them some. So they don't come and go with each merge.
    pub fn absent(&self) -> Vec<Piece> {
        let (mut absent, room) = (self.pieces.read().absent(), self.piece_room(&self.peak));
        let peak = self.peak.load(Relaxed);
        self.peak.store((peak - peak / PEAK_FADES).max(self.reserved.load(Relaxed)), Relaxed);
        absent.sort_by_key(|piece| Reverse(piece.worth));
        let mut room = room.saturating_sub(self.piece_bytes());
        absent.into_iter().take_while(|piece| room.checked_sub(piece.len()).map(|left| room = left).is_some()).collect()
    }

    pub fn whole(&self, id: u128, range: &Range<u64>, now: Instant) -> Option<Bytes> {
        self.wholes.lock().get(id, range, now)
    }

    /// Whether a range would be kept whole, with room left for the cache to shrink.
    pub fn has_room_for_whole(&self, range: &Range<u64>) -> bool {
        self.whole_bytes.load(Relaxed) + (range.end - range.start) as usize <= self.whole_room() / 5 * 4
    }

    pub fn offer_whole(&self, id: u128, start: u64, bytes: Bytes, now: Instant) {
        self.change_wholes(|wholes| wholes.offer(id, start, bytes, self.whole_room(), now));
        self.shrink();
    }

    /// Notes a change of the plan, in which these objects have lost ranges.
    pub fn follow_plan(&self, shrunk: &BTreeSet<u128>) {
        shrunk.iter().for_each(|&id| self.change_pieces(|pieces| pieces.release(&self.plan, id)));
    }

    fn shard(&self, key: &Key) -> &Mutex<Shard> {
        // The maps use this hasher's lowest and highest bits.
        &self.shards[(FixedState::default().hash_one(key) >> 32) as usize % SHARDS]
    }

    fn change(&self, shard: &Mutex<Shard>, change: impl FnOnce(&mut Shard)) {
        let mut shard = shard.lock();
        let pages = shard.entries.len();
        change(&mut shard);
        self.pages.fetch_add(shard.entries.len().wrapping_sub(pages), Relaxed);
    }

    /// Shows the page to `read`, if it is here.
    pub fn with(&self, key: Key, reuse: Reuse, now: Instant, read: impl FnOnce(&Bytes)) -> bool {
        let mut shard = self.shard(&key).lock();
        let Some(entry) = shard.entries.get_mut(&key) else {
            drop(shard);
            let page = self.pieces.read().page(key.0, key.1);
            return page.as_ref().map(read).is_some();
        };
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
        let room = self.shard_room();
        if room == 0 {
            return;
        }
        self.change(self.shard(&key), |shard| {
            if shard.entries.contains_key(&key) {
                return;
            }
            let evicted = shard.trim(room - 1, Some(team), now);
            let payload =
                match evicted.filter(|buffer| buffer.len() == payload.len()).and_then(|it| it.try_into_mut().ok()) {
                    Some(mut buffer) => {
                        buffer.copy_from_slice(payload);
                        buffer.freeze()
                    }
                    None => Bytes::copy_from_slice(payload),
                };
            shard.queues[queue].add(key, team);
            shard.entries.insert(key, Entry { payload, team, queue, chances, used: now });
        });
        self.shrink();
    }

    /// The objects that have a page here.
    pub fn objects(&self) -> BTreeSet<u128> {
        let mut objects = HashSet::with_hasher(FixedState::default());
        self.shards.iter().for_each(|shard| objects.extend(shard.lock().entries.keys().map(|&(id, _)| id)));
        objects.extend(self.wholes.lock().objects());
        objects.extend(self.pieces.read().objects());
        objects.into_iter().collect()
    }

    /// Drops every page of these objects.
    pub fn forget(&self, objects: &BTreeSet<u128>) {
        self.shards.iter().for_each(|shard| self.change(shard, |shard| shard.forget(objects)));
        self.change_wholes(|wholes| wholes.forget(objects));
        objects.iter().for_each(|&id| self.change_pieces(|pieces| pieces.forget(id)));
    }

    /// Notes a reservation, and frees what the cache had borrowed of it.
    pub fn give_way(&self, bytes: usize) {
        self.peak.fetch_max(self.reserved.fetch_add(bytes, Relaxed) + bytes, Relaxed);
        self.shrink();
    }

    fn shrink(&self) {
        let capacity = self.capacity();
        let excess = || self.bytes().saturating_sub(capacity);
        if excess() > 0 && self.former_bytes.load(Relaxed) > 0 {
            self.change_pieces(|pieces| pieces.shrink(pieces.bytes - excess().min(pieces.former_bytes)));
        }
        if excess() == 0 {
            return;
        }
        let (now, for_pieces) = (Instant::now(), capacity - capacity / LEFT_BY_PIECES.1);
        if self.piece_bytes() > for_pieces {
            self.change_pieces(|pieces| pieces.shrink(for_pieces));
        }
        self.change_wholes(|wholes| wholes.shrink(self.whole_room(), |_| true));
        for shard in &self.shards {
            self.change(shard, |shard| _ = shard.trim(self.shard_room(), None, now));
        }
    }

    /// Notes the end of a reservation.
    pub fn lend(&self, bytes: usize) {
        self.reserved.fetch_sub(bytes, Relaxed);
    }
}
