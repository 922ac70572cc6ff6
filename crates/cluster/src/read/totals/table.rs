//! Makes the rows of an [`Aggregate`] from groups that come in order of key, and keeps only the first rows.

use std::{cmp::Ordering, collections::BTreeMap};

use serde::{Deserialize, Serialize};
use tidewrack_index::{Dimension, Group, GroupKey, Grouping, Key, Measured, Scalar};
use tidewrack_spans::query::Fields;

use super::{
    Way,
    shelf::{Shelf, Shelved},
};
use crate::{
    Aggregate, Aggregated, AggregatedRow, By, Measure,
    base::fault::Outcome,
    read::memory::{Measuring, Merged, Room, Scratch, Spill},
};

/// So many rows are skipped in memory. More are sorted on disk first, in runs of as many.
const MOST_SKIPPED: usize = 16 << 10;

/// The groups of some groupings.
pub type Spills<'a> = BTreeMap<Grouping, Spill<'a, GroupKey, Group>>;

type Keyed<'a> = Merged<'a, GroupKey, Group>;

/// A group that may become a row.
type Leader<'a> = (Shelved<'a>, Vec<Option<Measured>>);

/// Goes through the groups of an aggregate in order of key.
pub struct Rows<'a> {
    groups: Measuring<'a>,
    /// Each with its place in the groups, or else with the grouping that has its values as one more key.
    measures: Vec<(&'a Measure, Option<usize>, Option<Keyed<'a>>)>,
}

impl<'a> Rows<'a> {
    pub(super) async fn of(
        asked: &'a Aggregate,
        (spills, way): (&Spills<'a>, Way),
        scratch: &'a Scratch,
    ) -> Outcome<Self> {
        let (grouping, mut measures) = (asked.grouping(way), Vec::new());
        for measure in &asked.measures {
            let keyed = match asked.grouping_for(measure, way) {
                Some(grouping) => Some(spills[&grouping].merged().await?),
                None => None,
            };
            measures.push((measure, grouping.place_of(measure), keyed));
        }
        Ok(Rows { groups: Measuring::new(spills[&grouping].merged().await?, scratch), measures })
    }

    /// See [`Measuring::next`].
    pub fn next(&mut self, room: &mut Room<'_>, held: usize) -> impl Future<Output = Outcome<Option<GroupKey>>> {
        self.groups.next(room, held)
    }

    pub fn spans(&self) -> u64 {
        self.groups.spans()
    }

    /// One of the measures of the group in hand, which has this key. Each may be asked for once.
    #[inline]
    pub async fn value(&mut self, group: &GroupKey, at: usize) -> Outcome<Option<Measured>> {
        let (measure, place, keyed) = &mut self.measures[at];
        let Some(keyed) = keyed else { return self.groups.value(measure, *place).await };
        let mut count = 0;
        while let Some(key) = keyed.peek().filter(|key| *key < group || key.starts_with(group)) {
            count += i128::from(key.starts_with(group) && key.ends_with_text());
            keyed.next().await?;
        }
        Ok(Some(Measured::Int(count)))
    }
}

/// Where a row stands in its table: by its first measure, and by its group's number in order of key.
#[derive(Clone, Serialize, Deserialize)]
struct Place(Option<Measured>, u64);

impl Key for Place {}

impl Ord for Place {
    fn cmp(&self, other: &Self) -> Ordering {
        compare(&other.0, &self.0).then(self.1.cmp(&other.1))
    }
}

impl PartialOrd for Place {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Place {
    fn eq(&self, other: &Self) -> bool {
        self.1 == other.1
    }
}

impl Eq for Place {}

impl Aggregate {
    /// What sources group by. If a key is of the trace, that comes first, and a [join](super::join) puts the keys in its place.
    fn dimensions(&self) -> impl Iterator<Item = Dimension> {
        let own = self.by.iter().filter_map(|by| if let By::Span(own) = by { Some(own.clone()) } else { None });
        let trace = self.keys_of_traces().next().map(|_| Dimension::trace());
        trace.into_iter().chain(own).chain(self.interval.map(Dimension::Time))
    }

    /// The grouping with its spans, and all that it takes to measure them in that way.
    pub(super) fn grouping(&self, way: Way) -> Grouping {
        let own = self.measures.iter().filter(|measure| self.grouping_for(measure, way).is_none());
        own.fold(Grouping::by(self.dimensions()), Grouping::with)
    }

    /// The one that has the values which a measure counts as one more key, if it needs that.
    fn grouping_for(&self, measure: &Measure, way: Way) -> Option<Grouping> {
        let counted = Grouping::counted(measure).filter(|_| way != Way::Sets)?;
        let team = (way == Way::Pooled && *measure == Measure::Traces).then(|| Dimension::Fields(Fields::team()));
        Some(Grouping::by(self.dimensions().chain([counted]).chain(team)))
    }

    pub(super) fn groupings(&self, way: Way) -> Vec<Grouping> {
        self.measures.iter().filter_map(|measure| self.grouping_for(measure, way)).chain([self.grouping(way)]).collect()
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
        spills: (&Spills<'_>, Way),
        scratch: &Scratch,
        room: &mut Room<'_>,
    ) -> Outcome<Aggregated> {
        let (chosen, skipped) = match usize::try_from(self.offset) {
            Ok(skipped @ ..=MOST_SKIPPED) => (None, skipped),
            _ => (Some(Box::pin(self.choose(Rows::of(self, spills, scratch).await?, scratch, room)).await?), 0),
        };
        let (mut rows, mut table) = (Rows::of(self, spills, scratch).await?, Aggregated::default());
        let (shelf, wanted) = (Shelf::new(scratch, room), skipped + self.limit);
        let each = size_of::<Leader>() + self.measures.len() * size_of::<Option<Measured>>();
        // Groups come in order of key, so of those with equal values the earlier stay ahead.
        let cut = |leaders: &mut Vec<Leader>| {
            leaders.sort_by(|(_, a), (_, b)| compare(&b[0], &a[0]));
            leaders.truncate(wanted);
        };
        // Once there are enough rows, the first measure of the last.
        let (mut least, mut leaders, mut held) = (None, Vec::<Leader>::new(), 0);
        while let Some(key) = rows.next(room, held).await? {
            table.groups += 1;
            if wanted == 0 || chosen.as_ref().is_some_and(|chosen| chosen.binary_search(&table.groups).is_err()) {
                continue;
            }
            let first = rows.value(&key, 0).await?;
            if least.as_ref().is_some_and(|least| compare(&first, least).is_le()) {
                continue;
            }
            let mut values = vec![first];
            for at in 1..self.measures.len() {
                values.push(rows.value(&key, at).await?);
            }
            leaders.push((shelf.put(key)?, values));
            if leaders.len() > wanted + wanted / 4 {
                cut(&mut leaders);
                least = leaders.last().map(|(_, values)| values[0].clone());
            }
            held = (shelf.memory() + leaders.len() * each).min(room.most());
            room.cover(held)?;
        }
        drop(rows);
        cut(&mut leaders);
        leaders.drain(..skipped.min(leaders.len()));
        let mut held = 0;
        for (key, values) in leaders {
            let row = self.row(&key.take().await?, values);
            held += memory(&row);
            room.cover(held)?;
            table.rows.push(row);
        }
        Ok(table)
    }

    /// The numbers of the groups that become rows, from 1 on and in order.
    async fn choose(&self, mut rows: Rows<'_>, scratch: &Scratch, room: &mut Room<'_>) -> Outcome<Vec<u64>> {
        let (places, mut run, mut count) = (Spill::<Place>::new(scratch, room.another()), Vec::new(), 0);
        loop {
            let key = rows.next(room, MOST_SKIPPED * size_of::<Place>()).await?;
            if let Some(key) = &key {
                count += 1;
                run.push((Place(rows.value(key, 0).await?, count), 1));
            }
            if key.is_none() || run.len() == MOST_SKIPPED {
                run.sort_unstable();
                places.add(std::mem::take(&mut run)).await?;
            }
            if key.is_none() {
                break;
            }
        }
        let (mut places, mut chosen, mut before) = (places.merged().await?, Vec::new(), 0);
        while chosen.len() < self.limit
            && let Some((Place(_, number), _)) = places.next_part().await?
        {
            chosen.extend((before >= self.offset).then_some(number));
            before += 1;
        }
        chosen.sort_unstable();
        Ok(chosen)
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

/// No value is less than any.
fn compare(a: &Option<Measured>, b: &Option<Measured>) -> Ordering {
    a.as_ref().zip(b.as_ref()).map_or(a.is_some().cmp(&b.is_some()), |(a, b)| a.compare(b))
}

fn memory(row: &AggregatedRow) -> usize {
    let texts = row.by.iter().flatten().map(String::len).sum::<usize>();
    2 * size_of_val(row) + size_of_val(&row.by[..]) + size_of_val(&row.values[..]) + texts
}

pub fn is_team(dimension: &Dimension) -> bool {
    dimension.fields().is_some_and(Fields::is_team)
}
