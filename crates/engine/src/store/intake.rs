//! How many searches to let in while the store limits reads, with no clock of its own.
//!
//! A search that is let in must get its reads soon, or its client asks again and they are wasted. But most of them are made
//! later, and on other nodes, so a short queue here proves little. Instead a node lets in one search for every so many
//! reads that its window passes, and moves that price until about one round of reads is waiting.

use std::time::Duration;

use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

use crate::Overloaded;

/// The rounds of reads that should be waiting, which keep the store busy, and the most at which a search is let in.
const AIM: f64 = 0.9;
const MOST: f64 = 2.0;
/// The price at first, in reads, and its bounds.
const FIRST_PRICE: f64 = 100.0;
const PRICES: (f64, f64) = (2.0, 5_000.0);
/// How fast it follows a backlog that is one round off, in parts a second. At first it is a guess, and moves so many times faster.
const AGILITY: f64 = 0.7;
const FIRST_HASTE: f64 = 4.0;
/// The share of it that is asked when no read waits.
const WHEN_IDLE: f64 = 0.3;
/// It moves only for so long after a refusal. A backlog that is short for lack of searches says nothing about it.
const TELLING: Duration = Duration::from_secs(1);
/// Longer hints would leave the store idle at the end of a burst.
const HINTS: (Duration, Duration) = (Duration::from_millis(100), Duration::from_millis(600));
/// A team floods when it leads by the first of these in a [`Vote`] of the searches.
const FLOOD: (u32, u32) = (16, 64);

pub(super) struct Intake {
    price: f64,
    /// When the backlog that it found had gone, which says nothing about the price.
    began: Option<Instant>,
    /// In rounds, since it was last noted.
    backlog: (f64, Instant),
    admitted: Instant,
    has_admitted: bool,
    refused: Option<Instant>,
    /// What the next search pays of the price. It is random, or all nodes would let theirs in at once.
    share: f64,
    /// The team that searches most.
    busiest: Vote<u32>,
    seed: u64,
}

impl Intake {
    pub fn new(now: Instant) -> Self {
        Self {
            price: FIRST_PRICE,
            began: None,
            backlog: (0.0, now),
            admitted: now,
            has_admitted: false,
            refused: None,
            share: 1.0,
            busiest: Vote::new(FLOOD),
            seed: 0,
        }
    }

    /// Notes how many rounds of searches' reads are waiting.
    pub fn note(&mut self, rounds: f64, now: Instant) {
        let (before, since) = std::mem::replace(&mut self.backlog, (rounds, now));
        self.began = self.began.filter(|_| self.has_admitted || rounds <= MOST).or((rounds <= MOST).then_some(now));
        if let Some(began) = self.began.filter(|_| self.is_refusing(now)) {
            let haste = (FIRST_HASTE / (1.0 + (now - began).as_secs_f64())).max(1.0);
            let change = (before.min(MOST) - AIM) * AGILITY * haste * (now - since).min(TELLING).as_secs_f64();
            self.price = (self.price * change.exp()).clamp(PRICES.0, PRICES.1);
        }
    }

    /// Decides on a search, where the window passes one read in each `gap`.
    pub fn admit(&mut self, team: u32, gap: Duration, now: Instant) -> Result<(), Overloaded> {
        self.seed = xxh3_64(&(self.seed ^ self.price.to_bits() ^ gap.as_nanos() as u64).to_le_bytes());
        let (random, (backlog, _)) = (self.seed as f64 / u64::MAX as f64, self.backlog);
        if self.is_beside_a_flood(team) {
            return Ok(());
        }
        let spacing = gap.mul_f64(self.price * self.share * (WHEN_IDLE + (1.0 - WHEN_IDLE) * backlog / AIM));
        match (now - self.admitted).checked_sub(spacing).filter(|_| backlog <= MOST) {
            Some(late) => {
                (self.admitted, self.share) = (now - late.min(spacing), 2.0 * random);
                self.has_admitted = true;
                Ok(())
            }
            None => {
                self.refused = Some(now);
                Err(Overloaded { retry_after: HINTS.0 + (HINTS.1 - HINTS.0).mul_f64(random) })
            }
        }
    }

    pub fn is_refusing(&self, now: Instant) -> bool {
        self.refused.is_some_and(|at| now - at < TELLING)
    }

    /// Teams take turns at the window, so the others' reads need not wait behind those of one that floods it.
    fn is_beside_a_flood(&mut self, team: u32) -> bool {
        let is_beside = self.busiest.leader().is_some_and(|busiest| busiest != team);
        self.busiest.vote(team, 1);
        is_beside
    }
}

/// Finds who has had over two in three of the latest votes.
pub(super) struct Vote<T> {
    ahead: T,
    lead: u32,
    /// The lead that decides, and the most that there can be.
    bounds: (u32, u32),
}

impl<T: Copy + Default + PartialEq> Vote<T> {
    pub fn new(bounds: (u32, u32)) -> Self {
        Self { ahead: T::default(), lead: 0, bounds }
    }

    pub fn vote(&mut self, chosen: T, votes: u32) {
        (self.ahead, self.lead) = match self.lead.checked_sub(2 * votes) {
            _ if chosen == self.ahead => (chosen, (self.lead + votes).min(self.bounds.1)),
            Some(less) => (self.ahead, less),
            None => (chosen, votes),
        };
    }

    pub fn leader(&self) -> Option<T> {
        (self.lead >= self.bounds.0).then_some(self.ahead)
    }
}
