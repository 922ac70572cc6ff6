//! Keeps what a sudden advance of the date has expired, hidden, in case that date is wrong.
//!
//! After a start nothing tells a long stop from clocks that are all ahead, so a cutoff catches up at once either way. But what it
//! passes stays in storage for as long as any expired span may. If the clocks go back meanwhile, the cutoffs lose what that error
//! had added. They never go below where they would be if no time had passed in the stop.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{
    Done, Settings, TeamCommand, Tick,
    account::Account,
    holds::Cutoffs,
    retention::{SKEW, cutoff, slack},
};

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Probation {
    /// Oldest first.
    advances: Vec<Advance>,
    /// The time that the cutoffs have gone by, while there are any of those.
    believed: u64,
    /// How often cutoffs were taken back.
    pub corrections: u64,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
struct Advance {
    /// The time and the cutoffs as they would be without it.
    sure: u64,
    cutoffs: Cutoffs,
    /// For how long the clocks must still bear it out.
    left: Duration,
}

impl Probation {
    /// Nothing may leave storage that one of these leaves visible.
    pub(super) fn cutoffs(&self) -> impl Iterator<Item = &Cutoffs> {
        self.advances.iter().map(|advance| &advance.cutoffs)
    }

    pub fn len(&self) -> usize {
        self.advances.len()
    }

    /// An expired copy with this sequence number may come back, unless it starts before the time returned.
    pub fn floor(&self, saved: u64) -> u64 {
        self.cutoffs().map(|cutoffs| cutoffs.at(saved)).min().unwrap_or(u64::MAX)
    }

    /// By how much the date was ahead, if this is the time.
    pub fn error_at(&self, time: u64) -> Option<u64> {
        self.believed.checked_sub(time).filter(|&error| error > SKEW)
    }
}

impl TeamCommand {
    /// For a command that expires spans as of `time`, of which no more than `sure` is beyond doubt.
    pub fn on_probation(self, time: u64, sure: u64) -> Self {
        if tidewrack_format::current() < 6 { self } else { Self::OnProbation { time, sure, command: Box::new(self) } }
    }
}

impl Account {
    pub fn begin_probation(&mut self, time: u64, sure: u64) {
        self.change_settings(|settings| {
            let sure = settings.retention.map_or(sure, |_| sure.min(settings.time_reached().unwrap_or(0)));
            if time > sure.saturating_add(SKEW) {
                let advance = Advance { sure, cutoffs: settings.cutoffs(), left: slack(Duration::MAX) };
                settings.probation.advances.push(advance);
                settings.probation.believed = settings.probation.believed.max(time);
            }
        });
    }

    pub fn age_probation(&mut self, tick: &Tick) {
        let (before, elapsed) = (self.view.settings.probation.len(), Duration::from_millis(tick.elapsed));
        if before == 0 {
            return;
        }
        self.change_settings(|settings| {
            let later = |time: u64| time.saturating_add(elapsed.as_nanos() as u64);
            let (reached, Settings { probation, retention, retain_from, .. }) = (settings.time_reached(), settings);
            probation.believed = later(probation.believed).max(reached.unwrap_or(0));
            let is_borne_out = tick.now.is_some_and(|now| probation.error_at(now.latest).is_none());
            probation.advances.retain_mut(|Advance { sure, cutoffs, left }| {
                *sure = later(*sure);
                cutoffs.raise(cutoff(*retention, *sure).min(*retain_from));
                *left = retention.map_or(*left, |retention| slack(retention).min(*left));
                *left = left.saturating_sub(if is_borne_out { elapsed } else { Duration::ZERO });
                !left.is_zero()
            });
            if probation.advances.is_empty() {
                probation.believed = 0;
            }
        });
        if self.view.settings.probation.len() < before {
            self.drop_expired();
        }
    }

    pub fn correct_date(&mut self, error: u64) -> Done {
        let Settings { probation, retention, .. } = &*self.view.settings;
        if probation.advances.is_empty() {
            return Done::Plain;
        }
        let time = probation.believed.saturating_sub(error);
        let (present, due) = (self.view.settings.cutoffs(), cutoff(*retention, time));
        let right = |saved| present.at(saved).saturating_sub(error).max(due).max(probation.floor(saved));
        let new = Cutoffs::combined(probation.cutoffs().chain([&present]), |saved| right(saved).min(present.at(saved)));
        self.change_settings(|settings| {
            (settings.retain_from, settings.former_cutoffs) = (new.retain_from, new.former);
            settings.former_cutoffs.retain(|&(_, from)| from > new.retain_from);
            settings.probation.believed = time;
            settings.probation.corrections += 1;
        });
        self.move_cutoff(due.min(new.retain_from));
        Done::Plain
    }
}
