//! A node: the parts that it is made of, and its start and stop.

mod admin;
pub mod admission;
mod rescue;

use std::{
    panic::AssertUnwindSafe,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use admission::KnownKeys;
use futures::FutureExt;
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use tidewrack_engine::{Engine, Share};
use tidewrack_mesh::{Addr, Disk, Journal, Network, raft::Groups};
use tokio::{sync::watch, task::JoinSet};

use crate::{
    Config, Host, StartError,
    base::{
        delegate::{Delegated, Extend},
        metrics::Metrics,
        peer::Service,
        random::Random,
    },
    bucket::Charter,
    ledger::{Ledger, root::Roster},
    members::{self, Members},
    read::{self, Reading},
    tails::Tails,
    upkeep::{self, Upkeep},
    views::Views,
    write::{self, Writing},
};

/// How long a stopping node tries to leave nothing for others to repair.
const SHUTDOWN_PATIENCE: Duration = Duration::from_secs(8);

/// One member of a cluster. Any node answers any request, and stops working on it when its future is dropped.
#[derive(Clone)]
pub struct Node(pub(crate) Arc<Core>);

/// What a node's paths share.
pub struct Core {
    pub config: Config,
    pub charter: Charter,
    pub me: Addr,
    pub boot: u64,
    pub disk: Arc<dyn Disk>,
    pub network: Arc<dyn Network>,
    pub engine: Engine,
    pub wall_clock: Arc<dyn Fn() -> u64 + Send + Sync>,
    pub random: Random,
    pub root: Groups<Roster>,
    pub ledgers: Groups<Ledger>,
    pub journal: Journal,
    pub members: Members,
    pub keys: KnownKeys,
    pub views: Views,
    pub delegated: Delegated,
    pub tails: Tails,
    pub writing: Writing,
    pub reading: Reading,
    pub upkeep: Upkeep,
    pub metrics: Metrics,
    pub stopping: AtomicBool,
    /// Held while this node carries out an `accept-loss`.
    pub rescuing: tokio::sync::Mutex<()>,
    loops: Mutex<JoinSet<()>>,
    /// The first panic in a background loop.
    failure: watch::Sender<Option<String>>,
}

impl Node {
    /// Starts a node, without waiting for its peers.
    pub async fn start(config: Config, host: Host) -> Result<Self, StartError> {
        let Host { disk, network, engine, seed, wall_clock } = host;
        let (random, memory) = (Random::new(&seed), engine.clone());
        network.set_meter(Box::new(move |bytes| Box::new(memory.charge(Share::Calls, bytes))));
        members::check_seeds(&config, &network, None).await?;
        let establish = Charter::establish(&config, engine.store(), &disk, &random);
        let (charter, ()) = futures::try_join!(establish, Charter::check_endpoints(engine.store()))?;
        members::check_seeds(&config, &network, Some(&charter)).await?;
        charter.keep(&disk).await?;
        let service = |service: Service| service.number(charter.id);
        let root = Groups::open_with_log_bytes(
            disk.folder("root"),
            network.clone(),
            service(Service::RootGroup),
            random.number(),
            config.ledger_log_bytes,
        );
        let ledgers = Groups::open_with_log_bytes(
            disk.folder("ledger"),
            network.clone(),
            service(Service::TeamGroups),
            random.number(),
            config.ledger_log_bytes,
        );
        let (root, ledgers, journal) = futures::try_join!(root, ledgers, Journal::open(disk.folder("journal")))?;
        let core = Arc::new(Core {
            me: network.local().clone(),
            boot: random.number(),
            members: Members::new(&config, &charter),
            keys: KnownKeys::default(),
            views: Views::default(),
            delegated: Delegated::default(),
            tails: Tails::new(&engine),
            writing: Writing::new(&engine),
            reading: Reading::default(),
            upkeep: Upkeep::new(&config, charter.groups, &engine),
            metrics: Metrics::default(),
            stopping: AtomicBool::new(false),
            rescuing: Default::default(),
            loops: Mutex::default(),
            failure: Default::default(),
            config,
            charter,
            disk,
            network,
            engine,
            wall_clock,
            random,
            root,
            ledgers,
            journal,
        });
        core.serve::<Extend>();
        core.serve::<crate::members::clocks::ReadClock>();
        core.serve::<crate::node::rescue::AcceptLoss>();
        members::start(&core);
        write::start(&core);
        read::start(&core);
        upkeep::start(&core);
        core.keep_running(crate::ledger_client::memory::make_room(core.clone()));
        core.keep_running(crate::upkeep::sweeper::sweep(core.clone()));
        Ok(Self(core))
    }

    /// The budgets that requests pass through.
    pub fn engine(&self) -> &Engine {
        &self.0.engine
    }

    /// Adds the node's metrics, the engine's included.
    pub fn register(&self, registry: &mut Registry) {
        self.0.metrics.register(registry);
        self.0.engine.register(registry);
    }

    /// Whether the node is caught up and whatever its disk lost is safe elsewhere again; if not, why.
    pub fn ready(&self) -> Result<(), String> {
        if self.0.stopping.load(Ordering::Relaxed) {
            return Err("shutting down".into());
        }
        self.0.failure.borrow().clone().map_or_else(|| self.0.readiness(), Err)
    }

    /// Returns, with the cause, once a background loop has panicked. The node must then be stopped, since it would
    /// otherwise keep duties that it no longer does.
    pub async fn failed(&self) -> String {
        let mut failure = self.0.failure.subscribe();
        failure.wait_for(Option::is_some).await.ok().and_then(|cause| cause.clone()).unwrap_or_default()
    }

    /// Seals what the node was writing and hands over what it leads, then stops. None of that is needed for safety.
    pub async fn shutdown(&self) {
        let core = &self.0;
        core.stopping.store(true, Ordering::Relaxed);
        let tidy = async {
            core.retire_all().await;
            core.hand_over_all().await;
        };
        if tokio::time::timeout(SHUTDOWN_PATIENCE, tidy).await.is_err() {
            tracing::warn!("stopping with unsealed extents, which their other holders will seal");
        }
        core.loops.lock().abort_all();
        futures::join!(core.root.shutdown(), core.ledgers.shutdown());
    }
}

impl Core {
    /// Runs a background loop until the node shuts down.
    pub fn keep_running(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.loops.lock().spawn(self.watched(task));
    }

    /// Makes a panic in a background loop fail the node.
    pub fn watched<F: Future<Output = ()>>(&self, task: F) -> impl Future<Output = ()> + use<F> {
        let failure = self.failure.clone();
        AssertUnwindSafe(task).catch_unwind().map(move |ended| {
            let Err(panic) = ended else { return };
            let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
            let cause = format!("a background task panicked: {}", text.unwrap_or("for no stated cause"));
            failure.send_modify(|first| _ = first.get_or_insert(cause));
        })
    }
}
