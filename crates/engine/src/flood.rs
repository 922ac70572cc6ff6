//! Limits how many of one team's writes are let in at once, while they slow other teams' searches.
//!
//! Fair turns don't reach the sockets, Raft and the kernel's queues for cores. Those serve in order of arrival, and a search
//! crosses them about ten times. What it waits there grows with the number of writes under way, so the door lowers that
//! number until searches are quick again. Writes that are inside are never held up. See `journal/scheduler.md`.

use std::time::Duration;

use tokio::time::Instant;

/// A team floods a node if it has so many times the requests there that all others have together,
const DOMINANCE: usize = 3;
/// and writes wait longer than this for their turns. Those of a team that the node keeps up with hardly wait.
const STANDING_QUEUE: Duration = Duration::from_millis(10);
/// Large writes spend most of their waits in sockets, which nothing times. So this is enough for them, once two searches in a row are slow.
const SHORT_QUEUE: Duration = Duration::from_millis(2);
/// The limit ends so long after another team's last search.
const KEPT: Duration = Duration::from_secs(10);
/// Writes are large if they take more CPU time than this, or hold more memory.
const LARGE: (Duration, usize) = (Duration::from_millis(1), 1 << 20);
/// So many of those at a time fill a node.
const LARGE_AT_ONCE: f64 = 2.0;
/// With searches this close together, a limit that is too low soon rises.
const FREQUENT: Duration = Duration::from_millis(500);

/// What is at a node's doors, inside or waiting.
pub(crate) struct Load {
    /// The team with the most writes, how many it has, and how many of those are inside.
    pub team: u32,
    pub writes: usize,
    pub inside: usize,
    /// The memory that those hold.
    pub bytes: usize,
    /// How many requests the other teams have.
    pub others: usize,
}

/// A search that has ended.
pub(crate) struct Search {
    pub team: u32,
    pub took: Duration,
    pub cpu: Duration,
    /// It was one of so many of its team's.
    pub at_once: usize,
}

pub(crate) struct FloodLimit {
    /// The moving median of what a search takes beyond its CPU time while there is no flood.
    usual: Duration,
    /// The limit, and when it ends.
    limit: Option<(f64, Instant)>,
    last_search: Option<Instant>,
    /// When the first of the present run of slow searches ended.
    slow_since: Option<Instant>,
    /// The moving mean of a write's CPU time, on all nodes.
    write_cpu: Duration,
    /// That of the time that it waits, at the door and for its turns.
    waited: Duration,
}

impl Default for FloodLimit {
    fn default() -> Self {
        let (limit, last_search, slow_since, write_cpu, waited) = Default::default();
        Self { usual: Duration::from_millis(1), limit, last_search, slow_since, write_cpu, waited }
    }
}

impl FloodLimit {
    /// The most writes that one team may have inside.
    pub fn get(&self, now: Instant) -> usize {
        self.limit.filter(|(_, end)| now < *end).map_or(usize::MAX, |(limit, _)| limit as usize)
    }

    pub fn wrote(&mut self, cpu: Duration, waited: Duration) {
        self.write_cpu = (self.write_cpu * 3 + cpu) / 4;
        self.waited = (self.waited * 15 + waited) / 16;
    }

    fn are_large(&self, load: &Load) -> bool {
        self.write_cpu > LARGE.0 || load.bytes > LARGE.1 * load.inside
    }

    fn is_flood(&self, load: &Load) -> bool {
        self.waited > if self.are_large(load) { SHORT_QUEUE } else { STANDING_QUEUE }
            && load.writes > DOMINANCE * load.others
    }

    /// Learns from a search that read nothing from the store. One that takes twice the usual time starts a limit, which then
    /// settles where one in six takes half as long again: the node doesn't see all of a search's waits.
    pub fn searched(&mut self, Search { team, took, cpu, at_once }: Search, load: Option<Load>, now: Instant) {
        if self.get(now) < usize::MAX && load.as_ref().is_some_and(|load| load.team == team) {
            return;
        }
        // It has shared the cores with the others of its team.
        let cpu = cpu * at_once as u32;
        let flood = load.filter(|load| self.is_flood(load));
        let is_frequent = self.last_search.replace(now).is_some_and(|last| now - last < FREQUENT);
        // What is slow beside a single write is not slow because of the flood.
        if flood.as_ref().is_none_or(|flood| self.get(now) == 1 && flood.inside <= 1) {
            let factor = if took > self.usual + cpu { 1.05 } else { 1.0 / 1.05 };
            self.usual = self.usual.mul_f64(factor).max(Duration::from_micros(100));
        }
        match flood {
            None => (self.limit, self.slow_since) = (None, None),
            Some(flood) if flood.team == team => {}
            Some(flood) => {
                let limit = self.limit.filter(|(_, end)| now < *end).map_or(f64::INFINITY, |(limit, _)| limit);
                let borne = if limit < flood.writes as f64 { 1.5 } else { 2.0 };
                let is_slow = took > (self.usual + cpu).mul_f64(borne);
                self.slow_since = is_slow.then(|| self.slow_since.unwrap_or(now));
                let is_second = self.slow_since.is_some_and(|since| since + took <= now);
                if limit.is_infinite() && self.waited <= STANDING_QUEUE && !is_second {
                    return;
                }
                // Halving its way down to what large writes need would take several more slow searches.
                let most =
                    if limit.is_infinite() && is_frequent && self.are_large(&flood) { LARGE_AT_ONCE } else { limit };
                // Searches that run side by side have all met the same limit, so they share one step.
                let step = |factor: f64| factor.powf(1.0 / at_once as f64);
                let limit = match is_slow {
                    true => (limit.min(flood.inside as f64) * step(0.5)).clamp(1.0, most),
                    false => limit * step(1.15),
                };
                self.limit = Some((limit, now + KEPT));
            }
        }
    }
}
