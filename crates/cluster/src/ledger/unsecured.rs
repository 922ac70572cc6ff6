//! The seals that no checkpoint in the bucket is known to have.
//!
//! A restore does not bring them back, and its cluster deletes their segments. So the ledger remembers their extents, which
//! holders keep for as long, and a rescue reads those as if they were unsealed. The same goes for a seal that a checkpoint has,
//! if its segment was not seen in the bucket afterwards.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use tidewrack_index::Mark;
use tidewrack_mesh::Addr;
use tidewrack_spans::TraceId;

use super::{Extent, Holdings, Ledger, Swap, TeamId, View, object_id};

/// A seal that no checkpoint has had for this long may have to wait for an operator.
const OVERDUE_MS: u64 = 20_000;

/// An extent that was sealed, with what hid some of its copies and has left the view.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Unsecured {
    team: TeamId,
    /// The number of the first checkpoint that has the seal.
    durable: u64,
    id: u64,
    extent: Arc<Extent>,
    marks: Vec<Mark>,
    purging: Arc<BTreeMap<TraceId, u64>>,
    /// The group's clock at the seal, from format 6 on.
    #[serde(with = "tidewrack_index::stored::since_6")]
    at: Option<u64>,
}

/// A swap, and the extent that it sealed.
pub type Swapped = (Arc<Swap>, Option<Arc<Extent>>);

impl Ledger {
    /// Notes the swaps of a command, once a leader has said that it will tell of checkpoints.
    pub(super) fn note_swaps(&mut self, team: TeamId, swaps: Vec<Swapped>) {
        for (swap, sealed) in swaps.into_iter().filter(|_| self.secured.is_some()) {
            if let Some((id, extent)) = swap.extent.zip(sealed).filter(|_| !swap.new_segments.is_empty()) {
                let (durable, purging) = (self.durable, self.accounts[&team].view.purging.clone());
                let (marks, at) = (Vec::new(), self.calendar.is_kept().then_some(self.clock));
                self.unsecured.push(Arc::new(Unsecured { team, durable, id, extent, marks, purging, at }));
            }
            for seal in self.unsecured.iter_mut().filter(|seal| seal.team == team && !swap.marks.is_empty()) {
                let (first, last) = seal.extent.bounds().saved;
                let mut marks = swap.marks.iter().filter(|mark| (first..=last).contains(&mark.saved)).peekable();
                if marks.peek().is_some() {
                    Arc::make_mut(seal).marks.extend(marks);
                }
            }
        }
    }

    /// For a checkpoint. Its views have the deletions that matter, since those wait for the seals.
    pub(super) fn seals_to_store(&self) -> Vec<Unsecured> {
        self.unsecured.iter().map(|seal| Unsecured { purging: Arc::default(), ..Unsecured::clone(seal) }).collect()
    }

    /// Takes on those of a checkpoint's seals whose extents are still held, until their segments have been seen again.
    pub(super) fn recall_seals(&mut self, seals: Vec<Unsecured>, holdings: &Holdings) {
        for mut seal in seals {
            if let Some((_, holders)) = holdings.extents.get(&(seal.team, seal.id)) {
                Arc::make_mut(&mut seal.extent).replicas.clone_from(holders);
                self.unsecured.push(Arc::new(Unsecured { at: Some(self.clock), ..seal }));
            }
        }
    }

    /// The bucket has a checkpoint with this number, and the segments of its seals apart from the `unseen`.
    pub(super) fn secure(&mut self, durable: u64, unseen: &[(TeamId, u64)]) {
        self.secured = self.secured.max(Some(durable));
        self.unsecured.retain(|seal| seal.durable > durable || unseen.contains(&(seal.team, seal.id)));
    }

    /// The teams and extents of the seals that a reported checkpoint has, and whose segments were not seen.
    pub fn unseen_seals(&self) -> Vec<(TeamId, u64)> {
        self.unseen().map(|seal| (seal.team, seal.id)).collect()
    }

    fn unseen(&self) -> impl Iterator<Item = &Arc<Unsecured>> {
        self.unsecured.iter().filter(|seal| Some(seal.durable) <= self.secured)
    }

    /// Those, and the overdue seals, whose holders were last seen to before a member changed, each with its extent.
    pub fn kept_in_doubt(&self) -> Vec<((TeamId, u64), Arc<Extent>)> {
        let is_kept = |seal: &&Arc<Unsecured>| {
            Some(seal.durable) <= self.secured || seal.at.is_some_and(|at| at + OVERDUE_MS <= self.clock)
        };
        let in_doubt = self.unsecured.iter().filter(is_kept).filter(|seal| seal.extent.roster < self.rule_version());
        in_doubt.map(|seal| ((seal.team, seal.id), seal.extent.clone())).collect()
    }

    /// The holders of each seal that will be among those unless a checkpoint has it first.
    pub(super) fn holders_of_unsecured(&self) -> impl Iterator<Item = &Vec<Addr>> {
        let seals = self.unsecured.iter().filter(|seal| seal.at.is_some() && seal.extent.roster < self.rule_version());
        seals.map(|seal| &seal.extent.replicas)
    }

    pub(super) fn move_kept(&mut self, kept: (TeamId, u64), replicas: Vec<Addr>, roster: u64) {
        for seal in self.unsecured.iter_mut().filter(|it| (it.team, it.id) == kept && it.extent.roster < roster) {
            let extent = Arc::make_mut(&mut Arc::make_mut(seal).extent);
            (extent.replicas, extent.roster) = (replicas.clone(), roster);
        }
    }

    /// Those of the seals that the checkpoint with this number has, each with the segments that may hold its spans.
    pub fn seals_through(&self, durable: u64) -> Vec<((TeamId, u64), Vec<u128>)> {
        let segments_of = |seal: &Unsecured| {
            let (first, last) = seal.extent.bounds().saved;
            let later = self
                .accounts
                .get(&seal.team)
                .map(|it| it.view.layout.segments.range(object_id(seal.team, seal.id, 0)..));
            let later = later.into_iter().flatten();
            later
                .filter(|(_, it)| it.segment.first_saved <= last && first <= it.segment.last_saved)
                .map(|(&id, _)| id)
                .collect()
        };
        let seals = self.unsecured.iter().filter(|seal| seal.durable <= durable);
        seals.map(|seal| ((seal.team, seal.id), segments_of(seal))).collect()
    }

    /// How many marks those seals and the teams' histories keep, which may be gone from every view.
    pub fn remembered_marks(&self) -> usize {
        let in_histories = self.accounts.values().map(|account| account.history.marks());
        self.unsecured.iter().map(|seal| seal.marks.len()).chain(in_histories).sum()
    }

    /// Their teams and extents.
    pub fn unsecured_seals(&self) -> impl Iterator<Item = (TeamId, u64)> {
        self.unsecured.iter().map(|seal| (seal.team, seal.id))
    }

    /// Whether holders keep a sealed extent of the team that may have traces of its deletions up to this number.
    pub fn keeps_deleted(&self, team: TeamId, through: u64) -> bool {
        self.unsecured.iter().any(|seal| seal.team == team && seal.extent.deletions < through)
    }

    pub(super) fn unsecured_of(&self, team: TeamId) -> Vec<Arc<Unsecured>> {
        self.unsecured.iter().filter(|seal| seal.team == team).cloned().collect()
    }
}

impl View {
    /// Only the spans that are unsealed here, or were until these seals.
    pub fn unsealing(&self, seals: &[Arc<Unsecured>]) -> Self {
        let mut view = Self {
            layout: super::Layout { version: self.layout.version, ..Default::default() },
            found: Arc::default(),
            ..self.clone()
        };
        for seal in seals {
            if !view.fresh.extents.contains_key(&seal.id) {
                view.fresh.extents.insert(seal.id, seal.extent.clone());
            }
            seal.marks.iter().for_each(|mark| view.fresh.marks.insert((mark.key, mark.saved), mark.replaced));
            Arc::make_mut(&mut view.purging).extend(seal.purging.iter());
        }
        // Only segments have dead rows.
        Arc::make_mut(&mut view.settings).buried_through = 0;
        view
    }
}
