//! Lists the bucket for garbage whose names the ledger does not have: what jobs left behind, what it has forgotten, and old
//! versions that were not erased.
//!
//! A sweep runs beside the collector's rounds, so a slow one holds up only the deletions that depend on it.

use std::{collections::BTreeSet, ops::Range, panic::resume_unwind, sync::Arc, time::Duration};

use futures::{TryStreamExt, future::ready};
use tidewrack_engine::StoreError;
use tokio::{task::JoinSet, time::Instant};

use super::SETTLED_AFTER;
use crate::{
    base::Context,
    ledger::Ledger,
    upkeep::{
        Upkeep,
        deleter::{Deleter, Garbage},
    },
};

/// The seconds after a job was given up at which the bucket is swept again, for an upload that lands late. S3 refuses one
/// that is over 15 minutes old.
const AGAIN_AFTER: [u64; 4] = [80, 200, 500, 1_000];
/// It is swept this often anyway.
const EVERY: Duration = Duration::from_secs(3_600);
/// While the bucket refuses to erase old versions, sweeps are this many times as far apart as they are long. So a permission
/// soon takes effect, and its lack costs few requests however much has piled up.
const REST: u32 = 30;

/// What a sweep found, and whether it saw all. If so, it may have been refused the listing of old versions.
type Found = (Vec<Garbage>, Result<Option<String>, StoreError>);

#[derive(Default)]
pub struct Sweeps {
    /// The ledger's count of jobs that left something behind, and its clock, in the last round.
    seen: Option<(u64, u64)>,
    /// Garbage may have been left from a reading of the clock on, and only a sweep that begins at an instant or later settles that.
    doubts: Vec<(u64, Instant)>,
    planned: BTreeSet<Instant>,
    running: JoinSet<(Range<Instant>, Found)>,
    /// When the last one has had its [`REST`].
    rested: Option<Instant>,
    /// Why it could not list old versions.
    pub refusal: Option<String>,
}

impl Sweeps {
    /// Plans the sweeps that a round's state calls for. A new leader does not know when a job was last given up.
    pub fn plan(&mut self, ledger: &Ledger, has_forgotten: bool) {
        let (now, before) = (Instant::now(), self.seen.replace((ledger.abandoned, ledger.clock)));
        if before.is_none_or(|(abandoned, _)| abandoned != ledger.abandoned) {
            // The next one stays, or jobs that keep failing would put it off for ever.
            let next = self.planned.first().copied().filter(|&next| next < now + SETTLED_AFTER);
            let again = AGAIN_AFTER.map(|seconds| now + Duration::from_secs(seconds));
            self.planned = next.into_iter().chain([now + SETTLED_AFTER]).chain(again).collect();
            self.doubts.push((before.map_or(0, |(_, clock)| clock), now + SETTLED_AFTER));
        }
        if has_forgotten && before.is_some() {
            self.planned.insert(now);
            self.doubts.push((0, now));
        }
    }

    /// Plans one to see whether the bucket still refuses to erase old versions.
    pub fn plan_retry(&mut self) {
        self.planned.extend(self.rested.take());
    }

    /// Whether all that was left behind by this reading of the clock has been [taken](Self::take_found).
    pub fn have_covered(&self, clock: u64) -> bool {
        self.refusal.is_none() && self.doubts.iter().all(|&(since, _)| since > clock)
    }

    /// Whether one has begun whose garbage has not been taken.
    pub fn is_running(&self) -> bool {
        !self.running.is_empty()
    }

    /// Begins a sweep if one is due. The bucket's checkpoint must need no garbage of this state.
    pub fn begin(&mut self, upkeep: &Arc<Upkeep>, ledger: Ledger, spared: BTreeSet<u128>) {
        let (upkeep, began) = (upkeep.clone(), Instant::now());
        if self.running.is_empty() && self.planned.first().is_some_and(|&due| due <= began) {
            self.running.spawn(async move {
                let found = sweep(&upkeep.cx, &ledger, &spared).await;
                upkeep.bucket.failed_collections.inc_by(found.1.is_err().into());
                (began..Instant::now(), found)
            });
        }
    }

    /// The garbage of a sweep that has ended. One that failed stays due.
    pub fn take_found(&mut self, deleter: &Deleter) -> Vec<Garbage> {
        let (Range { start: began, end }, (garbage, outcome)) = match self.running.try_join_next() {
            Some(Ok(ended)) => ended,
            Some(Err(error)) if error.is_panic() => resume_unwind(error.into_panic()),
            _ => return Vec::new(),
        };
        match outcome {
            Ok(refusal) => {
                deleter.forget_unerased(|at| at + SETTLED_AFTER < began);
                (self.refusal, self.rested) = (refusal, Some(end + (end - began) * REST));
                self.doubts.retain(|&(_, from)| from > began);
                self.planned.retain(|&due| due > began);
                self.planned.extend(self.planned.is_empty().then_some(began + EVERY));
            }
            Err(error) => tracing::warn!(%error, "a sweep of the bucket failed, and will be tried again"),
        }
        garbage
    }
}

async fn sweep(cx: &Context, ledger: &Ledger, spared: &BTreeSet<u128>) -> Found {
    let (store, mut garbage) = (cx.engine.store(), Vec::new());
    if !ledger.has_had_teams() {
        return (garbage, Ok(None));
    }
    // Uploads come first, since one that is completed meanwhile turns into an object.
    let uploads = store.unfinished().await.map(|listing| {
        cx.metrics.uploads_unlisted.set(listing.refusal.is_some().into());
        if let Some(refusal) = listing.refusal {
            let advice = "Allow s3:ListBucketMultipartUploads, or deleted spans may stay in those that have left no note of their id";
            tracing::warn!(refusal, "the store does not list unfinished uploads. {advice}");
        }
        garbage.extend(listing.uploads.into_iter().filter(|it| ledger.is_garbage(it.object)).map(Garbage::Upload));
    });
    let note = |id| {
        garbage.extend((ledger.is_garbage(id) && !spared.contains(&id)).then_some(Garbage::Object(id, 0)));
        ready(Ok(()))
    };
    let objects = store.list().try_for_each(note).await;
    // Old versions come last, since an object that is deleted meanwhile turns into one.
    let versions = store.with_old_versions().await.map(|listed| {
        let ids = listed.iter().flatten().copied();
        garbage.extend(ids.filter(|&id| ledger.is_garbage(id)).map(Garbage::OldVersions));
        listed.err()
    });
    (garbage, uploads.and(objects).and(versions))
}
