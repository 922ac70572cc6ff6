//! One shared worker pool against the engine's separate budgets, on the same synthetic searches.
//!
//! A search reads one range from each of several segments. It decodes each into a buffer four times as large, and
//! spends a fixed CPU time on it, yielding every millisecond. The store is a timer: it costs no CPU.

use std::{
    hint::black_box,
    sync::Arc,
    time::{Duration, Instant},
};

use clap::{Parser, ValueEnum};
use engine_experiments::{cpu, engine, peak_mib, summary};
use futures::future::{join_all, try_join_all};
use object_store::{
    ObjectStore, ObjectStoreExt,
    memory::InMemory,
    path::Path,
    throttle::{ThrottleConfig, ThrottledStore},
};
use rustix::time::ClockId;
use tidewrack_engine::{Class, Engine, Overloaded, PAGE, Reuse, Store};
use tokio::{sync::Semaphore, task::JoinSet, time::sleep};

const OBJECT: u64 = 32 << 20;
const READ: u64 = 128 << 10;
const DECODED: usize = 4 * READ as usize;
/// The same for every read, so reads sent together complete together.
const LATENCY: Duration = Duration::from_millis(60);

#[derive(Clone, Copy, ValueEnum)]
enum Design {
    /// Every segment search is a task on one runtime, with no limit
    Shared,
    /// The same, with 100 segment searches at a time, in order of arrival
    SharedLimited,
    /// The engine
    Split,
}

#[derive(Clone, Copy, ValueEnum)]
enum Load {
    /// 600 searches from 40 teams at one instant; refused ones come back when told
    Burst,
    /// One team sends ten times what the cores can do, for 4 s, while another searches quietly
    Flood,
}

#[derive(Parser)]
struct Options {
    design: Design,
    load: Load,
}

#[derive(Clone, Copy)]
struct Search {
    team: u32,
    segments: usize,
    cached: bool,
    millis_each: u32,
}

#[derive(Clone)]
enum Server {
    Shared { store: Arc<dyn ObjectStore>, places: Arc<Semaphore> },
    Split(Engine),
}

async fn check_positions(read: &[u8], millis: u32) {
    let decoded = read.repeat(4);
    for step in 0..millis {
        if step > 0 {
            let mut yielded = false;
            let pause = |context: &mut std::task::Context<'_>| match std::mem::replace(&mut yielded, true) {
                true => std::task::Poll::Ready(()),
                false => {
                    context.waker().wake_by_ref();
                    std::task::Poll::Pending
                }
            };
            std::future::poll_fn(pause).await;
        }
        let end = cpu(ClockId::ThreadCPUTime) + Duration::from_millis(1);
        while cpu(ClockId::ThreadCPUTime) < end {
            black_box(decoded.iter().step_by(512).fold(0u8, |sum, byte| sum ^ byte));
        }
    }
}

impl Server {
    async fn search(&self, search: Search) -> Result<(), Overloaded> {
        let range = || {
            let start = fastrand::u64(..(OBJECT - READ) / PAGE as u64) * PAGE as u64;
            start..start + READ
        };
        match self {
            Server::Shared { store, places } => {
                let mut tasks = JoinSet::new();
                for _ in 0..search.segments {
                    let (store, places, range) = (store.clone(), places.clone(), range());
                    tasks.spawn(async move {
                        let _place = places.acquire().await;
                        // A copy, as a socket would make.
                        let read = match search.cached {
                            true => Vec::new(),
                            false => store.get_range(&Path::from("plain"), range).await.expect("it exists").to_vec(),
                        };
                        check_positions(&read, search.millis_each).await;
                    });
                }
                tasks.join_all().await;
                Ok(())
            }
            Server::Split(engine) => {
                let work = &match search.segments > 20 {
                    true => engine.admit_scan(search.team).await?,
                    false => engine.admit(search.team, Class::Search).await?,
                };
                let segments = (0..search.segments).map(|_| async move {
                    let permit = work.reserve_step(READ as usize + DECODED).await?;
                    let (inner, range) = (work.clone(), range());
                    let step = async move {
                        let range = if search.cached { 0..0 } else { range };
                        let read = inner.read(1, OBJECT, &[range], Reuse::Never).await.expect("it exists");
                        check_positions(&read[0], search.millis_each).await;
                        drop(permit);
                    };
                    work.run(step).await;
                    Ok(())
                });
                tokio::select! {
                    done = try_join_all(segments) => done.map(drop),
                    refusal = work.overdue() => Err(refusal),
                }
            }
        }
    }

    /// The time to an answer, and how many refusals came first.
    async fn search_patiently(self, search: Search, start: Instant) -> (Duration, usize) {
        let mut refusals = 0;
        while let Err(Overloaded { retry_after }) = self.search(search).await {
            refusals += 1;
            sleep(retry_after).await;
        }
        (start.elapsed(), refusals)
    }

    /// A quiet team's latencies over a few seconds, for searches that are cached or that read.
    async fn watch(&self, cached: bool, period: Duration) -> String {
        let search = Search { team: 999, segments: if cached { 1 } else { 4 }, cached, millis_each: 1 };
        let (mut sent, start) = (Vec::new(), Instant::now());
        while start.elapsed() < period {
            sent.push(tokio::spawn(self.clone().search_patiently(search, Instant::now())));
            sleep(Duration::from_millis(47)).await;
        }
        let (times, refusals): (Vec<_>, Vec<_>) = join_all(sent).await.into_iter().flatten().unzip();
        format!("{}, {} refusals", summary(times), refusals.iter().sum::<usize>())
    }

    async fn report_quiet_team(&self, label: &str, period: Duration) {
        let (cached, reading) = tokio::join!(self.watch(true, period), self.watch(false, period));
        println!("quiet team, {label}: cached {cached}; reading {reading}");
    }
}

async fn start(design: Design) -> anyhow::Result<Server> {
    let config = ThrottleConfig { wait_get_per_call: LATENCY, ..ThrottleConfig::default() };
    let store: Arc<dyn ObjectStore> = Arc::new(ThrottledStore::new(InMemory::new(), config));
    let bytes = bytes::Bytes::from(vec![7; OBJECT as usize]);
    let places = match design {
        Design::Shared => Semaphore::MAX_PERMITS,
        Design::SharedLimited => 100,
        Design::Split => {
            let engine = engine(1 << 30, Store::new(vec![store]))?;
            let mut upload = engine.work(0, Class::Upkeep).upload(1);
            upload.write(bytes).await?;
            upload.finish().await?;
            return Ok(Server::Split(engine));
        }
    };
    store.put(&Path::from("plain"), bytes.into()).await?;
    Ok(Server::Shared { store, places: Arc::new(Semaphore::new(places)) })
}

/// The load runs on the main thread, so a busy server can't slow its sending.
#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    let server = start(options.design).await?;
    let cores = std::thread::available_parallelism()?.get();
    server.report_quiet_team("unloaded", Duration::from_secs(3)).await;
    let begun = Instant::now();
    match options.load {
        Load::Burst => {
            // One in ten is a count, over twenty times as many segments.
            let search = |index: u32| Search {
                team: (41f64.powf(fastrand::f64())) as u32,
                segments: if index.is_multiple_of(10) { 60 } else { 3 },
                cached: false,
                millis_each: 2,
            };
            let sent = (0..600).map(|index| tokio::spawn(server.clone().search_patiently(search(index), begun)));
            let answers = try_join_all(sent).await?;
            let of = |counts| answers.iter().zip(0..).filter(move |(_, index)| (index % 10 == 0) == counts);
            println!("top 20: {}", summary(of(false).map(|(answer, _)| answer.0).collect()));
            println!("counts: {}", summary(of(true).map(|(answer, _)| answer.0).collect()));
            println!("{} refusals", answers.iter().map(|answer| answer.1).sum::<usize>());
        }
        Load::Flood => {
            let search = Search { team: 1, segments: 20, cached: false, millis_each: 2 };
            let (period, rate) = (Duration::from_secs(4), 10.0 * cores as f64 / 0.040);
            let flood = async {
                let mut sent = Vec::new();
                while begun.elapsed() < period {
                    while (sent.len() as f64) < begun.elapsed().as_secs_f64() * rate {
                        let (server, start) = (server.clone(), Instant::now());
                        sent.push(tokio::spawn(async move { server.search(search).await.map(|()| start.elapsed()) }));
                    }
                    sleep(Duration::from_millis(1)).await;
                }
                join_all(sent).await
            };
            let (answers, ()) = tokio::join!(flood, server.report_quiet_team("flooded", period));
            let times: Vec<_> = answers.into_iter().flatten().flatten().collect();
            let rate = times.len() as f64 / begun.elapsed().as_secs_f64();
            println!("flood: {rate:.0} answers/s, {}", summary(times));
        }
    }
    println!("peak {} MiB", peak_mib());
    Ok(())
}
