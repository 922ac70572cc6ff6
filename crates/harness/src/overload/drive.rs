//! Sends one kind of request at some pace, with no regard for retry hints, and tallies what becomes of it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::task::JoinSet;
use tokio::time::{sleep, timeout_at};

use super::loads::Load;
use crate::client::{Client, Failure};
use crate::figures::{ms, percentile};

/// How long a client that waits for each reply rests after a refusal.
const REST: Duration = Duration::from_millis(20);

/// How fast requests are sent.
#[derive(Debug, Clone, Copy)]
pub struct Pace {
    /// Requests a second, whatever the cluster does. Without it, each reply brings the next request.
    pub rate: Option<f64>,
    /// The most in flight. Requests that fall due beyond it are not sent.
    pub width: usize,
}

/// What became of the requests that ended while they were being counted.
#[derive(Debug, Default)]
pub struct Tally {
    seconds: f64,
    sent: usize,
    /// In milliseconds.
    answered: Vec<f64>,
    refused: Vec<f64>,
    /// Connections that broke. A node that refuses a large request may close its connection before it is all sent.
    broken: usize,
    /// What the answers say that they took: of CPU in all, and the longest that one waited for its turns.
    cpu_ms: f64,
    longest_wait_ms: f64,
    /// Requests' worth that was served.
    served: f64,
    /// The first answer that was wrong, or a rejection that should not have been.
    pub wrong: Option<Failure>,
}

impl Tally {
    /// Answers a second.
    pub fn goodput(&self) -> f64 {
        self.served / self.seconds
    }

    /// Requests a second that were sent.
    pub fn offered(&self) -> f64 {
        self.sent as f64 / self.seconds
    }

    /// How many were refused or broken.
    pub fn unanswered(&self) -> usize {
        self.refused.len() + self.broken
    }

    /// A percentile of the answers' latency, in milliseconds.
    pub fn latency(&self, p: f64) -> f64 {
        percentile(self.answered.iter().copied(), p)
    }
}

impl std::fmt::Display for Tally {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(out, "{:.1} answers/s", self.goodput())?;
        if self.cpu_ms > 0.0 {
            let cores = self.cpu_ms / 1e3 / self.seconds;
            write!(out, ", worth {cores:.2} cores, which waited {:.0} ms at most", self.longest_wait_ms)?;
        }
        for (what, times) in [("answered", &self.answered), ("refused", &self.refused)] {
            let [p50, p99] = [0.5, 0.99].map(|p| percentile(times.iter().copied(), p));
            if !times.is_empty() {
                write!(out, "; {} {what} at p50 {p50:.1} ms, p99 {p99:.1} ms", times.len())?;
            }
        }
        let slow = self.refused.iter().filter(|took| **took > 10.0).count();
        if slow > 0 {
            write!(out, ", {:.1}% over 10 ms", 100.0 * slow as f64 / self.refused.len() as f64)?;
        }
        if self.broken > 0 { write!(out, "; {} broken", self.broken) } else { Ok(()) }
    }
}

/// Sends for `lead_in` and then for `period`, counting only in the second. What is in flight at the end is dropped.
pub async fn drive(client: &Client, load: &Arc<Load>, pace: Pace, lead_in: Duration, period: Duration) -> Tally {
    let (start, mut tally) = (Instant::now(), Tally { seconds: period.as_secs_f64(), ..Tally::default() });
    let (mut in_flight, mut number, mut progress_before) = (JoinSet::new(), 0, None);
    while start.elapsed() < lead_in + period {
        let counting = start.elapsed() >= lead_in;
        if counting {
            progress_before = progress_before.or(load.progress());
        }
        let room = pace.width - in_flight.len();
        let due = pace.rate.map_or(number + room, |rate| (start.elapsed().as_secs_f64() * rate) as usize + 1);
        for number in (number..due).take(room) {
            tally.sent += usize::from(counting);
            let (client, load) = (client.clone(), load.clone());
            in_flight.spawn(async move {
                let sent = Instant::now();
                let (result, took) = (load.attempt(&client, number).await, sent.elapsed());
                if result.is_err() && pace.rate.is_none() {
                    sleep(REST).await;
                }
                (result, ms(took))
            });
        }
        number = due;
        let tick = tokio::time::Instant::now() + Duration::from_millis(1);
        let mut ended = timeout_at(tick, in_flight.join_next()).await.unwrap_or(None);
        if ended.is_none() {
            tokio::time::sleep_until(tick).await;
        }
        while let Some(outcome) = ended {
            match outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic.into_panic())) {
                (Err(failure @ Failure::Rejected { .. }), _) => _ = tally.wrong.get_or_insert(failure),
                _ if !counting => {}
                (Ok(stats), took) => {
                    tally.answered.push(took);
                    tally.cpu_ms += stats.cpu_ms;
                    tally.longest_wait_ms = tally.longest_wait_ms.max(stats.queued_ms);
                }
                (Err(Failure::Refused { .. }), took) => tally.refused.push(took),
                (Err(Failure::Broken(_)), _) => tally.broken += 1,
            }
            ended = in_flight.try_join_next();
        }
    }
    tally.served =
        load.progress().zip(progress_before).map_or(tally.answered.len() as f64, |(now, before)| now - before);
    tally
}
