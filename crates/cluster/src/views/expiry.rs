//! Moves cutoffs of retention that have fallen behind the time, as after a stop.
//!
//! A cutoff that is far behind the nodes' clocks may mean a stop, or that those are all wrong. What expires is gone for good,
//! so it moves at once only as far as the clocks got without a jump, and as the bucket's clock has got too.

use std::{ops::Range, sync::Arc, time::Duration};

use futures::{FutureExt, future::try_join_all};
use tokio::{
    sync::Mutex,
    time::{Instant, sleep, timeout},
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
        retention::{STALE, cutoff},
        revision::Subject,
    },
    ledger_client::LedgerClient,
    members::Members,
};

/// Ticks make up for fewer nanoseconds than these by themselves.
pub const LAG: u64 = 4_000_000_000;
/// S3 serves clients whose clocks are up to so many nanoseconds from its own.
const BUCKET_SKEW: u64 = 900_000_000_000;
/// How long a request waits for a cutoff, and between its tries.
const PATIENCE: Duration = Duration::from_millis(3_000);
const RETRY: Duration = Duration::from_millis(100);
/// How long a reading of the bucket's clock is counted on from.
const FRESH: Duration = Duration::from_secs(30);

fn lag(view: &View, time: u64) -> u64 {
    cutoff(view.settings.retention, time).saturating_sub(view.settings.retain_from)
}

pub struct Expiry {
    cx: Arc<Context>,
    bucket: Arc<Bucket>,
    ledger: Arc<LedgerClient>,
    members: Arc<Members>,
    /// The last reading of the bucket's clock, and when it came.
    reading: Arc<Mutex<Option<(u64, Instant)>>>,
}

impl Expiry {
    pub fn new(cx: &Arc<Context>, bucket: &Arc<Bucket>, ledger: &Arc<LedgerClient>, members: &Arc<Members>) -> Self {
        let (cx, bucket, ledger, members) = (cx.clone(), bucket.clone(), ledger.clone(), members.clone());
        Self { cx, bucket, ledger, members, reading: Arc::default() }
    }

    /// A time that the bucket's clock has reached. The reading outlasts its caller, so a retry finds it however slow that is.
    pub async fn bucket_clock(&self) -> Outcome<u64> {
        self.bucket.is_kept()?;
        let mut last = self.reading.clone().lock_owned().await;
        if let Some((time, at)) = last.filter(|(_, at)| at.elapsed() < FRESH) {
            return Ok(time.saturating_add(at.elapsed().as_nanos() as u64));
        }
        let (store, name) = (self.cx.engine.store().clone(), self.bucket.charter.name("clock"));
        let read = async move { Ok(last.insert((store.read_clock(&name).await?, Instant::now())).0) };
        tokio::spawn(read).await.map_err(Fault::unavailable)?
    }

    /// The start times that are long past a retention by this node's clock, and that its cutoff still lets through.
    pub fn overdue(&self, retention: Option<Duration>, retain_from: u64) -> Range<u64> {
        retain_from..retention.map_or(0, |_| cutoff(retention, self.cx.steady_clock()).saturating_sub(STALE))
    }

    /// Whether the view may show spans of those times.
    pub fn shows_overdue(&self, view: &View) -> bool {
        let overdue = self.overdue(view.settings.retention, view.settings.retain_from);
        let segments = view.segments.values().map(|sealed| sealed.bounds());
        let mut sources = segments.chain(view.extents.values().map(|extent| extent.bounds()));
        !overdue.is_empty() && sources.any(|it| it.starts.0 < overdue.end && it.starts.1 >= overdue.start)
    }

    /// Expires what the teams' cutoffs should have passed by a time that most nodes' steady clocks have reached.
    pub async fn catch_up_to(&self, views: &[View], steady: u64) -> Outcome<()> {
        let lagging = Vec::from_iter(views.iter().filter(|view| lag(view, steady) > LAG));
        if lagging.is_empty() {
            return Ok(());
        }
        let time = steady.min(self.bucket_clock().await?);
        let due = lagging.into_iter().filter(|view| lag(view, time) > 0);
        try_join_all(due.map(|view| self.expire(view.team, time))).await.map(drop)
    }

    /// Fails while the cutoff is behind most nodes' steady clocks, unless the bucket's is so far from those that they are wrong.
    async fn check_lag(&self, view: &View, steady: u64) -> Outcome<()> {
        if lag(view, steady) > STALE && steady.saturating_sub(self.bucket_clock().await?) <= BUCKET_SKEW {
            return Err(Fault::unavailable("the bucket's clock is behind the nodes'"));
        }
        Ok(())
    }

    pub async fn expire(&self, team: TeamId, time: u64) -> Outcome<()> {
        let subject = Subject::Retention(team);
        let Answer::Revision(seen) = self.ledger.query(self.ledger.group_of(team), Query::Revision(subject)).await?
        else {
            return Err(Fault::garbled());
        };
        self.ledger.propose_at(team, subject, seen, TeamCommand::CatchUp { time }).await.map(drop)
    }
}

impl Views {
    /// The team's view, once its cutoff is as far as the clocks vouch for.
    pub async fn caught_up(&self, team: TeamId) -> Outcome<Current> {
        let attempt = async || {
            let view = self.latest(team).await?.view;
            let now = self.expiry.members.steady_now().await;
            let now = now.ok_or_else(|| Fault::unavailable("too few nodes answer to tell the time"))?;
            self.expiry.catch_up_to(std::slice::from_ref(&view), now.earliest).await?;
            let current = self.latest(team).await?;
            self.expiry.check_lag(&current.view, now.earliest).await?;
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
