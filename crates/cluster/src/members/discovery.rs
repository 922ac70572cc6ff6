//! Keeps the bucket's record of each group's voters true, and finds the root group by it. A node knows only its seeds when
//! it starts, and they may all have been replaced since. A seed need not be a node's name: it stands for the node that it leads to.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::future::join_all;
use tidewrack_mesh::{
    Addr,
    raft::{Groups, Machine},
};

use super::{Members, Placement};
use crate::ledger::root::Roster;

const ROUND: Duration = Duration::from_secs(1);
/// A node looks in the bucket when the root leader has not answered for this long.
const LOST_AFTER: Duration = Duration::from_secs(3);

impl Members {
    /// Has the search for the root leader try these nodes too.
    pub fn look_among(&self, voters: Vec<Addr>) {
        *self.discovered.lock() = voters;
    }

    /// The nodes that the seeds last led to.
    pub fn seeds(&self) -> Vec<Addr> {
        let mut seen = BTreeSet::new();
        let nodes = self.cx.config.seeds.iter().map(|seed| self.cx.network.found_at(seed));
        nodes.filter(|node| seen.insert(node.clone())).collect()
    }

    /// Takes those for the members, while this node has no roster.
    pub(super) fn assume_seeds(&self) {
        let (seeds, mut placement) = (self.seeds(), self.placement.lock());
        if placement.roster.version == 0 && placement.roster.voters.last() != Some(&seeds) {
            let assumed = Roster { version: 0, ..Roster::founding(&seeds, self.charter.groups) };
            *placement = Arc::new(Placement::new(assumed, self.charter.replicas));
            drop(placement);
            self.point_at_voters();
        }
    }
}

pub async fn tend(members: Arc<Members>) {
    let ledger = &members.ledger;
    let note = async {
        // Until then the groups may be founded again, and a record of these would make those look old.
        members.formed.subscribe().wait_for(|&formed| formed).await.ok();
        let groups = (0..ledger.group_count).map(|group| keep_noted(&members, &ledger.groups, group));
        futures::join!(keep_noted(&members, &ledger.root, 0), join_all(groups));
    };
    let look = async {
        loop {
            members.cx.tasks.tick(ROUND).await;
            if members.answered.lock().elapsed() > LOST_AFTER
                && let Ok(Some(noted)) = ledger.root_voters.last_noted(0).await
            {
                members.look_among(noted.voters);
            }
        }
    };
    futures::join!(note, look);
}

async fn keep_noted<M: Machine>(members: &Members, groups: &Groups<M>, group: u32) {
    let mut noted = None;
    loop {
        members.cx.tasks.pause_until_awake(ROUND).await;
        if !groups.leads(group) {
            noted = None;
        } else if noted.is_none() || noted != groups.settled_voters(group) {
            noted = groups.note_voters(group).await.ok();
        }
    }
}
