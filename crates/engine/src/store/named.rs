//! Small objects with names, which are read whole.

use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use object_store::{ObjectMeta, ObjectStoreExt, PutMode, PutPayload, path::Path};
use tokio::time::{Instant, sleep, timeout};
use xxhash_rust::xxh3::xxh3_128;

use super::{
    Endpoint, MOST_DAMAGED, Put, Store, StoreError, replacing,
    retry::{FIRST_TIMEOUT, PATIENCE, Timeout},
};
use crate::page::checksum;

enum Found {
    Whole(Bytes),
    Damaged(ObjectMeta),
    Nothing,
}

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

    /// Writes a named object unless there is a whole one, and says whether it now holds these bytes. No try of it can
    /// replace a whole one, however late it lands. It fails on a store that can't ensure that.
    pub async fn create_named(&self, name: &str, bytes: Bytes) -> Result<bool, StoreError> {
        self.endpoints[0].check_conditions().await?;
        let ((endpoint, path), payload) = (self.locate_named(name), with_checksum(name, bytes.clone()));
        let (start, mut failures, mut damaged, mut mode) = (Instant::now(), 0, 0, PutMode::Create);
        while endpoint.put(&path, &payload, mode).await? != Put::Checked {
            // What exists may be our own earlier try, which succeeded and reported failure. The read is retried by
            // itself, since MinIO closes the connection of a refused write without saying so.
            mode = match self.find(name).await? {
                Found::Whole(stored) => return Ok(stored == bytes),
                Found::Damaged(_) if damaged == MOST_DAMAGED => return Err(StoreError::damaged_upload(&path)),
                // Nobody can have acted on it, if it arrived like this.
                Found::Damaged(version) => {
                    damaged += 1;
                    replacing(version)
                }
                // S3 also refuses while a rival's write is under way, and that may yet fail.
                Found::Nothing if start.elapsed() <= PATIENCE => PutMode::Create,
                Found::Nothing => {
                    return Err(StoreError::Unavailable(format!("the object store neither takes {path} nor has it")));
                }
            };
            failures += 1;
            sleep(endpoint.backoff.after(failures)).await;
        }
        Ok(true)
    }

    /// Reads a named object, if there is one.
    pub async fn get_named(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
        match self.find(name).await? {
            Found::Whole(bytes) => Ok(Some(bytes)),
            Found::Damaged(version) => Err(StoreError::Corrupt(format!("object {} is damaged", version.location))),
            Found::Nothing => Ok(None),
        }
    }

    /// Has reads of named objects insist for so long, where the store refuses most requests and not all. It is for the few
    /// whose answers spare the store many others.
    pub fn hurry_named(&self, time: Duration) {
        self.endpoints[0].backoff.hurry(time);
    }

    async fn find(&self, name: &str) -> Result<Found, StoreError> {
        let ((endpoint, path), mut found) = (self.locate_named(name), Found::Nothing);
        for _ in 0..MOST_DAMAGED {
            let Some((version, stored)) = endpoint.read_whole(&path).await? else { return Ok(Found::Nothing) };
            if let Some((bytes, sum)) = stored.split_last_chunk()
                && *sum == named_checksum(name, bytes)
            {
                return Ok(Found::Whole(stored.slice_ref(bytes)));
            }
            found = Found::Damaged(version);
        }
        Ok(found)
    }

    /// A time that the store's own clock has reached, in Unix nanoseconds. It writes an empty object to see how that is dated.
    pub async fn read_clock(&self, name: &str) -> Result<u64, StoreError> {
        self.put_named(name, Bytes::new()).await?;
        let (endpoint, path) = self.locate_named(name);
        let written = endpoint.read_whole(&path).await?.and_then(|(meta, _)| meta.last_modified.timestamp_nanos_opt());
        let written = written.and_then(|nanos| u64::try_from(nanos).ok());
        written.ok_or_else(|| StoreError::Unavailable(format!("the object store has no date for {path}")))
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

    /// Deletes a named object, if there is one. None holds spans, so its old versions may stay if they can't be erased.
    pub async fn delete_named(&self, name: &str) -> Result<(), StoreError> {
        let (endpoint, path) = self.locate_named(name);
        endpoint.delete(std::slice::from_ref(&path)).await?;
        endpoint.erase_old_versions(&path).await.ok();
        Ok(())
    }
}

impl Endpoint {
    /// The length is not known beforehand, so a reply may take any time, and is given up only when it falls silent. An object
    /// whose replies keep breaking off at an [unreadable](super::unreadable) byte has no bytes, and so fails its checksum.
    pub(super) async fn read_whole(&self, path: &Path) -> Result<Option<(ObjectMeta, Bytes)>, StoreError> {
        let open = || async {
            match self.objects.get(path).await {
                Err(object_store::Error::NotFound { .. }) => Ok(None),
                found => found.map(Some),
            }
        };
        let (mut silence, mut failures, mut failing_since) = (FIRST_TIMEOUT, 0, None);
        while let Some(reply) = self.backoff.persist(Timeout::record(), open).await? {
            let (version, mut chunks, mut body) = (reply.meta.clone(), reply.into_stream(), Vec::new());
            let failure = loop {
                match timeout(silence, chunks.try_next()).await {
                    Ok(Ok(Some(chunk))) => body.extend_from_slice(&chunk),
                    Ok(Ok(None)) => return Ok(Some((version, body.into()))),
                    Ok(Err(error)) => break StoreError::failed(error),
                    Err(_) => {
                        silence *= 2;
                        break StoreError::silent();
                    }
                }
            };
            if failing_since.get_or_insert_with(Instant::now).elapsed() >= PATIENCE {
                let unreadable = Box::pin(self.unreadable_byte("named", path, 0..version.size)).await;
                return unreadable.map(|_| Some((version, Bytes::new()))).ok_or(failure);
            }
            failures += 1;
            sleep(self.backoff.after(failures)).await;
        }
        Ok(None)
    }
}

fn named_checksum(name: &str, bytes: &[u8]) -> [u8; 4] {
    checksum(xxh3_128(name.as_bytes()), 0, bytes)
}

pub(super) fn with_checksum(name: &str, bytes: Bytes) -> PutPayload {
    let sum = Bytes::copy_from_slice(&named_checksum(name, &bytes));
    PutPayload::from_iter([bytes, sum])
}
