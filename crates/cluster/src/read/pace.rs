//! Tells early that a scan can't finish within its limit, from how fast its first sources go.
//!
//! What a source costs depends on the query, the text, the caches and the node's other work, so it is measured and not
//! modelled. The pool serves a request's oldest task first, so sources finish steadily and not all at the end.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use tidewrack_engine::{Class, Engine, LONGEST_READ, Late, Work};
use tokio::time::{Instant, sleep};

use crate::{Error, base::fault::Fault};

/// A store that is silent has failed the scan before this, with a better message.
const FIRST_LOOK: Duration = Duration::from_millis(3_500);
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// Cold caches and the first rounds of reads may take this long, in which no source finishes.
const WARM_UP: Duration = Duration::from_millis(1_500);
/// A busy node is crowded if it spends so many times what one request does. That leaves room for its other steps there.
const CROWDED: u32 = 6;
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

    /// Ends once even a hopeful estimate is past the request's limit. Trying again can help only if other requests have
    /// had most of the node meanwhile, or the store is limiting reads.
    pub async fn too_slow(&self, engine: &Engine, work: &Work) -> Fault {
        // Most reads end before this, and so never pay for measuring.
        sleep(WARM_UP).await;
        let spent = || (work.stats().cpu, engine.cpu_spent(Class::Search) + engine.cpu_spent(Class::Ingest));
        let before = spent();
        sleep(FIRST_LOOK - WARM_UP).await;
        loop {
            // A request that has missed its deadline, as on a node that was paused, has no pace to go by.
            if work.deadline() <= Instant::now() {
                return Late::Stalled.into();
            }
            let done = self.done.load(Relaxed);
            let left = (self.began.elapsed() - WARM_UP).mul_f64(self.all.saturating_sub(done) as f64 / done as f64);
            if work.arrived().elapsed() + left > LONGEST_READ {
                let (own, all) = spent();
                let (own, all) = (own - before.0, all.saturating_sub(before.1));
                let is_crowded =
                    all > (CROWDED * own).max(self.began.elapsed() / 4) || engine.store().is_pushing_back();
                return if is_crowded { Error::BUSY.into() } else { Late::TooLong(LONGEST_READ).into() };
            }
            sleep(LOOK_EVERY).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_scan_on_a_node_that_was_frozen_is_not_refused_for_good() {
        let engine = crate::test_engine();
        let (work, pace) = (engine.work(1, Class::Search), Pace::new([0, 0].into_iter(), 1));
        let freeze = async {
            sleep(2 * WARM_UP).await;
            tokio::time::advance(LONGEST_READ).await;
        };
        assert_eq!(tokio::join!(pace.too_slow(&engine, &work), freeze).0, Late::Stalled.into());
    }
}
