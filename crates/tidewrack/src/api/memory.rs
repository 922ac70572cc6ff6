//! Permits for buffers whose size is known only once a request holds some memory already.
//!
//! Waiting for more while holding some can deadlock. So those who wait that way may together hold an eighth of the
//! share, nobody waits for more than the other seven eighths, and a request that would break the first rule is refused.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use tidewrack_engine::{Class, Permit, Shares, Work};

use super::error::{Error, Result};

/// Holding this little, a request may always wait. Otherwise one team's large requests would get others' refused.
const TRIFLE: usize = 128 << 10;

/// The node's account of those who wait while holding memory.
#[derive(Clone)]
pub struct Memory {
    search: Arc<Share>,
    ingest: Arc<Share>,
}

struct Share {
    bytes: usize,
    held_by_waiters: AtomicUsize,
}

/// One request's memory, which is freed on drop.
pub struct Hold {
    share: Arc<Share>,
    permit: Permit,
}

impl Memory {
    pub fn new(shares: Shares) -> Memory {
        let share = |bytes| Arc::new(Share { bytes, held_by_waiters: AtomicUsize::new(0) });
        Memory { search: share(shares.search), ingest: share(shares.ingest) }
    }

    /// Waits its turn for `bytes`, for a request that has nothing allocated yet.
    pub async fn reserve(&self, work: &Work, bytes: usize) -> Result<Hold> {
        let share = if work.class() == Class::Ingest { &self.ingest } else { &self.search };
        Ok(Hold { share: share.clone(), permit: work.reserve(bytes).await? })
    }
}

impl Hold {
    /// The most that one request can have.
    pub fn limit(&self) -> usize {
        self.share.bytes
    }

    /// Holds at least `bytes`, if that takes no waiting.
    pub fn try_ensure(&mut self, bytes: usize) -> bool {
        let missing = bytes.saturating_sub(self.permit.bytes());
        missing == 0 || self.permit.try_grow(missing)
    }

    /// Holds at least `bytes`, or the whole share. `in_use` is what the request has allocated so far.
    pub async fn ensure(&mut self, work: &Work, bytes: usize, in_use: usize) -> Result<()> {
        let bytes = bytes.min(self.limit());
        if self.try_ensure(bytes) {
            return Ok(());
        }
        self.shrink_to(in_use);
        let (share, for_waiters) = (self.share.clone(), self.limit() / 8);
        let others = share.held_by_waiters.fetch_add(in_use, Relaxed);
        let _waiting = scopeguard::guard((), |()| _ = share.held_by_waiters.fetch_sub(in_use, Relaxed));
        if in_use > TRIFLE && others > 0 && others + in_use > for_waiters {
            return Err(Error::overloaded(Duration::from_secs(1)));
        }
        let missing = bytes.min(self.limit() - for_waiters).saturating_sub(self.permit.bytes());
        work.grow(&mut self.permit, missing).await?;
        // The last eighth is taken if it is free. If not, the slack in the memory limit absorbs it.
        self.try_ensure(bytes);
        Ok(())
    }

    /// Gives back all but `bytes`.
    pub fn shrink_to(&mut self, bytes: usize) {
        if self.permit.bytes() > bytes {
            self.permit.shrink_to(bytes);
        }
    }
}
