//! The `stats` of a search's reply.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use tidewrack_engine::{Path, Stage, Stats, Wait};

use super::types::{ReusedWork, SearchStages, SearchStats, SearchWaits};

/// Those of a search that `took` so long, and `read` so many of its team's `segments`.
pub fn of(cost: &Stats, path: &Path, (segments, read): (u64, u64), took: Duration) -> SearchStats {
    let ms = |time: Duration| time.as_micros() as f64 / 1e3;
    let (stage, wait) = (|stage| ms(path.stage(stage)), |wait| ms(path.wait(wait)));
    SearchStats {
        took_ms: took.as_millis() as u64,
        queued_ms: cost.queued.as_millis() as u64,
        cpu_ms: cost.cpu.as_millis() as u64,
        segments,
        segments_read: read,
        store_requests: cost.store_requests,
        store_copies: cost.store_copies,
        store_bytes: cost.store_bytes,
        read_rounds: cost.read_rounds.into(),
        reused: ReusedWork {
            segments: cost.reused.segments,
            cpu_ms: cost.reused.cpu.as_millis() as u64,
            store_requests: cost.reused.store_requests,
            store_bytes: cost.reused.store_bytes,
        },
        calls: path.calls,
        nodes: path.nodes,
        stages_ms: SearchStages {
            door: stage(Stage::Door),
            routing: stage(Stage::Routing),
            barrier: stage(Stage::Barrier),
            tails: stage(Stage::Tails),
            directories: stage(Stage::Directories),
            segments: stage(Stage::Segments),
            snippets: stage(Stage::Snippets),
            other: ms(took.saturating_sub(path.in_stages())),
        },
        waits_ms: SearchWaits {
            store: wait(Wait::Store),
            transit: wait(Wait::Transit),
            retries: wait(Wait::Retry),
            cpu: ms(took.saturating_sub(path.in_waits())),
        },
    }
}

/// Adds the time since the search itself ended, as for a hint, so that the stages and the waits still add up.
pub fn prolong(stats: &mut SearchStats, took: Duration) {
    let (ms, SearchWaits { store, transit, retries, cpu }) = (took.as_micros() as f64 / 1e3, &mut stats.waits_ms);
    let more = (ms - (*store + *transit + *retries + *cpu)).max(0.0);
    for part in [cpu, &mut stats.stages_ms.other] {
        *part = ((*part + more) * 1e3).round() / 1e3;
    }
    stats.took_ms = took.as_millis() as u64;
}

/// Adds what its work has cost since the search itself ended, as for a hint. It returns the whole CPU time.
pub fn complete(stats: &mut SearchStats, searched: Duration, (before, after): (&Stats, &Stats)) -> Duration {
    let cpu = searched + after.cpu.saturating_sub(before.cpu);
    stats.cpu_ms = whole_millis(cpu);
    stats.store_requests += after.store_requests.saturating_sub(before.store_requests);
    stats.store_copies += after.store_copies.saturating_sub(before.store_copies);
    stats.store_bytes += after.store_bytes.saturating_sub(before.store_bytes);
    cpu
}

/// What is cut off goes to the node's next search. So `cpu_ms` adds up to the truth, even if each search takes less than one.
pub fn whole_millis(cpu: Duration) -> u64 {
    static MICROS: AtomicU64 = AtomicU64::new(0);
    let micros = cpu.as_micros() as u64;
    (MICROS.fetch_add(micros, Relaxed) % 1_000 + micros) / 1_000
}
