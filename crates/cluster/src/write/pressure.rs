//! How long writes have lately been waiting for their turns.

use std::{collections::VecDeque, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

/// How many waits are needed to judge, and how many are kept.
const SAMPLES: (usize, usize) = (5, 32);
const MEMORY: Duration = Duration::from_secs(2);

/// The latest waits, and when each ended.
#[derive(Default)]
pub struct Pressure(Mutex<VecDeque<(Instant, Duration)>>);

impl Pressure {
    pub fn note(&self, waited: Duration) {
        let mut waits = self.0.lock();
        if waits.len() == SAMPLES.1 {
            waits.pop_front();
        }
        waits.push_back((Instant::now(), waited));
    }

    /// What a quarter of them waited at least. A few large spans or sick nodes don't move that. The median would miss an
    /// overload, in which the fair queues leave all the waiting to the largest teams.
    pub fn usual(&self) -> Duration {
        let now = Instant::now();
        let mut waits: Vec<_> = self.0.lock().iter().filter(|(at, _)| now - *at < MEMORY).map(|wait| wait.1).collect();
        waits.sort_unstable();
        if waits.len() < SAMPLES.0 { Duration::ZERO } else { waits[waits.len() * 3 / 4] }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_lasting_and_general_wait_is_pressure() {
        let (pressure, long) = (Pressure::default(), Duration::from_secs(1));
        pressure.note(long);
        assert_eq!(pressure.usual(), Duration::ZERO, "one wait says nothing");
        (0..30).for_each(|part| pressure.note(if part % 6 == 5 { long } else { Duration::ZERO }));
        assert_eq!(pressure.usual(), Duration::ZERO, "most writers are quick");
        (0..10).for_each(|_| pressure.note(long));
        assert_eq!(pressure.usual(), long);
        tokio::time::sleep(MEMORY).await;
        assert_eq!(pressure.usual(), Duration::ZERO, "the writes have stopped");
    }
}
