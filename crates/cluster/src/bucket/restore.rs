//! Rebuilding a cluster from its bucket, after checking every object that it will need.
//!
//! A restore reads the checkpoints, shuts their writers out with a deed, and reads them again. A node or a backup stores
//! its checkpoint, and then reads the deed before it deletes anything or reports success. So one of them always sees the
//! other. Nothing of the old cluster is changed until the new one has formed, so an undo is only one more deed.

pub(super) mod expired;
mod reading;

use std::{collections::BTreeSet, fmt::Write, sync::Arc};

use futures::{FutureExt, future::try_join_all};
use tidewrack_engine::{Store, StoreError};
use tidewrack_mesh::{Addr, Network};
use tokio::time::sleep;

use self::reading::Reading;
pub use self::reading::{Share, damaged};
use super::{
    Charter,
    deed::{Deed, Stage, Title},
    encode, endpoints, epochs, get,
    guard::old_nodes::refuse_if_cut_off,
    progress,
    roll_call::{TIME_TO_ANSWER, while_stopped},
    sound,
};
use crate::{
    StartError,
    base::random::Random,
    ledger::{Bounds, Change, Checkpoint, Ledger, Swap, View, retention},
};

/// Nodes of earlier formats don't answer a roll call.
const FIRST_FORMAT_WITH_ROLL_CALL: u8 = 3;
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
    /// To lift the teams' retentions, which may have been made longer since the checkpoints.
    pub without_retention: bool,
    /// No other cluster uses any of the store's URLs, so the first may be older than the others.
    pub unshared: bool,
}

/// Reports what the bucket holds and what a restore would lose. If confirmed, and no node is running on it, it also makes
/// the bucket that of a new cluster with this `secret`, which nodes with empty data folders then found from the checkpoints.
#[crate::boxed]
pub async fn restore(store: &Store, secret: &str, seed: [u8; 32], asked: Restore) -> Result<String, StartError> {
    restore_asking(store, secret, seed, asked, &[], 0).await
}

/// Reads a share of the bucket's objects, and notes there which are whole, so that a restore need not read those. `now` is
/// in Unix seconds.
#[crate::boxed]
pub async fn check_share(store: &Store, share: Share, random: u64, now: u64) -> Result<String, StartError> {
    let deed = Deed::required(store, false).await?;
    let reading = Reading::new(store, &deed.title.origin().charter, random, now).await?.only(share);
    let mut read = reading.read(true).await?;
    let expired = read.pass_over_expired(now);
    reading.store_checks().await?;
    match read.losses() {
        losses if losses.is_empty() => {
            Ok(format!("This share of the bucket is whole.{expired}{}", reading.not_read(&read.checkpoints)))
        }
        losses => Err(StartError::Mismatch(format!("this share of the bucket is not whole.{losses}"))),
    }
}

/// A [`restore`] that also looks on these networks for nodes that run without the bucket, and goes on from what earlier runs
/// have read lately. `now` is in Unix seconds.
#[crate::boxed]
pub async fn restore_asking(
    store: &Store,
    secret: &str,
    seed: [u8; 32],
    asked: Restore,
    networks: &[Arc<dyn Network>],
    now: u64,
) -> Result<String, StartError> {
    let (before, random) = (Deed::required(store, asked.without_damaged).await?, Random::new(&seed));
    let old = before.title.origin();
    for group in progress::groups_behind(store, &old.charter).await? {
        // A group without any checkpoint is damaged, and is reported so.
        if !asked.unshared && !old.charter.checkpoints(store, group).await?.is_empty() {
            return Err(StartError::Mismatch(progress::refusal(group, "add --unshared")));
        }
    }
    // An earlier restore's id is not taken again, even with the same seed.
    let new = old.charter.successor(random.number().wrapping_add(before.number << 32), secret);
    let reading = match asked.quick {
        true => Reading::quick(store, &old.charter),
        false => Reading::new(store, &old.charter, new.id, now).await?,
    };
    if !asked.confirmed {
        return Ok(examine(&reading, asked, now).await?.report);
    }
    let unstarted = Some(&before.title.charter).filter(|_| before.title.displaced().is_some());
    let prepared = prepare(store, &before, &new, &random, examine(&reading, asked, now), networks);
    let prepared = match unstarted {
        Some(unstarted) => while_stopped(store, unstarted, random.number(), prepared).left_future(),
        None => prepared.right_future(),
    };
    let (fence, report) = match while_stopped(store, &old.charter, random.number(), prepared).await {
        Ok(prepared) => prepared,
        Err(refusal) => {
            // Failing this, the old cluster's nodes take the bucket back themselves.
            withdraw(store, &new, before.title.clone()).await.ok();
            return Err(refusal);
        }
    };
    let stage = Stage::Restored { from: Box::new(old.clone()), is_settled: false };
    fence.hand_over(store, Title { charter: new, stage }).await?.ok_or_else(overtaken)?;
    reading.delete_checks().await.ok();
    if let Some(unstarted) = unstarted {
        unstarted.delete_records(store, "").await.ok();
    }
    Ok(format!(
        "{report}\nThe bucket is ready. Start the nodes on it with empty data folders. Until then, \
         `tidewrack restore --undo` takes this back."
    ))
}

fn overtaken() -> StartError {
    let cause = "a node, a backup or another restore is writing to this bucket, so nothing was changed; stop it first";
    StartError::Mismatch(cause.into())
}

/// Shuts the old cluster out, and stores what the `new` one starts from. Returns the deed for that, and a report.
async fn prepare(
    store: &Store,
    before: &Deed,
    new: &Charter,
    random: &Random,
    look: impl Future<Output = Result<Examined, StartError>>,
    networks: &[Arc<dyn Network>],
) -> Result<(Deed, String), StartError> {
    let old = before.title.origin();
    // A cluster that is running must not be disturbed, so it gets its time to answer first.
    let answers = sleep(TIME_TO_ANSWER * u32::from(!before.title.charter.is_of_backup()));
    let (Examined { read, checkpoints, report }, ()) = futures::try_join!(look, answers.map(Ok))?;
    refuse_if_cut_off(store, &old.charter, networks).await?;
    if !endpoints::claim(store, &old.charter, random.number()).await? {
        return Err(overtaken());
    }
    let fence = Title { charter: new.clone(), stage: Stage::Restoring(Box::new(old.clone())) };
    let fence = before.hand_over(store, fence).await?.ok_or_else(overtaken)?;
    if newest_checkpoints(store, &old.charter).await? != read {
        return Err(overtaken());
    }
    epochs::claim(store, random).await?;
    for (group, checkpoint) in (0..).zip(checkpoints) {
        let checkpoint = checkpoint.unwrap_or_else(|| Ledger::new(group, new.groups).checkpoint());
        for name in [new.restored_name(group), new.checkpoint_name(group, checkpoint.durable)] {
            store.create_named(&name, encode(&checkpoint)).await?;
        }
    }
    Ok((fence, report))
}

/// Gives the bucket back after a restore for the `new` cluster has failed.
async fn withdraw(store: &Store, new: &Charter, before: Title) -> Result<(), StoreError> {
    if let Some(fence) = Deed::read(store).await?.filter(|deed| deed.title.charter == *new) {
        fence.hand_over(store, before.clone()).await?;
        epochs::give_back(store, &before.origin().charter).await?;
    }
    new.delete_records(store, "").await
}

/// Gives the bucket back to the cluster or the backup that a restore took it from, unless the new cluster has started.
#[crate::boxed]
pub async fn undo_restore(store: &Store, random: u64) -> Result<String, StartError> {
    let deed = Deed::required(store, false).await?;
    let Title { charter: new, stage } = &deed.title;
    let started = "the restored cluster has started, and may have saved spans and replaced objects";
    let Some(old) = deed.title.displaced() else {
        let is_earlier = new.earlier_predecessor(store).await?.is_some();
        let cause = match stage {
            Stage::Succeeded(_) => started,
            _ if is_earlier && new.is_formed(store).await? => started,
            _ if is_earlier => "an earlier release made this restore, and only that one can undo it",
            Stage::Earlier(_) => {
                // An undo may have been broken off before this.
                deed.mark(store).await?;
                "the bucket has no restore to undo"
            }
            _ => "the bucket has no restore to undo",
        };
        return Err(StartError::Mismatch(format!("{cause}, so nothing was changed")));
    };
    while_stopped(store, new, random, std::future::ready(Ok(()))).await?;
    deed.hand_over(store, old.clone()).await?.ok_or_else(overtaken)?;
    epochs::give_back(store, &old.charter).await?;
    new.delete_records(store, "").await.ok();
    Ok(match old.charter.is_of_backup() {
        true => "The bucket is a backup again.".into(),
        false => {
            "The bucket is the old cluster's again. Its nodes go on by themselves, or start on their data folders."
                .into()
        }
    })
}

/// The founders and voters of the bucket's cluster, if its release is one whose nodes a restore can't ask through the bucket.
#[crate::boxed]
pub async fn nodes_without_roll_call(store: &Store) -> Result<BTreeSet<Addr>, StoreError> {
    let mut nodes = BTreeSet::new();
    if let Some(deed) = Deed::read(store).await?
        && let Title { charter, stage: Stage::Earlier(..FIRST_FORMAT_WITH_ROLL_CALL) } = deed.title.origin()
    {
        for record in ["founders", "voters"] {
            nodes.extend(sound(get::<Vec<Addr>>(store, &charter.name(record)).await)?.unwrap_or_default());
        }
    }
    Ok(nodes)
}

pub(super) async fn newest_checkpoints(
    store: &Store,
    charter: &Charter,
) -> Result<Vec<Option<Checkpoint>>, StoreError> {
    try_join_all((0..charter.groups).map(async |group| sound(charter.newest_checkpoint(store, group).await))).await
}

struct Examined {
    /// Each group's checkpoint as the bucket has it.
    read: Vec<Option<Checkpoint>>,
    /// The same without what is damaged, to go on from.
    checkpoints: Vec<Option<Checkpoint>>,
    report: String,
}

async fn examine(reading: &Reading<'_>, asked: Restore, now: u64) -> Result<Examined, StartError> {
    let mut found = reading.read(asked.confirmed).await?;
    let expired = if asked.without_damaged { String::new() } else { found.pass_over_expired(now) };
    let (losses, read) = (found.losses(), found.checkpoints);
    let mut checkpoints = read.clone();
    for (view, _) in checkpoints.iter_mut().flatten().flat_map(|kept| &mut kept.teams) {
        leave_out(view, &found.damaged);
        if asked.without_retention {
            Arc::make_mut(&mut view.settings).keep_as_long(None, 0, (view.sequence, 0));
        }
    }
    let report =
        format!("{}{expired}{}{}{losses}", summary(&checkpoints), expiring(&checkpoints, now), reading.not_read(&read));
    if !losses.is_empty() && !asked.without_damaged {
        return Err(StartError::Mismatch(format!(
            "the bucket is not whole, and nothing was changed.\n{report}\n\
             Put those objects back, or add --without-damaged to give them up for good."
        )));
    }
    Ok(Examined { read, checkpoints, report })
}

pub(crate) fn views(checkpoints: &[Option<Checkpoint>]) -> impl Iterator<Item = &View> {
    let teams = checkpoints.iter().flatten().flat_map(|checkpoint| &checkpoint.teams);
    teams.map(|(view, _)| view).filter(|view| !view.settings.deleted)
}

fn summary(checkpoints: &[Option<Checkpoint>]) -> String {
    let segments = || views(checkpoints).flat_map(|view| view.layout.segments.values());
    let strays =
        match views(checkpoints).flat_map(|view| view.unsaved_strays()).map(|it| it.batches.len()).sum::<usize>() {
            0 => String::new(),
            batches => format!(" what `accept-loss` had yet to save again of {batches} batches,"),
        };
    format!(
        "The bucket holds {} teams with their keys, and about {} spans in {} segments: what was saved before the last \
         flush, and most of what was sealed since.\n\
         A restore loses the rest: {} spans that were unsealed at the last checkpoints,{strays} and all spans, teams, keys and \
         deletions that came after them. So a deleted trace may be back. So may a key or a team, if it was revoked or \
         deleted while the bucket was down or after this backup was made: check `tidewrack key list`. \
         A request that was partly sealed is partly kept. The old nodes must be stopped \
         first, and the restored cluster can't use their data folders.",
        views(checkpoints).count(),
        segments().map(|sealed| u64::from(sealed.segment.standing)).sum::<u64>(),
        segments().count(),
        views(checkpoints).flat_map(|view| view.fresh.extents.values()).map(|extent| extent.content.spans).sum::<u64>(),
    )
}

/// Names the teams whose retention has passed some of their spans since the checkpoints. `now` is in Unix seconds.
fn expiring(checkpoints: &[Option<Checkpoint>], now: u64) -> String {
    let has_passed_some = |view: &&View| {
        let cutoff = retention::cutoff(view.settings.retention, now.saturating_mul(1_000_000_000));
        view.layout.segments.values().any(|sealed| sealed.expiring().starts.0 < cutoff)
            || view.found.values().any(|found| found.starts.0 < cutoff)
    };
    let teams = Vec::from_iter(views(checkpoints).filter(has_passed_some).map(|view| &view.settings.name));
    if teams.is_empty() {
        return String::new();
    }
    format!(
        "\n{} teams have spans or annotations past their retention, which the restored cluster erases from this bucket at once: {:?}. If a \
         retention has been made longer since, add --without-retention, and set them all again afterwards.",
        teams.len(),
        &teams[..teams.len().min(NAMED)]
    )
}

/// A line for each group that goes on from an older checkpoint than its newest.
pub(super) fn outdated_groups(groups: &BTreeSet<u32>) -> String {
    let line = |group| {
        format!(
            "\nThe newest checkpoint of ledger group {group} is corrupt or missing. The one before it may lack flushed spans, and have \
             keys that were revoked."
        )
    };
    groups.iter().map(line).collect()
}

/// A line for each loss that the damage means. A directory or a volume is none, since the nodes make it again.
pub(crate) fn losses(checkpoints: &[Option<Checkpoint>], damaged: &BTreeSet<u128>) -> String {
    let mut lines = String::new();
    for (group, _) in checkpoints.iter().enumerate().filter(|(_, checkpoint)| checkpoint.is_none()) {
        _ = write!(lines, "\nLedger group {group} has no whole checkpoint, so any teams that it had are lost.");
    }
    let segments = views(checkpoints).flat_map(|view| view.layout.segments.values().map(move |sealed| (view, sealed)));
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
    for view in views(checkpoints) {
        for leaf in view.leaves.iter().filter(|leaf| damaged.contains(&leaf.object.id)) {
            let (id, ids, team) = (leaf.object.id, leaf.ids, &view.settings.name);
            _ = write!(
                lines,
                "\n{id:032x} of team {team:?} is missing or corrupt. It has the ids of {ids} deleted traces, which could be sent again."
            );
        }
        for found in view.found.values().filter(|found| damaged.contains(&found.object.id)) {
            let (id, spans, team) = (found.object.id, found.left(), &view.settings.name);
            _ = write!(
                lines,
                "\n{id:032x} of team {team:?} is missing or corrupt. It has {spans} spans of the lost and found."
            );
        }
    }
    lines
}

/// Takes objects out of a view. Marks that may involve their copies are repaired as after any other loss.
fn leave_out(view: &mut View, damaged: &BTreeSet<u128>) {
    let objects = view.objects().filter(|object| damaged.contains(&object.id));
    let objects = Vec::from_iter(objects.map(|part| view.layout.objects_with(part.id).next().unwrap_or(part).id));
    let mut lost = BTreeSet::new();
    for bounds in objects.iter().filter_map(|id| view.layout.segments.get(id)).map(|sealed| sealed.bounds()) {
        // It may have the marked copy, the replacement, or a later copy that has replaced that in turn.
        for mark in view.fresh.marks_within(Bounds { saved: (0, bounds.saved.1), ..bounds }) {
            lost.extend((mark.saved >= bounds.saved.0).then_some(mark.saved));
            lost.extend((mark.replaced <= bounds.saved.1).then_some(mark.replaced));
        }
    }
    Arc::make_mut(&mut view.settings).lost.extend(lost);
    if !objects.is_empty() {
        view.apply(&Change::Swap(Arc::new(Swap { objects, ..Swap::default() })));
    }
}
