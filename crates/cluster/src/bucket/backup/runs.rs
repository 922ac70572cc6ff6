//! Replaces the checkpoints of all of a backup's groups in one step.
//!
//! A run takes the next number with the record `runs/{number}-begun`, stores each group's checkpoint under that number, and then
//! writes `runs/{number}-finished`. Until then those checkpoints don't count. Those of earlier releases have no such records,
//! and count at once.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use tidewrack_engine::{Store, StoreError};

use crate::{
    StartError,
    bucket::{self, Charter, deed::Deed},
    ledger::Checkpoint,
};

const FOLDER: &str = "runs/";
const BEGUN: &str = "begun";
const FINISHED: &str = "finished";
const GROUPS_AT_ONCE: usize = 4;

fn name(charter: &Charter, number: u64, stage: &str) -> String {
    charter.name(&format!("{FOLDER}{number:020}-{stage}"))
}

/// The numbers that have each kind of record.
#[derive(Default)]
struct Runs {
    begun: BTreeSet<u64>,
    finished: BTreeSet<u64>,
}

impl Runs {
    async fn read(store: &Store, charter: &Charter) -> Result<Self, StoreError> {
        let names = store.list_named(&charter.name(FOLDER)).await?;
        let numbers = |wanted| {
            let records = names.iter().filter_map(|name| name.rsplit('/').next()?.split_once('-'));
            records.filter(|&(_, stage)| stage == wanted).filter_map(|(number, _)| number.parse().ok()).collect()
        };
        Ok(Self { begun: numbers(BEGUN), finished: numbers(FINISHED) })
    }

    fn is_unfinished(&self, number: &u64) -> bool {
        self.begun.contains(number) && self.finished.last() < Some(number)
    }
}

/// The numbers of a group's checkpoints that count, lowest first. In a cluster's bucket all do.
pub(in crate::bucket) async fn counted(store: &Store, charter: &Charter, group: u32) -> Result<Vec<u64>, StoreError> {
    // A run's first record comes before its checkpoints, so it is read after them.
    let mut numbers = charter.checkpoints(store, group).await?;
    if charter.is_of_backup() && numbers.len() > 1 {
        let runs = Runs::read(store, charter).await?;
        // An earlier release may have used the number of an unfinished run, and has then deleted the lower ones.
        let lowest = numbers[0];
        numbers.retain(|number| *number == lowest || !runs.is_unfinished(number));
    }
    Ok(numbers)
}

pub(super) fn overtaken() -> StartError {
    StartError::Mismatch("another backup or a restore has changed the destination meanwhile".into())
}

/// A run on a backup, with what that had when it began.
pub(super) struct Run<'a> {
    to: &'a Store,
    own: &'a Charter,
    number: u64,
    /// For each group, the latest state of the source that an earlier run has stored, finished or not.
    pub earlier: Vec<u64>,
}

impl<'a> Run<'a> {
    /// This comes before the source is read, so a run with a higher number has a later state of it.
    pub async fn begin(to: &'a Store, own: &'a Charter) -> Result<Self, StoreError> {
        let groups = try_join_all((0..own.groups).map(|group| latest(to, own, group))).await?;
        let runs = Runs::read(to, own).await?;
        let (numbers, earlier): (Vec<_>, _) = groups.into_iter().unzip();
        let number = numbers.into_iter().chain(runs.begun).chain(runs.finished).max().unwrap_or(0) + 1;
        Ok(Self { to, own, number, earlier })
    }

    /// Makes these checkpoints the backup, unless another run or a restore was first.
    pub async fn finish(&self, checkpoints: Vec<&Checkpoint>, random: u64) -> Result<(), StartError> {
        self.create(name(self.own, self.number, BEGUN), bucket::encode(&random)).await?;
        let store = |group: usize| {
            self.create(self.own.checkpoint_name(group as u32, self.number), bucket::encode(checkpoints[group]))
        };
        stream::iter(0..checkpoints.len()).map(Ok).try_for_each_concurrent(GROUPS_AT_ONCE, store).await?;
        self.is_unchallenged().await?;
        self.create(name(self.own, self.number, FINISHED), Bytes::new()).await?;
        // A restore that takes the destination after this read sees the new checkpoints.
        self.is_unchallenged().await
    }

    async fn create(&self, name: String, record: Bytes) -> Result<(), StartError> {
        self.to.create_named(&name, record).await?.then_some(()).ok_or_else(overtaken)
    }

    async fn is_unchallenged(&self) -> Result<(), StartError> {
        // A run of an earlier release shows only in the checkpoints, and begins with the first group's.
        let (deed, numbers) = futures::try_join!(Deed::read(self.to), counted(self.to, self.own, 0))?;
        let is_kept = deed.is_some_and(|deed| deed.title.charter == *self.own);
        (is_kept && numbers.last() <= Some(&self.number)).then_some(()).ok_or_else(overtaken)
    }

    /// Deletes the checkpoints and records of the runs before it, once it has finished.
    pub async fn delete_earlier(&self) -> Result<(), StoreError> {
        let Self { to, own, number, .. } = *self;
        let of_group = async |group| {
            for older in own.checkpoints(to, group).await?.into_iter().filter(|&older| older < number) {
                to.delete_named(&own.checkpoint_name(group, older)).await?;
            }
            Ok::<_, StoreError>(())
        };
        try_join_all((0..own.groups).map(of_group)).await?;
        let Runs { begun, finished } = Runs::read(to, own).await?;
        for (stage, numbers) in [(BEGUN, begun), (FINISHED, finished)] {
            for &older in numbers.range(..number) {
                to.delete_named(&name(own, older, stage)).await?;
            }
        }
        Ok(())
    }
}

/// The highest number of a group's checkpoints, and the source's count of changes at the last whole one.
async fn latest(to: &Store, own: &Charter, group: u32) -> Result<(u64, u64), StoreError> {
    let numbers = own.checkpoints(to, group).await?;
    let highest = numbers.last().copied().unwrap_or(0);
    for name in numbers.into_iter().rev().map(|number| own.checkpoint_name(group, number)) {
        if let Some(bytes) = bucket::sound(to.get_named(&name).await)? {
            return Ok((highest, bucket::decode::<Checkpoint>(&name, &bytes)?.durable));
        }
    }
    Ok((highest, 0))
}
