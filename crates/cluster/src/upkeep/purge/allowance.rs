//! Paces the rewrites that remove a team's deleted traces. `journal/dead-rows.md` has the trade.

use std::time::Duration;

use tokio::time::Instant;

/// So many bytes may be rewritten at once. That is any one trace's, and all of a small team's.
const BURST: f64 = (4u64 << 30) as f64;
/// After that a team rewrites all that it stores in this time,
const PASS: Duration = Duration::from_secs(86_400);
/// or so many bytes a second if that is more.
const LEAST_RATE: f64 = (4 << 20) as f64;

/// The bytes that a team may rewrite now.
pub struct Allowance {
    bytes: f64,
    earned: Instant,
}

impl Allowance {
    pub fn new(now: Instant) -> Allowance {
        Allowance { bytes: BURST, earned: now }
    }

    /// Adds what a team that stores so many bytes has earned meanwhile.
    pub fn earn(&mut self, now: Instant, stored: u64) {
        let rate = LEAST_RATE.max(stored as f64 / PASS.as_secs_f64());
        self.bytes = BURST.min(self.bytes + rate * (now - std::mem::replace(&mut self.earned, now)).as_secs_f64());
    }

    pub fn has_any(&self) -> bool {
        self.bytes > 0.0
    }

    /// It may be overdrawn, but by no more than a burst, so that urgent rewrites don't hold up later ones for long.
    pub fn spend(&mut self, bytes: u64) {
        self.bytes = (self.bytes - bytes as f64).max(-BURST);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The second at which each of some segments of 1.9 GB is rewritten, in a team that has so many.
    fn starts(holders: usize, segments: u64) -> Vec<u64> {
        let (began, len) = (Instant::now(), 1_900_000_000);
        let (mut allowance, mut starts) = (Allowance::new(began), Vec::new());
        for second in (0..200_000).step_by(2) {
            allowance.earn(began + Duration::from_secs(second), segments * len);
            while starts.len() < holders && allowance.has_any() {
                allowance.spend(len);
                starts.push(second);
            }
        }
        starts
    }

    #[test]
    fn a_few_segments_go_at_once_and_all_of_a_team_within_a_day() {
        let scattered = starts(4_900, 4_900);
        assert_eq!(scattered[..3], [0; 3]);
        assert!(scattered[9] > 100 && (80_000..=86_400).contains(&scattered[4_899]));
        assert!(starts(10, 10)[9] < 3_600);
    }
}
