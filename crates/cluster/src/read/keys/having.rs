//! Finds the traces that meet a `HAVING`.
//!
//! With `BY`, a trace may have a group for each span. So each source first judges its own part of each trace, and only the traces with
//! matches in several send their groups. Without keys a trace has one group, which costs no more than a verdict. See `journal/having.md`.

use std::sync::Arc;

use futures::FutureExt;
use tidewrack_index::{Breakdown, Grouping, Judged, Measured, Search};
use tidewrack_spans::{
    TraceId,
    query::{Having, Query, Traces},
};

use super::{among, sequence::RUN};
use crate::{
    base::fault::{Fault, Outcome},
    read::{
        attempt::Attempt,
        memory::{Measuring, Spill},
        scan::{Keyed, Scan},
    },
};

/// Takes traces in rising order.
struct Found<'s, 'a> {
    spill: &'s Spill<'a, TraceId>,
    run: Vec<(TraceId, u64)>,
}

impl Found<'_, '_> {
    async fn add(&mut self, trace: TraceId) -> Outcome<()> {
        self.run.extend((self.run.last() != Some(&(trace, 1))).then_some((trace, 1)));
        if self.run.len() == RUN { self.spill.add(std::mem::take(&mut self.run)).await } else { Ok(()) }
    }

    async fn finish(self) -> Outcome<()> {
        self.spill.add(self.run).await
    }
}

impl Attempt {
    /// The traces whose matches of a query meet it. Their counts mean nothing.
    pub(super) async fn meeting(self: &Arc<Self>, query: &Query, having: &Having) -> Outcome<Spill<'_, TraceId>> {
        let spill = Spill::new(&self.scratch, self.room());
        let (mut shared, mut room) = (None, self.room());
        if !having.by.is_empty() && having.repeats.is_none() {
            shared = self.judge_in_sources(query, having, Found { spill: &spill, run: Vec::new() }).boxed().await?;
        }
        if shared.as_ref().is_none_or(|shared| !shared.is_empty()) {
            room.cover(self.copies() * size_of::<TraceId>() * shared.as_ref().map_or(0, Vec::len))?;
            let query = among(shared.map(|it| Traces::Among(it.into())).as_ref(), query.clone());
            self.judge_groups(query, having, Found { spill: &spill, run: Vec::new() }).boxed().await?;
        }
        Ok(spill)
    }

    /// Returns the traces that no one source could settle, unless they are too many to list.
    async fn judge_in_sources(
        self: &Arc<Self>,
        query: &Query,
        having: &Having,
        mut found: Found<'_, '_>,
    ) -> Outcome<Option<Vec<TraceId>>> {
        let asked =
            Breakdown { trace: Some(TraceId::default()), having: Some(having.clone().into()), ..Breakdown::default() };
        let mut judged = self.keys_of(query, 0, asked).await?.trace.merged().await?;
        let (mut shared, most) = (Vec::new(), self.room_for_part() / size_of::<TraceId>());
        while let Some((trace, sum)) = judged.next().await? {
            match sum {
                _ if sum == Judged::Fails as u64 => {}
                _ if sum == Judged::Holds as u64 => found.add(trace).await?,
                _ if shared.len() == most => return Ok(None),
                _ => shared.push(trace),
            }
        }
        found.finish().await.map(|()| Some(shared))
    }

    async fn judge_groups(self: &Arc<Self>, query: Query, having: &Having, mut found: Found<'_, '_>) -> Outcome<()> {
        let grouping = Grouping::of_having(having);
        let passes = match &having.repeats {
            None => vec![(query, grouping.clone())],
            Some(repeats) => {
                let with = |more: Query| Query::And(vec![more, query.clone()]);
                vec![
                    (with(Query::Not(repeats.clone().into())), grouping.clone()),
                    (with(repeats.clone()), grouping.without_calls()),
                ]
            }
        };
        let mut spill = Spill::new(&self.scratch, self.room());
        for (query, grouping) in passes {
            let asked = Breakdown::of([grouping.clone()], 0);
            let mut into = Keyed { groups: [(grouping, spill)].into(), ..Keyed::new(self, &Breakdown::default()) };
            Scan { attempt: self, search: &Search::new(query, 0), into: &into }.run_with_notes(None, &asked).await?;
            (_, spill) = into.groups.pop_first().expect("it was just put there");
        }
        let (mut groups, mut room) = (Measuring::new(spill.merged().await?, &self.scratch), self.room());
        let (place, typed) = (grouping.place_of(&having.measure), Measured::typed(&having.number));
        while let Some(key) = groups.next(&mut room, 0).await? {
            if groups.value(&having.measure, place).await?.is_some_and(|value| value.meets(having, &typed)) {
                found.add(key.trace().ok_or_else(Fault::garbled)?).await?;
            }
        }
        found.finish().await
    }
}
