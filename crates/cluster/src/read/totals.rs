//! Counts all matches, and breaks them down. Every count, sum and table that a search asks for is a grouping, and one scan makes them all.

mod join;
mod pool;
mod rank;
mod shelf;
mod table;

use std::sync::Arc;

use futures::FutureExt;
use tidewrack_index::{Breakdown, Dimension, Grouping, Scalar, Search};
use tidewrack_spans::{TraceId, query::Fields};

pub use self::pool::Pool;
use self::{
    pool::without_team,
    shelf::Shelf,
    table::{Distinct, Spills},
};
use super::{
    attempt::Attempt,
    keys::Matches,
    memory::{Room, Scratch},
    repeats::Repeats,
    scan::{Keyed, check_buckets},
};
use crate::{Commonest, SearchRequest, Totals, base::fault::Outcome};

const MAX_COUNTED_VALUES: usize = 1_000;

/// The grouping that lists the traces of each group. In a [`Pool`] a trace is told by its team too.
fn with_traces(by: impl IntoIterator<Item = Dimension>, is_pooled: bool) -> Grouping {
    let team = is_pooled.then(|| Dimension::Fields(Fields::team()));
    Grouping::by(by.into_iter().chain([Dimension::trace()]).chain(team))
}

impl SearchRequest {
    fn histogram(&self) -> Option<Grouping> {
        self.count_by.interval.map(|interval| Grouping::by([Dimension::Time(interval)]))
    }

    fn sums(&self) -> Option<Grouping> {
        let numbers = Vec::from_iter(self.count_by.sums.iter().map(|fields| (fields.clone(), false)));
        (!numbers.is_empty()).then_some(Grouping { by: Vec::new(), numbers })
    }

    /// The grouping that counts spans by a dimension, and the one that counts their traces.
    fn counting_by(&self, dimension: &Dimension, is_pooled: bool) -> (Grouping, Option<Grouping>) {
        (Grouping::by([dimension.clone()]), self.by_trace.then(|| with_traces([dimension.clone()], is_pooled)))
    }

    /// Those of its counts, and those of its aggregate.
    fn groupings(&self, is_pooled: bool) -> [Vec<Grouping>; 2] {
        let counts = self.count_by.values.iter().map(|dimension| self.counting_by(dimension, is_pooled));
        let counts = counts.flat_map(|(spans, traces)| traces.into_iter().chain([spans]));
        let table = self.count_by.aggregate.iter().flat_map(|aggregate| aggregate.groupings(is_pooled));
        [counts.chain(self.histogram()).chain(self.sums()).collect(), table.collect()]
    }
}

/// All that a search has counted.
pub struct Grouped<'a> {
    total: u64,
    groups: Spills<'a>,
    /// Those of the aggregate, unless they are among the others.
    table: Option<Spills<'a>>,
    is_pooled: bool,
    /// Whether a key of a trace may have the value of a call's second span.
    pub may_repeat_calls: bool,
}

impl Attempt {
    /// No key of these groups has the team, which sources don't know.
    pub async fn grouped(
        self: &Arc<Self>,
        (matches, repeats): (&Matches<'_>, &Repeats<'_>),
        search: &Search,
        request: &SearchRequest,
    ) -> Outcome<Grouped<'_>> {
        let trace = (search.by_trace && search.count).then(TraceId::default);
        let groupings = Vec::from_iter(request.groupings(false).iter().flatten().map(without_team));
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
            Some(aggregate) => Some(self.joined(aggregate, &keyed.groups).boxed().await?),
            None => None,
        };
        let (table, may_repeat) = table.unzip();
        Ok(Grouped { total, groups: keyed.groups, table, is_pooled: false, may_repeat_calls: may_repeat == Some(true) })
    }

    /// With a `pool`, the groups go there and only the total is returned.
    pub async fn totals(&self, grouped: Grouped<'_>, request: &SearchRequest, pool: Option<&Pool>) -> Outcome<Totals> {
        let team = &self.current.view.settings.name;
        let totals = match pool {
            Some(pool) => pool.add(&grouped, team).await.map(|()| Totals::default())?,
            None if request.count_by.fields().into_iter().any(Fields::is_team) => {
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
            let counting = request.counting_by(dimension, self.is_pooled);
            let commonest =
                Commonest::of(dimension, counting, (&self.groups, scratch), &mut of_counts, &mut held).await?;
            totals.values.insert(dimension.clone(), commonest);
        }
        if let Some(aggregate) = &by.aggregate {
            let groups = (self.table.as_ref().unwrap_or(&self.groups), self.is_pooled);
            totals.aggregated = aggregate.table(groups, scratch, &mut of_table).boxed().await?;
        }
        of_counts.keep_with(of_table);
        Ok(totals)
    }
}

impl Commonest {
    /// `held` is what the room covers so far, and grows by the values that are kept.
    async fn of(
        dimension: &Dimension,
        (spans, traces): (Grouping, Option<Grouping>),
        (groups, scratch): (&Spills<'_>, &Scratch),
        room: &mut Room<'_>,
        held: &mut usize,
    ) -> Outcome<Self> {
        let mut traces = match traces {
            Some(traces) => Some(Distinct(groups[&traces].merged().await?)),
            None => None,
        };
        let (mut commonest, mut counts) = (Self::default(), groups[&spans].merged().await?);
        let shelf = Shelf::new(scratch, room);
        // Each value with its spans and its traces.
        let mut leaders = Vec::<(_, u64, _)>::new();
        while let Some((key, group)) = counts.next().await?.filter(|(key, _)| key.ends_with_text()) {
            // Values come in order, so of those with equal counts the earlier stay ahead.
            let place = leaders.partition_point(|&(_, other, _)| other >= group.spans);
            if place == MAX_COUNTED_VALUES {
                commonest.other += group.spans;
                continue;
            }
            let traces = if let Some(traces) = &mut traces { Some(traces.of(&key).await?) } else { None };
            leaders.insert(place, (shelf.put(key)?, group.spans, traces));
            commonest.other += leaders.get(MAX_COUNTED_VALUES).map_or(0, |&(_, spans, _)| spans);
            leaders.truncate(MAX_COUNTED_VALUES);
            room.cover((*held + shelf.memory()).min(room.most()))?;
        }
        drop((counts, traces));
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
