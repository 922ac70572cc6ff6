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
/// Ranges beyond this many are left for the first search that needs them.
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
        let mut state = self.state.lock();
        if state.queue.len() >= BACKLOG || !state.queued.insert((wanted.id, wanted.range.start)) {
            return;
        }
        state.queue.push_back(wanted);
        if state.readers < READERS {
            state.readers += 1;
            runtime.spawn(self.clone().drain());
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
            for start in range.clone().step_by(STEP as usize) {
                let step = start..range.end.min(start + STEP);
                if self.reader.lacks(id, &step)
                    && self.reader.read(&account, (id, len), &[step], Reuse::Always).await.is_err()
                {
                    break;
                }
            }
        }
    }
}
