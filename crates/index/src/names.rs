//! Numbers for strings that recur: fields, span names and services.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::HashTable;

use crate::Result;
use crate::budget::heap;
use crate::codec::{Cursor, put_bytes, put_len, utf8};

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
    hasher: RandomState,
}

impl Names {
    #[inline]
    pub fn id(&mut self, name: &str) -> u32 {
        self.find(name).unwrap_or_else(|| self.push(name))
    }

    #[inline]
    pub fn find(&self, name: &str) -> Option<u32> {
        self.ids.find(self.hasher.hash_one(name), |&id| self.list.get(id) == name).copied()
    }

    /// Adds a name under the next number, without looking for it.
    pub fn push(&mut self, name: &str) -> u32 {
        let Names { list, ids, hasher } = self;
        let id = list.len();
        list.push(name);
        ids.insert_unique(hasher.hash_one(name), id, |&id| hasher.hash_one(list.get(id)));
        id
    }

    pub fn memory(&self) -> usize {
        self.list.memory() + self.ids.allocation_size()
    }
}
