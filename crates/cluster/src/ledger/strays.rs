//! Batches that holders have, and whose commits, if they had any, were lost with the end of a group's log.
//!
//! The leap after a loss lists them, which keeps them in the journals. Then each is written again and committed as a request
//! of its own, the newest first. Its spans are settled like any others, except that one yields to a copy of equal end which
//! it had not seen. Their [notes](super::notes) say what that is.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use serde::{Deserialize, Serialize};
use tidewrack_mesh::Addr;

use super::{
    Change, Done, Extent, Ledger, Part, Refusal, Settings, TeamId, VOID, View,
    account::Account,
    commit::Context,
    epoch,
    left_out::{Extract, LeftOut},
    notes::State,
    object_maker,
    settle::Origin,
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
    /// If the extent was written only to keep spans that are [left out](super::left_out).
    pub extract: Option<Extract>,
}

impl Strays {
    /// In order of their turns.
    pub fn each(&self, extent: u64) -> impl DoubleEndedIterator<Item = Stray> {
        self.runs.iter().flat_map(move |&Run { ref batches, sight, turn }| {
            let turn = move |batch| Turn { batch: turn.batch + (batch - batches.start), ..turn };
            batches.clone().map(move |batch| Stray { extent, batch, sight, turn: turn(batch) })
        })
    }

    /// How many of the extent's batches a holder needs.
    pub fn end(&self) -> u32 {
        self.runs.iter().map(|run| run.batches.end).max().unwrap_or(0)
    }
}

/// Batches of one extent whose turns follow each other.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Run {
    pub batches: Range<u32>,
    pub sight: Sight,
    /// That of the first.
    pub turn: Turn,
}

/// The copies of equal end that a batch replaces, by their sequence numbers.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Sight {
    pub through: u64,
    /// From the first of these, and before the second.
    pub also: Option<(u64, u64)>,
    /// Another version that was saved by this number shows that the batch was never acknowledged. It is then dropped whole.
    pub refuted_through: u64,
    /// Its request, if that has other parts, which are dropped with it. All are looked at before the first is saved.
    pub part_of: Option<u64>,
}

impl Sight {
    pub fn through(through: u64) -> Self {
        Self { through, also: None, refuted_through: 0, part_of: None }
    }

    pub fn covers(self, saved: u64) -> bool {
        saved <= self.through || self.also.is_some_and(|(start, end)| (start..end).contains(&saved))
    }
}

/// All of a team's strays, also those that have been saved again. Holders keep them until the new copies are sealed, since
/// those may have other holders.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Originals {
    /// By extent.
    pub all: Arc<BTreeMap<u64, Strays>>,
    pub left_out: Option<LeftOut>,
    /// The sequence number of the last new copy.
    copied_through: u64,
}

/// Orders a team's strays as they were written.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Turn {
    /// Its own sequence number, or else one that the team had reached before.
    pub seen: u64,
    /// Milliseconds by its gateway's clock, or 0 if the number is its own.
    pub began: u64,
    pub extent: u64,
    pub batch: u32,
}

impl Turn {
    /// The earliest that a batch can have: after all of earlier epochs, since a loss closes their extents.
    pub fn first_in(extent: u64, batch: u32) -> Self {
        Self { seen: epoch::start(epoch::of(extent)), began: 0, extent, batch }
    }
}

/// One stray batch.
#[derive(Clone, Copy)]
pub struct Stray {
    pub extent: u64,
    pub batch: u32,
    pub sight: Sight,
    pub turn: Turn,
}

/// What is left of one extent's strays.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct StraySummary {
    pub team: TeamId,
    pub extent: u64,
    pub holders: Vec<Addr>,
    runs: Vec<Range<u32>>,
}

impl StraySummary {
    /// How many there are from this batch on.
    pub fn batches_from(&self, first: u32) -> u32 {
        self.runs.iter().map(|run| run.end.saturating_sub(run.start.max(first))).sum()
    }
}

impl Settings {
    fn awaits_strays(&self) -> bool {
        !self.strays.is_empty() || self.originals.left_out.is_some()
    }

    /// Whether a stray may yet replace a copy. That includes one which is saved, as long as another loss would list it again.
    pub fn may_save_strays(&self) -> bool {
        self.awaits_strays() || !self.originals.all.is_empty()
    }
}

impl View {
    /// The strays that are not saved again, or may not be in full.
    pub fn unsaved(&self) -> impl Iterator<Item = StraySummary> {
        let strays = self.settings.waiting_originals().unwrap_or(&self.settings.strays);
        strays.iter().map(|(&extent, Strays { holders, runs, .. })| StraySummary {
            team: self.team,
            extent,
            holders: holders.clone(),
            runs: runs.iter().map(|run| run.batches.clone()).collect(),
        })
    }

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

    /// Those of an extent's first `batches` that are not known to be committed. This view is at the end of a log, which may be
    /// a deposed leader's. So only the `settled` one says which extents took no more commits.
    pub fn in_doubt(&self, settled: &View, extent: u64, batches: u32) -> Vec<(u32, State)> {
        let open = BTreeMap::from_iter([settled, self].into_iter().flat_map(|view| view.unlisted(extent, batches)));
        let saved = self.extents.get(&extent).map(|listed| &listed.saved);
        let state = |batch: u32| match (open.get(&batch), saved.map(|saved| saved.get(batch as usize).unwrap_or(&0))) {
            (Some(_), Some(1..)) => Some(State::Logged),
            (Some(&presumed), _) => Some(State::Unlisted { presumed }),
            (None, Some(0)) => Some(State::ShutOut),
            (None, _) => None,
        };
        (0..batches).filter(|_| !self.settings.deleted).filter_map(|batch| Some((batch, state(batch)?))).collect()
    }

    /// Whether all the strays that have been saved again are sealed.
    pub(super) fn has_sealed_copies(&self) -> bool {
        self.sealed_through() >= self.settings.originals.copied_through
    }

    /// A stray's spans that start before this have expired. It was first written before the loss that ended its extent's epoch,
    /// so every cutoff since then covers it.
    pub fn cutoff_of(&self, turn: Turn) -> u64 {
        self.settings.cutoff_for(epoch::start(epoch::of(turn.extent).saturating_add(1)))
    }

    /// The waiting strays that are parts of a request.
    pub fn parts_of(&self, request: u64) -> Vec<Stray> {
        let all = self.settings.strays.iter().flat_map(|(&extent, strays)| strays.each(extent));
        all.filter(|stray| stray.sight.part_of == Some(request)).collect()
    }

    /// The one whose turn it is.
    pub fn next_stray(&self) -> Option<Stray> {
        let last = self.settings.strays.iter().filter_map(|(&extent, strays)| strays.each(extent).next_back());
        last.max_by_key(|stray| stray.turn)
    }
}

impl Ledger {
    pub(super) fn strays(&self) -> Vec<StraySummary> {
        self.views().flat_map(|(view, _)| view.unsaved()).collect()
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
            let (view, mut strays, mut originals) = (&account.view, BTreeMap::new(), BTreeMap::new());
            let Originals { all: earlier, copied_through, .. } = &view.settings.originals;
            let has_lost_copies = view.extents.iter().any(|(&id, extent)| {
                let left = holdings.extents.get(&(team, id)).map_or(0, |&(batches, _)| batches as usize);
                extent.saved.iter().skip(left).any(|saved| (1..=*copied_through).contains(saved))
            });
            for (&(_, extent), (batches, holders)) in held.clone() {
                let left = |runs: Option<&Vec<Run>>| {
                    let mut runs = runs.cloned().unwrap_or_default();
                    runs.iter_mut().for_each(|run| run.batches.end = run.batches.end.min(*batches));
                    runs.retain(|run| !run.batches.is_empty());
                    let extract = earlier.get(&extent).and_then(|strays| strays.extract);
                    (!runs.is_empty()).then(|| (extent, Strays { holders: holders.clone(), runs, extract }))
                };
                let all =
                    left(earlier.get(&extent).map(|strays| &strays.runs).or(holdings.strays.get(&(team, extent))));
                let waiting = match earlier.contains_key(&extent) && !has_lost_copies {
                    true => left(view.settings.strays.get(&extent).map(|strays| &strays.runs)),
                    false => all.clone(),
                };
                strays.extend(waiting);
                originals.extend(all);
            }
            let account = Arc::make_mut(account);
            account.change_settings(|settings| {
                settings.originals.left_out.take_if(|_| originals.is_empty());
                (settings.strays, settings.originals.all) = (strays, originals.into());
            });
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

    pub(super) fn let_go_of_originals(&mut self) {
        let settings = &self.view.settings;
        if !settings.originals.all.is_empty() && !settings.awaits_strays() && self.view.has_sealed_copies() {
            self.change_settings(|settings| settings.originals = Originals::default());
        }
    }

    fn stray_in_turn(&self, stray: (u64, u32)) -> Result<Stray, Refusal> {
        self.view.next_stray().filter(|next| (next.extent, next.batch) == stray).ok_or(Refusal::Gone)
    }

    /// Whether a copy that the team has shows that the stray with these spans was never acknowledged.
    pub(super) fn refutes(&self, part: &Arc<Part>, sight: Sight) -> Result<bool, Refusal> {
        self.is_checked(part)?;
        let settled = self.settle(std::slice::from_ref(part), Some(sight), Origin::Stray { cutoff: 0 });
        Ok(settled.is_some_and(|settled| settled.is_refuted))
    }

    /// Drops every part of a stray's request. Only in that stray's turn, so a late command can't drop the rest of a request.
    pub(super) fn refute(&mut self, stray: (u64, u32)) -> Result<Done, Refusal> {
        let request = self.stray_in_turn(stray)?.sight.part_of.ok_or(Refusal::Gone)?;
        self.change_settings(|settings| {
            for listed in [&mut settings.strays, Arc::make_mut(&mut settings.originals.all)] {
                listed.values_mut().for_each(|strays| strays.runs.retain(|run| run.sight.part_of != Some(request)));
                listed.retain(|_, strays| !strays.runs.is_empty());
            }
        });
        Ok(Done::Plain)
    }

    /// Commits a part that has the spans of a stray batch, but for some that are `left_out`. That happens once, and only in its turn.
    pub fn salvage(
        &mut self,
        stray: (u64, u32),
        part: Arc<Part>,
        left_out: Option<LeftOut>,
        context: Context,
    ) -> Result<Done, Refusal> {
        let next = self.stray_in_turn(stray)?;
        let parts = vec![part];
        self.may_commit(&parts, false, context)?;
        let origin = Origin::Stray { cutoff: self.view.cutoff_of(next.turn) };
        let settled = self.settle(&parts, Some(next.sight), origin).ok_or(Refusal::Stale)?;
        self.save(parts, settled);
        let copied_through = self.view.sequence;
        self.change_settings(|settings| {
            // A cursor from while spans were left out would go on without them.
            (settings.originals.copied_through, settings.horizon) = (copied_through, copied_through);
            settings.originals.left_out =
                settings.originals.left_out.take().into_iter().chain(left_out).reduce(LeftOut::and);
            if let Some(Strays { runs, .. }) = settings.strays.get_mut(&stray.0) {
                runs.last_mut().into_iter().for_each(|run| run.batches.end = stray.1);
                runs.retain(|run| !run.batches.is_empty());
            }
            settings.strays.retain(|_, strays| !strays.runs.is_empty());
        });
        self.forget_deleted_strays();
        Ok(Done::Plain)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger::Content;

    #[test]
    fn only_the_settled_view_shuts_batches_out() {
        let mut account = Account::new(1, "a".into());
        let Done::Id(id) = account.open(Vec::new(), 0, 0, 0) else { panic!() };
        let settled = account.view.clone();
        account.change(Change::Commit(vec![(id, 0, Content { spans: 1, ..Content::NONE })], Vec::new()));
        account.close(id);
        account.open(Vec::new(), 0, 100, 0);
        let (end, unlisted) = (&account.view, State::Unlisted { presumed: 0 });
        assert_eq!(end.in_doubt(&settled, id, 2), [(0, State::Logged), (1, unlisted)]);
        assert_eq!(end.in_doubt(&settled, id + 50, 1), [(0, unlisted)]);
        assert_eq!(end.in_doubt(end, id, 2), [(1, State::ShutOut)]);
        assert_eq!(end.in_doubt(end, id + 50, 1), []);
    }
}
