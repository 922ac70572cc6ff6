//! Makes seals stand aside for the few seconds of a burst of searches.
//!
//! A failure or a restart has every open extent sealed at once, just when searches find the caches empty too.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use tokio::time::sleep;

use crate::node::Core;

const ROUND: Duration = Duration::from_millis(100);
/// A node is in a burst while it searches this many sources a round for each core.
const SOURCES: usize = 25;
/// Seals wait for this many rounds at most. Only quiet rounds earn them back, so a lasting load costs no more than that.
const CREDIT: u32 = 40;
/// A burst goes on for this many rounds after it was last seen.
const LINGER: u32 = 3;

struct Burst {
    credit: u32,
    /// Rounds since the last busy one.
    quiet: u32,
}

impl Burst {
    const NONE: Burst = Burst { credit: CREDIT, quiet: u32::MAX };

    /// Whether seals stand aside for the next round.
    fn defers(&mut self, is_busy: bool) -> bool {
        self.quiet = if is_busy { 0 } else { self.quiet.saturating_add(1) };
        let (is_on, had_credit) = (self.quiet <= LINGER, self.credit > 0);
        self.credit = if is_on { self.credit.saturating_sub(1) } else { CREDIT.min(self.credit + 1) };
        is_on && had_credit
    }
}

pub async fn defer_seals(core: Arc<Core>) {
    let mut burst = Burst::NONE;
    loop {
        sleep(ROUND).await;
        let is_busy = core.reading.searched.swap(0, Relaxed) >= SOURCES * core.config.cores;
        // Only sealing frees tails.
        let has_room = (core.metrics.tail_bytes.get() as usize) < core.tails.budget / 2;
        let defers = burst.defers(is_busy) && has_room;
        core.upkeep.bursting.send_if_modified(|was| std::mem::replace(was, defers) != defers);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn seals_stand_aside_for_a_burst_and_not_for_a_lasting_load() {
        let mut burst = Burst::NONE;
        let mut deferred = |is_busy, rounds| (0..rounds).filter(|_| burst.defers(is_busy)).count() as u32;
        assert_eq!(deferred(false, 100), 0);
        assert_eq!(deferred(true, 30) + deferred(false, 100), 30 + LINGER);
        assert_eq!((0..500).map(|_| deferred(true, 1) + deferred(false, LINGER)).sum::<u32>(), CREDIT);
        deferred(false, CREDIT);
        assert_eq!(deferred(true, 1_000), CREDIT);
    }
}
