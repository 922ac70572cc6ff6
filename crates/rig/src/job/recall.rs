//! `readings`: prints series from the files that a job's machines have left.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::num::NonZero;
use std::path::{Path, PathBuf};

use anyhow::Context;
use flate2::read::GzDecoder;
use tidewrack_harness::figures::percentile;

use super::options::SECOND;
use super::readings::{Reading, Timeline};

#[derive(Debug, clap::Args)]
pub struct Options {
    /// The `.readings.gz` of some machines.
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// Add up the series whose names and labels have all of these texts, separated by commas. Without it, all are listed.
    #[arg(long, value_delimiter = ',')]
    series: Vec<String>,
    /// Print their highest values, and not their growth in a second.
    #[arg(long)]
    gauge: bool,
    /// The seconds that a line covers.
    #[arg(long, default_value = "1")]
    every: NonZero<u64>,
}

/// A file that its machine never closed is read as far as it goes.
fn read(path: &Path) -> anyhow::Result<[Timeline; 2]> {
    let (mut timelines, lines) =
        (<[Timeline; 2]>::default(), BufReader::new(GzDecoder::new(File::open(path)?)).lines());
    for line in lines.map_while(Result::ok) {
        let reading: Reading = serde_json::from_str(&line)?;
        timelines[reading.of as usize].add(reading);
    }
    anyhow::ensure!(timelines[0].span().is_some(), "it has no readings");
    Ok(timelines)
}

pub fn run(Options { files, series, gauge, every }: &Options) -> anyhow::Result<()> {
    let machines = files.iter().map(|path| read(path).with_context(|| format!("reading {}", path.display())));
    let (machines, mut out) = (machines.collect::<anyhow::Result<Vec<_>>>()?, std::io::stdout().lock());
    let is_wanted = |name: &&str| series.iter().all(|text| name.contains(text));
    let names = BTreeSet::from_iter(machines.iter().flatten().flat_map(Timeline::names).filter(is_wanted));
    anyhow::ensure!(!names.is_empty(), "no series has all of these texts");
    names.iter().try_for_each(|name| writeln!(out, "# {name}"))?;
    if series.is_empty() {
        return Ok(());
    }
    let spans = || machines.iter().flatten().filter_map(Timeline::span);
    let (first, last) = (spans().map(|it| it.start).min().unwrap_or(0), spans().map(|it| it.end).max().unwrap_or(0));
    writeln!(out, "second\tsum\tmedian\tmost\tin")?;
    for second in (first / SECOND..last / SECOND).step_by(every.get() as usize) {
        let window = second * SECOND..second.saturating_add(every.get()).saturating_mul(SECOND);
        let figure = |timeline: &Timeline, name| match gauge {
            true => timeline.values(name, &window).fold(0.0, f64::max),
            false => timeline.growth(name, &window) / every.get() as f64,
        };
        let of_machine =
            |both: &[Timeline; 2]| both.iter().flat_map(|it| names.iter().map(|name| figure(it, name))).sum();
        let figures: Vec<f64> = machines.iter().map(of_machine).collect();
        let [median, most] = [0.5, 1.0].map(|p| percentile(figures.iter().copied(), p));
        let highest = files[figures.iter().position(|&figure| figure == most).unwrap_or(0)].display();
        writeln!(out, "{second}\t{:.3}\t{median:.3}\t{most:.3}\t{highest}", figures.iter().sum::<f64>())?;
    }
    Ok(())
}
