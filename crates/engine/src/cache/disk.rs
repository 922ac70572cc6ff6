//! Pages on the local disk, as they are stored, in one file.
//!
//! Every page read is verified against its own identity, so a slot that was overwritten, lost or damaged is a miss, as is a
//! disk that fails or is slow. That is also why an index from before a restart can be used at once.

use std::{
    fs::{File, OpenOptions},
    io,
    ops::Range,
    os::unix::fs::OpenOptionsExt,
    path::Path,
    sync::{Arc, atomic::Ordering::Relaxed, mpsc},
    thread::{self, Thread},
    time::Duration,
};

use bytes::Bytes;
use tokio::{
    sync::Semaphore,
    time::{Instant, timeout},
};

use super::{
    Plan,
    ring::Ring,
    saved::{INDEX, Saved, Zones},
    writer::{BATCH, Shared, Write, Writer},
};
use crate::{
    Reuse,
    account::{Account, Phase},
    budget::{Budget, Size},
    page::{PAGE, Run, STORED_PAGE},
};

const PAGES: &str = "pages";
/// The most bytes waiting to be written. Past it, pages go uncached.
const WRITE_BACKLOG: usize = 8 << 20;
/// A read that takes longer would have been quicker from the store.
const READ_PATIENCE: Duration = Duration::from_millis(100);
/// A scan, or prefetch, may ask for thousands of runs at once. They only wait their turn here, and would each be a request to the store.
const SCAN_PATIENCE: Duration = Duration::from_secs(1);
const READERS: Size = Size { headroom: 4, light: 2, ..Size::plain(12) };

pub(crate) struct DiskCache {
    shared: Arc<Shared>,
    writes: mpsc::Sender<Write>,
    writer: Thread,
    backlog: Arc<Semaphore>,
    readers: Arc<Budget>,
}

impl DiskCache {
    /// With no capacity there is no cache, and what an earlier one left is removed.
    pub fn open(folder: &Path, capacity: u64, most_runs: usize, plan: Arc<Plan>) -> io::Result<Option<Self>> {
        if capacity == 0 {
            let mut files = [PAGES, INDEX].map(|name| folder.join(name)).into_iter().filter(|file| file.exists());
            return files.try_for_each(std::fs::remove_file).map(|()| None);
        }
        let ((shared, open), (writes, queued)) = (reopen(folder, capacity, most_runs, plan)?, mpsc::channel());
        let writer = Writer::new(shared.clone(), folder.into(), open);
        let writer = thread::Builder::new().name("disk-cache".into()).spawn(move || writer.serve(&queued))?;
        let (backlog, readers) = (Arc::new(Semaphore::new(WRITE_BACKLOG)), Budget::new(READERS));
        Ok(Some(Self { shared, writes, writer: writer.thread().clone(), backlog, readers }))
    }

    pub fn leave_free(&self, bytes: u64) {
        self.shared.leave_free.store(bytes, Relaxed);
    }

    /// Its size, which is less than it was given while the disk is short of space.
    pub fn capacity(&self) -> u64 {
        self.shared.ring.lock().slots() * STORED_PAGE as u64
    }

    pub fn bytes(&self) -> u64 {
        self.shared.ring.lock().used_slots() * STORED_PAGE as u64
    }

    /// The slot of a page, and the end of the pages that follow it there.
    pub fn find(&self, id: u128, page: u64, now: Instant) -> Option<(u64, u64)> {
        self.shared.ring.lock().find(id, page, now)
    }

    pub fn room_for_plan(&self) -> u64 {
        self.shared.ring.lock().slots_for_plan() * PAGE as u64
    }

    pub fn holds(&self, id: u128, pages: Range<u64>) -> bool {
        self.shared.ring.lock().first_absent(id, pages).is_none()
    }

    pub fn objects(&self) -> Vec<u128> {
        self.shared.ring.lock().objects().collect()
    }

    pub fn forget(&self, id: u128) {
        self.shared.ring.lock().forget(id, 0..u64::MAX);
    }

    /// Reads verified pages if the kernel has them in memory, which needs no other thread.
    pub fn read_now(&self, run: &Run, slot: u64) -> Option<Vec<u8>> {
        let mut stored = vec![0; run.stored_len()];
        (read_if_ready(&self.shared.file, &mut stored, slot * STORED_PAGE as u64) && run.verify(&stored))
            .then_some(stored)
    }

    /// Reads verified pages.
    pub async fn read(&self, account: &Arc<Account>, run: &Run, slot: u64) -> Option<Vec<u8>> {
        let (shared, run) = (self.shared.clone(), run.clone());
        let read = async {
            let reader = self.readers.acquire(account, 1).await;
            let _served = account.enter(Phase::Served);
            // The allocator would keep pages of every size for each blocking thread that made one.
            let mut stored = Vec::with_capacity(run.stored_len());
            let blocking = tokio::task::spawn_blocking(move || {
                let _reader = reader;
                shared.read(&run, slot, &mut stored).then_some(stored)
            });
            blocking.await.ok()?
        };
        timeout(if account.cause().is_background() { SCAN_PATIENCE } else { READ_PATIENCE }, read).await.ok()?
    }

    /// Writes verified pages in the background. While the disk is behind, those that were fetched ahead wait, and others are dropped.
    pub async fn offer(&self, run: Run, stored: Bytes, team: u32, reuse: Reuse) {
        let (backlog, len) = (self.backlog.clone(), stored.len().max(STORED_PAGE) as u32);
        let room = match reuse {
            Reuse::Ahead => backlog.acquire_many_owned(len).await.ok(),
            _ => backlog.try_acquire_many_owned(len).ok(),
        };
        if let Some(_backlog) = room {
            _ = self.writes.send(Write { run, stored, team, reuse, now: Instant::now(), _backlog });
        }
        if WRITE_BACKLOG - self.backlog.available_permits() >= BATCH {
            self.writer.unpark();
        }
    }
}

/// Opens the files, and returns with them the zones that may have been written after the index.
pub(super) fn reopen(
    folder: &Path,
    capacity: u64,
    most_runs: usize,
    plan: Arc<Plan>,
) -> io::Result<(Arc<Shared>, Zones)> {
    std::fs::create_dir_all(folder)?;
    let file =
        OpenOptions::new().read(true).write(true).create(true).truncate(false).mode(0o600).open(folder.join(PAGES))?;
    let (Saved { open, cursor, runs }, slots) =
        (Saved::read(folder).unwrap_or_default(), capacity / STORED_PAGE as u64);
    file.set_len(file.metadata()?.len().min(if runs.is_empty() { 0 } else { slots * STORED_PAGE as u64 }))?;
    let mut ring = Ring::new(slots, most_runs, plan);
    ring.load(cursor, runs, Instant::now());
    Ok((Arc::new(Shared::new(file, ring)), open))
}

#[cfg(target_os = "linux")]
fn read_if_ready(file: &File, buffer: &mut [u8], offset: u64) -> bool {
    let len = buffer.len();
    rustix::io::preadv2(file, &mut [io::IoSliceMut::new(buffer)], offset, rustix::io::ReadWriteFlags::NOWAIT) == Ok(len)
}

#[cfg(not(target_os = "linux"))]
fn read_if_ready(_: &File, _: &mut [u8], _: u64) -> bool {
    false
}
