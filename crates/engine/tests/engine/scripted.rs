//! A store in memory whose reads take 60 ms, and go wrong as told.

use std::{collections::VecDeque, ops::Range, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, stream::BoxStream};
use object_store::{
    CopyOptions, Error, GetOptions, GetRange, GetResult, GetResultPayload, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result, memory::InMemory, path::Path,
};
use parking_lot::Mutex;
use tidewrack_engine::ChecksumMatched;
use tokio::time::sleep;

pub const LATENCY: Duration = Duration::from_millis(60);

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Fate {
    /// A write takes effect all the same.
    Fail,
    Take(Duration),
    Damage,
    /// Each byte of a read takes so long.
    Trickle(Duration),
    /// A write is refused with a 409, and takes no effect.
    Conflict,
    /// A read is refused after so long, as by a store that is asked too often.
    SlowDown(Duration),
}

pub trait Judge: std::fmt::Debug + Send {
    fn fate(&mut self) -> Fate;

    /// That of a request for so many bytes.
    fn fate_of(&mut self, _bytes: u64) -> Fate {
        self.fate()
    }
}

type Reads = fn(&str, &Range<u64>) -> bool;

#[derive(Debug, Default)]
pub struct Scripted {
    pub objects: InMemory,
    /// What happens to the next requests, and then to all others.
    pub next: Mutex<VecDeque<Fate>>,
    pub always: Mutex<Option<Fate>>,
    /// Decides in place of `always`.
    pub judge: Mutex<Option<Box<dyn Judge>>>,
    /// What happens to the reads of certain paths and ranges.
    pub only: Mutex<Option<(Reads, Fate)>>,
    reads: Mutex<Vec<Range<u64>>>,
}

impl Scripted {
    pub fn new() -> Arc<Self> {
        Arc::default()
    }

    /// The stored ranges asked for since the last call.
    pub fn take_reads(&self) -> Vec<Range<u64>> {
        std::mem::take(&mut self.reads.lock())
    }

    fn fate(&self) -> Fate {
        self.fate_of(0)
    }

    fn fate_of(&self, bytes: u64) -> Fate {
        let judged = || self.judge.lock().as_mut().map(|judge| judge.fate_of(bytes));
        self.next.lock().pop_front().or_else(judged).or(*self.always.lock()).unwrap_or(Fate::Take(LATENCY))
    }
}

fn failure() -> Error {
    Error::Generic { store: "scripted", source: "as told".into() }
}

impl std::fmt::Display for Scripted {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("scripted")
    }
}

#[async_trait::async_trait]
impl ObjectStore for Scripted {
    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let range = if let Some(GetRange::Bounded(range)) = &options.range { Some(range) } else { None };
        let mut fate = self.fate_of(range.map_or(0, |range| range.end - range.start));
        if let Some(range) = range {
            self.reads.lock().push(range.clone());
            fate = self.only.lock().filter(|(is_met, _)| is_met(path.as_ref(), range)).map_or(fate, |(_, fate)| fate);
        }
        sleep(if let Fate::Take(time) | Fate::SlowDown(time) = fate { time } else { LATENCY }).await;
        if let Fate::SlowDown(_) = fate {
            return Err(Error::Generic { store: "scripted", source: "SlowDown".into() });
        }
        let mut result = self.objects.get_opts(path, options).await?;
        match (fate, result.payload) {
            (Fate::Fail, _) => return Err(failure()),
            (Fate::Damage, GetResultPayload::Stream(chunks)) => {
                let damage = |chunk: Result<bytes::Bytes>| Ok(chunk?.iter().map(|byte| byte ^ 1).collect());
                result.payload = GetResultPayload::Stream(chunks.map(damage).boxed());
            }
            (Fate::Trickle(gap), GetResultPayload::Stream(chunks)) => {
                let bytes = chunks.flat_map(|chunk| futures::stream::iter(chunk.unwrap()));
                let trickle = bytes.then(move |byte| sleep(gap).map(move |()| Ok(vec![byte].into())));
                result.payload = GetResultPayload::Stream(trickle.boxed());
            }
            (_, payload) => result.payload = payload,
        }
        Ok(result)
    }

    async fn put_opts(&self, path: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        if self.next.lock().pop_front_if(|fate| *fate == Fate::Conflict).is_some() {
            return Err(Error::AlreadyExists { path: path.to_string(), source: "ConditionalRequestConflict".into() });
        }
        let mut result = self.objects.put_opts(path, payload, options).await;
        if let Ok(result) = &mut result {
            result.extensions.insert(ChecksumMatched);
        }
        if self.fate() == Fate::Fail { Err(failure()) } else { result }
    }

    async fn put_multipart_opts(&self, path: &Path, options: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        self.objects.put_multipart_opts(path, options).await
    }

    fn delete_stream(&self, paths: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        self.objects.delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let listing = self.objects.list(prefix);
        if self.fate() == Fate::Fail {
            listing.take(2).chain(futures::stream::iter([Err(failure())])).boxed()
        } else {
            listing
        }
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.objects.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.objects.copy_opts(from, to, options).await
    }
}
