//! A node's local storage, as little of it as logs need, so that a simulation can stand in for it.

mod custody;
mod direct;
mod local;

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;

pub use local::LocalDisk;

/// The result of a disk operation. Dropping it doesn't call the operation off: it may still take effect.
pub type DiskFuture<T> = BoxFuture<'static, io::Result<T>>;

/// A file in a [`Disk::list`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct FileInfo {
    /// Its name within the folder.
    pub name: String,
    /// Its length in bytes.
    pub len: u64,
}

/// The end of a log file.
///
/// The file may read as if zeros followed what was appended. Another appender would go on after those.
pub trait Appender: Send {
    /// Adds `parts` and syncs them. After an error any of their bytes may be there, and it must not be called again.
    fn append(&mut self, parts: Vec<Bytes>) -> DiskFuture<()>;
}

/// A flat folder of append-only files.
///
/// Each file has one writer, who waits for one change to finish before starting the next; reads may run beside it.
/// A missing file gives [`io::ErrorKind::NotFound`], and a full disk [`io::ErrorKind::StorageFull`].
pub trait Disk: Send + Sync {
    /// The files of this folder, sorted by name.
    fn list(&self) -> DiskFuture<Vec<FileInfo>>;

    /// Reads the part of `range` that the file has, so `0..u64::MAX` reads all of it.
    fn read(&self, name: &str, range: Range<u64>) -> DiskFuture<Bytes>;

    /// Adds `parts` to the end of a file, creating it if needed. After an error, any prefix of them may be there.
    fn append(&self, name: &str, parts: Vec<Bytes>) -> DiskFuture<()>;

    /// Makes the file's content and name survive a power loss.
    ///
    /// After an error, the bytes appended since the last success may be lost even though they still read back and a
    /// later call succeeds: that is how Linux behaves. Cut them off, or carry on in another file.
    fn sync(&self, name: &str) -> DiskFuture<()>;

    /// For many durable appends to a file, which is created by the first if needed. Nothing else may change the file
    /// until the last.
    fn appender(&self, name: &str) -> Box<dyn Appender>;

    /// Shortens a file, durably.
    fn truncate(&self, name: &str, len: u64) -> DiskFuture<()>;

    /// Turns ranges of a file into zeros, durably, and keeps its length. It must have no appender.
    fn erase(&self, name: &str, ranges: Vec<Range<u64>>) -> DiskFuture<()>;

    /// Creates or replaces a whole file, durably. After an error or a power loss it has the old or the new content.
    fn write_atomic(&self, name: &str, content: Bytes) -> DiskFuture<()>;

    /// Deletes a file, durably. It is no error if there is none.
    fn remove(&self, name: &str) -> DiskFuture<()>;

    /// The space left on the device.
    fn free_bytes(&self) -> DiskFuture<u64>;

    /// A folder inside this one, which is created when it is first written to.
    fn folder(&self, name: &str) -> Arc<dyn Disk>;

    /// Returns, with the cause, once another program has taken away the top folder or a file that was saved under it. No change
    /// succeeds from then on.
    fn lost(&self) -> BoxFuture<'_, String> {
        Box::pin(std::future::pending())
    }
}

/// A whole file, or no bytes if there is none.
pub(crate) async fn read_or_empty(disk: &dyn Disk, name: &str) -> io::Result<Bytes> {
    match disk.read(name, 0..u64::MAX).await {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Bytes::new()),
        result => result,
    }
}

/// A whole file that will outlast a power loss, or no bytes if there is none. One that is found at a start may be only in
/// the page cache: the last process may have died before its sync, or the folder may just have been copied.
pub async fn read_durable(disk: &dyn Disk, name: &str) -> io::Result<Bytes> {
    let synced = disk.sync(name).await;
    let content = read_or_empty(disk, name).await?;
    if synced.is_err_and(|error| error.kind() != io::ErrorKind::NotFound) {
        disk.write_atomic(name, content.clone()).await?;
    }
    Ok(content)
}
