//! When a request to the store is sent again.

use std::{
    sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use http::StatusCode;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};
use xxhash_rust::xxh3::xxh3_64;

use super::StoreError;
use crate::deadline::STALL;

/// How long a request that keeps failing is tried for, reads of pages apart.
pub(super) const PATIENCE: Duration = Duration::from_secs(30);
/// The time allowed for a first try, beyond moving its bytes at [`SLOW_TRANSFER`] a second.
pub(super) const FIRST_TIMEOUT: Duration = Duration::from_secs(1);
const SLOW_TRANSFER: f64 = 8e6;
/// From this many bytes on, a request's time depends on how much of the link it gets.
const LARGE: u64 = 256 << 10;
const MOST_SLOWNESS: u32 = 4;
/// With their doubling, so many tries of a small request take about [`PATIENCE`].
const MOST_UNANSWERED: u32 = 5;
/// After so many a write counts as ignored, unless one has succeeded that late within this time.
const IGNORED: (u32, Duration) = (2, Duration::from_secs(600));
const COMPLETING: Duration = Duration::from_secs(900);
/// Failures in a row that say nothing about the next request, unless the store asks to be spared.
pub(super) const CHANCE_FAILURES: u32 = 2;
const SHORTEST_BACKOFF: Duration = Duration::from_millis(16);
const LONGEST_BACKOFF: Duration = Duration::from_secs(1);
/// The longest for a record that is [hurried](Backoff::hurry), while any request has been served within the second of these.
const HURRIED: (Duration, Duration) = (Duration::from_millis(32), Duration::from_secs(3));

/// How long a try may go unanswered before the next is sent. Each later one gets double.
#[derive(Clone, Copy)]
pub(super) struct Timeout {
    first: Duration,
    /// What the request moves. It is allowed time for that, and for what shares the link with it.
    bytes: u64,
    /// If the store itself may be slow, a late try is not dropped but awaited beside the next, up to this long in all.
    awaited: Option<Duration>,
    /// For how long it is tried again after its first failure.
    patience: Duration,
    is_write: bool,
    may_hurry: bool,
}

impl Timeout {
    /// A page of a listing. S3 is slow with one that has to skip many deleted versions.
    pub const LISTING: Self = Self {
        first: Duration::from_secs(5),
        bytes: 0,
        awaited: Some(Duration::from_secs(120)),
        patience: PATIENCE,
        is_write: false,
        may_hurry: false,
    };
    /// Joining the parts of an upload, which S3 says "could take several minutes", and may fail at the end of them.
    pub const COMPLETION: Self = Self {
        first: Duration::from_secs(10),
        bytes: 0,
        awaited: Some(COMPLETING),
        patience: COMPLETING,
        is_write: true,
        may_hurry: false,
    };

    /// A request whose time goes into moving about so many bytes, which two tries would only compete for.
    pub fn moving(bytes: usize) -> Self {
        let (awaited, is_write, may_hurry) = Default::default();
        Self { first: FIRST_TIMEOUT, bytes: bytes as u64, awaited, patience: PATIENCE, is_write, may_hurry }
    }

    /// The start of a named object.
    pub fn record() -> Self {
        Self { may_hurry: true, ..Self::moving(0) }
    }

    /// A copy of so many bytes inside the store, which shares its disks with many others.
    pub fn copying(bytes: u64) -> Self {
        Self { first: Self::COMPLETION.first + Duration::from_secs(bytes >> 20), ..Self::moving(0) }
    }

    /// Like [`Self::moving`], for a request that stores the bytes.
    pub fn writing(bytes: usize) -> Self {
        Self { is_write: true, ..Self::moving(bytes) }
    }
}

/// Whether the store lacks the call, or one of its headers. The general client has the status only in its text.
pub(super) fn is_unsupported(error: &object_store::Error) -> bool {
    let said = error.to_string();
    [StatusCode::NOT_IMPLEMENTED, StatusCode::METHOD_NOT_ALLOWED]
        .iter()
        .any(|status| said.contains(&status.to_string()))
}

/// Spaces the retries to one endpoint.
#[derive(Debug, Default)]
pub(super) struct Backoff {
    /// How many of its latest replies in a row, to any requests, asked for less load.
    throttled: AtomicU32,
    draws: AtomicU64,
    /// The bytes of the requests under way.
    moving: AtomicU64,
    /// The doublings that the latest large transfer needed. The next starts with them, so a slow link is learnt once.
    slowness: AtomicU32,
    /// When a write last failed that had kept failing or was given up, and why. It is forgotten if that write succeeds.
    refused: Mutex<Option<(Instant, StoreError)>>,
    /// How many writes under way are [`IGNORED`], and when one last succeeded all the same.
    ignored: AtomicU32,
    answered_late: Mutex<Option<Instant>>,
    /// Until when records are hurried, and when a request was last served.
    hurried: Mutex<Option<Instant>>,
    served: Mutex<Option<Instant>>,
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

    /// Has records asked for again with hardly a pause for so long, unless the store serves nothing at all.
    pub fn hurry(&self, time: Duration) {
        *self.hurried.lock() = Some(Instant::now() + time);
    }

    fn is_hurried(&self) -> bool {
        *self.hurried.lock() > Some(Instant::now()) && self.served.lock().is_some_and(|at| at.elapsed() < HURRIED.1)
    }

    /// Why a write keeps failing, or has just been given up.
    pub fn refusal(&self) -> Option<StoreError> {
        self.refused.lock().clone().filter(|(at, _)| at.elapsed() < STALL).map(|(_, cause)| cause)
    }

    /// Whether a write keeps going unanswered, for longer than the store has been seen to need.
    pub fn ignores_a_write(&self) -> bool {
        self.ignored.load(Relaxed) > 0 && self.answered_late.lock().is_none_or(|at| at.elapsed() > IGNORED.1)
    }

    /// Repeats a request until it succeeds, or has failed for too long.
    pub async fn persist<T, F>(&self, timeout: Timeout, mut request: impl FnMut() -> F) -> Result<T, StoreError>
    where
        F: Future<Output = object_store::Result<T>>,
    {
        use object_store::Error::{NotFound, PermissionDenied, Unauthenticated};
        self.moving.fetch_add(timeout.bytes, Relaxed);
        scopeguard::defer!(_ = self.moving.fetch_sub(timeout.bytes, Relaxed));
        let is_large = timeout.bytes >= LARGE;
        let allowed = || {
            let bytes = if is_large { self.moving.load(Relaxed) } else { timeout.bytes };
            timeout.first + Duration::from_secs_f64(bytes as f64 / SLOW_TRANSFER)
        };
        let slowness = if is_large { self.slowness.load(Relaxed) } else { 0 };
        let (start, mut unanswered, mut failures, mut failing_since) = (Instant::now(), 0, 0, None);
        let (mut tries, mut sent, mut usual) = (FuturesUnordered::from_iter([request()]), start, allowed());
        let (mut next, mut noted) = (sent + usual * (1 << slowness), None);
        let mut ignored = None;
        loop {
            tokio::select! {
                biased;
                Some(result) = tries.next() => match result {
                    Ok(value) => {
                        if is_large {
                            let needed = (0..MOST_SLOWNESS).find(|n| usual * (1 << n) > sent.elapsed().mul_f64(1.5));
                            self.slowness.store(needed.unwrap_or(MOST_SLOWNESS), Relaxed);
                        }
                        self.refused.lock().take_if(|(at, _)| Some(*at) == noted);
                        if ignored.is_some() {
                            *self.answered_late.lock() = Some(Instant::now());
                        }
                        *self.served.lock() = Some(Instant::now());
                        return Ok(value);
                    }
                    Err(_) if !tries.is_empty() => {}
                    Err(error) => {
                        let patience = match error {
                            PermissionDenied { .. } | Unauthenticated { .. } => Duration::ZERO,
                            // A multipart upload that the store has lost won't come back. Its job had better start again.
                            NotFound { .. } => timeout.patience / 10,
                            // Nor will a mistyped bucket, or a call that the store lacks.
                            _ if error.to_string().contains("NoSuchBucket") || is_unsupported(&error) => timeout.patience / 10,
                            _ => timeout.patience,
                        };
                        let failing = failing_since.get_or_insert_with(Instant::now).elapsed();
                        let keeps_failing = failures > CHANCE_FAILURES && failing > 2 * LONGEST_BACKOFF;
                        if timeout.is_write && (keeps_failing || failing >= patience) {
                            *self.refused.lock() = Some((*noted.insert(Instant::now()), StoreError::in_brief(&error)));
                        }
                        if failing >= patience {
                            return Err(StoreError::failed(error));
                        }
                        failures += 1;
                        let longest = if timeout.may_hurry && self.is_hurried() { HURRIED.0 } else { LONGEST_BACKOFF };
                        next = Instant::now() + self.after(failures).min(longest);
                    }
                },
                () = sleep_until(next) => {
                    if !tries.is_empty() {
                        // Transfers that began after it have shared the link too.
                        usual = usual.max(allowed());
                        next = sent + usual * (1 << (slowness + unanswered));
                        if next > Instant::now() {
                            continue;
                        }
                        unanswered += 1;
                        if timeout.awaited.map_or(unanswered >= MOST_UNANSWERED, |longest| start.elapsed() > longest) {
                            return Err(StoreError::silent());
                        }
                        if timeout.awaited.is_none() {
                            tries.clear();
                            if timeout.is_write && unanswered == IGNORED.0 {
                                self.ignored.fetch_add(1, Relaxed);
                                ignored = Some(scopeguard::guard((), |()| _ = self.ignored.fetch_sub(1, Relaxed)));
                            }
                        }
                    }
                    tries.push(request());
                    sent = Instant::now();
                    next = sent + usual * (1 << (slowness + unanswered));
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

    #[tokio::test(start_paused = true)]
    async fn a_completion_that_fails_after_minutes_is_sent_again() {
        let (backoff, start) = (Backoff::default(), Instant::now());
        let complete = async || {
            let fails = start.elapsed() < Duration::from_secs(200);
            sleep(Duration::from_secs(if fails { 90 } else { 1 })).await;
            if fails {
                Err(object_store::Error::Generic { store: "S3", source: "InternalError".into() })
            } else {
                Ok(())
            }
        };
        assert_eq!(backoff.persist(Timeout::COMPLETION, complete).await, Ok(()));
    }

    #[tokio::test(start_paused = true)]
    async fn a_write_counts_as_ignored_only_until_the_store_is_known_to_be_that_slow() {
        let backoff = Backoff::default();
        let slow = async || {
            sleep(Duration::from_millis(3_500)).await;
            Ok(())
        };
        for expected in [true, false] {
            let look = async {
                sleep(Duration::from_secs(4)).await;
                backoff.ignores_a_write()
            };
            assert_eq!(tokio::join!(backoff.persist(Timeout::writing(100), slow), look), (Ok(()), expected));
            assert!(!backoff.ignores_a_write());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_records_are_hurried_and_not_in_an_outage() {
        let tries_in_ten_seconds = async |timeout, others_are_served| {
            let (backoff, tries) = (Backoff::default(), Cell::new(0));
            let refused = async || {
                tries.update(|tries| tries + 1);
                Err::<(), _>(object_store::Error::Generic { store: "S3", source: "SlowDown".into() })
            };
            let hurry = async {
                for _ in 0..10 {
                    backoff.hurry(Duration::from_secs(2));
                    if others_are_served {
                        backoff.persist(timeout, async || Ok(())).await.unwrap();
                    }
                    sleep(Duration::from_secs(1)).await;
                }
            };
            tokio::select! {
                outcome = backoff.persist(timeout, refused) => panic!("{outcome:?}"),
                () = hurry => tries.get(),
            }
        };
        assert!(tries_in_ten_seconds(Timeout::record(), true).await > 250);
        assert!(tries_in_ten_seconds(Timeout::record(), false).await < 30);
        assert!(tries_in_ten_seconds(Timeout::writing(100), true).await < 30);
    }

    /// A backup has 32 parts in flight, and each gets an equal share of the link.
    #[tokio::test(start_paused = true)]
    async fn parts_that_share_a_slow_link_are_rarely_sent_twice() {
        for (megabits, most_wasted) in [(100.0, 0.01), (10.0, 0.2)] {
            let (backoff, start, sharing) = (Backoff::default(), Instant::now(), Cell::new(0.0));
            let (part, tick, rate) = (5e6, Duration::from_millis(100), megabits * 1e6 / 8.0);
            let send = async || {
                sharing.update(|sharing| sharing + 1.0);
                scopeguard::defer!(sharing.update(|sharing| sharing - 1.0));
                let mut left = part;
                while left > 0.0 {
                    sleep(tick).await;
                    left -= rate * tick.as_secs_f64() / sharing.get();
                }
                Ok(())
            };
            let parts = futures::stream::iter(0..320).map(|_| backoff.persist(Timeout::moving(part as usize), send));
            assert!(parts.buffer_unordered(32).all(async |sent| sent.is_ok()).await);
            let wasted = start.elapsed().as_secs_f64() / (320.0 * part / rate) - 1.0;
            assert!(wasted < most_wasted, "{wasted} at {megabits} Mbit/s");
        }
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
