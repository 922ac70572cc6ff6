//! `fleet`: one of many machines that load a large cluster together.
//!
//! The machines never talk to each other. Each sends its own lanes of the teams' traces and makes its share of the
//! searches, drawn from those lanes. It checks three things: words planted in single requests, just after their
//! acknowledgment; the searches, by a scan of its lanes; and at the end, that each lane holds exactly the spans that
//! were acknowledged, less those replaced or deleted. For a team in one lane the scan is a full check. For a larger one it sees only its own part.

mod costs;
mod lanes;
mod load;

mod readings;
mod report;
mod shapes;
mod tally;
mod threads;

use std::ops::Range;
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::Context;
use futures::FutureExt;
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use tokio::task::block_in_place;
use tokio::time::{sleep_until, timeout};

pub use lanes::Lane;
pub use load::{Load, Traffic};
pub use report::{PERIOD, Period, PoolOptions, Report, pool, timeline};
pub use shapes::{ShapesOptions, shapes};

use self::costs::Meter;
use self::readings::{BURST_SECONDS, Readings};
use crate::client::{Client, Failure, PATIENCE, Team, TeamStatus};
use crate::cluster::{Cluster, Setup, footprint, process, store};
use crate::corpus::Spans;
use crate::feed::{Feed, Manifest, Sent};
use crate::figures::Sample;
use crate::live::FROM;
use crate::oracle::History;
use crate::queries::{self, Ask, COUNT_EVERY, Kind};
use crate::rng::Rng;
use crate::units::parse_bytes;
use crate::volley::{self, Shot};

/// The largest teams make the searches.
pub const SEARCHING_TEAMS: usize = 40;
/// A burst is sent over this time.
pub const BURST_WINDOW: Duration = Duration::from_secs(3);
/// Drawing takes seconds for each team, so bursts share a drawing until this many times as much has been sent.
const REDRAW_AT: f64 = 1.5;

/// Options of `fleet`. All but `--index` and `--out` must be the same on every machine.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// This machine's number, from 0.
    #[arg(long, default_value_t = 0)]
    index: usize,
    /// How many load machines there are.
    #[arg(long, default_value_t = 1)]
    count: usize,
    /// Where to write this machine's report, for `pool`. It is written anew every ten seconds, and compressed if
    /// the name ends in `.gz`.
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
    #[command(flatten)]
    traffic: Traffic,
    /// The test stores behind `--urls`, separated by commas. The run fails unless they have `--latency-ms` and
    /// `--fail-rate`.
    #[arg(long, value_delimiter = ',', requires = "urls")]
    store_urls: Vec<String>,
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
    /// The most that this machine scans to check searches. Smaller lanes come first, and then earlier bursts.
    #[arg(long, value_parser = parse_bytes, default_value = "20GB")]
    scan: u64,
    /// First leave local nodes alone for this many seconds, and then measure what they use for as long again.
    #[arg(long, conflicts_with = "urls", value_parser = clap::value_parser!(u64).range(4..))]
    idle: Option<u64>,
    /// The seconds at which the nodes of the first zone freeze, and at which they wake, separated by a comma.
    #[arg(long, value_delimiter = ',', requires = "zones")]
    freeze_zone_at: Vec<u64>,
    // It shows on one machine what a hundred do. It is off because it needs real-time priority, and cores that nothing else
    // uses. Turn it on to judge scheduling or a search's path. See `journal/slow-cores.md`.
    /// The percent of its cores that each node loses during the load, separated by commas. The last is for all further
    /// nodes too. It needs real-time priority.
    #[arg(long, value_delimiter = ',', requires = "nodes_apart", value_parser = clap::value_parser!(u8).range(..=90))]
    slow_cores: Vec<u8>,
    // It counts the merges that a short run would leave undone. It is off because that can take minutes. Turn it on to
    // measure ingest. See `journal/ingest-shapes.md`.
    /// Afterwards, seal everything and merge each team as far as the caps allow, and count that toward the cost of ingest.
    #[arg(long, conflicts_with = "urls")]
    finish_merges: bool,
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

/// This machine's part of the run.
struct Machine<'a> {
    options: &'a Options,
    load: Load,
}

fn burst_name(at: u64) -> String {
    format!("burst at {at:>4} s")
}

impl Options {
    fn team_name(&self, team: usize) -> String {
        format!("fleet-{}-{team:03}", self.run)
    }

    fn is_frozen(&self, node: usize, at: Duration) -> bool {
        self.setup.is_in_first_zone(node)
            && self.freeze_zone_at.iter().filter(|&&second| second <= at.as_secs()).count() % 2 == 1
    }
}

impl<'a> Machine<'a> {
    async fn new(options: &'a Options, cluster: &Cluster) -> anyhow::Result<Machine<'a>> {
        let (traffic, nodes) = ((&options.traffic, options.run), (&cluster.client, cluster.admin_token()));
        let load = Load::new(traffic, (options.index, options.count), nodes, |team| options.team_name(team)).await?;
        Ok(Machine { options, load })
    }

    fn sent_by(&self, lane: usize, second: u64) -> Spans {
        self.options.traffic.sent_by(self.options.run, &self.load.lanes[lane], second.min(self.options.seconds))
    }

    /// This machine's part of phases from some second on that have these numbers of searches, by the teams from
    /// `first_team` on.
    fn draw(&self, second: u64, sizes: &[usize], first_team: usize) -> anyhow::Result<Vec<Vec<Ask>>> {
        let activity = |lanes: &[Lane]| -> Vec<f64> {
            lanes
                .iter()
                .map(|lane| if (first_team..SEARCHING_TEAMS).contains(&lane.team) { lane.share } else { 0.0 })
                .collect()
        };
        let all = self.options.traffic.lanes(self.options.count);
        let (weights, mut rng) = (activity(&all), Rng::new(&[self.options.run, second]));
        let own =
            |&size: &usize| (0..size).filter(|_| all[rng.weighted(&weights)].machine == self.options.index).count();
        let sizes: Vec<usize> = sizes.iter().map(own).collect();
        let seed = Rng::new(&[self.options.run, self.options.index as u64, first_team as u64, second]).bits();
        let spans: Vec<Spans> = (0..self.load.lanes.len()).map(|lane| self.sent_by(lane, second)).collect();
        let spans: Vec<&Spans> = spans.iter().collect();
        let asks =
            queries::mix(&spans, &activity(&self.load.lanes), &Kind::ALL, (sizes.iter().sum(), COUNT_EVERY), seed)?;
        let mut asks = asks.into_iter();
        Ok(sizes.into_iter().map(|size| asks.by_ref().take(size).collect()).collect())
    }

    fn phases(&self) -> anyhow::Result<Vec<Phase>> {
        let Options { burst_at, searches, flood_at, flood_seconds, .. } = self.options;
        let sizes: Vec<usize> = (0..burst_at.len()).map(|i| searches[i.min(searches.len() - 1)]).collect();
        let burst =
            |(&at, asks)| Phase { name: burst_name(at), at: Duration::from_secs(at), window: BURST_WINDOW, asks };
        let mut asks = Vec::new();
        while let Some(&first) = burst_at.get(asks.len()) {
            let alike = burst_at[asks.len()..].iter().take_while(|&&at| at as f64 <= REDRAW_AT * first as f64).count();
            asks.extend(self.draw(first, &sizes[asks.len()..][..alike], 0)?);
        }
        let mut phases: Vec<Phase> = burst_at.iter().zip(asks).map(burst).collect();
        if let Some(at) = flood_at.map(Duration::from_secs) {
            let window = Duration::from_secs(*flood_seconds);
            let probes = self.draw(at.saturating_sub(window).as_secs(), &[15 * *flood_seconds as usize; 2], 1)?;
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

    /// Makes a phase's searches, and adds them to the report unchecked.
    async fn fire(&self, phase: &Phase, start: Instant, report: &Mutex<Report>) -> anyhow::Result<Vec<Shot>> {
        // Machines take turns within each gap, instead of all sending at the same instants.
        let turn = self.options.index as f64 / (self.options.count * phase.asks.len().max(1)) as f64;
        sleep_until((start + phase.at + phase.window.mul_f64(turn)).into()).await;
        // As a balancer would, it leaves out the nodes that are frozen already.
        let live =
            self.load.client.urls().iter().enumerate().filter(|(node, _)| !self.options.is_frozen(*node, phase.at));
        let client = self.load.client.among(live.map(|(_, url)| url.clone()));
        let first = Rng::new(&[self.options.index as u64, phase.at.as_secs()]).below(1 << 20);
        let shots = volley::open_loop(&client.starting_at(first), &self.load.teams, &phase.asks, phase.window).await?;
        let mut report = report.lock();
        report.asked.insert(phase.name.clone(), phase.at.as_secs());
        report.samples.insert(phase.name.clone(), shots.iter().map(Shot::sample).collect());
        Ok(shots)
    }

    /// The nodes whose metrics this machine reads.
    fn own_nodes(&self) -> impl Iterator<Item = usize> {
        (self.options.index..self.load.client.urls().len()).step_by(self.options.count)
    }

    /// What those have spent since a meter was read, with the merges that `--finish-merges` waits for.
    async fn spent(&self, cluster: &Cluster, meter: &Meter, requests: usize) -> anyhow::Result<costs::Spent> {
        let mut spent = vec![(costs::REQUESTS, requests as f64)];
        if self.options.finish_merges {
            let (began, cpu) = (Instant::now(), cluster.cpu_seconds());
            cluster.flush().await?;
            self.load.client.compact(cluster.admin_token()).await?;
            let TeamStatus { segments, stored_bytes, .. } = cluster.settle().await?.sum();
            println!("the merges had finished {:.0?} later, and left {segments} segments", began.elapsed());
            spent.extend([(costs::CPU_FINISHING, cluster.cpu_seconds() - cpu), (costs::STORED, stored_bytes as f64)]);
        }
        let counted = Meter::read(cluster, self.own_nodes()).await?.since(meter);
        Ok(counted.into_iter().chain(spent.into_iter().map(|(name, total)| (name.into(), total))).collect())
    }

    /// How long spans are sent before the first phase.
    fn quiet(&self, phases: &[Phase]) -> Duration {
        phases.iter().map(|phase| phase.at).fold(Duration::from_secs(self.options.seconds), Duration::min)
    }

    /// Notes how full the threads of those nodes are, before the first phase and in each.
    async fn watch_threads(&self, phases: &[Phase], start: Instant, report: &Mutex<Report>) {
        let quiet = self.quiet(phases);
        let windows = phases.iter().map(|phase| (phase.name.as_str(), phase.at..phase.at + phase.window));
        let watch = async |(name, window): (&str, Range<Duration>)| {
            let uses =
                threads::watch(&self.load.client, self.own_nodes(), start + window.start..start + window.end).await;
            report.lock().threads.insert(name.into(), uses);
        };
        join_all(windows.chain([("before searches", quiet / 2..quiet)]).map(watch)).await;
    }

    async fn flood(&self, flooder: Option<(Team, Vec<Ask>)>, start: Instant) -> anyhow::Result<[u64; 3]> {
        let (Some((team, asks)), Some(at)) = (flooder, self.options.flood_at) else { return Ok([0; 3]) };
        let rate = self.options.flood_rate as f64 / self.options.count as f64;
        let mut tasks = Vec::new();
        for (number, ask) in asks.iter().cycle().take((rate * self.options.flood_seconds as f64) as usize).enumerate() {
            sleep_until((start + Duration::from_secs_f64(at as f64 + number as f64 / rate)).into()).await;
            let (client, team, search) = (self.load.client.clone(), team.clone(), ask.search.anew());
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

    /// Judges the shots that `--scan` allows, and leaves the others unchecked.
    fn judge(&mut self, logs: &[Vec<Sent>], manifests: &[Manifest], shots: &[Shot]) -> anyhow::Result<Vec<Sample>> {
        let (mut budget, mut samples) = (self.options.scan, Vec::from_iter(shots.iter().map(Shot::sample)));
        let mut chosen = Vec::new();
        for (lane, (spans, log)) in self.load.spans.iter_mut().zip(logs).enumerate().rev() {
            let before = |shot: &Shot| &log[..log.partition_point(|sent| sent.sent <= shot.received)];
            let bytes = |shot: &Shot| before(shot).iter().map(|sent| sent.size.bytes).sum::<u64>();
            let own = (0..shots.len()).filter(|&at| shots[at].ask.team == lane && bytes(&shots[at]) <= budget);
            let own: Vec<usize> = own.collect();
            let last = own.iter().map(|&at| &shots[at]).max_by_key(|shot| shot.received);
            spans.ends.end = last.and_then(|shot| before(shot).last()).map_or(FROM, |sent| sent.ends.end);
            budget -= last.map_or(0, bytes);
            chosen.extend(own);
        }
        let ranges = Vec::from_iter(manifests.iter().zip(logs).map(|(manifest, log)| manifest.in_ranges(log, FROM)));
        let histories = self.load.spans.iter().zip(&ranges);
        let histories: Vec<_> =
            histories.map(|(spans, live)| Some(History { shared: spans.lane.1 > 1, spans, live })).collect();
        let judged = volley::judge(&histories, &Vec::from_iter(chosen.iter().map(|&at| shots[at].clone())))?;
        chosen.into_iter().zip(judged).for_each(|(at, sample)| samples[at] = sample);
        Ok(samples)
    }

    /// Writes the report after each period, so that a run that is cut short leaves one. The first machine adds the
    /// cluster's backlog.
    async fn watch(
        &self,
        cluster: &Cluster,
        feed: &Feed,
        start: Instant,
        report: &Mutex<Report>,
    ) -> anyhow::Result<()> {
        for second in (0..self.options.seconds / PERIOD).map(|period| period * PERIOD) {
            sleep_until((start + Duration::from_secs(second + PERIOD)).into()).await;
            if self.options.index == 0
                && let Ok(Ok(status)) = timeout(Duration::from_secs(PERIOD / 2), cluster.status()).await
            {
                let sum = status.sum();
                let backlog = [status.unsealed_bytes, status.compactions_pending, sum.segments, sum.stored_bytes];
                report.lock().timeline.entry(second).or_default().status = Some(backlog);
            }
            block_in_place(|| {
                let mut copy = report.lock().clone();
                (0..self.load.lanes.len()).for_each(|lane| copy.add_requests(feed.log(lane).iter(), start));
                copy.save(&self.options.out)
            })?;
        }
        Ok(())
    }
}

async fn freeze_zone(cluster: &Cluster, options: &Options, start: Instant) -> anyhow::Result<()> {
    for (&second, act) in options.freeze_zone_at.iter().zip([Cluster::pause, Cluster::resume].iter().cycle()) {
        sleep_until((start + Duration::from_secs(second)).into()).await;
        cluster.in_first_zone(*act)?;
    }
    Ok(())
}

fn start_time(options: &Options) -> anyhow::Result<Instant> {
    let Some(at) = options.start_at else { return Ok(Instant::now()) };
    let wait = (UNIX_EPOCH + Duration::from_secs(at)).duration_since(SystemTime::now());
    Ok(Instant::now() + wait.context("this machine was not ready by --start-at")?)
}

/// Runs this machine's part, writes its report, and prints its own figures.
pub async fn run(options: &Options) -> anyhow::Result<()> {
    measure(options).await.map(drop)
}

async fn measure(options: &Options) -> anyhow::Result<Report> {
    anyhow::ensure!(options.burst_at.is_sorted_by(|a, b| a < b), "each burst must be later than the one before");
    let opening = Instant::now();
    let cluster = Cluster::open(&options.setup).await?;
    if options.setup.urls.is_empty() && !options.setup.attach {
        println!("{} nodes were ready in {:.1?}", cluster.nodes().len(), opening.elapsed());
    }
    let mut machine = Machine::new(options, &cluster).await?;
    if let Some(length) = options.idle.map(Duration::from_secs) {
        footprint::print(&cluster, "idle", Instant::now() + length..Instant::now() + 2 * length).await?;
    }
    let (phases, sources) = block_in_place(|| anyhow::Ok((machine.phases()?, machine.load.sources())))?;
    let mut flooder = None;
    if options.flood_at.is_some() {
        let spans = machine.sent_by(0, options.flood_at.unwrap_or(0));
        let asks = block_in_place(|| queries::mix(&[&spans], &[1.0], &[Kind::CommonPhrase], (200, 1), 0))?;
        flooder = Some((cluster.team(&options.team_name(0)).await?, asks));
    }
    let connections = machine.load.connections();
    let Options { index, count: machines, seconds, .. } = *options;
    let (pinned, meter) = (cluster.pin_load()?, Meter::read(&cluster, machine.own_nodes()).await?);
    let (mut slow_cores, start) = (cluster.slow_cores(&options.slow_cores)?, start_time(options)?);
    let rate = options.traffic.whole_rate();
    let report = Mutex::new(Report { index, machines, seconds, rate, connections, ..Report::default() });
    println!("ready: {} lanes, {connections} connections, {:.0?} to wait", sources.len(), start - Instant::now());
    sleep_until(start.into()).await;
    let own_cpu = || process::cpu_seconds(std::process::id()).unwrap_or(0.0);
    let (cpu, feed) = (own_cpu(), machine.load.start(sources, Duration::ZERO));
    let (end, quiet) = (start + Duration::from_secs(seconds), machine.quiet(&phases));
    let (shots, flood, needles, deleted, watched, readings, footprint, frozen, (), ()) = tokio::join!(
        try_join_all(phases.iter().map(|phase| machine.fire(phase, start, &report))),
        machine.flood(flooder, start),
        machine.load.needles(&feed, start, sleep_until(end.into()).boxed()),
        machine.load.delete(&feed, sleep_until(end.into()).boxed()),
        machine.watch(&cluster, &feed, start, &report),
        Readings::take(&cluster, start, options.burst_at.iter().map(|at| at + BURST_SECONDS).fold(seconds, u64::max)),
        footprint::print(&cluster, "before searches", start + quiet / 2..start + quiet),
        freeze_zone(&cluster, options, start),
        machine.watch_threads(&phases, start, &report),
        feed.stop_at(end),
    );
    let (mut report, kept_rate) = (report.into_inner(), feed.require_rate());
    report.lag_seconds = feed.lag().as_secs_f64();
    let spun = slow_cores.stop().as_secs_f64();
    let (logs, manifests): (Vec<_>, Vec<_>) =
        watched.and(footprint).and(frozen).and(feed.finish_with_manifests().await)?.into_iter().unzip();
    (report.cpu_seconds, report.flood) = (own_cpu() - cpu - spun, flood?);
    footprint::print_sockets(&cluster, "at the end").await?;
    drop(pinned);
    report.add_requests(logs.iter().flatten(), start);
    report.save(&options.out)?;
    report.spent = machine.spent(&cluster, &meter, logs.iter().map(Vec::len).sum()).await?;

    let totals = machine.load.totals(&logs, std::future::pending().boxed()).await;
    let store_as_stated = match options.store_urls.get(index % options.store_urls.len().max(1)) {
        Some(url) => store::check(&Client::new([url.clone()]), &options.setup).await,
        None => cluster.check_store(&options.setup).await,
    };
    report.failure = kept_rate.and(store_as_stated).err().map(|error| error.to_string());
    machine.load.spans.iter_mut().zip(deleted?).for_each(|(spans, deleted)| spans.deleted = deleted);
    let planted = block_in_place(|| machine.load.judge_planted((&logs, &manifests), [&needles, &totals]));
    report.samples.extend(["needles", "totals of lanes"].map(String::from).into_iter().zip(planted));
    report.save(&options.out)?;
    let mut samples = block_in_place(|| machine.judge(&logs, &manifests, &shots?.concat()))?.into_iter();
    for phase in phases {
        report.samples.insert(phase.name, samples.by_ref().take(phase.asks.len()).collect());
    }
    report.samples.values_mut().flatten().for_each(|sample| sample.team = machine.load.lanes[sample.team].team);
    report.is_finished = true;
    report.save(&options.out)?;
    readings.print_ingest(report.acknowledged.bytes, seconds, &options.burst_at);
    let late: Vec<u64> = options.burst_at.iter().copied().filter(|&at| at >= seconds).collect();
    readings.print_searches(&late, &Vec::from_iter(late.iter().flat_map(|&at| &report.samples[&burst_name(at)])));
    report::print(std::slice::from_ref(&report))?;
    cluster.check_health().map(|()| report)
}
