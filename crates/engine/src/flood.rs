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
/// The limit ends so long after another team's last search.
const KEPT: Duration = Duration::from_secs(10);
/// Writes that take more CPU time than this fill a node so many at a time.
const LARGE: (Duration, f64) = (Duration::from_millis(1), 2.0);
/// With searches this close together, a limit that is too low soon rises.
const FREQUENT: Duration = Duration::from_millis(500);

/// What is at a node's doors, inside or waiting.
pub(crate) struct Load {
    /// The team with the most writes, how many it has, and how many of those are inside.
    pub team: u32,
    pub writes: usize,
    pub inside: usize,
    /// How many requests there are in all.
    pub requests: usize,
    /// The mean time that writes have lately waited, at the door and for their turns.
    pub waited: Duration,
}

impl Load {
    fn is_flood(&self) -> bool {
        self.waited > STANDING_QUEUE && self.writes > DOMINANCE * self.requests.saturating_sub(self.writes)
    }
}

pub(crate) struct FloodLimit {
    /// The moving median of what a search takes beyond its CPU time while there is no flood.
    usual: Duration,
    /// The limit, and when it ends.
    limit: Option<(f64, Instant)>,
    last_search: Option<Instant>,
    /// The moving mean of a write's CPU time, on all nodes.
    write_cpu: Duration,
}

impl Default for FloodLimit {
    fn default() -> Self {
        Self { usual: Duration::from_millis(1), limit: None, last_search: None, write_cpu: Duration::ZERO }
    }
}

impl FloodLimit {
    /// The most writes that one team may have inside.
    pub fn get(&self, now: Instant) -> usize {
        self.limit.filter(|(_, end)| now < *end).map_or(usize::MAX, |(limit, _)| limit as usize)
    }

    pub fn wrote(&mut self, cpu: Duration) {
        self.write_cpu = (self.write_cpu * 3 + cpu) / 4;
    }

    /// Learns from a search that read nothing from the store. One that takes twice the usual time starts a limit, which then
    /// settles where one in six takes half as long again: the node doesn't see all of a search's waits.
    pub fn searched(&mut self, team: u32, took: Duration, cpu: Duration, load: Option<Load>, now: Instant) {
        let flood = load.filter(Load::is_flood);
        let is_frequent = self.last_search.replace(now).is_some_and(|last| now - last < FREQUENT);
        // What is slow beside a single write is not slow because of the flood.
        if flood.is_none() || self.get(now) == 1 {
            let factor = if took > self.usual + cpu { 1.05 } else { 1.0 / 1.05 };
            self.usual = self.usual.mul_f64(factor).max(Duration::from_micros(100));
        }
        match flood {
            None => self.limit = None,
            Some(flood) if flood.team == team => {}
            Some(flood) => {
                let limit = self.limit.filter(|(_, end)| now < *end).map_or(f64::INFINITY, |(limit, _)| limit);
                let borne = if limit < flood.writes as f64 { 1.5 } else { 2.0 };
                let is_slow = took > (self.usual + cpu).mul_f64(borne);
                // Halving its way down to what large writes need would take several more slow searches.
                let most = if limit.is_infinite() && is_frequent && self.write_cpu > LARGE.0 { LARGE.1 } else { limit };
                let limit =
                    if is_slow { (limit.min(flood.inside as f64) / 2.0).clamp(1.0, most) } else { limit * 1.15 };
                self.limit = Some((limit, now + KEPT));
            }
        }
    }
}
