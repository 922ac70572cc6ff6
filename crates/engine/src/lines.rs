//! Refuses a new search at a node where its team's others already wait too long, before any work is done for it.
//!
//! Doors can't prevent that. Each lets in a few however narrow it is, and all nodes' searches may need the same searcher. Newcomers
//! go first there, so it would begin every search and finish none. See `journal/bugs/bug-413-refused-after-the-work.md`.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{
    Map,
    account::Account,
    deadline::WAIT_LIMIT,
    departures::{Departure, Departures},
};

/// A search whose work has earned it less time than this loses little by a refusal. That is some 30 ms of CPU.
const LITTLE_EARNED: Duration = Duration::from_millis(500);

/// A part that is under way, and what its request had waited before.
struct Entered(Arc<Account>, Duration);

impl Entered {
    fn queued(&self) -> Duration {
        self.0.local().queued.saturating_sub(self.1)
    }
}

/// One team's pages, or its scans.
struct Line {
    /// In order of arrival.
    parts: BTreeMap<u64, Entered>,
    departures: Departures,
    last_left: Instant,
    /// When a part was last refused, at once or for its waits.
    last_refused: Option<Instant>,
}

impl Line {
    /// By the waits of those that have left, or of those that are here, of which the middle one is half way through.
    fn expected_wait(&self) -> Duration {
        let each = self.departures.queued().div_f64(self.departures.company().max(1.0));
        let middle = self.parts.values().nth(self.parts.len() / 2).map_or(Duration::ZERO, Entered::queued);
        (each * (self.parts.len() as u32 + 1)).max(2 * middle)
    }

    fn is_too_long_for(&self, account: &Account) -> bool {
        let past = account.past();
        let is_sibling = |part: &Entered| Arc::ptr_eq(&part.0.request, &account.request);
        // Some wait twice as long as the mean. That is no cause to refuse any while all end in time.
        let margin = if self.last_refused.is_some_and(|at| at.elapsed() < WAIT_LIMIT) { 2 } else { 1 };
        past.earned < LITTLE_EARNED
            && past.waited + margin * self.expected_wait() > WAIT_LIMIT
            && !self.parts.values().any(is_sibling)
    }

    fn is_forgotten(&self, now: Instant) -> bool {
        self.parts.is_empty() && now - self.last_left > WAIT_LIMIT
    }
}

pub(crate) struct Lines {
    lines: Mutex<Map<(u32, bool), Line>>,
    /// A line always takes so many, which keep the cores busy.
    least: usize,
}

impl Lines {
    pub fn new(cores: usize) -> Arc<Self> {
        Arc::new(Self { lines: Mutex::default(), least: 2 * cores })
    }

    /// Takes in a part, unless its search is to be refused. Later parts have higher numbers.
    pub fn join(self: &Arc<Self>, account: &Arc<Account>, is_scan: bool, number: u64) -> Option<InLine> {
        let (mut lines, key, since) = (self.lines.lock(), (account.team, is_scan), Instant::now());
        if lines.get(&key).is_none_or(|line| line.is_forgotten(since)) {
            lines.retain(|_, line| !line.is_forgotten(since));
        }
        let new = || Line {
            parts: BTreeMap::new(),
            departures: Departures::since(since),
            last_left: since,
            last_refused: None,
        };
        let line = lines.entry(key).or_insert_with(new);
        if line.parts.len() >= self.least && line.is_too_long_for(account) {
            line.last_refused = Some(since);
            return None;
        }
        line.parts.insert(number, Entered(account.clone(), account.local().queued));
        Some(InLine { lines: self.clone(), key, number, inside: line.parts.len(), since, is_done: false })
    }
}

/// A part's place in its line. Giving it up tells the line how long the part waited.
pub struct InLine {
    lines: Arc<Lines>,
    key: (u32, bool),
    number: u64,
    inside: usize,
    since: Instant,
    is_done: bool,
}

impl InLine {
    /// Ends a part that has had all its turns. One that is called off says nothing of how long those take.
    pub fn done(mut self) {
        self.is_done = true;
    }
}

impl Drop for InLine {
    fn drop(&mut self) {
        let (mut lines, now) = (self.lines.lines.lock(), Instant::now());
        let Some(line) = lines.get_mut(&self.key) else { return };
        let Some(part) = line.parts.remove(&self.number) else { return };
        let (stay, queued, is_refused) = (now - self.since, part.queued(), part.0.is_refused());
        if self.is_done || is_refused {
            line.departures.add(Departure { inside: self.inside, stay, queued, is_refused }, now);
        }
        (line.last_left, line.last_refused) = (now, is_refused.then_some(now).or(line.last_refused));
        // This may be the end of the account, which then presents its bill.
        drop(lines);
    }
}
