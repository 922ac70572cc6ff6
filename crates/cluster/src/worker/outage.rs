//! How seals wait for a bucket that is down. A few wait as jobs, with neither a view nor a tail in memory. The rest, which may be
//! thousands, are only closed extents in the ledger, and their groups' leaders hand them out as nodes have room.

use std::{convert::Infallible, pin::pin, sync::atomic::Ordering::Relaxed, time::Duration};

use bytes::Bytes;
use futures::future::try_join_all;
use tidewrack_engine::Store;
use tokio::{
    sync::OwnedSemaphorePermit,
    time::{Instant, sleep, timeout},
};

use super::Worker;
use crate::{
    base::fault::{Fault, Outcome},
    ledger::{Inputs, TeamId},
    members::Placement,
    tails::stream,
    views::Current,
};

/// A bucket that takes longer to answer may be down.
const PROMPT: Duration = Duration::from_millis(500);
/// The seal of a larger extent may wait for an upload while it has its tail in use. So it first sees that the bucket takes writes.
pub(super) const LARGE_BYTES: u64 = 1 << 20;

impl Worker {
    /// Takes on a seal, or leaves it for later. One that frees a tail needs no slot, unless the bucket is in the way.
    pub(super) fn take_seal(&self, team: TeamId, extent: u64) -> Outcome<Option<OwnedSemaphorePermit>> {
        if self.stuck.load(Relaxed) == 0 && self.replica.tails.is_kept(team, extent) {
            return Ok(None);
        }
        let bytes = self.replica.journal.record_lengths(stream(team, extent), 0).iter().sum();
        self.backlog_slots.take(bytes).map(Some).ok_or_else(|| {
            self.spare_tail(team, &Inputs::Extent(extent));
            Fault::elsewhere("busy with a backlog of seals")
        })
    }

    /// Waits for a bucket that was not prompt.
    async fn while_stuck(&self, wait: impl Future<Output = Outcome<()>>) -> Outcome<()> {
        self.stuck.fetch_add(1, Relaxed);
        let _stuck = scopeguard::guard((), |()| _ = self.stuck.fetch_sub(1, Relaxed));
        wait.await
    }

    /// The team's view for a job, once the bucket is ready for what that writes.
    pub(super) async fn view_for_job(&self, team: TeamId, inputs: &Inputs) -> Outcome<Current> {
        let current = self.views.latest(team).await?;
        let extent = if let Inputs::Extent(id) = inputs { current.view.fresh.extents.get(id) } else { None };
        if extent.is_some_and(|extent| extent.sequences().next().is_none()) {
            return Ok(current);
        }
        let bytes = extent.map_or(0, |extent| extent.content.bytes);
        let mut ready = pin!(async {
            self.bucket.check().await?;
            self.await_bucket_if_large(bytes).await
        });
        if let Ok(outcome) = timeout(PROMPT, &mut ready).await {
            return outcome.map(|()| current);
        }
        drop(current);
        self.spare_tail(team, inputs);
        self.while_stuck(ready).await?;
        self.views.latest(team).await
    }

    /// For a seal that is about to hold spans of an extent with so many bytes in memory until they are uploaded.
    pub(super) async fn await_bucket_if_large(&self, bytes: u64) -> Outcome<()> {
        if bytes > LARGE_BYTES { self.try_a_write().await } else { Ok(()) }
    }

    /// Runs beside a job. A seal that is under way, or queued behind others, may be waiting for the bucket too.
    pub(super) async fn spare_tail_if_stuck(&self, team: TeamId, inputs: &Inputs) -> Infallible {
        while let Inputs::Extent(_) = inputs {
            sleep(PROMPT).await;
            if !matches!(timeout(2 * PROMPT, self.try_a_write()).await, Ok(Ok(()))) {
                self.spare_tail(team, inputs);
                self.while_stuck(self.try_a_write()).await.ok();
                break;
            }
        }
        std::future::pending().await
    }

    /// Lets a seal's tail be dropped, so that writes don't wait for its memory.
    pub(super) fn spare_tail(&self, team: TeamId, inputs: &Inputs) {
        if let Inputs::Extent(extent) = inputs {
            self.replica.tails.spare(stream(team, *extent), Duration::ZERO);
        }
    }

    /// Writes an empty record to each endpoint, unless another job has just done so. One that lags gets no objects, and is not awaited.
    async fn try_a_write(&self) -> Outcome<()> {
        let mut written = self.written.lock().await;
        if written.is_none_or(|at| at.elapsed() > PROMPT) {
            let name = self.bucket.charter.name(&format!("probes/{:016x}", Placement::hash(&self.cx.me)));
            let write = async |endpoint: Store| {
                let lags = async {
                    while !endpoint.has_lagging_endpoint() {
                        sleep(PROMPT / 5).await;
                    }
                };
                tokio::select! {
                    biased;
                    () = lags => Ok(()),
                    written = endpoint.put_named(&name, Bytes::new()) => written,
                }
            };
            try_join_all(self.cx.engine.store().each_endpoint().map(write)).await?;
            *written = Some(Instant::now());
        }
        Ok(())
    }
}
