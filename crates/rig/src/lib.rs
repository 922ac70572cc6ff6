//! Lets unchanged nodes search far more than is stored.
//!
//! A real load makes a few segments, the *originals*. The test store serves most of them, the *haystack*, under many names
//! and times, as *aliases*. The others are *needles*: a team has each only once, and all searches are drawn from their text,
//! so an id stays rare. See `docs/harness.md` for the commands, and `journal/rig.md` for the reasons.

mod answers;
mod bucket;
mod build;
mod burst;
mod directories;
mod files;
mod job;
mod layout;
mod originals;
mod report;
mod volumes;

use anyhow::Context;
use tokio::signal::unix::{SignalKind, signal};

/// Serves a few real segments under many names, so that nodes can search hundreds of TB on one machine.
#[derive(Debug, clap::Parser)]
#[command(name = "tidewrack-rig")]
pub enum Command {
    /// Make the real segments, draw the searches and scan for their answers. Steps that are done are not repeated.
    Build(build::Options),
    /// Time incident bursts, cold and warm, beside real ingest, and check every answer.
    Burst(burst::Options),
    /// Run a cluster on the aliases until Ctrl-C or SIGTERM.
    Up(bucket::Options),
    /// Run the main job, with history, ingest and bursts at once, on many machines or on this one.
    Job(job::Options),
    /// Print series from the readings that a job's machines have left.
    Readings(job::recall::Options),
}

impl Command {
    /// Runs the command, on a multi-threaded runtime. A wrong answer from the cluster is an error.
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Command::Build(options) => build::run(&options).await,
            Command::Burst(options) => unless_stopped(burst::run(&options)).await?.context("the run was stopped"),
            Command::Job(options) => unless_stopped(job::run(options)).await?.context("the run was stopped"),
            Command::Readings(options) => job::recall::run(&options),
            Command::Up(options) => unless_stopped(serve(&options)).await.map(drop),
        }
    }
}

async fn serve(options: &bucket::Options) -> anyhow::Result<()> {
    let running = bucket::Running::start(options).await?;
    println!("serving; see {}", running.cluster.dir().join("cluster.json").display());
    std::future::pending().await
}

/// Drops a run on SIGINT or SIGTERM, which stops its nodes and removes its data.
async fn unless_stopped(run: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<Option<()>> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    tokio::select! {
        outcome = run => outcome.map(Some),
        _ = interrupt.recv() => Ok(None),
        _ = terminate.recv() => Ok(None),
    }
}
