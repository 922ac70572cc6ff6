//! Replaces the checkpoints of all of a backup's groups in one step.
//!
//! A run takes the next number with the record `runs/{number}-begun`, stores each group's checkpoint under that number, and then
//! writes `runs/{number}-finished`. Until then those checkpoints don't count. Those of earlier releases have no such records,
//! and count at once.
//!
//! It then looks for what other runs have written since it began. So of two that overlap, at least one sees the other. That one
//! deletes nothing, and takes its checkpoints back with `runs/{number}-withdrawn`.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::{StreamExt, TryFutureExt, TryStreamExt, future::try_join_all, stream};
use tidewrack_engine::{Store, StoreError};

use crate::{
    StartError,
    bucket::{self, Charter, deed::Deed, progress},
    ledger::Checkpoint,
};

const FOLDER: &str = "runs/";
const BEGUN: &str = "begun";
const FINISHED: &str = "finished";
const WITHDRAWN: &str = "withdrawn";
const GROUPS_AT_ONCE: usize = 4;

fn name(charter: &Charter, number: u64, stage: &str) -> String {
    charter.name(&format!("{FOLDER}{number:020}-{stage}"))
}

/// The numbers that have each kind of record.
struct Runs {
    begun: BTreeSet<u64>,
    finished: BTreeSet<u64>,
    withdrawn: BTreeSet<u64>,
}

impl Runs {
    async fn read(store: &Store, charter: &Charter) -> Result<Self, StoreError> {
        let names = store.list_named(&charter.name(FOLDER)).await?;
        let numbers = |wanted| {
            let records = names.iter().filter_map(|name| name.rsplit('/').next()?.split_once('-'));
            records.filter(|&(_, stage)| stage == wanted).filter_map(|(number, _)| number.parse().ok()).collect()
        };
        Ok(Self { begun: numbers(BEGUN), finished: numbers(FINISHED), withdrawn: numbers(WITHDRAWN) })
    }

    /// Those that count of a group's checkpoints, which were listed before these records.
    fn counted(&self, numbers: &[u64]) -> Vec<u64> {
        let stands = |number| self.finished.contains(number) && !self.withdrawn.contains(number);
        // An earlier release may have used the number of an unfinished run, and has then deleted the lower ones.
        let counts = |number| !self.begun.contains(number) || stands(number) || Some(number) == numbers.first();
        numbers.iter().filter(|&number| counts(number)).copied().collect()
    }
}

/// What runs have written to a backup. One of an earlier release shows only in the checkpoints, and begins with the first group's.
struct Signs {
    checkpoints: Vec<u64>,
    runs: Runs,
}

impl Signs {
    async fn read(store: &Store, charter: &Charter) -> Result<Self, StoreError> {
        Ok(Self { checkpoints: charter.checkpoints(store, 0).await?, runs: Runs::read(store, charter).await? })
    }

    /// The numbers of the runs that have taken a step since then, and that could replace what the backup was then.
    fn since(&self, then: &Self) -> BTreeSet<u64> {
        let standing = then.runs.counted(&then.checkpoints).pop();
        let stored = self.checkpoints.iter().filter(|number| !then.checkpoints.contains(number));
        let moved =
            self.runs.begun.difference(&then.runs.begun).chain(self.runs.finished.difference(&then.runs.finished));
        stored.chain(moved).copied().filter(|&number| Some(number) > standing).collect()
    }
}

/// The numbers of a group's checkpoints that count, lowest first, and whether the last run's is missing. In a cluster's bucket all count.
pub(in crate::bucket) async fn counted(
    store: &Store,
    charter: &Charter,
    group: u32,
) -> Result<(Vec<u64>, bool), StoreError> {
    let mut numbers = charter.checkpoints(store, group).await?;
    if !charter.is_of_backup() {
        return Ok((numbers, false));
    }
    loop {
        let runs = Runs::read(store, charter).await?;
        let counted = runs.counted(&numbers);
        if counted.last() >= runs.finished.difference(&runs.withdrawn).max() {
            return Ok((counted, false));
        }
        // That run may have come between the two listings.
        let again = charter.checkpoints(store, group).await?;
        if again == numbers {
            return Ok((counted, true));
        }
        numbers = again;
    }
}

pub(super) fn overtaken() -> StartError {
    StartError::Mismatch("another backup or a restore has changed the destination meanwhile".into())
}

/// A run on a backup, with what that had when it began.
pub(super) struct Run<'a> {
    to: &'a Store,
    own: &'a Charter,
    number: u64,
    at_first: Signs,
    /// For each group, the source's count of changes at the backup's checkpoint.
    pub earlier: Vec<u64>,
}

impl<'a> Run<'a> {
    /// This comes before the source is read, and before the backup's objects are listed.
    pub async fn begin(to: &'a Store, own: &'a Charter) -> Result<Self, StartError> {
        let heard_of = progress::last_run(to, own).await?;
        let at_first = Signs::read(to, own).await?;
        let groups = try_join_all((0..own.groups).map(|group| latest(to, own, group))).await?;
        let (numbers, earlier): (Vec<_>, _) = groups.into_iter().unzip();
        let Runs { begun, finished, withdrawn } = &at_first.runs;
        let number = numbers.iter().chain(begun).chain(finished).chain(withdrawn).max().map_or(1, |last| last + 1);
        if heard_of >= Some(number) {
            return Err(StartError::Mismatch(
                "the destination's first URL lacks a run that another of its URLs has heard of, so nothing was changed. The \
                 list mixes a backup with a copy of it. Give the backup's own URLs, or make a new one"
                    .into(),
            ));
        }
        Ok(Self { to, own, number, at_first, earlier })
    }

    /// Makes these checkpoints the backup, unless another run or a restore has come between.
    pub async fn finish(&self, checkpoints: Vec<&Checkpoint>, random: u64) -> Result<(), StartError> {
        let record = |stage| name(self.own, self.number, stage);
        self.create(record(BEGUN), bucket::encode(&random)).await?;
        let store = |group: usize| {
            self.create(self.own.checkpoint_name(group as u32, self.number), bucket::encode(checkpoints[group]))
        };
        stream::iter(0..checkpoints.len()).map(Ok).try_for_each_concurrent(GROUPS_AT_ONCE, store).await?;
        self.is_unchallenged().await?;
        // A restore that takes the destination after the second look sees the new checkpoints.
        let finished = self.create(record(FINISHED), Bytes::new()).and_then(|()| self.is_unchallenged());
        let Err(failure) = finished.await else { return Ok(()) };
        match self.create(record(WITHDRAWN), Bytes::new()).await {
            Ok(()) => Err(failure),
            Err(_) => Err(StartError::Mismatch(format!(
                "the run's last step failed and can't be taken back, so the destination holds either the earlier backup or the \
                 new one: {failure}"
            ))),
        }
    }

    async fn create(&self, name: String, record: Bytes) -> Result<(), StartError> {
        self.to.create_named(&name, record).await?.then_some(()).ok_or_else(overtaken)
    }

    async fn is_unchallenged(&self) -> Result<(), StartError> {
        let (deed, signs) = futures::try_join!(Deed::read(self.to), Signs::read(self.to, self.own))?;
        let is_kept = deed.is_some_and(|deed| deed.title.charter == *self.own);
        let is_alone = signs.since(&self.at_first).iter().all(|&number| number == self.number);
        (is_kept && is_alone).then_some(()).ok_or_else(overtaken)
    }

    /// Once it has finished, tells the other endpoints, and deletes the checkpoints and records of the runs before it.
    pub async fn delete_earlier(&self) -> Result<(), StoreError> {
        let Self { to, own, number, .. } = *self;
        progress::note_run(to, own, number).await?;
        let of_group = async |group| {
            for older in own.checkpoints(to, group).await?.into_iter().filter(|&older| older < number) {
                to.delete_named(&own.checkpoint_name(group, older)).await?;
            }
            Ok::<_, StoreError>(())
        };
        try_join_all((0..own.groups).map(of_group)).await?;
        let Runs { begun, finished, withdrawn } = Runs::read(to, own).await?;
        for (stage, numbers) in [(BEGUN, begun), (FINISHED, finished), (WITHDRAWN, withdrawn)] {
            for &older in numbers.range(..number) {
                to.delete_named(&name(own, older, stage)).await?;
            }
        }
        Ok(())
    }
}

/// The highest number of a group's checkpoints, and the source's count of changes at the last whole one that counts.
async fn latest(to: &Store, own: &Charter, group: u32) -> Result<(u64, u64), StoreError> {
    let highest = own.checkpoints(to, group).await?.pop().unwrap_or(0);
    let standing = bucket::sound(own.last_whole_checkpoint(to, group).await)?;
    Ok((highest, standing.map_or(0, |(checkpoint, _)| checkpoint.durable)))
}
