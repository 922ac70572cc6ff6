//! The failure detector on a link that is full, and on one that drops everything.
//!
//! It shapes the loopback device, so it refuses to run outside a network namespace of its own:
//! `unshare -n target/release/transport shaped`.

use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use tidewrack_mesh::Lane;
use tokio::time::sleep;

use crate::{MB, node};

fn run(line: &str) -> Result<()> {
    let mut words = line.split(' ');
    ensure!(Command::new(words.next().unwrap_or_default()).args(words).status()?.success(), "`{line}` failed");
    Ok(())
}

fn shape(how: &str) -> Result<()> {
    run(&format!("tc qdisc replace dev lo root tbf {how}"))
}

const LINK: &str = "rate 760mbit burst 256k latency 100ms";

pub async fn measure() -> Result<()> {
    let namespace = |pid: u32| std::fs::read_link(format!("/proc/{pid}/ns/net"));
    ensure!(
        namespace(std::process::id())? != namespace(std::os::unix::process::parent_id())?,
        "run under `unshare -n`"
    );
    run("ip link set lo up")?;
    shape(LINK)?;
    let hub = node(false).await?;
    for (senders, len) in [(1, 64 * MB), (8, 20 * MB), (64, MB)] {
        let (began, body) = (Instant::now(), Bytes::from(vec![1; len]));
        let spokes = try_join_all((0..senders).map(|_| node(false))).await?;
        let send = spokes.iter().map(async |spoke| {
            let mut results = Vec::new();
            while began.elapsed() < Duration::from_secs(10) {
                results.push(spoke.call(hub.local(), 1, Lane::Bulk, body.clone()).await);
            }
            results
        });
        let results = join_all(send).await.concat();
        let failed: Vec<_> = results.iter().filter_map(|result| result.as_ref().err()).collect();
        let rate = ((results.len() - failed.len()) * len) as f64 / 1e6 / began.elapsed().as_secs_f64();
        println!(
            "{senders} senders of {len}: {rate:.0} MB/s, {} of {} failed {:?}",
            failed.len(),
            results.len(),
            failed.first()
        );
    }

    let (spoke, mut failed, mut recovered) = (node(false).await?, Vec::new(), Vec::new());
    for round in 0..12 {
        spoke.call(hub.local(), 1, Lane::Call, "x".into()).await?;
        shape("rate 1mbit burst 10 limit 10")?;
        let began = Instant::now();
        ensure!(spoke.call(hub.local(), 1, Lane::Call, "x".into()).await.is_err());
        failed.push(began.elapsed().as_millis());
        sleep(Duration::from_millis(137 * round)).await;
        shape(LINK)?;
        let began = Instant::now();
        while spoke.suspect(hub.local()) {
            sleep(Duration::from_millis(1)).await;
        }
        recovered.push(began.elapsed().as_millis());
    }
    println!("all packets dropped: ms until a call fails {failed:?}, and after that until it recovers {recovered:?}");
    Ok(())
}
