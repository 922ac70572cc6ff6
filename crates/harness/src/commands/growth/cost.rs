//! What searches cost, as seen from outside the nodes.

use std::ops::{Add, Mul};
use std::time::{Duration, Instant};

use tokio::time::sleep;

use crate::cluster::Cluster;
use crate::volley::Shot;

/// What some searches cost.
#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub struct Cost {
    /// Reads that reached the store, with their retries and any prefetching.
    pub requests: f64,
    /// What it sent for them.
    pub bytes: f64,
    /// The CPU-seconds of the nodes' processes, beyond what they use when idle.
    pub cpu: f64,
    /// The CPU-seconds that the replies report, which leave out sockets and caches.
    pub reported_cpu: f64,
}

impl Cost {
    /// Combines each figure with its like.
    pub fn zip(self, other: Cost, combine: impl Fn(f64, f64) -> f64) -> Cost {
        Cost {
            requests: combine(self.requests, other.requests),
            bytes: combine(self.bytes, other.bytes),
            cpu: combine(self.cpu, other.cpu),
            reported_cpu: combine(self.reported_cpu, other.reported_cpu),
        }
    }
}

impl Add for Cost {
    type Output = Cost;

    fn add(self, other: Cost) -> Cost {
        self.zip(other, f64::add)
    }
}

impl Mul<f64> for Cost {
    type Output = Cost;

    fn mul(self, factor: f64) -> Cost {
        self.zip(self, |figure, _| figure * factor)
    }
}

impl std::iter::Sum for Cost {
    fn sum<I: Iterator<Item = Cost>>(costs: I) -> Cost {
        costs.fold(Cost::default(), Cost::add)
    }
}

/// Reads the store's counters and the nodes' CPU time.
pub struct Meter<'a> {
    cluster: &'a Cluster,
    /// The cores that the nodes use with nothing to do.
    idle: f64,
    last: (Instant, Cost),
}

impl<'a> Meter<'a> {
    /// Watches the cluster for a while, which must be left alone meanwhile.
    pub async fn start(cluster: &'a Cluster) -> anyhow::Result<Meter<'a>> {
        let before = read(cluster).await?;
        sleep(Duration::from_secs(3)).await;
        let last = read(cluster).await?;
        Ok(Meter { cluster, idle: (last.1.cpu - before.1.cpu) / (last.0 - before.0).as_secs_f64(), last })
    }

    /// The cost of the searches, which are all that the cluster has been asked since the last reading.
    pub async fn since_last(&mut self, shots: &[Shot]) -> anyhow::Result<Cost> {
        let before = std::mem::replace(&mut self.last, read(self.cluster).await?);
        let spent = self.last.1.zip(before.1, |now, then| now - then);
        Ok(Cost {
            cpu: spent.cpu - self.idle * (self.last.0 - before.0).as_secs_f64(),
            reported_cpu: shots.iter().map(|shot| shot.sample().stats.cpu_ms / 1e3).sum(),
            ..spent
        })
    }
}

async fn read(cluster: &Cluster) -> anyhow::Result<(Instant, Cost)> {
    let (store, cpu) = (cluster.store_stats().await?, cluster.cpu_seconds());
    Ok((Instant::now(), Cost { requests: store.get as f64, bytes: store.bytes_read as f64, cpu, reported_cpu: 0.0 }))
}
