//! Reads the objects that a bucket's checkpoints list, and finds the damaged ones.
//!
//! That takes one machine a day for 80 TB. So a run leaves its [`Checks`] in the bucket, from which the next goes on. Several
//! machines can each read a share in the same way.

use std::{collections::BTreeSet, str::FromStr, time::Duration};

use futures::{StreamExt, TryStreamExt, future::ready, stream};
use tidewrack_engine::{Store, StoreError};
use tidewrack_index::Object;
use tokio::sync::Semaphore;
use xxhash_rust::xxh3::xxh3_64;

use super::{expired::Expired, losses, outdated_groups, views};
use crate::{
    bucket::{
        Charter,
        charter::Age,
        checks::{Checks, on_any_core},
        sound,
    },
    ledger::{Checkpoint, View},
};

/// The requests of one group that are under way at once. An object has one for each MiB, and up to four.
const REQUESTS_AT_ONCE: usize = 128;
const GROUPS_AT_ONCE: usize = 2;
/// How often a look follows a group that is running to its next checkpoint.
const ROUNDS: usize = 100;
/// An object that was read longer ago is read again.
const TRUSTED_FOR: Duration = Duration::from_secs(48 * 3_600);

/// One of several equal shares of a bucket's objects, written as `3/16`.
#[derive(Debug, Clone, Copy)]
pub struct Share {
    number: u64,
    of: u64,
}

impl FromStr for Share {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let share = text
            .split_once('/')
            .and_then(|(number, of)| Some(Self { number: number.parse().ok()?, of: of.parse().ok()? }));
        share.filter(|share| (1..=share.of).contains(&share.number)).ok_or("expected one of 1/N to N/N, such as 3/16")
    }
}

pub(super) struct Reading<'a> {
    store: &'a Store,
    charter: &'a Charter,
    /// Without these, it reads only the end of each object.
    checks: Option<Checks>,
    share: Share,
}

/// What a reading has found.
#[derive(Default)]
pub(super) struct Read {
    /// Each group's last whole one.
    pub checkpoints: Vec<Option<Checkpoint>>,
    /// The groups that have a later one, which is corrupt.
    outdated: BTreeSet<u32>,
    pub damaged: BTreeSet<u128>,
}

impl Read {
    /// Takes the segments that have expired out of the damage, and returns a line about them.
    pub fn pass_over_expired(&mut self, now: u64) -> String {
        let expired = Expired::among(&self.checkpoints, &self.damaged, now);
        self.damaged = &self.damaged - &expired.0;
        expired.line()
    }

    pub fn losses(&self) -> String {
        outdated_groups(&self.outdated) + &losses(&self.checkpoints, &self.damaged)
    }
}

impl<'a> Reading<'a> {
    pub fn quick(store: &'a Store, charter: &'a Charter) -> Self {
        Self { store, charter, checks: None, share: Share { number: 1, of: 1 } }
    }

    pub async fn new(store: &'a Store, charter: &'a Charter, random: u64, now: u64) -> Result<Self, StoreError> {
        let checks = Checks::open(store, charter.name("read/"), random, now).await?;
        Ok(Self { checks: Some(checks), ..Self::quick(store, charter) })
    }

    pub fn only(self, share: Share) -> Self {
        Self { share, ..self }
    }

    /// It writes to the bucket only if it `may_write`.
    pub async fn read(&self, may_write: bool) -> Result<Read, StoreError> {
        let groups = stream::iter(0..self.charter.groups).map(|group| self.read_group(group));
        let all = groups.buffered(GROUPS_AT_ONCE).boxed().try_fold(Read::default(), |mut all, group| {
            all.checkpoints.extend(group.checkpoints);
            all.outdated.extend(group.outdated);
            all.damaged.extend(group.damaged);
            ready(Ok(all))
        });
        match &self.checks {
            Some(checks) if may_write => checks.keeping(all).await,
            _ => all.await,
        }
    }

    /// A cluster that runs deletes what its merges replace, so an object counts as damaged only if a checkpoint that was read
    /// after its failure still lists it.
    async fn read_group(&self, group: u32) -> Result<Read, StoreError> {
        let (mut seen, mut failed) = (BTreeSet::new(), BTreeSet::new());
        let note = |object: Object| {
            self.checks.iter().for_each(|checks| checks.note(object, checks.listed.get(&object.id).copied()))
        };
        for _ in 0..ROUNDS {
            let (checkpoint, age) = sound(self.charter.last_whole_checkpoint(self.store, group).await)?.unzip();
            let checkpoints = vec![checkpoint];
            let (_, mut unread) = self.trusted_and_others(&checkpoints);
            unread.retain(|object| seen.insert(object.id));
            // Small ones are the next to be merged.
            unread.sort_unstable_by_key(|object| object.len);
            let marked = marked(&checkpoints);
            let (doubted, unread) = unread.into_iter().partition(|object| marked.contains(&object.id));
            let mut found = damaged(self.store, doubted, false, note).await?;
            found.extend(damaged(self.store, unread, self.checks.is_none(), note).await?);
            if found.is_empty() {
                let outdated = BTreeSet::from_iter((age == Some(Age::Outdated)).then_some(group));
                return Ok(Read { checkpoints, outdated, damaged: failed });
            }
            failed.extend(found);
        }
        Err(StoreError::Unavailable(format!(
            "the objects of ledger group {group} are replaced faster than they are read"
        )))
    }

    /// The objects of this share that an earlier run has read lately and no node has found damaged, and the rest.
    fn trusted_and_others(&self, checkpoints: &[Option<Checkpoint>]) -> (Vec<Object>, Vec<Object>) {
        let marked = marked(checkpoints);
        let is_own = |object: &Object| xxh3_64(&object.id.to_be_bytes()) % self.share.of == self.share.number - 1;
        let is_trusted = |object: &Object| {
            let age = self.checks.as_ref().and_then(|checks| checks.age(object.id));
            age.is_some_and(|age| age < TRUSTED_FOR) && !marked.contains(&object.id)
        };
        views(checkpoints).flat_map(View::objects).filter(is_own).partition(is_trusted)
    }

    /// A line about the objects that earlier runs had read, if any.
    pub fn not_read(&self, checkpoints: &[Option<Checkpoint>]) -> String {
        let trusted = self.trusted_and_others(checkpoints).0.into_iter();
        self.checks.as_ref().and_then(|checks| checks.not_read(trusted)).unwrap_or_default()
    }

    pub async fn store_checks(&self) -> Result<(), StoreError> {
        if let Some(checks) = &self.checks { checks.store().await } else { Ok(()) }
    }

    pub async fn delete_checks(&self) -> Result<(), StoreError> {
        if let Some(checks) = &self.checks { checks.delete_all().await } else { Ok(()) }
    }
}

/// The objects that a node has found damaged.
fn marked(checkpoints: &[Option<Checkpoint>]) -> BTreeSet<u128> {
    let marked = views(checkpoints).flat_map(View::irreplaceable).filter(|&(_, is_damaged)| is_damaged);
    marked.map(|(object, _)| object.id).collect()
}

/// Those of the objects that are missing or corrupt. It tells `whole` of each other one as soon as it is read.
pub async fn damaged(
    store: &Store,
    objects: Vec<Object>,
    quick: bool,
    whole: impl Fn(Object) + Sync,
) -> Result<BTreeSet<u128>, StoreError> {
    let (requests, whole) = (&Semaphore::new(REQUESTS_AT_ONCE), &whole);
    let check = |object @ Object { id, len }: Object| async move {
        let (store, start) = (store.clone(), if quick { len.saturating_sub(1) } else { 0 });
        let _requests = requests.acquire_many((len - start).div_ceil(1 << 20).min(4) as u32).await;
        match on_any_core(async move { store.check(id, len, start..len).await }).await {
            Err(StoreError::Gone(_) | StoreError::Corrupt(_)) => Ok(Some(id)),
            checked => checked.inspect(|()| whole(object)).map(|()| None),
        }
    };
    stream::iter(objects)
        .map(check)
        .buffer_unordered(REQUESTS_AT_ONCE)
        .try_filter_map(|id| ready(Ok(id)))
        .try_collect()
        .await
}
