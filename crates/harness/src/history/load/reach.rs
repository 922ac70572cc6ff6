//! Follows what the nodes say of themselves: their format, and which paths the load has made them take.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use serde_json::Value;

use super::{Load, nap};
use crate::client::{Call, Metrics};
use crate::history::record::Attempt;
use crate::rng::Rng;

/// In `History::reached`: the segments that volumes have counted.
pub const COUNTED_IN_VOLUMES: &str = "volume_counts_total";
const COUNTERS: [&str; 6] =
    ["seals_total", "merges_total", "failed_jobs_total", "made_total", COUNTED_IN_VOLUMES, "volume_misses_total"];
/// How long a node may take to hear of a raise, such as one that was stopped just then.
const NEWS_TAKES: Duration = Duration::from_secs(30);

impl Load {
    /// Whether the cluster has been raised to a format, so that its forms may be asked.
    pub(super) fn has_format(&self, format: u64) -> bool {
        self.format.load(Relaxed) >= format
    }

    /// Whether a node has refused such a form, and may not have heard of the raise. Once the faults are over, all must have.
    pub(super) fn came_too_soon(&self, attempt: &Attempt) -> bool {
        attempt.status == 409 && self.is_running() && self.raised.lock().is_some_and(|at| at.elapsed() < NEWS_TAKES)
    }

    /// Reads the status from one node, and notes the format.
    pub(super) async fn read_status(&self, node: usize) -> Option<Value> {
        let (_, body) =
            self.attempt(node, &Call::get("/v1/admin/status", &self.admin_token), Duration::from_secs(3)).await;
        let status: Value = serde_json::from_slice(&body).ok()?;
        let format = status["format"].as_u64()?;
        if (1..format).contains(&self.format.fetch_max(format, Relaxed)) {
            *self.raised.lock() = Some(Instant::now());
        }
        Some(status)
    }

    fn add_reached(&self, name: &str, count: u64) {
        *self.history.lock().reached.entry(name.into()).or_default() += count;
    }

    /// A segment leaves its volume when it is rewritten for a deletion, or expires.
    pub(super) async fn watch_status_forever(self: Arc<Self>, mut rng: Rng) {
        let mut before = vec![0; self.teams.len()];
        while self.is_running() {
            if let Some(status) = self.read_status(rng.below(self.nodes())).await {
                for (team, before) in before.iter_mut().enumerate() {
                    let now = status["teams"][&self.teams[team].name]["segments_in_volumes"].as_u64().unwrap_or(0);
                    let whose = if team == self.fleeting_team() { " with a retention" } else { "" };
                    self.add_reached(&format!("joined volumes{whose}"), now.saturating_sub(*before));
                    self.add_reached(&format!("left volumes{whose}"), before.saturating_sub(now));
                    *before = now;
                }
            }
            nap(&mut rng, if self.is_shrunk { 1_000 } else { 4_000 }).await;
        }
    }

    pub(super) async fn watch_counters_forever(self: Arc<Self>, node: usize, mut rng: Rng) {
        let at_start = Metrics::parse("", self.began);
        let mut before = at_start.clone();
        while self.is_running() {
            nap(&mut rng, 1_000).await;
            let Some(now) = self.client.metrics_at(node).await else { continue };
            let growths = |since| COUNTERS.map(|name| (name, now.growth(name, since).unwrap_or_default()));
            let has_restarted = growths(&before).iter().flat_map(|(_, it)| it.values()).any(|&growth| growth < 0.0);
            for (name, series) in growths(if has_restarted { &at_start } else { &before }) {
                for (labels, growth) in series {
                    self.add_reached(labels.split('"').nth(1).unwrap_or(name), growth as u64);
                }
            }
            before = now;
        }
    }
}
