//! Gets segments' footers and tables to their searchers before a search needs them.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewrack_index::{Object, Segment};
use tokio::{
    sync::Notify,
    time::{Instant, sleep},
};

use super::Catalog;
use crate::{
    fault::Outcome,
    ledger::{View, object_maker},
    node::Core,
    peer::{Call, Service},
};

const QUEUE: usize = 50_000;
/// A node prefetches this many segments a second, and this many bytes, at most.
const PACE: (u64, u64) = (400, 40 << 20);
/// After a quiet time it may run ahead of that by this much, which is the tables of a few large segments.
const SAVED: Duration = Duration::from_secs(2);
const LARGE_TABLES: u64 = 1 << 20;

/// Whether a segment with these tables is slow to search on a node that lacks them.
pub fn is_large(tables: &Range<u64>) -> bool {
    tables.end - tables.start >= LARGE_TABLES
}

#[derive(Default)]
pub struct Queue {
    waiting: Mutex<VecDeque<(Object, Range<u64>)>>,
    added: Notify,
    /// The large segments whose tables have been fetched.
    fetched: Mutex<BTreeSet<u128>>,
}

impl Queue {
    /// Called as a search of a segment begins. After a start or a failover its tables may not be here yet, and each
    /// would cost every search a round, so the first search puts them at the head of the queue.
    pub fn touch(&self, object: Object, tables: Range<u64>) {
        if self.is_new_and_large(object, &tables) {
            let mut waiting = self.waiting.lock();
            waiting.truncate(QUEUE - 1);
            waiting.push_front((object, tables));
            self.added.notify_one();
        }
    }

    fn is_new_and_large(&self, object: Object, tables: &Range<u64>) -> bool {
        is_large(tables) && {
            let mut fetched = self.fetched.lock();
            if fetched.len() == QUEUE {
                fetched.clear();
            }
            fetched.insert(object.id)
        }
    }

    fn next(&self) -> Option<(Object, Range<u64>)> {
        let next = self.waiting.lock().pop_front();
        next.inspect(|(object, tables)| _ = self.is_new_and_large(*object, tables))
    }
}

/// Tells a searcher of segments that are its own.
#[derive(Serialize, Deserialize)]
pub struct Warm(Vec<(Object, Range<u64>)>);

impl Call for Warm {
    const SERVICE: Service = Service::Warm;
    type Reply = ();

    async fn serve(self, core: Arc<Core>, _: Bytes) -> Outcome<((), Vec<u8>)> {
        let queue = &core.reading.warming;
        let mut waiting = queue.waiting.lock();
        let room = QUEUE - waiting.len();
        waiting.extend(self.0.into_iter().take(room));
        queue.added.notify_one();
        Ok(((), Vec::new()))
    }
}

pub async fn prefetch(core: Arc<Core>) {
    let queue = &core.reading.warming;
    // When the work so far would be done at the steady pace.
    let mut due = Instant::now();
    loop {
        let Some((object, range)) = queue.next() else {
            queue.added.notified().await;
            continue;
        };
        let cost = Duration::from_micros((1_000_000 / PACE.0).max((range.end - range.start) * 1_000_000 / PACE.1));
        due = due.max(Instant::now()) + cost;
        core.engine.prefetch(object_maker(object.id).0, object.id, object.len, range);
        if due > Instant::now() + SAVED {
            sleep(cost.max(Duration::from_millis(20))).await;
        }
    }
}

impl Core {
    /// Tells the searchers of these segments to prefetch them. It is only a hint, so failures are ignored.
    pub async fn warm(&self, view: &View, catalog: &Catalog, segments: impl Iterator<Item = &Segment>) {
        let placement = self.placement();
        let Some(searchers) = catalog.searchers(&placement, view).only(|node| self.fit(&placement, node)) else {
            return;
        };
        let mut lists = BTreeMap::<_, Vec<_>>::new();
        for segment in segments {
            lists.entry(searchers.owner(segment.object.id)).or_default().push((segment.object, segment.hot()));
        }
        let calls: Vec<_> = lists.into_iter().filter_map(|(node, list)| Some((node?, Warm(list)))).collect();
        join_all(calls.iter().map(|(node, warm)| self.call(node, warm))).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_search_has_large_tables_fetched_first_and_only_once() {
        let (queue, tables) = (Queue::default(), |id, len| (Object { id, len }, 0..len));
        queue.waiting.lock().extend([tables(1, LARGE_TABLES), tables(2, 100)]);
        assert_eq!(queue.next(), Some(tables(1, LARGE_TABLES)));
        for (id, len) in [(1, LARGE_TABLES), (3, 100), (4, LARGE_TABLES), (4, LARGE_TABLES)] {
            queue.touch(Object { id, len }, 0..len);
        }
        assert_eq!(std::iter::from_fn(|| queue.next()).collect::<Vec<_>>(), [tables(4, LARGE_TABLES), tables(2, 100)]);
    }
}
