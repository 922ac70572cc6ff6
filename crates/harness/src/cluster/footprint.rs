//! What local nodes use of the things that must not grow with their number: CPU, sockets, messages and reads of the store.

use std::collections::HashMap;
use std::fs;
use std::ops::Range;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use futures::future::join_all;
use tokio::time::{sleep, sleep_until};

use crate::cluster::Cluster;
use crate::figures::percentile;

/// A scrape costs an idle node seconds' worth of its CPU, so that is measured at this distance from any.
const MARGIN: Duration = Duration::from_secs(1);

/// A label, and a figure for each node.
type Row = (&'static str, Vec<f64>);

/// The local and the remote port of each of this machine's sockets, by its name among a process's files.
fn ports() -> anyhow::Result<HashMap<PathBuf, (u16, u16)>> {
    let port = |address: &str| u16::from_str_radix(address.rsplit(':').next()?, 16).ok();
    let socket = |line: &str| {
        let [_, local, remote, _, _, _, _, _, _, inode, ..] = Vec::from_iter(line.split_whitespace())[..] else {
            return None;
        };
        Some((format!("socket:[{inode}]").into(), (port(local)?, port(remote)?)))
    };
    Ok(fs::read_to_string("/proc/net/tcp")?.lines().filter_map(socket).collect())
}

/// The nodes' sockets, by who is at the other end.
async fn sockets(cluster: &Cluster) -> anyhow::Result<[Row; 3]> {
    let port = |url: &str| url.parse::<hyper::Uri>().ok()?.port_u16();
    let store = cluster.description.store.as_ref().and_then(|store| port(&store.url));
    let nodes = Vec::from_iter(cluster.nodes().iter().filter_map(|node| node.pid.zip(port(&node.url))));
    let count = move || {
        let (ports, labels) = (ports()?, ["sockets with peers", "with the store", "with clients"]);
        let mut rows = labels.map(|label| (label, vec![0.0; nodes.len()]));
        for (node, (pid, own)) in nodes.into_iter().enumerate() {
            let files = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
            for &(local, remote) in files.filter_map(|file| ports.get(&fs::read_link(file.path()).ok()?)) {
                rows[if local == own { 2 } else { usize::from(Some(remote) == store) }].1[node] += 1.0;
            }
        }
        Ok(rows)
    };
    tokio::task::spawn_blocking(count).await?
}

fn print_rows(title: &str, rows: &[Row]) {
    println!("{title:<24}{:>12}{:>10}{:>10}{:>10}", "all nodes", "median", "p99", "most");
    for (label, nodes) in rows.iter().filter(|(_, nodes)| !nodes.is_empty()) {
        let spread = [0.5, 0.99, 1.0].map(|p| format!("{:>10.2}", percentile(nodes.iter().copied(), p)));
        println!("  {label:<22}{:>12.1}{}", nodes.iter().sum::<f64>(), spread.concat());
    }
}

fn is_local(cluster: &Cluster) -> bool {
    cluster.nodes().iter().any(|node| node.pid.is_some())
}

/// Prints a table of the sockets that the nodes have now, if they are local.
pub async fn print_sockets(cluster: &Cluster, title: &str) -> anyhow::Result<()> {
    if is_local(cluster) {
        print_rows(title, &sockets(cluster).await?);
    }
    Ok(())
}

/// Measures the nodes during a window, and prints a table. It does nothing if they are not local, or the window is too short.
pub async fn print(cluster: &Cluster, title: &str, window: Range<Instant>) -> anyhow::Result<()> {
    if !is_local(cluster) || window.end < window.start + 4 * MARGIN {
        return Ok(());
    }
    let scrape = || join_all((0..cluster.nodes().len()).map(|node| cluster.client.metrics_at(node)));
    sleep_until(window.start.into()).await;
    let first = scrape().await;
    sleep(MARGIN).await;
    let (reads, cpu, began) = (cluster.store_stats().await?.get, cluster.cpu_of_nodes(), Instant::now());
    sleep_until((window.end - MARGIN).into()).await;
    let (spent, seconds) = (cluster.cpu_of_nodes(), began.elapsed().as_secs_f64());
    let reads = (cluster.store_stats().await?.get - reads) as f64 / seconds;
    let last = scrape().await;
    let rates = |counter| {
        let both = first.iter().zip(&last).filter_map(|(first, last)| first.as_ref().zip(last.as_ref()));
        Vec::from_iter(both.filter_map(|(first, last)| {
            Some(last.growth(counter, first)?.values().sum::<f64>() / (last.at - first.at).as_secs_f64())
        }))
    };
    let rows = [
        ("% of a core", Vec::from_iter(spent.iter().zip(cpu).map(|(now, before)| 100.0 * (now - before) / seconds))),
        ("messages a second", rates("peer_messages_total")),
        ("dials a second", rates("peer_dials_total")),
    ];
    print_rows(title, &[rows, sockets(cluster).await?].concat());
    println!("  {:<22}{reads:>12.1}", "store reads a second");
    Ok(())
}
