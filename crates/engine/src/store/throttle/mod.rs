//! Sends a store only what it and the way to it will take, and lets in only the searches that this can finish.
//!
//! Reads take turns in fair order, as many at once as the [`Window`] and [`Congestion`] allow, and new searches pass the
//! [`Intake`]. Until the store refuses or its answers queue, all are wide open.

mod congestion;

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use congestion::{Answer, Congestion};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{
    intake::{Intake, Vote},
    window::Window,
};
use crate::{
    Class, Map, Overloaded, Permit,
    account::{Account, Phase},
    budget::{Budget, Size},
};

/// The lead, in slots, with which a team's reads are taken to be what fills the store, and the most that it can have.
const READING: (u32, u32) = (256, 512);
/// After so many searches without a read, a team's next is taken to need none either, unless it has so many under way.
/// Those have yet to show what they read, and may do so on other nodes.
const READS_NOTHING: (u8, usize) = (3, 8);

pub(crate) struct Throttle {
    state: Mutex<State>,
    turns: Arc<Budget>,
    /// Reads that the store has refused.
    pub refused: AtomicU64,
    /// Searches that were refused for that.
    pub shed: AtomicU64,
}

struct State {
    window: Window,
    congestion: Congestion,
    /// There is one while there is a window, or once searches have had to wait for a congested link.
    intake: Option<Intake>,
    /// The team that reads most for searches, and whether short answers wait for those reads.
    reader: Vote<(u32, bool)>,
    /// How many searches each team has had let in since its last read.
    unread: Map<u32, u8>,
    in_flight: usize,
    /// The slots that those take.
    slots: usize,
    /// Those of them that began before there was a window.
    unpermitted: usize,
    /// The reads that wait for a turn, by class.
    waiting: [usize; 3],
    /// The size that `turns` has.
    turns: usize,
}

impl State {
    /// How many reads may be in flight, and the time between two of them, if that is limited.
    fn limit(&mut self, now: Instant) -> Option<(f64, Duration)> {
        let refusing = self.window.size(now).map(|size| (size, self.window.latency.div_f64(size)));
        refusing.into_iter().chain(self.congestion.limit(now)).min_by(|a, b| a.0.total_cmp(&b.0))
    }
}

/// A read's place among those in flight.
pub(crate) struct Turn {
    throttle: Arc<Throttle>,
    permit: Option<Permit>,
    slots: usize,
    /// The slots of all reads that had a turn when it got its own.
    company: usize,
    /// Its number among the reads that had little company, and when it began.
    lone: Option<(usize, Instant)>,
}

fn sized(main: usize) -> Size {
    Size { main, headroom: 0, light: 0, heavy: usize::MAX }
}

impl Throttle {
    pub fn new() -> Arc<Self> {
        let (window, turns, (in_flight, unpermitted, waiting)) =
            (Window::new(Instant::now()), usize::MAX, Default::default());
        let congestion = Congestion::new(Instant::now());
        let state = Mutex::new(State {
            window,
            congestion,
            intake: None,
            reader: Vote::new(READING),
            unread: Map::default(),
            in_flight,
            slots: 0,
            unpermitted,
            waiting,
            turns,
        });
        Arc::new(Self { state, turns: Budget::new(sized(turns)), refused: 0.into(), shed: 0.into() })
    }

    /// How many reads may be in flight, if the store is asking for less or searches compete for a full link.
    pub fn window(&self) -> Option<f64> {
        let (mut state, now) = (self.state.lock(), Instant::now());
        let is_contested = state.intake.as_ref().is_some_and(|intake| intake.is_refusing(now));
        if is_contested { state.limit(now).map(|(size, _)| size) } else { state.window.size(now) }
    }

    /// Whether reads are limited. One that is sent only to save time then costs others theirs.
    pub fn is_on(&self) -> bool {
        self.state.lock().limit(Instant::now()).is_some()
    }

    pub fn is_congested(&self) -> bool {
        self.state.lock().congestion.is_moving(Instant::now())
    }

    /// Waits until a read that takes so many slots may be sent.
    pub async fn turn(self: &Arc<Self>, account: &Arc<Account>, slots: usize, is_urgent: bool) -> Turn {
        let is_on = {
            let mut state = self.state.lock();
            if account.class == Class::Search {
                state.unread.remove(&account.team);
                state.reader.vote((account.team, is_urgent), slots as u32);
            }
            state.limit(Instant::now()).is_some()
        };
        let permit = match is_on.then(|| self.turns.try_acquire(account, 1)) {
            None => None,
            Some(None) => Some(self.wait(account).await),
            Some(permit) => permit,
        };
        let (lone, company) = self.change(|state, now| {
            state.in_flight += 1;
            state.unpermitted += usize::from(permit.is_none());
            state.slots += slots;
            (state.congestion.sent(state.slots - slots).map(|number| (number, now)), state.slots)
        });
        Turn { throttle: self.clone(), permit, slots, company, lone }
    }

    /// This counts as waiting for the store and not for a turn, so a search that was let in is not refused for it.
    async fn wait(&self, account: &Arc<Account>) -> Permit {
        let count = |change| {
            self.change(|state, now| {
                let waiting = &mut state.waiting[account.class as usize];
                *waiting = waiting.wrapping_add_signed(change);
                state.window.held_back(now);
                state.congestion.needed = now;
            })
        };
        let _served = account.enter(Phase::Served);
        count(1);
        scopeguard::defer!(count(-1));
        self.turns.acquire(account, 1).await
    }

    pub fn answered(&self, took: Duration) {
        self.change(|state, now| state.window.answered(took, state.waiting.iter().sum(), now));
    }

    /// Returns when the read may give up its turn.
    pub async fn refused(&self, took: Duration) {
        self.refused.fetch_add(1, Relaxed);
        let pause = self.change(|state, now| state.window.refused(state.in_flight, now));
        if pause > took {
            sleep(pause - took).await;
        }
    }

    /// Refuses a new search whose reads would wait too long. A slight one is quick, and has few others beside it.
    /// The team has so many `under_way` here.
    pub fn admit(&self, team: u32, is_slight: bool, under_way: usize) -> Result<(), Overloaded> {
        let admitted = self.change(|state, now| {
            // Reads take fair turns, so nobody waits long behind one team's few large requests.
            let is_aside = |(busiest, is_urgent): (u32, bool)| busiest != team || (is_slight && !is_urgent);
            let unread = state.unread.get(&team).copied().unwrap_or(0);
            if let Some(((_, gap), intake)) = state.limit(now).zip(state.intake.as_mut())
                && (unread < READS_NOTHING.0 || under_way >= READS_NOTHING.1)
                && !state.reader.leader().is_some_and(is_aside)
            {
                intake.admit(team, gap, now).inspect_err(|_| state.congestion.needed = now)?;
            }
            state.unread.insert(team, READS_NOTHING.0.min(unread + 1));
            Ok(())
        });
        admitted.inspect_err(|_| _ = self.shed.fetch_add(1, Relaxed))
    }

    /// Changes the state, and then the intake and the number of turns to fit it.
    fn change<T>(&self, change: impl FnOnce(&mut State, Instant) -> T) -> T {
        let (mut state, now) = (self.state.lock(), Instant::now());
        let result = change(&mut state, now);
        let (size, searching) = (state.limit(now).map(|(size, _)| size), state.waiting[Class::Search as usize] as f64);
        match size {
            Some(size) if state.intake.is_none() && searching < size && state.window.size(now).is_none() => {}
            Some(size) => state.intake.get_or_insert_with(|| Intake::new(now)).note(searching / size, now),
            None => state.intake = None,
        }
        let turns = size.map_or(usize::MAX, |size| (size as usize).saturating_sub(state.unpermitted).max(1));
        if std::mem::replace(&mut state.turns, turns) != turns {
            self.turns.resize(sized(turns));
        }
        result
    }
}

impl Turn {
    /// Notes that the read, which was `sent` then, got no answer in time.
    pub fn timed_out(&self, sent: Instant) {
        self.throttle.change(|state, now| state.congestion.timed_out(sent, state.in_flight, now));
    }

    /// Notes that the read, which was `sent` with so many slots in use, has been answered.
    pub fn landed(&self, sent: Instant, company: usize) {
        // A read that timed out keeps its slots while it waits for another turn, with nothing in flight.
        let company = company.min(self.company);
        let answer = Answer { sent, company, slots: self.slots };
        self.throttle
            .change(|state, now| state.congestion.answered(answer, (state.in_flight, state.waiting.iter().sum()), now));
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.throttle.change(|state, now| {
            self.lone.into_iter().for_each(|(number, began)| state.congestion.ended(number, now - began));
            state.slots -= self.slots;
            state.in_flight -= 1;
            state.unpermitted -= usize::from(self.permit.is_none());
        });
    }
}
