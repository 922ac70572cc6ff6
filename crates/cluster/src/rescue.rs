//! The operator's two last resorts, each of which says what it may lose before it acts: going on without a majority
//! that is lost for good, and rebuilding a cluster from its bucket.

use futures::future::{join_all, try_join_all};
use tidewrack_engine::Store;
use tidewrack_mesh::Addr;

use crate::{
    Node, Result, StartError,
    bucket::{self, Charter},
    fault::Outcome,
    ledger::{
        Command, Held, TeamCommand, View,
        root::{RootCommand, Standing},
    },
    node::Core,
    random::Random,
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

/// Reports what the bucket holds and what a restore would lose. If `confirmed`, it also makes the bucket that of a new
/// cluster with this `secret`, which nodes with empty data folders then found from the checkpoints.
pub async fn restore(
    store: &Store,
    secret: &str,
    seed: [u8; 32],
    confirmed: bool,
) -> std::result::Result<String, StartError> {
    let old =
        Charter::stored(store).await?.ok_or_else(|| StartError::Mismatch("the bucket holds no cluster".into()))?;
    let checkpoints = try_join_all((0..old.groups).map(|group| old.newest_checkpoint(store, group))).await?;
    let views: Vec<&View> =
        checkpoints.iter().flatten().flat_map(|checkpoint| &checkpoint.teams).map(|(view, _)| view).collect();
    let segments = || views.iter().flat_map(|view| view.segments.values());
    let report = format!(
        "The bucket holds {} teams with their keys, and about {} spans in {} segments: everything saved before the last \
         flush, and most of what was sealed since.\n\
         A restore loses the rest: {} spans that were unsealed at the last checkpoints, and all spans, teams, keys and \
         deletions that came after them. A request that was partly sealed is partly kept. The old nodes must be stopped \
         first, and their data folders can't be used again.",
        views.len(),
        segments().map(|sealed| u64::from(sealed.segment.standing)).sum::<u64>(),
        segments().count(),
        views.iter().flat_map(|view| view.extents.values()).map(|extent| extent.content.spans).sum::<u64>(),
    );
    if !confirmed {
        return Ok(report);
    }
    let new = old.successor(Random::new(&seed).number(), secret);
    for (group, checkpoint) in (0..).zip(&checkpoints) {
        let Some(checkpoint) = checkpoint else { continue };
        let bytes = bucket::encode(checkpoint);
        store.put_named(&new.name(&format!("restored/{group}")), bytes.clone()).await?;
        store.put_named(&new.checkpoint_name(group, checkpoint.durable), bytes).await?;
    }
    new.replace_stored(store).await?;
    for name in store.list_named(&old.name("")).await? {
        store.delete_named(&name).await?;
    }
    Ok(format!("{report}\nThe bucket is ready. Start the nodes on it with empty data folders."))
}
