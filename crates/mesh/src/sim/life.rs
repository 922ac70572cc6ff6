//! Whether a simulated process is still alive.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

const NO_FUSE: u64 = u64::MAX;

/// One run of a process. Once it has ended, the process's disk and network do nothing, so a crash takes effect
/// between any two steps even though its tasks are only dropped at the end of the tick.
#[derive(Debug, Clone)]
pub struct Life {
    /// Zero is dead.
    steps_left: Arc<AtomicU64>,
}

impl Life {
    pub(super) fn new() -> Life {
        Life { steps_left: Arc::new(AtomicU64::new(NO_FUSE)) }
    }

    /// False once the process has crashed.
    pub fn is_alive(&self) -> bool {
        self.steps_left.load(Ordering::Relaxed) > 0
    }

    /// Counts one step that the outside world could notice. False means that the process died before taking it.
    pub fn step(&self) -> bool {
        let left = self.steps_left.load(Ordering::Relaxed);
        if left != NO_FUSE && left > 0 {
            self.steps_left.store(left - 1, Ordering::Relaxed);
        }
        self.is_alive()
    }

    /// Lets the process take `steps` more steps, and kills it as it tries the next.
    pub fn end_after(&self, steps: u64) {
        self.steps_left.fetch_min(steps.saturating_add(1), Ordering::Relaxed);
    }

    pub(super) fn end(&self) {
        self.steps_left.store(0, Ordering::Relaxed);
    }
}
