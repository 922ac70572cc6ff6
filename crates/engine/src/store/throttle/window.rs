//! How many reads a node may have in flight to one endpoint, with no clock of its own.
//!
//! Nodes share the store's limit or its link, and don't know what it is or how many share it. So each takes some off its window
//! for a read that is refused or queues, and adds a little for an answer. There is a window only on proof that reads are too
//! many: the store has refused some, their packets [keep queuing](Queuing), or a [`Probe`] has made them quicker. A store that is only slow
//! gives none of these. See `journal/store-limiter.md`.

use std::time::Duration;

use tokio::time::Instant;

use super::{
    probe::{Probe, Verdict},
    queuing::Queuing,
    reads::{NOISE, Reads, Sent},
};

/// What an answer adds for each round of reads that waits, up to so many. That is the share of reads that is refused once the
/// window has settled.
pub(super) const GAIN: f64 = 1.0 / 16.0;
const MOST_ROUNDS: f64 = 3.0;
/// On a full link nothing is refused, so a node with a long backlog can take its share sooner.
const MOST_ROUNDS_QUEUING: f64 = 8.0;
/// Refused or queued reads count once they are this far ahead of what answers make up for, which chance failures never are.
pub(super) const ONSET: f64 = 6.0;
/// A node with a smaller window would hold up every search that it has a part in.
const LEAST: f64 = 2.0;
/// Some stores refuse everything for the rest of a second. So refusals leave this share of the reads that were in
/// flight to some purpose.
const KEPT: f64 = 0.75;
/// What averages are taken over.
const MEMORY: Duration = Duration::from_secs(1);
/// A store that has answered no read for this long is not busy but down, and requests should be told so.
const SILENCE: Duration = Duration::from_millis(1_500);
/// The window ends when it has held no read back for this long.
const IDLE: Duration = Duration::from_secs(5);
/// It also ends when the store has taken all its reads for this long. It would take far longer to grow to what a burst needs.
const CALM: Duration = Duration::from_secs(3);
/// The store takes them all until refusals and delays are the first ahead of what answers make up for, at the second for each.
/// Chance failures stay under that, and a window that has settled loses three times as much.
const STRAIN: (f64, f64) = (3.0, GAIN / 3.0);
/// It also ends this long after the last proof, since the store may have turned slower meanwhile. A queue that is still there is found again.
const PROOF_LASTS: Duration = Duration::from_secs(60);
/// A read waits for its own node twice: to be sent, and to be taken in.
const OWN_WAITS: u32 = 2;
/// A store that has refused reads is sent no second copies for this long.
const SPARED: Duration = Duration::from_secs(60);
/// The usual time before any is known.
const FIRST_USUAL: Duration = Duration::from_millis(100);

/// What shows that reads are too many.
pub(crate) enum Proof {
    Refusals,
    Packets,
    Probe,
}

impl Proof {
    pub const NAMES: [&str; 3] = ["refusals", "packets", "probe"];
}

pub(super) struct Window {
    /// `None` while the store takes all that it is sent.
    size: Option<f64>,
    /// Whether the store has refused reads since there is a window.
    pub is_refused: bool,
    probe: Option<Probe>,
    /// When the last one ended.
    probed: Instant,
    reads: Reads,
    queuing: Queuing,
    /// Since when reads have seemed to queue.
    suspected: Option<Instant>,
    /// Refusals, less what answers have made up for.
    debt: f64,
    /// What refusals and delays have lately taken off the window, and when that was last more than chance.
    strain: f64,
    last_strained: Instant,
    /// The mean number of reads in flight that were answered.
    useful: f64,
    /// How long an answer takes: lately, and without a queue.
    pub latency: Duration,
    usual: Duration,
    /// How long the node itself has lately been held up. Fewer reads cure none of that.
    pub own_delay: Duration,
    /// How often each [`Proof`] has opened it.
    pub opened: [u64; Proof::NAMES.len()],
    last_reply: Instant,
    /// When the store last answered, or began to refuse.
    last_answer: Instant,
    last_full: Instant,
    last_proof: Instant,
    is_down: bool,
    /// When a second copy was last sent, and when the store last refused more reads than chance would.
    pub last_copy: Option<Instant>,
    last_refusal: Option<Instant>,
    /// Second copies were given up for it at this time. What becomes of the reads until then says nothing about later ones.
    spared: Option<Instant>,
}

impl Window {
    pub fn new(now: Instant) -> Self {
        Self {
            size: None,
            is_refused: false,
            probe: None,
            probed: now,
            reads: Reads::new(now),
            queuing: Queuing::default(),
            suspected: None,
            debt: 0.0,
            strain: 0.0,
            last_strained: now,
            useful: 0.0,
            latency: FIRST_USUAL / 2,
            usual: FIRST_USUAL,
            own_delay: Duration::ZERO,
            opened: Default::default(),
            last_reply: now,
            last_answer: now,
            last_full: now,
            last_proof: now,
            is_down: false,
            last_copy: None,
            last_refusal: None,
            spared: None,
        }
    }

    pub fn size(&mut self, now: Instant) -> Option<f64> {
        // A store that answers nothing has not shown that it takes all.
        let is_calm = self.last_answer.saturating_duration_since(self.last_strained) > CALM;
        let is_over = is_calm || now - self.last_full > IDLE || now - self.last_proof > PROOF_LASTS;
        if self.size.is_some() && self.probe.is_none() && is_over {
            self.lift();
        }
        self.probe.as_ref().map(|probe| probe.size(now)).or(self.size)
    }

    pub fn takes_copies(&mut self, now: Instant) -> bool {
        self.size(now).is_none() && self.last_refusal.is_none_or(|at| now - at > SPARED)
    }

    /// How many times longer than usual answers take.
    pub fn stretch(&self) -> f64 {
        self.latency.div_duration_f64(self.usual + self.noise()).max(1.0)
    }

    /// Whether reads are known to be too many, and not only suspected to be.
    pub fn is_proven(&self) -> bool {
        self.size.is_some()
    }

    pub fn is_probing(&self) -> bool {
        self.probe.is_some()
    }

    pub fn is_answering(&self, now: Instant) -> bool {
        now - self.last_answer < SILENCE
    }

    fn lift(&mut self) {
        (self.size, self.debt, self.is_refused) = (None, 0.0, false);
    }

    fn add_strain(&mut self, cut: f64, now: Instant) {
        self.strain = (self.strain + cut).min(2.0 * STRAIN.0);
        if self.strain >= STRAIN.0 && cut > 0.0 {
            self.last_strained = now;
        }
    }

    /// The longest that a read takes without a queue.
    fn in_time(&self) -> Duration {
        self.usual * 3 / 2 + self.noise()
    }

    fn noise(&self) -> Duration {
        NOISE + OWN_WAITS * self.own_delay
    }

    /// A window deals with a short queue by itself.
    fn overdue(&self) -> Duration {
        self.in_time() + if self.is_proven() { 5 * NOISE } else { Duration::ZERO }
    }

    /// Notes that a read or a search was held back.
    pub fn held_back(&mut self, now: Instant) {
        self.last_full = now;
    }

    pub fn send(&mut self, is_background: bool, now: Instant) -> Sent {
        self.reads.send(is_background, now)
    }

    /// Notes that a read has ended, in whatever way.
    pub fn ended(&mut self, read: Sent, now: Instant) {
        self.reads.ended(read, now);
        if let Some(probe) = &mut self.probe {
            probe.ended(read, now);
        }
    }

    /// Begins or ends a probe, if it is time to.
    pub fn review(&mut self, now: Instant) {
        let overdue = self.overdue();
        let Some(probe) = &mut self.probe else {
            // After the node itself was held up, its reads seem overdue until it has looked at their answers. So that must last.
            let nearly = overdue - NOISE;
            let seems_so = now - self.probed > nearly && self.reads.seem_to_queue(nearly, self.size, now);
            self.suspected = seems_so.then(|| self.suspected.unwrap_or(now));
            if self.suspected.take_if(|since| now - *since >= NOISE).is_some() {
                (self.probe, self.last_full) = (Some(Probe::new(&self.reads, now)), now);
            }
            return;
        };
        match probe.verdict(&self.reads, overdue, self.size.is_some(), now) {
            None => return,
            Some(Verdict::Pause) => {}
            Some(Verdict::Queue(rate, time)) => {
                // The queue may first have been taken for a slow store.
                self.usual = self.usual.min(time);
                self.opened[Proof::Probe as usize] += 1;
                (self.size, self.last_proof) = (Some(LEAST.max(rate * self.usual.as_secs_f64())), now);
            }
            Some(Verdict::Slow(time)) => {
                self.usual = self.usual.max(time);
                self.lift();
            }
        }
        (self.probe, self.probed, self.latency) = (None, now, self.usual);
        self.last_strained = now;
    }

    /// Notes an answer, whose request's round trip `queued` for so long. Windows grow by how many rounds of reads wait for
    /// them, so they settle where all nodes' reads wait alike.
    pub fn answered(&mut self, read: Sent, took: Duration, queued: Duration, waiting: usize, now: Instant) {
        let (kept, overdue, is_queued) = (self.age(now), self.overdue(), queued > NOISE + self.own_delay);
        self.reads.answered(read, overdue - NOISE, now);
        self.useful += took.min(MEMORY).div_duration_f64(MEMORY);
        self.latency = (self.latency * 15 + took) / 16;
        (self.last_answer, self.is_down) = (now, false);
        self.debt = (self.debt - GAIN).max(0.0);
        if is_queued {
            self.last_proof = now;
        }
        // Reads that are overdue as well need not go on queuing, and during a probe they can't.
        if self.queuing.ends_round(read.0, is_queued, now)
            && (self.probe.is_some() || (self.size.is_none() && self.queuing.has_stood() && self.reads.are_many()))
        {
            (self.size, self.probe) = (Some(self.reads.flying().len() as f64), None);
            (self.last_full, self.probed, self.last_strained) = (now, now, now);
            self.opened[Proof::Packets as usize] += 1;
        }
        if let Some(probe) = &mut self.probe {
            return probe.answered(read, took, overdue, now);
        }
        // Only a probe raises the usual time, or a queue would come to seem usual. One answer lowers it little.
        self.usual -= self.usual.saturating_sub(self.latency).mul_f64((1.0 - kept).min(0.02));
        // A round of such answers leaves as many reads as would have come in time, or half if their packets queued.
        // A store that refuses says itself what is too much.
        let late = if self.is_refused { 0.0 } else { 1.0 - self.in_time().div_duration_f64(took) };
        let cut = late.max(if is_queued { 0.5 } else { 0.0 });
        self.strain = (self.strain - STRAIN.1).max(0.0);
        self.add_strain(cut, now);
        if let Some(size) = &mut self.size {
            let most = if self.is_refused { MOST_ROUNDS } else { MOST_ROUNDS_QUEUING };
            *size = LEAST.max(*size + GAIN * (waiting as f64 / *size).min(most) - cut);
        }
    }

    /// Returns how long the read should keep its place, if the window can't shrink.
    pub fn refused(&mut self, read: Sent, now: Instant) -> Duration {
        self.age(now);
        if Some(read.0) <= self.spared {
            return Duration::ZERO;
        }
        self.add_strain(1.0, now);
        self.debt = (self.debt + 1.0).min(ONSET);
        // Second copies are half of the reads, and the store may well take the others.
        if self.debt >= ONSET && self.takes_copies(now) && self.last_copy.is_some_and(|at| now - at < self.in_time()) {
            (self.debt, self.last_refusal, self.spared) = (0.0, Some(now), Some(now));
            return Duration::ZERO;
        }
        if self.debt >= ONSET {
            (self.probe, self.last_refusal) = (None, Some(now));
        }
        if self.debt >= ONSET || self.is_refused {
            self.last_proof = now;
        }
        let size = match self.size(now) {
            _ if !self.is_refused && (self.debt < ONSET || self.is_down) => return Duration::ZERO,
            Some(_) if self.is_refused && self.last_full.saturating_duration_since(self.last_answer) > SILENCE => {
                self.lift();
                self.is_down = true;
                return Duration::ZERO;
            }
            Some(size) => size,
            None => {
                (self.last_answer, self.last_full) = (now, now);
                self.opened[Proof::Refusals as usize] += 1;
                self.reads.flying().len() as f64
            }
        };
        let least = LEAST.max(size.min(KEPT * self.useful));
        (self.size, self.is_refused) = (Some(least.max(size - 1.0)), true);
        if size - 1.0 < least { self.latency } else { Duration::ZERO }
    }

    /// Returns the share of the past that is kept.
    fn age(&mut self, now: Instant) -> f64 {
        let kept = (-(now - std::mem::replace(&mut self.last_reply, now)).div_duration_f64(MEMORY)).exp();
        self.useful *= kept;
        kept
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether it opens a window if so many reads are kept in flight for so many rounds.
    fn is_proof((reads, rounds): (usize, u32), took_ms: u64, queued_ms: u64) -> bool {
        let (start, [took, queued]) = (Instant::now(), [took_ms, queued_ms].map(Duration::from_millis));
        let mut window = Window::new(start);
        let mut flying = Vec::from_iter((0..reads).map(|_| window.send(false, start)));
        for now in (1..=rounds).map(|round| start + took * round) {
            for read in &mut flying {
                window.answered(*read, took, queued, 0, now);
                window.ended(*read, now);
                *read = window.send(false, now);
            }
        }
        window.is_proven()
    }

    #[test]
    fn packets_that_keep_queuing_prove_a_full_link_and_late_answers_do_not() {
        assert!(is_proof((20, 3), 400, 150));
        assert!(is_proof((20, 3), 150, 80), "a link with a short queue drops packets before answers are late");
        assert!(!is_proof((20, 9), 400, 40));
    }

    #[test]
    fn neither_a_stall_nor_a_queue_that_others_make_proves_it() {
        assert!(!is_proof((200, 1), 400, 300));
        assert!(!is_proof((8, 20), 400, 300));
    }
}
