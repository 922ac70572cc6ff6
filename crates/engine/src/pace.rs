//! How promptly, and how fast, this node gets its work done. The cluster weighs its nodes by that.
//!
//! Slices of work show both. But a node that is stopped between slices leaves its requests in the sockets, where nothing
//! times them, and an idle one has no slices. So a timer is judged too.
//!
//! Its twenty samples a second take long to show anything. So when a well node's timer meets a stall, the node follows
//! its next moments closely. See `journal/node-score.md`.

use std::time::Duration;

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use crate::Engine;

/// A pace is measured over this long at least, and over twice as long if nobody asks.
const PERIOD: Duration = Duration::from_millis(900);
/// The timer's waits are of all lengths up to so many milliseconds, or it would fall in step with a container's quota.
const LONGEST_WAIT: u64 = 100;
/// Slices count as if there had been this much more work at full speed, so that a few can't say much.
const ASSUMED: Duration = Duration::from_millis(20);
/// A timer that has lost this long has met a stall. One counts as no longer than the second, so a single one says little.
const STALL: (Duration, Duration) = (Duration::from_millis(20), Duration::from_millis(100));
/// After it, the speed is measured for so many moments of this length at most, with a timer that has these waits.
const ONSET: (usize, Duration, Duration) = (6, STALL.1.saturating_mul(2), Duration::from_millis(4));
/// A stall of over a period is a pause, unless it comes this soon after another.
const BETWEEN_PAUSES: Duration = Duration::from_secs(10);

/// How a node's work fared in the last second or so.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Pace {
    /// A tenth of it was ready to run for this long, and did not.
    pub delay: Duration,
    /// The part of the time that it had a core when it wanted one. A node that is only busy has nearly all.
    pub speed: f64,
    /// The same in the last fifth of a second, if the node has just become [slow](Self::SLOW).
    pub sudden: Option<f64>,
}

impl Pace {
    /// A lower speed is slow. Healthy nodes differ by about a tenth.
    pub const SLOW: f64 = 0.8;
}

#[derive(Default)]
struct Samples {
    delays: Vec<Duration>,
    /// How long the node wanted a core, and for how much of that it had none.
    wanted: Duration,
    lost: Duration,
}

impl Samples {
    fn add(&mut self, delay: Duration, wanted: Duration, lost: Duration) {
        self.delays.push(delay);
        self.wanted += wanted;
        self.lost += lost;
    }

    fn pace(mut self) -> Pace {
        let at = self.delays.len() * 9 / 10;
        let delay = if self.delays.is_empty() { Duration::ZERO } else { *self.delays.select_nth_unstable(at).1 };
        Pace { delay, speed: 1.0 - self.lost.div_duration_f64(self.wanted + ASSUMED), sudden: None }
    }
}

/// One wait for a timer, and the CPU time that the process used meanwhile.
#[derive(Clone, Copy)]
struct Nap {
    late: Duration,
    took: Duration,
    cpu: Duration,
}

impl Nap {
    /// How much of a stall was not the node's own doing.
    fn lost(self, stall: Duration) -> Duration {
        self.took.saturating_sub(self.cpu).min(stall)
    }
}

struct Period {
    began: Instant,
    slices: Samples,
    timer: Samples,
    /// Of the period before.
    last: Pace,
    last_slices: usize,
    /// When a stall of over a period last ended.
    paused: Option<Instant>,
}

/// It has a period once [`Engine::measure_pace`] runs.
#[derive(Default)]
pub(crate) struct Pacer(Mutex<Option<Period>>);

impl Pacer {
    /// Notes a slice of a search or a write. Only those on an event loop show the speed, since the pool's threads give way
    /// to their own node's loops.
    pub fn note_slice(&self, waited: Duration, took: Duration, cpu: Duration, is_on_loop: bool) {
        let wanted = if is_on_loop { took } else { Duration::ZERO };
        let lost = wanted.saturating_sub(cpu);
        self.0.lock().iter_mut().for_each(|period| period.slices.add(waited + lost, wanted, lost));
    }

    fn note_timer(&self, nap: Nap) {
        let Some(period) = &mut *self.0.lock() else { return };
        if nap.late > PERIOD
            && period.paused.replace(Instant::now()).is_none_or(|at| at.elapsed() > nap.took + BETWEEN_PAUSES)
        {
            // One pause says nothing of how the node is now, and its backlog would seem to confirm it.
            (period.began, period.slices, period.timer) = (Instant::now(), Samples::default(), Samples::default());
        } else {
            // A timer that is late fell, on average, into the middle of a stall.
            period.timer.add(nap.late, nap.took, nap.lost(2 * nap.late));
        }
    }

    /// The last period's pace, after ending the present one if it is that old.
    fn end_period(&self, age: Duration) -> Pace {
        let (mut present, after) = (self.0.lock(), |last, last_slices, paused| Period {
            began: Instant::now(),
            slices: Samples::default(),
            timer: Samples::default(),
            last,
            last_slices,
            paused,
        });
        let period = match present.take() {
            None => after(Pace { delay: Duration::ZERO, speed: 1.0, sudden: None }, 0, None),
            Some(period) if period.began.elapsed() < age => period,
            Some(Period { slices, timer, last, paused, .. }) => {
                let (count, slices, timer) = (slices.delays.len(), slices.pace(), timer.pace());
                let (delay, speed) = (slices.delay.max(timer.delay), slices.speed.min(timer.speed));
                after(Pace { delay, speed, ..last }, count, paused)
            }
        };
        present.insert(period).last
    }
}

impl Engine {
    /// How the node's work has fared lately.
    pub fn pace(&self) -> Pace {
        self.0.pacer.end_period(PERIOD)
    }

    /// How many slices of searches and writes that was measured on.
    pub fn recent_slices(&self) -> usize {
        self.0.pacer.0.lock().as_ref().map_or(0, |period| period.last_slices)
    }

    /// Keeps the pace current, for as long as it runs. While the node `dozes`, it sets the timer only once in a period.
    /// It calls `alarm` whenever there is a new [sudden](Pace::sudden) speed.
    pub async fn measure_pace(self, dozes: impl Fn() -> bool, alarm: impl Fn()) {
        let (stalled, mut stalls) = watch::channel(Duration::ZERO);
        let sample = async {
            for wait in (1..=LONGEST_WAIT).cycle().step_by(37).map(Duration::from_millis) {
                let was_well = self.0.pacer.end_period(2 * PERIOD).speed > Pace::SLOW * Pace::SLOW;
                let nap = self.nap(if dozes() { wait + PERIOD } else { wait }).await;
                self.0.pacer.note_timer(nap);
                self.0.store.throttle.note_own_delay(nap.late);
                if was_well && !dozes() && nap.lost(nap.late) > STALL.0 {
                    stalled.send_replace(nap.lost(nap.late));
                }
            }
        };
        let follow = async {
            let show = |speed| self.0.pacer.0.lock().iter_mut().for_each(|period| period.last.sudden = speed);
            while stalls.changed().await.is_ok() {
                let mut stall = *stalls.borrow();
                for _ in 0..ONSET.0 {
                    let speed = self.speed_for_a_moment(std::mem::take(&mut stall)).await;
                    if speed >= Pace::SLOW {
                        break;
                    }
                    show(Some(speed));
                    alarm();
                }
                show(None);
                stalls.mark_unchanged();
            }
        };
        futures::join!(sample, follow);
    }

    /// The moment begins with a `stall` that has just ended.
    async fn speed_for_a_moment(&self, stall: Duration) -> f64 {
        let (mut had, mut lost) = (Duration::ZERO, stall.min(STALL.1));
        while had + lost < ONSET.1 {
            let nap = self.nap(ONSET.2).await;
            // Every timer is up to a millisecond late.
            let stall = if nap.late > ONSET.2 { nap.lost(nap.late) } else { Duration::ZERO };
            (had, lost) = (had + (nap.took - stall), lost + stall.min(STALL.1));
        }
        had.div_duration_f64(had + lost)
    }

    async fn nap(&self, wait: Duration) -> Nap {
        // A simulation must not depend on the real process.
        let cpu = || self.0.pool.as_ref().and_then(|_| clock_gettime(ClockId::ProcessCPUTime).try_into().ok());
        let (began, before): (_, Duration) = (Instant::now(), cpu().unwrap_or_default());
        sleep(wait).await;
        let took = began.elapsed();
        Nap { late: took.saturating_sub(wait), took, cpu: cpu().unwrap_or_default().saturating_sub(before) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The delay in milliseconds and the speed in percent, after twenty rounds.
    fn after(round: impl Fn(&Pacer, fn(u64) -> Duration)) -> (u128, f64) {
        let pacer = Pacer::default();
        pacer.end_period(Duration::ZERO);
        (0..20).for_each(|_| round(&pacer, Duration::from_millis));
        let pace = pacer.end_period(Duration::ZERO);
        (pace.delay.as_millis(), (100.0 * pace.speed).round())
    }

    #[test]
    fn one_pause_is_forgotten_but_not_the_next() {
        let (pacer, took) = (Pacer::default(), 3 * PERIOD);
        pacer.end_period(Duration::ZERO);
        let seen = [(); 3].map(|()| {
            pacer.note_timer(Nap { late: took, took, cpu: Duration::ZERO });
            pacer.end_period(Duration::ZERO).delay
        });
        assert_eq!(seen, [Duration::ZERO, took, took]);
    }

    #[test]
    fn a_busy_node_is_late_and_one_that_loses_its_cores_is_slow_too() {
        assert_eq!(after(|pacer, ms| pacer.note_timer(Nap { late: ms(25), took: ms(99), cpu: ms(150) })), (25, 100.0));
        assert_eq!(after(|pacer, ms| pacer.note_timer(Nap { late: ms(25), took: ms(99), cpu: ms(10) })), (25, 50.0));
        assert_eq!(after(|pacer, ms| pacer.note_slice(ms(30), ms(4), ms(2), false)), (30, 100.0));
        assert_eq!(after(|pacer, ms| pacer.note_slice(ms(30), ms(4), ms(2), true)), (32, 60.0));
    }
}
