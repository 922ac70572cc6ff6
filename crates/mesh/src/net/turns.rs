//! Spaces out one node's probes of its suspects.
//!
//! Each probe is a new connection. A node that loses a zone has hundreds of suspects, and so has one that is merely
//! overloaded, which probing them all at the full rate would keep so.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

const SPACING: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct Turns {
    last: Mutex<Option<Instant>>,
}

impl Turns {
    /// The earliest time that nobody else has been given.
    pub fn book(&self) -> Instant {
        let (mut last, now) = (self.last.lock(), Instant::now());
        let turn = last.map_or(now, |last| now.max(last + SPACING));
        *last.insert(turn)
    }
}
