//! Batches that holders have, and whose commits, if they had any, were lost with the end of a group's log.
//!
//! The leap after a loss lists them, which keeps them in the journals. Then each is written again and committed as a request
//! of its own, the newest first. Its spans are settled like any others, except that one yields to a copy of equal end which
//! it had not seen. Their [notes](super::notes) say what that is.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use serde::{Deserialize, Serialize};
use tidewrack_mesh::Addr;

use super::{
    Change, Done, Extent, Ledger, Part, Refusal, TeamId, VOID, View, account::Account, commit::Context, epoch,
    object_maker, settle::Origin,
};

/// What the remaining nodes hold of a group's teams.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Holdings {
    /// By team and extent: the most batches that a node has, and the nodes that have any.
    pub extents: BTreeMap<(TeamId, u64), (u32, Vec<Addr>)>,
    /// Whether the group may have committed more than it now knows of.
    pub has_lost_its_end: bool,
    /// By team and extent, the batches that may have been acknowledged in that end.
    pub strays: BTreeMap<(TeamId, u64), Vec<Run>>,
    /// Names for the teams that were created in that end.
    pub foundlings: BTreeMap<TeamId, String>,
}

/// The stray batches of one extent.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Strays {
    pub holders: Vec<Addr>,
    /// In order of their turns, and none is empty.
    pub runs: Vec<Run>,
}

/// Batches of one extent whose turns follow each other.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Run {
    pub batches: Range<u32>,
    /// They replace the copies of equal end up to this sequence number.
    pub seen: u64,
    /// That of the first.
    pub turn: Turn,
}

/// Orders a team's strays as they were written.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Turn {
    /// A sequence number that the team had reached before.
    pub seen: u64,
    /// Milliseconds by its gateway's clock.
    pub began: u64,
    pub extent: u64,
    pub batch: u32,
}

impl Turn {
    /// The earliest that a batch can have: after all of earlier epochs, since a loss closes their extents.
    pub fn first_in(extent: u64, batch: u32) -> Self {
        let mut seen = 0;
        epoch::advance(&mut seen, epoch::of(extent));
        Self { seen, began: 0, extent, batch }
    }
}

/// One stray batch.
#[derive(Clone, Copy)]
pub struct Stray {
    pub extent: u64,
    pub batch: u32,
    pub seen: u64,
    pub turn: Turn,
}

/// What is left of one extent's strays.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct StraySummary {
    pub holders: Vec<Addr>,
    pub batches: u32,
}

impl View {
    /// Those of an extent's first `batches` that may have been committed after this view. Each comes with what it is taken
    /// to have seen if it has no note: what was written before it, and not committed after anything that was written later.
    pub fn unlisted(&self, extent: u64, batches: u32) -> Vec<(u32, u64)> {
        // Reading a state of format 1 closes all its extents, whatever its log went on to commit.
        let was_open = |listed: &Extent| !listed.closed || (listed.outdated && self.epoch() == 0);
        let (saved, mut reached) = match self.extents.get(&extent) {
            Some(listed) if was_open(listed) => {
                // Jobs and extents are numbered in turn.
                let earlier = self.segments.values().filter(|sealed| object_maker(sealed.id()).1 < extent);
                (&listed.saved[..], earlier.map(|sealed| sealed.segment.last_saved).max().unwrap_or(0))
            }
            None if self.may_issue(extent) => (&[][..], self.sequence),
            _ => return Vec::new(),
        };
        let mut unlisted = Vec::new();
        for batch in 0..batches.max(saved.len() as u32) {
            match saved.get(batch as usize).copied().unwrap_or(0) {
                0 => unlisted.extend((batch < batches).then_some((batch, reached))),
                VOID => {}
                sequence => {
                    let overtaken = unlisted.iter_mut().rev().take_while(|(_, seen)| *seen >= sequence);
                    overtaken.for_each(|(_, seen)| *seen = sequence - 1);
                    reached = reached.max(sequence);
                }
            }
        }
        unlisted
    }

    /// The one whose turn it is.
    pub fn next_stray(&self) -> Option<Stray> {
        let last = self.settings.strays.iter().filter_map(|(&extent, strays)| {
            let Run { batches, seen, turn } = strays.runs.last()?.clone();
            let turn = Turn { batch: turn.batch + batches.len() as u32 - 1, ..turn };
            Some(Stray { extent, batch: batches.end - 1, seen, turn })
        });
        last.max_by_key(|stray| stray.turn)
    }
}

impl Ledger {
    pub(super) fn strays(&self) -> Vec<StraySummary> {
        let all = self.views().flat_map(|(view, _)| view.settings.strays.values());
        Vec::from_iter(all.map(|Strays { holders, runs }| StraySummary {
            holders: holders.clone(),
            batches: runs.iter().map(|run| run.batches.len() as u32).sum(),
        }))
    }

    /// Lists the strays that nodes hold, and gives up those of an earlier loss that none does any more. Whoever has batches of
    /// a listed extent becomes a holder of it.
    pub(super) fn list_strays(&mut self, holdings: &Holdings) {
        for (&team, name) in &holdings.foundlings {
            if !self.accounts.contains_key(&team) && !self.names.contains_key(name) {
                Arc::make_mut(&mut self.names).insert(name.clone(), (team, 0));
                self.accounts.insert(team, Arc::new(Account::new(team, name.clone())));
            }
        }
        for (&team, account) in &mut self.accounts {
            let held = holdings.extents.range((team, 0)..=(team, u64::MAX));
            let (view, mut strays) = (&account.view, BTreeMap::new());
            for (&(_, extent), (batches, holders)) in held.clone() {
                let mut runs = match view.settings.strays.get(&extent) {
                    Some(earlier) => earlier.runs.clone(),
                    None => holdings.strays.get(&(team, extent)).cloned().unwrap_or_default(),
                };
                runs.iter_mut().for_each(|run| run.batches.end = run.batches.end.min(*batches));
                runs.retain(|run| !run.batches.is_empty());
                strays.extend((!runs.is_empty()).then(|| (extent, Strays { holders: holders.clone(), runs })));
            }
            let account = Arc::make_mut(account);
            account.change_settings(|settings| settings.strays = strays);
            held.for_each(|(&(_, extent), (_, holders))| account.add_holders(extent, holders));
            // So the list is all that a second loss needs to know of them.
            if holdings.has_lost_its_end {
                Vec::from_iter(account.view.extents.keys().copied()).into_iter().for_each(|id| _ = account.close(id));
            }
        }
    }
}

impl Account {
    /// A node may have copied an extent to seal it, or have been started on another address's folder.
    fn add_holders(&mut self, id: u64, nodes: &[Addr]) {
        let Some(extent) = self.view.extents.get(&id) else { return };
        let mut replicas = extent.replicas.clone();
        replicas.extend(nodes.iter().filter(|node| !extent.replicas.contains(node)).cloned());
        if replicas != extent.replicas {
            self.change(Change::Extent(id, Arc::new(Extent { replicas, closed: true, ..Extent::clone(extent) })));
        }
    }

    /// Commits a part that has the spans of a stray batch. That happens once, and only in its turn.
    pub fn salvage(&mut self, stray: (u64, u32), part: Arc<Part>, context: Context) -> Result<Done, Refusal> {
        let next = self.view.next_stray().filter(|next| (next.extent, next.batch) == stray).ok_or(Refusal::Gone)?;
        let parts = vec![part];
        self.may_commit(&parts, false, context)?;
        let settled = self.settle(&parts, Some(next.seen), Origin::Stray).ok_or(Refusal::Stale)?;
        self.save(parts, settled);
        self.change_settings(|settings| {
            if let Some(Strays { runs, .. }) = settings.strays.get_mut(&stray.0) {
                runs.last_mut().into_iter().for_each(|run| run.batches.end = stray.1);
                runs.retain(|run| !run.batches.is_empty());
            }
            settings.strays.retain(|_, strays| !strays.runs.is_empty());
        });
        Ok(Done::Plain)
    }
}
