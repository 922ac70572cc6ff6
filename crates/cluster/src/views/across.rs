//! Checks a key across teams, and finds the teams that it covers. Nothing else gives such a key access to a team.

use std::sync::Arc;

use super::{Views, keys::ended};
use crate::{
    Access, Caller, Covered, Error, NamedTeam,
    base::fault::Outcome,
    ledger::{
        Answer, Query, TeamId,
        common::{AcrossKey, CommonQuery, GROUP},
    },
};

impl Caller {
    /// Whether its key is across teams, and has not been narrowed to one.
    pub fn is_across(&self) -> bool {
        self.access == Access::Across
    }

    /// Whose turns its work takes.
    pub fn account(&self) -> TeamId {
        if let Access::Through(account) | Access::Part(account) = self.access { account } else { self.team }
    }

    pub(crate) fn is_part(&self) -> bool {
        matches!(self.access, Access::Part(_))
    }
}

impl Covered {
    pub(crate) fn part(&self, team: usize) -> Caller {
        Caller { team: self.teams[team].number, access: Access::Part(self.caller.team), ..self.caller }
    }
}

/// It says the same whether or not the team exists.
fn not_covered(name: &str) -> Error {
    Error::Invalid(format!("this key covers no team {:?}", &name[..name.floor_char_boundary(200)]))
}

impl Views {
    /// The key across teams that has this hash, or all, without those that have expired.
    pub async fn across_keys(&self, hash: Option<[u8; 32]>) -> Outcome<Vec<([u8; 32], Arc<AcrossKey>)>> {
        let (keys, time) = futures::try_join!(self.ledger.stored_keys(hash), self.expiry.clocks.time())?;
        let mut working = Vec::new();
        for (hash, key) in keys {
            if !time.has_reached(key.expires)? {
                working.push((hash, key));
            }
        }
        Ok(working)
    }

    /// Like [`Query::Key`], for a key across teams.
    pub(super) async fn look_up_across(&self, hash: [u8; 32]) -> Outcome<Answer> {
        let known = self.ledger.query(GROUP, Query::Common(CommonQuery::Key { hash, now: 0 }));
        let (known, working) = futures::try_join!(known, self.across_keys(Some(hash)))?;
        Ok(if working.is_empty() { Answer::Key(None) } else { known })
    }

    pub async fn across_key(&self, caller: &Caller) -> Outcome<Arc<AcrossKey>> {
        let Some((_, key)) = self.across_keys(Some(caller.key)).await?.pop() else {
            self.keys.revoked(caller);
            return Err(ended().into());
        };
        Ok(key)
    }

    /// The teams of a key across teams, or those of them that are `wanted`.
    pub async fn covered(&self, caller: &Caller, wanted: Option<&[String]>) -> Outcome<Covered> {
        let key = self.across_key(caller).await?;
        let groups = match (wanted, &key.teams) {
            (Some(names), _) => names.iter().map(|name| self.ledger.group_of_name(name)).collect(),
            (None, Some(teams)) => teams.iter().map(|&team| self.ledger.group_of(team)).collect(),
            (None, None) => (0..self.ledger.group_count).collect(),
        };
        let mut teams = self.ledger.names(groups).await?;
        if let Some(listed) = &key.teams {
            teams.retain(|team| listed.binary_search(&team.number).is_ok());
        } else {
            let controls = self.fetch_controls().await?;
            teams.retain(|team| !controls.has_logged_in(team.number));
        }
        if let Some(names) = wanted {
            teams = NamedTeam::select(&teams, names).map_err(not_covered)?;
        }
        Ok(Covered { caller: *caller, teams, is_narrowed: wanted.is_some(), is_for_all: key.teams.is_none() })
    }

    /// The caller as a reader of one team, if its key covers that. A team's own key covers only that team.
    pub async fn enter(&self, caller: &Caller, name: &str) -> Outcome<Caller> {
        if caller.is_across() {
            let covered = self.covered(caller, Some(&[name.to_owned()])).await?;
            return Ok(Caller { access: Access::Through(caller.team), ..covered.part(0) });
        }
        let is_own = self.view_for(caller).await?.view.settings.name == name;
        if is_own { Ok(*caller) } else { Err(not_covered(name).into()) }
    }
}

impl NamedTeam {
    /// Those of some teams that have these names, or the first name that none has. Both lists of teams are in order of name.
    pub(crate) fn select<'a>(teams: &[Self], names: &'a [String]) -> Result<Vec<Self>, &'a str> {
        let place = |name: &'a String| teams.binary_search_by(|team| team.name.cmp(name)).map_err(|_| name.as_str());
        let places: std::collections::BTreeSet<usize> = names.iter().map(place).collect::<Result<_, _>>()?;
        Ok(places.into_iter().map(|at| teams[at].clone()).collect())
    }
}
