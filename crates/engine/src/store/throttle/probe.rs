//! The experiment that tells a queue from a slow store, with no clock of its own.
//!
//! Overdue reads prove nothing: the two look alike until less is sent. So the node lets its reads drain, and sends only
//! a trickle, as BBR does to find a path's round trip. Nodes that share a queue all meet it at once, so they all do so
//! together. A queue then gets shorter by a second in each second, while a slow store stays as slow.

use std::{collections::BTreeMap, ops::Bound, time::Duration};

use tokio::time::Instant;

use super::reads::{NOISE, Reads, Sent};
use crate::{deadline::STALL, read::STALLED};

/// One read is sent in so long, and more for each that comes in time.
pub(super) const STEP: Duration = Duration::from_millis(100);
/// The queue has gone when so many in a row have come in time.
const CURED: usize = 8;
/// The store is slow when the times of the reads sent over at least so long differ by no more than this share of that span.
const FLAT: (Duration, f64) = (Duration::from_millis(600), 0.35);
/// A read that takes this long is given up, and so hides how long the queue is.
const GIVEN_UP: Duration = STALL;
/// No queue takes longer to drain, since nodes have only so many reads in flight.
const LONGEST: Duration = Duration::from_secs(10);

pub(super) enum Verdict {
    /// The node's share of the queue is so many reads a second. Without it they take at most so long.
    Queue(f64, Duration),
    /// Reads take so long however few there are.
    Slow(Duration),
    /// The store stood still for a moment, or reads were lost.
    Pause,
}

pub(super) struct Probe {
    began: Instant,
    /// Whether reads were landing in the order in which they were sent.
    was_in_order: bool,
    /// How many were in flight then.
    held: usize,
    /// When the first answer came since.
    resumed: Option<Instant>,
    /// How many may be in flight, apart from those for steps and timely answers.
    room: isize,
    /// The longest that a read has taken, and the least that one of its own has.
    longest: Duration,
    quickest: Duration,
    /// How many of its own reads have come in time, in a row.
    timely: usize,
    /// The last of them that was found to be overdue, and when any read last came late.
    overdue: Sent,
    came_late: Option<Instant>,
    /// What each has taken that came late since the last that did.
    late: BTreeMap<Sent, Duration>,
}

impl Probe {
    pub fn new(reads: &Reads, now: Instant) -> Self {
        let held = reads.flying().len();
        Self {
            began: now,
            was_in_order: reads.is_in_order(),
            held,
            resumed: None,
            room: held as isize,
            longest: reads.flying().first().map_or(Duration::ZERO, |read| now - read.0),
            quickest: LONGEST,
            timely: 0,
            overdue: (now, u64::MAX),
            came_late: None,
            late: BTreeMap::new(),
        }
    }

    /// How many reads may be in flight.
    pub fn size(&self, now: Instant) -> f64 {
        (self.room + self.steps(now)).max(1) as f64 + 3.0 * self.timely as f64
    }

    fn steps(&self, now: Instant) -> isize {
        (now - self.began).div_duration_f64(STEP) as isize
    }

    /// Notes that a read has ended, in whatever way.
    pub fn ended(&mut self, (sent, _): Sent, now: Instant) {
        (self.room, self.longest) = ((self.room - 1).max(-self.steps(now)), self.longest.max(now - sent));
    }

    pub fn answered(&mut self, read: Sent, took: Duration, overdue: Duration, now: Instant) {
        self.resumed.get_or_insert(now);
        if took > self.in_time(overdue) {
            self.came_late = Some(now);
        }
        if read.0 > self.began && took <= self.in_time(overdue) {
            (self.timely, self.quickest) = (self.timely + 1, self.quickest.min(took));
            self.late.clear();
        } else if read.0 > self.began {
            self.timely = 0;
            self.late.insert(read, took);
        }
    }

    /// What it has shown so far. If the node `has_window`, there has been a queue, and it takes more to say that there is none.
    pub fn verdict(&mut self, reads: &Reads, overdue: Duration, has_window: bool, now: Instant) -> Option<Verdict> {
        // The quickest land first, so those that are still out count too.
        let (oldest, in_time) = (reads.flying().range((self.began, u64::MAX)..).next(), self.in_time(overdue));
        // But if none comes late, those are lost. They stay out for seconds after an outage, so each counts only once.
        let counted =
            if self.came_late.is_none_or(|at| now - at > STALLED) { self.overdue } else { (self.began, u64::MAX) };
        let later = reads.flying().range((Bound::Excluded(counted), Bound::Unbounded));
        if let Some(&read) = later.take_while(|read| now - read.0 > in_time).last() {
            (self.timely, self.overdue) = (0, read);
        }
        // A queue lets reads go one by one, and more slowly than they came.
        let landing = self.resumed.filter(|_| oldest == reads.flying().first()).map(|resumed| now - resumed);
        if !has_window && landing.is_some_and(|took| took < 2 * NOISE) && self.longest < GIVEN_UP {
            return Some(Verdict::Pause);
        }
        // Nor does it drain without some of them coming late.
        if self.timely >= CURED && self.came_late.is_none() && !has_window {
            return Some(Verdict::Pause);
        } else if self.timely >= CURED {
            return Some(Verdict::Queue(self.held as f64 / self.longest.max(overdue).as_secs_f64(), 3 * self.quickest));
        }
        let is_slow = match self.was_in_order {
            true => self.is_flat() || !(has_window || reads.is_in_order()),
            false => !has_window && self.longest < GIVEN_UP && reads.time_alone(now) > self.longest / 2,
        };
        let latest = self.late.values().next_back().copied().unwrap_or(self.longest);
        (is_slow || now - self.began > LONGEST).then_some(Verdict::Slow(latest))
    }

    /// Whether reads have stayed as late for a while. A queue that other nodes still feed gets longer.
    fn is_flat(&self) -> bool {
        let Some(((last, _), _)) = self.late.last_key_value() else { return false };
        let (mut least, mut most) = (Duration::MAX, Duration::ZERO);
        self.late.iter().rev().any(|((sent, _), took)| {
            (least, most) = (least.min(*took), most.max(*took));
            *last - *sent >= FLAT.0 && most - least <= (*last - *sent).mul_f64(FLAT.1)
        })
    }

    /// Nodes that have finished their probes keep a short queue, so a read that is far quicker than at worst will do.
    fn in_time(&self, overdue: Duration) -> Duration {
        overdue.clamp(self.longest / 4, self.longest * 2 / 3)
    }
}
