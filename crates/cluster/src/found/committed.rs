//! Finds the committed copies that a team which gives up batches needs again.
//!
//! *Losers* never stood, and the copy that one lost to may be given up. The ledger does not remember which that was. So all are
//! replayed after the repair, and those whose winners remain lose again. Other copies are *cut off*: they lie behind a record that
//! no holder can read, so they can't stay in their extent.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use super::{
    expiry::Retentions,
    notes::{Note, Print, hash_of},
    sift::{Candidate, Doubtful, Evidence, Rank, Sifted, State, choose},
};
use crate::ledger::{VOID, View, found::Claim};

/// What the ledger says of a team's unsealed copies.
pub struct Committed {
    evidence: Evidence,
    /// By sequence number and the hash of the key, when a copy was replaced. Those of a void batch have no marks.
    marks: HashMap<u64, HashMap<u128, u64>>,
    /// The batches that are copied anyway.
    copied: BTreeSet<(u64, u32)>,
    /// How many batches stay in each extent.
    whole: BTreeMap<u64, u32>,
    /// The sequence numbers of the batches that don't stay.
    gone: BTreeSet<u64>,
}

impl Committed {
    pub fn of(view: &View, doubtful: &Sifted, whole: impl Fn(u64) -> u32) -> Self {
        let mut marks = HashMap::<_, HashMap<_, _>>::new();
        for ((key, saved), &replaced) in view.fresh.marks.iter() {
            marks.entry(*saved).or_default().insert(hash_of(key), replaced);
        }
        let copied = doubtful.wanted.iter().flat_map(|(&extent, all)| all.iter().map(move |it| (extent, it.batch)));
        let (copied, mut gone) = (BTreeSet::from_iter(copied), BTreeSet::new());
        let whole = BTreeMap::from_iter(view.fresh.extents.keys().map(|&id| (id, whole(id))));
        for (&id, extent) in view.fresh.extents.iter() {
            let leaving = (0..).zip(&extent.saved).filter(|&(at, _)| at >= whole[&id] || copied.contains(&(id, at)));
            gone.extend(leaving.map(|(_, &saved)| saved));
        }
        let evidence = Evidence {
            loss: view.epoch() + 1,
            sequence: view.sequence,
            settled: view.sequence,
            has_most_logs: true,
            revoked: BTreeSet::new(),
            view: view.clone(),
        };
        Self { evidence, marks, copied, whole, gone }
    }

    /// When a copy was replaced. That is its own number if it never stood.
    fn replaced(&self, saved: u64, print: &Print) -> Option<u64> {
        if saved == VOID { Some(VOID) } else { self.marks.get(&saved)?.get(&print.key).copied() }
    }

    /// A batch's sequence number, unless it has none or is copied anyway.
    fn saved(&self, place: (u64, u32), state: State) -> Option<u64> {
        let State::Logged(saved) = state else { return None };
        Some(saved).filter(|_| !self.copied.contains(&place))
    }

    fn has_losers(&self, saved: u64) -> bool {
        saved == VOID || self.marks.get(&saved).is_some_and(|marks| marks.values().any(|&at| at == saved))
    }

    /// Those of an extent's first `held` batches whose notes are needed: from the first with such a copy on, for the receipts.
    pub fn batches(&self, id: u64, held: u32) -> BTreeMap<u32, State> {
        let Some(extent) = self.evidence.view.fresh.extents.get(&id) else { return BTreeMap::new() };
        let state = |batch: u32| match extent.saved.get(batch as usize) {
            Some(&saved @ 1..) => (batch, State::Logged(saved)),
            _ => (batch, State::Unlisted),
        };
        let is_needed = |batch, state| {
            self.saved((id, batch), state).is_some_and(|saved| batch >= self.whole[&id] || self.has_losers(saved))
        };
        (0..held).map(state).skip_while(|&(batch, state)| !is_needed(batch, state)).collect()
    }

    /// They claim only to be new spans or later ends.
    pub fn losers(&self, batches: &Doubtful) -> Sifted {
        let (retentions, mut candidates) = (Retentions::of(batches, &self.evidence), Vec::new());
        for (&place, (state, noted)) in batches {
            let (Some(saved), Some(spans)) = (self.saved(place, *state), &noted.spans) else { continue };
            // What a replay did not save has been through the lost and found already.
            if !self.has_losers(saved) || !matches!(noted.note, Some(Note::Part { .. }) | None) {
                continue;
            }
            let (lost, stood): (Vec<Print>, Vec<Print>) =
                spans.iter().partition(|print| self.replaced(saved, print) == Some(saved));
            let expiry = retentions.expiry(*state, noted.note, false);
            candidates.push(Candidate {
                place,
                spans: Some(lost),
                limits: stood.into_iter().map(|print| (print.key, None)).collect(),
                rank: expiry.saved.map_or(Rank::Unproven(0), Rank::Proven),
                claim: (self.evidence.loss, Claim::Unproven),
                expiry,
            });
        }
        choose(candidates)
    }

    /// Chooses among the `doubtful` copies and those that stood and are cut off. Such a copy replaces one with its end only if
    /// that can't be later. It can if the team `takes_writes` meanwhile, or if a request that replaced it is given up only in part.
    pub fn cut_off(&self, batches: &Doubtful, doubtful: Sifted, takes_writes: bool) -> Sifted {
        let (retentions, mut candidates) = (Retentions::of(batches, &self.evidence), Vec::new());
        let claim = if takes_writes { Claim::Stood(self.evidence.sequence) } else { Claim::Proven };
        for (&place, (state, noted)) in batches.iter().filter(|((id, batch), _)| *batch >= self.whole[id]) {
            let Some(saved) = self.saved(place, *state) else { continue };
            let limit = |print: &Print| {
                let replaced = self.replaced(saved, print)?;
                Some((print.key, (replaced != saved && self.gone.contains(&replaced)).then_some(Claim::Unproven)))
            };
            let limits = BTreeMap::from_iter(noted.spans.iter().flatten().filter_map(limit));
            let is_wanted = |print: &Print| limits.get(&print.key) != Some(&None);
            candidates.push(Candidate {
                place,
                spans: noted.spans.as_ref().map(|spans| spans.iter().copied().filter(is_wanted).collect()),
                limits,
                rank: Rank::Proven(saved),
                claim: (self.evidence.loss, claim),
                expiry: retentions.expiry(*state, noted.note, false),
            });
        }
        doubtful.with(candidates)
    }
}
