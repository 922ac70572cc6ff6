//! Shows whether the first of several endpoints is older than the others, as a copy of it is beside the originals.
//!
//! Checkpoints are only at the first. So a leader notes each one's number at the other endpoints that have its new objects. That
//! record is written over, since a late write only leaves a lower number.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use tidewrack_engine::{Store, StoreError};

use super::{Charter, encode, endpoints::offer, get, sound};

fn name(charter: &Charter, group: u32) -> String {
    charter.name(&format!("reached/{group}"))
}

/// The first endpoint must have the checkpoint with this number, which is the first to list the objects.
pub async fn note(
    store: &Store,
    charter: &Charter,
    (group, number): (u32, u64),
    objects: &BTreeSet<u128>,
) -> Result<(), StoreError> {
    let (name, used) = (name(charter, group), BTreeSet::from_iter(objects.iter().map(|&id| store.endpoint_of(id))));
    let others = Vec::from_iter(store.each_endpoint().enumerate().skip(1).filter(|(at, _)| used.contains(at)));
    try_join_all(Vec::from_iter(others.iter().map(|(_, it)| offer(it, &name, encode(&number))))).await.map(drop)
}

/// The groups of which another endpoint knows a later checkpoint than the first has.
pub async fn groups_behind(store: &Store, charter: &Charter) -> Result<BTreeSet<u32>, StoreError> {
    let look = async |group| {
        let read = async |endpoint: Store| sound(get::<u64>(&endpoint, &name(charter, group)).await);
        let noted = try_join_all(store.each_endpoint().skip(1).map(read)).await?.into_iter().max().flatten();
        let is_behind = noted.is_some() && charter.checkpoints(store, group).await?.pop() < noted;
        Ok::<_, StoreError>(is_behind.then_some(group))
    };
    Ok(try_join_all((0..charter.groups).map(look)).await?.into_iter().flatten().collect())
}

pub fn refusal(group: u32, way_on: &str) -> String {
    format!(
        "the store's first URL lacks a checkpoint of ledger group {group} that another of its URLs has heard of, so nothing was \
         changed. If the first is a copy, all must be, or the original cluster loses its objects. If no other cluster uses any \
         of them, {way_on}"
    )
}
