//! `reads`: everything that an investigator does besides the burst's searches, on an otherwise idle cluster.

mod features;
mod interfaces;
mod large;
mod removal;
mod runs;

use std::time::Instant;

use futures::{StreamExt, stream};
use prost::Message;
use tokio::task::block_in_place;

use super::exact::{paged, require_same};
use super::ingest::lone_span;
use crate::bench::Bench;
use crate::client::{Call, Client, Order, PATIENCE, Search, Team};
use crate::cluster::Setup;
use crate::corpus::{self, Recipe};
use crate::feed::{self, Shape};
use crate::figures::{self, Sample, mb, ms, spread};
use crate::generate::{EPOCH, Model, Stream};
use crate::oracle::History;
use crate::otlp::{self, Record};
use crate::queries::{self, Ask, Drawer, Kind};
use crate::rng::Rng;
use crate::units::parse_bytes;
use crate::volley;

/// How many requests are in flight at once.
const WIDTH: usize = 4;

/// Options of `reads`.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// Cap segments so that the largest team has at least this many.
    #[arg(long, conflicts_with = "segment_max_spans")]
    segments: Option<u64>,
    /// Requests of each kind.
    #[arg(long, default_value_t = 30)]
    each: usize,
    /// The sizes of large traces to save and read back, separated by commas.
    #[arg(long, value_parser = parse_bytes, value_delimiter = ',', default_value = "10MB,1GB")]
    traces: Vec<u64>,
    /// The spans of a trace of tiny ones. 0 leaves it out.
    #[arg(long, default_value_t = 1_000_000)]
    tiny_spans: u64,
    /// How much to send to one team just before searching it. 0 leaves that out.
    #[arg(long, value_parser = parse_bytes, default_value = "500MB")]
    tail: u64,
    /// In the end, time the deletion of a trace and the expiry of the largest team. The folder can't be used again.
    #[arg(long, conflicts_with = "urls")]
    remove: bool,
    #[command(flatten)]
    recipe: Recipe,
    #[command(flatten)]
    setup: Setup,
}

/// Times each kind of read, and checks every answer.
pub async fn run(options: &Options) -> anyhow::Result<()> {
    let mut bench = Bench::open(&options.setup, &options.recipe, options.segments).await?;
    bench.settle().await?;
    let mut samples = searches(&bench, options.each).await?;
    if options.tail > 0 {
        samples.extend(unsealed(&bench, options.tail, options.each).await?);
    }
    figures::print_table(&samples);
    figures::require_exact(&samples)?;
    traces_by_id(&bench, options.each * 3).await?;
    features::run(&bench, options.each).await?;
    for (number, &bytes) in options.traces.iter().enumerate().filter(|(_, bytes)| **bytes > 0) {
        let model = Model { agents: 1, ..options.recipe.model };
        let spans = Stream::new(model, 2000 + number as u32).batch(bytes, u64::MAX).spans;
        large::run(&bench, number, spans, options.each).await?;
    }
    if options.segments.or(options.setup.segment_max_spans).is_some() {
        println!("the trace of tiny spans is left out, since the cap would make a segment of every few");
    } else if options.tiny_spans > 0 {
        let mut rng = Rng::new(&[3]);
        let origin = otlp::Origin::service("harness");
        let span = |i| Record { origin: origin.clone(), ..lone_span(&mut rng, EPOCH + i * 1000, format!("step {i}")) };
        large::run(&bench, options.traces.len(), (0..options.tiny_spans).map(span).collect(), options.each).await?;
    }
    if options.remove {
        removal::run(&mut bench).await?;
    }
    println!("peak memory of a node {} MiB", bench.cluster.peak_memory() >> 20);
    bench.cluster.check_store(&options.setup).await?;
    bench.cluster.check_health()
}

/// One search of each sort, all of the largest team.
fn draw(bench: &Bench, drawer: &Drawer, rng: &mut Rng) -> anyhow::Result<Vec<Ask>> {
    let start = bench.spans[0].any_trace(rng)?[0].span.start_time_unix_nano;
    let trace_id = Some(hex::encode(&bench.spans[0].any_trace(rng)?[0].span.trace_id));
    let mut of = |kind, in_field| {
        let (query, field) = drawer.draw(kind, rng)?;
        anyhow::Ok(Search::new(if in_field { format!("@{field}:{query}") } else { query }))
    };
    let (common, hour) = (Kind::CommonPhrase, Some(start + 3_600_000_000_000));
    let searches = [
        ("newest, common", of(common, false)?),
        ("oldest, common", Search { order: Order::Oldest, ..of(common, false)? }),
        ("oldest, passage", Search { order: Order::Oldest, ..of(Kind::Passage, false)? }),
        ("an hour, common", Search { start: Some(start), end: hour, ..of(common, false)? }),
        ("in a trace, common", Search { trace_id, ..of(common, false)? }),
        ("errors, common", Search { status: Some("error"), ..of(common, false)? }),
        ("errors, any text", Search { status: Some("error"), ..Search::new("") }),
        ("in a field, common", of(common, true)?),
        ("in a field, id", of(Kind::Id, true)?),
        ("facets, any text", Search::new("").with_facets()),
        ("any text", Search::count("")),
        ("1,000 hits, common", Search { limit: 1000, ..of(common, false)? }),
        (PAGES, Search { limit: 200, ..of(common, false)? }),
    ];
    Ok(searches.into_iter().map(|(label, search)| Ask { team: 0, label, search }).collect())
}

const PAGES: &str = "10 pages of 20, common";

async fn searches(bench: &Bench, each: usize) -> anyhow::Result<Vec<Sample>> {
    let mut asks = block_in_place(|| {
        let mut rng = Rng::new(&[bench.run, 4]);
        let drawer = Drawer::new(&bench.spans[0], &mut rng)?;
        (0..each).map(|_| draw(bench, &drawer, &mut rng)).collect::<anyhow::Result<Vec<_>>>()
    })?
    .concat();
    // One sort at a time, so that the costly ones don't slow the others.
    asks.sort_by_key(|ask| (ask.search.count, ask.label));
    let (client, pinned) = (&bench.cluster.client, bench.cluster.pin_load()?);
    let mut shots = Vec::new();
    for group in asks.chunk_by(|a, b| a.label == b.label && a.search.count == b.search.count) {
        if group[0].label == PAGES {
            let pages = stream::iter(group).map(|ask| paged(client, &bench.teams[0], ask, 20));
            shots.extend(pages.buffered(WIDTH).collect::<Vec<_>>().await);
        } else {
            shots.extend(volley::closed_loop(client, &bench.teams, group, WIDTH).await);
        }
    }
    drop(pinned);
    bench.judge(&shots)
}

/// The burst's kinds of search, on a new team that has just been sent `bytes`.
async fn unsealed(bench: &Bench, bytes: u64, each: usize) -> anyhow::Result<Vec<Sample>> {
    let (client, team) = (&bench.cluster.client, bench.cluster.team(&format!("tail-{}", bench.run)).await?);
    let spans = block_in_place(|| corpus::generated(bench.spans[0].model, 1000, bytes).0);
    let mut asks = block_in_place(|| queries::incident(&[&spans], &Kind::ALL, 6 * each, bench.run))?;
    asks.iter_mut().for_each(|ask| ask.label = "just saved");
    let pinned = bench.cluster.pin_load()?;
    feed::load(client, &[(team.clone(), &spans)], Shape::BULK).await?;
    let unsealed = mb(bench.cluster.status().await?.unsealed_bytes);
    println!("of {:.0} MB just saved, {unsealed:.0} MB are unsealed as the searches begin", mb(bytes));
    let shots = volley::closed_loop(client, &[team], &asks, WIDTH).await;
    drop(pinned);
    block_in_place(|| volley::judge(&[Some(History { spans: &spans, live: &[], shared: false })], &shots))
}

/// Reads a trace, checks it, and returns the milliseconds until its last byte.
async fn time_trace(client: &Client, team: &Team, sent: Vec<Record>) -> anyhow::Result<f64> {
    let started = Instant::now();
    let body = client.call(&Call::trace(team, &sent[0].span.trace_id), 10 * PATIENCE, 10 * PATIENCE).await.result?;
    let time = ms(started.elapsed());
    block_in_place(|| require_same(otlp::to_records(otlp::Request::decode(body)?), sent))?;
    Ok(time)
}

async fn traces_by_id(bench: &Bench, traces: usize) -> anyhow::Result<()> {
    let (_pinned, mut rng, mut times) = (bench.cluster.pin_load()?, Rng::new(&[bench.run, 5]), Vec::new());
    for _ in 0..traces {
        times.push(time_trace(&bench.cluster.client, &bench.teams[0], bench.spans[0].any_trace(&mut rng)?).await?);
    }
    println!("a trace of the largest team, by id: {}", spread(&times));
    Ok(())
}
