//! Small objects with names, which are read whole.

use bytes::Bytes;
use futures::TryStreamExt;
use object_store::{ObjectStoreExt, PutMode, PutPayload, path::Path};
use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::xxh3_128;

use super::{
    Endpoint, MOST_DAMAGED, Put, Store, StoreError,
    retry::{PATIENCE, Timeout},
};
use crate::page::checksum;

impl Store {
    pub(super) fn locate_named(&self, name: &str) -> (&Endpoint, Path) {
        (&self.endpoints[0], self.endpoints[0].path(&format!("named/{name}")))
    }

    /// Writes a named object, replacing any that is there, and returns once it is known to be whole.
    pub async fn put_named(&self, name: &str, bytes: Bytes) -> Result<(), StoreError> {
        let ((endpoint, path), payload) = (self.locate_named(name), with_checksum(name, bytes));
        for _ in 0..MOST_DAMAGED {
            if endpoint.put(&path, &payload, PutMode::Overwrite).await? == Put::Checked {
                return Ok(());
            }
            match self.get_named(name).await {
                Err(StoreError::Corrupt(_)) | Ok(None) => {}
                read => return read.map(drop),
            }
        }
        Err(StoreError::damaged_upload(&path))
    }

    /// Writes a named object unless there is a whole one, and says whether it now holds these bytes.
    pub async fn create_named(&self, name: &str, bytes: Bytes) -> Result<bool, StoreError> {
        let ((endpoint, path), payload) = (self.locate_named(name), with_checksum(name, bytes.clone()));
        let (start, mut failures) = (Instant::now(), 0);
        while endpoint.put(&path, &payload, PutMode::Create).await? != Put::Checked {
            // What exists may be our own earlier try, which succeeded and reported failure. The read is retried by
            // itself, since MinIO closes the connection of a refused write without saying so.
            match self.get_named(name).await {
                Ok(Some(stored)) => return Ok(stored == bytes),
                // Nobody can have acted on it, if it arrived like this.
                Err(StoreError::Corrupt(_)) => self.put_named(name, bytes.clone()).await?,
                Err(error) => return Err(error),
                // S3 also refuses while a rival's write is under way, and that may yet fail.
                Ok(None) => {}
            }
            if start.elapsed() > PATIENCE {
                return Err(StoreError::Unavailable(format!("the object store neither takes {path} nor has it")));
            }
            failures += 1;
            sleep(endpoint.backoff.after(failures)).await;
        }
        Ok(true)
    }

    /// Reads a named object, if there is one.
    pub async fn get_named(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
        let (endpoint, path) = self.locate_named(name);
        let get = || async {
            match endpoint.objects.get(&path).await {
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                found => found?.bytes().await.map(Some),
            }
        };
        for _ in 0..MOST_DAMAGED {
            let Some(stored) = endpoint.backoff.persist(Timeout::moving(0), get).await? else { return Ok(None) };
            if let Some((bytes, sum)) = stored.split_last_chunk()
                && *sum == named_checksum(name, bytes)
            {
                return Ok(Some(stored.slice_ref(bytes)));
            }
        }
        Err(StoreError::Corrupt(format!("object {path} is damaged")))
    }

    /// The names that start with `prefix`, sorted.
    pub async fn list_named(&self, prefix: &str) -> Result<Vec<String>, StoreError> {
        let root = format!("{}/", self.endpoints[0].path("named"));
        let folder = prefix.rsplit_once('/').map_or("", |(folder, _)| folder);
        let paths: Vec<Path> = self.endpoints[0].list(&format!("named/{folder}")).try_collect().await?;
        let names = paths.iter().filter_map(|path| path.as_ref().strip_prefix(&root));
        let mut names: Vec<String> = names.filter(|name| name.starts_with(prefix)).map(String::from).collect();
        names.sort_unstable();
        Ok(names)
    }

    /// Deletes a named object, if there is one.
    pub async fn delete_named(&self, name: &str) -> Result<(), StoreError> {
        let (endpoint, path) = self.locate_named(name);
        endpoint.delete(&[path]).await
    }
}

fn named_checksum(name: &str, bytes: &[u8]) -> [u8; 4] {
    checksum(xxh3_128(name.as_bytes()), 0, bytes)
}

pub(super) fn with_checksum(name: &str, bytes: Bytes) -> PutPayload {
    let sum = Bytes::copy_from_slice(&named_checksum(name, &bytes));
    PutPayload::from_iter([bytes, sum])
}
