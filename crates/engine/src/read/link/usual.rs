//! How long reads take when no background read is in their way, with no clock of its own.
//!
//! A store's times scatter far more than the queue that is to be found. So one read says little, and what counts is the share
//! of reads that pass a time which three in four usually meet.

use std::{collections::VecDeque, time::Duration};

use tokio::time::Instant;

/// How many reads that time is taken from, and the fewest that will do at first.
const SAMPLES: usize = 32;
const FEWEST: usize = 4;
/// A read is late once it has taken this share longer, and this much more.
const MARGIN: (f64, Duration) = (0.1, Duration::from_millis(5));
/// The time follows calm reads upwards over this long, and to only so many times its base. Other nodes' scans may be what
/// delays them, and nodes that took each other's queues for usual would drive the time up for ever.
const RISE: (Duration, f64) = (Duration::from_secs(8), 1.3);
/// So scans yield long before reads take this many times the base. If they do for so long, the store itself has changed.
const CHANGED: (f64, Duration) = (2.5, Duration::from_secs(1));
/// It follows reads of any kind downwards once they take no more than this share of it, which chance seldom brings about.
const FALL: f64 = 0.8;

#[derive(Default)]
struct Recent(VecDeque<Duration>);

impl Recent {
    /// Adds a read, and returns the time that three in four have met.
    fn add(&mut self, took: Duration) -> Duration {
        if self.0.len() == SAMPLES {
            self.0.pop_front();
        }
        self.0.push_back(took);
        let mut times = [Duration::MAX; SAMPLES];
        times.iter_mut().zip(&self.0).for_each(|(time, took)| *time = *took);
        *times.select_nth_unstable(self.0.len() * 3 / 4).1
    }
}

/// What background reads this node had in flight beside a read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Company {
    None,
    /// No more than it always may. Such reads are calm too.
    Least,
    More,
}

pub(super) struct Usual {
    time: Duration,
    /// The same, but it rises only by reads that had no background read of this node beside them.
    base: Duration,
    calm: Recent,
    all: Recent,
    last_calm: Instant,
    /// Since when the store has seemed to have changed.
    changed: Option<Instant>,
}

impl Usual {
    pub fn new(now: Instant) -> Self {
        Self {
            time: Duration::ZERO,
            base: Duration::ZERO,
            calm: Recent::default(),
            all: Recent::default(),
            last_calm: now,
            changed: None,
        }
    }

    /// The longest that a read takes without being late, once that is known.
    pub fn in_time(&self) -> Option<Duration> {
        (self.calm.0.len() >= FEWEST).then(|| self.time.mul_f64(1.0 + MARGIN.0) + MARGIN.1)
    }

    /// Whether it is past its first reads, which it takes at their word.
    pub fn is_settled(&self) -> bool {
        self.calm.0.len() == SAMPLES
    }

    /// The time that three in four meet.
    pub fn time(&self) -> Duration {
        self.time
    }

    pub fn observe(&mut self, took: Duration, company: Company, now: Instant) {
        let of_all = self.all.add(took);
        if self.all.0.len() == SAMPLES && of_all < self.time.mul_f64(FALL) {
            self.time = (self.time + of_all) / 2;
        }
        if company != Company::More {
            self.observe_calm(took, company == Company::None, now);
        }
        self.base = self.base.min(self.time);
    }

    fn observe_calm(&mut self, took: Duration, is_alone: bool, now: Instant) {
        let (time, gap) = (self.calm.add(took), now - std::mem::replace(&mut self.last_calm, now));
        self.changed = (time > self.base.mul_f64(CHANGED.0)).then(|| self.changed.unwrap_or(now));
        if !self.is_settled() || self.changed.is_some_and(|since| now - since > CHANGED.1) {
            (self.time, self.base) = (time, time);
            return;
        }
        // One read speaks only for the time that it took.
        let share = gap.min(took).div_duration_f64(RISE.0).min(1.0);
        let follow = |from: Duration| time.min(from + time.saturating_sub(from).mul_f64(share));
        if is_alone {
            self.base = follow(self.base);
        }
        self.time = follow(self.time).min(self.base.mul_f64(RISE.1));
    }
}
