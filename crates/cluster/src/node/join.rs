//! What a node does between its start and counting as a working member.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::{
    StreamExt,
    future::{ready, try_join_all},
};
use tokio::time::sleep;

use super::Core;
use crate::{
    base::fault::{Fault, Outcome},
    ledger::{Held, TeamCommand},
    tails::stream,
};

const RETRY: Duration = Duration::from_millis(200);
const GROUPS_AT_ONCE: usize = 4;
const UNLISTED: &str = "joining the roster, which needs a majority of the ledger's nodes; if they are lost for good, see \
                        `tidewrack accept-loss`, and if every data folder is, `tidewrack restore`";

pub async fn join(core: Arc<Core>) {
    core.persist(|| core.members.form()).await;
    core.members.formed.send_replace(true);
    let recover = async {
        core.persist(|| ready(core.members.is_listed().then_some(()).ok_or_else(|| Fault::unavailable(UNLISTED))))
            .await;
        // The disk may be old or empty, so the node may lack batches that it once confirmed. Closing those extents
        // fixes what they hold; sealing them is the repair.
        let mut doubtful = core.held_extents().await;
        for extents in doubtful.chunks(32) {
            let close = |held: &Held| core.ledger.propose(held.team, TeamCommand::Close { extent: held.extent });
            core.persist(|| try_join_all(extents.iter().map(close))).await;
        }
        while !doubtful.is_empty() {
            doubtful = left_of(&doubtful, core.held_extents().await);
            doubtful.retain(|held| core.replica.journal.len(stream(held.team, held.extent)) < held.batches);
            core.members
                .note_starting(format!("waiting for {} extents that this disk lacks to be sealed", doubtful.len()));
            let holders = doubtful.iter().flat_map(|held| &held.replicas).filter(|node| !core.cx.network.suspect(node));
            futures::join!(core.hurry_seals(holders.collect::<BTreeSet<_>>()), sleep(RETRY));
        }
        core.members.note_started();
        tracing::info!("joined the cluster");
    };
    futures::join!(recover, core.members.follow_roster());
}

/// Those of the extents that there are `now` which were there `before` too.
pub fn left_of(before: &[Held], mut now: Vec<Held>) -> Vec<Held> {
    let before: BTreeSet<_> = before.iter().map(|held| (held.team, held.extent)).collect();
    now.retain(|held| before.contains(&(held.team, held.extent)));
    now
}

impl Core {
    async fn persist<T, F: Future<Output = Outcome<T>>>(&self, step: impl Fn() -> F) -> T {
        loop {
            match step().await {
                Ok(done) => return done,
                Err(fault) => self.members.note_starting(fault.to_string()),
            }
            sleep(RETRY).await;
        }
    }

    /// The extents that this node holds. It asks a few groups at a time, and none again that has answered.
    async fn held_extents(&self) -> Vec<Held> {
        let ask = |group| self.persist(move || self.ledger.extents_in(group, Some(self.cx.me.clone())));
        futures::stream::iter(0..self.ledger.group_count).map(ask).buffered(GROUPS_AT_ONCE).concat().await
    }
}
