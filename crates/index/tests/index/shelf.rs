//! An object store in memory, which counts rounds of reads, bytes and claimed memory.

use std::future::poll_fn;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use bytes::Bytes;
use tidewrack_index::{Error, Io, Object, Output, Progress, Result, Reuse, Segment};

/// What one operation cost.
#[derive(Debug, Clone, Copy, Default)]
pub struct Cost {
    /// Waits for the store. Reads that are in flight together share one.
    pub rounds: usize,
    pub requests: usize,
    pub bytes: u64,
    /// The most that was claimed at once.
    pub memory: usize,
    /// How often it paused, which it does after a set amount of work, by its own reckoning.
    pub pauses: usize,
    /// The longest time between two pauses. Only measurements look at it.
    pub longest_step: Duration,
}

#[derive(Default)]
struct State {
    objects: Vec<Bytes>,
    open: Vec<u8>,
    cached: Vec<(u128, Range<u64>)>,
    tables: Vec<Range<u64>>,
    cost: Cost,
    claimed: usize,
    memory_limit: Option<usize>,
    waiting: Vec<Waker>,
}

impl State {
    fn lacks(&self, object: Object, range: &Range<u64>) -> bool {
        !self
            .cached
            .iter()
            .any(|(id, cached)| *id == object.id && cached.start <= range.start && range.end <= cached.end)
    }
}

#[derive(Default)]
pub struct Shelf(Mutex<State>, Progress);

/// The CPU time of this thread.
pub fn cpu_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap()
}

struct Woken(AtomicBool);

impl Wake for Woken {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Relaxed);
    }
}

impl Shelf {
    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap()
    }

    /// Runs an operation. The store answers only when the operation can do nothing else.
    pub fn measure<T>(&self, operation: impl Future<Output = T> + Send) -> (T, Cost) {
        self.state().cost = Cost::default();
        let woken = Arc::new(Woken(AtomicBool::new(false)));
        let waker = Waker::from(woken.clone());
        let (mut operation, mut longest_step) = (Box::pin(operation), Duration::ZERO);
        loop {
            let start = cpu_time();
            let step = operation.as_mut().poll(&mut Context::from_waker(&waker));
            longest_step = longest_step.max(cpu_time() - start);
            if let Poll::Ready(output) = step {
                drop(operation);
                let state = self.state();
                assert_eq!(state.claimed, 0, "every claim is released");
                return (output, Cost { longest_step, ..state.cost });
            }
            if !woken.0.swap(false, Relaxed) {
                let mut state = self.state();
                assert!(!state.waiting.is_empty(), "the operation waits for nothing");
                state.cost.rounds += 1;
                state.waiting.drain(..).for_each(Waker::wake);
            } else {
                self.state().cost.pauses += 1;
            }
        }
    }

    pub fn run<T>(&self, operation: impl Future<Output = T> + Send) -> T {
        self.measure(operation).0
    }

    /// From now on, only this range and those that are read later cost no round.
    pub fn cache_only(&self, cached: Option<(Object, Range<u64>)>) {
        self.state().cached = cached.into_iter().map(|(object, range)| (object.id, range)).collect();
    }

    /// The same with what is worth holding of a segment. Returns those ranges.
    pub fn cache_essentials(&self, segment: &Segment) -> Vec<Range<u64>> {
        let (object, essentials) = (segment.object, segment.essentials());
        let mut held = essentials.tables(&self.bytes(object).slice(essentials.opening().start as usize..)).unwrap();
        held.push(essentials.opening());
        self.state().cached = held.iter().map(|range| (object.id, range.clone())).collect();
        held
    }

    pub fn cache_too(&self, object: Object, range: Range<u64>) {
        self.state().cached.push((object.id, range));
    }

    /// The ranges that have been read as tables since this was last called.
    pub fn take_tables(&self) -> Vec<Range<u64>> {
        std::mem::take(&mut self.state().tables)
    }

    pub fn limit_memory(&self, bytes: usize) {
        self.state().memory_limit = Some(bytes);
    }

    pub fn bytes(&self, object: Object) -> Bytes {
        self.state().objects[object.id as usize].clone()
    }

    pub fn put(&self, id: u128, bytes: Bytes) {
        let objects = &mut self.state().objects;
        objects.resize(objects.len().max(id as usize + 1), Bytes::new());
        objects[id as usize] = bytes;
    }

    /// An output that adds objects to the shelf.
    pub fn output(&self) -> &Shelf {
        self.state().open.clear();
        self
    }
}

impl Io for Shelf {
    async fn read(&self, object: Object, ranges: &[Range<u64>], reuse: Reuse) -> Result<Vec<Bytes>> {
        let (due, missing) = {
            let mut state = self.state();
            let missing: Vec<_> = ranges.iter().filter(|range| state.lacks(object, range)).cloned().collect();
            state.tables.extend(missing.iter().filter(|_| matches!(reuse, Reuse::Whole | Reuse::Always)).cloned());
            state.cost.requests += missing.len();
            state.cost.bytes += missing.iter().map(|range| range.end - range.start).sum::<u64>();
            (state.cost.rounds + usize::from(!missing.is_empty()), missing)
        };
        poll_fn(|context| {
            let mut state = self.state();
            if state.cost.rounds >= due {
                return Poll::Ready(());
            }
            state.waiting.push(context.waker().clone());
            Poll::Pending
        })
        .await;
        if reuse != Reuse::Never {
            self.state().cached.extend(missing.into_iter().map(|range| (object.id, range)));
        }
        let bytes = self.bytes(object);
        Ok(ranges.iter().map(|range| bytes.slice(range.start as usize..range.end as usize)).collect())
    }

    fn progress(&self) -> Option<&Progress> {
        Some(&self.1)
    }

    fn lacks(&self, object: Object, range: &Range<u64>) -> bool {
        self.state().lacks(object, range)
    }

    /// Of what is cached, a part is taken to be on the disk.
    fn in_memory(&self, object: Object, range: &Range<u64>, _: Reuse) -> Option<Bytes> {
        (!self.lacks(object, range) && !range.start.is_multiple_of(5))
            .then(|| self.bytes(object).slice(range.start as usize..range.end as usize))
    }

    fn claim(&self, bytes: usize) -> Result<()> {
        let mut state = self.state();
        let total = state.claimed + bytes;
        if state.memory_limit.is_some_and(|limit| total > limit) {
            return Err(Error::Outgrown(total));
        }
        state.claimed = total;
        state.cost.memory = state.cost.memory.max(total);
        Ok(())
    }

    fn release(&self, bytes: usize) {
        self.state().claimed -= bytes;
    }
}

impl Output for &Shelf {
    async fn write(&mut self, bytes: Bytes) -> Result<()> {
        self.state().open.extend_from_slice(&bytes);
        Ok(())
    }

    async fn finish(&mut self) -> Result<Object> {
        let mut state = self.state();
        let bytes = Bytes::from(std::mem::take(&mut state.open));
        let object = Object { id: state.objects.len() as u128, len: bytes.len() as u64 };
        state.objects.push(bytes);
        Ok(object)
    }
}
