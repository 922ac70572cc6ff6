//! Heartbeats. Each node reports to the root leader alone and gets the roster's changes back, so a node's cost does not
//! grow with the cluster. Nor does the leader's by much: in a large cluster, most report through a [deputy](super::contacts).

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewrack_engine::Pace;
use tidewrack_mesh::{Addr, Lane};
use tokio::time::{Instant, sleep};

use super::{Demand, Members, contacts::SECTION};
use crate::{
    base::{
        fault::Outcome,
        peer::{Call, Service},
    },
    bucket::roll_call::{LOOK_EVERY, RELIEF},
    ledger::{
        TeamId,
        assignment::Assignment,
        root::{Profile, Roster},
    },
};

pub const HEARTBEAT: Duration = Duration::from_secs(1);
/// The pause while a node is looking for the leader, or waiting to be listed.
const EAGER: Duration = Duration::from_millis(150);
/// A deputy that the leader has not answered for this long turns reports away, in time for them to go there directly.
const OUT_OF_TOUCH: Duration = Duration::from_millis(1_500);
const _: () = assert!(LOOK_EVERY.as_millis() + 2 * HEARTBEAT.as_millis() < RELIEF.as_millis());

#[derive(Clone, Serialize, Deserialize)]
pub struct Heartbeat {
    from: Addr,
    pub profile: Profile,
    /// The versions of the roster and of the assignment that the node has.
    roster: u64,
    assignment: u64,
    /// A roster version that listed this run.
    listed_at: Option<u64>,
    /// The groups that the node leads, with the voters that they have now.
    pub led: Vec<(u32, Vec<Addr>)>,
    /// Of the large teams in those groups.
    pub demands: Vec<(TeamId, Demand)>,
    pub pace: Pace,
}

impl Heartbeat {
    /// Whether it is from the run of the node that the roster lists, or from a later one. One from an earlier run can
    /// arrive at any time, but can't know of the node's last change. A run that has left and been forgotten stays out.
    pub fn is_current(&self, roster: &Roster) -> bool {
        match roster.members.get(&self.from) {
            Some(member) => member.profile.boot == self.profile.boot || member.changed <= self.roster,
            None => self.listed_at.is_none_or(|version| version > roster.forgotten),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Report {
    own: Heartbeat,
    /// The heartbeats of others that it has taken as their deputy.
    relayed: Vec<Heartbeat>,
    /// Whether a node that does not lead should take it too.
    for_deputy: bool,
}

pub struct Heard {
    pub heartbeat: Heartbeat,
    pub at: Instant,
}

#[derive(Serialize, Deserialize)]
pub enum Reply {
    News {
        /// What has changed in these.
        roster: Option<Roster>,
        assignment: Option<Assignment>,
        /// Of the nodes' delays.
        median: Duration,
        /// See [`Lease::all_clear`](crate::bucket::roll_call::lease::Lease::all_clear).
        all_clear: Option<Duration>,
        #[serde(with = "tidewrack_index::stored::since_7")]
        laggards: Vec<u32>,
    },
    /// The node does not lead, and can't pass the report on; one of these may lead.
    Try(Vec<Addr>),
}

impl Call for Report {
    const SERVICE: Service = Service::Beat;
    const LANE: Lane = Lane::Control;
    type Server = Members;
    type Reply = Reply;

    async fn serve(self, members: Arc<Members>, _: Bytes) -> Outcome<(Reply, Vec<u8>)> {
        let Self { own, relayed, for_deputy } = self;
        let (known, is_urgent) = ((own.roster, own.assignment), own.pace.sudden.is_some());
        let (roster, assignment) = if let Some(roster) = members.ledger.root.leading(0) {
            let (current, at) = (relayed.into_iter().chain([own]).filter(|it| it.is_current(&roster)), Instant::now());
            members.heard.lock().extend(current.map(|heartbeat| (heartbeat.from.clone(), Heard { heartbeat, at })));
            if is_urgent {
                members.must_weigh.notify_one();
            }
            (roster.since(known.0), roster.assignment.since(known.1))
        } else if for_deputy && members.answered.lock().elapsed() < OUT_OF_TOUCH {
            members
                .to_relay
                .lock()
                .extend(relayed.into_iter().chain([own]).map(|heartbeat| (heartbeat.from.clone(), heartbeat)));
            let roster @ Roster { assignment, .. } = &members.placement().roster;
            (roster.since(known.0.min(roster.version)), assignment.since(known.1.min(assignment.version)))
        } else {
            let voters = members.ledger.root.voters(0).or_else(|| members.placement().roster.voters.last().cloned());
            return Ok((Reply::Try(voters.unwrap_or_default()), Vec::new()));
        };
        let (median, laggards) = (members.delays.lock().1, members.health.laggards.lock().clone());
        Ok((Reply::News { roster, assignment, median, all_clear: members.lease.all_clear(), laggards }, Vec::new()))
    }
}

impl Members {
    fn report(&self, for_deputy: bool) -> Report {
        let config = &self.cx.config;
        let profile = Profile {
            url: config.url.clone(),
            zone: config.zone.clone(),
            roles: config.roles,
            cores: config.cores,
            merge_memory: self.merge_memory,
            boot: self.boot,
            resting: false,
            sick: self.health.is_sick(),
            format: tidewrack_format::latest(),
        };
        let led = (0..self.ledger.group_count).filter(|&group| self.ledger.groups.leads(group));
        let led = led.filter_map(|group| Some((group, self.ledger.groups.settled_voters(group)?))).collect();
        let pace = self.cx.engine.pace();
        self.delays.lock().0 = pace.delay;
        self.cx.metrics.delay.set(pace.delay.as_secs_f64());
        self.cx.metrics.speed.set(pace.speed);
        let roster = &self.placement().roster;
        // Until it is known whether the node may enter the roster, this keeps it out.
        let listed_at = self.listed_at.lock().or((roster.version == 0 && !self.bucket.is_shared()).then_some(0));
        Report {
            own: Heartbeat {
                from: self.cx.me.clone(),
                profile,
                roster: roster.version,
                assignment: roster.assignment.version,
                listed_at,
                led,
                demands: self.demands.lock().values().flatten().cloned().collect(),
                pace: self.through_links(pace),
            },
            relayed: std::mem::take(&mut *self.to_relay.lock()).into_values().collect(),
            for_deputy,
        }
    }

    /// Reports to a node, and says whether it took the report. Otherwise it may tell of others to try.
    async fn report_to(&self, node: &Addr, for_deputy: bool, told: &mut Vec<Addr>) -> bool {
        let (report, sent) = (self.report(for_deputy), Instant::now());
        match self.cx.call(node, &report).await {
            Ok(Reply::News { roster: news, assignment, median, all_clear, laggards }) => {
                *self.health.laggards.lock() = laggards;
                self.delays.lock().1 = median;
                if let Some(news) = news
                    && let placement = self.placement.lock()
                    && placement.roster.version == report.own.roster
                {
                    self.absorb(placement, news);
                }
                assignment.into_iter().for_each(|news| self.absorb_assignment(report.own.assignment, news));
                *self.answered.lock() = Instant::now();
                let must_look = self.ledger.root.voters(0).is_some() || self.health.is_sick();
                self.lease.relieve(sent, all_clear.filter(|_| !must_look));
                return true;
            }
            Ok(Reply::Try(voters)) => told.extend(voters),
            Err(_) => told.extend(Some(self.cx.network.found_at(node)).filter(|found| found != node)),
        }
        false
    }

    /// How long the search for a leader may rest, so that a crowd of nodes doesn't keep the voters from electing one.
    fn longest_pause(&self) -> Duration {
        if self.is_listed() || self.cx.config.seeds.contains(&self.cx.me) {
            HEARTBEAT.min(EAGER * (1 + self.placement().roster.members.len() / SECTION.1) as u32)
        } else {
            // It can't know how many others are waiting.
            2 * HEARTBEAT
        }
    }

    /// Whether the roster has this life of the node as up.
    pub fn is_listed(&self) -> bool {
        self.is_listed_in(&self.placement().roster)
    }

    pub(super) fn is_listed_in(&self, roster: &Roster) -> bool {
        roster.members.get(&self.cx.me).is_some_and(|member| member.up && member.profile.boot == self.boot)
    }
}

pub async fn send(members: Arc<Members>) {
    // Whom to try, from the back.
    let mut candidates: Vec<Addr> = Vec::new();
    let mut told: Vec<Addr> = Vec::new();
    let mut pause = EAGER;
    let rest = async |length| {
        tokio::select! {
            biased;
            () = members.health.changed() => {}
            () = members.must_report.notified() => {}
            () = members.cx.tasks.tick(length) => {}
        }
    };
    loop {
        if members.is_replaced() {
            rest(EAGER).await;
            continue;
        }
        if let Some(deputy) = members.deputy()
            && members.report_to(&deputy, true, &mut told).await
        {
            rest(HEARTBEAT).await;
            continue;
        }
        let Some(node) = candidates.pop() else {
            members.assume_seeds();
            let placement = members.placement();
            told.extend(members.ledger.root.voters(0).into_iter().flatten().chain(members.discovered.lock().clone()));
            let known = placement.roster.voters.last().into_iter().flatten().chain(&members.cx.config.seeds);
            for node in std::mem::take(&mut told).iter().chain(known) {
                if !candidates.contains(node) {
                    candidates.push(node.clone());
                }
            }
            candidates.sort_by_key(|node| members.cx.network.suspect(node));
            candidates.reverse();
            sleep(pause).await;
            pause = members.longest_pause().min(2 * pause);
            continue;
        };
        if members.report_to(&node, false, &mut told).await {
            (candidates, pause) = (vec![node], EAGER);
            if members.applied_to.lock().is_some() {
                rest(2 * HEARTBEAT).await;
                continue;
            }
            let forming = !members.is_listed() || members.starting.lock().is_some() || members.arrival.lock().is_some();
            rest(if forming && members.placement().roster.members.len() < 20 { EAGER } else { HEARTBEAT }).await;
        }
    }
}
