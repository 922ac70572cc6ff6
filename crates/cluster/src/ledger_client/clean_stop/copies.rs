//! A token can be spent once in each copy of the bucket that was made during its stop. Beside one folder that is restored from
//! that time, a second majority could then start, and know nothing of the first.
//!
//! So a token counts only at the URL where it was left. If that URL itself leads to a copy and back, nothing can tell the second
//! majority from an honest one. But a node of the first then refuses to start, since it would give up its commits.
//!
//! | [small file](small_files) | holds |
//! |---|---|
//! | `stop-at` | the token's id, and a hash of the bucket's URL. Release 0.3.0 leaves none |
//! | `spent` | the ids and marks of the tokens that were spent since all voters were last seen running |

use std::{io, sync::Arc, time::Duration};

use serde::{Serialize, de::DeserializeOwned};
use tidewrack_engine::Store;
use tidewrack_mesh::Disk;
use tokio::time::{sleep, timeout};
use xxhash_rust::xxh3::xxh3_64;

use super::record;
use crate::{
    StartError,
    base::{fault::Outcome, small_files},
    bucket::{self, Bucket, epochs},
    ledger_client::LedgerClient,
};

const PLACE: &str = "stop-at";
const SPENT: &str = "spent";
/// How long a start waits for the bucket, which it must be able to do without.
const PATIENCE: Duration = Duration::from_secs(3);
/// The first and the longest pause between two looks for the other voters.
const PAUSES: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(10));

async fn read<T: DeserializeOwned>(disk: &dyn Disk, name: &str) -> io::Result<Option<T>> {
    Ok(small_files::read(disk, name).await?.and_then(|file| postcard::from_bytes(&file).ok()))
}

async fn write(disk: &dyn Disk, name: &str, content: impl Serialize) -> io::Result<()> {
    small_files::write(disk, name, &postcard::to_stdvec(&content).map_err(io::Error::other)?).await
}

async fn spent(disk: &dyn Disk) -> io::Result<Vec<(u64, u64)>> {
    Ok(read(disk, SPENT).await?.unwrap_or_default())
}

impl LedgerClient {
    fn place(&self) -> u64 {
        xxh3_64(self.cx.engine.store().location().as_bytes())
    }

    /// Comes before the token is written.
    pub(super) async fn note_place(&self, token: u64) -> io::Result<()> {
        write(&*self.disk, PLACE, (token, self.place())).await
    }

    pub(super) async fn was_left_elsewhere(&self, token: u64) -> io::Result<bool> {
        let noted = read::<(u64, u64)>(&*self.disk, PLACE).await?;
        Ok(noted.is_some_and(|(id, place)| id == token && place != self.place()))
    }

    /// Comes before the groups rely on the token.
    pub(super) async fn note_spent(&self, token: u64, mark: u64) -> io::Result<()> {
        write(&*self.disk, SPENT, [spent(&*self.disk).await?, vec![(token, mark)]].concat()).await
    }
}

/// Once every voter has gone on from its stop, a second majority would need more old folders than may ever fail.
pub(super) async fn forget_spent(ledger: Arc<LedgerClient>) {
    let mut pause = PAUSES.0;
    while !spent(&*ledger.disk).await.is_ok_and(|spent| spent.is_empty()) {
        sleep(pause).await;
        pause = PAUSES.1.min(pause + pause / 2);
        if ledger.root.have_all_voters().await && ledger.groups.have_all_voters().await {
            ledger.disk.remove(SPENT).await.ok();
        }
    }
}

/// Refuses a folder that has served beside another copy of this bucket, without some voter. It comes before the groups are opened.
pub async fn check_copy(disk: &dyn Disk, bucket: &Bucket, store: &Store) -> Result<(), StartError> {
    let spent = spent(disk).await?;
    let is_from_another_copy = async {
        for &(token, mark) in &spent {
            let get = async |folder| bucket::get::<u64>(store, &record(bucket, folder, token)).await;
            // After an accepted loss the operator has chosen which history counts.
            if let Some(epoch) = get("stops").await?
                && get("starts").await? != Some(mark)
                && u64::from(epochs::last(store).await?) == epoch
            {
                return Ok(true);
            }
        }
        Outcome::Ok(false)
    };
    match timeout(PATIENCE, is_from_another_copy).await {
        Ok(Ok(true)) => Err(StartError::Mismatch(format!(
            "this bucket is a copy from the time of a stop, and this node has served beside another copy since. Other nodes may \
             have gone on from that stop without what it has acknowledged, so nothing was changed. Start it with the bucket \
             that it had. To go on with this one, remove the file `{SPENT}` from its data folder; if other nodes have served \
             without it, first choose which to keep, as the manual's page on changing a cluster says"
        ))),
        _ => Ok(()),
    }
}
