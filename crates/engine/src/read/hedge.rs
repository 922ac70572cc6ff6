//! When to send a slow read again.
//!
//! A wide round of reads takes as long as its slowest, and some read in it always stalls. So a read that has outlasted
//! nearly all recent ones is sent a second time. A store that has become slower than usual has a queue, or the way to it
//! has, and then more requests only lengthen it.

use std::time::Duration;

use crate::deadline::LONGEST_ROUND;

const SAMPLES: usize = 256;
/// The delay before anything has been observed, and the least that it can become.
const FIRST_DELAY: Duration = Duration::from_millis(150);
const LEAST_DELAY: Duration = Duration::from_millis(20);
/// A read is also allowed the time to transfer at this many bytes a second.
const SLOW_TRANSFER: f64 = 25e6;
/// Reads queue somewhere once their median is this many times the usual one, and at least so much longer. A shorter queue,
/// such as scans keep, costs a page less than its second copies gain.
const QUEUING: (f64, Duration) = (1.6, Duration::from_millis(10));
/// The usual median follows a shorter one at once, and a longer one by this share of the gap at each review.
const RISE: f64 = 0.0003;

pub(super) struct Hedging {
    latencies: Vec<Duration>,
    observed: usize,
    /// How long nearly all reads take.
    delay: Duration,
    median: Duration,
    usual_median: Option<Duration>,
    /// A bit for each of the last reads, which is set if it took longer than [`LONGEST_ROUND`].
    were_slow: u8,
}

impl Hedging {
    pub fn new() -> Self {
        let latencies = Vec::with_capacity(SAMPLES);
        Self { latencies, observed: 0, delay: FIRST_DELAY, median: Duration::ZERO, usual_median: None, were_slow: 0 }
    }

    /// Whether reads have lately taken clearly longer than they usually do.
    pub fn is_queuing(&self) -> bool {
        self.usual_median.is_some_and(|usual| self.median > usual.mul_f64(QUEUING.0).max(usual + QUEUING.1))
    }

    /// Whether over a quarter of the last few reads were too slow to earn their requests time. The median would take a minute
    /// to show that for a scan which reads one source at a time.
    pub fn is_slow(&self) -> bool {
        self.were_slow.count_ones() > u8::BITS / 4
    }

    /// How long to wait for a read.
    pub fn delay(&self, bytes: usize) -> Duration {
        self.delay + transfer(bytes)
    }

    /// Notes how long a successful request took. Large ones say little about the store's latency.
    pub fn observe(&mut self, bytes: usize, latency: Duration) {
        self.were_slow = self.were_slow << 1 | u8::from(latency > LONGEST_ROUND + transfer(bytes));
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
            self.median = *sorted.select_nth_unstable(self.latencies.len() / 2).1;
            let usual = self.usual_median.map_or(self.median, |usual| usual.min(self.median));
            self.usual_median = Some(usual + (self.median - usual).mul_f64(RISE));
        }
    }
}

pub(crate) fn transfer(bytes: usize) -> Duration {
    Duration::from_secs_f64(bytes as f64 / SLOW_TRANSFER)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_store_queues_while_it_is_slower_than_usual_unless_it_stays_so_for_good() {
        let mut hedging = Hedging::new();
        let mut queues_after = |reads: u64, least_ms: u64| {
            (0..reads).for_each(|read| hedging.observe(4096, Duration::from_millis(least_ms + read * 37 % 70)));
            hedging.is_queuing()
        };
        assert!(!queues_after(5_000, 30) && !queues_after(500, 40) && !queues_after(500, 55));
        assert!(queues_after(200, 80) && queues_after(20_000, 80));
        assert!(!queues_after(200, 30));
        assert!(!queues_after(200_000, 80));
    }
}
