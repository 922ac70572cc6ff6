//! A group's accounts. That of a deleted team stays for good, to keep its number taken, and there may be far more of those than teams.
//!
//! So once no tick can change one any more it is *retired*: it takes a few bytes, and nothing goes through it. It is stored as before.

use std::{
    collections::{BTreeMap, btree_map},
    ops::{Deref, DerefMut},
    sync::Arc,
};

use serde::{Deserialize, Serialize, Serializer, ser::SerializeMap};

use super::{TeamId, account::Account};

type Active = BTreeMap<TeamId, Arc<Account>>;

/// As a map it has only those that are not retired.
#[derive(Debug, Clone, Default, Deserialize)]
#[serde(transparent)]
pub struct Accounts {
    active: Active,
    #[serde(skip)]
    retired: Arc<BTreeMap<TeamId, Retired>>,
}

#[derive(Debug, Clone)]
struct Retired {
    version: u64,
    layout: u64,
    /// All else, which most of them have in common.
    rest: Arc<Account>,
}

impl Retired {
    fn account(&self, team: TeamId) -> Arc<Account> {
        let mut account = Account::clone(&self.rest);
        (account.view.team, account.view.version, account.view.layout.version) = (team, self.version, self.layout);
        Arc::new(account)
    }
}

impl Accounts {
    /// With those that are retired.
    pub fn len(&self) -> usize {
        self.active.len() + self.retired.len()
    }

    pub fn retired(&self) -> usize {
        self.retired.len()
    }

    /// The highest number that is taken.
    pub fn last(&self) -> Option<TeamId> {
        self.active.keys().next_back().max(self.retired.keys().next_back()).copied()
    }

    /// A team's account, even if it is retired.
    pub fn find(&self, team: TeamId) -> Option<Arc<Account>> {
        self.active.get(&team).cloned().or_else(|| Some(self.retired.get(&team)?.account(team)))
    }

    /// All of them in order, even the retired.
    pub fn every(&self) -> impl Iterator<Item = (TeamId, Arc<Account>)> {
        let mut teams = Vec::from_iter(self.active.keys().chain(self.retired.keys()).copied());
        teams.sort();
        teams.into_iter().filter_map(|team| Some((team, self.find(team)?)))
    }

    /// Comes before a change of every account.
    pub fn recall(&mut self) {
        let retired = std::mem::take(&mut self.retired);
        self.active.extend(retired.iter().map(|(&team, retired)| (team, retired.account(team))));
    }

    /// Comes after a tick.
    pub fn retire(&mut self) {
        let stored = |account: &Account| postcard::to_stdvec(account).expect("an account is plain data");
        for (team, account) in self.active.extract_if(.., |_, account| account.is_past_change()) {
            let (mut rest, retired) = (Arc::unwrap_or_clone(account), Arc::make_mut(&mut self.retired));
            let (version, layout) =
                (std::mem::take(&mut rest.view.version), std::mem::take(&mut rest.view.layout.version));
            (rest.view.team, rest.history) = Default::default();
            let before = retired.range(..team).next_back().map(|(_, other)| other.rest.clone());
            let rest = before.filter(|other| stored(other) == stored(&rest)).unwrap_or_else(|| Arc::new(rest));
            retired.insert(team, Retired { version, layout, rest });
        }
    }
}

impl Serialize for Accounts {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        let mut map = out.serialize_map(Some(self.len()))?;
        self.every().try_for_each(|(team, account)| map.serialize_entry(&team, &account))?;
        map.end()
    }
}

impl Deref for Accounts {
    type Target = Active;

    fn deref(&self) -> &Active {
        &self.active
    }
}

impl DerefMut for Accounts {
    fn deref_mut(&mut self) -> &mut Active {
        &mut self.active
    }
}

impl FromIterator<(TeamId, Arc<Account>)> for Accounts {
    fn from_iter<I: IntoIterator<Item = (TeamId, Arc<Account>)>>(accounts: I) -> Self {
        Self { active: accounts.into_iter().collect(), retired: Arc::default() }
    }
}

impl<'a> IntoIterator for &'a mut Accounts {
    type Item = (&'a TeamId, &'a mut Arc<Account>);
    type IntoIter = btree_map::IterMut<'a, TeamId, Arc<Account>>;

    fn into_iter(self) -> Self::IntoIter {
        self.active.iter_mut()
    }
}

#[cfg(test)]
mod tests {
    use tidewrack_mesh::raft::Machine;

    use crate::ledger::{Command, Done, Ledger, Query, Tick, allowance::Terms, object_id};

    #[test]
    fn deleted_teams_are_passed_over_and_no_state_or_answer_shows_it() {
        let (mut ledger, mut plain) = (Ledger::new(0, 1), Ledger::new(0, 1));
        for step in 0..400_u64 {
            let team = step as u32 / 4 + 1;
            let tick = Tick { from: ledger.clock, elapsed: 90_000, now: None, budget: 9, writer_rate: 1, trims: true };
            let command = match step % 4 {
                0 if step < 300 => Command::CreateTeam { name: "again".into(), nonce: step },
                1 => Command::DeleteTeam(team),
                2 if step == 102 => Command::Leap { epoch: 1, checkpoint: None },
                2 if step == 202 => Command::Compact,
                _ => Command::Tick(tick),
            };
            let outcome = ledger.apply(command.clone());
            assert_eq!(outcome, plain.apply(command));
            assert!(step > 100 || step % 4 > 0 || outcome == Ok(Done::Id(team.into())));
            plain.accounts.recall();
            let seen = |it: &Ledger| {
                let answers = (
                    it.sequence_of(1),
                    it.is_garbage(object_id(1, 5, 5)),
                    it.answer(&Query::View { team: 1, since: None }),
                );
                postcard::to_stdvec(&(it, it.checkpoint(), it.records(|all| all.catalog), answers)).unwrap()
            };
            assert_eq!(seen(&ledger), seen(&plain), "step {step}");
        }
        assert_eq!((ledger.accounts.values().count(), ledger.accounts.retired()), (1, 26));
        let before = ledger.records(|all| all.catalog);
        ledger.apply(Command::Terms(Terms { is_full: false })).unwrap();
        assert_eq!(27 * ledger.records(|all| all.catalog), before);
    }

    #[test]
    #[should_panic(expected = "bug 453")]
    fn deleted_teams_take_no_room_in_a_checkpoint() {
        let mut ledger = Ledger::new(0, 1);
        for team in 1..=1_000 {
            ledger.apply(Command::CreateTeam { name: "again".into(), nonce: team.into() }).unwrap();
            ledger.apply(Command::DeleteTeam(team)).unwrap();
            let tick = Tick { from: ledger.clock, elapsed: 90_000, now: None, budget: 9, writer_rate: 1, trims: true };
            ledger.apply(Command::Tick(tick)).unwrap();
        }
        assert!(ledger.accounts.retired() > 900);
        let bytes = postcard::to_stdvec(&ledger.checkpoint()).unwrap().len();
        assert!(bytes < 10_000, "bug 453: it has {bytes} bytes");
    }
}
