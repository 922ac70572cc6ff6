//! How a job waits for a bucket that is down: with neither a view nor a tail in memory, since thousands may wait for hours.

use std::{convert::Infallible, pin::pin, time::Duration};

use bytes::Bytes;
use futures::future::try_join_all;
use tidewrack_engine::Store;
use tokio::time::{Instant, sleep, timeout};

use super::Worker;
use crate::{
    base::fault::Outcome,
    ledger::{Inputs, TeamId},
    members::Placement,
    tails::stream,
    views::Current,
};

/// A bucket that takes longer to answer may be down.
const PROMPT: Duration = Duration::from_millis(500);
/// The seal of a larger extent may wait for an upload while it has its tail in use. So it first sees that the bucket takes writes.
const LARGE_BYTES: u64 = 1 << 20;

impl Worker {
    /// The team's view for a job, once the bucket is ready for what that writes.
    pub(super) async fn view_for_job(&self, team: TeamId, inputs: &Inputs) -> Outcome<Current> {
        let current = self.views.latest(team).await?;
        let extent = if let Inputs::Extent(id) = inputs { current.view.extents.get(id) } else { None };
        if extent.is_some_and(|extent| extent.sequences().next().is_none()) {
            return Ok(current);
        }
        let is_large = extent.is_some_and(|extent| extent.content.bytes > LARGE_BYTES);
        let mut ready = pin!(async {
            self.bucket.check().await?;
            if is_large { self.try_a_write().await } else { Ok(()) }
        });
        if let Ok(outcome) = timeout(PROMPT, &mut ready).await {
            return outcome.map(|()| current);
        }
        drop(current);
        self.spare_tail(team, inputs);
        ready.await?;
        self.views.latest(team).await
    }

    /// Runs beside a job. A seal that is under way, or queued behind others, may be waiting for the bucket too.
    pub(super) async fn spare_tail_if_stuck(&self, team: TeamId, inputs: &Inputs) -> Infallible {
        while let Inputs::Extent(_) = inputs {
            sleep(PROMPT).await;
            if !matches!(timeout(2 * PROMPT, self.try_a_write()).await, Ok(Ok(()))) {
                self.spare_tail(team, inputs);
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

    /// Writes an empty record to each endpoint, unless another job has just done so.
    async fn try_a_write(&self) -> Outcome<()> {
        let mut written = self.written.lock().await;
        if written.is_none_or(|at| at.elapsed() > PROMPT) {
            let name = self.bucket.charter.name(&format!("probes/{:016x}", Placement::hash(&self.cx.me)));
            let write = async |endpoint: Store| endpoint.put_named(&name, Bytes::new()).await;
            try_join_all(self.cx.engine.store().each_endpoint().map(write)).await?;
            *written = Some(Instant::now());
        }
        Ok(())
    }
}
