//! Numbers for strings that recur: fields, span names and services.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::HashTable;

use crate::Result;
use crate::budget::heap;
use crate::codec::{Cursor, put_bytes, put_len, utf8};

/// The first table of [`Names`] holds so many, and the rest go to one of [`SHARDS`] others.
const FIRST_TABLE: u32 = 28_000;
const SHARDS: u64 = 64;

/// Strings, numbered in the order they came.
#[derive(Debug, Default, Clone)]
pub(crate) struct NameList {
    text: String,
    ends: Vec<usize>,
}

impl NameList {
    pub fn len(&self) -> u32 {
        self.ends.len() as u32
    }

    /// The name with this number; empty if there is none.
    #[inline]
    pub fn get(&self, id: u32) -> &str {
        let start = id.checked_sub(1).and_then(|before| self.ends.get(before as usize)).map_or(0, |&end| end);
        self.ends.get(id as usize).map_or("", |&end| &self.text[start..end])
    }

    pub fn iter(&self) -> impl Iterator<Item = &str> {
        (0..self.len()).map(|id| self.get(id))
    }

    pub fn push(&mut self, name: &str) {
        self.text.push_str(name);
        self.ends.push(self.text.len());
    }

    pub fn append(&mut self, more: NameList) {
        let len = self.text.len();
        self.text.push_str(&more.text);
        self.ends.extend(more.ends.iter().map(|end| len + end));
    }

    /// The names from this number on.
    pub fn from(&self, first: u32) -> NameList {
        let start = first.checked_sub(1).map_or(0, |before| self.ends[before as usize]);
        let ends = self.ends[first as usize..].iter().map(|end| end - start).collect();
        NameList { text: self.text[start..].to_owned(), ends }
    }

    pub fn memory(&self) -> usize {
        self.text.capacity() + heap(&self.ends)
    }

    /// Writes how many names there are, then each after its length.
    pub fn write(&self, out: &mut Vec<u8>) {
        put_len(out, self.ends.len());
        self.iter().for_each(|name| put_bytes(out, name.as_bytes()));
    }

    pub fn read(bytes: &mut Cursor) -> Result<NameList> {
        let mut names = NameList::default();
        for _ in 0..bytes.count()? {
            names.push(utf8(bytes.bytes()?)?);
        }
        Ok(names)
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
