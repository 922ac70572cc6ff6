//! The team with a retention. It begins a chapter each second, so its cutoff follows a few chapters behind its writers.

use std::time::{Duration, SystemTime};

use hyper::Method;
use serde_json::json;
use tokio::time::{Instant, sleep};

use super::{Load, SETTLED_WITHIN, SILENCE};
use crate::client::{Call, Search};
use crate::history::record::{Retention, SECOND};
use crate::history::spans::{FIRST_START, NANOS};

/// By how many nanoseconds the cluster's time may differ from this machine's.
pub const SKEW: u64 = 2 * NANOS;

impl Load {
    pub(super) fn fleeting_team(&self) -> usize {
        self.teams.len() - 1
    }

    /// For how many seconds a chapter stays. That is long enough to be sealed and merged, or to join a volume.
    pub(super) fn life(&self) -> u64 {
        if self.is_shrunk { 40 } else { 15 }
    }

    /// Whether a team may be asked about whole traces. Its expired spans then stay for 12 minutes, and so would their volumes.
    pub(super) fn may_inquire(&self, team: usize) -> bool {
        !self.is_shrunk || team != self.fleeting_team()
    }

    /// The cutoff at the start of the record, by what the wall clock says now.
    fn first_cutoff(&self, seconds: u64) -> u64 {
        let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        (wall.saturating_sub(self.began.elapsed()).as_nanos() as u64).saturating_sub(seconds * NANOS)
    }

    /// It is set once, before any fault, since a setting that arrived late could move the cutoff back.
    pub(super) async fn set_retention(&self) -> anyhow::Result<()> {
        let (team, first) = (self.fleeting_team(), FIRST_START / NANOS + u64::from(self.first_chapter));
        let seconds = (self.history.lock().began / SECOND + self.life()).saturating_sub(first);
        let path = format!("/v1/admin/teams/{}/retention", self.teams[team].name);
        let call = Call { method: Method::PUT, ..Call::post(path, &self.admin_token, &json!({ "seconds": seconds })) };
        let cutoff = self.first_cutoff(seconds);
        self.client.json::<serde_json::Value>(&call).await?;
        self.history.lock().retention = Some(Retention { team, seconds, least: cutoff - SKEW, most: cutoff + SKEW });
        Ok(())
    }

    /// Notes a breakdown unless all that should have expired by now soon does.
    pub async fn wait_for_expiry(&self) {
        let Some(Retention { team, least, .. }) = self.history.lock().retention else { return };
        let (began, search) = (Instant::now(), Search { end: Some(least + self.now() * 1_000), ..Search::count("") });
        for node in (0..self.nodes()).cycle() {
            match self.page(team, &search, node, SILENCE).await.0.total {
                Some(0) => return,
                left if began.elapsed() > SETTLED_WITHIN => {
                    return self.history.lock().breakdowns.push(format!("spans never expired: {left:?}"));
                }
                _ => sleep(Duration::from_millis(500)).await,
            }
        }
    }

    /// A wall clock that has been put forward during the run has taken the cutoff with it.
    pub fn allow_for_the_wall_clock(&self) {
        if let Some(retention) = &mut self.history.lock().retention {
            retention.most = retention.most.max(self.first_cutoff(retention.seconds) + SKEW);
        }
    }
}
