//! Whether a log contains a checkpoint, judged by the states that it leads through.
//!
//! Committed states lie on one history, so their counters say which is later. A log's uncommitted end may be another
//! history, whose counters say nothing: it contains the checkpoint only if it passes through that very state.

use super::{Checkpoint, Ledger, epoch};

impl Ledger {
    /// Whether this state is known to have all the changes that a checkpoint of this number covers.
    pub fn has_counted_to(&self, number: u64, committed: bool) -> bool {
        // A later epoch began with a look at the bucket's checkpoint.
        (committed && self.durable >= number) || epoch::of(self.durable) > epoch::of(number)
    }

    /// Whether this state is the checkpoint's, or is known to follow it.
    pub fn has_reached(&self, checkpoint: &Checkpoint, committed: bool) -> bool {
        if self.durable != checkpoint.durable {
            return self.has_counted_to(checkpoint.durable, committed);
        }
        // Commits of spans raise that number only after a while.
        let versions = checkpoint.teams.iter().map(|(view, _)| (view.team, view.version));
        let own = self.accounts.every().map(|(team, account)| (team, account.view.version));
        if committed { own.ge(versions) } else { own.eq(versions) && self.checkpoint().teams == checkpoint.teams }
    }
}

#[cfg(test)]
mod tests {
    use tidewrack_mesh::raft::Machine;

    use super::*;
    use crate::ledger::Command;

    fn with_teams(names: &[&str]) -> Ledger {
        let mut ledger = Ledger::new(0, 1);
        for (nonce, name) in (1..).zip(names) {
            ledger.apply(Command::CreateTeam { name: (*name).into(), nonce }).unwrap();
        }
        ledger
    }

    #[test]
    fn an_uncommitted_state_counts_only_if_it_is_the_checkpoints() {
        let checkpoint = with_teams(&["a", "b"]).checkpoint();
        let cases: [(&[&str], _, _); 5] = [
            (&["a"], true, false),
            (&["a", "b"], false, true),
            (&["a", "b", "c"], true, true),
            (&["a", "x"], false, false),
            (&["a", "x", "y"], false, false),
        ];
        for (teams, committed, expected) in cases {
            assert_eq!(with_teams(teams).has_reached(&checkpoint, committed), expected, "{teams:?}");
        }
    }
}
