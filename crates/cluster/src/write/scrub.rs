//! Reads this node's journal back, and mends its damaged records from the other holders.
//!
//! Most extents are sealed within seconds. In an outage of the bucket they stay for hours, and their copies could rot one by one.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use tokio::time::sleep;

use super::Writing;
use crate::{
    base::fault::{Fault, Outcome},
    tails::team_of,
};

/// Only what has been in the journal for this long is read, so a cluster that seals in time reads nothing.
const ROUND: Duration = Duration::from_secs(60);
const BYTES_PER_SECOND: f64 = (16 << 20) as f64;
const MEND_EVERY: Duration = Duration::from_secs(1);
/// After a record that could not be mended.
const REST: Duration = Duration::from_secs(4);

pub async fn read_back(writing: Arc<Writing>) {
    let (replica, journal) = (&writing.replica, &writing.replica.journal);
    loop {
        let lengths = BTreeMap::from_iter(journal.streams().into_iter().map(|stream| (stream, journal.len(stream))));
        writing.cx.tasks.tick(ROUND).await;
        for (stream, len) in lengths {
            let mut from = 0;
            while from < len.min(journal.len(stream)) {
                let (sound, bytes) = replica.read_back(stream, from).await;
                from += sound.max(1);
                sleep(Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND)).await;
            }
        }
    }
}

/// Mends the records that any read has found damaged.
pub async fn mend(writing: Arc<Writing>) {
    loop {
        writing.cx.tasks.pause(MEND_EVERY).await;
        let mut outcome = Ok(());
        for (stream, batch) in writing.replica.journal.unreadable() {
            outcome = outcome.and(writing.mend(stream, batch).await);
        }
        if let Err(fault) = outcome {
            tracing::warn!(%fault, "a record in the journal is damaged, and could not be mended so far");
            sleep(REST).await;
        }
    }
}

impl Writing {
    async fn mend(&self, stream: u128, batch: u32) -> Outcome<()> {
        let (team, id) = (team_of(stream), stream as u64);
        let view = self.views.latest(team).await?.view;
        let Some(extent) = view.fresh.extents.get(&id) else { return Ok(()) };
        let record = self.replica.read_anywhere(&self.cx, stream, batch, &extent.replicas).await?.into_iter().next();
        let record = record.ok_or_else(|| Fault::elsewhere("no holder can read it; see `tidewrack accept-loss`"))?;
        self.replica.journal.mend(stream, batch, record).await?;
        tracing::warn!(team, extent = id, batch, "a record in the journal was damaged, and has been mended");
        Ok(())
    }
}
