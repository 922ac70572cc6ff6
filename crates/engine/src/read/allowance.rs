//! The allowances for requests that are sent only to save time: second copies of reads, and hedges of reads and of calls.
//!
//! When everything slows down, such requests would double the load just when that hurts most. So a hedge must have been
//! earned by ordinary requests, and copies stop as soon as hedges of reads are being used up. A late node says nothing about the
//! store, so calls earn and spend their own.

use tokio::time::Instant;

const REQUESTS_PER_HEDGE: u32 = 20;
const MOST_SAVED: u32 = 200 * REQUESTS_PER_HEDGE;
/// One node of three may be the late one.
const CALLS_PER_HEDGE: u32 = 5;
const MOST_CALLS: u32 = 200 * CALLS_PER_HEDGE;
/// The copies that a core may send each second for good, which take under a tenth of it.
const COPIES_PER_CORE: f64 = 1_000.0;
/// So many seconds of them can be saved, which covers a burst.
const SECONDS_SAVED: f64 = 10.0;

pub(crate) struct Allowance {
    /// In ordinary reads, and in calls.
    saved: u32,
    calls: u32,
    copies_a_second: f64,
    copies: f64,
    refilled: Instant,
}

impl Allowance {
    pub fn new(cores: usize) -> Self {
        let copies_a_second = COPIES_PER_CORE * cores as f64;
        Self {
            saved: MOST_SAVED,
            calls: MOST_CALLS,
            copies_a_second,
            copies: SECONDS_SAVED * copies_a_second,
            refilled: Instant::now(),
        }
    }

    /// Notes an ordinary read.
    pub fn earn(&mut self) {
        self.saved = (self.saved + 1).min(MOST_SAVED);
    }

    /// Whether a read that is late may be sent again now.
    pub fn hedge(&mut self) -> bool {
        self.saved.checked_sub(REQUESTS_PER_HEDGE).map(|left| self.saved = left).is_some()
    }

    pub fn earn_by_call(&mut self) {
        self.calls = (self.calls + 1).min(MOST_CALLS);
    }

    pub fn hedge_call(&mut self) -> bool {
        self.calls.checked_sub(CALLS_PER_HEDGE).map(|left| self.calls = left).is_some()
    }

    /// Whether a read may be sent twice from the start.
    pub fn copy(&mut self) -> bool {
        let elapsed = std::mem::replace(&mut self.refilled, Instant::now()).elapsed().as_secs_f64();
        self.copies = (self.copies + elapsed * self.copies_a_second).min(SECONDS_SAVED * self.copies_a_second);
        let is_allowed = self.copies >= 1.0 && self.saved >= MOST_SAVED / 2;
        self.copies -= f64::from(u8::from(is_allowed));
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn copies_cover_a_burst_and_then_keep_to_their_rate() {
        let mut allowance = Allowance::new(2);
        assert_eq!((0..30_000).filter(|_| allowance.copy()).count(), 20_000);
        tokio::time::advance(Duration::from_secs(1)).await;
        assert_eq!((0..30_000).filter(|_| allowance.copy()).count(), 2_000);
    }

    #[tokio::test(start_paused = true)]
    async fn hedges_of_calls_cost_no_copies_and_only_calls_earn_them() {
        let mut allowance = Allowance::new(2);
        assert_eq!((0..1_000).filter(|_| allowance.hedge_call()).count(), 200);
        (0..MOST_SAVED).for_each(|_| allowance.earn());
        assert!(allowance.copy() && !allowance.hedge_call());
        (0..CALLS_PER_HEDGE).for_each(|_| allowance.earn_by_call());
        assert!(allowance.hedge_call());
    }

    #[tokio::test(start_paused = true)]
    async fn copies_stop_before_hedges_do_and_until_those_are_earned_again() {
        let mut allowance = Allowance::new(2);
        assert!((0..101).all(|_| allowance.hedge()) && !allowance.copy());
        assert_eq!((0..200).filter(|_| allowance.hedge()).count(), 99);
        (0..MOST_SAVED / 2).for_each(|_| allowance.earn());
        assert!(allowance.copy());
    }
}
