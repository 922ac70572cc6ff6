//! Keeps an operator's command from taking effect once what it was decided on has changed. A copy of a command can arrive
//! any time later, when its nonce is long forgotten.

use serde::{Deserialize, Serialize};
use tidewrack_mesh::raft::Machine;

use super::{Command, Done, Ledger, Refusal, TeamId, epoch::Epoch};

/// What a command is about.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub enum Subject {
    /// The group's names. Only a deletion makes one free again.
    Names,
    /// A team's keys. Only a revocation undoes an addition.
    Keys(TeamId),
    Retention(TeamId),
}

/// Counts the changes to a subject. The count may go back when a loss is accepted, so it comes with its epoch.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Revision(Epoch, u64);

impl Ledger {
    pub(super) fn revision(&self, subject: Subject) -> Result<Revision, Refusal> {
        let changes = match subject {
            Subject::Names => (self.accounts.len() - self.names.len()) as u64,
            Subject::Keys(team) => self.living(team)?.revoked.len() as u64,
            Subject::Retention(team) => self.living(team)?.retentions,
        };
        Ok(Revision(self.epoch, changes))
    }

    pub(super) fn apply_at(&mut self, subject: Subject, seen: Revision, command: Command) -> Result<Done, Refusal> {
        if self.revision(subject)? != seen {
            return Err(Refusal::Stale);
        }
        // Also if it sets what was set, since that overrules an earlier command which is still on its way.
        if let Subject::Retention(team) = subject {
            self.edit(team, |account| account.retentions += 1);
        }
        self.apply(command)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Scope, ledger::TeamCommand};

    /// A checkpoint has no list of the keys that were revoked.
    #[test]
    fn a_revoked_key_is_not_added_again_after_a_loss() -> Result<(), Refusal> {
        let mut ledger = Ledger::new(0, 1);
        ledger.apply(Command::CreateTeam { name: "acme".into(), nonce: 1 })?;
        let keys = |add, revoke| Command::Team(1, TeamCommand::Keys { add, revoke, first: false });
        let (subject, command) = (Subject::Keys(1), Box::new(keys(Some(([7; 32], Scope::Full)), None)));
        let add = Command::At { subject, seen: ledger.revision(subject)?, command };
        ledger.apply(add.clone())?;
        ledger.apply(keys(None, Some([7; 32])))?;
        assert_eq!(Ledger::restored(0, 1, 1, Some(ledger.checkpoint())).apply(add), Err(Refusal::Stale));
        Ok(())
    }
}
