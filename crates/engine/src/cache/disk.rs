//! Pages on the local disk, as they are stored, in one file that is never synced.
//!
//! The index is in memory only, so the cache starts empty and starts at once. Every page read is verified against its
//! own identity, so a slot that was overwritten, lost or damaged is a miss, as is a disk that fails or is slow.
//!
//! Pages may hold traces that are deleted later. So the file has no page that the index has lost sight of: slots that are
//! given up are erased.

use std::{
    fs::{File, OpenOptions},
    io::{self, IoSlice, Seek, SeekFrom, Write as _},
    ops::Range,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::Path,
    sync::{Arc, mpsc},
    thread::{self, Thread},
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
/// Writes gather for this long, or until they have this many bytes. A waking and a system call for each would cost more
/// than copying it. See `journal/read-cost.md`.
const BETWEEN_WRITES: Duration = Duration::from_millis(8);
const BATCH: usize = 512 << 10;
/// Most slots that are given up have been written over by then.
const BETWEEN_ERASURES: Duration = Duration::from_secs(1);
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

/// Pages of a write, and their place in the file.
struct Piece<'a> {
    id: u128,
    pages: Range<u64>,
    offset: u64,
    stored: &'a [u8],
}

struct Shared {
    file: File,
    ring: Mutex<Ring>,
}

pub(crate) struct DiskCache {
    shared: Arc<Shared>,
    writes: mpsc::Sender<Write>,
    writer: Thread,
    backlog: Arc<Semaphore>,
    readers: Arc<Budget>,
    pub capacity: u64,
}

impl DiskCache {
    /// With no capacity there is no cache, and what an earlier one left is removed.
    pub fn open(folder: &Path, capacity: u64, most_runs: usize) -> io::Result<Option<Self>> {
        if capacity == 0 {
            let file = folder.join("pages");
            return if file.exists() { std::fs::remove_file(file).map(|()| None) } else { Ok(None) };
        }
        std::fs::create_dir_all(folder)?;
        let mut options = OpenOptions::new();
        let file = options.read(true).write(true).create(true).truncate(true).mode(0o600).open(folder.join("pages"))?;
        let shared = Arc::new(Shared { file, ring: Mutex::new(Ring::new(capacity / STORED_PAGE as u64, most_runs)) });
        let (writes, queued) = mpsc::channel();
        let writer = shared.clone();
        let writer = thread::Builder::new().name("disk-cache".into()).spawn(move || writer.serve(&queued))?;
        let (backlog, readers) = (Arc::new(Semaphore::new(WRITE_BACKLOG)), Budget::new(READERS));
        Ok(Some(Self { shared, writes, writer: writer.thread().clone(), backlog, readers, capacity }))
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
        if WRITE_BACKLOG - self.backlog.available_permits() >= BATCH {
            self.writer.unpark();
        }
    }
}

impl Shared {
    fn serve(&self, queued: &mpsc::Receiver<Write>) {
        let mut erased = std::time::Instant::now();
        loop {
            if erased.elapsed() >= BETWEEN_ERASURES {
                self.erase_vacated();
                erased = std::time::Instant::now();
            }
            let first = match queued.recv_timeout(BETWEEN_ERASURES) {
                Ok(first) => first,
                Err(mpsc::RecvTimeoutError::Timeout) => continue,
                Err(mpsc::RecvTimeoutError::Disconnected) => return self.erase_vacated(),
            };
            let (mut bytes, mut batch) = (first.stored.len(), vec![first]);
            while bytes < BATCH
                && let Ok(next) = queued.try_recv()
            {
                bytes += next.stored.len();
                batch.push(next);
            }
            self.write(&batch);
            drop(batch);
            if bytes < BATCH {
                thread::park_timeout(BETWEEN_WRITES);
            }
        }
    }

    fn erase_vacated(&self) {
        let vacated = self.ring.lock().take_vacated();
        for Range { start, end } in vacated {
            if let Err(error) = erase(&self.file, start * STORED_PAGE as u64..end * STORED_PAGE as u64) {
                tracing::warn!(%error, "could not erase pages of the disk cache");
                return self.ring.lock().vacate_all();
            }
        }
    }

    /// Writes the pages that are not here yet, with one call for each stretch of the file that they fill.
    fn write(&self, batch: &[Write]) {
        let mut pieces = Vec::new();
        batch.iter().for_each(|write| self.place(write, &mut pieces));
        for stretch in pieces.chunk_by(|a, b| a.offset + a.stored.len() as u64 == b.offset) {
            let mut slices: Vec<_> = stretch.iter().map(|piece| IoSlice::new(piece.stored)).collect();
            if let Err(error) = write_all_at(&self.file, &mut slices, stretch[0].offset) {
                tracing::debug!(%error, "could not write to the disk cache");
                stretch.iter().for_each(|piece| self.ring.lock().forget(piece.id, piece.pages.clone()));
            }
        }
        self.ring.lock().publish();
    }

    /// Gives slots to the pages that have none.
    fn place<'a>(&self, write: &'a Write, pieces: &mut Vec<Piece<'a>>) {
        let &Write { ref run, ref stored, team, reuse, now, .. } = write;
        let within = |page: u64| ((page - run.pages.start) as usize * STORED_PAGE).min(stored.len());
        let (mut ring, mut next) = (self.ring.lock(), run.pages.start);
        while let Some(pages) = ring.first_absent(run.id, next..run.pages.end)
            && let Some(slot) = ring.make_room(pages.end - pages.start, team, reuse, now)
        {
            next = pages.end;
            ring.insert(slot, run.id, pages.clone(), team, reuse, now);
            let stored = &stored[within(pages.start)..within(pages.end)];
            pieces.push(Piece { id: run.id, pages, offset: slot * STORED_PAGE as u64, stored });
        }
    }
}

fn write_all_at(mut file: &File, mut slices: &mut [IoSlice], offset: u64) -> io::Result<()> {
    // Readers name their offsets, so the file's position is the writer's alone.
    file.seek(SeekFrom::Start(offset))?;
    while !slices.is_empty() {
        match file.write_vectored(slices)? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            written => IoSlice::advance_slices(&mut slices, written),
        }
    }
    Ok(())
}

/// Gives the space back if the file system can, and otherwise writes over it.
fn erase(file: &File, bytes: Range<u64>) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    {
        use rustix::fs::{FallocateFlags as Flags, fallocate};
        if fallocate(file, Flags::PUNCH_HOLE | Flags::KEEP_SIZE, bytes.start, bytes.end - bytes.start).is_ok() {
            return Ok(());
        }
    }
    let end = bytes.end.min(file.metadata()?.len());
    (bytes.start..end).step_by(STORED_PAGE).try_for_each(|offset| file.write_all_at(&[0; STORED_PAGE], offset))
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

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{PAGE, page::checksum};

    /// It ends in a short page.
    const LEN: u64 = 19 * PAGE as u64 + 100;

    fn run(id: u128, pages: Range<u64>) -> Run {
        Run { id, len: LEN, pages }
    }

    fn write(id: u128, pages: Range<u64>) -> Write {
        let mut stored = Vec::new();
        for page in pages.clone() {
            let payload = vec![page as u8; PAGE.min(LEN as usize - page as usize * PAGE)];
            stored.extend_from_slice(&payload);
            stored.extend(checksum(id, page, &payload));
        }
        let _backlog = Arc::new(Semaphore::new(1)).try_acquire_owned().unwrap();
        Write {
            run: run(id, pages),
            stored: stored.into(),
            team: 0,
            reuse: Reuse::Maybe,
            now: Instant::now(),
            _backlog,
        }
    }

    proptest! {
        /// A batch may repeat pages, and may go round the ring more than once.
        #[test]
        fn every_page_that_is_found_after_a_batch_is_in_its_slot_and_no_other_is_left(
            batch in prop::collection::vec((0..3u128, 0..20u64, 1..6u64), 1..30),
            slots in prop_oneof![8..30u64, Just(60)],
        ) {
            let shared = Shared { file: tempfile::tempfile()?, ring: Mutex::new(Ring::new(slots, 100)) };
            let batch: Vec<_> = batch.into_iter().map(|(id, first, len)| write(id, first..20.min(first + len))).collect();
            shared.write(&batch);
            shared.ring.lock().forget(0, 5..10);
            shared.erase_vacated();
            for (id, page) in batch.iter().flat_map(|write| write.run.pages.clone().map(|page| (write.run.id, page))) {
                let found = shared.ring.lock().find(id, page, Instant::now());
                prop_assert!(found.is_some() || slots < 60 || id == 0);
                let Some((slot, _)) = found else { continue };
                let run = run(id, page..page + 1);
                let mut stored = vec![0; run.stored_len()];
                shared.file.read_exact_at(&mut stored, slot * STORED_PAGE as u64)?;
                prop_assert!(run.verify(&stored));
            }
            (0..3).for_each(|id| shared.ring.lock().forget(id, 0..u64::MAX));
            shared.erase_vacated();
            let mut left = vec![1; shared.file.metadata()?.len() as usize];
            shared.file.read_exact_at(&mut left, 0)?;
            prop_assert!(left.iter().all(|&byte| byte == 0));
        }
    }

    #[test]
    fn pages_that_could_not_be_written_are_not_kept() {
        let path = tempfile::NamedTempFile::new().unwrap();
        let read_only = Shared { file: File::open(&path).unwrap(), ring: Mutex::new(Ring::new(60, 100)) };
        read_only.write(&[write(1, 0..3), write(2, 18..20), write(1, 5..6)]);
        assert_eq!(read_only.ring.lock().used_slots(), 0);
    }
}
