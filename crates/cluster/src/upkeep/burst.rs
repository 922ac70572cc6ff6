//! Makes seals stand aside for the few seconds of a burst of searches.
//!
//! A failure or a restart has every open extent sealed at once, just when searches find the caches empty too.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use tokio::{sync::watch, time::sleep};

use crate::{ledger::View, node::Core};

const ROUND: Duration = Duration::from_millis(100);
/// A node is in a burst while it searches this many sources a round for each core.
const SOURCES: usize = 25;
/// Seals wait for this many rounds at most. Only quiet rounds earn them back, so a lasting load costs no more than that.
const CREDIT: u32 = 40;
/// A burst goes on for this many rounds after it was last seen.
const LINGER: u32 = 3;
/// With more closed extents than this a team's seals don't wait. Every start renews the credit, so restarts could
/// otherwise pile them up until the ledger refuses the team's writes.
const BACKLOG: usize = 8;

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

/// Says when a seal of this team must stand aside.
pub fn signal(bursting: &watch::Sender<bool>, view: &View) -> watch::Receiver<bool> {
    let closed = view.extents.values().filter(|extent| extent.closed && !extent.saved.is_empty()).count();
    if closed > BACKLOG { watch::channel(false).1 } else { bursting.subscribe() }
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
    use crate::ledger::{Content, Extent};

    #[test]
    fn a_team_with_a_backlog_is_sealed_even_in_a_burst() {
        let (bursting, mut view) = (watch::Sender::new(true), View::default());
        let extent = Extent {
            replicas: Vec::new(),
            roster: 0,
            opened: 0,
            deletions: 0,
            closed: true,
            saved: vec![1],
            content: Content::NONE,
        };
        for id in 0..=BACKLOG as u64 {
            assert!(*signal(&bursting, &view).borrow());
            view.extents.insert(id, Arc::new(extent.clone()));
        }
        assert!(!*signal(&bursting, &view).borrow());
    }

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
