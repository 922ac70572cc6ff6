//! One two-core node's share of the main job, made of spins, on the real scheduler. See `journal/front-threads.md`.
//!
//! Copy it to `crates/engine/examples/`, and run `taskset -c A,B busy_node LOAD SECONDS`. A load of 1 is the median node in a burst.

#![allow(clippy::unwrap_used)]

use std::{
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use futures::future::join_all;
use object_store::memory::InMemory;
use rustix::time::{ClockId, clock_gettime};
use tidewrack_engine::{Cause, Engine, Limits, Store};

fn spin(micros: u64) {
    let cpu = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let end = cpu() + Duration::from_micros(micros);
    while cpu() < end {}
}

async fn steps(count: u32, micros: u64) {
    for _ in 0..count {
        spin(micros);
        let mut is_done = false;
        std::future::poll_fn(|context| {
            context.waker().wake_by_ref();
            if std::mem::replace(&mut is_done, true) { ().into() } else { std::task::Poll::Pending }
        })
        .await;
    }
}

struct Poisson(u64, f64);

impl Poisson {
    fn gap(&mut self) -> Duration {
        self.0 = self.0.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        Duration::from_secs_f64(-(((self.0 >> 11) + 1) as f64 / (1u64 << 53) as f64).ln() / self.1)
    }
}

/// The milliseconds from each request's arrival to its end.
async fn offer<F: Future<Output = ()> + Send + 'static>(rate: f64, end: Instant, each: impl Fn(u32) -> F) -> [f64; 3] {
    let (mut gaps, mut due, times) = (Poisson(rate as u64, rate), Instant::now(), Arc::new(Mutex::new(Vec::new())));
    let mut tasks = Vec::new();
    while due < end {
        due += gaps.gap();
        tokio::time::sleep_until(due.into()).await;
        let (request, times) = (each((gaps.0 >> 40) as u32), times.clone());
        tasks.push(tokio::spawn(async move {
            request.await;
            times.lock().unwrap().push(due.elapsed().as_secs_f64() * 1e3);
        }));
    }
    join_all(tasks).await;
    let mut times = times.lock().unwrap();
    times.sort_by(f64::total_cmp);
    [0.5, 0.9, 0.99].map(|share| times[(times.len() as f64 * share) as usize])
}

fn main() {
    let number = |at| std::env::args().nth(at).unwrap().parse::<f64>().unwrap();
    let (load, end) = (number(1), Instant::now() + Duration::from_secs_f64(number(2)));
    // The tunnel and the host: 0.55 cores.
    for seed in 0..2 {
        std::thread::spawn(move || {
            let (mut gaps, mut due) = (Poisson(seed, 1_250.0 * load), Instant::now());
            loop {
                due += gaps.gap();
                std::thread::sleep(due.saturating_duration_since(Instant::now()));
                spin(200);
            }
        });
    }
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    let runtime = runtime.worker_threads(1).on_thread_start(tidewrack_engine::hasten_thread).enable_all().build().unwrap();
    let run = async move {
        let limits = Limits { memory: 1 << 30, cores: 2, disk_cache: None, memory_cache: None, inline: false, seed: 1 };
        let engine = Engine::new(limits, Store::new(vec![Arc::new(InMemory::new())])).unwrap();
        let work = |team: u32, cause| engine.work(team % 4 * (team % 3), cause);
        let sockets = offer(1_000.0 * load, end, |_| async { spin(280) });
        let writes = offer(50.0 * load, end, |team| {
            let work = work(team, Cause::Ingest);
            async move { work.step(steps(10, 500)).await }
        });
        let seals = offer(1.0 * load, end, |team| {
            let work = work(team, Cause::Seal);
            async move { work.run(steps(60, 2_000)).await }
        });
        let scans = offer(4.0 * load, end, |team| {
            let work = work(team, Cause::Scan);
            async move { drop(join_all((0..8).map(|_| work.run(steps(4, 1_000)))).await) }
        });
        // A page's part has three steps with a short wait between them. Every other one has four sources.
        let pages = offer(40.0 * load, end, |team| {
            let work = work(team, Cause::Page);
            async move {
                let source = async || {
                    for _ in 0..3 {
                        work.step(steps(1, 400)).await;
                        tokio::task::yield_now().await;
                    }
                };
                join_all((0..1 + team % 2 * 3).map(|_| source())).await;
            }
        });
        let (sockets, writes, _, scans, pages) = tokio::join!(sockets, writes, seals, scans, pages);
        println!("load {load}: pages {pages:.0?} sockets {sockets:.0?} writes {writes:.0?} scans {scans:.0?}");
    };
    runtime.block_on(runtime.spawn(run)).unwrap();
}
