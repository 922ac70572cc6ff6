//! Where the disk cache keeps each run of pages. Its file is a ring of page-sized slots, written in order, except that
//! the cursor steps over runs worth keeping. It always steps over those of the [plan](Plan).

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use tokio::time::Instant;

use super::{
    HOG_SHARE, Plan, STALE_AFTER,
    saved::{Placed, Saved, Zones},
};
use crate::{Map, Reuse, page::Run};

/// How many runs one write may step over before it is dropped instead. A planned one may go round the ring.
const MOST_STEPS: usize = 256;
/// The plan may have half of the index, in runs of about so many pages.
const PLANNED_RUN: u64 = 64;

struct Entry {
    id: u128,
    object_len: u64,
    pages: Range<u64>,
    team: u32,
    reuse: Reuse,
    read_again: bool,
    used: Instant,
    batch: u64,
}

impl Entry {
    fn len(&self) -> u64 {
        self.pages.end - self.pages.start
    }
}

pub(super) struct Ring {
    slots: u64,
    /// Bounds the memory that this index takes.
    most_runs: usize,
    cursor: u64,
    by_slot: BTreeMap<u64, Entry>,
    /// From an object and a run's first page to its slot. One object's runs never overlap.
    by_page: BTreeMap<(u128, u64), u64>,
    by_team: Map<u32, u64>,
    plan: Arc<Plan>,
    used: u64,
    /// The number of the batch of runs that is being written.
    batch: u64,
    /// The slots of runs that are gone, whose bytes may still be in the file.
    vacated: Vec<Range<u64>>,
}

impl Ring {
    pub fn new(slots: u64, most_runs: usize, plan: Arc<Plan>) -> Self {
        let (by_slot, by_page, by_team, vacated) = Default::default();
        Self { slots, most_runs, cursor: 0, by_slot, by_page, by_team, plan, used: 0, batch: 0, vacated }
    }

    pub fn used_slots(&self) -> u64 {
        self.used
    }

    pub fn slots(&self) -> u64 {
        self.slots
    }

    /// Drops the runs that no longer fit.
    pub fn resize(&mut self, slots: u64) {
        while let Some((&slot, _)) = self.by_slot.last_key_value().filter(|(slot, entry)| *slot + entry.len() > slots) {
            self.remove(slot);
        }
        (self.slots, self.cursor) = (slots, self.cursor.min(slots));
    }

    /// Searches keep a quarter.
    pub fn slots_for_plan(&self) -> u64 {
        (self.slots / 4 * 3).min(self.most_runs as u64 / 2 * PLANNED_RUN)
    }

    fn holding(&self, id: u128, page: u64) -> Option<(u64, &Entry)> {
        let (_, &slot) = self.by_page.range((id, 0)..=(id, page)).next_back()?;
        self.by_slot.get(&slot).filter(|entry| entry.pages.contains(&page)).map(|entry| (slot, entry))
    }

    /// The slot of a page, and the end of the pages that follow it there.
    pub fn find(&mut self, id: u128, page: u64, now: Instant) -> Option<(u64, u64)> {
        let (slot, _) = self.holding(id, page)?;
        let entry = self.by_slot.get_mut(&slot).filter(|entry| entry.batch < self.batch)?;
        (entry.read_again, entry.used) = (true, now);
        Some((slot + page - entry.pages.start, entry.pages.end))
    }

    /// The first stretch of `pages` that is not here.
    pub fn first_absent(&self, id: u128, mut pages: Range<u64>) -> Option<Range<u64>> {
        while let Some((_, entry)) = self.holding(id, pages.start) {
            pages.start = entry.pages.end;
        }
        if pages.is_empty() {
            return None;
        }
        let next = self.by_page.range((id, pages.start)..(id, pages.end)).next();
        Some(pages.start..next.map_or(pages.end, |(&(_, page), _)| page))
    }

    fn is_hog(&self, team: u32) -> bool {
        self.by_team.get(&team).is_some_and(|slots| slots * HOG_SHARE as u64 > self.used)
    }

    fn is_worth_keeping(&self, entry: &Entry, team: u32, now: Instant) -> bool {
        let is_fresh = now.saturating_duration_since(entry.used) < STALE_AFTER;
        entry.read_again || (is_fresh && self.is_hog(team) && !self.is_hog(entry.team))
    }

    /// Clears consecutive slots for a team's new run. A planned run gives way to no other, and may get slots for only its first
    /// pages, since the gaps between planned runs may be short.
    pub fn make_room(&mut self, id: u128, pages: Range<u64>, team: u32, now: Instant) -> Option<Range<u64>> {
        let (len, is_planned, mut steps) = (pages.end - pages.start, self.plan.has(id, pages), 0);
        let most_steps = MOST_STEPS + if is_planned { self.by_slot.len() } else { 0 };
        while steps < most_steps && len <= self.slots {
            // With a full index a run has to go even if there is space, so the cursor moves on to the next one.
            let is_full = self.by_slot.len() >= self.most_runs;
            let in_the_way = self.by_slot.range(self.cursor..if is_full { u64::MAX } else { self.cursor + len }).next();
            if let Some((&slot, entry)) = in_the_way
                && !self.plan.has(entry.id, entry.pages.clone())
                && (is_planned || !self.is_worth_keeping(entry, team, now))
            {
                self.remove(slot);
                continue;
            }
            let kept = in_the_way.map(|(&slot, _)| slot);
            let gap = self.cursor..kept.unwrap_or(self.slots).min(self.cursor + len);
            if !is_full && gap.end - gap.start >= if is_planned { 1 } else { len } {
                self.cursor = gap.end;
                return Some(gap);
            }
            (self.cursor, steps) = (0, steps + 1);
            if let Some((slot, entry)) = kept.and_then(|slot| Some((slot, self.by_slot.get_mut(&slot)?))) {
                (self.cursor, entry.read_again) = (slot + entry.len(), false);
            }
        }
        None
    }

    /// Gives absent pages slots from [`Self::make_room`]. They are not found there before [`Self::publish`].
    pub fn insert(&mut self, slot: u64, Run { id, len, pages }: Run, team: u32, reuse: Reuse, now: Instant) {
        let read_again = reuse == Reuse::Always;
        let entry = Entry { id, object_len: len, pages, team, reuse, read_again, used: now, batch: self.batch };
        self.used += entry.len();
        *self.by_team.entry(team).or_default() += entry.len();
        self.by_page.insert((id, entry.pages.start), slot);
        self.by_slot.insert(slot, entry);
    }

    /// The runs that lie in these zones, or with `None` all.
    pub fn runs(&self, zones: Option<&Zones>) -> Vec<Placed> {
        let runs = self
            .by_slot
            .iter()
            .filter(|&(&slot, entry)| zones.is_none_or(|zones| zones.touches(slot..slot + entry.len())));
        let placed = |(&slot, &Entry { id, object_len: len, ref pages, team, reuse, .. }): (&u64, &Entry)| Placed {
            slot,
            run: Run { id, len, pages: pages.clone() },
            team,
            reuse,
        };
        runs.map(placed).collect()
    }

    pub fn save(&self, open: Zones) -> Saved {
        Saved { open, cursor: self.cursor, runs: self.runs(None) }
    }

    /// Fills an empty ring with those of the runs that it has room for, since it may have shrunk.
    pub fn load(&mut self, cursor: u64, runs: Vec<Placed>, now: Instant) {
        self.cursor = cursor.min(self.slots);
        for Placed { slot, run, team, reuse } in runs.into_iter().take(self.most_runs) {
            if slot + run.pages.end - run.pages.start <= self.slots {
                self.insert(slot, run, team, reuse, now);
            }
        }
        self.publish();
        self.vacate_all();
    }

    /// Notes that every run is in the file.
    pub fn publish(&mut self) {
        self.batch += 1;
    }

    fn remove(&mut self, slot: u64) {
        let Some(entry) = self.by_slot.remove(&slot) else { return };
        self.by_page.remove(&(entry.id, entry.pages.start));
        match self.vacated.last_mut() {
            Some(last) if last.end == slot => last.end += entry.len(),
            _ => self.vacated.push(slot..slot + entry.len()),
        }
        self.used -= entry.len();
        match self.by_team.get_mut(&entry.team) {
            Some(slots) if *slots > entry.len() => *slots -= entry.len(),
            _ => _ = self.by_team.remove(&entry.team),
        }
    }

    /// Counts every free slot as just given up.
    pub fn vacate_all(&mut self) {
        self.vacated.clear();
        self.vacated.push(0..self.slots);
    }

    /// The slots that have been given up since the last call, and that no other run has taken.
    pub fn take_vacated(&mut self) -> Vec<Range<u64>> {
        let mut free = Vec::new();
        for Range { start, end } in std::mem::take(&mut self.vacated) {
            let before = self.by_slot.range(..start).next_back();
            let mut next = before.map_or(start, |(slot, entry)| start.max(slot + entry.len()));
            for (&slot, entry) in self.by_slot.range(start..end) {
                free.push(next..slot);
                next = slot + entry.len();
            }
            free.push(next..end);
        }
        free.retain(|slots| !slots.is_empty());
        free
    }

    /// The objects that have a run here, in order.
    pub fn objects(&self) -> impl Iterator<Item = u128> {
        let first_from = |id: u128| self.by_page.range((id, 0)..).next().map(|(&(id, _), _)| id);
        std::iter::successors(first_from(0), move |id| first_from(id.checked_add(1)?))
    }

    /// Drops every run that holds any of these pages.
    pub fn forget(&mut self, id: u128, pages: Range<u64>) {
        let first = self.holding(id, pages.start).map(|(slot, _)| slot);
        let rest = self.by_page.range((id, pages.start)..(id, pages.end)).map(|(_, &slot)| slot);
        for slot in first.into_iter().chain(rest).collect::<Vec<_>>() {
            self.remove(slot);
        }
    }
}
