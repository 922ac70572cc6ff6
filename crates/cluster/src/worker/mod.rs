//! Does the seals and merges that this node has taken on. Its writer starts the seals, and a group's leader the rest.

mod job;
mod keeper;
mod losers;
mod outage;
mod slots;

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::AtomicUsize},
};

pub use job::{Assign, Running};
use parking_lot::Mutex;
use tidewrack_engine::Engine;
use tokio::{sync::Semaphore, time::Instant};

use self::slots::{BacklogSlots, MergeSlots};
use crate::{
    base::{Context, objects::UPLOAD_MEMORY},
    bucket::Bucket,
    duplicates::Checkers,
    ledger::{Inputs, TeamId, policy},
    ledger_client::LedgerClient,
    members::Members,
    tails::Replica,
    views::Views,
};

pub struct Worker {
    cx: Arc<Context>,
    bucket: Arc<Bucket>,
    ledger: Arc<LedgerClient>,
    members: Arc<Members>,
    views: Arc<Views>,
    replica: Arc<Replica>,
    checkers: Arc<Checkers>,
    pub caps: policy::Caps,
    /// The jobs that this node has taken on, with their tickets.
    running: Mutex<BTreeMap<(TeamId, Inputs), u64>>,
    /// Those that failed here lately.
    failed: Mutex<BTreeMap<(TeamId, Inputs), Instant>>,
    /// When the bucket was last seen to take a write.
    written: tokio::sync::Mutex<Option<Instant>>,
    /// How many jobs are waiting for a bucket that may be down.
    stuck: AtomicUsize,
    merge_slots: MergeSlots,
    backlog_slots: BacklogSlots,
    /// For light seals and for heavy ones. Heavy ones that all shared the CPU would all free their tails late.
    seal_slots: [Semaphore; 2],
    /// For copying the losers of a large extent, which are in memory until they are uploaded.
    loser_slot: Semaphore,
}

impl Worker {
    pub fn new(
        cx: &Arc<Context>,
        bucket: &Arc<Bucket>,
        ledger: &Arc<LedgerClient>,
        members: &Arc<Members>,
        views: &Arc<Views>,
        replica: &Arc<Replica>,
        checkers: &Arc<Checkers>,
    ) -> Self {
        let (config, engine) = (&cx.config, &cx.engine);
        Self {
            cx: cx.clone(),
            bucket: bucket.clone(),
            ledger: ledger.clone(),
            members: members.clone(),
            views: views.clone(),
            replica: replica.clone(),
            checkers: checkers.clone(),
            caps: policy::Caps {
                spans: config.segment_max_spans.max(1),
                memory: Self::merge_memory(engine),
                shelving: config.shelving,
            },
            running: Mutex::default(),
            failed: Mutex::default(),
            written: Default::default(),
            merge_slots: MergeSlots::new(config.cores, engine.shares().merging),
            stuck: AtomicUsize::new(0),
            backlog_slots: BacklogSlots::new(config.cores, engine.shares().tails),
            seal_slots: [32, config.cores + 1].map(Semaphore::new),
            loser_slot: Semaphore::new(1),
        }
    }

    /// The most that one merge may take on a node with this engine, beside its upload.
    pub fn merge_memory(engine: &Engine) -> usize {
        let merging = engine.shares().merging;
        merging.saturating_sub(UPLOAD_MEMORY).max(merging / 2)
    }

    pub fn is_sealing(&self) -> bool {
        self.running.lock().keys().any(|(_, inputs)| matches!(inputs, Inputs::Extent(_)))
    }
}
