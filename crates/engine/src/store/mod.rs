//! The object store, over one or more endpoints.
//!
//! ```text
//! data/<two hex digits>/<id>   an object's pages; the digits and the endpoint come from a hash of the id
//! named/<name>                 on the first endpoint: the bytes, then their checksum as page 0 of the name's hash
//! probes/<name>                empty; written to learn how the store behaves
//! tidewrack-uploads/<name>     the id of an upload in parts that is under way, if the store does not list it
//! ```
//!
//! A write returns only once its object is known to be whole. Each carries a checksum, and if the store does not say
//! that it has checked that, the object is read back. See `journal/upload-integrity.md`.

mod absence;
mod conditions;
mod connections;
mod contact;
mod copy;
mod credentials;
mod dial;
mod lag;
mod named;
mod ranged;
mod redaction;
mod reply;
mod retry;
mod s3;
mod signed;
mod stamps;
mod throttle;
mod unfinished;
mod unreadable;
mod upload;
mod versions;

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use contact::Contact;
pub use contact::Unanswered;
pub use copy::Copied;
pub use credentials::Credentials;
use futures::{FutureExt, StreamExt, TryStreamExt, stream, stream::BoxStream};
use lag::Lags;
use object_store::{
    ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, PutPayload, UpdateVersion, multipart::MultipartStore, path::Path,
};
use parking_lot::Mutex;
use retry::{Backoff, Timeout};
pub use s3::StoreConfig;
use serde::{Deserialize, Serialize};
pub(crate) use throttle::{Proof, Throttle, Turn};
use tokio::time::Instant;
pub use unfinished::{Unfinished, UploadListing};
pub use upload::{Upload, Uploaded};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    Cause, PAGE,
    costs::Costs,
    page::{Run, pages_of},
    read::transfer,
};

/// How often bytes must arrive damaged before it is not put down to the way that they took.
pub(crate) const MOST_DAMAGED: u32 = 3;
/// How often idle connections are tended: while the store is in use, and otherwise.
const TEND_EVERY: (Duration, Duration) = (Duration::from_millis(100), Duration::from_millis(400));
/// It is in use for this long after a read. A searcher reads the tables of every new segment, so that is for as long as any of
/// its teams sends spans. Afterwards only one in so many connections is kept ready.
const IN_USE: (Duration, usize) = (Duration::from_secs(600), 4);
/// A round's reads are of few objects, so they don't spread over the endpoints. Each gets so many times its share of connections.
const CLUMPING: usize = 3;
/// S3's name for the error with which it asks for less.
const SLOW_DOWN: &str = "SlowDown";
/// The pages in one request of a read that passes the caches by, and how many such requests are in flight.
const DIRECT_PAGES: u64 = 128;
const DIRECT_READS: usize = 4;
/// How many objects are deleted at once where each takes requests of its own.
const DELETIONS_AT_ONCE: usize = 16;
/// At most half of the endpoints lag, so one of so many ids is all but sure to avoid them.
const IDS_TRIED: usize = 32;

/// Why the store could not do what was asked.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum StoreError {
    /// The object does not exist.
    #[error("object {0:032x} is gone")]
    Gone(u128),
    /// Stored bytes are damaged, or are not what they were said to be.
    #[error("corrupt data: {0}")]
    Corrupt(String),
    /// The store kept failing, or did not answer in time.
    #[error("{0}")]
    Unavailable(String),
    /// The bytes are sound, but in a format of another release.
    #[error("{0}")]
    UnknownFormat(String),
    /// The store lacks something that safety rests on.
    #[error("{0}")]
    Unsuitable(String),
}

impl StoreError {
    pub(crate) fn stopping() -> Self {
        Self::Unavailable("the node is stopping".into())
    }

    fn silent() -> Self {
        Self::Unavailable("the object store did not answer in time".into())
    }

    fn damaged_upload(path: &Path) -> Self {
        Self::Unavailable(format!("{path} was damaged on its way to the object store, which does not check checksums"))
    }

    /// S3's code for an error, or else its root cause. The rest names the bucket, and S3 may quote the credentials.
    fn in_brief(error: &(dyn std::error::Error + 'static)) -> Self {
        let root = std::iter::successors(Some(error), |cause| cause.source()).last().unwrap_or(error).to_string();
        let cause = ranged::error_code(root.as_bytes()).unwrap_or(&root);
        Self::Unavailable(cause.chars().take_while(|c| !matches!(c, '<' | '{' | '\n')).take(80).collect())
    }

    fn failed(error: impl std::error::Error) -> Self {
        Self::Unavailable(format!("the object store failed: {}", with_root_cause(error)))
    }
}

/// The general client says only "error sending request", and leaves why to its last source.
fn with_root_cause(error: impl std::error::Error) -> String {
    let (said, root) = (error.to_string(), std::iter::successors(error.source(), |cause| cause.source()).last());
    let unsaid = root.map(|root| format!(": {root}")).filter(|root| !said.ends_with(root));
    said + &unsaid.unwrap_or_default()
}

/// A backend puts this among the extensions of a put's result if it compared the bytes with their checksum.
#[derive(Debug, Clone, Copy)]
pub struct ChecksumMatched;

/// What is known of an object after a put.
#[derive(PartialEq)]
enum Put {
    Checked,
    /// The store took the bytes on trust.
    Unchecked,
    /// The put's condition does not hold, or a rival's put is under way, which may yet fail.
    Refused,
}

/// The condition under which a put replaces this version of an object and no other, however late it lands.
fn replacing(version: ObjectMeta) -> PutMode {
    PutMode::Update(UpdateVersion { e_tag: version.e_tag, version: version.version })
}

#[derive(Clone)]
struct Endpoint {
    objects: Arc<dyn ObjectStore>,
    parts: Option<Arc<dyn MultipartStore>>,
    /// If there is one, reads of pages go through it.
    ranged: Option<Arc<ranged::Client>>,
    signed: Option<Arc<signed::Signed>>,
    /// Whether a deletion has shown that it keeps old versions.
    is_versioned: Arc<AtomicBool>,
    prefix: Path,
    backoff: Arc<Backoff>,
    contact: Arc<Mutex<Contact>>,
    /// Its place among all endpoints, and how they all fare.
    rank: usize,
    lags: Arc<Lags>,
}

impl Endpoint {
    fn new(objects: Arc<dyn ObjectStore>, parts: Option<Arc<dyn MultipartStore>>) -> Self {
        Self {
            objects,
            parts,
            ranged: None,
            signed: None,
            is_versioned: Arc::default(),
            prefix: Path::default(),
            backoff: Arc::default(),
            contact: Arc::default(),
            rank: 0,
            lags: Arc::new(Lags::new(1)),
        }
    }

    fn path(&self, rest: &str) -> Path {
        Path::from_iter(self.prefix.parts().chain(Path::from(rest).parts()))
    }

    /// Lists a folder in order of name, resuming after failures.
    fn list(&self, folder: &str) -> BoxStream<'static, Result<Path, StoreError>> {
        self.list_in_full(folder, None).map_ok(|object| object.location).boxed()
    }

    fn list_in_full(&self, folder: &str, after: Option<Path>) -> BoxStream<'static, Result<ObjectMeta, StoreError>> {
        let (endpoint, folder) = (self.clone(), self.path(folder));
        let state = match after {
            Some(after) => (self.objects.list_with_offset(Some(&folder), &after), after, endpoint, folder),
            None => (self.objects.list(Some(&folder)), folder.clone(), endpoint, folder),
        };
        let listing = stream::try_unfold(state, |(listing, last, endpoint, folder)| async move {
            let mut current = Some(listing);
            let step = || {
                let mut listing =
                    current.take().unwrap_or_else(|| endpoint.objects.list_with_offset(Some(&folder), &last));
                async move { Ok(listing.try_next().await?.map(|next| (next, listing))) }
            };
            let next = endpoint.backoff.persist(Timeout::LISTING, step).await?;
            Ok(next.map(|(object, listing)| (object.clone(), (listing, object.location, endpoint, folder))))
        });
        listing.boxed()
    }

    async fn put(&self, path: &Path, payload: &PutPayload, mode: PutMode) -> Result<Put, StoreError> {
        self.put_counting(path, payload, mode, &AtomicU32::new(0)).await
    }

    async fn put_counting(
        &self,
        path: &Path,
        payload: &PutPayload,
        mode: PutMode,
        tries: &AtomicU32,
    ) -> Result<Put, StoreError> {
        use object_store::Error::{AlreadyExists, PermissionDenied, Precondition};
        let put = || async {
            if tries.fetch_add(1, Relaxed) >= retry::CHANCE_FAILURES {
                self.contact.lock().has_refused = true;
            }
            // How long a larger one takes depends on what shares the link.
            let _timed = (payload.content_length() <= PAGE).then(|| self.lags.time(self.rank, Duration::ZERO));
            match self.objects.put_opts(path, payload.clone(), mode.clone().into()).await {
                Ok(result) if result.extensions.get::<ChecksumMatched>().is_some() => Ok(Put::Checked),
                Ok(_) => Ok(Put::Unchecked),
                Err(AlreadyExists { .. } | Precondition { .. }) if mode != PutMode::Overwrite => Ok(Put::Refused),
                Err(error) => {
                    self.contact.lock().has_refused |= matches!(error, PermissionDenied { .. });
                    Err(error)
                }
            }
        };
        self.backoff.persist(Timeout::writing(payload.content_length()), put).await
    }

    /// Deletes up to 1,000 objects in one request, or one by one if the store lacks `DeleteObjects`.
    async fn delete(&self, paths: &[Path]) -> Result<(), StoreError> {
        let together = || async {
            let mut results = self.objects.delete_stream(stream::iter(Vec::from(paths)).map(Ok).boxed());
            while let Some(result) = results.next().await {
                match (result, &self.signed) {
                    (Ok(_) | Err(object_store::Error::NotFound { .. }), _) => {}
                    (Err(error), Some(s3)) if retry::is_unsupported(&error) => return Ok(Some(s3)),
                    (Err(error), _) => return Err(error),
                }
            }
            Ok(None)
        };
        let Some(s3) = self.backoff.persist(Timeout::moving(paths.len() * 8192), together).await? else {
            return Ok(());
        };
        let alone = |path| async move {
            let deleted = self.backoff.persist(Timeout::moving(0), || s3.delete(path, None)).await?;
            deleted
                .map_err(|code| StoreError::Unavailable(format!("the object store refused to delete {path}: {code}")))
        };
        stream::iter(paths).map(Ok).try_for_each_concurrent(DELETIONS_AT_ONCE, alone).boxed().await
    }
}

/// A handle on the store. Everything here is retried, and everything read is verified.
#[derive(Clone)]
pub struct Store {
    endpoints: Arc<[Endpoint]>,
    pub(crate) throttle: Arc<Throttle>,
    pub(crate) costs: Arc<Costs>,
}

impl Store {
    fn on(endpoints: Vec<Endpoint>) -> Store {
        let (lags, throttle) = (Arc::new(Lags::new(endpoints.len())), Throttle::new(endpoints.len()));
        let ranked = endpoints.into_iter().enumerate().map(|(rank, it)| Endpoint { rank, lags: lags.clone(), ..it });
        Store { endpoints: ranked.collect(), throttle, costs: Arc::default() }
    }

    /// A store over the given backends, such as those in memory. Each object is written in one request, however large.
    ///
    /// # Panics
    /// If there are none.
    pub fn new(backends: Vec<Arc<dyn ObjectStore>>) -> Store {
        assert!(!backends.is_empty(), "a store needs a backend");
        Store::on(backends.into_iter().map(|objects| Endpoint::new(objects, None)).collect())
    }

    /// The URL of the first endpoint, which has the named records. Backends that were given as they are have none.
    pub fn location(&self) -> Option<String> {
        let Endpoint { signed, prefix, .. } = &self.endpoints[0];
        let mut url = reqwest::Url::parse(&signed.as_ref()?.bucket_url).ok()?;
        url.path_segments_mut().ok()?.extend(prefix.parts());
        Some(url.into())
    }

    /// A store over one backend that takes large objects in parts.
    pub fn with_parts(backend: Arc<impl ObjectStore + MultipartStore>) -> Store {
        Store::on(vec![Endpoint::new(backend.clone(), Some(backend))])
    }

    /// Each endpoint as a store of its own, in order.
    pub fn each_endpoint(&self) -> impl ExactSizeIterator<Item = Store> {
        self.endpoints.iter().map(|endpoint| Store { endpoints: Arc::new([endpoint.clone()]), ..self.clone() })
    }

    /// Where in [`Self::each_endpoint`] an object belongs.
    pub fn endpoint_of(&self, id: u128) -> usize {
        ((xxh3_64(&id.to_le_bytes()) >> 8) % self.endpoints.len() as u64) as usize
    }

    /// How much longer an object's endpoint takes than most, if it is much slower.
    pub(crate) fn lag(&self, id: u128) -> Option<Duration> {
        let endpoint = &self.endpoints[self.endpoint_of(id)];
        endpoint.lags.of(endpoint.rank)
    }

    /// Whether any of its endpoints is much slower than most.
    pub fn has_lagging_endpoint(&self) -> bool {
        self.endpoints.iter().any(|endpoint| endpoint.lags.of(endpoint.rank).is_some())
    }

    /// The first id from this one on that is on no such endpoint, for a new object that may have any.
    pub fn prompt_id(&self, first: u128) -> u128 {
        (first..).take(IDS_TRIED).find(|&id| self.lag(id).is_none()).unwrap_or(first)
    }

    /// An object's endpoint, and its name under that endpoint's prefix.
    fn name(&self, id: u128) -> (usize, String) {
        (self.endpoint_of(id), format!("data/{:02x}/{id:032x}", xxh3_64(&id.to_le_bytes()) as u8))
    }

    fn locate(&self, id: u128) -> (usize, Path) {
        let (index, name) = self.name(id);
        (index, self.endpoints[index].path(&name))
    }

    /// The object that belongs at this path of an endpoint, if any does.
    fn id_at(&self, endpoint: usize, path: Path) -> Option<u128> {
        let id = u128::from_str_radix(path.filename()?, 16).ok()?;
        (self.locate(id) == (endpoint, path)).then_some(id)
    }

    /// How long to wait before an object is asked for again, after so many failures.
    pub(crate) fn backoff(&self, id: u128, failures: u32) -> Duration {
        self.endpoints[self.endpoint_of(id)].backoff.after(failures)
    }

    /// Keeps enough connections ready for so many reads in flight, for as long as the store has a handle.
    pub(crate) fn stay_connected(&self, reads: usize) {
        let each = reads.min((CLUMPING * reads).div_ceil(self.endpoints.len()));
        for endpoint in self.endpoints.iter() {
            let Some(client) = endpoint.ranged.as_ref().map(Arc::downgrade) else { continue };
            let contact = endpoint.contact.clone();
            tokio::spawn(async move {
                while let Some(connections) = client.upgrade().map(|client| client.connections.clone()) {
                    let is_in_use = contact.lock().asked.is_some_and(|at| at.elapsed() < IN_USE.0);
                    let (wanted, pause) = match connections.are_slow_to_open() {
                        true if is_in_use => (each, TEND_EVERY.0),
                        true => (each / IN_USE.1, TEND_EVERY.1),
                        false => (0, Duration::from_secs(5)),
                    };
                    connections.tend(wanted).await;
                    drop(connections);
                    tokio::time::sleep(pause).await;
                }
            });
        }
    }

    /// Says how many nodes use this store. Each of very many keeps fewer connections ready.
    pub fn share_with(&self, nodes: usize) {
        self.endpoints.iter().flat_map(|endpoint| &endpoint.ranged).for_each(|it| it.connections.share_with(nodes));
    }

    /// Whether reads of an object's endpoint wait for their turns to open a connection.
    pub(crate) fn lacks_connections(&self, id: u128) -> bool {
        self.endpoints[self.endpoint_of(id)].ranged.as_ref().is_some_and(|client| client.connections.are_short())
    }

    /// How many have been opened for reads of pages.
    pub(crate) fn connections_opened(&self) -> u64 {
        self.endpoints.iter().flat_map(|endpoint| &endpoint.ranged).map(|client| client.connections.opened()).sum()
    }

    /// Whether the store is taking fewer reads than it is asked for. A read that is sent only to save time then costs it.
    pub fn is_pushing_back(&self) -> bool {
        self.throttle.is_pushing_back()
    }

    /// One request for stored bytes, neither retried nor verified.
    pub(crate) async fn get(
        &self,
        id: u128,
        range: Range<u64>,
        cause: Cause,
        is_copy: bool,
    ) -> Result<Bytes, StoreError> {
        let traffic = if is_copy { &self.costs.copies } else { self.costs.of(cause) };
        traffic.requests.fetch_add(1, Relaxed);
        let (index, name) = self.name(id);
        let (endpoint, asked) = (&self.endpoints[index], Unanswered::new(id, &range));
        let bytes = (range.end - range.start) as usize;
        // A wait for a connection is no sign of a queue at the store.
        let mut flying = None;
        let mut sending = || flying = Some(self.throttle.send(endpoint.rank, bytes, cause.is_background(), is_copy));
        let timed = endpoint.lags.time(endpoint.rank, transfer(bytes));
        endpoint.contact.lock().sent(&asked);
        let read = match &endpoint.ranged {
            Some(client) => client.get((id, &name), range.clone(), sending).await,
            None => {
                sending();
                match endpoint.objects.get_range(&endpoint.path(&name), range.clone()).await {
                    Ok(bytes) => Ok((bytes, Duration::ZERO)),
                    Err(object_store::Error::NotFound { .. }) => Err(StoreError::Gone(id)),
                    Err(error) => Err(StoreError::failed(error)),
                }
            }
        };
        drop(timed);
        let read = {
            let mut contact = endpoint.contact.lock();
            contact.ended(&asked, read.is_ok());
            contact.unreadable.judge(id, &range, read)
        };
        match (&read, flying) {
            (Ok((bytes, queued)), Some(flying)) => {
                traffic.bytes.fetch_add(bytes.len() as u64, Relaxed);
                flying.answered(*queued);
            }
            (Err(StoreError::Unavailable(cause)), Some(flying)) if cause.contains(SLOW_DOWN) => {
                Box::pin(flying.refused()).await;
            }
            _ => {}
        }
        read.map(|(bytes, _)| bytes)
    }

    /// Sees that the first endpoint answers: by trying `read` again, or else with a named object, which need not exist.
    /// The error is fit for anyone to read.
    pub async fn ping(&self, name: &str, read: Option<Unanswered>) -> Result<(), StoreError> {
        if let Some(Unanswered { id, range }) = read
            && self.get(id, range, Cause::Upkeep, false).await.is_ok()
        {
            return Ok(());
        }
        let (endpoint, path) = self.locate_named(name);
        let _timed = endpoint.lags.time(endpoint.rank, Duration::ZERO);
        match async { endpoint.objects.get(&path).await?.bytes().await }.await {
            Ok(_) | Err(object_store::Error::NotFound { .. }) => {
                endpoint.contact.lock().answered = Some(Instant::now())
            }
            Err(error) => return Err(StoreError::in_brief(&error)),
        }
        Ok(())
    }

    /// When a read of pages was last sent to the first endpoint.
    pub fn last_read(&self) -> Option<Instant> {
        self.endpoints[0].contact.lock().asked
    }

    /// When the first endpoint last answered a read of pages or a ping.
    pub fn last_answer(&self) -> Option<Instant> {
        self.endpoints[0].contact.lock().answered
    }

    /// The longest read that the first endpoint has left unanswered since.
    pub fn unanswered(&self) -> Option<Unanswered> {
        self.endpoints[0].contact.lock().unanswered.clone()
    }

    /// Reads a range of an object of `len` bytes from the store itself, only to see that it is there and undamaged.
    pub async fn check(&self, id: u128, len: u64, range: Range<u64>) -> Result<(), StoreError> {
        self.pages(id, len, &range).try_for_each(|_| std::future::ready(Ok(()))).await
    }

    /// The verified pages that a range touches, as stored and in order.
    fn pages(&self, id: u128, len: u64, range: &Range<u64>) -> BoxStream<'_, Result<Bytes, StoreError>> {
        let Range { start, end } = pages_of(range);
        let runs = (start..end).step_by(DIRECT_PAGES as usize);
        let runs = runs.map(move |first| Run { id, len, pages: first..end.min(first + DIRECT_PAGES) });
        stream::iter(runs).map(|run| self.read_run(run)).buffered(DIRECT_READS).boxed()
    }

    async fn read_run(&self, run: Run) -> Result<Bytes, StoreError> {
        let get = || async {
            match self.get(run.id, run.stored(), Cause::Upkeep, false).await {
                Err(StoreError::Unavailable(cause)) => {
                    Err(object_store::Error::Generic { store: "read", source: cause.into() })
                }
                answer => Ok(answer),
            }
        };
        let endpoint = &self.endpoints[self.endpoint_of(run.id)];
        for _ in 0..MOST_DAMAGED {
            let stored = match endpoint.backoff.persist(Timeout::moving(run.stored_len()), get).await {
                Ok(answer) => answer?,
                Err(failure) => {
                    let (path, range) = (self.locate(run.id).1, run.stored());
                    let Some(at) = endpoint.unreadable_byte("data", &path, range.clone()).boxed().await else {
                        return Err(failure);
                    };
                    let unreadable = &mut endpoint.contact.lock().unreadable;
                    unreadable.note(run.id, at);
                    return unreadable.judge(run.id, &range, Err(failure));
                }
            };
            if run.verify(&stored) {
                return Ok(stored);
            }
        }
        Err(run.damaged())
    }

    /// Deletes those of the objects that exist. A bucket with versioning keeps them until [`Self::erase_old_versions`].
    pub async fn delete(&self, ids: &[u128]) -> Result<(), StoreError> {
        let mut paths = vec![Vec::new(); self.endpoints.len()];
        ids.iter().map(|id| self.locate(*id)).for_each(|(index, path)| paths[index].push(path));
        for (endpoint, paths) in self.endpoints.iter().zip(paths) {
            for batch in paths.chunks(1000) {
                endpoint.delete(batch).await?;
            }
        }
        Ok(())
    }

    /// The ids of all objects that are not named, in no useful order. Whatever is not where its id would put it belongs to
    /// someone else, such as a backup under a longer prefix.
    pub fn list(&self) -> BoxStream<'static, Result<u128, StoreError>> {
        let list = |(at, endpoint): (usize, &Endpoint)| {
            let store = self.clone();
            endpoint.list("data").try_filter_map(move |path| std::future::ready(Ok(store.id_at(at, path))))
        };
        stream::iter(Vec::from_iter(self.endpoints.iter().enumerate().map(list))).flatten().boxed()
    }

    /// Whether no endpoint has an object, even one that another list of endpoints would put there. Named ones apart.
    pub async fn has_no_objects(&self) -> Result<bool, StoreError> {
        for endpoint in self.endpoints.iter() {
            if endpoint.list("data").try_next().await?.is_some() {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_brief_error_names_neither_the_bucket_nor_the_token() {
        let brief = |cause: &str| {
            let error =
                object_store::Error::PermissionDenied { path: "bucket/named/place".into(), source: cause.into() };
            StoreError::in_brief(&error).to_string()
        };
        assert_eq!(brief("400: <Error><Code>ExpiredToken</Code><Token-0>secret</Token-0></Error>"), "ExpiredToken");
        assert_eq!(brief("Connection refused"), "Connection refused");
    }
}
