//! The cluster's records in the bucket, beside its segments, and the checks that tie a node to them.
//!
//! | name | holds |
//! |---|---|
//! | `charters/{number}` | who has the bucket; see [`deed`] |
//! | `charter` | only the format version; up to format 3, the [`Charter`] |
//! | `place` | at each of the store's endpoints, its position in their list and the list's length |
//! | `mark` | at each endpoint, if there are several, a number that they share |
//! | `id`, `ids` | at each endpoint but the first, a number of its own; at the first, the list of those |
//! | `epochs/{number}` | a random number; it claims that epoch for one `accept-loss` or `restore` |
//! | `last-epoch` | at each endpoint but the first, the last of those, with its number |
//! | `cursors/{number}` | in format 4, ids of traces that a cursor had listed; they are deleted |
//! | `{cluster}/founders` | the addresses of the founding nodes |
//! | `{cluster}/seeds/{hash}/{seat}` | nothing; it says which seeds a founder has |
//! | `{cluster}/replicas/{number}` | nothing; it says that a node has started with that `--replicas`, though the cluster has none |
//! | `{cluster}/lists/{hash}/{seat}` | nothing; it says which list of several endpoints a founder has |
//! | `{cluster}/voters-of/{group}/{number}` | a group's voters, or those it is about to get; the highest number counts |
//! | `{cluster}/voters` | the root group's voters, as earlier releases noted them |
//! | `{cluster}/formed` | nothing; it says that the groups exist and must never be founded again |
//! | `{cluster}/roll-call`, `{cluster}/present` | while a command asks whether a node runs: the question, and the answer |
//! | `{cluster}/tokens/{number}` | nothing; for a moment, it shows that two nodes have the same bucket |
//! | `{cluster}/stops/{id}`, `{cluster}/starts/{id}` | that a node has stopped in good order, and that it has started since |
//! | `{cluster}/copied/{run}`, `{cluster}/read/{run}` | the objects that a backup or a restore has seen whole; see [`checks`] |
//! | `{cluster}/runs/{number}-begun`, `-finished` | in a backup, whether the checkpoints of that number count; see [`backup::runs`] |
//! | `{cluster}/clock` | nothing; its date tells the store's time |
//! | `{cluster}/predecessor` | in format 3, the [`Charter`] that a restore replaced with this cluster's |
//! | `{cluster}/restored/{group}` | the [`Checkpoint`] that a restored cluster's group starts from |
//! | `{cluster}/checkpoints/{group}/{number}` | a [`Checkpoint`]; the highest number is the newest |
//! | `{cluster}/relied/{group}/{number}` | nothing; it says that the checkpoint with this number was seen whole |
//! | `{cluster}/fences/{group}/{epoch}` | the node that accepts a loss of the group's majority, and those that have answered it |
//! | `{cluster}/reached/{group}` | at each endpoint but the first, the number of a checkpoint; see [`progress`] |
//! | `{cluster}/reached/run` | the same in a backup, with the number of its last run |
//!
//! Each record is a format version byte and postcard. A node's data folder has its [`Charter`] as `charter`,
//! followed by its XXH3-64.
//!
//! Any request may land minutes late, so no whole record is written over, and none that is still of use has a name that
//! was ever deleted. The exceptions hold nothing about data: the roll call, `clock`, and `charter`, which running nodes mend.
//! Checks, `last-epoch` and `reached` are written over too, since any state of them is true.
//!
//! The charter's version stands for the whole cluster's. A node refuses to start on a later one, and a running node
//! stops changing the bucket. So an upgrade [raises](Charter::raise) it before anything is stored in a new format.

pub mod backup;
mod border;
mod charter;
mod checks;
mod deed;
mod deedless;
pub mod endpoints;
pub mod epochs;
mod forming;
mod guard;
mod loss;
pub mod progress;
pub mod restore;
pub mod roll_call;
mod start;
pub mod stock;
#[cfg(test)]
mod tests;
pub mod voters;

use std::io;

pub use border::Border;
use bytes::Bytes;
pub use charter::Charter;
pub use endpoints::PLACE;
pub use guard::{Bucket, tokens};
use serde::{Serialize, de::DeserializeOwned};
use tidewrack_engine::{Store, StoreError};
use tidewrack_format::{current, latest, stored::in_format};
use tidewrack_mesh::Addr;

use crate::ledger::{Checkpoint, v1};

const CHARTER: &str = "charter";
pub const FORMED: &str = "formed";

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

impl Record for Vec<u64> {
    type Former = Self;
}

impl Record for u64 {
    type Former = Self;
}

impl Record for (usize, usize) {
    type Former = Self;
}

pub fn encode(record: &impl Serialize) -> Bytes {
    encode_in(current(), record)
}

fn encode_in(format: u8, record: &impl Serialize) -> Bytes {
    let bytes = in_format(format, || postcard::to_extend(record, vec![format]));
    bytes.expect("records have no type that postcard refuses").into()
}

pub fn decode<T: Record>(name: &str, bytes: &[u8]) -> Result<T, StoreError> {
    let corrupt = |error| StoreError::Corrupt(format!("{name}: {error}"));
    match bytes.split_first() {
        Some((&format @ 2.., rest)) if format <= latest() => {
            in_format(format, || postcard::from_bytes(rest)).map_err(corrupt)
        }
        Some((1, rest)) => postcard::from_bytes::<T::Former>(rest).map(Into::into).map_err(corrupt),
        Some((found, _)) => Err(StoreError::UnknownFormat(format!(
            "{name} has format {found}, and this build reads only up to {}; run a later release",
            latest()
        ))),
        None => Err(StoreError::Corrupt(format!("{name} is empty"))),
    }
}

pub async fn get<T: Record>(store: &Store, name: &str) -> Result<Option<T>, StoreError> {
    Ok(get_with_format(store, name).await?.map(|(record, _)| record))
}

async fn get_with_format<T: Record>(store: &Store, name: &str) -> Result<Option<(T, u8)>, StoreError> {
    let decoded = |bytes: Bytes| Ok((decode(&format!("the bucket's {name}"), &bytes)?, bytes[0]));
    store.get_named(name).await?.map(decoded).transpose()
}

/// For a record whose writer may have died before it saw that it had arrived damaged. Then it is as good as none.
pub fn sound<T>(read: Result<Option<T>, StoreError>) -> Result<Option<T>, StoreError> {
    if let Err(StoreError::Corrupt(_)) = read { Ok(None) } else { read }
}

/// Stores a record unless its name is taken, and says whether the bucket then has an equal one.
pub async fn agree<T: Record + PartialEq>(store: &Store, name: &str, record: &T) -> Result<bool, StoreError> {
    match sound(get::<T>(store, name).await)? {
        Some(stored) => Ok(stored == *record),
        None => store.create_named(name, encode(record)).await,
    }
}
