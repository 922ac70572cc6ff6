//! Keeps uploads that find the door full, since a refused one is only sent again.
//!
//! Its bytes have crossed the network before the door sees it. Refusing at once makes an overloaded node receive each
//! request many times over, and that takes the CPU which it needs to catch up.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use tidewrack_engine::{LAST_TURN, Overloaded, Past, Work};
use tokio::time::{Instant, sleep, timeout_at};

use super::Writing;
use crate::{Caller, base::headcount::Headcount, ledger::TeamId};

/// An upload that has not passed the door by then is refused, which leaves it time to be saved within five seconds.
const PATIENCE: Duration = Duration::from_millis(2_500);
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
    count: Headcount,
    /// Until when each team's large ones wait even if the door has room.
    paused_until: Mutex<BTreeMap<TeamId, Instant>>,
}

impl Kept {
    fn is_paused(&self, team: TeamId, bytes: usize) -> bool {
        bytes >= WASTE.0 && self.paused_until.lock().get(&team).is_some_and(|until| Instant::now() < *until)
    }
}

impl Writing {
    /// Renews the deadline of a request whose body has arrived. Its waits so far count toward the five seconds. The time
    /// that a slow client took to send it does not.
    pub fn received(work: &Work) {
        work.limit_age(PATIENCE + work.stats().queued);
    }

    /// See [`Node::read_in_vain`](crate::Node::read_in_vain).
    pub fn read_in_vain(&self, caller: &Caller, bytes: usize) {
        if bytes >= WASTE.0 {
            let (mut paused, now) = (self.uploads.paused_until.lock(), Instant::now());
            paused.retain(|_, until| now < *until);
            let until = paused.entry(caller.team).or_insert(now);
            *until = (*until + Duration::from_secs_f64(bytes as f64 / WASTE.1)).min(now + PATIENCE - LONGEST_PAUSE);
        }
    }

    /// See [`Node::admit_upload`](crate::Node::admit_upload).
    pub async fn admit_upload(&self, caller: &Caller, bytes: usize) -> Result<Work, Overloaded> {
        let (kept, began) = (&self.uploads, Instant::now());
        // One that is let in too late would be written in part, and refused all the same.
        let patience = LAST_TURN.saturating_sub(self.time_to_save(caller.team)).clamp(LONGEST_PAUSE, PATIENCE);
        let deadline = began + patience.saturating_sub(caller.past.age);
        let mut refusal = Overloaded { retry_after: LONGEST_PAUSE };
        loop {
            let age = caller.past.age + began.elapsed();
            let caller = Caller { past: Past { waited: age.saturating_sub(UNCOUNTED), ..Past::aged(age) }, ..*caller };
            if !kept.is_paused(caller.team, bytes) {
                match timeout_at(deadline, self.cx.admit_write(&caller)).await.or(Err(refusal))? {
                    Ok(work) => return Ok(work),
                    Err(newest) => refusal = newest,
                }
            }
            let _counted = kept.count.enter();
            if kept.count.get() > self.cx.engine.shares().ingest / MEMORY_EACH {
                return Err(refusal);
            }
            timeout_at(deadline, sleep(refusal.retry_after.min(LONGEST_PAUSE))).await.or(Err(refusal))?;
        }
    }
}
