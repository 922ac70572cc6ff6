//! Getting all that is saved into the bucket, and from there into a backup.

use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, StreamExt, future::try_join_all, stream};
use tidewrack_mesh::Addr;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::{Parts, join::left_of};
use crate::{
    Error, Node, Result,
    base::fault::{Fault, Outcome},
    bucket::{
        backup::transfer::{Transfer, Transferred},
        restore,
    },
    ledger::{Answer, Command, ExtentSummary, Query, removals::Removed},
    upkeep::{Checkpointed, Needed},
    worker::Assign,
};

const POLL: Duration = Duration::from_millis(100);
/// A flush gives up when no extent has been sealed for this long.
const STUCK: Duration = Duration::from_secs(60);
const BETWEEN_WRITES: Duration = Duration::from_millis(400);
const WRITE_PATIENCE: Duration = Duration::from_millis(4_700);
/// When a seal or a checkpoint has taken this long, its nodes are asked whether the bucket refuses it.
const SLOW: Duration = Duration::from_millis(2_500);
/// Leaves time to refuse within five seconds.
const REMOVAL_PATIENCE: Duration = Duration::from_millis(4_400);

impl Node {
    /// Returns once everything saved before the call is sealed, and can be restored from the bucket alone. That then has
    /// checkpoints with at least the numbers returned, one for each group.
    #[crate::boxed]
    pub async fn flush(&self) -> Result<Vec<u64>> {
        let parts = &self.0;
        parts.bucket.is_kept()?;
        let seal = async { Ok((parts.ledger.strays().await?, parts.seal_extents().await?)) };
        let (strays, ()) = parts.while_writable(seal).await?;
        let numbers = parts.while_writable(parts.vouch_for_bucket()).await?;
        if !strays.is_empty() {
            return Err(Fault::unavailable("batches from before a loss are not in the bucket yet").into());
        }
        parts.bucket.is_kept()?;
        Ok(numbers)
    }

    /// Has some node do a transfer to the backup of this cluster that is at these URLs.
    #[crate::boxed]
    pub async fn back_up(&self, to: Vec<String>, transfer: Transfer) -> Result<Transferred> {
        Ok(self.0.upkeep.back_up(to, transfer).await?)
    }

    /// Flushes, and starts merging each team's segments into as few as the caps allow.
    #[crate::boxed]
    pub async fn compact(&self) -> Result<()> {
        let parts = &self.0;
        parts.bucket.is_kept()?;
        parts.while_writable(parts.seal_extents()).await?;
        let start = (0..parts.ledger.group_count).map(|group| parts.ledger.groups.propose(group, Command::Compact));
        try_join_all(start).await.map_err(Fault::from)?;
        Ok(())
    }
}

impl Parts {
    /// Does work that waits for writes to the bucket, but fails within 5 s once that takes none.
    async fn while_writable<T>(&self, work: impl Future<Output = Outcome<T>>) -> Outcome<T> {
        let refused = async {
            let mut accepted = Instant::now();
            loop {
                sleep(BETWEEN_WRITES).await;
                match timeout_at(accepted + WRITE_PATIENCE, self.bucket.try_writing()).await {
                    Ok(Ok(_)) => accepted = Instant::now(),
                    // Other nodes do the work of one that is alone in this.
                    _ if self.members.health.has_bucket().is_err() => accepted = Instant::now(),
                    Ok(Err(_)) if accepted.elapsed() + BETWEEN_WRITES < WRITE_PATIENCE => {}
                    Ok(Err(error)) => {
                        // If it fails reads too, that is found meanwhile, and is the better thing to say.
                        sleep_until(accepted + WRITE_PATIENCE).await;
                        return Fault::unavailable(format!("the bucket takes no writes: {error}"));
                    }
                    Err(_) => return Fault::unavailable("the bucket does not answer writes"),
                }
            }
        };
        tokio::select! {
            biased;
            outcome = self.bucket.while_reachable(work) => outcome,
            fault = refused => Err(fault),
        }
    }

    /// Seals the extents that exist now.
    async fn seal_extents(&self) -> Outcome<()> {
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
            if round % 4 == 0 && progress.elapsed() > SLOW {
                self.fail_if_hindered(&waiting[round / 4 % waiting.len()].replicas).await?;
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

    /// Fails if the bucket keeps refusing a write of one of these nodes. Those that don't answer at once are passed over.
    async fn fail_if_hindered(&self, nodes: &[Addr]) -> Outcome<()> {
        let ask = async |node| match timeout(BETWEEN_WRITES, self.cx.call(node, &Checkpointed::Unhindered)).await {
            Ok(Err(refusal @ Fault::Final(_))) => Err(refusal),
            _ => Ok(()),
        };
        try_join_all(Vec::from_iter(nodes.iter().map(ask))).boxed().await.map(drop)
    }

    /// Has a node checkpoint its group, unless the bucket keeps refusing that.
    async fn checkpoint_at(&self, node: &Addr, asked: Bytes) -> Outcome<Vec<Needed>> {
        let refused = async {
            sleep(SLOW).await;
            loop {
                self.fail_if_hindered(std::slice::from_ref(node)).await?;
                sleep(BETWEEN_WRITES).await;
            }
        };
        tokio::select! {
            biased;
            outcome = self.members.send_around::<Checkpointed>(node, asked) => outcome,
            refusal = refused => refusal,
        }
    }

    /// Has every group checkpointed, and sees that the bucket has the segments that a restore would need. Returns the
    /// checkpoints' numbers.
    async fn vouch_for_bucket(&self) -> Outcome<Vec<u64>> {
        let (store, (numbers, needed)) = (self.cx.engine.store(), self.checkpoint_all().await?);
        if needed.is_empty() {
            return Ok(numbers);
        }
        let listed = store.lengths().await?;
        let doubtful = needed
            .iter()
            .filter(|needed| needed.was_damaged || listed.get(&needed.object.id) != Some(&needed.object.len));
        let damaged =
            restore::damaged(store, doubtful.map(|needed| needed.object).collect(), false, drop).boxed().await?;
        if damaged.is_empty() {
            return Ok(numbers);
        }
        // A merge may have replaced them meanwhile.
        let needed = self.checkpoint_all().await?.1.into_iter().map(|needed| needed.object.id);
        match &Vec::from_iter(needed.filter(|id| damaged.contains(id)))[..] {
            [] => Ok(numbers),
            lost @ [first, ..] => Err(Fault::Final(Error::Damaged(format!(
                "all that can be is sealed, but {} of the bucket's segments are missing or corrupt, such as {first:032x}; \
                 `tidewrack restore` without --yes names them, so that you can put them back",
                lost.len()
            )))),
        }
    }

    /// Returns once the bucket has the group's state. No loss then takes back a commit whose spans remain.
    pub(super) async fn checkpoint(&self, group: u32) -> Outcome<()> {
        self.while_writable(self.wait_for_checkpoint(group, Checkpointed::whole)).await.map(drop)
    }

    /// Revokes a key or deletes a team, which is gone with any of `removed`. It returns once no loss can bring that back, or fails
    /// within five seconds. So it does if there is no such thing, since an earlier try may have got no further than the ledger.
    pub(super) async fn remove<T>(
        &self,
        group: u32,
        removed: &[Removed],
        removal: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let (began, outcome) = (Instant::now(), removal.await);
        if !matches!(outcome, Ok(_) | Err(Error::NotFound(_))) {
            return outcome;
        }
        let mut cause = Fault::unavailable("the bucket has not taken the change yet");
        let stored = async {
            let call = |group, durable| Checkpointed::without(group, durable, removed);
            while let Err(fault) = self.wait_for_checkpoint(group, call).await {
                cause = fault;
                sleep(BETWEEN_WRITES).await;
            }
        };
        if timeout_at(began + REMOVAL_PATIENCE, stored.boxed()).await.is_ok() {
            return outcome;
        }
        let state = match outcome.is_ok() {
            true => "what was revoked or deleted is out of use, but a restore could still bring it back",
            false => {
                "there is no such key or team; if an earlier try removed it, it is out of use, but a restore could still bring it back"
            }
        };
        Err(Fault::unavailable(format!("{state}; repeat the request: {cause}")).into())
    }

    async fn checkpoint_all(&self) -> Outcome<(Vec<u64>, Vec<Needed>)> {
        let groups = try_join_all(
            (0..self.ledger.group_count).map(|group| self.wait_for_checkpoint(group, Checkpointed::whole)),
        )
        .await?;
        let (numbers, needed): (_, Vec<_>) = groups.into_iter().unzip();
        Ok((numbers, needed.into_iter().flatten().collect()))
    }

    async fn wait_for_checkpoint(&self, group: u32, call: impl Fn(u32, u64) -> Bytes) -> Outcome<(u64, Vec<Needed>)> {
        let Answer::Durable(durable) = self.ledger.query(group, Query::Durable).await? else {
            return Err(Fault::garbled());
        };
        let mut fault = Fault::unavailable("the group has no leader");
        for _ in 0..20 {
            let placement = self.members.placement();
            for voter in self.members.healthy_first(&placement, placement.roster.voters[group as usize].clone()) {
                match self.checkpoint_at(&voter, call(group, durable)).await {
                    Err(passing @ Fault::Elsewhere(_)) => fault = passing,
                    outcome => return Ok((durable, outcome?)),
                }
            }
            sleep(2 * POLL).await;
        }
        Err(fault)
    }
}
