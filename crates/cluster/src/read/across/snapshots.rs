//! The `snapshot` of a search across teams, which lists each team's. Like [one team's](crate::read::token), it outlasts upgrades,
//! so its form must not change.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Part,
    tokens::{ByTeam, read, write},
};
use crate::{
    Covered, Error, Result, SearchRequest,
    ledger::TeamId,
    read::{Reading, token::checksum},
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
            sequences: ByTeam::of(covered, parts, |position| position.snapshot),
        };
        write(&token, checksum)
    }

    fn token(&self, member: &str, text: &str) -> Result<Token> {
        let token: Token = read(text, checksum).ok_or_else(|| wrong(member))?;
        if token.cluster == checksum(&self.cx.cluster.to_be_bytes()) { Ok(token) } else { Err(Error::CursorExpired) }
    }

    /// Keys expire, so another may go on from a snapshot of the very same teams.
    fn sequences(&self, covered: &Covered, member: &str, text: &str) -> Result<BTreeMap<TeamId, u64>> {
        let Token { key, is_whole, sequences, .. } = self.token(member, text)?;
        let sequences = sequences.into_map();
        let has_all = covered.teams.iter().all(|team| sequences.contains_key(&team.number));
        let fits = match key == xxh3_64(&covered.caller.key) {
            true => has_all || is_whole,
            false => has_all && sequences.len() == covered.teams.len(),
        };
        if fits { Ok(sequences) } else { Err(wrong(member)) }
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
    pub(in crate::read) fn sequences_in(&self, snapshot: &str) -> Result<(BTreeMap<TeamId, u64>, bool)> {
        let Token { is_whole, sequences, .. } = self.token("after", snapshot)?;
        Ok((sequences.into_map(), is_whole))
    }
}
