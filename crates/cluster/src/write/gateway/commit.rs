//! Has the ledger commit a request's parts, or gives the request up if another has overtaken it.

use std::{sync::Arc, time::Duration};

use tidewrack_spans::note::is_note;
use tokio::time::{Instant, timeout};

use super::{Attempt, SLOW};
use crate::{
    Arrival, Error, Keep,
    base::fault::{Fault, Outcome},
    found::Note,
    ledger::{Advice, Applied, Done, Part, Refusal, Sender, Settings, TeamCommand},
    write::{horizon::Horizon, timeline::Timeline},
};

/// How long a 401 waits for its refusal to be logged.
const REFUSAL_PATIENCE: Duration = Duration::from_millis(500);

impl Attempt {
    /// Moves a cutoff that is far behind, if it would take some of the spans now and drop them in silence a moment later.
    /// That comes before the commit, so that those which are rejected don't show if the cutoff is taken back.
    pub(super) async fn catch_up(
        &self,
        (retention, from): (Option<Duration>, u64),
        starts: impl Iterator<Item = u64>,
    ) -> Outcome<Option<Arc<Settings>>> {
        let views = &self.writing.views;
        let overdue = views.expiry.overdue(retention, from).await?;
        let Some(oldest) = starts.filter(|start| overdue.contains(start)).min() else { return Ok(None) };
        Ok(Some(views.caught_up(self.caller.team, oldest).await?.view.settings.clone()))
    }

    /// The cutoff that has judged the spans.
    pub(super) async fn cutoff(&self, applied: Applied, starts: impl Iterator<Item = u64>) -> Outcome<u64> {
        let moved = self.catch_up((applied.retention, applied.retain_from), starts).await?;
        Ok(moved.map_or(applied.retain_from, |settings| settings.cutoff_for(applied.saved)))
    }

    pub(super) async fn commit(&mut self, parts: Vec<Arc<Part>>, staged: usize) -> Outcome<Applied> {
        let applied = self.propose(parts, staged).await?;
        // If the ledger's end were lost, nothing else would show that this was not refused, or came after its rivals.
        if self.caller.seen.is_some() || applied.has_rival || *self.has_rival.get_mut() {
            let last = self.written_at.get_mut().last().cloned().ok_or_else(Fault::garbled)?;
            let terms = Box::pin(self.terms(applied, last.1)).await?;
            let receipt = (Note::Receipt { request: self.request.id, saved: applied.saved }, Some(&terms));
            let logged = match self.caller.seen {
                Some(_) => self.write_everywhere(receipt).await,
                None => self.write_outcome(&last, receipt).await,
            };
            // It is saved, so its client must not hear that nothing was.
            logged
                .map_err(|fault| Fault::unavailable(format!("the request's outcome could not be logged: {fault}")))?;
        }
        Ok(applied)
    }

    async fn propose(&mut self, parts: Vec<Arc<Part>>, staged: usize) -> Outcome<Applied> {
        let began = Instant::now();
        // Few requests replace a copy with an equal end, so only those have their horizon looked at.
        let mut horizon = Horizon::of(&self.caller);
        let unnamed = if horizon.is_some() { 0 } else { self.request.seen };
        let mut seen = self.caller.seen.unwrap_or(unnamed);
        // Whether a copy of some proposal may still be on its way.
        let (mut has_copies, mut are_shut_out, arrival) = (false, false, Arrival::now());
        let applied = loop {
            let (request, key) = (self.request.id, self.caller.key);
            let commit = TeamCommand::Commit {
                request,
                key,
                staged,
                parts: parts.clone(),
                seen: Some(seen),
                counts_dropped: true,
                sender: if self.caller.keeps == Some(Keep::SinceRestore) { Sender::Rescue } else { Sender::Client },
                print: self.print,
            };
            let (done, is_repeated) = self.writing.ledger.propose_with_repeats(self.caller.team, commit).await;
            has_copies |= is_repeated;
            let seems_unsaved = match done {
                Ok(Done::Overtaken(_)) => are_shut_out,
                _ => matches!(done, Err(Fault::Ledger(Refusal::Gone))),
            };
            // The ledger forgets an outcome long after the request's deadline, unless this node's clock has stood still.
            if has_copies && seems_unsaved && Box::pin(self.writing.may_have_held(arrival)).await {
                return Err(Fault::unavailable("the request was held up, and may or may not be saved. Send it again"));
            }
            if matches!(done, Err(Fault::Ledger(Refusal::NoKey | Refusal::NoTeam))) {
                // A loss may take the revocation or deletion. The client must hear of that whether or not this is logged.
                timeout(REFUSAL_PATIENCE, self.write_refusal()).await.ok();
            }
            if are_shut_out && seems_unsaved {
                return Err(Box::pin(self.refuse(&parts)).await?);
            }
            match done? {
                Done::Saved { advice, applied } => {
                    *self.gate.advice.lock() = advice;
                    break applied;
                }
                Done::Overtaken(Advice { sequence, .. }) => {
                    self.is_in_line = true;
                    let asked = Timeline { team: self.caller.team, request, parts: parts.clone(), staged };
                    let next = match &mut horizon {
                        // An open connection doesn't show that this client is still waiting. Sending it again does.
                        _ if self.caller.seen.is_some() => None,
                        Some(horizon) => Box::pin(horizon.advance(&self.writing, &asked, seen, sequence)).await,
                        None => Some(sequence),
                    };
                    match next {
                        Some(next) => seen = next,
                        None if has_copies => {
                            Box::pin(self.shut_out_copies()).await?;
                            are_shut_out = true;
                        }
                        None => return Err(Box::pin(self.refuse(&parts)).await?),
                    }
                }
                _ => return Err(Fault::garbled()),
            }
        };
        if began.elapsed() > SLOW {
            tracing::debug!(group = self.writing.ledger.group_of(self.caller.team), took = ?began.elapsed(), "a commit was slow");
        }
        (self.staged, self.is_in_line) = (false, false);
        Ok(applied)
    }

    /// The ledger does not remember whom it has overtaken, and would save a late copy of the proposal once the rival is gone.
    /// It never does in a closed extent. The next proposal tells whether a copy came first.
    async fn shut_out_copies(&self) -> Outcome<()> {
        let extent = self.written_at.lock().last().ok_or_else(Fault::garbled)?.1;
        self.writing.ledger.propose(self.caller.team, TeamCommand::Close { extent }).await.map(drop)
    }

    /// Gives up a request that may not come after what has overtaken it, and returns what its client hears.
    async fn refuse(&mut self, parts: &[Arc<Part>]) -> Outcome<Fault> {
        if self.caller.seen.is_some() {
            // A single span leaves its place in line to the client's next try. That of a note has a new time,
            // so without a print it would be taken for another request, and wait behind this one.
            let first = Vec::from_iter(parts.iter().flat_map(|part| part.spans.iter().copied()).take(2));
            let is_span = matches!(first[..], [(key, version)] if !is_note(&key, version.end));
            self.is_in_line = !is_span && self.print.is_none();
        }
        self.withdraw();
        self.write_refusal().await?;
        Ok(match self.caller.seen {
            // Others have committed meanwhile, and would overtake a next try that did not name their revision.
            Some(_) => Error::Stale(self.writing.ask_advice(self.caller.team).await?.sequence).into(),
            None => Fault::unavailable(
                "the request was held up, and may be older than a version that it would replace, so nothing was saved. Send it again",
            ),
        })
    }
}
