//! How many identities and marks each team may hold, and what a group takes of its voters' memory.

use serde::{Deserialize, Serialize};

use super::{Ledger, TeamCommand, TeamId, group::DELETED_PER_IDENTITY, room::Records};

/// What an identity or a mark takes in memory, with its share of the Raft log.
pub const HELD_BYTES: u64 = 110;

/// What a group holds.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Load {
    /// See [`Ledger::weight`].
    pub weight: u64,
    /// Its teams' identities and marks, and the most that one has.
    pub held: u64,
    pub largest: u64,
    pub teams: u64,
    pub records: Records,
}

/// Leaders set these from format 6 on. Once one has, deleted teams take no [room](super::room).
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Terms {
    /// Whether a request must fit in what is left of its team's allowance. Otherwise each team may pass that by one request.
    pub is_full: bool,
}

impl Ledger {
    pub fn load(&self) -> Load {
        let held = || self.views().map(|(_, held)| held);
        let (weight, teams, records) = (self.weight(), self.names.len() as u64, self.records_in_memory());
        Load { weight, held: held().sum(), largest: held().max().unwrap_or(0), teams, records }
    }

    /// The allowance that a tick would set, by its budget.
    pub(super) fn allowances(&self) -> impl Fn(u64) -> u64 + use<> {
        let (mut held, deleted) = (Vec::from_iter(self.views().map(|(_, held)| held)), self.deleted());
        held.sort_unstable();
        // A group has a ceiling only until its first terms. A leader that sets terms bounds all groups of each voter together.
        let has_ceiling = self.room_for_extents().is_some() && self.terms.is_none();
        move |budget| {
            let budget = budget - (deleted / DELETED_PER_IDENTITY).min(budget / 2);
            fair_allowance(&held, budget).min(if has_ceiling { ceiling(&held, budget) } else { u64::MAX })
        }
    }

    /// Lowers a tick's budget until its allowance is at `most` this.
    pub fn budget_within(&self, budget: u64, most: u64) -> u64 {
        let allowance = self.allowances();
        if allowance(budget) <= most {
            return budget;
        }
        let (mut within, mut beyond) = (0, budget);
        while beyond - within > 1 {
            let middle = u64::midpoint(within, beyond);
            if allowance(middle) <= most { within = middle } else { beyond = middle }
        }
        within
    }

    /// Whether the group is full, and a command would let in a request that takes its team past the allowance.
    pub(super) fn overflows(&self, team: TeamId, command: &TeamCommand) -> bool {
        let is_full = self.terms.is_some_and(|terms| terms.is_full);
        let Some(account) = self.accounts.get(&team).filter(|_| is_full) else { return false };
        let (request, spans) = match command {
            TeamCommand::Stage { request, spans, .. } => (*request, *spans),
            TeamCommand::Commit { request, parts, .. } => {
                (*request, parts.iter().map(|it| it.spans.len() as u64).sum())
            }
            _ => return false,
        };
        account.held() + spans > self.allowance
            && !account.staged.contains_key(&request)
            && !account.was_applied(request)
    }
}

/// The max-min fair share of the budget: what the largest holder may have once all smaller ones are served. `held` is in order.
fn fair_allowance(held: &[u64], mut budget: u64) -> u64 {
    let mut share = budget;
    for (&held, rest) in held.iter().zip((1..=held.len() as u64).rev()) {
        share = budget / rest;
        if held > share {
            break;
        }
        budget -= held;
    }
    share
}

/// Teams keep what they took while the fair share was larger, until that is sealed. So in a long outage the shares add up to
/// several budgets, unless each is also no more than what is left of two. An equal share of one is never taken away.
fn ceiling(held: &[u64], budget: u64) -> u64 {
    // A request that overdraws has a bound of its own.
    let taken: u64 = held.iter().map(|&held| held.min(budget)).sum();
    budget.saturating_mul(2).saturating_sub(taken).max(budget / held.len().max(1) as u64)
}

#[cfg(test)]
mod tests {
    use tidewrack_mesh::raft::Machine;

    use super::*;
    use crate::ledger::{Command, Refusal};

    #[test]
    fn a_full_group_takes_only_requests_that_fit_and_finishes_those_that_it_has_taken() -> Result<(), Refusal> {
        let mut ledger = Ledger { allowance: 100, ..Ledger::new(0, 1) };
        ledger.apply(Command::CreateTeam { name: "a".into(), nonce: 0 })?;
        let stage = |request, spans| {
            Command::Team(1, TeamCommand::Stage { request, spans, parts: Vec::new(), lets_floor_rise: true })
        };
        ledger.apply(stage(1, 60))?;
        ledger.apply(Command::Terms(Terms { is_full: true }))?;
        let outcomes = [(1, 60), (2, 41), (3, 40)].map(|(request, spans)| ledger.apply(stage(request, spans)).err());
        assert_eq!(outcomes, [None, Some(Refusal::Backlog), None]);
        Ok(())
    }
}
