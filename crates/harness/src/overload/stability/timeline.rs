//! Requests over time: their rate and latency in a stretch, and when they were normal again.

use std::ops::Range;
use std::time::{Duration, Instant};

use crate::feed::Sent;
use crate::figures::{mb, ms, percentile};
use crate::volley::Shot;

pub const SECOND: Duration = Duration::from_secs(1);

struct Request {
    due: Instant,
    /// When it was answered. One that is still waiting counts as answered now, with no bytes.
    ended: Instant,
    bytes: u64,
}

/// Writes, or searches.
pub struct Timeline(Vec<Request>);

impl Timeline {
    pub fn of_writes(writes: &[Sent]) -> Timeline {
        let now = Instant::now();
        let request = |sent: &Sent| Request {
            due: sent.due,
            ended: sent.acknowledged.unwrap_or(now),
            bytes: sent.acknowledged.map_or(0, |_| sent.size.bytes),
        };
        Timeline(writes.iter().map(request).collect())
    }

    pub fn of_searches(shots: &[Shot]) -> Timeline {
        Timeline(
            shots.iter().map(|shot| Request { due: shot.due, ended: shot.due + shot.latency(), bytes: 0 }).collect(),
        )
    }

    fn latency(&self, p: f64, wanted: impl Fn(&Request) -> bool) -> f64 {
        percentile(self.0.iter().filter(|request| wanted(request)).map(|request| ms(request.ended - request.due)), p)
    }

    /// The p99 of those that were due in a stretch, in milliseconds.
    pub fn p99(&self, stretch: &Range<Instant>) -> f64 {
        self.latency(0.99, |request| stretch.contains(&request.due))
    }

    fn megabytes(&self, wanted: impl Fn(&Request) -> bool) -> f64 {
        mb(self.0.iter().filter(|request| wanted(request)).map(|request| request.bytes).sum())
    }

    /// The MB a second that were acknowledged in a stretch.
    pub fn rate(&self, stretch: &Range<Instant>) -> f64 {
        self.megabytes(|request| stretch.contains(&request.ended)) / (stretch.end - stretch.start).as_secs_f64()
    }

    /// The MB that were due at some time, and were acknowledged only later.
    pub fn backlog(&self, at: Instant) -> f64 {
        self.megabytes(|request| request.due <= at && at < request.ended)
    }

    /// How long into a stretch the last second ended that was not normal. In a normal second some requests end, and
    /// nine in ten of those took no more than twice the `calm` p99.
    pub fn normal_after(&self, stretch: &Range<Instant>, calm: f64) -> Option<Duration> {
        let seconds = (stretch.end - stretch.start).as_secs() as u32;
        let is_normal = |second: &u32| {
            let from = stretch.start + SECOND * *second;
            self.latency(0.9, |request| (from..from + SECOND).contains(&request.ended)) <= 2.0 * calm
        };
        let normal = (0..seconds).rev().take_while(is_normal).count() as u32;
        (normal > 0).then(|| SECOND * (seconds - normal))
    }
}

/// The result of [`Timeline::normal_after`], as text.
pub fn after(normal: Option<Duration>, stretch: &Range<Instant>) -> String {
    match normal {
        Some(time) => format!("after {} s", time.as_secs()),
        None => format!("NOT within {} s", (stretch.end - stretch.start).as_secs()),
    }
}

#[test]
fn a_backlog_is_not_normal_until_it_has_drained() {
    // One MB is due each 100 ms. Nothing is saved for 3 s, and then twice that rate, so it has caught up after 6 s.
    let (start, tenth) = (Instant::now(), SECOND / 10);
    let request = |number: u32| {
        let due = start + tenth * number;
        Request { due, ended: (due + tenth / 10).max(start + 3 * SECOND + tenth * number / 2), bytes: 1_000_000 }
    };
    let (timeline, until) = (Timeline((0..100).map(request).collect()), |seconds| start..start + SECOND * seconds);
    assert_eq!(timeline.backlog(start + 3 * SECOND - tenth), 30.0);
    assert_eq!(timeline.rate(&(start + 3 * SECOND..start + 6 * SECOND)), 20.0);
    assert_eq!([2, 5, 10].map(|end| timeline.normal_after(&until(end), 10.0)), [None, None, Some(6 * SECOND)]);
}
