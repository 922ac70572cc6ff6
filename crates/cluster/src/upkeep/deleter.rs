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

use parking_lot::Mutex;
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

pub struct Deleter {
    shared: Arc<Shared>,
    tasks: JoinSet<()>,
}

struct Shared {
    upkeep: Arc<Upkeep>,
    /// The garbage of the teams that have a task.
    left: Mutex<BTreeMap<TeamId, BTreeSet<u128>>>,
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

    /// Once this returns, each of the objects is gone or its team [is behind](Self::is_behind).
    pub async fn delete(&mut self, mut ids: Vec<u128>) {
        while let Some(ended) = self.tasks.try_join_next() {
            if let Err(Ok(panic)) = ended.map_err(|error| error.try_into_panic()) {
                resume_unwind(panic);
            }
        }
        ids.retain(|&id| self.shared.left.lock().get_mut(&object_maker(id).0).map(|own| own.insert(id)).is_none());
        if ids.is_empty() || matches!(timeout(PATIENCE, self.shared.delete(&ids)).await, Ok(Ok(()))) {
            return;
        }
        let mut left = self.shared.left.lock();
        for id in ids {
            let team = object_maker(id).0;
            let start = || {
                self.tasks.spawn(self.shared.clone().catch_up(team));
                BTreeSet::new()
            };
            left.entry(team).or_insert_with(start).insert(id);
        }
    }
}

impl Shared {
    async fn delete(&self, ids: &[u128]) -> Outcome<()> {
        let Upkeep { bucket, cx, .. } = &*self.upkeep;
        bucket.check().await?;
        cx.engine.store().delete(ids).await?;
        cx.metrics.deleted_objects.inc_by(ids.len() as u64);
        Ok(())
    }

    async fn catch_up(self: Arc<Self>, team: TeamId) {
        loop {
            let turn = self.turns.acquire().await;
            let ids = Vec::from_iter(self.left.lock()[&team].iter().copied());
            let outcome = self.delete(&ids).await;
            drop(turn);
            if let Err(fault) = outcome {
                tracing::warn!(team, %fault, "the bucket did not delete a team's garbage, and will be asked again");
                sleep(RETRY).await;
                continue;
            }
            let mut left = self.left.lock();
            left.entry(team).or_default().retain(|id| ids.binary_search(id).is_err());
            if left[&team].is_empty() {
                left.remove(&team);
                return;
            }
        }
    }
}
