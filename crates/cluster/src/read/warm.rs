//! Gets segments' footers and tables to their searchers before a search needs them.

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
use tidewrack_index::{Object, Segment};
use tokio::{sync::Notify, time::sleep};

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

#[derive(Default)]
pub struct Queue {
    waiting: Mutex<VecDeque<(Object, Range<u64>)>>,
    added: Notify,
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
    let mut owed = Duration::ZERO;
    loop {
        let next = queue.waiting.lock().pop_front();
        let Some((object, range)) = next else {
            queue.added.notified().await;
            continue;
        };
        owed += Duration::from_micros((1_000_000 / PACE.0).max((range.end - range.start) * 1_000_000 / PACE.1));
        core.engine.prefetch(object_maker(object.id).0, object.id, object.len, range);
        if owed > Duration::from_millis(20) {
            sleep(std::mem::take(&mut owed)).await;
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
