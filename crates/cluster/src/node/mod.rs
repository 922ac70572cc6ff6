//! A node: the parts that it is made of, and its start and stop.

mod admin;
mod join;
mod requests;
mod rescue;

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use prometheus_client::registry::Registry;
use tidewrack_engine::{Engine, Share};
use tidewrack_mesh::Journal;

use crate::{
    Config, Host, StartError,
    base::{Context, random::Random},
    bucket::Charter,
    ledger_client::LedgerClient,
    members::{self, Members},
    read::{self, Reading},
    tails::{Replica, Tails},
    upkeep::{self, Upkeep},
    views::Views,
    write::{self, Writing},
};

/// How long a stopping node tries to leave nothing for others to repair.
const SHUTDOWN_PATIENCE: Duration = Duration::from_secs(8);

/// One member of a cluster. Any node answers any request, and stops working on it when its future is dropped.
#[derive(Clone)]
pub struct Node(pub(crate) Arc<Core>);

/// The parts of a node.
pub struct Core {
    pub cx: Arc<Context>,
    pub charter: Charter,
    pub ledger: Arc<LedgerClient>,
    pub members: Arc<Members>,
    pub views: Arc<Views>,
    pub tails: Arc<Tails>,
    pub replica: Arc<Replica>,
    pub writing: Writing,
    pub reading: Reading,
    pub upkeep: Upkeep,
    /// Held while this node carries out an `accept-loss`.
    rescuing: tokio::sync::Mutex<()>,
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
        let cx = Context::new(config, charter.id, network, engine, wall_clock, random);
        let (ledger, journal) = futures::try_join!(
            LedgerClient::open(cx.clone(), &disk, charter.groups),
            Journal::open(disk.folder("journal"))
        )?;
        let ledger = Arc::new(ledger);
        let tails = Arc::new(Tails::new(&cx.engine, cx.metrics.tail_bytes.clone()));
        let upkeep = Upkeep::new(&cx.config, charter.groups, &cx.engine);
        let core = Arc::new(Core {
            members: Arc::new(Members::new(cx.clone(), ledger.clone(), charter.clone(), disk, upkeep.caps.memory)),
            views: Arc::new(Views::new(ledger.clone())),
            replica: Arc::new(Replica::new(cx.clone(), journal, tails.clone())),
            writing: Writing::new(&cx.engine),
            reading: Reading::default(),
            upkeep,
            rescuing: Default::default(),
            cx,
            charter,
            ledger,
            tails,
        });
        core.cx.serve::<rescue::AcceptLoss>(&core);
        let resting = core.clone();
        core.members.start(join::join(core.clone()), move || _ = resting.retire_open());
        write::start(&core);
        read::start(&core);
        upkeep::start(&core);
        core.ledger.start();
        core.cx.tasks.keep_running(upkeep::sweeper::sweep(core.clone()));
        Ok(Self(core))
    }

    /// The budgets that requests pass through.
    pub fn engine(&self) -> &Engine {
        &self.0.cx.engine
    }

    /// Adds the node's metrics, the engine's included.
    pub fn register(&self, registry: &mut Registry) {
        self.0.cx.metrics.register(registry);
        self.0.cx.engine.register(registry);
    }

    /// Whether the node is caught up and whatever its disk lost is safe elsewhere again; if not, why.
    pub fn ready(&self) -> Result<(), String> {
        if self.0.cx.stopping.load(Ordering::Relaxed) {
            return Err("shutting down".into());
        }
        self.0.cx.tasks.failure().map_or_else(|| self.0.members.readiness(), Err)
    }

    /// Returns, with the cause, once a background loop has panicked. The node must then be stopped, since it would
    /// otherwise keep duties that it no longer does.
    pub async fn failed(&self) -> String {
        self.0.cx.tasks.failed().await
    }

    /// Seals what the node was writing and hands over what it leads, then stops. None of that is needed for safety.
    pub async fn shutdown(&self) {
        let core = &self.0;
        core.cx.stopping.store(true, Ordering::Relaxed);
        let tidy = async {
            core.retire_all().await;
            core.members.hand_over_all().await;
        };
        if tokio::time::timeout(SHUTDOWN_PATIENCE, tidy).await.is_err() {
            tracing::warn!("stopping with unsealed extents, which their other holders will seal");
        }
        core.cx.tasks.abort_all();
        futures::join!(core.ledger.root.shutdown(), core.ledger.groups.shutdown());
    }
}
