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
    /// What lies before this is fetched only while the caches have room to spare.
    pub needed_from: u64,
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

    pub fn add(self: &Arc<Self>, runtime: &Handle, Wanted { account, id, len, range, needed_from }: Wanted) {
        let mut steps = self.steps.lock();
        // The end comes first, since it has the footer.
        let parts = [needed_from..range.end, range.start..needed_from];
        let steps_of = |part: Range<u64>| {
            let starts =
                (0..part.end.saturating_sub(part.start).div_ceil(STEP)).rev().map(move |step| part.start + step * STEP);
            starts.map(move |start| start..part.end.min(start + STEP))
        };
        for range in parts.into_iter().flat_map(steps_of) {
            if steps.len() < BACKLOG && steps.insert((id, range.start)) {
                runtime.spawn(self.clone().fetch(Wanted { account: account.clone(), id, len, range, needed_from }));
            }
        }
    }

    async fn fetch(self: Arc<Self>, Wanted { account, id, len, range, needed_from }: Wanted) {
        let _turn = self.bytes.acquire_many((range.end - range.start).max(SHORTEST) as u32).await;
        if (range.start >= needed_from || self.reader.has_room_for_tables()) && self.reader.lacks(id, &range) {
            let reuse = if range.start >= needed_from { Reuse::Always } else { Reuse::Spare };
            // It is only a hint: the search that needs the range will meet the failure again.
            self.reader.read(&account, (id, len), std::slice::from_ref(&range), reuse, false).await.ok();
        }
        self.steps.lock().remove(&(id, range.start));
    }
}
