//! The rig in miniature: real nodes search aliases, and every answer is checked against a brute-force scan.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use clap::Parser;
use tidewrack_harness::cluster::Setup;

const BINARY: &str = env!("CARGO_BIN_EXE_tidewrack");

/// Runs a command of the rig on free ports, of which the first comes after the `line`.
async fn run(line: &str, more: &[&str]) -> anyhow::Result<()> {
    run_with(BINARY, line, more).await
}

async fn run_with(binary: &str, line: &str, more: &[&str]) -> anyhow::Result<()> {
    let port = Setup::on_free_ports(BINARY)?.base_port.to_string();
    let cluster = [&port, "--binary", binary, "--memory-limit", "1GiB", "--latency-ms", "1-5"];
    let arguments = ["rig"].into_iter().chain(line.split_whitespace()).chain(cluster).chain(more.iter().copied());
    tidewrack_rig::Command::try_parse_from(arguments)?.run().await
}

/// Runs the main job in a folder, and returns its table and its outcome.
async fn job(folder: &Path, options: &str) -> (String, anyhow::Result<()>) {
    let common = "--stores 2 --nodes 3 --loads 2 --teams 3 --rate 2MB --connections 20 --ledger-groups 2 --fail-rate 0";
    let (data, out) = (folder.join("data").display().to_string(), folder.join("out").display().to_string());
    let outcome = run(&format!("job {common} {options} --port"), &["--data", &data, "--out", &out]).await;
    (std::fs::read_to_string(folder.join("out/table.md")).unwrap_or_default(), outcome)
}

#[tokio::test(flavor = "multi_thread")]
async fn aliases_and_the_spans_on_top_of_them_are_searched_exactly() -> anyhow::Result<()> {
    let folder = tempfile::tempdir()?;
    let rig = folder.path().join("rig").display().to_string();
    // Only with shrunk thresholds can segments this small have columns.
    let shrunk = folder.path().join("shrunk");
    std::fs::write(&shrunk, format!("#!/bin/sh\nTIDEWRACK_TEST_SHRINK=1 exec '{BINARY}' \"$@\"\n"))?;
    std::fs::set_permissions(&shrunk, std::fs::Permissions::from_mode(0o755))?;
    let build = "build --size 30MB --segments 4 --agents 1 --needles 2 --searches 120 --nodes 1 --base-port";
    run_with(&shrunk.display().to_string(), build, &[&rig]).await?;
    let burst = "burst --segments 60 --teams 2 --cold --bursts 1 --searches 60 --window 1 --rest 0 --ingest-rate 1MB";
    run(&format!("{burst} --lead-in 2 --base-port"), &[&rig]).await?;

    let course = "--warm-for 0 --idle-bursts 30:no-counts --quiet 4 --gap 2 --bursts 90:narrowed --delete-every 1";
    let (table, outcome) = job(folder.path(), &format!("--rig {rig} --segments 60 {course}")).await;
    outcome?;
    assert!(
        table.contains("Of 120 answers, **120 were checked whole**") && table.contains("**6 of 6 lanes**"),
        "{table}"
    );
    assert!(!cfg!(debug_assertions) || table.contains("3 volumes of 16 and 12 single columns"), "{table}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_whose_nodes_do_not_start_ends_with_the_reason_and_leaves_no_data() -> anyhow::Result<()> {
    let folder = tempfile::tempdir()?;
    let (table, outcome) = job(folder.path(), "--bursts 6 --quiet 1 --node-arg=--no-such-option").await;
    assert!(outcome.is_err_and(|error| error.to_string().contains("--no-such-option")));
    assert!(table.contains("The run was broken off"), "{table}");
    assert!(std::fs::read_dir(folder.path().join("data"))?.flatten().all(|entry| entry.path().is_file()));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_on_stores_like_s3_has_each_fault_befall_its_machines_and_loses_nothing() -> anyhow::Result<()> {
    let folder = tempfile::tempdir()?;
    let faults = "--fault 1+0:slow:0:2 --fault 1+1:starve:0:2 --fault 2+0:add:3:0 --fault 3+0:restart:2:60";
    let course = "--like-s3 --slow-ms 300 --quiet 3 --gap 2 --bursts 12,12,12 --nodes 4 --loads 1 --stores 1";
    let (table, outcome) = job(folder.path(), &format!("{course} {faults}")).await;
    outcome?;
    assert!(
        table.contains("Of 36 answers, **36 were checked whole**") && table.contains("store_connections"),
        "{table}"
    );
    let rows = table.split("## What each fault did").nth(1).unwrap_or_default().lines();
    let machines_out =
        rows.filter(|row| row.starts_with("| burst ")).skip(1).take(3).filter_map(|row| row.split(" | ").nth(2));
    assert_eq!(Vec::from_iter(machines_out), ["2", "1", "1"], "{table}");
    Ok(())
}
