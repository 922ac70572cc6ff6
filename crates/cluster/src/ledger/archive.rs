//! Moves the ids of deleted traces from the ledger's memory to the bucket, once they crowd it.
//!
//! There they are in *leaves*, each with one range of ids. A job adds a batch to them, and its swap takes a sequence number.
//! The ledger forgets the batch once its floor has reached that. It then commits only parts whose writers have looked in those
//! leaves or later ones. So at every commit the ledger or the part knows of each deleted trace.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewrack_index::Object;
use tidewrack_spans::TraceId;

use super::{Change, Inputs, Ledger, TeamId, View, account::Account};

/// One job takes so many ids at most, and rewrites so many leaves.
const BATCH: (usize, usize) = (64 << 10, 32);

/// Has the archived ids from its first up to the next leaf's.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Leaf {
    pub first: TraceId,
    pub ids: u32,
    pub object: Object,
    /// Its object is missing or corrupt, so the ids of its range stay in the ledger.
    pub damaged: bool,
}

/// Ids that are in leaves too, and the floor at which the ledger may forget them.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Leaving {
    floor: u64,
    ids: Arc<[TraceId]>,
}

/// Sorted ids, in runs that each belong in one leaf. They have none only if there is none.
pub fn by_leaf<'a>(leaves: &[Leaf], ids: &'a [TraceId]) -> Vec<(Option<Leaf>, &'a [TraceId])> {
    let runs = ids.chunk_by(|a, b| leaf_of(leaves, a) == leaf_of(leaves, b));
    Vec::from_iter(runs.map(|run| (leaf_of(leaves, &run[0]), run)))
}

/// The one that has the id, if any does.
pub fn leaf_of(leaves: &[Leaf], id: &TraceId) -> Option<Leaf> {
    leaves.get(leaves.partition_point(|leaf| leaf.first <= *id).saturating_sub(1)).copied()
}

impl View {
    pub(super) fn swap_leaves(&mut self, leaving: &[u128], new: &[Leaf]) {
        if !new.is_empty() || self.leaves.iter().any(|leaf| leaving.contains(&leaf.object.id)) {
            let leaves = Arc::make_mut(&mut self.leaves);
            leaves.retain(|leaf| !leaving.contains(&leaf.object.id) && new.iter().all(|it| it.object != leaf.object));
            leaves.extend(new);
            leaves.sort_by_key(|leaf| leaf.first);
        }
    }
}

impl Account {
    /// For each leaf that is whole, from one on and round to it again, the ids that can go there. A deletion that is pending
    /// stays, or a second one of its trace would change its number.
    fn archivable(&self, from: TraceId) -> impl Iterator<Item = impl Iterator<Item = TraceId>> {
        let leaves = &self.view.leaves;
        let start = leaves.partition_point(|leaf| leaf.first < from);
        let whole =
            (start..leaves.len().max(1)).chain(0..start).filter(|&at| leaves.get(at).is_none_or(|it| !it.damaged));
        whole.map(move |at| {
            let first = if at == 0 { TraceId::default() } else { leaves[at].first };
            let ids = self.deleted.starting_at(&first).map(|(id, ())| *id);
            let ids = ids.take_while(move |id| leaves.get(at + 1).is_none_or(|next| *id < next.first));
            ids.filter(|id| !self.view.purging.contains_key(id))
        })
    }

    /// A job's batch, sorted.
    pub fn to_archive(&self, from: TraceId) -> Vec<TraceId> {
        let runs = self.archivable(from).filter_map(|mut ids| Some(std::iter::once(ids.next()?).chain(ids)));
        let mut ids = Vec::from_iter(runs.take(BATCH.1).flatten().take(BATCH.0));
        ids.sort_unstable();
        ids
    }

    /// Follows the swap that has put these ids into leaves.
    pub(super) fn archived(&mut self, ids: Arc<[TraceId]>) {
        self.note_inherited();
        self.change(Change::Commit(Vec::new(), Vec::new()));
        self.leaving = Some(Leaving { floor: self.view.sequence, ids });
    }

    pub(super) fn forget_archived(&mut self) {
        if let Some(Leaving { ids, .. }) = self.leaving.take_if(|leaving| leaving.floor <= self.floor) {
            ids.iter().for_each(|id| self.deleted.remove(id));
        }
    }
}

impl Ledger {
    /// The teams that should archive a batch now. If `is_eager`, that is all who can.
    pub fn due_to_archive(&self, is_eager: bool) -> Vec<TeamId> {
        let can = |account: &Account| {
            account.deleted.len() > account.view.purging.len()
                && account.leaving.is_none()
                && account.view.settings.lost.is_empty()
                && account.view.jobs.values().all(|job| job.inputs != Inputs::DeletedIds)
                && account.archivable(TraceId::default()).flatten().next().is_some()
        };
        let crowding = self.crowding_with_ids();
        let due = self.accounts.iter().filter(|(_, account)| (is_eager || crowding(account)) && can(account));
        due.map(|(&team, _)| team).collect()
    }
}
