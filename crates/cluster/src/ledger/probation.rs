//! Keeps what a sudden advance of the date has expired, hidden, in case that date is wrong.
//!
//! After a start nothing tells a long stop from clocks that are all ahead, so a cutoff catches up at once either way. But what it
//! passes stays in storage for as long as any expired span may. If the clocks go back meanwhile, the cutoffs lose what that error
//! had added. They never go below where they would be if no time had passed in the stop.

use std::{sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};

use super::{
    Done, Sealed, Settings, Swap, TeamCommand, Tick,
    account::Account,
    holds::Cutoffs,
    retention::{SKEW, cutoff, slack},
};

/// Clocks that return to a date are past it by no more nanoseconds than a restart takes.
const RETURN: u64 = 3_600_000_000_000;
/// An advance from before 1971 is one from no known date, as after a restore.
const UNDATED: u64 = 365 * 86_400_000_000_000;

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Probation {
    /// Oldest first.
    advances: Vec<Advance>,
    /// The time that the cutoffs have gone by, while there are any of those.
    believed: u64,
    /// The latest that was taken back meanwhile. The clocks that went back may be the wrong ones.
    withdrawn: u64,
    /// The former cutoffs that went with it.
    withdrawn_former: Vec<(u64, u64)>,
    /// A time that was beyond doubt until the clocks went back from it, and for how long they must still bear that out.
    setback: Option<(u64, Duration)>,
    /// How often cutoffs were taken back.
    pub corrections: u64,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
struct Advance {
    /// The time and the cutoffs as they would be without it.
    sure: u64,
    cutoffs: Cutoffs,
    /// For how long the clocks must still bear it out, in a run or across a stop.
    left: Duration,
}

impl Advance {
    /// Counts a time for which the clocks have borne it out, and returns whether it is still in doubt.
    fn outlasts(&mut self, time: Duration) -> bool {
        self.left = self.left.saturating_sub(time);
        !self.left.is_zero()
    }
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
        self.floor_at(0, saved)
    }

    /// The same if this is the time, which leaves standing the advances that did not pass it.
    fn floor_at(&self, time: u64, saved: u64) -> u64 {
        let first = self.advances.iter().rposition(|it| it.sure <= time.saturating_add(SKEW)).unwrap_or(0);
        self.cutoffs().skip(first).map(|cutoffs| cutoffs.at(saved)).min().unwrap_or(u64::MAX)
    }

    /// What a retention has expired must leave within its slack, even if it is lifted at once.
    pub(super) fn limit_by(&mut self, retention: Option<Duration>) {
        let most = slack(retention.unwrap_or(Duration::MAX));
        self.advances.iter_mut().for_each(|advance| advance.left = advance.left.min(most));
    }

    /// A date that was taken back. The clocks may jump to it again.
    pub fn withdrawn(&self) -> Option<u64> {
        (self.withdrawn > self.believed).then_some(self.withdrawn)
    }

    /// Whether former cutoffs were taken back.
    pub fn may_return(&self) -> bool {
        !self.withdrawn_former.is_empty()
    }

    /// Whether this time is the date that was taken back, and former cutoffs went with that. A much later one may as well
    /// follow a real stop.
    pub fn is_return(&self, time: u64) -> bool {
        self.may_return() && time.saturating_add(SKEW).checked_sub(self.withdrawn).is_some_and(|past| past <= RETURN)
    }

    /// By how much the date was ahead, if this is the time.
    pub fn error_at(&self, time: u64) -> Option<u64> {
        self.believed.checked_sub(time).filter(|&error| error > SKEW)
    }
}

impl Settings {
    /// Whether the cutoff has gone back with the nodes' clocks from a date on probation.
    pub(super) fn awaits_correction(&self) -> bool {
        self.time_reached().is_some_and(|time| self.probation.error_at(time).is_some())
    }

    /// The time that the cutoff stands for, or did before a correction, without the advances that have leapt from a known date.
    fn undisputed_time(&self) -> Option<u64> {
        let dated = self.probation.advances.iter().map(|advance| advance.sure).filter(|&sure| sure > UNDATED);
        self.time_reached().map(|time| dated.fold(time.max(self.probation.withdrawn), u64::min))
    }

    /// Lets the advances' cutoffs follow the retention, as they would have without those.
    pub(super) fn raise_floors(&mut self) {
        for Advance { sure, cutoffs, .. } in &mut self.probation.advances {
            cutoffs.raise(cutoff(self.retention, *sure).min(self.retain_from));
        }
    }

    /// A note that is dated no earlier does not expire early, whether clocks that have gone back were wrong before or are now.
    pub fn earliest_date(&self) -> u64 {
        let left_behind = self.probation.setback.map(|(time, _)| time).max(self.undisputed_time());
        self.time_reached().unwrap_or(self.retain_from).max(left_behind.unwrap_or(0))
    }
}

impl TeamCommand {
    /// For a command that expires spans as of `time`, of which no more than `sure` is beyond doubt.
    pub fn on_probation(self, time: u64, sure: u64) -> Self {
        Self::OnProbation { time, sure, command: Box::new(self) }
    }
}

impl Account {
    /// From the date that the group knew, by what the bucket's clock has confirmed, to the nodes' time. If only the nodes' clocks
    /// go back, the first step stands.
    pub fn begin_probation_in_steps(&mut self, [known, confirmed, time]: [u64; 3]) {
        if known < confirmed && time > confirmed.saturating_add(SKEW) {
            self.begin_probation(confirmed, known);
        }
        self.begin_probation(time, known);
    }

    fn begin_probation(&mut self, time: u64, confirmed: u64) {
        let mut has_begun = false;
        self.change_settings(|settings| {
            let reached = settings.retention.map_or(confirmed, |_| settings.time_reached().unwrap_or(0));
            let (cutoffs, Probation { advances, believed, withdrawn, .. }) =
                (settings.cutoffs(), &mut settings.probation);
            let sure = if advances.is_empty() { confirmed.min(reached) } else { *believed };
            if time > sure.saturating_add(SKEW) {
                // Clocks that have been wrong already bear nothing out by going further.
                let stop = if sure <= withdrawn.saturating_add(SKEW) { 0 } else { confirmed.saturating_sub(sure) };
                advances.retain_mut(|earlier| earlier.outlasts(Duration::from_nanos(stop)));
                advances.push(Advance { sure, cutoffs, left: slack(Duration::MAX) });
                (*believed, has_begun) = (time, true);
            }
        });
        // Notes that are damaged get no probation. Their object may have been put back during the stop, so it has to fail anew.
        let doubted = self.view.layout.segments.values().filter(|it| has_begun && it.damaged && it.segment.has_notes());
        let new_segments = Vec::from_iter(doubted.map(|it| Arc::new(Sealed { damaged: false, ..Sealed::clone(it) })));
        if !new_segments.is_empty() {
            self.swap(Swap { new_segments, ..Swap::default() });
        }
    }

    pub fn age_probation(&mut self, tick: &Tick) {
        let (before, elapsed) = (self.view.settings.probation.len(), Duration::from_millis(tick.elapsed));
        if before == 0 {
            return;
        }
        self.change_settings(|settings| {
            let later = |time: u64| time.saturating_add(elapsed.as_nanos() as u64);
            let (reached, Settings { probation, retention, .. }) = (settings.time_reached(), &mut *settings);
            probation.believed = later(probation.believed).max(reached.unwrap_or(0));
            probation.withdrawn = later(probation.withdrawn);
            probation.limit_by(*retention);
            let is_borne_out = tick.now.is_some_and(|now| probation.error_at(now.latest).is_none());
            probation.advances.retain_mut(|advance| {
                advance.sure = later(advance.sure);
                advance.outlasts(if is_borne_out { elapsed } else { Duration::ZERO })
            });
            if probation.advances.is_empty() {
                (probation.believed, probation.withdrawn) = (0, 0);
                probation.withdrawn_former.clear();
            }
            settings.raise_floors();
        });
        if self.view.settings.probation.len() < before {
            self.drop_expired();
        }
    }

    /// For before the tick moves the cutoff.
    pub fn note_setback(&mut self, tick: &Tick) {
        let (settings, elapsed) = (&self.view.settings, Duration::from_millis(tick.elapsed));
        let (before, sure) = (&settings.probation.setback, settings.undisputed_time());
        let aged = before.and_then(|(time, left)| Some((time + elapsed.as_nanos() as u64, left.checked_sub(elapsed)?)));
        let is_ahead =
            |&(time, _): &(u64, _)| tick.now.map_or(aged.is_some(), |now| now.latest.saturating_add(SKEW) < time);
        let setback = aged.or(sure.map(|time| (time, slack(Duration::MAX)))).filter(is_ahead);
        if setback != *before {
            self.change_settings(|settings| settings.probation.setback = setback);
        }
    }

    /// Hides again, on probation, what a former retention had expired by the date that was taken back.
    pub fn reinstate(&mut self) -> Done {
        let time = self.view.settings.probation.withdrawn;
        self.begin_probation(time, time);
        self.change_settings(|settings| {
            let then = Cutoffs { retain_from: 0, former: std::mem::take(&mut settings.probation.withdrawn_former) };
            let present = settings.cutoffs();
            let both = Cutoffs::combined([&then, &present].into_iter(), |saved| then.at(saved).max(present.at(saved)));
            settings.former_cutoffs = both.former.into_iter().filter(|&(_, from)| from > present.retain_from).collect();
            settings.probation.corrections += 1;
        });
        self.catch_up(time)
    }

    pub fn correct_date(&mut self, error: u64, has_stopped: bool) -> Done {
        let Settings { probation, retention, .. } = &*self.view.settings;
        if probation.advances.is_empty() {
            return Done::Plain;
        }
        let time = probation.believed.saturating_sub(error);
        let (present, due) = (self.view.settings.cutoffs(), cutoff(*retention, time));
        let most = if has_stopped { u64::MAX } else { error };
        let right = |saved| present.at(saved).saturating_sub(most).max(due).max(probation.floor_at(time, saved));
        let new = Cutoffs::combined(probation.cutoffs().chain([&present]), |saved| right(saved).min(present.at(saved)));
        self.change_settings(|settings| {
            (settings.retain_from, settings.former_cutoffs) = (new.retain_from, new.former);
            settings.former_cutoffs.retain(|&(_, from)| from > new.retain_from);
            if settings.probation.believed.saturating_add(SKEW) >= settings.probation.withdrawn {
                (settings.probation.withdrawn, settings.probation.withdrawn_former) =
                    (settings.probation.believed, present.former);
            }
            settings.probation.believed = time;
            settings.probation.corrections += 1;
        });
        self.move_cutoff(due.min(new.retain_from));
        Done::Plain
    }
}
