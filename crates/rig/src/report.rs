//! What bursts cost. The figures are means, since a few dear searches are most of a burst's cost.

use std::collections::BTreeSet;
use std::time::Instant;

use anyhow::Context;
use futures::future::join_all;
use tidewrack_harness::client::{Metrics, Stats};
use tidewrack_harness::cluster::{Cluster, StoreStats, process};
use tidewrack_harness::figures::{Sample, latency, mb};
use tidewrack_harness::slowest;

/// The counters of a cluster and its store at one instant.
pub struct Reading {
    at: Instant,
    store: StoreStats,
    cpu: f64,
    own_cpu: f64,
    nodes: Vec<Metrics>,
}

impl Reading {
    pub async fn take(cluster: &Cluster) -> anyhow::Result<Reading> {
        let nodes = join_all((0..cluster.nodes().len()).map(|node| cluster.client.metrics_at(node))).await;
        let nodes = nodes.into_iter().collect::<Option<_>>().context("a node does not give its metrics")?;
        let own_cpu = process::cpu_seconds(std::process::id()).unwrap_or(0.0);
        Ok(Reading {
            own_cpu,
            store: cluster.store_stats().await?,
            cpu: cluster.cpu_seconds(),
            nodes,
            at: Instant::now(),
        })
    }

    /// The sum over the nodes of the series whose label has this value.
    fn sum(&self, name: &str, value: &str) -> f64 {
        let (zero, end) = (Metrics::parse("", self.at), format!("=\"{value}\""));
        let series = self.nodes.iter().flat_map(|node| node.growth(name, &zero).unwrap_or_default());
        series.filter(|(labels, _)| labels.ends_with(&end)).map(|(_, number)| number).sum()
    }

    fn cpu_without_upkeep(&self) -> f64 {
        self.cpu - self.sum("pool_cpu_seconds_total", "upkeep")
    }
}

/// What a cluster spent in a burst.
pub struct Spent {
    /// Without seals and merges, and without what the nodes were using before.
    cpu: f64,
    /// That of this process, which is the store and the load.
    own_cpu: f64,
    gets: u64,
    bytes_read: u64,
    /// Those that were found in memory, on disk and in the store.
    pages: [f64; 3],
}

impl Spent {
    /// From `quiet` until `before` there were no searches.
    pub fn between(quiet: Option<&Reading>, before: &Reading, after: &Reading) -> Spent {
        let cpu = |from: &Reading, to: &Reading| to.cpu_without_upkeep() - from.cpu_without_upkeep();
        let usual =
            |quiet: &Reading| cpu(quiet, before) * (after.at - before.at).div_duration_f64(before.at - quiet.at);
        let pages = |source| after.sum("pages_read_total", source) - before.sum("pages_read_total", source);
        Spent {
            cpu: cpu(before, after) - quiet.map_or(0.0, usual),
            own_cpu: after.own_cpu - before.own_cpu,
            gets: after.store.get - before.store.get,
            bytes_read: after.store.bytes_read - before.store.bytes_read,
            pages: ["memory", "disk", "store"].map(pages),
        }
    }
}

/// Prints the nodes' caches and their peak memory.
pub async fn print_nodes(cluster: &Cluster, addressed: u64) -> anyhow::Result<()> {
    let reading = Reading::take(cluster).await?;
    let [memory, disk] = ["memory", "disk"].map(|cache| {
        let [used, limit] = ["cache_bytes", "cache_limit_bytes"].map(|name| reading.sum(name, cache));
        format!("{:.1} of {:.1} GB ({:.3}% of the input)", used / 1e9, limit / 1e9, 100.0 * limit / addressed as f64)
    });
    println!("caches: memory {memory}, disk {disk}; peak memory of a node {} MiB", cluster.peak_memory() >> 20);
    Ok(())
}

fn print_row(name: &str, samples: &[&Sample]) {
    let answered = Vec::from_iter(samples.iter().filter(|sample| sample.failed.is_none()).map(|sample| sample.stats));
    let mean = |of: fn(&Stats) -> f64| answered.iter().map(of).sum::<f64>() / answered.len() as f64;
    let [p50, p99] = [0.5, 0.99].map(|p| latency(samples.iter().copied(), p));
    println!(
        "{name:<22}{:>5}{p50:>7.0}{p99:>7.0} |{:>9.1}{:>9.0}{:>9.2}{:>9.1}{:>7.1}{:>7.1}{:>7.0}",
        samples.len(),
        mean(|stats| stats.store_requests.saturating_sub(stats.store_copies) as f64),
        mean(|stats| stats.store_bytes as f64 / 1e3),
        mean(|stats| stats.cpu_ms),
        mean(|stats| stats.segments_read as f64),
        mean(|stats| stats.read_rounds as f64),
        mean(|stats| stats.calls.into()),
        mean(|stats| stats.queued_ms),
    );
}

/// Prints each kind's latency and what its answered searches report, and then what the cluster spent on a burst.
pub fn print(title: &str, samples: &[Sample], bursts: &[Spent]) {
    if samples.is_empty() {
        return;
    }
    println!("{:<22}    n    p50    p99 | requests       KB   cpu ms segments rounds  calls queued", title);
    for (count, suffix) in [(false, ""), (true, " + count")] {
        let group = Vec::from_iter(samples.iter().filter(|sample| sample.count == count));
        for label in BTreeSet::from_iter(group.iter().map(|sample| &sample.label)) {
            let row = Vec::from_iter(group.iter().copied().filter(|sample| sample.label == *label));
            print_row(&format!("{label}{suffix}"), &row);
        }
        if !group.is_empty() {
            print_row(&format!("all{suffix}"), &group);
        }
    }
    slowest::print([("", &samples.to_vec())].into_iter());
    if bursts.is_empty() {
        return;
    }
    let mean = |of: fn(&Spent) -> f64| bursts.iter().map(of).sum::<f64>() / bursts.len() as f64;
    let pages = mean(|spent| spent.pages.iter().sum());
    println!(
        "each burst: {:.0} store reads with copies, {:.0} MB, {:.2} CPU-seconds ({:.1} in the rig); {:.0}% of pages \
         from memory, {:.0}% from disk",
        mean(|spent| spent.gets as f64),
        mean(|spent| mb(spent.bytes_read)),
        mean(|spent| spent.cpu),
        mean(|spent| spent.own_cpu),
        100.0 * mean(|spent| spent.pages[0]) / pages,
        100.0 * mean(|spent| spent.pages[1]) / pages,
    );
}
