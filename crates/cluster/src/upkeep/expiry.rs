//! Makes up for the time in which a group had no ticks to move its teams' cutoffs of retention.
//!
//! A cutoff that is far behind the nodes' clocks may mean a stop, or that those are all wrong. What expires is gone for good,
//! so it moves at once only as far as the clocks got without a jump, and as the bucket's clock has got too.

use std::{sync::Arc, time::Duration};

use futures::{TryFutureExt, future::try_join_all};
use tokio::time::sleep;

use super::Upkeep;
use crate::{
    base::fault::{Fault, Outcome},
    ledger::{Answer, Query, TeamCommand, View, retention::cutoff, revision::Subject},
};

const ROUND: Duration = Duration::from_secs(2);
/// Ticks make up for fewer nanoseconds than these by themselves.
const LAG: u64 = 4_000_000_000;

pub async fn watch(upkeep: Arc<Upkeep>, group: u32) {
    loop {
        if let Err(fault) = upkeep.catch_up(upkeep.ledger.led_views(group)).await {
            tracing::debug!(group, %fault, "retention could not catch up");
        }
        sleep(ROUND).await;
    }
}

/// A machine may boot with a clock that is behind, and put it right later. That is no jump to doubt if the bucket's clock was
/// ahead before it.
pub async fn anchor_clock(upkeep: Arc<Upkeep>) {
    let cx = &upkeep.cx;
    let has_jumped = || (cx.wall_clock)() > cx.clock_without_jumps().saturating_add(LAG);
    while !has_jumped() {
        match upkeep.bucket.check().and_then(|()| upkeep.bucket_clock()).await {
            Ok(time) if !has_jumped() => return cx.note_reached(time),
            _ => sleep(ROUND).await,
        }
    }
}

impl Upkeep {
    async fn bucket_clock(&self) -> Outcome<u64> {
        self.bucket.is_kept()?;
        Ok(self.cx.engine.store().read_clock(&self.bucket.charter.name("clock")).await?)
    }

    /// Expires what these teams' cutoffs should have passed by now.
    pub async fn catch_up(&self, mut views: Vec<View>) -> Outcome<()> {
        let lags = |view: &View, time| cutoff(view.settings.retention, time) > view.settings.retain_from + LAG;
        views.retain(|view| view.settings.retention.is_some());
        if views.is_empty() {
            return Ok(());
        }
        let Some(steady) = self.members.steady_time().await.filter(|&time| views.iter().any(|view| lags(view, time)))
        else {
            return Ok(());
        };
        let time = steady.min(self.bucket_clock().await?);
        let propose = async |view: &View| {
            let (group, subject) = (self.ledger.group_of(view.team), Subject::Retention(view.team));
            let Answer::Revision(seen) = self.ledger.query(group, Query::Revision(subject)).await? else {
                return Err(Fault::garbled());
            };
            self.ledger.propose_at(view.team, subject, seen, TeamCommand::CatchUp { time }).await
        };
        try_join_all(views.iter().filter(|view| lags(view, time)).map(propose)).await.map(drop)
    }
}
