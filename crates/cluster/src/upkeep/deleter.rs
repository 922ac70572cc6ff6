//! Deletes garbage from the bucket, so that what the bucket refuses, fails or hangs on holds up only its own team.
//!
//! All teams' garbage goes in one batch. If that has not gone in good time, each of its teams gets a task of its own, which
//! takes all the team's garbage until none is left.
//!
//! Old versions that a bucket refuses to erase are not tried again here, since they would pile up for as long as a permission
//! is lacking. Only their team is noted, and a sweep finds them again.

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
    time::{Instant, sleep, timeout},
};

use super::{Upkeep, successors::Successors};
use crate::{
    base::fault::Outcome,
    ledger::{Ledger, TeamId, object_maker},
};

/// How long a batch may take. The store itself tries a failing request for half a minute.
const PATIENCE: Duration = Duration::from_secs(5);
const RETRY: Duration = Duration::from_secs(5);
/// How many teams' own requests may be under way. In an outage every team has one.
const TEAMS_AT_ONCE: usize = 64;
const ABORTS_AT_ONCE: usize = 8;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Garbage {
    /// With a reading of the group's clock before which it had not been replaced.
    Object(u128, u64),
    Upload(Unfinished),
    /// Those of an object that is deleted already.
    OldVersions(u128),
}

impl Garbage {
    fn team(&self) -> TeamId {
        let (Self::Object(id, _) | Self::OldVersions(id) | Self::Upload(Unfinished { object: id, .. })) = self;
        object_maker(*id).0
    }

    fn is_among(&self, objects: &BTreeSet<u128>) -> bool {
        matches!(self, Self::Object(id, _) if objects.contains(id))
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
    /// When and why the bucket last refused to erase a team's old versions.
    unerased: Mutex<BTreeMap<TeamId, (Instant, String)>>,
    turns: Semaphore,
    successors: Successors,
}

impl Deleter {
    pub fn new(upkeep: Arc<Upkeep>) -> Self {
        let (left, unerased, successors) = Default::default();
        let shared = Shared { upkeep, left, unerased, successors, turns: Semaphore::new(TEAMS_AT_ONCE) };
        Self { shared: Arc::new(shared), tasks: JoinSet::new() }
    }

    /// Takes in the state whose garbage is handed in next.
    pub fn note(&self, ledger: &Ledger) {
        self.shared.successors.note(ledger);
    }

    /// Whether some of the team's garbage that was handed in may still be in the bucket.
    pub fn is_behind(&self, team: TeamId) -> bool {
        self.shared.left.lock().contains_key(&team) || self.shared.unerased.lock().contains_key(&team)
    }

    /// Why the bucket has kept old versions of some team's garbage.
    pub fn refusal(&self) -> Option<String> {
        self.shared.unerased.lock().values().next().map(|(_, refusal)| refusal.clone())
    }

    /// Forgets the old versions that were kept before a sweep began, whose findings are handed in next.
    pub fn forget_unerased(&self, began: Instant) {
        self.shared.unerased.lock().retain(|_, (at, _)| *at >= began);
    }

    /// Once this returns, each piece is gone or its team [is behind](Self::is_behind).
    pub async fn delete(&mut self, mut garbage: Vec<Garbage>) {
        while let Some(ended) = self.tasks.try_join_next() {
            if let Err(Ok(panic)) = ended.map_err(|error| error.try_into_panic()) {
                resume_unwind(panic);
            }
        }
        garbage.retain(|it| self.shared.left.lock().get_mut(&it.team()).map(|own| own.insert(it.clone())).is_none());
        if !garbage.is_empty()
            && let Ok(Ok(kept)) = timeout(PATIENCE, self.shared.delete(&garbage)).await
        {
            garbage.retain(|piece| piece.is_among(&kept));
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
    /// Returns the objects that must stay for now.
    async fn delete(&self, garbage: &[Garbage]) -> Outcome<BTreeSet<u128>> {
        let Upkeep { bucket, cx, .. } = &*self.upkeep;
        bucket.check().await?;
        let (store, mut objects, mut hidden, mut aborts) = (cx.engine.store(), Vec::new(), Vec::new(), Vec::new());
        for piece in garbage {
            match piece {
                Garbage::Object(id, at) => objects.push((*id, *at)),
                Garbage::OldVersions(id) => hidden.push(*id),
                Garbage::Upload(upload) => aborts.push(store.abort(upload)),
            }
        }
        let kept = self.successors.stand_ins(store, &objects).await?;
        let mut objects = Vec::from_iter(objects.into_iter().map(|(id, _)| id).filter(|id| !kept.contains(id)));
        store.delete(&objects).await?;
        stream::iter(aborts).buffered(ABORTS_AT_ONCE).try_collect::<()>().await?;
        cx.metrics.deleted_objects.inc_by((garbage.len() - hidden.len() - kept.len()) as u64);
        hidden.append(&mut objects);
        let refused = store.erase_old_versions(&hidden, |id| object_maker(id).0).await?;
        self.unerased.lock().extend(refused.into_iter().map(|(team, refusal)| (team, (Instant::now(), refusal))));
        Ok(kept)
    }

    async fn catch_up(self: Arc<Self>, team: TeamId) {
        loop {
            let turn = self.turns.acquire().await;
            let garbage = Vec::from_iter(self.left.lock()[&team].iter().cloned());
            let outcome = self.delete(&garbage).await;
            drop(turn);
            match &outcome {
                Ok(kept) => {
                    let mut left = self.left.lock();
                    let stays = |piece: &Garbage| garbage.binary_search(piece).is_err() || piece.is_among(kept);
                    left.entry(team).or_default().retain(stays);
                    if left[&team].is_empty() {
                        left.remove(&team);
                        return;
                    }
                }
                Err(fault) => {
                    tracing::warn!(team, %fault, "the bucket did not delete a team's garbage, and will be asked again");
                }
            }
            if !outcome.is_ok_and(|kept| kept.is_empty()) {
                self.upkeep.bucket.failed_collections.inc();
                sleep(RETRY).await;
            }
        }
    }
}
