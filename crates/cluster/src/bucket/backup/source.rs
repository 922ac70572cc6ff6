//! Tells whether a backup's source is the bucket that a cluster was flushed into. A copy of that has the same id.

use futures::future::try_join_all;
use tidewrack_engine::{Store, StoreError};

use crate::{
    StartError,
    bucket::{Charter, deed::Deed},
};

/// A cluster's bucket, as it was before a flush.
pub struct Source<'a> {
    store: &'a Store,
    charter: Charter,
    before: Vec<u64>,
}

impl<'a> Source<'a> {
    /// There is none if the bucket is a backup, which has no nodes to flush.
    pub async fn read(store: &'a Store) -> Result<Option<Self>, StartError> {
        let charter = Deed::required(store, true).await?.title.origin().charter.clone();
        if charter.is_of_backup() {
            return Ok(None);
        }
        Ok(Some(Self { store, before: newest_numbers(store, &charter).await?, charter }))
    }

    /// The id of its cluster.
    pub fn cluster(&self) -> u64 {
        self.charter.id
    }

    /// Fails unless a flush that stored checkpoints with these numbers went into this bucket. A copy that was left behind lacks
    /// them afterwards, and one that has gone its own way was past them before.
    pub async fn has_got(&self, flushed: &[u64]) -> Result<(), StartError> {
        let after = newest_numbers(self.store, &self.charter).await?;
        let ranges = self.before.iter().zip(after).map(|(&before, after)| before..=after);
        if flushed.len() == self.before.len() && ranges.zip(flushed).all(|(range, number)| range.contains(number)) {
            return Ok(());
        }
        Err(StartError::Mismatch(
            "the cluster was flushed, but not into the bucket that --store-url names, which is a copy of it. So any earlier \
             backup stays as it was. Give the URLs that the nodes have"
                .into(),
        ))
    }
}

async fn newest_numbers(store: &Store, charter: &Charter) -> Result<Vec<u64>, StoreError> {
    let newest = async |group| Ok(charter.checkpoints(store, group).await?.pop().unwrap_or(0));
    try_join_all((0..charter.groups).map(newest)).await
}
