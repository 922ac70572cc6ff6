//! A cluster of real nodes on simulated machines, and what an operator can do to it.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    rc::Rc,
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicI64, Ordering},
    },
    time::Duration,
};

use prometheus_client::registry::Registry;
use tidewrack_cluster::{Config, Host, Node, Result, Roles, StartError, TeamStatus};
use tidewrack_engine::{Engine, Limits};
use tidewrack_mesh::{
    Addr,
    sim::{Process, Rng, Sim},
};
use tokio::time::{Instant, sleep};

use crate::{bucket::Bucket, clients::Clients, spans::EPOCH};

pub const SECRET: &str = "simulated";
pub const POLL: Duration = Duration::from_millis(50);
/// The longest that anything may take once no fault is left.
const PATIENCE: Duration = Duration::from_secs(90);

pub const DAY: Duration = Duration::from_secs(86_400);

pub fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

pub fn addresses(machines: &[Rc<Machine>]) -> Vec<Addr> {
    machines.iter().map(|machine| machine.addr.clone()).collect()
}

pub struct World {
    pub sim: Sim,
    pub bucket: Bucket,
    pub config: Config,
    pub clients: Clients,
    rng: RefCell<Rng>,
    /// Starts machines' names, so that a restored cluster can run beside the first.
    prefix: &'static str,
    machines: RefCell<Vec<Rc<Machine>>>,
}

pub struct Machine {
    pub addr: Addr,
    /// The address that its node goes by.
    pub name: RefCell<Addr>,
    /// Its disk was wiped or rolled back, and it has not been ready since.
    pub forgetful: Cell<bool>,
    /// It has started again or had writes refused by its disk, and was not ready at a fault since; or it was destroyed
    /// and is not drained.
    pub stumbled: Cell<bool>,
    /// It is switched off for good.
    pub retired: Cell<bool>,
    /// Counts pauses and resumptions, so it is odd during a pause.
    pub pauses: Cell<u32>,
    pub clock_error_ms: Arc<AtomicI64>,
    pub zone: RefCell<String>,
    pub roles: Cell<Roles>,
    pub memory: Cell<usize>,
    /// Whether it has room to cache pages, if that is not left to chance.
    pub caches: Cell<Option<bool>>,
    /// If so, the most that it caches.
    pub cache_bytes: Cell<Option<usize>>,
    run: RefCell<Option<Run>>,
}

/// The process owns its node, so that nothing of the node outlives a crash.
#[derive(Clone)]
struct Run {
    process: Process,
    node: Arc<OnceLock<std::result::Result<Weak<Node>, StartError>>>,
}

impl Machine {
    pub fn process(&self) -> Option<Process> {
        self.run.borrow().as_ref().map(|run| run.process.clone()).filter(|process| process.life().is_alive())
    }

    fn node(&self) -> Option<Arc<Node>> {
        self.process()?;
        self.run.borrow().as_ref()?.node.get()?.as_ref().ok()?.upgrade()
    }

    /// Why its last start was refused, if the settings were to blame.
    pub fn mismatch(&self) -> Option<String> {
        match self.run.borrow().as_ref()?.node.get()? {
            Err(StartError::Mismatch(why)) => Some(why.clone()),
            _ => None,
        }
    }

    pub fn ready(&self) -> std::result::Result<(), String> {
        let (node, process) = self.node().zip(self.process()).ok_or("not running")?;
        process.look(|| node.ready())
    }

    /// Runs a request on its node. `None` is a connection that was refused or broke.
    pub async fn ask<T, F>(&self, request: impl FnOnce(Node) -> F) -> Option<T>
    where
        T: Send + 'static,
        F: Future<Output = T> + Send + 'static,
    {
        let node = Node::clone(&*self.node()?);
        self.process()?.run(request(node)).await
    }

    /// One of the node's counters since it last started.
    pub fn counter(&self, name: &str) -> u64 {
        self.metric(&format!("{name}_total"))
    }

    /// One line of the node's metrics, by its name and labels.
    pub fn metric(&self, name: &str) -> u64 {
        let (mut registry, mut text) = (Registry::default(), String::new());
        if let Some((node, process)) = self.node().zip(self.process()) {
            node.register(&mut registry);
            process.look(|| prometheus_client::encoding::text::encode(&mut text, &registry).unwrap());
        }
        let prefix = format!("tidewrack_{name} ");
        text.lines().find_map(|line| line.strip_prefix(&prefix)?.parse::<f64>().ok()).unwrap_or(0.0) as u64
    }
}

/// Settings under which a few seconds and a few hundred spans reach every path.
pub fn busy_config() -> Config {
    Config {
        ledger_groups: 1,
        seal_after: seconds(1),
        replace_after: seconds(5),
        ..Config::new(String::new(), Vec::new(), SECRET.into(), 2)
    }
}

impl World {
    /// Machines for `seeds` founders, which are not switched on yet.
    pub fn new(sim: &Sim, prefix: &'static str, seeds: usize, config: Config, bucket: Bucket) -> Self {
        // All tests of a process share the format, so it must not rise in the middle of one.
        tidewrack_format::reached(tidewrack_format::latest());
        let (rng, machines) = (sim.rng().into(), RefCell::default());
        let mut world = Self { sim: sim.clone(), bucket, config, clients: Clients::default(), rng, prefix, machines };
        world.config.seeds = (0..seeds).map(|_| world.add_machine().addr.clone()).collect();
        world
    }

    /// A cluster that is ready, and has one team.
    pub async fn serving(sim: &Sim, seeds: usize, config: Config) -> Self {
        let world = Self::new(sim, "n", seeds, config, Bucket::new(sim.rng()));
        world.start_all().await;
        world.add_team().await;
        world
    }

    pub fn random<T>(&self, draw: impl FnOnce(&mut Rng) -> T) -> T {
        draw(&mut self.rng.borrow_mut())
    }

    pub fn add_machine(&self) -> Rc<Machine> {
        let mut machines = self.machines.borrow_mut();
        let addr = Addr::from(format!("{}{}", self.prefix, machines.len()));
        let machine = Rc::new(Machine {
            name: addr.clone().into(),
            addr,
            forgetful: Cell::new(false),
            stumbled: Cell::new(false),
            retired: Cell::new(false),
            pauses: Cell::new(0),
            clock_error_ms: Arc::default(),
            zone: RefCell::default(),
            roles: Cell::new(self.config.roles),
            memory: Cell::new(1 << 30),
            caches: Cell::new(None),
            cache_bytes: Cell::new(None),
            run: RefCell::default(),
        });
        machines.push(machine.clone());
        machine
    }

    /// The machines that are not switched off for good.
    pub fn machines(&self) -> Vec<Rc<Machine>> {
        self.machines.borrow().iter().filter(|machine| !machine.retired.get()).cloned().collect()
    }

    pub fn any(&self) -> Rc<Machine> {
        self.random(|rng| rng.pick(&self.machines()).clone())
    }

    /// Machines that have lost their disks and count as failed, destroyed ones included.
    pub fn forgetful(&self) -> usize {
        let machines = self.machines.borrow();
        machines.iter().filter(|machine| machine.ready().is_ok()).for_each(|machine| machine.forgetful.set(false));
        machines.iter().filter(|machine| machine.forgetful.get()).count()
    }

    /// Whether a machine has died for good without being drained, and more than a minority have failed with it.
    pub fn destroyed_and_more(&self) -> bool {
        let machines = self.machines.borrow();
        let failed: Vec<_> = machines.iter().filter(|machine| machine.stumbled.get()).collect();
        failed.iter().any(|machine| machine.retired.get()) && failed.len() > self.config.seeds.len() / 2
    }

    pub fn isolate(&self, machine: &Machine) {
        let others: Vec<_> =
            self.machines().iter().map(|other| other.addr.clone()).filter(|other| *other != machine.addr).collect();
        self.sim.partition(std::slice::from_ref(&machine.addr), &others);
    }

    /// Holds up the messages of over `most` bytes between these machines and the others.
    pub fn narrow_around(&self, inside: &[Addr], most: usize) {
        for other in self.machines().iter().filter(|other| !inside.contains(&other.addr)) {
            for addr in inside {
                self.sim.narrow_way(addr, &other.addr, most);
                self.sim.narrow_way(&other.addr, addr, most);
            }
        }
    }

    /// Starts a node on the machine, unless one is running.
    pub fn boot(&self, machine: &Machine) {
        self.boot_on(machine, &self.bucket);
    }

    pub fn boot_on(&self, machine: &Machine, bucket: &Bucket) {
        if machine.process().is_some() || machine.retired.get() {
            return;
        }
        tracing::info!("{} starts", machine.addr);
        let run = Run { process: self.sim.boot_as(&machine.addr, &machine.name.borrow()), node: Arc::default() };
        machine.stumbled.set(machine.run.replace(Some(run.clone())).is_some());
        machine.pauses.set(machine.pauses.get().next_multiple_of(2));
        let (zone, roles) = (machine.zone.borrow().clone(), machine.roles.get());
        let config = Config { url: format!("http://{}", machine.addr), zone, roles, ..self.config.clone() };
        let (sim, error) = (self.sim.clone(), machine.clock_error_ms.clone());
        let wall_clock = Arc::new(move || {
            (EPOCH + sim.now().as_nanos() as u64).saturating_add_signed(error.load(Ordering::Relaxed) * 1_000_000)
        });
        let (seed, random) = self.random(|rng| (std::array::from_fn(|_| rng.bits() as u8), rng.bits()));
        // Half the nodes have no room to cache pages, so that they notice objects that are gone.
        let memory_cache =
            (!machine.caches.get().unwrap_or(random % 2 == 1)).then_some(0).or(machine.cache_bytes.get());
        let limits = Limits {
            memory: machine.memory.get(),
            cores: 2,
            disk_cache: None,
            memory_cache,
            inline: true,
            seed: random,
        };
        let bucket = bucket.clone();
        drop(run.process.clone().run(async move {
            // A store notes the time, which must be its node's.
            let store = bucket.store(Some(run.process.clone()));
            let (disk, network, engine) = (run.process.disk(), run.process.net(), Engine::new(limits, store).unwrap());
            match Node::start(config, Host { disk, network, engine, seed, wall_clock }).await.map(Arc::new) {
                Ok(node) => {
                    run.node.set(Ok(Arc::downgrade(&node))).ok();
                    std::future::pending::<()>().await;
                }
                Err(error) => {
                    tracing::warn!(%error, "the node did not start");
                    run.node.set(Err(error)).ok();
                    run.process.life().end_after(0);
                }
            }
            run.process.life().step();
        }));
    }

    /// Switches every machine on, and waits until all are ready.
    pub async fn start_all(&self) {
        self.until("every node is ready", async || {
            for machine in self.machines() {
                assert_eq!(machine.mismatch(), None, "{} refused to start", machine.addr);
                self.boot(&machine);
            }
            self.machines().iter().all(|machine| machine.ready().is_ok()).then_some(())
        })
        .await;
    }

    pub async fn until<T>(&self, what: &str, attempt: impl AsyncFnMut() -> Option<T>) -> T {
        self.until_within(PATIENCE, what, attempt).await
    }

    pub async fn until_within<T>(&self, limit: Duration, what: &str, mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
        let deadline = Instant::now() + limit;
        loop {
            if let Ok(Some(done)) = tokio::time::timeout_at(deadline, attempt()).await {
                return done;
            }
            if Instant::now() >= deadline {
                let nodes: BTreeMap<_, _> =
                    self.machines().iter().map(|machine| (machine.addr.clone(), machine.ready())).collect();
                panic!("stuck at {:?}, waiting until {what}: {nodes:?}", self.sim.now());
            }
            sleep(POLL).await;
        }
    }

    /// Repeats an operator's request, on any node, until it succeeds.
    pub async fn admin<T, F>(&self, what: &str, request: impl Fn(Node) -> F) -> T
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let attempt = async || {
            self.any().ask(&request).await?.inspect_err(|error| tracing::info!(%error, "not yet: {what}")).ok()
        };
        self.until(what, attempt).await
    }

    pub async fn flush(&self) {
        self.admin("a flush succeeds", async |node| node.flush().await).await;
    }

    pub async fn team_statuses(&self) -> Vec<TeamStatus> {
        self.admin("the status is known", async |node| node.status().await).await.teams
    }

    /// Asks once. Teams are numbered in the order of their names.
    pub async fn set_retention(&self, team: usize, via: &Machine, retention: Option<Duration>) -> Option<Result<()>> {
        let set = async move |node: Node| node.set_retention(&node.status().await?.teams[team].name, retention).await;
        via.ask(set).await
    }

    /// Drains a machine, live or dead, and switches it off.
    pub async fn retire(&self, machine: &Machine) {
        self.drain(machine).await;
        self.switch_off(machine);
    }

    pub async fn drain(&self, machine: &Machine) {
        self.admin("a node is drained", |node| {
            let addr = machine.addr.clone();
            async move { node.drain(addr.as_str()).await }
        })
        .await;
    }

    /// Takes away a machine that has been drained.
    pub fn switch_off(&self, machine: &Machine) {
        machine.retired.set(true);
        machine.forgetful.set(false);
        self.sim.power_loss(&machine.addr);
    }

    /// Switches everything off, and founds a cluster of one node on what `bucket` holds. Clients keep their keys.
    pub async fn restore(&self, prefix: &'static str, bucket: Bucket, without_damaged: bool) -> Self {
        self.machines().iter().for_each(|machine| self.sim.power_loss(&machine.addr));
        let seed = self.random(|rng| std::array::from_fn(|_| rng.bits() as u8));
        let asked = tidewrack_cluster::Restore { confirmed: true, without_damaged, ..Default::default() };
        tidewrack_cluster::restore(&bucket.store(None), SECRET, seed, asked).await.unwrap();
        let restored = Self::new(&self.sim, prefix, 1, self.config.clone(), bucket);
        restored.clients.inherit_keys(&self.clients);
        restored.start_all().await;
        restored
    }
}
