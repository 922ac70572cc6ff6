//! A cluster with a corpus in it, and the record of all that it has been sent since.

use std::time::Instant;

use anyhow::{Context, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;

use crate::client::{Status, Team};
use crate::cluster::{Cluster, Setup};
use crate::corpus::{Recipe, Size, Spans};
use crate::feed::{self, Feed, Sent, Shape, Source};
use crate::figures::{Sample, mb};
use crate::oracle::History;
use crate::otlp::Record;
use crate::rng::zipf_shares;
use crate::volley::{self, Shot};

const LOADED: &str = "corpus.json";

/// What a later run needs in order to use a loaded folder again.
#[derive(Debug, Serialize, Deserialize)]
struct Loaded {
    recipe: Recipe,
    teams: Vec<Team>,
    /// Where each team's stream has got to.
    ends: Vec<u64>,
    size: Size,
    runs: u64,
    /// False while requests are in flight, since what a crash leaves of them is unknown.
    settled: bool,
}

/// A loaded cluster.
pub struct Bench {
    /// The cluster.
    pub cluster: Cluster,
    /// Its teams, largest first.
    pub teams: Vec<Team>,
    /// What each has been sent.
    pub spans: Vec<Spans>,
    /// The size of it all.
    pub size: Size,
    /// How many runs have used this folder before. It seeds queries, so that their terms are fresh.
    pub run: u64,
    /// The bytes a second at which the cluster took the corpus, or 0 if it was there already.
    pub load_rate: f64,
    recipe: Recipe,
    live: Vec<Vec<Sent>>,
    reusable: bool,
}

/// The name of a corpus's team.
pub fn team_name(index: usize) -> String {
    format!("team-{index:03}")
}

impl Bench {
    /// Opens the cluster and sends it the corpus, unless its folder holds that already. With `segments`, segments are
    /// capped so that the largest team has at least that many.
    pub async fn open(setup: &Setup, recipe: &Recipe, segments: Option<u64>) -> anyhow::Result<Bench> {
        // Finding where each stream ends takes as long as generating it, and a loaded folder has that written down.
        let known = segments.is_none() && setup.dir.as_ref().is_some_and(|dir| dir.join(LOADED).exists());
        let to_build = Recipe { size: if known { 0 } else { recipe.size }, ..recipe.clone() };
        let (spans, sizes): (Vec<Spans>, Vec<Size>) = block_in_place(|| to_build.build())?.into_iter().unzip();
        let mut setup = setup.clone();
        if let Some(segments) = segments {
            setup.segment_max_spans = Some((sizes[0].spans / segments.max(1)).max(1));
        }
        let cluster = Cluster::open(&setup).await?;
        let (size, live) = (sizes.into_iter().sum(), vec![Vec::new(); spans.len()]);
        let mut bench = Bench {
            cluster,
            teams: Vec::new(),
            spans,
            size,
            run: 0,
            load_rate: 0.0,
            recipe: recipe.clone(),
            live,
            reusable: true,
        };
        match std::fs::read(bench.cluster.dir().join(LOADED)) {
            Ok(text) => bench.resume(serde_json::from_slice(&text)?)?,
            Err(_) => {
                let create = |index| {
                    let cluster = &bench.cluster;
                    async move { cluster.team(&team_name(index)).await }
                };
                bench.teams = stream::iter(0..bench.spans.len()).map(create).buffered(8).try_collect().await?;
                bench.save(false)?;
                bench.load().await?;
            }
        }
        bench.save(true)?;
        Ok(bench)
    }

    fn resume(&mut self, loaded: Loaded) -> anyhow::Result<()> {
        ensure!(loaded.recipe == self.recipe, "the folder holds another corpus: {:?}", loaded.recipe);
        ensure!(loaded.settled, "an earlier run left spans in this folder that can't be accounted for; use a new one");
        self.spans.iter_mut().zip(loaded.ends).for_each(|(spans, end)| spans.ends.end = end);
        (self.teams, self.size, self.run) = (loaded.teams, loaded.size, loaded.runs);
        Ok(())
    }

    fn save(&self, settled: bool) -> anyhow::Result<()> {
        let ends = self.spans.iter().map(|spans| spans.ends.end).collect();
        let (recipe, teams) = (self.recipe.clone(), self.teams.clone());
        let loaded =
            Loaded { recipe, teams, ends, size: self.size, runs: self.run + 1, settled: settled && self.reusable };
        std::fs::write(self.cluster.dir().join(LOADED), serde_json::to_vec(&loaded)?).context("writing corpus.json")
    }

    async fn load(&mut self) -> anyhow::Result<()> {
        let (_pinned, started) = (self.cluster.pin_load()?, Instant::now());
        let teams: Vec<(Team, &Spans)> = self.teams.iter().cloned().zip(&self.spans).collect();
        let requests = feed::load(&self.cluster.client, &teams, Shape::BULK).await?;
        let (seconds, megabytes) = (started.elapsed().as_secs_f64(), mb(self.size.bytes));
        let refusals: u32 = requests.iter().map(|sent| sent.refusals).sum();
        let spans = self.size.spans;
        self.load_rate = self.size.bytes as f64 / seconds;
        println!(
            "loaded {megabytes:.0} MB, {spans} spans, in {seconds:.1} s: {:.0} MB/s, {refusals} refusals",
            megabytes / seconds
        );
        Ok(())
    }

    /// Flushes, waits for compaction, checks that no span is lost, and prints what is stored.
    pub async fn settle(&self) -> anyhow::Result<Status> {
        let started = Instant::now();
        let mut status = self.cluster.settle().await?;
        status.teams.retain(|name, _| self.teams.iter().any(|team| team.name == *name));
        let (sum, largest) = (status.sum(), status.teams.get(&self.teams[0].name).copied().unwrap_or_default());
        println!(
            "settled in {:.1} s: {:.0} MB stored for {:.0} MB sent ({:.1}%), in {} segments, {} of the largest team",
            started.elapsed().as_secs_f64(),
            mb(sum.stored_bytes),
            mb(self.size.bytes),
            100.0 * sum.stored_bytes as f64 / self.size.bytes as f64,
            sum.segments,
            largest.segments,
        );
        let held = sum.spans;
        ensure!(held == self.size.spans, "the cluster holds {held} spans, and acknowledged {}", self.size.spans);
        Ok(status)
    }

    /// The same, after having every team merged as far as the caps allow.
    pub async fn compact(&self) -> anyhow::Result<Status> {
        self.cluster.client.compact(self.cluster.admin_token()).await?;
        self.settle().await
    }

    /// Goes on with every team's stream, at `rate` bytes a second in all, or as fast as the cluster takes them.
    pub fn start_feed(&self, rate: Option<f64>, shape: Shape) -> anyhow::Result<Feed> {
        use rayon::prelude::*;
        self.save(false)?;
        let shares = zipf_shares(self.teams.len());
        let source = |index: usize| Source {
            team: self.teams[index].clone(),
            clients: vec![self.cluster.client.clone()],
            stream: self.spans[index].rest(),
            until: if rate == Some(0.0) { 0 } else { u64::MAX },
            rate: rate.filter(|&rate| rate > 0.0).map(|rate| rate * shares[index]),
            needle: None,
        };
        Ok(Feed::start(block_in_place(|| (0..self.teams.len()).into_par_iter().map(source).collect()), shape))
    }

    /// Stops a feed, adds what it sent to the record, and returns its requests.
    pub async fn stop_feed(&mut self, feed: Feed) -> anyhow::Result<Vec<Sent>> {
        feed.require_rate()?;
        let logs = feed.stop().await?;
        for (index, log) in logs.iter().enumerate() {
            self.spans[index].ends.end = log.last().map_or(self.spans[index].ends.end, |sent| sent.ends.end);
            self.live[index].extend_from_slice(log);
        }
        let requests = logs.concat();
        self.size = requests.iter().map(|sent| sent.size).chain([self.size]).sum();
        self.save(true)?;
        Ok(requests)
    }

    /// Records a trace that the caller has saved. A later run can't use the folder after this.
    pub fn add(&mut self, team: usize, trace: Vec<Record>) -> anyhow::Result<()> {
        self.size = [self.size, Size::of(&trace)].into_iter().sum();
        self.spans[team].fixed.push(trace);
        self.spoil()
    }

    /// Keeps later runs from using the folder, whose spans are about to differ from its recipe's.
    pub fn spoil(&mut self) -> anyhow::Result<()> {
        self.reusable = false;
        self.save(false)
    }

    /// Judges searches against all that has been sent. No feed may be running.
    pub fn judge(&self, shots: &[Shot]) -> anyhow::Result<Vec<Sample>> {
        let history = |(spans, live)| Some(History { spans, live, shared: false });
        let histories: Vec<_> = self.spans.iter().zip(self.live.iter().map(Vec::as_slice)).map(history).collect();
        block_in_place(|| volley::judge(&histories, shots))
    }
}
