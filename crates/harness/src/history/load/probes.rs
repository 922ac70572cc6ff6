//! Clients that stay with one node and one team, and time how long each success takes. Their requests are checked
//! like all others.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::{Load, SILENCE, nap};
use crate::history::record::{Attempt, Probe, Wait};
use crate::history::spans::Scope;
use crate::rng::Rng;

const RETRY: Duration = Duration::from_millis(50);
/// The rest after a success, by which a wait can understate a gap in service.
const REST: Duration = Duration::from_millis(100);
/// The defaults of the Python SDK's OTLP/HTTP exporter, version 1.46.
const SDK_TIMEOUT: Duration = Duration::from_secs(10);
const SDK_ATTEMPTS: i32 = 6;

impl Load {
    pub(super) async fn probe_forever(self: Arc<Self>, probe: Probe, node: usize, team: usize, mut rng: Rng) {
        while self.is_running() {
            let start = self.now();
            let served = match probe {
                Probe::Search => self.retry(|| self.search_once(team, Scope::default(), 20, node, SILENCE)).await,
                Probe::Write => {
                    let batch = self.enter(team, self.fresh(team, 1, &mut rng));
                    let call = self.export(batch, &self.teams[team]);
                    self.retry(|| self.send(batch, node, &call, SILENCE)).await
                }
                Probe::Sdk => self.export_as_sdk(node, team, &mut rng).await,
            };
            self.history.lock().waits.push(Wait { probe, node, start, end: self.now(), served });
            if probe == Probe::Sdk { nap(&mut rng, 2_000).await } else { sleep(REST).await }
        }
    }

    async fn retry<F: Future<Output = Attempt>>(&self, attempt: impl Fn() -> F) -> bool {
        loop {
            if attempt().await.succeeded() {
                return true;
            }
            if !self.is_running() {
                return false;
            }
            sleep(RETRY).await;
        }
    }

    /// Returns whether the batch was delivered, rather than dropped.
    async fn export_as_sdk(&self, node: usize, team: usize, rng: &mut Rng) -> bool {
        let batch = self.enter(team, self.fresh(team, 10, rng));
        let (call, deadline) = (self.export(batch, &self.teams[team]), Instant::now() + SDK_TIMEOUT);
        let left = || deadline.saturating_duration_since(Instant::now());
        let send = async || self.record_send(batch, self.attempt_by(&self.sdk_client, node, &call, left()).await);
        for retry in 0..SDK_ATTEMPTS {
            let mut attempt = send().await;
            if attempt.status == 0 && !left().is_zero() {
                attempt = send().await;
            }
            let backoff = Duration::from_secs_f64(2f64.powi(retry) * (0.8 + 0.4 * rng.unit()));
            let backoff = attempt.retry_after_ms.map_or(backoff, Duration::from_millis);
            if !attempt.is_passing_failure() || backoff > left() {
                return attempt.succeeded();
            }
            sleep(backoff).await;
        }
        false
    }
}
