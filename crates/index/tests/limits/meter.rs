//! Runs an operation, and measures what it allocates against what it claimed, and its longest step.

use std::ops::Range;
use std::sync::{Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use peak_alloc::PeakAlloc;
use tidewrack_index::{Io, Object, Output, Result, Reuse};

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;

#[derive(Debug, Clone, Copy, Default)]
pub struct Usage {
    /// The most that was allocated at once.
    pub allocated: usize,
    /// The most that was claimed at once.
    pub claimed: usize,
    /// The most by which what had been allocated was ever above what had been claimed.
    pub unclaimed: usize,
    /// In CPU time of the thread.
    pub longest_step: Duration,
    pub cpu: Duration,
    pub steps: usize,
}

/// A store and a budget. The store's bytes are set aside beforehand, and a read copies, as a real one does.
pub struct Meter(Mutex<State>);

struct State {
    stored: Vec<u8>,
    /// Where each object starts, and then the open one.
    starts: Vec<usize>,
    baseline: usize,
    claimed: usize,
    usage: Usage,
}

impl State {
    fn look(&mut self) {
        self.usage.allocated = HEAP.peak_usage().saturating_sub(self.baseline);
        self.usage.unclaimed = self.usage.unclaimed.max(self.usage.allocated.saturating_sub(self.usage.claimed));
    }
}

fn cpu_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap()
}

impl Meter {
    pub fn new(capacity: usize) -> Meter {
        let stored = Vec::with_capacity(capacity);
        Meter(Mutex::new(State { stored, starts: vec![0], baseline: 0, claimed: 0, usage: Usage::default() }))
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap()
    }

    pub fn run<T>(&self, operation: impl Future<Output = T>) -> (T, Usage) {
        let mut operation = Box::pin(operation);
        HEAP.reset_peak_usage();
        let mut state = self.state();
        (state.baseline, state.usage) = (HEAP.current_usage(), Usage::default());
        drop(state);
        loop {
            let start = cpu_time();
            let step = operation.as_mut().poll(&mut Context::from_waker(Waker::noop()));
            let (took, mut state) = (cpu_time() - start, self.state());
            state.usage.longest_step = state.usage.longest_step.max(took);
            state.usage.cpu += took;
            state.usage.steps += 1;
            if let Poll::Ready(output) = step {
                state.look();
                return (output, state.usage);
            }
        }
    }
}

impl Io for Meter {
    async fn read(&self, object: Object, ranges: &[Range<u64>], _: Reuse) -> Result<Vec<Bytes>> {
        let state = self.state();
        let stored = &state.stored[state.starts[object.id as usize]..];
        Ok(ranges
            .iter()
            .map(|range| Bytes::copy_from_slice(&stored[range.start as usize..range.end as usize]))
            .collect())
    }

    fn lacks(&self, _: Object, _: &Range<u64>) -> bool {
        true
    }

    fn claim(&self, bytes: usize) -> Result<()> {
        let mut state = self.state();
        state.look();
        state.claimed += bytes;
        state.usage.claimed = state.usage.claimed.max(state.claimed);
        Ok(())
    }

    fn release(&self, bytes: usize) {
        self.state().claimed -= bytes;
    }
}

impl Output for &Meter {
    async fn write(&mut self, bytes: Bytes) -> Result<()> {
        let stored = &mut self.state().stored;
        assert!(stored.len() + bytes.len() <= stored.capacity(), "the store is too small");
        stored.extend_from_slice(&bytes);
        Ok(())
    }

    async fn finish(&mut self) -> Result<Object> {
        let State { stored, starts, .. } = &mut *self.state();
        let id = starts.len() - 1;
        starts.push(stored.len());
        Ok(Object { id: id as u128, len: (stored.len() - starts[id]) as u64 })
    }
}
