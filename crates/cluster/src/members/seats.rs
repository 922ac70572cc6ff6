//! Every leader's duty of giving its group the voters that the roster lists, and of handing it over before it leaves.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tidewrack_mesh::{
    Addr,
    raft::{Groups, Machine},
};
use tokio::time::timeout;

use super::{Members, Placement, heartbeat::HEARTBEAT, protection::Level};
use crate::base::{
    fault::Outcome,
    peer::{Call, Service},
};

/// How long a voter has to say who the others are.
const PATIENCE: Duration = Duration::from_secs(1);

/// Asks a node where it stands in the cluster.
#[derive(Serialize, Deserialize)]
pub struct Seats;

#[derive(Serialize, Deserialize)]
pub struct Standpoint {
    /// Which run of the node this is.
    pub boot: u64,
    /// The voters that it knows its groups to have, unless they are changing. The root group is numbered last.
    groups: BTreeMap<u32, Seated>,
    /// The protection that it waits for before it is ready.
    pub awaited: Option<Level>,
    pub shares_bucket: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Seated {
    pub voters: Vec<Addr>,
    /// Whether the leader says so, and no change is begun or left over.
    pub at_rest: bool,
}

impl Call for Seats {
    const SERVICE: Service = Service::Seats;
    type Server = Members;
    type Reply = Standpoint;

    async fn serve(self, members: Arc<Members>, _: Bytes) -> Outcome<(Self::Reply, Vec<u8>)> {
        let (ledger, moving) = (&members.ledger, members.moving.lock().clone());
        let seated = |group| {
            let (voters, at_rest) = if group == ledger.group_count {
                (ledger.root.settled_voters(0), ledger.root.leads(0) && !ledger.root.has_newcomers(0))
            } else {
                (ledger.groups.settled_voters(group), ledger.groups.leads(group) && !ledger.groups.has_newcomers(group))
            };
            let voters = voters.filter(|voters| voters.contains(&members.cx.me))?;
            Some((group, Seated { voters, at_rest: at_rest && !moving.contains(&group) }))
        };
        let groups = (0..=ledger.group_count).filter_map(seated).collect();
        let shares_bucket = members.bucket.is_shared();
        Ok((Standpoint { boot: members.boot, groups, awaited: members.awaited(), shares_bucket }, Vec::new()))
    }
}

/// Has a deputy ask all voters, so that a newcomer to a large cluster need not connect to each.
#[derive(Serialize, Deserialize)]
pub struct AllSeats;

impl Call for AllSeats {
    const SERVICE: Service = Service::AllSeats;
    type Server = Members;
    type Reply = BTreeMap<u32, Seated>;

    async fn serve(self, members: Arc<Members>, _: Bytes) -> Outcome<(Self::Reply, Vec<u8>)> {
        Ok((members.ask_voters(&members.placement()).await, Vec::new()))
    }
}

impl Members {
    pub(super) async fn ask_seats(&self, node: &Addr) -> Option<Standpoint> {
        timeout(PATIENCE, self.cx.call(node, &Seats)).await.ok()?.ok()
    }

    /// Each group's voters, if most of them say so. Any later change would have needed one of those.
    pub(super) async fn seated(&self, placement: &Placement) -> BTreeMap<u32, Seated> {
        if let Some(deputy) = self.deputy()
            && let Ok(seated) = self.cx.call(&deputy, &AllSeats).await
        {
            return seated;
        }
        self.ask_voters(placement).await
    }

    async fn ask_voters(&self, placement: &Placement) -> BTreeMap<u32, Seated> {
        let mut listed = BTreeSet::from_iter(placement.roster.voters.iter().flatten());
        listed.retain(|voter| !self.cx.network.suspect(voter));
        let replies = join_all(listed.into_iter().map(|voter| self.ask_seats(voter))).await;
        let replies = Vec::from_iter(replies.into_iter().flatten().map(|reply| reply.groups));
        let agreed = |group| {
            let said = replies.iter().filter_map(|reply| reply.get(&group));
            let agreeing = |one: &Seated| said.clone().filter(|other| other.voters == one.voters).count();
            let agreed = said.clone().filter(|one| 2 * agreeing(one) > one.voters.len());
            Some((group, agreed.max_by_key(|one| one.at_rest)?.clone()))
        };
        (0..=self.ledger.group_count).filter_map(agreed).collect()
    }

    /// Gives each group that this node leads the roster's rule, and moves it toward the roster's voters.
    pub async fn follow_roster(&self) {
        let follow_group = async |group: u32| {
            loop {
                self.cx.tasks.pause_until_awake(HEARTBEAT / 2).await;
                if self.placement().roster.version == 0 {
                    continue;
                }
                if group == self.ledger.group_count {
                    self.follow(&self.ledger.root, 0, group).await;
                } else if let Some(rule) = self.ledger.groups.leading(group).map(|ledger| ledger.rule_version()) {
                    self.compare_rules(group, rule).await.ok();
                    self.follow(&self.ledger.groups, group, group).await;
                }
            }
        };
        join_all((0..=self.ledger.group_count).map(follow_group)).await;
    }

    async fn follow<M: Machine>(&self, groups: &Groups<M>, group: u32, listed_at: u32) {
        // An earlier leader may have left a change halfway, where the old voters and the new must both agree.
        let has = |wanted: &[Addr]| {
            groups.settled_voters(group).is_some_and(|voters| same(&voters, wanted)) && !groups.has_newcomers(group)
        };
        let wanted = || self.placement().roster.voters[listed_at as usize].clone();
        if !groups.leads(group) || has(&wanted()) {
            return;
        }
        // From before the roster is read, so that a drain waits for a move that was decided ahead of it.
        self.moving.lock().insert(listed_at);
        // This node's roster may be old, and must not undo a move.
        if self.refresh_roster().await.is_ok()
            && !has(&wanted())
            && let voters = wanted()
            && let Err(cause) = groups.reconfigure(group, &voters, || voters == wanted()).await
        {
            tracing::warn!(group = listed_at, %cause, "could not change a group's voters yet");
        }
        self.moving.lock().remove(&listed_at);
    }

    pub async fn hand_over_all(&self) {
        self.hand_over_to((0, true)).await;
    }

    /// Hands each group that this node leads to the heaviest of its other voters. `heirs` has the least weight that will do, and
    /// whether a laggard of that weight will.
    pub(super) async fn hand_over_to(&self, heirs: (u8, bool)) {
        let groups = (0..self.ledger.group_count).map(|group| self.hand_over(&self.ledger.groups, group, heirs));
        futures::join!(join_all(groups), self.hand_over(&self.ledger.root, 0, heirs));
    }

    async fn hand_over<M: Machine>(&self, groups: &Groups<M>, group: u32, (least, must): (u8, bool)) {
        let (placement, mut others) = (self.placement(), groups.voters(group).unwrap_or_default());
        let fitness = |voter: &Addr| (placement.weight(voter), !self.is_laggard(voter));
        others.retain(|voter| {
            *voter != self.cx.me && self.healthy(&placement, voter) && !self.is_sick(&placement, voter)
        });
        let wanted = others.iter().map(fitness).fold((least, !must), Ord::max);
        others.retain(|voter| fitness(voter) == wanted);
        if groups.leads(group) && !others.is_empty() {
            groups.hand_over(group, &others[group as usize % others.len()]).await;
        }
    }
}

/// Whether two lists have the same voters.
pub fn same(a: &[Addr], b: &[Addr]) -> bool {
    BTreeSet::from_iter(a) == BTreeSet::from_iter(b)
}
