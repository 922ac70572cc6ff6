//! A member that has passed recovery: its Raft, its timing, and the serving of commands and queries.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use openraft::async_runtime::WatchReceiver;
use openraft::{Config, Instant as _, LinearizerOption, LogIdOptionExt, LogIndexOptionExt, Raft, SnapshotPolicy};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::{Instant, sleep_until, timeout};

use super::departures::{self, Proposal, next_tick};
use super::log::weight;
use super::node::Node;
use super::peer::{Complaints, Peers};
use super::quorum::{OVERDUE, Quorum};
use super::route::Route;
use super::state::State;
use super::store::{Store, offload};
use super::types::{Command, Metrics, Types};
use super::wire::{self, Link, Refusal, refuse};
use super::{Machine, Witness};
use crate::Addr;

const HEARTBEAT_MS: u64 = 100;
/// A follower stands by its leader for the longest timeout, and campaigns a random timeout after that. So a leader is
/// replaced 450 to 600 ms after its last message, and never unless a majority has missed it for 300 ms.
pub(super) const ELECTION_MS: (u64, u64) = (150, 300);
/// A leader that has been out of touch for this long no longer counts as one, [unless](super::patience) this node is starved.
const IN_TOUCH: Duration = Duration::from_secs(1);
/// The commands that one leader may have uncommitted, in bytes, and the least that one of them is charged.
const PROPOSAL_BYTES: usize = 16 << 20;
const LEAST_PROPOSAL: usize = 2 << 10;
/// The queries that may wait for one read barrier.
const WAITING_QUERIES: usize = 8192;
/// A patient query waits so long for the round of some command, before it has one of its own.
const PATIENCE: Duration = Duration::from_millis(3 * departures::LONG_TICK_MS);
/// A log that has not been purged for this long has this part of the usual limit, or it would grow for an hour.
const SLOW_LOG: (Duration, usize) = (Duration::from_secs(60), 32);

const _: () = {
    assert!(HEARTBEAT_MS.is_multiple_of(departures::LONG_TICK_MS), "one wake-up serves a heartbeat and a departure");
    assert!(
        HEARTBEAT_MS + (super::quorum::JUST_NOW.as_millis() as u64) < ELECTION_MS.0
            && 2 * ELECTION_MS.1 < IN_TOUCH.as_millis() as u64
    );
    assert!(super::quorum::REST.as_millis() as u64 <= HEARTBEAT_MS, "a follower is a heartbeat behind at most");
};

type Barrier = oneshot::Sender<Result<(), Refusal>>;

pub struct Running<M: Machine> {
    pub raft: Raft<Types, State<M>>,
    pub state: State<M>,
    pub link: Link,
    /// Held while the voters are changed.
    pub reconfiguring: tokio::sync::Mutex<()>,
    pub complaints: Complaints,
    pub quorum: Arc<Quorum>,
    pub witness: Option<Arc<dyn Witness>>,
    /// How much longer than usual its timeouts are.
    pub allowance: Arc<Mutex<Duration>>,
    store: Store,
    log_bytes: usize,
    /// The end of the log that recovery left.
    recovered: Option<u64>,
    departures: mpsc::UnboundedSender<Proposal>,
    proposals: Semaphore,
    /// Too much is uncommitted. The permits miss the commands whose callers have given up.
    backlog: AtomicBool,
    /// For queries in a hurry, and for patient ones.
    barriers: [mpsc::Sender<Barrier>; 2],
}

fn config() -> io::Result<Arc<Config>> {
    let config = Config {
        heartbeat_interval: HEARTBEAT_MS,
        election_timeout_min: ELECTION_MS.0,
        election_timeout_max: ELECTION_MS.1,
        // The groups of a node beat together, in `keep_house`, so that it wakes once for all of them.
        enable_tick: false,
        enable_pre_vote: Some(true),
        // Campaigning at once on a restart would skip the pre-vote, and could depose a healthy successor.
        enable_leader_restore: Some(false),
        // Recovery keeps every acknowledged entry. Only an override or a removal can shorten a log.
        allow_log_reversion: Some(true),
        backoff: Some("50ms".to_owned()),
        broadcast_submitted_on_append: Some(true),
        // Batches, snapshots and purging go by weight, not by openraft's counts.
        max_payload_entries: 8192,
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: u64::MAX,
        install_snapshot_timeout: 300_000,
        ..Config::default()
    };
    config.validate().map(Arc::new).map_err(io::Error::other)
}

impl<M: Machine> Running<M> {
    pub async fn start(node: &Node<M>, link: &Link, store: &Store) -> io::Result<Arc<Running<M>>> {
        let state = State::new(store.clone(), node.room.clone(), node.grown.clone());
        let (complaints, quorum) = (Complaints::default(), Arc::<Quorum>::default());
        let peers = Peers(link.clone(), store.clone(), complaints.clone(), quorum.clone());
        let raft = {
            let _room = node.room.lock().await;
            Raft::new(link.me().clone(), config()?, peers, store.clone(), state.clone()).await
        };
        let raft = raft.map_err(io::Error::other)?;
        let allowance = Arc::<Mutex<Duration>>::default();
        let barriers = [false, true].map(|are_patient| {
            let (barriers, waiting) = mpsc::channel(WAITING_QUERIES);
            tokio::spawn(pass_barriers(raft.clone(), quorum.clone(), allowance.clone(), waiting, are_patient));
            barriers
        });
        let (departures, waiting) = mpsc::unbounded_channel();
        tokio::spawn(departures::run(raft.clone(), quorum.clone(), node.opened, node.is_thrifty.clone(), waiting));
        Ok(Arc::new(Running {
            raft,
            state,
            link: link.clone(),
            reconfiguring: Default::default(),
            complaints,
            quorum,
            witness: node.witness.clone(),
            allowance,
            store: store.clone(),
            log_bytes: node.log_bytes,
            recovered: store.read(|held| held.last().index()),
            departures,
            proposals: Semaphore::new(PROPOSAL_BYTES),
            backlog: AtomicBool::new(false),
            barriers,
        }))
    }

    pub async fn stop(&self) {
        _ = self.raft.shutdown().await;
    }

    pub fn metrics<T>(&self, look: impl FnOnce(&Metrics) -> T) -> T {
        look(&self.raft.metrics().borrow_watched())
    }

    pub fn log_memory(&self) -> usize {
        self.store.read(|held| held.log.weight())
    }

    /// The voters; in the middle of a change, both the old and the new.
    pub fn voters(&self) -> Vec<Addr> {
        let voters: Vec<Addr> = self.raft.voter_ids().collect();
        // There are no metrics in the moment after the start.
        if voters.is_empty() { self.store.read(|held| held.membership()).voter_ids().collect() } else { voters }
    }

    /// Whether this member leads, has applied all that its predecessors committed, and is heard by a majority.
    pub fn is_leading(&self) -> bool {
        self.metrics(|metrics| {
            let alone = metrics.membership_config.voter_ids().eq([metrics.id.clone()]);
            metrics.state.is_leader()
                && metrics.last_applied.as_ref().is_some_and(|id| id.leader_id == metrics.vote.leader_id)
                && (alone || metrics.last_quorum_acked.is_some_and(|at| self.is_in_touch(at.elapsed())))
        })
    }

    pub fn has_leader(&self) -> bool {
        self.is_leading() || self.metrics(|m| m.last_leader_contact.is_some_and(|at| self.is_in_touch(at.elapsed())))
    }

    fn is_in_touch(&self, silence: Duration) -> bool {
        silence < IN_TOUCH + *self.allowance.lock()
    }

    /// Whether it has a leader, and has applied what was committed when it started.
    pub fn is_caught_up(&self) -> bool {
        let applied = |m: &Metrics| {
            m.cluster_committed.is_some() && m.last_applied.index() >= m.cluster_committed.index().min(self.recovered)
        };
        self.has_leader() && self.metrics(applied)
    }

    pub async fn propose(&self, command: Bytes) -> Result<Bytes, Refusal> {
        // A command that can't be decoded would stop every member that came to apply it.
        wire::decode::<M::Command>(&command)?;
        let permit = self.proposals.try_acquire_many(command.len().clamp(LEAST_PROPOSAL, PROPOSAL_BYTES) as u32);
        if permit.is_err() || self.backlog.load(Ordering::Relaxed) {
            return refuse("too many commands are waiting to commit");
        }
        let (caller, outcome) = oneshot::channel();
        _ = self.departures.send((Command(command), caller));
        outcome.await.unwrap_or_else(|_| refuse("it has stopped"))
    }

    pub async fn query(&self, query: &[u8], is_patient: bool) -> Result<Bytes, Refusal> {
        let query = wire::decode(query)?;
        self.pass(is_patient).await?;
        let answer = self.state.read(|machine| machine.answer(&query));
        let is_long = M::is_long(&answer);
        let encode = move || wire::encode(&answer);
        Ok(if is_long { offload(encode).await } else { encode() }?)
    }

    /// Returns once the state holds every command that was committed before the call.
    pub async fn pass_barrier(&self) -> Result<(), Refusal> {
        self.pass(false).await
    }

    async fn pass(&self, is_patient: bool) -> Result<(), Refusal> {
        let (barrier, passed) = oneshot::channel();
        if self.barriers[usize::from(is_patient)].try_send(barrier).is_err() {
            return refuse("too many queries are waiting");
        }
        passed.await?
    }

    /// Sends heartbeats at whole intervals from `epoch`, keeps the log short, and tells this node's clients of each
    /// new leader. It returns if Raft stops.
    pub async fn keep_house(&self, route: &Route, epoch: Instant) -> Refusal {
        let announce = async {
            let mut votes = self.store.votes();
            votes.mark_changed();
            while votes.changed().await.is_ok() {
                if let Some(vote) = votes.borrow_and_update().clone().filter(|vote| vote.committed) {
                    route.learn(vote.leader_id);
                }
            }
        };
        let beat = async {
            let (mut purged, mut patience) = (Instant::now(), self.new_patience());
            loop {
                sleep_until(next_tick(epoch, HEARTBEAT_MS)).await;
                self.stretch_timeouts(&mut patience).await?;
                if self.raft.is_leader() {
                    self.quorum.beat();
                    self.raft.trigger().heartbeat().await?;
                    self.quorum.set_voters(self.voters());
                    self.yield_if_uncallable().await;
                } else {
                    self.complaints.lock().clear();
                    self.campaign_if_refused().await?;
                }
                self.compact(&mut purged).await?;
            }
        };
        let ended: Result<(), Refusal> = tokio::select! {
            biased;
            ended = beat => ended,
            () = announce => Ok(()),
        };
        ended.err().unwrap_or_else(|| Refusal("its store is gone".to_owned()))
    }

    /// Purges the log if a snapshot allows that, or else takes one, once the log is too heavy. The limit grows with
    /// the state, so that snapshots write at most about twice what the log does.
    async fn compact(&self, purged: &mut Instant) -> Result<(), Refusal> {
        let (snapshot, applied) = self.metrics(|metrics| {
            metrics.running_state.clone().map(|()| (metrics.snapshot.index(), metrics.last_applied.index()))
        })?;
        let (weight, limit, purge_point) = self.store.read(|held| {
            let unapplied: usize = held.log.range(applied.next_index()..).map(weight).sum();
            self.backlog.store(unapplied > PROPOSAL_BYTES, Ordering::Relaxed);
            let (least, most) = match purged.elapsed() < SLOW_LOG.0 {
                true => (self.log_bytes, usize::MAX),
                false => (self.log_bytes / SLOW_LOG.1, self.log_bytes),
            };
            let limit = (held.snapshot_bytes / 2).clamp(least, most);
            // The rest is kept so that a follower that is a little behind needs no snapshot.
            let heavy = snapshot.filter(|_| held.log.weight() > limit);
            (held.log.weight(), limit, heavy.and_then(|upto| held.log.purge_point(upto, least / 4)))
        });
        if let Some(upto) = purge_point {
            self.raft.trigger().purge_log(upto).await?;
            *purged = Instant::now();
        } else if weight > limit && applied > snapshot {
            self.raft.trigger().snapshot().await?;
        }
        Ok(())
    }
}

/// Confirms leadership with a majority, once for all the queries that had arrived before the round began. While commands
/// flow, patient queries take the answers to the next of those for that.
async fn pass_barriers<M: Machine>(
    raft: Raft<Types, State<M>>,
    quorum: Arc<Quorum>,
    allowance: Arc<Mutex<Duration>>,
    mut waiting: mpsc::Receiver<Barrier>,
    are_patient: bool,
) {
    let mut round = Vec::new();
    while waiting.recv_many(&mut round, WAITING_QUERIES).await > 0 {
        let patience = Duration::from_millis(ELECTION_MS.1) + *allowance.lock();
        let rides = are_patient && quorum.has_commands();
        let overdue = if rides { PATIENCE } else { OVERDUE };
        // No earlier confirmation will do.
        let read_index =
            LinearizerOption::new(Some(Duration::ZERO), !rides).with_wait_timeout(patience + overdue - OVERDUE);
        let mut passing = pin!(raft.ensure_linearizable(read_index));
        let passed = match timeout(overdue, &mut passing).await {
            Ok(passed) => passed,
            Err(_) => {
                quorum.call_roll();
                _ = raft.trigger().heartbeat().await;
                passing.await
            }
        };
        let passed = passed.map(drop).or_else(|_| refuse("it no longer leads a majority"));
        for barrier in round.drain(..) {
            _ = barrier.send(passed.clone());
        }
    }
}
