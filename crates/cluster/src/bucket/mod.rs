//! The cluster's records in the bucket, beside its segments, and the checks that tie a node to them.
//!
//! | name | holds |
//! |---|---|
//! | `charter` | the [`Charter`] |
//! | `place` | at each of the store's endpoints, its position in their list and the list's length |
//! | `mark` | at each endpoint, if there are several, a number that they share |
//! | `epochs/{number}` | a random number; it claims that epoch for one `accept-loss` or `restore` |
//! | `{cluster}/founders` | the addresses of the founding nodes |
//! | `{cluster}/voters` | the root group's voters, for nodes whose seeds are all gone; it may be out of date |
//! | `{cluster}/formed` | nothing; it says that the groups exist and must never be founded again |
//! | `{cluster}/roll-call`, `{cluster}/present` | while `restore` asks whether a node runs: a random number, and the answer |
//! | `{cluster}/predecessor` | the [`Charter`] that a restore replaced with this cluster's |
//! | `{cluster}/restored/{group}` | the [`Checkpoint`] that a restored cluster's group starts from |
//! | `{cluster}/checkpoints/{group}/{number}` | a [`Checkpoint`]; the highest number is the newest |
//!
//! Each record is a format version byte, now 4, and postcard. A node's data folder has a copy of `charter`, followed
//! by its XXH3-64.
//!
//! The charter's version stands for the whole cluster's. A node refuses to start on a later one, and a running node
//! stops changing the bucket. So a release must raise it, in both places, before it stores anything in a new format.

pub mod backup;
mod endpoints;
pub mod epochs;
mod guard;
pub mod restore;
mod roll_call;

use std::{io, sync::Arc, time::Duration};

use bytes::Bytes;
pub use endpoints::PLACE;
use endpoints::{Fit, OUT_OF_ORDER};
pub use guard::Bucket;
use guard::Loss;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tidewrack_engine::{Store, StoreError};
use tidewrack_index::{FORMAT, stored::in_format};
use tidewrack_mesh::{Addr, Disk};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    Config,
    base::{peer::NUMBERINGS, random::Random},
    ledger::{Checkpoint, v1},
};

pub const CHARTER: &str = "charter";
pub const FORMED: &str = "formed";
const PREDECESSOR: &str = "predecessor";
/// How long a node that knows its cluster waits for the store before it starts without.
const STORE_PATIENCE: Duration = Duration::from_secs(3);

/// Why a node can't start, or a bucket can't be restored.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The settings, the data folder, the bucket and the peers don't belong together.
    #[error("{0}")]
    Mismatch(String),
    /// The data folder can't be used.
    #[error("can't use the data folder")]
    Disk(#[from] io::Error),
    /// The object store can't be used.
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// What is fixed when a cluster is founded.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Charter {
    pub id: u64,
    pub groups: u32,
    pub replicas: Option<usize>,
    /// Derived from the cluster's secret. A backup has none: there it is 24 zeros, and a number that tells backups apart.
    proof: [u8; 32],
}

/// What the bucket holds under a name.
pub trait Record: Serialize + DeserializeOwned {
    /// What it was in format 1.
    type Former: DeserializeOwned + Into<Self>;
}

impl Record for Charter {
    type Former = Self;
}

impl Record for Checkpoint {
    type Former = v1::Checkpoint;
}

impl Record for Vec<Addr> {
    type Former = Self;
}

impl Record for u64 {
    type Former = Self;
}

impl Record for (usize, usize) {
    type Former = Self;
}

pub fn encode(record: &impl Serialize) -> Bytes {
    postcard::to_extend(record, vec![FORMAT]).expect("records have no type that postcard refuses").into()
}

pub fn decode<T: Record>(name: &str, bytes: &[u8]) -> Result<T, StoreError> {
    let corrupt = |error| StoreError::Corrupt(format!("{name}: {error}"));
    match bytes.split_first() {
        Some((&format @ 2..=FORMAT, rest)) => in_format(format, || postcard::from_bytes(rest)).map_err(corrupt),
        Some((1, rest)) => postcard::from_bytes::<T::Former>(rest).map(Into::into).map_err(corrupt),
        Some((found, _)) => Err(StoreError::UnknownFormat(format!(
            "{name} has format {found}, and this build reads only up to {FORMAT}; run a later release"
        ))),
        None => Err(StoreError::Corrupt(format!("{name} is empty"))),
    }
}

pub async fn get<T: Record>(store: &Store, name: &str) -> Result<Option<T>, StoreError> {
    store.get_named(name).await?.map(|bytes| decode(&format!("the bucket's {name}"), &bytes)).transpose()
}

/// Stores a record unless its name is taken, and says whether the bucket then has an equal one.
pub async fn agree<T: Record + PartialEq>(store: &Store, name: &str, record: &T) -> Result<bool, StoreError> {
    match get::<T>(store, name).await {
        Ok(Some(stored)) => Ok(stored == *record),
        // Its writer may have died before it saw that it had arrived damaged.
        Ok(None) | Err(StoreError::Corrupt(_)) => store.create_named(name, encode(record)).await,
        Err(error) => Err(error),
    }
}

fn refuse_unfit(fit: Fit, with_gaps: bool) -> Result<(), StartError> {
    match fit {
        Fit::Wrong => Err(StartError::Mismatch(OUT_OF_ORDER.into())),
        Fit::Gap if !with_gaps => Err(StartError::Mismatch(format!("{OUT_OF_ORDER}, or one of them has been emptied"))),
        _ => Ok(()),
    }
}

impl Charter {
    fn new(id: u64, groups: u32, replicas: Option<usize>, secret: &str) -> Self {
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

    pub async fn stored(store: &Store) -> Result<Option<Self>, StoreError> {
        get(store, CHARTER).await
    }

    /// The charter of a bucket that must have one, and whose endpoints must be listed as they were. If `with_gaps`, some
    /// of them may have been emptied. Nothing is written.
    pub async fn required(store: &Store, with_gaps: bool) -> Result<Self, StartError> {
        let charter =
            Self::stored(store).await?.ok_or_else(|| StartError::Mismatch("the bucket holds no cluster".into()))?;
        refuse_unfit(endpoints::fit(store).await?, with_gaps).map(|()| charter)
    }

    /// Whether this cluster's groups exist, so that it may have saved something.
    pub async fn is_formed(&self, store: &Store) -> Result<bool, StoreError> {
        match store.get_named(&self.name(FORMED)).await {
            // It says all by being there, even if it arrived damaged.
            Err(StoreError::Corrupt(_)) => Ok(true),
            record => Ok(record?.is_some()),
        }
    }

    pub async fn replace_stored(&self, store: &Store) -> Result<(), StoreError> {
        store.put_named(CHARTER, encode(self)).await
    }

    /// Finds the node's cluster, founding one if both the bucket and the data folder are empty.
    pub async fn establish(
        config: &Config,
        store: &Store,
        disk: &Arc<dyn Disk>,
        random: &Random,
    ) -> Result<Self, StartError> {
        let charter = match disk.read(CHARTER, 0..u64::MAX).await {
            Ok(bytes) => match Self::from_file(&bytes)? {
                Some(own) if own.knows(&config.secret) => return own.confirm(store).await,
                Some(_) => None,
                None => Self::stored(store).await?,
            },
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                if Self::is_vacant(store).await? {
                    let new = Self::new(random.number(), config.ledger_groups.max(1), config.replicas, &config.secret);
                    store.create_named(CHARTER, encode(&new)).await?;
                }
                Self::stored(store).await?
            }
            Err(error) => return Err(error.into()),
        };
        if charter.as_ref().is_some_and(Self::is_of_backup) {
            return Err(StartError::Mismatch("the bucket holds a backup; run `tidewrack restore` on it first".into()));
        }
        let charter = charter.filter(|charter| charter.knows(&config.secret)).ok_or_else(|| {
            StartError::Mismatch("the bucket or the data folder belongs to a cluster with another secret".into())
        })?;
        Ok(charter)
    }

    /// Whether no cluster has the bucket. A founder may have died before it saw that its charter had arrived damaged.
    async fn is_vacant(store: &Store) -> Result<bool, StoreError> {
        match Self::stored(store).await {
            Err(StoreError::Corrupt(_)) => {
                Ok(store.list_named("").await?.iter().all(|name| [CHARTER, PLACE].contains(&name.as_str())))
            }
            stored => Ok(stored?.is_none()),
        }
    }

    /// Refuses a wrong list of endpoints, if they answer in time. Jobs check again before they write.
    pub async fn check_endpoints(store: &Store) -> Result<(), StartError> {
        match tokio::time::timeout(STORE_PATIENCE, endpoints::fit(store)).await {
            Ok(Ok(fit)) => refuse_unfit(fit, false),
            _ => Ok(()),
        }
    }

    /// Ties the data folder to this cluster.
    pub async fn keep(&self, disk: &Arc<dyn Disk>) -> io::Result<()> {
        let record = encode(self);
        let bytes = Bytes::from([&record[..], &xxh3_64(&record).to_le_bytes()].concat());
        if disk.read(CHARTER, 0..u64::MAX).await.is_ok_and(|kept| kept == bytes) {
            return Ok(());
        }
        disk.write_atomic(CHARTER, bytes).await
    }

    /// `None` if the file is damaged. A wrong number of groups would send the node to the wrong ledger for a team.
    fn from_file(bytes: &[u8]) -> Result<Option<Self>, StoreError> {
        let sound = bytes.split_last_chunk().filter(|(record, sum)| xxh3_64(record).to_le_bytes() == **sum);
        sound.map(|(record, _)| decode("the data folder's charter", record)).transpose()
    }

    fn knows(&self, secret: &str) -> bool {
        self.proof == Self::new(self.id, self.groups, self.replicas, secret).proof
    }

    /// A store that is down must not keep a node from starting. Jobs and the collector check again before they act.
    async fn confirm(self, store: &Store) -> Result<Self, StartError> {
        match tokio::time::timeout(STORE_PATIENCE, Loss::of(&self, store)).await {
            // Once its successor has started, only this cluster's own nodes can give out the spans that they hold.
            Ok(Ok(Some(loss))) if loss != Loss::Succeeded => {
                Err(StartError::Mismatch(format!("the data folder belongs to cluster {:016x}, but {loss}", self.id)))
            }
            Ok(Err(error @ StoreError::UnknownFormat(_))) => Err(error.into()),
            _ => Ok(self),
        }
    }

    /// Whether the bucket is this cluster's. If so, its charter has today's format from then on.
    pub async fn owns(&self, store: &Store) -> Result<bool, StoreError> {
        let Some(bytes) = store.get_named(CHARTER).await? else { return Ok(false) };
        let owns = decode::<Self>("the bucket's charter", &bytes)? == *self;
        if owns && bytes[0] < FORMAT {
            self.replace_stored(store).await?;
        }
        Ok(owns)
    }

    pub fn name(&self, record: &str) -> String {
        format!("{:016x}/{record}", self.id)
    }

    pub fn checkpoint_name(&self, group: u32, number: u64) -> String {
        self.name(&format!("checkpoints/{group}/{number:020}"))
    }

    /// The numbers of a group's checkpoints, lowest first.
    pub async fn checkpoints(&self, store: &Store, group: u32) -> Result<Vec<u64>, StoreError> {
        let names = store.list_named(&self.name(&format!("checkpoints/{group}/"))).await?;
        let mut numbers: Vec<u64> = names.iter().filter_map(|name| name.rsplit('/').next()?.parse().ok()).collect();
        numbers.sort_unstable();
        Ok(numbers)
    }

    /// One that is corrupt gives way to an older one. Nothing relies on a checkpoint before the older ones are deleted.
    pub async fn newest_checkpoint(&self, store: &Store, group: u32) -> Result<Option<Checkpoint>, StoreError> {
        let vanished = || StoreError::Unavailable("checkpoints are still being written; stop every node first".into());
        let mut read = Ok(None);
        for number in self.checkpoints(store, group).await?.into_iter().rev() {
            read = get(store, &self.checkpoint_name(group, number))
                .await
                .and_then(|found| found.ok_or_else(vanished).map(Some));
            if !matches!(read, Err(StoreError::Corrupt(_))) {
                break;
            }
        }
        read
    }
}

#[cfg(test)]
mod tests {
    use object_store::memory::InMemory;

    use super::*;

    #[tokio::test]
    async fn a_bucket_of_a_later_release_is_neither_joined_nor_changed() {
        let (store, charter) = (Store::new(vec![Arc::new(InMemory::new())]), Charter::new(1, 8, None, "secret"));
        store.put_named(CHARTER, [&[FORMAT + 1], &encode(&charter)[1..]].concat().into()).await.unwrap();
        assert!(matches!(charter.owns(&store).await, Err(StoreError::UnknownFormat(_))));
        assert!(charter.confirm(&store).await.unwrap_err().to_string().contains("format 5"));
    }

    #[tokio::test]
    async fn the_charter_of_an_earlier_release_is_raised_by_its_own_cluster_only() {
        let (store, charter) = (Store::new(vec![Arc::new(InMemory::new())]), Charter::new(1, 8, None, "secret"));
        store.put_named(CHARTER, [&[1], &encode(&charter)[1..]].concat().into()).await.unwrap();
        for (asking, format) in [(charter.successor(4, "secret"), 1), (charter, FORMAT)] {
            assert_eq!(asking.owns(&store).await.unwrap(), format == FORMAT);
            assert_eq!(store.get_named(CHARTER).await.unwrap().unwrap()[0], format);
        }
    }

    #[tokio::test]
    async fn a_damaged_charter_is_replaced_only_if_no_cluster_has_used_it() {
        let objects = Arc::new(InMemory::new());
        let store = Store::new(vec![objects.clone()]);
        object_store::ObjectStoreExt::put(&*objects, &"named/charter".into(), "damaged".into()).await.unwrap();
        assert_eq!(Charter::is_vacant(&store).await, Ok(true));
        store.put_named("0000000000000001/founders", Bytes::new()).await.unwrap();
        assert_eq!(Charter::is_vacant(&store).await, Ok(false));
    }
}
