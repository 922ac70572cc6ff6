//! What a door knows of the requests that have lately left it: how many in a second, and how each spent its stay.

use std::time::Duration;

use tokio::time::Instant;

/// The sums cover this long, or so many requests if that is more. Costs differ a hundredfold, so fewer would say little.
const MEMORY: (Duration, f64) = (Duration::from_millis(500), 16.0);

/// How a request fared.
#[derive(Clone, Copy)]
pub(crate) struct Departure {
    /// It was one of so many.
    pub inside: usize,
    pub stay: Duration,
    /// How much of that it waited for its turns.
    pub queued: Duration,
    /// Whether it was refused after all, on any node.
    pub is_refused: bool,
}

/// Sums in which earlier requests count for less and less. Times are in seconds.
pub(crate) struct Departures {
    last: Instant,
    /// The time in which they left.
    period: f64,
    count: f64,
    stayed: f64,
    queued: f64,
    queued_squared: f64,
    /// How many were not refused, and what they did not spend queued.
    finished: f64,
    served: f64,
    /// How many were inside with each.
    company: f64,
}

impl Departures {
    pub fn since(last: Instant) -> Self {
        Self {
            last,
            period: 0.0,
            count: 0.0,
            stayed: 0.0,
            queued: 0.0,
            queued_squared: 0.0,
            finished: 0.0,
            served: 0.0,
            company: 0.0,
        }
    }

    pub fn add(&mut self, Departure { inside, stay, queued, is_refused }: Departure, now: Instant) {
        let passed = now - std::mem::replace(&mut self.last, now);
        let kept = 1.0 - passed.div_duration_f64(MEMORY.0).min(1.0 / MEMORY.1);
        self.period = self.period * kept + passed.as_secs_f64();
        self.count = self.count * kept + 1.0;
        let (stay, queued, finished) = (stay.as_secs_f64(), queued.as_secs_f64(), f64::from(!is_refused));
        self.stayed = self.stayed * kept + stay;
        self.queued = self.queued * kept + queued;
        self.queued_squared = self.queued_squared * kept + queued * queued;
        self.finished = self.finished * kept + finished;
        self.served = self.served * kept + finished * (stay - queued).max(0.0);
        self.company = self.company * kept + inside as f64;
    }

    /// The mean stay, if any have left.
    pub fn stay(&self) -> Option<Duration> {
        (self.count > 0.0).then(|| Duration::from_secs_f64(self.stayed / self.count))
    }

    /// The mean time spent queued inside.
    pub fn queued(&self) -> Duration {
        Duration::from_secs_f64(self.queued / self.count.max(1.0))
    }

    /// The same with each request counted by its wait, so that many which never wait don't hide those that do.
    pub fn long_wait(&self) -> Duration {
        Duration::try_from_secs_f64(self.queued_squared / self.queued).unwrap_or_default()
    }

    /// The mean number that were inside.
    pub fn company(&self) -> f64 {
        self.company / self.count.max(1.0)
    }

    /// How many places keep up the present rate, if requests wait this long for their turns on average.
    pub fn places_for(&self, queued: Duration) -> f64 {
        let held = self.served + self.finished * queued.as_secs_f64();
        held / self.period.max(queued.as_secs_f64())
    }
}
