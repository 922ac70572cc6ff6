//! The read path: a coordinator takes a snapshot and decides which extents and segments to search; searchers and
//! holders search exactly those, and keep no state but caches.

mod best;
mod bounded_set;
mod by_trace;
mod coordinator;
mod cursor;
mod directories;
mod early_snippets;
mod gathered;
mod hedge;
mod keeper;
mod matches;
mod pace;
mod plan;
mod route;
mod scan;
mod scatter;
mod searcher;
mod sequence;
mod shared_traces;
mod snapshot;
mod spill;
mod tails_page;
mod target;
mod totals;
mod trace;
mod warm;
mod waves;

use std::{sync::Arc, time::Duration};

use bounded_set::BoundedSet;
pub use trace::TraceReader;
pub use warm::{warm, warm_outputs};

use crate::{base::Context, ledger::TeamId, members::Members, tails::Replica, views::Views};

/// Marks that one search has on its way to searchers at most, unless one source has more.
const MARKS: usize = 250_000;
const KNOWN_FIELDS: usize = 100_000;

/// The read path's state on one node.
pub struct Reading {
    cx: Arc<Context>,
    members: Arc<Members>,
    views: Arc<Views>,
    replica: Arc<Replica>,

    /// Hashes of fields that a team is known to have sent.
    known_fields: BoundedSet<(TeamId, u64)>,
    routes: route::Routes,
    /// The bytes in the temporary files of searches.
    spilled: Arc<std::sync::atomic::AtomicU64>,
    /// How long short searches take at their coordinators, and their calls for segments.
    coordinating: hedge::Usual,
    searching: hedge::Usual,
    warming: warm::Queue,
}

impl Reading {
    pub fn new(cx: &Arc<Context>, members: &Arc<Members>, views: &Arc<Views>, replica: &Arc<Replica>) -> Self {
        Self {
            cx: cx.clone(),
            members: members.clone(),
            views: views.clone(),
            replica: replica.clone(),

            known_fields: BoundedSet::new(KNOWN_FIELDS, Duration::MAX),
            routes: route::Routes::default(),
            spilled: Arc::default(),
            coordinating: hedge::Usual::default(),
            searching: hedge::Usual::default(),
            warming: warm::Queue::default(),
        }
    }

    pub fn start(self: &Arc<Self>) {
        self.cx.serve::<route::Coordinate>(self);
        self.cx.serve::<searcher::Asked>(self);
        self.cx.serve::<keeper::Sift>(self);
        self.cx.serve::<warm::Warm>(self);
        self.cx.tasks.keep_running(warm::prefetch(self.clone()));
    }
}
