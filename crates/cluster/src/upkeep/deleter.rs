//! Deletes garbage from the bucket, so that a piece which the bucket refuses, fails or hangs on holds up no other.
//!
//! All teams' new garbage goes in one batch. A team whose part has not gone in good time gets a task of its own, which tries
//! the pieces in turn until none is left.
//!
//! Old versions that a bucket refuses to erase are not tried again here, since they would pile up for as long as a permission
//! is lacking. Only their team and their age are noted, and a sweep finds them again.

use std::{
    collections::{BTreeMap, BTreeSet},
    panic::resume_unwind,
    sync::Arc,
    time::Duration,
};

use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use tidewrack_engine::{StoreError, Unfinished};
use tokio::{
    sync::Semaphore,
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

use super::{Upkeep, successors::Successors};
use crate::{
    base::fault::Outcome,
    ledger::{Ledger, TeamId, epoch, object_maker},
};

/// How long a batch may take. The store itself tries a failing request for half a minute.
const PATIENCE: Duration = Duration::from_secs(5);
/// How long the request for all its objects may take, before each gets one of its own.
const TOGETHER: Duration = Duration::from_secs(3);
const RETRY: Duration = Duration::from_secs(5);
/// How many teams' own requests may be under way. In an outage every team has one.
const TEAMS_AT_ONCE: usize = 64;
const PIECES_AT_ONCE: usize = 16;
/// After so many of a team's pieces have failed or were refused, the rest wait for another try.
const MOST_SETBACKS: usize = 16;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Garbage {
    /// With a reading of the group's clock before which it had not been replaced.
    Object(u128, u64),
    Upload(Unfinished),
    /// Those of an object that is deleted already.
    OldVersions(u128),
}

impl Garbage {
    fn id(&self) -> u128 {
        let (Self::Object(id, _) | Self::OldVersions(id) | Self::Upload(Unfinished { object: id, .. })) = self;
        *id
    }

    fn team(&self) -> TeamId {
        object_maker(self.id()).0
    }

    /// The job that wrote it. An `accept-loss` copies spans of any age, so its objects count as the oldest.
    fn job(&self) -> u64 {
        let job = object_maker(self.id()).1;
        if job == epoch::job_before(epoch::of(job).saturating_add(1)) { 0 } else { job }
    }
}

/// Garbage that may still be in the bucket, each piece with when and why it last stayed.
type Pieces = BTreeMap<Garbage, Option<(Instant, &'static str)>>;

/// When and why the bucket refused to erase old versions of a job's object.
struct Refusal {
    at: Instant,
    cause: String,
}

pub struct Deleter {
    shared: Arc<Shared>,
    tasks: JoinSet<TeamId>,
    /// The teams that have a task.
    served: BTreeSet<TeamId>,
}

struct Shared {
    upkeep: Arc<Upkeep>,
    left: Mutex<BTreeMap<TeamId, Pieces>>,
    /// By team and job.
    unerased: Mutex<BTreeMap<TeamId, BTreeMap<u64, Refusal>>>,
    turns: Semaphore,
    successors: Successors,
}

impl Deleter {
    pub fn new(upkeep: Arc<Upkeep>) -> Self {
        let (left, unerased, successors) = Default::default();
        let shared = Shared { upkeep, left, unerased, successors, turns: Semaphore::new(TEAMS_AT_ONCE) };
        Self { shared: Arc::new(shared), tasks: JoinSet::new(), served: BTreeSet::new() }
    }

    /// Takes in the state whose garbage is handed in next.
    pub fn note(&self, ledger: &Ledger) {
        self.shared.successors.note(ledger);
    }

    /// For each team, the first job of which garbage that was handed in may still be in the bucket.
    pub fn oldest_jobs(&self) -> BTreeMap<TeamId, u64> {
        let oldest = |(&team, own): (&TeamId, &Pieces)| Some((team, own.keys().map(Garbage::job).min()?));
        // A piece is noted as unerased before it leaves these, so it is seen in one place at least.
        let mut jobs = BTreeMap::from_iter(self.shared.left.lock().iter().filter_map(oldest));
        for (&team, refusals) in self.shared.unerased.lock().iter() {
            let first = refusals.keys().next().into_iter().chain(jobs.get(&team)).min().copied();
            jobs.extend(first.map(|job| (team, job)));
        }
        jobs
    }

    /// Why the bucket has kept old versions of some team's garbage.
    pub fn refusal(&self) -> Option<String> {
        self.shared.unerased.lock().values().flat_map(BTreeMap::values).next().map(|refusal| refusal.cause.clone())
    }

    /// Why some other piece has stayed.
    pub fn failure(&self) -> Option<String> {
        let left = self.shared.left.lock();
        left.values()
            .flatten()
            .find_map(|(piece, stay)| stay.map(|(_, why)| format!("object {:032x} {why}", piece.id())))
    }

    /// Forgets the old versions that were kept so early that a sweep has seen them, whose findings are handed in next.
    pub fn forget_unerased(&self, was_seen: impl Fn(Instant) -> bool) {
        self.shared.unerased.lock().retain(|_, refusals| {
            refusals.retain(|_, refusal| !was_seen(refusal.at));
            !refusals.is_empty()
        });
    }

    /// Once this returns, each piece is gone or counts among the [oldest jobs](Self::oldest_jobs).
    pub async fn delete(&mut self, mut garbage: Vec<Garbage>) {
        garbage.retain(|piece| {
            let mut left = self.shared.left.lock();
            let own = left.entry(piece.team()).or_default();
            !own.contains_key(piece) && own.insert(piece.clone(), None).is_none()
        });
        if !garbage.is_empty() {
            timeout(PATIENCE, self.shared.delete(garbage)).await.ok();
        }
        while let Some(ended) = self.tasks.try_join_next() {
            match ended.map_err(|error| error.try_into_panic()) {
                Ok(team) => drop(self.served.remove(&team)),
                Err(Ok(panic)) => resume_unwind(panic),
                Err(Err(_)) => {}
            }
        }
        for &team in self.shared.left.lock().keys().filter(|&&team| self.served.insert(team)) {
            self.tasks.spawn(self.shared.clone().catch_up(team));
        }
    }
}

impl Shared {
    /// Tries the pieces in this order. Each that goes is taken out of `left` at once.
    async fn delete(&self, mut garbage: Vec<Garbage>) -> Outcome<()> {
        let Upkeep { bucket, cx, .. } = &*self.upkeep;
        bucket.check().await?;
        let as_object = |piece: &Garbage| if let Garbage::Object(id, at) = *piece { Some((id, at)) } else { None };
        let objects = Vec::from_iter(garbage.iter().filter_map(as_object));
        let kept = self.successors.stand_ins(cx.engine.store(), &objects).await?;
        for piece in garbage.extract_if(.., |piece| matches!(piece, Garbage::Object(id, _) if kept.contains(id))) {
            self.note_stay(&piece, "is kept, since one that may have replaced it is not found");
        }
        let ids = Vec::from_iter(objects.into_iter().map(|(id, _)| id).filter(|id| !kept.contains(id)));
        let allowed = TOGETHER * (1 + ids.len() as u32 / 1_000);
        let are_deleted = matches!(timeout(allowed, cx.engine.store().delete(&ids)).await, Ok(Ok(())));

        // Each team's failures and refusals.
        let (setbacks, count) = (Mutex::new(BTreeMap::<TeamId, (usize, usize)>::new()), garbage.len());
        let take = async |piece: Garbage| {
            let (team, object) = (piece.team(), format!("{:032x}", piece.id()));
            let (failures, refusals) = setbacks.lock().get(&team).copied().unwrap_or_default();
            // A few more are picked by chance, so that versions which are locked for good don't shield later ones.
            let is_picked = || cx.random.number() as usize % count < MOST_SETBACKS;
            if matches!(piece, Garbage::OldVersions(_)) && refusals >= MOST_SETBACKS && !is_picked() {
                return self
                    .note_unerased(&piece, format!("object {object} has old versions, and others were refused"));
            } else if failures >= MOST_SETBACKS {
                return;
            }
            match self.remove(&piece, are_deleted).await {
                Ok(None) => self.strike(&piece),
                Ok(Some(refusal)) => {
                    setbacks.lock().entry(team).or_default().1 += 1;
                    self.note_unerased(&piece, format!("for object {object}, {refusal}"));
                }
                Err(error) => {
                    if failures == 0 {
                        tracing::warn!(team, object, %error, "the bucket did not delete garbage, and will be asked again");
                    }
                    setbacks.lock().entry(team).or_default().0 += 1;
                    self.note_stay(&piece, "can't be deleted; the log of its ledger group's leader has the cause");
                }
            }
        };
        stream::iter(garbage).for_each_concurrent(PIECES_AT_ONCE, take).boxed().await;
        Ok(())
    }

    /// Returns why old versions have to stay, if any do.
    async fn remove(&self, piece: &Garbage, is_deleted: bool) -> Result<Option<String>, StoreError> {
        let (store, deleted) = (self.upkeep.cx.engine.store(), &self.upkeep.cx.metrics.deleted_objects);
        let refusal = match piece {
            Garbage::OldVersions(id) => {
                return Ok(store.erase_old_versions(&[*id], |_| ()).await?.into_values().next());
            }
            Garbage::Upload(upload) => store.abort(upload).await.map(|()| None)?,
            Garbage::Object(id, _) => {
                if !is_deleted {
                    store.delete(&[*id]).await?;
                }
                store.erase_deleted(*id).await?.err()
            }
        };
        deleted.inc();
        Ok(refusal)
    }

    fn strike(&self, piece: &Garbage) {
        let mut left = self.left.lock();
        if left.get_mut(&piece.team()).is_some_and(|own| own.remove(piece).is_some() && own.is_empty()) {
            left.remove(&piece.team());
        }
    }

    fn note_stay(&self, piece: &Garbage, why: &'static str) {
        if let Some(stay) = self.left.lock().get_mut(&piece.team()).and_then(|own| own.get_mut(piece)) {
            *stay = Some((Instant::now(), why));
        }
    }

    /// Only a team's oldest jobs are told apart. The last of those stands for all later ones.
    fn note_unerased(&self, piece: &Garbage, cause: String) {
        let (mut unerased, at) = (self.unerased.lock(), Instant::now());
        let refusals = unerased.entry(piece.team()).or_default();
        refusals.insert(piece.job(), Refusal { at, cause });
        if refusals.len() > MOST_SETBACKS {
            refusals.pop_last();
            refusals.values_mut().rev().take(1).for_each(|last| last.at = at);
        }
        drop(unerased);
        self.strike(piece);
    }

    /// New pieces go first, and then those that were tried longest ago.
    async fn catch_up(self: Arc<Self>, team: TeamId) -> TeamId {
        loop {
            let turn = self.turns.acquire().await;
            let Some(mut own) = self.left.lock().get(&team).cloned().map(Vec::from_iter) else { return team };
            own.sort_by_key(|(_, stay)| stay.map(|(at, _)| at));
            if let Err(fault) = self.delete(own.into_iter().map(|(piece, _)| piece).collect()).await {
                tracing::warn!(team, %fault, "the bucket did not delete a team's garbage, and will be asked again");
            }
            drop(turn);
            if !self.left.lock().contains_key(&team) {
                return team;
            }
            self.upkeep.bucket.failed_collections.inc();
            sleep(RETRY).await;
        }
    }
}
