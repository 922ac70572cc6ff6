//! Decides when to seal and merge, checkpoints the ledger, and collects garbage.
//!
//! A group's leader decides what is due, and other nodes do it. Every step is checked by the ledger, so a leader that
//! is deposed or a worker that is presumed dead can waste effort and nothing more.

mod assign;
mod backups;
mod budgets;
mod checkpoints;
mod collector;
mod damage;
mod deleter;
mod expiry;
mod homes;
mod inventory;
mod journals;
mod kept;
mod leader;
mod obstacles;
#[path = "../earlier/upkeep/old_cursors.rs"]
mod old_cursors;
mod planner;
mod purge;
mod successors;
mod suspects;
mod sweeper;

use std::{collections::BTreeSet, sync::Arc};

pub use checkpoints::{Checkpointed, Needed};

use crate::{
    base::Context,
    bucket::Bucket,
    duplicates::Checkers,
    ledger::epoch::Epoch,
    ledger_client::LedgerClient,
    members::Members,
    read::Kept,
    views::Views,
    worker::{Assign, Running, Worker},
    write::Writing,
};

/// Upkeep's state on one node.
pub struct Upkeep {
    cx: Arc<Context>,
    bucket: Arc<Bucket>,
    ledger: Arc<LedgerClient>,
    members: Arc<Members>,
    views: Arc<Views>,
    kept: Arc<Kept>,
    checkers: Arc<Checkers>,
    worker: Arc<Worker>,
    writing: Arc<Writing>,
    section: Arc<inventory::Section>,
    backups: backups::Backups,
    /// One for each group.
    checkpoints: Vec<checkpoints::OfGroup>,
    /// The groups whose checkpoints a fence has stopped, each with its epoch.
    pub fences: tokio::sync::watch::Sender<BTreeSet<(u32, Epoch)>>,
}

impl Upkeep {
    #[expect(clippy::too_many_arguments, reason = "it is handed each part that it uses")]
    pub fn new(
        cx: &Arc<Context>,
        bucket: &Arc<Bucket>,
        ledger: &Arc<LedgerClient>,
        members: &Arc<Members>,
        views: &Arc<Views>,
        kept: &Arc<Kept>,
        checkers: &Arc<Checkers>,
        worker: &Arc<Worker>,
        writing: &Arc<Writing>,
    ) -> Self {
        Self {
            cx: cx.clone(),
            bucket: bucket.clone(),
            ledger: ledger.clone(),
            members: members.clone(),
            views: views.clone(),
            kept: kept.clone(),
            checkers: checkers.clone(),
            worker: worker.clone(),
            writing: writing.clone(),
            section: Arc::default(),
            backups: Default::default(),
            fences: Default::default(),
            checkpoints: (0..ledger.group_count).map(|_| Default::default()).collect(),
        }
    }

    pub fn start(self: &Arc<Self>) {
        self.cx.serve::<Assign>(self);
        self.cx.serve::<Running>(&self.worker);
        self.cx.serve::<Checkpointed>(self);
        self.cx.serve::<inventory::Inventory>(&self.section);
        self.cx.tasks.keep_running(inventory::ask_for_section(self.clone()));
        self.cx.serve::<backups::BackUp>(self);
        self.cx.tasks.keep_running(damage::confirm(self.clone()));
        self.cx.tasks.keep_running(damage::notice_mended(self.clone()));
        self.cx.tasks.keep_running(expiry::anchor_clock(self.clone()));
        self.cx.tasks.keep_running(journals::drop_sealed(self.clone()));
        self.cx.tasks.keep_running(leader::lead(self.clone()));
        self.cx.tasks.keep_running(sweeper::sweep(self.clone()));
    }
}
