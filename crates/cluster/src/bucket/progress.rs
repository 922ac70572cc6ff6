//! Shows whether the first of several endpoints is older than the others, as a copy of it is beside the originals.
//!
//! Checkpoints are only at the first. So a leader notes each one's number at the other endpoints that have its new objects. That
//! record is written over, since a late write only leaves a lower number.

use std::{collections::BTreeSet, time::Duration};

use futures::future::{join_all, try_join_all};
use tidewrack_engine::{Store, StoreError};
use tokio::time::timeout;

use super::{Charter, encode, endpoints::offer, get, sound};

const LAST_RUN: &str = "reached/run";
const PATIENCE: Duration = Duration::from_secs(1);

fn name(charter: &Charter, group: u32) -> String {
    charter.name(&format!("reached/{group}"))
}

/// The first endpoint must have the checkpoint with this number, which is the first to list the objects. A note that is slow or
/// fails goes on by itself, since revocations wait for the next checkpoint.
pub async fn note(store: &Store, charter: &Charter, (group, number): (u32, u64), objects: &BTreeSet<u128>) {
    let (name, used) = (name(charter, group), BTreeSet::from_iter(objects.iter().map(|&id| store.endpoint_of(id))));
    let others = store.each_endpoint().enumerate().skip(1).filter(|(at, _)| used.contains(at));
    let notes = Vec::from_iter(others.map(|(_, endpoint)| {
        let name = name.clone();
        tokio::spawn(async move { offer(&endpoint, &name, encode(&number)).await })
    }));
    timeout(PATIENCE, join_all(notes)).await.ok();
}

/// The groups of which another endpoint knows a later checkpoint than the first has.
pub async fn groups_behind(store: &Store, charter: &Charter) -> Result<BTreeSet<u32>, StoreError> {
    let look = async |group| {
        let noted = highest(store, &name(charter, group)).await?;
        let is_behind = noted.is_some() && charter.checkpoints(store, group).await?.pop() < noted;
        Ok::<_, StoreError>(is_behind.then_some(group))
    };
    Ok(try_join_all((0..charter.groups).map(look)).await?.into_iter().flatten().collect())
}

/// Notes the number of a backup's run, once that has finished.
pub(super) async fn note_run(store: &Store, charter: &Charter, number: u64) -> Result<(), StoreError> {
    let note = async |endpoint: Store| endpoint.put_named(&charter.name(LAST_RUN), encode(&number)).await;
    try_join_all(store.each_endpoint().skip(1).map(note)).await.map(drop)
}

/// The last run that the other endpoints of a backup have heard of.
pub(super) async fn last_run(store: &Store, charter: &Charter) -> Result<Option<u64>, StoreError> {
    highest(store, &charter.name(LAST_RUN)).await
}

async fn highest(store: &Store, name: &str) -> Result<Option<u64>, StoreError> {
    let read = async |endpoint: Store| sound(get::<u64>(&endpoint, name).await);
    Ok(try_join_all(store.each_endpoint().skip(1).map(read)).await?.into_iter().max().flatten())
}

pub fn refusal(group: u32, way_on: &str) -> String {
    format!(
        "the store's first URL lacks a checkpoint of ledger group {group} that another of its URLs has heard of, so nothing was \
         changed. If the first is a copy, all must be, or the original cluster loses its objects. If no other cluster uses any \
         of them, {way_on}"
    )
}
