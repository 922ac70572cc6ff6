//! Getting all that is saved into the bucket.

use std::time::Duration;

use futures::{FutureExt, StreamExt, future::try_join_all, stream};
use tokio::time::{Instant, sleep};

use super::{Parts, join::left_of};
use crate::{
    Node, Result,
    base::fault::{Fault, Outcome},
    ledger::{Answer, Command, ExtentSummary, Query},
    upkeep::Checkpointed,
    worker::Assign,
};

const POLL: Duration = Duration::from_millis(100);
/// A flush gives up when no extent has been sealed for this long.
const STUCK: Duration = Duration::from_secs(60);

impl Node {
    /// Returns once everything saved before the call is sealed, and can be restored from the bucket alone.
    pub async fn flush(&self) -> Result<()> {
        let parts = &self.0;
        parts.bucket.is_kept()?;
        parts.bucket.while_reachable(parts.seal_all()).await?;
        let checkpoints = try_join_all((0..parts.ledger.group_count).map(|group| parts.wait_for_checkpoint(group)));
        parts.bucket.while_reachable(checkpoints).await?;
        Ok(parts.bucket.is_kept()?)
    }

    /// Flushes, and starts merging each team's segments into as few as the caps allow.
    pub async fn compact(&self) -> Result<()> {
        let parts = &self.0;
        parts.bucket.is_kept()?;
        parts.bucket.while_reachable(parts.seal_all()).await?;
        let start = (0..parts.ledger.group_count).map(|group| parts.ledger.groups.propose(group, Command::Compact));
        try_join_all(start).await.map_err(Fault::from)?;
        Ok(())
    }
}

impl Parts {
    /// Seals the extents that exist now.
    async fn seal_all(&self) -> Outcome<()> {
        let (mut waiting, mut progress) = (self.ledger.extents(None).await?, Instant::now());
        for round in 0.. {
            if waiting.is_empty() {
                break;
            }
            self.bucket.is_kept()?;
            if progress.elapsed() > STUCK {
                return Err(Fault::unavailable(format!(
                    "{} extents can't be sealed; is the object store up?",
                    waiting.len()
                )));
            }
            // Once an extent is closed, its group's leader sees to it.
            if round % 10 == 0 {
                let seal = async |held: &ExtentSummary| {
                    drop(self.upkeep.assign(Assign::seal(held.team, held.extent), held.replicas.clone()).await)
                };
                stream::iter(waiting.iter().filter(|held| !held.closed)).for_each_concurrent(64, seal).boxed().await;
            }
            sleep(POLL).await;
            let now = left_of(&waiting, self.ledger.extents(None).await?);
            if now.len() < waiting.len() {
                progress = Instant::now();
            }
            waiting = now;
        }
        Ok(())
    }

    async fn wait_for_checkpoint(&self, group: u32) -> Outcome<()> {
        let Answer::Durable(durable) = self.ledger.query(group, Query::Durable).await? else {
            return Err(Fault::garbled());
        };
        let mut fault = Fault::unavailable("the group has no leader");
        for _ in 0..20 {
            let placement = self.members.placement();
            for voter in self.members.healthy_first(&placement, placement.roster.voters[group as usize].clone()) {
                match self.cx.call(&voter, &Checkpointed { group, durable }).await {
                    Err(passing @ Fault::Elsewhere(_)) => fault = passing,
                    outcome => return outcome,
                }
            }
            sleep(2 * POLL).await;
        }
        Err(fault)
    }
}
