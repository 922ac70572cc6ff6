//! Counts by key, in bounded memory however many keys there are.
//!
//! [`Counts`] that outgrow their room keep the least keys, and say where they were cut. The counts below the cut are
//! exact, also after adding those of other sources. Whoever needs the rest asks again, from the cut on.

use std::borrow::Borrow;
use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidewrack_spans::query::Fields;
use tidewrack_spans::{Status, TraceId};

use crate::row::Row;
use crate::{Sighting, Sightings, Sum};

/// So many keys are gathered in a map before they are sorted in with the rest.
const RECENT: usize = 1 << 13;

/// Something to count by.
pub trait Key: Ord + Clone {
    /// The memory that it holds on the heap.
    fn heap(&self) -> usize {
        0
    }
}

impl Key for u64 {}
impl Key for Status {}
impl Key for TraceId {}
impl Key for String {
    fn heap(&self) -> usize {
        self.len() + 16
    }
}

/// The counts of the least keys.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counts<K> {
    /// In order and distinct, but for those that were added since it was last settled.
    entries: Vec<(K, u64)>,
    cut: Option<K>,
    /// The sum of the counts from the cut on.
    left_out: u64,
    room: usize,
    bytes: usize,
    settled_bytes: usize,
}

impl<K> Default for Counts<K> {
    fn default() -> Self {
        Counts { entries: Vec::new(), cut: None, left_out: 0, room: usize::MAX, bytes: 0, settled_bytes: 0 }
    }
}

fn weight<K: Key>(key: &K) -> usize {
    size_of::<(K, u64)>() + key.heap()
}

impl<K: Key> Counts<K> {
    /// Adds the counts of another source, and keeps to the room of those.
    pub fn add(&mut self, other: Counts<K>) {
        self.room = self.room.min(other.room);
        self.cut = self.cut.take().into_iter().chain(other.cut).min();
        self.left_out += other.left_out;
        self.extend(other.entries.into_iter());
    }

    fn extend(&mut self, entries: impl ExactSizeIterator<Item = (K, u64)>) {
        self.entries.reserve_exact(entries.len());
        for (key, count) in entries {
            if self.cut.as_ref().is_some_and(|cut| key >= *cut) {
                self.left_out += count;
                continue;
            }
            self.bytes += weight(&key);
            self.entries.push((key, count));
        }
        if self.bytes > self.settled_bytes + self.settled_bytes / 4 {
            self.settle();
        }
    }

    fn settle(&mut self) {
        // The stable sort only has to merge the sorted runs that were appended.
        self.entries.sort_by(|a, b| a.0.cmp(&b.0));
        self.entries.dedup_by(|next, kept| {
            kept.1 += if next.0 == kept.0 { next.1 } else { 0 };
            next.0 == kept.0
        });
        let sum = |entries: &[(K, u64)]| entries.iter().map(|(_, count)| count).sum::<u64>();
        let all = sum(&self.entries);
        self.entries.truncate(self.entries.partition_point(|(key, _)| self.cut.as_ref().is_none_or(|cut| key < cut)));
        let (mut kept, mut bytes) = (0, 0);
        // The first key is kept however long it is, or asking again would get no further.
        while let Some((key, _)) =
            self.entries.get(kept).filter(|(key, _)| kept == 0 || bytes + weight(key) <= self.room)
        {
            (kept, bytes) = (kept + 1, bytes + weight(key));
        }
        if let Some((cut, _)) = self.entries.drain(kept..).next() {
            self.cut = Some(cut);
        }
        self.left_out += all - sum(&self.entries);
        self.entries.shrink_to_fit();
        (self.bytes, self.settled_bytes) = (bytes, bytes);
    }

    /// The memory that it holds.
    pub fn memory(&self) -> usize {
        self.bytes + self.cut.as_ref().map_or(0, Key::heap)
    }

    /// About how many pages the keys from the cut on would fill, if they are like those before it.
    pub fn pages_left(&mut self) -> f64 {
        self.settle();
        self.left_out as f64 / self.entries.iter().map(|(_, count)| count).sum::<u64>().max(1) as f64
    }

    /// The counts in order of key, and the least key that was left out.
    pub fn into_page(mut self) -> (Vec<(K, u64)>, Option<K>) {
        self.settle();
        (self.entries, self.cut)
    }
}

/// Makes one source's [`Counts`].
pub(crate) struct Counter<K> {
    first: K,
    counts: Counts<K>,
    recent: BTreeMap<K, u64>,
    recent_bytes: usize,
}

impl<K: Key> Counter<K> {
    /// It counts the keys from `first` on, as far as `room` bytes allow.
    pub fn new(first: K, room: usize) -> Self {
        Counter { first, counts: Counts { room, ..Counts::default() }, recent: BTreeMap::new(), recent_bytes: 0 }
    }

    /// Counts a key once more. Returns about how many nanoseconds that took.
    #[inline]
    pub fn count<Q: Ord + ToOwned<Owned = K> + ?Sized>(&mut self, key: &Q) -> usize
    where
        K: Borrow<Q>,
    {
        self.add(key, 1)
    }

    /// The same so many times.
    #[inline]
    pub fn add<Q: Ord + ToOwned<Owned = K> + ?Sized>(&mut self, key: &Q, times: u64) -> usize
    where
        K: Borrow<Q>,
    {
        if key < self.first.borrow() {
            return 10;
        }
        if self.counts.cut.as_ref().is_some_and(|cut| key >= cut.borrow()) {
            self.counts.left_out += times;
            return 10;
        }
        if let Some(count) = self.recent.get_mut(key) {
            *count += times;
            return 30;
        }
        let key = key.to_owned();
        self.recent_bytes += weight(&key);
        self.recent.insert(key, times);
        if self.recent.len() == RECENT || self.recent_bytes > self.counts.room / 4 {
            self.flush();
        }
        400
    }

    fn flush(&mut self) {
        self.counts.extend(std::mem::take(&mut self.recent).into_iter());
        self.recent_bytes = 0;
    }

    /// The most that it holds until it has counted [`RECENT`] more short keys. Sorting takes a second copy.
    pub fn memory(&self) -> usize {
        2 * (self.counts.memory() + 2 * self.recent_bytes)
    }

    pub fn finish(mut self) -> Counts<K> {
        self.flush();
        self.counts.settle();
        self.counts
    }
}

/// What to count matching spans by. Each `Some` but the interval is the least key that is wanted.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Breakdown {
    /// Start times, in buckets that start at the multiples of so many nanoseconds.
    pub interval: Option<u64>,
    /// Services.
    pub service: Option<String>,
    /// Span names.
    pub name: Option<String>,
    /// Statuses.
    pub status: Option<Status>,
    /// Traces.
    pub trace: Option<TraceId>,
    /// The values of some fields, each with its least key. See [`Scalar::of_key`](crate::Scalar::of_key).
    pub values: BTreeMap<Fields, String>,
    /// The fields whose numbers are to be added up.
    pub sums: BTreeSet<Fields>,
    /// What the matches of each trace have.
    pub sightings: Option<Sightings>,
    /// The most bytes that each of the counts keeps.
    pub room: usize,
}

/// Counts of matching spans. Those that the [`Breakdown`] did not ask for are empty.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Facets {
    /// By the start of the interval that holds the span's start time.
    pub time: Counts<u64>,
    /// By service.
    pub service: Counts<String>,
    /// By span name.
    pub name: Counts<String>,
    /// By status.
    pub status: Counts<Status>,
    /// By trace.
    pub trace: Counts<TraceId>,
    /// By the values of fields. A source without matches may leave them out.
    pub values: BTreeMap<Fields, Counts<String>>,
    /// The same goes for the sums of fields.
    pub sums: BTreeMap<Fields, Sum>,
    /// What was seen of each trace. Only the keys matter.
    pub sightings: Counts<Sighting>,
}

impl Facets {
    /// Adds the counts of another source.
    pub fn add(&mut self, other: Facets) {
        self.time.add(other.time);
        self.service.add(other.service);
        self.name.add(other.name);
        self.status.add(other.status);
        self.trace.add(other.trace);
        self.sightings.add(other.sightings);
        other.values.into_iter().for_each(|(fields, counts)| self.values.entry(fields).or_default().add(counts));
        other.sums.into_iter().for_each(|(fields, sum)| self.sums.entry(fields).or_default().add(&sum));
    }

    /// The memory that it holds.
    pub fn memory(&self) -> usize {
        self.time.memory()
            + self.service.memory()
            + self.name.memory()
            + self.status.memory()
            + self.trace.memory()
            + self.sightings.memory()
            + self.values.values().map(Counts::memory).sum::<usize>()
    }
}

/// Makes those of one source's [`Facets`] that its rows tell.
pub(crate) struct FacetCounter {
    interval: u64,
    time: Option<Counter<u64>>,
    service: Option<Counter<String>>,
    name: Option<Counter<String>>,
    status: Option<Counter<Status>>,
    trace: Option<Counter<TraceId>>,
}

impl FacetCounter {
    pub fn new(breakdown: &Breakdown) -> FacetCounter {
        let Breakdown { interval, service, name, status, trace, room, .. } = breakdown.clone();
        FacetCounter {
            interval: interval.unwrap_or(0).max(1),
            time: interval.map(|_| Counter::new(0, room)),
            service: service.map(|first| Counter::new(first, room)),
            name: name.map(|first| Counter::new(first, room)),
            status: status.map(|first| Counter::new(first, room)),
            trace: trace.map(|first| Counter::new(first, room)),
        }
    }

    /// Returns about how many nanoseconds that took.
    pub fn count(&mut self, row: &Row) -> usize {
        self.count_start(row.key.start, 1)
            + self.count_label(row.name, row.service, row.status, 1)
            + self.trace.as_mut().map_or(0, |trace| trace.count(&row.key.trace))
    }

    /// Counts so many spans by their start alone.
    pub fn count_start(&mut self, start: u64, spans: u64) -> usize {
        self.time.as_mut().map_or(0, |time| time.add(&(start - start % self.interval), spans))
    }

    /// Counts so many spans by their name, service and status alone.
    pub fn count_label(&mut self, name: &str, service: &str, status: Status, spans: u64) -> usize {
        self.name.as_mut().map_or(0, |names| names.add(name, spans))
            + self.service.as_mut().map_or(0, |services| services.add(service, spans))
            + self.status.as_mut().map_or(0, |statuses| statuses.add(&status, spans))
    }

    /// That of the histogram, if it makes one.
    pub fn interval(&self) -> Option<u64> {
        self.time.as_ref().map(|_| self.interval)
    }

    pub fn counts_labels(&self) -> bool {
        self.name.is_some() || self.service.is_some() || self.status.is_some()
    }

    pub fn counts_traces(&self) -> bool {
        self.trace.is_some()
    }

    pub fn memory(&self) -> usize {
        self.time.as_ref().map_or(0, Counter::memory)
            + self.service.as_ref().map_or(0, Counter::memory)
            + self.name.as_ref().map_or(0, Counter::memory)
            + self.trace.as_ref().map_or(0, Counter::memory)
    }

    pub fn finish(self) -> Facets {
        Facets {
            time: self.time.map(Counter::finish).unwrap_or_default(),
            service: self.service.map(Counter::finish).unwrap_or_default(),
            name: self.name.map(Counter::finish).unwrap_or_default(),
            status: self.status.map(Counter::finish).unwrap_or_default(),
            trace: self.trace.map(Counter::finish).unwrap_or_default(),
            ..Facets::default()
        }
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
                prop_assert!(page.len() <= 1 || page.iter().map(|(key, _)| weight(key)).sum::<usize>() <= room);
                prop_assert!(cut.as_ref().is_none_or(|cut| *cut > first));
                found.extend(page);
                next = cut;
            }
            prop_assert_eq!(found, Vec::from_iter(expected));
        }
    }
}
