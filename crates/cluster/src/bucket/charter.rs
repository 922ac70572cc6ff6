//! A cluster's identity, and the names of its records.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tidewrack_engine::{Store, StoreError};

use super::{FORMED, backup, get_with_format};
use crate::{base::peer::NUMBERINGS, ledger::Checkpoint};

const DELETIONS_AT_ONCE: usize = 16;
/// A checkpoint that is listed may be replaced before it is read, so the listing is tried this often.
const LISTINGS: usize = 5;

/// What is fixed when a cluster is founded.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Charter {
    pub id: u64,
    pub groups: u32,
    pub replicas: Option<usize>,
    /// Derived from the cluster's secret. A backup has none: there it is 24 zeros, and a number that tells backups apart.
    pub(super) proof: [u8; 32],
}

/// Whether a checkpoint is its group's last.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Age {
    Newest,
    /// A later one is corrupt or missing, and a flush may have relied on that.
    Outdated,
}

impl Charter {
    pub(super) fn new(id: u64, groups: u32, replicas: Option<usize>, secret: &str) -> Self {
        let proof = blake3::derive_key("tidewrack charter", &[&id.to_le_bytes(), secret.as_bytes()].concat());
        Self { id, groups, replicas, proof }
    }

    /// The charter of a cluster restored from this one. Its services are numbered differently, whatever `random` is.
    pub fn successor(&self, random: u64, secret: &str) -> Self {
        let id = random >> 1;
        Self::new(id + u64::from(id % NUMBERINGS == self.id % NUMBERINGS), self.groups, self.replicas, secret)
    }

    /// The charter of a backup of this cluster. No node runs on a bucket that has it.
    pub fn for_backup(&self, random: u64) -> Self {
        let mut proof = [0; 32];
        proof[24..].copy_from_slice(&random.to_le_bytes());
        Self { proof, ..self.clone() }
    }

    pub fn is_of_backup(&self) -> bool {
        self.proof.starts_with(&[0; 24])
    }

    pub(super) fn knows(&self, secret: &str) -> bool {
        self.proof == Self::new(self.id, self.groups, self.replicas, secret).proof
    }

    /// Whether this cluster's groups exist, so that it may have saved something.
    pub async fn is_formed(&self, store: &Store) -> Result<bool, StoreError> {
        match store.get_named(&self.name(FORMED)).await {
            // It says all by being there, even if it arrived damaged.
            Err(StoreError::Corrupt(_)) => Ok(true),
            record => Ok(record?.is_some()),
        }
    }

    pub fn name(&self, record: &str) -> String {
        format!("{:016x}/{record}", self.id)
    }

    pub fn checkpoint_name(&self, group: u32, number: u64) -> String {
        self.name(&format!("checkpoints/{group}/{number:020}"))
    }

    fn reliance_name(&self, group: u32, number: u64) -> String {
        self.name(&format!("relied/{group}/{number:020}"))
    }

    /// Says that a checkpoint has been seen whole. That comes before anything relies on it, so a later one without such a record
    /// is no loss. A bucket of format 5 has none.
    pub async fn rely_on(&self, store: &Store, group: u32, number: u64) -> Result<(), StoreError> {
        store.put_named(&self.reliance_name(group, number), Bytes::new()).await
    }

    pub async fn delete_checkpoint(&self, store: &Store, group: u32, number: u64) -> Result<(), StoreError> {
        let (name, record) = (self.checkpoint_name(group, number), self.reliance_name(group, number));
        // Only the highest record counts, so one that stays does no harm.
        futures::join!(store.delete_named(&name), store.delete_named(&record)).0
    }

    /// The numbers of a group's checkpoints, lowest first.
    pub async fn checkpoints(&self, store: &Store, group: u32) -> Result<Vec<u64>, StoreError> {
        self.numbers_in(store, &format!("checkpoints/{group}/")).await
    }

    /// Whether something may have relied on a later checkpoint than this one.
    async fn may_have_passed(&self, store: &Store, group: u32, number: u64) -> Result<bool, StoreError> {
        Ok(self.numbers_in(store, &format!("relied/{group}/")).await?.pop().is_none_or(|last| last > number))
    }

    async fn numbers_in(&self, store: &Store, folder: &str) -> Result<Vec<u64>, StoreError> {
        let names = store.list_named(&self.name(folder)).await?;
        let mut numbers: Vec<u64> = names.iter().filter_map(|name| name.rsplit('/').next()?.parse().ok()).collect();
        numbers.sort_unstable();
        Ok(numbers)
    }

    /// One that is corrupt gives way to an older one.
    pub async fn newest_checkpoint(&self, store: &Store, group: u32) -> Result<Option<Checkpoint>, StoreError> {
        Ok(self.last_whole_checkpoint(store, group).await?.map(|(checkpoint, _)| checkpoint))
    }

    /// The same, and whether one that matters gave way to it.
    pub(super) async fn last_whole_checkpoint(
        &self,
        store: &Store,
        group: u32,
    ) -> Result<Option<(Checkpoint, Age)>, StoreError> {
        'listing: for _ in 0..LISTINGS {
            let (numbers, lacks_newest) = backup::runs::counted(store, self, group).await?;
            let (mut read, mut age) = (Ok(None), if lacks_newest { Age::Outdated } else { Age::Newest });
            let newest = numbers.last().copied();
            for number in numbers.into_iter().rev() {
                read = get_with_format(store, &self.checkpoint_name(group, number)).await;
                match read {
                    Ok(None) => continue 'listing,
                    Err(StoreError::Corrupt(_)) => continue,
                    Ok(_) if Some(number) < newest && self.may_have_passed(store, group, number).await? => {
                        age = Age::Outdated
                    }
                    _ => {}
                }
                break;
            }
            // A backup that an upgrade overtakes must not store this in the earlier format.
            return Ok(read?
                .inspect(|(_, format)| tidewrack_format::reached(*format))
                .map(|(newest, _)| (newest, age)));
        }
        Err(StoreError::Unavailable("checkpoints are still being written; stop every node first".into()))
    }

    pub(super) fn restored_name(&self, group: u32) -> String {
        self.name(&format!("restored/{group}"))
    }

    /// Deletes the records whose names start so. This cluster must never get the bucket again.
    pub(super) async fn delete_records(&self, store: &Store, prefix: &str) -> Result<(), StoreError> {
        let names = store.list_named(&self.name(prefix)).await?;
        stream::iter(&names).map(Ok).try_for_each_concurrent(DELETIONS_AT_ONCE, |name| store.delete_named(name)).await
    }
}
