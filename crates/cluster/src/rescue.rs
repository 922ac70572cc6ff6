//! Going on without a majority that is lost for good, after saying what that may lose.

use futures::future::{join_all, try_join_all};
use tidewrack_mesh::Addr;

use crate::{
    Node, Result,
    fault::Outcome,
    ledger::{
        Command, Held, TeamCommand,
        root::{RootCommand, Standing},
    },
    node::Core,
    tails::stream,
    write::Holds,
};

impl Node {
    /// Goes on without the nodes that don't answer, even if they are a majority. Unless `confirmed`, it only reports.
    pub async fn accept_loss(&self, confirmed: bool) -> Result<String> {
        let core = &self.0;
        let silent = core.silent_nodes().await;
        let names = if silent.is_empty() {
            "none".into()
        } else {
            silent.iter().map(Addr::as_str).collect::<Vec<_>>().join(", ")
        };
        if !confirmed {
            return Ok(format!(
                "Nodes that don't answer: {names}.\n\
                 Going on removes them from the cluster, so they must be stopped for good, and their data folders never \
                 used again. Whatever only they held is lost: acknowledged spans that were not yet sealed, and the latest \
                 changes to teams, keys and deletions. Flushed spans are kept. Open cursors expire."
            ));
        }
        let lost = core.go_on_without(&silent).await?;
        Ok(format!("Removed nodes: {names}.\nGave up {lost} unsealed batches that no remaining node holds."))
    }
}

impl Core {
    async fn silent_nodes(&self) -> Vec<Addr> {
        let roster = self.placement().roster.clone();
        let members = roster.members.iter().filter(|(_, member)| member.standing != Standing::Left);
        let silent = members.map(async |(node, _)| self.call(node, &Holds(0)).await.is_err().then(|| node.clone()));
        join_all(silent).await.into_iter().flatten().collect()
    }

    /// Returns how many batches were given up.
    async fn go_on_without(&self, silent: &[Addr]) -> Outcome<u32> {
        let force = async |group: u32| {
            // The survivors' log may end before a checkpoint, which may have let objects be deleted.
            let checkpoint = self.charter.newest_checkpoint(self.engine.store(), group).await?;
            self.ledgers.force(group).await?;
            Outcome::Ok(self.ledgers.propose(group, Command::Leap(checkpoint)).await??)
        };
        try_join_all((0..self.charter.groups).map(force)).await?;
        self.root.force(0).await?;
        for node in silent {
            self.root.propose(0, RootCommand::Standing(node.clone(), Standing::Left)).await?;
        }
        // Until a heartbeat brought the news, new extents would still count the lost nodes toward their majority.
        self.refresh_roster().await?;
        let mut lost = 0;
        for held in self.extents(None).await? {
            lost += self.give_up_missing(&held, silent).await?;
        }
        Ok(lost)
    }

    async fn give_up_missing(&self, held: &Held, silent: &[Addr]) -> Outcome<u32> {
        let (roster, holds) = (self.root.query(0, ()).await?, Holds(stream(held.team, held.extent)));
        let remains = |node: &&Addr| {
            !silent.contains(node) && roster.members.get(node).is_some_and(|member| member.standing != Standing::Left)
        };
        let lengths = try_join_all(held.replicas.iter().filter(remains).map(|node| self.call(node, &holds))).await?;
        let batches = lengths.into_iter().max().unwrap_or(0);
        if batches < held.batches {
            self.propose(held.team, TeamCommand::GiveUp { extent: held.extent, batches }).await?;
        }
        Ok(held.batches.saturating_sub(batches))
    }
}
