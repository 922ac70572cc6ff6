//! Queries about what is [common](crate::ledger::common) to the teams.

use std::{collections::BTreeSet, sync::Arc};

use futures::future::try_join_all;
use xxhash_rust::xxh3::xxh3_64;

use super::LedgerClient;
use crate::{
    NamedTeam,
    base::fault::{Fault, Outcome},
    ledger::{
        Answer, Query,
        common::{AcrossKey, CommonQuery, GROUP},
    },
};

impl LedgerClient {
    pub fn group_of_name(&self, name: &str) -> u32 {
        (xxh3_64(name.as_bytes()) % u64::from(self.group_count)) as u32
    }

    /// The teams of some groups, in order of name.
    pub async fn names(&self, groups: BTreeSet<u32>) -> Outcome<Vec<NamedTeam>> {
        let each = groups.into_iter().map(|group| self.query(group, Query::Common(CommonQuery::Names)));
        let mut teams = Vec::new();
        for answer in try_join_all(each).await? {
            let Answer::Names(more) = answer else { return Err(Fault::garbled()) };
            teams.extend(more);
        }
        teams.sort_by(|a, b| a.name.cmp(&b.name));
        Ok(teams)
    }

    /// The key across teams that has this hash, or all. Some may have expired.
    pub async fn stored_keys(&self, hash: Option<[u8; 32]>) -> Outcome<Vec<([u8; 32], Arc<AcrossKey>)>> {
        match self.query(GROUP, Query::Common(CommonQuery::Keys(hash))).await? {
            Answer::AcrossKeys(keys) => Ok(keys),
            _ => Err(Fault::garbled()),
        }
    }
}
