//! Chooses where a step of work runs.

use futures::FutureExt;
use tidewrack_engine::Work;

/// Runs a step on the event loop, as far as its team's share goes, unless it is so large that one poll may take long.
pub fn step_unless<T: Send + 'static>(
    large: bool,
    work: &Work,
    step: impl Future<Output = T> + Send + 'static,
) -> impl Future<Output = T> {
    if large { work.run(step).left_future() } else { work.step(step).right_future() }
}

/// Steps of a few microseconds are cheaper than counting them, and never wait for a turn.
pub async fn cpu_if<T: Send + 'static>(large: bool, work: &Work, step: impl Future<Output = T> + Send + 'static) -> T {
    if large { work.run(step).await } else { step.await }
}
