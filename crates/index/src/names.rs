//! Numbers for strings that recur: fields, span names and services.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::HashTable;

use crate::Result;
use crate::budget::{self, Pace, heap};
use crate::codec::{Cursor, put_bytes, put_len, utf8};

/// The first table of [`Names`] holds so many, and the rest go to one of [`SHARDS`] others.
const FIRST_TABLE: u32 = 28_000;
const SHARDS: u64 = 64;

/// Strings, numbered in the order they came.
#[derive(Debug, Default, Clone)]
pub(crate) struct NameList {
    text: String,
    ends: Vec<usize>,
    /// No name is longer.
    longest: usize,
}

impl NameList {
    pub fn len(&self) -> u32 {
        self.ends.len() as u32
    }

    /// The name with this number; empty if there is none.
    #[inline]
    pub fn get(&self, id: u32) -> &str {
        self.ends.get(id as usize).map_or("", |&end| &self.text[self.start(id)..end])
    }

    /// The length of all names together.
    pub fn bytes(&self) -> usize {
        self.text.len()
    }

    pub fn longest(&self) -> usize {
        self.longest
    }

    pub fn iter(&self) -> impl Iterator<Item = &str> {
        (0..self.len()).map(|id| self.get(id))
    }

    pub fn push(&mut self, name: &str) {
        if self.text.len() > 16 << 20 && self.text.capacity() - self.text.len() < name.len() {
            self.text.reserve_exact(name.len().max(self.text.len() / 4));
        }
        self.text.push_str(name);
        self.ends.push(self.text.len());
        self.longest = self.longest.max(name.len());
    }

    pub fn append(&mut self, mut more: NameList) {
        more.ends.iter_mut().for_each(|end| *end += self.text.len());
        self.longest = self.longest.max(more.longest);
        budget::append(&mut self.ends, more.ends);
        if more.text.len() > self.text.len() {
            more.text.insert_str(0, &self.text);
            self.text = more.text;
        } else {
            self.text.push_str(&more.text);
        }
    }

    /// The names from this number on.
    pub fn from(&self, first: u32) -> NameList {
        let start = self.start(first);
        let ends = self.ends[first as usize..].iter().map(|end| end - start).collect();
        NameList { text: self.text[start..].to_owned(), ends, longest: self.longest }
    }

    /// The same without a copy.
    pub fn into_from(mut self, first: u32) -> NameList {
        let start = self.start(first);
        self.text.drain(..start);
        self.ends.drain(..first as usize);
        self.ends.iter_mut().for_each(|end| *end -= start);
        self
    }

    #[inline]
    fn start(&self, id: u32) -> usize {
        id.checked_sub(1).and_then(|before| self.ends.get(before as usize)).map_or(0, |&end| end)
    }

    pub fn memory(&self) -> usize {
        self.text.capacity() + heap(&self.ends)
    }

    /// The most bytes that [`NameList::write`] takes.
    pub fn stored_len(&self) -> usize {
        self.text.len() + self.text.len() / 64 + self.ends.len() + 5
    }

    /// Writes how many names there are, then each after its length.
    pub fn write(&self, out: &mut Vec<u8>) {
        put_len(out, self.ends.len());
        self.iter().for_each(|name| put_bytes(out, name.as_bytes()));
    }

    pub fn read(bytes: &mut Cursor) -> Result<NameList> {
        let (count, mut ahead) = (bytes.count()?, *bytes);
        let len = (0..count).try_fold(0, |len, _| ahead.bytes().map(|name| len + name.len()))?;
        let mut names = NameList::with_capacity(count, len);
        for _ in 0..count {
            names.push(utf8(bytes.bytes()?)?);
        }
        Ok(names)
    }

    /// [`NameList::write`] for a batch's names, which can be millions.
    pub async fn write_paced(&self, out: &mut Vec<u8>, pace: &mut Pace) {
        put_len(out, self.ends.len());
        for name in self.iter() {
            put_bytes(out, name.as_bytes());
            pace.spent(20 + name.len()).await;
        }
    }

    /// [`NameList::read`] for the same.
    pub async fn read_paced(bytes: &mut Cursor<'_>, pace: &mut Pace) -> Result<NameList> {
        let (count, mut ahead, mut len) = (bytes.count()?, *bytes, 0);
        for _ in 0..count {
            len += ahead.bytes()?.len();
            pace.spent(10).await;
        }
        let mut names = NameList::with_capacity(count, len);
        for _ in 0..count {
            let name = utf8(bytes.bytes()?)?;
            names.push(name);
            pace.spent(20 + name.len()).await;
        }
        Ok(names)
    }

    fn with_capacity(count: usize, len: usize) -> NameList {
        NameList { text: String::with_capacity(len), ends: Vec::with_capacity(count), longest: 0 }
    }
}

/// A [`NameList`] that gives the same string the same number.
#[derive(Debug, Default)]
pub(crate) struct Names {
    pub list: NameList,
    ids: HashTable<u32>,
    /// One table of millions would take far too long to grow.
    shards: Vec<HashTable<u32>>,
    hasher: RandomState,
}

/// Shards get unequal parts of the hashes, so that they don't all grow at the same moment.
fn shard_of(hash: u64) -> usize {
    let part = hash >> 32 & 0xffff;
    (((part + ((part * part) >> 16)) * SHARDS) >> 17) as usize
}

impl Names {
    #[inline]
    pub fn id(&mut self, name: &str) -> u32 {
        self.find(name).unwrap_or_else(|| self.push(name))
    }

    #[inline]
    pub fn find(&self, name: &str) -> Option<u32> {
        let (hash, is_it) = (self.hasher.hash_one(name), |&id: &u32| self.list.get(id) == name);
        self.ids.find(hash, is_it).or_else(|| self.shards.get(shard_of(hash))?.find(hash, is_it)).copied()
    }

    /// Adds a name under the next number, without looking for it.
    pub fn push(&mut self, name: &str) -> u32 {
        let Names { list, ids, shards, hasher } = self;
        let (id, hash) = (list.len(), hasher.hash_one(name));
        list.push(name);
        if id == FIRST_TABLE {
            shards.resize_with(SHARDS as usize, HashTable::new);
        }
        shards.get_mut(shard_of(hash)).unwrap_or(ids).insert_unique(hash, id, |&id| hasher.hash_one(list.get(id)));
        id
    }

    pub fn memory(&self) -> usize {
        self.list.memory() + self.shards.iter().chain([&self.ids]).map(HashTable::allocation_size).sum::<usize>()
    }
}
