//! Which objects a store has, and in which versions.

use std::collections::{BTreeMap, BTreeSet};

use futures::{
    FutureExt, StreamExt, TryStreamExt,
    future::{ready, try_join_all},
    stream,
};
use object_store::{ObjectMeta, ObjectStoreExt, path::Path};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Endpoint, Store, StoreError, retry::Timeout};
use crate::{PAGE, page::STORED_PAGE};

/// The objects in a page of S3's listings.
const LISTED_AT_ONCE: usize = 1_000;
const HEADS_AT_ONCE: usize = 32;

impl Store {
    /// A number that changes when the object is written again, though not when its bytes decay. There is none if it is missing.
    pub async fn stamp(&self, id: u128) -> Result<Option<u64>, StoreError> {
        Ok(self.head(id).await?.as_ref().map(stamp))
    }

    /// The objects of [`Self::list`], each with its [stamp](Self::stamp).
    pub async fn stamps(&self) -> Result<BTreeMap<u128, u64>, StoreError> {
        self.list_with(stamp).await
    }

    /// The same objects, each with its length without the checksums of its pages.
    pub async fn lengths(&self) -> Result<BTreeMap<u128, u64>, StoreError> {
        let checksums = |size: u64| size.div_ceil(STORED_PAGE as u64) * (STORED_PAGE - PAGE) as u64;
        self.list_with(|object| object.size.saturating_sub(checksums(object.size))).await
    }

    async fn list_with(&self, fact: impl Fn(&ObjectMeta) -> u64) -> Result<BTreeMap<u128, u64>, StoreError> {
        let listings = try_join_all(Vec::from_iter(self.endpoints.iter().map(Endpoint::list_data))).await?;
        let all = listings.iter().enumerate().flat_map(|(at, listing)| listing.iter().map(move |object| (at, object)));
        Ok(all.filter_map(|(at, object)| Some((self.id_at(at, object.location.clone())?, fact(object)))).collect())
    }

    /// Those of the objects that don't exist.
    pub async fn missing(&self, ids: Vec<u128>) -> Result<BTreeSet<u128>, StoreError> {
        let looks = stream::iter(ids).map(|id| async move { Ok(self.head(id).await?.is_none().then_some(id)) });
        looks.buffered(HEADS_AT_ONCE).try_filter_map(|id| ready(Ok(id))).try_collect().boxed().await
    }

    /// Whether a named object exists, whole or not.
    pub async fn has_named(&self, name: &str) -> Result<bool, StoreError> {
        let (endpoint, path) = self.locate_named(name);
        Ok(endpoint.head(&path).await?.is_some())
    }

    pub(super) async fn head(&self, id: u128) -> Result<Option<ObjectMeta>, StoreError> {
        let (index, path) = self.locate(id);
        self.endpoints[index].head(&path).await
    }
}

impl Endpoint {
    async fn head(&self, path: &Path) -> Result<Option<ObjectMeta>, StoreError> {
        let look = || async {
            match self.objects.head(path).await {
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                found => found.map(Some),
            }
        };
        self.backoff.persist(Timeout::moving(0), look).await
    }

    /// Each page of a listing needs the one before. So after the first, sixteen ranges of names are listed side by side.
    async fn list_data(&self) -> Result<Vec<ObjectMeta>, StoreError> {
        let mut listed: Vec<_> = self.list_in_full("data", None).take(LISTED_AT_ONCE).try_collect().await?;
        let Some(last) = listed.get(LISTED_AT_ONCE - 1).map(|object| object.location.clone()) else {
            return Ok(listed);
        };
        let mut edges = Vec::from_iter((1..16).map(|digit| self.path(&format!("data/{digit:x}"))));
        edges.retain(|edge| *edge > last);
        edges.insert(0, last);
        let mut ranges = Vec::new();
        for (at, after) in edges.iter().enumerate() {
            let end = edges.get(at + 1).cloned();
            let is_within =
                move |object: &ObjectMeta| ready(Ok(end.as_ref().is_none_or(|end| object.location <= *end)));
            ranges.push(
                self.list_in_full("data", Some(after.clone()))
                    .try_take_while(is_within)
                    .boxed()
                    .try_collect::<Vec<_>>(),
            );
        }
        listed.extend(try_join_all(ranges).await?.into_iter().flatten());
        Ok(listed)
    }
}

/// Some stores quote an ETag in a header and not in a listing, and only a listing has fractions of a second.
fn stamp(object: &ObjectMeta) -> u64 {
    let version =
        format!("{} {}", object.e_tag.as_deref().unwrap_or("").trim_matches('"'), object.last_modified.timestamp());
    xxh3_64_with_seed(version.as_bytes(), object.size)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use object_store::memory::InMemory;

    use super::*;

    #[tokio::test]
    async fn a_listing_in_ranges_has_every_object() {
        for count in [0, 999, 1_000, 1_001, 5_000] {
            let objects = Arc::new(InMemory::new());
            let store = Store::new(vec![objects.clone()]);
            for id in 0..count {
                objects.put(&store.locate(id).1, "bytes".into()).await.unwrap();
            }
            assert_eq!(store.endpoints[0].list_data().await.unwrap().len() as u128, count);
            // A node does this in a task.
            let stamps = tokio::spawn(async move { store.stamps().await }).await.unwrap().unwrap();
            assert!(stamps.into_keys().eq(0..count));
        }
    }
}
