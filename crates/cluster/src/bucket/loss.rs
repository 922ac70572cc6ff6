//! Whether the bucket is a certain cluster's, and if not, why.

use serde::{Deserialize, Serialize};
use tidewrack_engine::{Store, StoreError};

use super::{
    Charter,
    deed::{Deed, Stage, Title},
    get,
};
use crate::base::fault::{Fault, Outcome};

const NOT_ITS_OWN: &str = "the bucket is empty or another cluster's, and not this one's. Keep the data folders, which hold \
     acknowledged spans that are nowhere else, and check the store's URL or put the bucket's objects back";

/// How a cluster came to be without its bucket.
#[derive(Debug, Clone, Copy, PartialEq, thiserror::Error, Serialize, Deserialize)]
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
    #[error("{NOT_ITS_OWN}")]
    Missing,
    /// Its owner may come from this cluster by more than one restore.
    #[error("{NOT_ITS_OWN}")]
    Foreign,
    #[error(
        "one of the store's URLs has been emptied, or is not this cluster's. Keep the data folders, which hold \
         acknowledged spans that are nowhere else, and check the URLs or put the objects back"
    )]
    Endpoint,
    #[error(
        "this node and others don't have the same bucket: one is a copy of the other. Start them with the same \
         --store-url. To move to a copy, stop every node before you make it"
    )]
    Copy,
    #[error(
        "one of the store's URLs has been through a `restore` or `accept-loss` that the first has not, so the list mixes \
         copies and originals. If this list is right, stop the other cluster, delete `named/last-epoch` at each URL, and \
         run `tidewrack flush` to see whether objects are missing"
    )]
    Taken,
    #[error(
        "this node has been through an `accept-loss` that its bucket has not, so that was on another copy of the bucket. \
         Give the node that --store-url, or else an empty data folder"
    )]
    History,
    /// Nodes tell each other of it as [`Self::Foreign`], which release 0.3.0 knows.
    #[error(
        "the bucket has a later format than this node knows: its cluster was upgraded, or one that was restored from it. \
         Keep the data folder, and start the node with the later release"
    )]
    Later,
}

impl Loss {
    /// Whether another cluster may be taking spans in this one's place.
    pub fn is_to_another(self) -> bool {
        matches!(self, Self::Restored | Self::Succeeded | Self::Foreign | Self::Later)
    }
}

impl Charter {
    /// This cluster's deed to the bucket, for one of its nodes. That takes the bucket over from an earlier release, and
    /// back from a restore that has not finished, which a running node must stop.
    pub(super) async fn deed(&self, store: &Store) -> Result<Result<Deed, Loss>, StoreError> {
        loop {
            let deed = match Deed::read(store).await {
                Ok(None) | Err(StoreError::Corrupt(_)) if Box::pin(self.is_alone_in(store)).await? => {
                    tracing::warn!("the bucket has no whole deed, so this node writes its cluster's again");
                    Deed::found(store, self.clone()).await?;
                    Deed::read(store).await?
                }
                read => read?,
            };
            let Some(deed) = deed else { return Ok(Err(Loss::Missing)) };
            let title = if let Stage::Restoring(from) = &deed.title.stage { from } else { &deed.title };
            if title.charter != *self && !title.charter.stands_in_for(self) {
                return Ok(Err(self.loss_to(title, store).await));
            }
            // The deed of an upgrade is written again if it has been lost.
            let is_enough = !deed.is_the_only() && deed.format >= tidewrack_format::current();
            let own = match title.stage {
                Stage::Earlier(_) => Title::held(self.clone()),
                _ if title.charter != *self => Title { charter: self.clone(), ..title.clone() },
                _ if *title == deed.title && is_enough => return deed.mark(store).await.map(|()| Ok(deed)),
                _ => title.clone(),
            };
            if let Some(taken) = deed.advance(store, own).await?.filter(|taken| !taken.is_the_only()) {
                return Ok(Ok(taken));
            }
        }
    }

    /// Shuts the builds that don't know a format out of this cluster's bucket, for good. This process then writes it.
    pub async fn raise(&self, store: &Store, format: u8) -> Outcome<()> {
        loop {
            let deed = self.deed(store).await?.map_err(Fault::unavailable)?;
            if deed.format >= format {
                tidewrack_format::reached(format);
                return Ok(());
            }
            Deed { format, ..deed.clone() }.advance(store, deed.title).await?;
        }
    }

    pub async fn owns(&self, store: &Store) -> Result<bool, StoreError> {
        Ok(self.deed(store).await?.is_ok())
    }

    async fn loss_to(&self, owner: &Title, store: &Store) -> Loss {
        match &owner.stage {
            Stage::Restored { from, .. } if from.charter == *self => Loss::Restored,
            Stage::Succeeded(from) if from == self => Loss::Succeeded,
            // The loss stands even if its cause can't be read.
            _ => self.loss_to_earlier(&owner.charter, store).await.unwrap_or(Loss::Foreign),
        }
    }

    async fn loss_to_earlier(&self, owner: &Self, store: &Store) -> Result<Loss, StoreError> {
        if owner.earlier_predecessor(store).await?.as_ref() != Some(self) {
            return Ok(Loss::Foreign);
        }
        Ok(if owner.is_formed(store).await? { Loss::Succeeded } else { Loss::Restored })
    }

    /// Whom this cluster was restored from, if a release of format 3 did that.
    pub(super) async fn earlier_predecessor(&self, store: &Store) -> Result<Option<Self>, StoreError> {
        get(store, &self.name("predecessor")).await
    }
}
