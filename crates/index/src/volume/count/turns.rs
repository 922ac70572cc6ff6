//! Runs operations one at a time, and starts another only while all that have begun wait for reads.
//!
//! So those that compute hold the memory of one, and those that read still share their rounds.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, Wake, Waker};

use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryFutureExt};

use crate::Result;
use crate::budget::Pace;

/// Notes that it was woken. Within a poll, that tells a pause from a wait.
struct Noting {
    is_woken: AtomicBool,
    waker: Waker,
}

impl Wake for Noting {
    fn wake(self: Arc<Self>) {
        self.is_woken.store(true, Relaxed);
        self.waker.wake_by_ref();
    }
}

/// Their outputs, in order. At most `most` have begun and not ended. Each is taken to last so many nanoseconds after its last pause.
pub(super) async fn in_turns<T, F: Future<Output = Result<T>>>(
    operations: Vec<F>,
    most: usize,
    nanos: usize,
) -> Result<Vec<T>> {
    let mut waiting = operations.into_iter().enumerate();
    let (mut running, mut outputs, mut pace) = (FuturesUnordered::new(), Vec::new(), Pace::default());
    loop {
        let next = poll_fn(|context| {
            let noting = Arc::new(Noting { is_woken: AtomicBool::new(false), waker: context.waker().clone() });
            let waker = Waker::from(noting.clone());
            loop {
                let polled = running.poll_next_unpin(&mut Context::from_waker(&waker));
                let is_busy = polled.is_pending() && (noting.is_woken.load(Relaxed) || running.len() >= most);
                if is_busy || matches!(polled, Poll::Ready(Some(_))) {
                    return polled;
                }
                match waiting.next() {
                    Some((at, operation)) => running.push(operation.map_ok(move |output| (at, output))),
                    None => return polled,
                }
            }
        });
        let Some(output) = next.await else { break };
        outputs.push(output?);
        pace.spent(nanos).await;
    }
    outputs.sort_unstable_by_key(|&(at, _)| at);
    Ok(outputs.into_iter().map(|(_, output)| output).collect())
}
