//! What a group learns from the remaining nodes when it goes on after a loss.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use tidewrack_mesh::Addr;

use super::{Change, Extent, Ledger, Swap, TeamId, VOID, account::Account, found::FoundObject, v4};

/// What the remaining nodes hold of a group's teams.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Holdings {
    /// By team and extent: the most batches that a node has, and the nodes that have any.
    pub extents: BTreeMap<(TeamId, u64), (u32, Vec<Addr>)>,
    /// Whether the group may have committed more than it now knows of.
    pub has_lost_its_end: bool,
    /// Only format 4 has any.
    pub strays: BTreeMap<(TeamId, u64), Vec<v4::Run>>,
    /// Names for the teams that were created in the lost end.
    pub names: BTreeMap<TeamId, String>,
    /// The bucket's copies of the batches that are not known to be committed.
    #[serde(with = "tidewrack_index::stored::since_5")]
    pub found: BTreeMap<TeamId, Vec<Arc<FoundObject>>>,
    /// Those batches, by team and extent. If the log's end has commits for them, those are taken back.
    #[serde(with = "tidewrack_index::stored::since_5")]
    pub copied: BTreeMap<(TeamId, u64), Vec<u32>>,
}

impl Holdings {
    /// A team's entries of `extents`.
    pub fn of(&self, team: TeamId) -> impl Iterator<Item = (u64, &(u32, Vec<Addr>))> {
        self.extents.range((team, 0)..=(team, u64::MAX)).map(|(&(_, extent), held)| (extent, held))
    }
}

impl Ledger {
    pub(super) fn take_in(&mut self, holdings: &Holdings) {
        for (&team, name) in &holdings.names {
            if !self.accounts.contains_key(&team) && !self.names.contains_key(name) {
                Arc::make_mut(&mut self.names).insert(name.clone(), (team, 0));
                self.accounts.insert(team, Arc::new(Account::new(team, name.clone())));
            }
        }
        for (&team, account) in &mut self.accounts {
            let account = Arc::make_mut(account);
            account.list_strays(holdings);
            holdings.of(team).for_each(|(extent, (_, holders))| account.add_holders(extent, holders));
            for (&(_, extent), batches) in holdings.copied.range((team, 0)..=(team, u64::MAX)) {
                account.take_back(extent, batches);
            }
            // Their unlisted batches are in the lost and found, so a second loss need not look at them again.
            if holdings.has_lost_its_end {
                Vec::from_iter(account.view.fresh.extents.keys().copied())
                    .into_iter()
                    .for_each(|id| _ = account.close(id));
            }
            if let Some(found) = holdings.found.get(&team).filter(|_| !account.view.settings.deleted) {
                account.swap(Swap { new_found: found.clone(), ..Swap::default() });
            }
        }
    }
}

impl Account {
    /// Gives up these batches' commits. The repair then brings back the copies that they had replaced.
    fn take_back(&mut self, id: u64, batches: &[u32]) {
        let Some(mut extent) = self.view.fresh.extents.get(&id).map(|extent| Extent::clone(extent)) else { return };
        let take = |&batch: &u32| {
            extent.saved.get_mut(batch as usize).filter(|it| ![0, VOID].contains(it)).map(std::mem::take)
        };
        let taken = BTreeSet::from_iter(batches.iter().filter_map(take));
        if taken.is_empty() {
            return;
        }
        // A gateway that still waits must write its request again, and not acknowledge it.
        for generation in &mut self.applied {
            Arc::make_mut(generation).retain(|_, applied| !taken.contains(&applied.saved));
        }
        // Only an extent's end can be given up, so they go there.
        let kept = extent.saved.len() as u32;
        extent.saved.extend(taken);
        self.change(Change::Extent(id, Arc::new(extent)));
        self.give_up(id, kept);
    }

    /// A node may have copied an extent to seal it, or have been started on another address's folder.
    fn add_holders(&mut self, id: u64, nodes: &[Addr]) {
        let Some(extent) = self.view.fresh.extents.get(&id) else { return };
        let mut replicas = extent.replicas.clone();
        replicas.extend(nodes.iter().filter(|node| !extent.replicas.contains(node)).cloned());
        if replicas != extent.replicas {
            self.change(Change::Extent(id, Arc::new(Extent { replicas, closed: true, ..Extent::clone(extent) })));
        }
    }
}
