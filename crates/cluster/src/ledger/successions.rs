//! Remembers what has replaced the objects that left lately, so that any leader knows which of them a missing one depends on.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};

use super::{Ledger, RETIRED_MS, object_maker, unsecured::Swapped};

/// So many are kept however old they are, since nothing is collected in an outage of the bucket.
const FEWEST: usize = 256;

/// The objects that one command took out of a team's view, and those in their place that can't be made again.
#[derive(Debug, Serialize, Deserialize)]
pub struct Succession {
    at: u64,
    left: Vec<u128>,
    came: Vec<u128>,
}

/// For objects that have left, the listed ones that may have their content.
pub type Heirs = BTreeMap<u128, Arc<BTreeSet<u128>>>;

impl Ledger {
    /// It notes none before format 6, and every one from the first on.
    pub(super) fn note_succession(&mut self, left: Vec<u128>, swaps: &[Swapped]) {
        if swaps.is_empty() || !self.calendar.is_kept() {
            return;
        }
        let mut came = Vec::new();
        for (swap, _) in swaps {
            // One that is damaged was listed before, and only gets its mark.
            came.extend(swap.new_segments.iter().filter(|it| !it.damaged).map(|it| it.id()));
            came.extend(swap.new_leaves.iter().filter(|it| !it.damaged).map(|it| it.object.id));
            came.extend(swap.new_found.iter().filter(|it| !it.damaged).map(|it| it.object.id));
        }
        let all = Arc::make_mut(&mut self.successions);
        all.push_back(Arc::new(Succession { at: self.clock, left, came }));
        while all.len() > FEWEST && all[0].at + RETIRED_MS < self.clock {
            all.pop_front();
        }
    }

    pub fn heirs(&self) -> Heirs {
        let is_listed = |id: &u128| self.living(object_maker(*id).0).is_ok_and(|it| it.view.object(*id).is_some());
        let mut heirs = Heirs::new();
        for Succession { left, came, .. } in self.successions.iter().rev().map(Arc::as_ref) {
            let later = came.iter().filter_map(|id| heirs.get(id)).flat_map(|later| later.iter().copied());
            let own = came.iter().copied().filter(|id| !heirs.contains_key(id) && is_listed(id));
            let all = Arc::new(BTreeSet::from_iter(own.chain(later)));
            heirs.extend(left.iter().map(|&id| (id, all.clone())));
        }
        heirs
    }
}
