//! Percentiles, and the tables that the commands print.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::client::Stats;
use crate::feed::Sent;

/// The smallest value that at least the share `p` of the values don't exceed, or NaN if there are none.
pub fn percentile(values: impl IntoIterator<Item = f64>, p: f64) -> f64 {
    let mut values: Vec<f64> = values.into_iter().collect();
    values.sort_by(f64::total_cmp);
    values.get(((values.len() as f64 * p).ceil() as usize).saturating_sub(1)).copied().unwrap_or(f64::NAN)
}

/// A duration in milliseconds.
pub fn ms(duration: Duration) -> f64 {
    duration.as_secs_f64() * 1e3
}

/// Bytes in decimal megabytes.
pub fn mb(bytes: u64) -> f64 {
    bytes as f64 / 1e6
}

/// The median, 99th percentile and maximum of some times in milliseconds, as text.
pub fn spread(times: &[f64]) -> String {
    let [p50, p99, max] = [0.5, 0.99, 1.0].map(|p| percentile(times.iter().copied(), p));
    format!("p50 {p50:.0} ms, p99 {p99:.0} ms, max {max:.0} ms of {}", times.len())
}

/// For each acknowledged request, the milliseconds since it was due.
pub fn acknowledgments<'a>(requests: impl IntoIterator<Item = &'a Sent>) -> Vec<f64> {
    requests.into_iter().filter_map(|sent| Some(ms(sent.acknowledged? - sent.due))).collect()
}

/// Fails if one of those is five seconds or more.
pub fn require_ingest_rate(acknowledgments: &[f64]) -> anyhow::Result<()> {
    let behind = acknowledgments.iter().copied().fold(0.0, f64::max);
    anyhow::ensure!(behind < 5000.0, "ingest did not keep its rate: it fell {behind:.0} ms behind");
    Ok(())
}

/// What is kept of one search.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Sample {
    /// Its row in a table.
    pub label: String,
    /// Whether it asked for a count.
    pub count: bool,
    /// The index of its team.
    pub team: usize,
    /// From its scheduled send to its answer.
    pub latency_ms: f64,
    /// How much of that was the harness being late.
    pub late_ms: f64,
    /// Requests sent.
    pub attempts: u32,
    /// Those that were refused.
    pub refusals: u32,
    /// The first of those, and the search.
    pub first_refusal: Option<String>,
    /// The cost of the attempt that was answered, with what that took over from earlier ones.
    pub stats: Stats,
    /// How many spans match, if the oracle has checked it.
    pub matches: Option<u64>,
    /// Why it got no answer.
    pub failed: Option<String>,
    /// What is wrong with its answer.
    pub wrong: Option<String>,
}

/// A percentile of the samples' latencies.
pub fn latency<'a>(samples: impl IntoIterator<Item = &'a Sample>, p: f64) -> f64 {
    percentile(samples.into_iter().map(|sample| sample.latency_ms), p)
}

fn print_row(name: &str, samples: &[&Sample]) {
    let median = |of: fn(&Sample) -> Option<f64>| percentile(samples.iter().filter_map(|sample| of(sample)), 0.5);
    let [p50, p99, max] = [0.5, 0.99, 1.0].map(|p| latency(samples.iter().copied(), p));
    println!(
        "{name:<26}{:>6}{p50:>7.0}{p99:>7.0}{max:>7.0} |{:>9.0}{:>7.0}{:>9.0}{:>7.0}{:>8.0}{:>8.1}{:>9.0}",
        samples.len(),
        median(|sample| Some(sample.stats.store_requests as f64)),
        median(|sample| Some(sample.stats.read_rounds as f64)),
        median(|sample| Some(sample.stats.segments_read as f64)),
        median(|sample| Some(sample.stats.store_bytes as f64 / 1e3)),
        median(|sample| Some(sample.stats.queued_ms)),
        median(|sample| Some(sample.stats.cpu_ms)),
        median(|sample| Some(sample.matches? as f64)),
    );
}

/// Prints latency and median cost by label, apart for searches with and without a count.
pub fn print_table(samples: &[Sample]) {
    println!(
        "{:<26}     n    p50    p99    max | requests rounds segments     KB  queued  cpu ms  matches",
        "ms | medians"
    );
    let mut labels: Vec<&str> = samples.iter().map(|sample| sample.label.as_str()).collect();
    labels.sort_unstable();
    labels.dedup();
    for (count, suffix, all) in [(false, "", "all without a count"), (true, " + count", "all with a count")] {
        let group: Vec<&Sample> = samples.iter().filter(|sample| sample.count == count).collect();
        for label in &labels {
            let row: Vec<&Sample> = group.iter().copied().filter(|sample| sample.label == *label).collect();
            if !row.is_empty() {
                print_row(&format!("{label}{suffix}"), &row);
            }
        }
        if !group.is_empty() {
            print_row(all, &group);
        }
    }
}

fn printable(text: &str) -> String {
    text.chars().take(3000).collect::<String>().replace(char::is_control, " ")
}

/// Prints how the searches went, and fails if an answer was wrong or missing.
pub fn require_exact(samples: &[Sample]) -> anyhow::Result<()> {
    let wrong: Vec<&String> = samples.iter().filter_map(|sample| sample.wrong.as_ref()).collect();
    let failed: Vec<&String> = samples.iter().filter_map(|sample| sample.failed.as_ref()).collect();
    println!(
        "{} searches: {} checked, {} wrong, {} failed, {} refusals, {} sent more than once; at most {:.0} ms late",
        samples.len(),
        samples.iter().filter(|sample| sample.matches.is_some()).count(),
        wrong.len(),
        failed.len(),
        samples.iter().map(|sample| sample.refusals).sum::<u32>(),
        samples.iter().filter(|sample| sample.attempts > 1).count(),
        percentile(samples.iter().map(|sample| sample.late_ms), 1.0),
    );
    // One example of each cause: a search that succeeds at the second try can hide a fault.
    let mut causes: BTreeMap<&str, (usize, &str)> = BTreeMap::new();
    for refusal in samples.iter().filter_map(|sample| sample.first_refusal.as_deref()) {
        let cause = refusal.split("\"message\":\"").nth(1).and_then(|rest| rest.split('"').next());
        causes.entry(cause.unwrap_or("")).or_insert((0, refusal)).0 += 1;
    }
    for (searches, example) in causes.values().take(8) {
        println!("{searches} were first refused like this: {}", printable(example));
    }
    for (what, cases) in [("WRONG", &wrong), ("FAILED", &failed)] {
        for case in cases.iter().take(8) {
            println!("{what} {}", printable(case));
        }
    }
    anyhow::ensure!(wrong.is_empty() && failed.is_empty(), "{} wrong answers, {} failures", wrong.len(), failed.len());
    Ok(())
}

#[test]
fn percentiles_take_the_nearest_rank() {
    let values = || (1..=200).rev().map(f64::from);
    assert_eq!([0.0, 0.5, 0.99, 1.0].map(|p| percentile(values(), p)), [1.0, 100.0, 198.0, 200.0]);
    assert!(percentile([], 0.5).is_nan());
}
