//! Shuts a group's lost leader out of the bucket. It may only be cut off, and would delete what the rescued state lists.
//!
//! A leader stores its checkpoint, and then looks for a fence before it deletes anything. The command stores its fence, and then
//! reads the checkpoints again. So one of them sees the other.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tidewrack_mesh::Addr;
use tokio::time::sleep;

use super::{
    Parts,
    look::{Plan, Source},
};
use crate::{
    Error,
    base::{
        fault::{Fault, Outcome},
        peer::{Call, Service},
    },
    bucket::{self, progress},
    ledger::{
        Answer, Query,
        epoch::{self, Epoch},
    },
};

const PAUSE: Duration = Duration::from_secs(1);

/// Asks a node whether it is carrying out a command.
#[derive(Serialize, Deserialize)]
pub(in crate::node) struct IsRescuing;

impl Call for IsRescuing {
    const SERVICE: Service = Service::Rescuing;
    type Server = Parts;
    type Reply = bool;

    async fn serve(self, parts: Arc<Parts>, _: Bytes) -> Outcome<(bool, Vec<u8>)> {
        Ok((parts.rescuing.turn.try_lock().is_err(), Vec::new()))
    }
}

impl Parts {
    /// The number of each group's newest checkpoint.
    pub(super) async fn newest_checkpoints(&self) -> Outcome<Vec<Option<u64>>> {
        let newest = async |group| Ok(self.bucket.charter.checkpoints(self.cx.engine.store(), group).await?.pop());
        try_join_all((0..self.ledger.group_count).map(newest)).await
    }

    /// Refuses a list of URLs whose first is an older copy, since the others are then in use by another cluster.
    pub(super) async fn refuse_mixed_list(&self, given_up: &BTreeSet<u32>) -> Outcome<()> {
        match (&progress::groups_behind(self.cx.engine.store(), &self.bucket.charter).await? - given_up).first() {
            Some(&group) => Err(Error::Invalid(progress::refusal(group, "add --give-up-group")).into()),
            None => Ok(()),
        }
    }

    /// Fences the groups that lack their majority. It fails if one has stored a checkpoint since those that were `seen`.
    pub(super) async fn fence(
        &self,
        plan: &Plan,
        epoch: Epoch,
        answering: &BTreeSet<Addr>,
        seen: &[Option<u64>],
    ) -> Outcome<()> {
        let (store, working) = (self.cx.engine.store(), plan.from(Source::Majority));
        let groups = Vec::from_iter((0..self.ledger.group_count).filter(|group| !working.contains(group)));
        let nodes = bucket::encode(&Vec::from_iter([&self.cx.me].into_iter().chain(answering)));
        let names = Vec::from_iter(groups.iter().map(|&group| self.bucket.charter.fence_name(group, epoch)));
        try_join_all(Vec::from_iter(names.iter().map(|name| store.create_named(name, nodes.clone())))).await?;
        let now = self.newest_checkpoints().await?;
        if groups.iter().any(|&group| now[group as usize] != seen[group as usize]) {
            try_join_all(Vec::from_iter(names.iter().map(|name| store.delete_named(name)))).await?;
            return Err(Fault::unavailable("a node has stored a checkpoint meanwhile, so nothing was changed"));
        }
        Ok(())
    }

    /// Deletes a fence if its command has ended, and has forced the group on none of the nodes that it had found.
    async fn lift(&self, group: u32, epoch: Epoch) -> Outcome<()> {
        let (store, name) = (self.cx.engine.store(), self.bucket.charter.fence_name(group, epoch));
        // A command goes on only once its fence is whole.
        if let Some(nodes @ [commander, ..]) = bucket::sound(bucket::get::<Vec<Addr>>(store, &name).await)?.as_deref() {
            let is_before = |answer| matches!(answer, Answer::Durable(durable) if epoch::of(durable) < epoch);
            if self.cx.call(commander, &IsRescuing).await?
                || !self.ledger.groups.leads_unrivalled(group, &nodes.iter().cloned().collect()).await?
                || !is_before(self.ledger.query(group, Query::Durable).await?)
            {
                return Ok(());
            }
        }
        tracing::info!(group, epoch, "an `accept-loss` was broken off, and the group goes on without it");
        Ok(store.delete_named(&name).await?)
    }
}

/// Lifts the fences that this node has met as a leader, where that is safe.
pub(in crate::node) async fn lift_fences(parts: Arc<Parts>) {
    let fences = &parts.upkeep.fences;
    loop {
        fences.subscribe().wait_for(|met| !met.is_empty()).await.ok();
        for (group, epoch) in fences.send_replace(BTreeSet::new()) {
            if let Err(fault) = parts.lift(group, epoch).await {
                tracing::warn!(group, %fault, "can't tell whether `accept-loss` has replaced this ledger group");
            }
        }
        sleep(PAUSE).await;
    }
}
