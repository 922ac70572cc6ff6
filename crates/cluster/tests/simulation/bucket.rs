//! An object store in memory that is slow, fails, finishes writes whose callers have gone, and does them again later.

use std::{
    collections::BTreeMap,
    fmt,
    ops::Range,
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use async_trait::async_trait;
use futures::{FutureExt, StreamExt, TryStreamExt, future::BoxFuture, stream, stream::BoxStream};
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result, memory::InMemory, path::Path,
};
use parking_lot::Mutex;
use tidewrack_engine::{ChecksumMatched, PAGE, Store};
use tidewrack_mesh::{
    Addr,
    sim::{Process, Rng},
};
use tokio::{
    runtime::Handle,
    time::{Instant, sleep},
};

use crate::spans::EPOCH;

/// A request, as a staged race sees it.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Verb {
    Get,
    Put,
    Delete,
    List,
}

/// What one machine gets from the bucket.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Access {
    Full,
    /// Its requests are never answered.
    Unreachable,
    /// They take two seconds more.
    Slow,
    /// They are refused.
    Expired,
    /// Only its writes are.
    ReadOnly,
    /// Its writes fail as if by chance, but always.
    WritesFail,
    /// Only short reads and writes are answered, as when large packets are dropped.
    SmallOnly,
}

/// The most that passes with [`Access::SmallOnly`].
const PACKET: u64 = 200;

/// A copy of a write or a deletion, which can land at any time.
type Echo = Box<dyn Fn(Arc<InMemory>) -> BoxFuture<'static, ()> + Send>;

type Filter = Box<dyn Fn(Verb, &str) -> bool + Send>;

#[derive(Clone)]
pub struct Bucket {
    objects: Arc<InMemory>,
    weather: Arc<Mutex<Weather>>,
    /// A hash of what was first sent under each object's name.
    sent: Arc<Mutex<BTreeMap<Path, u64>>>,
    /// The store's own runtime, which no node's crash touches.
    runtime: Handle,
    /// The store's other endpoints, if this is the first.
    further: Arc<Mutex<Vec<Bucket>>>,
}

const USUAL_DELAY_MS: Range<u64> = 30..100;

struct Weather {
    rng: Rng,
    /// What its clock said at an instant.
    clock: (SystemTime, Instant),
    delay_ms: Range<u64>,
    /// The chance of each of: failing, failing after it took effect, and taking seconds.
    trouble: f64,
    outages: u32,
    /// The chance that an upload has a bit flipped. While there is any, checksums are not checked.
    corruption: f64,
    /// The uploads that it has damaged, as they arrived.
    damaged: Vec<bytes::Bytes>,
    /// Added to every listing.
    listing: Duration,
    /// The time between the reads that it takes, and when it takes the next.
    throttle: Option<(Duration, Instant)>,
    /// The reads that it has taken and refused meanwhile.
    reads: [u64; 2],
    /// When it last refused one.
    refused_at: Option<Instant>,
    /// When the last read ends that it took while a fault made it slower than usual.
    slow_until: Option<Instant>,
    hold: Option<Filter>,
    held: u64,
    panic_on: Option<&'static str>,
    requests: BTreeMap<Addr, usize>,
    access: BTreeMap<Addr, Access>,
    /// The objects of the replica that its name leads a machine to.
    detours: BTreeMap<Addr, Arc<InMemory>>,
    /// Objects that it refuses to delete.
    locked: Vec<Path>,
    /// Objects that it fails to delete, as if by chance.
    jammed: Vec<Path>,
    /// The chance that a write or a deletion also lands up to two minutes later.
    doubling: f64,
    /// A copy of each since they were asked for.
    echoes: Option<Vec<Echo>>,
    /// Whether its objects were handed out.
    is_exposed: bool,
}

fn injected() -> Error {
    Error::Generic { store: "simulated", source: "injected failure".into() }
}

impl Bucket {
    pub fn new(rng: Rng) -> Self {
        let weather = Weather {
            rng,
            clock: (UNIX_EPOCH + Duration::from_nanos(EPOCH), Instant::now()),
            delay_ms: USUAL_DELAY_MS,
            trouble: 0.0,
            outages: 0,
            corruption: 0.0,
            damaged: Vec::new(),
            listing: Duration::ZERO,
            throttle: None,
            reads: [0; 2],
            refused_at: None,
            slow_until: None,
            hold: None,
            held: 0,
            panic_on: None,
            access: BTreeMap::new(),
            detours: BTreeMap::new(),
            requests: BTreeMap::new(),
            locked: Vec::new(),
            jammed: Vec::new(),
            doubling: 0.0,
            echoes: None,
            is_exposed: false,
        };
        Self {
            objects: Arc::default(),
            sent: Arc::default(),
            weather: Arc::new(Mutex::new(weather)),
            runtime: Handle::current(),
            further: Arc::default(),
        }
    }

    /// A healthy bucket with what this one holds at this instant.
    pub fn copy(&self) -> Self {
        let sent = Arc::new(Mutex::new(self.sent.lock().clone()));
        let copy = Self { objects: Arc::new(self.objects.fork()), sent, ..Self::new(self.weather.lock().rng.fork()) };
        copy.weather.lock().is_exposed = self.may_be_damaged();
        copy.weather.lock().damaged = self.weather.lock().damaged.clone();
        copy
    }

    /// The groups whose newest checkpoint is an upload that it has damaged, while no record says which was last relied on.
    pub async fn groups_with_damaged_uploads(&self, groups: u32) -> Vec<u32> {
        let listed: Vec<_> = futures::TryStreamExt::try_collect(self.objects.list(None)).await.unwrap();
        let mut found = Vec::new();
        for group in 0..groups {
            let folder = format!("/checkpoints/{group}/");
            let paths = listed.iter().map(|object| &object.location).filter(|path| path.as_ref().contains(&folder));
            let is_recorded = listed.iter().any(|it| it.location.as_ref().contains(&format!("/relied/{group}/")));
            let Some(newest) = paths.max().filter(|_| !is_recorded) else { continue };
            let stored = self.objects.get_opts(newest, Default::default()).await.unwrap().bytes().await.unwrap();
            found.extend(self.weather.lock().damaged.contains(&stored).then_some(group));
        }
        found
    }

    /// The store as one process sees it, or as the test does.
    pub fn store(&self, process: Option<Process>) -> Store {
        let buckets = [self.clone()].into_iter().chain(self.further.lock().clone());
        Store::new(buckets.map(|bucket| Arc::new(Client { bucket, process: process.clone() }) as _).collect())
    }

    /// Gives those stores one more endpoint.
    pub fn add_endpoint(&self) -> Self {
        let endpoint = Self::new(self.weather.lock().rng.fork());
        self.further.lock().push(endpoint.clone());
        endpoint
    }

    /// A store with one endpoint in each of these, as the test sees it.
    pub fn spread(buckets: &[&Self]) -> Store {
        Store::new(
            buckets.iter().map(|&bucket| Arc::new(Client { bucket: bucket.clone(), process: None }) as _).collect(),
        )
    }

    pub fn set_weather(&self, delay_ms: Range<u64>, trouble: f64) {
        let mut weather = self.weather.lock();
        (weather.delay_ms, weather.trouble) = (delay_ms, trouble);
    }

    pub fn advance_clock(&self, by: Duration) {
        self.weather.lock().clock.0 += by;
    }

    pub fn turn_clock_back(&self, by: Duration) {
        self.weather.lock().clock.0 -= by;
    }

    pub fn corrupt_uploads(&self, chance: f64) {
        self.weather.lock().corruption = chance;
    }

    pub fn double_requests(&self, chance: f64) {
        self.weather.lock().doubling = chance;
    }

    /// Keeps a copy of every write and deletion from now on, whatever becomes of the request itself.
    pub fn keep_echoes(&self) {
        self.weather.lock().echoes = Some(Vec::new());
    }

    /// For each of those, a bucket with what this one holds at this instant, on which that copy has landed.
    pub async fn after_each_echo(&self) -> Vec<Self> {
        let (echoes, mut buckets) = (self.weather.lock().echoes.take().unwrap_or_default(), Vec::new());
        for echo in echoes {
            let bucket = self.copy();
            echo(bucket.objects.clone()).await;
            buckets.push(bucket);
        }
        buckets
    }

    fn echo(&self, echo: Echo) {
        let Weather { rng, doubling, echoes, .. } = &mut *self.weather.lock();
        if *doubling > 0.0 && rng.chance(*doubling) {
            let (delay, land) = (rng.millis(0..120_000), echo(self.objects.clone()));
            self.runtime.spawn(async move { sleep(delay).then(|()| land).await });
        }
        if let Some(echoes) = echoes {
            echoes.push(echo);
        }
    }

    pub fn slow_listings(&self, by: Duration) {
        self.weather.lock().listing = by;
    }

    /// Takes only so many reads a second. Returns how many it took and refused under the last limit.
    pub fn throttle(&self, rate: Option<u32>) -> [u64; 2] {
        let mut weather = self.weather.lock();
        weather.throttle = rate.map(|rate| (Duration::from_secs(1) / rate, Instant::now()));
        std::mem::take(&mut weather.reads)
    }

    pub fn has_been_slow_since(&self, time: Instant) -> bool {
        self.weather.lock().slow_until >= Some(time)
    }

    pub fn has_throttled_since(&self, time: Instant) -> bool {
        self.weather.lock().refused_at >= Some(time)
    }

    /// It saves up the reads of a tenth of a second.
    fn refuses_read(&self) -> bool {
        let Weather { throttle: Some((gap, due)), reads, refused_at, .. } = &mut *self.weather.lock() else {
            return false;
        };
        let refuses = *due > Instant::now() + Duration::from_millis(100);
        match refuses {
            true => *refused_at = Some(Instant::now()),
            false => *due = Instant::now().max(*due) + *gap,
        }
        reads[usize::from(refuses)] += 1;
        refuses
    }

    /// An upload as it arrives, and whether its checksum is checked.
    fn carry(&self, payload: PutPayload) -> (PutPayload, bool) {
        let Weather { rng, corruption, damaged, .. } = &mut *self.weather.lock();
        if *corruption == 0.0 || payload.content_length() == 0 || !rng.chance(*corruption) {
            return (payload, *corruption == 0.0);
        }
        let mut bytes = bytes::Bytes::from(payload).to_vec();
        let at = rng.index(bytes.len());
        bytes[at] ^= 1 << rng.index(8);
        damaged.push(bytes.clone().into());
        (bytes.into(), false)
    }

    /// How many requests each machine has made since this was last asked.
    pub fn take_requests(&self) -> BTreeMap<Addr, usize> {
        std::mem::take(&mut self.weather.lock().requests)
    }

    pub fn set_access(&self, machine: &Addr, access: Access) {
        self.weather.lock().access.insert(machine.clone(), access);
    }

    /// Has this bucket's name lead a machine to another, or to itself again.
    pub fn lead(&self, machine: &Addr, to: &Self) {
        self.weather.lock().detours.insert(machine.clone(), to.objects.clone());
    }

    /// Refuses to delete these objects, as under a legal hold, until the next call.
    pub fn lock(&self, objects: Vec<Path>) {
        self.weather.lock().locked = objects;
    }

    /// Answers every try to delete these objects with a server's error, until the next call.
    pub fn jam(&self, objects: Vec<Path>) {
        self.weather.lock().jammed = objects;
    }

    /// Fails every request for a while.
    pub async fn outage(&self, length: Duration) {
        self.weather.lock().outages += 1;
        sleep(length).await;
        self.weather.lock().outages -= 1;
    }

    /// Keeps the requests that pass the filter waiting, until the next call.
    pub fn hold(&self, filter: impl Fn(Verb, &str) -> bool + Send + 'static) {
        let mut weather = self.weather.lock();
        weather.hold = Some(Box::new(filter));
        weather.held = 0;
    }

    /// Makes the task panic that asks for an object with this in its path. The simulation takes no notice of that panic.
    pub fn panic_on(&self, part: &'static str) {
        self.weather.lock().panic_on = Some(part);
    }

    pub fn release(&self) {
        self.weather.lock().hold = None;
    }

    /// Whether the present filter has caught a request.
    pub fn is_holding(&self) -> bool {
        self.weather.lock().held > 0
    }

    /// Segments and directories.
    pub async fn data(&self) -> Vec<ObjectMeta> {
        self.objects.list(Some(&"data".into())).try_collect().await.unwrap()
    }

    /// Their size without the pages' checksums, as the status report counts it.
    pub async fn data_bytes(&self) -> u64 {
        self.data().await.iter().map(|object| object.size - 4 * object.size.div_ceil(PAGE as u64 + 4)).sum()
    }

    /// The objects themselves, to damage them.
    pub fn objects(&self) -> &InMemory {
        self.weather.lock().is_exposed = true;
        &self.objects
    }

    /// Whether a test has had the means to damage what it stores.
    pub fn may_be_damaged(&self) -> bool {
        self.weather.lock().is_exposed
    }

    async fn serve<T>(self, verb: Verb, path: Path, act: impl Future<Output = Result<T>>) -> Result<T> {
        let (delay, lost, reply_lost) = {
            let Weather { rng, delay_ms, trouble, outages, listing, slow_until, .. } = &mut *self.weather.lock();
            let stall = if rng.chance(*trouble) { rng.millis(0..8_000) } else { Duration::ZERO };
            let stall = stall + *listing * u32::from(verb == Verb::List);
            let delay = rng.millis(delay_ms.clone()) + stall;
            if verb == Verb::Get && delay_ms.end > USUAL_DELAY_MS.end {
                *slow_until = (*slow_until).max(Some(Instant::now() + delay));
            }
            (delay, *outages > 0 || rng.chance(*trouble), rng.chance(*trouble))
        };
        sleep(delay / 2).await;
        if verb == Verb::Get && self.refuses_read() {
            return Err(Error::Generic { store: "simulated", source: "SlowDown".into() });
        }
        while self.holds(verb, &path) {
            sleep(Duration::from_millis(20)).await;
        }
        let result = if lost { Err(injected()) } else { act.await };
        sleep(delay / 2).await;
        if reply_lost { Err(injected()) } else { result }
    }

    fn holds(&self, verb: Verb, path: &Path) -> bool {
        let mut weather = self.weather.lock();
        let held = weather.hold.as_ref().is_some_and(|filter| filter(verb, path.as_ref()));
        weather.held += u64::from(held);
        held
    }
}

/// What a request does to the objects.
trait Act<F>: FnOnce(Arc<InMemory>, Path) -> F + Clone + Send + 'static {}

impl<F, A: FnOnce(Arc<InMemory>, Path) -> F + Clone + Send + 'static> Act<F> for A {}

#[derive(Clone)]
struct Client {
    bucket: Bucket,
    process: Option<Process>,
}

impl Client {
    fn access(&self) -> Access {
        let access = |process: &Process| self.bucket.weather.lock().access.get(process.addr()).copied();
        self.process.as_ref().and_then(access).unwrap_or(Access::Full)
    }

    async fn pass(&self, bytes: u64) {
        if bytes > PACKET && self.access() == Access::SmallOnly {
            std::future::pending().await
        }
    }

    async fn request<T, F>(&self, verb: Verb, path: &Path, act: impl Act<F>) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let access = self.access();
        if let Some(process) = &self.process {
            *self.bucket.weather.lock().requests.entry(process.addr().clone()).or_default() += 1;
        }
        if self.process.as_ref().is_some_and(|process| !process.life().step()) || access == Access::Unreachable {
            return std::future::pending().await;
        }
        if access == Access::Expired || (access == Access::ReadOnly && matches!(verb, Verb::Put | Verb::Delete)) {
            sleep(Duration::from_millis(10)).await;
            let code = if access == Access::Expired { "ExpiredToken" } else { "AccessDenied" };
            return Err(Error::PermissionDenied { path: path.to_string(), source: code.into() });
        }
        if access == Access::Slow {
            sleep(Duration::from_secs(2)).await;
        }
        if access == Access::WritesFail && verb == Verb::Put {
            sleep(Duration::from_millis(10)).await;
            return Err(injected());
        }
        if self.bucket.weather.lock().panic_on.is_some_and(|part| path.as_ref().contains(part)) {
            std::panic::resume_unwind(Box::new(format!("a bug on the way to {path}")));
        }
        if matches!(verb, Verb::Put | Verb::Delete) {
            let (act, path) = (act.clone(), path.clone());
            self.bucket.echo(Box::new(move |objects| act.clone()(objects, path.clone()).map(drop).boxed()));
        }
        let detour = self.process.as_ref().and_then(|it| self.bucket.weather.lock().detours.get(it.addr()).cloned());
        let (bucket, act) = (self.bucket.clone(), act(detour.unwrap_or(self.bucket.objects.clone()), path.clone()));
        self.bucket.runtime.spawn(bucket.serve(verb, path.clone(), act)).await.map_err(|_| injected())?
    }
}

impl fmt::Debug for Client {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("simulated bucket")
    }
}

impl fmt::Display for Client {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self, f)
    }
}

#[async_trait]
impl ObjectStore for Client {
    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        self.pass(payload.content_length() as u64).await;
        let (arrived, checked) = self.bucket.carry(payload.clone());
        if path.as_ref().starts_with("data/") {
            let sum = xxhash_rust::xxh3::xxh3_64(&bytes::Bytes::from(payload));
            let first = *self.bucket.sent.lock().entry(path.clone()).or_insert(sum);
            assert!(first == sum, "{path} was used for two objects");
        }
        let put = move |objects: Arc<InMemory>, path: Path| async move {
            let mut result = objects.put_opts(&path, arrived, options).await?;
            if checked {
                result.extensions.insert(ChecksumMatched);
            }
            Ok(result)
        };
        self.request(Verb::Put, path, put).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let (time, then) = self.bucket.weather.lock().clock;
        let get = move |objects: Arc<InMemory>, path: Path| async move {
            let mut result = objects.get_opts(&path, options).await?;
            // The store in memory dates its objects by the real clock.
            result.meta.last_modified = (time + then.elapsed()).into();
            Ok(result)
        };
        let result = self.request(Verb::Get, path, get).await?;
        self.pass(result.range.end - result.range.start).await;
        Ok(result)
    }

    fn delete_stream(&self, paths: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        let client = self.clone();
        let delete = move |paths: Vec<Path>| {
            let client = client.clone();
            let first = paths[0].clone();
            let (locked, jammed) = {
                let weather = client.bucket.weather.lock();
                (weather.locked.clone(), weather.jammed.clone())
            };
            let allow = move |path: Path| match path {
                _ if locked.contains(&path) => {
                    Err(Error::PermissionDenied { path: path.to_string(), source: "AccessDenied".into() })
                }
                _ if jammed.contains(&path) => Err(injected()),
                _ => Ok(path),
            };
            let delete = |objects: Arc<InMemory>, _| async move {
                Ok(objects.delete_stream(stream::iter(paths).map(allow).boxed()).collect::<Vec<_>>().await)
            };
            async move { client.request(Verb::Delete, &first, delete).await.map(stream::iter) }
        };
        paths.try_chunks(1_000).map_err(|error| error.1).and_then(delete).try_flatten().boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let (client, prefix) = (self.clone(), prefix.cloned().unwrap_or_default());
        let list = |objects: Arc<InMemory>, prefix| async move { Ok(objects.list(Some(&prefix))) };
        async move { client.request(Verb::List, &prefix, list).await }.into_stream().try_flatten().boxed()
    }

    async fn put_multipart_opts(&self, _: &Path, _: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        unreachable!("`Store::new` writes each object in one request")
    }

    async fn list_with_delimiter(&self, _: Option<&Path>) -> Result<ListResult> {
        unreachable!("the engine lists without a delimiter")
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        unreachable!("the engine never copies")
    }
}
