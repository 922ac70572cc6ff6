//! Finds out that this node can't do what its peers can, and gets it out of their way.
//!
//! A node tests itself, and when a test keeps failing asks a few peers to try the same. It is sick only if one of them
//! passes and it then goes on failing. So a fault that all share makes none of them sick.
//!
//! | It can't | It | The others |
//! |---|---|---|
//! | reach the bucket | sends back work that needs the bucket, and hands over what it leads. It still votes and holds logs | pass it over |
//! | get CPU time | hands over what it leads | pass it over |
//! | pass large messages | withdraws from the network, since any call or connection may get stuck | take it for down |

use std::{collections::BTreeMap, convert::Infallible, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, future::select_ok, stream::FuturesUnordered};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewrack_engine::Store;
use tidewrack_mesh::{Addr, Lane};
use tokio::{
    sync::watch,
    time::{Instant, sleep, sleep_until, timeout, timeout_at},
};

use super::Members;
use crate::{
    base::{
        fault::{Fault, Outcome},
        peer::{Call, Service, frame},
    },
    bucket,
    ledger::root::Standing,
};

/// The bucket is pinged once it has answered nothing for this long.
const QUIET: Duration = Duration::from_secs(1);
/// The other tests are run this often.
const EVERY: Duration = Duration::from_millis(500);
/// More than a jumbo frame.
const ECHO_BYTES: usize = 16 << 10;
/// How many naps the test of the CPU takes, and how long each should be.
const NAPS: (u32, Duration) = (5, Duration::from_millis(10));
/// A test that has not passed is started again at this interval.
const ROUND: Duration = Duration::from_millis(250);
/// How many peers are asked, and how long they have to answer.
const WITNESSES: usize = 4;
const PATIENCE: Duration = Duration::from_millis(1_500);
/// The rounds for which a node must go on failing after a peer has passed. They are counted and not timed, so that a
/// stall of the node's own proves nothing.
const CONFIRMING_ROUNDS: u32 = 3;
/// A node is no longer sick when no peer has passed so many times running.
const MOST_DOUBTS: u32 = 3;
/// Work that a sick node finishes within this time did not need the bucket.
const GRACE: Duration = Duration::from_millis(20);

/// What a node tests. As a call, it asks a peer whether that passes it now.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Test {
    /// That a large message gets to some peer and back.
    Links,
    /// That this endpoint of the store answers.
    Bucket(usize),
    /// That a task which wakes gets to run.
    Cpu,
}

/// The tests that this node fails alone, each with what operators are told.
#[derive(Default)]
pub struct Health(watch::Sender<BTreeMap<Test, String>>);

impl Health {
    /// Why the node is sick, if it is.
    pub fn sickness(&self) -> Option<String> {
        self.0.borrow().values().next().cloned()
    }

    pub fn is_sick(&self) -> bool {
        !self.0.borrow().is_empty()
    }

    /// Fails if the node can't reach the bucket, and others can.
    pub fn has_bucket(&self) -> Outcome<()> {
        let failing = self.0.borrow();
        let cause = failing.iter().find(|(test, _)| matches!(test, Test::Bucket(_)));
        cause.map_or(Ok(()), |(_, cause)| Err(Fault::elsewhere(cause)))
    }

    /// Returns once the node falls sick or recovers.
    pub async fn changed(&self) {
        self.0.subscribe().changed().await.ok();
    }

    /// Does work that may need the bucket, but sends it elsewhere if it is still waiting while this node has none.
    pub async fn needing_bucket<T>(&self, work: impl Future<Output = Outcome<T>>) -> Outcome<T> {
        let lost = async {
            let mut news = self.0.subscribe();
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
        self.0.send_if_modified(|failing| match cause {
            Some(cause) => failing.insert(test, cause).is_none(),
            None => failing.remove(&test).is_some(),
        })
    }
}

/// Asks for its payload back.
#[derive(Serialize, Deserialize)]
pub struct Echo;

impl Call for Echo {
    const SERVICE: Service = Service::Echo;
    const LANE: Lane = Lane::Probe;
    type Server = Members;
    type Reply = ();

    async fn serve(self, _: Arc<Members>, payload: Bytes) -> Outcome<((), Vec<u8>)> {
        Ok(((), payload.into()))
    }
}

impl Call for Test {
    const SERVICE: Service = Service::Test;
    const LANE: Lane = Lane::Probe;
    type Server = Members;
    type Reply = ();

    async fn serve(self, members: Arc<Members>, _: Bytes) -> Outcome<((), Vec<u8>)> {
        members.try_once(self, members.witnesses(), self.patience().1).await?;
        Ok(((), Vec::new()))
    }
}

/// Tests the node for as long as it runs.
pub async fn watch(members: Arc<Members>, test: Test) {
    loop {
        sleep(if matches!(test, Test::Bucket(_)) { QUIET } else { EVERY }).await;
        while let Some(due) = members.last_pass(test).map(|at| at + QUIET).filter(|&due| due > Instant::now()) {
            sleep_until(due).await;
        }
        if members.witnesses().is_empty() {
            continue;
        }
        let failure = Mutex::new(None);
        tokio::select! {
            biased;
            () = members.try_until_it_passes(test, &failure) => members.conclude(test, None),
            never = members.compare_with_peers(test, &failure) => match never {},
        }
    }
}

/// Keeps a sick node from leading, while others can.
pub async fn stand_aside(members: Arc<Members>) {
    loop {
        members.health.0.subscribe().wait_for(|failing| !failing.is_empty()).await.ok();
        members.hand_over_all().await;
        sleep(ROUND).await;
    }
}

impl Members {
    /// The members that follow this one in the roster, those that are up first.
    fn witnesses(&self) -> Vec<Addr> {
        let placement = self.placement();
        let members = &placement.roster.members;
        let ring = members.range(&self.cx.me..).chain(members.range(..&self.cx.me));
        let others = ring.filter(|(node, member)| **node != self.cx.me && member.standing != Standing::Left);
        let (up, down) = (others.clone().filter(|(_, member)| member.up), others.filter(|(_, member)| !member.up));
        up.chain(down).take(WITNESSES).map(|(node, _)| node.clone()).collect()
    }

    fn endpoint(&self, at: usize) -> Outcome<Store> {
        self.cx.engine.store().each_endpoint().nth(at).ok_or_else(Fault::garbled)
    }

    /// When the node's own work last showed that it passes.
    fn last_pass(&self, test: Test) -> Option<Instant> {
        let Test::Bucket(at) = test else { return None };
        self.endpoint(at).ok()?.last_answer()
    }

    async fn try_once(&self, test: Test, peers: Vec<Addr>, patience: Duration) -> Outcome<()> {
        let once = async {
            match test {
                Test::Bucket(at) => self.endpoint(at)?.ping(bucket::PLACE).await.map_err(Fault::elsewhere),
                Test::Cpu => {
                    for _ in 0..NAPS.0 {
                        sleep(NAPS.1).await;
                    }
                    Ok(())
                }
                Test::Links => {
                    let message = frame(&Echo, vec![0; ECHO_BYTES]);
                    any_of(peers.iter().map(|peer| self.cx.send::<Echo>(peer, message.clone()))).await
                }
            }
        };
        timeout(patience, once).await.unwrap_or_else(|_| Err(Fault::elsewhere("there is no answer")))
    }

    async fn try_until_it_passes(&self, test: Test, failure: &Mutex<Option<Fault>>) {
        let (began, mut tries) = (Instant::now(), FuturesUnordered::new());
        // Nearly always one peer is enough.
        let mut peers = Vec::from_iter(self.witnesses().into_iter().take(1));
        while self.last_pass(test).is_none_or(|at| at < began) {
            tries.push(self.try_once(test, peers, test.patience().0));
            let next = Instant::now() + ROUND;
            while let Ok(Some(outcome)) = timeout_at(next, tries.next()).await {
                let Err(fault) = outcome else { return };
                *failure.lock() = Some(fault);
            }
            sleep_until(next).await;
            peers = self.witnesses();
        }
    }

    async fn compare_with_peers(&self, test: Test, failure: &Mutex<Option<Fault>>) -> Infallible {
        sleep(ROUND).await;
        let mut doubts = 0;
        loop {
            let witnesses = self.witnesses();
            let passes = timeout(PATIENCE, any_of(witnesses.iter().map(|peer| self.cx.call(peer, &test)))).await;
            for _ in 0..CONFIRMING_ROUNDS {
                sleep(ROUND).await;
            }
            doubts = if matches!(passes, Ok(Ok(()))) { 0 } else { doubts + 1 };
            if doubts == 0 {
                let how = failure.lock().as_ref().map_or("there is no answer".into(), Fault::to_string);
                self.conclude(test, Some(test.describe(&self.cx.me, &how)));
            } else if doubts >= MOST_DOUBTS {
                self.conclude(test, None);
            }
        }
    }

    fn conclude(&self, test: Test, cause: Option<String>) {
        if !self.health.note(test, cause.clone()) {
            return;
        }
        match &cause {
            Some(cause) => tracing::error!(cause, "this node is sick, and leaves its work to the others"),
            None => tracing::info!(?test, "this node is no longer the odd one out"),
        }
        if test == Test::Links {
            self.cx.network.withdraw(cause.is_some());
        }
        self.cx.metrics.sick.set(self.health.is_sick().into());
    }
}

impl Test {
    /// How long a node's own try may take, and a witness's. The gap keeps nodes that are alike from accusing each other.
    fn patience(self) -> (Duration, Duration) {
        let (own, witness) = if self == Self::Cpu { (300, 120) } else { (1_500, 700) };
        (Duration::from_millis(own), Duration::from_millis(witness))
    }

    fn describe(self, node: &Addr, how: &str) -> String {
        match self {
            Self::Bucket(_) => format!("{node} can't reach the bucket, though other nodes can: {how}"),
            Self::Cpu => format!("{node} is starved of CPU, though other nodes are not"),
            Self::Links => format!(
                "large packets don't get through between {node} and the other nodes, though small ones do; check its \
                 links' MTU"
            ),
        }
    }
}

/// Succeeds as soon as one of them does.
async fn any_of<T>(tries: impl Iterator<Item = impl Future<Output = Outcome<T>> + Send>) -> Outcome<()> {
    let tries: Vec<_> = tries.map(FutureExt::boxed).collect();
    if tries.is_empty() { Err(Fault::elsewhere("there is no other node")) } else { select_ok(tries).await.map(drop) }
}
