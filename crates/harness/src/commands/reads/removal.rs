//! Deletion and retention, until searches no longer find the spans and the bucket no longer has them.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use hyper::Method;
use serde_json::Value;
use tokio::time::sleep;

use super::interfaces::{User, Via};
use crate::bench::Bench;
use crate::client::{Call, Search, TeamStatus};
use crate::figures::{mb, ms};
use crate::rng::Rng;

const POLL: Duration = Duration::from_millis(100);
/// Longer than a cluster keeps an object that it has replaced.
const QUIET: Duration = Duration::from_secs(30);
const PATIENCE: Duration = Duration::from_secs(600);

/// The sizes of the bucket's segments and directories, by name.
type Objects = BTreeMap<OsString, u64>;

/// Deletes one trace of the largest team, and then lets all its other spans expire.
pub async fn run(bench: &mut Bench) -> anyhow::Result<()> {
    bench.spoil()?;
    let (client, team) = (&bench.cluster.client, &bench.teams[0]);
    let trace = bench.spans[0].any_trace(&mut Rng::new(&[bench.run, 8]))?;
    let (before, _) = until_quiet(bench, &Objects::new()).await?;
    let (spans, started) = (count(bench).await?, Instant::now());
    let path = format!("/v1/traces/{}", hex::encode(&trace[0].span.trace_id));
    client.json::<Value>(&Call::new(Method::DELETE, path, &team.api_key)).await?;
    let hidden = ms(started.elapsed());
    ensure!(count(bench).await? == spans - trace.len() as u64, "a deleted trace is still counted");
    let counted = ms(started.elapsed());
    User { cluster: &bench.cluster, team, via: Via::Http }.fields().await?;
    let listed = ms(started.elapsed());
    println!(
        "just after a deletion: a count in {:.0} ms, the list of fields in {:.0} ms",
        counted - hidden,
        listed - counted
    );
    let (after, gone) = until_quiet(bench, &before).await?;
    let gone = gone.context("no object left the bucket with the deleted trace")? - started;
    let rewritten = mb(before.iter().filter(|(name, _)| !after.contains_key(*name)).map(|(_, size)| size).sum());
    println!(
        "a deleted trace: hidden in {hidden:.0} ms, out of the bucket in {gone:.1?}, by rewriting {rewritten:.1} MB"
    );

    let (stored, started) = (status(bench).await?.stored_bytes, Instant::now());
    bench.cluster.set_retention(team, Duration::from_secs(1)).await?;
    while count(bench).await? > 0 {
        ensure!(started.elapsed() < PATIENCE, "expired spans are still counted");
        sleep(POLL).await;
    }
    let hidden = ms(started.elapsed());
    let (left, gone) = until_quiet(bench, &after).await?;
    let freed = after.values().sum::<u64>().saturating_sub(left.values().sum());
    ensure!(freed >= stored, "only {freed} of the team's {stored} bytes left the bucket");
    let gone = gone.context("the team had nothing in the bucket")? - started;
    println!("{:.0} MB that expire: hidden in {hidden:.0} ms, out of the bucket in {gone:.1?}", mb(stored));
    Ok(())
}

async fn count(bench: &Bench) -> anyhow::Result<u64> {
    bench.cluster.client.search(&bench.teams[0], &Search::count("")).await.result?.total.context("there is no total")
}

async fn status(bench: &Bench) -> anyhow::Result<TeamStatus> {
    bench.cluster.status().await?.teams.remove(&bench.teams[0].name).context("the team is not listed")
}

/// Waits until no deletion is pending and the bucket has stopped changing. Returns what it holds then, and when the
/// last of the `watched` objects that are gone went.
async fn until_quiet(bench: &Bench, watched: &Objects) -> anyhow::Result<(Objects, Option<Instant>)> {
    let (started, mut changed, mut held, mut gone) = (Instant::now(), Instant::now(), watched.clone(), None);
    while changed.elapsed() < QUIET {
        ensure!(started.elapsed() < PATIENCE, "the bucket keeps changing, or a deletion stays pending");
        sleep(POLL).await;
        let now = objects(bench)?;
        if held.keys().any(|name| watched.contains_key(name) && !now.contains_key(name)) {
            gone = Some(Instant::now());
        }
        if now != held || status(bench).await?.deletions_pending > 0 {
            (held, changed) = (now, Instant::now());
        }
    }
    Ok((held, gone))
}

/// The test store keeps each object as a file.
fn objects(bench: &Bench) -> anyhow::Result<Objects> {
    let bucket = bench.cluster.dir().join("store/tidewrack");
    let files = std::fs::read_dir(&bucket).with_context(|| format!("listing {}", bucket.display()))?;
    let data = files.flatten().filter(|file| file.file_name().as_encoded_bytes().starts_with(b"data"));
    Ok(data.filter_map(|file| Some((file.file_name(), file.metadata().ok()?.len()))).collect())
}
