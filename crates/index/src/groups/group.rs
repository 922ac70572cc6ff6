//! What is known of one group, and its bytes.
//!
//! ```text
//! group = spans:varint  listed:varint  count:varint numbers*  count:varint set*  (0 | 1 key key)  (0 | 1 start:8 end:8)
//! set   = count:varint  digest:16*
//! ```

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use tidewrack_spans::{SpanId, SpanKey, TraceId};

use crate::codec::{Cursor, put_len, put_varint};
use crate::counts::Amount;
use crate::{Numbers, Result};

/// What is known of a group.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Group {
    /// How many spans it has.
    pub spans: u64,
    /// For each of [`Grouping::numbers`](crate::Grouping::numbers).
    pub numbers: Vec<Numbers>,
    /// For each of [`Grouping::sets`](crate::Grouping::sets), the digests of its values. They are sorted and distinct, unless another
    /// group has been added since it was read.
    pub sets: Vec<Vec<u128>>,
    /// The least and the greatest key of its spans.
    pub ends: Option<Box<[SpanKey; 2]>>,
    /// Their earliest start and their latest end.
    pub times: Option<[u64; 2]>,
}

impl Group {
    /// Sorts its sets and drops their repeats. That is quickest for a few sorted runs.
    #[inline]
    pub fn settle(&mut self) {
        for set in &mut self.sets {
            set.sort();
            set.dedup();
        }
    }

    #[inline]
    pub(crate) fn write(&mut self, out: &mut Vec<u8>) {
        self.settle();
        put_varint(out, self.spans);
        put_len(out, self.listed());
        put_len(out, self.numbers.len());
        self.numbers.iter().for_each(|numbers| numbers.write(out));
        put_len(out, self.sets.len());
        for set in &self.sets {
            put_len(out, set.len());
            out.extend(set.iter().flat_map(|digest| digest.to_le_bytes()));
        }
        out.push(self.ends.is_some().into());
        for SpanKey { start, trace, span } in self.ends.iter().flat_map(|ends| ends.iter()) {
            [&start.to_le_bytes()[..], &trace.0, &span.0].into_iter().for_each(|bytes| out.extend_from_slice(bytes));
        }
        out.push(self.times.is_some().into());
        self.times.iter().flatten().for_each(|time| out.extend_from_slice(&time.to_le_bytes()));
    }

    /// The spans of a written group, and how many of its bytes are [listed](Amount::listed).
    #[inline]
    pub(super) fn peek(bytes: &[u8]) -> (u64, usize) {
        let mut bytes = Cursor(bytes);
        (bytes.u64().unwrap_or(0), bytes.u64().unwrap_or(0) as usize)
    }

    /// Reads one in the place of this, and keeps its room.
    #[inline]
    pub(crate) fn read(&mut self, bytes: &[u8]) -> Result<()> {
        let bytes = &mut Cursor(bytes);
        (self.spans, _) = (bytes.u64()?, bytes.u64()?);
        let count = bytes.count()?;
        self.numbers.clear();
        self.numbers.reserve_exact(count);
        for _ in 0..count {
            self.numbers.push(Numbers::read(bytes)?);
        }
        self.sets.resize_with(bytes.count()?, Vec::new);
        for set in &mut self.sets {
            let count = bytes.count()?;
            set.clear();
            set.extend(bytes.take(16 * count)?.as_chunks().0.iter().copied().map(u128::from_le_bytes));
        }
        let time = |bytes: &mut Cursor| bytes.array().map(u64::from_le_bytes);
        let key = |bytes: &mut Cursor| {
            Result::Ok(SpanKey { start: time(bytes)?, trace: TraceId(bytes.array()?), span: SpanId(bytes.array()?) })
        };
        self.ends = if bytes.byte()? == 0 { None } else { Some([key(bytes)?, key(bytes)?].into()) };
        self.times = if bytes.byte()? == 0 { None } else { Some([time(bytes)?, time(bytes)?]) };
        Ok(())
    }

    /// [`Amount::add`], for one that is still needed.
    pub fn add_copy(&mut self, other: &Group) {
        self.spans += other.spans;
        self.numbers.resize_with(self.numbers.len().max(other.numbers.len()), Numbers::default);
        self.numbers.iter_mut().zip(&other.numbers).for_each(|(numbers, more)| numbers.add(more));
        self.sets.resize_with(self.sets.len().max(other.sets.len()), Vec::new);
        self.sets.iter_mut().zip(&other.sets).for_each(|(set, more)| set.extend_from_slice(more));
        match (&mut self.ends, &other.ends) {
            (Some(own), Some(more)) => **own = [own[0].min(more[0]), own[1].max(more[1])],
            (own, more) => *own = own.take().or_else(|| more.clone()),
        }
        self.times = self.times.into_iter().chain(other.times).reduce(|a, b| [a[0].min(b[0]), a[1].max(b[1])]);
    }
}

/// As a string of bytes, so that a page's entries are what postcard makes of a key and a group.
impl Serialize for Group {
    fn serialize<S: Serializer>(&self, out: S) -> std::result::Result<S::Ok, S::Error> {
        let mut bytes = Vec::new();
        self.clone().write(&mut bytes);
        out.serialize_bytes(&bytes)
    }
}

impl<'de> Deserialize<'de> for Group {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(from: D) -> std::result::Result<Group, D::Error> {
        let mut group = Group::default();
        group.read(<&[u8]>::deserialize(from)?).map_err(de::Error::custom)?;
        Ok(group)
    }
}

impl Amount for Group {
    #[inline]
    fn add(&mut self, other: Group) {
        if *self == Group::default() { *self = other } else { self.add_copy(&other) }
    }

    fn spans(&self) -> u64 {
        self.spans
    }

    #[inline]
    fn heap(&self) -> usize {
        let ends = self.ends.as_deref().map_or(0, size_of_val);
        size_of_val(&self.numbers[..]) + size_of_val(&self.sets[..]) + ends + self.listed()
    }

    #[inline]
    fn listed(&self) -> usize {
        let sets = self.sets.iter().map(|set| size_of_val(&set[..]));
        self.numbers.iter().map(|numbers| numbers.list.memory()).chain(sets).sum()
    }

    fn split_off(&mut self, bytes: usize) -> Option<Group> {
        let (fields, sets) = (self.numbers.len(), self.sets.len());
        let empty =
            || Group { numbers: vec![Numbers::default(); fields], sets: vec![Vec::new(); sets], ..Group::default() };
        if let Some(at) = self.numbers.iter().position(|it| it.list.memory() > bytes) {
            let mut part = empty();
            part.numbers[at].list = self.numbers[at].list.split_off(bytes);
            return Some(part);
        }
        let (at, mut part) = (self.sets.iter().position(|set| size_of_val(&set[..]) > bytes)?, empty());
        let kept = self.sets[at].len() - bytes.div_ceil(size_of::<u128>());
        part.sets[at] = self.sets[at].split_off(kept);
        Some(part)
    }
}
