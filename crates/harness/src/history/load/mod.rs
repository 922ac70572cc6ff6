//! The clients. They record what happens, and judge nothing but whether a span in a reply equals one that was sent.

mod across;
mod annotations;
mod expiry;
mod following;
mod jobs;
mod probes;
mod reach;
mod reads;
mod visitors;
mod writes;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

pub use reach::COUNTED_IN_VOLUMES;

use super::record::{Attempt, History, Probe, SECOND, Time};
use super::spans::{FIRST_START, Identity, NANOS};
use crate::client::{Call, Client, Failure, Team};
use crate::cluster::Cluster;
use crate::rng::Rng;

/// How long a client waits for one reply: well past the time in which a node must refuse.
const SILENCE: Duration = Duration::from_secs(12);
/// The docs give a deletion a minute once all is sealed, and an expiry seconds. The rest is for a slow machine.
const SETTLED_WITHIN: Duration = Duration::from_secs(180);
const CHAPTER_SPANS: usize = 300;
const WRITERS_A_TEAM: usize = 3;
/// The spans a second of the team with a retention.
const FLEETING_RATE: f64 = 90.0;

/// What all clients share.
pub struct Load {
    /// The record so far.
    pub history: Mutex<History>,
    client: Client,
    /// Like an SDK, it doesn't probe its connections.
    sdk_client: Client,
    admin_token: String,
    teams: Vec<Team>,
    /// Whether small teams get volumes. The one with a retention then sends as much as any, and keeps it for longer.
    is_shrunk: bool,
    /// With volumes the chapters begin now, so that the retention is short. One of years leaves them alone for days.
    first_chapter: u32,
    /// By team and chapter from the first on, the spans that have been drawn.
    chapters: Mutex<Vec<Vec<Vec<Identity>>>>,
    began: Instant,
    stopping: AtomicBool,
    /// The cluster's, as far as any node has told it.
    format: AtomicU64,
    /// When that last rose.
    raised: Mutex<Option<Instant>>,
}

impl Load {
    /// Makes new teams, so that a cluster can be checked more than once: so many, and one with a retention.
    pub async fn new(cluster: &Cluster, lasting: usize, is_shrunk: bool) -> anyhow::Result<Arc<Load>> {
        let teams = lasting + 1;
        let (began, since_epoch) = (Instant::now(), SystemTime::UNIX_EPOCH.elapsed()?.as_micros() as u64);
        let mut made = Vec::new();
        for team in 0..teams {
            made.push(cluster.team(&format!("history-{since_epoch}-{team}")).await?);
        }
        let history = History { began: since_epoch, nodes: cluster.nodes().len(), teams, ..History::default() };
        let load = Load {
            history: Mutex::new(history),
            client: Client::with_keepalive(cluster.client.urls().to_vec(), Some(Duration::from_secs(1))),
            sdk_client: cluster.client.clone(),
            admin_token: cluster.admin_token().to_owned(),
            teams: made,
            is_shrunk,
            first_chapter: if is_shrunk {
                (since_epoch / SECOND).saturating_sub(FIRST_START / NANOS) as u32
            } else {
                0
            },
            chapters: Mutex::new(vec![vec![Vec::new()]; teams]),
            began,
            stopping: AtomicBool::new(false),
            format: AtomicU64::new(0),
            raised: Mutex::new(None),
        };
        load.set_retention().await?;
        Ok(Arc::new(load))
    }

    /// Starts every client. The writers together aim at `rate` spans a second.
    pub fn start(self: &Arc<Self>, seed: u64, rate: f64) -> JoinSet<()> {
        let (mut clients, mut seeds) = (JoinSet::new(), Rng::new(&[seed]));
        let mut rng = || Rng::new(&[seeds.bits()]);
        for team in 0..self.teams.len() {
            let is_lasting = team != self.fleeting_team();
            let rate = if is_lasting || self.is_shrunk { rate / (self.teams.len() - 1) as f64 } else { FLEETING_RATE };
            for _ in 0..WRITERS_A_TEAM {
                clients.spawn(self.clone().write_forever(team, rate / WRITERS_A_TEAM as f64, rng()));
            }
            for rest in [None, None, Some(4_000), Some(400_000)] {
                clients.spawn(self.clone().read_forever(team, rest, rng()));
            }
            clients.spawn(self.clone().quote_forever(team, rng()));
            clients.spawn(self.clone().delete_forever(team, rng()));
            if self.may_inquire(team) {
                clients.spawn(self.clone().inquire_forever(team, rng()));
            }
            if self.is_shrunk {
                clients.spawn(self.clone().count_forever(team, rng()));
            }
            for rest in [200, 4_000] {
                clients.spawn(self.clone().follow_forever(team, rest, rng()));
            }
            if is_lasting {
                clients.spawn(self.clone().annotate_forever(team, rng()));
            }
            for node in (0..self.nodes()).filter(|_| is_lasting) {
                clients.spawn(self.clone().probe_forever(Probe::Search, node, team, rng()));
                clients.spawn(self.clone().probe_forever(Probe::Write, node, team, rng()));
                clients.spawn(self.clone().probe_forever(Probe::Sdk, node, team, rng()));
            }
        }
        clients.spawn(self.clone().revoke_forever(rng()));
        clients.spawn(self.clone().visit_forever(rng()));
        clients.spawn(self.clone().visit_forever(rng()));
        clients.spawn(self.clone().cross_forever(rng()));
        clients.spawn(self.clone().flush_forever(rng()));
        clients.spawn(self.clone().watch_status_forever(rng()));
        for team in 0..self.teams.len() {
            clients.spawn(self.clone().run_jobs_forever(team, rng()));
        }
        for node in 0..self.nodes() {
            clients.spawn(self.clone().watch_counters_forever(node, rng()));
        }
        clients
    }

    /// Asks the clients to finish what they are doing.
    pub fn stop(&self) {
        self.stopping.store(true, Relaxed);
    }

    /// The record's clock.
    pub fn now(&self) -> Time {
        self.began.elapsed().as_micros() as Time
    }

    fn is_running(&self) -> bool {
        !self.stopping.load(Relaxed)
    }

    fn nodes(&self) -> usize {
        self.client.urls().len()
    }

    fn last_chapter(&self, team: usize) -> u32 {
        self.first_chapter + self.chapters.lock()[team].len() as u32 - 1
    }

    /// Mostly a chapter that is being written, and otherwise any that may still be there.
    fn some_chapter(&self, team: usize, rng: &mut Rng) -> u32 {
        let (last, life) = (self.last_chapter(team) - self.first_chapter, self.life() as usize);
        let back = match team == self.fleeting_team() {
            true if rng.chance(0.4) => life + rng.below(3),
            _ if rng.chance(0.6) => rng.below(2),
            true => rng.below(2 * life),
            false => rng.below(last as usize + 1),
        };
        self.first_chapter + last.saturating_sub(back as u32)
    }

    /// Makes one request. The body is empty unless it succeeded.
    async fn attempt(&self, node: usize, call: &Call, patience: Duration) -> (Attempt, Bytes) {
        self.attempt_by(&self.client, node, call, patience).await
    }

    async fn attempt_by(&self, client: &Client, node: usize, call: &Call, patience: Duration) -> (Attempt, Bytes) {
        let start = self.now();
        let result = timeout(patience, client.call_at(node, call)).await;
        let attempt = Attempt { node, start, end: self.now(), ..Attempt::default() };
        let failed = match result {
            Ok(Ok(body)) => return (Attempt { status: 200, ..attempt }, body),
            Ok(Err(Failure::Refused { status, retry_after, message })) => {
                Attempt { status, retry_after_ms: Some(retry_after.as_millis() as u64), note: message, ..attempt }
            }
            Ok(Err(Failure::Rejected { status, message })) => Attempt { status, note: message, ..attempt },
            Ok(Err(Failure::Broken(note))) => Attempt { note, ..attempt },
            Err(_) => Attempt { note: "gave up".into(), ..attempt },
        };
        (failed, Bytes::new())
    }

    /// Tries random nodes until one answers or the run ends. Returns every attempt, and the last body.
    async fn insist(&self, call: &Call, rng: &mut Rng) -> (Vec<Attempt>, Bytes) {
        let mut attempts = Vec::new();
        loop {
            let (attempt, body) = self.attempt(rng.below(self.nodes()), call, SILENCE).await;
            let again = attempt.is_passing_failure() && self.is_running();
            attempts.push(attempt);
            if !again {
                return (attempts, body);
            }
            nap(rng, 200).await;
        }
    }
}

/// Sleeps for up to `most` milliseconds.
async fn nap(rng: &mut Rng, most: usize) {
    sleep(Duration::from_millis(rng.below(most + 1) as u64)).await;
}
