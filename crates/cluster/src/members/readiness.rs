//! What a node does between its start and counting as a working member.

use std::{sync::Arc, time::Duration};

use futures::future::{ready, try_join_all};
use tokio::time::sleep;

use crate::{
    fault::{Fault, Outcome},
    ledger::{Answer, Held, Query, TeamCommand},
    node::Core,
    tails::stream,
};

const RETRY: Duration = Duration::from_millis(200);

pub async fn join(core: Arc<Core>) {
    core.persist(|| core.form()).await;
    core.upkeep.formed.send_replace(true);
    let recover = async {
        core.persist(|| ready(core.is_listed().then_some(()).ok_or_else(|| Fault::unavailable("joining the roster"))))
            .await;
        // The disk may be old or empty, so the node may lack batches that it once confirmed. Closing those extents
        // fixes what they hold; sealing them is the repair.
        let mut doubtful = core.persist(|| core.held_extents()).await;
        for extents in doubtful.chunks(32) {
            let close = |held: &Held| core.propose(held.team, TeamCommand::Close { extent: held.extent });
            core.persist(|| try_join_all(extents.iter().map(close))).await;
        }
        while !doubtful.is_empty() {
            let mut now = core.persist(|| core.held_extents()).await;
            now.retain(|held| doubtful.iter().any(|old| (old.team, old.extent) == (held.team, held.extent)));
            now.retain(|held| core.journal.len(stream(held.team, held.extent)) < held.batches);
            doubtful = now;
            core.note_starting(format!("waiting for {} extents that this disk lacks to be sealed", doubtful.len()));
            sleep(RETRY).await;
        }
        *core.members.starting.lock() = None;
        tracing::info!("joined the cluster");
    };
    futures::join!(recover, core.follow_roster());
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

    async fn held_extents(&self) -> Outcome<Vec<Held>> {
        self.extents(Some(self.me.clone())).await
    }

    /// Every group's extents, or those of one holder.
    pub async fn extents(&self, holder: Option<tidewrack_mesh::Addr>) -> Outcome<Vec<Held>> {
        let mut all = Vec::new();
        for answer in self.query_all(Query::Extents { holder }).await? {
            let Answer::Extents(extents) = answer else { return Err(Fault::garbled()) };
            all.extend(extents);
        }
        Ok(all)
    }

    pub fn readiness(&self) -> Result<(), String> {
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
