//! Keeps uploads that find the door full, since a refused one is only sent again.
//!
//! Its bytes have crossed the network before the door sees it. Refusing at once makes an overloaded node receive each
//! request many times over, and that takes the CPU which it needs to catch up.

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicUsize, Ordering},
    time::Duration,
};

use parking_lot::Mutex;
use tidewrack_engine::{Class, Overloaded, Past, Work};
use tokio::time::{Instant, sleep, timeout_at};

use super::gateway::TURNS;
use crate::{Caller, Node, ledger::TeamId};

/// An upload that has not passed the door by then is refused, which leaves it time to be saved within five seconds.
pub const PATIENCE: Duration = Duration::from_millis(2_500);
/// So that its waits for memory end in time too, all but this much of the time that it was kept counts toward their limit.
const UNCOUNTED: Duration = Duration::from_millis(1_400);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);
/// One upload may be kept for each so many bytes of ingest memory. It has a connection, and that has its buffer.
const MEMORY_EACH: usize = 1 << 20;
/// A team's uploads of this size or more may be read in vain at so many bytes a second.
const WASTE: (usize, f64) = (8 << 20, 40e6);

/// The uploads that wait outside the door.
#[derive(Default)]
pub struct Kept {
    count: AtomicUsize,
    /// Until when each team's large ones wait even if the door has room.
    paused_until: Mutex<BTreeMap<TeamId, Instant>>,
}

struct Keeping<'a>(&'a Kept);

impl Kept {
    fn keep(&self, most: usize) -> Option<Keeping<'_>> {
        let (others, keeping) = (self.count.fetch_add(1, Ordering::Relaxed), Keeping(self));
        (others < most).then_some(keeping)
    }

    fn is_paused(&self, team: TeamId, bytes: usize) -> bool {
        bytes >= WASTE.0 && self.paused_until.lock().get(&team).is_some_and(|until| Instant::now() < *until)
    }
}

impl Drop for Keeping<'_> {
    fn drop(&mut self) {
        self.0.count.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Node {
    /// Notes an upload that was refused only after it had been read. Reading takes the thread that serves every team's
    /// sockets, so after a large one the team's next are kept for a while.
    pub fn read_in_vain(&self, caller: &Caller, bytes: usize) {
        if bytes >= WASTE.0 {
            let (mut paused, now) = (self.0.writing.uploads.paused_until.lock(), Instant::now());
            paused.retain(|_, until| now < *until);
            let until = paused.entry(caller.team).or_insert(now);
            *until = (*until + Duration::from_secs_f64(bytes as f64 / WASTE.1)).min(now + PATIENCE - LONGEST_PAUSE);
        }
    }

    /// Passes the ingest door with a request whose body of `bytes` is on its way, trying for a few seconds.
    pub async fn admit_upload(&self, caller: &Caller, bytes: usize) -> Result<Work, Overloaded> {
        let engine = &self.0.engine;
        let arrival = engine.work(caller.team, Class::Ingest).inherit(caller.past);
        // One that is let in too late would be written in part, and refused all the same.
        let patience = TURNS.saturating_sub(self.0.time_to_save(caller.team)).clamp(LONGEST_PAUSE, PATIENCE);
        let deadline = arrival.arrived() + patience;
        let mut refusal = Overloaded { retry_after: LONGEST_PAUSE };
        loop {
            let age = arrival.arrived().elapsed();
            let past = Past { age, waited: age.saturating_sub(UNCOUNTED) };
            if !self.0.writing.uploads.is_paused(caller.team, bytes) {
                match timeout_at(deadline, engine.admit(caller.team, Class::Ingest)).await.or(Err(refusal))? {
                    Ok(work) => return Ok(work.inherit(past)),
                    Err(newest) => refusal = newest,
                }
            }
            let _keeping = self.0.writing.uploads.keep(engine.shares().ingest / MEMORY_EACH).ok_or(refusal)?;
            timeout_at(deadline, sleep(refusal.retry_after.min(LONGEST_PAUSE))).await.or(Err(refusal))?;
        }
    }
}
