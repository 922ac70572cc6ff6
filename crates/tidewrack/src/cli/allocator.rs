//! Makes the allocator give freed memory back before the process reaches its limit.
//!
//! The engine's budgets bound the memory in use, but mimalloc keeps what was freed for a while, which under load is a
//! third of a small node's limit. Giving it back at once costs half as much CPU again in page faults. So it is kept
//! while there is room, and given back the sooner the less room there is. See `journal/allocator.md`.

use std::{
    cell::Cell,
    ffi::c_long,
    fs::File,
    io,
    os::unix::fs::FileExt,
    sync::{
        OnceLock,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use libmimalloc_sys::{
    mi_collect, mi_option_arena_purge_immediate_size, mi_option_purge_delay, mi_option_remap_threshold, mi_option_set,
    mi_option_t,
};
use tidewrack_engine::{Engine, Resident};

/// mimalloc multiplies this by four. What one seal frees should still be there for the next.
const USUAL_DELAY_MS: c_long = 2_500;
/// A block of this many KiB gets memory of its own from the system, and gives it back at once. A tail's are smaller.
const HUGE_KIB: c_long = 96 << 10;
/// How fast a busy node can touch new memory, in bytes a millisecond: at least, and for each core. It sets how soon
/// to look again.
const FASTEST_GROWTH: (u64, u64) = (4 << 20, 1 << 20);
/// What each core can touch while one thread gives memory back.
const ROOM_PER_CORE: u64 = 16 << 20;
/// How often threads hand in their empty pages. Each would keep one or more of every size, which add up to tens of MiB.
const TIDY_EVERY: Duration = Duration::from_secs(1);

/// Counts the times that the process was seen to be short of room.
static SHORTAGES: AtomicU32 = AtomicU32::new(0);
/// Counts periods of [`TIDY_EVERY`], so that threads need not read the clock.
static PERIODS: AtomicU32 = AtomicU32::new(0);
/// Whether all freed memory is being given back, which can take hundreds of milliseconds.
static PURGING: AtomicBool = AtomicBool::new(false);
/// Where to read the resident size, and the size above which work waits for such a purge.
static BRINK: OnceLock<(File, u64)> = OnceLock::new();

/// Watches the process's resident memory from a thread of its own. What a purge leaves is the engine's to bring down.
pub fn keep_under(limit: u64, cores: u64, engine: Engine) -> io::Result<()> {
    let statm = File::open("/proc/self/statm")?;
    resident(&statm)?;
    let (statm, _) = BRINK.get_or_init(|| (statm, limit - limit / 14));
    set(mi_option_arena_purge_immediate_size, HUGE_KIB);
    set(mi_option_remap_threshold, HUGE_KIB);
    let room = (cores * ROOM_PER_CORE).clamp(limit / 8, limit / 2);
    let (tight, critical) = (limit - room, limit - room * 4 / 7);
    let growth = FASTEST_GROWTH.0.max(cores * FASTEST_GROWTH.1);
    let started = Instant::now();
    let watch = move || {
        while let Ok(before) = resident(statm) {
            PURGING.store(before > tight, Relaxed);
            purge(before > tight);
            let now = resident(statm).unwrap_or(before);
            engine.keep_within(Resident {
                bytes: now as usize,
                is_in_use: before > tight,
                tight: tight.max(limit / 4 * 3) as usize,
                brink: (limit - limit / 16) as usize,
            });
            PURGING.store(false, Relaxed);
            SHORTAGES.fetch_add((now > tight).into(), Relaxed);
            PERIODS.store(started.elapsed().div_duration_f64(TIDY_EVERY) as u32, Relaxed);
            set(mi_option_purge_delay, if now > critical { 0 } else { USUAL_DELAY_MS });
            thread::sleep(Duration::from_millis((tight.saturating_sub(now) / growth).clamp(5, 250)));
        }
    };
    thread::Builder::new().name("memory".into()).spawn(watch).map(drop)
}

/// Gives back what the allocator keeps for this thread, which no other thread can: now and then, and at once if room
/// has been short.
pub fn tidy_thread() {
    thread_local!(static SEEN: Cell<(u32, u32)> = const { Cell::new((0, 0)) });
    let (shortages, periods) = (SHORTAGES.load(Relaxed), PERIODS.load(Relaxed));
    let (seen_shortages, seen_periods) = SEEN.replace((shortages, periods));
    if (seen_shortages, seen_periods) != (shortages, periods) {
        purge(seen_shortages != shortages);
    }
}

/// For the pool's threads, which can touch new memory faster than a purge gives it back. Close to the limit they wait.
pub fn between_slices() {
    tidy_thread();
    let is_at_brink = |(statm, brink): &(File, u64)| resident(statm).is_ok_and(|size| size > *brink);
    while PURGING.load(Relaxed) && BRINK.get().is_some_and(is_at_brink) {
        thread::sleep(Duration::from_millis(1));
    }
}

fn resident(statm: &File) -> io::Result<u64> {
    let mut line = [0; 128];
    let length = statm.read_at(&mut line, 0)?;
    let pages = str::from_utf8(&line[..length]).ok().and_then(|line| line.split(' ').nth(1)?.parse::<u64>().ok());
    Ok(pages.ok_or(io::ErrorKind::InvalidData)? * rustix::param::page_size() as u64)
}

/// Gives back the freed memory whose delay is over, or all of it.
#[allow(unsafe_code, reason = "the allocator's C interface")]
fn purge(all: bool) {
    // SAFETY: it takes no pointers, and may be called from any thread at any time.
    unsafe { mi_collect(all) }
}

#[allow(unsafe_code, reason = "the allocator's C interface")]
fn set(option: mi_option_t, value: c_long) {
    // SAFETY: it stores one number, which the allocator reads afresh each time that it needs it.
    unsafe { mi_option_set(option, value) }
}
