//! Groups of matching spans, and what is measured of each. Counts by a field, sums, histograms and `aggregate` all are such groups.

mod group;
mod page;

use serde::{Deserialize, Serialize};
use tidewrack_spans::TraceId;
pub use tidewrack_spans::query::Dimension;
use tidewrack_spans::query::{Fields, Having, Measure, SpanField, Statistic};

pub use self::group::Group;
pub use self::page::Groups;
use crate::Measured;
use crate::column::Intrinsic;
use crate::counts::Key;

/// How to group spans. One counts once under each distinct combination of its values.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Grouping {
    /// The parts of a group's key. At most one is the time.
    pub by: Vec<Dimension>,
    /// The fields whose numbers are measured, and whether each has them [listed](Numbers::list).
    pub numbers: Vec<(Fields, bool)>,
    /// Those whose distinct values each group has as a [set](Group::sets).
    #[serde(with = "crate::stored::since_7")]
    pub sets: Vec<Dimension>,
    /// Whether each has its [`ends`](Group::ends),
    #[serde(with = "crate::stored::since_7")]
    pub has_ends: bool,
    /// and its [`times`](Group::times).
    #[serde(with = "crate::stored::since_7")]
    pub has_times: bool,
    /// Whether its keys are never shown. Each is then only a [trace](GroupKey::trace), which must come first, and a digest of the other parts.
    #[serde(with = "crate::stored::since_7")]
    pub is_digested: bool,
}

impl Grouping {
    /// One that only counts spans.
    pub fn by(dimensions: impl IntoIterator<Item = Dimension>) -> Grouping {
        Grouping { by: dimensions.into_iter().collect(), ..Grouping::default() }
    }

    /// The one whose groups a `HAVING` compares.
    pub fn of_having(having: &Having) -> Grouping {
        let by = Grouping::by([Dimension::trace()].into_iter().chain(having.by.iter().cloned()));
        Grouping { is_digested: true, ..by }.with(&having.measure)
    }

    /// The same with what it takes to work a measure out.
    pub fn with(mut self, measure: &Measure) -> Grouping {
        match measure {
            Measure::Spans => {}
            Measure::Traces | Measure::Distinct(_) => {
                self.sets.extend(Self::counted(measure).filter(|counted| !self.sets.contains(counted)));
            }
            Measure::Of(fields, statistic) => {
                let is_listed = matches!(statistic, Statistic::Quantile(..));
                match self.place_of(measure) {
                    Some(at) => self.numbers[at].1 |= is_listed,
                    None => self.numbers.push((fields.clone(), is_listed)),
                }
            }
            Measure::First | Measure::Last => self.has_ends = true,
            Measure::Duration => self.has_times = true,
        }
        self
    }

    /// That whose distinct values a measure counts.
    pub fn counted(measure: &Measure) -> Option<Dimension> {
        match measure {
            Measure::Traces => Some(Dimension::trace()),
            Measure::Distinct(dimension) => Some(dimension.clone()),
            _ => None,
        }
    }

    /// Which of its numbers or of its sets a measure is about.
    #[inline]
    pub fn place_of(&self, measure: &Measure) -> Option<usize> {
        match measure {
            Measure::Of(fields, _) => self.numbers.iter().position(|(own, _)| own == fields),
            _ => Self::counted(measure).and_then(|counted| self.sets.iter().position(|own| *own == counted)),
        }
    }

    /// A measure of one of its groups, which must have all its lists and sets. `place` is [that of the measure](Self::place_of).
    #[inline]
    pub fn value(measure: &Measure, place: Option<usize>, group: &Group) -> Option<Measured> {
        Some(match measure {
            Measure::Spans => Measured::Int(group.spans.into()),
            Measure::Traces | Measure::Distinct(_) => Measured::Int(group.sets.get(place?)?.len() as i128),
            Measure::Of(_, statistic) => group.numbers.get(place?)?.statistic(*statistic)?,
            Measure::First => Measured::Span(group.ends.as_ref()?[0]),
            Measure::Last => Measured::Span(group.ends.as_ref()?[1]),
            Measure::Duration => {
                Measured::Double(group.times.map(|[start, end]| SpanField::milliseconds(end.saturating_sub(start)))?)
            }
        })
    }

    /// The one that gives a span's groups as if it had no `@call` fields.
    pub fn without_calls(&self) -> Grouping {
        let mut grouping = self.clone();
        grouping.fields_mut().filter(|it| it.base().call_field().is_some()).for_each(|fields| *fields = fields.blank());
        grouping
    }

    /// All the fields that it names.
    pub fn fields(&self) -> impl Iterator<Item = &Fields> {
        let keys = self.by.iter().chain(&self.sets).filter_map(Dimension::fields);
        keys.chain(self.numbers.iter().map(|(fields, _)| fields))
    }

    fn fields_mut(&mut self) -> impl Iterator<Item = &mut Fields> {
        let dimensions = self.by.iter_mut().chain(&mut self.sets);
        let keys = dimensions.filter_map(|it| if let Dimension::Fields(fields) = it { Some(fields) } else { None });
        keys.chain(self.numbers.iter_mut().map(|(fields, _)| fields))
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

#[inline]
pub(crate) fn push_part(key: &mut Vec<u8>, part: Option<&str>) {
    key.extend(part.unwrap_or_default().bytes().map(|byte| byte + 1));
    key.push(part.map_or(NONE, |_| 0));
}

impl GroupKey {
    /// The least [digested](Grouping::is_digested) key of a trace.
    pub fn of_trace(trace: TraceId) -> GroupKey {
        GroupKey(trace.0.into())
    }

    /// The trace of such a key.
    pub fn trace(&self) -> Option<TraceId> {
        self.0.first_chunk().copied().map(TraceId)
    }

    /// The key that has the parts of some others, end to end.
    pub fn joined<'a>(parts: impl Iterator<Item = &'a [u8]>) -> GroupKey {
        GroupKey(parts.fold(Vec::with_capacity(64), |mut key, part| {
            key.extend_from_slice(part);
            key
        }))
    }

    /// Each of its parts, as the bytes of a key that has only that.
    pub fn split(&self) -> impl Iterator<Item = &[u8]> {
        self.0.split_inclusive(|byte| [0, NONE].contains(byte))
    }

    /// The key that has these parts.
    pub fn of<'a>(parts: impl Iterator<Item = Option<&'a str>> + Clone) -> GroupKey {
        let mut bytes = Vec::with_capacity(parts.clone().map(|part| 1 + part.map_or(0, str::len)).sum());
        parts.for_each(|part| push_part(&mut bytes, part));
        GroupKey(bytes)
    }

    /// How many ways there are to take one part from each of some lists, or none from an empty one.
    pub fn combinations<T>(lists: &[impl AsRef<[T]>]) -> usize {
        lists.iter().fold(1, |product, list| product.saturating_mul(list.as_ref().len().max(1)))
    }

    /// The parts of one of those ways.
    pub fn combination<'a, T: 'a>(lists: &'a [impl AsRef<[T]>], number: usize) -> impl Iterator<Item = Option<&'a T>> {
        lists.iter().map(AsRef::as_ref).scan(number, |rest, list| {
            let at = *rest % list.len().max(1);
            *rest /= list.len().max(1);
            Some(list.get(at))
        })
    }

    /// Its bytes.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// What it was made of.
    pub fn parts(&self) -> impl Iterator<Item = Option<String>> {
        self.split().map(|part| String::from_utf8(part.strip_suffix(&[0])?.iter().map(|byte| byte - 1).collect()).ok())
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
