//! Real nodes on simulated machines, under faults drawn from a seed.
//!
//! ```text
//! cargo test -p tidewrack-cluster --test simulation                        # the scenarios, and 24 seeds
//! SIM_SEEDS=0..500 cargo test -p tidewrack-cluster --test simulation seeds
//! SIM_SEEDS=71 RUST_LOG=info cargo test -p tidewrack-cluster --test simulation seeds -- --nocapture
//! ```
//!
//! `SIM_SCENARIO_SEED` gives the scenarios other timings and placements, which shows whether one passes only by luck.
//! `SIM_THREADS` limits the threads. All times in here are simulated, so no result depends on the machine's speed.
#![allow(clippy::unwrap_used)]

mod bucket;
mod check;
mod clients;
mod faults;
mod history;
mod random;
mod reshaping;
mod scenarios;
mod spans;
mod upgrade;
mod visitors;
mod volumes;
mod workload;
mod world;

use std::{env, ops::Range, panic, thread};

use parking_lot::Mutex;
use tracing_subscriber::{EnvFilter, fmt::format::Writer};

use crate::random::Report;

/// Turns on what `RUST_LOG` asks for, with the simulated time and machine on each line.
fn show_logs() {
    let label: fn(&mut Writer) -> std::fmt::Result = |line| {
        let (time, machine) = tidewrack_mesh::sim::turn();
        write!(line, "{:8.3} {:4}", time.as_secs_f64(), machine.unwrap_or_else(|| "test".into()))
    };
    if let Ok(filter) = EnvFilter::try_from_default_env() {
        tracing_subscriber::fmt().with_env_filter(filter).with_timer(label).with_test_writer().try_init().ok();
    }
}

fn seeds() -> Range<u64> {
    let Ok(text) = env::var("SIM_SEEDS") else { return 0..24 };
    let number = |text: &str| text.parse().expect("SIM_SEEDS is one seed, or a range such as 0..500");
    text.split_once("..").map_or_else(|| number(&text)..number(&text) + 1, |(start, end)| number(start)..number(end))
}

#[test]
fn random_seeds_keep_every_promise() {
    run_seeds(random::run);
}

#[test]
fn random_seeds_keep_every_promise_as_the_cluster_changes() {
    run_seeds(reshaping::run);
}

#[test]
fn random_seeds_keep_every_promise_while_deleted_ids_are_archived() {
    run_seeds(random::run_archiving);
}

#[test]
fn random_seeds_keep_every_promise_while_volumes_are_built_and_lost() {
    let counted = run_seeds(random::run_shelving).counted_in_volumes;
    assert!(counted > 0 || seeds().count() < 8, "no volume has counted");
}

fn run_seeds(run: fn(u64) -> Report) -> Report {
    show_logs();
    let threads =
        env::var("SIM_THREADS").map_or(thread::available_parallelism().unwrap().get(), |text| text.parse().unwrap());
    let (seeds, total, failed) = (Mutex::new(seeds()), Mutex::new(Report::default()), Mutex::new(Vec::new()));
    let work = || {
        for seed in std::iter::from_fn(|| seeds.lock().next()) {
            match panic::catch_unwind(|| run(seed)) {
                Ok(report) => total.lock().add(&report),
                Err(cause) => {
                    eprintln!("seed {seed} failed: {}", cause.downcast_ref::<String>().map_or("", String::as_str));
                    failed.lock().push(seed);
                }
            }
        }
    };
    thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    let (total, failed) = (total.into_inner(), failed.into_inner());
    println!("{total:?}");
    assert!(failed.is_empty(), "these seeds failed; replay one with SIM_SEEDS: {failed:?}");
    assert!(total.acknowledged > 0 && total.unjudged_reads * 10 < total.reads, "the runs proved too little");
    total
}

/// Without the flag, which `.cargo/config.toml` sets, Tokio wakes some tasks in an order of its own choosing.
#[cfg(tokio_unstable)]
#[test]
fn a_seed_replays_exactly() {
    let reports = [1, 2, 3].map(random::run);
    assert_eq!(thread::spawn(|| [3, 2, 1].map(random::run)).join().unwrap(), [2, 1, 0].map(|at| reports[at].clone()));
    assert_ne!(reports[0], reports[1]);
}
