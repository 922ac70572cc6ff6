//! The life of an extent at its writer: opened, written until it is full, old or broken, then retired and sealed.

use std::{
    collections::BTreeSet,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tidewrack_index::Tail;
use tidewrack_mesh::Addr;
use tokio::time::{Instant, sleep};

use super::{Writing, batcher::Batcher};
use crate::{
    base::fault::{Fault, Outcome},
    ledger::{Refusal, TeamCommand, TeamId},
    members::Placement,
    tails::{SEAL_PATIENCE, SharedTail, stream, succession},
    worker::Assign,
};

/// Distinct text in one extent. The longer an extent lasts, the more of a trace's history it has seen already; but
/// after a failure another holder must rebuild its tail, unless it has a standby.
const MAX_TEXT: usize = 40 << 20;
/// Distinct text in all of a writer's open extents, for each core of the other holders, who would share the rebuilding.
const OPEN_TEXT_PER_CORE: usize = 32 << 20;
/// Every search of an extent is sent the sequence number of each batch.
const MAX_BATCHES: u32 = 8_192;
const MAX_SPANS: usize = 32_768;
/// The most segments that one seal should put in one ledger record.
const MAX_SEGMENTS: usize = 256;
/// How long a retired extent waits for its last batches to be committed: ordinarily, and for staged requests.
const COMMIT_PATIENCE: (Duration, Duration) = (Duration::from_millis(1_200), Duration::from_secs(300));

/// An extent that this node writes.
pub struct OwnExtent {
    pub team: TeamId,
    pub id: u64,
    /// The writer is the first.
    pub holders: Vec<Holder>,
    /// How many records it has. Whoever adds one holds this, so that they leave for the holders in order.
    pub records: tokio::sync::Mutex<u32>,
    held: Weak<SharedTail>,
    opened: Instant,
    life: Duration,
    state: Mutex<State>,
}

/// A node that keeps a copy of an extent, as the extent's writer sees it.
pub struct Holder {
    pub node: Addr,
    /// Its place in the extent's [succession].
    pub rank: (bool, bool, u64),
    /// The holder of its zone that it gets its records [through](super::relay), unless it is hurried.
    pub via: Option<usize>,
    /// How many records it has confirmed.
    pub confirmed: AtomicU32,
    pub batcher: Arc<Batcher>,
    /// Whether it has missed a record, and so can take no more.
    pub lost: AtomicBool,
    /// How many records are on their way to it in calls of their own.
    pub alone: AtomicUsize,
}

#[derive(Default)]
struct State {
    retired: bool,
    in_flight: usize,
    /// The batches that a majority holds, which their gateways are about to commit.
    written: Vec<u32>,
    staged: BTreeSet<u64>,
    text: usize,
    memory: usize,
}

/// The right to add one batch.
pub struct Claim {
    pub own: Arc<OwnExtent>,
    pub held: Arc<SharedTail>,
}

impl OwnExtent {
    /// `None` once the extent is retired.
    pub fn claim(self: &Arc<Self>, staged: Option<u64>) -> Option<Claim> {
        let mut state = self.state.lock();
        let held = self.held.upgrade().filter(|_| !state.retired)?;
        state.in_flight += 1;
        state.staged.extend(staged);
        Some(Claim { own: self.clone(), held })
    }
}

impl Claim {
    pub fn finish(self, written: Option<u32>) {
        self.own.state.lock().written.extend(written);
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.own.state.lock().in_flight -= 1;
    }
}

impl Writing {
    /// Has the team's group number an extent, with holders that its rule admits.
    async fn propose_extent(&self, team: TeamId) -> Outcome<(u64, Vec<Addr>)> {
        loop {
            let placement = self.members.placement();
            let is_well =
                |node: &Addr| self.members.healthy(&placement, node) && !self.members.is_sick(&placement, node);
            let replicas = placement.holders(&self.cx.me, is_well);
            let (roster, nonce) = (placement.roster.version, self.cx.random.number());
            match self.ledger.propose_new(team, TeamCommand::Open { replicas: replicas.clone(), roster, nonce }).await {
                Err(Fault::Ledger(Refusal::Holders { rule })) if rule != placement.rule.version => {
                    self.members.compare_rules(self.ledger.group_of(team), rule).await.map_err(Fault::elsewhere)?;
                }
                outcome => return Ok((outcome?, replicas)),
            }
        }
    }

    pub(super) async fn open_extent(&self, team: TeamId) -> Outcome<Arc<OwnExtent>> {
        let ((id, replicas), placement) = (self.propose_extent(team).await?, self.members.placement());
        // Extents that opened together should not all be sealed together.
        let life = self.cx.config.seal_after.mul_f64(1.0 - (self.cx.random.number() % 400) as f64 / 1_000.0);
        let own = Arc::new(OwnExtent {
            team,
            id,
            holders: (0..replicas.len()).map(|at| self.holder(&placement, (id, &replicas), at)).collect(),
            records: Default::default(),
            held: Arc::downgrade(&self.tails.entry(stream(team, id), true)),
            opened: Instant::now(),
            life,
            state: Mutex::default(),
        });
        self.own.lock().insert(stream(team, id), own.clone());
        Ok(own)
    }

    fn holder(&self, placement: &Placement, extent @ (_, holders): (u64, &[Addr]), at: usize) -> Holder {
        let (node, rank) = (holders[at].clone(), succession(placement, extent, &holders[at]));
        let first_of_zone = holders[..at].iter().position(|other| placement.zone(other) == placement.zone(&node));
        let via = first_of_zone.filter(|&first| first > 0 && tidewrack_format::current() >= 7);
        let new = || Arc::new(Batcher::new(node.clone()));
        let batcher = self.batchers.lock().entry(node.clone()).or_insert_with(new).clone();
        let (confirmed, lost, alone) = Default::default();
        Holder { node, rank, via, confirmed, batcher, lost, alone }
    }

    /// Whether an extent has lost holders, and too few of the rest seem to be up for a majority.
    pub(super) fn is_broken(&self, own: &OwnExtent) -> bool {
        let left = || own.holders.iter().filter(|holder| !holder.lost.load(Ordering::Relaxed));
        left().count() < own.holders.len()
            && left().filter(|holder| !self.cx.network.suspect(&holder.node)).count() <= own.holders.len() / 2
    }

    pub(super) fn is_full(&self, own: &OwnExtent, tail: &Tail) -> bool {
        let mut state = own.state.lock();
        (state.text, state.memory) = (tail.text_bytes(), tail.memory());
        state.text >= MAX_TEXT
            || state.memory >= self.tails.budget / 3
            || tail.batches() >= MAX_BATCHES
            || tail.spans() >= MAX_SPANS.min(MAX_SEGMENTS * self.cx.config.segment_max_spans as usize)
    }

    /// Stops writing to an extent, and seals it once its last batches have had their chance to be committed.
    pub(super) fn retire(self: &Arc<Self>, own: &Arc<OwnExtent>) {
        let mut state = own.state.lock();
        if std::mem::replace(&mut state.retired, true) {
            return;
        }
        let stream = stream(own.team, own.id);
        self.tails.spare(stream, if state.staged.is_empty() { SEAL_PATIENCE } else { Duration::ZERO });
        let (writing, own) = (self.clone(), own.clone());
        tokio::spawn(async move {
            writing.wait_for_commits(&own).await;
            if writing.worker.begin_job(Assign::seal(own.team, own.id)).await.is_err() {
                // The group's leader has another holder seal an extent that is closed, or else once it is overdue.
                writing.ledger.propose(own.team, TeamCommand::Close { extent: own.id }).await.ok();
            }
            writing.sealing.lock().insert(stream, own);
            writing.own.lock().remove(&stream);
            sleep(SEAL_PATIENCE).await;
            writing.sealing.lock().remove(&stream);
        });
    }

    async fn wait_for_commits(&self, own: &OwnExtent) {
        let mut pause = Duration::from_millis(4);
        while own.state.lock().in_flight > 0 {
            sleep(pause).await;
        }
        let began = Instant::now();
        while let Ok(current) = self.views.latest(own.team).await {
            let Some(extent) = current.view.fresh.extents.get(&own.id).filter(|extent| !extent.closed) else { return };
            let patience = {
                let state = own.state.lock();
                if state.written.iter().all(|&batch| extent.saved.get(batch as usize).is_some_and(|&saved| saved != 0))
                {
                    return;
                }
                if state.staged.is_disjoint(&current.view.staging) { COMMIT_PATIENCE.0 } else { COMMIT_PATIENCE.1 }
            };
            if began.elapsed() > patience {
                return;
            }
            sleep(pause).await;
            pause = (pause * 2).min(Duration::from_millis(100));
        }
    }

    /// Retires an extent if this node is its writer, and says whether it is.
    pub fn retire_if_own(self: &Arc<Self>, team: TeamId, extent: u64) -> bool {
        let own = self.own.lock().get(&stream(team, extent)).cloned();
        own.inspect(|own| self.retire(own)).is_some()
    }

    /// Learns from the ledger what made it refuse a part: an extent that another node closed, or new segments.
    pub(super) async fn notice_changes(self: &Arc<Self>, team: TeamId) -> Outcome<()> {
        let own: Vec<_> =
            self.own.lock().range(stream(team, 0)..=stream(team, u64::MAX)).map(|(_, own)| own.clone()).collect();
        let current = self.views.latest(team).await?;
        let closed =
            own.iter().filter(|own| current.view.fresh.extents.get(&own.id).is_none_or(|extent| extent.closed));
        closed.for_each(|own| self.retire(own));
        self.checkers.publish(&current.view);
        Ok(())
    }

    /// Retires every extent that this node writes, and says whether there were any.
    pub fn retire_open(self: &Arc<Self>) -> bool {
        let own: Vec<_> = self.own.lock().values().cloned().collect();
        own.iter().for_each(|own| self.retire(own));
        !own.is_empty()
    }

    pub async fn retire_all(self: &Arc<Self>) {
        while self.retire_open() || self.worker.is_sealing() {
            sleep(Duration::from_millis(20)).await;
        }
    }
}

/// Retires extents that are old or broken, and more while the open ones together are too large.
pub async fn retire_when_due(writing: Arc<Writing>) {
    loop {
        writing.cx.tasks.tick(Duration::from_millis(250)).await;
        let all: Vec<_> = writing.own.lock().values().cloned().collect();
        let size = |own: &OwnExtent| {
            Some(own.state.lock()).filter(|state| !state.retired).map(|state| (state.text, state.memory))
        };
        let mut open: Vec<_> = all.iter().filter_map(|own| Some((own, size(own)?))).collect();
        // By size alone, busy teams would never see a trace twice. By age alone, quiet ones would make tiny segments.
        open.sort_by_cached_key(|(own, (_, memory))| *memory as u128 * own.opened.elapsed().as_millis());
        let most_text =
            OPEN_TEXT_PER_CORE * writing.cx.config.cores * (writing.members.placement().replicas - 1).max(1);
        let (mut text, mut memory) = (0, 0);
        for (own, size) in open {
            let crowded = text + size.0 > most_text || memory + size.1 > writing.tails.budget / 3 * 2;
            if crowded || own.opened.elapsed() >= own.life || writing.is_broken(own) {
                writing.retire(own);
            } else {
                (text, memory) = (text + size.0, memory + size.1);
            }
        }
    }
}
