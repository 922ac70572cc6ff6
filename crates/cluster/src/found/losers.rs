//! Finds the copies that were committed and never stood. The copy that one lost to may be about to be given up.
//!
//! The ledger does not remember which that was. So all are replayed after the repair, and those whose winners remain lose again.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use super::{
    expiry::Retentions,
    notes::{Note, Print, hash_of},
    sift::{Candidate, Doubtful, Evidence, Rank, Sifted, State, choose},
};
use crate::ledger::{Extent, VOID, View, found::Claim};

/// A team's unsealed copies that lost when they were committed.
pub struct Losers {
    evidence: Evidence,
    /// By sequence number, the hashes of their keys. Those of a void batch have no marks.
    marked: HashMap<u64, BTreeSet<u128>>,
    /// The batches that are copied anyway.
    copied: BTreeSet<(u64, u32)>,
}

impl Losers {
    pub fn of(view: &View, doubtful: Option<&Sifted>) -> Self {
        let mut marked = HashMap::<_, BTreeSet<_>>::new();
        for ((key, saved), _) in view.marks.iter().filter(|((_, saved), replaced)| saved == *replaced) {
            marked.entry(*saved).or_default().insert(hash_of(key));
        }
        let wanted = doubtful.into_iter().flat_map(|sifted| &sifted.wanted);
        let copied = wanted.flat_map(|(&extent, all)| all.iter().map(move |it| (extent, it.batch))).collect();
        let evidence = Evidence {
            loss: view.epoch() + 1,
            sequence: view.sequence,
            settled: view.sequence,
            has_most_logs: true,
            revoked: BTreeSet::new(),
            view: view.clone(),
        };
        Self { evidence, marked, copied }
    }

    fn are_in(&self, place: (u64, u32), state: State) -> bool {
        matches!(state, State::Logged(saved) if saved == VOID || self.marked.contains_key(&saved))
            && !self.copied.contains(&place)
    }

    /// Those of an extent's first `held` batches whose notes are needed: from the first with a loser on, for the receipts.
    pub fn batches(&self, id: u64, extent: &Extent, held: u32) -> BTreeMap<u32, State> {
        let state = |batch: u32| match extent.saved.get(batch as usize) {
            Some(&saved @ 1..) => (batch, State::Logged(saved)),
            _ => (batch, State::Unlisted),
        };
        (0..held).map(state).skip_while(|&(batch, state)| !self.are_in((id, batch), state)).collect()
    }

    /// They claim only to be new spans or later ends.
    pub fn sift(&self, batches: Doubtful) -> Sifted {
        let (retentions, mut candidates) = (Retentions::of(&batches, &self.evidence), Vec::new());
        for (place, (state, noted)) in batches {
            // What a replay did not save has been through the lost and found already.
            if !self.are_in(place, state) || !matches!(noted.note, Some(Note::Part { .. }) | None) {
                continue;
            }
            let (State::Logged(saved), Some(spans)) = (state, noted.spans) else { continue };
            let has_lost = |print: &Print| saved == VOID || self.marked[&saved].contains(&print.key);
            let (lost, stood): (Vec<_>, Vec<_>) = spans.into_iter().partition(has_lost);
            let expiry = retentions.expiry(state, noted.note, false);
            candidates.push(Candidate {
                place,
                spans: Some(lost),
                unwanted: stood.into_iter().map(|print| print.key).collect(),
                rank: expiry.saved.map_or(Rank::Unproven(0), Rank::Proven),
                claim: (self.evidence.loss, Claim::Unproven),
                expiry,
            });
        }
        choose(candidates)
    }
}
