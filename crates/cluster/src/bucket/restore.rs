//! Rebuilding a cluster from its bucket, after checking every object that it will need.

use std::{collections::BTreeSet, fmt::Write, sync::Arc};

use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use tidewrack_engine::{Store, StoreError};
use tidewrack_index::Object;

use super::{Charter, PREDECESSOR, endpoints, roll_call::while_stopped};
use crate::{
    StartError,
    base::random::Random,
    bucket,
    ledger::{Change, Checkpoint, Swap, View},
};

const CHECKS_AT_ONCE: usize = 32;
/// The most damaged segments that a report names.
const NAMED: usize = 100;

/// What the operator has asked of a restore.
#[derive(Debug, Clone, Copy, Default)]
pub struct Restore {
    /// To change the bucket, and not only report.
    pub confirmed: bool,
    /// To go on without the segments and checkpoints that are missing or corrupt.
    pub without_damaged: bool,
    /// To read only the end of each object, which finds those that are missing or cut short.
    pub quick: bool,
}

/// Reports what the bucket holds and what a restore would lose. If confirmed, and no node is running on it, it also makes
/// the bucket that of a new cluster with this `secret`, which nodes with empty data folders then found from the checkpoints.
pub async fn restore(store: &Store, secret: &str, seed: [u8; 32], asked: Restore) -> Result<String, StartError> {
    let (old, random) = (Charter::required(store, asked.without_damaged).await?, Random::new(&seed));
    if !asked.confirmed {
        return Ok(examine(store, &old, asked).await?.1);
    }
    let names = checkpoint_names(store, &old).await?;
    let (checkpoints, report) = while_stopped(store, &old, random.number(), examine(store, &old, asked)).await?;
    // Neither a backup nor a node of an earlier release answers a roll call.
    if checkpoint_names(store, &old).await? != names || !endpoints::claim(store, &old).await? {
        let cause = "a node or a backup is writing to this bucket, so nothing was changed; stop it first";
        return Err(StartError::Mismatch(cause.into()));
    }
    let new = old.successor(random.number(), secret);
    crate::bucket::epochs::claim(store, &random).await?;
    // A restored cluster that never started has nothing of its own, so an undo goes back to the one before it.
    let before = if old.is_formed(store).await? { None } else { bucket::get(store, &old.name(PREDECESSOR)).await? };
    store.put_named(&new.name(PREDECESSOR), bucket::encode(before.as_ref().unwrap_or(&old))).await?;
    for (group, checkpoint) in (0..).zip(&checkpoints) {
        let Some(checkpoint) = checkpoint else { continue };
        let bytes = bucket::encode(checkpoint);
        store.put_named(&new.name(&format!("restored/{group}")), bytes.clone()).await?;
        store.put_named(&new.checkpoint_name(group, checkpoint.durable), bytes).await?;
    }
    new.replace_stored(store).await?;
    // The old cluster's small records stay for an undo.
    delete_all(store, &old.name("checkpoints/")).await?;
    delete_all(store, &old.name("restored/")).await?;
    Ok(format!(
        "{report}\nThe bucket is ready. Start the nodes on it with empty data folders. Until then, \
         `tidewrack restore --undo` takes this back."
    ))
}

/// Gives the bucket back to the cluster or the backup that a restore took it from, unless the new cluster has started.
pub async fn undo_restore(store: &Store, random: u64) -> Result<String, StartError> {
    let new = Charter::required(store, false).await?;
    let old: Option<Charter> = bucket::get(store, &new.name(PREDECESSOR)).await?;
    let old = old.ok_or_else(|| StartError::Mismatch("the bucket has no restore to undo".into()))?;
    let is_unused = async || match new.is_formed(store).await? {
        false => Ok(()),
        true => Err(StartError::Mismatch(
            "the restored cluster has started, and may have saved spans and replaced objects, so nothing was changed"
                .into(),
        )),
    };
    while_stopped(store, &new, random, is_unused()).await?;
    is_unused().await?;
    for group in 0..new.groups {
        if let Some(checkpoint) = new.newest_checkpoint(store, group).await? {
            store.create_named(&old.checkpoint_name(group, checkpoint.durable), bucket::encode(&checkpoint)).await?;
        }
    }
    old.replace_stored(store).await?;
    delete_all(store, &new.name("")).await?;
    Ok(match old.is_of_backup() {
        true => "The bucket is a backup again.".into(),
        false => {
            "The bucket is the old cluster's again. Its nodes go on by themselves, or start on their data folders."
                .into()
        }
    })
}

async fn checkpoint_names(store: &Store, charter: &Charter) -> Result<Vec<String>, StoreError> {
    store.list_named(&charter.name("checkpoints/")).await
}

async fn delete_all(store: &Store, prefix: &str) -> Result<(), StoreError> {
    for name in store.list_named(prefix).await? {
        store.delete_named(&name).await?;
    }
    Ok(())
}

/// The checkpoints to go on from, and a report on them.
async fn examine(
    store: &Store,
    old: &Charter,
    asked: Restore,
) -> Result<(Vec<Option<Checkpoint>>, String), StartError> {
    let read = async |group| match old.newest_checkpoint(store, group).await {
        Err(StoreError::Corrupt(_)) => Ok(None),
        read => read,
    };
    let mut checkpoints = try_join_all((0..old.groups).map(read)).await?;
    let objects: Vec<_> = views(&checkpoints).flat_map(View::objects).collect();
    let damaged = damaged(store, objects, asked.quick).await?;
    let losses = losses(&checkpoints, &damaged);
    checkpoints.iter_mut().flatten().flat_map(|kept| &mut kept.teams).for_each(|(view, _)| leave_out(view, &damaged));
    let report = format!("{}{losses}", summary(&checkpoints));
    if !losses.is_empty() && !asked.without_damaged {
        return Err(StartError::Mismatch(format!(
            "the bucket is not whole, and nothing was changed.\n{report}\n\
             Put those objects back, or add --without-damaged to give them up for good."
        )));
    }
    Ok((checkpoints, report))
}

pub(crate) fn views(checkpoints: &[Option<Checkpoint>]) -> impl Iterator<Item = &View> {
    let teams = checkpoints.iter().flatten().flat_map(|checkpoint| &checkpoint.teams);
    teams.map(|(view, _)| view).filter(|view| !view.settings.deleted)
}

/// Those of the objects that are missing or corrupt.
async fn damaged(store: &Store, objects: Vec<Object>, quick: bool) -> Result<BTreeSet<u128>, StoreError> {
    let check = |Object { id, len }| async move {
        match store.check(id, len, if quick { len.saturating_sub(1) } else { 0 }..len).await {
            Err(StoreError::Gone(_) | StoreError::Corrupt(_)) => Ok(Some(id)),
            checked => checked.map(|()| None),
        }
    };
    let checks = stream::iter(objects).map(check).buffer_unordered(CHECKS_AT_ONCE);
    checks.try_filter_map(|id| std::future::ready(Ok(id))).try_collect().await
}

fn summary(checkpoints: &[Option<Checkpoint>]) -> String {
    let segments = || views(checkpoints).flat_map(|view| view.segments.values());
    format!(
        "The bucket holds {} teams with their keys, and about {} spans in {} segments: what was saved before the last \
         flush, and most of what was sealed since.\n\
         A restore loses the rest: {} spans that were unsealed at the last checkpoints, and all spans, teams, keys and \
         deletions that came after them. A request that was partly sealed is partly kept. The old nodes must be stopped \
         first, and the restored cluster can't use their data folders.",
        views(checkpoints).count(),
        segments().map(|sealed| u64::from(sealed.segment.standing)).sum::<u64>(),
        segments().count(),
        views(checkpoints).flat_map(|view| view.extents.values()).map(|extent| extent.content.spans).sum::<u64>(),
    )
}

/// A line for each loss that the damage means. A directory is none, since the nodes make it again.
pub(crate) fn losses(checkpoints: &[Option<Checkpoint>], damaged: &BTreeSet<u128>) -> String {
    let mut lines = String::new();
    for (group, _) in checkpoints.iter().enumerate().filter(|(_, checkpoint)| checkpoint.is_none()) {
        _ = write!(lines, "\nLedger group {group} has no whole checkpoint, so any teams that it had are lost.");
    }
    let segments = views(checkpoints).flat_map(|view| view.segments.values().map(move |sealed| (view, sealed)));
    let lost: Vec<_> = segments.filter(|(_, sealed)| damaged.contains(&sealed.id())).collect();
    if !lost.is_empty() {
        let spans: u64 = lost.iter().map(|(_, sealed)| u64::from(sealed.segment.standing)).sum();
        _ = write!(lines, "\nAnother {} segments, with about {spans} spans, are missing or corrupt:", lost.len());
    }
    for (view, sealed) in lost.iter().take(NAMED) {
        _ = write!(lines, "\n  {:032x} of team {:?}", sealed.id(), view.settings.name);
    }
    if lost.len() > NAMED {
        _ = write!(lines, "\n  and {} more", lost.len() - NAMED);
    }
    lines
}

/// Takes objects out of a view. Marks that may involve their copies are repaired as after any other loss.
fn leave_out(view: &mut View, damaged: &BTreeSet<u128>) {
    let objects: Vec<_> = view.objects().map(|object| object.id).filter(|id| damaged.contains(id)).collect();
    let saved: Vec<_> = objects.iter().filter_map(|id| view.segments.get(id)).map(|lost| lost.bounds().saved).collect();
    let marked = view.marks.iter().flat_map(|(&(_, saved), &replaced)| [saved, replaced]);
    let lost = marked.filter(|sequence| saved.iter().any(|(first, last)| (first..=last).contains(&sequence)));
    Arc::make_mut(&mut view.settings).lost.extend(lost);
    if !objects.is_empty() {
        view.apply(&Change::Swap(Arc::new(Swap { objects, ..Swap::default() })));
    }
}
