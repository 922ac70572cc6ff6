//! What each load machine writes down, and the figures of all of them together.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{Write, read_to_string};
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, ensure};
use flate2::{Compression, read::GzDecoder, write::GzEncoder};
use serde::{Deserialize, Serialize};

use super::costs::{self, Costs, Spent};

use super::threads;
use crate::client::Stats;
use crate::corpus::Size;
use crate::feed::Sent;
use crate::figures::{self, Sample, latency, mb};
use crate::slowest;

/// The seconds that one line of the timeline covers.
pub const PERIOD: u64 = 10;

/// One load machine's results.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Report {
    /// This machine's number.
    pub index: usize,
    /// How many there are.
    pub machines: usize,
    /// How long they sent.
    pub seconds: u64,
    /// The bytes a second that all machines together were to send.
    pub rate: u64,
    /// This machine's agents.
    pub connections: usize,
    /// This machine's own CPU time while it sent.
    pub cpu_seconds: f64,
    /// The furthest that its generator was behind.
    pub lag_seconds: f64,
    /// What the cluster took from it.
    pub acknowledged: Size,
    /// The same by each period's first second.
    pub timeline: BTreeMap<u64, Period>,
    /// Searches, by the phase that they belong to.
    pub samples: BTreeMap<String, Vec<Sample>>,
    /// The flooding team's searches: answered, refused, and neither.
    pub flood: [u64; 3],
    /// Each phase's second.
    pub asked: BTreeMap<String, u64>,
    /// How full the threads of its share of the nodes were, in each phase.
    #[serde(default)]
    pub threads: BTreeMap<String, threads::Uses>,
    /// What its share of the nodes spent.
    #[serde(default)]
    pub spent: Spent,
    /// Whether the run has ended and its answers have been checked.
    pub is_finished: bool,
    /// Why its figures don't count, if the load or the store was not as stated.
    pub failure: Option<String>,
}

fn is_compressed(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == "gz")
}

impl Report {
    /// Replaces the file in one step, so that a reader never sees half a report.
    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        let (draft, mut bytes) = (path.with_extension("draft"), serde_json::to_vec(self)?);
        if is_compressed(path) {
            let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
            encoder.write_all(&bytes)?;
            bytes = encoder.finish()?;
        }
        let saved = std::fs::write(&draft, bytes).and_then(|()| std::fs::rename(&draft, path));
        saved.with_context(|| format!("writing {}", path.display()))
    }

    /// Adds the acknowledged requests of a run that began at `start`.
    pub fn add_requests<'a>(&mut self, requests: impl Iterator<Item = &'a Sent>, start: Instant) {
        for (sent, at) in requests.filter_map(|sent| Some((sent, sent.acknowledged?))) {
            let period = self.timeline.entry((at - start).as_secs() / PERIOD * PERIOD).or_default();
            let ms = (at - sent.due).as_millis() as u64 + 1;
            *period.acknowledgments.entry(if ms < 200 { ms } else { ms.next_multiple_of(50) }).or_default() += 1;
            period.bytes += sent.size.bytes;
            period.refusals += u64::from(sent.refusals);
            self.acknowledged = [self.acknowledged, sent.size].into_iter().sum();
        }
    }
}

/// One line of the timeline.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Period {
    /// Acknowledged in this period.
    pub bytes: u64,
    /// How often those requests had been refused.
    pub refusals: u64,
    /// How many of its requests took each number of milliseconds, from when they were due.
    pub acknowledgments: BTreeMap<u64, u64>,
    /// The cluster's unsealed bytes, merges due, segments and stored bytes, from the first machine only.
    pub status: Option<[u64; 4]>,
}

impl Period {
    fn add(&mut self, other: &Period) {
        self.bytes += other.bytes;
        self.refusals += other.refusals;
        self.status = other.status.or(self.status);
        other.acknowledgments.iter().for_each(|(&ms, count)| *self.acknowledgments.entry(ms).or_default() += count);
    }

    /// Of its acknowledgments, in milliseconds.
    pub fn percentile(&self, p: f64) -> u64 {
        let mut left = self.acknowledgments.values().sum::<u64>() as f64 * p;
        let reached = |(_, count): &(&u64, &u64)| {
            left -= **count as f64;
            left <= 0.0
        };
        self.acknowledgments.iter().find(reached).map_or(0, |(&ms, _)| ms)
    }
}

/// Options of `pool`.
#[derive(Debug, clap::Args)]
pub struct PoolOptions {
    /// The report of every load machine.
    #[arg(required = true)]
    files: Vec<PathBuf>,
}

/// Reads the files of one run, and prints its figures.
pub fn pool(options: &PoolOptions) -> anyhow::Result<()> {
    let read = |path: &Path| {
        let file = File::open(path)?;
        let text = if is_compressed(path) { read_to_string(GzDecoder::new(file))? } else { read_to_string(file)? };
        anyhow::Ok(serde_json::from_str(&text)?)
    };
    let reports = options.files.iter().map(|path| read(path).with_context(|| format!("reading {}", path.display())));
    let mut reports = reports.collect::<anyhow::Result<Vec<Report>>>()?;
    reports.sort_by_key(|report| report.index);
    let expected = reports.first().context("none of the files is a report")?.machines;
    print(&reports)?;
    ensure!(
        reports.iter().map(|report| report.index).eq(0..expected),
        "need one report from each of {expected} machines"
    );
    Ok(())
}

/// The periods of all machines together, and their sum.
pub fn timeline<'a>(reports: impl IntoIterator<Item = &'a Report>) -> (BTreeMap<u64, Period>, Period) {
    let (mut timeline, mut whole) = (BTreeMap::<u64, Period>::new(), Period::default());
    for (&second, period) in reports.into_iter().flat_map(|report| &report.timeline) {
        timeline.entry(second).or_default().add(period);
        whole.add(period);
    }
    (timeline, whole)
}

fn print_ingest(reports: &[Report]) {
    let (timeline, whole) = timeline(reports);
    println!("  second     MB/s  p50 ms  p99 ms  refusals  unsealed MB  merges due  segments  stored MB");
    for (second, period) in &timeline {
        let (rate, [p50, p99]) = (mb(period.bytes) / PERIOD as f64, [0.5, 0.99].map(|p| period.percentile(p)));
        let status = period.status.map_or(String::new(), |[unsealed, merges, segments, stored]| {
            format!("{:>13.0}{merges:>12}{segments:>10}{:>11.0}", mb(unsealed), mb(stored))
        });
        println!("{second:>8}{rate:>9.0}{p50:>8}{p99:>8}{:>10}{status}", period.refusals);
    }
    let (size, seconds): (Size, _) =
        (reports.iter().map(|report| report.acknowledged).sum(), reports[0].seconds as f64);
    println!(
        "{} spans, {:.0} MB: {:.0} MB/s over {} connections (all machines were to send {:.0} MB/s)",
        size.spans,
        mb(size.bytes),
        mb(size.bytes) / seconds,
        reports.iter().map(|report| report.connections).sum::<usize>(),
        mb(reports[0].rate),
    );
    let [p50, p99, max] = [0.5, 0.99, 1.0].map(|p| whole.percentile(p));
    let busiest = reports.iter().map(|report| report.cpu_seconds / seconds).fold(0.0, f64::max);
    let lag = reports.iter().map(|report| report.lag_seconds).fold(0.0, f64::max);
    println!("acknowledged at p50 {p50} ms, p99 {p99} ms, max {max} ms");
    println!("the busiest load machine used {busiest:.2} cores, and a generator lagged by {lag:.2} s at most");
}

fn print_phases<'a>(phases: impl Iterator<Item = (&'a str, &'a Vec<Sample>)>) {
    println!("{:<16}     n | top 20: p50    p99 | counts: p99 | top 20's means: requests     KB  cpu ms  queued", "ms");
    for (name, samples) in phases {
        let of = |count: bool| samples.iter().filter(move |sample| sample.count == count);
        let mean = |figure: fn(&Stats) -> f64| {
            of(false).map(|sample| figure(&sample.stats)).sum::<f64>() / of(false).count() as f64
        };
        println!(
            "{name:<16}{:>6} |{:>12.0}{:>7.0} |{:>12.0} |{:>25.1}{:>7.0}{:>8.1}{:>8.1}",
            samples.len(),
            latency(of(false), 0.5),
            latency(of(false), 0.99),
            latency(of(true), 0.99),
            mean(|stats| stats.store_requests.saturating_sub(stats.store_copies) as f64),
            mean(|stats| stats.store_bytes as f64 / 1e3),
            mean(|stats| stats.cpu_ms),
            mean(|stats| stats.queued_ms),
        );
    }
}

/// Prints the figures of some machines, and fails if an answer was wrong or one of them did not finish.
pub fn print(reports: &[Report]) -> anyhow::Result<()> {
    print_ingest(reports);
    let asked = &reports[0].asked;
    let mut phases: BTreeMap<&str, Vec<Sample>> = BTreeMap::new();
    for (phase, samples) in reports.iter().flat_map(|report| &report.samples) {
        phases.entry(phase).or_default().extend_from_slice(samples);
    }
    let of = |prefix: &str| -> Vec<Sample> {
        phases.iter().filter(|(phase, _)| phase.starts_with(prefix)).flat_map(|(_, samples)| samples.clone()).collect()
    };
    let bursts = of("burst");
    let timed = phases.iter().filter(|(name, _)| asked.contains_key(**name)).map(|(name, samples)| (*name, samples));
    if asked.is_empty() {
        costs::print(&[("", Costs::of(reports))]);
    } else {
        figures::print_table(&bursts);
        print_phases(timed.clone());
    }
    let mut by_size = BTreeMap::<usize, Vec<Sample>>::new();
    for (_, samples) in phases.iter().filter(|(phase, _)| phase.starts_with("burst")) {
        by_size.entry(samples.len()).or_default().extend_from_slice(samples);
    }
    let by_size = Vec::from_iter(by_size.into_iter().map(|(size, samples)| (format!("bursts of {size}"), samples)));

    slowest::print(timed.chain(by_size.iter().map(|(name, samples)| (name.as_str(), samples))));
    threads::print(reports.iter().flat_map(|report| &report.threads));
    if phases.contains_key("flooded") {
        let [answered, refused, other] = [0, 1, 2].map(|i| reports.iter().map(|report| report.flood[i]).sum::<u64>());
        let ratio = latency(&of("flooded"), 0.5) / latency(&of("quiet"), 0.5);
        println!("flood: {answered} answered, {refused} refused, {other} neither; others' median {ratio:.2}x of quiet");
    }
    figures::require_exact(&of(""))?;
    for Report { index, failure, is_finished, .. } in reports {
        ensure!(*is_finished, "load machine {index} has not finished, so its answers are unchecked");
        ensure!(failure.is_none(), "load machine {index}: {}", failure.as_deref().unwrap_or_default());
    }
    println!("every acknowledged span is accounted for");
    let p99s = |samples: &[Sample]| {
        let p99 = |count| latency(samples.iter().filter(|sample| sample.count == count), 0.99);
        format!("p99 with a count {:.0} ms, top 20 {:.0} ms", p99(true), p99(false))
    };
    if by_size.len() > 1 {
        by_size.iter().for_each(|(name, samples)| println!("{name}: {}", p99s(samples)));
    }
    if !bursts.is_empty() {
        println!("{}", p99s(&bursts));
    }
    Ok(())
}
