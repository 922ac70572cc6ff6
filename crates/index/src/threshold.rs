//! Sizes that choose between paths which must give the same answers. Real ones are too large for a small test to cross, so
//! a test can shrink them.

use std::cell::Cell;
use std::sync::LazyLock;

use xxhash_rust::xxh3::xxh3_64_with_seed;

thread_local! {
    static SHRINKING: Cell<Option<u64>> = const { Cell::new(None) };
}

/// For tests: while `work` runs, each threshold on this thread has a value that follows from the seed.
pub fn with_shrunk_thresholds<T>(seed: u64, work: impl FnOnce() -> T) -> T {
    let _restore = scopeguard::guard(SHRINKING.replace(Some(seed)), |before| SHRINKING.set(before));
    work()
}

/// For tests of real nodes: a debug build takes a seed for all its threads from `TIDEWRACK_TEST_SHRINK`. An optimized build has no
/// code for that.
#[inline]
fn of_process() -> Option<u64> {
    static ASKED: LazyLock<Option<u64>> = LazyLock::new(|| std::env::var("TIDEWRACK_TEST_SHRINK").ok()?.parse().ok());
    if cfg!(debug_assertions) { *ASKED } else { None }
}

/// No answer depends on its value, and what was written with one value is read with any other.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Threshold<T = usize> {
    pub usual: T,
    least: T,
}

impl<T: Copy + TryFrom<u64> + TryInto<u64>> Threshold<T> {
    pub const fn new(usual: T, least: T) -> Self {
        Threshold { usual, least }
    }

    #[inline]
    pub fn get(self) -> T {
        SHRINKING.get().or_else(of_process).and_then(|seed| self.shrunk(seed)).unwrap_or(self.usual)
    }

    /// One in five stays as it is, so that small ones meet large ones. The others are up to 32 times their least.
    #[cold]
    fn shrunk(self, seed: u64) -> Option<T> {
        let (usual, least): (u64, u64) = (self.usual.try_into().ok()?, self.least.try_into().ok()?);
        let draw = xxh3_64_with_seed([usual, least].map(u64::to_le_bytes).as_flattened(), seed);
        let spread = least.max(1) * ((1 << ((draw >> 8) % 6)) - 1);
        let value = usual.min(least + (draw >> 16) % (spread + 1));
        value.try_into().ok().filter(|_| !draw.is_multiple_of(5))
    }
}
