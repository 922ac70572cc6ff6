//! A disk in memory that keeps only the promises of [`Disk`], and breaks on request.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;

use super::{Life, Rng};
use crate::{Appender, Disk, DiskFuture, FileInfo};

/// The zeros that follow what an appender wrote.
const PADDING: usize = 64;

/// A machine's disk. It outlives the processes that use it, and also works without a [`Sim`](super::Sim).
#[derive(Clone)]
pub struct SimDisk(Arc<Mutex<Device>>);

/// A copy of a disk's content, to roll it back to.
#[derive(Clone)]
pub struct DiskImage(BTreeMap<String, File>);

struct Device {
    files: BTreeMap<String, File>,
    rng: Rng,
    capacity: u64,
    sync_ms: Range<u64>,
    failing_syncs: u32,
    failing_reads: u32,
    syncs: u64,
    user: Life,
}

#[derive(Clone, Default)]
struct File {
    content: Vec<u8>,
    /// How much has been synced; `None` while even the name is not durable.
    synced: Option<usize>,
    /// What failed syncs dropped. It reads back until the process ends.
    dropped: Vec<Range<usize>>,
    /// Zeros that read back after the content.
    padding: usize,
}

impl File {
    fn forget_dropped(&mut self) {
        for range in std::mem::take(&mut self.dropped) {
            self.content[range].fill(0);
        }
    }

    /// Returns whether the file still exists.
    fn lose_power(&mut self, rng: &mut Rng) -> bool {
        if self.synced.is_none() && rng.chance(0.3) {
            return false;
        }
        self.forget_dropped();
        let safe = self.synced.unwrap_or(0);
        if rng.chance(0.5) {
            self.content.truncate(safe);
        } else {
            self.content.truncate(safe + rng.index(self.content.len() - safe + 1));
            // Pages reach the platter in any order, so a later one may survive an earlier one.
            if rng.chance(0.5) {
                let start = safe + rng.index(self.content.len() - safe);
                let end = start + rng.index(self.content.len() - start + 1);
                let garbage = rng.chance(0.5);
                self.content[start..end].fill_with(|| if garbage { rng.bits() as u8 } else { 0 });
            }
        }
        self.synced = Some(self.content.len());
        true
    }
}

impl SimDisk {
    /// An empty disk of 100 GB whose syncs take 1 to 3 ms.
    pub fn new(seed: u64) -> SimDisk {
        SimDisk(Arc::new(Mutex::new(Device {
            files: BTreeMap::new(),
            rng: Rng::new(seed),
            capacity: 100 << 30,
            sync_ms: 1..4,
            failing_syncs: 0,
            failing_reads: 0,
            syncs: 0,
            user: Life::new(),
        })))
    }

    /// Opens the disk as a new process would. What earlier handles are asked from now on never finishes.
    pub fn open(&self) -> Arc<dyn Disk> {
        self.open_for(Life::new())
    }

    pub(super) fn open_for(&self, life: Life) -> Arc<dyn Disk> {
        let mut device = self.0.lock();
        std::mem::replace(&mut device.user, life.clone()).end();
        device.files.values_mut().for_each(File::forget_dropped);
        Arc::new(Folder { device: self.0.clone(), prefix: String::new(), life })
    }

    /// Ends the process that uses the disk, and loses or tears what it had not synced.
    pub fn power_loss(&self) {
        let device = &mut *self.0.lock();
        device.user.end();
        device.files.retain(|_, file| file.lose_power(&mut device.rng));
    }

    /// Ends the process that uses the disk, and empties it.
    pub fn wipe(&self) {
        self.roll_back(&DiskImage(BTreeMap::new()));
    }

    /// Copies the disk as it is now.
    pub fn image(&self) -> DiskImage {
        DiskImage(self.0.lock().files.clone())
    }

    /// Ends the process that uses the disk, and puts an earlier content back.
    pub fn roll_back(&self, image: &DiskImage) {
        let mut device = self.0.lock();
        device.user.end();
        device.files = image.0.clone();
    }

    /// Fills the disk with something else, or frees it, so that `bytes` are left.
    pub fn set_free_bytes(&self, bytes: u64) {
        let mut device = self.0.lock();
        device.capacity = device.used().saturating_add(bytes);
    }

    /// Makes the next `count` syncs and atomic writes fail.
    pub fn fail_syncs(&self, count: u32) {
        self.0.lock().failing_syncs = count;
    }

    /// Makes the next `count` reads fail.
    pub fn fail_reads(&self, count: u32) {
        self.0.lock().failing_reads = count;
    }

    /// Sets how many milliseconds it takes to make something durable.
    pub fn set_sync_ms(&self, millis: Range<u64>) {
        self.0.lock().sync_ms = millis;
    }

    /// How many syncs have succeeded.
    pub fn syncs(&self) -> u64 {
        self.0.lock().syncs
    }

    /// Every file, by its path from the top folder.
    pub fn files(&self) -> BTreeMap<String, Vec<u8>> {
        self.0.lock().files.iter().map(|(path, file)| (path.clone(), file.content.clone())).collect()
    }

    /// Replaces a file behind its user's back, to corrupt it.
    pub fn overwrite(&self, path: &str, content: Vec<u8>) {
        self.0.lock().put(path, content);
    }
}

impl Device {
    fn used(&self) -> u64 {
        self.files.values().map(|file| file.content.len() as u64).sum()
    }

    fn free(&self) -> u64 {
        self.capacity.saturating_sub(self.used())
    }

    fn file(&mut self, path: &str) -> io::Result<&mut File> {
        self.files.get_mut(path).ok_or_else(|| io::Error::new(io::ErrorKind::NotFound, format!("no file {path}")))
    }

    fn put(&mut self, path: &str, content: Vec<u8>) {
        self.files.insert(path.to_owned(), File { synced: Some(content.len()), content, ..File::default() });
    }

    fn flush(&mut self) -> io::Result<()> {
        if self.failing_syncs > 0 {
            self.failing_syncs -= 1;
            return Err(io::Error::other("simulated fsync failure"));
        }
        self.syncs += 1;
        Ok(())
    }
}

#[derive(Clone)]
struct Folder {
    device: Arc<Mutex<Device>>,
    prefix: String,
    life: Life,
}

impl Folder {
    fn now<T: Send + 'static>(&self, act: impl FnOnce(&mut Device) -> io::Result<T>) -> DiskFuture<T> {
        if !self.life.is_alive() {
            return std::future::pending().boxed();
        }
        std::future::ready(act(&mut self.device.lock())).boxed()
    }

    /// A change that takes effect at some point while its caller waits, even if the caller leaves.
    fn slowly(
        &self,
        name: &str,
        act: impl FnOnce(&mut Device, &str) -> io::Result<()> + Send + 'static,
    ) -> DiskFuture<()> {
        if !self.life.is_alive() {
            return std::future::pending().boxed();
        }
        let (device, life, path) = (self.device.clone(), self.life.clone(), self.path(name));
        let (before, after) = {
            let device = &mut *device.lock();
            let total = device.rng.range(device.sync_ms.clone());
            let before = device.rng.range(0..total + 1);
            (Duration::from_millis(before), Duration::from_millis(total - before))
        };
        let task = tokio::spawn(async move {
            tokio::time::sleep(before).await;
            if !life.step() {
                return std::future::pending().await;
            }
            let result = act(&mut device.lock(), &path);
            tokio::time::sleep(after).await;
            if life.is_alive() { result } else { std::future::pending().await }
        });
        async move { task.await? }.boxed()
    }

    fn path(&self, name: &str) -> String {
        format!("{}{name}", self.prefix)
    }
}

struct SimAppender(Folder, String);

impl Appender for SimAppender {
    fn append(&mut self, parts: Vec<Bytes>) -> DiskFuture<()> {
        let (folder, name) = (self.0.clone(), self.1.clone());
        let appended = folder.append(&name, parts);
        Box::pin(async move {
            appended.await?;
            folder.now(|device| device.file(&folder.path(&name)).map(|file| file.padding = PADDING)).await?;
            folder.sync(&name).await
        })
    }
}

impl Disk for Folder {
    fn list(&self) -> DiskFuture<Vec<FileInfo>> {
        self.now(|device| {
            let here = device.files.iter().filter_map(|(path, file)| {
                let name = path.strip_prefix(&self.prefix).filter(|name| !name.contains('/'))?;
                Some(FileInfo { name: name.to_owned(), len: (file.content.len() + file.padding) as u64 })
            });
            Ok(here.collect())
        })
    }

    fn read(&self, name: &str, range: Range<u64>) -> DiskFuture<Bytes> {
        self.now(|device| {
            if let Some(left) = device.failing_reads.checked_sub(1) {
                device.failing_reads = left;
                return Err(io::Error::other("a simulated read error"));
            }
            let File { content, padding, .. } = device.file(&self.path(name))?;
            let within =
                |len: usize| range.start.min(range.end).min(len as u64) as usize..range.end.min(len as u64) as usize;
            let mut bytes = content[within(content.len())].to_vec();
            bytes.resize(within(content.len() + *padding).len(), 0);
            Ok(bytes.into())
        })
    }

    fn append(&self, name: &str, parts: Vec<Bytes>) -> DiskFuture<()> {
        self.life.step();
        self.now(|device| {
            let all = parts.concat();
            let fits = device.free().min(all.len() as u64) as usize;
            device.files.entry(self.path(name)).or_default().content.extend_from_slice(&all[..fits]);
            if fits < all.len() { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
        })
    }

    fn sync(&self, name: &str) -> DiskFuture<()> {
        let asked = self.device.lock().file(&self.path(name)).map_or(0, |file| file.content.len());
        self.slowly(name, move |device, path| {
            device.file(path)?;
            let result = device.flush();
            let file = device.file(path)?;
            let safe = file.synced.unwrap_or(0);
            let end = asked.clamp(safe, file.content.len());
            match result {
                Ok(()) => file.synced = Some(end),
                Err(_) => file.dropped.push(safe..end),
            }
            result
        })
    }

    fn appender(&self, name: &str) -> Box<dyn Appender> {
        if let (true, Ok(file)) = (self.life.is_alive(), self.device.lock().file(&self.path(name))) {
            file.content.resize(file.content.len() + std::mem::take(&mut file.padding), 0);
        }
        Box::new(SimAppender(self.clone(), name.to_owned()))
    }

    fn truncate(&self, name: &str, len: u64) -> DiskFuture<()> {
        self.slowly(name, move |device, path| {
            let file = device.file(path)?;
            file.content.truncate(len.try_into().unwrap_or(usize::MAX));
            file.padding = 0;
            let len = file.content.len();
            file.dropped.iter_mut().for_each(|range| *range = range.start.min(len)..range.end.min(len));
            file.synced = Some(len);
            Ok(())
        })
    }

    fn erase(&self, name: &str, ranges: Vec<Range<u64>>) -> DiskFuture<()> {
        self.slowly(name, move |device, path| {
            let content = &mut device.file(path)?.content;
            for range in ranges {
                let [start, end] = [range.start, range.end].map(|at| at.min(content.len() as u64) as usize);
                content[start..end].fill(0);
            }
            Ok(())
        })
    }

    fn write_atomic(&self, name: &str, content: Bytes) -> DiskFuture<()> {
        self.slowly(name, move |device, path| {
            if device.free() < content.len() as u64 {
                return Err(io::ErrorKind::StorageFull.into());
            }
            let result = device.flush();
            // The failure may be that of the folder's sync, after the rename.
            if result.is_ok() || device.rng.chance(0.5) {
                device.put(path, content.to_vec());
            }
            result
        })
    }

    fn remove(&self, name: &str) -> DiskFuture<()> {
        self.slowly(name, |device, path| {
            device.files.remove(path);
            Ok(())
        })
    }

    fn free_bytes(&self) -> DiskFuture<u64> {
        self.now(|device| Ok(device.free()))
    }

    fn folder(&self, name: &str) -> Arc<dyn Disk> {
        Arc::new(Folder { device: self.device.clone(), prefix: self.path(name) + "/", life: self.life.clone() })
    }
}
