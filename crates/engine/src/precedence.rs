//! Lets a burst of pages go before writes for the CPU, with no clock of its own.
//!
//! Writes get three turns for each of the searches', since they can need half of a slow node. But a page is waited for, and a write can
//! be a second late. A burst's pages take a full node a second or less, so for that long the shares are reversed. A flood uses that up.
//! See `journal/fewer-nodes.md`.

use std::time::Duration;

use tokio::time::Instant;

/// The CPU time for each core that can be saved up, and how long that takes.
const MOST: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(10));
/// Meanwhile pages get so many turns for each of the writes'.
pub(crate) const PAGES_TO_WRITES: u32 = 3;

/// What has been used and is not yet earned again, as of an instant.
#[derive(Default)]
pub(crate) struct Precedence(Option<(Duration, Instant)>);

impl Precedence {
    /// Whether a page's step that has kept writes waiting had precedence. If so, that is paid for.
    pub fn covers(&mut self, cpu: Duration, cores: usize, now: Instant) -> bool {
        let (most, (used, at)) = (MOST.0 * cores as u32, self.0.unwrap_or((Duration::ZERO, now)));
        let used = used.saturating_sub(most.mul_f64((now - at).div_duration_f64(MOST.1)));
        self.0 = Some((if used < most { used + cpu } else { used }, now));
        used < most
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_covers_a_burst_and_a_twentieth_of_a_flood_and_is_earned_again() {
        let (mut precedence, start, step) = (Precedence::default(), Instant::now(), Duration::from_millis(1));
        let mut covered =
            |steps: std::ops::Range<u32>| steps.filter(|&at| precedence.covers(step, 1, start + step * at)).count();
        assert_eq!(covered(0..500), 500);
        assert!((1_000..1_050).contains(&covered(500..20_500)));
        assert_eq!(covered(31_000..31_500), 500);
    }
}
