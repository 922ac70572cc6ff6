//! Counts what the nodes allocate beyond what they have reserved, and how long their steps run.

use std::{
    alloc::{GlobalAlloc, Layout, System},
    cell::Cell,
    sync::{
        OnceLock,
        atomic::{AtomicBool, AtomicIsize, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use rustix::time::{ClockId, clock_gettime};
use tidewrack_engine::Engine;

/// The engines whose reservations cover the heap.
pub static ENGINES: OnceLock<Vec<Engine>> = OnceLock::new();
/// Makes every slice slow, so that a caller can leave while most of its work is still to do.
pub static CRAWLING: AtomicBool = AtomicBool::new(false);

static LIVE: AtomicIsize = AtomicIsize::new(0);
static MOST_UNRESERVED: AtomicIsize = AtomicIsize::new(0);
static LONGEST_STEP_MICROS: AtomicU64 = AtomicU64::new(0);

thread_local! {
    static IS_NODE: Cell<bool> = const { Cell::new(true) };
}

/// Leaves out what this thread allocates and frees: it is a client's, or the store's.
pub fn ignore_this_thread() {
    IS_NODE.set(false);
}

/// Between two readings, another thread may free memory and give up its reservation, or do the reverse.
fn unreserved() -> isize {
    let before = LIVE.load(Relaxed);
    let accounted = ENGINES.get().into_iter().flatten().map(Engine::accounted).sum::<usize>();
    before.min(LIVE.load(Relaxed)) - accounted as isize
}

fn count(bytes: isize) {
    if IS_NODE.get() {
        LIVE.fetch_add(bytes, Relaxed);
        if bytes > 4096 {
            MOST_UNRESERVED.fetch_max(unreserved(), Relaxed);
        }
    }
}

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

// SAFETY: every call is passed on unchanged, and counting allocates nothing.
#[allow(unsafe_code, reason = "an allocator")]
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as isize);
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        count(-(layout.size() as isize));
        unsafe { System.dealloc(block, layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        count(size as isize - layout.size() as isize);
        unsafe { System.realloc(block, layout, size) }
    }
}

/// For the pool's threads. A step is measured in its thread's CPU time, which other processes don't add to.
pub fn after_slice() {
    thread_local!(static BEFORE: Cell<Duration> = const { Cell::new(Duration::ZERO) });
    let now = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    LONGEST_STEP_MICROS.fetch_max((now - BEFORE.replace(now)).as_micros() as u64, Relaxed);
    if CRAWLING.load(Relaxed) {
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// What the nodes did at their worst during something.
#[derive(Debug)]
pub struct Worst {
    /// The most of their heap that was not reserved.
    pub unreserved: usize,
    pub step: Duration,
}

pub async fn watch<T>(action: impl Future<Output = T>) -> (T, Worst) {
    MOST_UNRESERVED.store(0, Relaxed);
    LONGEST_STEP_MICROS.store(0, Relaxed);
    let outcome = action.await;
    let unreserved = MOST_UNRESERVED.load(Relaxed) as usize;
    (outcome, Worst { unreserved, step: Duration::from_micros(LONGEST_STEP_MICROS.load(Relaxed)) })
}
