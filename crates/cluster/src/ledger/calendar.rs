//! Keeps the date in a group, so that a leap in it is [doubted](super::probation) for teams that had no retention at the time too.
//!
//! If the date goes back, nothing tells which of the two is right. So for a day, notes are kept as if the later one were.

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
    /// How far the dates had got when they last went back from `sure`.
    left_behind: Option<(u64, u64)>,
    /// The furthest that the bucket's clock has been, likewise.
    confirmed: Option<(u64, u64)>,
}

/// What a group's dates have reached, as far as the bucket's clock has confirmed it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Dates {
    /// See [`Calendar::latest_at`].
    latest: u64,
    /// With a leap that is still in doubt, as after a long stop.
    leapt: u64,
}

impl Dates {
    /// The time from which notes are kept that are saved under this date. One that is a day before the leap began is no correction of it.
    pub fn kept_under(self, time: u64) -> u64 {
        match self.latest.saturating_sub(time) {
            behind if Duration::from_nanos(behind) > slack(Duration::MAX) => self.latest.max(self.leapt),
            behind if behind > SKEW => self.latest,
            _ => time.min(self.latest),
        }
    }
}

fn carried_on((time, then): (u64, u64), clock: u64) -> u64 {
    time.saturating_add(1_000_000 * clock.saturating_sub(then))
}

impl Calendar {
    /// A time that has been reached whether or not the dates since a leap are right.
    pub fn sure_at(&self, clock: u64) -> u64 {
        self.sure.map_or(u64::MAX, |sure| carried_on(sure, clock))
    }

    /// The same, or a later time that was as sure until the date went back from it, as far as the bucket's clock has confirmed it.
    pub fn latest_at(&self, clock: u64) -> u64 {
        let is_recent =
            |&(_, then): &(u64, u64)| Duration::from_millis(clock.saturating_sub(then)) < slack(Duration::MAX);
        let times = self.sure.into_iter().chain(self.left_behind.filter(is_recent));
        times.map(|time| carried_on(time, clock)).max().unwrap_or(0).min(self.confirmed_at(clock))
    }

    pub fn dates_at(&self, clock: u64) -> Dates {
        let leapt = self.leap.map_or(0, |(ahead, _)| self.sure_at(clock).saturating_add(ahead));
        Dates { latest: self.latest_at(clock), leapt: leapt.min(self.confirmed_at(clock)) }
    }

    pub fn confirmed_at(&self, clock: u64) -> u64 {
        self.confirmed.map_or(0, |confirmed| carried_on(confirmed, clock))
    }

    pub fn confirm(&mut self, time: u64, clock: u64) {
        self.confirmed = Some((time.max(self.confirmed_at(clock)), clock));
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
        if self.is_kept() && time.saturating_add(SKEW) < self.sure_at(clock) {
            self.left_behind = Some((self.dates_at(clock).kept_under(time), clock));
        }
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

    const HOUR_MS: u64 = 3_600_000;

    /// The latest time in hours, after each of some dates at their clocks.
    fn latest<const N: usize>(dates: [(u64, u64); N]) -> [u64; N] {
        let (mut calendar, hour) = (Calendar::default(), HOUR_MS * 1_000_000);
        dates.map(|(clock, date)| {
            calendar.note(date * hour, clock * HOUR_MS);
            calendar.confirm(date * hour, clock * HOUR_MS);
            calendar.latest_at(clock * HOUR_MS) / hour
        })
    }

    #[test]
    fn a_date_that_was_sure_is_carried_on_after_a_setback_and_a_leap_is_not() {
        assert_eq!(latest([(0, 900), (1, 501), (2, 102), (23, 123)]), [900, 901, 902, 923]);
        assert_eq!(latest([(0, 100), (1, 901), (2, 102)]), [100, 101, 102]);
    }

    #[test]
    fn a_leap_is_carried_on_after_a_setback_to_before_it() {
        assert_eq!(latest([(0, 500), (1, 901), (2, 102), (3, 903)]), [500, 501, 902, 903]);
        assert_eq!(latest([(0, 500), (1, 901), (2, 501)]), [500, 501, 502], "it is put right");
    }

    #[test]
    #[should_panic(expected = "bug 511")]
    fn a_leap_is_carried_on_after_a_setback_that_is_shorter_than_it() {
        assert_eq!(latest([(0, 500), (1, 901), (2, 602)]), [500, 501, 902], "bug 511");
    }

    #[test]
    fn a_date_that_the_bucket_never_had_is_not_carried_on() {
        let (mut calendar, hour) = (Calendar::default(), HOUR_MS * 1_000_000);
        calendar.note(900 * hour, 0);
        calendar.confirm(100 * hour, 0);
        calendar.note(101 * hour, HOUR_MS);
        assert_eq!(calendar.latest_at(HOUR_MS), 101 * hour);
    }

    #[test]
    #[should_panic(expected = "bug 511")]
    fn a_date_that_stays_behind_for_over_a_day_still_has_its_notes_kept_by_the_later_one() {
        assert_eq!(latest([(0, 900), (1, 101), (26, 126)]), [900, 901, 926], "bug 511");
    }

    #[test]
    fn a_leap_is_doubted_for_a_day_from_its_last_growth() {
        let (mut calendar, hour) = (Calendar::default(), HOUR_MS * 1_000_000);
        for (clock, date, sure) in [(0, 100, 100), (1, 201, 101), (20, 320, 120), (43, 343, 143), (44, 344, 344)] {
            calendar.note(date * hour, clock * HOUR_MS);
            assert_eq!(calendar.sure_at(clock * HOUR_MS), sure * hour, "at hour {clock}");
        }
    }
}
