//! Finds the traces that satisfy a `TRACE(...)`. For `a THEN b` those are the ones whose first `a` starts before their last `b`.

use std::sync::Arc;

use tidewrack_index::{Breakdown, Order, Search, Sighting, Sightings};
use tidewrack_spans::{
    TraceId,
    query::{Condition, Further, Query, Traces},
};

use crate::{
    base::fault::Outcome,
    read::{
        attempt::Attempt,
        memory::Spill,
        scan::{Keyed, Scan},
    },
};

/// So many traces are written to a spill together.
pub const RUN: usize = 32 << 10;

impl Attempt {
    /// The traces that satisfy a condition. Their counts mean nothing.
    pub async fn satisfying(self: &Arc<Self>, condition: &Condition) -> Outcome<Spill<'_, TraceId>> {
        let then = match &condition.further {
            Further::Then(then) => then,
            Further::Having(having) => return Box::pin(self.meeting(&condition.first, having)).await,
            Further::Nothing => {
                let asked = Breakdown { trace: Some(TraceId::default()), ..Breakdown::default() };
                return Ok(self.keys_of(&condition.first, 0, asked).await?.trace);
            }
        };
        let starts = |query, order| {
            let sightings = Some(Sightings { first: Sighting::default(), order });
            self.keys_of(query, 0, Breakdown { sightings, ..Breakdown::default() })
        };
        let (firsts, thens) = futures::try_join!(starts(&condition.first, Order::Oldest), starts(then, Order::Newest))?;
        let (mut firsts, mut thens) = (firsts.sightings.merged().await?, thens.sightings.merged().await?);
        let (found, mut run, mut last_trace) = (Spill::new(&self.scratch, self.room()), Vec::new(), None);
        while let Some((first, _)) = firsts.next().await? {
            // Sightings are in order of trace and then of time, so a trace's first one is its earliest.
            if last_trace.replace(first.trace) == Some(first.trace) {
                continue;
            }
            while thens.peek().is_some_and(|then| *then <= first) {
                thens.next().await?;
            }
            run.extend(thens.peek().filter(|then| then.trace == first.trace).map(|then| (then.trace, 1)));
            if run.len() == RUN {
                found.add(std::mem::take(&mut run)).await?;
            }
        }
        found.add(run).await?;
        Ok(found)
    }

    /// Those of a few traces that satisfy a condition.
    pub async fn satisfying_among(self: &Arc<Self>, condition: &Condition, few: Traces) -> Outcome<Traces> {
        let condition = condition.map(|query| Query::And(vec![Query::InTraces(few.clone()), query.clone()]));
        let (mut traces, mut found) = (self.satisfying(&condition).await?.merged().await?, Vec::new());
        while let Some((trace, _)) = traces.next().await? {
            found.push(trace);
        }
        Ok(Traces::Among(found.into()))
    }

    /// The keyed counts of all the spans that match a query without `TRACE(...)`, from a start time on.
    pub async fn keys_of(self: &Arc<Self>, query: &Query, start: u64, asked: Breakdown) -> Outcome<Keyed<'_>> {
        let keyed = Keyed::new(self, &asked);
        let mut search = Search::new(query.clone(), 0);
        search.filter.start = start;
        Scan { attempt: self, search: &search, into: &keyed }.run_with_notes(None, &asked).await?;
        Ok(keyed)
    }
}
