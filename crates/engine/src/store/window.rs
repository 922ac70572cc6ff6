//! How many reads a node may have in flight while the store asks for less, with no clock of its own.
//!
//! Nodes share the store's limit, and don't know what it is or how many share it. But each sees the same share of its
//! reads refused. So each takes one off its window for a refusal, and adds a little for an answer, which settles where
//! that share is small. A window, unlike a rate, is right one round trip after the first refusals. See
//! `journal/throttling.md`.

use std::time::Duration;

use tokio::time::Instant;

/// What an answer adds for each round of reads that waits, up to so many. That is the share of reads that is refused once the
/// window has settled.
const GAIN: f64 = 1.0 / 16.0;
const MOST_ROUNDS: f64 = 3.0;
/// The window opens when refusals are this far ahead of what answers make up for, which chance failures never are.
const ONSET: f64 = 6.0;
/// A node with a smaller window would hold up every search that it has a part in.
const LEAST: f64 = 2.0;
/// Some stores refuse everything for the rest of a second. So the window keeps this share of the reads that were in
/// flight to some purpose, averaged over so long.
const KEPT: f64 = 0.75;
const MEMORY: Duration = Duration::from_secs(1);
/// A store that has answered no read for this long is not busy but down, and requests should be told so.
const SILENCE: Duration = Duration::from_millis(1_500);
/// The window ends when it has held no read back for this long.
const IDLE: Duration = Duration::from_secs(5);

pub(super) struct Window {
    /// `None` while the store takes all that it is sent.
    size: Option<f64>,
    /// Refusals, less what answers have made up for.
    debt: f64,
    /// The mean number of reads in flight that were answered.
    useful: f64,
    /// How long an answer takes.
    pub latency: Duration,
    last_reply: Instant,
    /// When the store last answered, or began to refuse.
    last_answer: Instant,
    last_full: Instant,
    is_down: bool,
}

impl Window {
    pub fn new(now: Instant) -> Self {
        Self {
            size: None,
            debt: 0.0,
            useful: 0.0,
            latency: Duration::from_millis(50),
            last_reply: now,
            last_answer: now,
            last_full: now,
            is_down: false,
        }
    }

    pub fn size(&mut self, now: Instant) -> Option<f64> {
        if self.size.is_some() && now - self.last_full > IDLE {
            (self.size, self.debt) = (None, 0.0);
        }
        self.size
    }

    /// Notes that a read had to wait for the window.
    pub fn held_back(&mut self, now: Instant) {
        self.last_full = now;
    }

    /// Windows grow by how many rounds of reads wait for them, so they settle where all nodes' reads wait alike.
    pub fn answered(&mut self, took: Duration, waiting: usize, now: Instant) {
        self.age(now);
        self.useful += took.min(MEMORY).div_duration_f64(MEMORY);
        self.latency = (self.latency * 15 + took.min(MEMORY)) / 16;
        (self.last_answer, self.is_down, self.debt) = (now, false, (self.debt - GAIN).max(0.0));
        if let Some(size) = &mut self.size {
            *size += GAIN * (waiting as f64 / *size).min(MOST_ROUNDS);
        }
    }

    /// Returns how long the read should keep its place, if the window can't shrink.
    pub fn refused(&mut self, in_flight: usize, now: Instant) -> Duration {
        self.age(now);
        self.debt = (self.debt + 1.0).min(ONSET);
        let size = match self.size(now) {
            Some(_) if self.last_full.saturating_duration_since(self.last_answer) > SILENCE => {
                (self.size, self.is_down) = (None, true);
                return Duration::ZERO;
            }
            Some(size) => size,
            None if self.debt < ONSET || self.is_down => return Duration::ZERO,
            None => {
                (self.last_answer, self.last_full) = (now, now);
                in_flight as f64
            }
        };
        let least = LEAST.max(size.min(KEPT * self.useful));
        self.size = Some(least.max(size - 1.0));
        if size - 1.0 < least { self.latency } else { Duration::ZERO }
    }

    fn age(&mut self, now: Instant) {
        self.useful *= (-(now - std::mem::replace(&mut self.last_reply, now)).div_duration_f64(MEMORY)).exp();
    }
}
