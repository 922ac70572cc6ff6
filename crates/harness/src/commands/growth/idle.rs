//! The idle team: loaded at full speed, compacted, and then only searched. It shows the index at its best.

use std::time::Duration;

use tokio::task::block_in_place;
use tokio::time::sleep;

use super::verified::Verified;
use super::{BURST, Measured, Options, Plan, cost};
use crate::bench::Bench;
use crate::cluster::Setup;
use crate::corpus::{Recipe, Spans};
use crate::figures::mb;
use crate::volley;

/// The rows take turns, with this many searches each, so that none has the caches to itself.
const TURN: usize = 25;

/// Measures each size on a cluster of its own.
pub async fn measure(options: &Options) -> anyhow::Result<Vec<Measured>> {
    let (mut sizes, mut start) = (Vec::new(), None);
    for &size in &options.sizes {
        sizes.push(one_size(options, size, &mut start).await?);
    }
    Ok(sizes)
}

async fn one_size(options: &Options, size: u64, start: &mut Option<Spans>) -> anyhow::Result<Measured> {
    let dir = options.setup.dir.as_ref().map(|dir| dir.join(format!("{}GB", size as f64 / 1e9)));
    // Only searches are measured, so the store adds no latency or failures yet.
    let quick = Setup { dir, latency_ms: "0".into(), fail_rate: 0.0, disk_cache: Some(0), ..options.setup.clone() };
    let mut bench = Bench::open(&quick, &Recipe { size, real: None, teams: 1, model: options.model }, None).await?;
    // Compaction takes only what is sealed when it is asked for.
    bench.cluster.flush().await?;
    let (stored, bytes) = (bench.compact().await?.sum(), bench.size.bytes);
    let start = start.get_or_insert_with(|| bench.spans[0].clone());
    let plan = block_in_place(|| Plan::draw(options, start, &bench.spans[0]))?;

    bench.cluster.restart_as(&options.caches.apply(&options.setup, stored.stored_bytes, bytes)).await?;
    let Bench { cluster, teams, spans, .. } = &bench;
    let pinned = cluster.pin_load()?;
    let cold = volley::open_loop(&cluster.client, teams, &plan.cold, BURST.1).await?;
    sleep(Duration::from_secs(options.rest)).await;
    let (costs, of_rows) = cost::take_turns(cluster, &teams[0], &plan.rows, TURN).await?;
    let mut shots = Vec::new();
    for burst in plan.bursts.chunks(BURST.0) {
        shots.extend(volley::open_loop(&cluster.client, teams, burst, BURST.1).await?);
    }
    shots.extend(cold.into_iter().chain(of_rows));
    drop(pinned);
    cluster.check_store(&options.setup).await?;
    cluster.check_health()?;

    let mut verified = Verified::open(options.verified.as_deref().or(options.setup.dir.as_deref()))?;
    let samples = block_in_place(|| verified.judge(&spans[0], &shots))?;
    let (share, each) = (100.0 * stored.stored_bytes as f64 / bytes as f64, mb(bytes) / 1e3 / stored.segments as f64);
    let notes = vec![format!("stored {share:.1}%, in {} segments of {each:.1} GB of input", stored.segments)];
    Ok(Measured { bytes, notes, is_behind: false, plan, costs, shots, samples })
}
