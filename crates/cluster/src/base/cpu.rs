//! Chooses where a step of work runs.

use tidewrack_engine::Work;

/// Small steps are cheaper than the hop to the CPU pool.
pub async fn cpu_if<T: Send + 'static>(large: bool, work: &Work, step: impl Future<Output = T> + Send + 'static) -> T {
    if large { work.run(step).await } else { step.await }
}
