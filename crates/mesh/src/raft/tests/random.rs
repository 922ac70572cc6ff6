//! Clients add and list numbers while faults strike at random. The history must be linearizable, and the group must
//! come back by itself.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use super::cluster::{Cluster, GROUP, addr, addrs, pass_ms};
use crate::sim::{DiskImage, NetFaults, Rng, Sim};

const CLIENTS: u64 = 3;
const FAULTS: usize = 25;

/// A call that succeeded, and the length of the list that it saw or made.
struct Call {
    began: Duration,
    ended: Duration,
    seen: Seen,
}

enum Seen {
    Added { number: u64, position: usize },
    Listed(Vec<u64>),
}

#[derive(Default)]
struct History {
    calls: Vec<Call>,
    /// When each number was first sent.
    sent: BTreeMap<u64, Duration>,
}

impl History {
    /// The final list gives the only order that the additions can have had, so no search is needed.
    fn check(&self, last: &[u64]) {
        let length = |call: &Call| match &call.seen {
            Seen::Added { position, .. } => position + 1,
            Seen::Listed(list) => list.len(),
        };
        for call in &self.calls {
            let before = self.calls.iter().filter(|other| other.ended < call.began).map(length).max().unwrap_or(0);
            match &call.seen {
                Seen::Added { number, position } => {
                    assert_eq!(last.get(*position), Some(number), "an acknowledged number was lost or moved");
                    assert!(*position >= before, "a number went in before one that was already there");
                }
                Seen::Listed(list) => {
                    assert!(last.starts_with(list), "a list was not a prefix of the last");
                    assert!(list.len() >= before, "a list was stale");
                }
            }
            assert!(last[..length(call)].iter().all(|number| self.sent[number] <= call.ended), "saw the future");
        }
    }
}

async fn client(cluster: Cluster, nodes: usize, id: u64, history: Arc<Mutex<History>>) {
    let mut rng = cluster.sim.rng();
    for number in (id..).step_by(CLIENTS as usize) {
        let (node, began) = (rng.index(nodes), cluster.sim.now());
        history.lock().sent.insert(number, began);
        let call = async {
            match rng.chance(0.6) {
                true => cluster.add(node, number).await.map(|position| Seen::Added { number, position }),
                false => cluster.list(node).await.map(Seen::Listed),
            }
        };
        // Its node may be paused for good.
        if let Ok(Ok(seen)) = tokio::time::timeout(Duration::from_millis(700), call).await {
            history.lock().calls.push(Call { began, ended: cluster.sim.now(), seen });
        }
        pass_ms(rng.range(1..80)).await;
    }
}

/// Does anything to any number of nodes, except that only a minority's disks forget at a time.
struct Havoc {
    cluster: Cluster,
    rng: Rng,
    voters: usize,
    nodes: usize,
    images: BTreeMap<usize, Vec<DiskImage>>,
    /// Nodes whose disks have forgotten, and which have not yet recovered or turned out to be no members.
    forgetful: BTreeSet<usize>,
    /// Whether the voters move between the nodes.
    moves: bool,
}

impl Havoc {
    async fn strike(&mut self) {
        let (cluster, sim) = (self.cluster.clone(), self.cluster.sim.clone());
        self.forgetful.retain(|node| !cluster.takes_part(*node));
        let leader = cluster.leaders().first().copied();
        let node = leader.filter(|_| self.rng.chance(0.4)).unwrap_or_else(|| self.rng.index(self.nodes));
        let other = self.rng.index(self.nodes);
        self.images.entry(other).or_default().push(sim.disk(&addr(other)).image());
        match self.rng.index(18) {
            0 => sim.crash(&addr(node)),
            1 => sim.power_loss(&addr(node)),
            2 => cluster.process(node).life().end_after(self.rng.range(0..40)),
            3 => sim.pause(&addr(node)),
            4 => cluster.isolate(node),
            5 => sim.cut(&addr(node), &addr(other)),
            6 => sim.jump_clock(&addr(node), self.rng.millis(1..1500)),
            7 => sim.disk(&addr(node)).fail_syncs(self.rng.range(1..4) as u32),
            8 => sim.disk(&addr(node)).set_free_bytes(self.rng.range(0..300)),
            9 | 10 => self.forget(node).await,
            11 if self.rng.chance(0.4) => {
                (0..self.nodes).for_each(|node| sim.power_loss(&addr(node)));
                self.forget(node).await;
                self.forget(other).await;
            }
            12 | 13 => self.steer(leader.unwrap_or(node), other),
            14 | 15 => self.betray().await,
            _ => self.mend(0.8).await,
        }
        if self.rng.chance(0.35) {
            self.mend(0.7).await;
        }
    }

    /// Leaves the latest commands with a bare majority, then takes its leader away and has others in it forget.
    async fn betray(&mut self) {
        let (cluster, sim) = (self.cluster.clone(), self.cluster.sim.clone());
        self.mend(1.0).await;
        pass_ms(self.rng.range(0..1200)).await;
        let Some(&leader) = cluster.leaders().first() else { return };
        let voters = cluster.groups(leader).voters(GROUP).unwrap_or_default();
        let mut others: Vec<usize> = (0..self.nodes).filter(|n| *n != leader && voters.contains(&addr(*n))).collect();
        let count = (self.voters / 2).min(others.len());
        let holders: Vec<usize> = (0..count).map(|_| others.swap_remove(self.rng.index(others.len()))).collect();
        sim.partition(&[addr(leader)], &addrs(others));
        pass_ms(self.rng.range(20..250)).await;
        cluster.isolate(leader);
        self.forgetful.retain(|node| !cluster.takes_part(*node));
        for holder in holders {
            self.forget(holder).await;
        }
        pass_ms(self.rng.range(0..2000)).await;
    }

    async fn forget(&mut self, node: usize) {
        if !self.forgetful.contains(&node) && self.forgetful.len() >= (self.voters - 1) / 2 {
            return;
        }
        self.forgetful.insert(node);
        let disk = self.cluster.sim.disk(&addr(node));
        match self.images.get(&node).filter(|_| self.rng.chance(0.7)) {
            Some(images) => disk.roll_back(self.rng.pick(images)),
            None => disk.wipe(),
        }
        self.cluster.boot(node).await;
        if !self.moves && self.rng.chance(0.3) {
            self.cluster.groups(node).found(GROUP, &addrs(0..self.voters), Default::default());
        }
    }

    fn steer(&mut self, leader: usize, successor: usize) {
        let mut voters = addrs(0..self.nodes);
        while voters.len() > self.voters {
            voters.swap_remove(self.rng.index(voters.len()));
        }
        let moves = self.moves && self.rng.chance(0.8);
        drop(self.cluster.on(leader, move |groups| async move {
            if moves {
                return groups.reconfigure(GROUP, &voters, || true).await;
            }
            groups.hand_over(GROUP, &addr(successor)).await;
            Ok(())
        }));
    }

    async fn mend(&mut self, chance: f64) {
        let sim = self.cluster.sim.clone();
        if self.rng.chance(chance) {
            sim.heal();
        }
        for node in 0..self.nodes {
            if self.rng.chance(chance) {
                sim.disk(&addr(node)).set_free_bytes(1 << 30);
                sim.resume(&addr(node));
                if !self.cluster.process(node).life().is_alive() {
                    self.cluster.boot(node).await;
                }
            }
        }
    }
}

/// Gives the number of calls that succeeded, and the digest of all messages.
fn run(seed: u64) -> (usize, u32) {
    Sim::run_with_tick(seed, 2, async |sim| {
        let mut rng = sim.rng();
        let (voters, moves) = (*rng.pick(&[3, 5, 5]), rng.chance(0.4));
        let nodes = if moves { voters + 2 } else { voters };
        let cluster = Cluster::found(sim.clone(), voters, nodes).await.with_hints(addrs(0..nodes));
        let rate = *rng.pick(&[0.0, 0.005, 0.03]);
        sim.set_faults(NetFaults { delay_ms: 1..8, lose: rate, late: rate, repeat: rate, ..NetFaults::default() });
        let history = Arc::new(Mutex::new(History::default()));
        let spawn = |id| tokio::spawn(client(cluster.clone(), nodes, id, history.clone()));
        let clients: Vec<_> = (0..CLIENTS).map(spawn).collect();
        let (images, forgetful) = Default::default();
        let mut havoc = Havoc { cluster: cluster.clone(), rng, voters, nodes, images, forgetful, moves };
        for _ in 0..FAULTS {
            havoc.strike().await;
            let longest = *havoc.rng.pick(&[30, 400, 1500]);
            pass_ms(havoc.rng.range(0..longest)).await;
        }
        sim.set_faults(NetFaults::default());
        // A node may still be due to die at some step.
        for _ in 0..3 {
            havoc.mend(1.0).await;
            pass_ms(1500).await;
        }
        clients.iter().for_each(|client| client.abort());
        let last = come_back(&mut havoc).await;
        let history = history.lock();
        history.check(&last);
        (history.calls.len(), sim.history())
    })
}

/// Waits until every voter has the same list, and gives it.
async fn come_back(havoc: &mut Havoc) -> Vec<u64> {
    let cluster = havoc.cluster.clone();
    for _ in 0..100 {
        havoc.mend(1.0).await;
        if let [leader] = cluster.leaders()[..]
            && let Ok(list) = cluster.list(leader).await
            && let Some(voters) = cluster.groups(leader).voters(GROUP)
        {
            let has_list = |node| cluster.groups(node).local(GROUP).is_some_and(|copy| copy.numbers == list);
            if (0..havoc.nodes).filter(|node| voters.contains(&addr(*node))).all(has_list) {
                return list;
            }
        }
        pass_ms(300).await;
    }
    panic!("it never came back: {:#?}", (0..havoc.nodes).map(|node| cluster.waiting_for(node)).collect::<Vec<_>>());
}

#[test]
fn histories_are_linearizable_under_random_faults() {
    let (mut calls, mut failed) = (0, Vec::new());
    for seed in super::seeds(40) {
        match std::panic::catch_unwind(|| run(seed)) {
            Ok((succeeded, _)) => calls += succeeded,
            Err(_) => failed.push(seed),
        }
    }
    println!("{calls} calls succeeded");
    assert!(failed.is_empty(), "these seeds failed: {failed:?}");
    assert!(calls > 0);
}

#[test]
fn a_seed_replays_exactly() {
    assert_eq!(run(1), run(1));
    assert_ne!(run(1), run(2));
}
