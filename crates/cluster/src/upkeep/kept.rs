//! Has an extent that is [kept](crate::ledger::unsecured) for a missing segment or checkpoint copied to the nodes that take its holders' places.
//!
//! No seal will end it. So after each change of a member, arrivals and drains wait until its holders have been seen to.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, future::join_all, stream};
use tidewrack_mesh::Addr;
use tokio::time::{Instant, sleep};

use super::Upkeep;
use crate::{
    base::fault::Outcome,
    ledger::{Command, Extent, TeamId, root::Standing},
    tails::{Records, stream},
};

const ROUND: Duration = Duration::from_millis(500);
/// How long a node that seems fit and takes no copy is waited for, once another that stays has one.
const PATIENCE: Duration = Duration::from_secs(30);
/// A silent holder keeps each extent waiting until its call fails, so several wait together.
const AT_ONCE: usize = 16;

pub async fn follow_holders(upkeep: Arc<Upkeep>, group: u32) {
    let mut settled = Instant::now();
    loop {
        sleep(ROUND).await;
        let state = upkeep.ledger.groups.leading(group).map(|ledger| (ledger.kept_in_doubt(), ledger.rule_version()));
        let Some((kept, version)) = state.filter(|(kept, _)| !kept.is_empty()) else {
            settled = Instant::now();
            continue;
        };
        upkeep.members.compare_rules(group, version).await.ok();
        let upkeep = &upkeep;
        let copies = Vec::from_iter(kept.into_iter().map(|((team, id), extent)| async move {
            if let Err(fault) = upkeep.copy_kept((team, id), &extent, settled.elapsed() < PATIENCE).await {
                tracing::warn!(team, extent = id, %fault, "the extent of a missing segment could not be copied so far");
            }
        }));
        stream::iter(copies).buffer_unordered(AT_ONCE).count().boxed().await;
    }
}

impl Upkeep {
    async fn copy_kept(&self, (team, id): (TeamId, u64), extent: &Extent, is_patient: bool) -> Outcome<()> {
        let (placement, before) = (self.members.placement(), &extent.replicas);
        let stays = |node: &Addr| placement.roster.members.get(node).is_some_and(|it| it.standing == Standing::Serving);
        let first = before.iter().chain(placement.writers(team)).find(|node| stays(node) && placement.is_fit(node));
        let wanted = first.map(|first| placement.holders(first, |node| before.contains(node))).unwrap_or_default();
        let copy =
            Records::Complete { stream: stream(team, id), batches: extent.saved.len() as u32, holders: before.clone() };
        let asked = Vec::from_iter(BTreeSet::from_iter(before.iter().chain(&wanted)));
        let outcomes = join_all(Vec::from_iter(asked.iter().map(|node| self.cx.call(node, &copy)))).await;
        let whole = Vec::from_iter(asked.iter().zip(&outcomes).filter(|(_, it)| it.is_ok()).map(|(&node, _)| node));
        // If no node that answers has it, waiting would only keep the cluster from being mended.
        if !whole.is_empty() && (is_patient || !whole.iter().any(|node| stays(node))) {
            let is_needed = |node: &Addr| wanted.contains(node) && placement.is_fit(node);
            asked.iter().zip(outcomes).filter(|(node, _)| is_needed(node)).try_for_each(|(_, it)| it.map(drop))?;
        }
        let holds = |node: &&Addr| stays(node) && (before.contains(node) || whole.contains(node));
        let mut holders = Vec::from_iter(asked.into_iter().filter(holds).cloned());
        if !whole.iter().any(|node| stays(node)) {
            // One that is leaving may yet come back with it.
            holders.clone_from(before);
        }
        let command = Command::Kept { team, extent: id, holders, roster: placement.rule.version };
        self.ledger.groups.propose(self.ledger.group_of(team), command).await??;
        Ok(())
    }
}
