//! What each team is sending to this writer: refuses at once what would only time out in the queue, and tells the
//! ledger when the team needs more writers. Gateways hear of those with their next commit, which may be stuck here, so their parts are sent back.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

use super::{Writing, writer::Write};
use crate::{
    Error,
    base::fault::{Fault, Outcome},
    ledger::{TeamCommand, TeamId, writers_for},
};

/// The bytes a second that one writer should take from one team: for each of its cores, and at most. Less would
/// spread the load more evenly, but every search asks each of its team's writers, and requests are cut into more parts.
const WRITER_RATE: (u64, u64) = (5 << 20, 12 << 20);
/// A team is offering far more than that when a window brings this many times as much, in this many parts at least. Half of that is
/// enough if it has only one writer, as every team has at first.
const SURGE: (u64, u32) = (3, 8);
/// A writer is swamped while it gets so many times that for about a second.
const SWAMPED: u64 = 2;
const WINDOW: Duration = Duration::from_millis(400);
/// A window ends after this long if it has brought a whole one's surge.
const SHORTEST_WINDOW: Duration = Duration::from_millis(100);
/// A writer that has stalled, or stands in for another, gets seconds of parts at once. Taken for each writer's share, that would
/// triple the nodes that every search calls. So a team's rate is a mean over a second for each of its writers, up to so many.
const LONGEST_MEAN: u32 = 8;
/// For this long after it has had a team widened, a writer sends parts back. No team narrows so soon.
const NEWS: Duration = Duration::from_secs(3);
/// A lane takes no more parts while this many bytes wait in it, which is about half a second of work.
const MAX_WAITING: usize = 32 << 20;

#[derive(Default)]
pub struct Inflow {
    windows: Mutex<BTreeMap<TeamId, Window>>,
    waiting: Mutex<BTreeMap<(TeamId, u32), usize>>,
    /// The width that this node has last had each team given, and when.
    widened: Mutex<BTreeMap<TeamId, (u32, Instant)>>,
}

struct Window {
    began: Instant,
    bytes: u64,
    parts: u32,
    /// The fewest writers that any of their gateways shared the team among.
    width: u32,
    /// The bytes a second of the last few windows before it.
    usual: u64,
    /// The [mean](LONGEST_MEAN) of what they say of the whole team.
    of_team: f64,
}

impl Inflow {
    /// Counts a part. At the end of a window with enough of them, returns the window's bytes a second as far as they last, and its width.
    fn count(&self, team: TeamId, width: u32, bytes: usize, writer_rate: u64) -> Option<(u64, u32)> {
        let new = || Window { began: Instant::now(), bytes: 0, parts: 0, width, usual: 0, of_team: 0.0 };
        let mut windows = self.windows.lock();
        let window = windows.entry(team).or_insert_with(new);
        // One large span is not a rate.
        (window.bytes, window.parts) = (window.bytes + bytes.min(1 << 20) as u64, window.parts + 1);
        window.width = window.width.min(width);
        let is_surge = window.bytes as f64 > (SURGE.0 * writer_rate) as f64 * WINDOW.as_secs_f64();
        let length = if is_surge && window.parts >= SURGE.1 { SHORTEST_WINDOW } else { WINDOW };
        let ended = (window.began.elapsed() >= length).then(|| std::mem::replace(window, new()))?;
        let rate = (ended.bytes as f64 / ended.began.elapsed().as_secs_f64()) as u64;
        window.usual = (3 * ended.usual + rate) / 4;
        let (writers, span) = (f64::from(ended.width.max(1)), ended.width.min(LONGEST_MEAN));
        let weight = if span > 1 { (ended.began.elapsed().as_secs_f64() / f64::from(span)).min(1.0) } else { 1.0 };
        window.of_team = ended.of_team + (rate as f64 * writers - ended.of_team) * weight;
        (ended.parts >= SURGE.1).then_some((rate.min((window.of_team / writers).round() as u64), ended.width))
    }
}

impl Writing {
    /// It is the same on all nodes, since the leader that sizes a team's writers may be larger than they are.
    pub fn writer_rate(&self) -> u64 {
        let config = &self.cx.config;
        let cores = self.members.placement().writers_cores.unwrap_or(config.cores);
        let usual = config.writer_rate.unwrap_or((WRITER_RATE.0 * cores as u64).min(WRITER_RATE.1));
        if config.ingests_on_few { 2 * usual } else { usual }
    }

    async fn widen(self: Arc<Self>, team: TeamId, rate: u64) {
        let writer_rate = self.writer_rate();
        let is_done = self.ledger.propose(team, TeamCommand::Offered { rate, writer_rate }).await.is_ok();
        if is_done && tidewrack_format::current() >= 7 {
            let (mut widened, width) = (self.inflow.widened.lock(), writers_for(rate, writer_rate));
            widened.retain(|_, (_, at)| at.elapsed() < NEWS);
            let known = widened.entry(team).or_insert((0, Instant::now()));
            *known = (width, Instant::now()).max(*known);
        }
    }

    pub(super) fn is_swamped_by(&self, team: TeamId) -> bool {
        self.inflow.windows.lock().get(&team).is_some_and(|window| window.usual > SWAMPED * self.writer_rate())
    }

    /// Lets a part into its lane, where it counts until the result is dropped.
    pub(super) fn let_in(self: &Arc<Self>, write: &Write) -> Outcome<impl Sized + use<'_>> {
        let (team, bytes, lane, width) = (write.team, write.bytes, (write.team, write.lane), write.advice.width);
        let (inflow, writer_rate) = (&self.inflow, self.writer_rate());
        self.tails.standbys.note_width(team, width);
        let is_surge = |&(rate, _): &(u64, u32)| rate > SURGE.0 * writer_rate / if width > 1 { 1 } else { 2 };
        if let Some((rate, shared_by)) = inflow.count(team, width, bytes, writer_rate).filter(is_surge) {
            let rate = rate * u64::from(shared_by.max(1)).min(self.members.placement().roster.members.len() as u64);
            if width <= 1 || rate > 2 * writer_rate * u64::from(width) {
                tokio::spawn(self.clone().widen(team, rate));
            }
        }
        let mut waiting = inflow.waiting.lock();
        let waiting = waiting.entry(lane).or_default();
        if *waiting > MAX_WAITING {
            return Err(Error::BUSY.into());
        }
        // With a quarter of a second's share ahead of it, a part is sooner written by a new writer.
        if *waiting as u64 > writer_rate / 4
            && write.staged.is_none()
            && let Some(&(wider, at)) = inflow.widened.lock().get(&team)
            && wider >= 2 * width
            && at.elapsed() < NEWS
        {
            return Err(Fault::Widened(wider));
        }
        *waiting += bytes;
        Ok(scopeguard::guard((), move |()| _ = inflow.waiting.lock().entry(lane).and_modify(|sum| *sum -= bytes)))
    }
}

#[tokio::test(start_paused = true)]
async fn what_came_before_a_team_widened_is_not_taken_for_each_new_writers_share() {
    let inflow = Inflow::default();
    assert!((0..9).all(|_| inflow.count(1, 1, 100, 1 << 20).is_none()));
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(inflow.count(1, 20, 100, 1 << 20), Some((1_000, 1)));
}

#[tokio::test(start_paused = true)]
async fn a_surge_ends_its_window_early() {
    for (bytes, parts) in [(10_000, 41), (200_000, 11)] {
        let (inflow, mut counted) = (Inflow::default(), 1);
        while inflow.count(1, 1, bytes, 1 << 20).is_none() {
            tokio::time::sleep(Duration::from_millis(10)).await;
            counted += 1;
        }
        assert_eq!(counted, parts);
    }
}

#[tokio::test(start_paused = true)]
async fn a_stalled_writers_backlog_is_no_surge_of_a_wide_team_but_a_rate_that_lasts_is() {
    let (inflow, share) = (Inflow::default(), 10 << 20);
    // The most that it reports of so many parts a hundredth of a second, for so many hundredths.
    let most = async |parts: usize, hundredths: usize| {
        let mut most = 0;
        for _ in 0..hundredths {
            most =
                (0..parts).filter_map(|_| inflow.count(1, 20, share / 100, share as u64)).fold(most, |a, b| a.max(b.0));
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        most as f64 / share as f64
    };
    most(1, 3_000).await;
    most(0, 400).await;
    assert!(most(40, 11).await.max(most(1, 100).await) < 1.5);
    assert!(most(10, 300).await > SURGE.0 as f64);
}
