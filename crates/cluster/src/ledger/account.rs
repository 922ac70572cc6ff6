//! All that the ledger knows of one team: its view, and the state that only commits need.

mod bulk;
mod progress;
mod resends;
mod turns;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, OnceLock},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tidewrack_spans::TraceId;

use self::{bulk::Bulk, progress::LastResends, turns::Turns};
pub use self::{progress::Progress, resends::Resends};
use super::{
    Bounds, Change, Done, Part, Refusal, Settings, TeamId, Tick, Update, View,
    epoch::{self, Epoch},
    history::History,
    paged::Paged,
    recent::Recent,
    spread::Spread,
};
use crate::Scope;

/// The floor trails sealing by this long, so that writers can load a new segment's fingerprints in the background.
const FLOOR_LAG_MS: u64 = 4_000;
/// Cursors last ten minutes.
const HORIZON_LAG_MS: u64 = 11 * 60_000;
const HORIZON_STEP_MS: u64 = 30_000;
/// A staged request is dropped when nothing has been added to it for this long.
const STAGE_EXPIRY_MS: u64 = 20_000;
/// A request's outcome is remembered for longer than its proposal is retried.
const MEMORY_MS: u64 = 10_000;
/// A team may always delete this many traces.
pub const ALWAYS_DELETED: usize = 10_000;
/// Deletions that may wait to leave storage. Every search is sent those that are not buried yet.
pub const MAX_PURGING: usize = 50_000;

pub type Deleted = Paged<TraceId, ()>;
/// The hashes of API keys.
pub type Revoked = Paged<[u8; 32], ()>;

/// A large request on its way in.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Staged {
    pub floor: u64,
    pub spans: u64,
    pub touched: u64,
    pub parts: BTreeMap<(u64, u32), Arc<Part>>,
}

/// What became of a request.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Applied {
    /// The cutoff of retention that judged its spans.
    pub retain_from: u64,
    /// Its sequence number, if it is a commit.
    #[serde(with = "tidewrack_index::stored::since_4")]
    pub saved: u64,
    /// Whether it met a copy of equal end, and so needs a [receipt](crate::found::Note).
    #[serde(with = "tidewrack_index::stored::since_4")]
    pub has_rival: bool,
    /// What that cutoff stands for.
    #[serde(with = "tidewrack_index::stored::since_4")]
    pub retention: Option<Duration>,
    /// How many of its notes were for deleted traces.
    #[serde(with = "tidewrack_index::stored::since_6")]
    pub dropped: u32,
}

impl Applied {
    pub(super) fn by(view: &View) -> Self {
        Self { retain_from: view.settings.retain_from, saved: 0, has_rival: false, retention: None, dropped: 0 }
    }
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Account {
    pub view: View,
    /// Copies saved up to this sequence number are in segments, and no longer in `recent`.
    pub floor: u64,
    pub recent: Recent,
    pub staged: BTreeMap<u64, Staged>,
    /// Kept for good, so that a retry never revives a trace or a key. Traces may move to the view's leaves.
    pub deleted: Deleted,
    pub revoked: Revoked,
    /// Requests that were applied lately, in two generations.
    pub applied: [Arc<BTreeMap<u64, Applied>>; 2],
    pub spread: Spread,
    /// (clock, sealed through) and (clock, sequence), oldest first.
    floors: VecDeque<(u64, u64)>,
    horizons: VecDeque<(u64, u64)>,
    /// Counts the times that its retention was set.
    #[serde(with = "tidewrack_index::stored::since_4")]
    pub retentions: u64,
    /// Exact resends above the floor that lost to their copies. A late commit must not undo those either.
    #[serde(with = "tidewrack_index::stored::since_4")]
    pub repeats: Recent,
    /// The latest parts that had too many of them to list.
    #[serde(with = "tidewrack_index::stored::since_4")]
    pub repeated_in_bulk: Bulk,
    /// The last sequence number of one that has been dropped from `repeats`.
    #[serde(with = "tidewrack_index::stored::since_4")]
    pub(super) repeats_forgotten: u64,
    #[serde(with = "tidewrack_index::stored::since_4")]
    pub turns: Turns,
    #[serde(with = "tidewrack_index::stored::since_4")]
    pub leaving: Option<super::archive::Leaving>,
    #[serde(with = "tidewrack_index::stored::since_7")]
    pub(super) searches: super::searches::Searches,
    /// It only shortens answers, so snapshots leave it out.
    #[serde(skip)]
    pub(super) history: History,
    #[serde(skip)]
    pub(super) last_resends: LastResends,
    /// The sequence number when the retention last changed, unless to its first one. It only asks for receipts.
    #[serde(skip)]
    pub(super) retention_changed: Option<u64>,
    /// What [`Self::dead_bytes`] has found since the segments last changed.
    #[serde(skip)]
    dead_bytes: OnceLock<u64>,
    /// The same for [`Self::damaged_bounds`].
    #[serde(skip)]
    damaged_bounds: OnceLock<Arc<[Bounds]>>,
    /// Objects that the present command has replaced.
    #[serde(skip)]
    pub retired: Vec<u128>,
    /// And its swaps.
    #[serde(skip)]
    pub swaps: Vec<super::unsecured::Swapped>,
}

impl Account {
    pub fn new(team: TeamId, name: String) -> Self {
        let settings = Arc::new(Settings { name, ..Settings::default() });
        Self { view: View { team, next_id: 1, settings, ..View::default() }, ..Self::default() }
    }

    /// An account made from a checkpoint. That has no recent identities, so the team waits as it does after a loss,
    /// until its extents are sealed.
    pub fn restored(mut view: View, deleted: Deleted) -> Self {
        // A backup lacks the parts of long merges.
        (view.jobs, view.staging, view.merges) = Default::default();
        Arc::make_mut(&mut view.settings).lost.insert(view.sequence + 1);
        Self { view, deleted, ..Self::default() }
    }

    /// Leaves only the team's number, and retires all its objects.
    pub fn erase(&mut self) {
        let (team, version) = (self.view.team, self.view.version + 1);
        let settings = Arc::new(Settings { deleted: true, ..Settings::default() });
        let retired = self.view.objects().map(|object| object.id).collect();
        *self = Self {
            view: View {
                team,
                version,
                layout: super::Layout { version, ..Default::default() },
                settings,
                ..View::default()
            },
            retired,
            ..Self::default()
        };
    }

    /// Whether it is deleted, and the tick that it has just had leaves nothing for later ones to do.
    pub fn is_past_change(&self) -> bool {
        self.view.settings.deleted
            && self.applied.iter().all(|generation| generation.is_empty())
            && self.view.settings.originals.all.is_empty()
            && self.floors.is_empty()
            && self.horizons.is_empty()
    }

    pub fn change(&mut self, change: Change) {
        if let Change::Swap(swap) = &change {
            self.dead_bytes.take();
            self.damaged_bounds.take();
            self.swaps.push((swap.clone(), swap.extent.and_then(|id| self.view.fresh.extents.get(&id).cloned())));
        }
        let version = self.view.version;
        self.view.apply(&change);
        self.history.note(version, change);
    }

    /// Changes any setting but the keys.
    pub fn change_settings(&mut self, edit: impl FnOnce(&mut Settings)) {
        let mut settings = Settings::clone(&self.view.settings);
        edit(&mut settings);
        if settings != *self.view.settings {
            debug_assert_eq!(settings.keys, self.view.settings.keys);
            self.history.note_settings(self.view.version);
            (self.view.settings, self.view.version) = (Arc::new(settings), self.view.version + 1);
        }
    }

    /// Comes before each commit of today's format.
    pub fn note_inherited(&mut self) {
        if self.view.settings.inherited.is_none() {
            let inherited = Some(self.view.inherited());
            self.change_settings(|settings| settings.inherited = inherited);
        }
    }

    /// The records have yet to be committed, so any sequence number may come to hold them.
    pub fn inherit(&mut self, last_start: u64) -> Done {
        let inherited = Some((u64::MAX, self.view.inherited().1.max(last_start)));
        self.change_settings(|settings| settings.inherited = inherited);
        Done::Plain
    }

    /// The number for a new extent or job. It skips ahead at random for the one loss that no epoch marks: a lone node's
    /// disk that was rolled back unnoticed.
    pub fn new_id(&self, nonce: u64) -> u64 {
        self.view.next_id + nonce % (1 << 16)
    }

    pub fn update_from(&self, version: Option<u64>) -> Update {
        self.history.update(&self.view, version)
    }

    /// The same for its [sealed part](View::sealed_part).
    pub fn sealed_from(&self, version: Option<u64>) -> Update {
        self.history.rest(self.view.sealed_part(), version)
    }

    pub fn check_key(&self, key: &[u8; 32]) -> Result<Scope, Refusal> {
        self.view.settings.keys.get(key).ok_or(Refusal::NoKey)
    }

    pub fn was_applied(&self, request: u64) -> bool {
        self.outcome_of(request).is_some()
    }

    pub fn outcome_of(&self, request: u64) -> Option<Applied> {
        self.applied.iter().find_map(|generation| generation.get(&request).copied())
    }

    pub fn remember(&mut self, request: u64) {
        Arc::make_mut(&mut self.applied[0]).insert(request, Applied::by(&self.view));
    }

    pub fn change_keys(
        &mut self,
        add: Option<([u8; 32], Scope)>,
        revoke: Option<[u8; 32]>,
        first: bool,
    ) -> Result<Done, Refusal> {
        if first && self.view.version > 0 && add.is_none_or(|(key, _)| self.check_key(&key).is_err()) {
            return Err(Refusal::Taken);
        }
        // A key is rotated once. A rival rotation, or one that a revocation overtook, must not leave a new key.
        if let (Some((new, _)), Some(old)) = (add, revoke)
            && self.check_key(&new).is_err()
            && !self.revoked.contains(&new)
        {
            self.check_key(&old)?;
        }
        revoke.into_iter().for_each(|key| self.revoked.insert(key, ()));
        let keys = &self.view.settings.keys;
        let add = add.filter(|(key, scope)| !self.revoked.contains(key) && keys.get(key) != Some(*scope));
        let revoke = revoke.filter(|key| keys.contains(key));
        if add.is_some() || revoke.is_some() {
            self.change(Change::Keys { add, revoke });
        }
        Ok(Done::Plain)
    }

    pub fn delete(&mut self, key: &[u8; 32], trace: TraceId, is_full: bool) -> Result<Done, Refusal> {
        self.check_key(key)?;
        if self.deleted.contains(&trace) {
            return Ok(Done::Plain);
        }
        if self.view.purging.len() >= MAX_PURGING {
            return Err(Refusal::Backlog);
        }
        if self.deleted.len() >= ALWAYS_DELETED && is_full {
            return Err(Refusal::Full);
        }
        self.deleted.insert(trace, ());
        self.change(Change::Delete(trace));
        self.forget_deleted_strays();
        Ok(Done::Plain)
    }

    /// How many identities and marks the team keeps in the group's memory.
    pub fn held(&self) -> u64 {
        (self.recent.len() + self.repeats.len() + self.view.fresh.marks.len()) as u64
            + self.staged.values().map(|staged| staged.spans).sum::<u64>()
    }

    /// What its segments' dead rows take in their records.
    pub fn dead_bytes(&self) -> u64 {
        *self
            .dead_bytes
            .get_or_init(|| self.view.layout.segments.values().map(|it| it.segment.dead.stored() as u64).sum())
    }

    /// Those of its damaged segments.
    pub(super) fn damaged_bounds(&self) -> &[Bounds] {
        let damaged = || self.view.layout.segments.values().filter(|sealed| sealed.damaged);
        self.damaged_bounds.get_or_init(|| damaged().map(|sealed| sealed.bounds()).collect())
    }

    pub fn leap(&mut self, epoch: Epoch) {
        let View { version, layout, sequence, next_id, deletions, jobs, .. } = &mut self.view;
        [&mut *version, sequence, next_id, deletions].into_iter().for_each(|counter| epoch::advance(counter, epoch));
        layout.version = *version;
        // A worker may have taken its marks and deletions from the lost end.
        *jobs = Arc::default();
        self.history = History::default();
        // Cursors from before may name snapshots that no longer exist.
        let sequence = self.view.sequence;
        self.change_settings(|settings| {
            settings.horizon = sequence;
            (settings.holds, settings.rescued) = Default::default();
        });
    }

    pub fn tick(&mut self, tick: &Tick) {
        let now = tick.from + tick.elapsed;
        if now / MEMORY_MS != tick.from / MEMORY_MS {
            self.applied = [Arc::default(), std::mem::take(&mut self.applied[0])];
        }
        let idle = self.staged.iter().filter(|(_, staged)| staged.touched + STAGE_EXPIRY_MS < now);
        for request in idle.map(|(&request, _)| request).collect::<Vec<_>>() {
            self.unstage(request);
        }
        self.repeated_in_bulk.tick();
        self.last_resends.tick(tick.from, now);
        self.raise_floor(now);
        self.let_go_of_originals();
        self.age_found();
        self.forget_archived();
        self.age_searches(now);
        self.raise_horizon(now);
        self.age_holds(now);
        self.age_probation(tick);
        self.follow_clocks(tick);
        self.spread.tick(tick);
        self.history.tick(&self.view);
    }

    /// Where the floor would be if no staged request held it back.
    pub fn due_floor(&self, now: u64) -> u64 {
        self.floors
            .iter()
            .filter(|(at, _)| at + FLOOR_LAG_MS <= now)
            .fold(self.floor, |due, &(_, floor)| due.max(floor))
    }

    fn raise_floor(&mut self, now: u64) {
        let sealed = self.view.sealed_through();
        if sealed > self.floors.back().map_or(self.floor, |&(_, floor)| floor) {
            self.floors.push_back((now, sealed));
        }
        let pinned = self.staged.values().map(|staged| staged.floor).min().unwrap_or(u64::MAX);
        let before = self.floor;
        while let Some((_, floor)) =
            self.floors.pop_front_if(|(at, floor)| *at + FLOOR_LAG_MS <= now && *floor <= pinned)
        {
            self.floor = self.floor.max(floor);
        }
        if self.floor > before {
            self.recent.forget_through(self.floor);
            self.forget_repeats();
        }
    }

    /// Keeps the horizon from passing a snapshot for as long as if it were taken now.
    pub fn prolong(&mut self, snapshot: u64, now: u64) -> Done {
        if snapshot >= self.view.settings.horizon {
            self.horizons.iter_mut().filter(|(_, sequence)| *sequence > snapshot).for_each(|(at, _)| *at = now);
        }
        Done::Plain
    }

    fn raise_horizon(&mut self, now: u64) {
        let (mut horizon, sequence) = (self.view.settings.horizon, self.view.sequence);
        if self.horizons.back().map_or(sequence > horizon, |&(at, last)| sequence > last && at + HORIZON_STEP_MS <= now)
        {
            self.horizons.push_back((now, sequence));
        }
        while let Some((_, sequence)) = self.horizons.pop_front_if(|(at, _)| *at + HORIZON_LAG_MS <= now) {
            horizon = horizon.max(sequence);
        }
        if horizon != self.view.settings.horizon {
            self.change_settings(|settings| settings.horizon = horizon);
        }
    }
}
