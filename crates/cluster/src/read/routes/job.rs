//! One try of a job, and whether its answer still stands.

use std::sync::Arc;

use tidewrack_engine::{Class, Work};
use tidewrack_index::Filter;

use crate::{
    Caller, SearchReply, SearchRequest,
    base::fault::Outcome,
    ledger::TeamId,
    read::{Reading, attempt::Attempt},
};

/// All that can change the answers of one snapshot.
#[derive(Clone, Copy)]
pub struct Hidden {
    deletions: u64,
    corrections: u64,
    cutoff: u64,
    /// A cutoff up to this hides nothing more.
    first: u64,
}

impl Hidden {
    /// Whether a later view hides the same.
    pub fn is_as(&self, later: &Self) -> bool {
        (self.deletions, self.corrections) == (later.deletions, later.corrections)
            && later.cutoff <= self.cutoff.max(self.first)
    }
}

impl Reading {
    pub fn name_of_snapshot(&self, team: TeamId, sequence: u64) -> String {
        self.tokens(team).write(sequence)
    }

    /// What is hidden of a snapshot now, from a search that may read annotations or not.
    pub async fn hidden(self: &Arc<Self>, team: TeamId, sequence: u64, has_notes: bool) -> Outcome<Hidden> {
        let work = self.cx.engine.work(team, Class::Search);
        let now = Attempt::take(self, &Caller::operator(team), &work, Some(sequence)).await?;
        let first = if has_notes { 0 } else { *now.starts(&Filter::default()).start() };
        let (view, cutoff) = (&now.current.view, now.cutoff());
        Ok(Hidden { deletions: view.deletions, corrections: view.settings.probation.corrections, cutoff, first })
    }

    /// Searches for a job whose course this node has. The request names its snapshot.
    pub async fn try_job(self: &Arc<Self>, work: &Work, request: Arc<SearchRequest>) -> Outcome<SearchReply> {
        let (reading, inner, caller) = (self.clone(), work.clone(), Caller::operator(work.team()));
        let search = work.run(async move { reading.coordinate(&caller, &request, &inner, None).await });
        work.within(search).await?.inspect_err(|_| work.failed())
    }
}
