//! Timers that count from one epoch fall due together, so the node wakes once for them all.

use std::time::Duration;

use tokio::time::Instant;

/// The first whole multiple of `tick` from `epoch` that is more than `least` away.
pub(crate) fn next_tick(epoch: Instant, tick: Duration, least: Duration) -> Instant {
    let (after, tick) = ((epoch.elapsed() + least).as_millis() as u64, tick.as_millis() as u64);
    epoch + Duration::from_millis((after / tick + 1) * tick)
}
