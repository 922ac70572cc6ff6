//! Committing a request: the one step that makes its spans visible.

use std::{collections::BTreeMap, sync::Arc};

use tidewrack_mesh::Addr;

use super::{
    Advice, Change, Content, Done, Extent, Part, Refusal, Sender,
    account::{Account, Applied, Staged},
    settle::{Decide, Fate, Settled, Tie},
};

/// In logs of formats before 5, a team's writes are refused while it has more unsealed extents than this for each writer.
const EXTENTS_PER_WRITER: usize = 24;
/// A request that is larger than the allowance may be so many times that, if it is the only one.
const OVERDRAFT: u64 = 3;
/// So many requests after a change of the retention get receipts, from which `accept-loss` can learn of it.
const WITNESSES: u64 = 64;

/// What a commit needs to know of the group.
#[derive(Clone, Copy)]
pub struct Context {
    pub clock: u64,
    /// The most identities and marks that this team may hold and still start a request.
    pub allowance: u64,
    /// What all of the group's teams hold. Only commands that need it have it counted.
    pub held: u64,
    /// Whether extents are limited by their number, since no leader has set their [room](super::room).
    pub counts_extents: bool,
    /// Whether the command asks for [`Applied::dropped`].
    pub counts_dropped: bool,
    pub sender: Sender,
}

/// Whether there is room for a request of so many spans, beside the identities and marks that the group holds.
fn fits(spans: u64, beside: u64, allowance: u64) -> bool {
    spans <= allowance || (beside <= allowance && spans <= OVERDRAFT * allowance)
}

impl Account {
    pub fn open(&mut self, replicas: Vec<Addr>, roster: u64, nonce: u64, clock: u64) -> Done {
        let extent = Extent {
            replicas,
            roster,
            opened: clock,
            deletions: self.view.deletions,
            closed: false,
            saved: Vec::new(),
            content: Content::NONE,
            outdated: false,
        };
        let id = self.new_id(nonce);
        self.change(Change::Extent(id, Arc::new(extent)));
        Done::Id(id)
    }

    pub fn close(&mut self, id: u64) -> Done {
        if let Some(extent) = self.view.fresh.extents.get(&id).filter(|extent| !extent.closed) {
            self.change(Change::Extent(id, Arc::new(Extent { closed: true, ..Extent::clone(extent) })));
        }
        Done::Plain
    }

    fn has_too_many_extents(&self) -> bool {
        let unsealed = self.view.fresh.extents.values().filter(|extent| !extent.saved.is_empty()).count();
        unsealed > EXTENTS_PER_WRITER * self.spread.extents()
    }

    fn has_room(&self, context: Context) -> Result<(), Refusal> {
        let full = self.held() > context.allowance || (context.counts_extents && self.has_too_many_extents());
        if full { Err(Refusal::Backlog) } else { Ok(()) }
    }

    pub fn advice(&self) -> Advice {
        let expiry = (self.view.settings.retention, self.view.settings.retain_from);
        Advice {
            expiry,
            floor: self.floor,
            layout: self.view.layout.version,
            sequence: self.view.sequence,
            ..self.spread.advice()
        }
    }

    pub fn stage(
        &mut self,
        request: u64,
        (spans, floor): (u64, u64),
        parts: Vec<Arc<Part>>,
        context: Context,
    ) -> Result<Done, Refusal> {
        if !self.staged.contains_key(&request) {
            if !parts.is_empty() || self.was_applied(request) {
                return Err(Refusal::Gone);
            }
            self.has_room(context)?;
            if !fits(spans, context.held, context.allowance) {
                return Err(Refusal::Backlog);
            }
            self.change(Change::Staging(request, true));
        }
        let new = Staged { floor, spans, touched: 0, parts: BTreeMap::new() };
        let staged = self.staged.entry(request).or_insert(new);
        staged.touched = context.clock;
        staged.parts.extend(parts.into_iter().map(|part| ((part.extent, part.batch), part)));
        Ok(Done::Write(Advice { floor: staged.floor.max(self.floor), ..self.advice() }))
    }

    /// Drops the staged requests that no longer fit. Groups learn of each other's only with a tick, so several may
    /// have taken one at once. `held` is all that this group holds.
    pub fn shed(&mut self, held: u64, allowance: u64) {
        let unfit = self.staged.iter().filter(|(_, staged)| !fits(staged.spans, held - staged.spans, allowance));
        for request in unfit.map(|(&request, _)| request).collect::<Vec<_>>() {
            self.unstage(request);
        }
    }

    pub fn unstage(&mut self, request: u64) -> Vec<Arc<Part>> {
        let Some(staged) = self.staged.remove(&request) else { return Vec::new() };
        self.change(Change::Staging(request, false));
        staged.parts.into_values().collect()
    }

    pub fn commit(
        &mut self,
        request: u64,
        key: &[u8; 32],
        (mut parts, staged): (Vec<Arc<Part>>, usize),
        seen: Option<u64>,
        context: Context,
    ) -> Result<Done, Refusal> {
        if let Some(applied) = self.outcome_of(request) {
            return Ok(self.saved(applied));
        }
        let earlier = self.staged.get(&request).map(|stage| &stage.parts);
        let (is_admitted, is_whole) = (earlier.is_some(), earlier.map_or(0, BTreeMap::len) == staged);
        parts.extend(earlier.into_iter().flat_map(BTreeMap::values).cloned());
        let allowed = match (is_whole, *key) {
            (false, _) => Err(Refusal::Gone),
            (true, super::common::OPERATOR) => Ok(crate::Scope::Write),
            (true, _) => self.check_key(key),
        };
        let allowed = allowed.and_then(|_| self.may_commit(&parts, is_admitted, context));
        let decide = |tie| self.has_seen(seen?, tie).then_some(Fate::Stands);
        let decide = seen.map(|_| &decide as Decide);
        let Some(settled) = allowed.map(|()| self.settle_for(context.sender, &parts, 0, decide)).transpose() else {
            return Ok(Done::Overtaken(self.advice()));
        };
        self.unstage(request);
        let (settled, mut applied) = (settled?, Applied::by(&self.view));
        if settled.undoes_hidden && self.view.settings.awaits_correction() {
            return Err(Refusal::DateInDoubt);
        }
        if seen.is_some() {
            (applied.saved, applied.has_rival) = (self.view.sequence + 1, settled.has_rival);
            applied.retention = self.view.settings.retention;
        }
        if context.counts_dropped {
            applied.dropped = settled.dropped;
        }
        if context.sender == Sender::Rescue && settled.fates.iter().any(|fates| fates.contains(&Fate::Stands)) {
            let saved = self.view.sequence + 1;
            self.change_settings(|settings| settings.rescued.add(saved));
        }
        self.save(parts, settled);
        Arc::make_mut(&mut self.applied[0]).insert(request, applied);
        Ok(self.saved(applied))
    }

    /// Only the reply asks for [`WITNESSES`], so the state is as in 0.3.0.
    fn saved(&self, mut applied: Applied) -> Done {
        let lifted = self.view.settings.former_cutoffs.last().map(|&(at, _)| at);
        let changed = lifted.max(self.retention_changed);
        applied.has_rival |= changed.is_some_and(|at| (at + 1..=at + WITNESSES).contains(&applied.saved));
        Done::Saved { advice: self.advice(), applied }
    }

    /// Whether the copy was saved, and last resent, by the sequence number `seen`. A client may name one from below the floor.
    fn has_seen(&self, seen: u64, Tie { key, standing, resent }: Tie) -> bool {
        standing.max(resent.unwrap_or(0)).max(self.repeats_forgotten) <= seen
            && !self.repeated_in_bulk.may_have_since(seen, &key)
    }

    pub(super) fn save(&mut self, parts: Vec<Arc<Part>>, Settled { fates, marks, .. }: Settled) {
        self.spread.inflow += parts.iter().map(|part| part.bytes).sum::<u64>();
        let (saved, mut batches) = (self.view.sequence + 1, Vec::new());
        for (part, fates) in parts.into_iter().zip(fates) {
            let those = |wanted| Vec::from_iter(fates.iter().map(|&fate| fate == wanted));
            let void = Content { bytes: part.bytes, ..Content::NONE };
            batches.push((part.extent, part.batch, if fates.contains(&Fate::Stands) { part.content() } else { void }));
            self.remember_repeats(saved, &part, &those(Fate::Repeats));
            self.recent.add(saved, part, &those(Fate::Stands));
        }
        self.change(Change::Commit(batches, marks));
    }

    pub(super) fn may_commit(&self, parts: &[Arc<Part>], is_admitted: bool, context: Context) -> Result<(), Refusal> {
        if !self.view.settings.lost.is_empty() {
            return Err(Refusal::Repairing);
        }
        if !is_admitted {
            self.has_room(context)?;
        }
        for part in parts {
            let extent =
                self.view.fresh.extents.get(&part.extent).filter(|extent| !extent.closed).ok_or(Refusal::Gone)?;
            if extent.saved.get(part.batch as usize).is_some_and(|&saved| saved != 0) {
                return Err(Refusal::Gone);
            }
            self.is_checked(part)?;
        }
        Ok(())
    }

    /// Succeeds if each copy of the part's unexpired spans is either among those that it names, or one that the ledger remembers.
    pub(super) fn is_checked(&self, part: &Part) -> Result<(), Refusal> {
        let is_stale = part.checked_through < self.floor
            || part.checked_in < self.view.epoch()
            || part.checked_from > self.view.settings.retain_from;
        if is_stale { Err(Refusal::Stale) } else { Ok(()) }
    }
}
