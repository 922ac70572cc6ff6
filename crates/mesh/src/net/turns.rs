//! The timing that one node's watchdogs share: they tick together, know how late their ticks come, and space out their
//! probes of suspects.
//!
//! Each probe is a new connection. A node that loses a zone has hundreds of suspects, and so has one that is merely
//! overloaded, which probing them all at the full rate would keep so.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::MOST_ALLOWANCE;
use super::starvation::Starvation;

const SPACING: Duration = Duration::from_millis(20);

/// The usual lateness follows the ticks of about this long.
const LATENESS_SPAN: Duration = Duration::from_millis(500);
/// It falls so many times more slowly than it rises, since a starved process is sometimes lucky.
const SLOW_TO_FORGET: f64 = 8.0;
/// One tick counts as no later than this, so that a single stall says little.
const LATEST: Duration = Duration::from_millis(50);

/// A node whose ticks are usually later than the first allows its peers so many times the excess in further silence.
const PUNCTUAL: (Duration, u32) = (Duration::from_millis(6), 100);

pub(super) struct Turns {
    starvation: Starvation,
    started: Instant,
    last: Mutex<Option<Instant>>,
    /// How late ticks usually come, and when the last that counted was due.
    lateness: Mutex<(Duration, Instant)>,
}

impl Default for Turns {
    fn default() -> Self {
        let started = Instant::now();
        let lateness = Mutex::new((Duration::ZERO, started));
        Turns { starvation: Starvation::default(), started, last: Mutex::default(), lateness }
    }
}

impl Turns {
    /// The first tick of all watchdogs that is at least half a tick away. Each on its own would wake the node
    /// 2,000 times a second in a cluster of a hundred.
    pub fn next_tick(&self, tick: Duration) -> Instant {
        crate::ticks::next_tick(self.started, tick, tick / 2)
    }

    /// Notes that a tick which was `due` has come now. Returns how late they usually are.
    pub fn ticked(&self, due: Instant, tick: Duration) -> Duration {
        let (usual, last) = &mut *self.lateness.lock();
        if due > *last {
            let late = due.elapsed().min(LATEST);
            let weight = match late > *usual {
                true => tick.div_duration_f64(LATENESS_SPAN),
                false => ((due - *last).div_duration_f64(LATENESS_SPAN) / SLOW_TO_FORGET).min(1.0),
            };
            (*usual, *last) = (usual.mul_f64(1.0 - weight) + late.mul_f64(weight), due);
        }
        *usual
    }

    /// See [`Network::allowance`](super::Network::allowance).
    pub fn allowance(&self, is_overdue: bool) -> Duration {
        let is_starved = if is_overdue { self.starvation.check() } else { self.starvation.is_recent() };
        let for_lateness = self.lateness.lock().0.saturating_sub(PUNCTUAL.0) * PUNCTUAL.1;
        if is_starved { MOST_ALLOWANCE } else { for_lateness.min(MOST_ALLOWANCE) }
    }

    /// The earliest time that nobody else has been given.
    pub fn book(&self) -> Instant {
        let (mut last, now) = (self.last.lock(), Instant::now());
        let turn = last.map_or(now, |last| now.max(last + SPACING));
        *last.insert(turn)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_ticks_that_are_late_again_and_again_make_lateness_usual() {
        let (turns, tick) = (Turns::default(), Duration::from_millis(50));
        let usual_ms_after = async |ticks, late_ms| {
            let mut usual = Duration::ZERO;
            for _ in 0..ticks {
                let due = turns.next_tick(tick);
                tokio::time::advance(due + Duration::from_millis(late_ms) - Instant::now()).await;
                usual = turns.ticked(due, tick);
                assert_eq!(turns.ticked(due, tick), usual, "each watchdog reports the same tick");
            }
            usual.as_millis()
        };
        assert!(usual_ms_after(1, 20_000).await <= 5);
        assert!(usual_ms_after(20, 40).await > 30);
        assert!(usual_ms_after(10, 0).await > 25);
        assert!(usual_ms_after(200, 0).await < 5);
    }
}
