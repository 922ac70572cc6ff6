//! A request's one deadline.
//!
//! A request that lacks a majority or its data must be refused within 5 s, yet a count of a large team or an upload of
//! 256 MiB has more real work than that. What it will cost is unknown when it arrives. So all requests start with the
//! same deadline, and work that gets done earns time: never far ahead, so that a request which stalls is refused soon,
//! and never past a limit. A read that has done little gets past the usual deadline only if nothing has held it up.
//! See `journal/deadlines.md`.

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

/// A read is *light* until its CPU time, reads and bytes have earned it this much.
const HEAVY: Duration = USUAL.saturating_mul(2);
/// A light one earns no further ahead.
const LIGHT_SLACK: Duration = Duration::from_secs(1);
/// One stuck read and its second try take this long. A light one that has lost more between its timely round trips has met a failure
/// and may well meet another, so it keeps the usual deadline. Little is lost by that.
const MOST_LOST: Duration = LIGHT_SLACK.saturating_add(LONGEST_ROUND);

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
    /// When it came to this node.
    began: Instant,
    /// What its work has yet to earn before it is no longer light.
    until_heavy: Duration,
    /// The time so far in which no timely round trip was under way, and whether that was too much for a light one.
    lost: Duration,
    is_held_up: bool,
}

impl Deadline {
    pub fn new(class: Class, arrived: Instant) -> Self {
        let limit = if class == Class::Search { LONGEST_READ } else { LONGEST_WRITE };
        let (earned, at_door, is_received, is_job, lost, is_held_up) = Default::default();
        let (answered, heard, began, until_heavy) =
            (arrived, arrived, arrived, HEAVY * u32::from(class == Class::Search));
        Self {
            arrived,
            earned,
            at_door,
            is_received,
            limit,
            is_job,
            answered,
            heard,
            began,
            until_heavy,
            lost,
            is_held_up,
        }
    }

    fn is_light(&self) -> bool {
        !self.until_heavy.is_zero() && !self.is_job
    }

    /// From now on it is not light, however little it has done.
    pub fn make_heavy(&mut self) {
        self.until_heavy = Duration::ZERO;
    }

    /// Adds what the request has earned on other nodes. If that has made it long, it is not judged again here.
    pub fn inherit(&mut self, earned: Duration) {
        (self.earned, self.heard) = (self.earned + earned, self.arrived);
        self.until_heavy *= u32::from(self.earned <= USUAL);
    }

    /// What its parts are told that it has earned.
    pub fn passed_on(&self) -> Duration {
        if self.is_held_up && self.is_light() { Duration::ZERO } else { self.earned }
    }

    /// Forgives the time that the client took to send the request: its age beyond the door, `allowed` and what it has `queued`.
    /// Only the first call counts, since all time after it is the node's.
    pub fn received(&mut self, allowed: Duration, queued: Duration, now: Instant) {
        if !std::mem::replace(&mut self.is_received, true) {
            let earned = std::mem::take(&mut self.earned);
            self.arrived = now - (now - self.arrived).min(allowed.max(self.at_door) + queued);
            self.answered = self.answered.max(self.arrived);
            self.keep_up(earned, now);
        }
    }

    /// A request that has earned more than the usual time can no longer be refused in time. So it goes on while its data arrives.
    /// A new part has the time for a read, since it does not know when that last happened.
    pub fn at(&self) -> Instant {
        self.if_heard(self.heard.max(self.began))
    }

    /// What its other parts may take on. Beginning one is no progress, or each node that is tried would renew the wait.
    pub fn shared(&self) -> Instant {
        self.if_heard(self.heard)
    }

    fn if_heard(&self, heard: Instant) -> Instant {
        if self.is_job {
            return self.arrived + self.earned + JOB_SLACK;
        }
        let stalled = (heard + STALL).saturating_duration_since(self.arrived);
        self.arrived + if self.is_long() { self.earned.max(stalled).min(self.limit) } else { USUAL }
    }

    /// The same without the time that every request is given.
    pub fn by_work(&self) -> Instant {
        if self.is_long() { self.shared() } else { self.arrived + self.passed_on() }
    }

    /// Whether a refusal would come later than promised.
    pub fn is_too_late_to_refuse(&self, now: Instant) -> bool {
        now > self.arrived + USUAL
    }

    /// Why the request ends once its deadline has come.
    pub fn cause(&self) -> Late {
        if self.earned >= self.limit && !self.is_job { Late::TooLong(self.limit) } else { Late::Stalled }
    }

    /// Earns time for work.
    pub fn earn(&mut self, time: Duration, now: Instant) {
        self.until_heavy = self.until_heavy.saturating_sub(time);
        self.keep_up(time, now);
    }

    fn keep_up(&mut self, time: Duration, now: Instant) {
        self.raise(self.arrived + self.earned + time, now);
    }

    /// Earns time for reads that have landed, or bytes that are being moved.
    pub fn moved(&mut self, reads: u64, bytes: u64, now: Instant) {
        self.heard = if reads > 0 { now } else { self.heard };
        self.earn(earned_by(Duration::ZERO, reads, bytes), now);
    }

    /// Earns time for a round trip, in which the other end has waited for so many `rounds` of its own. What the request has
    /// `queued` for its turns or computed was not lost to a failure.
    pub fn answered(&mut self, (asked, rounds): (Instant, u32), queued: Duration, now: Instant) {
        self.heard = if rounds > 0 { now } else { self.heard };
        if now.saturating_duration_since(asked) > LONGEST_ROUND * rounds.max(1) {
            self.cover(now, queued, now);
            return;
        }
        let took = self.cover(asked, queued, now);
        self.keep_up(2 * took.min(LONGEST_ROUND), now);
    }

    /// Notes that its time was well spent from `asked` until now. Returns how much of that is new.
    fn cover(&mut self, asked: Instant, queued: Duration, now: Instant) -> Duration {
        let lost = self.lost + asked.saturating_duration_since(self.answered);
        self.is_held_up |= lost > queued + MOST_LOST && !self.is_too_late_to_refuse(now);
        // A slow round trip leaves the time to those that are still under way.
        if asked == now {
            return Duration::ZERO;
        }
        self.lost = lost;
        now.saturating_duration_since(asked.max(std::mem::replace(&mut self.answered, now)))
    }

    /// Earns time for a read that was held back from `asked` on, and has then come in time.
    pub fn held_back(&mut self, asked: Instant, queued: Duration, now: Instant) {
        let took = self.cover(asked, queued, now);
        self.keep_up(2 * took, now);
    }

    /// Whether its work has earned it more than the usual time.
    pub fn is_long(&self) -> bool {
        self.passed_on() > USUAL
    }

    /// Takes on a part's deadline if that is later. The usual one was not earned, and later work must not add to it.
    pub fn extend_to(&mut self, time: Instant, now: Instant) {
        if time > self.at() {
            self.make_heavy();
            self.raise(if self.is_job { time - JOB_SLACK } else { time }, now);
        }
    }

    fn raise(&mut self, time: Instant, now: Instant) {
        let ahead = if self.is_light() && !self.is_long() { LIGHT_SLACK } else { STALL };
        self.earned = self.earned.max(time.min(now + ahead).saturating_duration_since(self.arrived));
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
                (0..at_once).for_each(|_| deadline.answered((asked, 1), Duration::ZERO, asked + each));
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
        deadline.earn(HEAVY, arrived + millis(2_200));
        for end in (3_800..9_000).step_by(800).map(|age| arrived + millis(age)) {
            assert!(end < deadline.at(), "it is refused late, though the store answers");
            deadline.answered((end - millis(800), 1), Duration::ZERO, end);
        }
        deadline.earn(earned_by(millis(1), 0, 0), arrived + millis(10_000));
        assert_eq!(deadline.at(), arrived + millis(8_600) + STALL);
    }

    #[test]
    fn a_light_read_passes_the_usual_deadline_only_if_nothing_has_held_it_up() {
        // It has a round of so many reads in each tenth of a second, but for a gap.
        let is_long = |reads: u64, gap: std::ops::Range<u32>, queued_ms: u64| {
            let (mut deadline, round) = (Deadline::new(Class::Search, Instant::now()), Duration::from_millis(100));
            for asked in Vec::from_iter((0..46).filter(|at| !gap.contains(at)).map(|at| deadline.arrived + round * at))
            {
                deadline.moved(reads, 0, asked + round);
                deadline.answered((asked, 1), Duration::from_millis(queued_ms), asked + round);
            }
            deadline.at() > deadline.arrived + USUAL
        };
        assert!(is_long(10, 0..0, 0) && is_long(10, 0..20, 1_500) && is_long(10, 0..12, 0), "it is steady");
        assert!(!is_long(10, 5..22, 0) && !is_long(10, 30..46, 0), "it has met a failure");
        assert!(is_long(40, 5..22, 0) && is_long(40, 30..46, 0), "it is heavy");
    }

    #[test]
    fn a_part_that_only_begins_does_not_move_a_long_requests_deadline() {
        let mut request = Deadline::new(Class::Search, Instant::now());
        request.earn(HEAVY, request.arrived + STALL);
        let (end, began) = (request.at(), request.at() - Duration::from_secs(1));
        let mut part = Deadline { arrived: request.arrived, ..Deadline::new(Class::Search, began) };
        part.inherit(request.passed_on());
        assert_eq!((part.at(), part.shared()), (began + STALL, end));
        part.moved(1, 0, began);
        assert_eq!(part.shared(), began + STALL);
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
