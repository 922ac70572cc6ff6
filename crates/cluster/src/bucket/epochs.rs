//! Claims epochs in the bucket, which outlives any ledger. `epochs/{number}` holds a random mark of its claimant.

use tidewrack_engine::{Store, StoreError};

use crate::{base::random::Random, bucket, ledger::epoch::Epoch};

const FOLDER: &str = "epochs/";

/// The highest epoch that was claimed, or 0.
pub async fn last(store: &Store) -> Result<Epoch, StoreError> {
    let names = store.list_named(FOLDER).await?;
    Ok(names.iter().filter_map(|name| name.strip_prefix(FOLDER)?.parse().ok()).max().unwrap_or(0))
}

/// An epoch that is above all earlier ones, and that nobody else gets.
pub async fn claim(store: &Store, random: &Random) -> Result<Epoch, StoreError> {
    let mark = bucket::encode(&random.number());
    for last in last(store).await?..Epoch::MAX {
        if store.create_named(&format!("{FOLDER}{}", last + 1), mark.clone()).await? {
            return Ok(last + 1);
        }
    }
    Err(StoreError::Corrupt("the bucket has no epoch left".into()))
}

/// Keeps `to` from giving out an epoch that `from` has.
pub async fn carry_over(from: &Store, to: &Store) -> Result<(), StoreError> {
    match last(from).await? {
        0 => Ok(()),
        last => to.create_named(&format!("{FOLDER}{last}"), bucket::encode(&0_u64)).await.map(drop),
    }
}
