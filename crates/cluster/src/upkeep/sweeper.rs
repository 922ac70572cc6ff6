//! Drops what a node has cached or kept of objects that merges, deletions and retention have replaced.
//!
//! Eviction would get to them only once the caches were full, and to their tables last of all. So a node's memory would
//! follow all that it had ever read, and not what is stored, and its disk would keep traces that were deleted.

use std::{sync::Arc, time::Duration};

use tidewrack_engine::Class;
use tokio::time::sleep;

use super::{Upkeep, inventory::Inventory};

/// Together they are how long a deleted trace stays cached after its segment has been rewritten. A deputy adds a round.
const ROUND: Duration = Duration::from_secs(10);
/// Searches that planned before the swap may still read the objects.
const GRACE: Duration = Duration::from_secs(5);

pub async fn sweep(upkeep: Arc<Upkeep>) {
    loop {
        sleep(ROUND - GRACE).await;
        upkeep.checkers.forget_idle();
        upkeep.cx.metrics.fingerprint_bytes.set(upkeep.checkers.memory() as i64);
        let work = upkeep.cx.engine.work(0, Class::Upkeep);
        let (engine, kept) = (upkeep.cx.engine.clone(), upkeep.kept.clone());
        let objects = work.run(async move { &engine.cached_objects() | &kept.objects() }).await;
        let garbage = upkeep.obsolete_among(Inventory { objects, ..Inventory::default() }).await.garbage;
        sleep(GRACE).await;
        let (engine, kept) = (upkeep.cx.engine.clone(), upkeep.kept.clone());
        let forget = async move {
            kept.sweep(&garbage);
            if !garbage.is_empty() {
                engine.forget(&garbage);
            }
        };
        work.run(forget).await;
    }
}
