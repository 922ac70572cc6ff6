//! Faults on a local cluster, one after another. Each is undone, and every node is ready, before the next begins.

mod disks;
mod drag;
mod lags;
mod links;
mod sieve;
mod sockets;
mod stage;
mod upgrade;

use std::path::PathBuf;
use std::pin::pin;
use std::time::Duration;

use rustix::process::Signal;
use serde::{Deserialize, Serialize};
use tokio::task::block_in_place;
use tokio::time::sleep;

pub use lags::watch_lags;
use links::Damage;
pub use stage::Stage;

use super::load::Load;
use super::record::{Fault, Time};
use crate::rng::Rng;

/// Time for a signal to take effect, and for bytes that were already on their way to arrive.
const SETTLE: Duration = Duration::from_millis(200);

/// The kinds of fault. Those up to `DropLink` hit a minority: one node, or with five nodes sometimes two.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, clap::ValueEnum)]
pub enum Kind {
    /// SIGKILL, and a restart on the same disk.
    Kill,
    /// SIGSTOP.
    Pause,
    /// SIGKILL, and a restart on an empty disk.
    Wipe,
    /// SIGKILL, and a restart on an earlier copy of the disk.
    RollBack,
    /// SIGKILL, and the logs lose their ends.
    TearLog,
    /// SIGKILL, and bits flip near the logs' ends.
    CorruptLog,
    /// Large messages from the node queue up, and then it is lost with its disk and all that was queued.
    LagAndWipe,
    /// Nothing passes between the victims and the others.
    Isolate,
    /// The victims hear the others, and are not heard.
    Mute,
    /// The victims are heard, and hear nothing.
    Deafen,
    /// The victims answer calls, and can make none.
    BlockCallsOut,
    /// The victims make calls, and receive none.
    BlockCallsIn,
    /// The victims' requests to the store get no answer.
    LoseBucket,
    /// The store refuses the victims' keys.
    ExpireKeys,
    /// The links between the victims and the others drop large packets.
    DropLargePackets,
    /// The same, but large packets still pass among the victims.
    SplitLargePackets,
    /// The way between the victims and the store drops large packets.
    NarrowBucket,
    /// Each of the victims' fsyncs takes a second.
    SlowDisk,
    /// The victims' fsyncs don't return.
    HangDisk,
    /// The victims run for a twentieth of the time.
    StarveCpu,
    /// Nothing passes between a victim and one other node.
    DropLink,
    /// SIGTERM and a restart for each node in turn.
    RollingRestart,
    /// The store is frozen or killed.
    StoreOutage,
    /// The store is down, so nothing is sealed, and then a minority is wiped.
    StoreOutageAndWipe,
    /// Half of all uploads arrive with a bit flipped, and the store may not check checksums.
    CorruptUploads,
    /// The store takes 20 reads a second, and refuses the rest.
    ThrottleStore,
    /// SIGKILL to a majority.
    KillMajority,
    /// SIGSTOP to a majority.
    PauseMajority,
    /// No node reaches any other.
    IsolateAll,
    /// SIGKILL to every node.
    KillAll,
    /// SIGKILL to every node, and a minority restarts on empty or earlier disks.
    KillAllAndLoseDisks,
    /// Again and again, some nodes' calls to the teams' ledger groups are held back, and nothing else is. So their read
    /// barriers are late, and a leader among them is deposed unawares.
    HoldBarriers,
    /// The nodes move to the next release in turn, and back, and on again, and the format is raised. It needs `--upgrade-to` or
    /// a debug build, so it is made only if it is named.
    Upgrade,
}

impl Kind {
    /// Whether the contract promises service throughout, on the nodes that it spares.
    pub fn is_within_minority(self) -> bool {
        self <= Kind::DropLink
    }

    /// Whether it leaves the victims alive and in touch, but unable to do their work.
    pub fn is_sickness(self) -> bool {
        (Kind::LoseBucket..=Kind::StarveCpu).contains(&self)
    }
}

/// Makes faults.
pub struct Saboteur<'a> {
    /// What it acts on.
    pub stage: &'a mut Stage,
    /// Whose clock and record it uses.
    pub load: &'a Load,
    /// Its choices.
    pub rng: Rng,
    /// Scales how long faults last.
    pub pace: f64,
    /// The binary to upgrade to, unless the nodes' own plays it.
    pub next_release: Option<&'a str>,
    /// Whether the format has been raised.
    pub has_upgraded: bool,
}

impl Saboteur<'_> {
    /// Makes one fault, undoes it, and records it. It is an error if the cluster does not recover.
    pub async fn strike(&mut self, kind: Kind) -> anyhow::Result<()> {
        self.rest(500, 1_500).await;
        let count = self.stage.cluster.nodes().len();
        let mut nodes = Vec::from_iter(0..count);
        self.rng.shuffle(&mut nodes);
        let (victims, others) = nodes.split_at(match kind {
            Kind::StoreOutage | Kind::CorruptUploads | Kind::ThrottleStore | Kind::HoldBarriers => 0,
            Kind::KillMajority | Kind::PauseMajority => count / 2 + 1,
            Kind::RollingRestart | Kind::Upgrade | Kind::IsolateAll | Kind::KillAll | Kind::KillAllAndLoseDisks => {
                count
            }
            _ => self.minority(),
        });
        let cut_off = match kind {
            Kind::Isolate | Kind::Mute | Kind::Deafen | Kind::IsolateAll => victims.to_vec(),
            // In a larger cluster the rest may still be a majority of some team's replicas.
            Kind::KillMajority | Kind::PauseMajority if matches!(count, 3 | 5) => others.to_vec(),
            _ => Vec::new(),
        };
        if self.rng.chance(0.5) {
            // A seal takes a fraction of a second, so chance alone would seldom put a fault inside one.
            let (node, head_start) = (self.rng.below(count), Duration::from_millis(self.rng.below(200) as u64));
            self.load.flush(node, head_start).await;
        }
        let began = self.load.now();
        self.apply(kind, victims, others).await?;
        sleep(SETTLE).await;
        let in_force = self.load.now();
        let mut unready = None;
        match kind {
            Kind::RollingRestart | Kind::Upgrade | Kind::HoldBarriers => {}
            _ if kind.is_sickness() => unready = self.rest_watching(victims[0]).await,
            // Short faults end in the middle of the reaction to them. Long ones outlast the promised times.
            _ if self.rng.chance(0.3) => self.rest(0, 1_000).await,
            _ if self.rng.chance(0.15) => self.rest(7_000, 10_000).await,
            _ if cut_off.is_empty() => self.rest(3_300, 4_000).await,
            _ => self.rest(5_500, 6_500).await,
        }
        let lifted = self.load.now();
        let recovery = self.stage.recover().await;
        let (victims, recovered) = (victims.to_vec(), self.load.now());
        let fault = Fault { kind, victims, cut_off, began, in_force, unready, lifted, recovered };
        self.load.history.lock().faults.push(fault);
        recovery
    }

    fn minority(&mut self) -> usize {
        if self.stage.cluster.nodes().len() >= 5 && self.rng.chance(0.4) { 2 } else { 1 }
    }

    async fn rest(&mut self, least_ms: usize, most_ms: usize) {
        sleep(Duration::from_millis(self.rng.between(least_ms, most_ms) as u64).mul_f64(self.pace)).await;
    }

    /// Rests for long enough to see a sick node's effects end, and returns when its `/readyz` first failed.
    async fn rest_watching(&mut self, node: usize) -> Option<Time> {
        let (client, load) = (self.stage.cluster.client.clone(), self.load);
        let watch = async {
            while client.is_ready(node).await {
                sleep(Duration::from_millis(50)).await;
            }
            load.now()
        };
        let mut rest = pin!(self.rest(7_000, 10_000));
        tokio::select! {
            () = &mut rest => None,
            unready = watch => {
                rest.await;
                Some(unready)
            }
        }
    }

    async fn apply(&mut self, kind: Kind, victims: &[usize], others: &[usize]) -> anyhow::Result<()> {
        match kind {
            Kind::Kill | Kind::KillMajority | Kind::KillAll => self.crash(victims, Kind::Kill).await?,
            Kind::Wipe | Kind::RollBack | Kind::TearLog | Kind::CorruptLog => self.crash(victims, kind).await?,
            Kind::Pause | Kind::PauseMajority => victims.iter().try_for_each(|&node| self.stage.cluster.pause(node))?,
            Kind::LagAndWipe => {
                self.damage(victims, others, Damage::Slow);
                self.rest(500, 1_500).await;
                self.damage(victims, others, Damage::Severed);
                self.crash(victims, Kind::Wipe).await?;
            }
            Kind::Isolate => self.separate(victims, others),
            Kind::Mute => self.damage(victims, others, Damage::Silent),
            Kind::Deafen => self.damage(others, victims, Damage::Silent),
            Kind::BlockCallsOut => self.damage(victims, others, Damage::NoCalls),
            Kind::BlockCallsIn => self.damage(others, victims, Damage::NoCalls),
            Kind::LoseBucket => self.damage(victims, &[victims.len() + others.len()], Damage::Silent),
            Kind::ExpireKeys => self.damage(victims, &[victims.len() + others.len()], Damage::Expired),
            Kind::DropLargePackets => {
                self.damage(victims, &[victims, others].concat(), Damage::SmallOnly);
                self.damage(others, victims, Damage::SmallOnly);
            }
            Kind::SplitLargePackets | Kind::NarrowBucket => {
                let store = [victims.len() + others.len()];
                let far = if kind == Kind::NarrowBucket { &store } else { others };
                self.damage(victims, far, Damage::SmallOnly);
                self.damage(far, victims, Damage::SmallOnly);
            }
            Kind::SlowDisk => victims.iter().try_for_each(|&node| self.stage.drag.set(node, true))?,
            Kind::HangDisk => victims.iter().try_for_each(|&node| self.stage.drag.hang(node))?,
            Kind::StarveCpu => victims.iter().try_for_each(|&node| self.stage.starve(node))?,
            Kind::DropLink => self.separate(victims, &others[..1]),
            Kind::IsolateAll => self.separate(victims, victims),
            Kind::RollingRestart => {
                for &node in victims {
                    self.stage.terminate(node).await?;
                    self.stage.recover().await?;
                }
            }
            Kind::Upgrade => self.upgrade(victims).await?,
            Kind::StoreOutage if self.rng.chance(0.5) => self.stage.store.signal(Signal::STOP)?,
            Kind::StoreOutage => self.stage.store.kill(),
            Kind::StoreOutageAndWipe => {
                self.stage.store.kill();
                self.rest(1_000, 3_000).await;
                self.crash(victims, Kind::Wipe).await?;
            }
            Kind::ThrottleStore => {
                self.stage.store.limit_reads(20).await?;
                self.rest(2_000, 5_000).await;
                self.stage.store.limit_reads(0).await?;
            }
            Kind::CorruptUploads => {
                self.stage.store.corrupt_uploads(0.5, self.rng.chance(0.5)).await?;
                self.load.flush(self.rng.below(others.len()), Duration::ZERO).await;
            }
            Kind::HoldBarriers => self.hold_barriers(others).await?,
            Kind::KillAllAndLoseDisks => {
                let (lost, fate) = (self.minority(), *self.rng.pick(&[Kind::Wipe, Kind::RollBack]));
                self.kill(victims).await?;
                victims[..lost].iter().try_for_each(|&node| self.change_disk(node, fate))?;
            }
        }
        Ok(())
    }

    /// The clients meanwhile delete traces and revoke keys, and ask every node after each.
    async fn hold_barriers(&mut self, nodes: &[usize]) -> anyhow::Result<()> {
        let before = self.stage.links.held_frames();
        for _ in 0..6 {
            for _ in 0..self.minority() {
                let (node, late) =
                    (*self.rng.pick(nodes), *self.rng.pick(&[Damage::LateQuestions, Damage::LateAnswers]));
                self.damage(&[node], nodes, late);
            }
            if self.rng.chance(0.3) {
                self.load.flush(*self.rng.pick(nodes), SETTLE).await;
            }
            self.rest(200, 2_500).await;
            self.stage.links.heal();
            self.rest(20, 300).await;
        }
        let why = "no barrier was held: this fault needs nodes of this release, without TLS between them";
        anyhow::ensure!(self.stage.links.held_frames() > before, why);
        Ok(())
    }

    fn damage(&self, from: &[usize], to: &[usize], damage: Damage) {
        for &from in from {
            to.iter().filter(|&&to| to != from).for_each(|&to| self.stage.links.damage(from, to, damage));
        }
    }

    fn separate(&self, these: &[usize], those: &[usize]) {
        self.damage(these, those, Damage::Silent);
        self.damage(those, these, Damage::Silent);
    }

    async fn kill(&mut self, victims: &[usize]) -> anyhow::Result<()> {
        // Frozen first, so that they all stop at one moment.
        victims.iter().try_for_each(|&node| self.stage.cluster.pause(node))?;
        for &node in victims {
            self.stage.cluster.kill(node).await?;
        }
        Ok(())
    }

    async fn crash(&mut self, victims: &[usize], fate: Kind) -> anyhow::Result<()> {
        self.kill(victims).await?;
        victims.iter().try_for_each(|&node| self.change_disk(node, fate))
    }

    /// Every crash leaves a copy of the disk, to which a later one can roll back. Before the first, it was empty.
    fn change_disk(&mut self, node: usize, fate: Kind) -> anyhow::Result<()> {
        let data = self.stage.cluster.nodes()[node].data_dir.clone();
        let earlier: PathBuf = data.with_extension("earlier");
        Ok(block_in_place(|| match fate {
            Kind::RollBack if earlier.exists() => disks::copy(&earlier, &data),
            _ => disks::copy(&data, &earlier).and_then(|()| match fate {
                Kind::Wipe | Kind::RollBack => disks::wipe(&data),
                Kind::TearLog | Kind::CorruptLog => disks::damage_logs(&data, fate == Kind::TearLog, &mut self.rng),
                _ => Ok(()),
            }),
        })?)
    }
}
