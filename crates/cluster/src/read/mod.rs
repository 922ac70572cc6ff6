//! The read path: a coordinator takes a snapshot and decides which extents and segments to search; searchers and
//! holders search exactly those, and keep no state but caches.
//!
//! Each module here uses only those below it, which `tests/layers.rs` checks.
//!
//! | Module | Job |
//! |---|---|
//! | [`routes`] | Searches, traces, fields, following, keys across teams, and cursors |
//! | [`totals`] | Turns groups into counts and tables |
//! | [`repeats`] | Has a call count once though two spans record it |
//! | [`keys`] | Replaces `TRACE(...)` and annotations by sets of traces and spans |
//! | [`scan`] | Counts by any number of keys, in steps of bounded size |
//! | [`plan`] | One search: its sources, its page in waves, and its count |
//! | [`scatter`] | Puts an operator to many sources: owners, hedges and failover |
//! | [`attempt`] | One request on one snapshot, and planning it again |
//! | [`serve`] | The searcher's side |
//! | [`snapshot`] | What is visible |
//! | [`wire`] | Messages and operators |
//! | [`memory`] | Room for results, and spills |

mod attempt;
mod keys;
mod memory;
mod plan;
mod repeats;
mod routes;
mod scan;
mod scatter;
mod serve;
mod snapshot;
mod totals;
mod wire;

use std::sync::Arc;

pub use self::{
    routes::{FieldCursor, Hidden, NoteReader, TraceReader},
    serve::{Course, JobName, Kept, Leave},
};
use crate::{base::Context, members::Members, tails::Replica, views::Views};

/// The read path's state on one node.
pub struct Reading {
    cx: Arc<Context>,
    members: Arc<Members>,
    views: Arc<Views>,
    replica: Arc<Replica>,

    witnesses: routes::Witnesses,
    awaited: routes::Awaited,
    tries: routes::Tries,
    requests: tidewrack_engine::Requests,
    gate: Arc<tidewrack_engine::Gate>,
    pub kept: Arc<Kept>,
    /// The bytes in the temporary files of searches.
    spilled: Arc<std::sync::atomic::AtomicU64>,
    /// How long short searches take at their coordinators, their calls for segments, and their waits for writers after the barrier.
    coordinating: scatter::Usual,
    searching: scatter::Usual,
    awaiting_writers: scatter::Usual,
    /// The same for calls that need no reads. Those differ far more, so they get more times their median.
    first_waves: Arc<scatter::Usual>,
    echoes: Arc<scatter::Usual>,
    /// When the hedges that it has made under overload will have been earned.
    hedges_paid_by: parking_lot::Mutex<tokio::time::Instant>,
}

impl Reading {
    pub fn new(cx: &Arc<Context>, members: &Arc<Members>, views: &Arc<Views>, replica: &Arc<Replica>) -> Self {
        Self {
            cx: cx.clone(),
            members: members.clone(),
            views: views.clone(),
            replica: replica.clone(),

            witnesses: routes::Witnesses::default(),
            awaited: Default::default(),
            tries: Default::default(),
            requests: Default::default(),
            gate: tidewrack_engine::Gate::new(&cx.engine, cx.config.cores),
            kept: Kept::new(&cx.engine),
            spilled: Arc::default(),
            coordinating: scatter::Usual::new(2),
            searching: scatter::Usual::new(2),
            awaiting_writers: scatter::Usual::new(4),
            first_waves: Arc::new(scatter::Usual::new(4)),
            echoes: Arc::new(scatter::Usual::new(6)),
            hedges_paid_by: tokio::time::Instant::now().into(),
        }
    }

    pub fn start(self: &Arc<Self>) {
        self.cx.serve::<routes::Coordinate>(self);
        self.cx.serve::<routes::Vouch>(self);
        self.cx.serve::<serve::Asked>(self);
        self.cx.serve::<serve::KeepPart>(&self.kept);
        self.cx.serve::<routes::Changed>(self);
        self.cx.tasks.keep_running(routes::watch(self.clone()));
    }
}
