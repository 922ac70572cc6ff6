//! Rebuilding a cluster from its bucket, after checking every object that it will need.

use std::{collections::BTreeSet, fmt::Write, sync::Arc};

use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use tidewrack_engine::{Store, StoreError};
use tidewrack_index::Object;

use super::Charter;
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

/// Reports what the bucket holds and what a restore would lose. If confirmed, it also makes the bucket that of a new
/// cluster with this `secret`, which nodes with empty data folders then found from the checkpoints.
pub async fn restore(store: &Store, secret: &str, seed: [u8; 32], asked: Restore) -> Result<String, StartError> {
    let old = Charter::required(store).await?;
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
    if !asked.confirmed {
        return Ok(report);
    }
    let random = Random::new(&seed);
    let new = old.successor(random.number(), secret);
    crate::bucket::epochs::claim(store, &random).await?;
    for (group, checkpoint) in (0..).zip(&checkpoints) {
        let Some(checkpoint) = checkpoint else { continue };
        let bytes = bucket::encode(checkpoint);
        store.put_named(&new.name(&format!("restored/{group}")), bytes.clone()).await?;
        store.put_named(&new.checkpoint_name(group, checkpoint.durable), bytes).await?;
    }
    new.replace_stored(store).await?;
    for name in store.list_named(&old.name("")).await? {
        store.delete_named(&name).await?;
    }
    Ok(format!("{report}\nThe bucket is ready. Start the nodes on it with empty data folders."))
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
         first, and their data folders can't be used again.",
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
