//! Counts all of a team's spans, and reads only the sources whose records don't say how many of theirs stand.

use std::sync::Arc;

use tidewrack_engine::Class;
use tidewrack_index::{Filter, Search};
use tidewrack_spans::query::Query;

use crate::{
    Caller, Result,
    base::fault::Outcome,
    ledger::TeamId,
    read::{Reading, attempt::Attempt, wire::Count},
};

impl Reading {
    /// What a search for everything would count.
    pub async fn standing_spans(self: &Arc<Self>, team: TeamId) -> Result<u64> {
        let (caller, work) = (Caller::operator(team), self.cx.engine.work(team, Class::Search));
        let (reading, inner) = (self.clone(), work.clone());
        let count = async move { Attempt::read(&reading, &caller, &inner, None, Attempt::standing_spans).await };
        Ok(work.within(work.run(count)).await??)
    }
}

impl Attempt {
    async fn standing_spans(self: Arc<Self>) -> Outcome<u64> {
        let (view, filter) = (&self.current.view, self.retained(&Filter::default()));
        let last_deletion = view.purging.values().copied().max().filter(|&last| last > view.settings.buried_through);
        let ((extents, segments), mut total, mut doubtful) = (self.sources(&filter), 0, Vec::new());
        for source in extents.into_iter().chain(segments) {
            let (spans, purged_through) = match self.extent(source) {
                Some(extent) => (extent.content.without_notes(), extent.deletions),
                None => {
                    let sealed = &self.current.catalog().segments[source as usize];
                    (sealed.segment.standing.into(), sealed.purged_through)
                }
            };
            let bounds = self.bounds(source);
            if view.settings.hides_some(bounds)
                || last_deletion.is_some_and(|last| last > purged_through)
                || view.fresh.marks_within(bounds).next().is_some()
                // Planning again keeps the sequence number, and a source may have grown since.
                || self.sequence < view.sequence
            {
                doubtful.push(source);
            } else {
                total += spans;
            }
        }
        let count = Search { filter, count: true, ..Search::new(Query::And(Vec::new()), 0) };
        Ok(total + self.scatter(Count(count), &doubtful).await?.0)
    }
}
