//! Makes seals stand aside for the few seconds of a burst of searches.
//!
//! A failure or a restart has every open extent sealed at once, just when searches find the caches empty too. But a
//! node doesn't keep a repair waiting: whoever waits for one of its seals tells it to [`Hurry`].

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tidewrack_mesh::Addr;
use tokio::time::{Instant, sleep};

use super::{Upkeep, credit::Credit};
use crate::{
    base::{
        fault::Outcome,
        peer::{Call, Service},
    },
    read::Reading,
    tails::Tails,
};

const ROUND: Duration = Duration::from_millis(100);
/// A node is in a burst while it searches this many sources a round for each core.
const SOURCES: usize = 25;
/// Seals wait for this many rounds at most. Only quiet rounds earn them back, so a lasting load costs no more than that.
const CREDIT: u32 = 40;
/// A burst goes on for this many rounds after it was last seen.
const LINGER: u32 = 3;
/// A call to hurry holds for this long, within which it is repeated.
const HURRIED: Duration = Duration::from_secs(1);

struct Burst {
    credit: Credit,
    /// Rounds since the last busy one.
    quiet: u32,
}

impl Burst {
    fn new() -> Self {
        Self { credit: Credit::new(CREDIT, 1), quiet: u32::MAX }
    }

    /// Whether seals stand aside for the next round.
    fn defers(&mut self, is_busy: bool) -> bool {
        self.quiet = if is_busy { 0 } else { self.quiet.saturating_add(1) };
        let is_on = self.quiet <= LINGER;
        if !is_on {
            self.credit.earn();
        }
        is_on && self.credit.spend()
    }
}

/// Tells a node that one of its seals is waited for. That frees them all, since the others may hold its slot and memory.
#[derive(Serialize, Deserialize)]
pub struct Hurry;

impl Call for Hurry {
    const SERVICE: Service = Service::Hurry;
    type Server = Upkeep;
    type Reply = ();

    async fn serve(self, upkeep: Arc<Upkeep>, _: Bytes) -> Outcome<((), Vec<u8>)> {
        *upkeep.hurried.lock() = Some(Instant::now());
        Ok(((), Vec::new()))
    }
}

impl Upkeep {
    /// It is only a hint, so failures are ignored.
    pub async fn hurry_seals(&self, nodes: impl IntoIterator<Item = &Addr>) {
        join_all(nodes.into_iter().map(|node| self.cx.call(node, &Hurry))).await;
    }
}

pub async fn defer_seals(upkeep: Arc<Upkeep>, reading: Arc<Reading>, tails: Arc<Tails>) {
    let mut burst = Burst::new();
    loop {
        sleep(ROUND).await;
        let is_busy = reading.searched.swap(0, Relaxed) >= SOURCES * upkeep.cx.config.cores;
        // Only sealing frees tails.
        let has_room = tails.memory() < tails.budget / 2;
        let is_hurried = upkeep.hurried.lock().is_some_and(|at| at.elapsed() < HURRIED);
        let defers = burst.defers(is_busy) && has_room && !is_hurried;
        upkeep.worker.bursting.send_if_modified(|was| std::mem::replace(was, defers) != defers);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn seals_stand_aside_for_a_burst_and_not_for_a_lasting_load() {
        let mut burst = Burst::new();
        let mut deferred = |is_busy, rounds| (0..rounds).filter(|_| burst.defers(is_busy)).count() as u32;
        assert_eq!(deferred(false, 100), 0);
        assert_eq!(deferred(true, 30) + deferred(false, 100), 30 + LINGER);
        assert_eq!((0..500).map(|_| deferred(true, 1) + deferred(false, LINGER)).sum::<u32>(), CREDIT);
        deferred(false, CREDIT);
        assert_eq!(deferred(true, 1_000), CREDIT);
    }
}
