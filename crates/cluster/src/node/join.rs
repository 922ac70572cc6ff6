//! What a node does between its start and counting as a working member.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{
    FutureExt, StreamExt, TryFutureExt,
    future::{join_all, pending, ready, try_join_all},
};
use tokio::time::{Instant, sleep, timeout};

use super::{
    Parts,
    folder::{self, Origin},
    rescue::Journaled,
};
use crate::{
    base::fault::{Fault, Outcome},
    ledger::{ExtentSummary, TeamCommand},
    tails::stream,
};

const RETRY: Duration = Duration::from_millis(200);
/// How long a seal is awaited before the node copies what its disk lacks, and then how long one try at that may take.
const COPY_AFTER: Duration = Duration::from_secs(5);
/// How often a node that still lacks batches asks every member for them, and how long those have to answer.
const SEARCH_EVERY: Duration = Duration::from_secs(10);
const SEARCH_PATIENCE: Duration = Duration::from_secs(2);
/// The longest pause between two looks at all of a group's extents.
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
const GROUPS_AT_ONCE: usize = 4;
const UNLISTED: &str = "joining the roster, which needs a majority of the ledger's nodes";

pub(super) async fn join(parts: Arc<Parts>, origin: Origin) {
    parts.persist(|| parts.members.form()).await;
    parts.members.formed.send_replace(true);
    let recover = async {
        loop {
            tokio::select! {
                biased;
                () = parts.members.until_replaced() => {}
                () = recover(&parts, origin).then(|()| pending()) => {}
            }
            // The other machine has confirmed batches in this node's name.
            parts.members.note_starting("another process has joined under this node's address".into());
            parts.members.yield_name().await;
        }
    };
    futures::join!(
        recover,
        parts.members.follow_roster(),
        folder::remember_voters(&parts.cx, &*parts.disk, &parts.members)
    );
}

async fn recover(parts: &Parts, origin: Origin) {
    parts.persist(|| ready(parts.members.is_listed().then_some(()).ok_or_else(|| Fault::unavailable(UNLISTED)))).await;
    // The disk may be old or empty, so the node may lack batches that it once confirmed. Closing those extents
    // fixes what they hold; sealing them is the repair, or copying them while the store takes no seals.
    let mut doubtful = parts.held_extents().await;
    if origin != Origin::Unknown {
        parts.persist(|| folder::claim(&*parts.disk, &parts.cx.me).map_err(Fault::elsewhere)).await;
    }
    for extents in doubtful.chunks(32) {
        let close = |held: &ExtentSummary| parts.ledger.tend(held.team, TeamCommand::Close { extent: held.extent });
        parts.persist(|| try_join_all(extents.iter().map(close))).await;
    }
    let closed = Instant::now();
    let mut searched = closed;
    while !doubtful.is_empty() {
        doubtful = left_of(&doubtful, parts.held_extents().await);
        doubtful.retain(|held| parts.replica.journal.len(stream(held.team, held.extent)) < held.batches);
        parts
            .members
            .note_starting(format!("waiting for {} extents that this disk lacks to be sealed", doubtful.len()));
        if closed.elapsed() > COPY_AFTER {
            timeout(COPY_AFTER, parts.copy(&doubtful)).await.ok();
        }
        if searched.elapsed() > SEARCH_EVERY {
            timeout(COPY_AFTER, parts.copy(&parts.with_actual_holders(&doubtful).await)).await.ok();
            searched = Instant::now();
        }
        sleep(RETRY).await;
    }
    parts.persist(|| ready(parts.members.check_growth())).await;
    parts.members.note_started();
    tracing::info!("joined the cluster");
    if origin == Origin::Unknown {
        // Until then the operator may have to put folders that were mixed up back in their places.
        for group in 0..parts.ledger.group_count {
            parts.outlast_extents(group).await;
        }
        while folder::claim(&*parts.disk, &parts.cx.me).await.is_err() {
            sleep(COPY_AFTER).await;
        }
    }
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

    /// These extents, each with the members that have more of it than this node. They may have its holders' folders.
    async fn with_actual_holders(&self, extents: &[ExtentSummary]) -> Vec<ExtentSummary> {
        let mut extents = Vec::from_iter(extents.iter().map(|held| ExtentSummary { replicas: Vec::new(), ..*held }));
        let placement = self.members.placement();
        let members = placement.roster.members.iter().filter(|(_, member)| member.up && !extents.is_empty());
        let ask = async |node| Some((node, timeout(SEARCH_PATIENCE, self.cx.call(node, &Journaled)).await.ok()?.ok()?));
        for (node, journaled) in
            join_all(Vec::from_iter(members.map(|(node, _)| ask(node)))).await.into_iter().flatten()
        {
            let journaled = BTreeMap::from_iter(journaled);
            for held in &mut extents {
                let stream = stream(held.team, held.extent);
                if journaled.get(&stream).is_some_and(|&batches| batches > self.replica.journal.len(stream)) {
                    held.replicas.push(node.clone());
                }
            }
        }
        extents
    }

    /// Returns once the extents that a group has now are sealed.
    async fn outlast_extents(&self, group: u32) {
        let (mut left, mut pause) = (None::<Vec<_>>, RETRY);
        loop {
            if let Ok(now) = self.ledger.extents_in(group, None).await {
                left = Some(if let Some(before) = &left { left_of(before, now) } else { now });
            }
            if left.as_ref().is_some_and(Vec::is_empty) {
                return;
            }
            pause = LONGEST_PAUSE.min(4 * pause);
            sleep(pause).await;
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
