//! What each load machine writes down, and the figures of all of them together.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use crate::corpus::Size;
use crate::feed::Sent;
use crate::figures::{self, Sample, latency, mb};

/// The seconds that one line of the timeline covers.
pub const PERIOD: u64 = 10;

/// One load machine's results.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub index: usize,
    pub machines: usize,
    pub seconds: u64,
    /// The bytes a second that all machines together were to send.
    pub rate: u64,
    pub connections: usize,
    /// This machine's own CPU time while it sent.
    pub cpu_seconds: f64,
    pub acknowledged: Size,
    pub timeline: BTreeMap<u64, Period>,
    /// Searches, by the phase that they belong to.
    pub samples: BTreeMap<String, Vec<Sample>>,
    /// The flooding team's searches: answered, refused, and neither.
    pub flood: [u64; 3],
}

impl Report {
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
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Period {
    /// Acknowledged in this period.
    pub bytes: u64,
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

    fn percentile(&self, p: f64) -> u64 {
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
    /// The report of every machine.
    #[arg(required = true)]
    reports: Vec<PathBuf>,
}

/// Reads the reports of one run, and prints its figures.
pub fn pool(options: &PoolOptions) -> anyhow::Result<()> {
    let read = |path: &PathBuf| anyhow::Ok(serde_json::from_slice(&std::fs::read(path)?)?);
    let reports = options.reports.iter().map(|path| read(path).with_context(|| format!("reading {}", path.display())));
    let mut reports = reports.collect::<anyhow::Result<Vec<Report>>>()?;
    reports.sort_by_key(|report| report.index);
    let machines = reports[0].machines;
    ensure!(
        reports.iter().map(|report| report.index).eq(0..machines),
        "need one report from each of {machines} machines"
    );
    print(&reports)
}

fn print_ingest(reports: &[Report]) {
    let (mut timeline, mut whole) = (BTreeMap::<u64, Period>::new(), Period::default());
    for (&second, period) in reports.iter().flat_map(|report| &report.timeline) {
        timeline.entry(second).or_default().add(period);
        whole.add(period);
    }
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
    println!(
        "acknowledged at p50 {p50} ms, p99 {p99} ms, max {max} ms; the busiest load machine used {busiest:.2} cores"
    );
}

/// Prints the figures of some machines, and fails if an answer was wrong.
pub fn print(reports: &[Report]) -> anyhow::Result<()> {
    print_ingest(reports);
    let mut phases: BTreeMap<&str, Vec<Sample>> = BTreeMap::new();
    for (phase, samples) in reports.iter().flat_map(|report| &report.samples) {
        phases.entry(phase).or_default().extend_from_slice(samples);
    }
    let of = |prefix: &str| -> Vec<Sample> {
        phases.iter().filter(|(phase, _)| phase.starts_with(prefix)).flat_map(|(_, samples)| samples.clone()).collect()
    };
    let bursts = of("burst");
    figures::print_table(&bursts);
    for (phase, samples) in &phases {
        for (count, kind) in [(false, "top 20"), (true, "counts")] {
            let times: Vec<_> =
                samples.iter().filter(|sample| sample.count == count).map(|one| one.latency_ms).collect();
            if !times.is_empty() {
                println!("{phase}, {kind}: {}", figures::spread(&times));
            }
        }
    }
    if phases.contains_key("flooded") {
        let [answered, refused, other] = [0, 1, 2].map(|i| reports.iter().map(|report| report.flood[i]).sum::<u64>());
        let ratio = latency(&of("flooded"), 0.5) / latency(&of("quiet"), 0.5);
        println!("flood: {answered} answered, {refused} refused, {other} neither; others' median {ratio:.2}x of quiet");
    }
    figures::require_exact(&of(""))?;
    println!("every acknowledged span is accounted for");
    if !bursts.is_empty() {
        let p99 = |count| latency(bursts.iter().filter(|sample| sample.count == count), 0.99);
        println!("p99 with a count {:.0} ms, top 20 {:.0} ms", p99(true), p99(false));
    }
    Ok(())
}
