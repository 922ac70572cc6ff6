//! How much computing each team may do on the event loop, which is the runtime's threads that serve the sockets.
//!
//! Handing a step to the pool and taking it back wakes two threads, which costs as much as a small search. A step that
//! runs where its request already is costs nothing more, but every socket waits for it. So each team may have a small
//! share of the loop's time, and all teams together a larger one. What is over either goes to the pool.
//! Moving bodies through sockets counts too. See `journal/event-loop.md`.

use std::time::Duration;

use tokio::time::Instant;

use crate::{Map, fair::Class};

/// One team's searches, and apart from them its writes.
const TEAM: Rate = Rate { one_in: 8, burst: Duration::from_millis(4) };
/// All teams.
const ALL: Rate = Rate { one_in: 3, burst: Duration::from_millis(6) };

const _: () = assert!(
    TEAM.one_in > 2 * ALL.one_in && TEAM.burst.as_millis() < ALL.burst.as_millis(),
    "one team leaves room for others, even if it both writes and searches"
);

/// A part of a thread's time, of which so much may be saved up and spent at once.
struct Rate {
    one_in: u32,
    burst: Duration,
}

/// It keeps the time by which each share will have paid for what it has used, and has no clock of its own.
pub(crate) struct LoopShare {
    threads: u32,
    all: Instant,
    teams: Map<(Class, u32), Instant>,
    sweep_at: usize,
}

impl LoopShare {
    pub fn new(threads: usize, now: Instant) -> Self {
        Self { threads: threads as u32, all: now, teams: Map::default(), sweep_at: 0 }
    }

    pub fn has_room(&self, class: Class, team: u32, now: Instant) -> bool {
        let has_room = |paid: Instant, rate: Rate| paid < now + rate.burst * rate.one_in;
        has_room(self.all, ALL) && self.teams.get(&(class, team)).is_none_or(|paid| has_room(*paid, TEAM))
    }

    pub fn charge(&mut self, class: Class, team: u32, cpu: Duration, now: Instant) {
        if self.teams.len() >= self.sweep_at {
            self.teams.retain(|_, paid| *paid > now);
            self.sweep_at = 2 * self.teams.len() + 64;
        }
        for (paid, rate) in [(&mut self.all, ALL), (self.teams.entry((class, team)).or_insert(now), TEAM)] {
            *paid = now.max(*paid) + cpu * rate.one_in / self.threads;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLICE: Duration = Duration::from_millis(1);

    /// Offers the teams each millisecond of 24 s in turn, and returns how many they took.
    fn taken(share: &mut LoopShare, now: &mut Instant, teams: u32) -> u32 {
        let mut taken = 0;
        for team in (0..teams).cycle().take(24_000) {
            let has_room = share.has_room(Class::Ingest, team, *now);
            *now += SLICE;
            if has_room {
                share.charge(Class::Ingest, team, SLICE, *now);
                taken += 1;
            }
        }
        taken
    }

    #[test]
    fn a_team_gets_an_eighth_of_the_loop_and_all_a_third() {
        let mut now = Instant::now();
        let mut share = LoopShare::new(1, now);
        assert!((3_000..3_010).contains(&taken(&mut share, &mut now, 1)));
        assert!(share.has_room(Class::Search, 0, now) && share.has_room(Class::Ingest, 1, now));
        assert!((7_990..8_010).contains(&taken(&mut share, &mut now, 5_000)));
        assert!(share.teams.len() < 100, "teams that have paid are forgotten");
    }
}
