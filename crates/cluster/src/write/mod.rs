//! The write path: a gateway splits a request among the team's writers, each appends its part to an extent on a
//! majority of replicas, and one ledger record commits them all.

mod balance;
mod courier;
mod duplicates;
mod extent;
mod fingerprints;
mod gateway;
mod inflow;
mod pressure;
mod replica;
mod split;
mod uploads;
mod wire;
mod writer;

use std::{collections::BTreeMap, sync::Arc};

pub use duplicates::sealed_copies;
use parking_lot::Mutex;
pub use replica::Holds;
use tidewrack_engine::{Engine, Work};
use tidewrack_mesh::Addr;
pub use wire::Packed;

use crate::{ledger::TeamId, node::Core};

/// The write path's state on one node.
#[derive(Default)]
pub struct Writing {
    gates: Mutex<BTreeMap<TeamId, Arc<gateway::Gate>>>,
    lanes: Mutex<BTreeMap<(TeamId, u32), writer::Lane>>,
    /// The extents that this node writes, until their seal has begun.
    own: Mutex<BTreeMap<u128, Arc<extent::Own>>>,
    /// For the holders of those.
    couriers: Mutex<BTreeMap<Addr, Arc<courier::Courier>>>,
    uploads: uploads::Kept,
    pub checkers: duplicates::Checkers,
    inflow: inflow::Inflow,
    /// The waits of the parts that this node wrote, and of those that it had written as a gateway.
    pub at_this_writer: pressure::Pressure,
    at_all_writers: pressure::Pressure,
}

impl Writing {
    pub fn new(engine: &Engine) -> Self {
        Self { checkers: duplicates::Checkers::new(engine), ..Self::default() }
    }
}

/// Small steps are cheaper than the hop to the CPU pool.
async fn cpu_if<T: Send + 'static>(large: bool, work: &Work, step: impl Future<Output = T> + Send + 'static) -> T {
    if large { work.run(step).await } else { step.await }
}

pub fn start(core: &Arc<Core>) {
    core.cx.serve::<writer::Forward>(core);
    core.cx.serve::<replica::Append>(core);
    core.cx.serve::<Holds>(core);
    core.cx.tasks.keep_running(extent::retire_when_due(core.clone()));
    core.cx.tasks.keep_running(balance::balance(core.clone()));
    core.cx.tasks.keep_running(replica::drop_sealed(core.clone()));
}
