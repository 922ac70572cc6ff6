//! Long ranges outside the plan that are always read whole, kept in one piece so that readers share them and copy nothing.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use bytes::Bytes;
use tokio::time::Instant;

/// A range gives way to a new one only after this long unused. A scan of more than fit would otherwise keep none.
const IDLE: Duration = Duration::from_secs(10);

type Key = (u128, u64, u64);

#[derive(Default)]
pub(super) struct Wholes {
    entries: BTreeMap<Key, (Bytes, Instant)>,
    by_use: BTreeSet<(Instant, Key)>,
    pub bytes: usize,
}

impl Wholes {
    pub fn get(&mut self, id: u128, range: &Range<u64>, now: Instant) -> Option<Bytes> {
        let key = (id, range.start, range.end);
        let (bytes, used) = self.entries.get_mut(&key)?;
        self.by_use.remove(&(std::mem::replace(used, now), key));
        self.by_use.insert((now, key));
        Some(bytes.clone())
    }

    /// Keeps a range if that leaves them all within `room`.
    pub fn offer(&mut self, id: u128, start: u64, bytes: Bytes, room: usize, now: Instant) {
        let key = (id, start, start + bytes.len() as u64);
        let Some(left) = room.checked_sub(bytes.len()).filter(|_| !self.entries.contains_key(&key)) else { return };
        self.shrink(left, |used| now.saturating_duration_since(used) >= IDLE);
        if self.bytes <= left {
            self.bytes += bytes.len();
            self.entries.insert(key, (bytes, now));
            self.by_use.insert((now, key));
        }
    }

    /// Drops the least recently used until they fit in `room`, or the next may not go.
    pub fn shrink(&mut self, room: usize, may_go: impl Fn(Instant) -> bool) {
        while let Some(&(used, key)) = self.by_use.first().filter(|(used, _)| self.bytes > room && may_go(*used)) {
            self.by_use.remove(&(used, key));
            self.bytes -= self.entries.remove(&key).map_or(0, |(bytes, _)| bytes.len());
        }
    }

    pub fn objects(&self) -> impl Iterator<Item = u128> {
        self.entries.keys().map(|&(id, ..)| id)
    }

    pub fn forget(&mut self, objects: &BTreeSet<u128>) {
        for (key, (bytes, used)) in self.entries.extract_if(.., |(id, ..), _| objects.contains(id)) {
            self.by_use.remove(&(used, key));
            self.bytes -= bytes.len();
        }
    }
}
