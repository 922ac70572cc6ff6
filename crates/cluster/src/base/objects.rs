//! Joins index operations to the engine: their reads, their memory and their uploads.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;
use tidewrack_engine::{self as engine, Charge, Class, Permit, StoreError, Upload, Uploaded, Work};
use tidewrack_index::{self as index, Io, Object, Output, Progress, Reuse};
use tokio::task::JoinSet;

use super::{
    cpu::step_unless,
    fault::{Outcome, index_error},
};
use crate::{
    Error,
    ledger::{Leftovers, TeamId, object_id},
};

/// What most operations on one segment need. Those that need more grow, or start again with more.
pub const USUAL_MEMORY: usize = 192 << 10;
/// The most that a search holds while it runs on the event loop. What can't be done in short steps, such as a token of
/// megabytes, is claimed first and takes a few nanoseconds a byte.
const LIGHT_MEMORY: usize = 16 << 20;
/// Finished objects of one job that may be uploading at once, by number and by bytes.
const UPLOADS: (usize, u64) = (64, 8 << 20);
/// The memory of an [`Uploader`].
pub const UPLOAD_MEMORY: usize = Upload::MEMORY + UPLOADS.1 as usize;

/// One operation's reads and memory.
pub struct Reader {
    work: Work,
    /// The reservation, and how much of it is claimed.
    memory: Mutex<(Permit, usize)>,
    /// The most that it may grow to where it runs.
    most: usize,
    /// What is claimed beyond the reservation, if that is the largest that can be had.
    excess: Option<Charge>,
    pub progress: Arc<Progress>,
}

impl Reader {
    /// The memory that it has now. That never shrinks.
    pub fn reserved(&self) -> usize {
        self.memory.lock().0.bytes()
    }
}

fn for_engine(reuse: Reuse) -> engine::Reuse {
    match reuse {
        Reuse::Whole => engine::Reuse::Whole,
        Reuse::Always => engine::Reuse::Always,
        Reuse::Maybe => engine::Reuse::Maybe,
        Reuse::Never => engine::Reuse::Never,
    }
}

impl Io for Reader {
    async fn read(&self, object: Object, ranges: &[Range<u64>], reuse: Reuse) -> index::Result<Vec<Bytes>> {
        self.work.read(object.id, object.len, ranges, for_engine(reuse)).await.map_err(index_error)
    }

    fn progress(&self) -> Option<&Progress> {
        Some(&self.progress)
    }

    fn lacks(&self, object: Object, range: &Range<u64>) -> bool {
        self.work.lacks(object.id, range)
    }

    fn in_memory(&self, object: Object, range: &Range<u64>, reuse: Reuse) -> Option<Bytes> {
        self.work.in_memory(object.id, range, for_engine(reuse))
    }

    fn claim(&self, bytes: usize) -> index::Result<()> {
        let (permit, claimed) = &mut *self.memory.lock();
        let needed = claimed.saturating_add(bytes);
        if needed > self.most || needed > permit.bytes() && !permit.try_grow(needed - permit.bytes()) {
            return Err(index::Error::Outgrown(needed));
        }
        *claimed = needed;
        Ok(())
    }

    fn insist(&self, bytes: usize) -> index::Result<()> {
        let Some(excess) = &self.excess else { return self.claim(bytes) };
        let (permit, claimed) = &mut *self.memory.lock();
        *claimed += bytes;
        excess.set(claimed.saturating_sub(permit.bytes()));
        Ok(())
    }

    fn release(&self, bytes: usize) {
        let (permit, claimed) = &mut *self.memory.lock();
        *claimed = claimed.saturating_sub(bytes);
        self.excess.iter().for_each(|excess| excess.set(claimed.saturating_sub(permit.bytes())));
    }
}

/// Runs an operation in short steps inside a reservation. One that outgrows it lets go of everything before it waits
/// for a larger one, so that no two operations can wait for each other's memory.
pub async fn metered<T, F>(work: &Work, memory: usize, operation: impl Fn(Arc<Reader>) -> F) -> Outcome<T>
where
    T: Send + 'static,
    F: Future<Output = index::Result<T>> + Send + 'static,
{
    metered_where(false, work, memory, operation).await
}

/// The same, and all on the pool if it is so `heavy` that one step may take long. A search that turns out to
/// need much memory starts again there.
pub async fn metered_where<T, F>(
    heavy: bool,
    work: &Work,
    mut memory: usize,
    operation: impl Fn(Arc<Reader>) -> F,
) -> Outcome<T>
where
    T: Send + 'static,
    F: Future<Output = index::Result<T>> + Send + 'static,
{
    loop {
        let permit = work.reserve_step(memory).await?;
        let got_all = permit.bytes() >= memory;
        let is_search = work.class() == Class::Search;
        let heavy = heavy || is_search && memory > LIGHT_MEMORY;
        let most = if is_search && !heavy { LIGHT_MEMORY } else { usize::MAX };
        let excess = (!got_all).then(|| work.charge(0));
        let reader =
            Reader { work: work.clone(), memory: Mutex::new((permit, 0)), most, excess, progress: Arc::default() };
        match step_unless(heavy, work, operation(Arc::new(reader))).await {
            Err(index::Error::Outgrown(needed)) if got_all => memory = needed.max(memory).saturating_mul(2),
            Err(index::Error::Outgrown(needed)) => {
                let mut cause = format!("one step of this takes {} MiB, more than --memory-limit allows", needed >> 20);
                if is_search {
                    cause += "; use fewer conditions, narrow it with start and end or a rarer word, or ask for less";
                }
                return Err(Error::Invalid(cause).into());
            }
            outcome => return Ok(outcome?),
        }
    }
}

/// Uploads a job's objects under fresh names.
pub struct Uploader {
    work: Work,
    next_id: u128,
    current: Option<(Upload, u64)>,
    finishing: JoinSet<(u128, Result<Uploaded, StoreError>)>,
    finishing_bytes: u64,
    /// Shared by all tries of the job.
    leftovers: Arc<Mutex<Leftovers>>,
    /// Whether it has begun objects that its job won't commit if it is dropped now.
    has_orphans: bool,
}

impl Uploader {
    /// `nonce` keeps a second try of one job from using the names of the first.
    pub fn new(work: &Work, team: TeamId, job: u64, nonce: u64, leftovers: Arc<Mutex<Leftovers>>) -> Self {
        let next_id = object_id(team, job, nonce as u32 >> 1);
        Self {
            work: work.clone(),
            next_id,
            current: None,
            finishing: JoinSet::new(),
            finishing_bytes: 0,
            leftovers,
            has_orphans: false,
        }
    }

    /// An object may have any id of its job's, so it gets one whose endpoint is not slower than the others.
    fn begin(&mut self) -> (Upload, u64) {
        self.next_id = self.work.prompt_id(self.next_id);
        (self.work.upload(self.next_id), 0)
    }

    async fn wait_for_one(&mut self) -> index::Result<()> {
        if let Some(joined) = self.finishing.join_next().await {
            let (id, uploaded) = joined.map_err(|error| index::Error::Unavailable(error.to_string()))?;
            let Uploaded { len, may_return } = uploaded.map_err(index_error)?;
            self.finishing_bytes -= len;
            self.leftovers.lock().may_return.extend(may_return.then_some(id));
        }
        Ok(())
    }

    /// Waits until every object is in the store.
    pub async fn stored(mut self) -> index::Result<()> {
        while !self.finishing.is_empty() {
            self.wait_for_one().await?;
        }
        self.has_orphans = false;
        Ok(())
    }
}

impl Drop for Uploader {
    fn drop(&mut self) {
        self.leftovers.lock().has_orphans |= self.has_orphans;
    }
}

impl Output for Uploader {
    async fn write(&mut self, bytes: Bytes) -> index::Result<()> {
        self.has_orphans = true;
        let current = self.current.take().unwrap_or_else(|| self.begin());
        let (upload, len) = self.current.insert(current);
        *len += bytes.len() as u64;
        upload.write(bytes).await.map_err(index_error)
    }

    async fn finish(&mut self) -> index::Result<Object> {
        let (upload, len) = self.current.take().unwrap_or_else(|| self.begin());
        let object = Object { id: self.next_id, len };
        self.next_id += 1;
        self.finishing_bytes += len;
        self.finishing.spawn(async move { (object.id, upload.finish_with_report().await) });
        while self.finishing.len() > UPLOADS.0 || self.finishing_bytes > UPLOADS.1 {
            self.wait_for_one().await?;
        }
        Ok(object)
    }
}

#[cfg(test)]
mod tests {
    use object_store::memory::InMemory;
    use tidewrack_engine::{Engine, Limits, Store};

    use super::*;

    fn engine() -> Engine {
        let limits = Limits { memory: 1 << 30, cores: 2, disk_cache: None, memory_cache: None, inline: false, seed: 1 };
        Engine::new(limits, Store::new(vec![Arc::new(InMemory::new())])).unwrap()
    }

    #[tokio::test]
    async fn a_job_that_outgrows_its_memory_after_storing_an_object_reports_orphans() {
        for (before, after, expected) in [(0, 0, false), (300 << 20, 0, false), (0, 300 << 20, true)] {
            let (work, leftovers, tries) = (engine().work(1, Class::Upkeep), Arc::default(), std::cell::Cell::new(0));
            let operation = |io: Arc<Reader>| {
                let mut out = Uploader::new(&work, 1, 1, tries.replace(tries.get() + 64), Arc::clone(&leftovers));
                async move {
                    io.claim(before)?;
                    out.write("text".into()).await?;
                    out.finish().await?;
                    io.claim(after)?;
                    out.stored().await
                }
            };
            metered(&work, USUAL_MEMORY, operation).await.unwrap();
            assert_eq!(*leftovers.lock(), Leftovers { has_orphans: expected, may_return: Vec::new() });
        }
    }

    #[tokio::test]
    async fn a_search_leaves_the_event_loop_before_it_works_on_much_memory() {
        let here = std::thread::current().id();
        for (bytes, stays) in [(LIGHT_MEMORY, true), (LIGHT_MEMORY + 1, false)] {
            let engine = engine();
            let operation = |io: Arc<Reader>| async move { io.claim(bytes).map(|()| std::thread::current().id()) };
            // A thread that is awake takes a short step before the loop can, and new threads are awake.
            let mut has_stayed = false;
            for _ in 0..20 {
                tokio::time::sleep(std::time::Duration::from_millis(10)).await;
                has_stayed |= metered(&engine.work(1, Class::Search), USUAL_MEMORY, operation).await.unwrap() == here;
            }
            assert_eq!(has_stayed, stays);
        }
    }
}
