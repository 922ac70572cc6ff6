//! A member's vote and log, in memory.

use std::collections::VecDeque;
use std::ops::{Bound, RangeBounds};

use openraft::{EntryPayload, LogIdOptionExt};

use super::types::{Entry, LogId, Membership, Vote};

/// What an entry is taken to cost besides its command, so that one limit bounds both bytes and entries.
const ENTRY_OVERHEAD: usize = 128;

/// The memory that an entry is charged.
pub fn weight(entry: &Entry) -> usize {
    match &entry.payload {
        EntryPayload::Normal(command) => ENTRY_OVERHEAD + command.0.len(),
        _ => ENTRY_OVERHEAD,
    }
}

#[derive(Debug, Clone, Default, PartialEq)]
pub struct Log {
    pub vote: Option<Vote>,
    /// The entry before the first one held.
    pub purged: Option<LogId>,
    entries: VecDeque<Entry>,
    weight: usize,
}

impl Log {
    pub fn last(&self) -> Option<LogId> {
        self.entries.back().map(|entry| entry.log_id.clone()).or_else(|| self.purged.clone())
    }

    /// The weight of all entries.
    pub fn weight(&self) -> usize {
        self.weight
    }

    /// Whether this log continues the one that ends with `id`.
    pub fn holds(&self, id: &LogId) -> bool {
        self.purged.as_ref() == Some(id) || self.range(id.index..).next().is_some_and(|entry| entry.log_id == *id)
    }

    /// The entries with these indexes.
    pub fn range(&self, range: impl RangeBounds<u64>) -> impl DoubleEndedIterator<Item = &Entry> {
        let start = match range.start_bound() {
            Bound::Included(index) => self.position(*index),
            Bound::Excluded(index) => self.position(index.saturating_add(1)),
            Bound::Unbounded => 0,
        };
        let end = match range.end_bound() {
            Bound::Included(index) => self.position(index.saturating_add(1)),
            Bound::Excluded(index) => self.position(*index),
            Bound::Unbounded => self.entries.len(),
        };
        self.entries.range(start..end.max(start))
    }

    /// The first entries of `range`, up to the one that takes their weight to `limit`.
    pub fn batch(&self, range: impl RangeBounds<u64>, limit: usize) -> Vec<Entry> {
        let mut taken = 0;
        let fits = |entry: &&Entry| {
            let before = taken;
            taken += weight(entry);
            before < limit
        };
        self.range(range).take_while(fits).cloned().collect()
    }

    /// The last membership among the entries.
    pub fn membership(&self) -> Option<Membership> {
        self.entries.iter().rev().find_map(|entry| match &entry.payload {
            EntryPayload::Membership(members) => Some(Membership::new(Some(entry.log_id.clone()), members.clone())),
            _ => None,
        })
    }

    /// The index to purge through so that `keep` of weight stays at or before `upto`.
    pub fn purge_point(&self, upto: u64, keep: usize) -> Option<u64> {
        let mut kept = 0;
        let first_beyond = self.range(..=upto).rev().find(|entry| {
            kept += weight(entry);
            kept > keep
        });
        first_beyond.map(|entry| entry.log_id.index)
    }

    /// Adds an entry, in place of any at or after its index.
    pub fn push(&mut self, entry: Entry) {
        self.truncate(entry.log_id.index);
        self.weight += weight(&entry);
        self.entries.push_back(entry);
    }

    /// Drops the entries from `index` on.
    pub fn truncate(&mut self, index: u64) {
        while let Some(entry) = self.entries.pop_back_if(|entry| entry.log_id.index >= index) {
            self.weight -= weight(&entry);
        }
    }

    /// Drops the entries up to and including `upto`.
    pub fn purge(&mut self, upto: LogId) {
        while let Some(entry) = self.entries.pop_front_if(|entry| entry.log_id.index <= upto.index) {
            self.weight -= weight(&entry);
        }
        self.purged = Some(upto);
    }

    /// Makes the log continue a snapshot that ends with `last`. A snapshot is committed, so entries that fall short
    /// of it or contradict it are of no further use.
    pub fn rebase(&mut self, last: &Option<LogId>) {
        if !last.as_ref().is_some_and(|id| self.holds(id)) {
            self.truncate(0);
            self.purged = last.clone();
        }
    }

    /// The index of the next entry.
    pub fn next_index(&self) -> u64 {
        self.last().next_index()
    }

    fn position(&self, index: u64) -> usize {
        self.entries.partition_point(|entry| entry.log_id.index < index)
    }
}
