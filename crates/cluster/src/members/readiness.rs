//! Whether a node counts as a working member, and if not, why.

use super::Members;

impl Members {
    pub fn note_started(&self) {
        *self.starting.lock() = None;
    }

    pub fn note_starting(&self, step: String) {
        *self.starting.lock() = Some(step);
    }

    pub fn readiness(&self) -> Result<(), String> {
        if let Some(cause) = self.health.sickness() {
            return Err(cause);
        }
        if let Some(cause) = self.ledger.root.waiting_for().or_else(|| self.ledger.groups.waiting_for()) {
            return Err(format!("{cause}; if a majority is lost for good, see `tidewrack accept-loss`"));
        }
        if let Some(step) = self.starting.lock().clone() {
            return Err(step);
        }
        let placement = self.placement();
        for (group, voters) in (0..).zip(placement.roster.voters.iter()) {
            let caught_up = if group == self.ledger.group_count {
                self.ledger.root.caught_up(0)
            } else {
                self.ledger.groups.caught_up(group)
            };
            let serving = placement.roster.members.get(&self.cx.me).is_some_and(|member| member.takes_work());
            if serving && voters.len() < placement.replicas && !voters.contains(&self.cx.me) {
                return Err(format!("waiting for group {group} to get its voters"));
            }
            if voters.contains(&self.cx.me) && !caught_up {
                return Err(format!("catching up with group {group}"));
            }
        }
        Ok(())
    }
}
