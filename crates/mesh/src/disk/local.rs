//! A [`Disk`] on the local file system.

use std::collections::HashSet;
use std::fs::{self, File, TryLockError};
use std::io::{self, IoSlice, Write};
use std::ops::Range;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rustix::{
    fs::{FallocateFlags, Mode},
    io::{Errno, pread, retry_on_intr},
};

use super::custody::{Custody, Left};
use super::direct::End;
use super::{Appender, Disk, DiskFuture, FileInfo};
use crate::traffic;

/// Names that start with a dot are this module's own, and are not listed.
const LOCK: &str = ".lock";
const DRAFT_PREFIX: &str = ".draft-";
/// How often the files that are not being written are looked at.
const CHECK_EVERY: Duration = Duration::from_secs(1);

/// A folder on the local file system. Its calls run on Tokio's blocking threads.
#[derive(Clone)]
pub struct LocalDisk {
    folder: PathBuf,
    root: Arc<Root>,
}

struct Root {
    path: PathBuf,
    /// Files whose names this process has made durable, which saves a folder sync on each later sync.
    named: Mutex<HashSet<PathBuf>>,
    custody: Custody,
    _lock: File,
}

fn at(path: &Path) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

impl LocalDisk {
    /// Opens a folder, creating it if needed, and locks it against other processes until the last handle is dropped.
    pub fn open(path: impl AsRef<Path>) -> io::Result<Arc<dyn Disk>> {
        let path = path.as_ref();
        let root = Root::open(path).map_err(at(path))?;
        Ok(Arc::new(LocalDisk { folder: root.path.clone(), root: Arc::new(root) }))
    }

    /// Creates a folder if needed, and closes it to other users. One that all users share, such as `/tmp`, is left open.
    pub fn keep_private(folder: &Path) -> io::Result<()> {
        fs::create_dir_all(folder)?;
        close_to_others(folder, &fs::metadata(folder)?)
    }

    fn blocking<T: Send + 'static>(
        &self,
        name: &str,
        act: impl FnOnce(&LocalDisk, &Path) -> io::Result<T> + Send + 'static,
    ) -> DiskFuture<T> {
        let (disk, path) = (self.clone(), self.folder.join(name));
        crate::blocking::spawn(move || act(&disk, &path).map_err(at(&path))).boxed()
    }

    /// See [`Custody::change`].
    fn change(
        &self,
        name: &str,
        act: impl FnOnce(&LocalDisk, &Path, &mut Option<Left>) -> io::Result<()> + Send + 'static,
    ) -> DiskFuture<()> {
        self.blocking(name, |disk, path| disk.root.custody.change(path, |left| act(disk, path, left)))
    }

    fn create(&self, path: &Path, options: &mut fs::OpenOptions) -> io::Result<File> {
        match options.create(true).open(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                self.root.custody.check_all()?;
                fs::create_dir_all(&self.folder)?;
                options.open(path)
            }
            result => result,
        }
    }

    fn extend(&self, path: &Path, parts: &[Bytes]) -> io::Result<File> {
        let mut file = self.create(path, File::options().append(true))?;
        let mut slices: Vec<_> = parts.iter().filter(|part| !part.is_empty()).map(|part| IoSlice::new(part)).collect();
        let mut unwritten = &mut slices[..];
        while !unwritten.is_empty() {
            match file.write_vectored(unwritten) {
                Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
                Ok(written) => IoSlice::advance_slices(&mut unwritten, written),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(file)
    }

    /// Syncs this folder, and those that lead to it in case they are new.
    fn sync_folders(&self) -> io::Result<()> {
        let mut folders = self.folder.ancestors().take_while(|folder| folder.starts_with(&self.root.path));
        folders.try_for_each(|folder| counted(File::open(folder)?.sync_all()))
    }

    fn sync_file(&self, path: &Path, file: &File) -> io::Result<()> {
        counted(file.sync_data()).inspect_err(|_| {
            // Linux keeps the unwritten pages, marked clean. Dropping them lets reads show the truth.
            #[cfg(target_os = "linux")]
            let _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed);
        })?;
        if !self.root.named.lock().contains(path) {
            self.sync_folders()?;
            self.root.named.lock().insert(path.to_owned());
        }
        Ok(())
    }
}

fn counted(fsync: io::Result<()>) -> io::Result<()> {
    traffic::FSYNCS.fetch_add(1, Relaxed);
    fsync
}

impl Root {
    fn open(path: &Path) -> io::Result<Root> {
        let path = std::path::absolute(path)?;
        let new_folders = path.ancestors().take_while(|folder| !folder.exists()).count();
        LocalDisk::keep_private(&path)?;
        for parent in path.ancestors().skip(1).take(new_folders) {
            File::open(parent)?.sync_all()?;
        }
        let lock = File::create(path.join(LOCK))?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => {
                io::Error::new(io::ErrorKind::ResourceBusy, "another node is using this folder")
            }
            TryLockError::Error(error) => error,
        })?;
        Ok(Root { custody: Custody::new(&path)?, path, named: Mutex::default(), _lock: lock })
    }
}

/// Only its owner can do that. A volume's root is often another's, and then what is inside must do.
fn close_to_others(path: &Path, entry: &fs::Metadata) -> io::Result<()> {
    let mode = Mode::from_raw_mode(entry.permissions().mode());
    if !mode.intersects(Mode::RWXG | Mode::RWXO) || mode.contains(Mode::SVTX) {
        return Ok(());
    }
    match rustix::fs::chmod(path, mode - Mode::RWXG - Mode::RWXO) {
        Err(Errno::PERM) => Ok(()),
        outcome => Ok(outcome?),
    }
}

/// Closes a folder and its files, which an earlier release may have left open.
fn close_all(folder: &Path) -> io::Result<()> {
    close_to_others(folder, &fs::metadata(folder)?)?;
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        or_missing(
            entry.metadata().and_then(|it| if it.is_file() { close_to_others(&entry.path(), &it) } else { Ok(()) }),
        )?;
    }
    Ok(())
}

fn or_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

struct LocalAppender {
    disk: LocalDisk,
    name: String,
    /// The first append opens it.
    end: Arc<Mutex<Option<End>>>,
}

impl Appender for LocalAppender {
    fn append(&mut self, parts: Vec<Bytes>) -> DiskFuture<()> {
        let end = self.end.clone();
        self.disk.change(&self.name, move |disk, path, left| {
            let end = &mut *end.lock();
            let end = match end {
                Some(end) => end,
                None => end.insert(End::open(path, disk.create(path, File::options().read(true).write(true))?)?),
            };
            let last = parts.iter().rfind(|part| !part.is_empty()).cloned().unwrap_or_default();
            end.write(parts)?;
            *left = Some(Left::of(end.file())?.ending_in(&last, end.written()));
            disk.sync_file(path, end.file())
        })
    }
}

impl Disk for LocalDisk {
    fn list(&self) -> DiskFuture<Vec<FileInfo>> {
        self.blocking("", |_, folder| {
            let mut files = Vec::new();
            for entry in or_missing(fs::read_dir(folder))?.into_iter().flatten() {
                let entry = entry?;
                let name = entry.file_name().into_string().ok().filter(|name| !name.starts_with('.'));
                if let (Some(name), Some(file)) = (name, or_missing(entry.metadata())?.filter(fs::Metadata::is_file)) {
                    files.push(FileInfo { name, len: file.len() });
                }
            }
            files.sort_by(|a, b| a.name.cmp(&b.name));
            Ok(files)
        })
    }

    fn read(&self, name: &str, range: Range<u64>) -> DiskFuture<Bytes> {
        self.blocking(name, move |_, path| {
            let file = File::open(path)?;
            // The kernel would read up to 8 MiB ahead, of other streams' records and of zeros that are about to be written over.
            #[cfg(target_os = "linux")]
            let _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::Random);
            let end = range.end.min(file.metadata()?.len());
            let start = range.start.min(end);
            let (mut bytes, mut filled) = (vec![0; (end - start) as usize], 0);
            while filled < bytes.len() {
                match retry_on_intr(|| pread(&file, &mut bytes[filled..], start + filled as u64))? {
                    // It has been cut short meanwhile.
                    0 => bytes.truncate(filled),
                    more => filled += more,
                }
            }
            Ok(bytes.into())
        })
    }

    fn append(&self, name: &str, parts: Vec<Bytes>) -> DiskFuture<()> {
        self.change(name, move |disk, path, left| {
            *left = Some(Left::of(&disk.extend(path, &parts)?)?);
            Ok(())
        })
    }

    fn appender(&self, name: &str) -> Box<dyn Appender> {
        Box::new(LocalAppender { disk: self.clone(), name: name.to_owned(), end: Arc::default() })
    }

    fn sync(&self, name: &str) -> DiskFuture<()> {
        self.change(name, |disk, path, left| {
            let file = File::options().write(true).open(path)?;
            // An operator may keep files of their own at the top.
            if left.is_none() && disk.folder != disk.root.path {
                *left = Some(Left::of(&file)?);
            }
            disk.sync_file(path, &file)
        })
    }

    fn truncate(&self, name: &str, len: u64) -> DiskFuture<()> {
        self.change(name, move |disk, path, left| {
            let file = File::options().write(true).open(path)?;
            *left = None;
            file.set_len(len.min(file.metadata()?.len()))?;
            *left = Some(Left::of(&file)?);
            disk.sync_file(path, &file)
        })
    }

    fn erase(&self, name: &str, ranges: Vec<Range<u64>>) -> DiskFuture<()> {
        self.change(name, move |_, path, left| {
            let (file, hole) =
                (File::options().write(true).open(path)?, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE);
            *left = Some(Left::of(&file)?);
            for range in ranges {
                rustix::fs::fallocate(&file, hole, range.start, range.end - range.start)?;
            }
            counted(file.sync_all())
        })
    }

    fn write_atomic(&self, name: &str, content: Bytes) -> DiskFuture<()> {
        let draft = self.folder.join(format!("{DRAFT_PREFIX}{name}"));
        self.change(name, move |disk, path, left| {
            let mut file = disk.create(&draft, File::options().write(true).truncate(true))?;
            let written = file.write_all(&content).and_then(|()| counted(file.sync_data()));
            let named = written.and_then(|()| Left::of(&file)).and_then(|new| fs::rename(&draft, path).map(|()| new));
            let new = named.inspect_err(|_| drop(fs::remove_file(&draft)))?;
            *left = Some(new.ending_in(&content, content.len() as u64));
            disk.sync_folders()
        })
    }

    fn remove(&self, name: &str) -> DiskFuture<()> {
        self.change(name, |disk, path, left| {
            *left = None;
            disk.root.named.lock().remove(path);
            or_missing(fs::remove_file(path))?;
            or_missing(File::open(&disk.folder))?.map_or(Ok(()), |folder| counted(folder.sync_all()))
        })
    }

    fn free_bytes(&self) -> DiskFuture<u64> {
        self.blocking("", |disk, _| {
            let device = rustix::fs::statvfs(&disk.root.path)?;
            Ok(device.f_bavail.saturating_mul(device.f_frsize))
        })
    }

    fn folder(&self, name: &str) -> Arc<dyn Disk> {
        let folder = self.folder.join(name);
        if let Err(error) = or_missing(close_all(&folder)).map_err(at(&folder)) {
            tracing::warn!(%error, "can't close a folder to other users");
        }
        Arc::new(LocalDisk { folder, root: self.root.clone() })
    }

    fn lost(&self) -> BoxFuture<'_, String> {
        Box::pin(async {
            loop {
                if let Ok(cause) = tokio::time::timeout(CHECK_EVERY, self.root.custody.lost()).await {
                    return cause;
                }
                self.blocking("", |disk, _| disk.root.custody.check_all()).await.ok();
            }
        })
    }
}
