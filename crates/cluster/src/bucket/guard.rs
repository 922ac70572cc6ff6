//! Watches whether the bucket is still this cluster's. If not, the node changes nothing there and acknowledges nothing.

use std::{sync::Arc, time::Duration};

use tidewrack_engine::{Store, StoreError};
use tidewrack_mesh::Addr;
use tokio::{
    sync::Mutex,
    time::{Instant, sleep, timeout},
};

use super::{
    CHARTER, Charter, PREDECESSOR,
    endpoints::{self, Fit, OUT_OF_ORDER},
    get, roll_call,
};
use crate::base::fault::{Fault, Outcome};

const BUCKET_CHECK: Duration = Duration::from_secs(10);
/// A bucket that has answered none of the looks at it for this long is out of reach.
const SILENT: Duration = Duration::from_secs(10);
const BETWEEN_PROBES: Duration = Duration::from_millis(500);
const PROBE_PATIENCE: Duration = Duration::from_secs(4);

/// How a cluster came to be without its bucket.
#[derive(Debug, Clone, Copy, PartialEq, thiserror::Error)]
pub enum Loss {
    #[error(
        "`tidewrack restore` has taken the bucket from this cluster. Keep the data folders, which hold acknowledged \
         spans that the restore lacks: `tidewrack restore --undo` gives the bucket back, and loses nothing"
    )]
    Restored,
    #[error(
        "a cluster that was restored from the bucket has taken it from this one. Keep these nodes and their data \
         folders, which hold acknowledged spans that the restore lacks, until you have copied each team's recent \
         spans over with `tidewrack export` and `tidewrack import`"
    )]
    Succeeded,
    #[error(
        "the bucket is empty or another cluster's, and not this one's. Keep the data folders, which hold acknowledged \
         spans that are nowhere else, and check the store's URL or put the bucket's objects back"
    )]
    Missing,
}

impl Loss {
    /// `None` if the bucket is this cluster's.
    pub async fn of(charter: &Charter, store: &Store) -> Result<Option<Self>, StoreError> {
        if charter.owns(store).await? {
            return Ok(None);
        }
        // The loss stands even if its cause can't be read.
        Ok(Some(Self::by_restore(charter, store).await.ok().flatten().unwrap_or(Self::Missing)))
    }

    async fn by_restore(charter: &Charter, store: &Store) -> Result<Option<Self>, StoreError> {
        let Some(owner) = Charter::stored(store).await? else { return Ok(None) };
        if get(store, &owner.name(PREDECESSOR)).await?.as_ref() != Some(charter) {
            return Ok(None);
        }
        Ok(Some(if owner.is_formed(store).await? { Self::Succeeded } else { Self::Restored }))
    }
}

pub struct Bucket {
    pub charter: Charter,
    store: Store,
    /// When it was last seen to be this cluster's.
    checked: Mutex<Option<Instant>>,
    loss: parking_lot::Mutex<Option<Loss>>,
    /// When a look at it last got an answer.
    answered: parking_lot::Mutex<Instant>,
}

impl Bucket {
    pub fn new(charter: Charter, store: Store) -> Self {
        Self { charter, store, checked: Mutex::default(), loss: Default::default(), answered: Instant::now().into() }
    }

    /// Keeps a node from changing a bucket that is not its cluster's, or no longer is after a restore.
    pub async fn check(&self) -> Outcome<()> {
        let mut checked = self.checked.lock().await;
        if checked.is_none_or(|at| at.elapsed() > BUCKET_CHECK) {
            self.look().await?;
            self.is_kept()?;
            if checked.is_none() && !self.claim_endpoints().await? {
                return Err(Fault::unavailable(OUT_OF_ORDER));
            }
            *checked = Some(Instant::now());
        }
        self.is_kept()
    }

    async fn claim_endpoints(&self) -> Result<bool, StoreError> {
        match endpoints::fit(&self.store).await? {
            Fit::Unclaimed => endpoints::claim(&self.store, &self.charter).await,
            fit => Ok(fit == Fit::Right),
        }
    }

    /// What the last look at the bucket found. A bucket that can't be reached is not lost.
    pub fn loss(&self) -> Option<Loss> {
        *self.loss.lock()
    }

    /// Whether the bucket has answered lately.
    pub fn answers(&self) -> bool {
        self.answered.lock().elapsed() < SILENT
    }

    /// Fails if the cluster is known to have lost its bucket, since nothing that it saved could ever be sealed.
    pub fn is_kept(&self) -> Outcome<()> {
        let refusal = |_| Err(Fault::unavailable("this cluster has lost its bucket; `/readyz` says what to do"));
        self.loss().map_or(Ok(()), refusal)
    }

    /// Does work that waits for the bucket as long as it takes, but fails within 5 s once the bucket does not answer.
    pub async fn while_reachable<T>(&self, work: impl Future<Output = Outcome<T>>) -> Outcome<T> {
        let lost = async {
            loop {
                sleep(BETWEEN_PROBES).await;
                if !matches!(timeout(PROBE_PATIENCE, self.store.get_named(CHARTER)).await, Ok(Ok(_))) {
                    return Fault::unavailable("the bucket does not answer");
                }
            }
        };
        tokio::select! {
            biased;
            outcome = work => outcome,
            fault = lost => Err(fault),
        }
    }

    async fn look(&self) -> Result<(), StoreError> {
        let loss = Loss::of(&self.charter, &self.store).await?;
        *self.answered.lock() = Instant::now();
        match (std::mem::replace(&mut *self.loss.lock(), loss), loss) {
            (before, Some(cause)) if before != loss => tracing::error!(%cause, "this node saves nothing more"),
            (Some(_), None) => tracing::info!("the bucket is this cluster's again"),
            _ => {}
        }
        Ok(())
    }

    /// Notices a loss of the bucket and its end, and tells a restore that the cluster is running.
    pub async fn watch(self: Arc<Self>, me: Addr) {
        loop {
            // The node's health is judged elsewhere, so a store that fails is only asked again.
            _ = futures::join!(self.look(), roll_call::answer(&self.store, &self.charter, &me));
            sleep(roll_call::LOOK_EVERY).await;
        }
    }
}
