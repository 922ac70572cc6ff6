//! A group from a client's side: where its leader is, and calls that follow the leader as it moves.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::types::{LeaderId, Membership};
use super::wire::{Errand, Link, Refusal, Request, Whereabouts, refuse};
use crate::{Addr, Lane};

/// A call gives up after this long, which leaves its caller time to refuse within 3 s.
const PATIENCE: Duration = Duration::from_millis(2800);
/// A call that has taken this long may be hanging on a dead leader. No successor is elected any sooner.
const SUSPICION: Duration = Duration::from_millis(250);
const FIRST_PAUSE: Duration = Duration::from_millis(5);
const LONGEST_PAUSE: Duration = Duration::from_millis(100);
const ONE_FIRST: Duration = Duration::from_millis(20);
/// How long a node holds back its answer, waiting for news of a leader. So news spreads at once, with few calls.
const HOLD: Duration = Duration::from_millis(400);
/// The leads that a node dials at once. Most nodes of a large cluster are connected to none, and would all dial them all.
const DIALS_AT_ONCE: usize = 1;

pub struct Route {
    pub link: Link,
    /// The number of the override that this node is waiting for.
    pub ticket: Mutex<Weak<u64>>,
    leader: watch::Sender<Option<LeaderId>>,
    known: Mutex<Known>,
}

#[derive(Default)]
struct Known {
    hints: Vec<Addr>,
    /// The latest that any node has given.
    members: Membership,
    /// The nodes that are being asked for the leader.
    asking: BTreeSet<Addr>,
}

/// An errand, and how many copies of it have been sent.
struct Copies(Errand, AtomicU32);

impl Copies {
    fn another(&self) -> Errand {
        self.1.fetch_add(1, Relaxed);
        self.0.clone()
    }
}

impl Route {
    pub fn new(link: Link) -> Arc<Route> {
        Arc::new(Route { link, ticket: Default::default(), leader: Default::default(), known: Default::default() })
    }

    pub fn set_hints(&self, hints: Vec<Addr>) {
        self.known.lock().hints = hints;
    }

    pub fn add_hints(&self, hints: impl IntoIterator<Item = Addr>) {
        self.known.lock().hints.extend(hints);
    }

    /// The nodes that may know about the group.
    pub fn leads(&self) -> BTreeSet<Addr> {
        let known = self.known.lock();
        let leader = self.leader.borrow().clone().map(|leader| leader.node_id);
        known
            .hints
            .iter()
            .cloned()
            .chain(known.members.voter_ids())
            .chain(leader)
            .chain([self.link.me().clone()])
            .collect()
    }

    /// Notes a leader, if it is later than the one known.
    pub fn learn(&self, leader: LeaderId) {
        self.leader.send_if_modified(|known| {
            let later = known.as_ref() < Some(&leader);
            if later {
                *known = Some(leader);
            }
            later
        });
    }

    /// The latest leader known, as soon as that is later than `than`, or else after a while.
    pub async fn news(&self, than: &Option<LeaderId>, wait: Duration) -> Option<LeaderId> {
        let mut leader = self.leader.subscribe();
        _ = timeout(wait, leader.wait_for(|leader| leader > than)).await;
        self.leader.borrow().clone()
    }

    /// The answer to [`Request::Locate`].
    pub async fn locate(self: &Arc<Self>, than: &Option<LeaderId>, members: impl Fn() -> Membership) -> Whereabouts {
        // The caller doubts this leader. Only by calling it too can this node tell whether anyone gets through.
        let doubted = self.leader.borrow().clone().filter(|leader| Some(leader) == than.as_ref());
        if let Some(leader) = doubted.filter(|leader| leader.node_id != *self.link.me()) {
            self.start_inquiry(leader.node_id);
        }
        Whereabouts { leader: self.news(than, HOLD).await, members: members() }
    }

    /// The answer to [`Request::Relay`]. It goes one hop and is tried once, since the caller does the retrying.
    pub async fn relay(&self, errand: Errand) -> Result<Bytes, Refusal> {
        let leader = self.leader.borrow().clone().map(|leader| leader.node_id);
        match leader.filter(|leader| !self.link.net.suspect(leader)) {
            Some(leader) => self.link.call(&leader, Lane::Call, PATIENCE, errand.into()).await,
            None => refuse(format!("{} can't reach it either", self.link.me())),
        }
    }

    /// Tries the leader once: through other nodes if it is suspect, since only this node's link to it may be broken,
    /// and failing that directly. A query does no harm twice, so it takes both ways as soon as the leader is quiet.
    async fn attempt(&self, leader: &Addr, errand: &Copies) -> Result<Bytes, Refusal> {
        let net = &self.link.net;
        let may_hedge = !net.suspect(leader) && !matches!(errand.0, Errand::Propose(_));
        if net.suspect(leader)
            && let Some(reply) = self.through_others(leader, errand).await
        {
            return Ok(reply);
        }
        let hedge = async {
            net.until_quiet(leader).await;
            Box::pin(self.through_others(leader, errand)).await
        };
        tokio::select! {
            biased;
            reply = self.link.call(leader, Lane::Call, PATIENCE, errand.another().into()) => reply,
            Some(reply) = hedge, if may_hedge => Ok(reply),
        }
    }

    async fn through_others(&self, leader: &Addr, errand: &Copies) -> Option<Bytes> {
        for via in
            self.leads().iter().filter(|via| *via != leader && *via != self.link.me() && !self.link.net.quiet(via))
        {
            // On another lane than the appends that it will wait for, so that it can't take their room.
            if let Ok(reply) = self.link.call(via, Lane::Bulk, PATIENCE, Request::Relay(errand.another())).await {
                return Some(reply);
            }
        }
        None
    }

    /// Sends an errand to the leader, again and again if need be, and tells whether it did that. It fails with the last cause.
    pub async fn ask(self: &Arc<Self>, errand: Errand) -> Result<(Bytes, bool), Refusal> {
        let errand = Copies(errand, 0.into());
        let mut cause = Refusal("no leader is known".to_owned());
        let attempts = async {
            self.ask_one_first().await;
            let (mut tried, mut pause) = (None, FIRST_PAUSE);
            loop {
                // A new leader refuses for its first few milliseconds, so it is worth retrying quickly again.
                if *self.leader.borrow() != tried {
                    (tried, pause) = (self.leader.borrow().clone(), FIRST_PAUSE);
                }
                if let Some(leader) = &tried {
                    let to = &leader.node_id;
                    tokio::select! {
                        biased;
                        reply = self.attempt(to, &errand) => match reply {
                            Ok(reply) => return (reply, errand.1.load(Relaxed) > 1),
                            Err(Refusal(refusal)) => cause = Refusal(format!("its last leader was {to}: {refusal}")),
                        },
                        () = self.replaced(&tried) => continue,
                    }
                }
                self.search();
                self.news(&tried, pause).await;
                pause = LONGEST_PAUSE.min(pause * 2);
            }
        };
        timeout(PATIENCE, attempts).await.map_err(|_| cause)
    }

    /// Returns once there is a later leader than this one.
    async fn replaced(self: &Arc<Self>, leader: &Option<LeaderId>) {
        let mut wait = SUSPICION;
        while self.news(leader, wait).await == *leader {
            self.search();
            wait = LONGEST_PAUSE;
        }
    }

    /// A node that has just started asks one lead before it asks all, or a crowd of them would swamp the voters.
    async fn ask_one_first(self: &Arc<Self>) {
        if self.leader.borrow().is_some() {
            return;
        }
        let (me, net) = (self.link.me(), &self.link.net);
        let others = Vec::from_iter(self.leads().into_iter().filter(|node| node != me && !net.suspect(node)));
        if let Some(at) = self.lot().checked_rem(others.len()) {
            self.start_inquiry(others[at].clone());
            self.news(&None, ONE_FIRST).await;
        }
    }

    /// A number that spreads nodes over the leads.
    fn lot(&self) -> usize {
        crc32fast::hash(self.link.me().as_str().as_bytes()) as usize + self.link.group as usize
    }

    /// Asks the leads for news: all that are connected, and a few more. Those that are quiet take no other's place.
    fn search(self: &Arc<Self>) {
        let net = &self.link.net;
        let (mut strangers, mut chosen): (Vec<_>, Vec<_>) =
            self.leads().into_iter().partition(|node| net.needs_handshake(node, Lane::Call) && !net.quiet(node));
        if let Some(first) = self.lot().checked_rem(strangers.len()) {
            let known = self.known.lock();
            strangers.rotate_left(first);
            // The other leads may be from long ago.
            strangers.sort_by_key(|node| (!known.asking.contains(node), !known.hints.contains(node)));
            chosen.extend(strangers.into_iter().take(DIALS_AT_ONCE));
        }
        chosen.into_iter().for_each(|node| self.start_inquiry(node));
    }

    /// However many calls are waiting, each node has one question at a time.
    fn start_inquiry(self: &Arc<Self>, node: Addr) {
        if self.known.lock().asking.insert(node.clone()) {
            tokio::spawn(self.clone().inquire(node));
        }
    }

    async fn inquire(self: Arc<Self>, node: Addr) {
        let than = self.leader.borrow().clone();
        match self.link.call::<Whereabouts>(&node, Lane::Call, PATIENCE, Request::Locate(than)).await {
            Ok(Whereabouts { leader, members }) => {
                let known = &mut self.known.lock().members;
                if members.log_id() > known.log_id() {
                    *known = members;
                }
                if let Some(leader) = leader {
                    self.learn(leader);
                }
            }
            Err(_) => sleep(LONGEST_PAUSE).await,
        }
        self.known.lock().asking.remove(&node);
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;
    use crate::raft::tenure::Tenures;
    use crate::{LocalDisk, NetConfig, TcpNetwork};

    #[tokio::test]
    async fn a_search_dials_one_lead_at_a_time_and_passes_those_that_are_silent() {
        let listen = async || TcpListener::bind("127.0.0.1:0").await.unwrap();
        let name = |listener: &TcpListener| Addr::from(listener.local_addr().unwrap().to_string());
        let (own, silent) = (listen().await, [listen().await, listen().await, listen().await]);
        let (me, folder) = (name(&own), tempfile::tempdir().unwrap());
        let config =
            NetConfig { listen: own.local_addr().unwrap(), advertise: me.clone(), secret: "s".into(), tls: false };
        let net = TcpNetwork::with_listener(own, config).unwrap();
        let tenures = Tenures::load(LocalDisk::open(folder.path()).unwrap(), me.clone(), 0).await.unwrap();
        let route = Route::new(Link { net: net.clone(), service: 1, group: 0, tenures });
        route.set_hints(silent.iter().map(name).collect());
        (0..3).for_each(|_| route.search());
        assert_eq!(route.known.lock().asking.iter().filter(|node| **node != me).count(), 1);
        while !silent.iter().all(|lead| net.quiet(&name(lead))) {
            sleep(FIRST_PAUSE).await;
            route.search();
        }
    }
}
