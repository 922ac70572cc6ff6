//! What the nodes spend, where they are processes on this machine.
//!
//! One machine can't show a large cluster's rates. It can show whether a unit of work costs more as nodes are added, and
//! whether the work falls on a few of them.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use tokio::time::{sleep, sleep_until};

use super::BURST_WINDOW;
use crate::cluster::Cluster;
use crate::figures::{Sample, mb, percentile};

/// A burst's searches are taken to be over this many seconds after the last was sent.
const AFTERMATH: u64 = 2;

/// Each node's CPU-seconds, at every second of a run.
pub struct Readings(Vec<Vec<f64>>);

fn spread(cores: &[f64]) -> String {
    let mean = cores.iter().sum::<f64>() / cores.len() as f64;
    format!("the busiest node did {:.1} times the mean", percentile(cores.iter().copied(), 1.0) / mean)
}

impl Readings {
    pub async fn take(cluster: &Cluster, start: Instant, seconds: u64) -> Readings {
        let mut readings = Vec::new();
        for second in 0..=seconds {
            sleep_until((start + Duration::from_secs(second)).into()).await;
            readings.push(cluster.cpu_of_nodes());
        }
        Readings(readings)
    }

    /// The cores that each node kept busy over some seconds.
    fn cores(&self, seconds: &BTreeSet<usize>) -> Vec<f64> {
        let spent = |node: usize| seconds.iter().map(|&at| self.0[at + 1][node] - self.0[at][node]).sum::<f64>();
        (0..self.0[0].len()).map(|node| spent(node) / seconds.len() as f64).collect()
    }

    /// Prints the cost of ingest at `rate` bytes a second, and what the bursts' searches added to the seconds before them.
    pub fn print(&self, rate: f64, burst_at: &[u64], searches: &[&Sample]) {
        let (seconds, lasts) = (self.0.len() - 1, (BURST_WINDOW.as_secs() + AFTERMATH) as usize);
        let within = |of: &dyn Fn(usize) -> std::ops::Range<usize>| -> BTreeSet<usize> {
            burst_at.iter().flat_map(|&at| of(at as usize)).filter(|&at| at < seconds).collect()
        };
        let bursts = within(&|at| at..at + lasts);
        let before = &within(&|at| at.saturating_sub(lasts)..at) - &bursts;
        let ingest = self.cores(&(&(0..seconds).collect() - &bursts));
        let cores: f64 = ingest.iter().sum();
        if cores > 0.0 {
            println!("ingest: {:.1} CPU-ms a MB; {}", 1e3 * cores / mb(rate as u64), spread(&ingest));
        }
        if cores > 0.0 && !before.is_empty() && !searches.is_empty() {
            let (during, count) = (self.cores(&bursts), searches.len() as f64);
            let added: Vec<f64> =
                during.iter().zip(self.cores(&before)).map(|(during, before)| during - before).collect();
            let mean = |of: fn(&Sample) -> f64| searches.iter().map(|sample| of(sample)).sum::<f64>() / count;
            println!(
                "a search: {:.1} CPU-ms, {:.1} of them on the pools; {:.1} store reads of {:.0} KB; {}",
                1e3 * added.iter().sum::<f64>() * bursts.len() as f64 / count,
                mean(|sample| sample.stats.cpu_ms),
                mean(|sample| sample.stats.store_requests as f64),
                mean(|sample| sample.stats.store_bytes as f64 / 1e3),
                spread(&added),
            );
        }
    }
}

/// Leaves the cluster alone for so long, then measures it for as long again and prints what its nodes use.
pub async fn idle(cluster: &Cluster, seconds: u64) {
    sleep(Duration::from_secs(seconds)).await;
    let cores = Readings::take(cluster, Instant::now(), seconds).await.cores(&(0..seconds as usize).collect());
    let [median, p99, most] = [0.5, 0.99, 1.0].map(|p| 100.0 * percentile(cores.iter().copied(), p));
    let over = cores.iter().filter(|&&cores| cores > 0.02).count();
    println!("idle, % of a core: median {median:.2}, p99 {p99:.2}, the busiest {most:.2}; {over} nodes are over 2");
}
