//! Which checkpoint is the first without a revoked key or a deleted team. A request that is repeated waits for that one, and for none
//! of the later changes.
//!
//! It is not stored. Each voter notes what it applies, and has a bound for the rest.

use std::{collections::VecDeque, sync::Arc};

use xxhash_rust::xxh3::xxh3_64;

use super::Ledger;

/// So many removals are told apart.
const KEPT: usize = 4_096;

/// Stands for a key or a team, as a request names it.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Removed(pub [u8; 8]);

impl Removed {
    /// The key's id.
    pub fn key(hash: &[u8; 32]) -> Self {
        Self(std::array::from_fn(|at| hash[at]))
    }

    pub fn key_with_id(id: &str) -> Self {
        let mut bytes = [0; 8];
        Self(hex::decode_to_slice(id, &mut bytes).map_or([0; 8], |()| bytes))
    }

    pub fn team(name: &str) -> Self {
        Self(xxh3_64(name.as_bytes()).to_le_bytes())
    }
}

#[derive(Debug, Clone, Default)]
pub(super) struct Removals {
    /// Each with [`Ledger::durable`] after it, oldest first.
    recent: Arc<VecDeque<(Removed, u64)>>,
    /// The same number for all others, once a command has been applied.
    others: Option<u64>,
}

impl Ledger {
    /// Comes before each command.
    pub(super) fn watch_removals(&mut self) {
        self.removals.others.get_or_insert(self.durable);
    }

    pub(super) fn note_removal(&mut self, removed: Removed) {
        let recent = Arc::make_mut(&mut self.removals.recent);
        if recent.len() == KEPT {
            self.removals.others = recent.pop_front().map(|(_, durable)| durable);
        }
        recent.push_back((removed, self.durable));
    }

    /// A number from which on no checkpoint has something that is gone now. It went with any of these: a key goes with its team too.
    pub fn gone_since(&self, with: &[Removed]) -> u64 {
        let last = |wanted: &Removed| self.removals.recent.iter().rfind(|(removed, _)| removed == wanted);
        with.iter().find_map(last).map(|(_, durable)| *durable).or(self.removals.others).unwrap_or(self.durable)
    }
}

#[cfg(test)]
mod tests {
    use tidewrack_mesh::raft::Machine;

    use super::*;
    use crate::{
        Scope,
        ledger::{Command, Refusal, TeamCommand},
    };

    #[test]
    fn a_removal_that_is_no_longer_listed_is_never_dated_too_early() -> Result<(), Refusal> {
        let mut ledger = Ledger::new(0, 1);
        ledger.apply(Command::CreateTeam { name: "acme".into(), nonce: 1 })?;
        let hash = |number: usize| blake3::hash(&number.to_le_bytes()).into();
        let mut dates = Vec::new();
        for number in 0..KEPT + 2 {
            for (add, revoke) in [(Some((hash(number), Scope::Read)), None), (None, Some(hash(number)))] {
                ledger.apply(Command::Team(1, TeamCommand::Keys { add, revoke, first: false }))?;
            }
            dates.push(ledger.durable);
        }
        let date = |ledger: &Ledger, number| ledger.gone_since(&[Removed::key(&hash(number)), Removed::team("acme")]);
        assert_eq!([0, 1, 2].map(|number| date(&ledger, number)), [dates[1], dates[1], dates[2]]);
        ledger.apply(Command::DeleteTeam(1))?;
        assert_eq!([0, 9].map(|number| date(&ledger, number)), [ledger.durable, dates[9]]);
        ledger.apply(Command::Leap { epoch: 1, checkpoint: None })?;
        assert_eq!(date(&ledger, 9), ledger.durable);
        Ok(())
    }
}
