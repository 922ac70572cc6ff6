//! Filling the caches ahead of searches, in the background.

use std::{
    collections::{BTreeSet, VecDeque},
    ops::Range,
    sync::Arc,
};

use parking_lot::Mutex;
use tokio::runtime::Handle;

use super::{Reader, Reuse};
use crate::account::Account;

/// So many ranges are read at once, so many bytes at a time. That bounds the slots and the memory that prefetch takes.
const READERS: usize = 16;
const STEP: u64 = 512 << 10;
/// Steps beyond this many are left for the first search that needs them.
const BACKLOG: usize = 16_384;

pub(crate) struct Wanted {
    pub account: Arc<Account>,
    pub id: u128,
    pub len: u64,
    pub range: Range<u64>,
}

#[derive(Default)]
struct State {
    queue: VecDeque<Wanted>,
    /// The object and start of each range in the queue.
    queued: BTreeSet<(u128, u64)>,
    readers: usize,
}

pub(crate) struct Prefetch {
    reader: Arc<Reader>,
    state: Mutex<State>,
}

impl Prefetch {
    pub fn new(reader: Arc<Reader>) -> Arc<Self> {
        Arc::new(Self { reader, state: Mutex::default() })
    }

    pub fn add(self: &Arc<Self>, runtime: &Handle, wanted: Wanted) {
        let (mut state, id, len) = (self.state.lock(), wanted.id, wanted.len);
        // The steps are read side by side, and the last first: it has the footer.
        for step in (0..(wanted.range.end - wanted.range.start).div_ceil(STEP)).rev() {
            let start = wanted.range.start + step * STEP;
            if state.queue.len() < BACKLOG && state.queued.insert((id, start)) {
                let range = start..wanted.range.end.min(start + STEP);
                state.queue.push_back(Wanted { account: wanted.account.clone(), id, len, range });
                if state.readers < READERS {
                    state.readers += 1;
                    runtime.spawn(self.clone().drain());
                }
            }
        }
    }

    fn next(&self) -> Option<Wanted> {
        let mut state = self.state.lock();
        let next = state.queue.pop_front();
        match &next {
            Some(wanted) => _ = state.queued.remove(&(wanted.id, wanted.range.start)),
            None => state.readers -= 1,
        }
        next
    }

    async fn drain(self: Arc<Self>) {
        while let Some(Wanted { account, id, len, range }) = self.next() {
            if self.reader.lacks(id, &range) {
                // It is only a hint: the search that needs the range will meet the failure again.
                self.reader.read(&account, (id, len), &[range], Reuse::Always).await.ok();
            }
        }
    }
}
