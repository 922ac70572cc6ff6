//! A seal drops the copies that never stood. So it waits while the copies that they may have lost to are out of reach: if those
//! are given up, the [losers](crate::found::Losers) take their place.

use std::time::Duration;

use futures::{StreamExt, future::ready, stream::FuturesUnordered};
use tokio::time::timeout;

use super::Worker;
use crate::{
    base::fault::{Fault, Outcome},
    ledger::{Extent, VOID, View},
    tails::{Holds, stream},
};

/// Only so many of a team's oldest extents wait, so that a client which resends much can't build a backlog.
const OLDEST: usize = 16;
const PATIENCE: Duration = Duration::from_secs(2);

impl Worker {
    /// Fails if the extent has such copies, and no holder of another extent answers with all of that.
    pub(super) async fn check_winners(&self, view: &View, id: u64, extent: &Extent) -> Outcome<()> {
        let has_losers =
            extent.saved.contains(&VOID) || view.marks_within(extent.bounds()).any(|it| it.saved == it.replaced);
        if !has_losers || !view.extents.keys().take(OLDEST).any(|&old| old == id) {
            return Ok(());
        }
        let others =
            view.extents.iter().take(OLDEST).filter(|(other, it)| **other != id && it.sequences().next().is_some());
        for (&other, held) in Vec::from_iter(others) {
            let (holds, batches) = (Holds(stream(view.team, other)), held.saved.len() as u32);
            if self.replica.journal.len(holds.0) >= batches {
                continue;
            }
            let lengths = FuturesUnordered::from_iter(held.replicas.iter().map(|node| self.cx.call(node, &holds)));
            if timeout(PATIENCE, lengths.any(|len| ready(len.is_ok_and(|len| len >= batches)))).await != Ok(true) {
                return Err(Fault::elsewhere(format!(
                    "extent {other} is out of reach, and may have replaced spans of this one"
                )));
            }
        }
        Ok(())
    }
}
