//! The node's copies of teams' views, and the read barrier that makes one current.

mod across;
mod catalog;
mod controls;
mod expiry;
mod keys;
mod owners;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use catalog::LazyCatalog;
pub use catalog::{Catalog, Outlines};
pub use controls::KnownControls;
pub use expiry::{Expiry, LAG};
pub use keys::{ACROSS, hash};
pub use owners::{Placed, Searchers};
use parking_lot::Mutex;
use tidewrack_engine::Charge;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    base::{
        fault::{Fault, Outcome},
        rounds::Rounds,
    },
    ledger::{Answer, Query, TeamCommand, TeamId, View},
    ledger_client::LedgerClient,
};

/// Leaves time to refuse within five seconds.
const BARRIER_PATIENCE: Duration = Duration::from_millis(3_500);
const SLOW: Duration = Duration::from_millis(150);
/// A view that nobody has asked for this long is dropped.
const IDLE: Duration = Duration::from_secs(30 * 60);
/// The same for a view with this many marks, which the ledger will soon be rid of.
const HEAVY: (Duration, usize) = (Duration::from_secs(3), 20_000);
/// How often the ledger is told that a snapshot is still being read.
const PROLONGING: Duration = Duration::from_secs(2 * 60);

/// A view, with what searches derive from its segments.
#[derive(Clone, Default)]
pub struct Current {
    pub view: Arc<View>,
    catalog: Arc<LazyCatalog>,
}

impl Current {
    fn of(view: View) -> Self {
        Self { view: Arc::new(view), catalog: Arc::default() }
    }

    pub fn catalog(&self) -> &Catalog {
        self.catalog.of(&self.view)
    }
}

pub struct Views {
    pub ledger: Arc<LedgerClient>,
    pub expiry: Arc<Expiry>,
    pub keys: keys::KnownKeys,
    pub controls: KnownControls,
    slots: Mutex<BTreeMap<TeamId, (Arc<Slot>, Instant)>>,
}

#[derive(Default)]
struct Slot {
    barriers: Rounds<Current>,
    /// The view that the last of them brought.
    last: Mutex<Option<Current>>,
    charge: Mutex<Option<Charge>>,
}

impl Slot {
    async fn pass_barrier(self: Arc<Self>, ledger: Arc<LedgerClient>, team: TeamId) -> Outcome<Current> {
        let since = self.last.lock().as_ref().map(|current| current.view.version);
        let began = Instant::now();
        let answer = ledger.query(ledger.group_of(team), Query::View { team, since }).await?;
        if began.elapsed() > SLOW {
            tracing::debug!(group = ledger.group_of(team), took = ?began.elapsed(), "a read barrier was slow");
        }
        let Answer::View(update) = answer else { return Err(Fault::garbled()) };
        let mut current = self.last.lock().take().unwrap_or_default();
        let layout = current.view.layout.version;
        update.apply_to(&mut current.view);
        if current.view.layout.version != layout {
            current.catalog = Arc::new(current.catalog.next());
        }
        *self.charge.lock() = Some(ledger.charge_for(&current.view));
        *self.last.lock() = Some(current.clone());
        Ok(current)
    }
}

impl Views {
    pub fn new(ledger: Arc<LedgerClient>, expiry: Expiry) -> Self {
        Self {
            ledger,
            expiry: Arc::new(expiry),
            keys: Default::default(),
            controls: Default::default(),
            slots: Mutex::default(),
        }
    }

    fn slot(&self, team: TeamId) -> Arc<Slot> {
        let mut slots = self.slots.lock();
        let (slot, used) = slots.entry(team).or_insert_with(|| (Arc::default(), Instant::now()));
        *used = Instant::now();
        slot.clone()
    }

    pub fn forget_idle(&self) {
        let is_heavy = |slot: &Arc<Slot>| {
            Arc::strong_count(slot) == 1
                && slot.last.lock().iter().any(|current| current.view.fresh.marks.len() > HEAVY.1)
        };
        self.slots.lock().retain(|_, (slot, used)| used.elapsed() < if is_heavy(slot) { HEAVY.0 } else { IDLE });
    }

    /// Only the extents of a view, with those whose seals a restore [may lack](crate::ledger::unsecured).
    pub async fn unsealed_part(&self, view: &View) -> Outcome<Current> {
        match self.ledger.query(self.ledger.group_of(view.team), Query::Unsecured { team: view.team }).await? {
            Answer::Unsecured(seals) => Ok(Current::of(view.unsealing(&seals))),
            _ => Err(Fault::garbled()),
        }
    }

    /// Brings a view's [sealed part](View::sealed_part) up to date, without fetching the commits since.
    pub async fn sealed_part(&self, mut known: Arc<View>) -> Outcome<Arc<View>> {
        let (team, since) = (known.team, Some(known.version));
        if tidewrack_format::current() < 7 {
            return Ok(self.latest(team).await?.view);
        }
        let answer = self.ledger.query(self.ledger.group_of(team), Query::SealedPart { team, since }).await?;
        let Answer::View(update) = answer else { return Err(Fault::garbled()) };
        update.apply_to(&mut known);
        Ok(known)
    }

    /// Has later views [keep](crate::ledger::holds) the spans that the team has now, even once they have expired.
    pub async fn hold(&self, team: TeamId) -> Outcome<()> {
        self.ledger.propose(team, TeamCommand::Hold).await.map(drop)
    }

    /// The latest start time of what the team has [inherited](View::inherited), without fetching its view.
    pub async fn last_inherited(&self, team: TeamId) -> Outcome<u64> {
        match self.ledger.query(self.ledger.group_of(team), Query::Inherited { team }).await? {
            Answer::Inherited(last_start) => Ok(last_start),
            _ => Err(Fault::garbled()),
        }
    }

    /// Keeps a snapshot readable until this is dropped, and as long after that as a cursor lasts.
    pub async fn prolong(self: Arc<Self>, team: TeamId, snapshot: u64) {
        loop {
            sleep(PROLONGING).await;
            // The next tries are in time too.
            _ = self.ledger.propose(team, TeamCommand::Prolong { snapshot }).await;
        }
    }

    /// A view from after this extent was opened.
    pub async fn since_opening(&self, team: TeamId, extent: u64) -> Outcome<Current> {
        let known = self.slot(team).last.lock().clone();
        match known.filter(|current| !current.view.may_issue(extent)) {
            Some(current) => Ok(current),
            None => self.latest(team).await,
        }
    }

    /// The team's view, with every change that was acknowledged before this call.
    pub async fn latest(&self, team: TeamId) -> Outcome<Current> {
        let slot = self.slot(team);
        let barrier = slot.barriers.join(|| slot.clone().pass_barrier(self.ledger.clone(), team));
        let silent = || Fault::unavailable("no majority of the team's ledger group answers");
        timeout(BARRIER_PATIENCE, barrier).await.unwrap_or_else(|_| Err(silent()))
    }
}
