//! `job`: the main job, with history, ingest and bursts at once, on many machines or on one.
//!
//! Every machine gets the same options but for its name, and plays the part that they give it: a store, a node or a source
//! of load. One machine is the *conductor*. The others tell it when they have finished a step, and what their counters read.
//! It says when the next step begins, makes the searches, has their answers checked, and writes the table.
//! See `journal/one-command.md`.

mod bursts;
mod chain;
mod check;
mod conductor;
mod faults;
mod link;
mod load;
mod machine;
mod members;
mod node;
mod options;
mod readings;
pub mod recall;
mod store;
mod table;
mod watch;

use std::sync::Arc;

use tidewrack_harness::cluster::process;
use tokio::task::JoinSet;

use self::options::Job;
pub use self::options::Options;

/// Plays this machine's part, or without `--host` those of all.
pub async fn run(options: Options) -> anyhow::Result<()> {
    process::raise_file_limit()?;
    let job = Arc::new(Job::new(options)?);
    std::fs::create_dir_all(&job.options.out)?;
    let own = job.own_places();
    let (mut parts, conducts) = (JoinSet::new(), own.contains(&job.conductor));
    for place in own {
        parts.spawn(machine::play(job.clone(), place));
    }
    if !conducts {
        return parts.join_all().await.into_iter().collect();
    }
    let outcome = conductor::run(&job).await;
    // The conductor has heard of whatever went wrong in these.
    _ = tokio::time::timeout(link::FAREWELL * 2, parts.join_all()).await;
    outcome
}
