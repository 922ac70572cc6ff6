//! Lets whoever leaves a task of the pool drop its future at once.
//!
//! The pool would drop it in its next turn on a thread, and a busy machine can delay that for seconds. Until then the future
//! would keep its memory, and its calls would keep other nodes at work.

use std::{
    future::poll_fn,
    sync::Arc,
    task::{Poll, ready},
};

use parking_lot::Mutex;

/// Returns what the pool is to run, and a guard that drops the future. One that is being polled just then is left to its worker.
pub(crate) fn with_guard<F: Future>(future: F) -> (impl Future<Output = F::Output>, impl Sized) {
    let slot = Arc::new(Mutex::new(Some(Box::pin(future))));
    let guard = scopeguard::guard(slot.clone(), |slot| drop(slot.try_lock().and_then(|mut slot| slot.take())));
    let polled = poll_fn(move |context| {
        let mut slot = slot.lock();
        let Some(future) = slot.as_mut() else { return Poll::Pending };
        let output = ready!(future.as_mut().poll(context));
        *slot = None;
        Poll::Ready(output)
    });
    (polled, guard)
}
