//! Makes the text of a new API key.
//!
//! No secret is stored, so that of a request which may be repeated is derived, alike on any node. Two clusters may share their secret,
//! so from format 6 on it also follows from the cluster's id, which a restore changes, and from its branch, which an accepted loss does.

use super::Parts;
use crate::{
    base::fault::{Fault, Outcome},
    ledger::{
        Query, Refusal, TeamId,
        common::{CommonQuery, GROUP},
    },
    views::{ACROSS, hash},
};

impl Parts {
    /// A key of a team, or else across teams.
    pub(super) async fn new_api_key(
        &self,
        team: Option<TeamId>,
        purpose: &str,
        request: Option<&[u8]>,
    ) -> Outcome<String> {
        let prefix = team.map_or(ACROSS.into(), |team| format!("tw_{team}_"));
        let Some(request) = request else { return Ok(prefix + &hex::encode(self.cx.random.bytes::<24>())) };
        let derive = |cluster: &str| {
            let key = blake3::derive_key("tidewrack API keys of repeatable requests", self.cx.config.secret.as_bytes());
            let subject = format!("{cluster}{} {purpose:?} {}", team.unwrap_or(0), hex::encode(request));
            format!("{prefix}{}", hex::encode(&blake3::keyed_hash(&key, subject.as_bytes()).as_bytes()[..24]))
        };
        let (group, former) = (team.map_or(GROUP, |team| self.ledger.group_of(team)), derive(""));
        let roster = self.ledger.root.query(0, ()).await?;
        // On another branch it may be the key of the cluster that this one is a copy of.
        if roster.branch == 0 && self.has_had_key(group, team, hash(&former)).await? {
            return Ok(former);
        }
        Ok(derive(&format!("cluster {} on branch {}: ", self.cx.cluster, roster.branch)))
    }

    pub(super) async fn has_had_key(&self, group: u32, team: Option<TeamId>, key: [u8; 32]) -> Outcome<bool> {
        let query = team.map_or(Query::Common(CommonQuery::Key { hash: key, now: 0 }), |team| Query::Key { team, key });
        match self.ledger.query(group, query).await {
            Err(Fault::Ledger(Refusal::NoKey | Refusal::NoTeam)) => Ok(false),
            answer => answer.map(|_| true),
        }
    }
}
