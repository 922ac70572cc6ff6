//! `shapes`: what ingest costs for many teams and for one, each with collectors and with agents, and in small spans.
//!
//! A gain in one shape often vanishes in another, or with TLS, or once merges are counted. So each shape is a run of `fleet`
//! on a new cluster, with real links, that ends only when its merges have.

use anyhow::Context;
use clap::Parser;

use super::costs::{self, Costs};

/// The options of `fleet` that all shapes share. Those that the user gives come later, and win.
const COMMON: &str = "--nodes=5 --rate=75MB --connections=1500 --seconds=240 --delete-every=0 --memory-cache=70MB \
    --disk-cache=100MB --up-arg=--cores=2 --up-arg=--ledger-groups=1 --real-links --finish-merges";

/// Who sends.
#[derive(Debug, Clone, Copy, clap::ValueEnum)]
enum Shape {
    /// 45 teams, through collectors.
    ManyCollectors,
    /// 45 teams, whose agents send their own traces.
    ManyAgents,
    /// One team, through collectors.
    OneCollectors,
    /// One team, whose agents send their own traces.
    OneAgents,
    /// One team, through collectors, in spans of 4 KB.
    SmallSpans,
}

/// Options of `shapes`.
#[derive(Debug, clap::Args)]
pub struct ShapesOptions {
    /// The shapes to run, separated by commas.
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "many-collectors,many-agents,one-collectors,one-agents,small-spans"
    )]
    only: Vec<Shape>,
    /// Options of `fleet`, such as `--binary` and `--seconds`.
    #[arg(last = true)]
    fleet: Vec<String>,
}

#[derive(Parser)]
#[command(no_binary_name = true, args_override_self = true)]
struct Fleet {
    #[command(flatten)]
    options: super::Options,
}

impl Shape {
    fn name_and_options(self) -> (&'static str, [&'static str; 2]) {
        match self {
            Shape::ManyCollectors => ("45 teams, collectors", ["--teams=45", "--senders=collectors"]),
            Shape::ManyAgents => ("45 teams, agents", ["--teams=45", "--senders=agents"]),
            Shape::OneCollectors => ("one team, collectors", ["--teams=1", "--senders=collectors"]),
            Shape::OneAgents => ("one team, agents", ["--teams=1", "--senders=agents"]),
            Shape::SmallSpans => ("one team, 4 KB spans", ["--teams=1", "--span-size=4KB"]),
        }
    }
}

/// Runs the shapes one after another, and prints their costs side by side.
pub async fn shapes(options: &ShapesOptions) -> anyhow::Result<()> {
    let (folder, mut columns) = (tempfile::tempdir()?, Vec::<(&str, Costs)>::new());
    let out = format!("--out={}", folder.path().join("report.json").display());
    for (name, own) in options.only.iter().map(|shape| shape.name_and_options()) {
        let given = options.fleet.iter().map(String::as_str);
        let fleet = Fleet::try_parse_from(COMMON.split(' ').chain(own).chain([out.as_str()]).chain(given))?.options;
        anyhow::ensure!(fleet.setup.dir.is_none(), "each shape needs a new folder: set TMPDIR in place of --dir");
        println!("{name}:");
        let report = super::measure(&fleet).await.with_context(|| format!("with {name}"))?;
        columns.push((name, Costs::of(&[report])));
    }
    costs::print(&columns);
    Ok(())
}
