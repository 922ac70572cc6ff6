//! Makes the rows of an [`Aggregate`] from groups that come in order of key, and keeps only the first rows.

use std::{cmp::Ordering, collections::BTreeMap};

use tidewrack_index::{Amount, Dimension, Group, GroupKey, Grouping, Measured, Scalar};
use tidewrack_spans::query::Fields;

use super::{
    rank::{self, Ranked},
    shelf::{Shelf, Shelved},
    with_traces,
};
use crate::{
    Aggregate, Aggregated, AggregatedRow, By, Measure, Statistic,
    base::fault::{Fault, Outcome},
    read::memory::{Merged, Room, Scratch, Spill},
};

/// The groups of some groupings.
pub type Spills<'a> = BTreeMap<Grouping, Spill<'a, GroupKey, Group>>;

/// A group that may become a row.
type Leader<'a> = (Shelved<'a>, Vec<Option<Measured>>);

/// Counts the distinct values of each group. It has a grouping with those values as one more key.
pub struct Distinct<'a>(pub Merged<'a, GroupKey, Group>);

impl Distinct<'_> {
    /// Groups are asked about in order, and may be skipped.
    pub async fn of(&mut self, group: &GroupKey) -> Outcome<u64> {
        let mut count = 0;
        while let Some(key) = self.0.peek().filter(|key| *key < group || key.starts_with(group)) {
            count += u64::from(key.starts_with(group) && key.ends_with_text());
            self.0.next().await?;
        }
        Ok(count)
    }
}

impl Aggregate {
    /// What sources group by. If a key is of the trace, that comes first, and a [join](super::join) puts the keys in its place.
    fn dimensions(&self) -> impl Iterator<Item = Dimension> {
        let own = self.by.iter().filter_map(|by| if let By::Span(own) = by { Some(own.clone()) } else { None });
        let trace = self.keys_of_traces().next().map(|_| Dimension::trace());
        trace.into_iter().chain(own).chain(self.interval.map(Dimension::Time))
    }

    /// The grouping with its spans and numbers.
    pub(super) fn grouping(&self) -> Grouping {
        let mut numbers = BTreeMap::<_, bool>::new();
        for measure in &self.measures {
            if let Measure::Of(fields, statistic) = measure {
                *numbers.entry(fields.clone()).or_default() |= matches!(statistic, Statistic::Quantile(..));
            }
        }
        Grouping { by: self.dimensions().collect(), numbers: numbers.into_iter().collect() }
    }

    /// The one for a measure's [`Distinct`], if it needs that.
    fn grouping_for(&self, measure: &Measure, is_pooled: bool) -> Option<Grouping> {
        match measure {
            Measure::Distinct(last) => Some(Grouping::by(self.dimensions().chain([last.clone()]))),
            Measure::Traces => Some(with_traces(self.dimensions(), is_pooled)),
            Measure::Spans | Measure::Of(..) => None,
        }
    }

    pub(super) fn groupings(&self, is_pooled: bool) -> Vec<Grouping> {
        self.measures
            .iter()
            .filter_map(|measure| self.grouping_for(measure, is_pooled))
            .chain([self.grouping()])
            .collect()
    }

    /// For each part of a grouping's keys once they are joined, whether it is the team.
    pub(super) fn places_of_team(&self, grouping: &Grouping) -> Vec<bool> {
        let keys = self.by.iter().map(|by| by.own_fields().is_some_and(Fields::is_team));
        let rest = &grouping.by[self.dimensions().count() - usize::from(self.interval.is_some())..];
        keys.chain(rest.iter().map(is_team)).collect()
    }

    /// `spills` has its groupings, joined if need be.
    pub(super) async fn table(
        &self,
        (spills, is_pooled): (&Spills<'_>, bool),
        scratch: &Scratch,
        room: &mut Room<'_>,
    ) -> Outcome<Aggregated> {
        let grouping = self.grouping();
        let mut distinct = Vec::new();
        for measure in &self.measures {
            distinct.push(match self.grouping_for(measure, is_pooled) {
                Some(grouping) => Some(Distinct(spills[&grouping].merged().await?)),
                None => None,
            });
        }
        let (mut groups, mut table) = (spills[&grouping].merged().await?, Aggregated::default());
        let shelf = Shelf::new(scratch, room);
        let each = size_of::<Leader>() + self.measures.len() * size_of::<Option<Measured>>();
        // Once there are enough rows, the first measure of the last.
        let (mut least, mut leaders) = (None, Vec::<Leader>::new());
        while let Some(key) = groups.peek().cloned() {
            let mut group = Group::default();
            let (mut lists, mut listed) = (Vec::from_iter(grouping.numbers.iter().map(|_| Ranked::new(scratch))), 0);
            while groups.peek() == Some(&key) {
                let (_, mut part) = groups.next_part().await?.ok_or_else(Fault::garbled)?;
                listed = (listed + part.listed()).min(lists.len() * rank::IN_MEMORY);
                room.cover((shelf.memory() + leaders.len() * each + 3 * listed).min(room.most()))?;
                for (list, numbers) in lists.iter_mut().zip(&mut part.numbers) {
                    list.add(&std::mem::take(&mut numbers.list))?;
                }
                group.add(part);
            }
            table.groups += 1;
            let mut values = Vec::with_capacity(self.measures.len());
            for (measure, distinct) in self.measures.iter().zip(&mut distinct) {
                let value = match (measure, distinct) {
                    (Measure::Of(fields, statistic), _) => {
                        let at = grouping.numbers.partition_point(|(other, _)| other < fields);
                        statistic.of(&group, at, &lists[at]).await?
                    }
                    (_, Some(distinct)) => Some(Measured::Int(distinct.of(&key).await?.into())),
                    (_, None) => Some(Measured::Int(group.spans.into())),
                };
                // Groups come in order of key, so of those with equal values the earlier stay ahead.
                if values.is_empty() && least.as_ref().is_some_and(|least| compare(&value, least).is_le()) {
                    break;
                }
                values.push(value);
            }
            if !values.is_empty() {
                leaders.push((shelf.put(key)?, values));
            }
            if leaders.len() > self.limit + self.limit / 4 || groups.peek().is_none() {
                leaders.sort_by(|(_, a), (_, b)| compare(&b[0], &a[0]));
                leaders.truncate(self.limit);
                least = leaders.last().map(|(_, values)| values[0].clone());
            }
        }
        drop((groups, distinct));
        let mut held = 0;
        for (key, values) in leaders {
            let row = self.row(&key.take().await?, values);
            held += memory(&row);
            room.cover(held)?;
            table.rows.push(row);
        }
        Ok(table)
    }

    fn row(&self, key: &GroupKey, values: Vec<Option<Measured>>) -> AggregatedRow {
        let shown = |(by, part): (&By, Option<String>)| match by {
            By::Span(Dimension::Name | Dimension::Service) => part,
            _ => part.map(Scalar::of_key),
        };
        let by = self.by.iter().zip(key.parts()).map(shown).collect();
        AggregatedRow { by, start: self.interval.and_then(|_| key.time()), values }
    }
}

impl Statistic {
    /// Its value for one of a group's fields.
    async fn of(self, group: &Group, field: usize, list: &Ranked<'_>) -> Outcome<Option<Measured>> {
        let Some(numbers) = group.numbers.get(field).filter(|numbers| numbers.count > 0) else { return Ok(None) };
        Ok(match self {
            Statistic::Sum => Some(numbers.sum.value()),
            Statistic::Min => numbers.min(),
            Statistic::Max => numbers.max(),
            Statistic::Avg => Some(numbers.sum.mean(numbers.count)),
            Statistic::Quantile(part, whole) => {
                let rank = (u128::from(part) * u128::from(numbers.count)).div_ceil(whole.into()) as u64;
                Some(numbers.measured(list.nth(rank - 1).await?))
            }
        })
    }
}

/// No value is less than any.
fn compare(a: &Option<Measured>, b: &Option<Measured>) -> Ordering {
    a.as_ref().zip(b.as_ref()).map_or(a.is_some().cmp(&b.is_some()), |(a, b)| a.compare(b))
}

fn memory(row: &AggregatedRow) -> usize {
    let texts = row.by.iter().flatten().map(String::len).sum::<usize>();
    2 * size_of_val(row) + size_of_val(&row.by[..]) + size_of_val(&row.values[..]) + texts
}

pub fn is_team(dimension: &Dimension) -> bool {
    matches!(dimension, Dimension::Fields(fields) if fields.is_team())
}
