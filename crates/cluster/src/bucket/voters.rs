//! The bucket as the witness of a cluster's Raft groups: who votes in each, and how far its checkpoints reach.
//!
//! A group's records of voters are numbered, written only where there is none, and never deleted. The highest counts,
//! so a write that lands late changes nothing.

use std::{collections::BTreeSet, sync::Arc};

use futures::{FutureExt, TryFutureExt, future::BoxFuture};
use serde::{Deserialize, Serialize};
use tidewrack_engine::{Store, StoreError};
use tidewrack_mesh::{
    Addr,
    raft::{Seating, Testimony, Witness},
};

use super::{Bucket, Charter, Record, encode, get, sound};
use crate::base::fault::{Fault, Outcome};

/// Where earlier releases noted the root group's voters.
const UNNUMBERED: &str = "voters";

/// A [`Seating`], as it is stored.
#[derive(Serialize, Deserialize)]
struct Noted((u64, u64), Vec<Addr>);

impl Record for Noted {
    type Former = Self;
}

/// The witness of the root group, or that of the teams' groups.
pub struct Voters {
    pub bucket: Arc<Bucket>,
    pub store: Store,
    pub of_root: bool,
}

impl Voters {
    /// The voters that a group was last noted to have.
    pub async fn last_noted(&self, group: u32) -> Result<Option<Seating>, StoreError> {
        if let (_, Some(seating)) = self.newest(group).await? {
            return Ok(Some(seating));
        }
        // It may be out of date, so it only says whom a group should ask that still has its founders for voters.
        let voters = sound(get(&self.store, &self.bucket.charter.name(UNNUMBERED)).await)?;
        Ok(voters.map(|voters| Seating { at: (0, 0), voters }))
    }

    fn folder(&self, group: u32) -> String {
        let group = if self.of_root { "root".to_owned() } else { group.to_string() };
        self.bucket.charter.name(&format!("voters-of/{group}/"))
    }

    /// The next free number, and the last record that is whole. A writer may have died before it saw that its own was not.
    async fn newest(&self, group: u32) -> Result<(u64, Option<Seating>), StoreError> {
        let folder = self.folder(group);
        let names = self.store.list_named(&folder).await?;
        let last = names.iter().filter_map(|name| name.strip_prefix(&folder)?.parse::<u64>().ok()).max();
        let next = last.map_or(0, |last| last + 1);
        for name in names.iter().rev() {
            if let Some(Noted(at, voters)) = sound(get(&self.store, name).await)? {
                return Ok((next, Some(Seating { at, voters })));
            }
        }
        Ok((next, None))
    }

    async fn append(&self, group: u32, seating: Seating) -> Outcome<()> {
        self.bucket.check().await?;
        loop {
            let (number, newest) = self.newest(group).await?;
            if newest.is_some_and(|newest| newest.at > seating.at) {
                return Err(Fault::elsewhere("it has the record of a later leader"));
            }
            let (name, record) =
                (format!("{}{number:020}", self.folder(group)), Noted(seating.at, seating.voters.clone()));
            if self.store.create_named(&name, encode(&record)).await? {
                return Ok(());
            }
        }
    }

    /// The number of a group's newest checkpoint. The root group has none.
    async fn progress(&self, group: u32) -> Result<u64, StoreError> {
        let numbers =
            if self.of_root { Vec::new() } else { self.bucket.charter.checkpoints(&self.store, group).await? };
        Ok(numbers.last().copied().unwrap_or(0))
    }
}

impl Witness for Voters {
    fn testify(&self, group: u32) -> BoxFuture<'_, Result<Testimony, String>> {
        futures::future::try_join(self.last_noted(group), self.progress(group))
            .map_ok(|(seating, progress)| Testimony { seating, progress })
            .map_err(|error| error.to_string())
            .boxed()
    }

    fn note(&self, group: u32, seating: Seating) -> BoxFuture<'_, Result<(), String>> {
        self.append(group, seating).map_err(|fault| fault.to_string()).boxed()
    }
}

/// The nodes that founded a cluster, and the last voters of its root group.
pub(super) async fn founders_and_voters(store: &Store, charter: &Charter) -> Result<BTreeSet<Addr>, StoreError> {
    let bucket = Arc::new(Bucket::new(charter.clone(), store.clone()));
    let noted = Voters { bucket, store: store.clone(), of_root: true }.last_noted(0).await?;
    let founders = sound(get::<Vec<Addr>>(store, &charter.name("founders")).await)?;
    Ok(founders.into_iter().chain(noted.map(|noted| noted.voters)).flatten().collect())
}
