//! Batches that holders have, and whose commits, if they had any, were lost with the end of a group's log.
//!
//! The leap after a loss lists them, which keeps them in the journals. Then each is written again and committed as a request
//! of its own, the newest first. Its spans are settled like any others, except that one yields to a copy of equal end which
//! may be the later of the two.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use serde::{Deserialize, Serialize};
use tidewrack_mesh::Addr;

use super::{
    Change, Done, Extent, Ledger, Part, Refusal, TeamId, VOID, View, account::Account, commit::Context, object_maker,
    settle::Origin,
};

/// What the remaining nodes hold of a group's teams.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Holdings {
    /// By team and extent: the most batches that a node has, and the nodes that have any.
    pub extents: BTreeMap<(TeamId, u64), (u32, Vec<Addr>)>,
    /// Whether the group may have committed more than it now knows of.
    pub has_lost_its_end: bool,
    /// Names for the teams that were created in that end.
    pub foundlings: BTreeMap<TeamId, String>,
}

/// The stray batches of one extent.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Strays {
    pub holders: Vec<Addr>,
    /// In order, and none is empty. Each comes with a sequence number that the team had reached before it was committed.
    pub runs: Vec<(Range<u32>, u64)>,
}

/// What is left of one extent's strays.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct StraySummary {
    pub holders: Vec<Addr>,
    pub batches: u32,
    /// Its team has a damaged segment, which may keep them from being saved for good.
    pub is_blocked: bool,
}

impl View {
    /// Those of an extent's first `batches` that may have been committed after this view.
    pub fn unlisted(&self, extent: u64, batches: u32) -> Vec<(Range<u32>, u64)> {
        let (saved, mut reached) = match self.extents.get(&extent) {
            Some(listed) if !listed.closed => {
                // Jobs and extents are numbered in turn.
                let earlier = self.segments.values().filter(|sealed| object_maker(sealed.id()).1 < extent);
                (&listed.saved[..], earlier.map(|sealed| sealed.segment.last_saved).max().unwrap_or(0))
            }
            None if self.may_issue(extent) => (&[][..], self.sequence),
            _ => return Vec::new(),
        };
        let mut runs = Vec::<(Range<u32>, u64)>::new();
        for batch in 0..batches {
            match (saved.get(batch as usize).copied().unwrap_or(0), runs.last_mut()) {
                (0, Some((run, _))) if run.end == batch => run.end += 1,
                (0, _) => runs.push((batch..batch + 1, reached)),
                (VOID, _) => {}
                (sequence, _) => reached = reached.max(sequence),
            }
        }
        runs
    }

    /// The extent and the batch whose turn it is.
    pub fn next_stray(&self) -> Option<(u64, u32)> {
        let (&extent, strays) = self.settings.strays.last_key_value()?;
        Some((extent, strays.runs.last()?.0.end - 1))
    }
}

impl Ledger {
    pub(super) fn strays(&self) -> Vec<StraySummary> {
        let all = self.views().flat_map(|(view, _)| view.settings.strays.values().map(move |strays| (view, strays)));
        Vec::from_iter(all.map(|(view, Strays { holders, runs })| StraySummary {
            holders: holders.clone(),
            batches: runs.iter().map(|(run, _)| run.end - run.start).sum(),
            is_blocked: view.segments.values().any(|sealed| sealed.damaged),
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
                    None if holdings.has_lost_its_end => view.unlisted(extent, *batches),
                    None => continue,
                };
                runs.iter_mut().for_each(|(run, _)| run.end = run.end.min(*batches));
                runs.retain(|(run, _)| !run.is_empty());
                strays.extend((!runs.is_empty()).then(|| (extent, Strays { holders: holders.clone(), runs })));
            }
            let account = Arc::make_mut(account);
            account.change_settings(|settings| settings.strays = strays);
            held.for_each(|(&(_, extent), (_, holders))| account.add_holders(extent, holders));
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
        let runs = self.view.settings.strays.get(&stray.0).filter(|_| self.view.next_stray() == Some(stray));
        let &(_, reached) = runs.and_then(|strays| strays.runs.last()).ok_or(Refusal::Gone)?;
        let parts = vec![part];
        self.may_commit(&parts, false, context)?;
        let settled = self.settle(&parts, Some(reached), Origin::Stray).ok_or(Refusal::Stale)?;
        self.save(parts, settled);
        self.change_settings(|settings| {
            if let Some(Strays { runs, .. }) = settings.strays.get_mut(&stray.0) {
                runs.last_mut().into_iter().for_each(|(run, _)| run.end = stray.1);
                runs.retain(|(run, _)| !run.is_empty());
            }
            settings.strays.retain(|_, strays| !strays.runs.is_empty());
        });
        Ok(Done::Plain)
    }
}
