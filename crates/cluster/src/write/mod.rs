//! The write path: a gateway splits a request among the team's writers, each appends its part to an extent on a
//! majority of replicas, and one ledger record commits them all.

mod balance;
mod duplicates;
mod extent;
mod gateway;
mod inflow;
mod replica;
mod split;
mod writer;

use std::{collections::BTreeMap, sync::Arc};

pub use duplicates::sealed_copies;
use parking_lot::Mutex;
pub use replica::Holds;
use tidewrack_mesh::Addr;

use crate::{ledger::TeamId, node::Core};

/// The write path's state on one node.
#[derive(Default)]
pub struct Writing {
    gates: Mutex<BTreeMap<TeamId, Arc<gateway::Gate>>>,
    lanes: Mutex<BTreeMap<(TeamId, u32), writer::Lane>>,
    /// The extents that this node writes, until their seal has begun.
    own: Mutex<BTreeMap<u128, Arc<extent::Own>>>,
    /// Bytes of records that each replica has not confirmed.
    lag: Mutex<BTreeMap<Addr, usize>>,
    inflating: writer::Inflating,
    checkers: duplicates::Checkers,
    inflow: inflow::Inflow,
    pub balance: balance::Balance,
}

pub fn start(core: &Arc<Core>) {
    core.serve::<writer::Write>();
    core.serve::<replica::Append>();
    core.serve::<Holds>();
    core.keep_running(extent::retire_when_due(core.clone()));
    core.keep_running(balance::balance(core.clone()));
    core.keep_running(replica::drop_sealed(core.clone()));
}
