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
        (mut needed, whole): (Range<u64>, u64),
        spare: Range<u64>,
    ) -> Prefetching {
        let (mut steps, mut begun) = (self.steps.lock(), Prefetching::default());
        let spare = Some(spare).filter(|spare| spare.end.saturating_sub(spare.start) <= self.reader.spare_room());
        // Putting a footer together from pages takes several times as long as a count of its segment.
        let whole = Some(needed.end.saturating_sub(whole)..needed.end)
            .filter(|range| whole <= BYTES as u64 && self.reader.keeps_whole(id, range));
        needed.end = whole.as_ref().map_or(needed.end, |whole| whole.start.max(needed.start));
        let parts = [(whole, Reuse::Whole), (Some(needed), Reuse::Always), (spare, Reuse::Spare)];
        let parts = parts.into_iter().filter_map(|(part, reuse)| Some((part?, reuse)));
        for (part, reuse) in parts.filter(|(part, reuse)| part.end <= len && self.lacks(id, part, *reuse)) {
            begun.bytes += part.end - part.start;
            let step = if reuse == Reuse::Whole { part.end - part.start } else { STEP };
            // The end comes first, since it has a segment's footer.
            for start in (0..(part.end - part.start).div_ceil(step)).rev().map(|at| part.start + at * step) {
                if steps.len() < BACKLOG && steps.insert((id, start)) {
                    let range = start..part.end.min(start + step);
                    let step = runtime.spawn(self.clone().fetch(account.clone(), (id, len), range, reuse));
                    begun.needed.extend((reuse != Reuse::Spare).then_some(step));
                }
            }
        }
        begun
    }

    fn lacks(&self, id: u128, range: &Range<u64>, reuse: Reuse) -> bool {
        if reuse == Reuse::Whole { !self.reader.has_whole(id, range) } else { self.reader.lacks(id, range) }
    }

    async fn fetch(self: Arc<Self>, account: Arc<Account>, (id, len): (u128, u64), range: Range<u64>, reuse: Reuse) {
        let _turn = self.bytes.acquire_many((range.end - range.start).max(SHORTEST) as u32).await;
        if (reuse != Reuse::Spare || self.reader.spare_room() > 0) && self.lacks(id, &range, reuse) {
            // It is only a hint: the search that needs the range will meet the failure again.
            self.reader.read(&account, (id, len), std::slice::from_ref(&range), reuse, false).await.ok();
        }
        self.steps.lock().remove(&(id, range.start));
    }
}
