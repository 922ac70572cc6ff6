//! What each team is sending to this writer: refuses at once what would only time out in the queue, and tells the
//! ledger when the team needs more writers.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

use super::Writing;
use crate::{
    Error,
    base::fault::Outcome,
    ledger::{TeamCommand, TeamId},
};

/// The bytes a second that one writer should take from one team: for each of its cores, and at most. Less would
/// spread the load more evenly, but every search asks each of its team's writers, and requests are cut into more parts.
const WRITER_RATE: (u64, u64) = (5 << 20, 12 << 20);
/// A team is offering far more than that when a window brings this many times as much, in this many parts at least.
const SURGE: (u64, u32) = (3, 8);
/// A writer is swamped while it gets so many times that for about a second.
const SWAMPED: u64 = 2;
const WINDOW: Duration = Duration::from_millis(400);
/// A lane takes no more parts while this many bytes wait in it, which is about half a second of work.
const MAX_WAITING: usize = 32 << 20;

#[derive(Default)]
pub struct Inflow {
    windows: Mutex<BTreeMap<TeamId, Window>>,
    waiting: Mutex<BTreeMap<(TeamId, u32), usize>>,
}

struct Window {
    began: Instant,
    bytes: u64,
    parts: u32,
    /// The fewest writers that any of their gateways shared the team among.
    width: u32,
    /// The bytes a second of the last few windows before it.
    usual: u64,
}

impl Inflow {
    /// Counts a part. At the end of a window with enough of them, returns the window's bytes a second, and its width.
    fn count(&self, team: TeamId, width: u32, bytes: usize) -> Option<(u64, u32)> {
        let new = || Window { began: Instant::now(), bytes: 0, parts: 0, width, usual: 0 };
        let mut windows = self.windows.lock();
        let window = windows.entry(team).or_insert_with(new);
        // One large span is not a rate.
        (window.bytes, window.parts) = (window.bytes + bytes.min(1 << 20) as u64, window.parts + 1);
        window.width = window.width.min(width);
        let ended = (window.began.elapsed() >= WINDOW).then(|| std::mem::replace(window, new()))?;
        let rate = (ended.bytes as f64 / ended.began.elapsed().as_secs_f64()) as u64;
        window.usual = (3 * ended.usual + rate) / 4;
        (ended.parts >= SURGE.1).then_some((rate, ended.width))
    }
}

impl Writing {
    pub fn writer_rate(&self) -> u64 {
        let config = &self.cx.config;
        let usual = config.writer_rate.unwrap_or((WRITER_RATE.0 * config.cores as u64).min(WRITER_RATE.1));
        if config.ingests_on_few { 2 * usual } else { usual }
    }

    pub(super) fn is_swamped_by(&self, team: TeamId) -> bool {
        self.inflow.windows.lock().get(&team).is_some_and(|window| window.usual > SWAMPED * self.writer_rate())
    }

    /// Lets a part of a team that has `width` writers into a lane, where it counts until the result is dropped.
    pub(super) fn let_in(self: &Arc<Self>, lane: (TeamId, u32), width: u32, bytes: usize) -> Outcome<impl Sized> {
        let (inflow, team, writer_rate) = (&self.inflow, lane.0, self.writer_rate());
        self.tails.standbys.note_width(team, width);
        if let Some((rate, shared_by)) =
            inflow.count(team, width, bytes).filter(|&(rate, _)| rate > SURGE.0 * writer_rate)
        {
            let writers = u64::from(shared_by.max(1)).min(self.members.placement().roster.members.len() as u64);
            let rate = rate * writers;
            if rate > 2 * writer_rate * u64::from(width) {
                let writing = self.clone();
                tokio::spawn(
                    async move { writing.ledger.propose(team, TeamCommand::Offered { rate, writer_rate }).await },
                );
            }
        }
        let mut waiting = inflow.waiting.lock();
        let waiting = waiting.entry(lane).or_default();
        if *waiting > MAX_WAITING {
            return Err(Error::BUSY.into());
        }
        *waiting += bytes;
        Ok(scopeguard::guard((), move |()| _ = inflow.waiting.lock().entry(lane).and_modify(|sum| *sum -= bytes)))
    }
}

#[tokio::test(start_paused = true)]
async fn what_came_before_a_team_widened_is_not_taken_for_each_new_writers_share() {
    let inflow = Inflow::default();
    assert!((0..9).all(|_| inflow.count(1, 1, 100).is_none()));
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(inflow.count(1, 20, 100), Some((1_000, 1)));
}
