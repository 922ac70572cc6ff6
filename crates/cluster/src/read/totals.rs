//! Counts all matches, and breaks them down. Every count, sum and table that a search asks for is a grouping, and one scan makes them all.

mod join;
mod pool;
mod shelf;
mod table;

use std::sync::Arc;

use futures::FutureExt;
use tidewrack_index::{Breakdown, Dimension, GroupKey, Grouping, Measured, Scalar, Search};
use tidewrack_spans::{
    TraceId,
    query::{Fields, Measure},
};

pub use self::pool::Pool;
use self::{
    pool::without_team,
    shelf::Shelf,
    table::{Rows, Spills},
};
use super::{
    attempt::Attempt,
    keys::Matches,
    memory::{Room, Scratch},
    repeats::Repeats,
    scan::{Keyed, check_buckets},
};
use crate::{Aggregate, By, Commonest, SearchRequest, Totals, base::fault::Outcome};

const MAX_COUNTED_VALUES: usize = 1_000;

/// How the distinct values and traces of groups are counted.
#[derive(Clone, Copy, PartialEq)]
enum Way {
    /// Each group has their digests as a set.
    Sets,
    /// They are one more key of a second grouping. That is the way of format 6, and of groups that go to a [`Pool`], which adds the team to keys.
    Keys,
    /// The same in the pool, where a trace is told by its team too.
    Pooled,
}

impl SearchRequest {
    fn histogram(&self) -> Option<Grouping> {
        self.count_by.interval.map(|interval| Grouping::by([Dimension::Time(interval)]))
    }

    fn sums(&self) -> Option<Grouping> {
        let numbers = Vec::from_iter(self.count_by.sums.iter().map(|fields| (fields.clone(), false)));
        (!numbers.is_empty()).then_some(Grouping { numbers, ..Grouping::default() })
    }

    /// The table that has the counts by a dimension.
    fn counting_by(&self, dimension: &Dimension) -> Aggregate {
        let measures = [Measure::Spans].into_iter().chain(self.by_trace.then_some(Measure::Traces)).collect();
        Aggregate {
            by: vec![By::Span(dimension.clone())],
            interval: None,
            measures,
            limit: MAX_COUNTED_VALUES,
            offset: 0,
        }
    }

    /// Those of its counts, and those of its aggregate.
    fn groupings(&self, way: Way) -> [Vec<Grouping>; 2] {
        let counts = self.count_by.values.iter().flat_map(|dimension| self.counting_by(dimension).groupings(way));
        let table = self.count_by.aggregate.iter().flat_map(|aggregate| aggregate.groupings(way));
        [counts.chain(self.histogram()).chain(self.sums()).collect(), table.collect()]
    }

    fn counts_by_team(&self) -> bool {
        self.count_by.fields().into_iter().any(Fields::is_team)
    }
}

/// All that a search has counted.
pub struct Grouped<'a> {
    total: u64,
    groups: Spills<'a>,
    /// Those of the aggregate, unless they are among the others.
    table: Option<Spills<'a>>,
    way: Way,
    /// Whether a key of a trace may have the value of a call's second span.
    pub may_repeat_calls: bool,
}

impl Attempt {
    /// No key of these groups has the team, which sources don't know.
    pub async fn grouped(
        self: &Arc<Self>,
        (matches, repeats): (&Matches<'_>, &Repeats<'_>),
        search: &Search,
        (request, is_for_pool): (&SearchRequest, bool),
    ) -> Outcome<Grouped<'_>> {
        let has_sets = tidewrack_format::current() >= 7 && !is_for_pool && !request.counts_by_team();
        let way = if has_sets { Way::Sets } else { Way::Keys };
        let trace = (search.by_trace && search.count).then(TraceId::default);
        let groupings = Vec::from_iter(request.groupings(way).iter().flatten().map(without_team));
        let asked = Breakdown { trace, ..Breakdown::of(groupings, 0) };
        let mut keyed = Keyed { histogram: request.histogram(), ..Keyed::new(self, &asked) };
        let mut total = repeats.tally(matches, search, &asked, &mut keyed).await?;
        if search.by_trace {
            let mut traces = keyed.trace.merged().await?;
            total = 0;
            while traces.next().await?.is_some() {
                total += 1;
            }
        }
        let table = match request.count_by.aggregate.as_ref().filter(|it| it.keys_of_traces().count() > 0) {
            Some(aggregate) => Some(self.joined((aggregate, way), &keyed.groups).boxed().await?),
            None => None,
        };
        let (table, may_repeat) = table.unzip();
        Ok(Grouped { total, groups: keyed.groups, table, way, may_repeat_calls: may_repeat == Some(true) })
    }

    /// With a `pool`, the groups go there and only the total is returned.
    pub async fn totals(&self, grouped: Grouped<'_>, request: &SearchRequest, pool: Option<&Pool>) -> Outcome<Totals> {
        let team = &self.current.view.settings.name;
        let totals = match pool {
            Some(pool) => pool.add(&grouped, team).await.map(|()| Totals::default())?,
            None if request.counts_by_team() => {
                let pool = Pool::new(&self.reading, &self.work, request);
                pool.add(&grouped, team).await?;
                pool.totals(request).await?
            }
            None => grouped.totals(request, &self.scratch, [self.room(), self.room()]).await?,
        };
        Ok(Totals { total: grouped.total, ..totals })
    }
}

impl Grouped<'_> {
    async fn totals(&self, request: &SearchRequest, scratch: &Scratch, rooms: [Room<'_>; 2]) -> Outcome<Totals> {
        let (by, mut totals) = (&request.count_by, Totals::default());
        if let Some(histogram) = request.histogram() {
            let mut buckets = self.groups[&histogram].merged().await?;
            while let Some((key, group)) = buckets.next().await? {
                totals.time.extend(key.time().zip(Some(group.spans)));
                check_buckets(totals.time.len())?;
            }
        }
        if let Some(sums) = request.sums()
            && let Some((_, all)) = self.groups[&sums].merged().await?.next().await?
        {
            totals.sums.extend(by.sums.iter().cloned().zip(all.numbers.into_iter().map(|numbers| numbers.sum)));
        }
        let ([mut of_counts, mut of_table], mut held) = (rooms, 0);
        for dimension in &by.values {
            let counting = request.counting_by(dimension);
            let rows = Rows::of(&counting, (&self.groups, self.way), scratch).await?;
            let commonest =
                Commonest::of((dimension, request.by_trace), rows, scratch, &mut of_counts, &mut held).await?;
            totals.values.insert(dimension.clone(), commonest);
        }
        if let Some(aggregate) = &by.aggregate {
            let groups = (self.table.as_ref().unwrap_or(&self.groups), self.way);
            totals.aggregated = aggregate.table(groups, scratch, &mut of_table).boxed().await?;
        }
        of_counts.keep_with(of_table);
        Ok(totals)
    }
}

impl Commonest {
    /// `held` is what the room covers so far, and grows by the values that are kept.
    async fn of(
        (dimension, by_trace): (&Dimension, bool),
        mut rows: Rows<'_>,
        scratch: &Scratch,
        room: &mut Room<'_>,
        held: &mut usize,
    ) -> Outcome<Self> {
        let (mut commonest, shelf) = (Self::default(), Shelf::new(scratch, room));
        // Each value with its spans and its traces.
        let mut leaders = Vec::<(_, u64, _)>::new();
        while let Some(key) = rows.next(room, *held + shelf.memory()).await?.filter(GroupKey::ends_with_text) {
            // Values come in order, so of those with equal counts the earlier stay ahead.
            let spans = rows.spans();
            if leaders.get(MAX_COUNTED_VALUES - 1).is_some_and(|&(_, least, _)| least >= spans) {
                commonest.other += spans;
                continue;
            }
            let place = leaders.partition_point(|&(_, other, _)| other >= spans);
            let traces = if by_trace { rows.value(&key, 1).await? } else { None };
            let traces = if let Some(Measured::Int(traces)) = traces { Some(traces as u64) } else { None };
            leaders.insert(place, (shelf.put(key)?, spans, traces));
            commonest.other += leaders.get(MAX_COUNTED_VALUES).map_or(0, |&(_, spans, _)| spans);
            leaders.truncate(MAX_COUNTED_VALUES);
            room.cover((*held + shelf.memory()).min(room.most()))?;
        }
        drop(rows);
        for (key, spans, traces) in leaders {
            let value = key.take().await?.parts().next().flatten().unwrap_or_default();
            let value = if let Dimension::Fields(_) = dimension { Scalar::of_key(value) } else { value };
            *held += value.len();
            room.cover(*held)?;
            commonest.values.push((value, spans));
            commonest.traces.extend(traces);
        }
        Ok(commonest)
    }
}
