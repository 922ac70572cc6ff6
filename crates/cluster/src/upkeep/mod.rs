//! Sealing, compaction, checkpoints and the collection of garbage.
//!
//! A group's leader decides what is due, and other nodes do it. Every step is checked by the ledger, so a leader that
//! is deposed or a worker that is presumed dead can waste effort and nothing more.

mod burst;
mod collector;
mod credit;
mod damage;
mod deferral;
mod leader;
mod planner;
pub mod policy;
mod purge;
mod suspects;
pub mod sweeper;
mod worker;

use std::{collections::BTreeMap, sync::Arc};

pub use collector::Checkpointed;
use parking_lot::Mutex;
use tidewrack_engine::Engine;
use tokio::{
    sync::{Semaphore, watch},
    time::Instant,
};
pub use worker::Assign;

use crate::{
    Config,
    base::{headcount::Headcount, objects::UPLOAD_MEMORY},
    ledger::{Inputs, TeamId},
    node::Core,
};

/// Upkeep's state on one node.
pub struct Upkeep {
    pub caps: policy::Caps,
    /// The jobs that this node has taken on, with their tickets.
    running: Mutex<BTreeMap<(TeamId, Inputs), u64>>,
    /// Those that failed here lately.
    failed: Mutex<BTreeMap<(TeamId, Inputs), Instant>>,
    /// The KiB of upkeep's memory that merges may take. The rest is sealing's own, since only sealing frees tails.
    merging: Semaphore,
    merging_bytes: usize,
    /// Seals that wait for more than sealing's own memory, and so perhaps for a merge to end.
    large_seals_waiting: Headcount,
    /// For light merges and for heavy ones. A node with none free refuses, and the merge goes to another.
    merge_slots: [Arc<Semaphore>; 2],
    /// Whether merges stand aside for writes.
    deferring: watch::Sender<bool>,
    /// Whether seals stand aside for searches.
    bursting: watch::Sender<bool>,
    /// When they were last told not to.
    hurried: Mutex<Option<Instant>>,
    /// For light seals and for heavy ones. Heavy ones that all shared the CPU would all free their tails late.
    seal_slots: [Semaphore; 2],
    /// For each group, the last checkpoint that this node stored.
    checkpoints: Vec<tokio::sync::Mutex<Option<u64>>>,
    /// When the bucket was last seen to be this cluster's.
    bucket_checked: tokio::sync::Mutex<Option<Instant>>,
}

impl Upkeep {
    pub fn new(config: &Config, groups: u32, engine: &Engine) -> Self {
        let merging = engine.shares().upkeep * 3 / 5;
        Self {
            caps: policy::Caps {
                spans: config.segment_max_spans.max(1),
                memory: merging.saturating_sub(UPLOAD_MEMORY).max(merging / 2),
            },
            running: Mutex::default(),
            failed: Mutex::default(),
            merging: Semaphore::new(merging >> 10),
            merging_bytes: merging,
            large_seals_waiting: Headcount::default(),
            merge_slots: [2 * config.cores + 2, (config.cores - 1).max(1)].map(|slots| Arc::new(Semaphore::new(slots))),
            deferring: watch::Sender::new(false),
            bursting: watch::Sender::new(false),
            hurried: Mutex::default(),
            seal_slots: [32, config.cores + 1].map(Semaphore::new),
            checkpoints: (0..groups).map(|_| tokio::sync::Mutex::default()).collect(),
            bucket_checked: tokio::sync::Mutex::default(),
        }
    }

    pub fn is_sealing(&self) -> bool {
        self.running.lock().keys().any(|(_, inputs)| matches!(inputs, Inputs::Extent(_)))
    }

    fn is_merging(&self) -> bool {
        self.running.lock().keys().any(|(_, inputs)| matches!(inputs, Inputs::Segments(_)))
    }
}

pub fn start(core: &Arc<Core>) {
    core.cx.serve::<worker::Assign>(core);
    core.cx.serve::<worker::Running>(core);
    core.cx.serve::<burst::Hurry>(core);
    core.cx.serve::<Checkpointed>(core);
    core.cx.tasks.keep_running(deferral::defer_merges(core.clone()));
    core.cx.tasks.keep_running(burst::defer_seals(core.clone()));
    core.cx.tasks.keep_running(damage::confirm(core.clone()));
    core.cx.tasks.keep_running(leader::lead(core.clone()));
}
