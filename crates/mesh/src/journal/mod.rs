//! A node's one log of numbered records in many streams.
//!
//! The streams share files, so that one sync saves whatever all of them have waiting. A file is deleted once every
//! stream with a record in it has been removed, and until then the records of removed streams are erased in place. The layout is in `format`.

mod format;
mod recover;
mod state;
mod writer;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, oneshot};
use tokio::task::AbortHandle;
use tokio::time::{Instant, timeout_at};

use crate::Disk;
use format::{Fragment, Place};
use state::{Mend, Position, State};
use writer::Writer;

/// Records that wait for the disk. A larger record takes all of it but the share kept for small ones.
const QUEUE_BYTES: usize = 96 << 20;
const LARGEST_SHARE: usize = 80 << 20;
const RECORD_OVERHEAD: usize = 256;
/// Long enough for a large predecessor to finish arriving.
const GAP_WAIT: Duration = Duration::from_secs(1);
/// Fragments this close are read at once, up to a limit.
const READ_GAP: u64 = 64 << 10;
const READ_SPAN: u64 = 1 << 20;
/// Writes bypass the page cache, so each read waits for the disk, and a stream lies in hundreds of places.
const READS_AT_ONCE: usize = 8;

/// Why a record was not saved or read.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum JournalError {
    /// An earlier record of the stream is missing, or the stream was removed.
    #[error("an earlier record of the log is missing")]
    Gap,
    /// The disk is nearly full.
    #[error("the disk is nearly full")]
    Full,
    /// The record on disk fails its checksum.
    #[error("a record in the journal is corrupt")]
    Corrupt,
    /// The disk failed.
    #[error("the journal's disk failed: {0}")]
    Io(String),
}

impl From<io::Error> for JournalError {
    fn from(error: io::Error) -> JournalError {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => JournalError::Full,
            _ => JournalError::Io(error.to_string()),
        }
    }
}

/// A group-committed, checksummed log. A stream and an index must always name the same bytes.
#[derive(Clone)]
pub struct Journal {
    shared: Arc<Shared>,
    _writer: Arc<WriterTask>,
}

struct Shared {
    disk: Arc<dyn Disk>,
    state: Mutex<State>,
    room: Arc<Semaphore>,
    /// Wakes the writer.
    work: Notify,
    /// Wakes records that wait for their predecessors.
    enqueued: Notify,
    /// When the write that is under way began.
    writing_since: Mutex<Option<Instant>>,
    /// The bytes of the disk that it must leave free.
    reserve: AtomicU64,
}

struct WriterTask(AbortHandle);

impl Drop for WriterTask {
    fn drop(&mut self) {
        self.0.abort();
    }
}

impl Journal {
    /// Opens the journal in a folder, whatever is torn or corrupt. Each stream's longest valid prefix counts as saved.
    /// The records behind that are *stranded*: they can still be read.
    pub async fn open(disk: Arc<dyn Disk>) -> io::Result<Journal> {
        let (state, next_file) = recover::recover(&*disk).await?;
        let room = Arc::new(Semaphore::new(QUEUE_BYTES));
        let (work, enqueued, writing_since, reserve) = Default::default();
        let shared = Arc::new(Shared { disk, state: state.into(), room, work, enqueued, writing_since, reserve });
        let writer = tokio::spawn(Writer::new(shared.clone(), next_file).run());
        Ok(Journal { shared, _writer: Arc::new(WriterTask(writer.abort_handle())) })
    }

    /// Saves record `index` of a stream, and returns once it and all before it are synced.
    ///
    /// A repeat succeeds. A record that comes before its predecessors waits a second for them. If the call is dropped
    /// or fails, the record may or may not be saved.
    pub async fn append(&self, stream: u128, index: u32, record: Bytes) -> Result<(), JournalError> {
        self.append_within(Duration::ZERO, stream, index, record).await
    }

    /// The same, but the write may be put off for so long, so that records which come meanwhile share its sync.
    pub async fn append_within(
        &self,
        delay: Duration,
        stream: u128,
        index: u32,
        record: Bytes,
    ) -> Result<(), JournalError> {
        u32::try_from(record.len()).map_err(|_| JournalError::Io("a record is over 4 GiB".into()))?;
        let (due, deadline) = (Instant::now() + delay, Instant::now() + GAP_WAIT);
        let mut room = None;
        let saved = loop {
            let enqueued = self.shared.enqueued.notified();
            let early = {
                let mut state = self.shared.state.lock();
                match (state.position(stream, index), room.take()) {
                    (Position::Saved, _) => return Ok(()),
                    (Position::Queued(saved), _) => break saved,
                    (Position::Next, Some(room)) => {
                        if state.due.is_none_or(|other| due < other) {
                            self.shared.work.notify_one();
                        }
                        break state.enqueue(stream, record, room, due);
                    }
                    (Position::Next, None) => false,
                    (Position::Early, _) => true,
                }
            };
            if early {
                // It holds no room meanwhile, since its predecessor may need that.
                timeout_at(deadline, enqueued).await.map_err(|_| JournalError::Gap)?;
            } else {
                let bytes = (record.len() + RECORD_OVERHEAD).min(LARGEST_SHARE) as u32;
                room = self.shared.room.clone().acquire_many_owned(bytes).await.ok();
            }
        };
        self.shared.enqueued.notify_waiters();
        saved.await.unwrap_or(Err(JournalError::Gap))
    }

    /// Writes a saved record again, in the place of a copy that can't be read.
    pub async fn mend(&self, stream: u128, index: u32, record: Bytes) -> Result<(), JournalError> {
        let record_len = u32::try_from(record.len()).map_err(|_| JournalError::Corrupt)?;
        let fragments = (0..format::parts(record_len)).map(|part| Fragment { stream, index, record_len, part });
        let fragments = fragments.map(|fragment| (fragment, record.slice(fragment.range()))).collect();
        let (done, mended) = oneshot::channel();
        self.shared.state.lock().mends.push_back(Mend { fragments, done });
        self.shared.work.notify_one();
        mended.await.unwrap_or(Err(JournalError::Gap))
    }

    /// The streams and indexes of the saved records whose last read failed.
    pub fn unreadable(&self) -> Vec<(u128, u32)> {
        self.shared.state.lock().unreadable.iter().copied().collect()
    }

    /// Reads saved or stranded records from `from` on: at least one if there is one, and more while they fit in `max_bytes`.
    ///
    /// They end before a record that can't be read. It fails only if that is the first.
    pub async fn read(&self, stream: u128, from: u32, max_bytes: usize) -> Result<Vec<Bytes>, JournalError> {
        let mut records = Vec::new();
        // The disk fails a whole read for one bad sector, which may be a later record's.
        let mut outcome = Ok(());
        if self.read_into(&mut records, stream, from, max_bytes).await.is_err() && records.is_empty() {
            outcome = self.read_into(&mut records, stream, from, 0).await;
        }
        let mut state = self.shared.state.lock();
        match outcome.is_err() && from < state.len(stream) {
            true => state.unreadable.insert((stream, from)),
            false => state.unreadable.remove(&(stream, from)),
        };
        outcome.map(|()| records)
    }

    async fn read_into(
        &self,
        records: &mut Vec<Bytes>,
        stream: u128,
        from: u32,
        max_bytes: usize,
    ) -> Result<(), JournalError> {
        let mut places: Vec<Place> = Vec::new();
        let mut bytes = 0;
        for record in self.shared.state.lock().any_records(stream, from) {
            bytes += record.iter().map(Place::part_len).sum::<usize>();
            if bytes > max_bytes && !places.is_empty() {
                break;
            }
            places.extend(record);
        }
        let mut record = Vec::new();
        let near = |a: &Place, b: &Place| {
            a.file == b.file
                && (a.end()..a.end() + READ_GAP).contains(&b.offset)
                && a.offset / READ_SPAN == b.offset / READ_SPAN
        };
        let runs: Vec<_> = places.chunk_by(near).map(<[Place]>::to_vec).collect();
        let read = |run: Vec<Place>| {
            let stored =
                self.shared.disk.read(&format::file_name(run[0].file), run[0].offset..run[run.len() - 1].end());
            async { (run, stored.await) }
        };
        let mut reads = stream::iter(runs).map(read).buffered(READS_AT_ONCE);
        while let Some((run, stored)) = reads.next().await {
            let (file, start, stored) = (run[0].file, run[0].offset, stored?);
            for place in run {
                let (fragment, part) = (stored.get((place.offset - start) as usize..))
                    .and_then(|stored| Fragment::parse(stored, file, place.offset))
                    .filter(|(fragment, _)| (fragment.stream, fragment.index) == (stream, from + records.len() as u32))
                    .ok_or(JournalError::Corrupt)?;
                record.reserve_exact((fragment.record_len as usize).saturating_sub(record.len()));
                record.extend_from_slice(part);
                if record.len() == fragment.record_len as usize {
                    records.push(std::mem::take(&mut record).into());
                }
            }
        }
        Ok(())
    }

    /// How many records of a stream are saved.
    pub fn len(&self, stream: u128) -> u32 {
        self.shared.state.lock().len(stream)
    }

    /// One more than the index of a stream's last record, saved or stranded.
    pub fn end(&self, stream: u128) -> u32 {
        self.shared.state.lock().end(stream)
    }

    /// The lengths of a stream's saved records from `from` on.
    pub fn record_lengths(&self, stream: u128, from: u32) -> Vec<usize> {
        self.shared.state.lock().records(stream, from).map(|record| record.iter().map(Place::part_len).sum()).collect()
    }

    /// The streams with records saved, stranded or queued, in order.
    pub fn streams(&self) -> Vec<u128> {
        self.shared.state.lock().streams()
    }

    /// Forgets a stream. Its records leave the disk within 20 s, and until then some may be back after a restart.
    pub fn remove(&self, stream: u128) {
        self.shared.state.lock().remove(stream);
        self.shared.work.notify_one();
    }

    /// Has it refuse the records that would leave less than this free on the disk.
    pub fn leave_free(&self, bytes: u64) {
        self.shared.reserve.store(bytes, Ordering::Relaxed);
    }

    /// For how long the disk has been at its present write.
    pub fn stalled_for(&self) -> Duration {
        self.shared.writing_since.lock().map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// The size of its files.
    pub fn bytes(&self) -> u64 {
        self.shared.state.lock().files.values().map(|file| file.len).sum()
    }
}
