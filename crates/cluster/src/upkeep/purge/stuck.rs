//! Segments whose reads or rewrites don't succeed: when each is tried again, and which deletions have to wait for it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use tidewrack_engine::Work;
use tidewrack_spans::TraceId;
use tokio::time::Instant;

use super::reads::Reads;
use crate::ledger::{Listing, Sealed, View};

/// The pause after a segment's first failed rewrite, which doubles up to that for a damaged one. A try that fails may have
/// read much of the object, and has the bucket swept.
const RETRY: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(300));

struct Tried {
    /// How many of its rewrites have begun, and when the next may.
    count: u32,
    next: Instant,
    has_failed: bool,
}

/// The deleted traces that a segment may hold, of the deletions up to `through`.
#[derive(Default)]
struct Held {
    through: u64,
    traces: BTreeSet<TraceId>,
}

/// What a leader knows of a team's segments that need a rewrite.
pub struct Stuck {
    tried: BTreeMap<u128, Tried>,
    held: BTreeMap<u128, Held>,
    pub reads: Reads,
}

impl Stuck {
    /// A new leader does not know when damaged segments were last tried, so it tries them at once.
    pub fn new(view: &View) -> Self {
        let due = |sealed: &Arc<Sealed>| (sealed.id(), Tried { count: 0, next: Instant::now(), has_failed: true });
        Self {
            tried: view.layout.segments.values().filter(|it| it.damaged).map(due).collect(),
            held: BTreeMap::new(),
            reads: Reads::default(),
        }
    }

    /// A segment that was tried, and is there without a job, has failed.
    pub fn update(&mut self, view: &View) {
        self.reads.update(view);
        self.tried.retain(|id, _| view.layout.segments.contains_key(id));
        self.held.retain(|id, _| view.layout.segments.contains_key(id));
        for sealed in view.layout.segments.values().filter(|sealed| sealed.damaged) {
            self.tried.entry(sealed.id()).or_insert(Tried {
                count: 0,
                next: Instant::now() + RETRY.1,
                has_failed: true,
            });
        }
        let busy = view.busy();
        self.tried.iter_mut().for_each(|(id, tried)| tried.has_failed |= !busy.contains(id));
    }

    /// Whether other segments' deletions should not wait for it.
    pub fn has(&self, id: u128) -> bool {
        self.has_failed(id) || self.reads.is_stuck(id)
    }

    pub fn has_failed(&self, id: u128) -> bool {
        self.tried.get(&id).is_some_and(|tried| tried.has_failed) || self.reads.has_failed(id)
    }

    pub fn is_resting(&self, id: u128) -> bool {
        self.tried.get(&id).is_some_and(|tried| tried.next > Instant::now())
    }

    /// Notes that a rewrite has begun.
    pub fn tried(&mut self, sealed: &Sealed) {
        let tried =
            self.tried.entry(sealed.id()).or_insert(Tried { count: 0, next: Instant::now(), has_failed: false });
        let pause = if sealed.damaged { RETRY.1 } else { RETRY.1.min(RETRY.0 * (1 << tried.count.min(8))) };
        (tried.count, tried.next) = (tried.count + 1, Instant::now() + pause);
    }

    /// The traces of the deletions after `since` and up to `through` that a segment may hold, by its directory.
    pub async fn held_by(&mut self, view: &View, id: u128, (since, through): (u64, u64), work: &Work) -> Vec<TraceId> {
        let held = self.held.entry(id).or_default();
        let unasked = deleted(view, since.max(held.through), through);
        let column =
            |listing: &Arc<Listing>| Some((listing.clone(), listing.segments.iter().position(|it| *it == id)?));
        if let Some((listing, column)) = view.layout.directories.values().find_map(column)
            && let Some(traces) = look_up(listing, column, unasked, &self.reads, work).await
        {
            held.traces.extend(traces);
            held.through = held.through.max(through);
        }
        let may_hold = |trace: &TraceId| view.purging[trace] > held.through || held.traces.contains(trace);
        deleted(view, since, through).iter().copied().filter(may_hold).collect()
    }
}

/// Those of the traces that a column may have. A directory answers for many at once, so they are halved until that says no.
async fn look_up(
    listing: Arc<Listing>,
    column: usize,
    traces: Arc<[TraceId]>,
    reads: &Reads,
    work: &Work,
) -> Option<Vec<TraceId>> {
    let id = listing.directory.object.id;
    let find = move |io: Arc<_>| {
        let (listing, traces) = (listing.clone(), traces.clone());
        async move {
            let (mut found, mut open) = (Vec::new(), vec![&traces[..]]);
            while let Some(some) = open.pop() {
                if listing.directory.with_traces(&*io, some).await?[column] {
                    match some.split_at(some.len() / 2) {
                        ([], only) => found.extend(only),
                        (first, second) => open.extend([first, second]),
                    }
                }
            }
            Ok(found)
        }
    };
    reads.ask(id, work, find).await?.ok()
}

/// The traces of the deletions after `since` and up to `through`, sorted.
pub fn deleted(view: &View, since: u64, through: u64) -> Arc<[TraceId]> {
    view.purging.iter().filter(|&(_, &number)| since < number && number <= through).map(|(&trace, _)| trace).collect()
}
