//! The one task that changes the journal's files.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, timeout_at};

use super::format::{self, Fragment, Place};
use super::state::{FileUse, Mend};
use super::{JournalError, Shared};
use crate::Appender;

const FILE_BYTES: u64 = 32 << 20;
/// On a quiet node a file would otherwise stay in use for days.
const FILE_AGE: Duration = Duration::from_secs(60);
/// The fragments of removed streams are erased in rounds, once they have waited for so long. Most files are deleted before that.
const ERASE_EVERY: Duration = Duration::from_secs(10);
/// Others write to the disk too, so the estimate of its free space doesn't last. Near the reserve it is not trusted at all.
const FREE_CHECK: Duration = Duration::from_millis(250);

pub(super) struct Writer {
    shared: Arc<Shared>,
    open: Option<OpenFile>,
    next_file: u64,
    free: u64,
    free_checked: Instant,
}

struct OpenFile {
    end: Box<dyn Appender>,
    number: u64,
    len: u64,
    created: Instant,
}

impl Writer {
    pub fn new(shared: Arc<Shared>, next_file: u64) -> Writer {
        Writer { shared, open: None, next_file, free: 0, free_checked: Instant::now() }
    }

    pub async fn run(mut self) {
        let mut erased = Instant::now();
        loop {
            let batch = self.shared.state.lock().next_batch();
            if !batch.is_empty() {
                *self.shared.writing_since.lock() = Some(Instant::now());
                let written = self.write(&batch).await;
                *self.shared.writing_since.lock() = None;
                match written {
                    Ok(places) => self.shared.state.lock().written(&places),
                    Err(error) => self.shared.state.lock().failed(&batch, &error),
                }
            }
            self.mend().await;
            let due = self.shared.state.lock().due;
            self.delete_unused(batch.is_empty() && due.is_none());
            if erased.elapsed() >= ERASE_EVERY {
                self.erase_litter(std::mem::replace(&mut erased, Instant::now()));
            }
            if batch.is_empty() {
                timeout_at(due.unwrap_or(erased + ERASE_EVERY), self.shared.work.notified()).await.ok();
            }
        }
    }

    async fn mend(&mut self) {
        let mends = std::mem::take(&mut self.shared.state.lock().mends);
        for Mend { fragments, done } in mends {
            let written = self.write(&fragments).await;
            done.send(written.map(|places| self.shared.state.lock().mended(&places))).ok();
        }
    }

    async fn write(&mut self, batch: &[(Fragment, Bytes)]) -> Result<Vec<(Fragment, Place)>, JournalError> {
        self.claim(batch.iter().map(|(fragment, _)| fragment.stored_len() as u64).sum()).await?;
        let mut file = self.take_file();
        let (name, synced_len) = (format::file_name(file.number), file.len);
        let mut parts = Vec::from_iter((file.len == 0).then(format::file_header));
        file.len += parts.first().map_or(0, |header| header.len() as u64);
        let mut places = Vec::with_capacity(batch.len());
        for (fragment, bytes) in batch {
            let place = Place { file: file.number, offset: file.len, len: fragment.stored_len() as u32 };
            parts.extend([fragment.header(bytes, place.file, place.offset), bytes.clone()]);
            places.push((*fragment, place));
            file.len = place.end();
        }
        self.shared.state.lock().files.entry(file.number).or_default().len = file.len;

        if let Err(error) = file.end.append(parts).await {
            // A later sync of this file could succeed without these bytes, so it takes no more.
            tracing::error!(%error, "a write to the journal failed; carrying on in a new file");
            let _ = self.shared.disk.truncate(&name, synced_len).await;
            self.shared.state.lock().files.entry(file.number).or_default().litter();
            return Err(error.into());
        }
        self.open = Some(file);
        Ok(places)
    }

    fn take_file(&mut self) -> OpenFile {
        self.open.take().filter(|file| file.len < FILE_BYTES && file.created.elapsed() < FILE_AGE).unwrap_or_else(
            || {
                let number = self.next_file;
                self.next_file = number.wrapping_add(1);
                let end = self.shared.disk.appender(&format::file_name(number));
                OpenFile { end, number, len: 0, created: Instant::now() }
            },
        )
    }

    async fn claim(&mut self, bytes: u64) -> Result<(), JournalError> {
        let reserve = self.shared.reserve.load(Ordering::Relaxed);
        if self.free < 3 * reserve + bytes || self.free_checked.elapsed() >= FREE_CHECK {
            self.free = self.shared.disk.free_bytes().await?;
            self.free_checked = Instant::now();
        }
        if self.free < reserve + bytes {
            return Err(JournalError::Full);
        }
        self.free -= bytes;
        Ok(())
    }

    /// Other streams may keep a file for long, and the text of a removed one must not wait for them.
    fn erase_litter(&mut self, latest: Instant) {
        let mut litter = self.shared.state.lock().take_litter(latest);
        litter.retain(|_, ranges| !ranges.is_empty());
        // An appender would write its last block again.
        self.open.take_if(|file| litter.contains_key(&file.number));
        let shared = self.shared.clone();
        tokio::spawn(async move {
            for (number, ranges) in litter {
                if let Err(error) = shared.disk.erase(&format::file_name(number), ranges).await
                    && error.kind() != io::ErrorKind::NotFound
                {
                    tracing::warn!(%error, "can't erase sealed or deleted spans from a journal file, and will try again");
                    shared.state.lock().files.entry(number).and_modify(FileUse::litter);
                }
            }
        });
    }

    /// Deleting a large file can take long, so writes don't wait for it.
    fn delete_unused(&mut self, idle: bool) {
        let open = self.open.as_ref().map(|file| file.number);
        let mut state = self.shared.state.lock();
        for (number, _) in state.files.extract_if(.., |&number, file| file.live == 0 && (idle || Some(number) != open))
        {
            self.open.take_if(|file| file.number == number);
            let removal = self.shared.disk.remove(&format::file_name(number));
            tokio::spawn(async move {
                if let Err(error) = removal.await {
                    tracing::warn!(%error, "can't delete a journal file; the next start will try again");
                }
            });
        }
    }
}
