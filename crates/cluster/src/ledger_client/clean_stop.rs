//! The token that shows a starting node's ledger to be current, so that a majority of such nodes need not wait for the rest.
//!
//! | where | name | holds |
//! |---|---|---|
//! | the data folder | `stop`, a [small file](small_files) | the [`Token`], as a record of the bucket is encoded |
//! | the bucket | `{cluster}/stops/{id}` | the last epoch that had been claimed at the stop |
//! | the bucket | `{cluster}/starts/{id}` | a random mark of the process that has spent the token |
//!
//! Both records are written only where there is none, and never deleted. See `journal/clean-stops.md`.

pub mod copies;

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tidewrack_engine::StoreError;
use tidewrack_mesh::raft::Partings;
use tokio::{
    sync::OnceCell,
    time::{sleep, timeout},
};

use super::LedgerClient;
use crate::{
    base::{
        fault::{Fault, Outcome},
        small_files,
    },
    bucket::{self, Bucket, Record, epochs},
};

const FILE: &str = "stop";
/// How long a stopping node waits for the bucket, and a starting one before it tries again.
const PATIENCE: Duration = Duration::from_millis(1_500);

#[derive(Serialize, Deserialize)]
struct Token {
    id: u64,
    root: Partings,
    groups: Partings,
}

impl Record for Token {
    type Former = Self;
}

/// How far this process has got with the token that it found.
#[derive(Default)]
pub(super) struct Spending {
    /// The same in each of its tries.
    mark: OnceLock<u64>,
    done: OnceCell<Option<u64>>,
}

impl LedgerClient {
    /// Stops this node's groups, and leaves a token if the disk and the bucket take one.
    pub async fn close(&self) {
        // A spend that was broken off may have used the last token up, and groups that still recover have nothing else to leave.
        timeout(PATIENCE, self.take_up_token()).await.ok();
        let hosted = (self.root.hosted(), self.groups.hosted());
        let (root, groups) = futures::join!(self.root.shutdown(), self.groups.shutdown());
        let is_whole = root.cover(&hosted.0) && groups.cover(&hosted.1);
        let left = async {
            if !root.is_empty() || !groups.is_empty() {
                self.leave(Token { id: self.cx.random.number(), root, groups }).await?;
            }
            is_whole.then_some(()).ok_or_else(|| Fault::elsewhere("some of its ledger groups have not recovered yet"))
        };
        let left = timeout(PATIENCE, left).await;
        if let Err(cause) = left.unwrap_or_else(|_| Err(Fault::elsewhere("the bucket or the disk is too slow"))) {
            tracing::warn!(%cause, "the stop is not recorded, so this node will start as after a crash");
        }
    }

    /// Spends the disk's token, if it has one, and hands it to the groups. Returns its id then. It can be broken off and called again.
    async fn take_up_token(&self) -> Outcome<Option<u64>> {
        let once = async {
            let file = small_files::read(&*self.disk, FILE).await.ok().flatten();
            if let Some(token) = file.and_then(|file| bucket::decode::<Token>(FILE, &file).ok())
                && self.spend(&token).await?
                && self.spend_where_left(token.id).await
            {
                self.root.resume(token.root);
                self.groups.resume(token.groups);
                return Ok(Some(token.id));
            }
            Outcome::Ok(None)
        };
        self.spending.done.get_or_try_init(|| once).await.copied()
    }

    async fn leave(&self, token: Token) -> Outcome<()> {
        let (store, file) = (self.cx.engine.store(), bucket::encode(&token));
        let in_bucket = async {
            let epoch = async { Ok(u64::from(epochs::last_for(store, &self.bucket.charter).await?)) };
            let ((), epoch) = futures::try_join!(self.bucket.check_alone(), epoch)?;
            Ok(store.create_named(&record(&self.bucket, "stops", token.id), bucket::encode(&epoch)).await?)
        };
        let on_disk = async {
            self.note_place(token.id).await.map_err(Fault::elsewhere)?;
            small_files::write(&*self.disk, FILE, &file).await.map_err(Fault::elsewhere)
        };
        futures::try_join!(in_bucket, on_disk).map(drop)
    }

    /// Whether this process is the only one to have the token.
    async fn spend(&self, token: &Token) -> Outcome<bool> {
        let (store, mark) = (self.cx.engine.store(), self.mark());
        self.bucket.check_alone().await?;
        let Some(epoch) = bucket::sound(bucket::get::<u64>(store, &record(&self.bucket, "stops", token.id)).await)?
        else {
            return Ok(false);
        };
        let start = record(&self.bucket, "starts", token.id);
        // A damaged record would be replaced, though it may have been whole when another process spent the token.
        match store.get_named(&start).await {
            Err(StoreError::Corrupt(_)) => return Ok(false),
            read => drop(read?),
        }
        let is_first = store.create_named(&start, bucket::encode(&mark)).await?;
        // A loss that was accepted meanwhile may have been this node's.
        Ok(is_first && u64::from(epochs::last_for(store, &self.bucket.charter).await?) == epoch)
    }

    fn mark(&self) -> u64 {
        *self.spending.mark.get_or_init(|| self.cx.random.number())
    }
}

fn record(bucket: &Bucket, folder: &str, token: u64) -> String {
    bucket.charter.name(&format!("{folder}/{token:016x}"))
}

/// The groups recover meanwhile, and need the token only if too few voters answer.
pub async fn resume(ledger: Arc<LedgerClient>) {
    let token = loop {
        match ledger.take_up_token().await {
            Ok(token) => break token,
            Err(_) => sleep(PATIENCE).await,
        }
    };
    if let Some(token) = token {
        ledger.note_spent(token).await;
    }
    copies::forget_spent(ledger).await;
}
