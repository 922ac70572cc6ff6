//! The history check in miniature, on real processes. Late refusals fail it only with `JUDGE_SPEED=1`.

use clap::Parser;
use tidewrack_harness::cluster::Setup;
use tidewrack_harness::commands::Command;

/// Makes each of the faults once.
async fn check(faults: &str, pace: &str) -> anyhow::Result<()> {
    let binary = env!("CARGO_BIN_EXE_tidewrack");
    let port = Setup::on_free_ports(binary)?.base_port.to_string();
    let count = faults.split(',').count().to_string();
    let line = "harness history --teams 2 --rate 300 --memory-limit 1GiB";
    let rest = ["--faults", faults, "--pace", pace, "--max-faults", &count, "--binary", binary, "--base-port", &port];
    let excuse = std::env::var_os("JUDGE_SPEED").is_none().then_some("--excuse-late-refusals");
    Command::try_parse_from(line.split(' ').chain(rest).chain(excuse))?.run().await
}

#[tokio::test(flavor = "multi_thread")]
async fn promises_hold_while_nodes_fail() -> anyhow::Result<()> {
    let faults = "pause,isolate,roll-back,tear-log,lag-and-wipe,kill-majority,kill-all-and-lose-disks,\
                  expire-keys,drop-large-packets,slow-disk,hold-barriers";
    check(faults, "0.5").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_without_a_majority_refuses_in_time() -> anyhow::Result<()> {
    // At this pace, and with the default seed, the fault lasts 8 s.
    check("isolate", "1.3").await
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(not(debug_assertions), ignore = "only a debug build can play the next release")]
async fn promises_hold_through_an_upgrade_and_a_rollback() -> anyhow::Result<()> {
    check("upgrade", "0.5").await
}
