//! `burst`: the incident burst on aliases, first with empty caches, and then warm and beside real ingest.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::ensure;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use rayon::prelude::*;
use tidewrack_harness::bench::team_name;
use tidewrack_harness::client::{Search, Team};
use tidewrack_harness::cluster::{Cluster, Evictor, footprint};
use tidewrack_harness::corpus::Spans;
use tidewrack_harness::feed::{Feed, Sent, Shape, Source};
use tidewrack_harness::figures::{self, latency, mb};
use tidewrack_harness::generate::{EPOCH, Model};
use tidewrack_harness::live::{self, Deleter};
use tidewrack_harness::oracle::History;
use tidewrack_harness::queries::{Ask, Kind};
use tidewrack_harness::rng::{Rng, zipf_shares};
use tidewrack_harness::units::parse_bytes;
use tidewrack_harness::volley::{self, Shot};
use tokio::sync::oneshot;
use tokio::task::block_in_place;
use tokio::time::sleep;

use crate::answers::Answers;
use crate::bucket::{self, Running};
use crate::originals::Originals;
use crate::report::{self, Reading, Spent};

/// A burst has so many searches, from so many of the largest teams.
const BURST: (f64, usize) = (600.0, 40);
/// Nodes that have read less than so many bytes in this long have fetched all that they will.
const IDLE: (u64, Duration) = (4_000_000, Duration::from_secs(4));
/// They begin only once the roster has settled.
const LEAST_REST: Duration = Duration::from_secs(28);
/// How long after a zone's loss, and after its return, a burst begins.
const AFTER_CHANGE: Duration = Duration::from_secs(10);

#[derive(Debug, clap::Args)]
pub struct Options {
    /// How many warm bursts to pool.
    #[arg(long, default_value_t = 3)]
    bursts: usize,
    /// Searches in each burst. By default, these teams' part of 600 from 40 teams.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    searches: Option<u32>,
    /// The seconds over which they are sent.
    #[arg(long, default_value_t = 3)]
    window: u64,
    /// Only these kinds of search, separated by commas.
    #[arg(long, value_enum, value_delimiter = ',', default_values = Kind::ALL.map(Kind::name))]
    kinds: Vec<Kind>,
    /// Have no search ask for a count: in any burst, or in the first so many warm ones, which are then reported apart.
    #[arg(long, value_name = "BURSTS", require_equals = true)]
    no_counts: Option<Option<usize>>,
    /// Narrow a third of the searches: by status, by service, to `@tool` or to a field.
    #[arg(long)]
    narrowed: bool,
    /// First send one burst as soon as the nodes have started, with empty caches and no ingest.
    #[arg(long)]
    cold: bool,
    /// End with two more bursts: 10 s after the nodes of the first zone have frozen, and 10 s after they have woken.
    #[arg(long, requires = "zones")]
    lose_zone: bool,
    /// The most seconds that the nodes get to fetch their tables.
    #[arg(long, default_value_t = 180)]
    rest: u64,
    /// Protobuf a second that all teams send during the warm bursts.
    #[arg(long, value_parser = parse_bytes, default_value = "60MB")]
    ingest_rate: u64,
    /// The seconds of ingest before each of those.
    #[arg(long, default_value_t = 5)]
    lead_in: u64,
    /// The largest team deletes one of the traces that it is sending every so many seconds.
    #[arg(long, default_value_t = 20)]
    delete_every: u64,
    /// Write every search's figures to this file, as JSON Lines.
    #[arg(long)]
    samples: Option<PathBuf>,
    #[command(flatten)]
    bucket: bucket::Options,
}

pub async fn run(options: &Options) -> anyhow::Result<()> {
    let running = Running::start(&options.bucket).await?;
    let (Running { cluster, rig, layouts, .. }, started) = (&running, Instant::now());
    let (answers, client): (Answers, _) = (rig.folder.built(Answers::NAME)?, &cluster.client);
    let mut warm = draw(options, &answers, layouts.len())?;
    let cold = warm.split_off(warm.len() - usize::from(options.cold));
    let zonal = warm.split_off(options.bursts);
    let key = |team| async move { cluster.team(&team_name(team)).await };
    let teams: Vec<Team> = stream::iter(0..layouts.len()).map(key).buffered(32).try_collect().await?;
    let (_evictor, pinned) = (Evictor::start(cluster.nodes())?, cluster.pin_load()?);
    let (cold, cold_spent) = fire(options, cluster, &teams, &cold, Duration::ZERO).await?;
    if !warm.is_empty() {
        rest(cluster, started, Duration::from_secs(options.rest)).await?;
    }

    let mut spans = Vec::from_iter((0..teams.len()).map(|team| on_top(&rig.originals, team)));
    let feed = send(options.ingest_rate, cluster, &teams, &spans);
    let every = Duration::from_secs(if options.ingest_rate > 0 { options.delete_every } else { 0 });
    let deleter = Deleter { client, team: &teams[0], spans: &spans[0], feed: (&feed, 0), every };
    let (firing, fired) = oneshot::channel::<()>();
    let warm = async {
        let lead_in = Duration::from_secs(options.lead_in);
        footprint::print(cluster, "before searches", Instant::now()..Instant::now() + lead_in).await?;
        let warm = fire(options, cluster, &teams, &warm, lead_in).await?;
        footprint::print_sockets(cluster, "after searches").await?;
        anyhow::Ok((warm, Instant::now(), lose_zone(options, cluster, &teams, &zonal).await?))
    };
    let (warm, deleted) = tokio::join!(warm.inspect(|_| drop(firing)), deleter.until(fired.map(drop)));
    let (kept_rate, ((warm, warm_spent), whole_until, zonal)) = (feed.require_rate(), warm?);
    let mut logs = feed.stop().await?;
    logs.resize(teams.len(), Vec::new());
    spans[0].deleted = deleted?;
    // With nothing in flight this has one right answer, which no lost or leftover span can hide in.
    let all = Ask { team: 0, label: "all", search: Search::count("") };
    let all = Shot::fire(client, &teams[0], all, Instant::now()).await;
    drop(pinned);
    report::print_nodes(cluster, running.addressed).await?;
    let sound = cluster.check_health().and(cluster.check_store(&options.bucket.setup).await).and(kept_rate);

    // Senders to a frozen node wait out their own timeout.
    let is_timed = |sent: &&Sent| zonal.is_empty() || sent.sent + Duration::from_secs(1) < whole_until;
    let acknowledged = figures::acknowledgments(logs.iter().flatten().filter(is_timed));
    let megabytes = mb(logs.iter().flatten().map(|sent| sent.size.bytes).sum());
    println!("ingest: {megabytes:.0} MB, acknowledged at {} requests", figures::spread(&acknowledged));
    for (spans, log) in spans.iter_mut().zip(&logs) {
        spans.ends.end = log.last().map_or(0, |sent| sent.ends.end);
    }
    let live =
        Vec::from_iter(spans.iter().zip(&logs).map(|(spans, live)| Some(History { spans, live, shared: false })));
    let shots = [&cold[..], &warm, &zonal, &[all]].concat();
    let samples = block_in_place(|| answers.judge((&rig.originals, layouts), &live, &shots))?;
    if let Some(path) = &options.samples {
        volley::write_samples(path, &shots, &samples)?;
    }
    let (cold, warm) = samples[..shots.len() - 1].split_at(cold.len());
    let (warm, zonal) = warm.split_at(warm.len() - zonal.len());
    report::print("cold", cold, &cold_spent);
    let apart = options.no_counts.flatten().unwrap_or(0).min(options.bursts);
    let (first, warm) = warm.split_at(warm.len() / options.bursts.max(1) * apart);
    report::print("warm, no counts", first, &warm_spent[..apart]);
    report::print("warm", warm, &warm_spent[apart..]);
    let (lost, back) = zonal.split_at(zonal.len() / 2);
    report::print("a zone is lost", lost, &[]);
    report::print("it is back", back, &[]);
    figures::require_exact(&samples).and(sound)?;
    figures::require_ingest_rate(&acknowledged)?;
    let p99 = |count| latency(warm.iter().filter(|sample| sample.count == count), 0.99);
    println!("p99 with a count {:.0} ms, top 20 {:.0} ms", p99(true), p99(false));
    Ok(())
}

/// The searches of each burst. The cold one's come last, so that the warm ones are the same without it.
fn draw(options: &Options, answers: &Answers, teams: usize) -> anyhow::Result<Vec<Vec<Ask>>> {
    let (activity, mut rng) = (&zipf_shares(BURST.1)[..teams.min(BURST.1)], Rng::new(&[]));
    let each = options.searches.map_or((BURST.0 * activity.iter().sum::<f64>()).round(), f64::from) as usize;
    let needed = each * (options.bursts + 2 * usize::from(options.lose_zone) + usize::from(options.cold));
    let all = answers.searches(false).zip(answers.searches(options.narrowed));
    let wanted = all.filter(|(plain, _)| options.kinds.iter().any(|kind| kind.name() == plain.label));
    let mut asks = Vec::from_iter(wanted.map(|(_, ask)| ask).take(needed));
    ensure!(asks.len() == needed, "this takes {needed} searches, and the rig has {}; build it with more", asks.len());
    for (number, ask) in asks.iter_mut().enumerate() {
        ask.team = rng.weighted(activity);
        ask.search.count &= options.no_counts.is_none_or(|bursts| bursts.is_some_and(|bursts| number / each >= bursts));
    }
    Ok(asks.chunks(each).map(<[Ask]>::to_vec).collect())
}

async fn fire(
    options: &Options,
    cluster: &Cluster,
    teams: &[Team],
    bursts: &[Vec<Ask>],
    lead_in: Duration,
) -> anyhow::Result<(Vec<Shot>, Vec<Spent>)> {
    let (mut shots, mut spent) = (Vec::new(), Vec::new());
    for asks in bursts {
        sleep(lead_in / 2).await;
        let quiet = Reading::take(cluster).await?;
        sleep(lead_in / 2).await;
        let before = Reading::take(cluster).await?;
        shots.extend(volley::open_loop(&cluster.client, teams, asks, Duration::from_secs(options.window)).await?);
        let after = Reading::take(cluster).await?;
        spent.push(Spent::between(Some(&quiet).filter(|_| !lead_in.is_zero()), &before, &after));
    }
    Ok((shots, spent))
}

/// Makes the two bursts of `--lose-zone`. As a balancer would, the first leaves out the frozen nodes.
async fn lose_zone(
    options: &Options,
    cluster: &Cluster,
    teams: &[Team],
    bursts: &[Vec<Ask>],
) -> anyhow::Result<Vec<Shot>> {
    let (all, mut shots) = (&cluster.client, Vec::new());
    let others = all.urls().iter().enumerate().filter(|(node, _)| !options.bucket.setup.is_in_first_zone(*node));
    let clients = [all.among(others.map(|(_, url)| url.clone())), all.clone()];
    for ((asks, client), change) in bursts.iter().zip(clients).zip([Cluster::pause, Cluster::resume]) {
        cluster.in_first_zone(change)?;
        sleep(AFTER_CHANGE).await;
        shots.extend(volley::open_loop(&client, teams, asks, Duration::from_secs(options.window)).await?);
    }
    Ok(shots)
}

/// Waits until the nodes have stopped fetching tables.
async fn rest(cluster: &Cluster, started: Instant, longest: Duration) -> anyhow::Result<()> {
    let (until, mut read, mut is_idle) = (Instant::now() + longest, cluster.store_stats().await?.bytes_read, false);
    while !is_idle && Instant::now() < until {
        sleep(IDLE.1).await;
        let before = std::mem::replace(&mut read, cluster.store_stats().await?.bytes_read);
        is_idle = read - before < IDLE.0 && started.elapsed() > LEAST_REST;
    }
    let state = if is_idle { "are idle" } else { "may not have finished" };
    println!("{:.0?} after their start the nodes have read {:.0} MB, and {state}", started.elapsed(), mb(read));
    Ok(())
}

/// The spans that a team sends: later traces of the real load's agents, of which a team has its share in progress.
fn on_top(originals: &Originals, team: usize) -> Spans {
    let (model, from) = (Model { replaced: live::REPLACED, ..originals.model }, originals.end + (live::FROM - EPOCH));
    Spans { lane: (model.traces_before(originals.end) + 1, team as u64 + 1), ends: from..from, ..Spans::new(model, 0) }
}

fn send(rate: u64, cluster: &Cluster, teams: &[Team], spans: &[Spans]) -> Feed {
    let source = |((team, spans), share): ((&Team, &Spans), f64)| Source {
        team: team.clone(),
        clients: vec![cluster.client.clone()],
        stream: spans.rest(),
        until: u64::MAX,
        rate: Some(rate as f64 * share),
        needle: None,
    };
    let sending = teams.par_iter().zip(spans).zip(zipf_shares(teams.len())).filter(|_| rate > 0);
    let sources = block_in_place(|| sending.map(source).collect());
    Feed::start(sources, Shape { request_bytes: 250_000, compress: true, in_flight: 2048 })
}
