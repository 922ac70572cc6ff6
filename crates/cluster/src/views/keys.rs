//! Checks API keys against the ledger.

use std::collections::BTreeMap;

use futures::FutureExt;
use parking_lot::Mutex;
use tidewrack_engine::{Past, Work};
use tokio::time::Instant;

use super::{Current, Views};
use crate::{
    Access, Caller, Error, Scope,
    base::fault::{Fault, Outcome},
    ledger::{Answer, Query, Refusal, TeamId, common::OPERATOR},
};

/// The keys that this node has found in the ledger, each with its scope unless it no longer worked. It only saves asking twice:
/// every use is checked there.
#[derive(Default)]
pub struct KnownKeys(Mutex<BTreeMap<[u8; 32], Option<Scope>>>);

impl KnownKeys {
    pub fn revoked(&self, caller: &Caller) -> Fault {
        if let Access::Through(_) | Access::Part(_) = caller.access {
            return Error::NotFound("the team has just been deleted".into()).into();
        }
        self.0.lock().entry(caller.key).and_modify(|scope| *scope = None);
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
        let known = |caller: Caller| self.keys.0.lock().get(&caller.key)?.map(|scope| caller.allowed(scope, needs));
        Caller::claimed_by(api_key).map_or_else(|refusal| Some(Err(refusal)), known)
    }

    /// See [`Node::identify`](crate::Node::identify).
    pub fn identify(&self, api_key: &str) -> Option<Caller> {
        Caller::claimed_by(api_key).ok().filter(|caller| self.keys.0.lock().contains_key(&caller.key))
    }

    /// Finds whose key this is, and checks that its scope covers the request.
    pub async fn authenticate(&self, api_key: &str, needs: Scope) -> Result<Caller, Error> {
        if let Some(known) = self.recognize(api_key, needs) {
            return known;
        }
        let (caller @ Caller { team, key, .. }, began) = (Caller::claimed_by(api_key)?, Instant::now());
        let answer = match caller.is_across() {
            true => self.look_up_across(key).boxed().await,
            false => self.ledger.query(self.ledger.group_of(team), Query::Key { team, key }).await,
        };
        let Answer::Key(scope) = answer? else { return Err(Fault::garbled().into()) };
        self.keys.0.lock().insert(key, scope);
        let scope = scope.ok_or_else(ended)?;
        Caller { past: Past::aged(began.elapsed()), ..caller }.allowed(scope, needs)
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
