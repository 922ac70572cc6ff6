//! One search's temporary file. It has no name, so it is gone with the search or the process.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, Read, Seek, SeekFrom, Write},
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;
use tempfile::SpooledTempFile;
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    Error,
    base::{
        fault::{Fault, Outcome},
        space::Space,
    },
};

/// A search that keeps no more than this touches no disk.
pub const IN_MEMORY: usize = 1 << 20;
/// The most that one search may keep, and the length of all of a node's files together, however much room the disk has.
const MOST: u64 = 2 << 30;
const MOST_OF_ALL: u64 = 2 * MOST;

pub struct Scratch {
    pub(super) file: Mutex<(SpooledTempFile, Layout)>,
    pub(super) most: u64,
    /// The length of all the node's files.
    all: Arc<AtomicU64>,
    space: Arc<Space>,
}

/// Which stretches of a file are in use.
#[derive(Default)]
pub struct Layout {
    pub(super) len: u64,
    used: u64,
    /// The lengths of the other stretches by their starts, and the same in order of length.
    gaps: BTreeMap<u64, u64>,
    by_len: BTreeSet<(u64, u64)>,
}

impl Layout {
    fn add_gap(&mut self, at: u64, len: u64) {
        if len > 0 {
            self.gaps.insert(at, len);
            self.by_len.insert((len, at));
        }
    }

    /// Returns its length, which is 0 if none starts there.
    fn remove_gap(&mut self, at: u64) -> u64 {
        self.gaps.remove(&at).inspect(|&len| _ = self.by_len.remove(&(len, at))).unwrap_or(0)
    }

    /// Takes the start of the shortest gap that is long enough.
    fn reuse(&mut self, len: u64) -> Option<u64> {
        let &(_, at) = self.by_len.range((len, 0)..).next()?;
        let left = self.remove_gap(at) - len;
        self.add_gap(at + len, left);
        Some(at)
    }

    fn free(&mut self, at: u64, len: u64) {
        self.used -= len;
        let before = self.gaps.range(..at).next_back().filter(|&(start, len)| start + len == at);
        let start = before.map_or(at, |(&start, _)| start);
        let joined = self.remove_gap(start) + len + self.remove_gap(at + len);
        self.add_gap(start, joined);
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        self.all.fetch_sub(self.file.get_mut().1.len, Relaxed);
    }
}

#[derive(Clone, Copy)]
pub struct Block {
    at: u64,
    pub len: usize,
    checksum: u64,
}

fn disk_fault(cause: io::Error) -> Fault {
    Fault::elsewhere(format!("a search's temporary file failed: {cause}"))
}

impl Scratch {
    pub fn new(folder: &Path, all: &Arc<AtomicU64>, space: &Arc<Space>) -> Self {
        let file = Mutex::new((tempfile::spooled_tempfile_in(IN_MEMORY, folder), Layout::default()));
        Self { file, most: MOST, all: all.clone(), space: space.clone() }
    }

    pub fn write(&self, bytes: &[u8]) -> Outcome<Block> {
        let ((file, layout), len) = (&mut *self.file.lock(), bytes.len() as u64);
        if layout.used > self.most {
            let cause = "the values or traces to count take over 2 GiB; narrow the query, or set start and end";
            return Err(Error::Invalid(cause.into()).into());
        }
        let at = match layout.reuse(len) {
            Some(at) => at,
            None => self.lengthen(layout, len, file.is_rolled())?,
        };
        layout.used += len;
        file.seek(SeekFrom::Start(at)).and_then(|_| file.write_all(bytes)).map_err(disk_fault)?;
        Ok(Block { at, len: bytes.len(), checksum: xxh3_64(bytes) })
    }

    /// Returns where the new stretch starts.
    fn lengthen(&self, layout: &mut Layout, len: u64, is_on_disk: bool) -> Outcome<u64> {
        let (at, others) = (layout.len, self.all.load(Relaxed));
        if others > MOST_OF_ALL && at > IN_MEMORY as u64 {
            return Err(Error::BUSY.into());
        }
        let new = if is_on_disk { len } else { at + len };
        if at + len > IN_MEMORY as u64 && !self.space.take_for_search(new, others + len) {
            return Err(Fault::elsewhere("the disk is too full for a search's temporary file"));
        }
        layout.len += len;
        self.all.fetch_add(len, Relaxed);
        Ok(at)
    }

    pub fn read(&self, block: Block) -> Outcome<Vec<u8>> {
        let ((file, _), mut bytes) = (&mut *self.file.lock(), vec![0; block.len]);
        file.seek(SeekFrom::Start(block.at)).and_then(|_| file.read_exact(&mut bytes)).map_err(disk_fault)?;
        if xxh3_64(&bytes) == block.checksum { Ok(bytes) } else { Err(disk_fault(io::ErrorKind::InvalidData.into())) }
    }

    /// Gives a block's room to later ones. No copy of it may be read or freed afterwards.
    pub fn free(&self, block: Block) {
        self.file.lock().1.free(block.at, block.len as u64);
    }

    /// Whether so many more bytes would take it near its limit.
    pub(super) fn is_crowded_by(&self, bytes: usize) -> bool {
        self.file.lock().1.used + bytes as u64 > self.most / 4 * 3
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_whose_files_are_full_refuses_only_large_ones() {
        let all = Arc::new(AtomicU64::new(MOST_OF_ALL));
        let scratch = Scratch::new(&std::env::temp_dir(), &all, &Arc::default());
        assert!(scratch.write(&vec![0; IN_MEMORY + 1]).is_ok());
        assert_eq!(scratch.write(&[0]).err(), Some(Error::BUSY.into()));
        drop(scratch);
        assert_eq!(all.load(Relaxed), MOST_OF_ALL);
    }

    #[test]
    fn a_file_stops_short_of_the_room_of_the_journal_and_the_ledger() {
        let written = |free: u64| {
            let space = Arc::new(Space::default());
            space.note(free << 20, (100 - free) << 20, 0);
            let scratch = Scratch::new(&std::env::temp_dir(), &Arc::default(), &space);
            (0..30).take_while(|_| scratch.write(&vec![0; IN_MEMORY]).is_ok()).count()
        };
        // The ledger has 10 MiB of this disk. What fits in memory needs none.
        assert_eq!([0, 6, 10, 20, 50].map(written), [1, 1, 2, 5, 30]);
    }
}
