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
    ledger::{Settings, VOID, found::Claim, retention::cutoff_among},
};

/// The retention that a commit was judged by, and its cutoffs then. A receipt has them.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Terms {
    pub retention: Option<Duration>,
    pub retain_from: u64,
    /// As in the team's [`Settings`]. So the last receipt tells what has become of every earlier commit's spans.
    pub former_cutoffs: Vec<(u64, u64)>,
}

impl Terms {
    /// The highest cutoff that has judged a copy with this sequence number, and was lifted afterwards.
    fn lifted_since(&self, saved: u64) -> u64 {
        cutoff_among(&self.former_cutoffs, 0, saved)
    }

    /// Gives them to a team whose ledger ends at `sequence`, as far as they keep more. Returns whether they do.
    pub fn lengthen(&self, settings: &mut Settings, sequence: u64) -> bool {
        settings.keep_as_long(self.retention, self.retain_from, (sequence, self.lifted_since(sequence)))
    }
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
        self.before <= other.before || self.saved.zip(other.saved).map_or(!self.is_lifted, |(own, other)| own >= other)
    }
}

/// What the ledger and the receipts together tell of a team's retention.
pub(super) struct Retentions {
    settings: Settings,
    /// The last terms, if they keep more than the ledger's.
    pub longer: Option<Terms>,
    /// Those of the last commit that the ledger lacks.
    last: Option<Terms>,
    /// By request.
    receipts: HashMap<u64, Receipt>,
}

struct Receipt {
    saved: u64,
    /// The cutoff that rejected its spans, if it says.
    retain_from: u64,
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
        let (mut receipts, mut lost) = (HashMap::new(), Vec::new());
        for (_, noted) in batches.values() {
            if let Some(Note::Receipt { request, saved }) = noted.note {
                let is_lost = saved > evidence.sequence || logged.get(&saved).is_some_and(|&other| other != request);
                let terms = noted.terms.as_ref();
                receipts.insert(request, Receipt { saved, retain_from: terms.map_or(0, |it| it.retain_from), is_lost });
                lost.extend(terms.filter(|_| is_lost).map(|terms| (saved, terms)));
            }
        }
        let last = lost.into_iter().max_by_key(|&(saved, _)| saved).map(|(_, terms)| terms.clone());
        let mut settings = Settings::clone(&evidence.view.settings);
        let longer = last.clone().filter(|it| it.lengthen(&mut settings, evidence.sequence));
        Self { settings, longer, last, receipts }
    }

    /// An extent that `is_gone` from the log's end took its numbers with it, as when all of it has expired.
    pub fn expiry(&self, state: State, note: Option<Note>, is_gone: bool) -> Expiry {
        let (receipt, earliest) = match note {
            Some(Note::Part { request, .. }) => (self.receipts.get(&request.id), request.seen.saturating_add(1)),
            _ => (None, u64::MAX),
        };
        let lifted = |saved| self.last.as_ref().map_or(0, |it| it.lifted_since(saved));
        let since = |saved| self.settings.cutoff_for(saved).max(lifted(saved));
        let (before, saved) = match (receipt, state) {
            (Some(&Receipt { saved, retain_from, is_lost }), _) => {
                (retain_from.max(if is_lost { lifted(saved) } else { since(saved) }), Some(saved))
            }
            (None, State::Logged(saved)) if saved != VOID => (since(saved), Some(saved)),
            _ => (since(earliest), is_gone.then_some(earliest)),
        };
        let before = if before > self.settings.retain_from { before } else { 0 };
        let present = self.last.as_ref().map_or(self.settings.retain_from, |it| it.retain_from);
        Expiry { before, saved, is_lifted: before > present }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::found::{Request, notes::Noted};

    #[test]
    fn the_last_receipt_judges_earlier_ones_that_have_no_terms() {
        let lifted = Terms { retention: None, retain_from: 0, former_cutoffs: vec![(1, 900), (2, 500)] };
        let receipt = |saved, terms| {
            let note = Some(Note::Receipt { request: saved, saved });
            ((saved, 0), (State::Unlisted, Noted { note, spans: None, terms }))
        };
        let batches = [receipt(1, None), receipt(2, None), receipt(3, Some(lifted))].into();
        let (revoked, view) = Default::default();
        let evidence = Evidence { loss: 1, sequence: 0, settled: 0, has_most_logs: false, revoked, view };
        let cutoff = |id| {
            let part = Note::Part { request: Request { id, key: [0; 8], seen: 0, began: 0 }, at: 0, of: 1 };
            Retentions::of(&batches, &evidence).expiry(State::Unlisted, Some(part), false).before
        };
        assert_eq!([1, 2, 3].map(cutoff), [900, 500, 0]);
    }
}
