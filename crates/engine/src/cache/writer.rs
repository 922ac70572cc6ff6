//! The thread that changes the disk cache's files: it writes pages in batches, erases them, and saves the index.
//!
//! Pages may hold traces that are deleted later. So the file has no page that the index has lost sight of: slots that are
//! given up are erased.
//!
//! The cache has only the part of the disk that nothing else needs. It shrinks when others take more, and grows back afterwards.

use std::{
    fs::File,
    io::{self, IoSlice, Seek, SeekFrom, Write as _},
    ops::Range,
    os::unix::fs::{FileExt, MetadataExt},
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc,
    },
    thread,
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::{sync::OwnedSemaphorePermit, time::Instant};

use super::{
    ring::Ring,
    saved::{Placed, Zones},
};
use crate::{
    Reuse,
    page::{Run, STORED_PAGE},
};

/// Writes gather for this long, or until they have this many bytes. A waking and a system call for each would cost more
/// than copying it. See `journal/read-cost.md`.
const BETWEEN_WRITES: Duration = Duration::from_millis(8);
pub(super) const BATCH: usize = 512 << 10;
/// Most slots that are given up have been written over by then.
const BETWEEN_ERASURES: Duration = Duration::from_secs(1);
/// An idle cache looks this often at whether others need its space.
const BETWEEN_LOOKS: Duration = Duration::from_millis(200);
/// An index that has changed is saved after this long, or once that takes no more than so many bytes a second.
const BETWEEN_SAVES: Duration = Duration::from_secs(3);
const SAVING_RATE: f64 = 200e3;
const ZEROS: &[u8] = &[0; STORED_PAGE];

#[derive(Debug)]
pub(super) struct Write {
    pub run: Run,
    pub stored: Bytes,
    pub team: u32,
    pub reuse: Reuse,
    pub now: Instant,
    pub _backlog: OwnedSemaphorePermit,
}

/// Pages of a write, and their place in the file.
struct Piece<'a> {
    id: u128,
    pages: Range<u64>,
    slots: Range<u64>,
    stored: &'a [u8],
}

pub(super) struct Shared {
    pub file: File,
    pub ring: Mutex<Ring>,
    /// The slots that it has when the disk has room.
    most_slots: u64,
    /// The bytes of the disk that it must leave free.
    pub leave_free: AtomicU64,
}

impl Shared {
    pub fn new(file: File, ring: Ring) -> Self {
        Self { file, most_slots: ring.slots(), ring: Mutex::new(ring), leave_free: 0.into() }
    }

    /// Reads a run into `stored`, and forgets it if that is not what its slot holds.
    pub fn read(&self, run: &Run, slot: u64, stored: &mut Vec<u8>) -> bool {
        stored.resize(run.stored_len(), 0);
        let is_sound = self.file.read_exact_at(stored, slot * STORED_PAGE as u64).is_ok() && run.verify(stored);
        if !is_sound {
            self.ring.lock().forget(run.id, run.pages.clone());
        }
        is_sound
    }
}

pub(super) struct Writer {
    shared: Arc<Shared>,
    folder: PathBuf,
    /// The zones that the saved index says may be written.
    open: Zones,
    has_changed: bool,
    next_save: std::time::Instant,
}

impl Writer {
    pub fn new(shared: Arc<Shared>, folder: PathBuf, open: Zones) -> Self {
        Self { shared, folder, open, has_changed: false, next_save: std::time::Instant::now() }
    }

    pub fn serve(mut self, queued: &mpsc::Receiver<Write>) {
        self.check_open_zones();
        let mut erased = std::time::Instant::now();
        loop {
            if erased.elapsed() >= BETWEEN_ERASURES {
                self.erase_vacated();
                erased = std::time::Instant::now();
                if self.has_changed && erased >= self.next_save {
                    self.save(self.open.clone()).ok();
                }
            }
            let first = queued.recv_timeout(BETWEEN_LOOKS);
            let disk = rustix::fs::fstatvfs(&self.shared.file).map_err(io::Error::from);
            if let Err(error) = disk.and_then(|disk| self.fit(disk.f_bavail.saturating_mul(disk.f_frsize))) {
                tracing::debug!(%error, "could not fit the disk cache to the free space");
            }
            let first = match first {
                Ok(first) => first,
                Err(mpsc::RecvTimeoutError::Timeout) => continue,
                Err(mpsc::RecvTimeoutError::Disconnected) => return,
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

    /// Forgets the runs that were written over after the index was saved.
    fn check_open_zones(&self) {
        let (runs, mut stored) = (self.shared.ring.lock().runs(Some(&self.open)), Vec::new());
        runs.iter().for_each(|Placed { slot, run, .. }| _ = self.shared.read(run, *slot, &mut stored));
    }

    /// Gives the ring the size that it may have, on a disk with so many bytes free.
    fn fit(&mut self, free: u64) -> io::Result<()> {
        let Shared { file, ring, most_slots, leave_free } = &*self.shared;
        let taken = file.metadata()?;
        let room = free.saturating_add(512 * taken.blocks()).saturating_sub(leave_free.load(Relaxed));
        let slots = (room / STORED_PAGE as u64).min(*most_slots);
        ring.lock().resize(slots);
        if taken.len() > slots * STORED_PAGE as u64 {
            self.has_changed = true;
            file.set_len(slots * STORED_PAGE as u64)?;
        }
        Ok(())
    }

    fn erase_vacated(&mut self) {
        let vacated = self.shared.ring.lock().take_vacated();
        self.has_changed |= !vacated.is_empty();
        for Range { start, end } in vacated {
            if let Err(error) = erase(&self.shared.file, start * STORED_PAGE as u64..end * STORED_PAGE as u64) {
                tracing::warn!(%error, "could not erase pages of the disk cache");
                return self.shared.ring.lock().vacate_all();
            }
        }
    }

    fn save(&mut self, open: Zones) -> io::Result<()> {
        if !open.covers(&self.open) {
            // Nobody will check the zones that this closes, even after a power cut.
            self.shared.file.sync_data()?;
        }
        let saved = self.shared.ring.lock().save(open);
        let len = saved.write(&self.folder)?;
        self.next_save =
            std::time::Instant::now() + BETWEEN_SAVES.max(Duration::from_secs_f64(len as f64 / SAVING_RATE));
        (self.open, self.has_changed) = (saved.open, false);
        Ok(())
    }

    /// Writes the pages that are not here yet, with one call for each stretch of the file that they fill.
    fn write(&mut self, batch: &[Write]) {
        let mut pieces = Vec::new();
        batch.iter().for_each(|write| self.place(write, &mut pieces));
        let zones = Zones::of(pieces.iter().map(|piece| piece.slots.clone()));
        let may_write = self.open.covers(&zones) || self.save(zones).is_ok();
        self.has_changed |= !pieces.is_empty();
        for stretch in pieces.chunk_by(|a, b| a.slots.end == b.slots.start) {
            // An object's last page is short, and the rest of its slot may have another's bytes.
            let padding = |stored: &[u8]| &ZEROS[..stored.len().next_multiple_of(STORED_PAGE) - stored.len()];
            let slices = stretch.iter().flat_map(|piece| [piece.stored, padding(piece.stored)]);
            let mut slices = Vec::from_iter(slices.filter(|slice| !slice.is_empty()).map(IoSlice::new));
            let offset = stretch[0].slots.start * STORED_PAGE as u64;
            if !may_write || write_all_at(&self.shared.file, &mut slices, offset).is_err() {
                tracing::debug!("could not write to the disk cache");
                stretch.iter().for_each(|piece| self.shared.ring.lock().forget(piece.id, piece.pages.clone()));
            }
        }
        self.shared.ring.lock().publish();
    }

    /// Gives slots to the pages that have none.
    fn place<'a>(&self, write: &'a Write, pieces: &mut Vec<Piece<'a>>) {
        let &Write { ref run, ref stored, team, reuse, now, .. } = write;
        let within = |page: u64| ((page - run.pages.start) as usize * STORED_PAGE).min(stored.len());
        let (mut ring, mut next) = (self.shared.ring.lock(), run.pages.start);
        while let Some(pages) = ring.first_absent(run.id, next..run.pages.end)
            && let Some(slots) = ring.make_room(run.id, pages.clone(), team, now)
        {
            next = pages.start + slots.end - slots.start;
            let (pages, stored) = (pages.start..next, &stored[within(pages.start)..within(next)]);
            ring.insert(slots.start, Run { pages: pages.clone(), ..*run }, team, reuse, now);
            pieces.push(Piece { id: run.id, pages, slots, stored });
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

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use tokio::sync::Semaphore;

    use super::*;
    use crate::{PAGE, cache::disk::reopen, page::checksum};

    /// It ends in a short page.
    const LEN: u64 = 19 * PAGE as u64 + 100;

    fn run(id: u128, pages: Range<u64>) -> Run {
        Run { id, len: LEN, pages }
    }

    fn write(id: u128, pages: Range<u64>) -> Write {
        let mut stored = Vec::new();
        for page in pages.clone() {
            let payload = vec![1 + id as u8; PAGE.min(LEN as usize - page as usize * PAGE)];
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

    fn start(folder: &tempfile::TempDir, slots: u64) -> Writer {
        let (shared, open) = reopen(folder.path(), slots * STORED_PAGE as u64, 100, Arc::default()).unwrap();
        let writer = Writer::new(shared, folder.path().into(), open);
        writer.check_open_zones();
        writer
    }

    fn batches() -> impl Strategy<Value = Vec<Vec<Write>>> {
        let one = (0..3u128, 0..20u64, 1..6u64).prop_map(|(id, first, len)| write(id, first..20.min(first + len)));
        prop::collection::vec(prop::collection::vec(one, 1..12), 1..6)
    }

    /// How many pages of an object are found, all of which must be sound.
    fn found(writer: &Writer, id: u128) -> usize {
        let slot = |page| Some((page, writer.shared.ring.lock().find(id, page, Instant::now())?.0));
        let is_sound = |&(page, slot): &_| assert!(writer.shared.read(&run(id, page..page + 1), slot, &mut Vec::new()));
        (0..20).filter_map(slot).inspect(is_sound).count()
    }

    /// Forgets an object, and says whether its bytes have left the file.
    fn is_erased(writer: &mut Writer, id: u128) -> bool {
        writer.shared.ring.lock().forget(id, 0..u64::MAX);
        writer.erase_vacated();
        !std::fs::read(writer.folder.join("pages")).unwrap().chunks(64).any(|bytes| bytes == [1 + id as u8; 64])
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]

        /// A batch may repeat pages, and may go round the ring more than once.
        #[test]
        fn pages_are_in_their_slots_until_they_are_forgotten(batches in batches(), slots in prop_oneof![8..30u64, Just(60)]) {
            let folder = tempfile::tempdir()?;
            let mut writer = start(&folder, slots);
            batches.iter().for_each(|batch| writer.write(batch));
            for id in 0..3 {
                let pages = batches.iter().flatten().filter(|write| write.run.id == id);
                let pages = std::collections::BTreeSet::from_iter(pages.flat_map(|write| write.run.pages.clone()));
                prop_assert!(found(&writer, id) == pages.len() || slots < 60);
                prop_assert!(is_erased(&mut writer, id));
            }
        }

        #[test]
        fn so_they_are_after_a_crash_and_with_another_size(batches in batches(), slots in (8..50u64, 8..50u64)) {
            let folder = tempfile::tempdir()?;
            let mut writer = start(&folder, slots.0);
            batches.iter().for_each(|batch| writer.write(batch));
            let mut writer = start(&folder, slots.1);
            for id in 0..3 {
                found(&writer, id);
                prop_assert!(is_erased(&mut writer, id));
            }
        }
    }

    #[test]
    fn a_saved_index_brings_its_pages_back_and_a_damaged_one_has_them_erased() {
        let folder = tempfile::tempdir().unwrap();
        let mut writer = start(&folder, 60);
        writer.write(&[write(1, 0..20)]);
        writer.write(&[write(2, 17..20)]);
        writer.save(Zones::default()).unwrap();
        assert_eq!([1, 2].map(|id| found(&start(&folder, 60), id)), [20, 3]);
        let mut index = std::fs::read(folder.path().join("index")).unwrap();
        index[5] ^= 1;
        std::fs::write(folder.path().join("index"), index).unwrap();
        let mut writer = start(&folder, 60);
        assert!(found(&writer, 1) == 0 && is_erased(&mut writer, 3) && is_erased(&mut writer, 1));
    }

    #[test]
    fn it_takes_only_the_space_that_others_leave() {
        let (folder, slot) = (tempfile::tempdir().unwrap(), STORED_PAGE as u64);
        let (mut writer, file) = (start(&folder, 60), || std::fs::metadata(folder.path().join("pages")).unwrap());
        writer.shared.leave_free.store(100 * slot, Relaxed);
        let mut fill = |room: u64, id: u128| {
            for page in 0..20 {
                writer.fit(room * slot - 512 * file().blocks()).unwrap();
                writer.write(&[write(id, page..page + 1)]);
            }
            (found(&writer, id), file().len() / slot)
        };
        assert_eq!([fill(110, 0), fill(200, 1), fill(105, 2), fill(90, 3)], [(10, 10), (20, 30), (5, 5), (0, 0)]);
        assert!((0..4).all(|id| is_erased(&mut writer, id)));
    }

    #[test]
    fn pages_that_could_not_be_written_are_not_kept() {
        let (folder, path) = (tempfile::tempdir().unwrap(), tempfile::NamedTempFile::new().unwrap());
        let read_only = Arc::new(Shared::new(File::open(&path).unwrap(), Ring::new(60, 100, Arc::default())));
        let mut writer = Writer::new(read_only.clone(), folder.path().into(), Zones::default());
        writer.write(&[write(1, 0..3), write(2, 18..20), write(1, 5..6)]);
        assert_eq!(read_only.ring.lock().used_slots(), 0);
    }
}
