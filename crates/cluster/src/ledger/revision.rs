//! Keeps an operator's command from taking effect once what it was decided on has changed. A copy of a command can arrive
//! any time later, when its nonce is long forgotten.

use serde::{Deserialize, Serialize};
use tidewrack_mesh::raft::Machine;

use super::{Command, Done, Ledger, Refusal, TeamId, View, epoch::Epoch};

/// What a command is about.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub enum Subject {
    /// The group's names. Only a deletion makes one free again.
    Names,
    /// A team's keys. Only a revocation undoes an addition.
    Keys(TeamId),
    Retention(TeamId),
    /// One of a team's extents, which changes with each batch that is committed.
    Extent(TeamId, u64),
    /// The repair that a team is waiting for. A commit or a loss comes between any two.
    Repair(TeamId),
    /// These two are in the [common](super::common) group.
    Limits(TeamId),
    Log,
}

/// Counts the changes to a subject. The count may go back when a loss is accepted, so it comes with its epoch.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Revision(Epoch, u64);

impl Revision {
    pub fn epoch(self) -> Epoch {
        self.0
    }

    pub fn changes(self) -> u64 {
        self.1
    }

    /// That of [`Subject::Repair`] in a view.
    pub fn of_repair(view: &View) -> Self {
        Self(view.epoch(), view.sequence)
    }
}

impl Ledger {
    pub(super) fn revision(&self, subject: Subject) -> Result<Revision, Refusal> {
        let changes = match subject {
            Subject::Names => (self.accounts.len() - self.names.len()) as u64,
            Subject::Keys(team) => self.living(team)?.revoked.len() as u64,
            Subject::Retention(team) => self.living(team)?.retentions,
            Subject::Extent(team, id) => {
                let batches =
                    self.living(team)?.view.fresh.extents.get(&id).into_iter().flat_map(|extent| &extent.saved);
                batches.filter(|&&saved| saved != 0).count() as u64
            }
            Subject::Limits(team) => self.common.controls.limits.get(&team).map_or(0, |(revision, _)| *revision),
            Subject::Log => self.common.controls.log.last().map_or(0, |change| change.revision),
            Subject::Repair(team) => return Ok(Revision::of_repair(&self.living(team)?.view)),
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

    #[test]
    fn the_commands_of_one_loss_do_nothing_to_the_next() -> Result<(), Refusal> {
        let mut ledger = Ledger::new(0, 1);
        ledger.apply(Command::CreateTeam { name: "acme".into(), nonce: 1 })?;
        let open = TeamCommand::Open { replicas: vec!["a".into()], roster: 1, nonce: 0 };
        let Done::Id(extent) = ledger.apply(Command::Team(1, open))? else { panic!("it has no number") };
        let commands = [
            (Subject::Extent(1, extent), TeamCommand::GiveUp { extent, batches: 0 }),
            (Subject::Repair(1), TeamCommand::Repaired { marks: Vec::new(), last: true }),
        ];
        for (subject, command) in commands {
            let late =
                Command::At { subject, seen: ledger.revision(subject)?, command: Box::new(Command::Team(1, command)) };
            let mut next = Ledger::new(0, 1);
            next.apply(Command::Leap { epoch: 1, checkpoint: Some(ledger.checkpoint()) })?;
            assert_eq!(next.apply(late), Err(Refusal::Stale));
        }
        Ok(())
    }

    #[test]
    fn a_late_leap_removes_no_node_that_has_come_back() {
        use crate::ledger::root::{Profile, RootCommand, Roster};

        let mut roster = Roster::founding(&["a".into()], 1);
        let seen_at = roster.version;
        let nodes = vec![("a".into(), Some(Profile::default()))];
        assert!(roster.apply(RootCommand::Liveness { seen_at, nodes, ends_drains: true }));
        let leap = |seen_at| RootCommand::Leap {
            epoch: 1,
            lost: vec!["a".into()],
            voters: Vec::new(),
            seen_at,
            recalled: Vec::new(),
            branch: 0,
        };
        assert!(!roster.apply(leap(Some(seen_at))));
        assert!(roster.apply(leap(Some(roster.version))));
    }
}
