//! A page of groups, which keeps to its room as [`Counts`](crate::Counts) do.
//!
//! It stays the same string of bytes from its source to its reader, so a group that only one source has is never decoded or
//! allocated on the way. See `journal/groups-as-bytes.md`.
//!
//! ```text
//! entries = (key:bytes  group:bytes)*
//! ```

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use super::{Group, GroupKey, at_once};
use crate::codec::{Cursor, put_bytes};
use crate::counts::Key;
use crate::earlier::groups::Sent;
use crate::{Result, stored};

/// What an entry counts for beyond its bytes: its place in the index that sorts it.
const PLACE: usize = size_of::<(u128, usize)>();
/// Fewer bytes than this are not worth sorting in with the rest.
const LEAST_SORTED: usize = 1 << 20;

/// The groups with the least keys.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Groups {
    #[serde(with = "at_once")]
    entries: Vec<u8>,
    count: usize,
    /// Its weight when its entries were last in order, distinct, below the cut and within its room. They still are if it is the same.
    settled: usize,
    cut: Option<GroupKey>,
    /// The spans from the cut on.
    left_out: u64,
    room: usize,
    /// See [`Breakdown::is_indivisible`](crate::Breakdown::is_indivisible).
    is_indivisible: bool,
}

/// One group of a page.
#[derive(Clone, Copy)]
struct Entry<'a> {
    key: &'a [u8],
    group: &'a [u8],
    /// Both, as the page has them.
    whole: &'a [u8],
}

impl<'a> Entry<'a> {
    #[inline]
    fn first(bytes: &'a [u8]) -> Option<Entry<'a>> {
        let mut rest = Cursor(bytes);
        let (key, group) = (rest.bytes().ok()?, rest.bytes().ok()?);
        Some(Entry { key, group, whole: &bytes[..bytes.len() - rest.0.len()] })
    }

    /// The first bytes of its key, which mostly decide its order.
    #[inline]
    fn head(&self) -> u128 {
        self.key.first_chunk().map_or_else(
            || self.key.iter().zip((0..16).rev()).fold(0, |head, (&byte, at)| head | u128::from(byte) << (8 * at)),
            |head| u128::from_be_bytes(*head),
        )
    }
}

fn entries(mut bytes: &[u8]) -> impl Iterator<Item = Entry<'_>> {
    std::iter::from_fn(move || Entry::first(bytes).inspect(|entry| bytes = &bytes[entry.whole.len()..]))
}

impl Default for Groups {
    fn default() -> Self {
        Groups::within(usize::MAX, false)
    }
}

impl Groups {
    /// An empty one that keeps so many bytes.
    pub fn within(room: usize, is_indivisible: bool) -> Groups {
        Groups { entries: Vec::new(), count: 0, settled: 0, cut: None, left_out: 0, room, is_indivisible }
    }

    /// Adds to what a key has.
    pub fn push(&mut self, key: &GroupKey, group: &mut Group) {
        let mut written = Vec::with_capacity(64);
        group.write(&mut written);
        self.push_written(&key.0, &written);
    }

    /// The same for a group's bytes. Returns about how many nanoseconds that took.
    #[inline]
    pub(crate) fn push_written(&mut self, key: &[u8], group: &[u8]) -> usize {
        if self.cut.as_ref().is_some_and(|cut| *key >= *cut.0) {
            self.left_out += Group::peek(group).0;
            return 20;
        }
        put_bytes(&mut self.entries, key);
        put_bytes(&mut self.entries, group);
        self.count += 1;
        40 + (key.len() + group.len()) / 4 + self.settle_if_due()
    }

    /// Adds those of another source, and keeps to the room of those.
    pub fn add(&mut self, other: Groups) {
        if *self == Groups::default() {
            return *self = other;
        }
        self.settled -= usize::from(self.settled > 0 && (other.cut.is_some() || other.room < self.room));
        self.room = self.room.min(other.room);
        self.is_indivisible |= other.is_indivisible;
        self.cut = self.cut.take().into_iter().chain(other.cut).min();
        self.left_out += other.left_out;
        self.count += other.count;
        if self.entries.capacity() - self.entries.len() < other.entries.len() {
            self.entries.reserve_exact(other.entries.len().max(self.entries.len() / 4));
        }
        self.entries.extend_from_slice(&other.entries);
        drop(other.entries);
        self.settle_if_due();
    }

    fn weight(&self) -> usize {
        self.entries.len() + PLACE * self.count
    }

    #[inline]
    fn settle_if_due(&mut self) -> usize {
        let weight = self.weight();
        if weight <= self.settled + (self.settled / 2).max(LEAST_SORTED).min(self.room / 4) {
            return 0;
        }
        self.settle();
        weight
    }

    fn settle(&mut self) {
        if self.settled == self.weight() {
            return;
        }
        let (bytes, mut next) = (std::mem::take(&mut self.entries), 0);
        let mut places = Vec::with_capacity(self.count);
        for entry in entries(&bytes) {
            places.push((entry.head(), next));
            next += entry.whole.len();
        }
        let entry = |&(_, at): &(u128, usize)| Entry::first(&bytes[at..]).expect("it was just read");
        let key = |&(_, at): &(u128, usize)| Cursor(&bytes[at..]).bytes().unwrap_or_default();
        // The stable sort only has to merge the pages that were appended.
        places.sort_by(|a, b| a.0.cmp(&b.0).then_with(|| key(a).cmp(key(b))));
        (self.entries, self.count) = (Vec::with_capacity(bytes.len()), 0);
        let (mut sum, mut more, mut written) = (Group::default(), Group::default(), Vec::new());
        for same in places.chunk_by(|a, b| a.0 == b.0 && key(a) == key(b)) {
            let mut add_up = || {
                sum.read(entry(&same[0]).group)?;
                same[1..].iter().try_for_each(|place| more.read(entry(place).group).map(|()| sum.add_copy(&more)))
            };
            if same.len() > 1 && add_up().is_ok() {
                written.clear();
                sum.write(&mut written);
                self.keep(key(&same[0]), &written);
            } else {
                // One that can't be read is left for the page's reader to fail on.
                same.iter().map(entry).for_each(|Entry { key, group, .. }| self.keep(key, group));
            }
        }
        self.entries.shrink_to(self.entries.len() + self.entries.len() / 2);
        self.settled = self.weight();
    }

    /// Appends the next entry in order, unless that is past the cut or the room.
    #[inline]
    fn keep(&mut self, key: &[u8], group: &[u8]) {
        if self.cut.as_ref().is_none_or(|cut| *key < *cut.0) {
            // The first key is kept however long it is, or asking again would get no further.
            let is_needed = || self.count == 0 && (self.is_indivisible || Group::peek(group).1 <= self.room);
            if self.weight() + PLACE + key.len() + group.len() <= self.room || is_needed() {
                put_bytes(&mut self.entries, key);
                put_bytes(&mut self.entries, group);
                return self.count += 1;
            }
            self.cut = Some(GroupKey(key.into()));
        }
        self.left_out += Group::peek(group).0;
    }

    /// The same in order.
    pub fn settled(mut self) -> Groups {
        self.settle();
        self
    }

    /// The memory that it holds.
    pub fn memory(&self) -> usize {
        self.weight() + self.cut.as_ref().map_or(0, Key::heap)
    }

    /// How many keys it has.
    pub fn keys(&mut self) -> usize {
        self.settle();
        self.count
    }

    /// The least key that was left out.
    pub fn cut(&mut self) -> Option<&GroupKey> {
        self.settle();
        self.cut.as_ref()
    }

    /// The spans of its groups, and their listed bytes.
    fn sums(&self) -> (u64, usize) {
        entries(&self.entries).map(|it| Group::peek(it.group)).fold((0, 0), |a, b| (a.0 + b.0, a.1 + b.1))
    }

    /// About how many pages the keys from the cut on would fill, if they are like those before it. If there is none before it, they
    /// are taken to list a number for each span.
    pub fn pages_left(&mut self) -> f64 {
        if self.cut().is_none() {
            return 0.0;
        }
        let page = if self.count == 0 { (self.room / size_of::<f64>()) as u64 } else { self.sums().0 };
        self.left_out as f64 / page.max(1) as f64
    }

    /// About how many bytes its keys take with those from the cut on, and would take if no two spans had the same. It can't tell if
    /// all were left out.
    pub fn key_bytes(&mut self) -> Option<[f64; 2]> {
        if self.keys() == 0 {
            return self.cut.is_none().then_some([0.0; 2]);
        }
        let (spans, listed) = self.sums();
        let (kept, bytes) = (spans.max(1), self.weight().saturating_sub(listed) as f64);
        Some([kept, self.count as u64].map(|among| bytes * (kept + self.left_out) as f64 / among as f64))
    }

    /// The bytes of its entries in order, each of which is what postcard makes of a key and its group.
    pub fn encoded(&mut self) -> impl Iterator<Item = &[u8]> {
        self.settle();
        entries(&self.entries).map(|entry| entry.whole)
    }

    /// The same end to end.
    pub fn into_encoded(self) -> Vec<u8> {
        self.settled().entries
    }

    /// Calls `each` with the bytes of each key, in order, and its group.
    pub(crate) async fn visit(&mut self, mut each: impl FnMut(&[u8], &Group) + Send) -> Result<()> {
        self.settle();
        let (mut group, mut pace) = (Group::default(), crate::budget::Pace::default());
        for entry in entries(&self.entries) {
            group.read(entry.group)?;
            each(entry.key, &group);
            pace.spent(30 + entry.whole.len()).await;
        }
        Ok(())
    }

    /// The groups before its cut, in order of key.
    pub fn into_groups(self) -> Result<Vec<(GroupKey, Group)>> {
        self.settled().decoded()
    }

    fn decoded(&self) -> Result<Vec<(GroupKey, Group)>> {
        let decode = |entry: Entry| {
            let mut group = Group::default();
            group.read(entry.group).map(|()| (GroupKey(entry.key.into()), group))
        };
        entries(&self.entries).map(decode).collect()
    }
}

impl Serialize for Groups {
    fn serialize<S: Serializer>(&self, out: S) -> std::result::Result<S::Ok, S::Error> {
        if stored::format() >= 7 {
            return Groups::serialize(self, out);
        }
        let (own, page) = (self, self.decoded().map_err(serde::ser::Error::custom)?);
        Sent::new(page, (own.cut.clone(), own.left_out), (own.room, own.is_indivisible)).serialize(out)
    }
}

impl<'de> Deserialize<'de> for Groups {
    fn deserialize<D: Deserializer<'de>>(from: D) -> std::result::Result<Groups, D::Error> {
        if stored::format() >= 7 {
            let groups = Groups::deserialize(from)?;
            let found = entries(&groups.entries).fold((0, 0), |(count, len), it| (count + 1, len + it.whole.len()));
            let is_whole = found == (groups.count, groups.entries.len());
            return if is_whole { Ok(groups) } else { Err(de::Error::custom("a page of groups is cut short")) };
        }
        let Sent { entries, cut, left_out, room, is_indivisible, .. } = Sent::deserialize(from)?;
        let mut groups = Groups { cut, left_out, ..Groups::within(room, is_indivisible) };
        for (key, (spans, numbers)) in entries {
            groups.push(&key, &mut Group { spans, numbers, ..Group::default() });
        }
        Ok(groups)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::{collection::vec, prelude::*};
    use tidewrack_spans::text::Number;

    use super::*;
    use crate::{Amount, Numbers};

    proptest! {
        #[test]
        fn pages_of_any_room_add_up_in_either_format(
            sources in vec(vec(("(0123456789abcdef)?[a-c]{0,3}", any::<i64>(), any::<f64>()), 0..60), 0..6),
            (room, format) in (0..4000_usize, 6..=7_u8),
        ) {
            let entry = |(key, int, double): &(String, i64, f64)| {
                let mut numbers = Numbers::default();
                [Number::Int(*int), Number::Double(*double)].into_iter().for_each(|it| numbers.push(it, true));
                let sets = vec![vec![*int as u128 % 7]; usize::from(format >= 7)];
                (GroupKey::of([Some(&**key)].into_iter()), Group { spans: 1, numbers: vec![numbers], sets, ..Group::default() })
            };
            let told = |(key, mut group): (GroupKey, Group)| {
                group.settle();
                let Numbers { count, sum, list, .. } = &group.numbers[0];
                (key, group.spans, *count, sum.to_json(), list.nth(list.nearest.len() / 2), group.sets)
            };
            let mut expected = BTreeMap::<GroupKey, Group>::new();
            sources.iter().flatten().map(entry).for_each(|(key, group)| expected.entry(key).or_default().add(group));
            let (mut found, mut next) = (Vec::new(), Some(GroupKey::default()));
            while let Some(first) = next {
                let mut sum = Groups::default();
                for source in &sources {
                    let mut own = Groups::within(room, true);
                    source.iter().map(entry).filter(|it| it.0 >= first).for_each(|(key, mut it)| own.push(&key, &mut it));
                    sum.add(stored::in_format(format, || postcard::from_bytes(&postcard::to_stdvec(&own)?)).unwrap());
                }
                prop_assert!(sum.keys() <= 1 || sum.weight() <= room + 8);
                let (cut, page) = (sum.cut().cloned(), sum.into_groups().unwrap());
                prop_assert!(cut.as_ref().is_none_or(|cut| *cut > first));
                found.extend(page.into_iter().map(told));
                next = cut;
            }
            prop_assert_eq!(found, Vec::from_iter(expected.into_iter().map(told)));
        }
    }
}
