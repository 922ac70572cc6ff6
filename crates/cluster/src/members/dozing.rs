//! Decides when this node dozes, which slows its [background loops](crate::base::Context::tasks).

use std::sync::Arc;

use super::{HEARTBEAT, Members};
use crate::ledger::assignment::FULL_WEIGHT;

/// A node that ran fewer slices of searches and writes in a second has next to no work.
const FEW_SLICES: usize = 100;

pub async fn tend(members: Arc<Members>) {
    loop {
        members.cx.tasks.tick(HEARTBEAT).await;
        members.cx.tasks.doze(members.may_doze());
    }
}

impl Members {
    pub(super) fn may_doze(&self) -> bool {
        let (placement, ledger, me) = (self.placement(), &self.ledger, &self.cx.me);
        let hosts = |group| ledger.groups.voters(group).is_some();
        // Trouble that all nodes share must not wake them all, since that would add to it.
        self.cx.engine.recent_slices() < FEW_SLICES
            // A dozing node has too few samples of its delay to be judged by.
            && !self.is_late_alone()
            && placement.weight(me) == FULL_WEIGHT
            && !placement.roster.voters.iter().flatten().any(|voter| voter == me)
            // A leader that the roster has dropped must still carry out its own removal.
            && !(0..ledger.group_count).any(hosts)
            && ledger.root.voters(0).is_none()
            && (self.readiness().is_ok() || (self.is_cut_off() && self.starting.lock().is_none()))
    }
}
