//! The history check: records every request and reply while processes fail, and holds the record against the promises.
//!
//! `load` makes the requests, `faults` the failures, and `record` is what they leave. `check` judges that, and `report`
//! takes the figures from it. Only refusals are timed, and without the machine's lags: a slow one can't fail the check.

pub mod check;
pub mod faults;
pub mod load;
pub mod questions;
pub mod record;
pub mod report;
pub mod spans;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use clap::ValueEnum;
use tokio::task::{JoinSet, block_in_place};
use tokio::time::{Instant, sleep, timeout};

use faults::{Kind, Saboteur, Stage, watch_lags};
use load::{COUNTED_IN_VOLUMES, Load};
use record::History;
use report::Report;

use crate::cluster::{Cluster, Setup};
use crate::rng::Rng;

/// With `--shrink`: the most spans of a segment, and a team's least full segments, its narrowest volume and its widest.
const SHRUNK_SPANS: u64 = 600;
const SHRUNK_SHELVING: &str = "--shelving=3,2,4";

/// The options of `history`.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// How long to run.
    #[arg(long, default_value_t = 180)]
    pub seconds: u64,
    /// Stop after this many faults, if that comes first.
    #[arg(long)]
    pub max_faults: Option<usize>,
    /// Only these faults, separated by commas. With `--urls` or `--attach` none are made: make them from outside.
    #[arg(long, value_delimiter = ',')]
    pub faults: Vec<Kind>,
    /// The next release, for the fault `upgrade`. Without it `--binary` plays one, which only a debug build can.
    #[arg(long, value_name = "BINARY")]
    pub upgrade_to: Option<String>,
    /// Scales how long faults, and the rests between them, last.
    #[arg(long, default_value_t = 1.0)]
    pub pace: f64,
    /// How many teams write and read, besides a small one that has a retention.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    pub teams: u16,
    /// The spans a second that writers aim at.
    #[arg(long, default_value_t = 1_000, value_parser = clap::value_parser!(u32).range(1..))]
    pub rate: u32,
    /// Seeds the requests and the faults. Their timing is still the machine's.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    // It is off because the usual sizes must be checked too. Turn it on after a change to volumes, stacks or any other path
    // that only large teams take. See `journal/rig-volumes.md`.
    /// Shrink the sizes that choose between the index's paths, by the seed, so that small teams get volumes. It needs
    /// nodes with debug assertions, and fails if no volume counts a segment.
    #[arg(long, conflicts_with_all = ["attach", "urls"])]
    pub shrink: bool,
    /// Print late refusals, but don't fail for them. It is for a busy machine, whose lags can't all be measured.
    #[arg(long)]
    pub excuse_late_refusals: bool,
    /// Save the record in this file.
    #[arg(long)]
    pub out: Option<PathBuf>,
    /// Run nothing: check these saved records, and pool their figures.
    #[arg(long, num_args = 1..)]
    pub records: Vec<PathBuf>,
    #[command(flatten)]
    setup: Setup,
}

/// Runs the check. A broken promise is an error.
pub async fn run(options: &Options) -> anyhow::Result<()> {
    let (mut report, mut violations) = (Report::default(), 0);
    let mut judge = |history: &History| {
        let check::Verdict { violations: found, unjudged } = block_in_place(|| check::check(history));
        report::print_violations(history, &found);
        let is_excused = |promise| options.excuse_late_refusals && promise == check::Promise::Timely;
        violations += found.iter().filter(|violation| !is_excused(violation.promise)).count();
        report.add(history, unjudged);
        if history.faults.is_empty() {
            report::print_gaps(history);
        }
    };
    for path in &options.records {
        println!("{}", path.display());
        judge(&History::load(path)?);
    }
    if options.records.is_empty() {
        let outside = options.setup.attach || !options.setup.urls.is_empty();
        let history = if outside { watch(options).await? } else { sabotage(options).await? };
        options.out.iter().try_for_each(|path| history.save(path))?;
        judge(&history);
    }
    report.print();
    ensure!(violations == 0, "{violations} violations");
    println!("no violations");
    Ok(())
}

/// Loads a cluster that something else makes fail.
async fn watch(options: &Options) -> anyhow::Result<History> {
    let cluster = Cluster::open(&options.setup).await?;
    let load = Load::new(&cluster, options.teams.into(), false).await?;
    let clients = load.start(options.seed, options.rate.into());
    sleep(Duration::from_secs(options.seconds)).await;
    Ok(finish(&cluster, &load, clients).await)
}

/// Starts a cluster, and makes each kind of fault in shuffled rounds while it is loaded.
async fn sabotage(options: &Options) -> anyhow::Result<History> {
    ensure!((0.0..=1_000.0).contains(&options.pace), "--pace must be from 0 to 1,000");
    let temporary = tempfile::Builder::new().prefix("tidewrack-history-").tempdir()?;
    let dir = std::path::absolute(options.setup.dir.as_deref().unwrap_or(temporary.path()))?;
    let usual = Vec::from_iter(Kind::value_variants().iter().copied().filter(|&kind| kind != Kind::Upgrade));
    let kinds = if options.faults.is_empty() { &usual } else { &options.faults };
    let mut setup = options.setup.clone();
    if options.shrink {
        setup.segment_max_spans.get_or_insert(SHRUNK_SPANS);
        setup.up_arg.push(SHRUNK_SHELVING.into());
        setup.up_env.push(("TIDEWRACK_TEST_SHRINK".into(), options.seed.to_string()));
    }
    let mut stage = Stage::open(&setup, &dir, kinds).await?;
    let load = Load::new(&stage.cluster, options.teams.into(), options.shrink).await?;
    let stop_watching = watch_lags(&stage, load.clone(), &dir)?;
    let clients = load.start(options.seed, options.rate.into());

    let (mut order, mut round) = (Rng::new(&[options.seed, 1]), Vec::new());
    let mut saboteur = Saboteur {
        stage: &mut stage,
        load: &load,
        rng: Rng::new(&[options.seed, 2]),
        pace: options.pace,
        next_release: options.upgrade_to.as_deref(),
        has_upgraded: false,
    };
    let started = Instant::now();
    for _ in (0..options.max_faults.unwrap_or(usize::MAX)).take_while(|_| started.elapsed().as_secs() < options.seconds)
    {
        if round.is_empty() {
            round = kinds.to_vec();
            order.shuffle(&mut round);
        }
        let kind = round.swap_remove(0);
        if let Err(error) = saboteur.strike(kind).await {
            load.history.lock().breakdowns.push(format!("{kind:?}: {error:#}"));
            break;
        }
    }
    let mut history = finish(&stage.cluster, &load, clients).await;
    if options.shrink && history.reached.get(COUNTED_IN_VOLUMES).is_none_or(|&count| count == 0) {
        history.breakdowns.push("no volume has counted a segment".into());
    }
    block_in_place(stop_watching);
    history.lags.append(&mut load.history.lock().lags);
    Ok(history)
}

/// Stops the clients, and reads everything: as it is, and again from the bucket.
async fn finish(cluster: &Cluster, load: &Arc<Load>, clients: JoinSet<()>) -> History {
    load.stop();
    clients.join_all().await;
    let is_whole = || load.history.lock().breakdowns.is_empty();
    if is_whole() {
        load.sweep().await;
    }
    if is_whole() {
        match timeout(Duration::from_secs(120), cluster.flush()).await {
            Ok(Ok(())) => _ = tokio::join!(load.sweep(), load.wait_for_purges(), load.wait_for_expiry()),
            failed => load.history.lock().breakdowns.push(format!("the last flush failed: {failed:?}")),
        }
    }
    load.allow_for_the_wall_clock();
    std::mem::take(&mut *load.history.lock())
}
