//! Keeps count of what the server is waiting for from its clients.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use tokio::{sync::Notify, time::Instant};

/// The state of one connection, shared with its requests and their bodies.
#[derive(Default)]
pub struct Client {
    state: Mutex<State>,
    evicted: AtomicBool,
    /// Tells the connection's task to look at the state again.
    pub changed: Notify,
}

#[derive(Default)]
struct State {
    activity: Activity,
    /// For each [`Duty`], when each open debt began, oldest first.
    debts: [VecDeque<Instant>; 2],
    team: Team,
}

/// Whose the latest request of a connection was. All without a known key count as one team.
type Team = Option<u32>;

/// What a connection is doing.
#[derive(Clone, Copy, Default)]
pub struct Activity {
    /// Whether any request has arrived.
    pub served: bool,
    /// Handlers and bodies that have not ended.
    pub busy: usize,
    /// A request's body was left half read, so the next bytes are not the start of a request.
    pub mid_body: bool,
    /// A reply was so long that its client may need a while for what the socket still holds of it.
    pub has_long_reply: bool,
    pub debts: usize,
    /// When the oldest open debt of each [`Duty`] began.
    pub oldest_to_send: Option<Instant>,
    pub oldest_to_take: Option<Instant>,
}

/// What a client has to do with a quantum.
#[derive(Clone, Copy)]
pub enum Duty {
    Send,
    Take,
}

/// Held by a handler or a body while it lasts.
pub struct Busy(pub Arc<Client>);

/// Held while the client has a quantum to send or to take.
pub struct Debt(Arc<Client>, Duty, Instant);

impl Client {
    pub fn activity(&self) -> Activity {
        let state = self.state.lock();
        let [oldest_to_send, oldest_to_take] = state.debts.each_ref().map(|debts| debts.front().copied());
        Activity {
            debts: state.debts.iter().map(VecDeque::len).sum(),
            oldest_to_send,
            oldest_to_take,
            ..state.activity
        }
    }

    pub fn busy(self: &Arc<Self>) -> Busy {
        let activity = &mut self.state.lock().activity;
        activity.busy += 1;
        activity.served = true;
        Busy(self.clone())
    }

    pub fn debt(self: &Arc<Self>, duty: Duty) -> Debt {
        let mut state = self.state.lock();
        let now = Instant::now();
        state.debts[duty as usize].push_back(now);
        Debt(self.clone(), duty, now)
    }

    pub fn set_team(&self, team: Team) {
        self.state.lock().team = team;
    }

    pub fn left_mid_body(&self) {
        self.state.lock().activity.mid_body = true;
    }

    pub fn sent_long_reply(&self) {
        self.state.lock().activity.has_long_reply = true;
    }

    /// Whether the lobby has put it out since the last call.
    pub fn take_eviction(&self) -> bool {
        self.evicted.swap(false, Ordering::Relaxed)
    }
}

impl Drop for Busy {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.activity.busy -= 1;
        if state.activity.busy == 0 {
            drop(state);
            self.0.changed.notify_one();
        }
    }
}

impl Drop for Debt {
    fn drop(&mut self) {
        let debts = &mut self.0.state.lock().debts[self.1 as usize];
        if let Ok(index) = debts.binary_search(&self.2) {
            debts.remove(index);
        }
    }
}

/// Connections that wait for their clients, in order of their last sign of life.
pub struct Lobby {
    capacity: usize,
    queue: Mutex<Queue>,
    used: Gauge,
}

#[derive(Default)]
struct Queue {
    waiting: BTreeMap<u64, (Arc<Client>, Team, usize)>,
    quanta: usize,
    /// The quanta of each team that has any.
    teams: BTreeMap<Team, usize>,
    next_ticket: u64,
}

impl Queue {
    fn add(&mut self, client: &Arc<Client>, quanta: usize) -> u64 {
        let team = client.state.lock().team;
        self.next_ticket += 1;
        self.quanta += quanta;
        *self.teams.entry(team).or_default() += quanta;
        self.waiting.insert(self.next_ticket, (client.clone(), team, quanta));
        self.next_ticket
    }

    fn remove(&mut self, ticket: u64) -> Option<Arc<Client>> {
        let (client, team, quanta) = self.waiting.remove(&ticket)?;
        self.quanta -= quanta;
        if let Some(left @ 1..) = self.teams.remove(&team).map(|all| all - quanta) {
            self.teams.insert(team, left);
        }
        Some(client)
    }

    /// Removes the longest silent of those whose teams have at least an equal share.
    fn evict(&mut self) -> Option<Arc<Client>> {
        let has_share = |team| self.teams[team] * self.teams.len() >= self.quanta;
        let (&ticket, _) = self.waiting.iter().find(|(_, (_, team, _))| has_share(team))?;
        self.remove(ticket)
    }
}

/// One connection's standing in the lobby. It leaves when this drops.
pub struct Seat<'a> {
    lobby: &'a Lobby,
    client: Arc<Client>,
    ticket: Option<u64>,
    quanta: usize,
}

impl Lobby {
    /// With room for this many quanta.
    pub fn new(capacity: usize, used: Gauge) -> Lobby {
        Lobby { capacity, queue: Mutex::default(), used }
    }

    pub fn seat(&self, client: Arc<Client>) -> Seat<'_> {
        Seat { lobby: self, client, ticket: None, quanta: 0 }
    }
}

impl Seat<'_> {
    /// States how many quanta the connection is waiting with, and whether its client has just shown life.
    pub fn update(&mut self, quanta: usize, alive: bool) {
        if quanta == self.quanta && (quanta == 0 || !alive) {
            return;
        }
        self.quanta = quanta;
        let mut queue = self.lobby.queue.lock();
        if let Some(ticket) = self.ticket {
            queue.remove(ticket);
        }
        self.ticket = (quanta > 0).then(|| queue.add(&self.client, quanta));
        while queue.quanta > self.lobby.capacity
            && let Some(client) = queue.evict()
        {
            client.evicted.store(true, Ordering::Relaxed);
            client.changed.notify_one();
        }
        self.lobby.used.set(queue.quanta as i64);
    }
}

impl Drop for Seat<'_> {
    fn drop(&mut self) {
        self.update(0, false);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_lobby_evicts_the_longest_silent() {
        let lobby = Lobby::new(3, Gauge::default());
        let clients: [Arc<Client>; 4] = Default::default();
        let mut seats = clients.clone().map(|client| lobby.seat(client));
        seats[..3].iter_mut().for_each(|seat| seat.update(1, true));
        seats[0].update(1, true);
        seats[1].update(1, false);
        seats[3].update(1, true);
        assert_eq!(clients.each_ref().map(|client| client.take_eviction()), [false, true, false, false]);
        drop(seats);
        assert_eq!(lobby.used.get(), 0);
    }

    #[test]
    fn a_team_that_fills_the_lobby_loses_its_own_connections() {
        let lobby = Lobby::new(3, Gauge::default());
        let clients: [Arc<Client>; 4] = Default::default();
        clients[1..].iter().for_each(|client| client.set_team(Some(1)));
        let mut seats = clients.clone().map(|client| lobby.seat(client));
        seats.iter_mut().for_each(|seat| seat.update(1, true));
        assert_eq!(clients.each_ref().map(|client| client.take_eviction()), [false, true, false, false]);
        drop(seats);
        assert!(lobby.queue.lock().teams.is_empty());
    }

    #[test]
    fn the_oldest_open_debt_is_known() {
        let client = Arc::new(Client::default());
        let (first, second) = (client.debt(Duty::Send), client.debt(Duty::Send));
        assert_eq!(client.activity().oldest_to_send, Some(first.2));
        drop(first);
        assert_eq!((client.activity().debts, client.activity().oldest_to_send), (1, Some(second.2)));
    }
}
