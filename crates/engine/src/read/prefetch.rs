//! Filling the caches ahead of searches, in the background.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use parking_lot::Mutex;
use tokio::{runtime::Handle, sync::Semaphore};

use super::{Reader, Reuse};
use crate::account::Account;

/// So many bytes are read at once, in steps of up to so many. That bounds the slots and the memory that prefetch takes.
const BYTES: usize = 8 << 20;
const STEP: u64 = 512 << 10;
/// A step counts as at least this long.
const SHORTEST: u64 = 32 << 10;
/// Steps beyond this many are left for the first search that needs them.
const BACKLOG: usize = 4_096;

pub(crate) struct Wanted {
    pub account: Arc<Account>,
    pub id: u128,
    pub len: u64,
    pub range: Range<u64>,
}

pub(crate) struct Prefetch {
    reader: Arc<Reader>,
    /// The object and start of each step that is waiting or being read.
    steps: Mutex<BTreeSet<(u128, u64)>>,
    bytes: Semaphore,
}

impl Prefetch {
    pub fn new(reader: Arc<Reader>) -> Arc<Self> {
        Arc::new(Self { reader, steps: Mutex::default(), bytes: Semaphore::new(BYTES) })
    }

    pub fn add(self: &Arc<Self>, runtime: &Handle, Wanted { account, id, len, range }: Wanted) {
        let mut steps = self.steps.lock();
        // The end comes first, since it has the footer.
        for start in (0..(range.end - range.start).div_ceil(STEP)).rev().map(|step| range.start + step * STEP) {
            if steps.len() < BACKLOG && steps.insert((id, start)) {
                let range = start..range.end.min(start + STEP);
                runtime.spawn(self.clone().fetch(Wanted { account: account.clone(), id, len, range }));
            }
        }
    }

    async fn fetch(self: Arc<Self>, Wanted { account, id, len, range }: Wanted) {
        let _turn = self.bytes.acquire_many((range.end - range.start).max(SHORTEST) as u32).await;
        if self.reader.lacks(id, &range) {
            // It is only a hint: the search that needs the range will meet the failure again.
            self.reader.read(&account, (id, len), std::slice::from_ref(&range), Reuse::Always).await.ok();
        }
        self.steps.lock().remove(&(id, range.start));
    }
}
