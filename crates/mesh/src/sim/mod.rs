//! Many machines on one thread, with every delay and fault drawn from a seed.
//!
//! Each process is a Tokio runtime of its own with a paused clock, and they are stepped in turn, one tick at a time.
//! So the code under test uses plain `tokio::spawn` and `tokio::time`; a pause is not being stepped, and a crash is
//! the runtime being dropped. A run repeats exactly if the code takes no time or chance from elsewhere.
//!
//! ```
//! use std::sync::Arc;
//! use tidewrack_mesh::{Addr, Lane, sim::Sim};
//!
//! Sim::run(7, async |sim| {
//!     let (a, b) = (sim.boot(&Addr::from("a:1")), sim.boot(&Addr::from("b:1")));
//!     b.net().serve(1, Arc::new(|body| Box::pin(async { body })));
//!     let echo = || a.run(a.net().call(b.addr(), 1, Lane::Call, "hello".into()));
//!     assert_eq!(echo().await, Some(Ok("hello".into())));
//!     sim.pause(b.addr());
//!     assert!(matches!(echo().await, Some(Err(_))));
//! });
//! ```

mod disk;
mod life;
mod net;
mod rng;
mod stepper;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::Notify;

pub use disk::{DiskImage, SimDisk};
pub use life::Life;
pub use net::{Message, NetFaults, Verdict};
pub use rng::Rng;
pub use stepper::turn;

use crate::{Addr, Disk, Network};
use net::{Endpoint, SimNetwork, Wires};
use stepper::Running;

/// The controls of a simulation.
#[derive(Clone)]
pub struct Sim {
    wires: Arc<Mutex<Wires>>,
    machines: Arc<Mutex<Machines>>,
}

struct Machines {
    rng: Rng,
    disks: BTreeMap<Addr, SimDisk>,
    running: Vec<Arc<Running>>,
}

/// One run of a program on a machine.
#[derive(Clone)]
pub struct Process {
    net: Arc<dyn Network>,
    disk: Arc<dyn Disk>,
    life: Life,
    buried: Arc<Notify>,
    runtime: Handle,
}

impl Process {
    /// The address that it goes by.
    pub fn addr(&self) -> &Addr {
        self.net.local()
    }

    /// Its network.
    pub fn net(&self) -> Arc<dyn Network> {
        self.net.clone()
    }

    /// Its machine's disk.
    pub fn disk(&self) -> Arc<dyn Disk> {
        self.disk.clone()
    }

    /// Tells whether it is alive, and can kill it at a chosen step: a message, a disk write or a sync.
    pub fn life(&self) -> &Life {
        &self.life
    }

    /// Looks at its state with its own clock in force. Instants of different processes can't be compared.
    pub fn look<T>(&self, look: impl FnOnce() -> T) -> T {
        let _context = self.runtime.enter();
        look()
    }

    /// Starts `work` in this process, so that all it spawns pauses and dies with it. The result is `None` if the
    /// process dies first. The work goes on if the returned future is dropped.
    pub fn run<F>(&self, work: F) -> impl Future<Output = Option<F::Output>> + Send + use<F>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let life = self.life.clone();
        let task = self.runtime.spawn(async move { Some(work.await).filter(|_| life.is_alive()) });
        let buried = self.buried.clone().notified_owned();
        async move {
            tokio::select! {
                biased;
                result = task => result.ok().flatten(),
                () = buried => None,
            }
        }
    }
}

impl Sim {
    /// Runs `test` to its end, in a runtime of its own whose clock is the true time, and which no fault touches.
    ///
    /// # Panics
    /// If any task of any process panics, or the test takes more than a simulated hour.
    pub fn run<T>(seed: u64, test: impl AsyncFnOnce(Sim) -> T) -> T {
        Sim::run_with_tick(seed, 1, test)
    }

    /// Like [`Sim::run`], but processes take turns of `tick_ms`. Longer ticks are faster, and add to every delay.
    pub fn run_with_tick<T>(seed: u64, tick_ms: u64, test: impl AsyncFnOnce(Sim) -> T) -> T {
        let mut rng = Rng::new(seed);
        let wires = Arc::new(Mutex::new(Wires::new(rng.fork())));
        let machines = Machines { rng, disks: BTreeMap::new(), running: Vec::new() };
        let sim = Sim { wires, machines: Arc::new(Mutex::new(machines)) };
        stepper::run(&sim, seed, tick_ms, test(sim.clone()))
    }

    /// The time since the start, to the tick.
    pub fn now(&self) -> Duration {
        Duration::from_millis(self.wires.lock().now_ms)
    }

    /// A new sequence of chance, derived from the seed.
    pub fn rng(&self) -> Rng {
        self.machines.lock().rng.fork()
    }

    /// A digest of every message so far and its time. Two runs of one seed give the same.
    pub fn history(&self) -> u32 {
        self.wires.lock().history.clone().finalize()
    }

    /// A machine's disk, which starts empty.
    pub fn disk(&self, addr: &Addr) -> SimDisk {
        let machines = &mut *self.machines.lock();
        machines.disks.entry(addr.clone()).or_insert_with(|| SimDisk::new(machines.rng.bits())).clone()
    }

    /// Starts a process on a machine, killing the one before it.
    pub fn boot(&self, addr: &Addr) -> Process {
        self.boot_as(addr, addr)
    }

    /// The same, for a process that goes by another machine's name. Others reach it after [`Sim::resolve`].
    pub fn boot_as(&self, addr: &Addr, name: &Addr) -> Process {
        let life = Life::new();
        let disk = self.disk(addr).open_for(life.clone());
        let running = Running::new(addr.clone(), life.clone(), self.rng().bits());
        let (runtime, buried) = (running.handle(), running.buried.clone());
        self.machines.lock().running.push(Arc::new(running));
        let previous = self.wires.lock().endpoints.insert(addr.clone(), Endpoint::new(life.clone(), runtime.clone()));
        drop(previous);
        let (wires, machine) = (self.wires.clone(), addr.clone());
        let net = Arc::new(SimNetwork { wires, machine, local: name.clone(), life: life.clone() });
        Process { net, disk, life, buried, runtime }
    }

    /// Has one machine's later calls to `name` go to `machine`.
    pub fn resolve(&self, caller: &Addr, name: &Addr, machine: &Addr) {
        self.wires.lock().names.insert((caller.clone(), name.clone()), machine.clone());
    }

    /// Kills a machine's process. Its unsynced writes stay, and its peers' calls are refused.
    pub fn crash(&self, addr: &Addr) {
        if let Some(endpoint) = self.wires.lock().endpoints.get_mut(addr) {
            endpoint.life.end();
            endpoint.silent = false;
        }
    }

    /// Cuts a machine's power. Its unsynced writes are lost or torn, and its peers hear nothing.
    pub fn power_loss(&self, addr: &Addr) {
        self.disk(addr).power_loss();
        self.set_silent(addr, true);
    }

    /// Freezes a process. Its clock keeps running.
    pub fn pause(&self, addr: &Addr) {
        self.set_paused(addr, true);
    }

    /// Wakes a frozen process.
    pub fn resume(&self, addr: &Addr) {
        self.set_paused(addr, false);
    }

    /// Wakes one whose monotonic clock has stood still too, as in a virtual machine.
    pub fn thaw(&self, addr: &Addr) {
        self.process(addr).inspect(|process| process.lose_time());
        self.resume(addr);
    }

    /// Moves a process's monotonic clock forward, so that its timers fire early.
    pub fn jump_clock(&self, addr: &Addr, by: Duration) {
        if let Some(process) = self.process(addr) {
            process.jump_clock(by);
        }
    }

    /// Lets nothing through from `from` to `to`. The other direction is untouched.
    pub fn cut(&self, from: &Addr, to: &Addr) {
        self.wires.lock().cuts.insert((from.clone(), to.clone()));
    }

    /// Lets nothing through between the two sides, in either direction.
    pub fn partition(&self, one: &[Addr], other: &[Addr]) {
        for (a, b) in one.iter().flat_map(|a| other.iter().map(move |b| (a, b))) {
            self.cut(a, b);
            self.cut(b, a);
        }
    }

    /// Lets `from` make no calls to `to`, as a firewall would. Calls the other way work, replies included.
    pub fn block_calls(&self, from: &Addr, to: &Addr) {
        self.wires.lock().blocks.insert((from.clone(), to.clone()));
    }

    /// Holds up every message to or from a machine that is longer than `most`, as links that drop large packets do.
    pub fn narrow_links(&self, addr: &Addr, most: usize) {
        self.wires.lock().narrow.insert(addr.clone(), most);
    }

    /// The same for the messages from one machine to one other.
    pub fn narrow_way(&self, from: &Addr, to: &Addr, most: usize) {
        self.wires.lock().narrow_ways.insert((from.clone(), to.clone()), most);
    }

    /// Lets a process run for only one tick in so many, as when its CPU is starved. With 1 it runs as usual.
    pub fn starve(&self, addr: &Addr, ticks: u32) {
        if let Some(process) = self.process(addr) {
            process.starve(ticks);
        }
        self.wires.lock().endpoints.entry(addr.clone()).and_modify(|endpoint| endpoint.one_tick_in = ticks);
    }

    /// Has every message to or from a machine take so many milliseconds longer.
    pub fn delay_links(&self, addr: &Addr, millis: u64) {
        self.wires.lock().delays.insert(addr.clone(), millis);
    }

    /// Ends every cut, narrowing, delay, block and partition.
    pub fn heal(&self) {
        let mut wires = self.wires.lock();
        wires.cuts.clear();
        wires.blocks.clear();
        wires.delays.clear();
        wires.narrow.clear();
        wires.narrow_ways.clear();
    }

    /// Sets what happens at random to messages sent from now on.
    pub fn set_faults(&self, faults: NetFaults) {
        self.wires.lock().faults = faults;
    }

    /// Shows each message between two machines to `judge` as it arrives, to stage a race. It replaces the last judge,
    /// and must not use the simulation itself.
    pub fn intercept(&self, judge: impl FnMut(&Message) -> Verdict + Send + 'static) {
        self.wires.lock().interceptor = Some(Box::new(judge));
    }

    fn process(&self, addr: &Addr) -> Option<Arc<Running>> {
        self.machines.lock().running.iter().find(|process| process.addr == *addr && process.life.is_alive()).cloned()
    }

    fn set_paused(&self, addr: &Addr, paused: bool) {
        if let Some(process) = self.process(addr) {
            process.set_paused(paused);
            self.set_silent(addr, paused);
        }
    }

    fn set_silent(&self, addr: &Addr, silent: bool) {
        if let Some(endpoint) = self.wires.lock().endpoints.get_mut(addr) {
            endpoint.silent = silent;
        }
    }
}
