//! Keys across teams: the operator's requests about them, and their own.

use std::{sync::Arc, time::Duration};

use tidewrack_engine::Work;

use super::admin::{check_name, key_id};
use crate::{
    AcrossKeyStatus, Caller, Covered, Error, FieldCursor, NamedTeam, Node, Result, SearchReply, SearchRequest,
    base::fault::Fault,
    ledger::{
        Command, Refusal,
        common::{AcrossKey, CommonCommand, GROUP, MOST_KEYS},
        removals::Removed,
    },
    views::hash,
};

/// `teams` has at least the key's own.
fn status(hash: &[u8; 32], key: &AcrossKey, teams: &[NamedTeam]) -> AcrossKeyStatus {
    let names = |listed: &Vec<u32>| {
        teams.iter().filter(|team| listed.binary_search(&team.number).is_ok()).map(|team| team.name.clone()).collect()
    };
    let (id, name) = (key_id(hash), key.name.clone());
    AcrossKeyStatus { id, name, teams: key.teams.as_ref().map(names), expires: key.expires }
}

impl Node {
    /// Makes a key that reads these teams, or all, and returns it with its secret. A `request` that is repeated gets the same key.
    #[crate::boxed]
    pub async fn create_across_key(
        &self,
        name: &str,
        teams: Option<&[String]>,
        life: Duration,
        request: Option<&[u8]>,
    ) -> Result<(AcrossKeyStatus, String)> {
        let (parts, ledger, names) = (&self.0, &self.0.ledger, teams.unwrap_or_default());
        check_name("key", name)?;
        parts.has_formed()?;
        let known = ledger.names(names.iter().map(|name| ledger.group_of_name(name)).collect()).await?;
        let listed = NamedTeam::select(&known, names);
        let listed = listed.map_err(|name| Error::NotFound(format!("no team has the name {name:?}")))?;
        let mut numbers = Vec::from_iter(listed.iter().map(|team| team.number));
        numbers.sort_unstable();
        let (born, now) = parts.views.expiry.clocks.time_for_key().await?;
        let expires = u64::try_from(u128::from(born.now()) + life.as_nanos()).unwrap_or(u64::MAX);
        let key = Arc::new(AcrossKey { name: name.into(), teams: teams.map(|_| numbers), expires });
        let api_key = parts.new_api_key(None, &format!("across {name:?} {:?}", key.teams), request).await?;
        let hash = hash(&api_key);
        let add = Command::Common(CommonCommand::AddKey { hash, key: key.clone(), now });
        if ledger.groups.propose(GROUP, add).await.map_err(Fault::from)? == Err(Refusal::Full) {
            return Err(Error::Invalid(format!("there are {MOST_KEYS} keys across teams already; revoke some")));
        }
        let stored =
            if request.is_some() { parts.views.across_keys(Some(hash)).await?.pop() } else { Some((hash, key)) };
        let gone = || Error::Conflict("the key that this request made is revoked or expired; use a new id".into());
        Ok((status(&hash, &stored.ok_or_else(gone)?.1, &listed), api_key))
    }

    /// The keys across teams that work, in the order in which they expire.
    #[crate::boxed]
    pub async fn across_keys(&self) -> Result<Vec<AcrossKeyStatus>> {
        let ledger = &self.0.ledger;
        let mut keys = self.0.views.across_keys(None).await?;
        keys.sort_by_key(|(_, key)| key.expires);
        let groups = keys.iter().flat_map(|(_, key)| &key.teams).flatten().map(|&team| ledger.group_of(team)).collect();
        let teams = ledger.names(groups).await?;
        Ok(keys.iter().map(|(hash, key)| status(hash, key, &teams)).collect())
    }

    /// Like [`Node::revoke_key`].
    #[crate::boxed]
    pub async fn revoke_across_key(&self, id: &str) -> Result<()> {
        self.0.has_formed()?;
        let revoke = async {
            let found = self.0.ledger.stored_keys(None).await?.into_iter().find(|(hash, _)| key_id(hash) == id);
            let (hash, _) = found.ok_or_else(|| Error::NotFound("no key across teams has that id".into()))?;
            let revoke = self.0.ledger.groups.propose(GROUP, Command::Common(CommonCommand::RevokeKey(hash)));
            Ok(revoke.await.map_err(Fault::from)?.map(drop).map_err(Fault::from)?)
        };
        self.0.remove(GROUP, &[Removed::key_with_id(id)], revoke).await
    }

    /// Checks a key across teams, and finds its teams, or those of them that are `wanted`.
    #[crate::boxed]
    pub async fn covered(&self, caller: &Caller, work: &Work, wanted: Option<&[String]>) -> Result<Covered> {
        self.may_answer(caller, work).await?;
        Ok(work.within(self.0.views.covered(caller, wanted)).await??)
    }

    /// The caller as a reader of the team that a request names, if its key covers that.
    #[crate::boxed]
    pub async fn enter(&self, caller: &Caller, team: &str) -> Result<Caller> {
        self.enter_within(caller, &self.admit_errand(caller).await?, team).await
    }

    /// The same for a request that has passed the door.
    #[crate::boxed]
    pub async fn enter_within(&self, caller: &Caller, work: &Work, team: &str) -> Result<Caller> {
        Ok(work.within(self.0.views.enter(caller, team)).await??.after(work))
    }

    /// Searches a snapshot of each team. It also returns the name of each hit's team.
    #[crate::boxed]
    pub async fn search_across(
        &self,
        teams: &Covered,
        work: &Work,
        request: SearchRequest,
    ) -> Result<(SearchReply, Vec<String>)> {
        request.check_format()?;
        Ok(work.within(self.0.reading.search_across(teams, work, request)).await??)
    }

    /// Like [`Node::fields`], for the fields that any of the teams has.
    #[crate::boxed]
    pub async fn fields_across(
        &self,
        teams: &Covered,
        work: &Work,
        cursor: FieldCursor,
    ) -> Result<(Vec<String>, Option<FieldCursor>)> {
        Ok(work.within(self.0.reading.fields_across(teams, work, cursor)).await??)
    }
}
