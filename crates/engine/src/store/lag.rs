//! Which endpoints are much slower than the others. What needs such a one has to wait, and nothing else should.
//!
//! Endpoints are compared only with each other. So a delay of the node's own, or of the whole store, makes none lag.

use std::{collections::VecDeque, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

/// An endpoint's time is the median of so many requests, once it has had most of them.
const SAMPLES: usize = 5;
/// Those are sent at least so far apart, since one stall of the node delays all that are in flight.
const SPACING: Duration = Duration::from_millis(100);
/// It lags if that is over so many times the median endpoint's, and this much more.
const LAGGING: (u32, Duration) = (2, Duration::from_millis(100));
/// That is forgotten after so long without a request, or writes would never try it again.
const MEMORY: Duration = Duration::from_secs(10);

pub(super) struct Lags(Mutex<Vec<Record>>);

#[derive(Clone, Default)]
struct Record {
    times: VecDeque<Duration>,
    time: Option<Duration>,
    /// When the last request that is timed was sent, and when one last ended.
    sent: Option<Instant>,
    ended: Option<Instant>,
    lag: Duration,
}

impl Lags {
    pub fn new(endpoints: usize) -> Self {
        Self(vec![Record::default(); endpoints].into())
    }

    /// How much longer an endpoint takes than the median one, if it lags. At least half of them never do.
    pub fn of(&self, endpoint: usize) -> Option<Duration> {
        let Record { lag, ended, .. } = self.0.lock()[endpoint];
        Some(lag).filter(|lag| !lag.is_zero() && ended.is_some_and(|at| at.elapsed() < MEMORY))
    }

    /// Times a request until the result is dropped. Its bytes may take so long to `transfer`.
    pub fn time(&self, endpoint: usize, transfer: Duration) -> impl Sized + Send {
        let (mut records, now) = (self.0.lock(), Instant::now());
        let is_due = records.len() > 1 && records[endpoint].sent.is_none_or(|at| now - at >= SPACING);
        is_due.then(|| {
            records[endpoint].sent = Some(now);
            scopeguard::guard((), move |()| self.note(endpoint, now.elapsed().saturating_sub(transfer)))
        })
    }

    fn note(&self, endpoint: usize, took: Duration) {
        let mut records = self.0.lock();
        let Record { times, time, ended, .. } = &mut records[endpoint];
        times.push_front(took);
        times.truncate(SAMPLES);
        (*time, *ended) = (median(times.iter().copied(), SAMPLES), Some(Instant::now()));
        let usual = median(records.iter().filter_map(|record| record.time), records.len());
        for record in records.iter_mut() {
            let late = record.time.zip(usual).filter(|&(time, usual)| time > usual * LAGGING.0 + LAGGING.1);
            record.lag = late.map_or(Duration::ZERO, |(time, usual)| time - usual);
        }
    }
}

/// The lower median, if these are more than half of `all`.
fn median(times: impl Iterator<Item = Duration>, all: usize) -> Option<Duration> {
    let mut times = Vec::from_iter(times);
    times.sort_unstable();
    (2 * times.len() > all).then(|| times[(times.len() - 1) / 2])
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    /// Sends each of four endpoints a request every 10 ms for a second, and gives those that lag at some time.
    async fn lagging(lags: &Lags, millis: impl Fn(usize, u64) -> u64) -> Vec<usize> {
        let request = async |(endpoint, sent): (usize, u64)| {
            sleep(Duration::from_millis(sent)).await;
            let timed = lags.time(endpoint, Duration::ZERO);
            sleep(Duration::from_millis(millis(endpoint, sent))).await;
            drop(timed);
            lags.of(endpoint).map(|_| endpoint)
        };
        let requests = (0..4).flat_map(|endpoint| (0..100).map(move |number| (endpoint, 10 * number)));
        let mut found = Vec::from_iter(join_all(requests.map(request)).await.into_iter().flatten());
        found.dedup();
        found
    }

    #[tokio::test(start_paused = true)]
    async fn an_endpoint_lags_only_against_the_others_and_not_for_good() {
        let lags = Lags::new(4);
        assert_eq!(lagging(&lags, |_, _| 900).await, [0; 0], "all are slow");
        assert_eq!(lagging(&Lags::new(4), |at, sent| if at == 1 && sent < 190 { 900 } else { 60 }).await, [0; 0]);
        let lags = Lags::new(4);
        assert_eq!(lagging(&lags, |at, _| if at == 2 { 360 } else { 60 }).await, [2]);
        assert_eq!(lags.of(2), Some(Duration::from_millis(300)));
        sleep(MEMORY).await;
        assert_eq!(lags.of(2), None);
    }
}
