//! What goes wrong, and for how long. Faults overlap freely, except that disks are lost only within the contract's rule.

use std::{
    cell::{Cell, RefCell},
    ops::Range,
    rc::Rc,
    sync::atomic::Ordering,
    time::Duration,
};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use tidewrack_cluster::Service;
use tidewrack_mesh::sim::{DiskImage, NetFaults, Rng, SimDisk, Verdict};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    bucket::{Access, Verb},
    world::{DAY, Machine, POLL, World, seconds},
};

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Fault {
    Crash,
    PowerLoss,
    PowerLossToAll,
    Restart,
    Pause,
    Partition,
    OneWayPartition,
    BadNetwork,
    LateCopies,
    WipedDisk,
    OldDisk,
    RottenDisk,
    Ambush,
    FullDisk,
    FailedSync,
    SlowDisk,
    StarvedCpu,
    NarrowLinks,
    LostBucket,
    StoreOutage,
    BadStore,
    ThrottledStore,
    CorruptUploads,
    SlowListings,
    ClockJump,
    WrongClock,
    Join,
    Drain,
    Destroy,
}

pub const ALL: &[Fault] = {
    use Fault::*;
    &[
        Crash,
        PowerLoss,
        PowerLossToAll,
        Restart,
        Pause,
        Partition,
        OneWayPartition,
        BadNetwork,
        LateCopies,
        WipedDisk,
        OldDisk,
        RottenDisk,
        Ambush,
        Ambush,
        FullDisk,
        FailedSync,
        SlowDisk,
        StarvedCpu,
        NarrowLinks,
        LostBucket,
        StoreOutage,
        BadStore,
        ThrottledStore,
        CorruptUploads,
        SlowListings,
        ClockJump,
        WrongClock,
        Join,
        Drain,
        Destroy,
    ]
};
/// Those that any cluster comes back from by itself.
pub const CRASHES: [Fault; 4] = [Fault::Crash, Fault::PowerLossToAll, Fault::Pause, Fault::Partition];
/// How much later a copy of a request may arrive, which is far longer than anything is retried.
pub const LATE_MS: Range<u64> = 1_000..130_000;
const MOST_MACHINES: usize = 7;

pub struct Nemesis<'a> {
    world: &'a World,
    /// Copies of disks from earlier in the run.
    images: RefCell<Vec<(Rc<Machine>, DiskImage)>>,
    /// The machines that must be drained by the end.
    pub leaving: RefCell<Vec<Rc<Machine>>>,
    /// Counts the faults that really struck.
    pub struck: Cell<u64>,
    pub disks_lost: Cell<u64>,
    /// Retention is being set, so only one clock may be wrong.
    retaining: Cell<bool>,
}

/// Flips a bit in some files, and cuts others short.
fn rot(disk: &SimDisk, rng: &mut Rng) {
    disk.power_loss();
    for (path, mut content) in disk.files().into_iter().filter(|(_, content)| !content.is_empty()) {
        let at = rng.index(content.len());
        match rng.index(6) {
            0 => content[at] ^= 1 << rng.index(8),
            1 => content.truncate(at),
            _ => continue,
        }
        tracing::info!("{path} is damaged at byte {at}");
        disk.overwrite(&path, content);
    }
}

impl<'a> Nemesis<'a> {
    pub fn new(world: &'a World) -> Self {
        Self {
            world,
            images: RefCell::default(),
            leaving: RefCell::default(),
            struck: Cell::new(0),
            disks_lost: Cell::new(0),
            retaining: Cell::new(false),
        }
    }

    /// Draws faults for a while, and returns once all have ended.
    pub async fn run(&self, faults: &[Fault], gap_ms: u64, length: Duration) {
        let (mut rng, until, mut active) = (self.world.sim.rng(), Instant::now() + length, FuturesUnordered::new());
        while Instant::now() < until {
            let machine = self.world.any();
            self.images.borrow_mut().push((machine.clone(), self.world.sim.disk(&machine.addr).image()));
            active.push(self.strike(*rng.pick(faults), rng.fork()));
            let all_ended = async {
                while active.next().await.is_some() {}
                std::future::pending::<()>().await;
            };
            timeout(rng.millis(0..2 * gap_ms), all_ended).await.ok();
        }
        active.collect::<()>().await;
    }

    async fn strike(&self, fault: Fault, mut rng: Rng) {
        let (world, sim, machine) = (self.world, &self.world.sim, self.world.any());
        let longest = *rng.pick(&[300, 2_000, 2_000, 9_000]);
        let (length, disk) = (rng.millis(0..longest), sim.disk(&machine.addr));
        tracing::info!("{fault:?} at {} for {length:?}", machine.addr);
        self.struck.set(self.struck.get() + 1);
        world.machines().iter().filter(|other| other.ready().is_ok()).for_each(|other| other.stumbled.set(false));
        match fault {
            Fault::Crash => self.stop(&machine, rng.range(0..60), length, false).await,
            Fault::PowerLoss => self.stop(&machine, rng.range(0..60), length, true).await,
            Fault::PowerLossToAll => {
                let machines = world.machines();
                join_all(machines.iter().map(|machine| self.stop(machine, 0, rng.millis(0..longest), true))).await;
            }
            Fault::Restart => {
                timeout(seconds(12), machine.ask(async |node| node.shutdown().await)).await.ok();
                self.stop(&machine, 0, length, false).await;
            }
            Fault::Pause => self.pause(&machine, length).await,
            Fault::Partition | Fault::OneWayPartition => self.partition(&machine, fault, length, rng).await,
            Fault::BadNetwork => {
                let mut rate = |most| *rng.pick(&[0.0, most / 10.0, most]);
                sim.set_faults(NetFaults {
                    lose: rate(0.1),
                    late: rate(0.1),
                    repeat: rate(0.3),
                    late_ms: 5..longest,
                    ..NetFaults::default()
                });
                sleep(2 * length).await;
                sim.set_faults(NetFaults::default());
            }
            Fault::LateCopies => {
                sim.set_faults(NetFaults { repeat: *rng.pick(&[0.1, 1.0]), late_ms: LATE_MS, ..NetFaults::default() });
                sleep(2 * length).await;
                sim.set_faults(NetFaults::default());
            }
            Fault::WipedDisk | Fault::OldDisk | Fault::RottenDisk => self.lose_disk(machine, fault, length, rng).await,
            Fault::Ambush => self.ambush(machine, length, rng).await,
            Fault::FullDisk => {
                disk.set_free_bytes(*rng.pick(&[0, 3_000, 1 << 20]));
                sleep(length).await;
                disk.set_free_bytes(100 << 30);
                machine.stumbled.set(true);
            }
            Fault::FailedSync => {
                disk.fail_syncs(*rng.pick(&[1, 1, 3, u32::MAX]));
                sleep(length).await;
                disk.fail_syncs(0);
                machine.stumbled.set(true);
            }
            Fault::SlowDisk => {
                disk.set_sync_ms(1..*rng.pick(&[30, 300, 3_000, 10_000]));
                sleep(length).await;
                disk.set_sync_ms(1..4);
            }
            Fault::StarvedCpu => {
                sim.starve(&machine.addr, *rng.pick(&[5, 20, 50]));
                sleep(2 * length).await;
                sim.starve(&machine.addr, 1);
            }
            Fault::NarrowLinks => {
                let most = *rng.pick(&[60, 150, 500, 1_400]);
                match rng.chance(0.3) {
                    true => world.narrow_around(&[machine.addr.clone(), world.any().addr.clone()], most),
                    false => sim.narrow_links(&machine.addr, most),
                }
                sleep(2 * length).await;
                sim.heal();
            }
            Fault::LostBucket => {
                world
                    .bucket
                    .set_access(&machine.addr, *rng.pick(&[Access::Unreachable, Access::Expired, Access::SmallOnly]));
                sleep(2 * length).await;
                world.bucket.set_access(&machine.addr, Access::Full);
            }
            Fault::StoreOutage => world.bucket.outage(length).await,
            Fault::BadStore => {
                world.bucket.set_weather(5..400, 0.1);
                sleep(length).await;
                world.bucket.set_weather(30..100, 0.005);
            }
            Fault::ThrottledStore => {
                world.bucket.throttle(Some(*rng.pick(&[5, 30, 100])));
                sleep(2 * length).await;
                world.bucket.throttle(None);
            }
            Fault::CorruptUploads => {
                world.bucket.corrupt_uploads(*rng.pick(&[0.1, 0.5, 1.0]));
                sleep(length).await;
                world.bucket.corrupt_uploads(0.0);
            }
            Fault::SlowListings => {
                world.bucket.slow_listings(rng.millis(1_000..12_000));
                sleep(2 * length).await;
                world.bucket.slow_listings(Duration::ZERO);
            }
            Fault::ClockJump => {
                sim.jump_clock(&machine.addr, length * *rng.pick(&[1, 1, 400]));
                let error = *rng.pick(&[0, 1_000, -3_600_000, 365 * 86_400_000]);
                if !self.retaining.get() {
                    machine.clock_error_ms.store(error, Ordering::Relaxed);
                }
            }
            Fault::WrongClock => self.retain_by_wrong_clock(&machine, rng).await,
            Fault::Join if world.machines().len() < MOST_MACHINES => world.boot(&world.add_machine()),
            Fault::Drain | Fault::Destroy => self.replace(machine, fault, length).await,
            Fault::Join => self.spare(),
        }
    }

    fn spare(&self) {
        tracing::info!("that fault is not allowed now");
        self.struck.set(self.struck.get() - 1);
    }

    /// Kills a node as it is about to take some step, and starts it again later.
    async fn stop(&self, machine: &Machine, steps: u64, length: Duration, power_loss: bool) {
        if let Some(process) = machine.process().filter(|_| steps > 0) {
            process.life().end_after(steps);
            let began = Instant::now();
            while process.life().is_alive() && began.elapsed() < seconds(1) {
                sleep(Duration::from_millis(1)).await;
            }
        }
        self.world.sim.crash(&machine.addr);
        if power_loss {
            self.world.sim.power_loss(&machine.addr);
        }
        sleep(length + POLL).await;
        self.world.boot(machine);
    }

    /// Two operators set retentions at once that every span is within, one of them through a node with a wrong clock.
    async fn retain_by_wrong_clock(&self, machine: &Machine, mut rng: Rng) {
        let world = self.world;
        if world.clients.teams() == 0 || self.retaining.replace(true) {
            return self.spare();
        }
        world.machines().iter().for_each(|other| other.clock_error_ms.store(0, Ordering::Relaxed));
        machine.clock_error_ms.store(*rng.pick(&[40, 400, -1]) * DAY.as_millis() as i64, Ordering::Relaxed);
        let (team, other) = (rng.index(world.clients.teams()), world.any());
        let mut set = |via| world.set_retention(team, via, *rng.pick(&[None, Some(DAY), Some(DAY * 30)]));
        join_all([set(machine), set(&other)]).await;
        self.retaining.set(false);
    }

    async fn pause(&self, machine: &Machine, length: Duration) {
        if machine.pauses.get() % 2 == 1 {
            return self.spare();
        }
        let paused = machine.pauses.get() + 1;
        machine.pauses.set(paused);
        self.world.sim.pause(&machine.addr);
        sleep(length).await;
        if machine.pauses.get() == paused {
            machine.pauses.set(paused + 1);
            self.world.sim.resume(&machine.addr);
        }
    }

    async fn partition(&self, machine: &Machine, fault: Fault, length: Duration, mut rng: Rng) {
        let (company, bridge, outward) = (*rng.pick(&[0.0, 0.3]), *rng.pick(&[0.0, 0.0, 0.4]), rng.chance(0.5));
        let all = self.world.machines().into_iter().map(|machine| machine.addr.clone());
        let (inside, mut outside): (Vec<_>, Vec<_>) =
            all.partition(|addr| *addr == machine.addr || rng.chance(company));
        outside.retain(|_| !rng.chance(bridge));
        tracing::info!(outward, "between {inside:?} and {outside:?}");
        let (from, to) = if outward { (inside, outside) } else { (outside, inside) };
        match fault {
            Fault::Partition => self.world.sim.partition(&from, &to),
            _ => from.iter().for_each(|from| to.iter().for_each(|to| self.world.sim.cut(from, to))),
        }
        sleep(length).await;
        self.world.sim.heal();
    }

    /// Whether the machine can lose its disk and leave a majority of every group and extent intact. A cluster that
    /// was founded with three nodes may have some of three replicas for a while, however it has grown.
    fn may_forget(&self, machine: &Machine) -> bool {
        self.world.forgetful() + usize::from(!machine.forgetful.get()) <= self.world.config.seeds.len() / 2
    }

    async fn lose_disk(&self, machine: Rc<Machine>, fault: Fault, length: Duration, mut rng: Rng) {
        let (imaged, image) = rng.pick(&self.images.borrow()).clone();
        let machine = if fault == Fault::OldDisk { imaged } else { machine };
        self.forget(&machine, fault, &image, length, rng).await;
    }

    /// Lets spans be saved on a bare majority and keeps them unsealed. Then one node forgets, and others are cut off.
    async fn ambush(&self, victim: Rc<Machine>, length: Duration, mut rng: Rng) {
        let (world, sim) = (self.world, &self.world.sim);
        let (image, minority) = (sim.disk(&victim.addr).image(), world.config.seeds.len() / 2);
        world.bucket.hold(|verb, path| verb == Verb::Put && path.starts_with("data"));
        if rng.chance(0.5) {
            (0..minority).for_each(|_| world.isolate(&world.any()));
        } else {
            let (mut rng, lose) = (rng.fork(), *rng.pick(&[0.1, 0.5, 1.0]));
            sim.intercept(move |message| match Service::Append.is_numbered(message.service) && rng.chance(lose) {
                true => Verdict::Lose,
                false => Verdict::Pass,
            });
        }
        sleep(rng.millis(200..2_000)).await;
        sim.intercept(|_| Verdict::Pass);
        sim.heal();
        (0..rng.index(minority + 1)).for_each(|_| world.isolate(&world.any()));
        let loss = *rng.pick(&[Fault::WipedDisk, Fault::OldDisk]);
        self.forget(&victim, loss, &image, Duration::ZERO, rng).await;
        sleep(seconds(1) + length).await;
        sim.heal();
        world.bucket.release();
    }

    async fn forget(&self, machine: &Machine, fault: Fault, image: &DiskImage, length: Duration, mut rng: Rng) {
        if machine.retired.get() || !self.may_forget(machine) {
            return self.spare();
        }
        self.disks_lost.set(self.disks_lost.get() + 1);
        tracing::info!("{} loses its disk", machine.addr);
        let disk = self.world.sim.disk(&machine.addr);
        match fault {
            Fault::WipedDisk => disk.wipe(),
            Fault::OldDisk => disk.roll_back(image),
            _ => rot(&disk, &mut rng),
        }
        machine.forgetful.set(true);
        self.stop(machine, 0, length, rng.chance(0.5)).await;
    }

    /// Adds a node and has another leave, in good order or by dying for good.
    async fn replace(&self, machine: Rc<Machine>, fault: Fault, length: Duration) {
        let world = self.world;
        if self.leaving.borrow().len() >= 2 || (fault == Fault::Destroy && !self.may_forget(&machine)) {
            return self.spare();
        }
        if self.leaving.borrow().iter().any(|other| other.addr == machine.addr)
            || world.machines().iter().any(|other| other.ready().is_err())
        {
            return self.spare();
        }
        self.leaving.borrow_mut().push(machine.clone());
        let newcomer = world.add_machine();
        world.boot(&newcomer);
        if fault == Fault::Destroy {
            machine.stumbled.set(true);
            machine.retired.set(true);
            machine.forgetful.set(true);
            world.sim.power_loss(&machine.addr);
        }
        sleep(length + seconds(1)).await;
        // Until the newcomer counts, a drain would shrink the cluster and so the minority that may fail.
        if newcomer.ready().is_ok() && self.leaving.borrow().len() == 1 {
            let addr = machine.addr.clone();
            let drained =
                timeout(seconds(15), world.any().ask(async move |node| node.drain(addr.as_str()).await)).await;
            tracing::info!("draining {} gave {drained:?}", machine.addr);
            if matches!(drained, Ok(Some(Ok(())))) {
                world.switch_off(&machine);
                machine.stumbled.set(false);
                self.leaving.borrow_mut().retain(|other| other.addr != machine.addr);
            }
        }
    }
}
