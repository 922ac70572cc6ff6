//! Hands the parts of a large request to the ledger one by one, ahead of its commit.

use std::{sync::Arc, time::Duration};

use tidewrack_mesh::Addr;
use tidewrack_spans::otlp::Span;
use tokio::time::{Instant, sleep};

use super::{Attempt, route::is_refused};
use crate::{
    base::fault::{Fault, Outcome},
    ledger::{Done, Part, TeamCommand},
    write::{split::PartPlan, wire::Content},
};

/// For how long a refused part of a staged request is offered again, and how often. Each offer earns it time.
const PERSISTENCE: (Duration, Duration) = (Duration::from_secs(2), Duration::from_millis(100));

impl Attempt {
    /// Returns the floor that its parts must be checked through.
    pub(super) async fn stage(&self, spans: usize, parts: Vec<Arc<Part>>) -> Outcome<u64> {
        let command =
            TeamCommand::Stage { request: self.request.id, spans: spans as u64, parts, lets_floor_rise: true };
        let Done::Write(advice) = self.writing.ledger.propose(self.caller.team, command).await? else {
            return Err(Fault::garbled());
        };
        let floor = advice.floor;
        *self.gate.advice.lock() = advice;
        Ok(floor)
    }

    /// Has a part written, and returns it unless it was staged.
    pub(super) async fn save_part(
        &self,
        plan: PartPlan,
        (at, count): (usize, usize),
        spans: &[Span],
        writers: &[Addr],
    ) -> Outcome<Option<Arc<Part>>> {
        let spans = &Content::Spans(Arc::new(plan.spans.iter().map(|&at| spans[at as usize].clone()).collect()));
        let note = self.note(at, count);
        if !self.staged {
            return Ok(Some(self.write(&plan, note, spans, writers).await?.part));
        }
        let beside_others = self.company.read().await;
        let mut outcome = self.write(&plan, note, spans, writers).await;
        drop(beside_others);
        // Giving up would waste all the other parts, and it may be only those that this one waited for.
        if count > 1
            && is_refused(&outcome)
            && let Ok(_alone) = self.work.leaving_time(self.company.write()).await
        {
            let until = Instant::now() + PERSISTENCE.0;
            while is_refused(&outcome) && Instant::now() < until {
                self.work.leaving_time(sleep(PERSISTENCE.1)).await?;
                outcome = self.write(&plan, note, spans, writers).await;
            }
        }
        self.stage(0, vec![outcome?.part]).await?;
        Ok(None)
    }

    /// A stage would expire by itself, but until then it holds memory and delays sealing. A place in line holds up others.
    pub(super) fn withdraw(&mut self) {
        if let (true, Ok(runtime)) = (self.staged || self.is_in_line, tokio::runtime::Handle::try_current()) {
            let (writing, team, request) = (self.writing.clone(), self.caller.team, self.request.id);
            runtime.spawn(async move { writing.ledger.propose(team, TeamCommand::Unstage { request }).await });
        }
        (self.staged, self.is_in_line) = (false, false);
    }
}

impl Drop for Attempt {
    fn drop(&mut self) {
        self.withdraw();
    }
}
