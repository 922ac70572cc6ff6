//! Keeps the keys of the groups that lead so far. Later groups may push any of them out, so only those that are left at the end are
//! results, and must fit in memory. Until then the rest wait in the search's file.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tidewrack_index::{GroupKey, Key, pause};

use crate::{
    base::fault::{Fault, Outcome},
    read::memory::{Block, Room, Scratch},
};

pub struct Shelf<'a> {
    scratch: &'a Scratch,
    memory: AtomicUsize,
    most: usize,
}

/// A key, which leaves its shelf when it is dropped.
pub struct Shelved<'a> {
    shelf: &'a Shelf<'a>,
    place: Place,
}

enum Place {
    Memory(GroupKey),
    File(Block),
}

impl<'a> Shelf<'a> {
    pub fn new(scratch: &'a Scratch, room: &Room<'_>) -> Self {
        Self { scratch, memory: 0.into(), most: room.most() / 4 }
    }

    pub fn memory(&self) -> usize {
        self.memory.load(Relaxed)
    }

    pub fn put(&self, key: GroupKey) -> Outcome<Shelved<'_>> {
        let place = if self.memory() + key.heap() <= self.most {
            self.memory.fetch_add(key.heap(), Relaxed);
            Place::Memory(key)
        } else {
            Place::File(self.scratch.write(&postcard::to_stdvec(&key).expect("keys are plain data"))?)
        };
        Ok(Shelved { shelf: self, place })
    }
}

impl Shelved<'_> {
    pub async fn take(self) -> Outcome<GroupKey> {
        match &self.place {
            Place::Memory(key) => Ok(key.clone()),
            Place::File(block) => {
                pause().await;
                postcard::from_bytes(&self.shelf.scratch.read(*block)?).map_err(Fault::elsewhere)
            }
        }
    }
}

impl Drop for Shelved<'_> {
    fn drop(&mut self) {
        match &self.place {
            Place::Memory(key) => _ = self.shelf.memory.fetch_sub(key.heap(), Relaxed),
            Place::File(block) => self.shelf.scratch.free(*block),
        }
    }
}
