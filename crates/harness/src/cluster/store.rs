//! Measures the test store, since a figure is worthless if the store was kinder than the benchmark says.

use std::time::Instant;

use anyhow::{Context, ensure};
use futures::{StreamExt, stream};

use super::Setup;
use crate::client::{Call, Client, Failure};
use crate::figures::{ms, percentile};

/// Enough requests for 40 failures at the usual rate, so that none at all can't be chance.
const MOST_PROBES: f64 = 8000.0;
/// Fewer with `--like-s3`, to keep under its limit.
const IN_FLIGHT: [usize; 2] = [400, 100];
/// The least time of a read with `--like-s3`, and what its median and its p99 are sure to reach.
const LIKE_S3: [f64; 3] = [10.0, 25.0, 100.0];

/// What a store did with some requests.
struct Observed {
    /// The milliseconds of those that it served.
    times: Vec<f64>,
    failures: usize,
}

/// Changes what the store injects. `key` is its secret key, if it has one.
pub async fn set_faults(store: &Client, key: &str, faults: serde_json::Value) -> anyhow::Result<()> {
    let call = Call { method: hyper::Method::PUT, ..Call::post("/_faults", key, &faults) };
    store.call_at(0, &call).await.map(drop).context("changing the store's faults")
}

/// Times reads of the store at this client's first URL, and fails unless it behaves as the setup says.
pub async fn check(store: &Client, stated: &Setup) -> anyhow::Result<()> {
    println!("{}", measure(store, stated).await?);
    Ok(())
}

/// The same, but it returns what it saw.
pub async fn measure(store: &Client, stated: &Setup) -> anyhow::Result<String> {
    // The store delays and fails a request before it looks at the signature, so these need none.
    let call = Call { headers: Vec::new(), ..Call::get("/probe/absent", "") };
    let probe = |_| async {
        let sent = Instant::now();
        let served = matches!(store.call_at(0, &call).await, Err(Failure::Rejected { status: 403 | 404, .. }));
        served.then(|| ms(sent.elapsed()))
    };
    let probes = if stated.fail_rate > 0.0 { (40.0 / stated.fail_rate).clamp(400.0, MOST_PROBES) } else { 400.0 };
    let in_flight = IN_FLIGHT[usize::from(stated.like_s3)];
    let outcomes: Vec<_> = stream::iter(0..probes as usize).map(probe).buffer_unordered(in_flight).collect().await;
    let times: Vec<f64> = outcomes.iter().flatten().copied().collect();
    Observed { failures: outcomes.len() - times.len(), times }.compare(stated)
}

impl Observed {
    fn compare(&self, stated: &Setup) -> anyhow::Result<String> {
        let Setup { latency_ms, fail_rate, like_s3, .. } = stated;
        let (least, most) = latency_ms.split_once('-').unwrap_or((latency_ms, latency_ms));
        let [least, most] = [least, most].map(|ms| ms.parse::<f64>().context("reading --latency-ms"));
        let (least, most) = (least?, most?);
        let times @ [quickest, median, p99] = [0.0, 0.5, 0.99].map(|p| percentile(self.times.iter().copied(), p));
        let probes = (self.times.len() + self.failures) as f64;
        let seen = format!(
            "the store took {quickest:.0} ms at least, {median:.0} at the median and {p99:.0} at the p99, and failed \
             {:.2}% of {probes} reads",
            100.0 * self.failures as f64 / probes
        );
        // A busy machine can only add to the times, so they have no upper limit.
        let floors = if *like_s3 { LIKE_S3 } else { [least, least + 0.35 * (most - least), least] };
        let slow_enough = times.iter().zip(floors).all(|(&time, floor)| time >= floor);
        let expected = probes * fail_rate;
        let fails_enough = (self.failures as f64 - expected).abs() <= 5.0 * expected.sqrt();
        ensure!(slow_enough && fails_enough, "{seen}, which is not {}", stated.store_args().join(" "));
        Ok(seen)
    }
}

#[test]
fn a_store_without_its_latency_or_its_failures_is_found_out() {
    let passes = |times: std::ops::Range<u32>, failures| {
        let times = times.cycle().take(8000).map(f64::from).collect();
        Observed { times, failures }.compare(&Setup::new("", 0)).is_ok()
    };
    assert!(passes(30..100, 40) && passes(35..140, 25));
    assert!(!passes(0..2, 40) && !passes(30..40, 40) && !passes(30..100, 0) && !passes(30..100, 400));
}
