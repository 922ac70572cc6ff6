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
/// More of them than this that queue need no slow search to prove them a flood.
const RUSH: usize = 16;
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
    /// How many writes the other teams have.
    pub others: usize,
}

impl Load {
    fn is_bulky(&self) -> bool {
        self.bytes > LARGE.1 * self.inside
    }

    fn dominates(&self, searches: usize) -> bool {
        self.writes > DOMINANCE * (self.others + searches)
    }
}

/// A search that has ended.
pub(crate) struct Search {
    pub team: u32,
    pub took: Duration,
    pub cpu: Duration,
    /// It was one of so many of its team's.
    pub at_once: usize,
    /// How many were under way of teams other than this and the one that writes most.
    pub beside: usize,
}

pub(crate) struct FloodLimit {
    /// The moving median of what a search takes beyond its CPU time while there is no flood.
    usual: Duration,
    /// The limit, and when it ends.
    limit: Option<(f64, Instant)>,
    /// When the last search ended, and how many were under way then. Its own team's count as one.
    last_search: Option<(Instant, usize)>,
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

    /// Learns from a write. Large ones that queue beside frequent searches start a limit at once: waiting for a slow search on
    /// every node would take a third of a flood's first second.
    pub fn wrote(&mut self, cpu: Duration, waited: Duration, load: impl FnOnce() -> Option<Load>, now: Instant) {
        self.write_cpu = (self.write_cpu * 3 + cpu) / 4;
        self.waited = (self.waited * 15 + waited) / 16;
        if let Some((_, searches)) = self.last_search.filter(|&(at, _)| now - at < FREQUENT)
            && self.waited.min(waited) > STANDING_QUEUE
            && self.get(now) == usize::MAX
            && load().is_some_and(|load| load.is_bulky() && load.inside > RUSH && load.dominates(searches))
        {
            self.limit = Some((LARGE_AT_ONCE, now + KEPT));
        }
    }

    fn are_large(&self, load: &Load) -> bool {
        self.write_cpu > LARGE.0 || load.is_bulky()
    }

    fn is_flood(&self, load: &Load, searches: usize) -> bool {
        self.waited > if self.are_large(load) { SHORT_QUEUE } else { STANDING_QUEUE } && load.dominates(searches)
    }

    /// Learns from a search that read nothing from the store. One that takes twice the usual time starts a limit, which then
    /// settles where one in six takes half as long again: the node doesn't see all of a search's waits.
    pub fn searched(&mut self, Search { team, took, cpu, at_once, beside }: Search, load: Option<Load>, now: Instant) {
        // The writer's own searches wait for its tails, and may be a flood themselves.
        if load.as_ref().is_some_and(|load| load.team == team) {
            return;
        }
        // It has shared the cores with the others of its team.
        let cpu = cpu * at_once as u32;
        // Searches that run side by side have all met the same load, so they share one step.
        let step = |factor: f64| factor.powf(1.0 / at_once as f64);
        // What is usual must not follow a flood that is yet to be found out.
        let pace =
            if self.get(now) > 1 && load.as_ref().is_some_and(|load| load.dominates(beside + 1)) { 1.01 } else { 1.05 };
        let flood = load.filter(|load| self.is_flood(load, beside + 1));
        let is_frequent = self.last_search.replace((now, beside + 1)).is_some_and(|(last, _)| now - last < FREQUENT);
        // What is slow beside a single write is not slow because of the flood.
        if flood.as_ref().is_none_or(|flood| self.get(now) == 1 && flood.inside <= 1) {
            let factor = if took > self.usual + cpu { pace } else { 1.0 / pace };
            self.usual = self.usual.mul_f64(step(factor)).max(Duration::from_micros(100));
        }
        match flood {
            None => (self.limit, self.slow_since) = (None, None),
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
                let limit = match is_slow {
                    true => (limit.min(flood.inside as f64) * step(0.5)).clamp(1.0, most),
                    false => limit * step(1.15),
                };
                self.limit = Some((limit, now + KEPT));
            }
        }
    }
}
