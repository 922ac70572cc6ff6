//! Reading ranges of stored objects: from memory, else from the disk cache, else from the store.

mod allowance;
mod flight;
mod gather;
mod hedge;
mod link;
mod prefetch;
mod troubles;

use std::{
    collections::BTreeSet,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
pub use flight::Suspect;
pub(crate) use flight::{Flights, STALLED, Uncopied};
use futures::{StreamExt, stream};
use gather::{Gather, coalesce, overlap};
pub(crate) use hedge::transfer;
pub(crate) use prefetch::{PlanMetrics, Prefetch};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    Class, Spawned, StoreError,
    account::{Account, Phase},
    cache::{DiskCache, MemoryCache, Plan},
    deadline::STALL,
    page::{Run, pages_of, payloads},
    pool::Pool,
};

/// Pages this close together are fetched in one request, with those between them. See `journal/read-coalescing.md`.
const GAP: u64 = 8;
/// The most pages in one request. Longer ranges come faster in parallel parts.
const LONGEST_RUN: u64 = 128;
/// The most requests in flight for one read.
const WIDEST_READ: usize = 256;
/// The most pages that one read takes from the disk cache without yielding.
const MOST_INLINE_PAGES: u64 = 128;
/// A shorter range is copied in less time than it takes to share it.
const SHORTEST_WHOLE: u64 = 64 << 10;
/// How long upkeep, which has no deadline, waits for the store to deliver anything.
const UPKEEP_PATIENCE: Duration = Duration::from_secs(30);
/// Requests below this level of service are not held back for the CPU's sake: they add little to its queue.
const PAUSED_LEVEL: u8 = 3;
const PAUSE: Duration = Duration::from_millis(20);
const MOST_PAUSES: usize = 10;

/// How likely a range is to be read again, which decides how it is cached.
#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Reuse {
    /// The same as `Always`, for a range that is only ever read whole and alone. A long one is shared, not copied.
    Whole,
    /// Every search of the object needs it. It counts as read again from the start.
    Always,
    /// It is planned, and was fetched ahead of searches. The disk cache waits for room to write it.
    Ahead,
    /// It is kept for a while, and longer if it is read again.
    Maybe,
    /// It is not cached.
    Never,
}

/// Where the pages that were asked for came from.
#[derive(Default)]
pub(crate) struct Sources {
    pub memory: AtomicU64,
    pub disk: AtomicU64,
    pub store: AtomicU64,
}

pub(crate) struct Reader {
    pub memory: Arc<MemoryCache>,
    pub disk: Option<DiskCache>,
    pub plan: Arc<Plan>,
    pub flights: Arc<Flights>,
    pub pool: Option<Arc<Pool>>,
    pub sources: Sources,
}

/// One call's read of one object.
struct Read {
    reader: Arc<Reader>,
    account: Arc<Account>,
    id: u128,
    len: u64,
    /// How each cache keeps its pages.
    in_memory: Reuse,
    on_disk: Reuse,
    is_urgent: bool,
}

impl Reader {
    pub async fn read(
        self: &Arc<Self>,
        account: &Arc<Account>,
        object: (u128, u64),
        ranges: &[Range<u64>],
        reuse: Reuse,
        is_urgent: bool,
    ) -> Result<Vec<Bytes>, StoreError> {
        let planned: Option<Vec<_>> = ranges.iter().map(|range| self.memory.planned(object.0, range)).collect();
        if let Some(planned) = planned {
            self.count_hits(ranges);
            return Ok(planned);
        }
        let (whole, reuse) = match (reuse, ranges) {
            (Reuse::Whole, [range]) if range.end.saturating_sub(range.start) >= SHORTEST_WHOLE => {
                (Some(range), Reuse::Always)
            }
            (Reuse::Whole, _) => (None, Reuse::Always),
            _ => (None, reuse),
        };
        if let Some(bytes) = whole.and_then(|range| self.in_memory(object.0, range, Reuse::Whole)) {
            return Ok(vec![bytes]);
        }
        let is_kept_whole = whole.is_some_and(|range| self.memory.has_room_for_whole(range));
        let in_memory = if is_kept_whole { Reuse::Never } else { reuse };
        let read = self.read_pages(account, object, ranges, (in_memory, reuse), is_urgent).await?;
        // One that is idle may give way to it.
        if let Some((range, bytes)) = whole.zip(read.first()) {
            self.memory.offer_whole(object.0, range.start, bytes.clone(), Instant::now());
        }
        Ok(read)
    }

    fn count_hits(&self, ranges: &[Range<u64>]) {
        self.sources.memory.fetch_add(ranges.iter().map(pages_of).map(|pages| pages.end - pages.start).sum(), Relaxed);
    }

    async fn read_pages(
        self: &Arc<Self>,
        account: &Arc<Account>,
        (id, len): (u128, u64),
        ranges: &[Range<u64>],
        (in_memory, on_disk): (Reuse, Reuse),
        is_urgent: bool,
    ) -> Result<Vec<Bytes>, StoreError> {
        if let Some(range) = ranges.iter().find(|range| range.start > range.end || range.end > len) {
            return Err(StoreError::Corrupt(format!("object {id:032x} has {len} bytes, so no range {range:?}")));
        }
        let (now, mut hits) = (Instant::now(), 0);
        let mut gather = Gather::new(ranges, |page, copy| {
            let hit = self.memory.with((id, page), in_memory, now, |payload| copy(payload));
            hits += u64::from(hit);
            hit
        });
        self.sources.memory.fetch_add(hits, Relaxed);
        let missing = gather.missing();
        if missing.is_empty() {
            return Ok(gather.finish());
        }
        let read = Read { reader: self.clone(), account: account.clone(), id, len, in_memory, on_disk, is_urgent };
        let (on_disk, absent) = read.search_disk(&missing, &mut gather);
        if on_disk.is_empty() && absent.is_empty() {
            return Ok(gather.finish());
        }
        // The waiting is done on the runtime, so that the caller is woken once and not for every request.
        let rest = async move { read.complete(on_disk, absent, &mut gather).await.map(|()| gather) };
        let rest = Spawned::new(Pool::charging(self.pool.clone(), account.clone(), Box::pin(rest)));
        Ok(rest.join().await.ok_or_else(StoreError::stopping)??.finish())
    }

    /// A range, if all its pages are in memory. Within one piece or page it is not copied. One that is read whole must be so.
    pub fn in_memory(&self, id: u128, range: &Range<u64>, reuse: Reuse) -> Option<Bytes> {
        let bytes = self.memory.planned(id, range).or_else(|| self.unplanned(id, range, reuse))?;
        self.count_hits(std::slice::from_ref(range));
        Some(bytes)
    }

    fn unplanned(&self, id: u128, range: &Range<u64>, reuse: Reuse) -> Option<Bytes> {
        let (pages, now) = (pages_of(range), Instant::now());
        if reuse == Reuse::Whole {
            return self.memory.whole(id, range, now);
        }
        let part = |page| {
            let ((within, _), mut part) = (overlap(range, page), None);
            self.memory.with((id, page), reuse, now, |it| part = (within.end <= it.len()).then(|| it.slice(within)));
            part
        };
        match pages.end - pages.start {
            1 => part(pages.start),
            _ => Some(pages.map(part).collect::<Option<Vec<_>>>()?.concat().into()),
        }
    }

    /// Whether reading the range would need the store.
    pub fn lacks(&self, id: u128, range: &Range<u64>) -> bool {
        let is_in_memory = |page| self.memory.with((id, page), Reuse::Never, Instant::now(), |_| ());
        self.memory.planned(id, range).is_none() && !self.is_on_disk(id, range) && !pages_of(range).all(is_in_memory)
    }

    fn is_on_disk(&self, id: u128, range: &Range<u64>) -> bool {
        self.disk.as_ref().is_some_and(|disk| disk.holds(id, pages_of(range)))
    }

    /// That of the larger cache.
    pub fn room_for_plan(&self) -> u64 {
        self.disk.as_ref().map_or(0, DiskCache::room_for_plan).max(self.memory.room_for_plan())
    }

    pub fn replan(&self, changes: Vec<(u128, Vec<Range<u64>>)>) {
        if !changes.is_empty() {
            self.memory.follow_plan(&self.plan.change(changes));
        }
    }

    pub fn cached_objects(&self) -> BTreeSet<u128> {
        let mut objects = self.memory.objects();
        objects.extend(self.disk.iter().flat_map(DiskCache::objects));
        objects
    }

    pub fn forget(&self, objects: &BTreeSet<u128>) {
        self.memory.forget(objects);
        if let Some(disk) = &self.disk {
            objects.iter().for_each(|&id| disk.forget(id));
        }
    }
}

impl Read {
    fn run(&self, pages: Range<u64>) -> Run {
        Run { id: self.id, len: self.len, pages }
    }

    /// Hands verified pages to the ranges that need them, and keeps those in memory.
    fn deliver(&self, gather: &mut Gather, pages: Range<u64>, (first, stored): (u64, &[u8]), source: &AtomicU64) {
        let now = Instant::now();
        for (page, payload) in (first..).zip(payloads(stored)).filter(|(page, _)| pages.contains(page)) {
            if gather.fill(page, payload) {
                self.reader.memory.insert((self.id, page), payload, self.account.team, self.in_memory, now);
                source.fetch_add(1, Relaxed);
            }
        }
    }

    /// Takes what the disk cache has ready. Returns the runs it has to wait for, with their slots, and the pages it lacks.
    fn search_disk(&self, mut pages: &[u64], gather: &mut Gather) -> (Vec<(Run, u64)>, Vec<u64>) {
        let Some(disk) = &self.reader.disk else { return (Vec::new(), pages.to_vec()) };
        let (mut on_disk, mut absent) = (Vec::new(), Vec::new());
        let (now, mut inline) = (Instant::now(), 0);
        while let Some(&first) = pages.first() {
            let Some((slot, end)) = disk.find(self.id, first, now) else {
                absent.push(first);
                pages = &pages[1..];
                continue;
            };
            let count = pages.iter().zip(first..end).take_while(|(page, next)| *page == next).count();
            pages = &pages[count..];
            let run = self.run(first..first + count as u64);
            inline += count as u64;
            match (inline <= MOST_INLINE_PAGES).then(|| disk.read_now(&run, slot)).flatten() {
                Some(stored) => self.deliver(gather, run.pages, (first, &stored), &self.reader.sources.disk),
                None => on_disk.push((run, slot)),
            }
        }
        (on_disk, absent)
    }

    async fn complete(
        &self,
        on_disk: Vec<(Run, u64)>,
        absent: Vec<u64>,
        gather: &mut Gather,
    ) -> Result<(), StoreError> {
        self.wait_for_cpu().await;
        let (start, round) = (Instant::now(), self.account.local().read_rounds + 1);
        let patience = if self.account.class == Class::Upkeep { UPKEEP_PATIENCE } else { STALL };
        let from_store = coalesce(&absent, GAP, LONGEST_RUN).into_iter().map(|pages| (self.run(pages), None));
        let runs: Vec<_> = from_store.chain(on_disk.into_iter().map(|(run, slot)| (run, Some(slot)))).collect();
        let mut arrivals = stream::iter(runs).map(|(run, slot)| self.obtain(run, slot)).buffer_unordered(WIDEST_READ);
        let mut used_store = false;
        while let Some(arrival) = self.unless_stalled(start, patience, arrivals.next()).await? {
            let Arrival { pages, first, stored, from_store } = arrival?;
            let source = if from_store { &self.reader.sources.store } else { &self.reader.sources.disk };
            self.deliver(gather, pages, (first, &stored), source);
            self.account.progress(1, stored.len() as u64);
            used_store |= from_store;
        }
        self.account.answered(start, 1);
        if used_store {
            self.account.record(|stats| stats.read_rounds = stats.read_rounds.max(round));
        }
        Ok(())
    }

    /// While the store answers and reads take turns, a wait says nothing about it, and only the request's deadline ends that.
    /// The same goes for a request that can no longer be refused in time: it lasts while its other reads land.
    async fn unless_stalled<F: Future>(
        &self,
        start: Instant,
        mut patience: Duration,
        next: F,
    ) -> Result<F::Output, StoreError> {
        let mut next = std::pin::pin!(next);
        loop {
            if let Ok(arrival) = timeout(patience, &mut next).await {
                return Ok(arrival);
            }
            let (deadline, now) = (self.account.deadline(), Instant::now());
            let is_long = self.account.class != Class::Upkeep && deadline.is_too_late_to_refuse(now);
            patience = deadline.at().saturating_duration_since(now);
            if patience.is_zero() || !(is_long || self.reader.flights.is_congested(self.id)) {
                return Err(self.reader.flights.trouble(self.id, start));
            }
        }
    }

    /// Holds back a long request's reads while its team has more to compute than the pool can get through. What they
    /// would bring could only wait, and meanwhile their slots and the CPU that they cost serve others.
    async fn wait_for_cpu(&self) {
        let Some(pool) = self.reader.pool.as_ref().filter(|_| self.account.flow().level >= PAUSED_LEVEL) else {
            return;
        };
        for _ in 0..MOST_PAUSES {
            if !pool.is_backed_up(&self.account) {
                return;
            }
            let _waiting = self.account.enter(Phase::Waiting);
            sleep(PAUSE).await;
        }
    }

    async fn obtain(&self, run: Run, slot: Option<u64>) -> Result<Arrival, StoreError> {
        let pages = run.pages.clone();
        if let Some((disk, slot)) = self.reader.disk.as_ref().zip(slot)
            && let Some(stored) = disk.read(&self.account, &run, slot).await
        {
            return Ok(Arrival { first: pages.start, pages, stored: stored.into(), from_store: false });
        }
        let (first, stored) = self.reader.flights.fetch(&self.account, run, self.is_urgent).await?;
        if let Some(disk) = self.reader.disk.as_ref().filter(|_| self.on_disk != Reuse::Never) {
            let landed = self.run(first..first + payloads(&stored).count() as u64);
            disk.offer(landed, stored.clone(), self.account.team, self.on_disk).await;
        }
        Ok(Arrival { pages, first, stored, from_store: true })
    }
}

/// Stored pages from `first` on, which include the `pages` that were asked for.
struct Arrival {
    pages: Range<u64>,
    first: u64,
    stored: Bytes,
    from_store: bool,
}
