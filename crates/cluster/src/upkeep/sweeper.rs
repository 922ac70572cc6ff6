//! Drops what a node has cached of objects that merges, deletions and retention have replaced.
//!
//! Eviction would get to them only once the caches were full, and to their tables last of all. So a node's memory would
//! follow all that it had ever read, and not what is stored, and its disk would keep traces that were deleted.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use tidewrack_engine::Class;
use tokio::time::sleep;

use super::Upkeep;
use crate::ledger::{Answer, Query, object_maker};

/// Together they are how long a deleted trace stays cached after its segment has been rewritten.
const ROUND: Duration = Duration::from_secs(10);
/// Searches that planned before the swap may still read the objects.
const GRACE: Duration = Duration::from_secs(5);

pub async fn sweep(upkeep: Arc<Upkeep>) {
    loop {
        sleep(ROUND - GRACE).await;
        upkeep.checkers.forget_idle();
        upkeep.cx.metrics.fingerprint_bytes.set(upkeep.checkers.memory() as i64);
        let (engine, work) = (upkeep.cx.engine.clone(), upkeep.cx.engine.work(0, Class::Upkeep));
        let cached = work.run(async move { engine.cached_objects() }).await;
        let (engine, garbage) = (upkeep.cx.engine.clone(), garbage_among(&upkeep, cached).await);
        sleep(GRACE).await;
        if !garbage.is_empty() {
            work.run(async move { engine.forget(&garbage) }).await;
        }
    }
}

/// The objects of a group that does not answer are asked about again in the next round.
async fn garbage_among(upkeep: &Upkeep, objects: BTreeSet<u128>) -> BTreeSet<u128> {
    let mut groups = BTreeMap::<u32, Vec<_>>::new();
    objects.into_iter().for_each(|id| groups.entry(upkeep.ledger.group_of(object_maker(id).0)).or_default().push(id));
    let ask = async |(group, objects)| match upkeep.ledger.query(group, Query::Garbage(objects)).await {
        Ok(Answer::Garbage(objects)) => objects,
        _ => Vec::new(),
    };
    join_all(groups.into_iter().map(ask)).await.into_iter().flatten().collect()
}
