//! When a request to the store is sent again.

use std::{
    sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::{Instant, sleep_until};
use xxhash_rust::xxh3::xxh3_64;

use super::StoreError;

/// How long a request that keeps failing is tried for, reads of pages apart.
pub(super) const PATIENCE: Duration = Duration::from_secs(30);
/// The time allowed for a first try, beyond moving its bytes at [`SLOW_TRANSFER`] a second.
const FIRST_TIMEOUT: Duration = Duration::from_secs(1);
const SLOW_TRANSFER: f64 = 8e6;
/// Failures in a row that say nothing about the next request, unless the store asks to be spared.
const CHANCE_FAILURES: u32 = 2;
const SHORTEST_BACKOFF: Duration = Duration::from_millis(16);
const LONGEST_BACKOFF: Duration = Duration::from_secs(1);

/// How long a try may go unanswered before the next is sent. Each later one gets double.
#[derive(Clone, Copy)]
pub(super) struct Timeout {
    first: Duration,
    /// If the store itself may be slow, a late try is not dropped but awaited beside the next, up to this long in all.
    awaited: Option<Duration>,
}

impl Timeout {
    /// A page of a listing. S3 is slow with one that has to skip many deleted versions.
    pub const LISTING: Self = Self { first: Duration::from_secs(5), awaited: Some(Duration::from_secs(120)) };
    /// Joining the parts of an upload, which S3 says "could take several minutes".
    pub const COMPLETION: Self = Self { first: Duration::from_secs(10), awaited: Some(Duration::from_secs(900)) };

    /// A request whose time goes into moving about so many bytes, which two tries would only compete for.
    pub fn moving(bytes: usize) -> Self {
        Self { first: FIRST_TIMEOUT + Duration::from_secs_f64(bytes as f64 / SLOW_TRANSFER), awaited: None }
    }
}

/// Spaces the retries to one endpoint.
#[derive(Debug, Default)]
pub(super) struct Backoff {
    /// How many of its latest replies in a row, to any requests, asked for less load.
    throttled: AtomicU32,
    draws: AtomicU64,
}

impl Backoff {
    pub fn seeded(seed: u64) -> Self {
        Self { draws: seed.into(), ..Self::default() }
    }

    /// Notes the HTTP status of a reply. `SlowDown` is a 503 on S3, and a 429 on some other stores.
    pub fn observe(&self, status: u16) {
        if matches!(status, 429 | 503) {
            self.throttled.fetch_add(1, Relaxed);
        } else if self.throttled.load(Relaxed) > 0 {
            self.throttled.store(0, Relaxed);
        }
    }

    /// How long to wait after one request has failed so many times: half to all of a time that doubles.
    pub fn after(&self, failures: u32) -> Duration {
        let doublings = match self.throttled.load(Relaxed) {
            0 if failures <= CHANCE_FAILURES => return Duration::ZERO,
            0 => failures - CHANCE_FAILURES,
            throttled => throttled.max(failures) - 1,
        };
        let draw = xxh3_64(&self.draws.fetch_add(1, Relaxed).to_le_bytes()) as f64 / u64::MAX as f64;
        (SHORTEST_BACKOFF * (1 << doublings.min(16))).min(LONGEST_BACKOFF).mul_f64(0.5 + draw / 2.0)
    }

    /// Repeats a request until it succeeds, or has failed for too long.
    pub async fn persist<T, F>(&self, timeout: Timeout, mut request: impl FnMut() -> F) -> Result<T, StoreError>
    where
        F: Future<Output = object_store::Result<T>>,
    {
        use object_store::Error::{NotFound, PermissionDenied, Unauthenticated};
        let (start, mut allowed, mut failures) = (Instant::now(), timeout.first, 0);
        let (mut tries, mut next) = (FuturesUnordered::from_iter([request()]), start + allowed);
        let longest = timeout.awaited.unwrap_or(PATIENCE);
        loop {
            tokio::select! {
                biased;
                Some(result) = tries.next() => match result {
                    Ok(value) => return Ok(value),
                    Err(_) if !tries.is_empty() => {}
                    Err(error @ (PermissionDenied { .. } | Unauthenticated { .. })) => return Err(StoreError::failed(error)),
                    // A multipart upload that the store has lost won't come back. Its job had better start again.
                    Err(error @ NotFound { .. }) if start.elapsed() > PATIENCE / 10 => return Err(StoreError::failed(error)),
                    Err(error) if start.elapsed() > PATIENCE => return Err(StoreError::failed(error)),
                    Err(_) => {
                        failures += 1;
                        next = Instant::now() + self.after(failures);
                    }
                },
                () = sleep_until(next) => {
                    if !tries.is_empty() {
                        if start.elapsed() > longest {
                            return Err(StoreError::Unavailable("the object store did not answer in time".into()));
                        }
                        allowed *= 2;
                        if timeout.awaited.is_none() {
                            tries.clear();
                        }
                    }
                    tries.push(request());
                    next = Instant::now() + allowed;
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, collections::BTreeSet, future::pending};

    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_slow_completion_is_awaited_and_a_lost_one_is_replaced() {
        let (backoff, start, tries) = (Backoff::default(), Instant::now(), Cell::new(0));
        let slow = async || {
            tries.update(|tries| tries + 1);
            sleep(Duration::from_secs(400)).await;
            Ok(())
        };
        assert_eq!(backoff.persist(Timeout::COMPLETION, slow).await, Ok(()));
        assert_eq!((start.elapsed().as_secs(), tries.replace(0)), (400, 6));
        let first_lost = async || if tries.replace(1) == 0 { pending().await } else { Ok(()) };
        assert_eq!(backoff.persist(Timeout::COMPLETION, first_lost).await, Ok(()));
        assert_eq!(start.elapsed().as_secs(), 410);
        assert!(backoff.persist(Timeout::LISTING, pending::<object_store::Result<()>>).await.is_err());
    }

    #[test]
    fn throttling_delays_even_first_retries_by_differing_times_until_a_request_is_served() {
        let backoff = Backoff::default();
        backoff.observe(503);
        let delays: BTreeSet<_> = (0..100).map(|_| backoff.after(1)).collect();
        assert!(delays.len() > 90);
        assert!(delays.iter().all(|delay| (SHORTEST_BACKOFF / 2..=SHORTEST_BACKOFF).contains(delay)));
        (0..100).for_each(|_| backoff.observe(503));
        assert!((LONGEST_BACKOFF / 2..=LONGEST_BACKOFF).contains(&backoff.after(1)));
        backoff.observe(206);
        assert_eq!(backoff.after(1), Duration::ZERO);
    }
}
