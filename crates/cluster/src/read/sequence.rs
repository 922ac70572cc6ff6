//! Finds the traces that satisfy a `TRACE(...)`. For `a THEN b` those are the ones whose first `a` starts before their last `b`.

use tidewrack_index::{Breakdown, Order, Search, Sighting, Sightings, Sought};
use tidewrack_spans::{
    TraceId,
    query::{Condition, Query, Traces},
};

use super::{plan::Plan, snapshot::Snapshot};
use crate::base::fault::Outcome;

/// Something for each of some traces, in order, and the trace with which the next page starts.
pub type Page<T> = (Vec<T>, Option<TraceId>);

impl Snapshot {
    /// The traces that satisfy a condition, from `first` on, as far as `room` bytes allow.
    pub(super) async fn satisfying(
        &self,
        condition: &Condition,
        first: TraceId,
        room: usize,
    ) -> Outcome<Page<TraceId>> {
        let Some(then) = &condition.then else {
            let asked = Breakdown { trace: Some(first), room, ..Breakdown::default() };
            let (_, facets) = Plan::new(self, Search::new(condition.first.clone(), 0)).tally(Some(asked)).await?;
            let (traces, next) = facets.trace.into_page();
            return Ok((traces.into_iter().map(|(trace, _)| trace).collect(), next));
        };
        let ((earliest, next), (latest, other_next)) = futures::try_join!(
            self.starts(&condition.first, Order::Oldest, first, room / 2),
            self.starts(then, Order::Newest, first, room / 2),
        )?;
        let is_followed = |first: &Sighting| {
            latest
                .binary_search_by_key(&first.trace, |last| last.trace)
                .is_ok_and(|at| first.number < latest[at].number)
        };
        let traces = earliest.into_iter().filter(is_followed).map(|first| first.trace);
        Ok((traces.collect(), next.into_iter().chain(other_next).min()))
    }

    /// Those of a few traces that satisfy a condition.
    pub(super) async fn satisfying_among(&self, condition: &Condition, few: Traces) -> Outcome<Traces> {
        let condition = condition.map(&|query| Query::And(vec![Query::InTraces(few.clone()), query.clone()]));
        let (mut found, mut next) = (Vec::new(), Some(TraceId::default()));
        while let Some(first) = next {
            let more;
            (more, next) = self.satisfying(&condition, first, self.room_for_keys()).await?;
            found.extend(more);
        }
        Ok(Traces::Among(found.into()))
    }

    /// The start of each trace's first match in an order.
    async fn starts(&self, query: &Query, order: Order, first: TraceId, room: usize) -> Outcome<Page<Sighting>> {
        let plan = Plan::new(self, Search::new(query.clone(), 0));
        let (mut found, mut next) = (Vec::new(), Some(Sighting { trace: first, number: 0 }));
        // A page may end amid the sightings of a trace, which then waits for the next. Only the very first trace can't.
        while let Some(from) = next.filter(|next| next.trace == first) {
            let sightings = Some(Sightings { first: from, of: Sought::Start(order) });
            let (_, facets) = plan.tally(Some(Breakdown { sightings, room, ..Breakdown::default() })).await?;
            let page;
            (page, next) = facets.sightings.into_page();
            found.extend(page.into_iter().map(|(sighting, _)| sighting));
        }
        let next = next.map(|next| next.trace);
        found.retain(|sighting| Some(sighting.trace) != next);
        found.dedup_by(|later, kept| {
            kept.number = if later.trace == kept.trace && order == Order::Newest { later.number } else { kept.number };
            later.trace == kept.trace
        });
        Ok((found, next))
    }
}
