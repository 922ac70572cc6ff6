//! Tells which requests may have waited while this node stood still, as in a pause of its process or its machine.
//!
//! Their clients may have given up and saved a later version elsewhere. Behind a proxy the connection does not show that.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::Writing;
use crate::{Caller, base::Context};

const PULSE: Duration = Duration::from_millis(200);
/// Two pulses this far apart show a standstill. It is as long as the silence for which peers take a node for down.
const SHORTEST: Duration = Duration::from_millis(500);
/// What has queued in the kernel and in proxies arrives within twice the standstill's length after it, and within this.
const LONGEST_WAKE: Duration = Duration::from_secs(2);

pub struct Standstills {
    cx: Arc<Context>,
    state: Mutex<State>,
}

struct State {
    /// The last pulse by both clocks, since the steady one stops while a machine is suspended.
    pulse: (Instant, u64),
    /// A request that arrived until then may be from before the end of a standstill.
    doubted_until: Option<Instant>,
}

impl Standstills {
    pub fn new(cx: &Arc<Context>) -> Self {
        let state = State { pulse: (Instant::now(), (cx.wall_clock)()), doubted_until: None };
        Self { cx: cx.clone(), state: Mutex::new(state) }
    }

    /// It does not wait for the next pulse, since any task may be the first to run after a standstill.
    pub fn may_have_held(&self, caller: &Caller) -> bool {
        caller.arrived.is_some_and(|arrived| Some(arrived) <= self.pulse())
    }

    fn pulse(&self) -> Option<Instant> {
        let mut state = self.state.lock();
        let now @ (steady, wall) = (Instant::now(), (self.cx.wall_clock)());
        let last = std::mem::replace(&mut state.pulse, now);
        let gap = (steady - last.0).max(Duration::from_nanos(wall.saturating_sub(last.1)));
        if gap >= SHORTEST {
            state.doubted_until = state.doubted_until.max(Some(steady + LONGEST_WAKE.min(2 * gap)));
        }
        state.doubted_until
    }
}

pub async fn watch(writing: Arc<Writing>) {
    loop {
        writing.standstills.pulse();
        sleep(PULSE).await;
    }
}
