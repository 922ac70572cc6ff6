//! Sends spans: a corpus as fast as the cluster takes it, or live traffic at a set rate.

mod senders;

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, ensure};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit, mpsc, watch};
use tokio::task::{JoinHandle, JoinSet, spawn_blocking};

pub use senders::{Manifest, Senders};

use self::senders::{Cut, Cutter};
use crate::client::{Client, Export, Team};
use crate::corpus::{Size, Spans};
use crate::generate::Stream;
use crate::otlp::{Record, text};
use crate::rng::Rng;

/// The attribute that holds a stream's needles, if it has any.
pub const NEEDLE_FIELD: &str = "load.needles";

/// One ingest request.
#[derive(Debug, Clone)]
pub struct Sent {
    /// It held the stream's spans that end in this range. An agent's held only some, which the [`Manifest`] names.
    pub ends: Range<u64>,
    /// Their size.
    pub size: Size,
    /// When it should have been sent, or when the generator had it ready if that was later.
    pub due: Instant,
    /// When it first was.
    pub sent: Instant,
    /// When it was acknowledged, if it has been.
    pub acknowledged: Option<Instant>,
    /// How often it was refused.
    pub refusals: u32,
}

/// One stream of generated spans, and where it goes.
pub struct Source {
    /// The team that sends it.
    pub team: Team,
    /// Its requests take turns among these, so that each keeps a connection open.
    pub clients: Vec<Client>,
    /// The spans.
    pub stream: Stream,
    /// It ends with the last span that ends before this.
    pub until: u64,
    /// Bytes of protobuf a second. Without it, as fast as requests are acknowledged.
    pub rate: Option<f64>,
    /// A word to plant in every span, beside [`needle`] of that word and the request's number.
    pub needle: Option<String>,
}

/// The word planted in the spans of one request.
pub fn needle(word: &str, request: usize) -> String {
    format!("{word}r{request}")
}

/// The shape of requests.
#[derive(Debug, Clone, Copy)]
pub struct Shape {
    /// A request is closed once it is this large, or holds five seconds of its stream, as an SDK's would.
    pub request_bytes: u64,
    /// Whether to compress with zstd.
    pub compress: bool,
    /// The most requests in flight, over all streams.
    pub in_flight: usize,
}

impl Shape {
    /// Requests of about a megabyte, and enough of them at once to keep a few nodes busy.
    pub const BULK: Shape = Shape { request_bytes: 1_000_000, compress: false, in_flight: 96 };
}

/// Gives each instant one wall time, whenever it is asked.
#[derive(Debug, Clone, Copy)]
pub struct Clock(Instant, Duration);

impl Clock {
    /// One that agrees with the machine's now.
    pub fn start() -> anyhow::Result<Clock> {
        Ok(Clock(Instant::now(), SystemTime::UNIX_EPOCH.elapsed()?))
    }

    /// In Unix nanoseconds.
    pub fn at(&self, instant: Instant) -> u64 {
        (self.1 + (instant - self.0)).as_nanos() as u64
    }

    /// The instant of such a time.
    pub fn instant(&self, nanos: u64) -> Instant {
        self.0 + Duration::from_nanos(nanos) - self.1
    }
}

type Log = Arc<Mutex<Vec<Sent>>>;

/// A sender keeps spans for so many seconds at most, as an SDK does.
const SENDER_DELAY: f64 = 5.0;

/// A generator that falls further behind than this has not kept its rate.
const MOST_LAG: Duration = Duration::from_secs(5);
/// Requests are made so many seconds ahead, since one span of 20 MB takes the generator a tenth of a second.
const AHEAD: f64 = 1.0;

/// What the streams of a feed share.
struct Shared {
    shape: Shape,
    clock: Option<Clock>,
    senders: Senders,
    manifests: Vec<Mutex<Manifest>>,
    places: Arc<Semaphore>,
    /// How long the feed has been held in all. Every later request is due that much later.
    held: Mutex<Duration>,
    /// The furthest that any stream has been behind through the generator's fault.
    lag: Mutex<Duration>,
}

/// Streams that are being sent.
pub struct Feed {
    shared: Arc<Shared>,
    logs: Vec<Log>,
    stop: watch::Sender<bool>,
    tasks: Vec<JoinHandle<anyhow::Result<()>>>,
}

/// Keeps a feed from sending until it is dropped.
pub struct Held<'a> {
    shared: &'a Shared,
    since: Instant,
    _places: SemaphorePermit<'a>,
}

impl Drop for Held<'_> {
    fn drop(&mut self) {
        *self.shared.held.lock() += self.since.elapsed();
    }
}

impl Feed {
    /// Starts sending.
    pub fn start(sources: Vec<Source>, shape: Shape) -> Feed {
        Feed::start_dated(sources, shape, None)
    }

    /// The same. With a clock, spans are moved to start when their request is due, so that retention can expire them.
    pub fn start_dated(sources: Vec<Source>, shape: Shape, clock: Option<Clock>) -> Feed {
        Feed::start_by((Senders::Collectors, Duration::ZERO), sources, shape, clock)
    }

    /// The same, by either kind of sender, and with rates that rise evenly from nothing in so long.
    pub fn start_by(
        (senders, ramp): (Senders, Duration),
        sources: Vec<Source>,
        shape: Shape,
        clock: Option<Clock>,
    ) -> Feed {
        let (places, (held, lag)) = (Arc::new(Semaphore::new(shape.in_flight)), Default::default());
        let manifests = sources.iter().map(|_| Mutex::default()).collect();
        let shared = Arc::new(Shared { shape, clock, senders, manifests, places, held, lag });
        let mut feed = Feed { shared, logs: Vec::new(), stop: watch::Sender::new(false), tasks: Vec::new() };
        let ahead = (shape.in_flight / sources.len().max(1)).clamp(1, 16);
        for (index, source) in sources.into_iter().enumerate() {
            let (log, pace) = (Log::default(), Pace::new(source.rate, shape, ahead, Rng::new(&[index as u64]).unit()));
            let pace = Pace { ramp, ..pace };
            feed.logs.push(log.clone());
            feed.tasks.push(tokio::spawn(run((index, source), pace, feed.shared.clone(), log, feed.stop.subscribe())));
        }
        feed
    }

    /// Waits for the requests in flight, and sends no more for now. The streams don't make up for the time afterwards.
    pub async fn hold(&self) -> anyhow::Result<Held<'_>> {
        let (shared, since) = (&*self.shared, Instant::now());
        Ok(Held { shared, since, _places: self.fall_behind().await? })
    }

    /// The same, but once the result is dropped the streams send all that has fallen due.
    pub async fn fall_behind(&self) -> anyhow::Result<SemaphorePermit<'_>> {
        Ok(self.shared.places.acquire_many(self.shared.shape.in_flight.try_into()?).await?)
    }

    /// The furthest that the generator has been behind. Acknowledgments are timed without it.
    pub fn lag(&self) -> Duration {
        *self.shared.lag.lock()
    }

    /// Fails if the cluster was offered less than the rate.
    pub fn require_rate(&self) -> anyhow::Result<()> {
        let lag = self.lag();
        ensure!(lag < MOST_LAG, "the generator could not keep its rate, and fell {lag:.1?} behind; give it more cores");
        Ok(())
    }

    /// Whether a stream has ended, which an endless one does only when a request fails.
    pub fn has_ended(&self) -> bool {
        self.tasks.iter().any(JoinHandle::is_finished)
    }

    /// Every span of a stream that ends before this time has been sent, if any has.
    pub fn position(&self, source: usize) -> Option<u64> {
        self.logs[source].lock().last().map(|sent| sent.ends.end)
    }

    /// A stream's requests so far.
    pub fn log(&self, source: usize) -> Vec<Sent> {
        self.logs[source].lock().clone()
    }

    /// All that has been acknowledged.
    pub fn acknowledged(&self) -> Size {
        let of = |log: &Log| {
            log.lock().iter().filter(|sent| sent.acknowledged.is_some()).map(|sent| sent.size).sum::<Size>()
        };
        self.logs.iter().map(of).sum()
    }

    /// Waits for every stream to end, and returns their requests, all acknowledged.
    pub async fn finish(self) -> anyhow::Result<Vec<Vec<Sent>>> {
        try_join_all(self.tasks.into_iter().map(|task| async { task.await? })).await?;
        Ok(self.logs.iter().map(|log| log.lock().clone()).collect())
    }

    /// The same, each with which of its requests had which spans.
    pub async fn finish_with_manifests(self) -> anyhow::Result<Vec<(Vec<Sent>, Manifest)>> {
        let (streams, failures) = self.settle(std::future::pending()).await;
        failures.into_iter().next().map_or(Ok(streams), Err)
    }

    /// Waits for every stream to end, and drops those that have not once `end` is ready. It returns all requests, whether
    /// acknowledged or not, and why streams failed.
    pub async fn settle(mut self, end: impl Future<Output = ()>) -> (Vec<(Vec<Sent>, Manifest)>, Vec<anyhow::Error>) {
        let (mut end, mut failures) = (std::pin::pin!(futures::future::maybe_done(end)), Vec::new());
        for task in &mut self.tasks {
            let outcome = tokio::select! {
                biased;
                ended = &mut *task => ended.unwrap_or_else(|panic| Err(panic.into())),
                () = &mut end => Err(anyhow::anyhow!("its last requests were not acknowledged in time")),
            };
            task.abort();
            failures.extend(outcome.err());
        }
        let manifests = self.shared.manifests.iter().map(|manifest| std::mem::take(&mut *manifest.lock()));
        (self.logs.iter().map(|log| log.lock().clone()).zip(manifests).collect(), failures)
    }

    /// Ends every stream at a time, without waiting for the requests in flight.
    pub async fn stop_at(&self, time: Instant) {
        tokio::time::sleep_until(time.into()).await;
        self.stop.send_replace(true);
    }

    /// Ends every stream now, and waits for the requests in flight.
    pub async fn stop(self) -> anyhow::Result<Vec<Vec<Sent>>> {
        self.stop.send_replace(true);
        self.finish().await
    }
}

/// When a stream's requests are due.
#[derive(Clone, Copy)]
struct Pace {
    rate: Option<f64>,
    request_bytes: u64,
    /// How many requests are made beforehand.
    ahead: usize,
    began: Instant,
    /// How long its requests so far take at the whole rate, and how long that takes to be reached.
    passed: Duration,
    ramp: Duration,
}

impl Pace {
    /// Streams start out of step by their `phase`, or every small team would send at the same instant.
    fn new(rate: Option<f64>, shape: Shape, ahead: usize, phase: f64) -> Pace {
        let request_bytes =
            rate.map_or(shape.request_bytes, |rate| shape.request_bytes.min((SENDER_DELAY * rate) as u64)).max(1);
        let ahead = rate.map_or(ahead, |rate| ((AHEAD * rate) as u64 / request_bytes).clamp(1, 1024) as usize);
        let (passed, ramp) = Default::default();
        let mut pace = Pace { rate, request_bytes, ahead, began: Instant::now(), passed, ramp };
        pace.pass(phase * request_bytes as f64);
        pace
    }

    fn pass(&mut self, bytes: f64) {
        self.passed += Duration::from_secs_f64(self.rate.map_or(0.0, |rate| bytes / rate));
    }

    fn due(&self) -> Instant {
        let rising = self.passed.min(self.ramp / 2);
        let risen = Duration::from_secs_f64((2.0 * self.ramp.as_secs_f64() * rising.as_secs_f64()).sqrt());
        self.began + risen + (self.passed - rising)
    }
}

/// A request whose body is being encoded.
struct Prepared {
    ends: Vec<Range<u64>>,
    connection: Option<usize>,
    size: Size,
    due: Instant,
    export: JoinHandle<Export>,
}

/// Cuts a stream into requests, until it ends or nobody takes them. Their spans are written, encoded and compressed
/// on many threads, since one would fall behind at about 160 MB/s.
async fn prepare(
    (mut stream, until, word): (Stream, u64, Option<String>),
    mut pace: Pace,
    shared: Arc<Shared>,
    requests: mpsc::Sender<Prepared>,
) -> anyhow::Result<()> {
    let patience = pace.rate.map_or(pace.request_bytes, |rate| (SENDER_DELAY * rate) as u64);
    let mut cutter = Cutter::new(shared.senders, shared.shape.request_bytes, patience);
    for number in 0.. {
        let Ok(place) = requests.reserve().await else { break };
        let Cut { mut spans, bytes, ends, connection, passed } = loop {
            if let Some(cut) = cutter.ready.pop_front() {
                break cut;
            }
            let batches;
            let write = move || (stream.batches(pace.request_bytes, until, pace.ahead.div_ceil(4)), stream);
            (batches, stream) = spawn_blocking(write).await?;
            if batches.is_empty() {
                return Ok(());
            }
            batches.into_iter().for_each(|batch| cutter.take(batch));
        };
        let needles = word.as_ref().map(|word| text(NEEDLE_FIELD, format!("{word} {}", needle(word, number))));
        spans.iter_mut().for_each(|record| record.span.attributes.extend(needles.clone()));
        if let Some(start) = shared.clock.map(|clock| clock.at(pace.due())) {
            for Record { span, .. } in &mut spans {
                span.end_time_unix_nano = start + (span.end_time_unix_nano - span.start_time_unix_nano);
                span.start_time_unix_nano = start;
            }
        }
        let (size, compress) = (Size { spans: spans.len() as u64, bytes }, shared.shape.compress);
        let export = spawn_blocking(move || Export::new(&spans, compress));
        place.send(Prepared { ends, connection, size, due: pace.due(), export });
        pace.pass(passed as f64);
    }
    Ok(())
}

async fn run(
    (index, source): (usize, Source),
    pace: Pace,
    shared: Arc<Shared>,
    log: Log,
    mut stop: watch::Receiver<bool>,
) -> anyhow::Result<()> {
    let Source { team, clients, stream, until, rate, needle: word } = source;
    let (sender, mut prepared) = mpsc::channel(pace.ahead);
    let preparing = tokio::spawn(prepare((stream, until, word), pace, shared.clone(), sender));
    let (mut requests, mut lag) = (JoinSet::new(), Duration::ZERO);
    for number in 0.. {
        let asked = Instant::now();
        let Some(Prepared { ends, connection, size, due, export }) = prepared.recv().await else { break };
        let export = export.await?;
        let due = || due + *shared.held.lock();
        if rate.is_some() {
            // Only the wait for the generator counts as its lag, and not that for the cluster.
            lag = (lag + asked.elapsed()).min(due().elapsed());
            let mut most = shared.lag.lock();
            *most = lag.max(*most);
        }
        let turn = async {
            if due() > Instant::now() {
                tokio::time::sleep_until(due().into()).await;
            }
            shared.places.clone().acquire_owned().await
        };
        let place = tokio::select! {
            biased;
            _ = stop.wait_for(|stopped| *stopped) => break,
            place = turn => place?,
        };
        let sent = Instant::now();
        let due = rate.map_or(sent, |_| sent.min(due() + lag));
        shared.manifests[index].lock().add(number, &ends);
        let ends = ends[0].start..shared.manifests[index].lock().end();
        log.lock().push(Sent { ends, size, due, sent, acknowledged: None, refusals: 0 });
        let (client, team, log) =
            (clients[connection.unwrap_or(number) % clients.len()].clone(), team.clone(), log.clone());
        requests.spawn(async move {
            let tried = client.send(&team, &export).await;
            tried.result.with_context(|| format!("sending spans of {}", team.name))?;
            let entry = &mut log.lock()[number];
            (entry.acknowledged, entry.refusals) = (Some(Instant::now()), tried.refusals);
            drop(place);
            anyhow::Ok(())
        });
        while let Some(done) = requests.try_join_next() {
            done??;
        }
    }
    drop(prepared);
    preparing.await??;
    requests.join_all().await.into_iter().collect()
}

/// Sends spans that are in memory, in the order given.
pub async fn send_all(client: &Client, team: &Team, records: &[Record], shape: Shape) -> anyhow::Result<()> {
    let mut bytes = 0;
    let requests = records.split_inclusive(|record| {
        bytes += Size::of(std::slice::from_ref(record)).bytes;
        bytes >= shape.request_bytes && std::mem::take(&mut bytes) > 0
    });
    let send = |records| async move { client.send(team, &Export::new(records, shape.compress)).await.result };
    let sent = stream::iter(requests).map(send).buffer_unordered(shape.in_flight).try_collect::<()>().await;
    sent.with_context(|| format!("sending spans of {}", team.name))
}

/// Sends each team its spans, as fast as the cluster takes them. Returns the requests of generated spans.
pub async fn load(client: &Client, teams: &[(Team, &Spans)], shape: Shape) -> anyhow::Result<Vec<Sent>> {
    let source = |(team, spans): &(Team, &Spans)| Source {
        team: team.clone(),
        clients: vec![client.clone()],
        stream: Stream::lane(spans.model, spans.team, spans.lane.0, spans.lane.1).from(spans.ends.start),
        until: spans.ends.end,
        rate: None,
        needle: None,
    };
    let feed = Feed::start(teams.iter().map(source).collect(), shape);
    let of_team = Shape { in_flight: (shape.in_flight / teams.len().max(1)).clamp(2, 16), ..shape };
    try_join_all(teams.iter().map(|(team, spans)| async move {
        let mut records = spans.fixed.concat();
        records.sort_by_key(|record| record.span.end_time_unix_nano);
        send_all(client, team, &records, of_team).await
    }))
    .await?;
    Ok(feed.finish().await?.concat())
}

#[test]
fn a_ramp_sends_half_of_what_its_time_would() {
    let seconds = |ramp, bytes| {
        let mut pace = Pace { ramp: Duration::from_secs(ramp), ..Pace::new(Some(1.0), Shape::BULK, 1, 0.0) };
        pace.pass(bytes);
        (pace.due() - pace.began).as_secs()
    };
    assert_eq!([seconds(0, 7.0), seconds(40, 5.0), seconds(40, 20.0), seconds(40, 27.0)], [7, 20, 40, 47]);
}
