//! Heartbeats. Each node reports to the root leader alone and gets the roster's changes back, so a node's cost does not
//! grow with the cluster.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewrack_mesh::{Addr, Lane};
use tokio::time::{Instant, sleep};

use crate::{
    fault::Outcome,
    ledger::root::{Profile, Roster},
    node::Core,
    peer::{Call, Service},
};

pub const BEAT: Duration = Duration::from_secs(1);
/// The pause while a node is looking for the leader, or waiting to be listed.
const EAGER: Duration = Duration::from_millis(150);

#[derive(Clone, Serialize, Deserialize)]
pub struct Beat {
    from: Addr,
    pub profile: Profile,
    /// The groups that the node leads, with the voters that they have now.
    pub led: Vec<(u32, Vec<Addr>)>,
    /// What taking writes costs it.
    pub load: u32,
    /// How long they take.
    pub lag: u32,
    roster: u64,
}

pub struct Heard {
    pub beat: Beat,
    pub at: Instant,
}

#[derive(Serialize, Deserialize)]
pub enum Reply {
    /// The roster's changes, and the mean load and the median lag of the nodes that take writes.
    News(Option<Roster>, u32, u32),
    /// The node does not lead; one of these may.
    Try(Vec<Addr>),
}

impl Call for Beat {
    const SERVICE: Service = Service::Beat;
    const LANE: Lane = Lane::Control;
    type Reply = Reply;

    async fn serve(self, core: Arc<Core>, _: Bytes) -> Outcome<(Reply, Vec<u8>)> {
        let Some(roster) = core.root.leading(0) else {
            let voters = core.root.voters(0).or_else(|| core.placement().roster.voters.last().cloned());
            return Ok((Reply::Try(voters.unwrap_or_default()), Vec::new()));
        };
        let news = roster.since(self.roster);
        core.members.heard.lock().insert(self.from.clone(), Heard { beat: self, at: Instant::now() });
        let (mean, median) = (&core.writing.balance.mean, &core.members.lag.median);
        Ok((Reply::News(news, mean.load(Ordering::Relaxed), median.load(Ordering::Relaxed)), Vec::new()))
    }
}

impl Core {
    fn own_beat(&self) -> Beat {
        let config = &self.config;
        let profile = Profile {
            url: config.url.clone(),
            zone: config.zone.clone(),
            roles: config.roles,
            cores: config.cores,
            boot: self.boot,
            resting: self.members.lag.resting.load(Ordering::Relaxed),
        };
        let led = (0..self.charter.groups).filter(|&group| self.ledgers.leading(group).is_some());
        let led = led.filter_map(|group| Some((group, self.ledgers.voters(group)?))).collect();
        let load = self.writing.balance.own.load(Ordering::Relaxed);
        let lag = self.members.lag.own.load(Ordering::Relaxed);
        Beat { from: self.me.clone(), profile, led, load, lag, roster: self.placement().roster.version }
    }

    /// Whether the roster has this life of the node as up.
    pub fn is_listed(&self) -> bool {
        self.placement()
            .roster
            .members
            .get(&self.me)
            .is_some_and(|member| member.up && member.profile.boot == self.boot)
    }
}

pub async fn beat(core: Arc<Core>) {
    // Whom to try, from the back.
    let mut candidates: Vec<Addr> = Vec::new();
    let mut told: Vec<Addr> = Vec::new();
    loop {
        let Some(node) = candidates.pop() else {
            let placement = core.placement();
            told.extend(core.root.voters(0).into_iter().flatten().chain(core.members.signposted.lock().clone()));
            let known = placement.roster.voters.last().into_iter().flatten().chain(&core.config.seeds);
            for node in std::mem::take(&mut told).iter().chain(known) {
                if !candidates.contains(node) {
                    candidates.push(node.clone());
                }
            }
            candidates.sort_by_key(|node| core.network.suspect(node));
            candidates.reverse();
            sleep(EAGER).await;
            continue;
        };
        match core.call(&node, &core.own_beat()).await {
            Ok(Reply::News(news, mean, median)) => {
                core.members.lag.median.store(median, Ordering::Relaxed);
                core.writing.balance.mean.store(mean, Ordering::Relaxed);
                news.into_iter().for_each(|news| core.absorb(news));
                *core.members.answered.lock() = Instant::now();
                candidates = vec![node];
                let forming = !core.is_listed() || core.members.starting.lock().is_some();
                sleep(if forming && core.placement().roster.members.len() < 20 { EAGER } else { BEAT }).await;
            }
            Ok(Reply::Try(voters)) => told.extend(voters),
            Err(_) => {}
        }
    }
}
