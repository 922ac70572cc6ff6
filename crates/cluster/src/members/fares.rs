//! How this node's calls for short searches have fared with each peer. Callers take the better of two by it.
//!
//! How long a call takes depends mostly on what it asks. So a peer is judged by the time that calls queued there, by those
//! that it still owes, and by those that a hedge outran. All of that fades, so a peer that was passed over is tried again.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use tidewrack_mesh::Addr;
use tokio::time::Instant;

const HALF_LIFE: Duration = Duration::from_secs(2);
/// What each call that is under way adds to a peer's cost.
const PER_CALL: Duration = Duration::from_millis(2);
/// A call that a hedge outran counts as this much queueing, and no other as more than half of it.
const OUTRUN: Duration = Duration::from_secs(1);
/// A peer is failing above this, which takes two calls in a row that were outrun.
const FAILING: Duration = Duration::from_millis(520);

#[derive(Default)]
pub struct Fares(Mutex<BTreeMap<Addr, Fare>>);

#[derive(Default)]
struct Fare {
    under_way: u32,
    /// A moving mean of the time queued, and when it was taken.
    queued: Option<(Duration, Instant)>,
}

impl Fare {
    fn queued(&self) -> Duration {
        self.queued
            .map_or(Duration::ZERO, |(mean, at)| mean.mul_f64((-at.elapsed().div_duration_f64(HALF_LIFE)).exp2()))
    }
}

impl Fares {
    /// Counts a call until the result is dropped.
    pub fn under_way<'a>(&'a self, node: &'a Addr) -> impl Sized + use<'a> {
        self.0.lock().entry(node.clone()).or_default().under_way += 1;
        scopeguard::guard((), move |()| self.0.lock().get_mut(node).into_iter().for_each(|fare| fare.under_way -= 1))
    }

    pub fn answered(&self, node: &Addr, queued: Duration) {
        self.note(node, queued.min(OUTRUN / 2));
    }

    pub fn outrun(&self, node: &Addr) {
        self.note(node, OUTRUN);
    }

    fn note(&self, node: &Addr, queued: Duration) {
        let mut fares = self.0.lock();
        let fare = fares.entry(node.clone()).or_default();
        fare.queued = Some(((fare.queued() + queued) / 2, Instant::now()));
    }

    /// About how long a call would wait there.
    pub fn cost(&self, node: &Addr) -> Duration {
        self.0.lock().get(node).map_or(Duration::ZERO, |fare| fare.queued() + PER_CALL * fare.under_way)
    }

    pub fn is_failing(&self, node: &Addr) -> bool {
        self.0.lock().get(node).is_some_and(|fare| fare.queued() > FAILING)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_peer_that_is_outrun_twice_is_failing_for_a_while_and_a_busy_one_only_costs_more() {
        let (fares, [sick, busy]) = (Fares::default(), ["sick", "busy"].map(Addr::from));
        (0..10).for_each(|_| fares.answered(&busy, 5 * OUTRUN));
        fares.outrun(&sick);
        assert!(!fares.is_failing(&sick) && !fares.is_failing(&busy));
        fares.outrun(&sick);
        assert!(fares.is_failing(&sick) && fares.cost(&sick) > fares.cost(&busy));
        tokio::time::advance(HALF_LIFE).await;
        assert!(!fares.is_failing(&sick));

        let (idle, call) = (fares.cost(&busy), fares.under_way(&busy));
        assert!(fares.cost(&busy) > idle);
        drop(call);
        assert_eq!(fares.cost(&busy), idle);
    }
}
