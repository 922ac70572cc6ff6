//! Rounds of uncached reads against a test store: their latency, and the CPU and requests that they cost.

use std::{path::PathBuf, time::Instant};

use anyhow::Context;
use clap::Parser;
use engine_experiments::{cpu, limits, peak_mib, summary};
use futures::future::try_join_all;
use object_store::{RetryConfig, aws::AmazonS3Builder};
use rustix::time::ClockId;
use tidewrack_engine::{Class, Credentials, Engine, Limits, PAGE, Reuse, Stats, Store, StoreConfig};

const KEY: &str = "test";
const OBJECTS: u128 = 128;
const LEN: u64 = 16 << 20;

#[derive(Parser, Clone)]
struct Options {
    /// The test store, as http://127.0.0.1:PORT/bucket
    url: String,
    /// Write the objects first
    #[arg(long)]
    load: bool,
    /// Read through `object_store`, and not the ranged client
    #[arg(long)]
    general: bool,
    /// Keep what is read in a small memory cache, and in a disk cache in this folder
    #[arg(long)]
    cache: Option<PathBuf>,
    /// Seconds of quiet before the first round
    #[arg(long, default_value_t = 0)]
    rest: u64,
    #[arg(long, default_value_t = 30)]
    clients: u32,
    #[arg(long, default_value_t = 50)]
    rounds: u32,
    /// Objects read in each round
    #[arg(long, default_value_t = 50)]
    width: u32,
    /// Ranges read from each object
    #[arg(long, default_value_t = 1)]
    ranges: u64,
    /// Pages in each range
    #[arg(long, default_value_t = 1)]
    pages: u64,
    /// Pages between two ranges
    #[arg(long, default_value_t = 0)]
    gap: u64,
}

fn general(config: &StoreConfig) -> anyhow::Result<Store> {
    let (endpoint, bucket) = config.urls[0].rsplit_once('/').context("the URL has no bucket")?;
    let s3 = AmazonS3Builder::new()
        .with_endpoint(endpoint)
        .with_allow_http(true)
        .with_bucket_name(bucket)
        .with_access_key_id(KEY)
        .with_secret_access_key(KEY)
        .with_unsigned_payload(true)
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
    Ok(Store::with_parts(std::sync::Arc::new(s3.build()?)))
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    let credentials = Credentials::Keys { access_key: KEY.into(), secret_key: KEY.into(), session_token: None };
    let config = StoreConfig { urls: vec![options.url.clone()], credentials, region: "us-east-1".into() };
    let limits = match &options.cache {
        Some(folder) => {
            Limits { disk_cache: Some((folder.clone(), 8 << 30)), memory_cache: Some(16 << 20), ..limits(2 << 30)? }
        }
        None => limits(2 << 30)?,
    };
    let reuse = if options.cache.is_some() { Reuse::Maybe } else { Reuse::Never };
    let engine = Engine::new(limits, if options.general { general(&config)? } else { Store::s3(&config)? })?;
    for id in (0..OBJECTS).filter(|_| options.load) {
        let mut upload = engine.work(0, Class::Upkeep).upload(id);
        upload.write(vec![id as u8; LEN as usize].into()).await?;
        upload.finish().await?;
    }
    let before = cpu(ClockId::ProcessCPUTime);
    tokio::time::sleep(std::time::Duration::from_secs(options.rest)).await;
    println!("at rest: CPU {:?}", cpu(ClockId::ProcessCPUTime) - before);
    let (start, cpu_before) = (Instant::now(), cpu(ClockId::ProcessCPUTime));
    let clients = (0..options.clients).map(|team| {
        let (work, options) = (engine.work(team, Class::Search), options.clone());
        tokio::spawn(async move {
            let mut latencies = Vec::new();
            for _ in 0..options.rounds {
                let start = Instant::now();
                let stride = (options.pages + options.gap) * PAGE as u64;
                let reads = (0..options.width).map(|_| async {
                    let first = fastrand::u64(..(LEN - options.ranges * stride) / PAGE as u64) * PAGE as u64;
                    let starts = (0..options.ranges).map(|index| first + index * stride);
                    let ranges: Vec<_> = starts.map(|start| start..start + options.pages * PAGE as u64).collect();
                    work.read(fastrand::u128(..OBJECTS), LEN, &ranges, reuse).await
                });
                try_join_all(reads).await?;
                latencies.push(start.elapsed());
            }
            anyhow::Ok((latencies, work.stats()))
        })
    });
    let (mut latencies, mut stats) = (Vec::new(), Stats::default());
    for client in try_join_all(clients).await? {
        let (own, cost) = client?;
        latencies.extend(own);
        stats.add(cost);
    }
    let spent = (cpu(ClockId::ProcessCPUTime) - cpu_before).as_secs_f64() * 1e6;
    let (reads, requests) = (f64::from(options.clients * options.rounds * options.width), stats.store_requests as f64);
    println!("rounds: {}", summary(latencies));
    println!(
        "{:.0} requests/s, {:.3} a read; CPU {:.0} us a request, {:.0} us a read; peak {} MiB",
        requests / start.elapsed().as_secs_f64(),
        requests / reads,
        spent / requests,
        spent / reads,
        peak_mib()
    );
    Ok(())
}
