//! How fast a backlog of writes drains, against the most that the cluster saves without one.

use std::time::{Duration, Instant};

use tokio::time::{sleep, sleep_until};

use super::timeline::{SECOND, Timeline, after};
use super::{AGENTS, LEAD_IN, Options, shape, writes};
use crate::bench::Bench;

/// The full rate is measured with so many writes in flight for each node: enough to fill it, and too few to be refused.
const IN_FLIGHT: usize = 32;
/// The share of the full rate that the teams then send. A backlog can be gone one and a half times its length later.
const LOAD: f64 = 0.6;
/// What they offer at the end, which is more than can be saved.
const OFFERED: f64 = 1.2;

pub async fn run(bench: &mut Bench, options: &Options) -> anyhow::Result<()> {
    let (_pinned, period) = (bench.cluster.pin_load()?, options.period());
    let full = full_rate(bench, period, None).await?;
    println!("the teams now send {:.0} MB/s", LOAD * full);

    let feed = bench.start_feed(Some(LOAD * full * 1e6), shape(bench, AGENTS))?;
    let began = Instant::now() + LEAD_IN;
    sleep(LEAD_IN + period / 2).await;
    let calm = Timeline::of_writes(&writes(bench, &feed)).p99(&(began..Instant::now()));
    let (length, watched) = (period / 2, 2 * period);

    let stopped = feed.fall_behind().await?;
    sleep(length).await;
    drop(stopped);
    let flood = (Instant::now(), cpu_by_second(bench, watched).await);

    let frozen = 0..bench.cluster.nodes().len().div_ceil(3);
    frozen.clone().try_for_each(|node| bench.cluster.pause(node))?;
    sleep(length).await;
    frozen.clone().try_for_each(|node| bench.cluster.resume(node))?;
    let thaw = (Instant::now(), cpu_by_second(bench, watched).await);

    let writes = Timeline::of_writes(&bench.stop_feed(feed).await?);
    // The first time, the cluster had no merges to do, and no team was large enough to need several writers.
    let full_later = full_rate(bench, period, Some(OFFERED * full * 1e6)).await?;
    for (cause, (ended, cpu)) in [("a flood of writes", flood), ("a freeze of a third", thaw)] {
        let later = ended..ended + watched;
        let normal = writes.normal_after(&later, calm);
        // The last second before normal has only the backlog's end.
        let draining = normal.map_or(watched, |time| time.saturating_sub(SECOND)).max(SECOND);
        let rate = writes.rate(&(ended..ended + draining));
        let cores = cpu.get(draining.as_secs() as usize).map_or(f64::NAN, |cpu| cpu / draining.as_secs() as f64);
        println!(
            "after {cause}: a backlog of {:.0} MB drained at {:.0}% of the first full rate and {:.0}% of the last, {}; \
             writes were normal {} (p99 {calm:.0} ms when calm)",
            writes.backlog(ended),
            100.0 * rate / full,
            100.0 * rate / full_later,
            cost(cores, rate),
            after(normal, &later),
        );
    }
    Ok(())
}

/// The MB a second that are saved when each acknowledgment brings the next write. The teams have their usual shares of
/// what is `offered`, or else equal ones.
async fn full_rate(bench: &mut Bench, period: Duration, offered: Option<f64>) -> anyhow::Result<f64> {
    let feed = bench.start_feed(offered, shape(bench, IN_FLIGHT))?;
    sleep(LEAD_IN).await;
    let (began, before) = (Instant::now(), bench.cluster.cpu_seconds());
    sleep(period).await;
    let cores = (bench.cluster.cpu_seconds() - before) / period.as_secs_f64();
    let rate = Timeline::of_writes(&bench.stop_feed(feed).await?).rate(&(began..began + period));
    println!("the full rate is {rate:.0} MB/s, {}", cost(cores, rate));
    Ok(rate)
}

/// Waits, and returns the CPU time that the nodes had used in that wait after no seconds, one, and so on.
async fn cpu_by_second(bench: &Bench, length: Duration) -> Vec<f64> {
    let (began, before, mut used) = (Instant::now(), bench.cluster.cpu_seconds(), Vec::new());
    for second in 0..=length.as_secs_f64().ceil() as u32 {
        sleep_until((began + SECOND * second).into()).await;
        used.push(bench.cluster.cpu_seconds() - before);
    }
    used
}

fn cost(cores: f64, rate: f64) -> String {
    format!("on {cores:.1} cores at {:.1} CPU-ms a MB", 1e3 * cores / rate)
}
