//! Keeps a node from answering for a cluster that a restore has replaced while the node was not looking.
//!
//! A restore lets its roll call stand for [`TIME_TO_ANSWER`]. So no restore ends within that time of a round in which the
//! node found no call, and then found the deed its own. A node whose last such round is older, as after a pause, holds its
//! answers back until the next.
//!
//! Any node's round proves that, so only the root group's voters make them all the time. Replies to heartbeats carry the age
//! of the leader's last, which *relieves* the others. A round that found a roll call is not passed on, since the call may excuse
//! the leader and not those who hear it. So [`RELIEF`] after a call was made, every node that runs is looking for itself.
//!
//! An outage of the bucket must not stop it. So a round also counts if the node has tried in vain, and has then asked
//! the voters what they see. A restore in turn [asks the voters directly](super::old_nodes), and gives way to one that is without the bucket.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{OptionFuture, join_all},
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewrack_mesh::Addr;
use tokio::time::{Instant, sleep, timeout};

use super::{
    Bucket,
    tokens::{Sighting, Token},
};
use crate::{
    SUPERSEDED,
    base::{
        Context,
        fault::{Fault, Outcome},
        peer::{Call, Service},
    },
    bucket::{
        loss::Loss,
        roll_call::{LOOK_EVERY, RELIEF, TIME_TO_ANSWER},
    },
};

/// Rounds with a bucket that works are never this far apart.
const OVERDUE: Duration = Duration::from_secs(3);
/// With two tries and this, an outage leaves no gap between the rounds that count.
const PEER_PATIENCE: Duration = Duration::from_millis(500);

pub struct Lease {
    cx: Arc<Context>,
    bucket: Arc<Bucket>,
    clocks: Mutex<Clocks>,
    /// When a client or a monitor last relied on this node.
    used: Mutex<Option<Instant>>,
}

/// The steady clock stands still while a machine is suspended. That shows as a leap of the wall clock.
struct Clocks {
    steady: Instant,
    wall: u64,
    woke: Option<Instant>,
}

/// Asks a node what it sees of the bucket, and may have it look for a token there. The payload names the endpoints that were
/// [passed over](Bucket::offer_token).
#[derive(Serialize, Deserialize)]
pub struct Sees(pub Option<Token>);

#[derive(Serialize, Deserialize)]
pub struct Sight {
    /// Whether it has lost the bucket. It is `None` unless it has lately seen that for itself, or been relieved.
    pub(super) loss: Option<Option<Loss>>,
    pub token: Option<Sighting>,
}

impl Call for Sees {
    const SERVICE: Service = Service::Sees;
    type Server = Lease;
    type Reply = Sight;

    async fn serve(self, lease: Arc<Lease>, passed_over: Bytes) -> Outcome<(Self::Reply, Vec<u8>)> {
        let token =
            OptionFuture::from(self.0.map(|token| lease.bucket.look_for(token, &passed_over))).await.transpose()?;
        let seen = *lease.bucket.seen.lock();
        let loss = lease.bucket.owner.loss().map(|loss| if loss == Loss::Later { Loss::Foreign } else { loss });
        let loss = lease.is_within(seen, TIME_TO_ANSWER).then_some(loss);
        Ok((Sight { loss, token }, Vec::new()))
    }
}

impl Lease {
    pub fn new(cx: Arc<Context>, bucket: Arc<Bucket>) -> Self {
        let clocks = Mutex::new(Clocks { steady: Instant::now(), wall: (cx.wall_clock)(), woke: None });
        Self { cx, bucket, clocks, used: Mutex::default() }
    }

    /// Succeeds if what was committed before the call may be acknowledged.
    pub async fn may_acknowledge(&self) -> Outcome<()> {
        self.renewed().await;
        self.bucket.is_kept()
    }

    /// Succeeds if no other cluster had taken this one's place before the call.
    pub async fn may_answer(&self) -> Outcome<()> {
        self.renewed().await;
        if self.bucket.owner.loss().is_some_and(Loss::is_to_another) {
            return Err(Fault::unavailable(SUPERSEDED));
        }
        Ok(())
    }

    /// The same, and no other may yet take it, as one does that is restored from a backup. A node that is alone with a copy of the bucket
    /// still speaks for its cluster.
    pub async fn may_change_settings(&self) -> Outcome<()> {
        self.may_answer().await?;
        super::refuse_if(self.bucket.loss().filter(|&loss| loss != Loss::Copy))
    }

    /// The age of the last round, if that may relieve other nodes. If it is too old, the next is hurried: all nodes look for
    /// themselves until then, which can keep a small store from serving it in time.
    pub fn all_clear(&self) -> Option<Duration> {
        let round = *self.bucket.clear.lock();
        if !self.is_within(round, RELIEF) {
            self.bucket.store.hurry_named(RELIEF);
            return None;
        }
        round.filter(|_| self.is_in_order() && self.bucket.answers()).map(|at| at.elapsed())
    }

    /// Takes another node's [`Self::all_clear`], from the reply to a call that was `sent` then. So a slow reply only makes the
    /// round seem older. Without one, this node looks for itself at once.
    pub fn relieve(&self, sent: Instant, all_clear: Option<Duration>) {
        let (bucket, round) = (&self.bucket, all_clear.and_then(|age| sent.checked_sub(age)));
        let Some(began) = round.filter(|_| self.is_within(round, RELIEF) && self.is_in_order()) else {
            if bucket.relieved.send_if_modified(|relieved| relieved.take().is_some()) {
                *bucket.clear.lock() = None;
            }
            return;
        };
        // A node whose own look hangs must come to test its way to the bucket. One that has passed that test is only kept waiting,
        // as all are while their looks keep the store throttling.
        let has_passed = || bucket.store.last_answer().is_some_and(|at| at.elapsed() < RELIEF);
        if !bucket.is_unanswered.load(Ordering::Relaxed) || (has_passed() && bucket.doubts.load(Ordering::Relaxed) == 0)
        {
            bucket.relieved.send_replace(Some(began + RELIEF));
            bucket.note_round(began, false);
            [&bucket.owner, &bucket.endpoints].into_iter().for_each(|watch| watch.0.lock().1 = Instant::now());
        }
    }

    pub fn note_use(&self) {
        *self.used.lock() = Some(Instant::now());
    }

    pub fn was_used_within(&self, time: Duration) -> bool {
        self.used.lock().is_some_and(|at| at.elapsed() < time)
    }

    pub fn is_relieved(&self) -> bool {
        self.bucket.is_relieved()
    }

    /// Whether this node has found its bucket to be the cluster's. Only then do its rounds and others' say the same.
    fn is_in_order(&self) -> bool {
        self.bucket.is_shared() && self.bucket.loss().is_none() && self.bucket.has_fitted.load(Ordering::Relaxed)
    }

    async fn renewed(&self) {
        self.note_use();
        self.bucket.vouched.subscribe().wait_for(|&round| self.is_within(round, TIME_TO_ANSWER)).await.ok();
    }

    fn is_within(&self, round: Option<Instant>, term: Duration) -> bool {
        let mut clocks = self.clocks.lock();
        let (steady, wall) = (Instant::now(), (self.cx.wall_clock)());
        let has_leapt = Duration::from_nanos(wall.saturating_sub(clocks.wall)) > steady - clocks.steady + LOOK_EVERY;
        *clocks = Clocks { steady, wall, woke: if has_leapt { Some(steady) } else { clocks.woke } };
        round >= clocks.woke && round.is_some_and(|began| steady - began < term)
    }

    /// Renews the lease while the bucket does not answer.
    pub async fn bridge_outages(self: Arc<Self>, voters: impl Fn() -> Vec<Addr>) {
        let bucket = &self.bucket;
        loop {
            bucket.until_not_relieved().await;
            let began = Instant::now();
            sleep(LOOK_EVERY).await;
            let seen = *bucket.seen.lock();
            if self.is_within(seen, OVERDUE) || bucket.is_relieved() {
                continue;
            }
            let ask =
                async |voter: Addr| timeout(PEER_PATIENCE, self.cx.call(&voter, &Sees(None))).await.ok()?.ok()?.loss;
            let others = Vec::from_iter(voters().into_iter().filter(|voter| *voter != self.cx.me).map(ask));
            let told = join_all(others).boxed().await;
            let taken = told.into_iter().flatten().map(|loss| loss.filter(|loss| loss.is_to_another()));
            if let Some(taken) = taken.reduce(Option::or)
                && *bucket.seen.lock() == seen
                && (taken.is_some() || bucket.owner.loss().is_some_and(Loss::is_to_another))
            {
                bucket.owner.hear(taken);
            }
            if bucket.doubts.load(Ordering::Relaxed) == 0 {
                bucket.vouch(began);
            }
        }
    }
}
