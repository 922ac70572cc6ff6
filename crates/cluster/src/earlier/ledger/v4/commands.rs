//! What the commands of format 4's recovery did. None of it may change (`released.rs`).

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tidewrack_mesh::Addr;

use super::{LeftOut, Originals, Run, Stray, Strays, Unsaved};
use crate::ledger::{
    Done, ExtentSummary, Holdings, Part, Refusal, Settings, View,
    account::Account,
    commit::Context,
    epoch::{self, Epoch},
    settle::{Fate, Settled, Tie},
};

/// [`LeftOut`] names at most so many traces.
const MOST_TRACES: usize = 4_096;

impl LeftOut {
    fn and(self, other: Self) -> Self {
        let traces = self.traces.zip(other.traces).map(|(own, others)| Arc::new(&*own | &*others));
        Self {
            segments: &self.segments | &other.segments,
            starts: (self.starts.0.min(other.starts.0), self.starts.1.max(other.starts.1)),
            traces: traces.filter(|traces| traces.len() <= MOST_TRACES),
        }
    }
}

impl View {
    pub fn unsaved_strays(&self) -> impl Iterator<Item = Unsaved> {
        let strays = self.settings.waiting_originals().unwrap_or(&self.settings.strays);
        strays.iter().map(|(&extent, strays)| Unsaved {
            team: self.team,
            extent,
            holders: strays.holders.clone(),
            batches: strays.each(extent).map(|stray| stray.batch).collect(),
        })
    }

    /// What a holder's journal must have for the sake of spans that are left out.
    pub(in crate::ledger) fn strays_held_by(&self, holder: &Addr) -> impl Iterator<Item = ExtentSummary> {
        let is_held = |it: &Unsaved| self.settings.waiting_originals().is_some() && it.holders.contains(holder);
        self.unsaved_strays().filter(is_held).map(|Unsaved { team, extent, holders, batches }| {
            let batches = batches.into_iter().max().map_or(0, |last| last + 1);
            ExtentSummary { team, extent, replicas: holders, closed: true, batches }
        })
    }

    /// The last deletion whose trace no stray's extent can have.
    pub fn strays_purged_through(&self) -> u64 {
        let each = self.settings.originals.all.values().map(|it| it.extract.map_or(0, |extract| extract.deletions));
        each.fold(self.deletions, u64::min)
    }
}

impl Account {
    /// At a loss, lists the new strays, and gives up those of an earlier loss that no node holds any more.
    pub(in crate::ledger) fn list_strays(&mut self, holdings: &Holdings) {
        let (view, mut strays, mut originals) = (&self.view, BTreeMap::new(), BTreeMap::new());
        let (team, Originals { all: earlier, copied_through, .. }) = (view.team, &view.settings.originals);
        let has_lost_copies = view.fresh.extents.iter().any(|(&id, extent)| {
            let left = holdings.extents.get(&(team, id)).map_or(0, |&(batches, _)| batches as usize);
            extent.saved.iter().skip(left).any(|saved| (1..=*copied_through).contains(saved))
        });
        for (extent, (batches, holders)) in holdings.of(team) {
            let left = |runs: Option<&Vec<Run>>| {
                let mut runs = runs.cloned().unwrap_or_default();
                runs.iter_mut().for_each(|run| run.batches.end = run.batches.end.min(*batches));
                runs.retain(|run| !run.batches.is_empty());
                let extract = earlier.get(&extent).and_then(|strays| strays.extract);
                (!runs.is_empty()).then(|| (extent, Strays { holders: holders.clone(), runs, extract }))
            };
            let all = left(earlier.get(&extent).map(|strays| &strays.runs).or(holdings.strays.get(&(team, extent))));
            let waiting = match earlier.contains_key(&extent) && !has_lost_copies {
                true => left(view.settings.strays.get(&extent).map(|strays| &strays.runs)),
                false => all.clone(),
            };
            strays.extend(waiting);
            originals.extend(all);
        }
        self.change_settings(|settings| {
            settings.originals.left_out.take_if(|_| originals.is_empty());
            (settings.strays, settings.originals.all) = (strays, originals.into());
        });
    }

    pub(in crate::ledger) fn let_go_of_originals(&mut self) {
        let Settings { originals, .. } = &*self.view.settings;
        let is_saved = !originals.all.is_empty() && !self.view.settings.awaits_strays();
        if is_saved && self.view.sealed_through() >= originals.copied_through {
            self.change_settings(|settings| settings.originals = Originals::default());
        }
    }

    fn stray_in_turn(&self, stray: (u64, u32)) -> Result<Stray, Refusal> {
        let last = self.view.settings.strays.iter().filter_map(|(&extent, strays)| strays.each(extent).next_back());
        last.max_by_key(|stray| stray.turn).filter(|next| (next.extent, next.batch) == stray).ok_or(Refusal::Gone)
    }

    pub(in crate::ledger) fn refute(&mut self, stray: (u64, u32)) -> Result<Done, Refusal> {
        let request = self.stray_in_turn(stray)?.sight.part_of.ok_or(Refusal::Gone)?;
        self.change_settings(|settings| {
            for listed in [&mut settings.strays, Arc::make_mut(&mut settings.originals.all)] {
                listed.values_mut().for_each(|strays| strays.runs.retain(|run| run.sight.part_of != Some(request)));
                listed.retain(|_, strays| !strays.runs.is_empty());
            }
        });
        Ok(Done::Plain)
    }

    pub(in crate::ledger) fn salvage(
        &mut self,
        stray: (u64, u32),
        part: Arc<Part>,
        left_out: Option<LeftOut>,
        context: Context,
    ) -> Result<Done, Refusal> {
        let (Stray { sight, turn, .. }, parts) = (self.stray_in_turn(stray)?, vec![part]);
        self.may_commit(&parts, false, context)?;
        let covers = |saved| saved <= sight.through || sight.also.is_some_and(|(from, to)| (from..to).contains(&saved));
        let decide = |Tie { key, standing, resent }| {
            let is_seen = covers(standing) && resent.is_none_or(covers);
            let replaces = is_seen && !self.repeated_in_bulk.may_have_since(sight.through, &key);
            (standing > sight.refuted_through).then_some(if replaces { Fate::Stands } else { Fate::Yields })
        };
        let cutoff = self.view.settings.cutoff_for(epoch::start(epoch::of(turn.extent).saturating_add(1)));
        let refuted = || Settled { fates: vec![vec![Fate::Loses; parts[0].spans.len()]], ..Settled::default() };
        let settled = self.settle(&parts, cutoff, Some(&decide)).unwrap_or_else(refuted);
        self.save(parts, settled);
        let copied_through = self.view.sequence;
        self.change_settings(|settings| {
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

    pub(in crate::ledger) fn move_originals(&mut self, extent: u64, seen: &Strays, holders: Vec<Addr>) -> Done {
        if self.view.settings.waiting_originals().and_then(|all| all.get(&extent)) == Some(seen) {
            let moved = Strays { holders, ..seen.clone() };
            self.change_settings(|settings| _ = Arc::make_mut(&mut settings.originals.all).insert(extent, moved));
        }
        Done::Plain
    }

    pub(in crate::ledger) fn extract(
        &mut self,
        (epoch, extent, seen): (Epoch, u64, &Strays),
        extract: Option<(u64, Strays)>,
    ) -> Result<Done, Refusal> {
        let waiting = self.view.settings.waiting_originals().and_then(|all| all.get(&extent));
        let is_held = extract.as_ref().is_none_or(|(id, _)| self.view.fresh.extents.contains_key(id));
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

    pub(in crate::ledger) fn forget_deleted_strays(&mut self) {
        let Some(LeftOut { traces: Some(traces), .. }) = &self.view.settings.originals.left_out else { return };
        let kept = BTreeSet::from_iter(traces.iter().copied().filter(|trace| !self.deleted.contains(trace)));
        self.change_settings(|settings| {
            let left_out = settings.originals.left_out.take().filter(|_| !kept.is_empty());
            settings.originals.left_out = left_out.map(|left_out| LeftOut { traces: Some(kept.into()), ..left_out });
        });
    }

    pub(in crate::ledger) fn relist_strays(&mut self) -> Done {
        self.change_settings(|settings| {
            if settings.originals.left_out.take().is_some() {
                settings.strays = (*settings.originals.all).clone();
            }
        });
        Done::Plain
    }
}
