//! Takes a node that is alive but far slower than its peers out of the way.
//!
//! Among a hundred machines some always are, and a large team's every search waits for the slowest. Each node times its
//! small writes, and compares itself with the median that heartbeats bring back. One that lags asks the root leader for a rest.
//! It stays a member and a voter, but gets no new extents, segments, merges or groups to lead while others can take them.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::Members;

const ROUND: Duration = Duration::from_secs(2);
/// How many writes of a round are needed to judge it, and how many are kept.
const SAMPLES: (usize, usize) = (10, 1_000);
/// Larger writes take long anywhere.
const SMALL_WRITE: usize = 512 << 10;
/// A node lags if its writes take this many milliseconds, and this many times the median.
const LAGGING: (u32, u32) = (50, 5);
/// A node that rests gets no writes to time. So it just tries again, after twice as long each time, within these limits.
const REST: (Duration, Duration) = (Duration::from_secs(30), Duration::from_secs(600));

#[derive(Default)]
pub struct Lag {
    samples: Mutex<Vec<u32>>,
    /// The milliseconds that a quarter of the last round's writes took at least, or 0 if there were too few.
    pub own: AtomicU32,
    pub median: AtomicU32,
    /// Whether it asks to rest.
    pub resting: AtomicBool,
}

impl Lag {
    pub fn note(&self, bytes: usize, took: Duration) {
        let mut samples = self.samples.lock();
        if bytes <= SMALL_WRITE && samples.len() < SAMPLES.1 {
            samples.push(took.as_millis() as u32 + 1);
        }
    }

    /// Whether writes here are slow enough that work which can wait should go elsewhere.
    pub fn is_strained(&self) -> bool {
        self.own.load(Ordering::Relaxed) > LAGGING.0.max(2 * self.median.load(Ordering::Relaxed))
    }

    /// Ends a round, and says whether the node lagged in it.
    fn judge(&self) -> bool {
        let mut samples = std::mem::take(&mut *self.samples.lock());
        samples.sort_unstable();
        let own = if samples.len() < SAMPLES.0 { 0 } else { samples[samples.len() * 3 / 4] };
        self.own.store(own, Ordering::Relaxed);
        let median = self.median.load(Ordering::Relaxed);
        median > 0 && own > LAGGING.0.max(LAGGING.1 * median)
    }
}

pub async fn watch(members: Arc<Members>, on_rest: impl Fn()) {
    let lag = &members.lag;
    let (mut lagged, mut rest, mut rested) = (0_u8, REST.0, Instant::now());
    loop {
        sleep(ROUND).await;
        lagged = lagged << 1 | u8::from(lag.judge());
        // Two of the last three rounds.
        let granted =
            members.placement().roster.members.get(&members.cx.me).is_some_and(|member| member.profile.resting);
        if !(lag.resting.swap((lagged & 0b111).count_ones() >= 2, Ordering::Relaxed) && granted) {
            continue;
        }
        lag.resting.store(true, Ordering::Relaxed);
        if rested.elapsed() > REST.1 {
            rest = REST.0;
        }
        tracing::warn!(?rest, "this node is much slower than the others, and gets less work for a while");
        members.cx.metrics.rests.inc();
        members.hand_over_all().await;
        on_rest();
        for _ in 0..rest.as_secs() / ROUND.as_secs() {
            sleep(ROUND).await;
            lag.judge();
            members.hand_over_all().await;
        }
        lag.resting.store(false, Ordering::Relaxed);
        (lagged, rest, rested) = (0, (2 * rest).min(REST.1), Instant::now());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_lags_only_against_its_peers() {
        let lags = |millis, bytes, median: u32| {
            let lag = Lag { median: median.into(), ..Lag::default() };
            (0..20).for_each(|_| lag.note(bytes, Duration::from_millis(millis)));
            lag.judge()
        };
        assert!(lags(200, 1_000, 10));
        assert!(!lags(200, 1_000, 100), "all are slow");
        assert!(!lags(20, 1_000, 2), "it is quick enough");
        assert!(!lags(200, 20 << 20, 10), "its writes are large");
    }
}
