//! Has later pages judge `TRACE(...)` as the first did, though the spans that decided it may have expired since.
//!
//! The ledger [holds](crate::ledger::holds) those in storage. A later page searches by the first one's cutoffs, and leaves out what
//! has expired by its filter, which does not apply inside the brackets.

use std::{sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use tidewrack_index::{Filter, Search};
use tokio::time::timeout;

use super::{Reading, snapshot::Snapshot};
use crate::{
    Caller, Error,
    base::fault::{Fault, Outcome},
    ledger::holds::Cutoffs,
};

/// How long a first page waits for its hold.
const PATIENCE: Duration = Duration::from_millis(1_000);

/// What the first page judged by.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Verdicts {
    cutoffs: Cutoffs,
    hold: Option<u64>,
    /// None of its spans starts before this.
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
    pub fn of(snapshot: &Snapshot, is_held: bool) -> Outcome<Self> {
        let settings = &snapshot.current.view.settings;
        let hold = settings.present_hold().filter(|_| is_held);
        if hold.is_none() && settings.retention.is_some() {
            return Err(Fault::unavailable("the ledger has not yet taken note of what this search's cursor needs"));
        }
        let first = snapshot.cutoff().max(*snapshot.starts(&Filter::default()).start());
        Ok(Self { cutoffs: settings.cutoffs(), hold, first })
    }

    /// What a later page must search in place of these, if any span has expired since the first.
    pub fn restore(&self, snapshot: &Snapshot, search: &Search) -> Outcome<Option<(Arc<Snapshot>, Search)>> {
        let cutoff = snapshot.cutoff();
        if cutoff <= self.first {
            return Ok(None);
        }
        if !self.hold.is_some_and(|hold| snapshot.current.view.settings.has_hold(hold, &self.cutoffs)) {
            return Err(Error::CursorExpired.into());
        }
        let filter = Filter { start: search.filter.start.max(cutoff), ..search.filter.clone() };
        Ok(Some((Arc::new(snapshot.by_cutoffs(self.cutoffs.clone())), Search { filter, ..search.clone() })))
    }
}
