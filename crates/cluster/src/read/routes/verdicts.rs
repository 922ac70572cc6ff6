//! Has later pages judge `TRACE(...)` as the first did, though the spans that decided it may have expired since. The traces that were
//! listed already are judged so too.
//!
//! The ledger [holds](crate::ledger::holds) those in storage. A later page searches by the first one's cutoffs, and leaves out what
//! has expired by its filter, which does not apply inside the brackets.

use std::{sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use tidewrack_index::{Filter, Search};
use tokio::time::timeout;

use crate::{
    Caller, Error,
    base::fault::{Fault, Outcome},
    ledger::holds::Cutoffs,
    read::{Reading, attempt::Attempt},
};

/// How long a first page waits for its hold before it searches. Only one that gives out a cursor needs it.
const PATIENCE: Duration = Duration::from_millis(1_000);

/// What the first page judged by.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Verdicts {
    cutoffs: Cutoffs,
    hold: u64,
    /// None of its spans starts before this, and none of its notes was saved before.
    first: u64,
}

impl Reading {
    /// Comes before a first page takes its snapshot. Returns whether the team has a hold that will outlast the cursor.
    pub(super) async fn hold_expiring(&self, caller: &Caller) -> Outcome<bool> {
        let is_held = self.views.view_for(caller).await?.view.settings.has_fresh_hold();
        Ok(is_held || matches!(timeout(PATIENCE, self.views.hold(caller.team)).await, Ok(Ok(()))))
    }
}

impl Verdicts {
    /// Those of a first page.
    pub async fn of(attempt: &Attempt, is_held: bool) -> Outcome<Self> {
        let (view, views) = (&attempt.current.view, &attempt.reading.views);
        let (cutoffs, mut hold) = (view.settings.cutoffs(), view.settings.present_hold().filter(|_| is_held));
        // Without a retention the cutoffs stand still, so a later hold does as well. One may be set before the next page.
        if hold.is_none() && view.settings.retention.is_none() {
            views.hold(view.team).await?;
            let later = views.latest(view.team).await?.view;
            hold = later.settings.present_hold().filter(|_| later.settings.cutoffs() == cutoffs);
        }
        let hold = hold.ok_or_else(|| {
            Fault::unavailable("the ledger has not yet taken note of what this search's cursor needs")
        })?;
        let (extents, segments) = attempt.sources(&Filter { notes: Some(0..=u64::MAX), ..Filter::default() });
        let has_notes = !extents.is_empty() || !segments.is_empty();
        let first = attempt.cutoff().max(if has_notes { 0 } else { *attempt.starts(&Filter::default()).start() });
        Ok(Self { cutoffs, hold, first })
    }

    /// What a later page must search in place of these, if any span has expired since the first.
    pub fn restore(&self, attempt: &Attempt, search: &Search) -> Outcome<Option<(Arc<Attempt>, Search)>> {
        let cutoff = attempt.cutoff();
        if cutoff <= self.first {
            return Ok(None);
        }
        if !attempt.current.view.settings.has_hold(self.hold, &self.cutoffs) {
            return Err(Error::CursorExpired.into());
        }
        let filter = Filter { start: search.filter.start.max(cutoff), ..search.filter.clone() };
        let mut restored = attempt.by_cutoffs(self.cutoffs.clone());
        restored.snapshot.later_cutoff = cutoff;
        Ok(Some((Arc::new(restored), Search { filter, ..search.clone() })))
    }
}
