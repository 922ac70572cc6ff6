//! Finds out that this node can't do what its peers can, and gets it out of their way.
//!
//! A node tests itself, and when a test keeps failing asks a few peers to try the same. It is sick only if one of them
//! passes and it then goes on failing. So a fault that all share makes none of them sick. A node that
//! is only slow gets less [weight](super::weights) instead.
//!
//! A test that fails must not add to the trouble. So the bucket is tried no more often than usual, except for the moment in which a
//! node confirms that it fails alone.
//!
//! One endpoint of several may be slow for all nodes, and yet quick for a moment for a witness. So its answers count however late.
//!
//! | It can't | It | The others |
//! |---|---|---|
//! | reach or write to the others' bucket, or finish a write to its disk | sends back work that needs the bucket, and hands over what it leads. It still votes and holds logs | pass it over |
//! | find room for its journal, or go on running | hands over what it leads | pass it over |
//! | pass large messages to half of its peers | withdraws from the network, since any call or connection may get stuck | take it for down |

mod links;
mod probe;
mod witness;

use std::{collections::BTreeMap, convert::Infallible, pin::pin, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
pub use links::Echo;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewrack_engine::{Store, Unanswered};
use tidewrack_mesh::{Addr, JournalError};
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep, sleep_until, timeout},
};
pub use witness::Witness;

use super::Members;
use crate::{
    base::fault::{Fault, Outcome},
    bucket,
};

/// The bucket is pinged once it has answered nothing for this long.
const QUIET: Duration = Duration::from_secs(1);
/// A node that is relieved of watching the bucket, and whose reads have all been answered, pings one endpoint in this time.
const RARELY: Duration = Duration::from_secs(20);
/// But once a client or a probe has come within the first of these, it pings each at the next tick after the second. Probes of
/// `/readyz` are usually 10 s apart at most.
const IN_USE: (Duration, Duration) = (Duration::from_secs(12), Duration::from_millis(1_500));
/// The other tests are run this often.
const EVERY: Duration = Duration::from_millis(500);
/// A disk is suspected once a write has taken this long. A witness's may take a third of it.
const HUNG: Duration = Duration::from_millis(1_500);
/// How long a node's own try may take, and a witness's. The gap keeps nodes that are alike from accusing each other.
const TRY: (Duration, Duration) = (Duration::from_millis(1_500), Duration::from_millis(700));
/// For so long an endpoint that is silent may only be slow, while most others answer.
const SLOW_ENDPOINT: Duration = Duration::from_secs(12);
/// A test that has not passed is started again at this interval. One of the bucket is only while it is being confirmed.
const ROUND: Duration = Duration::from_millis(250);
/// A node that is sick for want of the bucket pauses so long between questions, each of which costs its witnesses a request.
const SETTLED: Duration = Duration::from_secs(4);
/// How long witnesses have to answer.
const PATIENCE: Duration = Duration::from_millis(1_500);
/// The rounds for which a node must go on failing after a peer has passed. They are counted and not timed, so that a
/// stall of the node's own proves nothing.
const CONFIRMING_ROUNDS: u32 = 3;
/// A node is no longer sick when no peer has passed so many times running.
const MOST_DOUBTS: u32 = 3;
/// Work that a sick node finishes within this time did not need the bucket.
const GRACE: Duration = Duration::from_millis(20);

/// A node is out of room once its journal may not grow by the ledger's reserve divided by the first. A witness needs the second.
const ROOM: (u64, u64) = (16, 4);

/// What a node tests.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Test {
    /// That its address leads to it. It is tried only once the roster lists another run.
    Name,
    /// That a large message gets to half of the peers that answer, and back.
    Links,
    /// That its bucket is the others', and not a copy. It is tried when the node starts.
    Copy,
    /// That this endpoint of the store answers.
    Bucket(usize),
    /// That this endpoint lets it write. It is tried only once a real write has been forbidden, or has kept failing.
    Permission(usize),
    /// That writes to its disk neither fail nor are stuck.
    Disk,
    /// That its journal may grow.
    Room,
    /// That it has not been told to stop. A peer that asks is also told no while it is not ready.
    Running,
}

#[derive(Default)]
pub struct Health {
    /// The tests that this node fails alone, each with what operators are told.
    failing: watch::Sender<BTreeMap<Test, String>>,
    stood_down: std::sync::OnceLock<Instant>,
    probe: probe::Probe,
    echoes: Arc<links::Echoes>,
    vouching: witness::Vouching,
    /// The root leader's last list of [laggards](super::weights::Laggards).
    pub(super) laggards: Mutex<Vec<u32>>,
}

/// One run of a test, until it passes.
struct Trial {
    /// The time between its tries, and the news that that has become shorter.
    pause: Mutex<Duration>,
    hastened: Notify,
    /// Why its last try failed, and how many have.
    failure: Mutex<Option<(Fault, u32)>>,
}

impl Health {
    /// Why the node is sick, if it is.
    pub fn sickness(&self) -> Option<String> {
        self.failing.borrow().values().next().cloned()
    }

    pub fn is_sick(&self) -> bool {
        !self.failing.borrow().is_empty()
    }

    /// Fails if the node can't reach the bucket, and others can. A hung disk counts too, since what passes to or from the
    /// bucket goes through the journal or the disk cache.
    pub fn has_bucket(&self) -> Outcome<()> {
        let failing = self.failing.borrow();
        let cause = failing
            .iter()
            .find(|(test, _)| matches!(test, Test::Copy | Test::Bucket(_) | Test::Permission(_) | Test::Disk));
        cause.map_or(Ok(()), |(_, cause)| Err(Fault::elsewhere(cause)))
    }

    /// Returns once the node falls sick or recovers.
    pub async fn changed(&self) {
        self.failing.subscribe().changed().await.ok();
    }

    /// Does work that may need the bucket, but sends it elsewhere if it is still waiting while this node has none.
    pub async fn needing_bucket<T>(&self, work: impl Future<Output = Outcome<T>>) -> Outcome<T> {
        let lost = async {
            let mut news = self.failing.subscribe();
            loop {
                if self.has_bucket().is_ok() {
                    news.changed().await.ok();
                }
                sleep(GRACE).await;
                if let Err(fault) = self.has_bucket() {
                    return fault;
                }
            }
        };
        tokio::select! {
            biased;
            outcome = work => outcome,
            fault = lost => Err(fault),
        }
    }

    /// Returns whether that is news.
    fn note(&self, test: Test, cause: Option<String>) -> bool {
        self.failing.send_if_modified(|failing| match cause {
            Some(cause) => failing.insert(test, cause).is_none(),
            None => failing.remove(&test).is_some(),
        })
    }
}

pub fn start(members: &Arc<Members>) {
    let (tasks, endpoints) = (&members.cx.tasks, 0..members.cx.engine.store().each_endpoint().len());
    let tests = endpoints.flat_map(|at| [Test::Bucket(at), Test::Permission(at)]);
    for test in tests.chain([Test::Links, Test::Disk, Test::Room]) {
        tasks.keep_running(watch(members.clone(), test));
    }
    tasks.keep_running(probe::run(members.clone()));
    tasks.keep_running(stand_aside(members.clone()));
}

/// Tests the node for as long as it runs.
async fn watch(members: Arc<Members>, test: Test) {
    let mut usual = ROUND;
    loop {
        match test {
            Test::Bucket(_) => members.cx.tasks.tick(QUIET).await,
            _ => members.cx.tasks.pause(EVERY).await,
        }
        while let Some(due) = members.last_pass(test).map(|at| at + QUIET).filter(|&due| due > Instant::now()) {
            sleep_until(due).await;
        }
        // A crowd of newcomers knows only the seeds, and would keep those from answering.
        if members.placement().roster.version == 0 && !members.cx.config.seeds.contains(&members.cx.me) {
            sleep(RARELY / 4).await;
        }
        if !members.is_called_for(test) || members.witnesses().is_empty() {
            continue;
        }
        if test == Test::Links && !members.may_drop_large_packets().await {
            continue;
        }
        let (began, pause) = (Instant::now(), if test.is_of_bucket() { QUIET } else { ROUND });
        let trial = Trial { pause: pause.into(), hastened: Notify::new(), failure: Mutex::default() };
        tokio::select! {
            biased;
            () = members.try_until_it_passes(test, &trial) => {
                members.conclude(test, None);
                // A bucket that has just been as slow is no reason to ask.
                if test.is_of_bucket() && began.elapsed() < QUIET {
                    usual = (began.elapsed() * 3 / 2).clamp(ROUND, QUIET);
                }
            }
            never = members.compare_with_peers(test, &trial, usual) => match never {},
            () = members.until_inconclusive(), if test == Test::Links => sleep(RARELY / 4).await,
        }
    }
}

/// Keeps a sick node from leading, while others can.
async fn stand_aside(members: Arc<Members>) {
    loop {
        members.health.failing.subscribe().wait_for(|failing| !failing.is_empty()).await.ok();
        members.hand_over_all().await;
        sleep(ROUND).await;
    }
}

impl Members {
    fn endpoint(&self, at: usize) -> Outcome<Store> {
        self.cx.engine.store().each_endpoint().nth(at).ok_or_else(Fault::garbled)
    }

    /// Requests to the bucket are billed, so those tests need a reason.
    fn is_called_for(&self, test: Test) -> bool {
        let rarely = match self.lease.was_used_within(IN_USE.0) {
            true => IN_USE.1,
            false => RARELY * self.cx.engine.store().each_endpoint().len() as u32,
        };
        let is_well = |it: Store| {
            !it.has_lagging_endpoint()
                && it.last_answer().is_some_and(|at| Some(at) >= it.last_read() && at.elapsed() < rarely)
        };
        match test {
            Test::Bucket(at) => !self.lease.is_relieved() || !self.endpoint(at).is_ok_and(is_well),
            Test::Permission(at) => self.endpoint(at).is_ok_and(|it| it.has_refused_a_write()),
            _ => true,
        }
    }

    fn disk_delay(&self) -> Duration {
        self.journal.stalled_for().max(self.health.probe.delay())
    }

    /// When the node's own work last showed that it passes.
    fn last_pass(&self, test: Test) -> Option<Instant> {
        let Test::Bucket(at) = test else { return None };
        self.endpoint(at).ok()?.last_answer()
    }

    /// A real read that is worth trying again, since a small ping may pass where it doesn't.
    fn unanswered(&self, test: Test) -> Option<Unanswered> {
        let Test::Bucket(at) = test else { return None };
        self.endpoint(at).ok()?.unanswered()
    }

    async fn try_once(
        &self,
        test: Test,
        peers: Vec<Addr>,
        read: Option<Unanswered>,
        patience: Duration,
    ) -> Outcome<()> {
        let once = async {
            match test {
                Test::Bucket(at) => self.endpoint(at)?.ping(bucket::PLACE, read).await.map_err(Fault::elsewhere),
                Test::Permission(at) => self.endpoint(at)?.may_write().await.map_err(Fault::elsewhere),
                Test::Disk if self.disk_delay() > HUNG => Err(Fault::elsewhere("a write is stuck")),
                Test::Disk if self.health.probe.has_failed() => Err(Fault::elsewhere("a write has failed")),
                Test::Room if self.health.probe.found_no_room() || !self.cx.space.has_room_for_journal(ROOM.0) => {
                    Err(JournalError::Full.into())
                }
                Test::Disk | Test::Room | Test::Name | Test::Copy => Ok(()),
                Test::Running => self.readiness().map_err(Fault::elsewhere),
                Test::Links => self.echo_from_half(&peers).await,
            }
        };
        timeout(patience, once).await.unwrap_or_else(|_| Err(Fault::elsewhere("there is no answer")))
    }

    async fn try_until_it_passes(&self, test: Test, trial: &Trial) {
        let (began, mut tries) = (Instant::now(), FuturesUnordered::new());
        let is_one_of_several = test.is_of_bucket() && self.cx.engine.store().each_endpoint().len() > 1;
        let (mut tried, patience) = (None, if is_one_of_several { SLOW_ENDPOINT } else { TRY.0 });
        while self.last_pass(test).is_none_or(|at| at < began) {
            if tried.is_none_or(|at: Instant| at.elapsed() >= *trial.pause.lock()) {
                tried = Some(Instant::now());
                tries.push(self.try_once(test, self.witnesses(), self.unanswered(test), patience));
            }
            let next = Instant::now() + ROUND;
            let round = async {
                while let Some(outcome) = tries.next().await {
                    let Err(fault) = outcome else { return };
                    let mut failure = trial.failure.lock();
                    *failure = Some((fault, failure.take().map_or(1, |(_, count)| count + 1)));
                }
                std::future::pending().await
            };
            tokio::select! {
                biased;
                () = round => return,
                () = trial.hastened.notified() => {}
                () = sleep_until(next) => {}
            }
        }
    }

    /// Whether peers can do what this node can't. One is enough, except for room: an outage of the bucket fills most disks
    /// at about the same time, and the few that are left can neither save spans nor take all searches.
    async fn is_odd_one_out(&self, test: Test) -> bool {
        // The disk of a node that holds no logs has room in any outage.
        let holders = self.placement().witnesses(&self.cx.me, |roles| roles.ingest);
        let witnesses = if test == Test::Room && !holders.is_empty() { holders } else { self.witnesses() };
        let call = Witness(test, self.unanswered(test));
        let answers = FuturesUnordered::from_iter(witnesses.iter().map(|peer| self.ask_witness(peer, &call)));
        let (mut answers, mut passes, mut failures) = (pin!(answers.take_until(sleep(PATIENCE))), 0, 0);
        let enough = if test == Test::Room { witnesses.len().div_ceil(2) } else { 1 };
        while passes < enough {
            match answers.next().await {
                Some(Ok(true)) => passes += 1,
                Some(Ok(false)) => failures += 1,
                Some(Err(_)) => {}
                None => return passes >= failures.max(1),
            }
        }
        passes > 0
    }

    /// Whether it is of an endpoint that has given no more errors than chance would, while most others are in no doubt.
    fn may_be_only_slow(&self, test: Test, trial: &Trial) -> bool {
        let (doubted, all) = (self.health.vouching.doubted_endpoints(), self.cx.engine.store().each_endpoint().len());
        test.is_of_bucket()
            && doubted <= all.div_ceil(4).min(all - 1)
            && trial.failure.lock().as_ref().is_none_or(|&(_, count)| count < 2)
    }

    /// It begins once the test has taken longer than is `usual`.
    async fn compare_with_peers(&self, test: Test, trial: &Trial, usual: Duration) -> Infallible {
        sleep(usual).await;
        let _doubted = self.health.vouching.doubt(test);
        let (mut doubts, began) = (0, Instant::now());
        while began.elapsed() < SLOW_ENDPOINT && self.may_be_only_slow(test, trial) {
            sleep(ROUND).await;
        }
        loop {
            let (is_odd, was_sick) =
                (self.is_odd_one_out(test).await, self.health.failing.borrow().contains_key(&test));
            if is_odd && !was_sick {
                *trial.pause.lock() = ROUND;
                trial.hastened.notify_one();
            }
            for _ in 0..CONFIRMING_ROUNDS {
                sleep(ROUND).await;
            }
            doubts = if is_odd { 0 } else { doubts + 1 };
            if doubts == 0 {
                let how = trial.failure.lock().as_ref().map_or("there is no answer".into(), |(it, _)| it.to_string());
                self.conclude(test, Some(test.describe(&self.cx.me, &how)));
            } else if doubts >= MOST_DOUBTS {
                self.conclude(test, None);
            }
            if test.is_of_bucket() {
                *trial.pause.lock() = QUIET;
                match doubts {
                    0 => sleep(SETTLED).await,
                    1..MOST_DOUBTS => {}
                    _ => sleep(QUIET).await,
                }
            }
        }
    }

    /// Has a node that is stopping stand aside as a sick one does.
    pub fn stand_down(&self) {
        self.health.stood_down.get_or_init(Instant::now);
        self.health.note(Test::Running, Some(Test::Running.describe(&self.cx.me, "")));
    }

    /// Returns once a heartbeat has reported that, or should have.
    pub async fn until_reported(&self) {
        while self.health.stood_down.get().is_some_and(|&at| *self.answered.lock() <= at && at.elapsed() < ROUND) {
            sleep(ROUND / 10).await;
        }
    }

    /// `None` if the node does not answer.
    pub(super) async fn ask_if_ready(&self, node: &Addr) -> Option<bool> {
        timeout(PATIENCE, self.cx.call(node, &Witness(Test::Running, None))).await.ok()?.ok()
    }

    pub(super) fn conclude(&self, test: Test, cause: Option<String>) {
        if !self.health.note(test, cause.clone()) {
            return;
        }
        match &cause {
            Some(cause) => tracing::error!(cause, "this node is sick, and leaves its work to the others"),
            None => tracing::info!(?test, "this node is no longer the odd one out"),
        }
        let must_leave = self.health.failing.borrow().keys().any(|test| matches!(test, Test::Name | Test::Links));
        self.cx.network.withdraw(must_leave);
        self.cx.metrics.sick.set(self.health.is_sick().into());
    }
}

impl Test {
    fn is_of_bucket(self) -> bool {
        matches!(self, Self::Bucket(_) | Self::Permission(_))
    }

    pub(super) fn describe(self, node: &Addr, how: &str) -> String {
        match self {
            Self::Bucket(_) => format!("{node} can't reach the bucket, though other nodes can: {how}"),
            Self::Permission(_) => format!("{node} may not write to the bucket, though other nodes may: {how}"),
            Self::Disk => format!("{node}'s disk does not finish a write, though other nodes' disks do: {how}"),
            Self::Room => format!("{node}'s disk is too full for its journal, though other nodes' disks are not"),
            Self::Name => format!("another machine has taken the name {node}; stop this one"),
            Self::Running => format!("{node} is stopping"),
            Self::Copy => format!("{node} has a copy of the other nodes' bucket, and not the same"),
            Self::Links => format!(
                "large packets don't get through between {node} and the other nodes, though small ones do; check its \
                 links' MTU"
            ),
        }
    }
}
