//! The harness's benchmarks in miniature, on real processes. Each checks every answer against a brute-force scan.

use clap::Parser;
use tidewrack_harness::cluster::Setup;
use tidewrack_harness::commands::Command;

async fn harness(line: &str) -> anyhow::Result<()> {
    let binary = env!("CARGO_BIN_EXE_tidewrack");
    let port = Setup::on_free_ports(binary)?.base_port.to_string();
    let cluster = ["--binary", binary, "--base-port", &port, "--memory-limit", "1GiB", "--latency-ms", "1-5"];
    Command::try_parse_from(["harness"].into_iter().chain(line.split(' ')).chain(cluster))?.run().await
}

#[tokio::test(flavor = "multi_thread")]
async fn searches_are_exact_fresh_flushed_compacted_and_restarted() -> anyhow::Result<()> {
    harness("exact --size 12MB --agents 4 --searches 120 --slices 8").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_killed_under_load_loses_nothing() -> anyhow::Result<()> {
    harness(
        "burst --size 12MB --teams 3 --segments 30 --bursts 2 --searches 60 --ingest-rate 1MB --lead-in 1 --fault kill",
    )
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn every_interface_gives_the_same_exact_reads() -> anyhow::Result<()> {
    harness("reads --size 8MB --teams 2 --each 2 --traces 3MB --tiny-spans 1500 --tail 0").await
}

#[tokio::test(flavor = "multi_thread")]
async fn answers_stay_exact_and_memory_bounded_under_floods() -> anyhow::Result<()> {
    harness("overload --size 12MB --teams 3 --seconds 2 --trace-size 5MB --only counts,instant,trace,deaf").await
}

#[tokio::test(flavor = "multi_thread")]
async fn growth_is_measured_with_small_caches_and_exact_answers() -> anyhow::Result<()> {
    harness("growth --idle --sizes 2MB,6MB --agents 4 --each 2 --bursts 0 --rest 0").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_live_team_is_measured_with_exact_answers_beside_replacements_and_deletions() -> anyhow::Result<()> {
    harness("growth --sizes 8MB --rate 1MB --nodes 3 --agents 8 --each 2 --bursts 1 --replaced 0.2 --delete-every 2")
        .await
}
