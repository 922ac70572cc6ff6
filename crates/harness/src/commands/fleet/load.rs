//! One machine's part of the fleet's ingest: its lanes, the words planted in them, and its deletions.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use futures::future::{BoxFuture, join_all, try_join_all};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use rayon::prelude::*;
use tokio::time::sleep_until;

use super::lanes::{self, Lane};
use super::tally::Tally;
use crate::client::{Client, Search, Team};
use crate::corpus::{Deletion, Spans};
use crate::feed::{self, Feed, Manifest, NEEDLE_FIELD, Senders, Sent, Shape, Source};
use crate::figures::Sample;
use crate::generate::{Model, parse_span_size};
use crate::live::{self, Deleter, FROM};
use crate::queries::Ask;
use crate::rng::Rng;
use crate::units::parse_bytes;
use crate::volley::Shot;

/// What all machines together send.
#[derive(Debug, Clone, clap::Args)]
pub struct Traffic {
    /// Protobuf a second from all machines, counted before compression.
    #[arg(long, value_parser = parse_bytes, default_value = "1.5GB")]
    rate: u64,
    /// What the largest team sends in a second on top of that.
    #[arg(long, value_parser = parse_bytes, default_value = "0B")]
    extra: u64,
    /// The share of spans that are replaced.
    #[arg(long, default_value_t = live::REPLACED)]
    replaced: f64,
    /// The mean seconds between deletions of the largest team's traces, or 0 for none.
    #[arg(long, default_value_t = 20)]
    delete_every: u64,
    /// Teams, whose sizes follow Zipf's law.
    #[arg(long, default_value_t = 900)]
    pub teams: usize,
    /// Agents on all machines. Each has a connection and a trace in progress.
    #[arg(long, default_value_t = 30_000)]
    connections: usize,
    /// Who makes the requests. The spans are the same.
    #[arg(long, value_enum, default_value_t)]
    senders: Senders,
    /// A request is closed once it is this large.
    #[arg(long, value_parser = parse_bytes, default_value = "250KB")]
    request_size: u64,
    /// The share of model calls that send the conversation again.
    #[arg(long, default_value_t = 1.0)]
    repetition: f64,
    /// The mean size of a span, from 2KB on.
    #[arg(long, value_parser = parse_span_size, default_value = "50KB")]
    span_size: u64,
}

impl Traffic {
    /// The bytes a second of all teams.
    pub fn whole_rate(&self) -> u64 {
        self.rate + self.extra
    }

    /// How so many machines share it.
    pub fn lanes(&self, machines: usize) -> Vec<Lane> {
        lanes::plan(self.teams, self.extra as f64 / self.whole_rate() as f64, machines)
    }

    fn agents(&self, share: f64) -> usize {
        ((self.connections as f64 * share).round() as usize).max(1)
    }

    /// A lane that has sent nothing yet.
    fn spans(&self, seed: u64, lane: &Lane) -> Spans {
        let agents = self.agents(lane.share * lane.lane.1 as f64) as u32;
        let Traffic { repetition, span_size, replaced, .. } = *self;
        let model = Model { seed, repetition, agents, span_size, replaced };
        Spans { lane: lane.lane, ends: FROM..FROM, ..Spans::new(model, lane.team as u32) }
    }

    /// What a lane will surely have been sent by some second.
    pub fn sent_by(&self, seed: u64, lane: &Lane, second: u64) -> Spans {
        let (spans, bytes) = (self.spans(seed, lane), (lane.lane.1 * self.whole_rate() * second.max(1)) as f64);
        Spans { ends: FROM..FROM + spans.model.time_for(0.9 * lane.share * bytes), ..spans }
    }
}

/// The count of a planted word, and the requests of its lane that held it.
pub type Planted = (Shot, Range<usize>);

/// One machine's lanes. Its lists are by lane.
pub struct Load {
    traffic: Traffic,
    index: usize,
    /// A client of all nodes.
    pub client: Client,
    /// Which traces it sends.
    pub lanes: Vec<Lane>,
    /// Whose they are.
    pub teams: Vec<Team>,
    /// Their spans.
    pub spans: Vec<Spans>,
}

impl Load {
    /// Makes the teams, or keys to them, for the machine with this index among so many.
    pub async fn new(
        (traffic, seed): (&Traffic, u64),
        (index, machines): (usize, usize),
        (client, admin_token): (&Client, &str),
        team_name: impl Fn(usize) -> String,
    ) -> anyhow::Result<Load> {
        let mut lanes = traffic.lanes(machines);
        lanes.retain(|lane| lane.machine == index);
        anyhow::ensure!(!lanes.is_empty(), "machine {index} of {machines} has nothing to send");
        let names = Vec::from_iter(lanes.iter().map(|lane| team_name(lane.team)));
        let create = |name: String| async move { client.team(admin_token, &name).await };
        let teams = stream::iter(names).map(create).buffered(4).try_collect().await?;
        let spans = lanes.iter().map(|lane| traffic.spans(seed, lane)).collect();
        Ok(Load { traffic: traffic.clone(), index, client: client.clone(), lanes, teams, spans })
    }

    fn word(&self, lane: usize) -> String {
        format!("lane{}x{}", self.lanes[lane].team, self.lanes[lane].lane.0)
    }

    /// Winds each lane's stream up to its start, which takes seconds.
    pub fn sources(&self) -> Vec<Source> {
        let source = |(index, lane): (usize, &Lane)| {
            let mut rng = Rng::new(&[lane.team as u64, lane.lane.0]);
            Source {
                team: self.teams[index].clone(),
                clients: live::agents(&self.client, self.traffic.agents(lane.share), &mut rng),
                stream: self.spans[index].rest(),
                until: u64::MAX,
                rate: Some(self.traffic.whole_rate() as f64 * lane.share),
                needle: Some(self.word(index)),
            }
        };
        self.lanes.par_iter().enumerate().map(source).collect()
    }

    /// Its agents, each of which has a connection.
    pub fn connections(&self) -> usize {
        self.lanes.iter().map(|lane| self.traffic.agents(lane.share)).sum()
    }

    /// Starts sending those sources, which reach their rates after the `ramp`.
    pub fn start(&self, sources: Vec<Source>, ramp: Duration) -> Feed {
        let (request_bytes, in_flight) = (self.traffic.request_size, self.connections().max(64));
        Feed::start_by((self.traffic.senders, ramp), sources, Shape { request_bytes, compress: true, in_flight }, None)
    }

    /// Counts a word that was planted in some of a lane's requests.
    async fn count(&self, label: &'static str, lane: usize, word: String, requests: Range<usize>) -> Planted {
        let ask = Ask { team: lane, label, search: Search::count(format!("@{NEEDLE_FIELD}:{word}")) };
        (Shot::fire(&self.client, &self.teams[lane], ask, Instant::now()).await, requests)
    }

    /// Once in each second from `start` until `end`, looks for a request of a random lane: the latest that was
    /// acknowledged, or any.
    pub fn needles<'a>(
        &'a self,
        feed: &'a Feed,
        start: Instant,
        end: BoxFuture<'a, ()>,
    ) -> BoxFuture<'a, Vec<Planted>> {
        let shares = Vec::from_iter(self.lanes.iter().map(|lane| lane.share));
        let wait = move |second: u64| async move {
            let mut rng = Rng::new(&[self.index as u64, second]);
            sleep_until((start + Duration::from_secs_f64(second as f64 - rng.unit())).into()).await;
            rng
        };
        let look = move |mut rng: Rng| {
            let lane = rng.weighted(&shares);
            let log = feed.log(lane);
            let before = if rng.chance(0.5) { log.len() } else { rng.below(log.len() + 1) };
            let request = log[..before].iter().rposition(|sent| sent.acknowledged.is_some());
            join_all(request.map(|at| self.count("needle", lane, feed::needle(&self.word(lane), at), at..at + 1)))
        };
        stream::iter(1..).then(wait).take_until(end).map(look).buffer_unordered(usize::MAX).concat().boxed()
    }

    /// Counts each lane's spans, or those of the lanes that it gets to before `end`.
    pub async fn totals(&self, logs: &[Vec<Sent>], end: BoxFuture<'_, ()>) -> Vec<Planted> {
        let count = |lane: usize| self.count("lane", lane, self.word(lane), 0..logs[lane].len());
        stream::iter(0..logs.len()).map(count).buffer_unordered(8).take_until(end).collect().await
    }

    /// Deletes traces of each of the largest team's lanes until `end`. The result is by lane.
    pub async fn delete(&self, feed: &Feed, end: BoxFuture<'_, ()>) -> anyhow::Result<Vec<BTreeMap<u128, Deletion>>> {
        let end = end.shared();
        let of_lane = |(index, lane): (usize, &Lane)| {
            let every = Duration::from_secs(if lane.team == 0 { self.traffic.delete_every * lane.lane.1 } else { 0 });
            let (client, team, spans) = (&self.client, &self.teams[index], &self.spans[index]);
            let (deleter, end) = (Deleter { client, team, spans, feed: (feed, index), every }, end.clone());
            async move { deleter.until(end).await }
        };
        let deleters = Vec::from_iter(self.lanes.iter().enumerate().map(of_lane));
        try_join_all(deleters).await
    }

    /// Judges lists of counts of planted words, once `spans` has the deletions.
    pub fn judge_planted<const N: usize>(
        &self,
        (logs, manifests): (&[Vec<Sent>], &[Manifest]),
        lists: [&[Planted]; N],
    ) -> [Vec<Sample>; N] {
        let tallies: Vec<Tally> = (&self.spans, logs, manifests).into_par_iter().map(Tally::new).collect();
        let judge = |(shot, requests): &Planted| tallies[shot.ask.team].judge(shot, requests.clone());
        lists.map(|counts| counts.iter().map(judge).collect())
    }
}
