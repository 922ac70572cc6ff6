//! What a node has read from the store, by cause, and how much of its work was in vain.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use crate::{Cause, Stats};

/// Reads of the store.
#[derive(Default)]
pub(crate) struct Traffic {
    pub requests: AtomicU64,
    pub bytes: AtomicU64,
}

/// Why work served nobody.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Vain {
    /// Its request was refused, or failed, after it had begun.
    Refused,
    /// Whoever had asked for it left, as a client does, or a node whose hedge has won.
    Dropped,
    /// A read landed when its request no longer needed it.
    Unused,
}

impl Vain {
    pub const ALL: [Vain; 3] = [Vain::Refused, Vain::Dropped, Vain::Unused];

    pub fn name(self) -> &'static str {
        match self {
            Vain::Refused => "refused",
            Vain::Dropped => "dropped",
            Vain::Unused => "unused",
        }
    }
}

#[derive(Default)]
pub(crate) struct Loss {
    pub traffic: Traffic,
    cpu_nanos: AtomicU64,
}

impl Loss {
    pub fn add(&self, cost: Stats) {
        self.traffic.requests.fetch_add(cost.store_requests, Relaxed);
        self.traffic.bytes.fetch_add(cost.store_bytes, Relaxed);
        self.cpu_nanos.fetch_add(cost.cpu.as_nanos() as u64, Relaxed);
    }

    pub fn cpu(&self) -> Duration {
        Duration::from_nanos(self.cpu_nanos.load(Relaxed))
    }
}

#[derive(Default)]
pub(crate) struct Costs {
    causes: [Traffic; Cause::ALL.len()],
    /// Requests that were sent while another for the same bytes was out, whatever that was for.
    pub copies: Traffic,
    losses: [Loss; Vain::ALL.len()],
}

impl Costs {
    pub fn of(&self, cause: Cause) -> &Traffic {
        &self.causes[cause as usize]
    }

    /// All reads, each once, with their names in metrics.
    pub fn traffic(&self) -> impl Iterator<Item = (&'static str, &Traffic)> {
        Cause::ALL.into_iter().map(|cause| (cause.name(), self.of(cause))).chain([("copy", &self.copies)])
    }

    pub fn lost(&self, reason: Vain) -> &Loss {
        &self.losses[reason as usize]
    }
}
