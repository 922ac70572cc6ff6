//! The doors for one kind of request: one for all teams, and one for each team that has crowded that alone.
//!
//! What a door has learned from one team's queue says nothing of the others' requests, which pass that queue inside. So the team
//! keeps the door as it is, with its places, waits and hints, and the others get a new one.

use std::{
    sync::{Arc, atomic::AtomicU64},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{sync::Semaphore, time::Instant};

use super::{CHEAP_REFUSAL, Door, MOST_LINGERING, Overloaded, Place, Shape};
use crate::{
    Class, Stage,
    account::Account,
    budget::{Budget, Usage},
    flood::{FloodLimit, Load, Search},
};

/// Each new door lets in a whole burst before it has learned anything. More teams than this are a crowd, and share one.
const MOST_APART: usize = 3;

/// What passes the doors.
pub(crate) enum Kind {
    /// With the memory that they hold.
    Writes(Arc<Budget>),
    /// These tell the doors for writes how they have fared.
    Searches(Arc<Doors>),
    Scans(Arc<Doors>),
}

struct State {
    common: Arc<Door>,
    apart: Vec<(u32, Arc<Door>)>,
    /// The sum of the waits at doors that are gone.
    waited: Duration,
}

impl State {
    fn all(&self) -> impl Iterator<Item = &Arc<Door>> {
        self.apart.iter().map(|(_, door)| door).chain([&self.common])
    }

    fn apart(&self, team: u32) -> Option<&Arc<Door>> {
        self.apart.iter().find(|(owner, _)| *owner == team).map(|(_, door)| door)
    }

    /// How many requests are inside or waiting.
    fn requests(&self) -> usize {
        self.all().map(|door| door.places.usage()).map(|usage| usage.used + usage.waiting).sum()
    }

    fn requests_of(&self, class: Class, team: u32) -> usize {
        self.all().map(|door| door.places.asked_by(class, team)).sum()
    }
}

pub(crate) struct Doors {
    pub refused: AtomicU64,
    pub(super) lingering: Semaphore,
    kind: Kind,
    state: Mutex<State>,
    flood: Mutex<FloodLimit>,
}

impl Doors {
    pub fn new(kind: Kind, shape: Shape, seed: u64) -> Arc<Self> {
        let state = Mutex::new(State { common: Door::new(shape, seed), apart: Vec::new(), waited: Duration::ZERO });
        let (refused, lingering) = (AtomicU64::new(0), Semaphore::new(MOST_LINGERING));
        Arc::new(Self { refused, lingering, kind, state, flood: Mutex::default() })
    }

    fn of(&self, account: &Account) -> Arc<Door> {
        let state = &mut *self.state.lock();
        for (_, door) in state.apart.extract_if(.., |(_, door)| door.is_deserted()) {
            state.waited += door.places.usage().waited;
        }
        if state.apart.len() < MOST_APART
            && let Some(team) = state.common.crowded_by(account.class).filter(|&team| state.apart(team).is_none())
        {
            let new = state.common.another();
            state.apart.push((team, std::mem::replace(&mut state.common, new)));
        }
        state.apart(account.team).unwrap_or(&state.common).clone()
    }

    pub async fn admit(self: &Arc<Self>, account: &Arc<Account>) -> Result<Place, Overloaded> {
        self.of(account).admit(self, account).await
    }

    /// The refusal of a request that would be refused at once, and how long to hold it back.
    pub fn refusal(&self, account: &Account) -> Option<(Overloaded, Duration)> {
        let door = self.of(account);
        door.is_closed_to(account).then(|| door.refuse(self, account, CHEAP_REFUSAL))
    }

    /// When the team should come back, given that the wait is known to be `at_least` so long.
    pub fn hint(&self, account: &Account, at_least: Duration) -> Overloaded {
        self.of(account).hint(account, at_least)
    }

    pub fn is_refusing(&self) -> bool {
        self.state.lock().all().any(|door| door.is_refusing())
    }

    /// Whether requests wait for a place, here or in their clients.
    pub fn has_backlog(&self) -> bool {
        self.state.lock().all().any(|door| door.places.usage().waiting > 0 || door.is_refusing())
    }

    /// How many of a team's requests are inside or waiting.
    pub fn requests_of(&self, account: &Account) -> usize {
        self.state.lock().requests_of(account.class, account.team)
    }

    /// The sums of all doors. While only teams with doors of their own are here, the limit is that of theirs.
    pub fn usage(&self) -> Usage {
        let state = self.state.lock();
        let common = state.common.places.usage();
        let limit = if state.apart.is_empty() || common.used > 0 { common.limit } else { 0 };
        let own = state.apart.iter().map(|(_, door)| door.places.usage());
        own.fold(Usage { limit, waited: state.waited + common.waited, ..common }, |sum, own| Usage {
            limit: sum.limit + own.limit,
            used: sum.used + own.used,
            waiting: sum.waiting + own.waiting,
            waited: sum.waited + own.waited,
        })
    }

    /// The most that one team may have inside.
    pub(super) fn flood_limit(&self) -> usize {
        self.flood.lock().get(Instant::now())
    }

    /// Learns from a request that is giving up its place. One of a team that `crowds` its door is slow whatever the writes do.
    pub(super) fn left(&self, place: &Place, crowds: bool) {
        let Place { account, arrived, since, .. } = place;
        let (writes, took) = match &self.kind {
            Kind::Writes(_) => {
                let (cpu, waited) = (account.total().cpu, *since - *arrived + account.queued_inside());
                return self.flood.lock().wrote(cpu, waited, || self.heaviest(), Instant::now());
            }
            Kind::Searches(writes) => (writes, since.elapsed()),
            // A scan may stay for as long as its client reads.
            Kind::Scans(writes) => match account.trail.path() {
                path if path.in_stages() == path.stage(Stage::Door) => return,
                path => (writes, path.in_stages() - path.stage(Stage::Door)),
            },
        };
        let cost = account.total();
        if crowds || cost.store_requests > 0 {
            return;
        }
        // Neither a team that searches in parallel nor the writer's own searches make a burst of many teams.
        let (load, state) = (writes.heaviest(), self.state.lock());
        let own = state.requests_of(Class::Search, account.team);
        let writers = load.as_ref().map_or(0, |load| state.requests_of(Class::Search, load.team));
        let beside = state.requests().saturating_sub(own + writers);
        drop(state);
        let search = Search { team: account.team, took, cpu: cost.cpu, at_once: own.max(place.own).max(1), beside };
        writes.flood.lock().searched(search, load, Instant::now());
        let limit = writes.flood_limit();
        writes.state.lock().all().for_each(|door| door.adjust(|control, _| control.heavy = limit));
    }

    /// The team with the most writes, beside the other teams' writes.
    fn heaviest(&self) -> Option<Load> {
        let Kind::Writes(memory) = &self.kind else { return None };
        let state = self.state.lock();
        let each = state.all().filter_map(|door| door.places.heaviest());
        let (writes, team, inside) =
            each.map(|(team, inside)| (state.requests_of(Class::Ingest, team), team, inside)).max()?;
        let others = state.requests().saturating_sub(writes);
        drop(state);
        Some(Load { team, writes, inside, bytes: memory.asked_by(Class::Ingest, team), others })
    }
}
