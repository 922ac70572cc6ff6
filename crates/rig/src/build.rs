//! `build`: makes what every run of a rig shares.

use std::collections::HashSet;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use tidewrack_cluster::stock::{self, Stock};
use tidewrack_harness::bench::{Bench, team_name};
use tidewrack_harness::cluster::{Cluster, Setup};
use tidewrack_harness::corpus::Recipe;
use tidewrack_harness::figures::mb;
use tidewrack_harness::generate::Model;
use tidewrack_harness::units::parse_bytes;
use tidewrack_store::{Args, Server};
use tokio::task::block_in_place;

use crate::answers::Answers;
use crate::bucket;
use crate::files::{BUCKET, Folder};
use crate::originals::Originals;
use crate::volumes::Columns;

/// With `--segments`, each is merged from about so many. A seal that reached the cap would lack what only merges write.
const MERGED: u64 = 4;

#[derive(Debug, clap::Args)]
pub struct Options {
    /// The rig's folder.
    rig: PathBuf,
    /// The real load, counted as protobuf.
    #[arg(long, value_parser = parse_bytes, required_unless_present = "traces")]
    size: Option<u64>,
    /// Instead, load the OTLP/JSON Lines files in this folder. Runs read them again to check their answers.
    #[arg(long, conflicts_with = "size")]
    traces: Option<PathBuf>,
    /// Cap segments so that it makes at least this many. Without it they are as large as `--memory-limit` allows.
    #[arg(long, conflicts_with = "segment_max_spans")]
    segments: Option<u64>,
    /// How many of them a team has only once. The searches are drawn from these.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..))]
    needles: u8,
    /// How many searches to draw. A `burst` can make no more, and a `job` about four times as many.
    #[arg(long, default_value_t = 2400)]
    searches: usize,
    #[command(flatten)]
    model: Model,
    #[command(flatten)]
    setup: Setup,
}

pub async fn run(options: &Options) -> anyhow::Result<()> {
    let folder = Folder::new(options.rig.clone());
    if folder.load::<Originals>(Originals::NAME)?.is_none() {
        folder.save(Originals::NAME, &load(options, &folder).await?)?;
    }
    let originals: Originals = folder.built(Originals::NAME)?;
    let is_same = originals.model == options.model && originals.needles.len() == usize::from(options.needles);
    ensure!(is_same, "{} was built with other options; use a new folder", folder.0.display());
    let columns = || match folder.load(Columns::NAME)? {
        Some(columns) => anyhow::Ok(columns),
        None => Columns::make(&folder, &originals).and_then(|made| folder.save(Columns::NAME, &made).map(|()| made)),
    };
    let answers = || match folder.load::<Answers>(Answers::NAME)? {
        Some(answers) if answers.searches(false).len() >= options.searches => Ok(()),
        _ => folder.save(Answers::NAME, &Answers::scan(&folder, &originals, options.searches)?),
    };
    let (answers, columns) = block_in_place(|| {
        std::thread::scope(|scope| {
            let making = scope.spawn(columns);
            (answers(), making.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
        })
    });
    print(&originals, &columns?);
    answers
}

fn print(originals: &Originals, Columns(columns): &Columns) {
    println!("original      spans  input MB  stored MB  tables MB  hottest MB  filter MB  column MB");
    for (index, original) in originals.all.iter().enumerate() {
        let (segment, roles) = (&original.segment, [("needle", &originals.needles), ("haystack", &originals.haystack)]);
        let role = roles.iter().find(|(_, indexes)| indexes.contains(&index)).map_or("unused", |(role, _)| role);
        let [tables, hottest] = [segment.hot(), segment.hottest()].map(|range| mb(range.end - range.start));
        let [input, stored, filter] = [segment.input_bytes, segment.object.len, original.filter.stored()].map(mb);
        let column = columns.get(&index).map_or(0.0, |column| mb(column.stored()));
        let misfit = columns.get(&index).filter(|it| it.is_misfit).map_or("", |_| ", with other frequent words");
        println!(
            "{role:<9}{:>10}{input:>10.0}{stored:>11.1}{tables:>11.2}{hottest:>12.2}{filter:>11.1}{column:>11.1}{misfit}",
            segment.spans
        );
    }
    println!("the gaps between their last starts, as shares of the mean: {:.2?}", originals.rhythm());
    if originals.used().any(|original| !columns.contains_key(&original)) {
        println!(
            "aliases of an original without a column are in no volume; a generated one needs about 450 MB of input"
        );
    }
}

/// Removes the objects that the nodes had replaced, and not yet deleted.
fn drop_garbage(folder: &Folder, Stock { segments, directories, volumes }: &Stock) -> std::io::Result<()> {
    let objects = segments.iter().map(|segment| segment.object);
    let objects = objects.chain(directories.iter().flat_map(|(directory, _)| directory.objects()));
    let objects = objects.chain(volumes.iter().flat_map(|(volume, _)| volume.objects()));
    let listed = HashSet::<_>::from_iter(objects.map(|object| folder.path(object.id)));
    for file in std::fs::read_dir(folder.real_store().join(BUCKET))? {
        let file = file?;
        if file.file_name().to_string_lossy().starts_with("data%2F") && !listed.contains(&file.path()) {
            std::fs::remove_file(file.path())?;
        }
    }
    Ok(())
}

/// Has real nodes take the load and merge it, unless they have.
async fn load(options: &Options, folder: &Folder) -> anyhow::Result<Originals> {
    let setup = Setup { dir: Some(folder.real()), latency_ms: "0".into(), fail_rate: 0.0, ..options.setup.clone() };
    let real = options.traces.as_ref().map(std::path::absolute).transpose()?;
    let recipe = Recipe { size: options.size.unwrap_or(0), real, teams: 1, model: options.model };
    let mut bench = Bench::open(&setup, &recipe, options.segments.map(|segments| segments * MERGED)).await?;
    if let Some(segments) = options.segments {
        bench.cluster.flush().await?;
        let segment_max_spans = Some((bench.size.spans / segments.max(1)).max(1));
        drop(bench.cluster);
        bench.cluster = Cluster::open(&Setup { segment_max_spans, ..setup }).await?;
    }
    bench.compact().await?;
    // This checkpoints the last merges.
    bench.cluster.flush().await?;
    let spans = bench.spans.remove(0);
    drop(bench);
    let server = Server::start(Args::local(folder.real_store())).await?;
    let (format, mut teams) = stock::read(&bucket::client(&server)?).await?;
    let stock = teams.remove(&team_name(0)).context("the bucket has no team")?;
    drop_garbage(folder, &stock)?;
    block_in_place(|| Originals::extract(folder, (format, stock), (spans, recipe.real), options.needles.into()))
}
