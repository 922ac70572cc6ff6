//! The live team: it sends, replaces and deletes all the time, and is measured as it passes each size.
//!
//! At each size it makes its bursts while it sends. Then its feed is held for the rows, since ingest's CPU varies by
//! more than a row's searches cost. Then the nodes restart for the burst with empty caches, which is also when their
//! caches grow to the next size's. They have until that size to get back to their steady state.

use std::time::{Duration, Instant};

use anyhow::ensure;
use futures::FutureExt;
use tokio::sync::oneshot;
use tokio::task::block_in_place;
use tokio::time::sleep;

use super::{BURST, Measured, Options, Plan, cost};
use crate::client::{Search, Team};
use crate::cluster::{Cluster, Evictor, Setup};
use crate::corpus::Spans;
use crate::feed::{Feed, Shape, Source};
use crate::figures::{self, mb, percentile};
use crate::generate::Model;
use crate::live::{self, Deleter, FROM};
use crate::oracle::History;
use crate::queries::Ask;
use crate::rng::Rng;
use crate::volley::{self, Shot};

/// The shares of the input that all memory caches and all disk caches hold, as 4 and 40 GB a node do at 400 TB.
const CACHED: (f64, f64) = (0.001, 0.01);
/// Each node's further memory cache, for the newest data, which doesn't shrink with the team.
const NEWEST_BYTES: u64 = 64_000_000;
/// The pause after a burst.
const BETWEEN_BURSTS: Duration = Duration::from_secs(1);
/// The team sends for this long after a restart before it searches, so that it has tails again.
const BEFORE_COLD: Duration = Duration::from_secs(2);
/// A cluster that acknowledges this late has not taken the rate.
const MOST_BEHIND_MS: f64 = 10_000.0;

/// Two-core nodes with the caches of a team of this size, unless the options say otherwise.
fn setup_at(options: &Options, size: u64) -> Setup {
    let mut setup = options.setup.clone();
    let each = |share: f64| (share * size as f64) as u64 / options.setup.nodes as u64;
    setup.memory_cache.get_or_insert(each(CACHED.0) + NEWEST_BYTES);
    setup.disk_cache.get_or_insert(each(CACHED.1));
    if !setup.up_arg.iter().any(|argument| argument.starts_with("--cores")) {
        setup.up_arg.push("--cores=2".into());
    }
    setup
}

/// The input at which a size's bursts begin, so that the size is passed halfway through them.
fn bursts_begin(options: &Options, size: u64) -> u64 {
    let seconds = (BURST.1 + BETWEEN_BURSTS).as_secs() * u64::from(options.bursts);
    size.saturating_sub(options.rate * seconds / 2).max(size / 2)
}

/// Sends the team, measures it at each size, and then judges every answer.
pub async fn measure(options: &Options) -> anyhow::Result<Vec<Measured>> {
    let model = Model { replaced: options.replaced_share, ..options.model };
    let mut spans = Spans { ends: FROM..FROM, ..Spans::new(model, 0) };
    let sent_by =
        |size| Spans { ends: FROM..FROM + model.time_for(bursts_begin(options, size) as f64 * 0.95), ..spans.clone() };
    let plan = |&size: &u64| Plan::draw(options, &sent_by(options.sizes[0]), &sent_by(size));
    let plans: Vec<Plan> = block_in_place(|| options.sizes.iter().map(plan).collect::<anyhow::Result<_>>())?;

    let mut cluster = Cluster::open(&setup_at(options, options.sizes[0])).await?;
    ensure!(cluster.status().await?.teams.is_empty(), "a live team needs a new folder");
    let (team, client) = (cluster.team("live").await?, cluster.client.clone());
    let (_evictor, pinned) = (Evictor::start(cluster.nodes())?, cluster.pin_load()?);
    let source = Source {
        team: team.clone(),
        clients: live::agents(&client, model.agents as usize, &mut Rng::new(&[model.seed])),
        stream: block_in_place(|| spans.rest()),
        until: u64::MAX,
        rate: Some(options.rate as f64),
        needle: None,
    };
    let feed =
        Feed::start(vec![source], Shape { request_bytes: 250_000, compress: true, in_flight: model.agents as usize });
    let every = Duration::from_secs(options.delete_every);
    let deleter = Deleter { client: &client, team: &team, spans: &spans, feed: (&feed, 0), every };
    let (running, ended) = oneshot::channel::<()>();
    let mut run = Run { options, cluster: &mut cluster, team: &team, feed: &feed };
    let (sizes, deleted) = tokio::join!(run.all(plans).inspect(|_| drop(running)), deleter.until(ended.map(drop)));
    let lag = feed.lag();
    let log = feed.stop().await?.remove(0);
    let mut sizes = sizes?;
    spans.deleted = deleted?;
    drop(pinned);
    cluster.check_store(&options.setup).await?;
    cluster.check_health()?;
    let (deleted, peak) = (spans.deleted.len(), cluster.peak_memory() >> 20);
    println!("{deleted} traces deleted; the generator lagged by {lag:.1?} at most; peak memory of a node {peak} MiB");
    drop(cluster);

    let checking = Instant::now();
    for size in &mut sizes {
        let end = size.shots.iter().map(|shot| shot.received).max();
        spans.ends.end = log.iter().rfind(|sent| Some(sent.sent) <= end).map_or(FROM, |sent| sent.ends.end);
        let history = History { spans: &spans, live: &log, shared: false };
        size.samples = block_in_place(|| volley::judge(&[Some(history)], &size.shots))?;
    }
    println!("the oracle took {:.0?}", checking.elapsed());
    Ok(sizes)
}

/// A team that is sending.
struct Run<'a> {
    options: &'a Options,
    cluster: &'a mut Cluster,
    team: &'a Team,
    feed: &'a Feed,
}

impl Run<'_> {
    async fn all(&mut self, plans: Vec<Plan>) -> anyhow::Result<Vec<Measured>> {
        let (mut measured, sizes) = (Vec::new(), &self.options.sizes);
        for (number, plan) in plans.into_iter().enumerate() {
            if measured.last().is_some_and(|size: &Measured| size.is_behind) {
                break;
            }
            measured.push(self.one_size(sizes[number], *sizes.get(number + 1).unwrap_or(&sizes[number]), plan).await?);
        }
        Ok(measured)
    }

    async fn burst(&self, asks: &[Ask]) -> anyhow::Result<Vec<Shot>> {
        volley::open_loop(&self.cluster.client, std::slice::from_ref(self.team), asks, BURST.1).await
    }

    /// The acknowledgments of the requests that were due since some time.
    fn acknowledgments(&self, since: Instant) -> Vec<f64> {
        figures::acknowledgments(self.feed.log(0).iter().filter(|sent| sent.due >= since))
    }

    /// Lets the team grow with no searches, and says what its ingest cost.
    async fn grow_to(&self, bytes: u64) -> anyhow::Result<String> {
        let (start, cpu, before) = (Instant::now(), self.cluster.cpu_seconds(), self.feed.acknowledged().bytes);
        while self.feed.acknowledged().bytes < bytes {
            sleep(Duration::from_millis(200)).await;
            ensure!(!self.feed.has_ended(), "the team could not send its spans");
            self.feed.require_rate()?;
            self.cluster.check_health()?;
        }
        let (seconds, megabytes) = (start.elapsed().as_secs_f64(), mb(self.feed.acknowledged().bytes - before));
        Ok(format!(
            "ingest {:.0} MB/s for {seconds:.0} s, {:.1} CPU-ms a MB, acknowledged at p99 {:.0} ms",
            megabytes / seconds,
            1e3 * (self.cluster.cpu_seconds() - cpu) / megabytes,
            percentile(self.acknowledgments(start), 0.99),
        ))
    }

    async fn state(&self) -> anyhow::Result<String> {
        let (status, input) = (self.cluster.status().await?, self.feed.acknowledged().bytes);
        Ok(format!(
            "stored {:.1}% and {:.1}% unsealed, in {} segments; {} merges due",
            100.0 * status.sum().stored_bytes as f64 / input as f64,
            100.0 * status.unsealed_bytes as f64 / input as f64,
            status.sum().segments,
            status.compactions_pending,
        ))
    }

    async fn one_size(&mut self, size: u64, next: u64, plan: Plan) -> anyhow::Result<Measured> {
        let ingest = self.grow_to(bursts_begin(self.options, size)).await?;
        let (start, mut shots) = (Instant::now(), Vec::new());
        for burst in plan.bursts.chunks(BURST.0) {
            shots.extend(self.burst(burst).await?);
            sleep(BETWEEN_BURSTS).await;
        }
        let state = self.state().await?;

        let held = self.feed.hold().await?;
        let (times, bytes) = (self.acknowledgments(start), self.feed.acknowledged().bytes);
        let notes = vec![format!("{ingest}, in the bursts {:.0}", percentile(times.iter().copied(), 0.99)), state];
        println!("at {:.1} GB: {}", mb(bytes) / 1e3, notes.join("; "));
        let is_behind = percentile(times, 0.5) > MOST_BEHIND_MS;
        let (costs, of_rows) = cost::take_turns(self.cluster, self.team, &plan.rows, usize::MAX).await?;
        // With nothing in flight this has one right answer, which no lost or leftover span can hide in.
        let all = Ask { team: 0, label: "all", search: Search::count("") };
        let all = Shot::fire(&self.cluster.client, self.team, all, Instant::now()).await;
        println!("  after the rows: {}", self.state().await?);
        self.cluster.flush().await?;
        self.cluster.restart_as(&setup_at(self.options, next)).await?;
        drop(held);

        sleep(BEFORE_COLD).await;
        shots.extend(self.burst(&plan.cold).await?.into_iter().chain(of_rows).chain([all]));
        Ok(Measured { bytes, notes, is_behind, plan, costs, shots, samples: Vec::new() })
    }
}
