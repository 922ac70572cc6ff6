//! The habits of Amazon S3, which `--like-s3` takes on. See `journal/like-s3.md` for the source of each figure.

use std::{f64::consts::TAU, time::Duration};

/// The reads a second that one partition takes.
pub const READ_LIMIT: u32 = 5_500;
/// A connection is closed after so many requests, or when it has been idle for so long.
pub const MOST_REQUESTS: u32 = 100;
pub const IDLE_LIMIT: Duration = Duration::from_secs(20);
/// Within a region.
pub const ROUND_TRIP: Duration = Duration::from_millis(1);

/// How long one kind of request takes.
pub struct Pace {
    /// The milliseconds until the first byte are log-normal, with this median and this p99.
    first_byte: (f64, f64),
    bytes_a_second: f64,
}

pub const READ: Pace = Pace { first_byte: (30.0, 200.0), bytes_a_second: 90e6 };
pub const WRITE: Pace = Pace { first_byte: (60.0, 400.0), bytes_a_second: 45e6 };
/// No request is quicker.
const LEAST_MS: f64 = 10.0;
/// The p99 of the standard normal distribution.
const DEVIATIONS_AT_P99: f64 = 2.326;

impl Pace {
    pub fn first_byte(&self, random: &mut fastrand::Rng) -> Duration {
        let normal = (-2.0 * (1.0 - random.f64()).ln()).sqrt() * (TAU * random.f64()).cos();
        let (median, p99) = self.first_byte;
        Duration::from_secs_f64((median * (p99 / median).powf(normal / DEVIATIONS_AT_P99)).max(LEAST_MS) / 1e3)
    }

    pub fn transfer(&self, bytes: u64) -> Duration {
        Duration::from_secs_f64(bytes as f64 / self.bytes_a_second)
    }
}

#[test]
fn reads_have_their_median_and_their_tail() {
    let mut random = fastrand::Rng::with_seed(1);
    let mut millis = Vec::from_iter((0..100_000).map(|_| READ.first_byte(&mut random).as_millis()));
    millis.sort_unstable();
    assert_eq!(millis[0], 10);
    assert!((29..=30).contains(&millis[50_000]) && (190..210).contains(&millis[99_000]) && millis[99_990] > 500);
}
