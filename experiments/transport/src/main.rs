//! `cargo run --release` prints the tables of `journal/calls-between-nodes.md` and `journal/span-journal.md`.

mod over_h2;
mod shaped;

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use rustix::process::{Pid, Signal, kill_process};
use rustix::time::{ClockId, clock_gettime};
use tidewrack_mesh::{Addr, Journal, Lane, LocalDisk, NetConfig, Network, TcpNetwork};
use tokio::time::sleep;

const MB: usize = 1 << 20;

fn cpu() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

async fn node(tls: bool) -> Result<Arc<dyn Network>> {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    let listen = listener.local_addr()?;
    let config = NetConfig { listen, advertise: listen.to_string().into(), secret: "experiment".into(), tls };
    let net = TcpNetwork::with_listener(listener, config)?;
    net.serve(1, Arc::new(|body| Box::pin(async move { body.slice(..1) })));
    Ok(net)
}

/// The median of five runs of the CPU, at both ends together, that one call takes.
async fn cpu_per_call(callers: usize, calls: usize, call: impl AsyncFn() -> Result<Bytes>) -> Result<Duration> {
    let mut runs = Vec::new();
    for _ in 0..5 {
        let before = cpu();
        let caller = async |_| {
            for _ in 0..calls {
                call().await?;
            }
            anyhow::Ok(())
        };
        try_join_all((0..callers).map(caller)).await?;
        runs.push((cpu() - before) / (callers * calls) as u32);
    }
    runs.sort();
    Ok(runs[2])
}

async fn compare() -> Result<()> {
    println!("bytes, callers: CPU per call for mesh, mesh with TLS, h2");
    for (len, callers, calls) in [(200, 1, 10_000), (200, 64, 500), (64 << 10, 8, 500), (MB, 8, 50), (20 * MB, 2, 10)] {
        let body = Bytes::from(vec![1; len]);
        let mut costs = Vec::new();
        for tls in [false, true] {
            let (a, b) = (node(tls).await?, node(tls).await?);
            let call = async || Ok(a.call(b.local(), 1, Lane::Bulk, body.clone()).await?);
            costs.push(cpu_per_call(callers, calls, call).await?);
        }
        let client = over_h2::connect().await?;
        costs.push(cpu_per_call(callers, calls, async || over_h2::call(client.clone(), body.clone()).await).await?);
        println!("{len}, {callers}: {costs:.1?}");
    }
    Ok(())
}

/// Freezes and wakes a real process twenty times.
async fn detect() -> Result<()> {
    let mut child = Command::new(std::env::current_exe()?).arg("peer").stdout(Stdio::piped()).spawn()?;
    let mut line = String::new();
    BufReader::new(child.stdout.take().expect("it is piped")).read_line(&mut line)?;
    let (net, peer, pid) = (node(false).await?, Addr::from(line.trim()), Pid::from_child(&child));
    let (mut failed, mut recovered) = (Vec::new(), Vec::new());
    for round in 0..20 {
        net.call(&peer, 1, Lane::Call, "x".into()).await?;
        kill_process(pid, Signal::STOP)?;
        sleep(Duration::from_millis(5 + 7 * round)).await;
        let start = Instant::now();
        ensure!(net.call(&peer, 1, Lane::Call, "x".into()).await.is_err());
        failed.push(start.elapsed().as_millis());
        sleep(Duration::from_millis(37 * round)).await;
        kill_process(pid, Signal::CONT)?;
        let start = Instant::now();
        while net.suspect(&peer) {
            sleep(Duration::from_millis(1)).await;
        }
        recovered.push(start.elapsed().as_millis());
    }
    child.kill()?;
    child.wait()?;
    failed.sort();
    recovered.sort();
    println!("ms until a call to a frozen peer fails: {failed:?}\nms until it is no longer suspect: {recovered:?}");
    Ok(())
}

fn resident_kb() -> Result<u64> {
    Ok(std::fs::read_to_string("/proc/self/statm")?.split(' ').nth(1).unwrap_or_default().parse::<u64>()? * 4)
}

async fn idle() -> Result<()> {
    let (hub, spokes) = (node(false).await?, try_join_all((0..1_000).map(|_| node(false))).await?);
    let memory = resident_kb()?;
    try_join_all(spokes.iter().map(|spoke| spoke.call(hub.local(), 1, Lane::Control, "x".into()))).await?;
    sleep(Duration::from_secs(6)).await;
    let before = cpu();
    sleep(Duration::from_secs(5)).await;
    println!("1,000 idle connections, both ends: {} KB, {:?} of CPU in 5 s", resident_kb()? - memory, cpu() - before);
    Ok(())
}

/// Latencies of 50 KB records from `streams` writers, with or without a writer of 20 MB records beside them.
async fn journal(streams: u128, huge: bool) -> Result<()> {
    let folder = tempfile::tempdir()?;
    let journal = Journal::open(LocalDisk::open(folder.path())?).await?;
    let (start, before) = (Instant::now(), cpu());
    let write = async |stream, len| {
        let (record, mut waits) = (Bytes::from(vec![1; len]), Vec::new());
        while start.elapsed() < Duration::from_secs(2) && journal.bytes() < 1 << 30 {
            let sent = Instant::now();
            journal.append(stream, waits.len() as u32, record.clone()).await?;
            waits.push(sent.elapsed());
        }
        anyhow::Ok(waits)
    };
    let sizes = (0..streams).map(|stream| (stream, 50_000)).chain(huge.then_some((streams, 20 * MB)));
    let all = try_join_all(sizes.map(|(stream, len)| write(stream, len))).await?;
    let mut small = all[..streams as usize].concat();
    small.sort();
    let (mb, p50, p99) = (journal.bytes() as f64 / 1e6, small[small.len() / 2], small[small.len() * 99 / 100]);
    let (rate, cost) = (mb / start.elapsed().as_secs_f64(), (cpu() - before).div_f64(mb));
    println!(
        "journal, {streams} streams, huge {huge}: p50 {p50:.1?}, p99 {p99:.1?}, {rate:.0} MB/s, {cost:.2?} CPU/MB"
    );
    Ok(())
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    if std::env::args().any(|arg| arg == "shaped") {
        return shaped::measure().await;
    }
    if std::env::args().any(|arg| arg == "peer") {
        let net = node(false).await?;
        println!("{}", net.local());
        return std::future::pending().await;
    }
    idle().await?;
    compare().await?;
    detect().await?;
    for (streams, huge) in [(1, false), (64, false), (4, true)] {
        journal(streams, huge).await?;
    }
    Ok(())
}
