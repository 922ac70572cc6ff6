//! The read path: a coordinator takes a snapshot and decides which extents and segments to search; searchers and
//! holders search exactly those, and keep no state but caches.

mod across;
mod aside;
mod best;
mod by_trace;
mod changes;
mod coordinator;
mod cursor;
mod directories;
mod early_snippets;
mod failures;
mod fields;
mod first_wave;
#[path = "../earlier/read/former.rs"]
mod former;
mod gathered;
mod hedge;
mod lacking;
mod listed;
mod matches;
mod notes;
mod once;
mod origins;
mod pace;
mod part;
mod plan;
mod repeats;
mod route;
mod scan;
mod scatter;
mod searcher;
mod sequence;
mod shared_traces;
mod snapshot;
mod spill;
mod standing;
mod started;
mod stream;
mod tails_page;
mod target;
mod token;
mod totals;
mod trace;
mod verdicts;
mod waves;

use std::sync::Arc;

pub use fields::FieldCursor;
pub use notes::NoteReader;
pub use once::Kept;
pub use trace::TraceReader;

use crate::{base::Context, members::Members, tails::Replica, views::Views};

/// Marks that one search has on its way to searchers at most, unless one source has more.
const MARKS: usize = 250_000;

/// The read path's state on one node.
pub struct Reading {
    cx: Arc<Context>,
    members: Arc<Members>,
    views: Arc<Views>,
    replica: Arc<Replica>,

    witnesses: fields::Witnesses,
    awaited: changes::Awaited,
    requests: tidewrack_engine::Requests,
    gate: Arc<tidewrack_engine::Gate>,
    pub kept: Arc<once::Kept>,
    /// The bytes in the temporary files of searches.
    spilled: Arc<std::sync::atomic::AtomicU64>,
    /// How long short searches take at their coordinators, their calls for segments, and their waits for writers.
    coordinating: hedge::Usual,
    searching: hedge::Usual,
    first_waves: hedge::Usual,
}

impl Reading {
    pub fn new(cx: &Arc<Context>, members: &Arc<Members>, views: &Arc<Views>, replica: &Arc<Replica>) -> Self {
        Self {
            cx: cx.clone(),
            members: members.clone(),
            views: views.clone(),
            replica: replica.clone(),

            witnesses: fields::Witnesses::default(),
            awaited: Default::default(),
            requests: Default::default(),
            gate: tidewrack_engine::Gate::new(&cx.engine, cx.config.cores),
            kept: once::Kept::new(&cx.engine),
            spilled: Arc::default(),
            coordinating: hedge::Usual::default(),
            searching: hedge::Usual::default(),
            first_waves: hedge::Usual::default(),
        }
    }

    pub fn start(self: &Arc<Self>) {
        self.cx.serve::<route::Coordinate>(self);
        self.cx.serve::<searcher::Asked>(self);
        self.cx.serve::<changes::Changed>(self);
        self.cx.tasks.keep_running(changes::watch(self.clone()));
    }
}
