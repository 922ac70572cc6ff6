//! Gets segments' footers and tables to their searchers before a search needs them.
//!
//! Searchers are told of new segments, and of all when the roster has settled after a change. That is too late for a
//! burst that meets a failure, so a team's first search also has the stand-ins fetch what the failed searcher had.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewrack_index::{Object, Segment, directory::Directory};
use tidewrack_mesh::Addr;
use tokio::{
    sync::Notify,
    time::{Instant, sleep},
};

use super::{Reading, bounded_set::BoundedSet, snapshot::Snapshot};
use crate::{
    base::{
        Context,
        fault::Outcome,
        peer::{Call, Service},
    },
    ledger::{TeamId, object_maker, policy::is_keepable},
    members::Members,
    views::Catalog,
};

const QUEUE: usize = 50_000;
/// A node prefetches this many segments a second, and this many bytes, at most.
const PACE: (u64, u64) = (400, 40 << 20);
/// After a quiet time it may run ahead of that by this much, which covers a failover.
const SAVED: Duration = Duration::from_secs(8);
/// Urgent work is not done again for up to this long, so that a cache that is too small for it doesn't churn.
const REMEMBERED: Duration = Duration::from_secs(60);
const LARGE_TABLES: u64 = 1 << 20;

/// A segment, and how long its [hot](Segment::hot) and [hottest](Segment::hottest) ends are.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Tables(Object, [u64; 2]);

impl From<&Segment> for Tables {
    fn from(segment: &Segment) -> Self {
        Self(segment.object, [segment.hot(), segment.hottest()].map(|range| range.end - range.start))
    }
}

impl Tables {
    /// All of a directory that this node keeps, if the caches have room for more than segments need.
    pub fn of_kept(directory: &Directory) -> Self {
        Self(directory.object, [directory.object.len, 0])
    }
}

/// Whether a segment with these tables is slow to search on a node that lacks them.
pub fn is_large(tables: &Range<u64>) -> bool {
    tables.end - tables.start >= LARGE_TABLES
}

pub struct Queue {
    waiting: Mutex<VecDeque<Tables>>,
    added: Notify,
    hurried: BoundedSet<u128>,
    /// Each team with the failed searchers whose stand-ins were told.
    failovers: BoundedSet<(TeamId, Vec<Addr>)>,
}

impl Default for Queue {
    fn default() -> Self {
        let (hurried, failovers) = (BoundedSet::new(QUEUE, REMEMBERED), BoundedSet::new(QUEUE, REMEMBERED));
        Self { waiting: Mutex::default(), added: Notify::new(), hurried, failovers }
    }
}

impl Queue {
    /// Puts tables that searches are about to need at the head of the queue.
    pub fn hurry(&self, tables: Tables) {
        if self.hurried.insert(tables.0.id) {
            let mut waiting = self.waiting.lock();
            waiting.truncate(QUEUE - 1);
            waiting.push_front(tables);
            self.added.notify_one();
        }
    }
}

/// Tells a searcher of segments that are its own.
#[derive(Serialize, Deserialize)]
pub struct Warm {
    segments: Vec<Tables>,
    is_urgent: bool,
}

impl Call for Warm {
    const SERVICE: Service = Service::Warm;
    type Server = Reading;
    type Reply = ();

    async fn serve(self, reading: Arc<Reading>, _: Bytes) -> Outcome<((), Vec<u8>)> {
        let queue = &reading.warming;
        if self.is_urgent {
            self.segments.into_iter().rev().for_each(|tables| queue.hurry(tables));
        } else {
            let mut waiting = queue.waiting.lock();
            let room = QUEUE - waiting.len();
            waiting.extend(self.segments.into_iter().take(room));
            queue.added.notify_one();
        }
        Ok(((), Vec::new()))
    }
}

pub async fn prefetch(reading: Arc<Reading>) {
    let queue = &reading.warming;
    // When the work so far would be done at the steady pace.
    let mut due = Instant::now();
    loop {
        let next = queue.waiting.lock().pop_front();
        let Some(Tables(Object { id, len }, ends)) = next else {
            queue.added.notified().await;
            continue;
        };
        let [hot, hottest] = ends.map(|end| len.saturating_sub(end));
        let bytes = reading.cx.engine.prefetch(object_maker(id).0, (id, len), hot..len, hottest);
        let cost = Duration::from_micros((1_000_000 / PACE.0).max(bytes * 1_000_000 / PACE.1));
        if bytes > 0 {
            due = due.max(Instant::now()) + cost;
        }
        if due > Instant::now() + SAVED {
            sleep(cost.max(Duration::from_millis(20))).await;
        }
        tokio::task::coop::consume_budget().await;
    }
}

/// Has the segments' searchers fetch their tables, in their own time.
pub async fn warm(members: &Members, cx: &Context, catalog: &Catalog, segments: impl Iterator<Item = &Segment>) {
    tell_searchers(members, cx, catalog, segments, false).await;
}

/// Has this node fetch those of the directories that it keeps.
pub async fn keep<'a>(cx: &Context, directories: impl Iterator<Item = &'a Directory>) {
    let segments = directories.filter(|directory| is_keepable(directory)).map(Tables::of_kept).collect();
    cx.call(&cx.me, &Warm { segments, is_urgent: true }).await.ok();
}

async fn tell_searchers(
    members: &Members,
    cx: &Context,
    catalog: &Catalog,
    segments: impl Iterator<Item = &Segment>,
    is_urgent: bool,
) {
    let searchers = catalog.searchers(members, &members.placement());
    let mut lists = BTreeMap::<_, Vec<_>>::new();
    for segment in segments {
        for owner in searchers.owners(segment.object) {
            lists.entry(owner).or_default().push(segment.into());
        }
    }
    let calls: Vec<_> = lists.into_iter().map(|(node, segments)| (node, Warm { segments, is_urgent })).collect();
    join_all(calls.iter().map(|(node, warm)| cx.call(node, warm))).await;
}

impl Snapshot {
    /// If some of the team's searchers have failed, has their segments' tables fetched by those that stand in.
    pub fn warm_stand_ins(&self) {
        let (reading, team) = (&self.reading, self.current.view.team);
        let searchers = self.searchers();
        let failed: Vec<_> = searchers.failed().cloned().collect();
        if failed.is_empty() || !reading.warming.failovers.insert((team, failed.clone())) {
            return;
        }
        let (reading, current) = (reading.clone(), self.current.clone());
        tokio::spawn(async move {
            let (catalog, usual) = (current.catalog(), searchers.only(|_| true));
            let has_moved =
                |segment: &&Segment| usual.owners(segment.object).into_iter().all(|node| failed.contains(node));
            let moved: Vec<_> = catalog.segments.iter().map(|sealed| &sealed.segment).filter(has_moved).collect();
            tell_searchers(&reading.members, &reading.cx, catalog, moved.into_iter(), true).await;
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn urgent_tables_go_first_and_are_not_fetched_again_at_once() {
        let (queue, tables) = (Queue::default(), |id| Tables(Object { id, len: 100 }, [100, 10]));
        queue.waiting.lock().push_back(tables(1));
        [2, 3, 2].into_iter().for_each(|id| queue.hurry(tables(id)));
        sleep(2 * REMEMBERED).await;
        queue.hurry(tables(2));
        assert_eq!(*queue.waiting.lock(), [2, 3, 2, 1].map(tables));
    }
}
