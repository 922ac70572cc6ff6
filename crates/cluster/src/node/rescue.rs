//! Going on without a majority that is lost for good, after saying what that may lose.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};
use tidewrack_mesh::Addr;

use super::Parts;
use crate::{
    Node, Result,
    base::{
        fault::Outcome,
        peer::{Call, Service},
    },
    bucket::epochs,
    ledger::{
        Command, ExtentSummary, Ledger, TeamCommand,
        root::{RootCommand, Standing},
    },
    tails::stream,
    write::Holds,
};

impl Node {
    /// Goes on without the nodes that don't answer, even if they are a majority. Unless `confirmed`, it only reports.
    pub async fn accept_loss(&self, confirmed: bool) -> Result<String> {
        let parts = &self.0;
        let (answering, silent) = parts.call_the_roll().await;
        if !confirmed {
            return Ok(format!(
                "Nodes that don't answer: {}.\n\
                 Going on removes them from the cluster, so they must be stopped for good, and their data folders never \
                 used again. Whatever only they held is lost: acknowledged spans that were not yet sealed, and the latest \
                 changes to teams, keys and deletions. Flushed spans are kept. Open cursors expire.",
                names(&silent)
            ));
        }
        // Two at once could each found a group anew, so all go to one node.
        Ok(parts.cx.call(answering.first().unwrap_or(&parts.cx.me), &AcceptLoss).await?)
    }
}

fn names(nodes: &[Addr]) -> String {
    if nodes.is_empty() { "none".into() } else { nodes.iter().map(Addr::as_str).collect::<Vec<_>>().join(", ") }
}

/// Asks a node to go on without those that don't answer it.
#[derive(Serialize, Deserialize)]
pub(super) struct AcceptLoss;

impl Call for AcceptLoss {
    const SERVICE: Service = Service::AcceptLoss;
    type Server = Parts;
    type Reply = String;

    async fn serve(self, parts: Arc<Parts>, _: Bytes) -> Outcome<(String, Vec<u8>)> {
        let _turn = parts.rescuing.lock().await;
        let (_, silent) = parts.call_the_roll().await;
        let lost = parts.go_on_without(&silent).await?;
        let removed = names(&silent);
        Ok((
            format!("Removed nodes: {removed}.\nGave up {lost} unsealed batches that no remaining node holds."),
            Vec::new(),
        ))
    }
}

impl Parts {
    /// The members that answer, and those that don't, in order.
    async fn call_the_roll(&self) -> (Vec<Addr>, Vec<Addr>) {
        let roster = self.members.placement().roster.clone();
        let members = roster.members.iter().filter(|(_, member)| member.standing != Standing::Left);
        let answers = members.map(async |(node, _)| (node.clone(), self.cx.call(node, &Holds(0)).await.is_ok()));
        let answers = join_all(answers).await;
        let those = |wanted| answers.iter().filter(|(_, ok)| *ok == wanted).map(|(node, _)| node.clone()).collect();
        (those(true), those(false))
    }

    /// Returns how many batches were given up.
    async fn go_on_without(&self, silent: &[Addr]) -> Outcome<u32> {
        let (store, groups) = (self.cx.engine.store(), self.ledger.group_count);
        self.bucket.check().await?;
        let epoch = epochs::claim(store, &self.cx.random).await?;
        let force = async |group: u32| {
            // The survivors' log may end before a checkpoint, which may have let objects be deleted.
            let leap = Command::Leap { epoch, checkpoint: self.bucket.charter.newest_checkpoint(store, group).await? };
            let voters = self.ledger.groups.force(group, epoch, &leap, &Ledger::new(group, groups)).await?;
            // A group that kept its majority has not leapt yet, and its cursors may name batches that are given up.
            self.ledger.groups.propose(group, Command::Leap { epoch, checkpoint: None }).await??;
            Outcome::Ok(voters)
        };
        let voters = try_join_all((0..groups).map(force)).await?;
        let leap = RootCommand::Leap { epoch, lost: silent.to_vec(), voters };
        self.ledger.root.force(0, epoch, &leap, &self.members.placement().roster).await?;
        self.ledger.root.propose(0, leap).await?;
        // Until a heartbeat brought the news, new extents would still count the lost nodes toward their majority.
        self.members.refresh_roster().await?;
        let mut lost = 0;
        for held in self.ledger.extents(None).await? {
            lost += self.give_up_missing(&held, silent).await?;
        }
        Ok(lost)
    }

    async fn give_up_missing(&self, held: &ExtentSummary, silent: &[Addr]) -> Outcome<u32> {
        let (roster, holds) = (self.ledger.root.query(0, ()).await?, Holds(stream(held.team, held.extent)));
        let remains = |node: &&Addr| {
            !silent.contains(node) && roster.members.get(node).is_some_and(|member| member.standing != Standing::Left)
        };
        let lengths = try_join_all(held.replicas.iter().filter(remains).map(|node| self.cx.call(node, &holds))).await?;
        let batches = lengths.into_iter().max().unwrap_or(0);
        if batches < held.batches {
            self.ledger.tend(held.team, TeamCommand::GiveUp { extent: held.extent, batches }).await?;
        }
        Ok(held.batches.saturating_sub(batches))
    }
}
