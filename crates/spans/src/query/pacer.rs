//! How work on one long value gives way to other work.

use std::convert::Infallible;
use std::future::poll_fn;
use std::pin::pin;
use std::task::{Context, Poll, Waker};

/// Is told of each slice of some work, and may pause or end it there.
pub trait Pacer: Send {
    /// Why it ends the work.
    type Error;

    /// Notes a slice of about so many nanoseconds, after which the work needs `memory` bytes. Only the most that it has needed counts.
    fn spent(&mut self, nanos: usize, memory: usize) -> impl Future<Output = Result<(), Self::Error>> + Send;
}

/// For a caller that keeps nobody else waiting.
pub struct Unpaced;

impl Pacer for Unpaced {
    type Error = Infallible;

    async fn spent(&mut self, _: usize, _: usize) -> Result<(), Infallible> {
        Ok(())
    }
}

impl Unpaced {
    /// Does all slices of some work at once.
    pub fn finish<T>(work: impl Future<Output = Result<T, Infallible>>) -> T {
        let mut work = pin!(work);
        loop {
            if let Poll::Ready(Ok(done)) = work.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
                return done;
            }
        }
    }
}

/// Ends the current step, so that the scheduler can run other work. Long loops call it about once a millisecond.
pub async fn pause() {
    let mut paused = false;
    poll_fn(|context| {
        if std::mem::replace(&mut paused, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}
