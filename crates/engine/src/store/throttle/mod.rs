//! Sends a store only what it and the way to it will take, and lets in only the searches that this can finish.
//!
//! Reads of each endpoint take turns in fair order, as many at once as its [`Window`] allows. New searches pass the
//! [`Door`] of their tier, which goes by what most endpoints do. Until those refuse or their answers queue, all are wide open.

mod door;
mod probe;
mod queuing;
mod reads;
mod window;

use std::{
    ops::Range,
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
pub(crate) use window::Proof;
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

/// While most endpoints are quick, the node's own link is not full, and a slow one is seldom slow by its doing. So that one may
/// still have a page's round of reads in flight, which would otherwise take as many of its round trips.
const ONE_ROUND: f64 = 64.0;

/// The node's own delay is what its timers have lost in about this long. Any timer may be late by the second figure.
const OWN_DELAY: (Duration, Duration) = (Duration::from_millis(500), Duration::from_millis(2));

pub(crate) struct Throttle {
    state: Mutex<State>,
    /// For each endpoint.
    turns: Vec<Arc<Budget>>,
    /// Reads that the store has refused.
    pub refused: AtomicU64,
    /// Searches that were refused for that.
    pub shed: AtomicU64,
}

/// Where the searches of one tier come in.
struct Entrance {
    tier: Tier,
    /// There is one while most endpoints have a proven window.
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

/// What limits the reads of one endpoint.
struct Limit {
    window: Window,
    /// Whether a task lets a probe's reads go.
    is_pacing: bool,
    /// The reads in flight that began before there was a window.
    unpermitted: usize,
    /// The reads that wait for a turn, by tier.
    waiting: [usize; Tier::ALL.len()],
    /// The size that its budget of turns has.
    turns: usize,
}

impl Limit {
    /// How many reads it passes in a second, if that is limited.
    fn rate(&mut self, now: Instant) -> Option<f64> {
        self.window.size(now).map(|size| size / self.window.latency.as_secs_f64())
    }

    /// If it has a proven window: for how many usual round trips the reads of a search would wait, and whether that calls for a door.
    fn backlog(&mut self, entrance: &Entrance, now: Instant) -> Option<(f64, bool)> {
        let size = self.window.size(now).filter(|_| self.window.is_proven())?;
        let ahead = Tier::ALL.into_iter().filter(|&tier| entrance.waits_behind(tier));
        let ahead = ahead.map(|tier| self.waiting[tier as usize] as f64).sum::<f64>();
        Some((ahead / size * self.window.stretch(), ahead >= size || self.window.is_refused))
    }
}

struct State {
    limits: Vec<Limit>,
    entrances: [Entrance; 2],
    /// How many searches each team has had let in since its last read.
    unread: Map<u32, u8>,
    /// The node's own delay, and when that was last noted.
    own_delay: (Duration, Instant),
}

impl State {
    fn limits_most(&mut self, now: Instant) -> bool {
        self.limits.iter_mut().filter_map(|limit| limit.window.size(now)).count() > self.limits.len() / 2
    }

    /// How many reads an endpoint may have in flight, if that is limited.
    fn size(&mut self, endpoint: usize, now: Instant) -> Option<f64> {
        let size = self.limits[endpoint].window.size(now)?;
        let is_strict = self.limits[endpoint].window.is_refused || self.limits_most(now);
        Some(if is_strict { size } else { size.max(ONE_ROUND) })
    }

    /// Shows each door the backlog that most endpoints have at least. Refusing a search would not make the others quicker.
    fn inform_doors(&mut self, now: Instant) {
        let half = self.limits.len() / 2;
        for entrance in &mut self.entrances {
            let mut backlogs = Vec::from_iter(self.limits.iter_mut().filter_map(|limit| limit.backlog(entrance, now)));
            backlogs.sort_unstable_by(|a, b| b.0.total_cmp(&a.0));
            match backlogs.get(half) {
                Some((_, false)) if entrance.door.is_none() => {}
                Some(&(rounds, _)) => entrance.door.get_or_insert_with(|| Door::new(now)).note(rounds, now),
                None => entrance.door = None,
            }
        }
    }
}

/// A read's place among those in flight.
pub(crate) struct Turn {
    throttle: Arc<Throttle>,
    endpoint: usize,
    permit: Option<Permit>,
}

impl Throttle {
    pub fn new(endpoints: usize) -> Arc<Self> {
        let limit = |_| Limit {
            window: Window::new(Instant::now()),
            is_pacing: false,
            unpermitted: 0,
            waiting: Default::default(),
            turns: usize::MAX,
        };
        let state = Mutex::new(State {
            limits: (0..endpoints).map(limit).collect(),
            entrances: [Tier::Pages, Tier::Scans].map(|tier| Entrance {
                tier,
                door: None,
                team: Vote::new(READING),
                request: Vote::new(READING),
            }),
            unread: Map::default(),
            own_delay: (Duration::ZERO, Instant::now()),
        });
        let turns = (0..endpoints).map(|_| Budget::new(Size::plain(usize::MAX))).collect();
        Arc::new(Self { state, turns, refused: 0.into(), shed: 0.into() })
    }

    /// Notes how late a timer on the event loop was. That is done many times a second.
    pub fn note_own_delay(&self, late: Duration) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        let (before, at) = state.own_delay;
        let delay = late.saturating_sub(OWN_DELAY.1)
            + before.mul_f64((-(now - at).saturating_sub(late).div_duration_f64(OWN_DELAY.0)).exp());
        state.own_delay = (delay, now);
        state.limits.iter_mut().for_each(|limit| limit.window.own_delay = delay);
    }

    /// How long the node itself has lately been held up.
    pub fn own_delay(&self) -> Duration {
        self.state.lock().own_delay.0
    }

    /// How often each [`Proof`] has limited an endpoint.
    pub fn opened(&self) -> [u64; Proof::NAMES.len()] {
        let state = self.state.lock();
        std::array::from_fn(|proof| state.limits.iter().map(|limit| limit.window.opened[proof]).sum())
    }

    /// Whether an endpoint is asking for less, or searches compete for a full link.
    pub fn is_pushing_back(&self) -> bool {
        let (mut state, now) = (self.state.lock(), Instant::now());
        let is_contested = state.entrances.iter().flat_map(|entrance| &entrance.door).any(|door| door.is_refusing(now));
        state
            .limits
            .iter_mut()
            .any(|Limit { window, .. }| window.size(now).is_some() && (is_contested || window.is_refused))
    }

    /// Whether an endpoint's reads are limited. One that is sent only to save time then costs others theirs.
    pub fn limits(&self, endpoint: usize) -> bool {
        self.state.lock().limits[endpoint].window.size(Instant::now()).is_some()
    }

    /// Whether an endpoint is sent second copies.
    pub fn takes_copies(&self, endpoint: usize) -> bool {
        self.state.lock().limits[endpoint].window.takes_copies(Instant::now())
    }

    /// Whether most endpoints' reads are limited.
    pub fn limits_most(&self) -> bool {
        self.state.lock().limits_most(Instant::now())
    }

    pub fn is_congested(&self, endpoint: usize) -> bool {
        let (Limit { window, .. }, now) = (&mut self.state.lock().limits[endpoint], Instant::now());
        window.size(now).is_some() && !window.is_refused && window.is_answering(now)
    }

    /// Waits until a read that takes so many slots may be sent.
    pub async fn turn(self: &Arc<Self>, endpoint: usize, account: &Arc<Account>, slots: usize) -> Turn {
        let tier = account.tier();
        let is_on = self.change_all(endpoint..endpoint + 1, |state, now| {
            for entrance in state.entrances.iter_mut().filter(|entrance| entrance.waits_behind(tier)) {
                state.unread.remove(&account.team);
                entrance.team.vote(account.team, slots as u32);
                entrance.request.vote(account.request.name, slots as u32);
            }
            let limit = &mut state.limits[endpoint];
            let is_on = limit.window.size(now).is_some();
            limit.unpermitted += usize::from(!is_on);
            is_on
        });
        let permit = match is_on.then(|| self.turns[endpoint].try_acquire(account, 1)) {
            None => None,
            Some(None) => Some(self.wait(endpoint, account).await),
            Some(permit) => permit,
        };
        Turn { throttle: self.clone(), endpoint, permit }
    }

    /// This counts as waiting for the store and not for a turn, so a search that was let in is not refused for it.
    async fn wait(self: &Arc<Self>, endpoint: usize, account: &Arc<Account>) -> Permit {
        let tier = account.tier();
        let count = |change| {
            self.change(endpoint, |limit, now| {
                let waiting = &mut limit.waiting[tier as usize];
                *waiting = waiting.wrapping_add_signed(change);
                limit.window.held_back(now);
            })
        };
        let _served = account.enter(Phase::Served);
        count(1);
        self.pace(endpoint);
        scopeguard::defer!(count(-1));
        self.turns[endpoint].acquire(account, 1).await
    }

    /// Has a probe go on while nothing else happens.
    fn pace(self: &Arc<Self>, endpoint: usize) {
        let begins = |limit: &mut Limit, _| limit.window.is_probing() && !std::mem::replace(&mut limit.is_pacing, true);
        if self.change(endpoint, begins) {
            let throttle = self.clone();
            tokio::spawn(async move {
                while throttle.change(endpoint, |limit, _| {
                    limit.is_pacing = limit.window.is_probing();
                    limit.is_pacing
                }) {
                    sleep(STEP / 4).await;
                }
            });
        }
    }

    /// Notes a request for so many bytes, until the result is dropped.
    pub fn send(&self, endpoint: usize, bytes: usize, is_background: bool, is_copy: bool) -> Flying<'_> {
        let read = self.change(endpoint, |Limit { window, .. }, now| {
            window.last_copy = if is_copy { Some(now) } else { window.last_copy };
            window.send(is_background, now)
        });
        Flying { throttle: self, endpoint, read, is_background, transfer: transfer(bytes) }
    }

    /// Refuses a new search whose reads would wait too long. Its team has so many `under_way` here.
    pub fn admit(&self, account: &Account, under_way: usize) -> Result<(), Overloaded> {
        let (tier, team) = (account.tier(), account.team);
        let admitted = self.change_all(0..self.turns.len(), |State { limits, entrances, unread, .. }, now| {
            let (searches, rate) =
                (unread.get(&team).copied().unwrap_or(0), limits.iter_mut().filter_map(|it| it.rate(now)).sum::<f64>());
            if rate > 0.0
                && let Some(door) = entrances.iter_mut().find(|it| it.tier == tier).and_then(|it| it.door_for(team))
                && (searches < READS_NOTHING.0 || under_way >= READS_NOTHING.1)
            {
                let admitted = door.admit(team, Duration::from_secs_f64(rate.recip()), now);
                admitted.inspect_err(|_| limits.iter_mut().for_each(|limit| limit.window.held_back(now)))?;
            }
            unread.insert(team, READS_NOTHING.0.min(searches + 1));
            Ok(())
        });
        admitted.inspect_err(|_| _ = self.shed.fetch_add(1, Relaxed))
    }

    fn change<T>(&self, endpoint: usize, change: impl FnOnce(&mut Limit, Instant) -> T) -> T {
        self.change_all(endpoint..endpoint + 1, |state, now| change(&mut state.limits[endpoint], now))
    }

    /// Changes the state, and then the doors and some endpoints' numbers of turns to fit it.
    fn change_all<T>(&self, endpoints: Range<usize>, change: impl FnOnce(&mut State, Instant) -> T) -> T {
        let (mut state, now) = (self.state.lock(), Instant::now());
        state.limits[endpoints.clone()].iter_mut().for_each(|limit| limit.window.review(now));
        let result = change(&mut state, now);
        let mut was_or_is_limited = false;
        for (endpoint, budget) in endpoints.clone().zip(&self.turns[endpoints]) {
            let size = state.size(endpoint, now);
            let limit = &mut state.limits[endpoint];
            let turns = size.map_or(usize::MAX, |size| (size as usize).saturating_sub(limit.unpermitted).max(1));
            was_or_is_limited |= turns.min(limit.turns) < usize::MAX;
            if std::mem::replace(&mut limit.turns, turns) != turns {
                budget.resize(Size::plain(turns));
            }
        }
        if was_or_is_limited {
            state.inform_doors(now);
        }
        result
    }
}

/// A request that has been sent.
pub(crate) struct Flying<'a> {
    throttle: &'a Throttle,
    endpoint: usize,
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
        self.throttle.change(self.endpoint, |Limit { window, waiting, .. }, now| {
            window.answered(self.read, (now - sent).saturating_sub(self.transfer), queued, waiting.iter().sum(), now);
        });
    }

    /// Returns when the read may give up its turn.
    pub async fn refused(self) {
        self.throttle.refused.fetch_add(1, Relaxed);
        let pause = self.throttle.change(self.endpoint, |limit, now| limit.window.refused(self.read, now));
        let pause = pause.saturating_sub(self.read.0.elapsed());
        drop(self);
        if !pause.is_zero() {
            sleep(pause).await;
        }
    }
}

impl Drop for Flying<'_> {
    fn drop(&mut self) {
        self.throttle.change(self.endpoint, |limit, now| limit.window.ended(self.read, now));
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.throttle.change(self.endpoint, |limit, _| limit.unpermitted -= usize::from(self.permit.is_none()));
    }
}
