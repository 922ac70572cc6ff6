//! Which parts of long merges to write.

use std::collections::BTreeSet;

use crate::ledger::{Inputs, View};

/// How many nodes may work on one long merge.
const PARTS_AT_ONCE: usize = 8;

/// The next jobs of the long merges: one for each that stands still, and further ones for nodes that have nothing else to do.
pub(super) fn long_merge_jobs(view: &View, busy: &BTreeSet<u128>) -> [Vec<Inputs>; 2] {
    let (mut urgent, mut further) = (Vec::new(), Vec::new());
    for (&merge, plan) in view.merges.iter() {
        let mut jobs = Vec::from_iter(plan.unwritten().map(|part| Inputs::Part { merge, part }));
        jobs.extend(jobs.is_empty().then_some(Inputs::Join(merge)));
        let running = jobs.extract_if(.., |job| job.ids().iter().any(|id| busy.contains(id))).count();
        let mut jobs = jobs.into_iter().take(PARTS_AT_ONCE.saturating_sub(running));
        urgent.extend(jobs.by_ref().take(usize::from(running == 0)));
        further.extend(jobs);
    }
    [urgent, further]
}
