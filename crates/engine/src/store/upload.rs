//! Writing an object as pages, in one request or, if it is large, in parts.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use object_store::{
    ObjectStoreExt, PutMode, PutPayload,
    multipart::{MultipartStore, PartId},
    path::Path,
};
use tokio::time::{Instant, sleep};

use super::{
    Endpoint, Put, Store, StoreError, Unfinished,
    retry::{PATIENCE, Timeout},
    s3::part_was_checked,
};
use crate::{
    PAGE, Spawned,
    page::{STORED_PAGE, checksum},
};

/// Just over S3's least. A very long object has larger ones.
const PART: usize = 640 * STORED_PAGE;
/// S3 takes 10,000. The rest are for an object that is longer than expected.
const EXPECTED_PARTS: u64 = 8_000;
const PARTS_IN_FLIGHT: usize = 2;
/// The errors of a completion that no retry mends.
const HOPELESS: [&str; 2] = ["<Code>InvalidPart", "<Code>EntityToo"];

/// An object being written. It exists only once [`Upload::finish`] has been called.
pub struct Upload {
    store: Store,
    endpoint: Endpoint,
    path: Path,
    id: u128,
    len: u64,
    part: usize,
    /// Whole pages as stored, then the payload so far of the next.
    buffer: Vec<u8>,
    multipart: Option<Multipart>,
    /// The condition of a single put.
    mode: PutMode,
}

/// An object that is whole in the store.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Uploaded {
    /// Its length.
    pub len: u64,
    /// The request that makes it was sent more than once. Another try may yet land, and bring it back after its deletion.
    pub may_return: bool,
}

impl Upload {
    /// The most memory that an upload of up to 40 GB holds.
    pub const MEMORY: usize = (PARTS_IN_FLIGHT + 1) * PART;

    /// The same for one that is [expecting](Self::expecting) this length.
    pub fn memory(len: u64) -> usize {
        (PARTS_IN_FLIGHT + 1) * part_for(len)
    }

    /// Makes room for an object of about this length. Without it, one can have 50 GB. Call it before writing.
    pub fn expecting(self, len: u64) -> Self {
        Self { part: part_for(len), ..self }
    }

    pub(super) fn in_mode(self, mode: PutMode) -> Self {
        Self { mode, ..self }
    }

    pub(crate) fn new(store: &Store, id: u128) -> Self {
        let (index, path) = store.locate(id);
        let (endpoint, store, mode) = (store.endpoints[index].clone(), store.clone(), PutMode::Create);
        Self { store, endpoint, path, id, len: 0, part: PART, buffer: Vec::new(), multipart: None, mode }
    }

    /// Appends bytes, waiting while the store is behind. After an error the upload can only be dropped.
    pub async fn write(&mut self, bytes: Bytes) -> Result<(), StoreError> {
        let mut rest = &bytes[..];
        while !rest.is_empty() {
            if self.buffer.len() == self.part {
                self.send_part().await?;
            }
            let (now, later) = rest.split_at(rest.len().min(PAGE - self.len as usize % PAGE));
            self.buffer.extend_from_slice(now);
            self.len += now.len() as u64;
            if self.len.is_multiple_of(PAGE as u64) {
                self.end_page();
            }
            rest = later;
            // Doubling would overshoot a part.
            if self.buffer.capacity() > PART / 4 && self.buffer.capacity() < self.part {
                self.buffer.reserve_exact(self.part - self.buffer.len());
            }
        }
        Ok(())
    }

    fn end_page(&mut self) {
        let page = (self.len - 1) / PAGE as u64;
        let payload = &self.buffer[self.buffer.len() - (self.len - page * PAGE as u64) as usize..];
        let sum = checksum(self.id, page, payload);
        self.buffer.extend_from_slice(&sum);
    }

    async fn send_part(&mut self) -> Result<(), StoreError> {
        let Some(parts) = &self.endpoint.parts else { return Ok(()) };
        let multipart = match &mut self.multipart {
            Some(multipart) => multipart,
            none => {
                none.insert(Multipart::start(parts.clone(), self.endpoint.clone(), self.path.clone(), self.id).await?)
            }
        };
        multipart.wait_until_in_flight(PARTS_IN_FLIGHT - 1).await?;
        multipart.send(std::mem::take(&mut self.buffer).into());
        Ok(())
    }

    /// Ends the object, and returns its length once it is known to be whole in the store.
    pub async fn finish(self) -> Result<u64, StoreError> {
        Ok(self.finish_with_report().await?.len)
    }

    /// The same, for an object that will be deleted some day.
    pub async fn finish_with_report(mut self) -> Result<Uploaded, StoreError> {
        if !self.len.is_multiple_of(PAGE as u64) {
            self.end_page();
        }
        on_runtime(self.store_whole()).await
    }

    /// No put is without a condition, or a try that was given up could land damaged after the one that was checked.
    async fn store_whole(self) -> Result<Uploaded, StoreError> {
        let Self { store, endpoint, path, id, len, buffer, multipart, mode, .. } = self;
        let failed = |error| match error {
            StoreError::Corrupt(_) => StoreError::damaged_upload(&path),
            StoreError::Gone(_) => StoreError::Unavailable(format!("the object store did not keep {path}")),
            error => error,
        };
        let tries = AtomicU32::new(0);
        let uploaded = || Uploaded { len, may_return: tries.load(Relaxed) > 1 };
        if let Some(mut multipart) = multipart {
            multipart.send(buffer.into());
            if multipart.complete(&tries).await? != Put::Checked {
                store.check(id, len, 0..len).await.map_err(failed)?;
            }
            return Ok(uploaded());
        }
        let (payload, start) = (PutPayload::from(buffer), Instant::now());
        for refusals in 1.. {
            let put = endpoint.put_counting(&path, &payload, mode.clone(), &tries).await?;
            match if put == Put::Checked { Ok(()) } else { store.check(id, len, 0..len).await } {
                Ok(()) => break,
                // S3 answers 409 while another write is under way, such as an earlier try, and asks for a retry.
                Err(StoreError::Gone(_)) if put == Put::Refused && (refusals == 1 || start.elapsed() < PATIENCE) => {
                    sleep(endpoint.backoff.after(refusals)).await;
                }
                Err(error) => return Err(failed(error)),
            }
        }
        Ok(uploaded())
    }
}

/// Some stores need all parts but the last to be of one size, so it can't grow on the way.
fn part_for(len: u64) -> usize {
    PART.max(len.div_ceil(EXPECTED_PARTS * PAGE as u64) as usize * STORED_PAGE)
}

/// Keeps sockets off the CPU pool, which the caller may be on.
async fn on_runtime<T: Send + 'static>(
    request: impl Future<Output = Result<T, StoreError>> + Send + 'static,
) -> Result<T, StoreError> {
    Spawned::new(request).join().await.ok_or_else(StoreError::stopping)?
}

struct Multipart {
    store: Arc<dyn MultipartStore>,
    endpoint: Endpoint,
    path: Path,
    unfinished: Unfinished,
    sent: Vec<PartId>,
    in_flight: VecDeque<Spawned<Result<PartId, StoreError>>>,
    completed: bool,
}

impl Multipart {
    async fn start(
        store: Arc<dyn MultipartStore>,
        endpoint: Endpoint,
        path: Path,
        object: u128,
    ) -> Result<Self, StoreError> {
        on_runtime(async move {
            let upload = endpoint.backoff.persist(Timeout::writing(0), || store.create_multipart(&path)).await?;
            let unfinished = Unfinished { object, upload, is_noted: false };
            let (sent, in_flight) = Default::default();
            let mut multipart = Self { store, endpoint, path, unfinished, sent, in_flight, completed: false };
            if !multipart.endpoint.lists(&multipart.unfinished).await {
                multipart.unfinished.is_noted = true;
                multipart.endpoint.write_note(&multipart.unfinished).await?;
            }
            Ok(multipart)
        })
        .await
    }

    fn send(&mut self, part: PutPayload) {
        let (store, path, id) = (self.store.clone(), self.path.clone(), self.unfinished.upload.clone());
        let index = self.sent.len() + self.in_flight.len();
        let (backoff, timeout) = (self.endpoint.backoff.clone(), Timeout::writing(part.content_length()));
        let put = async move { backoff.persist(timeout, || store.put_part(&path, &id, index, part.clone())).await };
        self.in_flight.push_back(Spawned::new(put));
    }

    async fn complete(mut self, tries: &AtomicU32) -> Result<Put, StoreError> {
        self.wait_until_in_flight(0).await?;
        let complete = || async {
            tries.fetch_add(1, Relaxed);
            match self.store.complete_multipart(&self.path, &self.unfinished.upload, self.sent.clone()).await {
                Ok(_) => Ok(Ok(true)),
                Err(error) if HOPELESS.iter().any(|code| error.to_string().contains(code)) => Ok(Err(error)),
                // This or an earlier try may have succeeded all the same. But what is there may also be a damaged
                // object that this one is to replace, so it has to be read.
                Err(error) => self.endpoint.objects.head(&self.path).await.map(|_| Ok(false)).map_err(|_| error),
            }
        };
        self.completed =
            self.endpoint.backoff.persist(Timeout::COMPLETION, complete).await?.map_err(StoreError::failed)?;
        if self.completed {
            // One that stays goes when its object does.
            self.endpoint.remove_note(&self.unfinished).await.ok();
        }
        Ok(if self.completed && self.sent.iter().all(part_was_checked) { Put::Checked } else { Put::Unchecked })
    }

    async fn wait_until_in_flight(&mut self, most: usize) -> Result<(), StoreError> {
        while self.in_flight.len() > most
            && let Some(oldest) = self.in_flight.pop_front()
        {
            self.sent.push(oldest.join().await.ok_or_else(StoreError::stopping)??);
        }
        Ok(())
    }
}

impl Drop for Multipart {
    /// Parts that are left behind take space, and no listing of objects shows them.
    fn drop(&mut self) {
        if let (false, Ok(runtime)) = (self.completed, tokio::runtime::Handle::try_current()) {
            let (endpoint, path, unfinished) = (self.endpoint.clone(), self.path.clone(), self.unfinished.clone());
            runtime.spawn(async move { endpoint.abort(&path, &unfinished).await });
        }
    }
}
