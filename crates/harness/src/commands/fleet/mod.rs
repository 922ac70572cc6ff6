//! `fleet`: one of many machines that load a large cluster together.
//!
//! The machines never talk to each other. Each sends its own lanes of the teams' traces and makes its share of the
//! searches, drawn from those lanes. It checks three things: words planted in single requests, just after their
//! acknowledgment; the searches, by a scan of its lanes; and at the end, that each lane holds exactly the spans that
//! were acknowledged. For a team in one lane the scan is a full check. For a larger one it sees only its own part.

mod costs;
mod lanes;
mod report;

use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::Context;
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use rayon::prelude::*;
use tokio::task::block_in_place;
use tokio::time::{sleep_until, timeout};

pub use report::{PoolOptions, pool};

use self::costs::{BURST_SECONDS, Readings};
use self::lanes::Lane;
use self::report::{PERIOD, Report};
use crate::client::{Client, Failure, PATIENCE, Search, Team};
use crate::cluster::{Cluster, Setup, process};
use crate::corpus::Spans;
use crate::feed::{self, Feed, NEEDLE_FIELD, Sent, Shape, Source};
use crate::figures::Sample;
use crate::generate::{EPOCH, Model};
use crate::oracle::History;
use crate::queries::{self, Ask, Kind};
use crate::rng::Rng;
use crate::units::parse_bytes;
use crate::volley::{self, Shot};

/// Streams start this far in, where traces of every age are in progress.
const FROM: u64 = EPOCH + 1_200_000_000_000;
/// The largest teams make the searches.
const SEARCHING_TEAMS: usize = 40;
const BURST_WINDOW: Duration = Duration::from_secs(3);

/// Options of `fleet`. All but `--index` and `--out` must be the same on every machine.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// This machine's number, from 0.
    #[arg(long, default_value_t = 0)]
    index: usize,
    /// How many load machines there are.
    #[arg(long, default_value_t = 1)]
    count: usize,
    /// Where to write this machine's report, for `pool`.
    #[arg(long)]
    out: PathBuf,
    /// When to begin, in Unix seconds. Leave time to make the teams and draw the searches.
    #[arg(long)]
    start_at: Option<u64>,
    /// Names the run's teams and seeds its traces. Each run on a cluster needs its own.
    #[arg(long, default_value_t = 1)]
    run: u64,
    /// How long to send spans.
    #[arg(long, default_value_t = 600)]
    seconds: u64,
    /// Protobuf a second from all machines, counted before compression.
    #[arg(long, value_parser = parse_bytes, default_value = "1.5GB")]
    rate: u64,
    /// Teams, whose sizes follow Zipf's law.
    #[arg(long, default_value_t = 900)]
    teams: usize,
    /// Agents on all machines. Each has a connection and a trace in progress.
    #[arg(long, default_value_t = 30_000)]
    connections: usize,
    /// A request is closed once it is this large.
    #[arg(long, value_parser = parse_bytes, default_value = "250KB")]
    request_size: u64,
    /// The share of model calls that send the conversation again.
    #[arg(long, default_value_t = 1.0)]
    repetition: f64,
    /// The seconds at which bursts begin, separated by commas.
    #[arg(long, value_delimiter = ',')]
    burst_at: Vec<u64>,
    /// Searches in each burst, from all machines, within three seconds. Several numbers give each burst its own.
    #[arg(long, value_delimiter = ',', default_value = "600")]
    searches: Vec<usize>,
    /// The second at which the largest team begins to flood. Other teams are timed in it, and as long before it.
    #[arg(long)]
    flood_at: Option<u64>,
    /// How long the flood lasts.
    #[arg(long, default_value_t = 20)]
    flood_seconds: u64,
    /// Its counts of common phrases a second, from all machines. They are not sent again when refused.
    #[arg(long, default_value_t = 2000)]
    flood_rate: usize,
    /// The most that this machine scans to check searches. Smaller lanes come first.
    #[arg(long, value_parser = parse_bytes, default_value = "20GB")]
    scan: u64,
    /// First leave local nodes alone for this many seconds, and then measure their CPU for as long again.
    #[arg(long, conflicts_with = "urls", value_parser = clap::value_parser!(u64).range(1..))]
    idle: Option<u64>,
    #[command(flatten)]
    setup: Setup,
}

/// Searches that are sent evenly over a window.
struct Phase {
    name: String,
    at: Duration,
    window: Duration,
    asks: Vec<Ask>,
}

/// This machine's part of the run. Its lists are by lane.
struct Machine<'a> {
    options: &'a Options,
    client: Client,
    lanes: Vec<Lane>,
    teams: Vec<Team>,
    spans: Vec<Spans>,
}

fn burst_name(at: u64) -> String {
    format!("burst at {at:>3} s")
}

impl Options {
    fn team_name(&self, team: usize) -> String {
        format!("fleet-{}-{team:03}", self.run)
    }

    fn agents(&self, share: f64) -> usize {
        ((self.connections as f64 * share).round() as usize).max(1)
    }
}

impl<'a> Machine<'a> {
    async fn new(options: &'a Options, cluster: &Cluster) -> anyhow::Result<Machine<'a>> {
        let mut lanes = lanes::plan(options.teams, options.count);
        lanes.retain(|lane| lane.machine == options.index);
        anyhow::ensure!(!lanes.is_empty(), "machine {} of {} has nothing to send", options.index, options.count);
        let create = |lane: &Lane| {
            let name = options.team_name(lane.team);
            async move { cluster.team(&name).await }
        };
        let teams = stream::iter(&lanes).map(create).buffered(4).try_collect().await?;
        // Searches are drawn from what will surely have been sent by the time of the first.
        let probes_at = options.flood_at.map(|at| at.saturating_sub(options.flood_seconds));
        let first = options.burst_at.iter().copied().chain(probes_at).min().unwrap_or(0).min(options.seconds).max(1);
        let spans = |lane: &Lane| {
            let team_share = lane.share * lane.lane.1 as f64;
            let agents = options.agents(team_share) as u32;
            let model = Model { seed: options.run, repetition: options.repetition, agents, replaced: 0.0 };
            let ends = FROM..FROM + model.time_for(0.8 * team_share * (options.rate * first) as f64);
            Spans { lane: lane.lane, ends, ..Spans::new(model, lane.team as u32) }
        };
        Ok(Machine { options, client: cluster.client.clone(), spans: lanes.iter().map(spans).collect(), lanes, teams })
    }

    fn word(&self, lane: usize) -> String {
        format!("lane{}x{}", self.lanes[lane].team, self.lanes[lane].lane.0)
    }

    fn sources(&self) -> Vec<Source> {
        let source = |(index, lane): (usize, &Lane)| {
            let mut rng = Rng::new(&[lane.team as u64, lane.lane.0]);
            let agent = |_| self.client.staying_with(rng.below(self.client.urls().len()));
            Source {
                team: self.teams[index].clone(),
                clients: (0..self.options.agents(lane.share)).map(agent).collect(),
                stream: Spans { ends: FROM..FROM, ..self.spans[index].clone() }.rest(),
                until: u64::MAX,
                rate: Some(self.options.rate as f64 * lane.share),
                needle: Some(self.word(index)),
            }
        };
        self.lanes.par_iter().enumerate().map(source).collect()
    }

    /// This machine's part of phases that have these numbers of searches, by the teams from `first_team` on.
    fn draw(&self, sizes: &[usize], first_team: usize, count_every: usize) -> anyhow::Result<Vec<Vec<Ask>>> {
        let activity = |lanes: &[Lane]| -> Vec<f64> {
            lanes
                .iter()
                .map(|lane| if (first_team..SEARCHING_TEAMS).contains(&lane.team) { lane.share } else { 0.0 })
                .collect()
        };
        let all = lanes::plan(self.options.teams, self.options.count);
        let (weights, mut rng) = (activity(&all), Rng::new(&[self.options.run]));
        let own =
            |&size: &usize| (0..size).filter(|_| all[rng.weighted(&weights)].machine == self.options.index).count();
        let sizes: Vec<usize> = sizes.iter().map(own).collect();
        let seed = Rng::new(&[self.options.run, self.options.index as u64, first_team as u64]).bits();
        let spans: Vec<&Spans> = self.spans.iter().collect();
        let asks = queries::mix(&spans, &activity(&self.lanes), &Kind::ALL, (sizes.iter().sum(), count_every), seed)?;
        let mut asks = asks.into_iter();
        Ok(sizes.into_iter().map(|size| asks.by_ref().take(size).collect()).collect())
    }

    fn phases(&self) -> anyhow::Result<Vec<Phase>> {
        let Options { burst_at, searches, flood_at, flood_seconds, .. } = self.options;
        let sizes: Vec<usize> = (0..burst_at.len()).map(|i| searches[i.min(searches.len() - 1)]).collect();
        let burst =
            |(&at, asks)| Phase { name: burst_name(at), at: Duration::from_secs(at), window: BURST_WINDOW, asks };
        let mut phases: Vec<Phase> = burst_at.iter().zip(self.draw(&sizes, 0, 10)?).map(burst).collect();
        if let Some(at) = flood_at.map(Duration::from_secs) {
            let window = Duration::from_secs(*flood_seconds);
            let probes = self.draw(&[15 * *flood_seconds as usize; 2], 1, 10)?;
            let names = [("quiet", at.saturating_sub(window)), ("flooded", at)];
            phases.extend(names.into_iter().zip(probes).map(|((name, at), asks)| Phase {
                name: name.into(),
                at,
                window,
                asks,
            }));
        }
        Ok(phases)
    }

    async fn fire(&self, phase: &Phase, start: Instant) -> anyhow::Result<Vec<Shot>> {
        // Machines take turns within each gap, instead of all sending at the same instants.
        let turn = self.options.index as f64 / (self.options.count * phase.asks.len().max(1)) as f64;
        sleep_until((start + phase.at + phase.window.mul_f64(turn)).into()).await;
        volley::open_loop(&self.client, &self.teams, &phase.asks, phase.window).await
    }

    async fn flood(&self, flooder: Option<(Team, Vec<Ask>)>, start: Instant) -> anyhow::Result<[u64; 3]> {
        let (Some((team, asks)), Some(at)) = (flooder, self.options.flood_at) else { return Ok([0; 3]) };
        let rate = self.options.flood_rate as f64 / self.options.count as f64;
        let mut tasks = Vec::new();
        for (number, ask) in asks.iter().cycle().take((rate * self.options.flood_seconds as f64) as usize).enumerate() {
            sleep_until((start + Duration::from_secs_f64(at as f64 + number as f64 / rate)).into()).await;
            let (client, team, search) = (self.client.clone(), team.clone(), ask.search.clone());
            tasks.push(tokio::spawn(async move {
                match timeout(PATIENCE, client.search_at(client.next_node(), &team, &search)).await {
                    Ok(Ok(_)) => 0,
                    Ok(Err(Failure::Refused { .. })) => 1,
                    _ => 2,
                }
            }));
        }
        let outcomes = try_join_all(tasks).await?;
        Ok([0, 1, 2].map(|outcome| outcomes.iter().filter(|&&got| got == outcome).count() as u64))
    }

    /// Counts a planted word, which must be in exactly `expected` spans.
    async fn count(&self, label: &'static str, lane: usize, word: String, expected: u64) -> Sample {
        let ask = Ask { team: lane, label, search: Search::count(format!("@{NEEDLE_FIELD}:{word}")) };
        let shot = Shot::fire(&self.client, &self.teams[lane], ask, Instant::now()).await;
        let total = shot.tried.result.as_ref().ok().map(|reply| reply.total).filter(|&total| total != Some(expected));
        let wrong =
            total.map(|total| shot.describe(&format!("the total is {total:?}, and {expected} were acknowledged")));
        Sample { matches: Some(expected), wrong, ..shot.sample() }
    }

    /// Once a second, looks for a request of a random lane: the latest that was acknowledged, or any.
    async fn needles(&self, feed: &Feed, start: Instant) -> Vec<Sample> {
        let look = |second: u64| async move {
            let mut rng = Rng::new(&[self.options.index as u64, second]);
            sleep_until((start + Duration::from_secs_f64(second as f64 - rng.unit())).into()).await;
            let lane = rng.weighted(&self.lanes.iter().map(|lane| lane.share).collect::<Vec<_>>());
            let log = feed.log(lane);
            let before = if rng.chance(0.5) { log.len() } else { rng.below(log.len() + 1) };
            let request = log[..before].iter().rposition(|sent| sent.acknowledged.is_some())?;
            Some(self.count("needle", lane, feed::needle(&self.word(lane), request), log[request].size.spans).await)
        };
        join_all((1..=self.options.seconds).map(look)).await.into_iter().flatten().collect()
    }

    async fn account(&self, logs: &[Vec<Sent>]) -> Vec<Sample> {
        let count = |(lane, log): (usize, &Vec<Sent>)| {
            self.count("lane", lane, self.word(lane), log.iter().map(|sent| sent.size.spans).sum())
        };
        stream::iter(logs.iter().enumerate()).map(count).buffered(4).collect().await
    }

    fn judge(&mut self, logs: &[Vec<Sent>], shots: &[Shot]) -> anyhow::Result<Vec<Sample>> {
        let mut budget = self.options.scan;
        let mut histories = Vec::new();
        for (lane, (spans, log)) in self.spans.iter_mut().zip(logs).enumerate().rev() {
            spans.ends.end = log.last().map_or(FROM, |sent| sent.ends.end);
            let left = budget.checked_sub(log.iter().map(|sent| sent.size.bytes).sum());
            let left = left.filter(|_| shots.iter().any(|shot| shot.ask.team == lane));
            histories.push(left.map(|_| History { shared: spans.lane.1 > 1, spans, live: log }));
            budget = left.unwrap_or(budget);
        }
        histories.reverse();
        volley::judge(&histories, shots)
    }
}

/// The cluster's backlog at the end of each period.
async fn watch(cluster: &Cluster, options: &Options, start: Instant) -> Vec<(u64, [u64; 4])> {
    let look = |period: u64| async move {
        sleep_until((start + Duration::from_secs((period + 1) * PERIOD)).into()).await;
        let status = timeout(Duration::from_secs(PERIOD), cluster.status()).await.ok()?.ok()?;
        let sum = status.sum();
        Some((period * PERIOD, [status.unsealed_bytes, status.compactions_pending, sum.segments, sum.stored_bytes]))
    };
    let periods = if options.index == 0 { options.seconds / PERIOD } else { 0 };
    join_all((0..periods).map(look)).await.into_iter().flatten().collect()
}

fn start_time(options: &Options) -> anyhow::Result<Instant> {
    let Some(at) = options.start_at else { return Ok(Instant::now()) };
    let wait = (UNIX_EPOCH + Duration::from_secs(at)).duration_since(SystemTime::now());
    Ok(Instant::now() + wait.context("this machine was not ready by --start-at")?)
}

/// Runs this machine's part, writes its report, and prints its own figures.
pub async fn run(options: &Options) -> anyhow::Result<()> {
    let opening = Instant::now();
    let cluster = Cluster::open(&options.setup).await?;
    if options.setup.urls.is_empty() && !options.setup.attach {
        println!("{} nodes were ready in {:.1?}", cluster.nodes().len(), opening.elapsed());
    }
    let mut machine = Machine::new(options, &cluster).await?;
    if let Some(seconds) = options.idle {
        costs::idle(&cluster, seconds).await;
    }
    let (phases, sources) = block_in_place(|| anyhow::Ok((machine.phases()?, machine.sources())))?;
    let mut flooder = None;
    if options.flood_at.is_some() {
        let asks = block_in_place(|| queries::mix(&[&machine.spans[0]], &[1.0], &[Kind::CommonPhrase], (200, 1), 0))?;
        flooder = Some((cluster.team(&options.team_name(0)).await?, asks));
    }
    let connections = sources.iter().map(|source| source.clients.len()).sum();
    let Options { index, count: machines, seconds, rate, .. } = *options;
    let mut report = Report { index, machines, seconds, rate, connections, ..Report::default() };

    let (pinned, start) = (cluster.pin_load()?, start_time(options)?);
    println!("ready: {} lanes, {connections} connections, {:.0?} to wait", sources.len(), start - Instant::now());
    sleep_until(start.into()).await;
    let own_cpu = || process::cpu_seconds(std::process::id()).unwrap_or(0.0);
    let (cpu, shape) =
        (own_cpu(), Shape { request_bytes: options.request_size, compress: true, in_flight: connections.max(64) });
    let feed = Feed::start(sources, shape);
    let (shots, flood, needles, statuses, readings, ()) = tokio::join!(
        try_join_all(phases.iter().map(|phase| machine.fire(phase, start))),
        machine.flood(flooder, start),
        machine.needles(&feed, start),
        watch(&cluster, options, start),
        Readings::take(&cluster, start, options.burst_at.iter().map(|at| at + BURST_SECONDS).fold(seconds, u64::max)),
        feed.stop_at(start + Duration::from_secs(seconds)),
    );
    let logs = feed.finish().await?;
    (report.cpu_seconds, report.flood) = (own_cpu() - cpu, flood?);
    drop(pinned);

    report.add_requests(logs.iter().flatten(), start);
    statuses.into_iter().for_each(|(second, status)| report.timeline.entry(second).or_default().status = Some(status));
    report.samples.insert("needles".into(), needles);
    report.samples.insert("totals of lanes".into(), machine.account(&logs).await);
    let mut samples = block_in_place(|| machine.judge(&logs, &shots?.concat()))?.into_iter();
    for phase in phases {
        report.samples.insert(phase.name, samples.by_ref().take(phase.asks.len()).collect());
    }
    report.samples.values_mut().flatten().for_each(|sample| sample.team = machine.lanes[sample.team].team);
    std::fs::write(&options.out, serde_json::to_vec(&report)?)
        .with_context(|| format!("writing {}", options.out.display()))?;
    readings.print_ingest(report.acknowledged.bytes, seconds, &options.burst_at);
    let late: Vec<u64> = options.burst_at.iter().copied().filter(|&at| at >= seconds).collect();
    readings.print_searches(&late, &Vec::from_iter(late.iter().flat_map(|&at| &report.samples[&burst_name(at)])));
    cluster.check_store(&options.setup).await?;
    report::print(&[report])?;
    cluster.check_health()
}
