//! Finds out whether this node would get CPU time if it had work.
//!
//! Its timers don't show that: the kernel wakes an idle thread promptly, however small a share of a core a busy one gets.
//! So a thread computes for a moment, when someone asks.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A node is starved if it can't compute for the first within the second. That is several of the kernel's time slices.
const WORK: Duration = Duration::from_millis(15);
pub(super) const TRIAL: Duration = Duration::from_millis(150);
/// A longer gap between two readings of the clock was spent off the core.
const LONGEST_STEP: Duration = Duration::from_micros(100);
/// The pause between trials doubles with each that fails in a row, up to so many times. Trials take the CPU that is short, and those
/// of a thousand processes would take 15 cores.
const BETWEEN_TRIALS: (Duration, u32) = (Duration::from_secs(1), 3);
/// What a trial has shown is taken to hold for this long, if nobody asks for another.
const VALID: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Starvation(Mutex<State>);

#[derive(Default)]
struct State {
    /// When the latest trial began, and whether it has passed.
    trial: Option<(Instant, Arc<AtomicBool>)>,
    is_starved: bool,
    doublings: u32,
}

impl State {
    fn take_verdict(&mut self) {
        if let Some((began, passed)) = &self.trial {
            self.is_starved = !passed.load(Relaxed) && (self.is_starved || began.elapsed() > TRIAL);
        }
    }

    /// Whether to begin another trial, so long after the last began.
    fn take_turn(&mut self, since: Duration) -> bool {
        let pause = BETWEEN_TRIALS.0 * (1 << self.doublings);
        if since > pause {
            let is_in_a_row = self.is_starved && since < 2 * pause;
            self.doublings = if is_in_a_row { BETWEEN_TRIALS.1.min(self.doublings + 1) } else { 0 };
        }
        since > pause
    }
}

impl Starvation {
    /// Whether the last trial has failed, and not long ago.
    pub fn is_recent(&self) -> bool {
        let state = &mut *self.0.lock();
        state.take_verdict();
        state.is_starved && state.trial.as_ref().is_some_and(|(began, _)| began.elapsed() < VALID)
    }

    /// What the last trial that has ended showed. Another begins if that is old, so the answer is current after [`TRIAL`].
    pub fn check(&self) -> bool {
        let state = &mut *self.0.lock();
        state.take_verdict();
        if state.take_turn(state.trial.as_ref().map_or(Duration::MAX, |(began, _)| began.elapsed())) {
            let (began, passed) = (Instant::now(), Arc::<AtomicBool>::default());
            let verdict = passed.clone();
            let compute = move || verdict.store(can_compute(began, Instant::now), Relaxed);
            state.trial = std::thread::Builder::new().name("trial".into()).spawn(compute).ok().map(|_| (began, passed));
        }
        state.is_starved
    }
}

fn can_compute(began: Instant, mut clock: impl FnMut() -> Instant) -> bool {
    let (mut last, mut worked) = (began, Duration::ZERO);
    while worked < WORK && last < began + TRIAL {
        let now = clock();
        worked += Some(now - last).filter(|step| *step <= LONGEST_STEP).unwrap_or_default();
        last = now;
    }
    worked >= WORK
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn trials_become_rare_only_while_they_keep_failing() {
        let mut state = State::default();
        let mut pause = |is_starved, least| {
            state.is_starved = is_starved;
            (least..99).find(|&seconds| state.take_turn(Duration::from_millis(1000 * seconds + 1))).unwrap()
        };
        assert_eq!([true, true, true, true, false, false].map(|it| pause(it, 0)), [1, 2, 4, 8, 8, 1]);
        assert_eq!([0, 60, 0].map(|least| pause(true, least)), [1, 60, 1]);
    }

    #[test]
    fn a_prompt_first_slice_does_not_pass_the_trial() {
        let passes_among = |others: u32| {
            let (began, step, mut steps) = (Instant::now(), Duration::from_micros(10), 0);
            can_compute(began, || {
                steps += 1;
                began + step * (steps + steps / 300 * 300 * others)
            })
        };
        assert_eq!([0, 7, 15, 37].map(passes_among), [true, true, false, false]);
    }
}
