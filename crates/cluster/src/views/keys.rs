//! Checks API keys against the ledger.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tidewrack_engine::{Past, Work};
use tokio::time::Instant;

use super::{Current, Views};
use crate::{
    Caller, Error, Scope,
    base::fault::{Fault, Outcome},
    ledger::{Answer, Query, Refusal, TeamId},
};

/// The keys that this node has seen the ledger accept. It only saves asking twice: every use is checked there.
#[derive(Default)]
pub struct KnownKeys(Mutex<BTreeMap<[u8; 32], Scope>>);

impl KnownKeys {
    pub fn revoked(&self, caller: &Caller) -> Fault {
        self.0.lock().remove(&caller.key);
        Refusal::NoKey.into()
    }

    /// Forgets the key if it is why a request failed, on whichever node.
    pub fn heed(&self, caller: &Caller, error: &Error) {
        if matches!(error, Error::Unauthorized(_)) {
            self.revoked(caller);
        }
    }
}

/// Keys are long and random, so a plain hash is enough to store them by.
pub fn hash(api_key: &str) -> [u8; 32] {
    blake3::hash(api_key.as_bytes()).into()
}

/// Stands in for the hash of a key when an operator's request reads a team. No key can be found that has it.
const OPERATOR: [u8; 32] = [0; 32];

impl Caller {
    pub(crate) fn operator(team: TeamId) -> Self {
        Self { team, key: OPERATOR, past: Past::default(), rescuing: false }
    }

    /// The same caller, for the rest of a request that has begun with some other work.
    pub fn after(self, work: &Work) -> Self {
        Self { past: work.past(), ..self }
    }
}

impl Views {
    /// Finds whose key this is, and checks that its scope covers the request.
    pub async fn authenticate(&self, api_key: &str, needs: Scope) -> Result<Caller, Error> {
        let team =
            api_key.strip_prefix("tw_").and_then(|rest| rest.split_once('_')).and_then(|(team, _)| team.parse().ok());
        let team = team.ok_or(Fault::Ledger(Refusal::NoKey))?;
        let mut caller = Caller { team, key: hash(api_key), past: Past::default(), rescuing: false };
        let known = self.keys.0.lock().get(&caller.key).copied();
        let scope = match known {
            Some(scope) => scope,
            None => {
                let (query, began) = (Query::Key { team, key: caller.key }, Instant::now());
                let Answer::Key(scope) = self.ledger.query(self.ledger.group_of(caller.team), query).await? else {
                    return Err(Fault::garbled().into());
                };
                self.keys.0.lock().insert(caller.key, scope);
                caller.past = Past::aged(began.elapsed());
                scope
            }
        };
        match scope {
            Scope::Read if needs != scope => Err(Error::Unauthorized("this API key is read-only".into())),
            Scope::Write if needs != scope => Err(Error::Unauthorized("this API key is write-only".into())),
            _ => Ok(caller),
        }
    }

    /// The newest view of the caller's team, if the caller's key is still valid in it.
    pub async fn view_for(&self, caller: &Caller) -> Outcome<Current> {
        let current = self.latest(caller.team).await?;
        let valid = caller.key == OPERATOR || current.view.settings.keys.contains_key(&caller.key);
        if valid { Ok(current) } else { Err(self.keys.revoked(caller)) }
    }
}
