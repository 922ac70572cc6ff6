//! Sends spans: a corpus as fast as the cluster takes it, or live traffic at a set rate.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::Context;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};
use tokio::task::{JoinHandle, JoinSet, spawn_blocking};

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
    /// It held the stream's spans that end in this range.
    pub ends: Range<u64>,
    /// Their size.
    pub size: Size,
    /// When it should have been sent.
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
}

type Log = Arc<Mutex<Vec<Sent>>>;

/// Streams that are being sent.
pub struct Feed {
    logs: Vec<Log>,
    stop: watch::Sender<bool>,
    tasks: Vec<JoinHandle<anyhow::Result<()>>>,
}

impl Feed {
    /// Starts sending.
    pub fn start(sources: Vec<Source>, shape: Shape) -> Feed {
        Feed::start_dated(sources, shape, None)
    }

    /// The same. With a clock, spans are moved to start when their request is due, so that retention can expire them.
    pub fn start_dated(sources: Vec<Source>, shape: Shape, clock: Option<Clock>) -> Feed {
        let places = Arc::new(Semaphore::new(shape.in_flight));
        let mut feed = Feed { logs: Vec::new(), stop: watch::Sender::new(false), tasks: Vec::new() };
        for (index, source) in sources.into_iter().enumerate() {
            let (log, phase) = (Log::default(), Rng::new(&[index as u64]).unit());
            feed.logs.push(log.clone());
            feed.tasks.push(tokio::spawn(run(source, shape, clock, phase, places.clone(), log, feed.stop.subscribe())));
        }
        feed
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

async fn run(
    source: Source,
    shape: Shape,
    clock: Option<Clock>,
    phase: f64,
    places: Arc<Semaphore>,
    log: Log,
    mut stop: watch::Receiver<bool>,
) -> anyhow::Result<()> {
    let Source { team, clients, mut stream, until, rate, needle: word } = source;
    let bytes = rate.map_or(shape.request_bytes, |rate| shape.request_bytes.min((5.0 * rate) as u64)).max(1);
    let time_for = |bytes: f64| Duration::from_secs_f64(rate.map_or(0.0, |rate| bytes / rate));
    // Streams start out of step, or every small team would send at the same instant.
    let (mut due, mut requests) = (Instant::now() + time_for(phase * bytes as f64), JoinSet::new());
    for number in 0.. {
        let needles = word.as_ref().map(|word| text(NEEDLE_FIELD, format!("{word} {}", needle(word, number))));
        let prepare = move || {
            let mut batch = stream.batch(bytes, until);
            batch.spans.iter_mut().for_each(|record| record.span.attributes.extend(needles.clone()));
            if let Some(start) = clock.map(|clock| clock.at(due)) {
                for Record { span, .. } in &mut batch.spans {
                    span.end_time_unix_nano = start + (span.end_time_unix_nano - span.start_time_unix_nano);
                    span.start_time_unix_nano = start;
                }
            }
            let size = Size { spans: batch.spans.len() as u64, bytes: batch.bytes };
            (stream, batch.ends, size, Export::new(&batch.spans, shape.compress))
        };
        let (ends, size, export);
        (stream, ends, size, export) = spawn_blocking(prepare).await?;
        let turn = async {
            if due > Instant::now() {
                tokio::time::sleep_until(due.into()).await;
            }
            places.clone().acquire_owned().await
        };
        let place = tokio::select! {
            biased;
            _ = stop.wait_for(|stopped| *stopped || size.spans == 0) => break,
            place = turn => place?,
        };
        let sent = Instant::now();
        log.lock().push(Sent { ends, size, due: rate.map_or(sent, |_| due), sent, acknowledged: None, refusals: 0 });
        due += time_for(size.bytes as f64);
        let (client, team, log) = (clients[number % clients.len()].clone(), team.clone(), log.clone());
        requests.spawn(async move {
            let tried = client.send(&team, &export).await;
            drop(place);
            tried.result.with_context(|| format!("sending spans of {}", team.name))?;
            let entry = &mut log.lock()[number];
            (entry.acknowledged, entry.refusals) = (Some(Instant::now()), tried.refusals);
            anyhow::Ok(())
        });
        while let Some(done) = requests.try_join_next() {
            done??;
        }
    }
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
        stream: Spans { ends: 0..spans.ends.start, fixed: Vec::new(), ..**spans }.rest(),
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
