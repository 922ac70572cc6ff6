//! Who is in the cluster, and which of them does what.

mod clocks;
mod contacts;
mod detour;
mod discovery;
mod dozing;
mod draining;
mod founding;
mod growth;
mod health;
mod heartbeat;
mod homes;
mod leader;
mod placement;
mod protection;
mod readiness;
mod same_bucket;
mod seats;
mod second_look;
mod stops;
mod touch;
mod twins;
mod voters;
mod weights;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

pub use clocks::{AgreedTime, Clocks, Reading, too_few_clocks};
pub use detour::Detour;
pub use founding::find_cluster;
pub use heartbeat::HEARTBEAT;
pub use homes::Demand;
use parking_lot::{Mutex, MutexGuard};
#[cfg(test)]
pub use placement::tests::placement as some_placement;
pub use placement::{Placement, mix, takes};
pub use readiness::{ADDRESS, Leaping};
pub use second_look::Uploaded;
use tidewrack_mesh::{Addr, Disk, Journal};
use tokio::{
    sync::{Notify, watch},
    time::Instant,
};
pub use twins::Run;
pub use weights::LATE;

use crate::{
    base::{
        Context,
        fault::{Fault, Outcome},
        space,
    },
    bucket::{Bucket, Charter, roll_call::lease::Lease},
    ledger::{TeamId, assignment::Assignment, epoch::Epoch, root::Roster, rule::Rule},
    ledger_client::LedgerClient,
};

/// With so many members, Raft's rounds cost more than a longer wait for them does. See `journal/traffic-of-writes.md`.
const THRIFTY_FROM: usize = 20;
/// How often a node that is slow to answer a call looks at whether it is cut off.
const CUT_OFF_POLL: Duration = Duration::from_millis(100);
/// Tables wait so many times as long for a node as its votes do. Moving them takes minutes, and others cache what searches need meanwhile.
const OWNERS_PATIENCE: u32 = 10;

/// The node's picture of the cluster.
pub struct Members {
    cx: Arc<Context>,
    ledger: Arc<LedgerClient>,
    lease: Arc<Lease>,
    bucket: Arc<Bucket>,
    charter: Charter,
    disk: Arc<dyn Disk>,
    journal: Journal,
    /// The most that one merge may take here.
    merge_memory: usize,
    /// Tells this run of the node from earlier ones.
    pub boot: u64,
    /// The first roster version that was seen to list this run.
    listed_at: Mutex<Option<u64>>,
    /// Whether the cluster has been founded. Nothing is saved before.
    pub formed: watch::Sender<bool>,
    placement: Mutex<Arc<Placement>>,
    growth: Mutex<growth::Growth>,
    /// The first step of starting that is not done yet.
    starting: Mutex<Option<String>>,
    arrival: Mutex<Option<protection::Arrival>>,
    /// What the cluster promised without this node, or when it had last arrived.
    rule_found: Mutex<Option<Arc<Rule>>>,
    /// Once it has been ready, the groups in which it has been seen to vote since it was given their seats.
    seats_taken: Mutex<Option<BTreeSet<u32>>>,
    /// The groups that had voters enough without this node when it last arrived.
    spared_by: Mutex<BTreeSet<u32>>,
    /// The epoch that the cluster is being forced into, and when this node was told.
    leaping: Mutex<Option<(Epoch, Instant)>>,
    /// The roster of the cluster that this node asks to join, until it has shown that it has the same bucket.
    applied_to: Mutex<Option<Arc<Placement>>>,
    /// The groups whose voters this node is changing.
    moving: Mutex<BTreeSet<u32>>,
    /// The root group's voters according to the bucket, if the node had to look.
    discovered: Mutex<Vec<Addr>>,
    /// When the root leader, or a deputy in touch with it, last answered.
    answered: Mutex<Instant>,
    /// When a ledger group last answered a query that stood in for a heartbeat.
    reached: Mutex<Instant>,
    pub health: health::Health,
    /// This node's last reported [delay](tidewrack_engine::Pace::delay), and the median node's.
    delays: Mutex<(Duration, Duration)>,
    /// Since when it has had no weight, and when it was last late even so.
    starved: Mutex<[Option<Instant>; 2]>,
    /// Wakes this node's heartbeat, and the root leader's round, when a node has suddenly become slow.
    must_report: Notify,
    must_weigh: Notify,
    /// Changes with the weights.
    reweighed: watch::Sender<()>,
    /// Of the large teams in each group that this node leads.
    demands: Mutex<BTreeMap<u32, Vec<(TeamId, Demand)>>>,
    /// What the root leader has heard from each node.
    heard: Mutex<BTreeMap<Addr, heartbeat::Heard>>,
    /// What a deputy has heard since its own last report.
    to_relay: Mutex<BTreeMap<Addr, heartbeat::Heartbeat>>,
}

impl Members {
    pub fn new(
        cx: &Arc<Context>,
        ledger: &Arc<LedgerClient>,
        lease: &Arc<Lease>,
        bucket: &Arc<Bucket>,
        disk: &Arc<dyn Disk>,
        journal: Journal,
        merge_memory: usize,
    ) -> Self {
        let charter = bucket.charter.clone();
        let assumed = Roster { version: 0, ..Roster::founding(&cx.config.seeds, charter.groups) };
        Self {
            placement: Mutex::new(Arc::new(Placement::new(assumed, charter.replicas))),
            starting: Mutex::new(Some("starting".into())),
            arrival: Mutex::new(Some(protection::Arrival::at(0))),
            growth: Mutex::default(),
            rule_found: Mutex::default(),
            seats_taken: Mutex::default(),
            spared_by: Mutex::default(),
            leaping: Mutex::default(),
            applied_to: Mutex::default(),
            moving: Mutex::default(),
            discovered: Mutex::default(),
            answered: Mutex::new(Instant::now()),
            reached: Mutex::new(Instant::now()),
            demands: Mutex::default(),
            heard: Mutex::default(),
            to_relay: Mutex::default(),
            health: health::Health::default(),
            delays: Mutex::default(),
            starved: Mutex::default(),
            must_report: Notify::new(),
            must_weigh: Notify::new(),
            reweighed: watch::Sender::default(),
            formed: watch::Sender::new(false),
            boot: cx.random.number(),
            listed_at: Mutex::default(),
            merge_memory,
            cx: cx.clone(),
            ledger: ledger.clone(),
            lease: lease.clone(),
            bucket: bucket.clone(),
            charter,
            disk: disk.clone(),
            journal,
        }
    }

    /// `join` takes the node through its steps of starting.
    pub fn start(self: &Arc<Self>, join: impl Future<Output = ()> + Send + 'static) {
        self.cx.serve::<heartbeat::Report>(self);
        self.cx.serve::<seats::Seats>(self);
        self.cx.serve::<seats::AllSeats>(self);
        self.cx.serve::<weights::Reweighed>(self);
        self.cx.serve::<Leaping>(self);
        self.cx.serve::<Uploaded>(self);
        self.cx.serve::<twins::WhoIs>(self);
        self.cx.serve::<health::Echo>(self);
        self.cx.serve::<health::Witness>(self);
        self.cx.serve::<clocks::ReadClock>(&self.cx);
        founding::serve_hello(self);
        self.point_at_voters();
        self.cx.tasks.keep_running(join);
        self.cx.tasks.keep_running(founding::keep_formed(self.clone()));
        self.cx.tasks.keep_running(discovery::tend(self.clone()));
        self.cx.tasks.keep_running(heartbeat::send(self.clone()));
        self.cx.tasks.keep_running(touch::keep(self.clone()));
        self.cx.tasks.keep_running(space::tend(self.cx.clone(), self.disk.clone(), self.journal.clone()));
        health::start(self);
        self.cx.tasks.keep_running(same_bucket::compare_buckets(self.clone()));
        self.cx.tasks.keep_running(same_bucket::admit_once_called(self.clone()));
        self.cx.tasks.keep_running(dozing::tend(self.clone()));
        let (cx, members) = (self.cx.clone(), self.clone());
        let (dozes, alarm) = (move || cx.tasks.dozes(), move || members.must_report.notify_one());
        self.cx.tasks.keep_running(self.cx.engine.clone().measure_pace(dozes, alarm));
        self.cx.tasks.keep_running(weights::follow(self.clone()));
        self.cx.tasks.keep_running(leader::keep_roster(self.clone()));
        self.cx.tasks.keep_running(protection::see_arrivals_through(self.clone()));
        self.cx.tasks.keep_running(readiness::watch_seats(self.clone()));
        self.cx.tasks.keep_running(draining::finish_drains(self.clone()));
    }

    pub fn placement(&self) -> Arc<Placement> {
        self.placement.lock().clone()
    }

    /// Has heartbeats report what the large teams of a group need.
    pub fn note_demands(&self, group: u32, demands: Vec<(TeamId, Demand)>) {
        self.demands.lock().insert(group, demands);
    }

    /// A node that has been down for this long loses its tables to others.
    pub fn patience_with_owners(&self) -> Duration {
        OWNERS_PATIENCE * self.cx.config.replace_after.max(HEARTBEAT)
    }

    /// Whether a node is worth trying first.
    pub fn healthy(&self, placement: &Placement, node: &Addr) -> bool {
        *node == self.cx.me
            || (placement.roster.members.get(node).is_some_and(|member| member.up) && !self.cx.network.suspect(node))
    }

    /// Whether a node should get work that others could do as well.
    pub fn fit(&self, placement: &Placement, node: &Addr) -> bool {
        self.healthy(placement, node) && placement.weight(node) > 0 && !self.is_sick(placement, node)
    }

    /// Whether a node can't do what others can. Of itself a node knows sooner than the roster.
    pub fn is_sick(&self, placement: &Placement, node: &Addr) -> bool {
        match *node == self.cx.me {
            true => self.health.is_sick(),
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
        self.ledger.root.set_hints(0, root.clone());
        (0..).zip(groups).for_each(|(group, voters)| self.ledger.groups.set_hints(group, voters.clone()));
    }

    /// Fetches the roster's changes now, ahead of the next heartbeat.
    pub async fn refresh_roster(&self) -> Outcome<()> {
        let roster = self.ledger.root.query(0, ()).await?;
        let placement = self.placement.lock();
        if let Some(news) = roster.since(placement.roster.version).filter(|_| roster.version > placement.roster.version)
        {
            self.absorb(placement, news);
        }
        Ok(())
    }

    /// Takes in what has changed since the placement's version.
    fn absorb(&self, mut placement: MutexGuard<Arc<Placement>>, news: Roster) {
        let mut roster = if placement.roster.version == 0 { Roster::default() } else { placement.roster.clone() };
        roster.absorb(news);
        self.cx.engine.store().share_with(roster.members.len());
        let must_apply = placement.roster.version == 0 && !self.may_enter(&roster);
        self.bucket.note_stranger(must_apply);
        *self.applied_to.lock() = must_apply.then(|| Arc::new(Placement::new(roster.clone(), self.charter.replicas)));
        if must_apply {
            return;
        }
        self.note_listing(&roster);
        if placement.roster.version > 0 {
            self.growth.lock().note_members(placement.roster.members.len(), roster.members.len());
        }
        self.cx.metrics.count_nodes(&roster);
        let far = roster.members.iter().filter(|(_, member)| member.profile.zone != self.cx.config.zone);
        self.cx.metrics.calls.note_far(far.map(|(node, _)| node.clone()).collect());
        self.ledger.groups.set_thrifty(roster.members.len() >= THRIFTY_FROM);
        let next = Arc::new(Placement::new(roster, self.charter.replicas));
        if !self.is_listed_in(&next.roster) {
            *self.rule_found.lock() = Some(next.rule.clone());
        }
        if protection::is_return(&self.cx.me, &placement, &next) {
            *self.arrival.lock() = Some(protection::Arrival::at(next.roster.version));
            *self.seats_taken.lock() = None;
        }
        self.reweighed.send_if_modified(|()| next.roster.assignment.weights != placement.roster.assignment.weights);
        *placement = next;
        drop(placement);
        self.point_at_voters();
        self.cx.tasks.doze(self.cx.tasks.dozes() && self.may_doze());
    }

    /// Takes in what has changed since a version of the assignment, if that is still this node's.
    fn absorb_assignment(&self, since: u64, news: Assignment) {
        let mut placement = self.placement.lock();
        if placement.roster.assignment.version == since && self.applied_to.lock().is_none() {
            self.reweighed.send_if_modified(|()| news.weights != placement.roster.assignment.weights);
            *placement = Arc::new(placement.reassigned(news));
        }
    }

    /// Does work for another node, but sends it elsewhere once most voters of the team's group are out of reach. The
    /// caller can't see that, since its calls are answered, and would wait until it had no time for another node.
    pub async fn unless_cut_off<T>(&self, team: TeamId, work: impl Future<Output = Outcome<T>>) -> Outcome<T> {
        let is_cut_off = |voters: &Vec<Addr>| {
            2 * voters.iter().filter(|voter| self.cx.network.suspect(voter)).count() > voters.len()
        };
        let mut work = std::pin::pin!(work);
        loop {
            if let Ok(outcome) = tokio::time::timeout(CUT_OFF_POLL, &mut work).await {
                return outcome;
            }
            if self.placement().roster.voters.get(self.ledger.group_of(team) as usize).is_some_and(is_cut_off) {
                return Err(Fault::elsewhere(format!("{} reaches no majority of the team's ledger group", self.cx.me)));
            }
        }
    }
}
