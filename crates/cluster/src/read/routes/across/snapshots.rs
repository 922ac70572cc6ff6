//! The `snapshot` of a search across teams, which lists each team's. Like [one team's](crate::read::routes::token), it outlasts upgrades,
//! so its form must not change. After the [`Token`] it says whether its key is for all teams.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Part,
    tokens::{ByTeam, read, write},
};
use crate::{
    Caller, Covered, Error, Result, SearchRequest,
    ledger::TeamId,
    read::{Reading, routes::token::checksum},
};

#[derive(Serialize, Deserialize)]
struct Token {
    /// Hashes of the cluster's id and of the key.
    cluster: [u8; 4],
    key: u64,
    /// Whether it had all the key's teams, so that any other was made later.
    is_whole: bool,
    sequences: ByTeam<u64>,
}

fn wrong(member: &str) -> Error {
    Error::Invalid(format!("{member} is not the `snapshot` of a search of these teams"))
}

impl Reading {
    pub(super) fn snapshot_across(&self, covered: &Covered, parts: &BTreeMap<usize, Part>) -> String {
        let token = Token {
            cluster: checksum(&self.cx.cluster.to_be_bytes()),
            key: xxh3_64(&covered.caller.key),
            is_whole: !covered.is_narrowed,
            sequences: ByTeam::of(covered, parts, |part| Some(part.position.as_ref()?.snapshot)),
        };
        write(&(token, covered.is_for_all), checksum)
    }

    fn token(&self, member: &str, text: &str) -> Result<(Token, bool)> {
        let (token, is_for_all): (Token, _) = read(text, checksum).ok_or_else(|| wrong(member))?;
        let is_own = token.cluster == checksum(&self.cx.cluster.to_be_bytes());
        if is_own { Ok((token, is_for_all)) } else { Err(Error::CursorExpired) }
    }

    /// Keys expire, so any may go on from a snapshot that lacks none of its teams but later ones.
    fn sequences(&self, covered: &Covered, member: &str, text: &str) -> Result<BTreeMap<TeamId, u64>> {
        let (Token { key, is_whole, sequences, .. }, is_for_all) = self.token(member, text)?;
        let sequences = sequences.into_map();
        let has_all = covered.teams.iter().all(|team| sequences.contains_key(&team.number));
        let is_alike = key == xxh3_64(&covered.caller.key) || (is_for_all && covered.is_for_all);
        if has_all || (is_whole && is_alike) { Ok(sequences) } else { Err(wrong(member)) }
    }

    /// The sequence number in the `at` of a read of one team. A key across teams may give the snapshot of a search of several.
    pub fn sequence_at(&self, caller: &Caller, at: &str) -> Result<u64> {
        match self.tokens(caller.team).read("at", at) {
            Err(Error::Invalid(_)) if caller.account() != caller.team => {
                self.token("at", at)?.0.sequences.into_map().remove(&caller.team).ok_or_else(|| wrong("at"))
            }
            sequence => sequence,
        }
    }

    /// The teams to search. One that is newer than `at` is left out, and all spans of one that is newer than `after` are new.
    pub(super) fn parts_of(&self, covered: &Covered, request: &SearchRequest) -> Result<BTreeMap<usize, Part>> {
        let read =
            |member, text: &Option<String>| text.as_ref().map(|it| self.sequences(covered, member, it)).transpose();
        let (at, after) = (read("at", &request.at)?, read("after", &request.after)?);
        let parts = covered.teams.iter().map(|team| {
            let [at, saved_after] = [&at, &after].map(|sequences| sequences.as_ref()?.get(&team.number).copied());
            Part { at, saved_after, ..Part::default() }
        });
        Ok(parts.enumerate().filter(|(_, part)| part.at.is_some() == at.is_some()).collect())
    }

    /// Those that a snapshot lists, and whether it would have had any other team of its key.
    pub fn sequences_in(&self, snapshot: &str) -> Result<(BTreeMap<TeamId, u64>, bool)> {
        let Token { is_whole, sequences, .. } = self.token("after", snapshot)?.0;
        Ok((sequences.into_map(), is_whole))
    }
}
