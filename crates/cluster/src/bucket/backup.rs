//! Copying a bucket that is in use to one that a cluster can be restored from.
//!
//! Objects never change, but merges and deletions remove them while they are being copied. So the copy chases the
//! checkpoints: each round fetches what the newest one lists and the backup lacks, which is less each time. A team's view
//! stands alone, so each team is finished by the first round that gets all of its objects.
//!
//! Nothing is written to the source. The backup's checkpoints are written after their objects, and what they don't list
//! is deleted last, so a run that fails leaves the earlier backup whole, and its work for the next run.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, stream};
use tidewrack_engine::{Store, StoreError};
use tidewrack_index::Object;
use tokio::time::sleep;

use super::{
    Charter,
    restore::{losses, views},
};
use crate::{
    StartError, bucket,
    ledger::{Checkpoint, Deleted, TeamId, View},
};

const COPIES_AT_ONCE: usize = 16;
const ROUNDS: u32 = 100;
const BETWEEN_ROUNDS: Duration = Duration::from_millis(500);
/// An object is damaged when it has failed this often, and a checkpoint that was read afterwards still lists it.
const TRIES: u32 = 3;

/// Brings the backup in `to`, which is empty at first, up to date with `from`, and says what it then holds.
/// `without_damaged` goes on without the segments that `from` has lost.
pub async fn backup(from: &Store, to: &Store, random: u64, without_damaged: bool) -> Result<String, StartError> {
    let charter = Charter::required(from).await?;
    claim(to, &charter, random).await?;
    let present = to.list().try_collect().await?;
    let mut copier = Copier { from, to, charter: &charter, present, failures: BTreeMap::new(), copied: (0, 0) };
    let mut checkpoints = Vec::new();
    for group in 0..charter.groups {
        checkpoints.push(Some(copier.copy_group(group).await?));
    }
    let needed: BTreeSet<_> = views(&checkpoints).flat_map(View::objects).map(|object| object.id).collect();
    let losses = losses(&checkpoints, &(&needed - &copier.present));
    if !losses.is_empty() && !without_damaged {
        return Err(StartError::Mismatch(format!(
            "the bucket is not whole, so any earlier backup stays as it was.{losses}\n\
             Put those objects back, or add --without-damaged to replace it with one that lacks them."
        )));
    }
    crate::bucket::epochs::carry_over(from, to).await?;
    for (group, checkpoint) in (0..).zip(checkpoints.iter().flatten()) {
        replace_checkpoint(to, &charter, group, checkpoint).await?;
    }
    to.delete(&Vec::from_iter(&copier.present - &needed)).await?;
    let spans = views(&checkpoints).flat_map(|view| view.segments.values()).map(|sealed| sealed.segment.standing);
    Ok(format!(
        "The backup holds {} teams with their keys, and about {} spans. {} objects were copied, with {} bytes.{losses}",
        views(&checkpoints).count(),
        spans.map(u64::from).sum::<u64>(),
        copier.copied.0,
        copier.copied.1,
    ))
}

/// Refuses any place but an empty one or another backup of this cluster, since objects will be deleted there.
async fn claim(to: &Store, source: &Charter, random: u64) -> Result<(), StartError> {
    if Charter::stored(to).await?.is_none() && to.list().try_next().await?.is_none() {
        bucket::agree(to, bucket::CHARTER, &source.for_backup(random)).await?;
    }
    match Charter::stored(to).await? {
        Some(found) if found.is_of_backup() && found.id == source.id && found != *source => {
            Charter::required(to).await.map(drop)
        }
        _ => Err(StartError::Mismatch(
            "the destination must be empty or an earlier backup of this cluster, and not the source itself".into(),
        )),
    }
}

async fn replace_checkpoint(to: &Store, charter: &Charter, group: u32, new: &Checkpoint) -> Result<(), StoreError> {
    to.put_named(&charter.checkpoint_name(group, new.durable), bucket::encode(new)).await?;
    for other in charter.checkpoints(to, group).await?.into_iter().filter(|&number| number != new.durable) {
        to.delete_named(&charter.checkpoint_name(group, other)).await?;
    }
    Ok(())
}

struct Copier<'a> {
    from: &'a Store,
    to: &'a Store,
    charter: &'a Charter,
    /// The objects that the backup has.
    present: BTreeSet<u128>,
    /// How often each object was missing or corrupt.
    failures: BTreeMap<u128, u32>,
    /// Objects and bytes.
    copied: (u64, u64),
}

impl Copier<'_> {
    /// A checkpoint of the group, all of whose sound objects are in the backup.
    async fn copy_group(&mut self, group: u32) -> Result<Checkpoint, StoreError> {
        let (mut teams, mut obstacle) = (BTreeMap::<TeamId, (View, Deleted)>::new(), String::new());
        for round in 0..ROUNDS {
            if round > 0 {
                sleep(BETWEEN_ROUNDS).await;
            }
            // The listed one may be replaced before it is read.
            let newest = match self.charter.newest_checkpoint(self.from, group).await {
                Ok(Some(newest)) => newest,
                Err(error @ (StoreError::UnknownFormat(_) | StoreError::Corrupt(_))) => return Err(error),
                unread => {
                    obstacle = unread.map_or_else(|error| error.to_string(), |_| "it has no checkpoint".into());
                    continue;
                }
            };
            let damaged = self.failures.iter().filter(|&(_, &failures)| failures >= TRIES);
            let damaged = BTreeSet::from_iter(damaged.map(|(&id, _)| id));
            let lacking = |present: &BTreeSet<_>, view: &View| {
                Vec::from_iter(
                    view.objects().filter(|Object { id, .. }| !present.contains(id) && !damaged.contains(id)),
                )
            };
            let unfinished = newest.teams.iter().filter(|(view, _)| !teams.contains_key(&view.team));
            self.copy(unfinished.flat_map(|(view, _)| lacking(&self.present, view)).collect()).await?;
            // A finished team moves on if it can. So a deleted one never stands beside the next of its name.
            let (count, views) = (newest.teams.len(), newest.teams.into_iter());
            let whole = views.filter(|(view, _)| lacking(&self.present, view).is_empty());
            teams.extend(whole.map(|team| (team.0.team, team)));
            if teams.len() == count {
                return Ok(Checkpoint { durable: newest.durable, teams: teams.into_values().collect() });
            }
            obstacle = "its objects are replaced faster than they are copied".into();
        }
        Err(StoreError::Unavailable(format!("can't copy ledger group {group}: {obstacle}")))
    }

    async fn copy(&mut self, mut objects: Vec<Object>) -> Result<(), StoreError> {
        // Small ones are the next to be merged.
        objects.sort_unstable_by_key(|object| object.len);
        let (from, to) = (self.from, self.to);
        let copy = |object: Object| async move { (object, from.copy_to(to, object.id, object.len).await) };
        let mut copies = stream::iter(objects).map(copy).buffer_unordered(COPIES_AT_ONCE);
        while let Some((Object { id, len }, outcome)) = copies.next().await {
            if let Err(StoreError::Gone(_) | StoreError::Corrupt(_)) = outcome {
                *self.failures.entry(id).or_default() += 1;
                continue;
            }
            outcome?;
            self.present.insert(id);
            self.copied = (self.copied.0 + 1, self.copied.1 + len);
        }
        Ok(())
    }
}
