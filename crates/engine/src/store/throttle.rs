//! Sends a store that asks for less only what it will take, and lets in only the searches that this can finish.
//!
//! Reads take turns in the [`Window`], in fair order, and new searches pass the [`Intake`]. Until the store refuses, both
//! are wide open.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{intake::Intake, window::Window};
use crate::{
    Class, Overloaded, Permit,
    account::{Account, Phase},
    budget::{Budget, Size},
};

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
    /// There is one while there is a window.
    intake: Option<Intake>,
    in_flight: usize,
    /// Those of them that began before there was a window.
    unpermitted: usize,
    /// The reads that wait for a turn, by class.
    waiting: [usize; 3],
    /// The size that `turns` has.
    turns: usize,
}

/// A read's place among those in flight.
pub(crate) struct Turn {
    throttle: Arc<Throttle>,
    permit: Option<Permit>,
}

fn sized(main: usize) -> Size {
    Size { main, headroom: 0, light: 0, heavy: usize::MAX }
}

impl Throttle {
    pub fn new() -> Arc<Self> {
        let (window, turns, (in_flight, unpermitted, waiting)) =
            (Window::new(Instant::now()), usize::MAX, Default::default());
        let state = Mutex::new(State { window, intake: None, in_flight, unpermitted, waiting, turns });
        Arc::new(Self { state, turns: Budget::new(sized(turns)), refused: 0.into(), shed: 0.into() })
    }

    /// How many reads may be in flight, if the store is asking for less.
    pub fn window(&self) -> Option<f64> {
        self.state.lock().window.size(Instant::now())
    }

    pub async fn turn(self: &Arc<Self>, account: &Arc<Account>) -> Turn {
        let permit = match self.window().map(|_| self.turns.try_acquire(account, 1)) {
            None => None,
            Some(None) => Some(self.wait(account).await),
            Some(permit) => permit,
        };
        self.change(|state, _| {
            state.in_flight += 1;
            state.unpermitted += usize::from(permit.is_none());
        });
        Turn { throttle: self.clone(), permit }
    }

    /// This counts as waiting for the store and not for a turn, so a search that was let in is not refused for it.
    async fn wait(&self, account: &Arc<Account>) -> Permit {
        let count = |change| {
            self.change(|state, now| {
                let waiting = &mut state.waiting[account.class as usize];
                *waiting = waiting.wrapping_add_signed(change);
                state.window.held_back(now);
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

    /// Refuses a new search whose reads would wait too long.
    pub fn admit(&self, team: u32) -> Result<(), Overloaded> {
        let admitted = self.change(|state, now| match state.window.size(now).zip(state.intake.as_mut()) {
            Some((size, intake)) => intake.admit(team, state.window.latency.div_f64(size), now),
            None => Ok(()),
        });
        admitted.inspect_err(|_| _ = self.shed.fetch_add(1, Relaxed))
    }

    /// Changes the state, and then the intake and the number of turns to fit it.
    fn change<T>(&self, change: impl FnOnce(&mut State, Instant) -> T) -> T {
        let (mut state, now) = (self.state.lock(), Instant::now());
        let result = change(&mut state, now);
        let (size, searching) = (state.window.size(now), state.waiting[Class::Search as usize] as f64);
        match size {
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

impl Drop for Turn {
    fn drop(&mut self) {
        self.throttle.change(|state, _| {
            state.in_flight -= 1;
            state.unpermitted -= usize::from(self.permit.is_none());
        });
    }
}
