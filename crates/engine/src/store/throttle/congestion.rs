//! How many reads to have in flight while they queue on the way to the store or inside it, with no clock of its own.
//!
//! A full link refuses nothing. Its reads only come late, and more of them make all later, until they are given up and
//! what the link carries is wasted. So when answers are late, the node cuts what it has in flight, and lets that grow again
//! while they are in time. That is counted in slots, of which a long read takes more.
//!
//! A store that has simply become slow is late too, and there fewer reads would cure nothing. But a queue is only as much
//! longer as more is in flight, while a slow store is late with no more than before, and for reads that had little company
//! too. See `journal/bug-80-full-link.md` and `journal/bug-168-slow-store-taken-for-a-full-link.md`.

use std::{collections::VecDeque, time::Duration};

use tokio::time::Instant;

/// Answers are judged so many at a time, and no more often than this. A trickle is judged by fewer.
const BATCH: (usize, Duration) = (16, Duration::from_millis(50));
const TRICKLE: (usize, Duration) = (4, Duration::from_millis(500));
/// They are late if a quarter took so many times the usual, and at least so much longer. Once there is a queue, less will do.
const LATE: (f64, Duration) = (2.0, Duration::from_millis(200));
const STILL_LATE: (f64, Duration) = (1.7, Duration::from_millis(80));
const FIRST_USUAL: Duration = Duration::from_millis(100);
/// The usual time follows a shorter one over so long, and the usual pace any over half of it. The first answers of any burst are its quickest.
const MEMORY: Duration = Duration::from_secs(2);
/// The share of the time allowed that a cut aims for. The queue must drain, or it would come to seem usual.
const CUT: f64 = 0.55;
/// What the slots grow by in a round trip that is in time, for each round of reads that waits, up to so many. So nodes
/// that share a link settle where all their reads wait alike, even one that was cut to the least.
const GROWTH: f64 = 0.1;
const MOST_ROUNDS: f64 = 30.0;
/// The store is slow, and the way to it not full, if the pace is less than this share of the usual.
const FALLEN: f64 = 0.65;
/// It was a queue if reads now take less than one part in so many of what they did at worst.
const CURED: u32 = 4;
/// A read is overtaken once one that was sent so much later has landed.
const OVERTAKEN: Duration = Duration::from_millis(50);
/// A node with less than this in flight is not the cause.
const ONSET: f64 = 16.0;
const LEAST: f64 = 3.0;
/// The latest so many reads that were sent below the onset show what the store takes by itself, but for a few stragglers.
const LONE: (usize, usize) = (16, 2);
/// Reads that take longer than this are soon sent again, so fewer are tried whatever the lone ones took, unless
/// much later ones overtake them.
const HARMLESS: Duration = Duration::from_millis(1_500);
/// Cuts that have brought no answers in time for this long never will. A limit outlasts a shorter silence, since all reads
/// time out in a long queue.
const IN_VAIN: Duration = Duration::from_secs(6);
/// Without answers for this long the node is idle or the store may be down, which requests should be told.
const SILENCE: Duration = Duration::from_secs(2);
/// A limit that has neither changed nor held anything back for this long is lifted.
const UNUSED: Duration = Duration::from_secs(5);

/// A read that has landed.
pub(super) struct Answer {
    pub sent: Instant,
    /// The slots that were in use then, and how many of them were its own.
    pub company: usize,
    pub slots: usize,
}

pub(super) struct Congestion {
    /// `None` while nothing queues.
    slots: Option<f64>,
    /// What three reads in four take without a queue.
    usual: Duration,
    /// What it was before the store last seemed slow, and when that was. A queue that others have begun seems so at first.
    former: (Duration, Instant),
    /// The slots that have lately been in flight for each second that a read took.
    usual_pace: f64,
    /// What they have taken lately.
    latency: Duration,
    /// The slots in use and the pace when the limit began.
    onset: (f64, f64),
    /// The longest that a read has taken since then without being overtaken.
    worst: Duration,
    /// The slots that a read takes.
    each: f64,
    /// The answers since the last were judged, and how long each took.
    batch: Vec<(Answer, Duration)>,
    judged: Instant,
    /// When they were last in time, or the limit began, or a queue was too long to show what cuts do.
    timely: Instant,
    /// When any one was. A queue starts short, so its first answers are.
    quick: Option<Instant>,
    /// When the newest read that has landed was sent.
    newest: Instant,
    /// What the latest lone reads took, or `Duration::MAX` while they are in flight, and how many there have been.
    lone: (VecDeque<Duration>, usize),
    /// How many cuts in a row seem to have been in vain.
    doubts: u32,
    last_answer: Instant,
    cut: Instant,
    resized: Instant,
    /// When a read or a search was last held back.
    pub needed: Instant,
}

impl Congestion {
    pub fn new(now: Instant) -> Self {
        let (usual, each, (slots, usual_pace, onset, batch)) = (FIRST_USUAL, 1.0, Default::default());
        Self {
            each,
            slots,
            usual,
            former: (usual, now),
            usual_pace,
            latency: usual,
            onset,
            worst: Duration::ZERO,
            batch,
            judged: now,
            timely: now,
            quick: None,
            newest: now,
            lone: Default::default(),
            doubts: 0,
            last_answer: now,
            cut: now,
            resized: now,
            needed: now,
        }
    }

    /// How many reads may be in flight, and the time between two of them, if that is limited.
    pub fn limit(&mut self, now: Instant) -> Option<(f64, Duration)> {
        self.slots =
            self.slots.filter(|_| now - self.last_answer < IN_VAIN && now - self.resized.max(self.needed) < UNUSED);
        self.slots.map(|slots| (slots / self.each).max(LEAST)).map(|reads| (reads, self.latency.div_f64(reads)))
    }

    /// Whether there is a limit, and reads are being answered.
    pub fn is_moving(&mut self, now: Instant) -> bool {
        self.limit(now).is_some() && now - self.last_answer < SILENCE
    }

    /// Notes a read that joins so many slots in flight. If those are few, this returns its number among the lone reads.
    pub fn sent(&mut self, company: usize) -> Option<usize> {
        let (times, count) = &mut self.lone;
        (self.slots.is_none() && (company as f64) < ONSET).then(|| {
            times.truncate(LONE.0 - 1);
            times.push_front(Duration::MAX);
            *count += 1;
            *count
        })
    }

    /// Notes that a lone read has ended, in whatever way.
    pub fn ended(&mut self, number: usize, took: Duration) {
        let (times, count) = &mut self.lone;
        times.get_mut(*count - number).into_iter().for_each(|time| *time = took);
    }

    /// Whether company can be why reads take this long. Waiting for the lone ones matters, since the quickest land first.
    fn is_quicker_alone(&self, latency: Duration) -> bool {
        let times = &self.lone.0;
        times.iter().filter(|took| **took > latency.div_f64(LATE.0)).count() * LONE.0 <= times.len() * LONE.1
    }

    /// Notes an answer, after which so many reads are in flight, and so many wait.
    pub fn answered(&mut self, answer: Answer, (in_flight, waiting): (usize, usize), now: Instant) {
        self.limit(now);
        if now - std::mem::replace(&mut self.last_answer, now) >= SILENCE {
            (self.usual_pace, self.judged, self.timely) = (0.0, now, now);
            self.batch.clear();
        }
        // Those that were sent before a cut can't show what it did.
        let took = now - answer.sent;
        if took <= self.usual + LATE.1 {
            self.quick = Some(now);
        }
        self.note_wait(answer.sent, now);
        self.newest = self.newest.max(answer.sent);
        if answer.sent > self.cut {
            self.batch.push((answer, took));
        }
        if [BATCH, TRICKLE].iter().any(|least| self.batch.len() >= least.0 && now - self.judged >= least.1) {
            self.judge(in_flight as f64 * self.each, waiting as f64, now);
            self.batch.clear();
            self.judged = now;
        }
    }

    /// Notes that a read was given up, with so many in flight. A queue that was taken for a slow store can outgrow the
    /// patience of reads without making any answer late.
    pub fn timed_out(&mut self, sent: Instant, in_flight: usize, now: Instant) {
        if !self.note_wait(sent, now) {
            return;
        }
        self.timely = now;
        let held = in_flight as f64 * self.each;
        if self.is_in_doubt(now) && held > ONSET {
            self.begin((held, self.usual_pace), self.former.0, now);
            (self.slots, self.cut, self.resized) = (Some(LEAST), now, now);
        }
    }

    /// Notes how long a read has waited, unless it was overtaken. Says whether it may have been in a queue.
    fn note_wait(&mut self, sent: Instant, now: Instant) -> bool {
        let is_in_line = self.newest <= sent + OVERTAKEN;
        if is_in_line {
            self.worst = self.worst.max(now - sent);
        }
        is_in_line
    }

    /// Whether the store has only just been taken for slow.
    fn is_in_doubt(&self, now: Instant) -> bool {
        self.slots.is_none() && now - self.former.1 < IN_VAIN && self.former.0 < self.usual
    }

    /// Notes what a limit starts from.
    fn begin(&mut self, onset: (f64, f64), usual: Duration, now: Instant) {
        (self.onset, self.usual, self.timely, self.worst) = (onset, usual, now, Duration::ZERO);
    }

    fn judge(&mut self, held: f64, waiting: f64, now: Instant) {
        let count = self.batch.len();
        let latency = self.batch.select_nth_unstable_by_key(count * 3 / 4, |(_, took)| *took).1.1;
        let mean = |of: fn(&Answer) -> usize| {
            self.batch.iter().map(|(answer, _)| of(answer)).sum::<usize>() as f64 / count as f64
        };
        let (company, each) = (mean(|answer| answer.company), mean(|answer| answer.slots));
        let (pace, kept) =
            (company / latency.as_secs_f64().max(1e-3), (-(now - self.judged).div_duration_f64(MEMORY)).exp());
        let allowed_by = |usual: Duration, (times, more)| usual.mul_f64(times).max(usual + more);
        let allowed = allowed_by(self.usual, if self.slots.is_some() { STILL_LATE } else { LATE });
        self.usual_pace += (pace - self.usual_pace) * (1.0 - kept * kept);
        self.each = (self.each + each) / 2.0;
        self.latency = (self.latency + latency.min(allowed)) / 2;
        if latency <= allowed {
            self.timely = now;
            self.usual -= self.usual.saturating_sub(latency).mul_f64(1.0 - kept);
            if now - self.resized >= latency && self.slots.is_some_and(|slots| company >= 0.75 * slots) {
                let rounds = waiting * self.each / company;
                let growth = 1.0 + GROWTH * rounds.min(MOST_ROUNDS);
                (self.slots, self.resized) = (self.slots.map(|slots| slots * growth), now);
            }
            return;
        }
        // No read passes a queue quickly, unless that is just draining.
        let is_scattered = self.batch.iter().any(|(_, took)| *took < allowed.min(latency / 3));
        let is_in_vain = is_scattered && pace < FALLEN * self.onset.1 && latency * CURED > self.worst;
        self.doubts = if self.slots.is_some() && is_in_vain { self.doubts + 1 } else { 0 };
        let is_only_slow = match self.slots {
            None => {
                pace < (if is_scattered { 1.0 } else { FALLEN }) * self.usual_pace
                    || self.quick.is_none_or(|at| now - at > SILENCE + latency)
            }
            Some(_) => self.doubts >= 2 || now - self.timely > IN_VAIN,
        };
        let is_overtaken = now - self.newest < latency * 2 / 3;
        let usual = if self.is_in_doubt(now) { self.former.0 } else { self.usual };
        let fitting = (pace * allowed_by(usual, STILL_LATE).as_secs_f64() * CUT).max(LEAST);
        if is_only_slow {
            if self.slots.is_none() {
                self.former = (usual, now);
            }
            // The first of the slow answers are the least slow.
            (self.usual, self.usual_pace) = (latency.mul_f64(1.5), pace);
            (self.slots, self.resized) = (self.slots.map(|_| self.onset.0), now);
        } else if self.slots.is_some()
            || held > fitting.max(ONSET) && (latency > HARMLESS && !is_overtaken || self.is_quicker_alone(latency))
        {
            if self.slots.is_none() {
                self.begin((held, pace), usual, now);
            }
            (self.slots, self.cut, self.resized) = (Some(fitting), now, now);
        }
    }
}
