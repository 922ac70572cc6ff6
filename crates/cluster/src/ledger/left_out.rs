//! Spans of [strays](super::strays) that can't be settled, since a damaged segment may have other copies of them, or a
//! damaged [leaf](super::archive) the ids of their traces.
//!
//! The rest is saved without them, and only the reads that they could change are refused. Once the segment is back or has
//! left the view, all the team's strays are saved once more, which changes nothing else. Until then the holders' journals
//! have the only copies, so a new disk fetches them, and they move on from a holder that is down or leaves.
//!
//! That may last for ever, and deleted or expired spans must leave the journals meanwhile. So what waits is copied to an
//! [`Extract`], which takes its extent's place.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use tidewrack_mesh::Addr;
use tidewrack_spans::{SpanKey, TraceId};

use super::{Done, ExtentSummary, Ledger, Refusal, Settings, View, account::Account, epoch::Epoch, strays::Strays};

/// Their traces are named unless they are more than this.
const MOST_TRACES: usize = 4_096;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct LeftOut {
    /// The segments and leaves that they wait for.
    pub segments: BTreeSet<u128>,
    /// The first and the last of their start times.
    pub starts: (u64, u64),
    pub traces: Option<Arc<BTreeSet<TraceId>>>,
}

/// What an extent of left-out spans is rid of. Nothing is ever committed to it.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Extract {
    /// The traces of the deletions up to this one.
    pub deletions: u64,
    /// All spans that start before this.
    pub first_start: u64,
}

impl LeftOut {
    /// `None` if there are no keys.
    pub fn of(segments: BTreeSet<u128>, keys: &[SpanKey]) -> Option<Self> {
        let starts = || keys.iter().map(|key| key.start);
        let traces = BTreeSet::from_iter(keys.iter().map(|key| key.trace));
        let traces = (traces.len() <= MOST_TRACES).then(|| traces.into());
        Some(Self { segments, starts: (starts().min()?, starts().max()?), traces })
    }

    pub fn may_have_trace(&self, trace: &TraceId) -> bool {
        self.traces.as_ref().is_none_or(|traces| traces.contains(trace))
    }

    pub fn may_have(&self, key: &SpanKey) -> bool {
        (self.starts.0..=self.starts.1).contains(&key.start) && self.may_have_trace(&key.trace)
    }

    /// Takes out the spans that must wait with these, since an older version that is saved now would outrank one that waits.
    /// The command that saves the rest must name them: by then the ledger may have stopped waiting.
    pub fn hold_back<T>(&self, spans: &mut Vec<T>, key: fn(&T) -> SpanKey) -> Option<Self> {
        let keys = Vec::from_iter(spans.extract_if(.., |span| self.may_have(&key(span))).map(|span| key(&span)));
        Self::of(self.segments.clone(), &keys)
    }

    pub fn and(self, other: Self) -> Self {
        let traces = self.traces.zip(other.traces).map(|(own, others)| Arc::new(&*own | &*others));
        Self {
            segments: &self.segments | &other.segments,
            starts: (self.starts.0.min(other.starts.0), self.starts.1.max(other.starts.1)),
            traces: traces.filter(|traces| traces.len() <= MOST_TRACES),
        }
    }
}

impl Settings {
    /// All the strays, by extent, if they have been saved but for spans that are left out.
    pub fn waiting_originals(&self) -> Option<&BTreeMap<u64, Strays>> {
        (self.strays.is_empty() && self.originals.left_out.is_some()).then_some(&*self.originals.all)
    }
}

impl View {
    /// The waiting extents that may have spans which are saved, deleted or expired. Their new copies are sealed first.
    pub fn to_extract(&self) -> impl Iterator<Item = (u64, &Strays)> {
        let is_clean = |strays: &Strays, Extract { deletions, first_start }| {
            deletions == self.deletions && strays.runs.iter().all(|run| self.cutoff_of(run.turn) <= first_start)
        };
        let waiting = self.settings.waiting_originals().filter(|_| self.has_sealed_copies()).into_iter().flatten();
        waiting
            .filter(move |(_, it)| !it.extract.is_some_and(|extract| is_clean(it, extract)))
            .map(|(&id, it)| (id, it))
    }

    /// The last deletion whose trace no stray's extent can have.
    pub fn strays_purged_through(&self) -> u64 {
        let each = self.settings.originals.all.values().map(|it| it.extract.map_or(0, |extract| extract.deletions));
        each.fold(self.deletions, u64::min)
    }
}

impl Ledger {
    /// What a node's journal must have for the sake of spans that are left out.
    pub(super) fn originals_held_by(&self, holder: &Addr) -> Vec<ExtentSummary> {
        let mut held = Vec::new();
        for (view, _) in self.views() {
            for (&extent, strays) in view.settings.waiting_originals().into_iter().flatten() {
                if strays.holders.contains(holder) {
                    let (replicas, batches) = (strays.holders.clone(), strays.end());
                    held.push(ExtentSummary { team: view.team, extent, replicas, closed: true, batches });
                }
            }
        }
        held
    }
}

impl Account {
    /// Does nothing unless the extent's strays still wait, and are as they were `seen`.
    pub(super) fn move_originals(&mut self, extent: u64, seen: &Strays, holders: Vec<Addr>) -> Done {
        if self.view.settings.waiting_originals().and_then(|all| all.get(&extent)) == Some(seen) {
            let moved = Strays { holders, ..seen.clone() };
            self.change_settings(|settings| _ = Arc::make_mut(&mut settings.originals.all).insert(extent, moved));
        }
        Done::Plain
    }

    /// Lets go of an extent that was `seen` in this epoch, for its extract if anything in it still waits.
    pub(super) fn extract(
        &mut self,
        (epoch, extent, seen): (Epoch, u64, &Strays),
        extract: Option<(u64, Strays)>,
    ) -> Result<Done, Refusal> {
        let waiting = self.view.settings.waiting_originals().and_then(|all| all.get(&extent));
        // Holders drop an extent that nothing lists.
        let is_held = extract.as_ref().is_none_or(|(id, _)| self.view.extents.contains_key(id));
        if epoch != self.view.epoch() || waiting != Some(seen) || !is_held {
            return Err(Refusal::Gone);
        }
        extract.iter().for_each(|&(id, _)| _ = self.close(id));
        self.change_settings(|settings| {
            let all = Arc::make_mut(&mut settings.originals.all);
            all.remove(&extent);
            all.extend(extract);
            settings.originals.left_out.take_if(|_| all.is_empty());
        });
        Ok(Done::Plain)
    }

    /// Nothing waits for the spans of a deleted trace.
    pub(super) fn forget_deleted_strays(&mut self) {
        let Some(LeftOut { traces: Some(traces), .. }) = &self.view.settings.originals.left_out else { return };
        let kept = BTreeSet::from_iter(traces.iter().copied().filter(|trace| !self.deleted.contains(trace)));
        self.change_settings(|settings| {
            let left_out = settings.originals.left_out.take().filter(|_| !kept.is_empty());
            settings.originals.left_out = left_out.map(|left_out| LeftOut { traces: Some(kept.into()), ..left_out });
        });
    }

    pub(super) fn relist_strays(&mut self) -> Done {
        self.change_settings(|settings| {
            if settings.originals.left_out.take().is_some() {
                settings.strays = (*settings.originals.all).clone();
            }
        });
        Done::Plain
    }
}
