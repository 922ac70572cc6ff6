//! What a job that commits may leave in the bucket beside its outputs, for the collector to remove.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::Ledger;

/// S3 refuses a request whose signature is over 15 minutes old.
const RETURNS_WITHIN_MS: u64 = 16 * 60_000;

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Leftovers {
    /// An earlier try of the job stored objects, or parts of one.
    pub has_orphans: bool,
    /// Objects that were sent more than once. A try that lands after one has been deleted brings it back.
    pub may_return: Vec<u128>,
}

impl Ledger {
    /// It only has the collector look again for what is garbage anyway, so a late or second copy does no harm.
    pub(super) fn note_leftovers(&mut self, Leftovers { has_orphans, may_return }: Leftovers) {
        self.abandoned += u64::from(has_orphans);
        if !may_return.is_empty() {
            Arc::make_mut(&mut self.may_return).extend(may_return.into_iter().map(|id| (self.clock, id)));
        }
    }

    pub(super) fn forget_leftovers(&mut self) {
        while self.may_return.front().is_some_and(|&(at, _)| at + RETURNS_WITHIN_MS < self.clock) {
            Arc::make_mut(&mut self.may_return).pop_front();
        }
    }
}
