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

    /// The median, which neither one large span nor one sick node moves.
    pub fn usual(&self) -> Duration {
        let now = Instant::now();
        let mut waits: Vec<_> = self.0.lock().iter().filter(|(at, _)| now - *at < MEMORY).map(|wait| wait.1).collect();
        waits.sort_unstable();
        if waits.len() < SAMPLES.0 { Duration::ZERO } else { waits[waits.len() / 2] }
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
        (0..30).for_each(|part| pressure.note(if part % 3 == 0 { long } else { Duration::ZERO }));
        assert_eq!(pressure.usual(), Duration::ZERO, "most writers are quick");
        (0..20).for_each(|_| pressure.note(long));
        assert_eq!(pressure.usual(), long);
        tokio::time::sleep(MEMORY).await;
        assert_eq!(pressure.usual(), Duration::ZERO, "the writes have stopped");
    }
}
