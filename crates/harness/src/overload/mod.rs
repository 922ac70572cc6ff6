//! `overload`: floods, overload and abuse, with what they do to other teams and to the nodes' memory.

mod drive;
mod loads;
mod oddities;
mod scenarios;
pub mod shapes;
mod span_meter;
pub mod stability;
mod trials;
mod watch;
mod writers;

use std::time::{Duration, Instant};

use clap::ValueEnum;

use self::trials::Stage;
use self::writers::Writers;
use crate::bench::Bench;
use crate::cluster::Setup;
use crate::corpus::Recipe;
use crate::figures::mb;
use crate::units::parse_bytes;

/// Something that is done to the cluster.
#[derive(Debug, Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Scenario {
    /// One team floods with searches for ids and absent terms.
    Cheap,
    /// One team floods with counts of its commonest phrases.
    Counts,
    /// One team floods with queries of 1,024 tokens.
    Long,
    /// One team floods with searches for 10,000 hits.
    Wide,
    /// One team floods with reads of a huge trace.
    Trace,
    /// One team floods with spans of 20 MB.
    BigSpans,
    /// One team floods with tiny spans.
    TinySpans,
    /// One team floods with requests of 0.9 MB that all have the same text, which cost little but to move them.
    RepeatedText,
    /// One team sends those requests and searches for single spans by turns of 2 s, as many at a time as are not refused.
    Turns,
    /// All teams together send the incident's searches at 2, 10 and 50 times capacity.
    Crowd,
    /// The same with costly counts.
    CostlyCrowd,
    /// 600 searches start at once, with a store whose every read takes the same time.
    Instant,
    /// Clients stall in the middle of uploads.
    Stalled,
    /// Clients never read their replies.
    Deaf,
    /// Many requests of nearly 256 MiB come at once.
    Huge,
    /// Spans of 64 MiB are saved, sent again, searched and read.
    Largest,
    /// A trace of a million spans is saved and sealed. Then every node is sent all of it at once, as it was and with
    /// later end times: by that team, and by a team for each node.
    Resends,
    /// Small requests inflate to gigabytes, or to millions of spans.
    Bombs,
    /// The store is down while spans keep coming.
    Outage,
    /// Requests crowd one node while the store is silent, and then while the other nodes are. Each must end in 5 s.
    Unavailable,
    /// 900 teams write at once.
    Teams,
    /// A team of a million attribute keys floods with queries of 1,000 terms in a field, and with lists of its fields.
    ManyKeys,
    /// A team of 10 million spans, a few of them with no start time, floods with small requests that have such a span.
    UnsetTimes,
    /// One in 10,000 of a team's spans is dated 2100. It goes on writing, also while the store is down.
    FutureTimes,
    /// A span of 60 MB that is one array is saved, searched and read.
    GiantArray,
    /// The same for four spans of 64 MB in which nearly every word is new.
    DistinctWords,
    /// One team sends spans of 20 MB of random ids and searches after each, while another team writes.
    RandomIds,
    /// Eight teams at once each send a span with 63 MB of random ids, and as many in its resource and in its scope.
    GiantOrigins,
}

impl Scenario {
    fn name(self) -> String {
        self.to_possible_value().map(|value| value.get_name().to_owned()).unwrap_or_default()
    }
}

/// Options of `overload`.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// Only these scenarios, separated by commas.
    #[arg(long, value_enum, value_delimiter = ',')]
    only: Vec<Scenario>,
    /// The seconds that each measurement lasts.
    #[arg(long, default_value_t = 8.0)]
    seconds: f64,
    /// How many times the cluster's capacity a flood offers.
    #[arg(long, default_value_t = 10.0)]
    times: f64,
    /// The most searches that a flood or a crowd has in flight, each on a connection of its own.
    #[arg(long, default_value_t = 10_000)]
    connections: usize,
    /// The size of the huge trace.
    #[arg(long, value_parser = parse_bytes, default_value = "1GB")]
    trace_size: u64,
    /// Repeat the scenarios for this many minutes, while all but the largest teams write, and print the nodes' memory
    /// after each round.
    #[arg(long)]
    soak_minutes: Option<f64>,
    /// What those teams write in a second.
    #[arg(long, value_parser = parse_bytes, default_value = "3MB")]
    soak_rate: u64,
    /// Hold the corpus level: those teams keep their spans for this many minutes, and a flood's go once they are counted.
    #[arg(long, requires = "soak_minutes")]
    soak_retention: Option<f64>,
    #[command(flatten)]
    recipe: Recipe,
    #[command(flatten)]
    setup: Setup,
}

impl Options {
    fn retention(&self) -> Option<Duration> {
        self.soak_retention.map(|minutes| Duration::from_secs_f64(minutes * 60.0))
    }
}

/// Runs the scenarios and prints their figures. A wrong answer, a lost span, a dead node or one over its memory limit
/// is an error. Times are only reported, apart from the 5 s of `unavailable`.
pub async fn run(options: &Options) -> anyhow::Result<()> {
    let bench = Bench::open(&options.setup, &options.recipe, None).await?;
    bench.settle().await?;
    let stage = Stage::new(&bench, options).await?;
    let scenarios = if options.only.is_empty() { Scenario::value_variants() } else { &options.only };
    match options.soak_minutes {
        None => round(&stage, scenarios).await?,
        Some(minutes) => soak(&stage, scenarios, Duration::from_secs_f64(minutes * 60.0)).await?,
    }
    println!("peak memory of a node {} MiB", bench.cluster.peak_memory() >> 20);
    bench.cluster.check_store(&options.setup).await
}

async fn round(stage: &Stage<'_>, scenarios: &[Scenario]) -> anyhow::Result<()> {
    for &scenario in scenarios {
        println!("{}:", scenario.name());
        let (result, peak) = watch::peak_during(&stage.bench.cluster, scenarios::run(stage, scenario)).await;
        println!("  peak memory {} MiB", peak >> 20);
        stage.bench.cluster.check_health()?;
        result?;
    }
    Ok(())
}

async fn soak(stage: &Stage<'_>, scenarios: &[Scenario], length: Duration) -> anyhow::Result<()> {
    let (start, writers) = (Instant::now(), Writers::start(stage, 30, stage.options.soak_rate).await?);
    while start.elapsed() < length {
        let (result, mean) = watch::mean_during(&stage.bench.cluster, round(stage, scenarios)).await;
        result?;
        let memory = watch::resting_memory(&stage.bench.cluster).await?;
        let (minutes, corpus) = (start.elapsed().as_secs_f64() / 60.0, stage.bench.cluster.status().await?.sum());
        let (stored, segments) = (mb(corpus.stored_bytes), corpus.segments);
        println!("after {minutes:.1} minutes, with {stored:.0} MB stored in {segments} segments:");
        println!("  a node had {} MiB on average during the round; at rest {memory}", mean >> 20);
    }
    writers.stop(stage).await
}
