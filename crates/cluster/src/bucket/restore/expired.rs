//! Missing or corrupt segments in which all has expired. They are no loss unless the date is wrong, so they stay listed.

use std::collections::{BTreeMap, BTreeSet};

use tidewrack_engine::{Store, StoreError};

use super::{NAMED, newest_checkpoints, views};
use crate::{
    bucket::Charter,
    ledger::{Checkpoint, Sealed},
};

pub struct Expired(pub BTreeSet<u128>);

impl Expired {
    /// Those of the `damaged` objects that a date hides which is not after `now`, in Unix seconds.
    pub fn among(checkpoints: &[Option<Checkpoint>], damaged: &BTreeSet<u128>, now: u64) -> Self {
        let now = now.saturating_mul(1_000_000_000);
        let believed = views(checkpoints).filter(|view| view.settings.probation.error_at(now).is_none());
        Self(believed.flat_map(|view| damaged.iter().copied().filter(|&id| view.hides(id))).collect())
    }

    /// Leaves out those whose spans a backup may have in segments that these checkpoints would replace. That is their last copy.
    pub async fn without_those_in(
        mut self,
        (store, backup): (&Store, &Charter),
        checkpoints: &[Option<Checkpoint>],
    ) -> Result<Self, StoreError> {
        let earlier = if self.0.is_empty() { Vec::new() } else { newest_checkpoints(store, backup).await? };
        let earlier = BTreeMap::from_iter(views(&earlier).map(|view| (view.team, view)));
        for view in views(checkpoints) {
            let Some(before) = earlier.get(&view.team) else { continue };
            let replaced =
                || before.layout.segments.values().filter(|old| !view.layout.segments.contains_key(&old.id()));
            let is_kept = |lost: &Sealed| {
                let (first, last) = lost.bounds().saved;
                replaced().any(|old| old.segment.first_saved <= last && first <= old.segment.last_saved)
            };
            self.0.retain(|id| view.layout.segments.get(id).is_none_or(|lost| !is_kept(lost)));
        }
        Ok(self)
    }

    /// A line for a report, if there are any.
    pub fn line(&self) -> String {
        if self.0.is_empty() {
            return String::new();
        }
        let named = Vec::from_iter(self.0.iter().take(NAMED).map(|id| format!("{id:032x}")));
        format!(
            "\nOf the spans counted, those in {} missing or corrupt segments have expired. If the date is wrong, put those back: {}.",
            self.0.len(),
            named.join(", ")
        )
    }
}
