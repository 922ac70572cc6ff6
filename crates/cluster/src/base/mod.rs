//! What every part of a node shares.

mod admission;
pub mod appended;
pub mod cpu;
pub mod delegate;
pub mod fault;
pub mod leaves;
pub mod metrics;
pub mod objects;
pub mod peer;
pub mod random;
pub mod rounds;
pub mod small_files;
pub mod space;
mod tasks;

use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
};

use tidewrack_engine::Engine;
use tidewrack_mesh::{Addr, Network};
use tokio::time::Instant;

use self::{delegate::Delegated, metrics::Metrics, random::Random, space::Space, tasks::Tasks};
use crate::Config;

/// Who this node is, and its means to compute, tell the time and call its peers. It knows nothing of teams or members.
pub struct Context {
    pub config: Config,
    /// The id in the cluster's charter.
    pub cluster: u64,
    pub me: Addr,
    pub network: Arc<dyn Network>,
    pub engine: Engine,
    pub wall_clock: Arc<dyn Fn() -> u64 + Send + Sync>,
    pub random: Random,
    pub metrics: Metrics,
    pub space: Arc<Space>,
    pub tasks: Tasks,
    pub stopping: AtomicBool,
    delegated: Delegated,
    /// When the node started, by the wall clock or by the bucket's if that was later, and by the monotonic one.
    started: (AtomicU64, Instant),
}

impl Context {
    pub fn new(
        config: Config,
        cluster: u64,
        network: Arc<dyn Network>,
        engine: Engine,
        wall_clock: Arc<dyn Fn() -> u64 + Send + Sync>,
        random: Random,
        metrics: Metrics,
    ) -> Arc<Self> {
        let (me, (space, tasks, stopping, delegated)) = (network.local().clone(), Default::default());
        let cx = Arc::new(Self {
            config,
            cluster,
            me,
            network,
            engine,
            started: (wall_clock().into(), Instant::now()),
            wall_clock,
            random,
            metrics,
            space,
            tasks,
            stopping,
            delegated,
        });
        cx.serve::<delegate::Extend>(&cx);
        cx
    }

    /// The wall clock, without any jump ahead that it has made since the node started, except to make up for a late start.
    pub fn steady_clock(&self) -> u64 {
        (self.wall_clock)().min(self.clock_without_jumps())
    }

    pub fn clock_without_jumps(&self) -> u64 {
        self.started.0.load(Relaxed).saturating_add(self.started.1.elapsed().as_nanos() as u64)
    }

    /// Lets the wall clock jump ahead to a clock that has reached this time.
    pub fn note_reached(&self, time: u64) {
        self.started.0.fetch_max(time.saturating_sub(self.started.1.elapsed().as_nanos() as u64), Relaxed);
    }
}
