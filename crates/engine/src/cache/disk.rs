//! Pages on the local disk, as they are stored, in one file that is never synced.
//!
//! The index is in memory only, so the cache starts empty and starts at once. Every page read is verified against its
//! own identity, so a slot that was overwritten, lost or damaged is a miss, as is a disk that fails or is slow.

use std::{
    fs::{File, OpenOptions},
    io,
    ops::Range,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::Path,
    sync::{Arc, mpsc},
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, timeout},
};

use super::ring::Ring;
use crate::{
    Reuse,
    account::Account,
    budget::{Budget, Size},
    page::{Run, STORED_PAGE},
};

/// The most bytes waiting to be written. Past it, pages go uncached.
const WRITE_BACKLOG: usize = 8 << 20;
/// Writes gather for this long. Waking the thread for each would cost twice as much as the write.
const BETWEEN_WRITES: Duration = Duration::from_millis(2);
/// A read that takes longer would have been quicker from the store.
const READ_PATIENCE: Duration = Duration::from_millis(100);
const READERS: Size = Size { main: 12, headroom: 4, light: 2, heavy: usize::MAX };

struct Write {
    run: Run,
    stored: Bytes,
    team: u32,
    reuse: Reuse,
    now: Instant,
    _backlog: OwnedSemaphorePermit,
}

struct Shared {
    file: File,
    ring: Mutex<Ring>,
}

pub(crate) struct DiskCache {
    shared: Arc<Shared>,
    writes: mpsc::Sender<Write>,
    backlog: Arc<Semaphore>,
    readers: Arc<Budget>,
    pub capacity: u64,
}

impl DiskCache {
    pub fn open(folder: &Path, capacity: u64, most_runs: usize) -> io::Result<Self> {
        std::fs::create_dir_all(folder)?;
        let mut options = OpenOptions::new();
        let file =
            options.read(true).write(true).create(true).truncate(false).mode(0o600).open(folder.join("pages"))?;
        if file.metadata()?.len() > capacity {
            file.set_len(capacity)?;
        }
        let shared = Arc::new(Shared { file, ring: Mutex::new(Ring::new(capacity / STORED_PAGE as u64, most_runs)) });
        let (writes, queued) = mpsc::channel();
        let writer = shared.clone();
        std::thread::Builder::new().name("disk-cache".into()).spawn(move || {
            while let Ok(first) = queued.recv() {
                std::iter::once(first).chain(queued.try_iter()).for_each(|write| writer.write(write));
                std::thread::sleep(BETWEEN_WRITES);
            }
        })?;
        let (backlog, readers) = (Arc::new(Semaphore::new(WRITE_BACKLOG)), Budget::new(READERS));
        Ok(Self { shared, writes, backlog, readers, capacity })
    }

    pub fn bytes(&self) -> u64 {
        self.shared.ring.lock().used_slots() * STORED_PAGE as u64
    }

    /// The slot of a page, and the end of the pages that follow it there.
    pub fn find(&self, id: u128, page: u64, now: Instant) -> Option<(u64, u64)> {
        self.shared.ring.lock().find(id, page, now)
    }

    pub fn has_room_for_tables(&self) -> bool {
        self.shared.ring.lock().has_room_for_tables()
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
            // The allocator would keep pages of every size for each blocking thread that made one.
            let mut stored = Vec::with_capacity(run.stored_len());
            let blocking = tokio::task::spawn_blocking(move || {
                let _reader = reader;
                stored.resize(run.stored_len(), 0);
                if shared.file.read_exact_at(&mut stored, slot * STORED_PAGE as u64).is_ok() && run.verify(&stored) {
                    return Some(stored);
                }
                shared.ring.lock().forget(run.id, run.pages);
                None
            });
            blocking.await.ok()?
        };
        timeout(READ_PATIENCE, read).await.ok()?
    }

    /// Writes verified pages in the background, unless the disk is behind.
    pub fn offer(&self, run: Run, stored: Bytes, team: u32, reuse: Reuse) {
        if let Ok(_backlog) = self.backlog.clone().try_acquire_many_owned(stored.len().max(STORED_PAGE) as u32) {
            _ = self.writes.send(Write { run, stored, team, reuse, now: Instant::now(), _backlog });
        }
    }
}

impl Shared {
    fn write(&self, Write { run, stored, team, reuse, now, _backlog }: Write) {
        let mut next = run.pages.start;
        loop {
            let mut ring = self.ring.lock();
            let Some(pages) = ring.first_absent(run.id, next..run.pages.end) else { return };
            let Some(slot) = ring.make_room(pages.end - pages.start, team, reuse, now) else { return };
            drop(ring);
            let offset = |page: u64| ((page - run.pages.start) as usize * STORED_PAGE).min(stored.len());
            let bytes = &stored[offset(pages.start)..offset(pages.end)];
            if let Err(error) = self.file.write_all_at(bytes, slot * STORED_PAGE as u64) {
                return tracing::debug!(%error, "could not write to the disk cache");
            }
            next = pages.end;
            self.ring.lock().insert(slot, run.id, pages, team, reuse, now);
        }
    }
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
