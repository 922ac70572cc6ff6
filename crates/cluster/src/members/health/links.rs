//! The tests of a node's links to its peers: whether large messages pass, and how long they take.

use std::{collections::BTreeMap, pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewrack_engine::Pace;
use tidewrack_mesh::{Addr, Lane};
use tokio::time::{Instant, sleep, timeout};

use super::{PATIENCE, ROUND, TRY, Test};
use crate::{
    base::{
        fault::{Fault, Outcome},
        peer::{Call, Service, frame},
    },
    members::Members,
};

/// More than a jumbo frame.
const ECHO_BYTES: usize = 16 << 10;
/// What an echo takes beyond this is the links' delay.
const PROMPT: Duration = Duration::from_millis(100);
/// An echo's time stands for this long, which is longer than a dozing node's pause between two.
const KEPT: Duration = Duration::from_secs(5);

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

#[derive(Default)]
pub struct Echoes {
    /// How long each witness's last echo took, if it came.
    answered: Times,
    /// The same, or how long it has been awaited. Behind a full link it may never come.
    awaited: Times,
}

/// A time for each witness, and when it was noted.
#[derive(Default)]
struct Times(Mutex<BTreeMap<Addr, (Duration, Instant)>>);

impl Times {
    fn note(&self, peer: &Addr, took: Option<Duration>) {
        let mut times = self.0.lock();
        times.retain(|other, (_, at)| other != peer && at.elapsed() < KEPT);
        times.extend(took.map(|took| (peer.clone(), (took, Instant::now()))));
    }

    /// Notes a time that may yet grow. An earlier echo may have been awaited for longer.
    fn note_at_least(&self, peer: &Addr, time: Duration) {
        let known = self.0.lock().get(peer).filter(|(_, at)| at.elapsed() < KEPT).map(|(known, _)| *known);
        self.note(peer, known.max(Some(time)));
    }

    /// It takes two peers to tell which end is slow.
    fn quickest(&self) -> Duration {
        let times = Vec::from_iter(self.0.lock().values().filter(|(_, at)| at.elapsed() < KEPT).map(|(took, _)| *took));
        times.iter().min().filter(|_| times.len() > 1).copied().unwrap_or_default()
    }
}

impl Members {
    /// Ends once a short message has been to a peer and back, on the connection of short calls, or has failed.
    pub async fn echo(&self, peer: &Addr) {
        _ = self
            .cx
            .network
            .call(peer, Echo::SERVICE.number(self.cx.cluster), Lane::Call, frame(&Echo, Vec::new()))
            .await;
    }

    /// How much too long this node's messages take to any peer, beyond what its own work is late by.
    pub(in crate::members) fn link_delay(&self) -> Duration {
        self.excess(&self.health.echoes.answered)
    }

    fn excess(&self, times: &Times) -> Duration {
        let own = self.cx.engine.pace().delay + self.cx.network.allowance(false);
        times.quickest().saturating_sub(PROMPT + own)
    }

    /// A pace as the peers feel it. Work is as late behind slow or full links as on a slow CPU. Echoes that have not come count
    /// only here, where the root leader compares them with the other nodes'.
    pub(in crate::members) fn through_links(&self, pace: Pace) -> Pace {
        let delay = self.excess(&self.health.echoes.awaited);
        Pace { delay: pace.delay + delay, speed: pace.speed * PROMPT.div_duration_f64(PROMPT + delay), ..pace }
    }

    /// Whether large messages fail both before and after a small one passes. Where all are late, the handshakes of a full test
    /// would only make them later.
    pub(super) async fn may_drop_large_packets(&self) -> bool {
        if self.bulk_lanes_pass().await {
            return false;
        }
        for peer in self.witnesses() {
            if let Ok(Ok(_)) = timeout(TRY.1, self.cx.call(&peer, &Echo)).await {
                return !self.bulk_lanes_pass().await;
            }
        }
        false
    }

    /// The routine test of the links, which needs no new connection. Nearly always one peer is enough: any one, so that a link
    /// that works can't hide the others. A node that is late itself asks no more.
    async fn bulk_lanes_pass(&self) -> bool {
        let peers = self.witnesses();
        let Some(any) = peers.get(self.cx.random.number() as usize % peers.len().max(1)) else { return true };
        let first = self.time_echo(any).await;
        if first.is_some_and(|took| took <= PROMPT) || self.is_overloaded() {
            return true;
        }
        let all = join_all(Vec::from_iter(peers.iter().map(|peer| self.time_echo(peer)))).await;
        first.is_some() || 2 * all.iter().flatten().count() >= peers.len() || self.link_delay() > Duration::ZERO
    }

    /// Gives up after a round, though a later echo is still noted.
    async fn time_echo(&self, peer: &Addr) -> Option<Duration> {
        let (service, began) = (Echo::SERVICE.number(self.cx.cluster), Instant::now());
        let echo = self.cx.network.call(peer, service, Lane::Bulk, frame(&Echo, vec![0; ECHO_BYTES]));
        let (echoes, peer) = (self.health.echoes.clone(), peer.clone());
        let timed = tokio::spawn(async move {
            let (mut echo, mut awaited) = (pin!(echo), Duration::ZERO);
            while awaited < TRY.0 {
                if let Ok(echoed) = timeout(ROUND, &mut echo).await {
                    let took = echoed.is_ok().then(|| began.elapsed());
                    [&echoes.answered, &echoes.awaited].into_iter().for_each(|times| times.note(&peer, took));
                    return took;
                }
                awaited += ROUND;
                echoes.awaited.note_at_least(&peer, awaited);
            }
            echoes.answered.note(&peer, None);
            None
        });
        timeout(ROUND, timed).await.ok()?.ok()?
    }

    pub(super) fn is_overloaded(&self) -> bool {
        self.cx.engine.pace().delay > ROUND / 4 || self.is_short_of_cpu()
    }

    /// Ends a test of the links that has not shown this node to be the odd one out. It makes dozens of handshakes a second, and
    /// those of all nodes would keep an overloaded cluster so.
    pub(super) async fn until_inconclusive(&self) {
        sleep(2 * PATIENCE).await;
        self.health.failing.subscribe().wait_for(|failing| !failing.contains_key(&Test::Links)).await.ok();
    }

    /// If large messages pass only within groups of nodes, the smaller group fails this.
    pub(super) async fn echo_from_half(&self, peers: &[Addr]) -> Outcome<()> {
        let echo = |peer, len| self.cx.send::<Echo>(peer, frame(&Echo, vec![0; len]));
        let mut needed = 1;
        if peers.len() > 2 {
            let small = join_all(peers.iter().map(|peer| timeout(ROUND, echo(peer, 0)))).await;
            needed = small.iter().filter(|echoed| matches!(echoed, Ok(Ok(_)))).count().div_ceil(2).max(1);
        }
        let mut large = FuturesUnordered::from_iter(peers.iter().map(|peer| echo(peer, ECHO_BYTES)));
        while needed > 0 {
            let echoed = large.next().await.ok_or_else(|| Fault::elsewhere("too few peers answer"))?;
            needed -= usize::from(echoed.is_ok());
        }
        Ok(())
    }
}
