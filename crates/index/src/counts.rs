//! Counts by key, in bounded memory however many keys there are.
//!
//! [`Counts`] that outgrow their room keep the least keys, and say where they were cut. The counts below the cut are
//! exact, also after adding those of other sources. Whoever needs the rest asks again, from the cut on.

use std::borrow::{Borrow, Cow};
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewrack_spans::TraceId;
use tidewrack_spans::query::Having;

use crate::{
    CallFacets, CallListing, GroupKey, Grouping, Groups, Leaders, ListedNote, NoteListing, Ranking, Sighting, Sightings,
};

/// So many keys are gathered in a map before they are sorted in with the rest.
const RECENT: usize = 1 << 13;

/// Something to count by.
pub trait Key: Ord + Clone {
    /// The memory that it holds on the heap.
    fn heap(&self) -> usize {
        0
    }
}

impl Key for TraceId {}
impl Key for String {
    fn heap(&self) -> usize {
        self.len() + 16
    }
}

/// What is added up for a key: a number of spans, and perhaps more.
pub trait Amount: Default + Clone {
    /// Adds that of other spans.
    fn add(&mut self, other: Self);

    /// The number of spans.
    fn spans(&self) -> u64;

    /// The memory that it holds on the heap,
    fn heap(&self) -> usize {
        0
    }

    /// and the part of that which grows with the spans.
    fn listed(&self) -> usize {
        0
    }

    /// Takes about so many bytes of that out, if it has more.
    fn split_off(&mut self, _bytes: usize) -> Option<Self> {
        None
    }
}

impl Amount for u64 {
    fn add(&mut self, other: u64) {
        *self += other;
    }

    fn spans(&self) -> u64 {
        *self
    }
}

/// The counts of the least keys.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts<K, V = u64> {
    /// In order and distinct, but for those that were added since it was last settled.
    entries: Vec<(K, V)>,
    cut: Option<K>,
    /// The sum of the counts from the cut on.
    left_out: u64,
    room: usize,
    /// Format 6 sends it, and only groups had a use for it.
    is_indivisible: bool,
    bytes: usize,
    settled_bytes: usize,
}

impl<K, V> Default for Counts<K, V> {
    fn default() -> Self {
        let (entries, room) = (Vec::new(), usize::MAX);
        Counts { entries, cut: None, left_out: 0, room, is_indivisible: false, bytes: 0, settled_bytes: 0 }
    }
}

pub(crate) fn weight<K: Key, V: Amount>(key: &K, amount: &V) -> usize {
    size_of::<(K, V)>() + key.heap() + amount.heap()
}

fn spans<K, V: Amount>(entries: &[(K, V)]) -> u64 {
    entries.iter().map(|(_, amount)| amount.spans()).sum()
}

impl<K: Key, V: Amount> Counts<K, V> {
    /// As many of some counts as fit in `room` bytes.
    pub(crate) fn of(entries: Vec<(K, V)>, room: usize) -> Self {
        let mut counts = Counts { entries, room, ..Counts::default() };
        counts.settle();
        counts
    }

    /// Adds the counts of another source, and keeps to the room of those.
    pub fn add(&mut self, other: Counts<K, V>) {
        self.room = self.room.min(other.room);
        self.cut = self.cut.take().into_iter().chain(other.cut).min();
        self.left_out += other.left_out;
        self.extend(other.entries.into_iter());
    }

    fn extend(&mut self, entries: impl ExactSizeIterator<Item = (K, V)>) {
        self.entries.reserve_exact(entries.len());
        for (key, amount) in entries {
            if self.cut.as_ref().is_some_and(|cut| key >= *cut) {
                self.left_out += amount.spans();
                continue;
            }
            self.bytes += weight(&key, &amount);
            self.entries.push((key, amount));
        }
        if self.bytes > self.settled_bytes + self.settled_bytes / 4 {
            self.settle();
        }
    }

    fn settle(&mut self) {
        if self.bytes == self.settled_bytes && self.cut.is_none() && (1..=self.room).contains(&self.bytes) {
            return;
        }
        // The stable sort only has to merge the sorted runs that were appended.
        self.entries.sort_by(|a, b| a.0.cmp(&b.0));
        self.entries.dedup_by(|next, kept| {
            let is_same = next.0 == kept.0;
            if is_same {
                kept.1.add(std::mem::take(&mut next.1));
            }
            is_same
        });
        let all = spans(&self.entries);
        self.entries.truncate(self.entries.partition_point(|(key, _)| self.cut.as_ref().is_none_or(|cut| key < cut)));
        let (mut kept, mut bytes) = (0, 0);
        for (key, amount) in &self.entries {
            // The first key is kept however long it is, or asking again would get no further.
            if kept > 0 && bytes + weight(key, amount) > self.room {
                break;
            }
            (kept, bytes) = (kept + 1, bytes + weight(key, amount));
        }
        if let Some((cut, _)) = self.entries.drain(kept..).next() {
            self.cut = Some(cut);
        }
        self.left_out += all - spans(&self.entries);
        self.entries.shrink_to_fit();
        (self.bytes, self.settled_bytes) = (bytes, bytes);
    }

    /// The memory that it holds.
    pub fn memory(&self) -> usize {
        self.bytes + self.cut.as_ref().map_or(0, Key::heap)
    }

    /// How many keys it has.
    pub fn keys(&mut self) -> usize {
        self.settle();
        self.entries.len()
    }

    /// About how many pages the keys from the cut on would fill, if they are like those before it.
    pub fn pages_left(&mut self) -> f64 {
        self.settle();
        self.left_out as f64 / spans(&self.entries).max(1) as f64
    }

    /// The counts in order of key, and the least key that was left out.
    pub fn into_page(mut self) -> (Vec<(K, V)>, Option<K>) {
        self.settle();
        (self.entries, self.cut)
    }
}

/// Makes one source's [`Counts`].
pub(crate) struct Counter<K, V = u64> {
    first: K,
    counts: Counts<K, V>,
    recent: BTreeMap<K, V>,
    recent_bytes: usize,
}

impl<K: Key> Counter<K> {
    /// Counts a key once more. Returns about how many nanoseconds that took.
    #[inline]
    pub fn count<Q: Ord + ToOwned<Owned = K> + ?Sized>(&mut self, key: &Q) -> usize
    where
        K: Borrow<Q>,
    {
        self.add(Cow::Borrowed(key), 1)
    }
}

impl<K: Key, V: Amount> Counter<K, V> {
    /// It counts the keys from `first` on, as far as `room` bytes allow.
    pub fn new(first: K, room: usize) -> Self {
        Counter { first, counts: Counts { room, ..Counts::default() }, recent: BTreeMap::new(), recent_bytes: 0 }
    }

    /// Adds to what a key has. Returns about how many nanoseconds that took.
    #[inline]
    pub fn add<Q: Ord + ToOwned<Owned = K> + ?Sized>(&mut self, key: Cow<Q>, amount: V) -> usize
    where
        K: Borrow<Q>,
    {
        if *key < *self.first.borrow() {
            return 10;
        }
        if self.counts.cut.as_ref().is_some_and(|cut| *key >= *cut.borrow()) {
            self.counts.left_out += amount.spans();
            return 10;
        }
        let nanos = if let Some(known) = self.recent.get_mut(&*key) {
            known.add(amount);
            30
        } else {
            let key = key.into_owned();
            self.recent_bytes += weight(&key, &amount);
            self.recent.insert(key, amount);
            400
        };
        if self.recent.len() == RECENT || self.recent_bytes > self.counts.room / 4 {
            self.flush();
        }
        nanos
    }

    fn flush(&mut self) {
        self.counts.extend(std::mem::take(&mut self.recent).into_iter());
        self.recent_bytes = 0;
    }

    /// The most that it holds until it has counted [`RECENT`] more short keys. Sorting takes a second copy.
    pub fn memory(&self) -> usize {
        2 * (self.counts.memory() + 2 * self.recent_bytes)
    }

    pub fn finish(mut self) -> Counts<K, V> {
        self.flush();
        self.counts.settle();
        self.counts
    }
}

/// What to count matching spans by. Each comes with the least key that is wanted.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Breakdown {
    /// Ways to group them.
    pub groups: BTreeMap<Grouping, GroupKey>,
    /// Their traces.
    pub trace: Option<TraceId>,
    /// When each trace's matches start.
    pub sightings: Option<Sightings>,
    /// The matches themselves, which are notes.
    pub notes: Option<NoteListing>,
    /// The most bytes that each of the counts keeps.
    pub room: usize,
    /// Whether fewer spans can't be asked for. Otherwise a page is empty if the numbers that its first group lists don't fit.
    pub is_indivisible: bool,
    /// What it takes to pair the calls among them with those of other sources.
    #[serde(with = "crate::stored::since_7")]
    pub calls: Option<Box<CallListing>>,
    /// With this, a [trace](Self::trace) is not counted by its spans, but as one of the [`Judged`](crate::Judged).
    #[serde(with = "crate::stored::since_7")]
    pub having: Option<Box<Having>>,
    /// Those with the greatest numbers.
    #[serde(with = "crate::stored::since_7")]
    pub ranking: Option<Box<Ranking>>,
}

impl Breakdown {
    /// Asks for these from their first groups on.
    pub fn of(groupings: impl IntoIterator<Item = Grouping>, room: usize) -> Breakdown {
        let groups = groupings.into_iter().map(|grouping| (grouping, GroupKey::default())).collect();
        Breakdown { groups, room, ..Breakdown::default() }
    }
}

/// Counts of matching spans. Those that the [`Breakdown`] did not ask for are empty.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Facets {
    /// For each grouping in order. Without matches there may be none.
    pub groups: Vec<Groups>,
    /// By trace.
    pub trace: Counts<TraceId>,
    /// What was seen of each trace. Only the keys matter.
    pub sightings: Counts<Sighting>,
    /// The notes that were found. Only the keys matter.
    pub notes: Counts<ListedNote>,
    /// What was listed of calls, if anything.
    #[serde(with = "crate::stored::since_7")]
    pub calls: Option<Box<CallFacets>>,
    /// The answer to a ranking.
    #[serde(with = "crate::stored::since_7")]
    pub leaders: Option<Box<Leaders>>,
}

impl Facets {
    /// Adds the counts of another source.
    pub fn add(&mut self, other: Facets) {
        self.groups.resize_with(self.groups.len().max(other.groups.len()), Groups::default);
        self.groups.iter_mut().zip(other.groups).for_each(|(groups, more)| groups.add(more));
        self.trace.add(other.trace);
        self.sightings.add(other.sightings);
        self.notes.add(other.notes);
        other.calls.into_iter().for_each(|more| self.calls.get_or_insert_default().add(*more));
        self.leaders =
            self.leaders.take().into_iter().chain(other.leaders).reduce(|all, more| all.with(more.ranks).into());
    }

    /// The memory that it holds.
    pub fn memory(&self) -> usize {
        self.groups.iter().map(Groups::memory).sum::<usize>()
            + self.trace.memory()
            + self.sightings.memory()
            + self.notes.memory()
            + self.calls.as_ref().map_or(0, |calls| calls.memory())
            + self.leaders.as_ref().map_or(0, |leaders| size_of_val(&leaders.ranks[..]))
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    proptest! {
        #[test]
        fn pages_of_any_room_add_up_to_the_exact_counts(sources in vec(vec("[a-c]{0,4}", 0..60), 0..6), room in 0..2000usize) {
            let mut expected = BTreeMap::<String, u64>::new();
            sources.iter().flatten().for_each(|key| *expected.entry(key.clone()).or_default() += 1);
            let (mut found, mut next) = (Vec::new(), Some(String::new()));
            while let Some(first) = next {
                let mut sum = Counts::default();
                for keys in &sources {
                    let mut counter = Counter::new(first.clone(), room);
                    keys.iter().for_each(|key| _ = counter.count(key.as_str()));
                    sum.add(counter.finish());
                }
                let (page, cut) = sum.into_page();
                prop_assert!(page.len() <= 1 || page.iter().map(|(key, count)| weight(key, count)).sum::<usize>() <= room);
                prop_assert!(cut.as_ref().is_none_or(|cut| *cut > first));
                found.extend(page);
                next = cut;
            }
            prop_assert_eq!(found, Vec::from_iter(expected));
        }
    }
}
