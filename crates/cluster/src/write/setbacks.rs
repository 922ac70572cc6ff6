//! Keeps a lane from opening extent after extent while their holders have no majority.
//!
//! Each would cost the ledger three records, and its holders a tail and a stream, for every write that is refused.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{
    base::fault::{Fault, Outcome},
    ledger::TeamId,
};

/// Once so many extents in a row have failed at their first batch, the lane opens one in each pause.
const TRIES: u32 = 2;
const PAUSE: Duration = Duration::from_millis(500);
/// An older failure says nothing about the next.
const MEMORY: Duration = Duration::from_secs(10);

/// By team and lane.
#[derive(Default)]
pub struct Setbacks(Mutex<BTreeMap<(TeamId, u32), Setback>>);

struct Setback {
    extents: u32,
    at: Instant,
    cause: Fault,
}

impl Setbacks {
    /// Notes how the first batch of a lane's extent fared.
    pub fn note(&self, lane: (TeamId, u32), outcome: &Outcome<()>) {
        let mut lanes = self.0.lock();
        lanes.retain(|_, setback| setback.at.elapsed() < MEMORY);
        let extents = lanes.remove(&lane).map_or(0, |setback| setback.extents) + 1;
        if let Err(cause) = outcome {
            lanes.insert(lane, Setback { extents, at: Instant::now(), cause: cause.clone() });
        }
    }

    /// Fails as the lane's last extent did, if it is too soon for another.
    pub fn may_open(&self, lane: (TeamId, u32)) -> Outcome<()> {
        match self.0.lock().get(&lane) {
            Some(setback) if setback.extents >= TRIES && setback.at.elapsed() < PAUSE => Err(setback.cause.clone()),
            _ => Ok(()),
        }
    }
}
