//! Whether packets queue on the way to an endpoint because it is sent too much, with no clock of its own.
//!
//! A machine that stands still for a moment, at either end, delays the packets of all reads in flight. A full link goes on delaying
//! those that are sent afterwards. So a queue counts only once it has stood for several rounds of reads.

use std::time::Duration;

use tokio::time::Instant;

use super::window::{GAIN, ONSET};

/// The rounds in a row that prove a queue.
const ROUNDS: u32 = 3;
/// The row ends when no read has queued for this long.
const GONE: Duration = Duration::from_millis(400);

#[derive(Default)]
pub(super) struct Queuing {
    rounds: u32,
    /// When the last of those ended, and when a read last queued.
    since: Option<Instant>,
    queued: Option<Instant>,
    /// The reads of the present round that have queued, less what the others make up for.
    debt: f64,
}

impl Queuing {
    /// Notes the answer to a read that was `sent` then. Returns whether it ends a round in which reads have queued.
    pub fn ends_round(&mut self, sent: Instant, is_queued: bool, now: Instant) -> bool {
        if is_queued && self.queued.replace(now).is_some_and(|last| now - last > GONE) {
            self.rounds = 0;
        }
        if Some(sent) >= self.since {
            self.debt = (self.debt - GAIN).max(0.0) + f64::from(is_queued);
        }
        let ends = self.debt >= ONSET;
        if ends {
            (self.rounds, self.since, self.debt) = (self.rounds.saturating_add(1), Some(now), 0.0);
        }
        ends
    }

    pub fn has_stood(&self) -> bool {
        self.rounds >= ROUNDS
    }
}
