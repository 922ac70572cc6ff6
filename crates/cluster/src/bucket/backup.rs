//! Copying a bucket that is in use to one that a cluster can be restored from.
//!
//! Objects never change, but merges and deletions remove them while they are being copied. So the copy chases the
//! checkpoints: each round fetches what the newest one lists and the backup lacks, which is less each time. A team's view
//! stands alone, so each team is finished by the first round that gets all of its objects.
//!
//! Nothing is written to the source, and nothing whole in the backup is written over. Its checkpoints list only objects that were
//! [seen whole](Checks) there and have not been written since. They [count all at once](runs), and what they no longer need is deleted last.
//! So a run that fails, or is overtaken by another, leaves the earlier backup whole, and its work for the next run.

pub(super) mod runs;
pub mod source;
pub mod transfer;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{
    StreamExt,
    future::{join_all, ready},
    stream,
};
use tidewrack_engine::{Store, StoreError};
use tidewrack_index::Object;
use tokio::time::sleep;

use self::{
    runs::{Run, overtaken},
    transfer::{Copiers, Transferred, Way, Ways},
};
use super::{
    Charter,
    charter::Age,
    checks::{Checks, on_any_core},
    deed::{Deed, Stage, Title},
    endpoints::{self, Fit, MARK},
    epochs,
    restore::{expired::Expired, losses, outdated_groups, views},
};
use crate::{
    StartError,
    ledger::{Checkpoint, Deleted, TeamId, View, epoch, object_maker},
};

const ROUNDS: u32 = 100;
const BETWEEN_ROUNDS: Duration = Duration::from_millis(500);
/// An object is damaged when it has failed this often, and a checkpoint that was read afterwards still lists it.
const TRIES: u32 = 3;
/// A run may take a day, so it outlasts a store that is down for a while. It ends when one object has met that this often.
const OUTAGES: u32 = 3;

/// What the operator has asked of a backup.
pub struct Backup {
    /// To go on without the segments that the source has lost.
    pub without_damaged: bool,
    /// How many bytes of what earlier runs saw whole are read again, since they may have decayed.
    pub recheck: u64,
    /// The time, in Unix seconds.
    pub now: u64,
    /// Those that share the work.
    pub nodes: Option<Copiers>,
}

/// A [backup](backup_as) without nodes, which reads all that it keeps.
#[crate::boxed]
pub async fn backup(from: &Store, to: &Store, random: u64, without_damaged: bool) -> Result<String, StartError> {
    backup_as(from, to, random, Backup { without_damaged, recheck: u64::MAX, now: 0, nodes: None }).await
}

/// Brings the backup in `to`, which is empty at first, up to date with `from`, and says what it then holds.
#[crate::boxed]
pub async fn backup_as(from: &Store, to: &Store, random: u64, asked: Backup) -> Result<String, StartError> {
    let Backup { without_damaged, recheck, now, nodes } = asked;
    let source = Deed::required(from, without_damaged).await?.title;
    let charter = if let Stage::Restoring(old) = source.stage { old.charter } else { source.charter };
    let mut deed = claim(from, to, &charter, random).await?;
    to.check_conditions().await?;
    let own = deed.title.charter.clone();
    let run = Run::begin(to, &own).await?;
    let checks = &Checks::open(to, charter.name("copied/"), random, now).await?;
    let (trusted, ways) = (trusted(from, &charter, checks, recheck).await?, Ways::new(from, to, &own, nodes));
    let (present, (failures, outages, copied, outdated)) = (trusted.clone(), Default::default());
    let mut copier = Copier {
        from,
        to,
        charter: &charter,
        ways,
        checks,
        present,
        failures,
        outages,
        copied,
        without_damaged,
        outdated,
    };
    let checkpoints = checks.keeping(copier.copy_groups(&run.earlier)).await?;
    let needed: BTreeSet<_> = views(&checkpoints).flat_map(View::objects).map(|object| object.id).collect();
    let lacking = &needed - &copier.present;
    let expired = Expired::among(&checkpoints, &lacking, now).without_those_in((to, &own), &checkpoints).await?;
    let losses = outdated_groups(&copier.outdated) + &losses(&checkpoints, &(&lacking - &expired.0));
    if !losses.is_empty() && !without_damaged {
        return Err(StartError::Mismatch(format!(
            "the bucket is not whole, so any earlier backup stays as it was.{losses}\n\
             Put those objects back, or add --without-damaged to replace it with one that lacks them."
        )));
    }
    while deed.number == 0 || matches!(deed.title.stage, Stage::Earlier(_)) || deed.is_the_only() {
        deed = deed.advance(to, Title::held(own.clone())).await?.ok_or_else(overtaken)?;
    }
    epochs::carry_over(from, to).await?;
    run.finish(checkpoints.iter().flatten().collect(), random).await?;
    // The store may have copied an object that then turned out to be corrupt.
    let there = BTreeSet::from_iter(checks.listed.keys().chain(&copier.present).chain(copier.failures.keys()).copied());
    // The backup is the new one now, so nothing that follows fails the run.
    let kept = match clear_away(to, &run, &garbage(&checkpoints, &there - &needed), &needed).await {
        Ok(None) => String::new(),
        Ok(Some(refusal)) => {
            format!(
                "\nThe destination keeps old versions of what was deleted there, deleted spans with them: {refusal}."
            )
        }
        Err(cause) => {
            format!("\nUntil the next run, the destination keeps what it no longer needs, deleted spans too: {cause}.")
        }
    };
    // Failing this, the next run reads more.
    checks.compact(|id| needed.contains(id) && copier.present.contains(id)).await.ok();
    let not_read = checks.not_read(views(&checkpoints).flat_map(View::objects).filter(|it| trusted.contains(&it.id)));
    let spans =
        views(&checkpoints).flat_map(|view| view.layout.segments.values()).map(|sealed| sealed.segment.standing);
    Ok(format!(
        "The backup holds {} teams with their keys, and about {} spans. {}{}{}{losses}{kept}",
        views(&checkpoints).count(),
        spans.map(u64::from).sum::<u64>(),
        copier.summary(),
        not_read.map(|line| line + " A run without `--recheck` would find any that have decayed.").unwrap_or_default(),
        expired.line(),
    ))
}

/// The objects that the source still needs, and that this run takes on the word of earlier ones. It leaves out `recheck` bytes of
/// them, those that were seen longest ago, so that the runs read through the backup in turn.
async fn trusted(
    from: &Store,
    charter: &Charter,
    checks: &Checks,
    mut recheck: u64,
) -> Result<BTreeSet<u128>, StoreError> {
    let groups = if checks.listed.is_empty() { 0 } else { charter.groups };
    let newest =
        join_all((0..groups).map(async |group| charter.newest_checkpoint(from, group).await.ok().flatten())).await;
    let mut kept = Vec::from_iter(views(&newest).flat_map(View::objects).filter(|it| checks.age(it.id).is_some()));
    kept.sort_by_key(|object| Reverse(checks.age(object.id)));
    let is_due = |object: &&Object| {
        // A short object takes as long to read as a MiB does.
        let left = recheck.saturating_sub(object.len.max(1 << 20));
        std::mem::replace(&mut recheck, left) > 0
    };
    let (due, trusted) = kept.split_at(kept.iter().take_while(is_due).count());
    if !due.is_empty() {
        // The run may find one damaged, and end before it has replaced it.
        due.iter().for_each(|&object| checks.note(object, None));
        checks.store().await?;
    }
    Ok(trusted.iter().map(|object| object.id).collect())
}

/// Those of the objects that no later state of the source lists either. A deletion may land late, when the backup has such a state.
fn garbage(checkpoints: &[Option<Checkpoint>], unlisted: BTreeSet<u128>) -> Vec<u128> {
    let teams = checkpoints.iter().flatten().flat_map(|checkpoint| &checkpoint.teams);
    let (teams, groups) = (BTreeMap::from_iter(teams.map(|(view, _)| (view.team, view))), checkpoints.len() as u32);
    let is_garbage = |&id: &u128| {
        let (team, _) = object_maker(id);
        let is_lost = |group: &Checkpoint| epoch::of_team(team, groups) < epoch::of(group.durable);
        match teams.get(&team) {
            Some(view) => view.settings.deleted || !view.may_need(id),
            None => checkpoints[(team % groups) as usize].as_ref().is_some_and(is_lost),
        }
    };
    unlisted.into_iter().filter(is_garbage).collect()
}

/// Deletes what a finished run does not need, with the versions that a bucket keeps of it. If those must stay, it says why.
async fn clear_away(
    to: &Store,
    run: &Run<'_>,
    garbage: &[u128],
    needed: &BTreeSet<u128>,
) -> Result<Option<String>, StoreError> {
    run.delete_earlier().await?;
    to.delete(garbage).await?;
    match to.with_old_versions().await? {
        Ok(ids) => Ok(to.erase_old_versions(&Vec::from_iter(&ids - needed), |_| ()).await?.into_values().next()),
        Err(refusal) => Ok(Some(refusal)),
    }
}

/// Refuses any place but an empty one or another backup of this cluster, since objects will be deleted there. Returns the
/// backup's deed.
async fn claim(from: &Store, to: &Store, source: &Charter, random: u64) -> Result<Deed, StartError> {
    let refusal = || {
        StartError::Mismatch(
            "the destination must be empty or an earlier backup of this cluster, with the same URLs in the same order, \
             and not the source itself"
                .into(),
        )
    };
    if Deed::is_vacant(to).await? && endpoints::fit(to).await? == Fit::Unclaimed && is_unused(to).await? {
        Deed::found(to, source.for_backup(random)).await?;
    }
    let deed = match Deed::read(to).await? {
        Some(deed) => deed,
        // Its deeds may have expired. The run writes them again.
        None if source.may_be_backed_up_in(from, to, random).await? => {
            Deed { number: 0, format: tidewrack_format::OLDEST, title: Title::held(source.for_backup(random)) }
        }
        None => return Err(refusal()),
    };
    let own = &deed.title.origin().charter;
    if !own.is_of_backup() || own.id != source.id || own == source {
        return Err(refusal());
    } else if deed.title.displaced().is_some() {
        let cause = "a restore has taken the destination; `tidewrack restore --undo` makes it a backup again";
        return Err(StartError::Mismatch(cause.into()));
    }
    let is_claimed = match endpoints::fit(to).await? {
        Fit::Unclaimed if is_unused(to).await? || endpoints::lacks_only_its_place(to).await? => {
            endpoints::claim(to, own, random).await?
        }
        Fit::Unclaimed => {
            return Err(StartError::Mismatch(
                "nothing shows that the destination's URLs belong together. A backup that an earlier release spread \
                 over several can be restored, but not updated; make a new one"
                    .into(),
            ));
        }
        fit => fit == Fit::Right,
    };
    is_claimed.then_some(deed).ok_or_else(refusal)
}

fn vanished(id: u128) -> StoreError {
    StoreError::Unavailable(format!(
        "the destination lacks object {id:032x}, which was just copied. Either another backup has deleted it, or its URLs \
         lead the nodes to another bucket"
    ))
}

/// Whether endpoints that are not claimed have at most what a run leaves that fails to claim them.
async fn is_unused(to: &Store) -> Result<bool, StoreError> {
    for endpoint in to.each_endpoint().skip(1) {
        let names = endpoint.list_named("").await?;
        if !names.is_empty() && !names.iter().any(|name| name == MARK) {
            return Ok(false);
        }
    }
    to.has_no_objects().await
}

struct Copier<'a> {
    from: &'a Store,
    to: &'a Store,
    charter: &'a Charter,
    ways: Arc<Ways>,
    checks: &'a Checks,
    /// The objects that the backup is known to have whole.
    present: BTreeSet<u128>,
    /// How often each object was missing or corrupt.
    failures: BTreeMap<u128, u32>,
    /// How often a store has not answered for each object.
    outages: BTreeMap<u128, u32>,
    /// The length of each object that was copied.
    copied: Vec<(u64, Way)>,
    without_damaged: bool,
    /// The groups whose newest checkpoint is corrupt, so that an older one was copied.
    outdated: BTreeSet<u32>,
}

impl Copier<'_> {
    async fn copy_groups(&mut self, earlier: &[u64]) -> Result<Vec<Option<Checkpoint>>, StartError> {
        let mut checkpoints = Vec::new();
        for (group, &durable) in (0..).zip(earlier) {
            checkpoints.push(Some(self.copy_group(group, durable).await?));
        }
        Ok(checkpoints)
    }

    /// A checkpoint of the group, all of whose sound objects are in the backup. It is no older than `durable`.
    async fn copy_group(&mut self, group: u32, durable: u64) -> Result<Checkpoint, StartError> {
        let (mut teams, mut obstacle) = (BTreeMap::<TeamId, (View, Deleted)>::new(), String::new());
        for round in 0..ROUNDS {
            if round > 0 {
                sleep(BETWEEN_ROUNDS).await;
            }
            // The listed one may be replaced before it is read.
            let mut newest = match self.charter.last_whole_checkpoint(self.from, group).await {
                // Running nodes mend it.
                Ok(Some((_, Age::Outdated))) if !self.without_damaged || round < TRIES => {
                    obstacle =
                        "its newest checkpoint is corrupt or missing, and only --without-damaged takes an older one"
                            .into();
                    continue;
                }
                Ok(Some((newest, _))) if newest.durable < durable => {
                    let cause = "the destination is newer than the source, so it stays as it was; are they swapped?";
                    return Err(StartError::Mismatch(cause.into()));
                }
                Ok(Some((newest, age))) => {
                    self.outdated.extend((age == Age::Outdated).then_some(group));
                    newest
                }
                Err(error @ (StoreError::UnknownFormat(_) | StoreError::Corrupt(_))) => return Err(error.into()),
                unread => {
                    obstacle = unread.map_or_else(|error| error.to_string(), |_| "it has no checkpoint".into());
                    continue;
                }
            };
            newest.teams.iter_mut().for_each(|(view, _)| view.leave_out_volumes());
            if epoch::of(newest.durable) > epoch::of(durable) {
                // If the run fails, a restore must not give out the numbers in the names of the objects that it leaves.
                epochs::carry_over(self.from, self.to).await?;
            }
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
                return Ok(Checkpoint {
                    durable: newest.durable,
                    teams: teams.into_values().collect(),
                    revoked: newest.revoked,
                    resends: newest.resends,
                    common: newest.common,
                    seals: Vec::new(),
                });
            }
            obstacle = "its objects are replaced faster than they are copied".into();
        }
        Err(StoreError::Unavailable(format!("can't copy ledger group {group}: {obstacle}")).into())
    }

    async fn copy(&mut self, mut objects: Vec<Object>) -> Result<(), StoreError> {
        while !objects.is_empty() {
            // Small ones are the next to be merged.
            objects.sort_unstable_by_key(|object| object.len);
            objects = self.copy_until_outage(objects).await?;
        }
        Ok(())
    }

    /// Begins no more copies once a store has not answered, and returns the objects that are left.
    async fn copy_until_outage(&mut self, objects: Vec<Object>) -> Result<Vec<Object>, StoreError> {
        let (ways, to, listed) = (&self.ways, self.to, &self.checks.listed);
        let copy = async |object: Object| {
            let (ways, stamp) = (ways.clone(), listed.get(&object.id).copied());
            let (outcome, way) = on_any_core(async move { ways.bring(object, stamp.is_some()).await }).await?;
            let stamp = match outcome {
                Transferred::Copied => Some(to.stamp(object.id).await?.ok_or_else(|| vanished(object.id))?),
                _ => stamp,
            };
            Ok::<_, StoreError>((outcome, way, stamp))
        };
        let (mut rest, mut left, is_down) = (objects.into_iter(), Vec::new(), AtomicBool::new(false));
        let next = std::iter::from_fn(|| if is_down.load(Relaxed) { None } else { rest.next() });
        let copies = stream::iter(next).map(|object| futures::future::join(ready(object), copy(object)));
        let mut copies = copies.buffer_unordered(ways.at_once);
        while let Some((object, copied)) = copies.next().await {
            let (outcome, way, stamp) = match copied {
                Err(StoreError::Unavailable(cause)) => {
                    let outages = self.outages.entry(object.id).or_default();
                    *outages += 1;
                    if *outages == OUTAGES {
                        return Err(StoreError::Unavailable(format!("can't copy object {:032x}: {cause}", object.id)));
                    }
                    is_down.store(true, Relaxed);
                    left.push(object);
                    continue;
                }
                copied => copied?,
            };
            self.checks.note(object, stamp.filter(|_| outcome != Transferred::Unreadable));
            if outcome == Transferred::Unreadable {
                if listed.contains_key(&object.id) {
                    // It stays damaged under the same stamp, and a restore may have seen it whole.
                    self.charter.delete_records(to, "read/").await?;
                }
                *self.failures.entry(object.id).or_default() += 1;
                continue;
            }
            self.copied.extend((outcome == Transferred::Copied).then_some((object.len, way)));
            self.present.insert(object.id);
        }
        drop(copies);
        left.extend(rest);
        Ok(left)
    }

    fn summary(&self) -> String {
        let by = |way| self.copied.iter().filter(|(_, other)| *other == way).count();
        format!(
            "{} objects were copied, with {} bytes: {} inside the store, {} through nodes and {} through this command.{}",
            self.copied.len(),
            self.copied.iter().map(|(bytes, _)| bytes).sum::<u64>(),
            by(Way::Store),
            by(Way::Node),
            by(Way::Command),
            self.ways
                .refusal()
                .map(|cause| format!("\nThe nodes left work to this command: {cause}"))
                .unwrap_or_default(),
        )
    }
}
