//! Groups of matching spans, and what is measured of each. Counts by a field, sums, histograms and `aggregate` all are such groups.

use serde::{Deserialize, Serialize};
use tidewrack_spans::query::Fields;

use crate::column::Intrinsic;
use crate::counts::{Amount, Key};
use crate::{Counts, Numbers};

/// A page of groups.
pub type Groups = Counts<GroupKey, Group>;

/// What a span has values of.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Dimension {
    /// Its service.
    Service,
    /// Its name.
    Name,
    /// The interval of so many nanoseconds in which it starts. See [`GroupKey::time`].
    Time(u64),
    /// Some fields. See [`Scalar::of_key`](crate::Scalar::of_key).
    Fields(Fields),
}

impl Dimension {
    /// Its status, by [`name`](tidewrack_spans::Status::name).
    pub fn status() -> Dimension {
        Dimension::Fields(Fields::unquoted("span.status"))
    }

    /// Its trace, in hex.
    pub fn trace() -> Dimension {
        Dimension::Fields(Fields::unquoted("span.trace_id"))
    }

    pub(crate) fn intrinsic(&self) -> Option<Intrinsic> {
        match self {
            Dimension::Service => Some(Intrinsic::Service),
            Dimension::Name => Some(Intrinsic::Name),
            Dimension::Time(_) => None,
            Dimension::Fields(fields) => Intrinsic::of(fields),
        }
    }
}

/// How to group spans. One counts once under each distinct combination of its values.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Grouping {
    /// The parts of a group's key. At most one is the time.
    pub by: Vec<Dimension>,
    /// The fields whose numbers are measured, and whether each has them [listed](Numbers::list).
    pub numbers: Vec<(Fields, bool)>,
}

impl Grouping {
    /// One that only counts spans.
    pub fn by(dimensions: impl IntoIterator<Item = Dimension>) -> Grouping {
        Grouping { by: dimensions.into_iter().collect(), numbers: Vec::new() }
    }

    /// How many of the fields whose numbers it lists have columns. Many spans have a number there, and none has several.
    pub fn listed_columns(&self) -> usize {
        self.numbers.iter().filter(|(fields, is_listed)| *is_listed && Intrinsic::of(fields).is_some()).count()
    }
}

/// A text or none for each dimension, as bytes that sort by one after another, with none last.
///
/// A text has each of its bytes raised by one, which UTF-8 has room for, and ends with a zero.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct GroupKey(#[serde(with = "at_once")] Vec<u8>);

/// Serializes bytes in one step. A `Vec` would give the same form, a byte at a time.
mod at_once {
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(bytes: &[u8], out: S) -> Result<S::Ok, S::Error> {
        out.serialize_bytes(bytes)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<u8>, D::Error> {
        <&[u8]>::deserialize(from).map(Vec::from)
    }
}

const NONE: u8 = u8::MAX;

impl Key for GroupKey {
    fn heap(&self) -> usize {
        self.0.len() + 16
    }
}

impl GroupKey {
    /// The key that has these parts.
    pub fn of<'a>(parts: impl Iterator<Item = Option<&'a str>> + Clone) -> GroupKey {
        let mut bytes = Vec::with_capacity(parts.clone().map(|part| 1 + part.map_or(0, str::len)).sum());
        for part in parts {
            bytes.extend(part.unwrap_or_default().bytes().map(|byte| byte + 1));
            bytes.push(part.map_or(NONE, |_| 0));
        }
        GroupKey(bytes)
    }

    /// Each key that has one part from each of some lists, or none from an empty one.
    pub fn combinations<T: AsRef<str>>(lists: &[impl AsRef<[T]>]) -> impl ExactSizeIterator<Item = GroupKey> {
        let count = lists.iter().fold(1_usize, |product, list| product.saturating_mul(list.as_ref().len().max(1)));
        (0..count).map(move |combination| {
            GroupKey::of(lists.iter().map(AsRef::as_ref).scan(combination, |rest, list| {
                let at = *rest % list.len().max(1);
                *rest /= list.len().max(1);
                Some(list.get(at).map(T::as_ref))
            }))
        })
    }

    /// What it was made of.
    pub fn parts(&self) -> impl Iterator<Item = Option<String>> {
        self.0
            .split_inclusive(|byte| [0, NONE].contains(byte))
            .map(|part| String::from_utf8(part.strip_suffix(&[0])?.iter().map(|byte| byte - 1).collect()).ok())
    }

    /// Whether its first parts are those of another.
    pub fn starts_with(&self, other: &GroupKey) -> bool {
        self.0.starts_with(&other.0)
    }

    /// Whether its last part is a text.
    pub fn ends_with_text(&self) -> bool {
        self.0.last() == Some(&0)
    }

    /// The start of its interval, if its last part is for [`Dimension::Time`].
    pub fn time(&self) -> Option<u64> {
        u64::from_str_radix(&self.parts().last()??, 16).ok()
    }

    /// That part.
    pub fn part_for_time(start: u64) -> String {
        format!("{start:016x}")
    }
}

/// What is known of a group.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Group {
    /// How many spans it has.
    pub spans: u64,
    /// For each of [`Grouping::numbers`].
    pub numbers: Vec<Numbers>,
}

impl Amount for Group {
    fn add(&mut self, other: Group) {
        self.spans += other.spans;
        if self.numbers.is_empty() {
            self.numbers = other.numbers;
        } else {
            self.numbers.iter_mut().zip(&other.numbers).for_each(|(numbers, more)| numbers.add(more));
        }
    }

    fn spans(&self) -> u64 {
        self.spans
    }

    #[inline]
    fn heap(&self) -> usize {
        size_of_val(&self.numbers[..]) + self.listed()
    }

    #[inline]
    fn listed(&self) -> usize {
        self.numbers.iter().map(|numbers| numbers.list.memory()).sum()
    }

    fn split_off(&mut self, bytes: usize) -> Option<Group> {
        let (fields, at) = (self.numbers.len(), self.numbers.iter().position(|it| it.list.memory() > bytes)?);
        let mut part = Group { spans: 0, numbers: vec![Numbers::default(); fields] };
        part.numbers[at].list = self.numbers[at].list.split_off(bytes);
        Some(part)
    }
}
