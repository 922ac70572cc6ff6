//! `burst`: the incident burst, which is the figure that Tidewrack is built for.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use tokio::task::block_in_place;
use tokio::time::sleep;

use crate::bench::Bench;
use crate::cluster::{Caches, Cluster, Setup};
use crate::corpus::Recipe;
use crate::feed::{Sent, Shape};
use crate::figures::{self, Sample, latency, mb, ms, percentile};
use crate::narrowing;
use crate::queries::{self, Ask, Kind};
use crate::units::parse_bytes;
use crate::volley::{self, Shot};

/// What befalls a node halfway through each burst.
#[derive(Debug, Clone, Copy, clap::ValueEnum)]
enum Fault {
    /// It crashes.
    Kill,
    /// It stops, with its connections open.
    Freeze,
}

/// Options of `burst`.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// Cap segments so that the largest team has at least this many.
    #[arg(long, conflicts_with = "segment_max_spans")]
    segments: Option<u64>,
    /// First have every team merged as far as the caps allow.
    #[arg(long)]
    compact: bool,
    /// The seconds that the cluster is left alone first. Nodes that have just started use them to prefetch.
    #[arg(long, default_value_t = 0)]
    rest: u64,
    /// How many bursts to pool.
    #[arg(long, default_value_t = 3)]
    bursts: usize,
    /// Searches in each burst.
    #[arg(long, default_value_t = 600)]
    searches: usize,
    /// The seconds over which they are sent.
    #[arg(long, default_value_t = 3)]
    window: u64,
    /// Only these kinds of search, separated by commas.
    #[arg(long, value_enum, value_delimiter = ',', default_values = Kind::ALL.map(Kind::name))]
    kinds: Vec<Kind>,
    /// Narrow a third of the searches: by status, by service, to `@tool` or to a field.
    #[arg(long)]
    narrowed: bool,
    /// Protobuf a second that keeps arriving. The default is 1.5 GB/s on 200 cores, scaled to 8.
    #[arg(long, value_parser = parse_bytes, default_value = "60MB")]
    ingest_rate: u64,
    /// The seconds of ingest before each burst.
    #[arg(long, default_value_t = 5)]
    lead_in: u64,
    /// Restart the cluster with empty caches before each burst, and send the burst as soon as it is ready.
    #[arg(long)]
    cold: bool,
    /// Fail one node in the middle of each burst, a different one each time.
    #[arg(long, value_enum)]
    fault: Option<Fault>,
    /// Instead, send one burst at each of these rates in searches a second, until its p99 passes one second.
    #[arg(long, value_delimiter = ',')]
    sweep: Vec<usize>,
    /// Instead, send one burst to count its reads, and then one to a store that takes each of these parts of their rate.
    #[arg(long, value_delimiter = ',', conflicts_with = "sweep", value_parser = clap::value_parser!(u64).range(1..))]
    throttle: Vec<u64>,
    /// Write every search's figures to this file, as JSON Lines.
    #[arg(long)]
    samples: Option<PathBuf>,
    /// Once the corpus is in, restart the nodes with caches of this size in all, such as 10%stored or 0.05%input.
    #[arg(long, conflicts_with_all = Caches::CONFLICTS)]
    caches: Option<Caches>,
    #[command(flatten)]
    recipe: Recipe,
    #[command(flatten)]
    setup: Setup,
}

/// What the cluster spent while bursts ran, on ingest too.
#[derive(Default)]
struct Spent {
    cpu: f64,
    starved: f64,
    gets: u64,
    bytes_read: u64,
    ingest: Vec<Sent>,
}

/// Runs the bursts, checks every answer, and prints the figures.
pub async fn run(options: &Options) -> anyhow::Result<()> {
    let mut bench = Bench::open(&options.setup, &options.recipe, options.segments).await?;
    let status = if options.compact { bench.compact().await? } else { bench.settle().await? };
    if let Some(caches) = options.caches {
        bench.cluster.restart_as(&caches.apply(&options.setup, status.sum().stored_bytes, bench.size.bytes)).await?;
    }
    sleep(Duration::from_secs(options.rest)).await;
    let sizes: Vec<usize> = match &options.sweep[..] {
        [] if !options.throttle.is_empty() => vec![options.searches; 1 + options.throttle.len()],
        [] => vec![options.searches; options.bursts],
        rates => rates.iter().map(|rate| rate * options.window as usize).collect(),
    };
    let spans: Vec<_> = bench.spans.iter().collect();
    let mut asks = block_in_place(|| queries::incident(&spans, &options.kinds, sizes.iter().sum(), bench.run))?;
    if options.narrowed {
        block_in_place(|| narrowing::narrow(&mut asks, &spans, bench.run))?;
    }
    let (mut shots, mut spent, mut best_rate) = (Vec::new(), Spent::default(), 0);
    for (number, &size) in sizes.iter().enumerate() {
        let asks = &asks[shots.len()..][..size];
        let fired = match number.checked_sub(1).and_then(|at| options.throttle.get(at)) {
            Some(&part) => throttled_burst(&mut bench, options, (&shots[..size], part), asks, &mut spent).await?,
            None => one_burst(&mut bench, options, (number, 0), asks, &mut spent).await?,
        };
        let [p50, p99] = [0.5, 0.99].map(|p| percentile(fired.iter().map(|shot| ms(shot.latency())), p));
        println!("burst {}: {size} searches in {} s, p50 {p50:.0} ms, p99 {p99:.0} ms", number + 1, options.window);
        shots.extend(fired);
        match options.sweep.get(number) {
            Some(_) if p99 > 1000.0 => break,
            Some(&rate) => best_rate = rate,
            None => {}
        }
    }
    bench.cluster.check_store(&options.setup).await?;
    let (health, peak) = (bench.cluster.check_health(), bench.cluster.peak_memory());
    let started = Instant::now();
    let samples = bench.judge(&shots)?;
    println!("the oracle scanned {:.0} MB in {:.1} s", mb(bench.size.bytes), started.elapsed().as_secs_f64());
    if let Some(path) = &options.samples {
        volley::write_samples(path, &shots, &samples)?;
    }
    report(&samples, &spent, peak);
    figures::require_exact(&samples)?;
    health?;
    figures::require_ingest_rate(&figures::acknowledgments(&spent.ingest))?;
    let p99 = |count| latency(samples.iter().filter(|sample| sample.count == count), 0.99);
    if options.fault.is_some() && options.sweep.is_empty() {
        // Each burst takes the nodes in turn from the first, and has the next victim.
        let (nodes, size) = (bench.cluster.nodes().len(), options.searches);
        let spared = samples.iter().enumerate().filter(|(at, _)| at % size % nodes != at / size % nodes);
        let p99 = |count| latency(spared.clone().map(|(_, sample)| sample).filter(|it| it.count == count), 0.99);
        println!("first sent to a live node: p99 with a count {:.0} ms, top 20 {:.0} ms", p99(true), p99(false));
    }
    if options.sweep.is_empty() {
        println!(
            "p99 with a count {:.0} ms, of all {:.0} ms, top 20 {:.0} ms",
            p99(true),
            latency(&samples, 0.99),
            p99(false)
        );
    } else {
        println!("{best_rate} searches a second with a p99 of at most 1 s");
    }
    Ok(())
}

fn report(samples: &[Sample], spent: &Spent, peak: u64) {
    figures::print_table(samples);
    println!("the largest team alone:");
    figures::print_table(&samples.iter().filter(|sample| sample.team == 0).cloned().collect::<Vec<_>>());
    let megabytes = mb(spent.ingest.iter().map(|sent| sent.size.bytes).sum());
    let acknowledged = figures::spread(&figures::acknowledgments(&spent.ingest));
    println!("ingest: {megabytes:.0} MB, acknowledged at {acknowledged} requests");
    println!(
        "in the bursts, ingest included: {} store reads of {:.0} MB, {:.1} CPU-seconds; peak memory of a node {} MiB",
        spent.gets,
        mb(spent.bytes_read),
        spent.cpu,
        peak >> 20,
    );
    println!("the nodes' threads waited {:.1} s for a core", spent.starved);
}

/// A burst to a store that takes one `part` of the rate at which the `free` one read, without its second copies.
async fn throttled_burst(
    bench: &mut Bench,
    options: &Options,
    (free, part): (&[Shot], u64),
    asks: &[Ask],
    spent: &mut Spent,
) -> anyhow::Result<Vec<Shot>> {
    let reads: u64 =
        free.iter().map(|shot| shot.sample().stats).map(|stats| stats.store_requests - stats.store_copies).sum();
    let (needed, before) = (options.window * part, bench.cluster.store_stats().await?);
    let shots = one_burst(bench, options, (0, (reads / needed).max(1)), asks, spent).await?;
    let (after, end) = (bench.cluster.store_stats().await?, shots.iter().map(|shot| shot.received).max());
    let took = end.zip(shots.first()).map_or(0.0, |(end, first)| (end - first.due).as_secs_f64());
    let (sent, refused) = (after.get - before.get, after.throttled - before.throttled);
    println!(
        "at 1/{part} of the rate of {reads} reads: {} answered in {took:.1} s, {:.2} times what those need; the store took {} and \
         refused {:.0}%",
        shots.iter().filter(|shot| shot.tried.result.is_ok()).count(),
        took / needed as f64,
        sent - refused,
        100.0 * refused as f64 / sent as f64,
    );
    Ok(shots)
}

/// While it lasts, the store takes `read_limit` reads a second, unless that is 0.
async fn one_burst(
    bench: &mut Bench,
    options: &Options,
    (number, read_limit): (usize, u64),
    asks: &[Ask],
    spent: &mut Spent,
) -> anyhow::Result<Vec<Shot>> {
    if options.cold {
        bench.cluster.restart_all(true).await?;
    }
    let _pinned = bench.cluster.pin_load()?;
    let (window, victim) = (Duration::from_secs(options.window), number % bench.cluster.nodes().len());
    let client = bench.cluster.client.clone();
    let feed = bench.start_feed(
        Some(options.ingest_rate as f64),
        Shape { request_bytes: 250_000, compress: false, in_flight: 1024 },
    )?;
    sleep(Duration::from_secs(if options.cold { 0 } else { options.lead_in })).await;
    let (store, cpu) = (bench.cluster.store_stats().await?, bench.cluster.cpu_seconds());
    let starved = bench.cluster.starved_seconds();
    let freezes = matches!(options.fault, Some(Fault::Freeze));
    client.expect_freeze(freezes.then(|| (victim, tokio::time::Instant::now() + window / 2)));
    if read_limit > 0 {
        bench.cluster.limit_reads(read_limit).await?;
    }
    let in_turn = client.starting_at(0);
    let searches = volley::open_loop(&in_turn, &bench.teams, asks, window);
    let (shots, ()) = tokio::try_join!(searches, strike(&mut bench.cluster, options.fault, victim, window / 2))?;
    if read_limit > 0 {
        bench.cluster.limit_reads(0).await?;
    }
    spent.cpu += bench.cluster.cpu_seconds() - cpu;
    let waits = bench.cluster.starved_seconds().into_iter().zip(starved);
    spent.starved += waits.map(|(now, before)| (now - before).max(0.0)).sum::<f64>();
    let after = bench.cluster.store_stats().await?;
    spent.gets += after.get - store.get;
    spent.bytes_read += after.bytes_read - store.bytes_read;
    spent.ingest.extend(bench.stop_feed(feed).await?);
    client.expect_freeze(None);
    match options.fault {
        Some(Fault::Kill) => bench.cluster.restart(victim).await?,
        Some(Fault::Freeze) => bench.cluster.resume(victim)?,
        None => {}
    }
    client.wait_ready(victim, Duration::from_secs(120)).await?;
    Ok(shots)
}

async fn strike(cluster: &mut Cluster, fault: Option<Fault>, victim: usize, after: Duration) -> anyhow::Result<()> {
    sleep(after).await;
    match fault {
        Some(Fault::Kill) => cluster.kill(victim).await,
        Some(Fault::Freeze) => cluster.pause(victim),
        None => Ok(()),
    }
}
