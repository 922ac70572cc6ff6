//! What the experiments share.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tidewrack_engine::{Engine, Limits, Store};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// An engine without caches, on all the cores that the process may use.
pub fn engine(memory: usize, store: Store) -> std::io::Result<Engine> {
    Engine::new(limits(memory)?, store)
}

/// The limits of that engine.
pub fn limits(memory: usize) -> std::io::Result<Limits> {
    let cores = std::thread::available_parallelism()?.get();
    Ok(Limits { memory, cores, disk_cache: None, memory_cache: Some(0), inline: false, seed: 1 })
}

/// The CPU time of the whole process, or of this thread.
pub fn cpu(clock: ClockId) -> Duration {
    Duration::try_from(clock_gettime(clock)).unwrap_or_default()
}

/// The process's peak resident memory, in MiB.
pub fn peak_mib() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:"));
    line.and_then(|line| line.split_whitespace().next()?.parse::<u64>().ok()).unwrap_or(0) / 1024
}

/// The median, the 99th percentile and the maximum.
pub fn summary(mut times: Vec<Duration>) -> String {
    times.sort_unstable();
    let at =
        |percent: usize| times.get(times.len().saturating_sub(1) * percent / 100).map_or(0.0, Duration::as_secs_f64);
    format!("p50 {:.1} ms, p99 {:.1} ms, max {:.1} ms of {}", at(50) * 1e3, at(99) * 1e3, at(100) * 1e3, times.len())
}
