//! Keeps expired copies in storage, hidden, while a cursor may have to judge `TRACE(...)` by them, or to tell which traces it has listed.
//!
//! Such a search first sees to it that its team has a fresh hold. Until that ends, nothing is dropped that the cutoffs of that
//! instant left visible, whatever becomes of the retention.

use serde::{Deserialize, Serialize};

use super::{Bounds, Done, Settings, account::Account};

/// Searches that start within this long of each other share a hold.
const FRESH_MS: u64 = 30_000;
/// That, the minute that a first page may take, and the ten of its cursor.
const LASTS_MS: u64 = FRESH_MS + 11 * 60_000;

/// The fields of [`Settings`] that say what has expired.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Cutoffs {
    pub retain_from: u64,
    pub former: Vec<(u64, u64)>,
}

impl Cutoffs {
    /// For the copies that were saved at this sequence number.
    pub fn at(&self, saved: u64) -> u64 {
        super::retention::cutoff_among(&self.former, self.retain_from, saved)
    }

    /// Those that `at` works out from some others.
    pub(super) fn combined<'a>(others: impl Iterator<Item = &'a Self>, at: impl Fn(u64) -> u64) -> Self {
        let mut former = Vec::from_iter(others.flat_map(|it| &it.former).map(|&(to, _)| (to, at(to))));
        former.sort_unstable();
        former.dedup();
        Self { retain_from: at(u64::MAX), former }
    }

    fn lowest(all: &[Self]) -> Self {
        Self::combined(all.iter(), |saved| all.iter().map(|cutoffs| cutoffs.at(saved)).min().unwrap_or(0))
    }

    pub(super) fn raise(&mut self, to: u64) {
        self.retain_from = self.retain_from.max(to);
        self.former.retain(|&(_, from)| from > to);
    }
}

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Holds {
    /// Each with the group's clock when it was taken, oldest first.
    taken: Vec<(u64, Cutoffs)>,
    /// Whether the last will outlast the cursor of a search that starts now.
    pub is_fresh: bool,
}

impl Holds {
    /// It changes whenever more may be dropped.
    pub fn oldest(&self) -> u64 {
        self.taken.first().map_or(0, |&(at, _)| at)
    }
}

impl Settings {
    pub fn cutoffs(&self) -> Cutoffs {
        Cutoffs { retain_from: self.retain_from, former: self.former_cutoffs.clone() }
    }

    fn all_cutoffs(&self) -> Vec<Cutoffs> {
        let held = self.holds.taken.iter().map(|(_, held)| held);
        held.chain(self.probation.cutoffs()).cloned().chain([self.cutoffs()]).collect()
    }

    /// Only what has expired by these may leave storage.
    pub fn kept(&self) -> Cutoffs {
        Cutoffs::lowest(&self.all_cutoffs())
    }

    /// The same if the date is beyond doubt.
    pub fn held(&self) -> Cutoffs {
        Cutoffs::lowest(&Vec::from_iter(self.holds.taken.iter().map(|(_, held)| held.clone()).chain([self.cutoffs()])))
    }

    /// Whether a segment may keep copies that only a former cutoff hides. Merged with later ones, they would show again.
    pub fn keeps_apart(&self, Bounds { starts, saved }: Bounds) -> bool {
        if self.holds.taken.is_empty() && self.probation.len() == 0 {
            return false;
        }
        let all = self.all_cutoffs();
        let first_kept = all.iter().map(|cutoffs| cutoffs.at(saved.1)).min().unwrap_or(0).max(starts.0);
        first_kept <= starts.1 && all.iter().any(|it| it.at(saved.1) > first_kept.max(it.retain_from))
    }

    /// The latest hold, if the present cutoffs have only moved on from its own.
    pub fn present_hold(&self) -> Option<u64> {
        let (at, held) = self.holds.taken.last()?;
        let former = held.former.iter().filter(|&&(_, from)| from > self.retain_from);
        (held.retain_from <= self.retain_from && former.eq(&self.former_cutoffs)).then_some(*at)
    }

    /// Whether a hold that covered these cutoffs still does.
    pub fn has_hold(&self, hold: u64, cutoffs: &Cutoffs) -> bool {
        self.holds.taken.iter().any(|(at, held)| *at == hold && held.retain_from <= cutoffs.retain_from)
    }

    pub fn has_fresh_hold(&self) -> bool {
        self.holds.is_fresh && self.present_hold().is_some()
    }
}

impl Account {
    pub fn hold(&mut self, now: u64) -> Done {
        if !self.view.settings.has_fresh_hold() {
            self.change_settings(|settings| {
                let cutoffs = settings.cutoffs();
                settings.holds.taken.push((now, cutoffs));
                settings.holds.is_fresh = true;
            });
        }
        Done::Plain
    }

    pub fn age_holds(&mut self, now: u64) {
        let Holds { taken, is_fresh } = &self.view.settings.holds;
        let ended = taken.partition_point(|(at, _)| at + LASTS_MS <= now);
        if *is_fresh && taken.last().is_some_and(|(at, _)| at + FRESH_MS <= now) {
            self.change_settings(|settings| settings.holds.is_fresh = false);
        }
        if ended > 0 {
            self.change_settings(|settings| drop(settings.holds.taken.drain(..ended)));
            self.drop_expired();
        }
    }
}
