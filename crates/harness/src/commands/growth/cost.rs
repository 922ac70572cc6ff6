//! What searches cost, as seen from outside the nodes.

use std::ops::{Add, Mul};
use std::time::{Duration, Instant};

use anyhow::Context;
use futures::future::try_join_all;
use tokio::time::sleep;

use crate::client::{Call, Client, Stats, Team};
use crate::cluster::Cluster;
use crate::queries::Ask;
use crate::volley::{self, Shot};

/// The nodes are left alone for this long between rows, which shows what they use without searches.
const GAP: Duration = Duration::from_millis(300);
/// What the nodes' `/metrics` call the CPU time of seals and merges.
const UPKEEP: &str = "tidewrack_pool_cpu_seconds_total{class=\"upkeep\"} ";

/// What some searches cost.
#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub struct Cost {
    /// Reads of the store, without their second copies.
    pub requests: f64,
    /// What it sent.
    pub bytes: f64,
    /// The CPU-seconds of the nodes' processes, beyond what they use without searches.
    pub cpu: f64,
    /// The CPU-seconds that the replies report, which leave out sockets and caches.
    pub reported_cpu: f64,
}

impl Cost {
    /// The mean that some replies report, with that standing for all the CPU.
    pub fn reported(stats: impl ExactSizeIterator<Item = Stats>) -> Cost {
        let of = |stats: Stats| Cost {
            requests: stats.store_requests.saturating_sub(stats.store_copies) as f64,
            bytes: stats.store_bytes as f64,
            cpu: stats.cpu_ms / 1e3,
            reported_cpu: stats.cpu_ms / 1e3,
        };
        let searches = stats.len() as f64;
        stats.map(of).sum::<Cost>() * (1.0 / searches)
    }

    /// Its figures in their order.
    pub fn figures(self) -> [f64; 4] {
        [self.requests, self.bytes, self.cpu, self.reported_cpu]
    }

    /// The cost with these figures.
    pub fn from_figures([requests, bytes, cpu, reported_cpu]: [f64; 4]) -> Cost {
        Cost { requests, bytes, cpu, reported_cpu }
    }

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

/// The nodes' CPU-seconds so far, without those of seals and merges, which come and go as they please.
async fn read(cluster: &Cluster) -> anyhow::Result<(Instant, f64)> {
    let upkeep = |node| async move {
        let metrics = cluster.client.call_at(node, &Call::get("/metrics", cluster.admin_token())).await?;
        let metrics = String::from_utf8_lossy(&metrics);
        let seconds = metrics.lines().find_map(|line| line.strip_prefix(UPKEEP)?.parse::<f64>().ok());
        seconds.with_context(|| format!("a node's /metrics lack {UPKEEP}"))
    };
    let upkeep: f64 = try_join_all((0..cluster.nodes().len()).map(upkeep)).await?.into_iter().sum();
    Ok((Instant::now(), cluster.cpu_seconds() - upkeep))
}

/// Makes the searches while nothing else is sent, with those of only one row in flight at a time, `turn` of them in a
/// turn. Returns each row's mean cost, and its shots.
pub async fn take_turns(
    cluster: &Cluster,
    team: &Team,
    rows: &[Vec<Ask>],
    turn: usize,
) -> anyhow::Result<(Vec<Cost>, Vec<Shot>)> {
    // Few enough that no search is refused, which would cost it twice.
    let width = 2 * cluster.nodes().len() + 7;
    let (client, teams): (&Client, _) = (&cluster.client, std::slice::from_ref(team));
    let rest = || async {
        let before = read(cluster).await?;
        sleep(GAP).await;
        let after = read(cluster).await?;
        anyhow::Ok((before, (after.1 - before.1) / (after.0 - before.0).as_secs_f64(), after))
    };
    let (mut cpu, mut shots) = (vec![0.0; rows.len()], vec![Vec::new(); rows.len()]);
    let (_, mut cores_before, mut start) = rest().await?;
    for number in 0..rows.iter().map(|asks| asks.len().div_ceil(turn)).max().unwrap_or(0) {
        for (row, asks) in rows.iter().enumerate() {
            let Some(next) = asks.chunks(turn).nth(number) else { continue };
            shots[row].extend(volley::closed_loop(client, teams, next, width).await);
            let (end, cores_after, next_start) = rest().await?;
            cpu[row] += end.1 - start.1 - (cores_before + cores_after) / 2.0 * (end.0 - start.0).as_secs_f64();
            (cores_before, start) = (cores_after, next_start);
        }
    }
    let cost = |(shots, cpu): (&Vec<Shot>, f64)| Cost {
        cpu: cpu / shots.len() as f64,
        ..Cost::reported(shots.iter().map(|shot| shot.sample().stats))
    };
    Ok((shots.iter().zip(cpu).map(cost).collect(), shots.concat()))
}
