//! Work on Tokio's blocking threads.
//!
//! They take turns, so a trickle of work keeps alive as many as a burst once needed. Tokio has no stable hook that runs
//! on them between tasks, which is where a process can have each give back what its allocator keeps for it.

use std::io;
use std::sync::OnceLock;

static CHORE: OnceLock<fn()> = OnceLock::new();

/// Has a blocking thread call `chore` before each piece of this crate's work. Only the first one given counts.
pub fn before_blocking_work(chore: fn()) {
    CHORE.get_or_init(|| chore);
}

/// Starts the work at once, and finishes it even if the future is dropped.
pub(crate) fn spawn<T: Send + 'static, W: FnOnce() -> io::Result<T> + Send + 'static>(
    work: W,
) -> impl Future<Output = io::Result<T>> + use<T, W> {
    let task = tokio::task::spawn_blocking(|| {
        CHORE.get().inspect(|chore| chore());
        work()
    });
    async { task.await? }
}
