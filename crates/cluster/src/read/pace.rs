//! Tells early that a scan can't finish within its limit, from how fast its first sources go.
//!
//! What a source costs depends on the query, the text, the caches and the node's other work, so it is measured and not
//! modelled. The pool serves a request's oldest task first, so sources finish steadily and not all at the end.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use tidewrack_engine::{LONGEST_READ, Late, Work};
use tokio::time::{Instant, sleep};

/// A store that is silent has failed the scan before this, with a better message.
const FIRST_LOOK: Duration = Duration::from_millis(3_500);
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// Cold caches and the first rounds of reads may take this long, in which no source finishes.
const WARM_UP: Duration = Duration::from_millis(1_500);
/// What any source counts for, beside its bytes.
const OVERHEAD: u64 = 16 << 20;

/// How much of one node's part of a scan is done.
pub struct Pace {
    began: Instant,
    all: u64,
    /// With an allowance for the sources that are half done.
    done: AtomicU64,
}

impl Pace {
    /// For sources of these stored sizes, on so many cores.
    pub fn new(sizes: impl Iterator<Item = u64>, cores: usize) -> Self {
        let (all, largest) = sizes.fold((0, 0), |(all, largest), size| (all + size + OVERHEAD, size.max(largest)));
        Self { began: Instant::now(), all, done: (cores as u64 * (largest + OVERHEAD)).into() }
    }

    pub fn finished(&self, size: u64) {
        self.done.fetch_add(size + OVERHEAD, Relaxed);
    }

    /// Ends once even a hopeful estimate is past the request's limit.
    pub async fn too_slow(&self, work: &Work) -> Late {
        sleep(FIRST_LOOK).await;
        loop {
            let done = self.done.load(Relaxed);
            let left = (self.began.elapsed() - WARM_UP).mul_f64(self.all.saturating_sub(done) as f64 / done as f64);
            if work.arrived().elapsed() + left > LONGEST_READ {
                return Late::TooLong(LONGEST_READ);
            }
            sleep(LOOK_EVERY).await;
        }
    }
}
