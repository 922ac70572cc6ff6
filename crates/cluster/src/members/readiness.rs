//! Whether a node counts as a working member, and if not, why.

use std::{collections::BTreeSet, time::Duration};

use futures::future::join_all;
use tokio::time::timeout;

use super::{Members, health::Echo};

/// How long a voter has to answer. Probes of `/readyz` often give up after a second.
const PATIENCE: Duration = Duration::from_millis(400);

impl Members {
    pub fn note_started(&self) {
        *self.starting.lock() = None;
    }

    pub fn note_starting(&self, step: String) {
        *self.starting.lock() = Some(step);
    }

    fn ledger_waits_for(&self) -> Option<String> {
        self.ledger.root.waiting_for().or_else(|| self.ledger.groups.waiting_for())
    }

    /// What an operator can do while a ledger group lacks its majority. The roster can't say who is down then, so this asks.
    pub async fn advice(&self) -> Option<String> {
        self.ledger_waits_for()?;
        let placement = self.placement();
        let mut voters = BTreeSet::from_iter(placement.roster.voters.iter().flatten());
        if voters.is_empty() {
            voters.extend(&self.cx.config.seeds);
        }
        voters.remove(&self.cx.me);
        let answers = join_all(voters.iter().map(|voter| timeout(PATIENCE, self.cx.call(voter, &Echo)))).await;
        let silent = voters.into_iter().zip(answers).filter(|(_, answer)| !matches!(answer, Ok(Ok(()))));
        Some(match Vec::from_iter(silent.map(|(voter, _)| voter.as_str())).join(", ") {
            none if none.is_empty() => "if a majority has lost its data for good, see `tidewrack accept-loss`".into(),
            silent => format!("start or reconnect {silent}. If that can't be done, docs/failures.md says how to go on"),
        })
    }

    pub fn readiness(&self) -> Result<(), String> {
        if let Some(cause) = self.health.sickness() {
            return Err(cause);
        }
        if let Some(cause) = self.ledger_waits_for() {
            return Err(cause);
        }
        if let Some(step) = self.starting.lock().clone() {
            return Err(step);
        }
        let placement = self.placement();
        self.check_growth().map_err(|fault| fault.to_string())?;
        for (group, voters) in (0..).zip(placement.roster.voters.iter()) {
            let (caught_up, actual) = if group == self.ledger.group_count {
                (self.ledger.root.caught_up(0), self.ledger.root.voters(0))
            } else {
                (self.ledger.groups.caught_up(group), self.ledger.groups.voters(group))
            };
            // A newcomer has the group's state before it has a vote.
            let votes = caught_up && actual.is_some_and(|actual| actual.contains(&self.cx.me));
            let serving = placement.roster.members.get(&self.cx.me).is_some_and(|member| member.takes_work());
            if serving && voters.len() < placement.replicas && !voters.contains(&self.cx.me) {
                return Err(format!("waiting for group {group} to get its voters"));
            }
            if voters.contains(&self.cx.me) && !votes {
                return Err(format!("catching up with group {group}"));
            }
        }
        Ok(())
    }
}
