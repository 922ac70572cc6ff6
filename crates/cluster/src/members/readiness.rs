//! What a node does between its start and counting as a working member.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::{
    StreamExt,
    future::{ready, try_join_all},
};
use tidewrack_mesh::Addr;
use tokio::time::sleep;

use crate::{
    base::fault::{Fault, Outcome},
    ledger::{Answer, Held, Query, TeamCommand},
    node::Core,
    tails::stream,
};

const RETRY: Duration = Duration::from_millis(200);
const GROUPS_AT_ONCE: usize = 4;
const UNLISTED: &str = "joining the roster, which needs a majority of the ledger's nodes; if they are lost for good, see \
                        `tidewrack accept-loss`, and if every data folder is, `tidewrack restore`";

pub async fn join(core: Arc<Core>) {
    core.persist(|| core.form()).await;
    core.upkeep.formed.send_replace(true);
    let recover = async {
        core.persist(|| ready(core.is_listed().then_some(()).ok_or_else(|| Fault::unavailable(UNLISTED)))).await;
        // The disk may be old or empty, so the node may lack batches that it once confirmed. Closing those extents
        // fixes what they hold; sealing them is the repair.
        let mut doubtful = core.held_extents().await;
        for extents in doubtful.chunks(32) {
            let close = |held: &Held| core.propose(held.team, TeamCommand::Close { extent: held.extent });
            core.persist(|| try_join_all(extents.iter().map(close))).await;
        }
        while !doubtful.is_empty() {
            doubtful = left_of(&doubtful, core.held_extents().await);
            doubtful.retain(|held| core.journal.len(stream(held.team, held.extent)) < held.batches);
            core.note_starting(format!("waiting for {} extents that this disk lacks to be sealed", doubtful.len()));
            let holders = doubtful.iter().flat_map(|held| &held.replicas).filter(|node| !core.network.suspect(node));
            futures::join!(core.hurry_seals(holders.collect::<BTreeSet<_>>()), sleep(RETRY));
        }
        *core.members.starting.lock() = None;
        tracing::info!("joined the cluster");
    };
    futures::join!(recover, core.follow_roster());
}

/// Those of the extents that there are `now` which were there `before` too.
pub fn left_of(before: &[Held], mut now: Vec<Held>) -> Vec<Held> {
    let before: BTreeSet<_> = before.iter().map(|held| (held.team, held.extent)).collect();
    now.retain(|held| before.contains(&(held.team, held.extent)));
    now
}

impl Core {
    fn note_starting(&self, step: String) {
        *self.members.starting.lock() = Some(step);
    }

    async fn persist<T, F: Future<Output = Outcome<T>>>(&self, step: impl Fn() -> F) -> T {
        loop {
            match step().await {
                Ok(done) => return done,
                Err(fault) => self.note_starting(fault.to_string()),
            }
            sleep(RETRY).await;
        }
    }

    /// The extents that this node holds. It asks a few groups at a time, and none again that has answered.
    async fn held_extents(&self) -> Vec<Held> {
        let ask = |group| self.persist(move || self.extents_in(group, Some(self.me.clone())));
        futures::stream::iter(0..self.charter.groups).map(ask).buffered(GROUPS_AT_ONCE).concat().await
    }

    /// Every group's extents, or those of one holder.
    pub async fn extents(&self, holder: Option<Addr>) -> Outcome<Vec<Held>> {
        let each = try_join_all((0..self.charter.groups).map(|group| self.extents_in(group, holder.clone()))).await?;
        Ok(each.into_iter().flatten().collect())
    }

    async fn extents_in(&self, group: u32, holder: Option<Addr>) -> Outcome<Vec<Held>> {
        let Answer::Extents(extents) = self.query(group, Query::Extents { holder }).await? else {
            return Err(Fault::garbled());
        };
        Ok(extents)
    }

    pub fn readiness(&self) -> Result<(), String> {
        if let Some(cause) = self.members.health.sickness() {
            return Err(cause);
        }
        if let Some(cause) = self.root.waiting_for().or_else(|| self.ledgers.waiting_for()) {
            return Err(format!("{cause}; if a majority is lost for good, see `tidewrack accept-loss`"));
        }
        if let Some(step) = self.members.starting.lock().clone() {
            return Err(step);
        }
        let placement = self.placement();
        for (group, voters) in (0..).zip(placement.roster.voters.iter()) {
            let caught_up =
                if group == self.charter.groups { self.root.caught_up(0) } else { self.ledgers.caught_up(group) };
            let serving = placement.roster.members.get(&self.me).is_some_and(|member| member.takes_work());
            if serving && voters.len() < placement.replicas && !voters.contains(&self.me) {
                return Err(format!("waiting for group {group} to get its voters"));
            }
            if voters.contains(&self.me) && !caught_up {
                return Err(format!("catching up with group {group}"));
            }
        }
        Ok(())
    }
}
