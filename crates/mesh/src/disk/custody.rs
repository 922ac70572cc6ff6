//! Notices that a data folder no longer holds what this process left in it.
//!
//! Writes to an open file succeed after it has lost its name, and a path can come to mean another file or device. So each
//! change is made between two looks at its path, and all files are looked at now and then. A loss is final: what the process
//! has promised rests on those files, and only a start compares a disk with its peers'.

use std::collections::HashMap;
use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::watch;

/// So many of a file's last bytes are remembered.
const ENDING: usize = 64;

pub(super) struct Custody {
    root: PathBuf,
    /// It is kept open, so that no other folder gets its number.
    folder: File,
    /// Each is locked while its file changes.
    files: Mutex<HashMap<PathBuf, Arc<Mutex<Option<Left>>>>>,
    loss: watch::Sender<Option<String>>,
}

/// A file as this process left it.
pub(super) struct Left {
    entry: Metadata,
    /// The last bytes that it wrote, and where they end.
    ending: (Vec<u8>, u64),
}

impl Left {
    pub fn of(file: &File) -> io::Result<Left> {
        Ok(Left { entry: file.metadata()?, ending: Default::default() })
    }

    pub fn ending_in(self, bytes: &[u8], end: u64) -> Left {
        Left { ending: (bytes[bytes.len().saturating_sub(ENDING)..].to_vec(), end), ..self }
    }

    /// A new time of change alone proves nothing, but an older copy that was written over the file lacks its ending.
    fn is_at(&mut self, path: &Path) -> io::Result<bool> {
        let Some(entry) = same_at(path, &self.entry)?.filter(|it| it.len() >= self.entry.len()) else {
            return Ok(false);
        };
        if entry.modified()? != self.entry.modified()? {
            let ((ending, end), mut found) = (&self.ending, self.ending.0.clone());
            File::open(path)?.read_exact_at(&mut found, end - ending.len() as u64)?;
            if found != *ending {
                return Ok(false);
            }
        }
        self.entry = entry;
        Ok(true)
    }
}

/// What a path names, if that is the same file or folder as `known`.
fn same_at(path: &Path, known: &Metadata) -> io::Result<Option<Metadata>> {
    use ErrorKind::{NotADirectory, NotFound, StaleNetworkFileHandle};
    match fs::metadata(path) {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory | StaleNetworkFileHandle) => Ok(None),
        entry => Ok(Some(entry?).filter(|entry| (entry.dev(), entry.ino()) == (known.dev(), known.ino()))),
    }
}

impl Custody {
    pub fn new(root: &Path) -> io::Result<Custody> {
        Ok(Custody { root: root.into(), folder: File::open(root)?, files: Mutex::default(), loss: Default::default() })
    }

    /// Makes a change to a file, which keeps the record of how that was left true, even if it fails. `None` is for no file.
    pub fn change<T>(&self, path: &Path, change: impl FnOnce(&mut Option<Left>) -> io::Result<T>) -> io::Result<T> {
        let left = self.files.lock().entry(path.into()).or_default().clone();
        let left = &mut *left.lock();
        self.check(path, left)?;
        let outcome = change(left);
        self.check(path, left)?;
        outcome
    }

    /// Looks at the folder, and at every file that is not being changed. One that can't be looked at is passed over.
    pub fn check_all(&self) -> io::Result<()> {
        let files = {
            let mut files = self.files.lock();
            files.retain(|_, left| Arc::get_mut(left).is_none_or(|left| left.get_mut().is_some()));
            files.clone()
        };
        for (path, left) in files {
            left.try_lock().map(|mut left| self.check(&path, &mut left));
        }
        self.check(&self.root, &mut None)
    }

    /// Without a file it looks at the folder.
    fn check(&self, path: &Path, left: &mut Option<Left>) -> io::Result<()> {
        let (path, is_there) = match left {
            Some(left) => (path, left.is_at(path)?),
            None => (&*self.root, same_at(&self.root, &self.folder.metadata()?)?.is_some()),
        };
        if !is_there {
            let cause = format!(
                "{} was removed, replaced or mounted over while the node ran. Put the data folder back if you can, and start \
                 the node again",
                path.display()
            );
            self.loss.send_modify(|first| _ = first.get_or_insert(cause));
        }
        self.loss.borrow().clone().map_or(Ok(()), |cause| Err(io::Error::other(cause)))
    }

    /// Returns, with the cause, once a look has found a loss.
    pub async fn lost(&self) -> String {
        self.loss.subscribe().wait_for(Option::is_some).await.ok().and_then(|cause| cause.clone()).unwrap_or_default()
    }
}
