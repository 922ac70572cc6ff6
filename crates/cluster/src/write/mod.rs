//! The write path: a gateway splits a request among the team's writers, each appends its part to an extent on a
//! majority of replicas, and one ledger record commits them all.

mod batcher;
mod connection;
mod excerpt;
mod extent;
mod found;
mod gateway;
mod horizon;
mod inflow;
mod lane;
mod limits;
mod packed;
mod pressure;
mod receipt;
mod relay;
mod replica;
mod room;
mod scrub;
mod split;
mod standstill;
mod tally;
mod tick;
mod timeline;
mod wire;
mod writer;

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::AtomicUsize},
};

pub use connection::Connection;
pub use packed::{Codec, Packed};
use parking_lot::Mutex;
use tidewrack_mesh::Addr;
use tokio::time::Instant;

use crate::{
    base::{Context, peer::Service},
    duplicates::Checkers,
    ledger::TeamId,
    ledger_client::LedgerClient,
    members::Members,
    tails::{Holds, HoldsSound, Recent, Replica, Tails},
    views::Views,
    worker::Worker,
};

/// The write path's state on one node.
pub struct Writing {
    cx: Arc<Context>,
    ledger: Arc<LedgerClient>,
    members: Arc<Members>,
    views: Arc<Views>,
    replica: Arc<Replica>,
    checkers: Arc<Checkers>,
    worker: Arc<Worker>,
    tails: Arc<Tails>,
    gates: Mutex<BTreeMap<TeamId, Arc<gateway::Gate>>>,
    lanes: Mutex<BTreeMap<(TeamId, u32), Arc<lane::Lane>>>,
    /// The extents that this node writes, until their seal has begun.
    own: Mutex<BTreeMap<u128, Arc<extent::OwnExtent>>>,
    /// The same for a while after that, for their last receipts.
    sealing: Mutex<BTreeMap<u128, Arc<extent::OwnExtent>>>,
    /// For the holders of those.
    batchers: Mutex<BTreeMap<Addr, Arc<batcher::Batcher>>>,
    /// When this node last made a record.
    last_record: Mutex<Option<Instant>>,
    /// How many requests it is saving as their gateway.
    saving: AtomicUsize,
    inflow: inflow::Inflow,
    rooms: room::Rooms,
    standstills: standstill::Standstills,
    timelines: timeline::Timelines,
    /// The records that it may be asked to pass on.
    relayable: Recent,
    plain: wire::PlainBudget,
    chunks: excerpt::Chunks,
    /// The waits of the parts that this node wrote, and of those that it had written as a gateway.
    at_all_writers: pressure::Pressure,
}

impl Writing {
    pub fn new(
        cx: &Arc<Context>,
        ledger: &Arc<LedgerClient>,
        members: &Arc<Members>,
        views: &Arc<Views>,
        replica: &Arc<Replica>,
        checkers: &Arc<Checkers>,
        worker: &Arc<Worker>,
    ) -> Self {
        Self {
            cx: cx.clone(),
            ledger: ledger.clone(),
            members: members.clone(),
            views: views.clone(),
            replica: replica.clone(),
            checkers: checkers.clone(),
            worker: worker.clone(),
            tails: replica.tails.clone(),
            gates: Default::default(),
            lanes: Default::default(),
            own: Default::default(),
            sealing: Default::default(),
            batchers: Default::default(),
            last_record: Default::default(),
            saving: Default::default(),
            inflow: Default::default(),
            rooms: Default::default(),
            standstills: standstill::Standstills::new(cx),
            timelines: Default::default(),
            relayable: Recent::new(relay::KEPT),
            plain: wire::PlainBudget::new(cx.config.cores),
            chunks: excerpt::Chunks::new(&cx.engine),
            at_all_writers: Default::default(),
        }
    }

    pub fn start(self: &Arc<Self>) {
        self.cx.serve::<writer::Forward>(self);
        // A part waits for a tick, and then for its holders.
        self.cx.network.expect_delay(Service::Write.number(self.cx.cluster));
        self.cx.serve::<excerpt::Lacking>(self);
        self.cx.serve::<room::Room>(self);
        self.cx.serve::<receipt::Receipt>(self);
        self.cx.serve::<replica::Append>(self);
        self.cx.serve::<relay::Relay>(self);
        self.cx.serve::<standstill::Uptime>(self);
        self.cx.serve::<timeline::Timeline>(self);
        self.cx.serve::<Holds>(&self.replica);
        self.cx.serve::<HoldsSound>(&self.replica);
        self.cx.tasks.keep_running(extent::retire_when_due(self.clone()));
        self.cx.tasks.keep_running(self.replica.clone().keep_standbys());
        self.cx.tasks.keep_running(found::replay(self.clone()));
        self.cx.tasks.keep_running(scrub::read_back(self.clone()));
        self.cx.tasks.keep_running(scrub::mend(self.clone()));
        self.cx.tasks.keep_running(standstill::watch(self.clone()));
        self.cx.tasks.keep_running(standstill::keep_witnesses(self.clone()));
        self.cx.tasks.keep_running(timeline::record(self.clone()));
    }
}
