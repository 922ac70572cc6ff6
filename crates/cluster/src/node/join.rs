//! What a node does between its start and counting as a working member.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::{
    FutureExt, StreamExt, TryFutureExt,
    future::{pending, ready, try_join_all},
};
use tokio::time::{Instant, sleep, timeout};

use super::{Parts, folder};
use crate::{
    base::fault::{Fault, Outcome},
    ledger::{ExtentSummary, TeamCommand},
    tails::stream,
};

const RETRY: Duration = Duration::from_millis(200);
/// How long a seal is awaited before the node copies what its disk lacks, and then how long one try at that may take.
const COPY_AFTER: Duration = Duration::from_secs(5);
const GROUPS_AT_ONCE: usize = 4;
const UNLISTED: &str = "joining the roster, which needs a majority of the ledger's nodes";

pub(super) async fn join(parts: Arc<Parts>) {
    parts.persist(|| parts.members.form()).await;
    parts.members.formed.send_replace(true);
    let recover = async {
        loop {
            tokio::select! {
                biased;
                () = parts.members.until_replaced() => {}
                () = recover(&parts).then(|()| pending()) => {}
            }
            // The other machine has confirmed batches in this node's name.
            parts.members.note_starting("another process has joined under this node's address".into());
            parts.members.yield_name().await;
        }
    };
    futures::join!(recover, parts.members.follow_roster(), folder::remember_voters(&*parts.disk, &parts.members));
}

async fn recover(parts: &Parts) {
    parts.persist(|| ready(parts.members.is_listed().then_some(()).ok_or_else(|| Fault::unavailable(UNLISTED)))).await;
    // The disk may be old or empty, so the node may lack batches that it once confirmed. Closing those extents
    // fixes what they hold; sealing them is the repair, or copying them while the store takes no seals.
    let mut doubtful = parts.held_extents().await;
    parts.persist(|| folder::claim(&*parts.disk, &parts.cx.me).map_err(Fault::elsewhere)).await;
    for extents in doubtful.chunks(32) {
        let close = |held: &ExtentSummary| parts.ledger.tend(held.team, TeamCommand::Close { extent: held.extent });
        parts.persist(|| try_join_all(extents.iter().map(close))).await;
    }
    let closed = Instant::now();
    while !doubtful.is_empty() {
        doubtful = left_of(&doubtful, parts.held_extents().await);
        doubtful.retain(|held| parts.replica.journal.len(stream(held.team, held.extent)) < held.batches);
        parts
            .members
            .note_starting(format!("waiting for {} extents that this disk lacks to be sealed", doubtful.len()));
        if closed.elapsed() > COPY_AFTER {
            timeout(COPY_AFTER, parts.copy(&doubtful)).await.ok();
        }
        sleep(RETRY).await;
    }
    parts.persist(|| ready(parts.members.check_growth())).await;
    parts.members.note_started();
    tracing::info!("joined the cluster");
}

/// Those of the extents that there are `now` which were there `before` too.
pub fn left_of(before: &[ExtentSummary], mut now: Vec<ExtentSummary>) -> Vec<ExtentSummary> {
    let before: BTreeSet<_> = before.iter().map(|held| (held.team, held.extent)).collect();
    now.retain(|held| before.contains(&(held.team, held.extent)));
    now
}

impl Parts {
    async fn persist<T, F: Future<Output = Outcome<T>>>(&self, step: impl Fn() -> F) -> T {
        loop {
            match step().await {
                Ok(done) => return done,
                Err(fault) => self.members.note_starting(fault.to_string()),
            }
            sleep(RETRY).await;
        }
    }

    /// Fills the journal from the extents' other holders, as far as they answer.
    async fn copy(&self, extents: &[ExtentSummary]) {
        for held in extents {
            self.replica.complete(&self.cx, stream(held.team, held.extent), held.batches, &held.replicas).await.ok();
        }
    }

    /// The extents that this node holds. It asks a few groups at a time, and none again that has answered.
    ///
    /// Each has a rule with this run first. So a writer that opens a later extent knows the run, and counts no earlier one.
    async fn held_extents(&self) -> Vec<ExtentSummary> {
        let ask = |group| {
            self.persist(move || async move {
                self.members.enforce(&self.members.placement(), group).await?;
                self.ledger.extents_in(group, Some(self.cx.me.clone())).await
            })
        };
        futures::stream::iter(0..self.ledger.group_count).map(ask).buffered(GROUPS_AT_ONCE).concat().await
    }
}
