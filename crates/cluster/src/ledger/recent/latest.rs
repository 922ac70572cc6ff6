//! A map from spans to their latest copies, for millions that come in order of saving and are forgotten in that order.
//!
//! Copies are only appended, and hash tables lead to them. The ledger is cloned for every snapshot, and goes on changing meanwhile.
//! Clones share the tables while those fill, since an entry that leads to no row or to another key changes no answer.
//! It is stored as a map, in an order that gives equal states equal bytes: by key, or from format 7 on by saving and then by key.

use std::{
    collections::VecDeque,
    fmt,
    hash::{BuildHasher, RandomState},
    sync::{
        Arc, LazyLock,
        atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed},
    },
};

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{MapAccess, Visitor},
    ser::SerializeMap,
};
use tidewrack_spans::SpanKey;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::ledger::{Copy, paged::Paged};

/// The rows in a page.
const PAGE: u64 = 256;
/// The rows that a table leads to, at least and at most.
const TABLE: (usize, usize) = (8, 1 << 21);
/// The bits of an entry that name its row. The others are of the key's hash.
const ROW_BITS: u32 = 2 * TABLE.1 as u32 - 1;

/// Clients choose the keys. No answer and no order depends on this.
static SEED: LazyLock<u64> = LazyLock::new(|| RandomState::new().hash_one(0));

type Row = (SpanKey, Copy);

#[derive(Debug, Clone, Default)]
pub struct Latest {
    /// Rows are numbered for good, and the first page is that of the row `first`.
    pages: Arc<VecDeque<Arc<Vec<Row>>>>,
    first: u64,
    end: u64,
    /// The rows whose keys have a later one.
    replaced: Paged<u64, ()>,
    /// Oldest first.
    tables: Vec<Arc<Table>>,
    /// Whether a row was saved before one that precedes it.
    is_shuffled: bool,
}

#[derive(Debug)]
struct Table {
    first_row: u64,
    /// At most half are taken. An empty one is 0.
    entries: Box<[AtomicU32]>,
    taken: AtomicUsize,
}

fn hash(key: &SpanKey) -> u64 {
    xxh3_64_with_seed(&key.span.0, xxh3_64_with_seed(&key.trace.0, key.start ^ *SEED))
}

impl Table {
    fn new(first_row: u64, rows: usize) -> Self {
        Self { first_row, entries: (0..2 * rows).map(|_| AtomicU32::new(0)).collect(), taken: AtomicUsize::new(0) }
    }

    fn places(&self, hash: u64) -> impl Iterator<Item = &AtomicU32> {
        ((hash >> 32) as usize..).map(|at| &self.entries[at & (self.entries.len() - 1)])
    }

    /// Fails if it is full.
    fn add(&self, hash: u64, row: u64) -> bool {
        let entry = hash as u32 & !ROW_BITS | (row - self.first_row + 1) as u32;
        self.taken.fetch_add(1, Relaxed) < self.entries.len() / 2
            && self
                .places(hash)
                .any(|place| place.load(Relaxed) == 0 && place.compare_exchange(0, entry, Relaxed, Relaxed).is_ok())
    }

    /// The rows that may have a key.
    fn rows(&self, hash: u64) -> impl Iterator<Item = u64> {
        let entries = self.places(hash).map(|place| place.load(Relaxed)).take_while(|&entry| entry != 0);
        let entries = entries.filter(move |entry| entry & !ROW_BITS == hash as u32 & !ROW_BITS);
        entries.map(|entry| self.first_row + u64::from(entry & ROW_BITS) - 1)
    }
}

impl Latest {
    pub fn len(&self) -> usize {
        (self.end - self.first) as usize - self.replaced.len()
    }

    fn row(&self, number: u64) -> &Row {
        &self.pages[(number / PAGE - self.first / PAGE) as usize][(number % PAGE) as usize]
    }

    fn find(&self, key: &SpanKey, hash: u64) -> Option<u64> {
        let is_it = |row: &u64| {
            (self.first..self.end).contains(row) && self.row(*row).0 == *key && !self.replaced.contains(row)
        };
        self.tables.iter().rev().find_map(|table| table.rows(hash).find(is_it))
    }

    pub fn get(&self, key: &SpanKey) -> Option<Copy> {
        self.find(key, hash(key)).map(|row| self.row(row).1)
    }

    /// Has the processor fetch the keys' entries all at once, where looking each up would wait for one after another.
    pub fn expect<'a>(&self, keys: impl Iterator<Item = &'a SpanKey>) {
        let entries = |hash| self.tables.iter().flat_map(move |table| table.places(hash).next());
        std::hint::black_box(keys.map(hash).flat_map(entries).fold(0, |all, entry| all | entry.load(Relaxed)));
    }

    pub fn iter(&self) -> impl Iterator<Item = &Row> {
        let mut replaced = self.replaced.iter().peekable();
        let rows = (self.first..self.end).filter(move |row| replaced.next_if(|(other, ())| *other == row).is_none());
        rows.map(|row| self.row(row))
    }

    pub fn insert(&mut self, key: SpanKey, copy: Copy) {
        let hash = hash(&key);
        self.find(&key, hash).into_iter().for_each(|row| self.replaced.insert(row, ()));
        self.is_shuffled |= self.first < self.end && self.row(self.end - 1).1.saved > copy.saved;
        while !self.tables.last().is_some_and(|table| table.add(hash, self.end)) {
            let rows = ((self.end - self.first) as usize / 2).next_power_of_two().clamp(TABLE.0, TABLE.1);
            self.tables.push(Arc::new(Table::new(self.end, rows)));
        }
        let pages = Arc::make_mut(&mut self.pages);
        match pages.back_mut().filter(|_| !self.end.is_multiple_of(PAGE)) {
            Some(page) => {
                let page = Arc::make_mut(page);
                page.reserve_exact(if page.len() == page.capacity() {
                    page.len().min(PAGE as usize - page.len())
                } else {
                    0
                });
                page.push((key, copy));
            }
            None => pages.push_back(Arc::new(vec![(key, copy)])),
        }
        self.end += 1;
    }

    /// Drops the copies that were saved up to `floor`.
    pub fn forget_through(&mut self, floor: u64) {
        if self.is_shuffled {
            *self = Self::of(self.iter().copied().collect());
        }
        let is_old = |(_, copy): &Row| copy.saved <= floor;
        let whole = self.pages.iter().take_while(|page| page.last().is_some_and(is_old)).count();
        let Some(page) = self.pages.get(whole) else { return *self = Self::default() };
        let from = if whole == 0 { self.first % PAGE } else { 0 };
        let within = from + page[from as usize..].partition_point(is_old) as u64;
        self.first = (self.first / PAGE + whole as u64) * PAGE + within;
        if whole > 0 {
            Arc::make_mut(&mut self.pages).drain(..whole);
        }
        self.replaced = self.replaced.starting_at(&self.first).copied().collect();
        self.tables.drain(..self.tables.iter().skip(1).take_while(|next| next.first_row <= self.first).count());
    }

    fn of(mut rows: Vec<Row>) -> Self {
        rows.sort_by_key(|(_, copy)| copy.saved);
        let mut latest = Self::default();
        rows.into_iter().for_each(|(key, copy)| latest.insert(key, copy));
        latest
    }
}

impl Serialize for Latest {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (mut rows, by_saving) = (Vec::with_capacity(self.len()), tidewrack_format::stored::format() >= 7);
        // The number decides most comparisons, without a look at the row.
        rows.extend(self.iter().map(|row| (if by_saving { row.1.saved } else { row.0.start }, row)));
        rows.sort_unstable_by_key(|&(number, (key, _))| (number, key));
        let mut map = serializer.serialize_map(Some(rows.len()))?;
        rows.into_iter().try_for_each(|(_, (key, copy))| map.serialize_entry(key, copy))?;
        map.end()
    }
}

impl<'de> Deserialize<'de> for Latest {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self::default())
    }
}

impl<'de> Visitor<'de> for Latest {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a map")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Self, A::Error> {
        std::iter::from_fn(|| entries.next_entry().transpose()).collect::<Result<_, _>>().map(Self::of)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use tidewrack_spans::{SpanId, TraceId};

    use super::*;
    use crate::{ledger::Version, members::mix};

    fn key(id: u64) -> SpanKey {
        SpanKey { start: id % 7, trace: TraceId([1; 16]), span: SpanId(id.to_be_bytes()) }
    }

    #[test]
    fn it_is_a_map_and_clones_that_share_its_tables_go_their_own_ways() {
        let mut maps = vec![(Latest::default(), BTreeMap::new())];
        for step in 1..40_000 {
            let (draw, at) = (|salt, most| mix(step, salt) % most, mix(step / 50, 0) as usize % maps.len());
            let (latest, model) = &mut maps[at];
            let saved = if draw(1, 3_000) == 0 { step / 2 } else { step };
            let (new, copy) = (key(draw(2, 3_000)), Copy { saved, version: Version { end: step, digest: [0; 16] } });
            latest.insert(new, copy);
            model.insert(new, copy);
            if draw(3, 400) == 0 {
                let floor = step.saturating_sub(draw(4, 40) * 300);
                latest.forget_through(floor);
                model.retain(|_, copy| copy.saved > floor);
            }
            let asked = key(draw(5, 3_000));
            assert_eq!((latest.get(&asked), latest.len()), (model.get(&asked).copied(), model.len()));
            if step % 500 == 0 {
                let stored = tidewrack_format::stored::in_format(6, || postcard::to_stdvec(latest)).unwrap();
                assert!(stored == postcard::to_stdvec(model).unwrap());
                let sorted: Latest = postcard::from_bytes(&stored).unwrap();
                let [own, reread] = [&*latest, &sorted].map(|it| postcard::to_stdvec(it).unwrap());
                assert!(own == reread && postcard::from_bytes::<BTreeMap<SpanKey, Copy>>(&own).unwrap() == *model);
                let clone = (if step % 2_000 == 0 { sorted } else { latest.clone() }, model.clone());
                maps.truncate(2);
                maps.insert(0, clone);
            }
        }
    }

    #[test]
    fn a_steady_flow_keeps_few_tables_and_no_forgotten_pages() {
        let mut latest = Latest::default();
        for saved in 1..200_000 {
            latest.insert(key(saved), Copy { saved, version: Version { end: 0, digest: [0; 16] } });
            if saved % 1_000 == 0 {
                latest.forget_through(saved.saturating_sub(20_000));
            }
        }
        assert!(latest.tables.len() <= 4 && latest.pages.len() <= 2 + 21_000 / PAGE as usize);
    }
}
