//! Keeps the reads of scans and of prefetch from delaying anything else.
//!
//! The link, the store and the event loop take bytes in order of arrival. Calls, pings and pages' reads wait there behind
//! whatever is in flight, in queues that no scheduler sees. So background reads pass a [`Window`] of bytes, in fair order.
//! Those for endpoints that lag would fill it, and lengthen the queues there. They get the least room, apart from the others.
//! So does prefetch while scans read. It has all of the window otherwise, but apart, so that a scan need not wait until that has landed.
//! A scan that has asked for little may pass a full window, in a small room of its own. Most counts need no more.

mod usual;
mod window;

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

use self::window::{LEAST, Landing, Window};
use super::STALLED;
use crate::{
    Cause, Wait,
    account::{Account, Phase},
    budget::{Budget, Permit, Size, Usage},
    pool::Pool,
};

/// A request costs the way as much as so many of its bytes.
const REQUEST_BYTES: usize = 4 << 10;
/// A scan is short on a node while it has asked for no more bytes there. All those have one part in so many of the window to themselves.
const SHORT: (usize, usize) = (512 << 10, 4);

pub(crate) struct Link {
    room: Arc<Budget>,
    for_short: Arc<Budget>,
    for_prefetch: Arc<Budget>,
    for_lagging: Arc<Budget>,
    pool: Option<Arc<Pool>>,
    state: Mutex<State>,
}

struct State {
    window: Window,
    /// The sizes that `room`, `for_short` and `for_prefetch` have.
    sizes: [usize; 3],
    /// The last two requests whose reads got room after a wait, and when. The latest is first.
    let_go: [Option<(Instant, u32)>; 2],
}

impl State {
    fn is_holding_back(&self) -> bool {
        self.let_go[0].is_some_and(|(at, _)| at.elapsed() < STALLED)
    }
}

/// A request on its way to the store.
pub(super) struct Sent {
    at: Instant,
    is_background: bool,
    /// The background bytes that were in flight.
    beside: usize,
}

impl Link {
    pub fn new(cores: usize, pool: Option<Arc<Pool>>) -> Self {
        let window = Window::new(cores, Instant::now());
        let [room, for_short, for_prefetch, for_lagging] =
            [(); 4].map(|()| Budget::going_round(Size::plain(LEAST as usize)));
        let state = Mutex::new(State { window, sizes: [LEAST as usize; 3], let_go: [None; 2] });
        Self { room, for_short, for_prefetch, for_lagging, pool, state }
    }

    /// Waits for room for a background read, with which its account has asked for so many bytes `so_far`. Its endpoint may have come
    /// to lag by the time that it has some.
    pub(super) async fn enter(
        &self,
        account: &Arc<Account>,
        (bytes, so_far): (usize, usize),
        lags: impl Fn() -> bool,
    ) -> Permit {
        self.change(Window::age);
        if !lags() {
            let room = match account.cause() {
                Cause::Prefetch => self.take(&self.for_prefetch, account, bytes).await,
                _ => tokio::select! {
                    biased;
                    room = self.take(&self.room, account, bytes) => room,
                    room = self.take(&self.for_short, account, bytes), if so_far <= SHORT.0 => room,
                },
            };
            if !lags() {
                return room;
            }
        }
        self.take(&self.for_lagging, account, bytes).await
    }

    /// This counts as waiting for the store and not for a turn, so it narrows no door.
    async fn take(&self, from: &Arc<Budget>, account: &Arc<Account>, bytes: usize) -> Permit {
        if let Some(room) = from.try_acquire(account, bytes + REQUEST_BYTES) {
            return room;
        }
        let (_served, step) = (account.enter(Phase::Served), account.trail.step());
        let room = from.acquire(account, bytes + REQUEST_BYTES).await;
        step.waited_for(Wait::Store);
        let (let_go, request) = (&mut self.state.lock().let_go, account.request.name);
        *let_go =
            [Some((Instant::now(), request)), let_go.iter().flatten().copied().find(|&(_, other)| other != request)];
        room
    }

    /// Notes a request of any kind.
    pub(super) fn send(&self, cause: Cause, is_background: bool) -> Sent {
        if cause == Cause::Page && !is_background {
            self.change(Window::make_way);
        }
        Sent { at: Instant::now(), is_background, beside: self.usage().used }
    }

    /// Learns from a request that has brought so many bytes, and returns how long it took. While the store `is_limiting`
    /// reads, or the way to it is, they queue for other reasons than background reads.
    pub(super) fn landed(
        &self,
        Sent { at, is_background, beside }: Sent,
        bytes: usize,
        is_limiting: bool,
        own_delay: Duration,
    ) -> Duration {
        let (took, cost) = (at.elapsed(), if is_background { bytes + REQUEST_BYTES } else { 0 });
        let has_scans = self.has_scans();
        let first = if has_scans { &self.room } else { &self.for_prefetch };
        let is_full = is_background && first.usage().waiting > 0;
        let is_cpu_short = is_background && self.pool.iter().any(|pool| pool.is_short());
        let landing = Landing { took, bytes, cost, beside, is_full, has_scans, is_cpu_short, is_limiting, own_delay };
        self.change(|window, now| window.landed(landing, now));
        took
    }

    /// Whether reads wait for room, and get it.
    pub fn is_holding_back(&self) -> bool {
        self.state.lock().is_holding_back()
    }

    /// Whether that goes for the reads of another request than this one, or it has lately made way for pages.
    pub fn is_shared(&self, account: &Account) -> bool {
        let (state, own) = (self.state.lock(), account.request.name);
        let is_other = |&(at, request): &(Instant, u32)| request != own && at.elapsed() < STALLED;
        state.let_go.iter().flatten().any(is_other)
            || (state.is_holding_back() && !state.window.is_alone(Instant::now()))
    }

    pub fn usage(&self) -> Usage {
        let [scans, short, prefetch] = [&self.room, &self.for_short, &self.for_prefetch].map(|room| room.usage());
        let (used, waiting) = (scans.used + short.used + prefetch.used, scans.waiting + prefetch.waiting);
        Usage { limit: scans.limit + short.limit, used, waiting, waited: scans.waited + prefetch.waited }
    }

    fn has_scans(&self) -> bool {
        self.room.usage().used > 0
    }

    fn change(&self, change: impl FnOnce(&mut Window, Instant)) {
        let mut state = self.state.lock();
        change(&mut state.window, Instant::now());
        let size = state.window.size();
        let sizes = [size, size / SHORT.1, if self.has_scans() { LEAST as usize } else { size }];
        for ((room, size), known) in
            [&self.room, &self.for_short, &self.for_prefetch].into_iter().zip(sizes).zip(&mut state.sizes)
        {
            if std::mem::replace(known, size) != size {
                room.resize(Size::plain(size));
            }
        }
    }
}
