//! The timing that one node's watchdogs share: they tick together, and space out their probes of suspects.
//!
//! Each probe is a new connection. A node that loses a zone has hundreds of suspects, and so has one that is merely
//! overloaded, which probing them all at the full rate would keep so.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

const SPACING: Duration = Duration::from_millis(20);

pub(super) struct Turns {
    started: Instant,
    last: Mutex<Option<Instant>>,
}

impl Default for Turns {
    fn default() -> Self {
        Turns { started: Instant::now(), last: Mutex::default() }
    }
}

impl Turns {
    /// The first tick of all watchdogs that is at least half a tick away. Each on its own would wake the node
    /// 2,000 times a second in a cluster of a hundred.
    pub fn next_tick(&self, tick: Duration) -> Instant {
        crate::ticks::next_tick(self.started, tick, tick / 2)
    }

    /// The earliest time that nobody else has been given.
    pub fn book(&self) -> Instant {
        let (mut last, now) = (self.last.lock(), Instant::now());
        let turn = last.map_or(now, |last| now.max(last + SPACING));
        *last.insert(turn)
    }
}
