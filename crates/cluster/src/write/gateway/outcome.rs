//! Logs a request's receipt or refusal beside its parts, for `accept-loss`.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use tidewrack_mesh::Addr;

use super::Attempt;
use crate::{
    base::{
        fault::{Fault, Outcome},
        peer::frame,
    },
    found::{Note, Terms},
    ledger::Applied,
    tails,
    write::receipt::Receipt,
};

impl Attempt {
    /// Lifting a cutoff closes the team's extents, so none was lifted between the opening of this one and its commit.
    pub(super) async fn terms(
        &self,
        Applied { saved, retention, retain_from, .. }: Applied,
        extent: u64,
    ) -> Outcome<Terms> {
        let current = self.writing.views.since_opening(self.caller.team, extent).await?;
        let former = current.view.settings.former_cutoffs.iter().copied();
        Ok(Terms { retention, retain_from, former_cutoffs: former.filter(|&(through, _)| through < saved).collect() })
    }

    /// Logs that nothing of the request is saved, by any of its tries.
    pub(super) async fn write_refusal(&self) -> Outcome<()> {
        let write = |&request| self.write_everywhere((Note::Refusal { request }, None));
        let written = try_join_all(self.tries.iter().map(write)).await.map(drop);
        written.map_err(|fault| Fault::unavailable(format!("the request's refusal could not be logged: {fault}")))
    }

    /// In each extent with a part, since the others may be lost, or sealed and let go before a loss.
    pub(super) async fn write_everywhere(&self, note: (Note, Option<&Terms>)) -> Outcome<()> {
        let extents = BTreeSet::from_iter(self.written_at.lock().iter().cloned());
        try_join_all(extents.iter().map(|extent| self.write_outcome(extent, note))).await.map(drop)
    }

    /// Another extent would not do: a loss could take its holders, and leave those of the spans.
    pub(super) async fn write_outcome(
        &self,
        (writer, extent): &(Addr, u64),
        (note, terms): (Note, Option<&Terms>),
    ) -> Outcome<()> {
        let call = Receipt { stream: tails::stream(self.caller.team, *extent), note };
        self.writing.cx.send::<Receipt>(writer, frame(&call, terms.map_or(Vec::new(), Terms::encode))).await.map(drop)
    }
}
