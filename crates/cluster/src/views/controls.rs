//! This node's copy of the teams' limits and of the request log's setting.
//!
//! A copy is trusted for a few seconds. A node that takes requests renews it in time, and an idle one asks nothing until its next.
//! So a new limit holds everywhere once every node has been [told](KnownControls::hear), or else once that time has passed.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::RwLock;
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep, timeout},
};

use super::Views;
use crate::{
    TeamLimits,
    base::fault::{Fault, Outcome},
    ledger::{
        Answer, Query, TeamId,
        common::{CommonQuery, Controls, GROUP},
    },
};

/// A copy that is used at this age is renewed.
const RENEWAL: Duration = Duration::from_secs(2);
/// How long a request waits for a copy that can be trusted. That leaves it time to be refused within five seconds.
const PATIENCE: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct KnownControls {
    fetched: watch::Sender<Option<Fetched>>,
    /// The limits that this node was sent since, with their revisions.
    sent: RwLock<BTreeMap<TeamId, (u64, TeamLimits)>>,
    wanted: Notify,
    /// Whether a request has waited in vain since the last copy came. Teams of other groups must not all wait for one that is down.
    is_overdue: AtomicBool,
}

#[derive(Clone)]
pub struct Fetched {
    pub controls: Arc<Controls>,
    revision: u64,
    asked: Instant,
    /// The group's clock, and a time by which it had got there.
    pub clock: (u64, Instant),
}

fn is_younger(fetched: &Option<Fetched>, age: Duration) -> bool {
    fetched.as_ref().is_some_and(|it| it.asked.elapsed() < age)
}

impl KnownControls {
    pub const TRUSTED_FOR: Duration = Duration::from_secs(3);

    /// It may be of any age.
    pub fn last(&self) -> Option<Fetched> {
        self.fetched.borrow().clone()
    }

    pub fn limits(&self, team: TeamId) -> TeamLimits {
        // In this order, since a limit leaves `sent` only once it has been fetched.
        let sent = self.sent.read().get(&team).copied();
        let fetched = self.fetched.borrow();
        let sent = sent.filter(|(revision, _)| fetched.as_ref().is_none_or(|it| it.revision < *revision));
        sent.or_else(|| fetched.as_ref()?.controls.limits.get(&team).copied()).unwrap_or_default().1
    }

    /// Notes a team's new limits, with their revision.
    pub fn hear(&self, team: TeamId, new: (u64, TeamLimits)) {
        let mut sent = self.sent.write();
        let known = sent.entry(team).or_default();
        *known = std::cmp::max_by_key(*known, new, |(revision, _)| *revision);
    }

    /// Returns once the copy can be trusted, unless the ledger is slow to answer.
    pub async fn until_current(&self) {
        if is_younger(&self.fetched.borrow(), RENEWAL) {
            return;
        }
        self.wanted.notify_one();
        let mut fetched = self.fetched.subscribe();
        if !self.is_overdue.load(Relaxed)
            && timeout(PATIENCE, fetched.wait_for(|it| is_younger(it, Self::TRUSTED_FOR))).await.is_err()
        {
            self.is_overdue.store(true, Relaxed);
        }
    }
}

impl Views {
    /// The controls, with every change that was acknowledged before the call.
    pub async fn fetch_controls(&self) -> Outcome<Arc<Controls>> {
        let (asked, (known, before)) =
            (Instant::now(), self.controls.last().map(|it| (it.revision, it.controls)).unzip());
        let answer = self.ledger.query(GROUP, Query::Common(CommonQuery::Controls(known))).await?;
        let Answer::Controls { revision, clock, news } = answer else { return Err(Fault::garbled()) };
        let controls = news.or(before).ok_or_else(Fault::garbled)?;
        self.controls.fetched.send_modify(|fetched| {
            if fetched.as_ref().is_none_or(|it| (it.revision, it.asked) <= (revision, asked)) {
                *fetched =
                    Some(Fetched { controls: controls.clone(), revision, asked, clock: (clock, Instant::now()) });
            }
        });
        self.controls.sent.write().retain(|_, (sent, _)| *sent > revision);
        self.controls.is_overdue.store(false, Relaxed);
        Ok(controls)
    }

    /// Fetches a copy whenever a request has found the last one old.
    pub async fn renew_controls(self: Arc<Self>) {
        loop {
            self.controls.wanted.notified().await;
            while !is_younger(&self.controls.last(), RENEWAL) && self.fetch_controls().await.is_err() {
                sleep(PATIENCE).await;
            }
        }
    }
}
