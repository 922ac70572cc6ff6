//! Filling the caches ahead of searches, in the background.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::{runtime::Handle, sync::Semaphore, task::JoinHandle};

use super::{Reader, Reuse};
use crate::account::Account;

/// So many bytes are read at once, in steps of up to so many. That bounds the slots and the memory that prefetch takes.
const BYTES: usize = 8 << 20;
const STEP: u64 = 512 << 10;
/// A step counts as at least this long.
const SHORTEST: u64 = 32 << 10;
/// Steps beyond this many are left for the first search that needs them.
const BACKLOG: usize = 4_096;

/// A prefetch that has begun. It goes on if this is dropped.
#[derive(Default)]
pub struct Prefetching {
    /// About how many bytes it will fetch.
    pub bytes: u64,
    needed: Vec<JoinHandle<()>>,
}

impl Prefetching {
    /// Ends once the range that is needed has been fetched, or has failed to be.
    pub async fn needed(self) {
        join_all(self.needed).await;
    }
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

    pub fn add(
        self: &Arc<Self>,
        (runtime, account): (&Handle, Arc<Account>),
        (id, len): (u128, u64),
        needed: Range<u64>,
        spare: Range<u64>,
    ) -> Prefetching {
        let (mut steps, mut begun) = (self.steps.lock(), Prefetching::default());
        let spare = Some(spare).filter(|spare| self.reader.has_room_for(spare.end.saturating_sub(spare.start)));
        let parts = [(needed, Reuse::Always)].into_iter().chain(spare.map(|spare| (spare, Reuse::Spare)));
        for (part, reuse) in parts.filter(|(part, _)| part.end <= len && self.reader.lacks(id, part)) {
            begun.bytes += part.end - part.start;
            // The end comes first, since it has a segment's footer.
            for start in (0..(part.end - part.start).div_ceil(STEP)).rev().map(|step| part.start + step * STEP) {
                if steps.len() < BACKLOG && steps.insert((id, start)) {
                    let range = start..part.end.min(start + STEP);
                    let step = runtime.spawn(self.clone().fetch(account.clone(), (id, len), range, reuse));
                    begun.needed.extend((reuse == Reuse::Always).then_some(step));
                }
            }
        }
        begun
    }

    async fn fetch(self: Arc<Self>, account: Arc<Account>, (id, len): (u128, u64), range: Range<u64>, reuse: Reuse) {
        let _turn = self.bytes.acquire_many((range.end - range.start).max(SHORTEST) as u32).await;
        if (reuse == Reuse::Always || self.reader.has_room_for(0)) && self.reader.lacks(id, &range) {
            // It is only a hint: the search that needs the range will meet the failure again.
            self.reader.read(&account, (id, len), std::slice::from_ref(&range), reuse, false).await.ok();
        }
        self.steps.lock().remove(&(id, range.start));
    }
}
