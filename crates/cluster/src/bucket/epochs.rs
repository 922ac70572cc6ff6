//! Claims epochs in the bucket, which outlives any ledger. `epochs/{number}` holds a random number of its claimant.
//!
//! A copy of the bucket has the same cluster's id, so only these marks tell the histories apart that go on from each. The other
//! endpoints have the latest as `last-epoch`. So a cluster notices if a copy of its first endpoint has gone on with one of them.

use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tidewrack_engine::{Store, StoreError};

use super::{Charter, Record, deed::Deed, endpoints::offer};
use crate::{
    base::random::Random,
    bucket,
    ledger::epoch::{self, Epoch},
};

const FOLDER: &str = "epochs/";
const LAST: &str = "last-epoch";

/// An epoch, and its claimant's number.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mark {
    pub epoch: Epoch,
    pub number: u64,
}

impl Record for Mark {
    type Former = Self;
}

impl Mark {
    /// That of an endpoint other than the first.
    pub(super) async fn at(endpoint: &Store) -> Result<Option<Self>, StoreError> {
        bucket::sound(bucket::get(endpoint, LAST).await)
    }

    /// Whether it was claimed in this bucket. If the record has been lost, a checkpoint of that epoch or a later one will do.
    pub(super) async fn is_in(self, store: &Store) -> Result<bool, StoreError> {
        match bucket::get::<u64>(store, &format!("{FOLDER}{}", self.epoch)).await {
            Ok(None) => {}
            Err(StoreError::Corrupt(_)) => return Ok(true),
            number => return Ok(number? == Some(self.number)),
        }
        Ok(last_of_checkpoints(store, &folder_of_checkpoints(store).await?).await? >= Some(self.epoch))
    }
}

/// The highest epoch that was claimed, or 0. A claim is written once, so a rule that expires old objects may have taken its record.
pub async fn last(store: &Store) -> Result<Epoch, StoreError> {
    last_beside(store, &folder_of_checkpoints(store).await?).await
}

/// The same in one round trip, for a cluster that knows the bucket to be its own.
pub async fn last_for(store: &Store, charter: &Charter) -> Result<Epoch, StoreError> {
    last_beside(store, &charter.name("checkpoints/")).await
}

async fn last_beside(store: &Store, checkpoints: &str) -> Result<Epoch, StoreError> {
    let (claimed, reached) = futures::try_join!(last_in(store, FOLDER), last_of_checkpoints(store, checkpoints))?;
    Ok(claimed.max(reached.unwrap_or(0)))
}

/// That of the checkpoints that a restore would go by.
async fn folder_of_checkpoints(store: &Store) -> Result<String, StoreError> {
    let deed = bucket::sound(Deed::read(store).await)?;
    Ok(deed.map(|deed| deed.title.origin().charter.name("checkpoints/")).unwrap_or_default())
}

async fn last_in(store: &Store, folder: &str) -> Result<Epoch, StoreError> {
    let names = store.list_named(folder).await?;
    Ok(names.iter().filter_map(|name| name.strip_prefix(folder)?.parse().ok()).max().unwrap_or(0))
}

/// An epoch that is above all earlier ones, and that nobody else gets.
pub async fn claim(store: &Store, random: &Random) -> Result<Mark, StoreError> {
    let number = random.number();
    for last in last(store).await?..Epoch::MAX {
        let mark = Mark { epoch: last + 1, number };
        if store.create_named(&format!("{FOLDER}{}", mark.epoch), bucket::encode(&number)).await? {
            let note = async |endpoint: Store| offer(&endpoint, LAST, bucket::encode(&mark)).await;
            return try_join_all(store.each_endpoint().skip(1).map(note)).await.map(|_| mark);
        }
    }
    Err(StoreError::Corrupt("the bucket has no epoch left".into()))
}

/// Gives the other endpoints the `old` cluster's mark again, after a restore that has come to nothing.
pub(super) async fn give_back(store: &Store, old: &Charter) -> Result<(), StoreError> {
    let give = async |endpoint: Store| {
        let epoch = last_of_checkpoints(store, &old.name("checkpoints/")).await?.unwrap_or(0);
        let number = bucket::sound(bucket::get(store, &format!("{FOLDER}{epoch}")).await)?;
        match (Mark::at(&endpoint).await?.filter(|mark| mark.epoch > epoch), number) {
            (None, _) => Ok(()),
            (_, Some(number)) => endpoint.put_named(LAST, bucket::encode(&Mark { epoch, number })).await,
            (_, None) => endpoint.delete_named(LAST).await,
        }
    };
    try_join_all(store.each_endpoint().skip(1).map(give)).await.map(drop)
}

/// The highest epoch of the checkpoints in a folder.
async fn last_of_checkpoints(store: &Store, folder: &str) -> Result<Option<Epoch>, StoreError> {
    let number = |name: &String| name.split_once("/checkpoints/")?.1.rsplit('/').next()?.parse().ok();
    Ok(store.list_named(folder).await?.iter().filter_map(number).map(epoch::of).max())
}

/// Keeps `to` from giving out an epoch that `from` has.
pub async fn carry_over(from: &Store, to: &Store) -> Result<(), StoreError> {
    match last(from).await? {
        0 => Ok(()),
        last => to.create_named(&format!("{FOLDER}{last}"), bucket::encode(&0_u64)).await.map(drop),
    }
}

impl Charter {
    /// The name of the record by which an `accept-loss` shuts out a group's leaders of earlier epochs.
    pub fn fence_name(&self, group: u32, epoch: Epoch) -> String {
        self.name(&format!("fences/{group}/{epoch}"))
    }

    /// The epoch of a group's latest fence, or 0.
    pub async fn last_fence(&self, store: &Store, group: u32) -> Result<Epoch, StoreError> {
        last_in(store, &self.name(&format!("fences/{group}/"))).await
    }
}
