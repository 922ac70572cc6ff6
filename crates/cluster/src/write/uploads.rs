//! Keeps uploads that find the door full, since a refused one is only sent again.
//!
//! Its bytes have crossed the network before the door sees it. Refusing at once makes an overloaded node receive each
//! request many times over, and that takes the CPU which it needs to catch up.

use std::{
    sync::atomic::{AtomicUsize, Ordering},
    time::Duration,
};

use tidewrack_engine::{Class, Overloaded, Work};
use tokio::time::{Instant, sleep, timeout_at};

use crate::{Caller, Node};

/// An upload that has not passed the door by then is refused, which leaves it time to be saved within five seconds.
pub const PATIENCE: Duration = Duration::from_millis(2_500);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);
/// One upload may be kept for each so many bytes of ingest memory. It has a connection, and that has its buffer.
const MEMORY_EACH: usize = 1 << 20;

/// How many uploads are being kept.
#[derive(Default)]
pub struct Kept(AtomicUsize);

struct Keeping<'a>(&'a Kept);

impl Kept {
    fn keep(&self, most: usize) -> Option<Keeping<'_>> {
        let (others, keeping) = (self.0.fetch_add(1, Ordering::Relaxed), Keeping(self));
        (others < most).then_some(keeping)
    }
}

impl Drop for Keeping<'_> {
    fn drop(&mut self) {
        self.0.0.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Node {
    /// Passes the ingest door with a request whose body is on its way, trying for a few seconds.
    pub async fn admit_upload(&self, caller: &Caller) -> Result<Work, Overloaded> {
        let (engine, deadline) = (&self.0.engine, Instant::now() + PATIENCE);
        let arrival = engine.work(caller.team, Class::Ingest);
        let mut refusal = Overloaded { retry_after: LONGEST_PAUSE };
        loop {
            let past = arrival.past();
            refusal = match timeout_at(deadline, engine.admit(caller.team, Class::Ingest)).await.or(Err(refusal))? {
                Ok(work) => return Ok(work.inherit(past)),
                Err(refusal) => refusal,
            };
            let _keeping = self.0.writing.uploads.keep(engine.shares().ingest / MEMORY_EACH).ok_or(refusal)?;
            timeout_at(deadline, sleep(refusal.retry_after.min(LONGEST_PAUSE))).await.or(Err(refusal))?;
        }
    }
}
