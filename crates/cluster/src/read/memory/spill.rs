//! Counts by key that may be too many for memory. They are written as sorted runs, and merged as they are read back.
//!
//! A merge holds a block and a key of each run. So runs that are many, or have long keys, are first added up into fewer, in passes
//! that reuse their room. The same is done when the file fills, since runs mostly repeat each other's keys.

mod scratch;

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, VecDeque},
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};
use tidewrack_engine::{Charge, Work};
use tidewrack_index::{Amount, Group, GroupKey, Groups, Key, pause};
use tokio::sync::{Mutex, MutexGuard};

use self::scratch::IN_MEMORY;
pub use self::scratch::{Block, Scratch};
use super::room::{Room, Taken};
use crate::base::fault::{Fault, Outcome};

/// A block ends with the entry that takes it to this length.
const BLOCK: usize = 8 << 10;
/// So many bytes take about a millisecond to write or to merge.
const SLICE: usize = 16 * BLOCK;
/// The memory of a merge that a search reads, beside up to some dozens of others, and that of a pass. Only a single run's, or for
/// a pass two runs', can be more.
const OPEN_MEMORY: usize = 4 << 20;
const PASS_MEMORY: usize = 16 << 20;

/// Entries in order of key.
#[derive(Clone)]
struct Written {
    blocks: Arc<[Block]>,
    bytes: usize,
    /// The most that reading it takes.
    memory: usize,
}

#[derive(Default)]
pub struct Runs {
    all: VecDeque<Written>,
    /// Their bytes when they were last added up to make room.
    summed: usize,
    /// Whether a pass has failed or was dropped, and has taken some of them with it.
    is_torn: bool,
}

impl Runs {
    fn total(&self, of: fn(&Written) -> usize) -> usize {
        self.all.iter().map(of).sum()
    }
}

struct Writer<'a> {
    scratch: &'a Scratch,
    blocks: Vec<Block>,
    open: Vec<u8>,
    unpaused: usize,
}

impl<'a> Writer<'a> {
    fn new(scratch: &'a Scratch) -> Self {
        Self { scratch, blocks: Vec::new(), open: Vec::new(), unpaused: 0 }
    }

    /// A large amount is written in parts, each of which repeats the key.
    async fn push(&mut self, key: impl Key + Serialize, amount: impl Amount + Serialize) -> Outcome<()> {
        let (mut rest, most) = (Some(amount), BLOCK.max(key.heap()));
        while let Some(part) = rest.as_mut().and_then(|rest| rest.split_off(most)).or_else(|| rest.take()) {
            postcard::to_io(&(&key, part), &mut self.open).expect("keys are plain data");
            self.end_entry().await?;
        }
        Ok(())
    }

    #[inline]
    async fn end_entry(&mut self) -> Outcome<()> {
        if self.open.len() >= BLOCK {
            self.blocks.push(self.scratch.write(&self.open)?);
            self.unpaused += self.open.len();
            self.open.clear();
            pause_if_due(&mut self.unpaused).await;
        }
        Ok(())
    }

    fn finish(mut self) -> Outcome<Written> {
        if !self.open.is_empty() {
            self.blocks.push(self.scratch.write(&self.open)?);
        }
        let lengths = || self.blocks.iter().map(|block| block.len);
        let (bytes, longest) = (lengths().sum(), lengths().max().unwrap_or(0));
        Ok(Written { blocks: self.blocks.into(), bytes, memory: 2 * longest + 256 })
    }
}

async fn pause_if_due(unpaused: &mut usize) {
    if *unpaused >= SLICE {
        *unpaused = 0;
        pause().await;
    }
}

/// The sum of any number of pages of counts.
pub struct Spill<'a, K, V = u64> {
    scratch: &'a Scratch,
    /// Each merge takes its memory from another like it.
    room: Room<'a>,
    runs: Mutex<Runs>,
    /// A page that is not among the runs, with the charge for its memory.
    kept: OnceLock<(Page<K, V>, Charge)>,
}

#[derive(Clone)]
enum Page<K, V> {
    Entries(Arc<Vec<(K, V)>>),
    /// As a block has them.
    Encoded(Bytes),
}

impl Spill<'_, GroupKey, Group> {
    /// Adds the groups before a page's cut, whose bytes are those of a run already. The first page stays in memory if there is a request
    /// `to_charge` for that, unless a group is too large for one step. Most counts have no other.
    pub async fn add_groups(&self, mut page: Groups, to_charge: Option<&Work>) -> Outcome<()> {
        let (bytes, longest) = page.encoded().fold((0, 0), |(all, most), it| (all + it.len(), it.len().max(most)));
        if bytes == 0 {
            return Ok(());
        }
        if let Some(work) = to_charge.filter(|_| longest <= 4 * IN_MEMORY && self.kept.get().is_none()) {
            let charge = work.charge(page.memory());
            self.kept.get_or_init(|| (Page::Encoded(page.into_encoded().into()), charge));
            return Ok(());
        }
        let (mut runs, mut run) = (self.make_room(bytes).await?, Writer::new(self.scratch));
        for entry in page.encoded() {
            if entry.len() <= BLOCK {
                run.open.extend_from_slice(entry);
                run.end_entry().await?;
            } else {
                let (key, group): (GroupKey, Group) = postcard::from_bytes(entry).map_err(Fault::elsewhere)?;
                run.push(key, group).await?;
            }
        }
        runs.all.push_back(run.finish()?);
        Ok(())
    }
}

impl<'a, K: Key + Serialize + DeserializeOwned, V: Amount + Serialize + DeserializeOwned> Spill<'a, K, V> {
    pub fn new(scratch: &'a Scratch, room: Room<'a>) -> Self {
        Self::with_runs(scratch, room, Runs::default())
    }

    /// One that goes on from [`Self::into_runs`] of another in the same file.
    pub fn with_runs(scratch: &'a Scratch, room: Room<'a>, runs: Runs) -> Self {
        Self { scratch, room, runs: Mutex::new(runs), kept: OnceLock::new() }
    }

    /// Those of one that has [kept](Self::keep) nothing.
    pub fn into_runs(self) -> Runs {
        assert!(self.kept.get().is_none(), "a page would be lost");
        self.runs.into_inner()
    }

    /// Like [`Self::add`], but the first such page stays in memory.
    pub async fn keep(&self, mut page: Vec<(K, V)>, charge: Charge) -> Outcome<()> {
        self.kept.get_or_init(|| (Page::Entries(Arc::new(std::mem::take(&mut page))), charge));
        self.add(page).await
    }

    /// Adds counts that are in order of key. No merge of it may be open.
    pub async fn add(&self, page: Vec<(K, V)>) -> Outcome<()> {
        if page.is_empty() {
            return Ok(());
        }
        let bytes = page.iter().map(|(key, amount)| size_of::<K>() + key.heap() + amount.listed()).sum();
        let (mut runs, mut run) = (self.make_room(bytes).await?, Writer::new(self.scratch));
        for (key, amount) in page {
            run.push(key, amount).await?;
        }
        runs.all.push_back(run.finish()?);
        Ok(())
    }

    /// The runs, which have been added up if the file would be crowded by so many more bytes.
    async fn make_room(&self, bytes: usize) -> Outcome<MutexGuard<'_, Runs>> {
        let mut runs = self.runs.lock().await;
        if self.scratch.is_crowded_by(bytes) && runs.total(|run| run.bytes) > runs.summed + runs.summed / 8 {
            self.reduce(&mut runs, 0).await?;
            runs.summed = runs.total(|run| run.bytes);
        }
        Ok(runs)
    }

    /// Reads all that has been added, from the least key on.
    pub async fn merged(&self) -> Outcome<Merged<'a, K, V>> {
        let mut runs = self.runs.lock().await;
        self.reduce(&mut runs, OPEN_MEMORY).await?;
        self.open(runs.all.make_contiguous(), self.kept.get().map(|(page, _)| page.clone()), false).await
    }

    /// Adds runs up, oldest first, until there is one or all can be read in so much memory.
    async fn reduce(&self, runs: &mut Runs, goal: usize) -> Outcome<()> {
        if std::mem::replace(&mut runs.is_torn, true) {
            return Err(Fault::elsewhere("a search's temporary file was left unfinished"));
        }
        let mut memory = runs.total(|run| run.memory);
        while runs.all.len() > 1 && memory > goal {
            let (mut inputs, mut taken, mut widest) = (Vec::new(), 0, 0);
            while let Some(run) = runs.all.pop_front_if(|next| {
                inputs.len() < 2 || (taken + next.memory <= PASS_MEMORY && memory - taken + widest > goal)
            }) {
                (taken, widest) = (taken + run.memory, run.memory.max(widest));
                inputs.push(run);
            }
            let sum = Box::pin(self.pass(&inputs)).await?;
            memory = memory - taken + sum.memory;
            runs.all.push_back(sum);
        }
        runs.is_torn = false;
        Ok(())
    }

    /// Writes the sum of some runs in their place.
    async fn pass(&self, inputs: &[Written]) -> Outcome<Written> {
        let (mut merged, mut run) = (self.open(inputs, None, true).await?, Writer::new(self.scratch));
        while let Some((key, mut sum)) = merged.next_part().await? {
            while merged.peek() == Some(&key) && sum.listed() <= SLICE.max(key.heap()) {
                merged.next_part().await?.into_iter().for_each(|(_, amount)| sum.add(amount));
            }
            run.push(key, sum).await?;
        }
        run.finish()
    }

    async fn open(&self, runs: &[Written], page: Option<Page<K, V>>, frees: bool) -> Outcome<Merged<'a, K, V>> {
        let _memory =
            self.room.take(runs.iter().map(|run| run.memory).sum(), if frees { PASS_MEMORY } else { OPEN_MEMORY })?;
        let run = |blocks, bytes, page| Run { blocks, next: 0, bytes, page, read: 0, amount: V::default() };
        let mut runs = Vec::from_iter(runs.iter().map(|written| run(written.blocks.clone(), Bytes::new(), None)));
        runs.extend(page.map(|page| match page {
            Page::Entries(entries) => run(Arc::default(), Bytes::new(), Some(entries)),
            Page::Encoded(bytes) => run(Arc::default(), bytes, None),
        }));
        let mut merged = Merged { scratch: self.scratch, runs, heads: BinaryHeap::new(), unpaused: 0, frees, _memory };
        for run in 0..merged.runs.len() {
            merged.advance(run)?;
            pause_if_due(&mut merged.unpaused).await;
        }
        Ok(merged)
    }
}

struct Run<K, V> {
    blocks: Arc<[Block]>,
    next: usize,
    /// The current block, or else the page that it is, and how much of that has been read.
    bytes: Bytes,
    page: Option<Arc<Vec<(K, V)>>>,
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
    /// Whether it is the last to read its blocks.
    frees: bool,
    _memory: Taken,
}

impl<K: Key + DeserializeOwned, V: Amount + DeserializeOwned> Merged<'_, K, V> {
    /// The key that comes next.
    pub fn peek(&self) -> Option<&K> {
        self.heads.peek().map(|Reverse((key, ..))| key)
    }

    pub async fn next(&mut self) -> Outcome<Option<(K, V)>> {
        let Some((key, mut sum)) = self.next_part().await? else { return Ok(None) };
        while self.peek() == Some(&key) {
            self.next_part().await?.into_iter().for_each(|(_, amount)| sum.add(amount));
        }
        Ok(Some((key, sum)))
    }

    /// The next key with only a part of its amount, for amounts that may be too large to add up in memory.
    pub async fn next_part(&mut self) -> Outcome<Option<(K, V)>> {
        pause_if_due(&mut self.unpaused).await;
        let Some(Reverse((key, run))) = self.heads.pop() else { return Ok(None) };
        let amount = std::mem::take(&mut self.runs[run].amount);
        self.advance(run)?;
        Ok(Some((key, amount)))
    }

    fn advance(&mut self, index: usize) -> Outcome<()> {
        let run = &mut self.runs[index];
        if let Some(page) = &run.page {
            if let Some((key, amount)) = page.get(run.read).cloned() {
                self.unpaused += size_of::<K>() + key.heap();
                (run.read, run.amount) = (run.read + 1, amount);
                self.heads.push(Reverse((key, index)));
            }
            return Ok(());
        }
        if run.bytes.is_empty() {
            let Some(&block) = run.blocks.get(run.next) else { return Ok(()) };
            (run.bytes, run.read, run.next) = (self.scratch.read(block)?.into(), 0, run.next + 1);
            if self.frees {
                self.scratch.free(block);
            }
        }
        let ((key, amount), rest) = postcard::take_from_bytes(&run.bytes[run.read..]).map_err(Fault::elsewhere)?;
        self.unpaused += run.bytes.len() - rest.len() - run.read;
        (run.read, run.amount) = (run.bytes.len() - rest.len(), amount);
        if run.read == run.bytes.len() {
            run.bytes = Bytes::new();
        }
        self.heads.push(Reverse((key, index)));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::{
        collections::BTreeMap,
        io::{Seek, Write},
    };

    use futures::FutureExt;
    use tidewrack_engine::{Class, Engine, Work};

    use super::*;

    fn search() -> (Scratch, Work, Engine) {
        let engine = crate::test_engine();
        (Scratch::new(&std::env::temp_dir(), &Arc::default(), &Arc::default()), engine.work(1, Class::Search), engine)
    }

    async fn all(mut merged: Merged<'_, String>) -> Vec<(String, u64)> {
        let mut found = Vec::new();
        while let Some(entry) = merged.next().await.unwrap() {
            found.push(entry);
        }
        found
    }

    fn long(number: usize) -> String {
        format!("{number:04}{}", "x".repeat(50_000 + number * 7_919 % 50_000))
    }

    #[tokio::test]
    async fn runs_on_disk_add_up_and_damage_is_noticed() {
        let (scratch, work, engine) = search();
        let (spill, mut expected) = (Spill::new(&scratch, Room::new(&engine, &work, 0)), BTreeMap::new());
        for step in 1..=7_u64 {
            let page = Vec::from_iter((0..(step - 1) * 5_000).map(|at| (format!("{:020}", at * step), step)));
            page.iter().for_each(|(key, count)| *expected.entry(key.clone()).or_default() += count);
            if step % 3 == 0 { spill.keep(page, work.charge(0)).await } else { spill.add(page).await }.unwrap();
        }
        assert!(scratch.file.lock().0.is_rolled());
        assert_eq!(all(spill.merged().await.unwrap()).await, Vec::<(String, u64)>::from_iter(expected));

        scratch.file.lock().0.rewind().unwrap();
        scratch.file.lock().0.write_all(b"\x14x").unwrap();
        assert!(spill.merged().await.is_err());
    }

    #[tokio::test]
    async fn many_runs_of_long_keys_are_read_in_little_memory() {
        let (scratch, work, engine) = search();
        let spill = Spill::new(&scratch, Room::new(&engine, &work, 0));
        for run in 0..600 {
            spill.add(vec![(long(run * 7 % 300), 1)]).await.unwrap();
        }
        let merged = spill.merged().await.unwrap();
        let keys = merged.heads.iter().map(|Reverse((key, _))| key.len());
        assert!(keys.chain(merged.runs.iter().map(|run| run.bytes.len())).sum::<usize>() <= OPEN_MEMORY);
        assert!(all(merged).await.into_iter().eq((0..300).map(|number| (long(number), 2))));
    }

    #[tokio::test]
    async fn only_distinct_keys_count_toward_the_limit_of_the_file() {
        let (mut scratch, work, engine) = search();
        scratch.most = 4 << 20;
        let spill = Spill::new(&scratch, Room::new(&engine, &work, 0));
        for run in 0..400 {
            spill.add(vec![(long(run % 20), 1), (long(20 + run % 20), 1)]).await.unwrap();
        }
        assert!(all(spill.merged().await.unwrap()).await.into_iter().eq((0..40).map(|number| (long(number), 20))));
        assert!(scratch.file.lock().1.len < 6 << 20, "the room of runs is used again");
        assert!(spill.add((40..80).map(|number| (long(number), 1)).collect()).await.is_err());
    }

    #[tokio::test]
    async fn a_pass_that_was_dropped_leaves_no_partial_counts() {
        let (scratch, work, engine) = search();
        let spill = Spill::<String>::new(&scratch, Room::new(&engine, &work, 0));
        for run in 0..60 {
            spill.add(vec![(long(run), 1)]).await.unwrap();
        }
        assert!(tokio::task::unconstrained(spill.merged()).now_or_never().is_none());
        assert!(spill.merged().await.is_err());
    }
}
