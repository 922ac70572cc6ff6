//! Whether a list of endpoints is the one that a cluster or a backup was made with.
//!
//! An object's endpoint follows from the list, and whoever takes an endpoint for their own deletes what they don't need
//! there. So each endpoint records its place in the list. If there are several they also share a mark, since the second
//! endpoints of a cluster and of its backup have the same place.

use tidewrack_engine::{Store, StoreError};
use xxhash_rust::xxh3::xxh3_64;

use super::{Charter, Record, agree, get};

pub const PLACE: &str = "place";
pub const MARK: &str = "mark";
pub const OUT_OF_ORDER: &str = "the store's URLs are not the cluster's list in the cluster's order";

/// What the endpoints say of a list.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Fit {
    Right,
    /// Nothing speaks against it, but it is new, or from before there were marks.
    Unclaimed,
    /// One of them knows nothing of it: its URL is mistyped, or it was emptied.
    Gap,
    Wrong,
}

/// A record whose writer died before it saw that it had arrived damaged is as good as none.
async fn sound<T: Record>(store: &Store, name: &str) -> Result<Option<T>, StoreError> {
    match get(store, name).await {
        Err(StoreError::Corrupt(_)) => Ok(None),
        read => read,
    }
}

/// Writes nothing.
pub async fn fit(store: &Store) -> Result<Fit, StoreError> {
    let (count, mut has_gap) = (store.each_endpoint().len(), false);
    // The first endpoint is marked last, so it is read first.
    let first = if count > 1 { sound::<u64>(store, MARK).await? } else { None };
    for (at, endpoint) in store.each_endpoint().enumerate() {
        let place = sound::<(usize, usize)>(&endpoint, PLACE).await?;
        let mark = if at > 0 { sound::<u64>(&endpoint, MARK).await? } else { first };
        let own = match (first, mark) {
            (None, Some(_)) => Charter::stored(store).await?.as_ref().map(mark_of),
            _ => first,
        };
        if place.is_some_and(|place| place != (at, count)) || (mark.is_some() && mark != own) {
            return Ok(Fit::Wrong);
        }
        has_gap |= if count > 1 { mark.is_none() } else { place.is_none() };
    }
    Ok(match (has_gap, first) {
        (false, _) => Fit::Right,
        (true, None) => Fit::Unclaimed,
        (true, Some(_)) => Fit::Gap,
    })
}

/// Makes a list that is not [`Fit::Wrong`] the right one for the stored charter. False if a rival got there first.
pub async fn claim(store: &Store, charter: &Charter) -> Result<bool, StoreError> {
    let endpoints = Vec::from_iter(store.each_endpoint());
    let (count, mark) = (endpoints.len(), sound(store, MARK).await?.unwrap_or(mark_of(charter)));
    for (at, endpoint) in endpoints.iter().enumerate().rev() {
        if (count > 1 && !agree(endpoint, MARK, &mark).await?) || !agree(endpoint, PLACE, &(at, count)).await? {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Nodes that claim a list at once agree on it. It stays when a restore replaces the charter.
fn mark_of(charter: &Charter) -> u64 {
    xxh3_64(&charter.proof) ^ charter.id
}
