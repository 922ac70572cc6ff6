//! A request's one deadline.
//!
//! A request that lacks a majority or its data must be refused within 5 s, yet a count of a large team or an upload of
//! 256 MiB has more real work than that. What it will cost is unknown when it arrives. So all requests start with the
//! same deadline, and work that gets done earns time: never far ahead, so that a request which stalls is refused soon,
//! and never past a limit. See `journal/deadlines.md`.

use std::time::Duration;

use tokio::time::Instant;

use crate::{Class, Overloaded};

/// Every request has this long. The promise is 5 s; timers run late, and the refusal has to travel.
const USUAL: Duration = Duration::from_millis(4_700);
/// How long a request that was making progress may go without any. It is also how long one read waits for the store.
pub(crate) const STALL: Duration = Duration::from_secs(3);
/// No read lasts longer than this, whatever its progress. Each part of a streamed reply is a read of its own.
pub const LONGEST_READ: Duration = Duration::from_secs(60);
const LONGEST_WRITE: Duration = Duration::from_secs(180);
/// A job has no limit, and may fall this far behind what its work has earned.
const JOB_SLACK: Duration = Duration::from_secs(30);
/// The longest that a request waits for its turns, in all. The promise is 2 s.
pub(crate) const WAIT_LIMIT: Duration = Duration::from_millis(1_900);
/// A write must have had its turn with this much left, or it would be written and then refused before its commit.
pub(crate) const TO_FINISH: Duration = Duration::from_millis(1_400);
/// The age by which a write that has done no work must have had its turns.
pub const LAST_TURN: Duration = USUAL.saturating_sub(TO_FINISH);

const _: () = {
    assert!(STALL.as_millis() < USUAL.as_millis(), "a read that fails at once says why, before the deadline");
    assert!(TO_FINISH.as_millis() < STALL.as_millis(), "a write that makes progress may wait for a turn");
    assert!(WAIT_LIMIT.as_millis() < LAST_TURN.as_millis(), "a part that one writer refuses can try another");
};

/// A request keeps up with its deadline on one part in so many of a core, or so many reads or bytes a second.
const SLOWEST_CPU: u32 = 16;
const SLOWEST_READS: u32 = 100;
const SLOWEST_BYTES: f64 = (8 << 20) as f64;
/// It also keeps up if half of its time goes on round trips that succeed, however little each brings. One that takes longer
/// than this has mostly waited, for a store that is slow or failing, and earns nothing.
pub(crate) const LONGEST_ROUND: Duration = Duration::from_millis(500);

const AS_A_JOB: &str = "; a search of any length can run as a job, with POST /v1/jobs";

/// Why a request was ended.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Late {
    /// It has waited too long for its turns.
    #[error(transparent)]
    Overloaded(#[from] Overloaded),
    /// Its deadline came.
    #[error("the data or the nodes that this needs did not answer in time")]
    Stalled,
    /// It was still at work when it reached its limit, or it would be.
    #[error("this takes longer than the limit of {} s; narrow it with start and end or a rarer word, or ask for less{}", .0.as_secs(), if *.0 == LONGEST_READ { AS_A_JOB } else { "" })]
    TooLong(Duration),
    /// It held nearly all of a node's memory, and wanted more.
    #[error("this takes more memory than --memory-limit allows; narrow it, or ask for less")]
    TooLarge,
}

/// The time that this much work earns.
pub(crate) fn earned_by(cpu: Duration, reads: u64, bytes: u64) -> Duration {
    let seconds = reads as f64 / f64::from(SLOWEST_READS) + bytes as f64 / SLOWEST_BYTES;
    cpu * SLOWEST_CPU + Duration::from_secs_f64(seconds)
}

#[derive(Debug, Clone, Copy)]
pub(crate) struct Deadline {
    pub arrived: Instant,
    /// The age that its work has earned it so far.
    pub earned: Duration,
    /// The age that it had when it passed the door, as from looking up its key. That is never its client's doing.
    pub at_door: Duration,
    /// Whether its client has sent all of it.
    is_received: bool,
    limit: Duration,
    pub is_job: bool,
    /// When a round trip last ended. Those that overlap earn their time once.
    answered: Instant,
    /// When data from the store last arrived, however late.
    heard: Instant,
}

impl Deadline {
    pub fn new(class: Class, arrived: Instant) -> Self {
        let limit = if class == Class::Search { LONGEST_READ } else { LONGEST_WRITE };
        let (earned, at_door) = Default::default();
        Self { arrived, earned, at_door, is_received: false, limit, is_job: false, answered: arrived, heard: arrived }
    }

    /// Forgives the time that the client took to send the request: its age beyond the door, `allowed` and what it has `queued`.
    /// Only the first call counts, since all time after it is the node's.
    pub fn received(&mut self, allowed: Duration, queued: Duration, now: Instant) {
        if !std::mem::replace(&mut self.is_received, true) {
            let earned = std::mem::take(&mut self.earned);
            self.arrived = now - (now - self.arrived).min(allowed.max(self.at_door) + queued);
            self.earn(earned, now);
        }
    }

    /// A request that has earned more than the usual time can no longer be refused in time. So it goes on while its data arrives.
    pub fn at(&self) -> Instant {
        if self.is_job {
            return self.arrived + self.earned + JOB_SLACK;
        }
        let stalled = (self.heard + STALL).saturating_duration_since(self.arrived);
        self.arrived + if self.is_long() { self.earned.max(stalled).min(self.limit) } else { USUAL }
    }

    /// The same without the time that every request is given.
    pub fn by_work(&self) -> Instant {
        if self.earned > USUAL { self.at() } else { self.arrived + self.earned }
    }

    /// Whether a refusal would come later than promised.
    pub fn is_too_late_to_refuse(&self, now: Instant) -> bool {
        now > self.arrived + USUAL
    }

    /// Why the request ends once its deadline has come.
    pub fn cause(&self) -> Late {
        if self.earned >= self.limit && !self.is_job { Late::TooLong(self.limit) } else { Late::Stalled }
    }

    pub fn earn(&mut self, time: Duration, now: Instant) {
        self.raise(self.arrived + self.earned + time, now);
    }

    /// Earns time for reads that have landed, or bytes that are being moved.
    pub fn moved(&mut self, reads: u64, bytes: u64, now: Instant) {
        self.heard = if reads > 0 { now } else { self.heard };
        self.earn(earned_by(Duration::ZERO, reads, bytes), now);
    }

    /// Earns time for a round trip, in which the other end has waited for so many `rounds` of its own.
    pub fn answered(&mut self, asked: Instant, rounds: u32, now: Instant) {
        self.heard = if rounds > 0 { now } else { self.heard };
        if now.saturating_duration_since(asked) > LONGEST_ROUND * rounds.max(1) {
            return;
        }
        let asked = asked.max(std::mem::replace(&mut self.answered, now));
        self.earn(2 * now.saturating_duration_since(asked).min(LONGEST_ROUND), now);
    }

    /// Earns time for a read that was held back from `asked` on, and has then come in time.
    pub fn held_back(&mut self, asked: Instant, now: Instant) {
        let asked = asked.max(std::mem::replace(&mut self.answered, now));
        self.earn(2 * now.saturating_duration_since(asked), now);
    }

    /// Whether its work has earned it more than the usual time.
    pub fn is_long(&self) -> bool {
        self.earned > USUAL
    }

    /// Takes on a part's deadline if that is later. The usual one was not earned, and later work must not add to it.
    pub fn extend_to(&mut self, time: Instant, now: Instant) {
        if time > self.at() {
            self.raise(if self.is_job { time - JOB_SLACK } else { time }, now);
        }
    }

    fn raise(&mut self, time: Instant, now: Instant) {
        self.earned = self.earned.max(time.min(now + STALL).saturating_duration_since(self.arrived));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The age at which a search ends that gets `cpu` in every tenth of a second until the age `until`.
    fn end(cpu_ms: u64, until: Duration) -> (Duration, Late) {
        let mut deadline = Deadline::new(Class::Search, Instant::now());
        let mut now = deadline.arrived;
        while now < deadline.at() {
            if now <= deadline.arrived + until {
                deadline.earn(earned_by(Duration::from_millis(cpu_ms), 0, 0), now);
            }
            now += Duration::from_millis(100);
        }
        (now - deadline.arrived, deadline.cause())
    }

    #[test]
    fn only_real_work_earns_time_and_only_while_it_lasts() {
        let seconds = Duration::from_secs;
        assert_eq!(end(1, seconds(999)), (USUAL, Late::Stalled), "retrying is no work");
        assert_eq!(end(100, seconds(1)), (USUAL, Late::Stalled), "time can't be saved up");
        assert_eq!(end(10, seconds(20)), (seconds(20) + STALL, Late::Stalled));
        assert_eq!(end(100, seconds(999)), (LONGEST_READ, Late::TooLong(LONGEST_READ)));
    }

    #[test]
    fn a_chain_of_round_trips_keeps_up_but_overlapping_ones_earn_little_and_slow_ones_nothing() {
        let age_earned = |rounds: u32, each_ms: u64, at_once: usize| {
            let (mut deadline, each) = (Deadline::new(Class::Search, Instant::now()), Duration::from_millis(each_ms));
            for asked in Vec::from_iter((0..rounds).map(|round| deadline.arrived + each * round)) {
                (0..at_once).for_each(|_| deadline.answered(asked, 1, asked + each));
            }
            deadline.at() - deadline.arrived
        };
        assert_eq!(age_earned(200, 100, 1), Duration::from_secs(20) + STALL);
        assert_eq!([age_earned(23, 100, 50), age_earned(2, 2_200, 1), age_earned(7, 600, 1)], [USUAL; 3]);
    }

    #[test]
    fn a_request_that_outlasts_the_usual_deadline_ends_only_when_nothing_more_arrives() {
        let mut deadline = Deadline::new(Class::Search, Instant::now());
        let (arrived, millis) = (deadline.arrived, Duration::from_millis);
        deadline.earn(millis(5_200), arrived + millis(3_000));
        for end in (3_800..9_000).step_by(800).map(|age| arrived + millis(age)) {
            assert!(end < deadline.at(), "it is refused late, though the store answers");
            deadline.answered(end - millis(800), 1, end);
        }
        deadline.earn(earned_by(millis(1), 0, 0), arrived + millis(10_000));
        assert_eq!(deadline.at(), arrived + millis(8_600) + STALL);
    }

    #[test]
    fn only_the_time_that_a_client_takes_to_send_is_forgiven() {
        let seconds = Duration::from_secs;
        let end = |at_door, received: &[u64]| {
            let mut deadline = Deadline { at_door: seconds(at_door), ..Deadline::new(Class::Ingest, Instant::now()) };
            let began = deadline.arrived;
            received.iter().for_each(|&age| deadline.received(seconds(2), Duration::ZERO, began + seconds(age)));
            deadline.at() - began
        };
        assert_eq!(end(0, &[30]), seconds(28) + USUAL);
        assert_eq!(end(4, &[4]), USUAL, "a slow look-up of the key was forgiven");
        assert_eq!(end(0, &[0, 4]), USUAL, "a slow first try was forgiven");
    }

    #[test]
    fn a_job_goes_on_for_hours_while_it_works_and_ends_if_it_stalls() {
        let mut deadline = Deadline { is_job: true, ..Deadline::new(Class::Search, Instant::now()) };
        let (arrived, second) = (deadline.arrived, Duration::from_secs(1));
        for age in 1..=10_000 {
            assert!(arrived + second * age < deadline.at());
            deadline.earn(earned_by(second, 0, 0), arrived + second * age);
        }
        let end = deadline.at();
        deadline.extend_to(end, end - second);
        assert_eq!((deadline.at(), deadline.cause()), (arrived + second * 10_000 + STALL + JOB_SLACK, Late::Stalled));
    }

    #[test]
    fn comparing_deadlines_earns_no_time() {
        let mut deadline = Deadline::new(Class::Search, Instant::now());
        let (usual, now) = (deadline.at(), deadline.arrived + STALL);
        deadline.extend_to(usual, now);
        deadline.earn(earned_by(Duration::ZERO, 50, 0), now);
        assert_eq!(deadline.at(), usual);
    }
}
