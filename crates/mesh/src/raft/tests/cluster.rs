//! A small machine, and simulated nodes that run one group of it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::Addr;
use crate::raft::wire::{self, Envelope, Request};
use crate::raft::{Groups, Machine, Options, Unavailable};
use crate::sim::{Message, Process, Sim, Verdict};

pub const GROUP: u32 = 7;
/// The number that an override adds before any other.
pub const OVERRIDDEN: u64 = 999_999;
/// Small, so that every test takes snapshots.
const LOG_BYTES: usize = 4 << 10;

/// A list that each number joins once. Its order is a witness for linearizability.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct List {
    pub numbers: Vec<u64>,
    pub ballast: Arc<String>,
}

impl Machine for List {
    /// A number, and bytes that only take up room in the log.
    type Command = (u64, bytes::Bytes);
    /// The number's position.
    type Outcome = usize;
    type Query = ();
    type Answer = Vec<u64>;
    type Former = Self;

    fn apply(&mut self, (number, _): Self::Command) -> usize {
        self.numbers.iter().position(|known| *known == number).unwrap_or_else(|| {
            self.numbers.push(number);
            self.numbers.len() - 1
        })
    }

    fn answer(&self, (): &()) -> Vec<u64> {
        self.numbers.clone()
    }
}

pub fn addr(node: usize) -> Addr {
    format!("n{node}").into()
}

pub fn addrs(nodes: impl IntoIterator<Item = usize>) -> Vec<Addr> {
    nodes.into_iter().map(addr).collect()
}

fn number(addr: &Addr) -> usize {
    addr.as_str()[1..].parse().unwrap()
}

pub async fn pass_ms(millis: u64) {
    sleep(Duration::from_millis(millis)).await;
}

/// A message between two nodes, decoded.
pub struct Seen {
    pub from: usize,
    pub to: usize,
    pub request: Request,
    pub is_reply: bool,
}

type Booted = (Process, Groups<List>);

#[derive(Clone)]
pub struct Cluster {
    pub sim: Sim,
    hints: Vec<Addr>,
    nodes: Arc<Mutex<BTreeMap<usize, Booted>>>,
}

impl Cluster {
    pub fn empty(sim: Sim, hints: Vec<Addr>) -> Cluster {
        Cluster { sim, hints, nodes: Arc::default() }
    }

    /// Boots `nodes` nodes, of which the first `voters` found the group, and waits until it serves.
    pub async fn found(sim: Sim, voters: usize, nodes: usize) -> Cluster {
        let cluster = Cluster::empty(sim, addrs(0..voters));
        for node in 0..nodes {
            cluster.boot(node).await;
            cluster.groups(node).found(GROUP, &cluster.hints, List::default());
        }
        cluster.settle(0..voters).await;
        cluster
    }

    pub fn with_hints(self, hints: Vec<Addr>) -> Cluster {
        Cluster { hints, ..self }
    }

    /// Starts a node, killing its earlier process.
    pub async fn boot(&self, node: usize) {
        self.boot_as(node, node).await;
    }

    /// Starts a node that goes by another's name.
    pub async fn boot_as(&self, node: usize, name: usize) {
        let process = self.sim.boot_as(&addr(node), &addr(name));
        let options = Options { log_bytes: LOG_BYTES, witness: None };
        let open = Groups::open_with(process.disk(), process.net(), 1, self.sim.rng().bits(), options);
        let groups = process.run(open).await.unwrap().unwrap();
        groups.set_hints(GROUP, self.hints.clone());
        self.nodes.lock().insert(node, (process, groups));
    }

    pub async fn boot_wiped(&self, node: usize) {
        self.sim.disk(&addr(node)).wipe();
        self.boot(node).await;
    }

    pub fn groups(&self, node: usize) -> Groups<List> {
        self.nodes.lock()[&node].1.clone()
    }

    pub fn process(&self, node: usize) -> Process {
        self.nodes.lock()[&node].0.clone()
    }

    /// Runs `work` in a node's process.
    pub fn on<T, F, W>(&self, node: usize, work: W) -> impl Future<Output = Result<T, Unavailable>> + use<T, F, W>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, Unavailable>> + Send + 'static,
        W: FnOnce(Groups<List>) -> F,
    {
        let work = self.process(node).run(work(self.groups(node)));
        async { work.await.unwrap_or_else(|| Err(Unavailable { group: GROUP, cause: "the caller died".into() })) }
    }

    pub fn add(&self, node: usize, number: u64) -> impl Future<Output = Result<usize, Unavailable>> + use<> {
        self.on(node, move |groups| async move { groups.propose(GROUP, (number, Default::default())).await })
    }

    pub async fn add_all(&self, node: usize, numbers: std::ops::Range<u64>) {
        for number in numbers {
            self.add(node, number).await.unwrap();
        }
    }

    pub fn list(&self, node: usize) -> impl Future<Output = Result<Vec<u64>, Unavailable>> + use<> {
        self.on(node, |groups| async move { groups.query(GROUP, ()).await })
    }

    pub fn reconfigure(&self, node: usize, voters: Vec<Addr>) -> impl Future<Output = Result<(), Unavailable>> + use<> {
        self.on(node, |groups| async move { groups.reconfigure(GROUP, &voters, || true).await })
    }

    pub fn force(&self, node: usize) -> impl Future<Output = Result<Vec<Addr>, Unavailable>> + use<> {
        let (first, fallback) = ((OVERRIDDEN, bytes::Bytes::new()), List { numbers: vec![7], ..List::default() });
        self.on(node, |groups| async move {
            let remains = groups.inspect(GROUP, &Default::default(), |_, _| true).await?;
            groups.force(&remains, 1, &first, &fallback).await
        })
    }

    pub fn is_caught_up(&self, node: usize) -> bool {
        self.process(node).life().is_alive() && self.look(node, |groups| groups.caught_up(GROUP))
    }

    /// Whether a node has passed recovery.
    pub fn takes_part(&self, node: usize) -> bool {
        self.process(node).life().is_alive() && self.groups(node).voters(GROUP).is_some()
    }

    pub fn has_copy(&self, node: usize) -> bool {
        self.sim.disk(&addr(node)).files().keys().any(|name| name.ends_with(".log") || name.ends_with(".snapshot"))
    }

    pub fn waiting_for(&self, node: usize) -> String {
        self.look(node, |groups| groups.waiting_for(|_| true)).unwrap_or_default()
    }

    /// Looks at a node by its own clock.
    pub fn look<T>(&self, node: usize, look: impl FnOnce(&Groups<List>) -> T) -> T {
        let groups = self.groups(node);
        self.process(node).look(|| look(&groups))
    }

    /// The live nodes that believe that they lead.
    pub fn leaders(&self) -> Vec<usize> {
        let nodes: Vec<usize> = self.nodes.lock().keys().copied().collect();
        let leads = |node: &usize| self.look(*node, |groups| groups.leading(GROUP).is_some());
        nodes.into_iter().filter(|node| self.process(*node).life().is_alive()).filter(leads).collect()
    }

    pub async fn leader(&self) -> usize {
        self.until("one leader", || self.leaders().len() == 1).await;
        self.leaders()[0]
    }

    /// Makes a node the leader.
    pub async fn lead_from(&self, node: usize) {
        let hand_over = |groups: Groups<List>| async move {
            groups.hand_over(GROUP, &addr(node)).await;
            Ok(())
        };
        self.on(self.leader().await, hand_over).await.unwrap();
        assert_eq!(self.leader().await, node);
        pass_ms(200).await;
    }

    pub fn term(&self, node: usize) -> u64 {
        self.groups(node).running(GROUP).unwrap().metrics(|metrics| metrics.current_term)
    }

    /// Waits until these nodes have caught up.
    pub async fn settle(&self, nodes: impl IntoIterator<Item = usize> + Clone) {
        self.until("catching up", || nodes.clone().into_iter().all(|node| self.is_caught_up(node))).await;
    }

    pub async fn until(&self, what: &str, done: impl Fn() -> bool) {
        let began = self.sim.now();
        while !done() {
            if self.sim.now() - began > Duration::from_secs(60) {
                let nodes: Vec<usize> = self.nodes.lock().keys().copied().collect();
                let causes: Vec<String> = nodes.into_iter().map(|node| self.waiting_for(node)).collect();
                panic!("waited a minute for {what}: {causes:#?}");
            }
            pass_ms(5).await;
        }
    }

    pub fn isolate(&self, node: usize) {
        let others = self.nodes.lock().keys().copied().filter(|other| *other != node).collect::<Vec<_>>();
        self.sim.partition(&[addr(node)], &addrs(others));
    }

    pub fn intercept(&self, mut judge: impl FnMut(Seen) -> Verdict + Send + 'static) {
        self.sim.intercept(move |message: &Message| {
            let Envelope { request, .. } = wire::decode(&message.body).unwrap();
            judge(Seen { from: number(&message.from), to: number(&message.to), request, is_reply: message.is_reply })
        });
    }
}
