//! Moves cutoffs of retention that have fallen behind the time, as after a stop.
//!
//! A cutoff that is far behind the nodes' clocks may mean a stop, or that those are all wrong. So it moves at once only as far as
//! the clocks got without a jump, and as the bucket's clock has got too. If they all go back soon after, so does the cutoff.

use std::{
    ops::Range,
    sync::{Arc, atomic::AtomicBool},
    time::Duration,
};

use futures::{FutureExt, future::try_join_all};
use tokio::{
    sync::Mutex,
    time::{sleep, timeout},
};

use super::{Current, Views};
use crate::{
    base::{
        Context,
        fault::{Fault, Outcome},
    },
    bucket::Bucket,
    ledger::{
        Answer, Query, TeamCommand, TeamId, View,
        retention::{Now, STALE, cutoff},
        revision::{Revision, Subject},
    },
    ledger_client::LedgerClient,
    members::{Clocks, Members, Reading, too_few_clocks},
};

/// Ticks make up for fewer nanoseconds than these by themselves.
pub const LAG: u64 = 4_000_000_000;
/// S3 serves clients whose clocks are up to so many nanoseconds from its own.
const BUCKET_SKEW: u64 = 900_000_000_000;
/// How long a request waits for a cutoff, and between its tries.
const PATIENCE: Duration = Duration::from_millis(3_000);
const RETRY: Duration = Duration::from_millis(100);

fn lag(view: &View, time: u64) -> u64 {
    cutoff(view.settings.retention, time).saturating_sub(view.settings.retain_from)
}

/// The start times that are long past a retention at this time, and that its cutoff still lets through.
fn overdue_at(retention: Option<Duration>, retain_from: u64, time: u64) -> Range<u64> {
    retain_from..cutoff(retention, time).saturating_sub(STALE)
}

pub struct Expiry {
    cx: Arc<Context>,
    pub clocks: Clocks,
    ledger: Arc<LedgerClient>,
    members: Arc<Members>,
    /// The last reading of the members' clocks once they have been asked, and the turn to take the next.
    others: parking_lot::Mutex<Option<Option<Reading>>>,
    refreshing: Arc<Mutex<()>>,
    /// Whether this node has read the bucket's clock before any jump of its own.
    pub is_anchored: AtomicBool,
}

impl Expiry {
    pub fn new(cx: &Arc<Context>, bucket: &Arc<Bucket>, ledger: &Arc<LedgerClient>, members: &Arc<Members>) -> Self {
        let (cx, clocks, ledger, members) = (cx.clone(), Clocks::new(bucket, members), ledger.clone(), members.clone());
        Self {
            cx,
            clocks,
            ledger,
            members,
            others: Default::default(),
            refreshing: Arc::default(),
            is_anchored: AtomicBool::new(false),
        }
    }

    /// What the members' steady clocks say.
    async fn read_clocks(&self) -> Option<Now> {
        let now = self.members.steady_now().await?;
        *self.others.lock() = Some(Some(Reading::new(now.earliest)));
        Some(now)
    }

    /// The later of this node's clock and the other members', since its own may be behind. It only raises doubts of a cutoff,
    /// and expires nothing. Just the first call waits for the others.
    async fn presumed_time(self: &Arc<Self>) -> Outcome<u64> {
        if self.others.lock().is_none() {
            self.members.until_witnesses_are_known().await?;
            self.read_clocks().boxed().await;
        }
        // Without enough clocks no cutoff can catch up, and this node's is all that there is to go by.
        let others = *self.others.lock().get_or_insert(None);
        if !others.is_some_and(Reading::is_fresh)
            && let Ok(turn) = self.refreshing.clone().try_lock_owned()
        {
            let expiry = self.clone();
            tokio::spawn(async move { expiry.read_clocks().map(|_| drop(turn)).await });
        }
        Ok(self.cx.steady_clock().max(others.map_or(0, Reading::now)))
    }

    /// The start times that seem [overdue](overdue_at) here.
    pub async fn overdue(self: &Arc<Self>, retention: Option<Duration>, retain_from: u64) -> Outcome<Range<u64>> {
        let time = if retention.is_some() { self.presumed_time().await? } else { 0 };
        Ok(overdue_at(retention, retain_from, time))
    }

    /// The first of those times that the view may show a span of.
    pub async fn oldest_overdue(self: &Arc<Self>, view: &View) -> Outcome<Option<u64>> {
        let overdue = self.overdue(view.settings.retention, view.settings.retain_from).await?;
        if overdue.is_empty() {
            return Ok(None);
        }
        let segments = view.layout.segments.values().map(|sealed| sealed.expiring());
        let extents =
            view.fresh.extents.bounded().map(|(_, it, bounds)| bounds.noted_from((it.content.notes > 0).then_some(0)));
        let sources = segments.chain(extents);
        let showing = sources.filter(|it| it.starts.0 < overdue.end && it.starts.1 >= overdue.start);
        Ok(showing.map(|it| it.starts.0.max(overdue.start)).min())
    }

    /// Expires what the teams' cutoffs should have passed by a time that most nodes' steady clocks have reached.
    pub async fn catch_up_to(&self, views: &[View], steady: u64) -> Outcome<()> {
        let lagging = Vec::from_iter(views.iter().filter(|view| lag(view, steady) > LAG));
        if lagging.is_empty() {
            return Ok(());
        }
        let time = steady.min(self.clocks.bucket_clock().await?);
        let due = lagging.into_iter().filter(|view| lag(view, time) > 0);
        try_join_all(due.map(|view| self.expire(view.team, time))).await.map(drop)
    }

    /// Lets a cutoff follow a jump of the clocks up to `limit`, as far as the bucket's confirms it. Only probation makes that safe.
    pub async fn follow_jump(&self, view: &View, limit: u64) -> Outcome<()> {
        if view.settings.retention.is_none() {
            return Ok(());
        }
        let now = self.members.now().await.ok_or_else(too_few_clocks)?;
        self.catch_up_to(std::slice::from_ref(view), now.earliest.min(limit)).await
    }

    /// Fails while most nodes' steady clocks make a start time from `oldest` on overdue, unless the bucket's clock is so far
    /// from those that they are wrong.
    async fn check_lag(&self, view: &View, oldest: u64, steady: u64) -> Outcome<()> {
        let overdue = overdue_at(view.settings.retention, view.settings.retain_from.max(oldest), steady);
        if !overdue.is_empty() && steady.saturating_sub(self.clocks.bucket_clock().await?) <= BUCKET_SKEW {
            return Err(Fault::unavailable("the bucket's clock is behind the nodes'"));
        }
        Ok(())
    }

    async fn revision(&self, team: TeamId) -> Outcome<Revision> {
        match self.ledger.query(self.ledger.group_of(team), Query::Revision(Subject::Retention(team))).await? {
            Answer::Revision(seen) => Ok(seen),
            _ => Err(Fault::garbled()),
        }
    }

    pub async fn expire(&self, team: TeamId, time: u64) -> Outcome<()> {
        let (seen, command) = (self.revision(team).await?, TeamCommand::CatchUp { time }.on_probation(time, time));
        self.ledger.propose_at(team, Subject::Retention(team), seen, command).await.map(drop)
    }
}

impl Views {
    /// Shows again what a date on [probation](crate::ledger::Settings::probation) has hidden, as far as most nodes' clocks and
    /// the bucket's have gone back from it.
    pub async fn take_back_wrong_date(&self, team: TeamId) -> Outcome<()> {
        let (seen, view) = (self.expiry.revision(team).await?, self.latest(team).await?.view);
        let now = self.expiry.members.now().await.ok_or_else(too_few_clocks)?;
        let time = now.latest.max(self.expiry.clocks.bucket_clock().await?);
        let Some(error) = view.settings.probation.error_at(time) else { return Ok(()) };
        // Only a node that has run under the wrong date knows that no time has passed uncounted.
        let has_stopped = view.settings.probation.error_at(self.expiry.cx.clock_without_jumps()).is_some();
        let command = TeamCommand::TakeBack { error, has_stopped };
        self.ledger.propose_at(team, Subject::Retention(team), seen, command).await.map(drop)
    }

    /// Undoes that, if most nodes' clocks and the bucket's have returned to the date.
    pub async fn reinstate_date(&self, team: TeamId) -> Outcome<()> {
        let (seen, view) = (self.expiry.revision(team).await?, self.latest(team).await?.view);
        let (now, probation) = (self.expiry.members.now().await.ok_or_else(too_few_clocks)?, &view.settings.probation);
        if probation.is_return(now.earliest) && probation.is_return(self.expiry.clocks.bucket_clock().await?) {
            self.ledger.propose_at(team, Subject::Retention(team), seen, TeamCommand::Reinstate).await?;
        }
        Ok(())
    }

    /// The team's view, once its cutoff is as far as the clocks vouch for. The caller needs it for no span that starts before
    /// `oldest`, so a cutoff that stays behind is no obstacle if only this node's clock puts those spans in doubt.
    pub async fn caught_up(&self, team: TeamId, oldest: u64) -> Outcome<Current> {
        let attempt = async || {
            let view = self.latest(team).await?.view;
            let now = self.expiry.read_clocks().await;
            let now = now.ok_or_else(too_few_clocks)?;
            self.expiry.catch_up_to(std::slice::from_ref(&view), now.earliest).await?;
            let current = self.latest(team).await?;
            self.expiry.check_lag(&current.view, oldest, now.earliest).await?;
            Ok(current)
        };
        let mut cause = Fault::unavailable("the bucket or the nodes did not tell the time soon enough");
        let tries = async {
            loop {
                match attempt().await {
                    Ok(current) => return current,
                    Err(fault) => cause = fault,
                }
                sleep(RETRY).await;
            }
        };
        let outcome = timeout(PATIENCE, tries.boxed()).await;
        outcome.map_err(|_| Fault::unavailable(format!("the team's retention has yet to catch up: {cause}")))
    }
}
