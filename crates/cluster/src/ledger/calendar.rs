//! Keeps the date in a group, so that a leap in it is [doubted](super::probation) for teams that had no retention at the time too.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{
    Ledger,
    retention::{SKEW, slack},
};

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Calendar {
    /// The last time that was beyond doubt, in Unix nanoseconds, and the group's clock then.
    sure: Option<(u64, u64)>,
    /// By how much the dates have been ahead of that, and since which reading of the group's clock.
    leap: Option<(u64, u64)>,
}

impl Calendar {
    /// A time that has been reached whether or not the dates since a leap are right.
    pub fn sure_at(&self, clock: u64) -> u64 {
        self.sure.map_or(u64::MAX, |(time, then)| time.saturating_add(1_000_000 * clock.saturating_sub(then)))
    }

    /// Whether a time agrees with the last that was noted.
    pub fn expects(&self, time: u64, clock: u64) -> bool {
        self.sure_at(clock).saturating_add(self.leap.map_or(0, |(ahead, _)| ahead)).abs_diff(time) <= SKEW / 4
    }

    /// It never is before format 6.
    pub fn is_kept(&self) -> bool {
        self.sure.is_some()
    }

    pub fn is_in_doubt(&self) -> bool {
        self.leap.is_some()
    }

    pub fn note(&mut self, time: u64, clock: u64) {
        let ahead = time.saturating_sub(self.sure_at(clock));
        let since =
            self.leap.filter(|&(before, _)| ahead <= before.saturating_add(SKEW)).map_or(clock, |(_, since)| since);
        if ahead <= SKEW || Duration::from_millis(clock - since) >= slack(Duration::MAX) {
            (self.sure, self.leap) = (Some((time, clock)), None);
        } else {
            self.leap = Some((ahead, since));
        }
    }
}

impl Ledger {
    /// A group that has gone on from a checkpoint has spans, and no date to compare its first with. So that is a leap.
    pub(super) fn open_calendar(&mut self) -> &mut Calendar {
        if self.epoch > 0 {
            self.calendar.sure.get_or_insert((0, self.clock));
        }
        &mut self.calendar
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leap_is_doubted_for_a_day_from_its_last_growth() {
        const HOUR_MS: u64 = 3_600_000;
        let (mut calendar, hour) = (Calendar::default(), HOUR_MS * 1_000_000);
        for (clock, date, sure) in [(0, 100, 100), (1, 201, 101), (20, 320, 120), (43, 343, 143), (44, 344, 344)] {
            calendar.note(date * hour, clock * HOUR_MS);
            assert_eq!(calendar.sure_at(clock * HOUR_MS), sure * hour, "at hour {clock}");
        }
    }
}
