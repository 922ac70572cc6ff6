//! The one owner of a node's memory: a tree with the limit at its root, a [`Share`] for each use, and teams' permits as leaves.
//!
//! A share has a size, and a fair queue for those who wait. The sizes add up to more than the limit, since not all are
//! full at once. So past a floor of its own, a share grants only what the root has left. Memory that can't wait or be
//! refused, such as a tail that has grown, is [charged](Charge) to the root, which makes new work wait for it.
//! The cache of stored pages has what nobody holds. See `journal/memory-bounds.md`.

use std::{
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use bytes::Bytes;
use tokio::time::sleep;

use crate::{
    Class, Permit, Share, Shares,
    account::{Account, Phase},
    budget::{Budget, Covered, Usage},
    cache::MemoryCache,
    shortage::Shortage,
};

/// How often a loan that waits for room looks again. It is rare, and larger than a whole share.
const LOAN_POLL: Duration = Duration::from_millis(10);

pub(crate) struct Root {
    limit: usize,
    total: AtomicUsize,
    cache: Arc<MemoryCache>,
    /// Whether a share has found too little here since memory was last freed.
    short: AtomicBool,
    branches: OnceLock<[Weak<Budget>; Share::ALL.len()]>,
    /// What each share has beside its permits.
    charged: [AtomicUsize; Share::ALL.len()],
}

impl Root {
    pub fn charge(self: &Arc<Self>, share: Share, bytes: usize) -> Charge {
        let charge = Charge { root: self.clone(), share, bytes: AtomicUsize::new(0) };
        charge.set(bytes);
        charge
    }

    pub fn has_room(&self, bytes: usize) -> bool {
        let fits = || self.total.load(SeqCst).saturating_add(bytes) <= self.limit;
        // Whoever frees memory after the second look sees the flag.
        fits() || {
            self.short.store(true, SeqCst);
            fits()
        }
    }

    /// Counts bytes at once. [`Self::evict`] must follow before they are allocated, but not under a share's lock.
    pub fn add(&self, bytes: usize) {
        self.total.fetch_add(bytes, SeqCst);
    }

    pub fn evict(&self, bytes: usize) {
        self.cache.give_way(bytes);
    }

    /// Must not be called under a share's lock.
    pub fn free(&self, bytes: usize) {
        self.total.fetch_sub(bytes, SeqCst);
        self.cache.lend(bytes);
        if bytes > 0 && self.short.load(SeqCst) && self.short.swap(false, SeqCst) {
            self.branches.get().into_iter().flatten().filter_map(Weak::upgrade).for_each(|branch| branch.retry());
        }
    }
}

pub(crate) struct Memory {
    root: Arc<Root>,
    shares: Shares,
    branches: [Arc<Budget>; Share::ALL.len()],
    pub shortage: Arc<Shortage>,
}

impl Memory {
    pub fn new(shares: Shares, cache: Arc<MemoryCache>) -> Self {
        let (total, short, branches, charged) = Default::default();
        let root = Arc::new(Root { limit: shares.all - shares.cache, total, cache, short, branches, charged });
        let branches = Share::ALL.map(|share| Budget::under(&root, share, shares.size(share), shares.floor(share)));
        root.branches.get_or_init(|| branches.each_ref().map(Arc::downgrade));
        let shortage = Arc::new(Shortage::new(root.charge(Share::Unreserved, 0)));
        Self { root, shares, branches, shortage }
    }

    pub fn branch(&self, share: Share) -> &Arc<Budget> {
        &self.branches[share as usize]
    }

    pub fn charge(&self, share: Share, bytes: usize) -> Charge {
        self.root.charge(share, bytes)
    }

    /// Waits for `bytes` of a share. What is more than all of it is lent by the root, and so to one holder at a time.
    pub async fn reserve(&self, account: &Arc<Account>, share: Share, bytes: usize) -> Permit {
        let mut permit = self.branch(share).acquire(account, bytes).await;
        if bytes.min(self.shares.largest) > permit.bytes() {
            // A rewrite that borrows may take minutes, so it gives sealing's part back if the loan can cover that too.
            if share == Share::Upkeep && bytes <= self.shares.largest.saturating_sub(self.shares.sealing) {
                permit.shrink_to(self.shares.merging);
            }
            // From here on the other shares grant no more than their floors, so room comes as their holders finish.
            permit.borrow(bytes.min(self.shares.largest));
            let _waiting = account.enter(Phase::Waiting);
            // Only upkeep frees tails, so it must not wait for them.
            while !(self.root.has_room(0) || (account.class == Class::Upkeep && self.is_drained())) {
                sleep(LOAN_POLL).await;
            }
        }
        permit
    }

    fn is_drained(&self) -> bool {
        self.branches.iter().all(|branch| branch.is_within_floor())
    }

    pub fn usage(&self, share: Share) -> Usage {
        let usage = self.branch(share).usage();
        Usage { used: usage.used + self.charged(share), ..usage }
    }

    pub fn charged(&self, share: Share) -> usize {
        self.root.charged[share as usize].load(SeqCst)
    }

    pub fn total(&self) -> Usage {
        Usage { limit: self.root.limit, used: self.root.total.load(SeqCst), ..Usage::default() }
    }
}

/// Memory that is counted without asking, because it can't wait or be refused. It is freed on drop.
pub struct Charge {
    root: Arc<Root>,
    share: Share,
    bytes: AtomicUsize,
}

impl Charge {
    /// How much is charged.
    pub fn bytes(&self) -> usize {
        self.bytes.load(SeqCst)
    }

    /// The same bytes, which keep this until the last of them is dropped.
    pub fn cover(self, bytes: Bytes) -> Bytes {
        Bytes::from_owner(Covered(bytes, self))
    }

    /// Changes the amount. The cache has made room for it when this returns.
    pub fn set(&self, bytes: usize) {
        let (before, charged) = (self.bytes.swap(bytes, SeqCst), &self.root.charged[self.share as usize]);
        if bytes > before {
            charged.fetch_add(bytes - before, SeqCst);
            self.root.add(bytes - before);
            self.root.evict(bytes - before);
        } else {
            charged.fetch_sub(before - bytes, SeqCst);
            self.root.free(before - bytes);
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set(0);
    }
}
