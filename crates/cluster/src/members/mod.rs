//! Who is in the cluster, and which of them does what.

mod beat;
pub mod clocks;
mod founding;
mod health;
mod lag;
mod placement;
mod readiness;
mod seats;
mod signpost;
mod steward;
mod voters;

use std::{collections::BTreeMap, sync::Arc};

pub use founding::check_seeds;
use parking_lot::Mutex;
pub use placement::{Placement, mix};
pub use readiness::left_of;
use tidewrack_mesh::Addr;
use tokio::time::Instant;

use crate::{Config, base::fault::Outcome, bucket::Charter, ledger::root::Roster, node::Core};

/// The node's picture of the cluster.
pub struct Members {
    placement: Mutex<Arc<Placement>>,
    /// The first step of starting that is not done yet.
    starting: Mutex<Option<String>>,
    /// The root group's voters according to the bucket, if the node had to look.
    signposted: Mutex<Vec<Addr>>,
    /// When the root leader, or a deputy in touch with it, last answered.
    answered: Mutex<Instant>,
    pub health: health::Health,
    pub lag: lag::Lag,
    /// What the root leader has heard from each node.
    heard: Mutex<BTreeMap<Addr, beat::Heard>>,
    /// What a deputy has heard since its own last report.
    to_relay: Mutex<BTreeMap<Addr, beat::Beat>>,
}

impl Members {
    pub fn new(config: &Config, charter: &Charter) -> Self {
        let assumed = Roster { version: 0, ..Roster::founding(&config.seeds, charter.groups) };
        Self {
            placement: Mutex::new(Arc::new(Placement::new(assumed, charter.replicas))),
            starting: Mutex::new(Some("starting".into())),
            signposted: Mutex::default(),
            answered: Mutex::new(Instant::now()),
            heard: Mutex::default(),
            to_relay: Mutex::default(),
            health: health::Health::default(),
            lag: lag::Lag::default(),
        }
    }
}

pub fn start(core: &Arc<Core>) {
    core.serve::<beat::Report>();
    core.serve::<seats::Seats>();
    core.serve::<health::Echo>();
    core.serve::<health::Test>();
    founding::serve_hello(core);
    core.point_at_voters();
    core.keep_running(readiness::join(core.clone()));
    core.keep_running(signpost::tend(core.clone()));
    core.keep_running(beat::beat(core.clone()));
    let endpoints = (0..core.engine.store().each_endpoint().len()).map(health::Test::Bucket);
    endpoints
        .chain([health::Test::Links, health::Test::Cpu])
        .for_each(|test| core.keep_running(health::watch(core.clone(), test)));
    core.keep_running(health::stand_aside(core.clone()));
    core.keep_running(lag::watch(core.clone()));
    core.keep_running(steward::steward(core.clone()));
}

impl Core {
    pub fn placement(&self) -> Arc<Placement> {
        self.members.placement.lock().clone()
    }

    /// Whether a node is worth trying first.
    pub fn healthy(&self, placement: &Placement, node: &Addr) -> bool {
        *node == self.me
            || (placement.roster.members.get(node).is_some_and(|member| member.up) && !self.network.suspect(node))
    }

    /// Whether a node should get work that others could do as well.
    pub fn fit(&self, placement: &Placement, node: &Addr) -> bool {
        let resting = placement.roster.members.get(node).is_some_and(|member| member.profile.resting);
        self.healthy(placement, node) && !resting && !self.is_sick(placement, node)
    }

    /// Whether a node can't do what others can. Of itself a node knows sooner than the roster.
    fn is_sick(&self, placement: &Placement, node: &Addr) -> bool {
        match *node == self.me {
            true => self.members.health.is_sick(),
            false => placement.roster.members.get(node).is_some_and(|member| member.profile.sick),
        }
    }

    /// Keeps the order, but with the nodes that seem down last.
    pub fn healthy_first(&self, placement: &Placement, mut nodes: Vec<Addr>) -> Vec<Addr> {
        nodes.sort_by_cached_key(|node| !self.healthy(placement, node));
        nodes
    }

    fn point_at_voters(&self) {
        let placement = self.placement();
        let Some((root, groups)) = placement.roster.voters.split_last() else { return };
        self.root.set_hints(0, root.clone());
        (0..).zip(groups).for_each(|(group, voters)| self.ledgers.set_hints(group, voters.clone()));
    }

    /// Fetches the roster's changes now, ahead of the next heartbeat.
    pub async fn refresh_roster(&self) -> Outcome<()> {
        let roster = self.root.query(0, ()).await?;
        roster.since(self.placement().roster.version).into_iter().for_each(|news| self.absorb(news));
        Ok(())
    }

    fn absorb(&self, news: Roster) {
        let mut placement = self.members.placement.lock();
        let mut roster = if placement.roster.version == 0 { Roster::default() } else { placement.roster.clone() };
        roster.absorb(news);
        self.metrics.count_nodes(&roster);
        *placement = Arc::new(Placement::new(roster, self.charter.replicas));
        drop(placement);
        self.point_at_voters();
    }
}
