//! Judges doubtful batches by the retention that they were saved under, and by every later one.
//!
//! A replay gives its spans new sequence numbers, and the ledger may have lost changes of the retention. So neither the
//! ledger's present cutoff nor its former ones would judge them rightly by themselves.

use std::{collections::HashMap, time::Duration};

use serde::{Deserialize, Serialize};

use super::{
    notes::Note,
    sift::{Doubtful, Evidence, State},
};
use crate::{
    Reason,
    ledger::{Settings, VOID, found::Claim},
};

/// The retention that a commit was judged by, and its cutoff then. A receipt has them.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Terms {
    pub retention: Option<Duration>,
    pub retain_from: u64,
}

/// What a batch's spans are judged by, beside the cutoffs from the loss on.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Expiry {
    /// Those from before this time have expired, or may have.
    pub before: u64,
    /// Its sequence number, or the least that it can have had. If it may have been committed later, such spans are listed.
    pub saved: Option<u64>,
    /// Whether the team has taken such spans again since.
    pub is_lifted: bool,
}

impl Expiry {
    /// What is left of the claim of a span of this time, unless it is dropped.
    pub(super) fn allows(self, claim: Claim, time: u64) -> Option<Claim> {
        match claim {
            _ if time >= self.before => Some(claim),
            _ if self.saved.is_some() => None,
            Claim::None(_) => Some(claim),
            _ => Some(Claim::None(Reason::Conflict)),
        }
    }

    /// Whether a copy with this can have expired only if one with the `other` has too.
    pub(super) fn outlasts(self, other: Self) -> bool {
        let is_later = self.saved.zip(other.saved).is_some_and(|(own, other)| own >= other);
        !self.is_lifted || self.before <= other.before || is_later
    }
}

/// What the ledger and the receipts together tell of a team's retention.
pub(super) struct Retentions {
    settings: Settings,
    /// The last terms, if they keep more than the ledger's.
    pub longer: Option<Terms>,
    /// The last cutoff that is known.
    present: u64,
    /// By request.
    receipts: HashMap<u64, Receipt>,
}

struct Receipt {
    saved: u64,
    terms: Option<Terms>,
    /// Whether the ledger lacks its commit: it ends before that, or is a deposed leader's and has another in its place.
    is_lost: bool,
}

impl Retentions {
    pub fn of(batches: &Doubtful, evidence: &Evidence) -> Self {
        let logged: HashMap<_, _> = (batches.values())
            .filter_map(|(state, noted)| match (state, noted.note) {
                (&State::Logged(number), Some(Note::Part { request, .. })) => Some((number, request.id)),
                _ => None,
            })
            .collect();
        let mut receipts = HashMap::new();
        for (_, noted) in batches.values() {
            if let Some(Note::Receipt { request, saved }) = noted.note {
                let is_lost = saved > evidence.sequence || logged.get(&saved).is_some_and(|&other| other != request);
                receipts.insert(request, Receipt { saved, terms: noted.terms, is_lost });
            }
        }
        let lost = receipts.values().filter(|it| it.is_lost && it.terms.is_some());
        let last = lost.max_by_key(|it| it.saved).and_then(|it| it.terms);
        let mut settings = Settings::clone(&evidence.view.settings);
        let longer = last.filter(|it| settings.keep_as_long(it.retention, it.retain_from, evidence.sequence));
        Self { present: last.map_or(settings.retain_from, |it| it.retain_from), settings, longer, receipts }
    }

    /// An extent that `is_gone` from the log's end took its numbers with it, as when all of it has expired.
    pub fn expiry(&self, state: State, note: Option<Note>, is_gone: bool) -> Expiry {
        let (receipt, earliest) = match note {
            Some(Note::Part { request, .. }) => (self.receipts.get(&request.id), request.seen.saturating_add(1)),
            _ => (None, u64::MAX),
        };
        let since = |saved| self.settings.cutoff_for(saved);
        let (before, saved) = match (receipt, state) {
            (Some(&Receipt { saved, terms, is_lost }), _) => {
                (terms.map_or(0, |it| it.retain_from).max(if is_lost { 0 } else { since(saved) }), Some(saved))
            }
            (None, State::Logged(saved)) if saved != VOID => (since(saved), Some(saved)),
            _ => (since(earliest), is_gone.then_some(earliest)),
        };
        let before = if before > self.settings.retain_from { before } else { 0 };
        Expiry { before, saved, is_lifted: before > self.present }
    }
}
