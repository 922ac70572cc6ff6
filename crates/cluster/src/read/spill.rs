//! Counts by key that may be too many for memory. They are written as sorted runs, and merged as they are read back.

use std::{
    cmp::Reverse,
    collections::BinaryHeap,
    io::{self, Read, Seek, SeekFrom, Write},
    path::Path,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};
use tempfile::SpooledTempFile;
use tidewrack_engine::Charge;
use tidewrack_index::{Amount, Key, pause};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    Error,
    base::{
        fault::{Fault, Outcome},
        space::Space,
    },
};

/// A search that keeps no more than this touches no disk.
const IN_MEMORY: usize = 1 << 20;
/// The most that one search may write, and all of a node's searches together, however much room the disk has.
const MOST: u64 = 2 << 30;
const MOST_OF_ALL: u64 = 2 * MOST;
/// A merge holds one block of each run.
const BLOCK: usize = 8 << 10;
/// So many blocks take about a millisecond to write or to merge.
const BLOCKS_A_SLICE: usize = 16;

/// One search's temporary file. It has no name, so it is gone with the search or the process.
pub struct Scratch {
    file: Mutex<SpooledTempFile>,
    /// The length of this file, and that of all the node's.
    len: AtomicU64,
    all: Arc<AtomicU64>,
    space: Arc<Space>,
}

impl Drop for Scratch {
    fn drop(&mut self) {
        self.all.fetch_sub(*self.len.get_mut(), Relaxed);
    }
}

#[derive(Clone, Copy)]
pub struct Block {
    at: u64,
    len: usize,
    checksum: u64,
}

fn disk_fault(cause: io::Error) -> Fault {
    Fault::elsewhere(format!("a search's temporary file failed: {cause}"))
}

impl Scratch {
    pub fn new(folder: &Path, all: &Arc<AtomicU64>, space: &Arc<Space>) -> Self {
        let file = Mutex::new(tempfile::spooled_tempfile_in(IN_MEMORY, folder));
        Self { file, len: 0.into(), all: all.clone(), space: space.clone() }
    }

    pub fn write(&self, bytes: &[u8]) -> Outcome<Block> {
        let mut file = self.file.lock();
        let at = file.seek(SeekFrom::End(0)).map_err(disk_fault)?;
        if at > MOST {
            let cause = "the values or traces to count take over 2 GiB; narrow the query, or set start and end";
            return Err(Error::Invalid(cause.into()).into());
        }
        self.len.fetch_add(bytes.len() as u64, Relaxed);
        let others = self.all.fetch_add(bytes.len() as u64, Relaxed);
        if others > MOST_OF_ALL && at > IN_MEMORY as u64 {
            return Err(Error::BUSY.into());
        }
        let len = bytes.len() as u64;
        let new = if file.is_rolled() { len } else { at + len };
        if at + len > IN_MEMORY as u64 && !self.space.take_for_search(new, others + len) {
            return Err(Fault::elsewhere("the disk is too full for a search's temporary file"));
        }
        file.write_all(bytes).map_err(disk_fault)?;
        Ok(Block { at, len: bytes.len(), checksum: xxh3_64(bytes) })
    }

    pub fn read(&self, block: Block) -> Outcome<Vec<u8>> {
        let (mut file, mut bytes) = (self.file.lock(), vec![0; block.len]);
        file.seek(SeekFrom::Start(block.at)).and_then(|_| file.read_exact(&mut bytes)).map_err(disk_fault)?;
        if xxh3_64(&bytes) == block.checksum { Ok(bytes) } else { Err(disk_fault(io::ErrorKind::InvalidData.into())) }
    }
}

pub type Runs = Vec<Vec<Block>>;

/// The sum of any number of pages of counts.
pub struct Spill<'a, K, V = u64> {
    scratch: &'a Scratch,
    runs: Mutex<Runs>,
    /// A page that is not among the runs, with the charge for its memory.
    kept: OnceLock<(Page<K, V>, Charge)>,
}

type Page<K, V> = Arc<Vec<(K, V)>>;

impl<'a, K: Key + Serialize + DeserializeOwned, V: Amount + Serialize + DeserializeOwned> Spill<'a, K, V> {
    pub fn new(scratch: &'a Scratch) -> Self {
        Self::with_runs(scratch, Runs::new())
    }

    /// One that goes on from [`Self::into_runs`] of another in the same file.
    pub fn with_runs(scratch: &'a Scratch, runs: Runs) -> Self {
        Self { scratch, runs: Mutex::new(runs), kept: OnceLock::new() }
    }

    /// Those of one that has [kept](Self::keep) nothing.
    pub fn into_runs(self) -> Runs {
        assert!(self.kept.get().is_none(), "a page would be lost");
        self.runs.into_inner()
    }

    /// Like [`Self::add`], but the first such page stays in memory. Most counts have no other, and writing a percentile's numbers and
    /// reading them back would take a third of their time. An amount that is too large for one step is still written, in parts.
    pub async fn keep(&self, page: Vec<(K, V)>, charge: Charge) -> Outcome<()> {
        let (is_light, mut page) = (page.iter().all(|(_, amount)| amount.listed() <= IN_MEMORY), page);
        if is_light {
            self.kept.get_or_init(|| (Arc::new(std::mem::take(&mut page)), charge));
        }
        self.add(page).await
    }

    /// Adds counts that are in order of key. A large amount is written in parts.
    pub async fn add(&self, page: Vec<(K, V)>) -> Outcome<()> {
        let (mut run, mut block, last) = (Vec::new(), Vec::new(), page.len());
        for (number, (key, amount)) in (1..).zip(page) {
            let mut rest = Some(amount);
            while let Some(part) = rest.as_mut().and_then(|rest| rest.split_off(BLOCK)).or_else(|| rest.take()) {
                block = postcard::to_io(&(&key, part), block).expect("keys are plain data");
                if block.len() >= BLOCK || (number == last && rest.is_none()) {
                    run.push(self.scratch.write(&block)?);
                    block.clear();
                    if run.len() % BLOCKS_A_SLICE == 0 {
                        pause().await;
                    }
                }
            }
        }
        self.runs.lock().push(run);
        Ok(())
    }

    /// Reads all that has been added, from the least key on.
    pub fn merged(&self) -> Outcome<Merged<'a, K, V>> {
        let run = |blocks: &Vec<Block>| Run {
            blocks: blocks.clone().into_iter(),
            bytes: Vec::new(),
            page: None,
            read: 0,
            amount: V::default(),
        };
        let mut runs = Vec::from_iter(self.runs.lock().iter().map(run));
        runs.extend(self.kept.get().map(|(page, _)| Run { page: Some(page.clone()), ..run(&Vec::new()) }));
        let mut merged = Merged { scratch: self.scratch, runs, heads: BinaryHeap::new(), unpaused: 0 };
        (0..merged.runs.len()).try_for_each(|run| merged.advance(run))?;
        Ok(merged)
    }
}

struct Run<K, V> {
    blocks: std::vec::IntoIter<Block>,
    /// The current block, or else the page that it is, and how much of that has been read.
    bytes: Vec<u8>,
    page: Option<Page<K, V>>,
    read: usize,
    /// That of its key among the heads.
    amount: V,
}

/// Each key once and in order, with the sum of its counts.
pub struct Merged<'a, K, V = u64> {
    scratch: &'a Scratch,
    runs: Vec<Run<K, V>>,
    /// The next key of each run, with the run's index.
    heads: BinaryHeap<Reverse<(K, usize)>>,
    /// The bytes that were read since the last pause.
    unpaused: usize,
}

impl<K: Key + DeserializeOwned, V: Amount + DeserializeOwned> Merged<'_, K, V> {
    /// The key that comes next.
    pub fn peek(&self) -> Option<&K> {
        self.heads.peek().map(|Reverse((key, ..))| key)
    }

    pub async fn next(&mut self) -> Outcome<Option<(K, V)>> {
        let Some((key, mut sum)) = self.next_part().await? else { return Ok(None) };
        while self.peek() == Some(&key) {
            self.pop()?.into_iter().for_each(|(_, amount)| sum.add(amount));
        }
        Ok(Some((key, sum)))
    }

    /// The next key with only a part of its amount, for amounts that may be too large to add up in memory.
    pub async fn next_part(&mut self) -> Outcome<Option<(K, V)>> {
        if self.unpaused >= BLOCKS_A_SLICE * BLOCK {
            self.unpaused = 0;
            pause().await;
        }
        self.pop()
    }

    fn pop(&mut self) -> Outcome<Option<(K, V)>> {
        let Some(Reverse((key, run))) = self.heads.pop() else { return Ok(None) };
        let amount = std::mem::take(&mut self.runs[run].amount);
        self.advance(run)?;
        Ok(Some((key, amount)))
    }

    fn advance(&mut self, index: usize) -> Outcome<()> {
        let run = &mut self.runs[index];
        if let Some(page) = &run.page {
            if let Some((key, amount)) = page.get(run.read).cloned() {
                // Numbers are only copied, which is much quicker than decoding.
                self.unpaused += size_of::<K>() + key.heap() + amount.heap() / 8;
                (run.read, run.amount) = (run.read + 1, amount);
                self.heads.push(Reverse((key, index)));
            }
            return Ok(());
        }
        if run.read == run.bytes.len() {
            (run.bytes, run.read) = (Vec::new(), 0);
            let Some(block) = run.blocks.next() else { return Ok(()) };
            run.bytes = self.scratch.read(block)?;
            self.unpaused += BLOCK;
        }
        let ((key, amount), rest) = postcard::take_from_bytes(&run.bytes[run.read..]).map_err(Fault::elsewhere)?;
        (run.read, run.amount) = (run.bytes.len() - rest.len(), amount);
        self.heads.push(Reverse((key, index)));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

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

    #[tokio::test]
    async fn runs_on_disk_add_up_and_damage_is_noticed() {
        let scratch = Scratch::new(&std::env::temp_dir(), &Arc::default(), &Arc::default());
        let (spill, mut expected) = (Spill::new(&scratch), BTreeMap::<String, u64>::new());
        let work = crate::test_engine().work(1, tidewrack_engine::Class::Search);
        for step in 1..=7 {
            let page = Vec::from_iter((0..(step - 1) * 5_000).map(|at| (format!("{:020}", at * step), step)));
            page.iter().for_each(|(key, count)| *expected.entry(key.clone()).or_default() += count);
            if step % 3 == 0 { spill.keep(page, work.charge(0)).await } else { spill.add(page).await }.unwrap();
        }
        assert!(scratch.file.lock().is_rolled());
        let (mut merged, mut found) = (spill.merged().unwrap(), Vec::new());
        while let Some(entry) = merged.next().await.unwrap() {
            found.push(entry);
        }
        assert_eq!(found, Vec::from_iter(expected));

        scratch.file.lock().rewind().unwrap();
        scratch.file.lock().write_all(b"\x14x").unwrap();
        assert!(spill.merged().is_err());
    }
}
