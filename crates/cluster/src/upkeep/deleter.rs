//! Deletes garbage from the bucket, so that what the bucket refuses, fails or hangs on holds up only its own team.
//!
//! All teams' garbage goes in one batch. If that has not gone in good time, each of its teams gets a task of its own, which
//! takes all the team's garbage until none is left.

use std::{
    collections::{BTreeMap, BTreeSet},
    panic::resume_unwind,
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tidewrack_engine::Unfinished;
use tokio::{
    sync::Semaphore,
    task::JoinSet,
    time::{sleep, timeout},
};

use super::Upkeep;
use crate::{
    base::fault::Outcome,
    ledger::{TeamId, object_maker},
};

/// How long a batch may take. The store itself tries a failing request for half a minute.
const PATIENCE: Duration = Duration::from_secs(5);
const RETRY: Duration = Duration::from_secs(5);
/// How many teams' own requests may be under way. In an outage every team has one.
const TEAMS_AT_ONCE: usize = 64;
const ABORTS_AT_ONCE: usize = 8;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Garbage {
    Object(u128),
    Upload(Unfinished),
}

impl Garbage {
    fn team(&self) -> TeamId {
        let (Self::Object(id) | Self::Upload(Unfinished { object: id, .. })) = self;
        object_maker(*id).0
    }
}

pub struct Deleter {
    shared: Arc<Shared>,
    tasks: JoinSet<()>,
}

struct Shared {
    upkeep: Arc<Upkeep>,
    /// The garbage of the teams that have a task.
    left: Mutex<BTreeMap<TeamId, BTreeSet<Garbage>>>,
    turns: Semaphore,
}

impl Deleter {
    pub fn new(upkeep: Arc<Upkeep>) -> Self {
        let shared = Shared { upkeep, left: Mutex::default(), turns: Semaphore::new(TEAMS_AT_ONCE) };
        Self { shared: Arc::new(shared), tasks: JoinSet::new() }
    }

    /// Whether some of the team's garbage that was handed in may still be in the bucket.
    pub fn is_behind(&self, team: TeamId) -> bool {
        self.shared.left.lock().contains_key(&team)
    }

    /// Once this returns, each piece is gone or its team [is behind](Self::is_behind).
    pub async fn delete(&mut self, mut garbage: Vec<Garbage>) {
        while let Some(ended) = self.tasks.try_join_next() {
            if let Err(Ok(panic)) = ended.map_err(|error| error.try_into_panic()) {
                resume_unwind(panic);
            }
        }
        garbage.retain(|it| self.shared.left.lock().get_mut(&it.team()).map(|own| own.insert(it.clone())).is_none());
        if garbage.is_empty() || matches!(timeout(PATIENCE, self.shared.delete(&garbage)).await, Ok(Ok(()))) {
            return;
        }
        let mut left = self.shared.left.lock();
        for piece in garbage {
            let team = piece.team();
            let start = || {
                self.tasks.spawn(self.shared.clone().catch_up(team));
                BTreeSet::new()
            };
            left.entry(team).or_insert_with(start).insert(piece);
        }
    }
}

impl Shared {
    async fn delete(&self, garbage: &[Garbage]) -> Outcome<()> {
        let Upkeep { bucket, cx, .. } = &*self.upkeep;
        bucket.check().await?;
        let (store, mut objects, mut aborts) = (cx.engine.store(), Vec::new(), Vec::new());
        for piece in garbage {
            match piece {
                Garbage::Object(id) => objects.push(*id),
                Garbage::Upload(upload) => aborts.push(store.abort(upload)),
            }
        }
        store.delete(&objects).await?;
        stream::iter(aborts).buffered(ABORTS_AT_ONCE).try_collect::<()>().await?;
        cx.metrics.deleted_objects.inc_by(garbage.len() as u64);
        Ok(())
    }

    async fn catch_up(self: Arc<Self>, team: TeamId) {
        loop {
            let turn = self.turns.acquire().await;
            let garbage = Vec::from_iter(self.left.lock()[&team].iter().cloned());
            let outcome = self.delete(&garbage).await;
            drop(turn);
            if let Err(fault) = outcome {
                tracing::warn!(team, %fault, "the bucket did not delete a team's garbage, and will be asked again");
                sleep(RETRY).await;
                continue;
            }
            let mut left = self.left.lock();
            left.entry(team).or_default().retain(|piece| garbage.binary_search(piece).is_err());
            if left[&team].is_empty() {
                left.remove(&team);
                return;
            }
        }
    }
}
