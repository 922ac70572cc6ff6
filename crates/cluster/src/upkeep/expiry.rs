//! Makes up for the time in which a group had no ticks to move its teams' cutoffs of retention.
//!
//! A cutoff that is far behind the nodes' clocks may mean a stop, or that those are all wrong. What expires is gone for good,
//! so it moves at once only as far as the clocks got without a jump, and as the bucket's clock has got too.

use std::{sync::Arc, time::Duration};

use futures::future::try_join_all;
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

impl Upkeep {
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
        self.bucket.is_kept()?;
        let time = steady.min(self.cx.engine.store().read_clock(&self.bucket.charter.name("clock")).await?);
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
