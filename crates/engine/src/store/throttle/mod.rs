//! Sends a store only what it and the way to it will take, and lets in only the searches that this can finish.
//!
//! Reads take turns in fair order, as many at once as the [`Window`] allows, and new searches pass the
//! [`Door`] of their tier. Until the store refuses or its answers queue, all are wide open.

mod door;
mod probe;
mod reads;
mod window;

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use door::{Door, Vote};
use parking_lot::Mutex;
use probe::STEP;
use reads::Sent;
use tokio::time::{Instant, sleep};
use window::Window;

use crate::{
    Map, Overloaded, Permit,
    account::{Account, Phase},
    budget::{Budget, Size},
    fair::Tier,
    read::transfer,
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

/// Where the searches of one tier come in.
struct Entrance {
    tier: Tier,
    /// There is one while there is a proven window.
    door: Option<Door>,
    /// The team and the request that have most of the reads that they wait behind.
    team: Vote<u32>,
    request: Vote<u32>,
}

impl Entrance {
    fn waits_behind(&self, tier: Tier) -> bool {
        tier == Tier::Pages || tier == self.tier
    }

    /// The door that a team's search must pass. Reads take fair turns, so nobody waits long behind one other team or request.
    fn door_for(&mut self, team: u32) -> Option<&mut Door> {
        let is_aside = self.team.leader().is_some_and(|busiest| busiest != team) || self.request.leader().is_some();
        self.door.as_mut().filter(|_| !is_aside)
    }
}

struct State {
    window: Window,
    entrances: [Entrance; 2],
    /// How many searches each team has had let in since its last read.
    unread: Map<u32, u8>,
    /// Whether a task lets a probe's reads go.
    is_pacing: bool,
    /// The reads in flight that began before there was a window.
    unpermitted: usize,
    /// The reads that wait for a turn, by tier.
    waiting: [usize; Tier::ALL.len()],
    /// The size that `turns` has.
    turns: usize,
}

impl State {
    /// How many reads may be in flight, and the time between two of them, if that is limited.
    fn limit(&mut self, now: Instant) -> Option<(f64, Duration)> {
        self.window.size(now).map(|size| (size, self.window.latency.div_f64(size)))
    }
}

/// A read's place among those in flight.
pub(crate) struct Turn {
    throttle: Arc<Throttle>,
    permit: Option<Permit>,
}

impl Throttle {
    pub fn new() -> Arc<Self> {
        let (window, turns, (unpermitted, waiting)) = (Window::new(Instant::now()), usize::MAX, Default::default());
        let state = Mutex::new(State {
            window,
            entrances: [Tier::Pages, Tier::Scans].map(|tier| Entrance {
                tier,
                door: None,
                team: Vote::new(READING),
                request: Vote::new(READING),
            }),
            unread: Map::default(),
            is_pacing: false,
            unpermitted,
            waiting,
            turns,
        });
        Arc::new(Self { state, turns: Budget::new(Size::plain(turns)), refused: 0.into(), shed: 0.into() })
    }

    /// How many reads may be in flight, if the store is asking for less or searches compete for a full link.
    pub fn window(&self) -> Option<f64> {
        let (mut state, now) = (self.state.lock(), Instant::now());
        let is_contested = state.entrances.iter().flat_map(|entrance| &entrance.door).any(|door| door.is_refusing(now));
        state.window.size(now).filter(|_| is_contested || state.window.is_refused)
    }

    /// Whether reads are limited. One that is sent only to save time then costs others theirs.
    pub fn is_on(&self) -> bool {
        self.state.lock().limit(Instant::now()).is_some()
    }

    pub fn is_congested(&self) -> bool {
        let (mut state, now) = (self.state.lock(), Instant::now());
        state.window.size(now).is_some() && !state.window.is_refused && state.window.is_answering(now)
    }

    /// Waits until a read that takes so many slots may be sent.
    pub async fn turn(self: &Arc<Self>, account: &Arc<Account>, slots: usize) -> Turn {
        let tier = account.tier();
        let is_on = self.change(|state, now| {
            for entrance in state.entrances.iter_mut().filter(|entrance| entrance.waits_behind(tier)) {
                state.unread.remove(&account.team);
                entrance.team.vote(account.team, slots as u32);
                entrance.request.vote(account.request.name, slots as u32);
            }
            state.limit(now).is_some()
        });
        let permit = match is_on.then(|| self.turns.try_acquire(account, 1)) {
            None => None,
            Some(None) => Some(self.wait(account).await),
            Some(permit) => permit,
        };
        if permit.is_none() {
            self.change(|state, _| state.unpermitted += 1);
        }
        Turn { throttle: self.clone(), permit }
    }

    /// This counts as waiting for the store and not for a turn, so a search that was let in is not refused for it.
    async fn wait(self: &Arc<Self>, account: &Arc<Account>) -> Permit {
        let tier = account.tier();
        let count = |change| {
            self.change(|state, now| {
                let waiting = &mut state.waiting[tier as usize];
                *waiting = waiting.wrapping_add_signed(change);
                state.window.held_back(now);
            })
        };
        let _served = account.enter(Phase::Served);
        count(1);
        self.pace();
        scopeguard::defer!(count(-1));
        self.turns.acquire(account, 1).await
    }

    /// Has a probe go on while nothing else happens.
    fn pace(self: &Arc<Self>) {
        if self.change(|state, _| state.window.is_probing() && !std::mem::replace(&mut state.is_pacing, true)) {
            let throttle = self.clone();
            tokio::spawn(async move {
                while throttle.change(|state, _| {
                    state.is_pacing = state.window.is_probing();
                    state.is_pacing
                }) {
                    sleep(STEP / 4).await;
                }
            });
        }
    }

    /// Notes a request for so many bytes, until the result is dropped.
    pub fn send(&self, bytes: usize, is_background: bool) -> Flying<'_> {
        let read = self.change(|state, now| state.window.send(is_background, now));
        Flying { throttle: self, read, is_background, transfer: transfer(bytes) }
    }

    /// Refuses a new search whose reads would wait too long. Its team has so many `under_way` here.
    pub fn admit(&self, account: &Account, under_way: usize) -> Result<(), Overloaded> {
        let (tier, team) = (account.tier(), account.team);
        let admitted = self.change(|state, now| {
            let unread = state.unread.get(&team).copied().unwrap_or(0);
            if let Some((_, gap)) = state.limit(now)
                && let Some(door) =
                    state.entrances.iter_mut().find(|it| it.tier == tier).and_then(|it| it.door_for(team))
                && (unread < READS_NOTHING.0 || under_way >= READS_NOTHING.1)
            {
                door.admit(team, gap, now).inspect_err(|_| state.window.held_back(now))?;
            }
            state.unread.insert(team, READS_NOTHING.0.min(unread + 1));
            Ok(())
        });
        admitted.inspect_err(|_| _ = self.shed.fetch_add(1, Relaxed))
    }

    /// Changes the state, and then the doors and the number of turns to fit it.
    fn change<T>(&self, change: impl FnOnce(&mut State, Instant) -> T) -> T {
        let (mut state, now) = (self.state.lock(), Instant::now());
        state.window.review(now);
        let result = change(&mut state, now);
        let size = state.limit(now).map(|(size, _)| size);
        let State { window, entrances, waiting, .. } = &mut *state;
        for entrance in entrances {
            let ahead = Tier::ALL.into_iter().filter(|&tier| entrance.waits_behind(tier));
            let ahead = ahead.map(|tier| waiting[tier as usize] as f64).sum::<f64>();
            match size.filter(|_| window.is_proven()) {
                Some(size) if entrance.door.is_none() && ahead < size && !window.is_refused => {}
                Some(size) => {
                    entrance.door.get_or_insert_with(|| Door::new(now)).note(ahead / size * window.stretch(), now)
                }
                None => entrance.door = None,
            }
        }
        let turns = size.map_or(usize::MAX, |size| (size as usize).saturating_sub(state.unpermitted).max(1));
        if std::mem::replace(&mut state.turns, turns) != turns {
            self.turns.resize(Size::plain(turns));
        }
        result
    }
}

/// A request that has been sent.
pub(crate) struct Flying<'a> {
    throttle: &'a Throttle,
    read: Sent,
    is_background: bool,
    /// What its bytes may take without a queue.
    transfer: Duration,
}

impl Flying<'_> {
    /// Its connection's round trips take so much longer than they can.
    pub fn answered(self, queued: Duration) {
        // Background reads yield to a queue by themselves, so theirs is no cause to limit the others.
        let (sent, queued) = (self.read.0, if self.is_background { Duration::ZERO } else { queued });
        self.throttle.change(|state, now| {
            state.window.answered(
                self.read,
                (now - sent).saturating_sub(self.transfer),
                queued,
                state.waiting.iter().sum(),
                now,
            );
        });
    }

    /// Returns when the read may give up its turn.
    pub async fn refused(self) {
        self.throttle.refused.fetch_add(1, Relaxed);
        let pause = self.throttle.change(|state, now| state.window.refused(now)).saturating_sub(self.read.0.elapsed());
        drop(self);
        if !pause.is_zero() {
            sleep(pause).await;
        }
    }
}

impl Drop for Flying<'_> {
    fn drop(&mut self) {
        self.throttle.change(|state, now| state.window.ended(self.read, now));
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.throttle.change(|state, _| state.unpermitted -= usize::from(self.permit.is_none()));
    }
}
