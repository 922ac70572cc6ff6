//! When log records leave for their holders.
//!
//! A call and an fsync cost far more than a record's bytes. So records leave together, on a tick of the wall clock. All writers
//! then call a holder at about the same time, one sync saves all that they bring, and the replies and commits that follow share
//! their writes and rounds too. Clocks that differ only make for more syncs. See `journal/write-tick.md`.

use std::time::Duration;

use tokio::time::Instant;

use super::{
    Writing,
    limits::{LEISURE, LULL, SYNC_DELAY, TICK},
};

/// When a record should be sent, and when its holders should begin to write it.
#[derive(Clone, Copy)]
pub struct Due {
    pub send: Instant,
    sync: Instant,
}

impl Due {
    pub fn now() -> Self {
        let now = Instant::now();
        Self { send: now, sync: now }
    }

    /// The times that suit both.
    pub fn min(self, other: Self) -> Self {
        Self { send: self.send.min(other.send), sync: self.sync.min(other.sync) }
    }

    /// For how long a holder that gets the record now may put off writing it.
    pub fn sync_delay(self) -> Duration {
        self.sync - Instant::now()
    }
}

impl Writing {
    fn next_tick(&self) -> Due {
        let send = Instant::now() + TICK - Duration::from_nanos((self.cx.wall_clock)() % TICK.as_nanos() as u64);
        Due { send, sync: send + SYNC_DELAY }
    }

    /// When a record is due that no acknowledgment waits for. It leaves ahead of a tick, so that it is in time for that sync
    /// even through a relay.
    pub(super) fn at_leisure(&self) -> Due {
        let Due { send, sync } = self.next_tick();
        Due { send: send + (LEISURE - TICK - SYNC_DELAY), sync: sync + (LEISURE - TICK) }
    }

    /// When a new record is due. It waits for the tick only if its sender can, and if others are likely to join it.
    pub(super) fn due(&self, is_patient: bool) -> Due {
        let is_busy = self.last_record.lock().replace(Instant::now()).is_some_and(|last| last.elapsed() < LULL);
        if is_patient && is_busy { self.next_tick() } else { Due::now() }
    }
}
