//! Watching the nodes' memory.

use std::time::Duration;

use tokio::time::sleep;

use crate::client::Call;
use crate::cluster::{Cluster, process};

fn resident(cluster: &Cluster, node: usize) -> u64 {
    cluster.nodes()[node].pid.and_then(|pid| process::memory(pid, "VmRSS")).unwrap_or(0)
}

/// Runs the future, and returns the most resident memory that a node was seen to have meanwhile.
pub async fn peak_during<T>(cluster: &Cluster, future: impl Future<Output = T>) -> (T, u64) {
    let (mut future, mut peak, peak_before) = (std::pin::pin!(future), 0, cluster.peak_memory());
    loop {
        peak = (0..cluster.nodes().len()).map(|node| resident(cluster, node)).fold(peak, u64::max);
        tokio::select! {
            // The kernel's own record is exact, but tells only of a peak above all earlier ones.
            value = &mut future => return (value, Some(cluster.peak_memory()).filter(|all| *all > peak_before).unwrap_or(peak)),
            () = sleep(Duration::from_millis(20)) => {}
        }
    }
}

/// Runs the future, and returns the resident memory that a node had meanwhile on average.
pub async fn mean_during<T>(cluster: &Cluster, future: impl Future<Output = T>) -> (T, u64) {
    let (mut future, mut samples) = (std::pin::pin!(future), Vec::new());
    loop {
        samples.extend((0..cluster.nodes().len()).map(|node| resident(cluster, node)));
        tokio::select! {
            value = &mut future => return (value, samples.iter().sum::<u64>() / samples.len() as u64),
            () = sleep(Duration::from_millis(100)) => {}
        }
    }
}

/// Each node's resident memory after a rest, and what is left without the cache and the unsealed spans, which are
/// meant to fill their shares.
pub async fn resting_memory(cluster: &Cluster) -> anyhow::Result<String> {
    // A node's allocator keeps freed memory for 10 s.
    sleep(Duration::from_secs(12)).await;
    let mut nodes = Vec::new();
    for node in 0..cluster.nodes().len() {
        let metrics = cluster.client.call_at(node, &Call::get("/metrics", "")).await?;
        let value = |line: &str| {
            let (name, value) = line.split_once(' ')?;
            ["tidewrack_cache_bytes{cache=\"memory\"}", "tidewrack_tail_bytes"]
                .contains(&name)
                .then(|| value.parse::<f64>().ok())?
        };
        let (all, filled) =
            (resident(cluster, node), String::from_utf8_lossy(&metrics).lines().filter_map(value).sum::<f64>());
        nodes.push(format!("{} MiB ({} without cache and tails)", all >> 20, all.saturating_sub(filled as u64) >> 20));
    }
    Ok(nodes.join(", "))
}
