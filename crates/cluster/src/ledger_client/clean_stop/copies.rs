//! A token can be spent once in each copy of the bucket that was made during its stop. Beside one folder that is restored from
//! that time, a second majority could then start, and know nothing of the first.
//!
//! So a start on another URL also spends its token at the former one. It can't if that URL itself leads to a copy and back, or to a
//! service that its keys are not for, and then nothing can tell the second majority from an honest one. But a node of the first
//! refuses to start beside it, since it would give up its commits.
//!
//! | [small file](small_files) | holds |
//! |---|---|
//! | `stop-at` | the token's id, and the bucket's URL. Release 0.3.0 leaves none |
//! | `spent` | the ids and marks of the tokens that it has served with since all voters were last seen running |

use std::{io, sync::Arc, time::Duration};

use serde::{Serialize, de::DeserializeOwned};
use tidewrack_engine::{Store, StoreError};
use tidewrack_mesh::Disk;
use tokio::time::{sleep, timeout};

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
/// How long it waits for a former bucket, which may be gone.
const FORMER_PATIENCE: Duration = Duration::from_secs(5);
/// How often it looks whether a group has recovered.
const RECOVERING: Duration = Duration::from_millis(20);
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
    /// Comes before the token is written.
    pub(super) async fn note_place(&self, token: u64) -> io::Result<()> {
        let Some(url) = self.cx.engine.store().location() else { return Ok(()) };
        write(&*self.disk, PLACE, (token, url)).await
    }

    /// Spends a token in the bucket that it was left in, if that had another URL. Returns false if another process has done so.
    pub(super) async fn spend_where_left(&self, token: u64) -> bool {
        let store = self.cx.engine.store();
        let Ok(Some((id, url))) = read::<(u64, String)>(&*self.disk, PLACE).await else { return true };
        if id != token || store.location().is_none_or(|own| own == url) {
            return true;
        }
        let spend = async {
            let former = store.beside(std::slice::from_ref(&url), &[])?;
            if former.get_named(&record(&self.bucket, "stops", token)).await?.is_none() {
                return Ok(true);
            }
            former.create_named(&record(&self.bucket, "starts", token), bucket::encode(&self.mark())).await
        };
        let silent = |_| Err(StoreError::Unavailable("it does not answer".into()));
        timeout(FORMER_PATIENCE, Box::pin(spend)).await.unwrap_or_else(silent).unwrap_or_else(|cause| {
            tracing::warn!(url, %cause, "this start is not recorded in the former bucket. If that is a copy, delete it");
            true
        })
    }

    /// Waits until a group has recovered. A node that was only started on the wrong bucket has no commits to keep.
    pub(super) async fn note_spent(&self, token: u64) {
        let has_recovered =
            || self.root.local(0).is_some() || (0..self.group_count).any(|group| self.groups.local(group).is_some());
        while !has_recovered() {
            sleep(RECOVERING).await;
        }
        let note =
            async { write(&*self.disk, SPENT, [spent(&*self.disk).await?, vec![(token, self.mark())]].concat()).await };
        if let Err(cause) = note.await {
            tracing::warn!(%cause, "this start is not recorded in the data folder");
        }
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
                && u64::from(epochs::last_for(store, &bucket.charter).await?) == epoch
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
