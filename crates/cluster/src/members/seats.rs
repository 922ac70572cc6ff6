//! Every leader's duty of giving its group the voters that the roster lists, and of handing it over before it leaves.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tidewrack_mesh::{
    Addr,
    raft::{Groups, Machine},
};
use tokio::time::sleep;

use super::{Members, heartbeat::HEARTBEAT};
use crate::base::{
    fault::Outcome,
    peer::{Call, Service},
};

/// Asks a node for the voters that it knows a group to have. The root group is numbered last.
#[derive(Serialize, Deserialize)]
pub struct Seats(u32);

impl Call for Seats {
    const SERVICE: Service = Service::Seats;
    type Server = Members;
    type Reply = Option<Vec<Addr>>;

    async fn serve(self, members: Arc<Members>, _: Bytes) -> Outcome<(Self::Reply, Vec<u8>)> {
        Ok((
            if self.0 == members.ledger.group_count {
                members.ledger.root.voters(0)
            } else {
                members.ledger.groups.voters(self.0)
            },
            Vec::new(),
        ))
    }
}

impl Members {
    /// Whether every group has reached these voters.
    pub async fn groups_have(&self, wanted: &[Vec<Addr>]) -> bool {
        let reached = async |(group, wanted): (u32, &Vec<Addr>)| {
            let Some(voter) = self.healthy_first(&self.placement(), wanted.clone()).into_iter().next() else {
                return false;
            };
            matches!(self.cx.call(&voter, &Seats(group)).await, Ok(Some(voters)) if same(&voters, wanted))
        };
        join_all((0..).zip(wanted).map(reached)).await.into_iter().all(|reached| reached)
    }

    /// Moves each group that this node leads toward the voters that the roster gives it.
    pub async fn follow_roster(&self) {
        loop {
            sleep(HEARTBEAT / 2).await;
            let roster = self.placement().roster.clone();
            let Some((root, groups)) = roster.voters.split_last().filter(|_| roster.version > 0) else { continue };
            let groups = (0..)
                .zip(groups)
                .map(|(group, voters)| self.follow(&self.ledger.groups, group, group as usize, voters));
            futures::join!(join_all(groups), self.follow(&self.ledger.root, 0, self.ledger.group_count as usize, root));
        }
    }

    async fn follow<M: Machine>(&self, groups: &Groups<M>, group: u32, listed_at: usize, wanted: &[Addr]) {
        // An earlier leader may have left a change halfway, where the old voters and the new must both agree.
        if groups.settled_voters(group).is_some_and(|voters| same(&voters, wanted)) || !groups.leads(group) {
            return;
        }
        // This node's roster may be old, and must not undo a move.
        if self.ledger.root.query(0, ()).await.is_ok_and(|roster| same(&roster.voters[listed_at], wanted))
            && let Err(cause) = groups.reconfigure(group, wanted).await
        {
            tracing::warn!(group = listed_at, %cause, "could not change a group's voters yet");
        }
    }

    pub async fn hand_over_all(&self) {
        let groups = (0..self.ledger.group_count).map(|group| self.hand_over(&self.ledger.groups, group));
        futures::join!(join_all(groups), self.hand_over(&self.ledger.root, 0));
    }

    async fn hand_over<M: Machine>(&self, groups: &Groups<M>, group: u32) {
        let (placement, mut others) = (self.placement(), groups.voters(group).unwrap_or_default());
        others.retain(|voter| {
            *voter != self.cx.me && self.healthy(&placement, voter) && !self.is_sick(&placement, voter)
        });
        if others.iter().any(|voter| self.fit(&placement, voter)) {
            others.retain(|voter| self.fit(&placement, voter));
        }
        if groups.leads(group) && !others.is_empty() {
            groups.hand_over(group, &others[group as usize % others.len()]).await;
        }
    }
}

/// Whether two lists have the same voters.
pub fn same(a: &[Addr], b: &[Addr]) -> bool {
    BTreeSet::from_iter(a) == BTreeSet::from_iter(b)
}
