//! `ingest`: the cost of a byte from the socket to the end of compaction, and how soon spans are acknowledged.

use std::time::{Duration, Instant};

use anyhow::ensure;
use tokio::task::block_in_place;
use tokio::time::{interval, sleep};

use crate::bench::Bench;
use crate::client::{Export, Search};
use crate::cluster::{Setup, process};
use crate::corpus::Recipe;
use crate::feed::{Sent, Shape};
use crate::figures::{self, acknowledgments, mb, ms, spread};
use crate::generate::{EPOCH, Kind, Writer};
use crate::otlp::{Origin, Record, Span, text};
use crate::rng::Rng;
use crate::units::parse_bytes;
use crate::{queries, volley};

/// Requests close at this size, which leaves most of them under a megabyte.
const LIVE: Shape = Shape { request_bytes: 700_000, compress: false, in_flight: 1024 };

/// Options of `ingest`.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// Have every team merged as far as the caps allow, and count that too.
    #[arg(long)]
    compact: bool,
    /// Afterwards, time acknowledgments for this many seconds at half the rate of the load, and then 20 MB spans.
    #[arg(long)]
    latency: Option<u64>,
    /// Afterwards, go on for this many seconds at half the rate of the load, printing the backlog.
    #[arg(long)]
    long: Option<u64>,
    /// Protobuf a second for `--latency` and `--long`, instead of half the rate of the load.
    #[arg(long, value_parser = parse_bytes)]
    rate: Option<u64>,
    #[command(flatten)]
    recipe: Recipe,
    #[command(flatten)]
    setup: Setup,
}

/// A root span that is a trace of its own.
pub fn lone_span(rng: &mut Rng, start: u64, output: String) -> Record {
    let span = Span {
        trace_id: [rng.bits() | 1, rng.bits()].map(u64::to_be_bytes).concat(),
        span_id: (rng.bits() | 1).to_be_bytes().to_vec(),
        name: "invoke_agent".into(),
        start_time_unix_nano: start,
        end_time_unix_nano: start + 1_000_000,
        attributes: vec![text("output.value", output)],
        ..Span::default()
    };
    Record { origin: Origin::service("harness"), span }
}

/// Loads the corpus, prints its cost, and runs the further measurements that were asked for.
pub async fn run(options: &Options) -> anyhow::Result<()> {
    let mut bench = Bench::open(&options.setup, &options.recipe, None).await?;
    ensure!(bench.run == 0, "the cost of ingest can only be measured in a new folder");
    let (loading_cpu, megabytes) = (bench.cluster.cpu_seconds(), mb(bench.size.bytes));
    let stored = if options.compact { bench.compact().await? } else { bench.settle().await? }.sum().stored_bytes;
    let (cpu, store) = (bench.cluster.cpu_seconds(), bench.cluster.store_stats().await?);
    let of_nodes = bench.cluster.nodes().iter().filter_map(|node| process::cpu_seconds(node.pid?));
    println!(
        "{cpu:.1} CPU-seconds, {loading_cpu:.1} of them before the flush; by node {:.1?}",
        of_nodes.collect::<Vec<_>>()
    );
    println!(
        "the store took {} writes of {:.0} MB and {} reads of {:.0} MB",
        store.put,
        mb(store.bytes_written),
        store.get,
        mb(store.bytes_read)
    );
    let rate = options.rate.map_or(bench.load_rate / 2.0, |rate| rate as f64);
    if let Some(seconds) = options.latency {
        time_acknowledgments(&mut bench, rate, Duration::from_secs(seconds)).await?;
        time_large_spans(&mut bench).await?;
    }
    if let Some(seconds) = options.long {
        long_run(&mut bench, rate, Duration::from_secs(seconds)).await?;
    }
    if options.latency.or(options.long).is_some() {
        bench.settle().await?;
    }
    println!("peak memory of a node {} MiB", bench.cluster.peak_memory() >> 20);
    let spans: Vec<_> = bench.spans.iter().collect();
    let asks = block_in_place(|| queries::incident(&spans, &queries::Kind::ALL, 60, 0))?;
    figures::require_exact(&bench.judge(&volley::closed_loop(&bench.cluster.client, &bench.teams, &asks, 16).await)?)?;
    bench.cluster.check_store(&options.setup).await?;
    bench.cluster.check_health()?;
    println!("stored {:.1}% of the input, at {:.1} MB per CPU-second", 100.0 * mb(stored) / megabytes, megabytes / cpu);
    Ok(())
}

/// Sends one span, and returns the milliseconds until it was acknowledged.
async fn time_span(bench: &Bench, record: &Record) -> anyhow::Result<f64> {
    let export = Export::new(std::slice::from_ref(record), false);
    let started = Instant::now();
    bench.cluster.client.send(&bench.teams[0], &export).await.result?;
    Ok(ms(started.elapsed()))
}

fn print_acknowledgments(requests: &[Sent], time: Duration) {
    let rate = mb(requests.iter().map(|sent| sent.size.bytes).sum()) / time.as_secs_f64();
    let small = acknowledgments(requests.iter().filter(|sent| sent.size.bytes <= 1_000_000));
    let refusals: u32 = requests.iter().map(|sent| sent.refusals).sum();
    println!("at {rate:.0} MB/s, requests of up to 1 MB: {}; {refusals} refusals", spread(&small));
    let late: Vec<_> = requests.iter().map(|sent| ms(sent.sent - sent.due)).collect();
    println!("of that, this program sent requests late by {}", spread(&late));
}

/// Beside the stream go root spans that started anywhere in the sealed history, which must be checked against it.
async fn time_acknowledgments(bench: &mut Bench, rate: f64, time: Duration) -> anyhow::Result<()> {
    let _pinned = bench.cluster.pin_load()?;
    let (mut rng, history) = (Rng::new(&[1]), bench.spans[0].ends.end - EPOCH + 1);
    let feed = bench.start_feed(Some(rate), LIVE)?;
    let (started, mut ticks, mut roots, mut times) =
        (Instant::now(), interval(Duration::from_millis(50)), Vec::new(), Vec::new());
    while started.elapsed() < time {
        ticks.tick().await;
        let (start, output) = (EPOCH + rng.bits() % history, Writer::text(&mut rng, 0, Kind::Prose, 2000));
        let root = lone_span(&mut rng, start, output);
        times.push(time_span(bench, &root).await?);
        roots.push(root);
    }
    print_acknowledgments(&bench.stop_feed(feed).await?, time);
    println!("late root spans beside them: {}", spread(&times));
    bench.add(0, roots)
}

async fn time_large_spans(bench: &mut Bench) -> anyhow::Result<()> {
    let _pinned = bench.cluster.pin_load()?;
    let (mut rng, mut times) = (Rng::new(&[2]), Vec::new());
    for kind in [Kind::Log, Kind::Code, Kind::Prose, Kind::Records, Kind::Base64, Kind::Chinese] {
        let needle = format!("needle{:x}", rng.bits());
        let output = format!("{} {needle}", Writer::text(&mut rng, 0, kind, 20_000_000));
        let record = lone_span(&mut rng, EPOCH, output);
        let acknowledged = time_span(bench, &record).await?;
        let started = Instant::now();
        let hits = bench.cluster.client.search(&bench.teams[0], &Search::new(needle)).await.result?.hits;
        ensure!(hits.len() == 1, "the last word of a 20 MB span has {} hits", hits.len());
        times.push(format!("{kind:?} {acknowledged:.0} + {:.0}", ms(started.elapsed())));
        bench.add(0, vec![record])?;
    }
    println!("a 20 MB span, ms to its acknowledgment + to find its last word: {}", times.join(", "));
    Ok(())
}

async fn long_run(bench: &mut Bench, rate: f64, time: Duration) -> anyhow::Result<()> {
    let _pinned = bench.cluster.pin_load()?;
    let (feed, started) = (bench.start_feed(Some(rate), LIVE)?, Instant::now());
    println!(" seconds   sent MB  unsealed MB  merges due  segments  stored MB  largest node MiB");
    for step in 1..=30 {
        sleep((time * step / 30).saturating_sub(started.elapsed())).await;
        let status = bench.cluster.status().await?;
        let resident = bench.cluster.nodes().iter().filter_map(|node| process::memory(node.pid?, "VmRSS")).max();
        println!(
            "{:>8.0}{:>10.0}{:>13.0}{:>12}{:>10}{:>11.0}{:>18}",
            started.elapsed().as_secs_f64(),
            mb(feed.acknowledged().bytes),
            mb(status.unsealed_bytes),
            status.compactions_pending,
            status.sum().segments,
            mb(status.sum().stored_bytes),
            resident.unwrap_or(0) >> 20,
        );
    }
    print_acknowledgments(&bench.stop_feed(feed).await?, started.elapsed());
    Ok(())
}
