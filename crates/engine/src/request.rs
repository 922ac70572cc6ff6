//! What the parts of one request have in common on a node.
//!
//! A search sends a node several calls at once, such as for its page and its count, and each has an account of its own. One
//! that waits while another is served is waiting for its own request, and that is no overload.

use std::{
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, AtomicUsize},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{Cause, Engine, Map, Share, Work, account::Account};

type Listed = Mutex<Map<(u32, u32), Weak<Request>>>;

pub(crate) struct Request {
    /// Its number here, or the name that its coordinator gave it. No answer depends on these being unique.
    pub name: u32,
    clock: Mutex<Clock>,
    /// In nanoseconds.
    pub cpu: AtomicU64,
    /// What its permits have of each share of memory, and on loan.
    pub held: [AtomicUsize; Share::ALL.len()],
    pub lent: AtomicUsize,
    /// Where its parts find it, and its team.
    listed: Option<(Arc<Listed>, u32)>,
}

/// It stands still while any piece of the request is served.
struct Clock {
    served: u32,
    reading: Duration,
    since: Instant,
}

impl Default for Clock {
    fn default() -> Self {
        Self { served: 0, reading: Duration::ZERO, since: Instant::now() }
    }
}

impl Clock {
    fn read(&self) -> Duration {
        self.reading + if self.served == 0 { self.since.elapsed() } else { Duration::ZERO }
    }
}

impl Request {
    pub fn new(name: u32, listed: Option<(Arc<Listed>, u32)>) -> Arc<Self> {
        let (clock, cpu, held, lent) = Default::default();
        Arc::new(Self { name, clock, cpu, held, lent, listed })
    }

    /// The time so far in which none of it was computing or reading here.
    pub fn unserved(&self) -> Duration {
        self.clock.lock().read()
    }

    /// Changes the number of its pieces that are.
    pub fn count_served(&self, change: i32) {
        let mut clock = self.clock.lock();
        (clock.reading, clock.served) = (clock.read(), clock.served.wrapping_add_signed(change));
        if clock.served == 0 {
            clock.since = Instant::now();
        }
    }
}

/// While this lives, a request counts as being served.
pub struct Served(Arc<Request>);

impl Served {
    pub(crate) fn new(request: &Arc<Request>) -> Self {
        request.count_served(1);
        Self(request.clone())
    }
}

impl Drop for Served {
    fn drop(&mut self) {
        self.0.count_served(-1);
    }
}

impl Drop for Request {
    fn drop(&mut self) {
        let Some((listed, team)) = &self.listed else { return };
        let (mut listed, key) = (listed.lock(), (*team, self.name));
        if listed.get(&key).is_some_and(|request| request.strong_count() == 0) {
            listed.remove(&key);
        }
    }
}

/// The searches of other nodes that a node has parts of.
#[derive(Default)]
pub struct Requests(Arc<Listed>);

impl Requests {
    /// Like [`Engine::work`], for a part of the search of this name. Its parts don't count their waits for each other.
    pub fn part(&self, engine: &Engine, team: u32, name: u32) -> Work {
        let mut listed = self.0.lock();
        let known = listed.entry((team, name)).or_default();
        let request = known.upgrade().unwrap_or_else(|| Request::new(name, Some((self.0.clone(), team))));
        *known = Arc::downgrade(&request);
        drop(listed);
        let account = Account::within(request, Cause::Page, team, engine.next_number());
        account.meter.get_or_init(|| engine.meters().of(team));
        Work::new(engine.clone(), account, None)
    }
}
