//! Chooses the node that keeps the small directories which a job has made.
//!
//! A page calls every keeper, and waits for the last before it knows which new segments to search. If each directory stayed with its
//! maker, those would be all the team's writers, its former writers, and every node that has merged for it.

use std::{collections::BTreeSet, sync::Arc};

use tidewrack_mesh::Addr;

use super::Worker;
use crate::{
    ledger::{Outputs, View},
    members::mix,
};

/// Only so many of a team's writers keep directories. A search asks those anyway.
const KEEPERS: usize = 8;

impl Worker {
    /// Also names it in the outputs that have a place for that.
    pub(super) fn choose_keeper(&self, view: &View, job: u64, outputs: &mut Outputs) -> Addr {
        let (me, placement) = (&self.cx.me, self.members.placement());
        let writers = BTreeSet::from_iter(view.fresh.extents.open().map(|(_, extent)| extent.replicas.first()));
        let fit = placement.writers(view.team).filter(|node| self.members.fit(&placement, node));
        let first = Vec::from_iter(fit.take(writers.len().clamp(1, KEEPERS)));
        if tidewrack_format::current() < 7 || first.is_empty() || first.contains(&me) {
            return me.clone();
        }
        let keeper = first[mix(job, view.team.into()) as usize % first.len()];
        if let Outputs::Directory(Some(listing)) = outputs
            && listing.keeper.is_some()
        {
            Arc::make_mut(listing).keeper = Some(keeper.clone());
        }
        keeper.clone()
    }
}
