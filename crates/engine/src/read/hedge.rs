//! When to send a slow read again.
//!
//! A wide round of reads takes as long as its slowest, and some read in it always stalls. So a read that has outlasted
//! nearly all recent ones is sent a second time.

use std::time::Duration;

const SAMPLES: usize = 256;
/// The delay before anything has been observed, and the least that it can become.
const FIRST_DELAY: Duration = Duration::from_millis(150);
const LEAST_DELAY: Duration = Duration::from_millis(20);
/// A read is also allowed the time to transfer at this many bytes a second.
const SLOW_TRANSFER: f64 = 25e6;

pub(super) struct Hedging {
    latencies: Vec<Duration>,
    observed: usize,
    /// How long nearly all reads take.
    delay: Duration,
}

impl Hedging {
    pub fn new() -> Self {
        Self { latencies: Vec::with_capacity(SAMPLES), observed: 0, delay: FIRST_DELAY }
    }

    /// How long to wait for a read.
    pub fn delay(&self, bytes: usize) -> Duration {
        self.delay + transfer(bytes)
    }

    /// Notes how long a successful request took. Large ones say little about the store's latency.
    pub fn observe(&mut self, bytes: usize, latency: Duration) {
        if transfer(bytes) > self.delay / 8 {
            return;
        }
        match self.latencies.get_mut(self.observed % SAMPLES) {
            Some(oldest) => *oldest = latency,
            None => self.latencies.push(latency),
        }
        self.observed += 1;
        if self.observed.is_multiple_of(SAMPLES / 4) {
            let mut sorted = self.latencies.clone();
            let (_, p95, _) = sorted.select_nth_unstable(self.latencies.len() * 95 / 100);
            self.delay = p95.mul_f64(1.08).max(LEAST_DELAY);
        }
    }
}

pub(super) fn transfer(bytes: usize) -> Duration {
    Duration::from_secs_f64(bytes as f64 / SLOW_TRANSFER)
}
