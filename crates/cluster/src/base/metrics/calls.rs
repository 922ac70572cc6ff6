//! Counts this node's calls to others by what they are for, and by whether they leave its zone, which clouds charge for.

use std::collections::BTreeSet;

use parking_lot::RwLock;
use prometheus_client::{
    metrics::{counter::Counter, family::Family},
    registry::Registry,
};
use tidewrack_mesh::{Addr, raft::Purpose};

use crate::base::peer::Service;

const KINDS: [(Service, &str); 17] = [
    (Service::Write, "parts"),
    (Service::Lacking, "parts"),
    (Service::Append, "records"),
    (Service::Relay, "records"),
    (Service::RootGroup, "ledger"),
    (Service::TeamGroups, "ledger"),
    (Service::Coordinate, "search"),
    (Service::Ask, "search"),
    (Service::Warm, "tables"),
    (Service::Lists, "tables"),
    (Service::Assign, "jobs"),
    (Service::Running, "jobs"),
    (Service::Uploaded, "jobs"),
    (Service::Beat, "members"),
    (Service::Reweighed, "members"),
    (Service::Echo, "health"),
    (Service::Test, "health"),
];

type Counters = Family<[(&'static str, &'static str); 2], Counter>;

#[derive(Default)]
pub struct Calls {
    /// The members in other zones.
    far: RwLock<BTreeSet<Addr>>,
    calls: Counters,
    bytes: Counters,
}

impl Calls {
    pub fn note_far(&self, nodes: BTreeSet<Addr>) {
        *self.far.write() = nodes;
    }

    /// Counts a call and its bytes. Those of its reply are to be added to the result.
    pub fn count(&self, to: &Addr, service: u32, call: &[u8]) -> Counter {
        let kind = match KINDS.iter().find(|(known, _)| known.is_numbered(service)) {
            Some((_, "ledger")) => match Purpose::of(call) {
                Purpose::Command => "commands",
                Purpose::Query => "queries",
                Purpose::Other => "raft",
            },
            Some((_, kind)) => *kind,
            None => "other",
        };
        let labels = [("kind", kind), ("zone", if self.far.read().contains(to) { "other" } else { "own" })];
        self.calls.get_or_create(&labels).inc();
        let counter = self.bytes.get_or_create(&labels).clone();
        counter.inc_by(call.len() as u64);
        counter
    }

    pub fn register(&self, registry: &mut Registry) {
        registry.register("peer_calls", "Calls to other nodes", self.calls.clone());
        registry.register("peer_call_bytes", "The bytes of those and of their replies", self.bytes.clone());
    }
}
