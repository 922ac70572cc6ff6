//! A node's budgets, put together.

use std::{
    collections::BTreeSet,
    io,
    ops::Range,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::future::BoxFuture;
use prometheus_client::registry::Registry;
use tokio::runtime::Handle;

use crate::{
    Cause, Charge, Class, Meters, Overloaded, Share, Shares, Store, StoreError, Suspect, Work,
    account::Account,
    cache::{DiskCache, MemoryCache, Piece, Plan},
    cancel,
    door::{Doors, Kind, SCAN_PATIENCE, SEARCH_PATIENCE, Shape, WRITE_PATIENCE},
    lines::Lines,
    memory::Memory,
    metrics::Metrics,
    pace::Pacer,
    pool::{Length, Pool},
    read::{Flights, PlanMetrics, Prefetch, Reader},
    shares::read_slots,
};

/// The teams in whose turns clients are served while they have no key that is known to be valid, and before they can show one.
const KEYLESS: u32 = u32::MAX;
const CONNECTING: u32 = u32::MAX - 1;

/// What a node may use.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Limits {
    /// The limit on the process's resident memory, in bytes.
    pub memory: usize,
    /// How many cores to compute on.
    pub cores: usize,
    /// A folder for the disk cache, and its size in bytes.
    pub disk_cache: Option<(PathBuf, u64)>,
    /// Holds the memory cache to this many bytes, if that is less than it would have.
    pub memory_cache: Option<usize>,
    /// For simulations: no threads and no disk cache. Futures run on their caller, and cost is counted in polls.
    pub inline: bool,
    /// Spreads retry hints.
    pub seed: u64,
}

/// A node's door, memory, CPU pool, caches and store.
#[derive(Clone)]
pub struct Engine(pub(crate) Arc<Parts>);

pub(crate) struct Parts {
    pub store: Store,
    shares: Shares,
    pub searches: Arc<Doors>,
    pub scans: Arc<Doors>,
    pub ingest: Arc<Doors>,
    pub lines: Arc<Lines>,
    pub memory: Memory,
    pub overdue: [AtomicU64; 3],
    pub pool: Option<Arc<Pool>>,
    pub pacer: Arc<Pacer>,
    pub reader: Arc<Reader>,
    prefetch: Arc<Prefetch>,
    works: AtomicU64,
    /// All are one request, so the oldest goes first. Otherwise new ones would pass those whose signature is made.
    handshakes: Arc<Account>,
    meters: Meters,
}

impl Engine {
    /// Starts the pool's threads. It must be called inside the runtime that is to do the network I/O.
    pub fn new(limits: Limits, store: Store) -> io::Result<Engine> {
        let runtime = Handle::try_current().map_err(io::Error::other)?;
        let (shares, cores) = (Shares::of(limits.memory), limits.cores.max(1));
        let (least, target) = (2 * cores, Duration::from_millis(200));
        let quick =
            Shape { usual: 256, cores, least, most: 1024, spare: least, light: 4, target, patience: SEARCH_PATIENCE };
        let long = Shape {
            usual: 12 + 2 * cores,
            least: 2,
            most: 256,
            spare: 0,
            light: 1,
            target: 2 * target,
            patience: SCAN_PATIENCE,
            ..quick
        };
        let most_cached = limits.memory_cache.unwrap_or(usize::MAX);
        let plan = Arc::<Plan>::default();
        let cache = Arc::new(MemoryCache::new(shares.cache, shares.lendable(), most_cached, plan.clone()));
        let memory = Memory::new(shares, cache.clone());
        let writes = Kind::Writes(memory.branch(Share::Ingest).clone());
        let ingest = Doors::new(writes, Shape { patience: WRITE_PATIENCE, ..quick }, limits.seed ^ 2);
        let searches = Doors::new(Kind::Searches(ingest.clone()), quick, limits.seed);
        let pacer = Arc::<Pacer>::default();
        let pool = if limits.inline {
            None
        } else {
            Some(Arc::new(Pool::new(cores, &runtime, pacer.clone(), searches.clone())?))
        };
        let disk = limits.disk_cache.filter(|_| !limits.inline).and_then(|(folder, size)| {
            let opened = DiskCache::open(&folder, size, limits.memory >> 14, plan.clone());
            opened.inspect_err(|error| tracing::warn!(%error, ?folder, "running without a disk cache")).ok()?
        });
        // A node's part of a burst has about this many reads in flight at its peaks. See `journal/read-coalescing.md`.
        store.stay_connected((128 * cores).min(read_slots(limits.memory).main / 4));
        let flights = Flights::new(store.clone(), pool.clone(), read_slots(limits.memory), cores);
        let reader =
            Arc::new(Reader { memory: cache, disk, plan, flights, pool: pool.clone(), sources: Default::default() });
        Ok(Engine(Arc::new(Parts {
            store,
            shares,
            searches,
            scans: Doors::new(Kind::Scans(ingest.clone()), long, limits.seed ^ 1),
            ingest,
            lines: Lines::new(cores),
            memory,
            overdue: Default::default(),
            pool,
            pacer,
            prefetch: Prefetch::new(reader.clone()),
            reader,
            works: AtomicU64::new(0),
            handshakes: Account::new(Class::Search, CONNECTING, 0),
            meters: Meters::default(),
        })))
    }

    /// The object store.
    pub fn store(&self) -> &Store {
        &self.0.store
    }

    /// The objects that reads have found missing or damaged since the last call.
    pub fn take_suspects(&self) -> Vec<Suspect> {
        self.0.reader.flights.take_suspects()
    }

    /// How the memory limit is divided.
    pub fn shares(&self) -> Shares {
        self.0.shares
    }

    /// Counts memory that can't wait or be refused. The cache makes room for it, and new work waits if that is not enough.
    pub fn charge(&self, share: Share, bytes: usize) -> Charge {
        self.0.memory.charge(share, bytes)
    }

    /// The sum of a share's charges.
    pub fn charged(&self, share: Share) -> usize {
        self.0.memory.charged(share)
    }

    /// All the memory that is reserved or charged, and what the cache holds.
    pub fn accounted(&self) -> usize {
        self.0.memory.total().used + self.0.reader.memory.bytes()
    }

    /// Has the disk cache keep this much of its disk free, and shrink if that takes it.
    pub fn leave_disk_free(&self, bytes: u64) {
        self.0.reader.disk.iter().for_each(|cache| cache.leave_free(bytes));
    }

    /// What the disk cache holds.
    pub fn disk_cache_bytes(&self) -> u64 {
        self.0.reader.disk.as_ref().map_or(0, DiskCache::bytes)
    }

    /// Has the pool's threads call `chore` after each slice of work. Only the first one given counts.
    pub fn after_each_slice(&self, chore: fn()) {
        self.0.pool.iter().for_each(|pool| pool.after_each_slice(chore));
    }

    /// The CPU time that a class has used so far. An inline engine measures none.
    pub fn cpu_spent(&self, class: Class) -> std::time::Duration {
        self.0.pool.as_ref().map_or_else(Default::default, |pool| pool.spent_by(class))
    }

    /// Adds metrics of each budget's use, queueing and refusals.
    pub fn register(&self, registry: &mut Registry) {
        let registry = registry.sub_registry_with_prefix("tidewrack");
        registry.register_collector(Box::new(Metrics(Arc::downgrade(&self.0))));
        registry.register_collector(Box::new(PlanMetrics(Arc::downgrade(&self.0.prefetch))));
    }

    pub(crate) fn door(&self, class: Class) -> &Arc<Doors> {
        if class == Class::Search { &self.0.searches } else { &self.0.ingest }
    }

    pub(crate) fn next_number(&self) -> u64 {
        self.0.works.fetch_add(1, Relaxed)
    }

    fn account(&self, team: u32, cause: impl Into<Cause>) -> Arc<Account> {
        let account = Account::new(cause, team, self.next_number());
        // What a write looks up is no search of its team's.
        if matches!(account.cause(), Cause::Page | Cause::Scan) {
            account.meter.get_or_init(|| self.0.meters.of(team));
        }
        account
    }

    /// What each team's reads have asked of this node.
    pub fn meters(&self) -> &Meters {
        &self.0.meters
    }

    async fn pass(&self, door: &Arc<Doors>, team: u32, cause: Cause) -> Result<Work, Overloaded> {
        let account = self.account(team, cause);
        if account.class == Class::Search {
            self.0.store.throttle.admit(&account, door.requests_of(&account))?;
        }
        let place = door.admit(&account).await?;
        Ok(Work::new(self.clone(), account, Some(place)))
    }

    /// Lets a new request in, or refuses it. Its place is held until the last clone of the [`Work`] is dropped.
    pub async fn admit(&self, team: u32, class: Class) -> Result<Work, Overloaded> {
        match class {
            Class::Upkeep => Ok(self.work(team, class)),
            class => self.pass(self.door(class), team, class.into()).await,
        }
    }

    /// The same for a search that can't stop early, such as a count. These have a door of their own, so that a
    /// backlog of them gets no quick search refused.
    pub async fn admit_scan(&self, team: u32) -> Result<Work, Overloaded> {
        self.pass(&self.0.scans, team, Cause::Scan).await
    }

    /// Whether any search or scan has just been refused.
    pub fn is_refusing_searches(&self) -> bool {
        self.0.searches.is_refusing() || self.0.scans.is_refusing()
    }

    /// Refuses a search or scan that its door would refuse at once, and leaves any other to come there. This is for
    /// a caller whose refusals are cheap, and who holds each back itself for the time given.
    pub fn refusal(&self, team: u32, scan: bool) -> Option<(Overloaded, Duration)> {
        let door = if scan { &self.0.scans } else { &self.0.searches };
        door.refusal(&self.account(team, Class::Search))
    }

    /// An account that passes no door: for upkeep, and for parts of a request that another node admitted.
    pub fn work(&self, team: u32, cause: impl Into<Cause>) -> Work {
        Work::new(self.clone(), self.account(team, cause), None)
    }

    /// Runs the exchange of a client's request and its reply in a team's turns. Each poll must be as short as a
    /// [step](Work::step)'s. All who have no key that is known to be valid are one team.
    pub async fn exchange<T: Send + 'static>(
        &self,
        team: Option<u32>,
        class: Class,
        exchange: BoxFuture<'static, T>,
    ) -> T {
        let Some(pool) = &self.0.pool else { return exchange.await };
        let account = Account::new(class, team.unwrap_or(KEYLESS), self.next_number());
        pool.spawn(account, Length::Short, exchange).await
    }

    /// Runs a client's handshake in the turns that all handshakes share, and off the event loops: a signature can take milliseconds.
    pub async fn handshake<T: Send + 'static>(&self, handshake: BoxFuture<'static, T>) -> T {
        let Some(pool) = &self.0.pool else { return handshake.await };
        self.0.handshakes.renew(0);
        let (handshake, _caller) = cancel::with_guard(handshake);
        pool.spawn(self.0.handshakes.clone(), Length::Long, handshake).await
    }

    /// An account for a seal, which goes before the rest of upkeep.
    pub fn sealing(&self, team: u32) -> Work {
        self.work(team, Cause::Seal)
    }

    /// The most bytes that may be [planned](Self::plan). It follows from the caches' sizes, and not from the load.
    pub fn room_for_plan(&self) -> u64 {
        self.0.reader.room_for_plan()
    }

    /// The part of that which is not planned.
    pub fn spare_room(&self) -> u64 {
        self.room_for_plan().saturating_sub(self.0.reader.plan.bytes())
    }

    /// Replaces the planned ranges of some objects. The caches evict a planned range for nothing else, and one that is no longer
    /// planned before all else.
    pub fn plan(&self, changes: Vec<(u128, Vec<Range<u64>>)>) {
        self.0.reader.replan(changes);
    }

    /// Brings a planned range into the caches, with the capacity that searches and writes leave. Memory keeps those of most
    /// `worth`, which is above 0.
    pub async fn prefetch(
        &self,
        team: u32,
        object: (u128, u64),
        range: Range<u64>,
        worth: u64,
    ) -> Result<(), StoreError> {
        self.0.prefetch.range(&self.account(team, Cause::Prefetch), Piece { team, object, range, worth }).await
    }

    /// The same for a range that is [read whole](crate::Reuse::Whole). Returns its bytes.
    pub async fn prefetch_whole(
        &self,
        team: u32,
        object: (u128, u64),
        range: Range<u64>,
        worth: u64,
    ) -> Result<Bytes, StoreError> {
        self.0.prefetch.whole(&self.account(team, Cause::Prefetch), Piece { team, object, range, worth }).await
    }

    /// Takes the planned ranges that had to give way back from the disk to memory. It should be
    /// called about every ten seconds.
    pub async fn restore_plan(&self) {
        self.0.prefetch.restore(|team| self.account(team, Cause::Prefetch)).await;
    }

    /// The objects that have a page in a cache. This looks at every page in memory, so it is work for the pool.
    pub fn cached_objects(&self) -> BTreeSet<u128> {
        self.0.reader.cached_objects()
    }

    /// Drops objects from the caches. This too looks at every page in memory.
    pub fn forget(&self, objects: &BTreeSet<u128>) {
        self.0.reader.forget(objects);
    }
}
