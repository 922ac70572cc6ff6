//! Checks API keys against the ledger.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use tidewrack_engine::{Past, Work};
use tokio::{
    sync::Notify,
    time::{Instant, sleep, timeout},
};

use super::{Current, Views};
use crate::{
    Access, Caller, Error, Scope,
    base::fault::{Fault, Outcome},
    ledger::{Answer, Query, Refusal, TeamId, common::OPERATOR},
};

/// A key whose requests keep failing is looked up so often, with so many others at once.
const DOUBTS: (Duration, usize) = (Duration::from_millis(500), 16);
/// How long the first request of a team waits for its name.
const NAME_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct KnownKeys {
    /// The keys that this node has found in the ledger, each with its scope unless it no longer worked. It only saves asking
    /// twice: every read and write is checked there.
    scopes: Mutex<BTreeMap<[u8; 32], Option<Scope>>>,
    /// Their teams' names, which the ledger forgets when a team is deleted. A team's number is never given to another.
    names: Mutex<BTreeMap<TeamId, String>>,
    doubted: Mutex<BTreeMap<[u8; 32], Caller>>,
    has_doubts: Notify,
}

impl KnownKeys {
    pub fn name_of(&self, team: TeamId) -> Option<String> {
        self.names.lock().get(&team).cloned()
    }

    pub fn revoked(&self, caller: &Caller) -> Fault {
        if let Access::Through(_) | Access::Part(_) = caller.access {
            return Error::NotFound("the team has just been deleted".into()).into();
        }
        self.scopes.lock().entry(caller.key).and_modify(|scope| *scope = None);
        Refusal::NoKey.into()
    }

    /// Has the key looked up again if it is why a request failed, on whichever node.
    pub fn heed(&self, caller: &Caller, error: &Error) {
        if matches!(error, Error::Unauthorized(_)) {
            self.revoked(caller);
        }
    }
}

pub(super) fn ended() -> Error {
    Error::Unauthorized("unknown API key; it has been revoked or has expired".into())
}

/// Keys are long and random, so a plain hash is enough to store them by.
pub fn hash(api_key: &str) -> [u8; 32] {
    blake3::hash(api_key.as_bytes()).into()
}

/// How a key across teams starts. A team's own has its number in that place.
pub const ACROSS: &str = "tw_across_";

impl Caller {
    pub(crate) fn operator(team: TeamId) -> Self {
        Self {
            team,
            key: OPERATOR,
            access: Access::Own,
            past: Past::default(),
            keeps: None,
            rescuing: false,
            seen: None,
            arrived: None,
            is_patient: false,
        }
    }

    /// The team whose key this claims to be, if it has the form of one.
    pub fn team_named_by(api_key: &str) -> Option<TeamId> {
        api_key.strip_prefix("tw_")?.split_once('_')?.0.parse().ok()
    }

    fn claimed_by(api_key: &str) -> Result<Self, Error> {
        let key @ [a, b, c, ..] = hash(api_key);
        if api_key.starts_with(ACROSS) {
            return Ok(Self { key, access: Access::Across, ..Self::operator(TeamId::from_be_bytes([0xFE, a, b, c])) });
        }
        Ok(Self { key, ..Self::operator(Self::team_named_by(api_key).ok_or(Fault::Ledger(Refusal::NoKey))?) })
    }

    fn is_valid_in(&self, current: &Current) -> bool {
        match self.access {
            Access::Own => self.key == OPERATOR || current.view.settings.keys.contains(&self.key),
            Access::Across => false,
            Access::Through(_) | Access::Part(_) => !current.view.settings.deleted,
        }
    }

    fn allowed(self, scope: Scope, needs: Scope) -> Result<Self, Error> {
        match scope {
            Scope::Read if needs != scope => Err(Error::Unauthorized("this API key is read-only".into())),
            Scope::Write if needs != scope => Err(Error::Unauthorized("this API key is write-only".into())),
            Scope::Annotate if needs != scope && needs != Scope::Read => {
                Err(Error::Unauthorized("this API key may only read and annotate".into()))
            }
            _ => Ok(self),
        }
    }

    /// The same caller, for the rest of a request that has begun with some other work.
    pub fn after(self, work: &Work) -> Self {
        Self { past: work.past(), ..self }
    }
}

impl Views {
    /// Like [`Self::authenticate`], but `None` if the ledger would have to be asked.
    pub fn recognize(&self, api_key: &str, needs: Scope) -> Option<Result<Caller, Error>> {
        let known =
            |caller: Caller| self.keys.scopes.lock().get(&caller.key)?.map(|scope| caller.allowed(scope, needs));
        Caller::claimed_by(api_key).map_or_else(|refusal| Some(Err(refusal)), known)
    }

    /// See [`Node::identify`](crate::Node::identify).
    pub fn identify(&self, api_key: &str) -> Option<Caller> {
        Caller::claimed_by(api_key).ok().filter(|caller| self.keys.scopes.lock().contains_key(&caller.key))
    }

    /// A key's scope and its team's name, if this node's last view has the key.
    pub fn vouch(&self, team: TeamId, key: &[u8; 32]) -> Option<(Scope, String)> {
        let slot = self.slots.lock().get(&team)?.0.clone();
        let view = slot.last.lock().clone()?.view;
        Some((view.settings.keys.get(key)?, view.settings.name.clone()))
    }

    /// Finds whose key this is, and checks that its scope covers the request. For a reader's key that this node has never seen,
    /// whoever can [`vouch`](Self::vouch) will do if that is sooner than the ledger.
    pub async fn authenticate<F: Future<Output = Option<(Scope, String)>>>(
        &self,
        (api_key, needs): (&str, Scope),
        vouch: impl FnOnce(Caller) -> F,
    ) -> Result<Caller, Error> {
        if let Some(known) = self.recognize(api_key, needs) {
            return known;
        }
        let (caller, began) = (Caller::claimed_by(api_key)?, Instant::now());
        let may_vouch = needs == Scope::Read && !caller.is_across() && self.identify(api_key).is_none();
        let scope = tokio::select! {
            biased;
            Some((scope, name)) = vouch(caller), if may_vouch => {
                self.keys.names.lock().insert(caller.team, name);
                *self.keys.scopes.lock().entry(caller.key).or_insert(Some(scope))
            }
            scope = self.learn(&caller) => scope?,
        };
        Caller { past: Past::aged(began.elapsed()), ..caller }.allowed(scope.ok_or_else(ended)?, needs)
    }

    /// Looks a key up, and remembers it with its team's name.
    async fn learn(&self, caller: &Caller) -> Outcome<Option<Scope>> {
        let scope = self.look_up(caller).await?;
        if !caller.is_across()
            && self.keys.name_of(caller.team).is_none()
            && let Ok(Ok(teams)) =
                timeout(NAME_PATIENCE, self.ledger.names([self.ledger.group_of(caller.team)].into()).boxed()).await
        {
            self.keys.names.lock().extend(teams.into_iter().map(|team| (team.number, team.name)));
        }
        self.keys.scopes.lock().insert(caller.key, scope);
        Ok(scope)
    }

    /// The key's scope, unless it no longer works.
    async fn look_up(&self, caller: &Caller) -> Outcome<Option<Scope>> {
        let Caller { team, key, .. } = *caller;
        let answer = match caller.is_across() {
            true => self.look_up_across(key).boxed().await,
            false => self.ledger.query(self.ledger.group_of(team), Query::Key { team, key }).await,
        };
        let Answer::Key(scope) = answer? else { return Err(Fault::garbled()) };
        Ok(scope)
    }

    /// Asks the ledger whether a key still works.
    pub async fn confirm(&self, caller: &Caller) -> Outcome<()> {
        if caller.key == OPERATOR {
            return Ok(());
        }
        match self.look_up(caller).await {
            Ok(None) | Err(Fault::Ledger(Refusal::NoKey | Refusal::NoTeam)) => Err(self.keys.revoked(caller)),
            scope => scope.map(drop),
        }
    }

    /// See [`Node::doubt_key`](crate::Node::doubt_key).
    pub fn doubt(&self, api_key: &str) {
        let is_accepted = |caller: &Caller| matches!(self.keys.scopes.lock().get(&caller.key), Some(Some(_)));
        if let Some(caller) = Caller::claimed_by(api_key).ok().filter(is_accepted) {
            self.keys.doubted.lock().insert(caller.key, caller);
            self.keys.has_doubts.notify_one();
        }
    }

    pub async fn check_doubted_keys(self: Arc<Self>) {
        loop {
            self.keys.has_doubts.notified().await;
            let (views, doubted) = (&self, std::mem::take(&mut *self.keys.doubted.lock()));
            let check = |caller: Caller| async move { _ = views.confirm(&caller).await };
            stream::iter(doubted.into_values()).for_each_concurrent(DOUBTS.1, check).await;
            sleep(DOUBTS.0).await;
        }
    }

    /// The newest view of the caller's team, if the caller's key is still valid in it.
    pub async fn view_for(&self, caller: &Caller) -> Outcome<Current> {
        let current = self.latest(caller.team).await?;
        // Such a key is in no view, and the request may have waited since it named its team.
        if let Access::Through(_) = caller.access {
            self.across_key(caller).boxed().await?;
        }
        if caller.is_valid_in(&current) { Ok(current) } else { Err(self.keys.revoked(caller)) }
    }

    /// The same for the last view that this node had. It may be of any age, so no answer may rest on it.
    pub fn last_for(&self, caller: &Caller) -> Option<Current> {
        self.slot(caller.team).last.lock().clone().filter(|current| caller.is_valid_in(current))
    }
}
